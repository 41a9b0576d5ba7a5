//! One node's logic, put together from its parts, over a catalog, a network and a disk that are passed in.
//!
//! No part opens a socket or a file, draws a random number, iterates over a hash table or reads any clock but tokio's.
//! That is what lets the simulation replay a node from a seed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, RwLock};
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;

use crate::catalog::Catalog;
use crate::catalog::errand::{CatalogAnswer, Errand};
use crate::catalog::lease::CatalogClient;
use crate::catalog::notice::{Audience, Confirmation, Notice};
use crate::catalog::record::{Revision, Standing};
use crate::catalog::view::View;
use crate::commit::committer::Committer;
use crate::context::{Context, Settings};
use crate::control::controller::stand_for_controller;
use crate::control::health::Monitor;
use crate::control::links::Links;
use crate::control::lookout::Lookout;
use crate::control::watchdog::Watchdog;
use crate::control::{erasure, retirement};
use crate::disk::Disk;
use crate::disk::pulse::Pulse;
use crate::gather::gatherer::Gatherer;
use crate::replication::copies::Replicator;
use crate::replication::fetch::Fetcher;
use crate::replication::manifests::Manifests;
use crate::replication::repair::Repair;
use crate::replication::scratch::ScratchWrites;
use crate::replication::surplus::Surplus;
use crate::replication::tree::Trees;
use crate::transport::latency::PingTimeout;
use crate::transport::message::{Envelope, Network, Reply, Request, Responder};
use crate::transport::peers::Peers;
use crate::transport::senders::{Senders, Verdict};
use crate::{NodeId, Result};

/// How many nodes are asked whether the catalog can have forgotten anything.
const VOUCHERS_ASKED: usize = 8;

/// Each part knows only those that are listed before it.
pub(crate) struct Node {
    pub context: Arc<Context>,
    pub disk: Arc<dyn Disk>,
    pub catalog: Arc<CatalogClient>,
    pub senders: Arc<Senders>,
    pub peers: Arc<Peers>,
    pub links: Arc<Links>,
    pub fetcher: Arc<Fetcher>,
    pub manifests: Arc<Manifests>,
    pub scratch: Arc<ScratchWrites>,
    pub surplus: Arc<Surplus>,
    pub replicator: Arc<Replicator>,
    pub trees: Arc<Trees>,
    pub repair: Arc<Repair>,
    pub watchdog: Arc<Watchdog>,
    pub committer: Arc<Committer>,
    pub gatherer: Arc<Gatherer>,
    pub monitor: Monitor,
    pub lookout: Lookout,
    pub answerers: RwLock<BTreeMap<&'static str, Box<Answerer>>>,
}

/// Answers the questions of [`crate::Cluster::broadcast`].
pub(crate) type Answerer = dyn Fn(&[u8]) -> Option<Bytes> + Send + Sync;

impl Node {
    pub fn new(
        settings: Settings,
        backend: Arc<dyn Catalog>,
        network: Arc<dyn Network>,
        disk: Arc<dyn Disk>,
        stop: CancellationToken,
    ) -> Arc<Node> {
        Arc::new_cyclic(|node: &Weak<Node>| {
            let standing = Mutex::new(Standing { is_unsteady: true, ..Standing::default() });
            let context = Arc::new(Context {
                settings,
                stop,
                standing,
                pulse: Pulse::default(),
                pace: Default::default(),
                failure: SetOnce::new(),
            });
            let catalog = CatalogClient::new(&context, backend, node.clone());
            let senders = Senders::new(&catalog);
            let peers = Peers::new(&context, &catalog, network, node.clone());
            let scratch = ScratchWrites::new(&context, &disk, &catalog, &peers);
            let fetcher = Fetcher::new(&context, &disk, &catalog, &peers, &scratch);
            let manifests = Manifests::new(&catalog, &peers, &fetcher);
            let surplus = Surplus::new(&disk, &catalog, &peers);
            let replicator = Replicator::new(&context, &disk, &catalog, &peers, &fetcher, &surplus, &scratch);
            let trees = Trees::new(&disk, &peers, &fetcher, &manifests, &replicator, &scratch);
            let repair = Repair::new(&disk, &catalog, &fetcher, &manifests, &surplus, &replicator, &trees);
            let links = Arc::<Links>::default();
            let watchdog = Watchdog::new(&disk, &catalog, &peers, &links, &repair);
            let committer = Committer::new(&context, &catalog, &manifests, &replicator, &trees);
            let gatherer = Gatherer::new(&context, &catalog, &peers, &repair);
            let monitor = Monitor::new(&disk, &catalog, &peers, &manifests, &repair, &replicator, &trees);
            let lookout = Lookout::new(&peers, &disk);
            Node {
                context,
                disk,
                catalog,
                senders,
                peers,
                links,
                fetcher,
                manifests,
                scratch,
                surplus,
                replicator,
                trees,
                repair,
                watchdog,
                committer,
                gatherer,
                monitor,
                lookout,
                answerers: RwLock::default(),
            }
        })
    }

    /// Starts the node's work, and returns once the map has it as up. `claim` is told which cluster this is,
    /// before anything on the disk is judged by its catalog.
    pub async fn join(&self, claim: impl FnOnce(u64) -> Result<()>) -> Result<()> {
        self.catalog.recall_seen().await?;
        retirement::recall_member(&self.context).await?;
        self.context.spawn(self.catalog.clone().keep_lease());
        self.context.spawn(self.catalog.clone().keep_checking_own_log());
        self.context.spawn(stand_for_controller(self.context.clone(), self.catalog.clone(), self.watchdog.clone()));
        let me = tokio::select! {
            biased;
            me = self.await_place() => me,
            error = self.catalog.reason_not_to_start() => return Err(error),
        };
        if me.is_some() {
            // The claim may be the first write to a disk that has stalled.
            self.context.spawn(self.watchdog.clone().keep_watching());
        }
        claim(self.catalog.view().map.cluster)?;
        self.context.spawn(self.catalog.clone().keep_saving_seen());
        if me.is_none() {
            tracing::warn!("this node was retired while it was away; it stops once others have all that it has");
            self.context.spawn(self.repair.clone().keep_copies());
            self.retired().await;
            retirement::empty_store(&self.repair, &self.catalog).await;
            return Err(retirement::retired());
        }
        self.context.spawn(retirement::keep_remembering_member(self.context.clone()));
        self.context.spawn(self.catalog.clone().tend_proposals());
        self.context.spawn(self.peers.clone().keep_connections_warm());
        self.context.spawn(self.repair.clone().keep_copies());
        self.context.spawn(self.repair.clone().keep_scrubbing());
        self.context.spawn(self.scratch.clone().keep_collecting());
        Ok(())
    }

    /// This node's number once the map has it as up, or `None` if it has been struck off.
    async fn await_place(&self) -> Option<NodeId> {
        loop {
            let (renewed, view) = (self.catalog.renewed.notified(), self.catalog.view());
            if view.is_up() || self.catalog.is_struck_off(&view) {
                return view.me;
            }
            drop(view);
            renewed.await;
        }
    }

    /// Returns once this node is retiring, nothing depends on it any more, and its folder says so.
    pub async fn retired(&self) {
        self.repair.drained.cancelled().await;
        self.catalog.backend.relieved().await;
        retirement::leave_tombstone(&self.context).await;
    }

    async fn dispatch(&self, request: Request) -> Result<Reply> {
        Ok(match request {
            Request::Ping => {
                self.context.pulse.beat().await;
                Reply::Done
            }
            Request::Links => Reply::Wellness(self.links.wellness(&self.context.pulse.pace)),
            Request::Notice(notices) => self.catalog.take_notices(notices)?.map_or(Reply::Declined, Reply::Confirmed),
            Request::Errand(errand) => {
                Box::pin(self.catalog.run_errand(*errand)).await?.map_or(Reply::Declined, Reply::Carried)
            }
            Request::Vouch(revision) => self.catalog.vouches_until(revision).map_or(Reply::Declined, |_| Reply::Done),
            Request::FreeBytes => Reply::FreeBytes(self.disk.free_bytes().await?),
            Request::Read { segment, offset, is_repair } => self.fetcher.read_chunk(segment, offset, is_repair).await?,
            Request::Holds { segments, map } => Reply::Held(self.surplus.confirm(&segments, map).await),
            Request::Keeps(claims) => Reply::Held(Box::pin(self.trees.vouch(claims)).await),
            Request::Lacks(segment) => {
                // Reading it moves a damaged file to quarantine.
                let may_have = self.disk.holds(segment).await? || self.disk.has_file(segment).await?;
                if may_have { Reply::Declined } else { Reply::Done }
            }
            Request::ScratchWrites => Reply::ScratchWrites(self.scratch.running()),
            Request::Watch(others) => Reply::Faults(self.lookout.watch(&others).await),
            Request::Relay { requests, ping_timeout, is_for_branch } => {
                self.peers.relay(requests, ping_timeout, is_for_branch).await
            }
            _ if self.catalog.view().me.is_none() => Reply::Declined,
            Request::Run(request) => self.gatherer.serve(request).await?,
            Request::Gate(call) => Reply::Ruling(self.peers.desk.answer(call)),
            Request::Forget(gather) => {
                self.gatherer.forget(gather);
                Reply::Done
            }
            Request::Keep { segment, sources, content } => self.replicator.keep(segment, sources, content).await?,
            Request::Relist { write, edits } => Reply::Relisted(Box::pin(self.trees.relist_here(write, edits)).await?),
            Request::Search(segment) => Reply::Places(self.fetcher.search.sweep_for(segment).await),
            Request::Audit { map } => Reply::Audit(self.monitor.audit(map).await?),
            Request::Ask { topic, question } => {
                let answer = self.answerers.read().get(&*topic).and_then(|answer| answer(&question));
                answer.map_or(Reply::Declined, Reply::Answer)
            }
            Request::Health => Reply::Health(self.monitor.health().await?),
            Request::IncompleteNames => Reply::Incomplete(self.monitor.incomplete_names().await?),
            Request::SharedHealth => Reply::Health(self.monitor.shared_health().await?),
            Request::CatchUp(revision) => erasure::catch_up(&self.catalog, revision).await.map(|()| Reply::Done)?,
            Request::Erased(address) => erasure::vouch(&self.catalog, &address).await.map(|()| Reply::Done)?,
            Request::Retire(address) => retirement::retire(&self.catalog, &address).await.map(|()| Reply::Done)?,
        })
    }
}

#[async_trait]
impl Responder for Node {
    async fn answer(&self, envelope: Option<&Envelope>, request: Request) -> Option<Reply> {
        let is_foreign = |to: &Envelope| to.cluster.zip(self.context.cluster()).is_some_and(|(its, ours)| its != ours);
        if envelope.is_some_and(|to| to.address != self.context.settings.address || is_foreign(to)) {
            return None;
        }
        let sender = envelope.and_then(|it| it.sender.as_ref());
        if let Some(other) = sender.filter(|it| it.address != self.context.settings.address) {
            self.links.note_call_from(&other.address);
        }
        // It may bring its sender's first heartbeat, and says itself which catalog it is meant for.
        if matches!(request, Request::Errand(_)) {
            return Some(self.dispatch(request).await.unwrap_or_else(Reply::Failed));
        }
        // A node without a view has yet to recall what it holds the catalog to, and so must not ask that.
        let verdict = match sender.filter(|_| self.catalog.view().revision > 0) {
            Some(sender) => self.senders.judge(sender, !matches!(request, Request::Ping | Request::Links)).await,
            None => Verdict::Unchecked,
        };
        match verdict {
            Verdict::Stranger => return None,
            Verdict::Unchecked if request.is_hearsay() => return Some(Reply::Declined),
            Verdict::Ours | Verdict::Unchecked => {}
        }
        // A node keeps its lease while its disk is stalled, so every write waits for it to take notice.
        let reply = match request {
            Request::Notice(_) | Request::Links => self.dispatch(request).await,
            _ => self.watchdog.unless_stalled(self.dispatch(request)).await?,
        };
        Some(reply.unwrap_or_else(Reply::Failed))
    }
}

#[async_trait]
impl Audience for Node {
    async fn tell(&self, mut nodes: BTreeSet<NodeId>, notices: Vec<Notice>) -> BTreeMap<NodeId, Confirmation> {
        let view = self.catalog.view().without_names();
        nodes.retain(|node| view.map.members.contains_key(node));
        let notices = nodes.iter().map(|&node| (node, Request::Notice(notices.clone())));
        let replies = self.peers.broadcast(&view, notices.collect(), PingTimeout::Ordinary.duration()).await;
        let confirmation = |(node, reply)| if let Reply::Confirmed(it) = reply { Some((node, it)) } else { None };
        replies.into_iter().filter_map(confirmation).collect()
    }

    async fn vouches_for(&self, view: &View, revision: Revision) -> bool {
        let nodes = self.peers.likeliest_first(&view.map, view.map.up().collect());
        let ask =
            |&node| self.peers.ask(view.map.address(node), Request::Vouch(revision), PingTimeout::Ordinary.duration());
        let replies = FuturesUnordered::from_iter(nodes.iter().take(VOUCHERS_ASKED).map(ask));
        replies.any(|reply| std::future::ready(matches!(reply, Ok(Reply::Done)))).await
    }

    async fn send_errand(&self, delegate: &str, errand: Errand) -> Option<CatalogAnswer> {
        match self.peers.call(delegate, Request::Errand(errand.into())).await {
            Ok(Reply::Carried(answer)) => Some(answer),
            _ => None,
        }
    }

    async fn silence(&self, address: &str) {
        self.peers.silence(address, PingTimeout::Short.duration()).await;
    }

    fn is_suspect(&self, address: &str) -> bool {
        self.peers.is_suspect(address)
    }
}
