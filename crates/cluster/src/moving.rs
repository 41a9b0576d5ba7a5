//! A folder that is started under another `--peer`.
//!
//! It may be a node that has moved, or a backup that is being tried out and will be thrown away. Every byte is the same in
//! both, and the cluster would give it shards and delete its own copies. So it joins only if the operator says with
//! `--moved-from` that it has moved, and only once its former self has sent no heartbeat for a whole lease.
//!
//! A folder remembers its address. Should that record be lost, the map has the address of the member that the folder was.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tokio::net::lookup_host;
use tokio::time::{Instant, sleep};

use crate::catalog::lease::CatalogClient;
use crate::catalog::{Outcome, Read, Transaction, record};
use crate::config::Peering;
use crate::context::{RETRY_AFTER, Settings};
use crate::control::retirement::recall_member;
use crate::etcd::voter;
use crate::placement::{HEARTBEAT, LEASE, Map};
use crate::{Error, Result};

const HOME_FILE: &str = "voter/home";

/// Where a folder last ran.
#[derive(PartialEq, Serialize, Deserialize)]
struct Home {
    address: String,
    seeds: Vec<String>,
}

/// A folder at the address that it has been started at.
pub(crate) struct Arrival<'a> {
    data: &'a Path,
    peering: &'a Peering,
    home: Option<Home>,
    has_moved: bool,
}

impl<'a> Arrival<'a> {
    /// Fails if the folder is known to have moved without the operator's word. Nothing has then been sent or changed.
    pub async fn check(data: &'a Path, peering: &'a Peering, settings: &Settings) -> Result<Arrival<'a>> {
        let home: Option<Home> = settings.folder.recall(HOME_FILE).await?.found();
        let has_moved = match home.as_ref().filter(|_| settings.cluster.get().is_some()) {
            Some(home) => is_declared_move(&home.address, peering).await?,
            None => false,
        };
        Ok(Arrival { data, peering, home, has_moved })
    }

    /// Whether it has neither its address nor any of its seeds any more.
    pub fn is_among_other_seeds(&self) -> bool {
        self.has_moved && self.home.iter().flat_map(|home| &home.seeds).all(|seed| !self.peering.seeds.contains(seed))
    }

    /// Returns once the node may send its first heartbeat, by which it asks to join.
    pub async fn settle_in(&self, catalog: &CatalogClient) -> Result<()> {
        if catalog.context.cluster().is_some() && (self.has_moved || self.home.is_none()) {
            catalog.recall_seen().await?;
            tokio::select! {
                outlasted = self.outlast_former_self(catalog) => outlasted?,
                error = catalog.reason_not_to_start() => return Err(error),
            }
        }
        let here = Home { address: self.peering.address.clone(), seeds: self.peering.seeds.clone() };
        let remember = async {
            std::fs::create_dir_all(self.data.join(voter::FOLDER))?;
            catalog.context.settings.folder.remember(HOME_FILE, &here).await
        };
        // A node with a full disk must start all the same.
        if self.home.as_ref() != Some(&here)
            && let Err(error) = remember.await
        {
            tracing::warn!(%error, "the folder could not remember its address and its seeds");
        }
        Ok(())
    }

    async fn outlast_former_self(&self, catalog: &CatalogClient) -> Result<()> {
        let map: Map = read(catalog, Read::Key, record::MAP).await.get(record::MAP)?.unwrap_or_default();
        recall_member(&catalog.context).await?;
        let member = catalog.context.standing.lock().member.and_then(|member| map.members.get(&member));
        let former = self.home.as_ref().map(|home| &home.address).or(member.map(|member| &member.address));
        let Some(former) = former else { return Ok(()) };
        if !is_declared_move(former, self.peering).await? {
            return Ok(());
        }
        tracing::warn!("this folder has moved, and stays out of its cluster for as long as a node runs at {former}");
        let key = record::heartbeat_key(former);
        let (mut last_stamp, mut silent_since) = (None, Instant::now());
        while silent_since.elapsed() <= LEASE {
            sleep(HEARTBEAT / 4).await;
            let asked = Instant::now();
            let stamp = read(catalog, Read::Stamp, &key).await.stamp(&key);
            // While the catalog was away, its silence meant nothing.
            if last_stamp.replace(stamp) != Some(stamp) || asked.elapsed() > HEARTBEAT {
                silent_since = Instant::now();
            }
        }
        tracing::info!("{former} is down, so this folder joins as a new node; retire the former one");
        Ok(())
    }
}

/// Waits for the catalog, however long that takes.
async fn read(catalog: &CatalogClient, read: fn(String) -> Read, key: &str) -> Outcome {
    loop {
        match catalog.transact(&Transaction::default().read(read, key)).await {
            Ok(outcome) => return outcome,
            Err(error) => tracing::warn!(%error, "only the catalog can tell whether this folder may run here"),
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Tells whether a folder that ran at `former` has moved, and fails if nobody has said so.
async fn is_declared_move(former: &str, peering: &Peering) -> Result<bool> {
    match &peering.moved_from {
        _ if is_same_place(former, &peering.address).await => Ok(false),
        Some(declared) if is_same_place(former, declared).await => Ok(true),
        _ => Err(Error::Invalid(format!(
            "this folder belongs to the node at {former}, so it stays out of its cluster at {}. If that node has moved \
             here for good, add `--moved-from {former}`. To add a node, use an empty folder. Try out a backup only at \
             its old address, on a network of its own",
            peering.address
        ))),
    }
}

/// An address may merely be spelt in another way.
async fn is_same_place(former: &str, present: &str) -> bool {
    async fn sockets(address: &str) -> BTreeSet<SocketAddr> {
        lookup_host(address).await.into_iter().flatten().collect()
    }
    former == present || !sockets(former).await.is_disjoint(&sockets(present).await)
}
