//! Starting a node on a real machine: its folder, its catalog and its port.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use nix::time::ClockId;
use parking_lot::Mutex;
use store::Store;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;

use crate::catalog::embedded::Embedded;
use crate::catalog::ledger::checksum;
use crate::catalog::migration::ConvertKeys;
use crate::catalog::{Catalog, embedded};
use crate::config::{Config, Peering};
use crate::context::{Founding, Settings};
use crate::control::fitness::watch_for_limping;
use crate::control::retirement::{TOMBSTONE_FILE, retired};
use crate::disk::folder::{
    STORE_FOLDER, check_format, claim_folder, claimed_cluster, is_present, lock_folder, lock_store, raise_format,
};
use crate::disk::tend_space;
use crate::etcd::catalog::{Endpoints, Etcd};
use crate::etcd::voter;
use crate::etcd::voter::Voter;
use crate::founding::Founder;
use crate::moving::Arrival;
use crate::node::Node;
use crate::placement::{SHARDS_MAX, dedicated_voters, losses_survived};
use crate::transport::address::Address;
use crate::transport::credentials::Tls;
use crate::transport::grpc;
use crate::transport::grpc::Connections;
use crate::transport::message::Request;
use crate::{Error, Result};

const SHARDS_A_NODE: u32 = 4;
const SHARDS_MIN: u32 = 8;
const SEEDS_ASKED_EVERY: Duration = Duration::from_secs(2);
const ADDRESS_ALONE: &str = "local";
/// How long a node waits for its first look at its own disk. Until that is done, others take its work.
const FIRST_PASS_WAIT: Duration = Duration::from_secs(1);

/// What a node has that its simulation has not.
pub(crate) struct Machine {
    pub store: Store,
    /// The runtime that runs the network.
    pub runtime: Handle,
    pub connections: Arc<Connections>,
    /// For calls to what is mounted.
    pub bulk_connections: Arc<Connections>,
    pub mounted: Arc<OnceLock<Routes>>,
    embedded: Option<Embedded>,
    pub voter: Option<Arc<Voter>>,
    stop: CancellationToken,
    /// On the folder and on its store.
    locks: Mutex<Vec<File>>,
}

impl Machine {
    pub async fn start(config: Config, convert: ConvertKeys) -> Result<(Arc<Node>, Machine)> {
        let mut settings = settings(&config)?;
        let data = &config.data;
        let connections = Connections::new(config.peering.as_ref().map(tls).transpose()?.flatten());
        std::fs::create_dir_all(data)?;
        let lock = lock_folder(data).await?;
        settings.folder_lock = config.peering.as_ref().map(|_| identify_lock(&lock).unwrap_or(settings.incarnation));
        settings.authority = connections.tls.as_ref().map_or(0, Tls::authority_digest);
        let found_format = check_format(data)?;
        if is_present(&data.join(TOMBSTONE_FILE))? {
            return Err(retired());
        }
        if let Some(cluster) = claimed_cluster(data)? {
            settings.cluster.get_or_init(|| cluster);
        }
        let other_kind = if config.peering.is_some() { embedded::FILE } else { voter::FOLDER };
        if is_present(&data.join(other_kind))? {
            let problem = "a node cannot change between running alone and in a cluster";
            return Err(Error::Invalid(format!("{problem}: use another folder than {}", data.display())));
        }
        let arrival = config.peering.as_ref().map(|peering| Arrival::check(data, peering, &settings));
        let arrival = OptionFuture::from(arrival).await.transpose()?;
        let seeds = config.peering.iter().flat_map(|peering| &peering.seeds);
        let others = Vec::from_iter(seeds.filter(|seed| **seed != settings.address));
        // On an operator's etcd, nothing is written to the folder until the node has joined.
        if found_format != format::VERSION && config.peering.iter().all(|peering| peering.etcd.is_empty()) {
            ask_seeds(&connections, &others).await?;
            raise_format(data)?;
        }
        let store = data.join(STORE_FOLDER);
        let locks = Mutex::new([lock].into_iter().chain(lock_store(&store).await?).collect());
        let store = Store::open_trusting(&store, config.verified_within)?;
        let stop = CancellationToken::new();
        let bulk_connections = connections.for_bulk();
        let mut machine = Machine {
            store,
            runtime: Handle::current(),
            connections,
            bulk_connections,
            mounted: Arc::default(),
            embedded: None,
            voter: None,
            stop,
            locks,
        };
        let catalog = machine.open_catalog(&config, &settings).await?;
        if let Some(voter) = machine.voter.as_ref().filter(|_| arrival.iter().any(Arrival::is_among_other_seeds)) {
            voter.await_seed_of_own_cluster().await?;
        }
        let disk = Arc::new(machine.store.clone());
        let node = Node::new(settings, catalog, machine.connections.clone(), disk, machine.stop.clone());
        node.catalog.migrate_by(convert);
        if let Some(peering) = &config.peering {
            let router = machine.voter.clone().map_or_else(axum::Router::new, Voter::router);
            let founder = Founder {
                node: Arc::downgrade(&node),
                voter: machine.voter.clone(),
                peering: peering.clone(),
                connections: machine.connections.clone(),
            };
            node.context.spawn(founder.clone().ask_for_order(config.advice.clone()));
            let router = router.merge(founder.router());
            let responder: Weak<Node> = Arc::downgrade(&node);
            let address = peering.address.parse()?;
            let tls = machine.connections.tls.as_ref();
            grpc::serve(&address, tls, responder, router, machine.mounted.clone(), machine.stop.clone()).await?;
            tracing::info!(address = peering.address, seeds = ?peering.seeds, "looking for the cluster");
        }
        node.context.spawn(tend_space(machine.store.clone()));
        if let Some(voter) = &machine.voter {
            node.context.spawn(voter.clone().run());
            node.context.spawn(voter.clone().advise_if_unanswered());
            node.context.spawn(voter.clone().follow_retired_seeds());
            node.context.spawn(voter.clone().keep_up_database());
        }
        let strangers = OptionFuture::from(machine.voter.as_deref().map(Voter::refusal_by_strangers));
        let joining = async {
            if let Some(arrival) = &arrival {
                arrival.settle_in(&node.catalog).await?;
            }
            if let Some(voter) = &machine.voter {
                // That names the cluster to the voters, should the folder's claim be damaged.
                node.catalog.recall_seen().await?;
                voter.opened.cancelled().await;
            }
            node.join(|cluster| claim_folder(data, cluster)).await
        };
        tokio::select! {
            joined = joining => joined?,
            refusal = refusal_by_seeds(&machine.connections, &others) => return Err(refusal),
            Some(refusal) = strangers => return Err(refusal),
        }
        if config.peering.is_some() {
            node.context.spawn(watch_for_limping(node.catalog.clone(), node.peers.clone(), node.links.clone()));
        }
        OptionFuture::from(machine.voter.as_deref().map(Voter::await_return)).await;
        let _ = timeout(FIRST_PASS_WAIT, node.repair.begun.cancelled()).await;
        match node.catalog.view().map.node_count() {
            1 => tracing::info!("this node runs alone and keeps one copy: the loss of its disk is not survived"),
            nodes @ 2..=4 => tracing::warn!(
                "a cluster of {nodes} nodes survives the loss of {} of them; it takes five nodes to survive two",
                losses_survived(nodes)
            ),
            nodes => tracing::info!(nodes, "joined the cluster"),
        }
        Ok((node, machine))
    }

    async fn open_catalog(&mut self, config: &Config, settings: &Settings) -> Result<Arc<dyn Catalog>> {
        Ok(match &config.peering {
            None => Arc::new(self.embedded.insert(Embedded::open(&config.data)?).clone()),
            Some(peering) if peering.etcd.is_empty() => {
                let voter = Voter::open(&config.data, peering, settings, self.connections.clone()).await?;
                let voter = self.voter.insert(voter);
                Arc::new(Etcd::new(Endpoints::Voters(voter.clone()), self.connections.tls.clone(), settings))
            }
            Some(peering) => {
                let tls = peering.credentials.as_deref().map(Tls::for_own_etcd).transpose()?.flatten();
                Arc::new(Etcd::new(
                    Endpoints::Given(peering.etcd.clone()),
                    tls.or(self.connections.tls.clone()),
                    settings,
                ))
            }
        })
    }

    pub async fn stop(&self) {
        self.stop.cancel();
        if let Some(voter) = &self.voter {
            voter.stop().await;
        }
        if let Some(embedded) = &self.embedded {
            embedded.close();
        }
        self.locks.lock().clear();
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}

/// Returns if the seeds that answer all have another format, since this node would then wait for them for ever.
async fn refusal_by_seeds(connections: &Connections, seeds: &[&String]) -> Error {
    loop {
        match ask_seeds(connections, seeds).await {
            Ok(true) => return std::future::pending().await,
            Ok(false) => sleep(SEEDS_ASKED_EVERY).await,
            Err(refusal) => return refusal,
        }
    }
}

/// Tells whether any answers. Fails if those that do all have another format.
async fn ask_seeds(connections: &Connections, seeds: &[&String]) -> Result<bool> {
    let pings = seeds.iter().map(|seed| timeout(SEEDS_ASKED_EVERY, connections.call_anyone(seed, Request::Ping)));
    let replies = Vec::from_iter(join_all(pings).await.into_iter().flatten());
    let is_answered = replies.iter().any(Result::is_ok);
    match replies.iter().find(|reply| matches!(reply, Err(Error::Invalid(_)))) {
        Some(Err(refusal)) if !is_answered => Err(Error::Invalid(format!(
            "this node has format {}, and its seeds have another; stop all nodes before you start any with a new \
             program: {refusal}",
            format::VERSION
        ))),
        _ => Ok(is_answered),
    }
}

pub(crate) fn settings(config: &Config) -> Result<Settings> {
    let founders = config.peering.as_ref().map_or(1, |peering| peering.founders.max(1));
    let holders = founders - dedicated_voters(founders);
    let shard_count = config.shards.unwrap_or((holders as u32).saturating_mul(SHARDS_A_NODE).max(SHARDS_MIN));
    if !(1..=SHARDS_MAX).contains(&shard_count) {
        return Err(Error::Invalid(format!("the number of shards must be from 1 to {SHARDS_MAX}")));
    }
    Ok(Settings {
        address: config.peering.as_ref().map_or(ADDRESS_ALONE.into(), |peering| peering.address.clone()),
        label: config.label.clone(),
        zone: config.peering.as_ref().and_then(|peering| peering.zone.clone()),
        incarnation: RandomState::new().hash_one(std::process::id()),
        folder_lock: None,
        authority: 0,
        folder: Arc::new(config.data.clone()),
        cluster: Arc::default(),
        unreachable_timeout: config.unreachable_timeout,
        verified_within: config.verified_within,
        busy_for: Arc::new(busy_for),
        other_clocks: Arc::new(other_clocks),
        founders,
        shard_count,
        founding: Founding::new(config.peering.iter().any(Peering::needs_init)),
    })
}

fn busy_for() -> Duration {
    let cores = Handle::current().metrics().num_workers();
    ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from) / cores as u32
}

fn other_clocks() -> [Duration; 2] {
    #[cfg(target_os = "linux")]
    let since_boot = ClockId::CLOCK_BOOTTIME;
    #[cfg(not(target_os = "linux"))]
    let since_boot = ClockId::CLOCK_MONOTONIC;
    [since_boot, ClockId::CLOCK_REALTIME].map(|clock| clock.now().map_or(Duration::ZERO, Duration::from))
}

/// See [`Settings::folder_lock`]. `None` where the system does not tell its boots apart.
fn identify_lock(lock: &File) -> Option<u64> {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let file = lock.metadata().ok()?;
    Some(checksum(&boot, &[file.dev().to_le_bytes(), file.ino().to_le_bytes()].concat()))
}

fn tls(peering: &Peering) -> Result<Option<Tls>> {
    let address: Address = peering.address.parse()?;
    peering.seeds.iter().try_for_each(|seed| seed.parse::<Address>().map(drop))?;
    if peering.seeds.is_empty() == peering.etcd.is_empty() {
        return Err(Error::Invalid("a node of a cluster needs either seeds or an etcd".into()));
    }
    if peering.credentials.is_none() && !address.socket().ip().is_loopback() {
        return Err(Error::Invalid(format!("{address} is not loopback, so it needs the cluster's credentials")));
    }
    peering.credentials.as_ref().map(|folder| Tls::for_host(folder, address.host())).transpose()
}
