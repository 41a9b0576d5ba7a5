//! Nodes in one process, over real sockets, on an etcd of the user's own.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use cluster::{
    AnyTask, Change, Cluster, Config, Decision, Error, Handler, LatencyClass, PEER_PORTS, Peering, Place, Result,
    Shard, Task,
};
use futures::future::try_join_all;
use tempfile::TempDir;
use tokio::sync::Semaphore;

use crate::alone::eventually;
use crate::sum::{Sums, append, sum};

const NODES: usize = 3;
const FIRST_PORT: u16 = 21_000;

struct Together {
    nodes: Vec<Cluster>,
    etcd: Child,
    etcd_url: String,
    folder: TempDir,
}

impl Drop for Together {
    fn drop(&mut self) {
        self.etcd.kill().and_then(|()| self.etcd.wait()).unwrap();
    }
}

async fn start(handler: impl Fn(&Cluster) -> Arc<dyn Handler>) -> Together {
    // A host of its own, since a port that was found free can be taken before it is used.
    let host = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
    let ports = (FIRST_PORT..).step_by(PEER_PORTS.into()).take(NODES + 2);
    let mut addresses: Vec<_> = ports.map(|port| format!("{host}:{port}")).collect();
    let [clients, raft] = [(); 2].map(|()| format!("http://{}", addresses.pop().unwrap()));
    let folder = tempfile::tempdir().unwrap();
    let mut etcd = Command::new("etcd");
    etcd.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients, "--listen-peer-urls", &raft]);
    let etcd = etcd.current_dir(folder.path()).stderr(Stdio::null()).spawn().unwrap();
    let mut together = Together { nodes: Vec::new(), etcd, etcd_url: clients.clone(), folder };
    let open = |address: String| {
        let (data, etcd) = (together.folder.path().join(&address), vec![clients.clone()]);
        let peering = Peering { address, founders: NODES, etcd, ..Peering::default() };
        Cluster::open(Config { peering: Some(peering), ..Config::alone(data) })
    };
    together.nodes = try_join_all(addresses.into_iter().map(open)).await.unwrap();
    together.nodes.iter().for_each(|node| node.serve(handler(node)));
    together
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_from_all_nodes_at_once_are_all_kept() {
    let together = start(|node| Arc::new(Sums(node.clone()))).await;
    let appends = (1..=12).map(|number| append(&together.nodes[number as usize % NODES], "numbers", number));
    try_join_all(appends).await.unwrap();
    for node in &together.nodes {
        assert_eq!(sum(node, "numbers").await, Ok(78));
    }
    assert_eq!(together.nodes[0].health().await.unwrap().under_replicated, 0);
}

/// How many files under the folder have this content.
fn copies_of(content: &[u8], folder: &Path) -> usize {
    let count = |path: PathBuf| match path.metadata().is_ok_and(|it| it.is_dir()) {
        true => copies_of(content, &path),
        false => {
            let is_small = path.metadata().is_ok_and(|file| file.len() < 1 << 16);
            usize::from(is_small && fs::read(path).is_ok_and(|bytes| bytes.starts_with(content)))
        }
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| count(entry.path())).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn scratch_is_unknown_to_the_catalog_and_lasts_as_long_as_its_handle_and_its_node() {
    let together = start(|node| Arc::new(Sums(node.clone()))).await;
    let [coordinator, other, _] = &together.nodes[..] else { unreachable!() };
    let stage = async |content: &'static str| {
        let scratch = coordinator.begin_scratch().unwrap();
        other.stage_bytes(scratch.id(), Place::Shard(0), content.into()).await.unwrap();
        scratch
    };
    let copies = |content: &str| copies_of(content.as_bytes(), together.folder.path());
    let (_kept, dropped) = (stage("kept rows").await, stage("dropped rows").await);
    assert!(other.writes().await.unwrap().is_empty());
    // A commit has every node collect its garbage.
    append(other, "numbers", 1).await.unwrap();

    drop(dropped);
    eventually(async || copies("dropped rows") == 0).await;
    assert_eq!(copies("kept rows"), NODES);
    coordinator.close().await;
    eventually(async || copies("kept rows") == 1).await;
}

/// Does what its one byte says.
#[derive(Clone)]
struct Trick {
    kind: u8,
    /// A shard that hangs holds a permit.
    hanging: Arc<Semaphore>,
}

const BULK: u8 = 0;
const FAIL: u8 = 1;
const HANG: u8 = 2;
const BULK_BYTES: usize = 25 << 20;

#[async_trait]
impl Handler for Trick {
    async fn decode(&self, task: Bytes) -> Result<Arc<dyn AnyTask>> {
        Ok(Arc::new(Trick { kind: task[0], ..self.clone() }))
    }
}

#[async_trait]
impl Task for Trick {
    type Output = Bytes;

    fn encode(&self) -> Result<Bytes> {
        Ok(vec![self.kind].into())
    }

    async fn run(&self, shard: Shard) -> Result<Bytes> {
        match self.kind {
            BULK => Ok(vec![shard as u8; BULK_BYTES].into()),
            FAIL => Err(Error::Task { reason: "no".into(), detail: vec![shard as u8].into() }),
            _ => {
                let _permit = self.hanging.acquire().await;
                std::future::pending().await
            }
        }
    }

    fn encode_output(&self, output: Bytes) -> Result<Bytes> {
        Ok(output)
    }

    fn decode_output(&self, output: Bytes) -> Result<Bytes> {
        Ok(output)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn large_results_errors_and_cancellation_cross_the_network() {
    let shards: Vec<Shard> = (0..12).collect();
    let hanging = Arc::new(Semaphore::new(shards.len()));
    let trick = |kind| Arc::new(Trick { kind, hanging: hanging.clone() });
    let together = start(|_| trick(BULK)).await;
    let node = &together.nodes[0];

    let outputs = node.gather(trick(BULK), &shards, LatencyClass::Batch).await.unwrap().into_outputs();
    assert_eq!(outputs.iter().map(Bytes::len).sum::<usize>(), shards.len() * BULK_BYTES);
    for &shard in &shards {
        let failure = node.gather(trick(FAIL), &[shard], LatencyClass::Interactive).await.err();
        assert_eq!(failure, Some(Error::Task { reason: "no".into(), detail: vec![shard as u8].into() }));
    }
    let all_hang = async {
        while hanging.available_permits() > 0 {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        _ = node.gather(trick(HANG), &shards, LatencyClass::Batch) => panic!("it hangs"),
        () = all_hang => {}
    }
    drop(hanging.acquire_many(shards.len() as u32).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn one_commit_changes_more_names_than_etcd_takes_operations() {
    let together = start(|node| Arc::new(Sums(node.clone()))).await;
    let node = &together.nodes[0];
    append(node, "numbers", 7).await.unwrap();
    let version = node.lookup("numbers").await.unwrap().unwrap();
    for (change, names) in [(Change::Alias(version), 301), (Change::Remove, 1)] {
        let changes = || (0..300).map(|number| (format!("pin {number}"), change.clone())).collect();
        let decide = async |_| Ok(Decision { changes: changes(), ..Decision::default() });
        node.begin("numbers", Bytes::new()).await.unwrap().commit(Vec::new(), decide).await.unwrap();
        assert_eq!(together.nodes[1].list().await.unwrap().len(), names);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_other_credentials_is_turned_away() {
    let together = start(|node| Arc::new(Sums(node.clone()))).await;
    let credentials = together.folder.path().join("credentials");
    cluster::make_credentials(&credentials, &[]).unwrap();
    let address =
        together.nodes[0].address().replace(&format!(":{FIRST_PORT}"), &format!(":{}", FIRST_PORT - PEER_PORTS));
    let etcd = vec![together.etcd_url.clone()];
    let peering = Peering { address, founders: 1, credentials: Some(credentials), etcd, ..Peering::default() };
    let config = Config { peering: Some(peering), ..Config::alone(together.folder.path().join("stranger")) };
    let refusal = Cluster::open(config).await.err().expect("it was let in").to_string();
    assert!(refusal.contains("other credentials"), "{refusal}");
    assert_eq!(together.nodes[0].health().await.unwrap().nodes, NODES as u64);
}
