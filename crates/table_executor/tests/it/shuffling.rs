//! Shuffles between nodes that talk over real sockets.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use async_trait::async_trait;
use bytes::Bytes;
use exact::{Code, Error, Result, Type};
use futures::{StreamExt, TryStreamExt, stream};
use table_executor::{AddressedRows, Ends, Shuffle, Shuffler, Task};
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Channel, Server};

const SHARDS: u32 = 7;
const BATCHES: i64 = 5;
const BATCH_ROWS: i64 = 3000;
const FAULTY_SHARD: u32 = 4;

/// Each shard gives its own numbers, which go to the shard of their remainder. A request names a fault.
struct Numbers;

#[async_trait]
impl Ends for Numbers {
    async fn produce(&self, fault: Bytes, shard: u32) -> Result<AddressedRows> {
        let batch = move |batch: i64| {
            match &fault[..] {
                b"error" if (shard, batch) == (FAULTY_SHARD, 2) => return Err(overflow()),
                b"panic" if (shard, batch) == (FAULTY_SHARD, 2) => panic!("a sender crashes"),
                _ => {}
            }
            let first = (i64::from(shard) * BATCHES + batch) * BATCH_ROWS;
            let numbers = Int64Array::from_iter_values(first..first + BATCH_ROWS);
            let shards = numbers.values().iter().map(|number| *number as u32 % SHARDS).collect();
            Ok((RecordBatch::try_from_iter([("n", Arc::new(numbers) as ArrayRef)]).unwrap(), shards))
        };
        Ok(stream::iter(0..BATCHES).map(batch).boxed())
    }

    async fn consume(&self, fault: Bytes, _: Vec<u32>, rows: AddressedRows) -> Result<Bytes> {
        let batches: Vec<_> = rows.try_collect().await?;
        let numbers =
            batches.iter().flat_map(|(batch, _)| batch.column(0).as_primitive::<Int64Type>().values().to_vec());
        let numbers: Vec<i64> = numbers.collect();
        assert!(fault != "panic" || !numbers.contains(&FAULTY_SHARD.into()), "a receiver crashes");
        Ok(format::encode(&numbers))
    }

    fn channel(&self, address: &str) -> Result<Channel> {
        Ok(Channel::from_shared(format!("http://{address}")).unwrap().connect_lazy())
    }
}

fn overflow() -> Error {
    Error::new(Code::OUT_OF_RANGE, "integer out of range").with_hint("A hint travels too.")
}

/// The numbers that each node received. The last `dead` of the nodes do not listen.
async fn shuffle(nodes: usize, dead: usize, produce: &'static str, consume: &'static str) -> Result<Vec<Vec<i64>>> {
    shuffle_between(Arc::new(Numbers), nodes, dead, produce, consume).await
}

async fn shuffle_between(
    ends: Arc<dyn Ends>,
    nodes: usize,
    dead: usize,
    produce: &'static str,
    consume: &'static str,
) -> Result<Vec<Vec<i64>>> {
    let (executor, _dir) = crate::executor(1 << 30);
    let shuffler = Shuffler::new(executor, ends);
    let mut addresses = vec![];
    for node in 0..nodes {
        let incoming = TcpIncoming::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        addresses.push(incoming.local_addr().unwrap().to_string());
        if node < nodes - dead {
            tokio::spawn(Server::builder().add_routes(shuffler.routes()).serve_with_incoming(incoming));
        }
    }
    let task = |(node, first): (String, u32)| Task { node, parts: (first..SHARDS).step_by(nodes).collect() };
    let tasks: Vec<_> = addresses.into_iter().zip(0..).map(task).collect();
    let shuffle = Shuffle {
        types: vec![Type::Int8],
        senders: tasks.clone(),
        receivers: tasks,
        produce: produce.into(),
        consume: consume.into(),
        producing_max: 2,
        wants_digests: true,
    };
    Ok(shuffler.run(shuffle).await?.iter().map(|received| format::decode(&received.report).unwrap()).collect())
}

#[tokio::test]
async fn every_row_reaches_the_holder_of_its_shard_once() {
    for nodes in [1, 2, 5] {
        let received = shuffle(nodes, 0, "", "").await.unwrap();
        let holder = |number: &i64| (number % i64::from(SHARDS)) as usize % nodes;
        assert!(received.iter().all(|numbers| numbers.iter().all(|number| holder(number) == holder(&numbers[0]))));
        let mut all = received.concat();
        all.sort();
        assert!(all.into_iter().eq(0..i64::from(SHARDS) * BATCHES * BATCH_ROWS));
    }
}

#[tokio::test]
async fn an_error_arrives_whole() {
    assert_eq!(shuffle(3, 0, "error", "").await, Err(overflow()));
}

#[tokio::test]
async fn a_crash_at_either_end_or_a_dead_node_gives_no_result() {
    for (dead, produce, consume) in [(0, "panic", ""), (0, "", "panic"), (1, "", "")] {
        assert_eq!(shuffle(3, dead, produce, consume).await.unwrap_err().code, Code::UNREACHABLE);
    }
}

/// Shard 0 sends far more than a node should hold, and the first receiver takes nothing until it has stopped.
#[derive(Default)]
struct Flood {
    sent_mib: Arc<AtomicUsize>,
    has_stalled: AtomicBool,
}

const FLOOD_MIB: usize = 400;

#[async_trait]
impl Ends for Flood {
    async fn produce(&self, _: Bytes, shard: u32) -> Result<AddressedRows> {
        let sent_mib = self.sent_mib.clone();
        let mebibyte = move |_| {
            sent_mib.fetch_add(1, Relaxed);
            let numbers = Int64Array::from_iter_values((0..1 << 17).map(|_| rand::random()));
            let shards = (0..1 << 17).map(|row| row % 2).collect();
            Ok((RecordBatch::try_from_iter([("n", Arc::new(numbers) as ArrayRef)]).unwrap(), shards))
        };
        Ok(stream::iter(0..if shard == 0 { FLOOD_MIB } else { 0 }).map(mebibyte).boxed())
    }

    async fn consume(&self, _: Bytes, _: Vec<u32>, rows: AddressedRows) -> Result<Bytes> {
        let mut sent_mib = 0;
        if !self.has_stalled.swap(true, Relaxed) {
            while sent_mib == 0 || sent_mib < self.sent_mib.load(Relaxed) {
                sent_mib = self.sent_mib.load(Relaxed);
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        }
        rows.try_for_each(async |_| Ok(())).await?;
        Ok(format::encode(&vec![sent_mib as i64]))
    }

    fn channel(&self, address: &str) -> Result<Channel> {
        Numbers.channel(address)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sender_waits_for_its_slowest_receiver() {
    let sent_mib = shuffle_between(Arc::new(Flood::default()), 2, 0, "", "").await.unwrap().concat();
    assert!(sent_mib.iter().all(|mib| *mib < FLOOD_MIB as i64 / 2), "{sent_mib:?}");
}
