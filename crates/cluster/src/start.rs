//! Starting a node on a real machine: its folder, its catalog and its port.

use std::fs::{File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use store::Store;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::catalog::embedded::Embedded;
use crate::disk::replace_file;
use crate::message::{Network, Reply, Request};
use crate::node::{Node, RETRY_AFTER, Settings};
use crate::placement::SHARDS_MAX;
use crate::{Config, Error, Result};

const SHARDS_ALONE: u32 = 8;
const ADDRESS_ALONE: &str = "local";
/// How long an earlier process may take to die and let go of the folder.
const LOCK_WAIT: Duration = Duration::from_secs(5);

/// What a node has that its simulation has not.
pub(crate) struct Machine {
    pub store: Store,
    embedded: Embedded,
    stop: CancellationToken,
    lock: Mutex<Option<File>>,
}

struct NoNetwork;

#[async_trait]
impl Network for NoNetwork {
    async fn call(&self, address: &str, _: Request) -> Result<Reply> {
        Err(Error::Unreachable(format!("a node that runs alone cannot reach {address}")))
    }
}

impl Machine {
    pub async fn start(config: Config) -> Result<(Arc<Node>, Machine)> {
        std::fs::create_dir_all(&config.data)?;
        let lock = Mutex::new(Some(lock_folder(&config.data).await?));
        let store = Store::open(&config.data.join("store"))?;
        let settings = Settings {
            address: ADDRESS_ALONE.into(),
            label: config.label,
            incarnation: RandomState::new().hash_one(std::process::id()),
            founders: 1,
            shard_count: config.shards.unwrap_or(SHARDS_ALONE),
            unreachable_timeout: config.unreachable_timeout,
        };
        if !(1..=SHARDS_MAX).contains(&settings.shard_count) {
            return Err(Error::Invalid(format!("the number of shards must be from 1 to {SHARDS_MAX}")));
        }
        let (embedded, stop) = (Embedded::open(&config.data)?, CancellationToken::new());
        let node =
            Node::new(settings, Arc::new(embedded.clone()), Arc::new(NoNetwork), Arc::new(store.clone()), stop.clone());
        let machine = Machine { store, embedded, stop, lock };
        node.join().await;
        claim_folder(&config.data, node.view().map.cluster)?;
        node.maintain();
        Ok((node, machine))
    }

    pub async fn stop(&self) {
        self.stop.cancel();
        self.embedded.close();
        self.lock.lock().take();
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}

async fn lock_folder(folder: &Path) -> Result<File> {
    let (file, deadline) = (File::create(folder.join("lock"))?, Instant::now() + LOCK_WAIT);
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(error.into()),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(RETRY_AFTER).await,
            Err(_) => return Err(Error::Invalid(format!("another node is using {}", folder.display()))),
        }
    }
}

/// Ties a folder to its cluster. To any other catalog, all its segments would look like garbage.
fn claim_folder(folder: &Path, cluster: u64) -> Result<()> {
    let path = folder.join("cluster-id");
    match std::fs::read(&path) {
        Ok(claimed) if is_other(&claimed, cluster) => Err(Error::Invalid(format!(
            "{} holds the data of another cluster, or of one whose catalog is lost; use an empty folder",
            folder.display()
        ))),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
        Ok(claimed) if claimed == claim(cluster).as_bytes() => Ok(()),
        _ => Ok(replace_file(&path, claim(cluster).as_bytes())?),
    }
}

/// The number is written twice, so that damage is not taken for another cluster.
fn claim(cluster: u64) -> String {
    format!("{cluster:016x}\n").repeat(2)
}

fn is_other(claimed: &[u8], cluster: u64) -> bool {
    let (first, second) = claimed.split_at(claimed.len() / 2);
    claimed.len() == claim(cluster).len() && first == second && claimed != claim(cluster).as_bytes()
}
