//! The parts of several nodes, in one process and over real sockets.

use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use async_trait::async_trait;
use bytes::Bytes;
use cluster::{Cluster, Config, PEER_PORTS, Peering};
use exact::{Code, Error};
use futures::future::try_join_all;
use itertools::Itertools;
use tables::{decode, encode};

use super::*;
use crate::exchange::broken;
use crate::exchange::grid::tests::grid;
use crate::exchange::inbox::{Cargo, Label};
use crate::exchange::orders::Head;

const SHARDS: i64 = 23;
const BATCHES: i64 = 5;
const BATCH_ROWS: i64 = 3000;
const FAULTY_NODE: usize = 1;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    Error,
    SenderCrashes,
    ReceiverCrashes,
    NodeIsDead,
    /// A parcel is taken, and the answer lost.
    AnswersAreLost,
    /// A parcel is said to be taken, and is not.
    ParcelIsLost,
}

#[derive(Clone)]
struct Host {
    address: String,
    cluster: Cluster,
    inboxes: Arc<Inboxes>,
}

async fn hosts(count: u16) -> (Vec<Host>, tempfile::TempDir) {
    let (folder, ip) = (tempfile::tempdir().unwrap(), [127, rand::random_range(1..255), rand::random::<u8>(), 1]);
    let seeds = (0..count).map(|node| format!("{}:{}", ip.iter().join("."), 23_000 + node * PEER_PORTS)).collect_vec();
    let open = async |address: &String| {
        let (seeds, founders) = (seeds.clone(), seeds.len());
        let peering = Peering { address: address.clone(), seeds, founders, is_fresh: true, ..Peering::default() };
        let config = Config { peering: Some(peering), ..Config::alone(folder.path().join(address)) };
        let (cluster, inboxes) = (Cluster::open(config).await.unwrap(), Arc::<Inboxes>::default());
        let host = Host { address: address.clone(), cluster, inboxes: inboxes.clone() };
        host.cluster.serve_bulk(move |head, cargo| {
            let inboxes = inboxes.clone();
            async move {
                let Head::Parcel(label) = decode(&head).unwrap() else { panic!("nobody gives orders") };
                Some(encode(&inboxes.deliver(label, Cargo::Encoded(cargo)).await))
            }
        });
        host
    };
    (futures::future::join_all(seeds.iter().map(open)).await, folder)
}

struct Network {
    hosts: Vec<Host>,
    fault: Fault,
    failed: parking_lot::Mutex<Vec<(usize, usize, usize, bool)>>,
}

#[async_trait]
impl Post for Network {
    async fn carry(&self, address: &str, label: Label, cargo: Bytes) -> Result<Result<()>> {
        let to: usize = address.parse().unwrap();
        match self.fault {
            Fault::NodeIsDead if to == FAULTY_NODE => return Err(broken("refused")),
            Fault::ParcelIsLost if to == FAULTY_NODE && label.number == 0 => return Ok(Ok(())),
            _ => {}
        }
        let answer = self.hosts[label.from].cluster.carry(&self.hosts[to].address, label, cargo).await?;
        let (mut failed, lane) = (self.failed.lock(), (label.hop, label.from, to, label.is_last));
        if self.fault == Fault::AnswersAreLost && !failed.contains(&lane) {
            failed.push(lane);
            return Err(broken("reset"));
        }
        Ok(answer)
    }
}

/// From four nodes up, they take two hops.
fn parts(hosts: &[Host], fault: Fault) -> Vec<Part> {
    let post = Arc::new(Network { hosts: hosts.to_vec(), fault, failed: Default::default() });
    let (attempt, thresholds) = (AttemptId { exchange: rand::random(), number: 1 }, Thresholds::shrunk_by(64));
    let grid = Arc::new(grid(hosts.len(), SHARDS as usize, 3));
    let part = |(node, inboxes)| Part { attempt, grid: grid.clone(), node, thresholds, inboxes, post: post.clone() };
    hosts.iter().map(|host| host.inboxes.clone()).enumerate().map(part).collect()
}

fn overflow() -> Error {
    Error::new(Code::OUT_OF_RANGE, "integer out of range").with_hint("A hint travels too.")
}

/// Each goes to the shard of its remainder.
async fn push(outbox: &Outbox, numbers: std::ops::Range<i64>) -> Result<()> {
    let shards = numbers.clone().map(|number| (number % SHARDS) as u32).collect();
    let numbers = Arc::new(Int64Array::from_iter_values(numbers)) as ArrayRef;
    outbox.push(&RecordBatch::try_from_iter([("n", numbers)]).unwrap(), shards).await
}

/// The numbers that were received, node after node. Each node sends its own.
async fn exchange(hosts: &[Host], fault: Fault) -> Result<Vec<i64>> {
    let run = async |part: Part| {
        let (node, grid) = (part.node, part.grid.clone());
        let send = async move |outbox: Arc<Outbox>| {
            for batch in 0..BATCHES {
                match fault {
                    Fault::Error if (node, batch) == (FAULTY_NODE, 2) => return Err(overflow()),
                    Fault::SenderCrashes if (node, batch) == (FAULTY_NODE, 2) => panic!("a sender crashes"),
                    _ => {}
                }
                let first = (node as i64 * BATCHES + batch) * BATCH_ROWS;
                push(&outbox, first..first + BATCH_ROWS).await?;
            }
            Ok(vec![])
        };
        let receive = async move |mut arriving: Arriving| {
            let mut all = vec![];
            while let Some((shard, rows)) = arriving.try_next().await? {
                assert!((fault, node) != (Fault::ReceiverCrashes, FAULTY_NODE), "a receiver crashes");
                let numbers = rows.column(0).as_primitive::<Int64Type>().values();
                assert!(
                    grid.node_of(shard) == node && numbers.iter().all(|number| number % SHARDS == i64::from(shard))
                );
                all.extend_from_slice(numbers);
            }
            Ok(all)
        };
        let send = |outbox| scheduler::spawn(Priority::Bulk, async move { send(outbox).await });
        let receive = |rows| scheduler::spawn(Priority::Bulk, async move { receive(rows).await });
        let [(_, sent), (numbers, received)] = part.run(&[Type::Int8], send, receive).await?;
        assert_eq!((sent as i64, received as usize), (BATCHES * BATCH_ROWS, numbers.len()));
        Result::<_>::Ok(numbers)
    };
    Ok(try_join_all(parts(hosts, fault).into_iter().map(run)).await?.concat())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_row_reaches_the_holder_of_its_shard_once_and_in_order() {
    let (hosts, _folder) = hosts(11).await;
    for (nodes, fault) in [1, 2, 5, 11].into_iter().cartesian_product([Fault::None, Fault::AnswersAreLost]) {
        let received = exchange(&hosts[..nodes], fault).await.unwrap();
        let paths = received.iter().into_group_map_by(|number| (*number / (BATCHES * BATCH_ROWS), *number % SHARDS));
        assert!(paths.values().all(|numbers| numbers.is_sorted()));
        assert!(received.into_iter().sorted().eq(0..nodes as i64 * BATCHES * BATCH_ROWS));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_error_arrives_whole() {
    let (hosts, _folder) = hosts(5).await;
    for nodes in [3, 5] {
        assert_eq!(exchange(&hosts[..nodes], Fault::Error).await, Err(overflow()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crash_at_either_end_a_dead_node_or_a_lost_parcel_gives_no_result() {
    let (hosts, _folder) = hosts(5).await;
    for nodes in [3, 5] {
        for fault in [Fault::SenderCrashes, Fault::ReceiverCrashes] {
            assert!(exchange(&hosts[..nodes], fault).await.unwrap_err().is_crash());
        }
        for fault in [Fault::NodeIsDead, Fault::ParcelIsLost] {
            assert_eq!(exchange(&hosts[..nodes], fault).await.unwrap_err().code, Code::UNREACHABLE);
        }
    }
}

/// One node sends far more than a node should hold, and the last takes nothing until it has stopped.
#[tokio::test(flavor = "multi_thread")]
async fn a_sender_waits_for_its_slowest_receiver() {
    const FLOOD_MIB: u64 = 400;
    const HELD_MAX_MIB: u64 = 20;
    let (hosts, _folder) = hosts(5).await;
    for nodes in [2, 5] {
        let sent_mib = &AtomicU64::new(0);
        let run = async |part: Part| {
            let send = async |outbox: Arc<Outbox>| {
                while part.node == 0 && sent_mib.fetch_add(1, Relaxed) < FLOOD_MIB {
                    push(&outbox, 0..1 << 17).await?;
                }
                Ok(0)
            };
            let receive = async |arriving: Arriving| {
                let mut seen_mib = 0;
                while part.node == nodes - 1 && (seen_mib == 0 || seen_mib < sent_mib.load(Relaxed)) {
                    seen_mib = sent_mib.load(Relaxed);
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
                arriving.try_for_each(async |_| Ok(())).await.map(|()| seen_mib)
            };
            part.run(&[Type::Int8], send, receive).await.map(|[_, (seen_mib, _)]| seen_mib)
        };
        let seen_mib = try_join_all(parts(&hosts[..nodes], Fault::None).into_iter().map(run)).await.unwrap();
        assert!(seen_mib.iter().all(|mib| *mib < HELD_MAX_MIB), "{seen_mib:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_attempt_ends_an_earlier_one_whichever_comes_first() {
    let (hosts, _folder) = hosts(3).await;
    let earlier = parts(&hosts[..2], Fault::None).remove(0);
    let later = Part { attempt: AttemptId { number: 2, ..earlier.attempt }, ..earlier.clone() };
    let run = async |part: &Part| {
        let endless = || std::future::pending::<Result<()>>();
        part.run(&[Type::Int8], |_| endless(), |_| endless()).await.map_err(|_| part.attempt.number)
    };
    for parts in [[&earlier, &later], [&later, &earlier]] {
        assert_eq!(try_join_all(parts.map(&run)).await, Err(1));
    }
}
