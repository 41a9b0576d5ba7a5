//! The handle through which the engine uses the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use store::SegmentWriter;

use crate::catalog::migration::ConvertKeys;
use crate::catalog::proposal::Weight;
use crate::catalog::record;
use crate::catalog::snapshot::Snapshot;
use crate::commit::committer::WriteStatus;
use crate::commit::pending::{InterruptedWrite, Pending};
use crate::commit::write::Write;
use crate::config::Config;
use crate::context::{RETRY_AFTER, UNREACHABLE_TIMEOUT};
use crate::control::erasure::{self, Unreached};
use crate::control::health::NodeStatus;
use crate::control::{fitness, retirement};
use crate::disk::blocking;
use crate::file::SegmentFile;
use crate::gate::desk::{FillTurn, Reach};
use crate::gate::ticket::Ticket;
use crate::gate::{Turn, UserLoad};
use crate::gather::receipt::Complete;
use crate::gather::task::{Handler, Task};
use crate::machine::Machine;
use crate::node::Node;
use crate::placement::{Member, losses_survived, voters_for_a_change};
use crate::replication::given_up::renounce;
use crate::transport::grpc;
use crate::transport::latency::{LatencyClass, PingTimeout};
use crate::transport::message::Health;
use crate::transport::message::{Reply, Request};
use crate::{
    Draft, Edit, Fault, Link, List, Names, Place, Result, Scratch, Segment, Shard, Staged, Timeout, Tree, WriteId,
};

const BROADCAST_PING_TIMEOUT: Duration = Duration::from_secs(1);
/// A stalled disk must not keep a node from stopping.
const LAST_SAVE_WITHIN: Duration = Duration::from_secs(2);

/// This node's handle on the cluster.
#[derive(Clone)]
pub struct Cluster {
    pub(crate) node: Arc<Node>,
    machine: Arc<Machine>,
    timeout: Option<Timeout>,
    ticket: Option<Arc<Ticket>>,
    /// The shape of the statement that it serves, or that has left its work behind.
    statement: u64,
    ping_timeout: PingTimeout,
    preferred: Arc<BTreeSet<String>>,
}

impl Cluster {
    /// Returns when the node is a member and knows the catalog, however long that takes.
    pub async fn open(config: Config) -> Result<Cluster> {
        Cluster::open_migrating(config, |_| Err("this program has no migration".into())).await
    }

    /// The same for a cluster that may be of an earlier format. See [`crate::migration`].
    pub async fn open_migrating(config: Config, convert: ConvertKeys) -> Result<Cluster> {
        let (node, machine) = Machine::start(config, convert).await?;
        Ok(Cluster {
            node,
            machine: Arc::new(machine),
            timeout: None,
            ticket: None,
            statement: 0,
            ping_timeout: PingTimeout::Long,
            preferred: Arc::default(),
        })
    }

    /// The same cluster, with another bound on the wait for a shard or the catalog.
    pub fn with_timeout(&self, timeout: Duration) -> Cluster {
        self.with_shared_timeout(Timeout::new(timeout))
    }

    /// The same, with a bound that can be changed later.
    pub fn with_shared_timeout(&self, timeout: Timeout) -> Cluster {
        Cluster { timeout: Some(timeout), ..self.clone() }
    }

    /// The same cluster, with the ping timeout of a gather of this class in [`Cluster::silence`] and
    /// [`Cluster::stage`].
    pub fn with_latency_class(&self, latency: LatencyClass) -> Cluster {
        Cluster { ping_timeout: latency.ping_timeout(), ..self.clone() }
    }

    /// The same cluster, in which [`Cluster::stage`] asks the nodes at these addresses for copies before any others.
    /// A scratch segment then does with the copies that can be had.
    pub fn preferring(&self, addresses: BTreeSet<String>) -> Cluster {
        Cluster { preferred: Arc::new(addresses), ..self.clone() }
    }

    /// The same cluster, for one statement that may be refused under overload. See [`Task::guess`].
    pub fn with_ticket(&self, ticket: Ticket) -> Cluster {
        Cluster { statement: ticket.statement, ticket: Some(Arc::new(ticket)), ..self.clone() }
    }

    /// The same cluster, for work that a statement leaves behind. That is never refused, and in no line.
    pub fn without_ticket(&self) -> Cluster {
        Cluster { ticket: None, ..self.clone() }
    }

    /// Refuses the statement if a gather that takes each holder so long would be refused. For work whose cost cannot be told.
    pub async fn admit(&self, guess: Duration) -> Result<()> {
        let Some(ticket) = &self.ticket else { return Ok(()) };
        self.node.peers.book(ticket, guess, Reach::Cluster).await.map(drop)
    }

    /// Books work that takes only this node, and does it in its turn, if it has one. The work also tells its cost.
    pub async fn book_here<T, F: Future<Output = (T, Duration)>>(
        &self,
        guess: Duration,
        work: impl FnOnce(Option<&Turn>) -> F,
    ) -> Result<T> {
        let Some(ticket) = &self.ticket else { return Ok(work(None).await.0) };
        let booked = self.node.peers.book(ticket, guess, Reach::ThisNode).await?;
        let (outcome, cost) = work(Some(&booked.turn)).await;
        booked.settle(ticket, cost, false);
        Ok(outcome)
    }

    /// Waits for the right to fill the cache from many terms. `None` if the cluster is too busy with other statements than this one's like,
    /// which it never is for a value that `is_lasting`: one that no refresh will soon discard.
    pub async fn book_fill(&self, is_lasting: bool) -> Option<FillTurn> {
        self.node.peers.book_fill(self.statement, is_lasting).await
    }

    /// The gate's address, and what it knows.
    pub async fn loads_by_user(&self) -> (String, Vec<UserLoad>) {
        self.node.peers.loads_by_user().await
    }

    /// The share of the cluster's time that is asked for. Only the gate counts what is refused.
    pub fn load(&self) -> f64 {
        self.node.peers.desk.load()
    }

    /// When the statement began, if it would rather be refused than wait long.
    pub fn refusable_since(&self) -> Option<tokio::time::Instant> {
        self.ticket.as_ref()?.refusable_since()
    }

    /// How long it would wait, unless for ever.
    pub fn patience(&self) -> Option<Duration> {
        self.ticket.as_ref()?.patience()
    }

    /// How long a statement waits for what it cannot reach.
    pub fn timeout(&self) -> Duration {
        self.timeout.as_ref().map_or_else(|| self.node.context.unreachable_timeout(), Timeout::get)
    }

    fn shared_timeout(&self) -> Timeout {
        self.timeout.clone().unwrap_or_else(|| Timeout::new(self.timeout()))
    }

    fn timed<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        UNREACHABLE_TIMEOUT.scope(self.timeout(), work)
    }

    /// Starts to take tasks from other nodes. Only the first handler counts.
    pub fn serve(&self, handler: Arc<dyn Handler>) {
        self.node.gatherer.handler.get_or_init(|| handler);
    }

    /// Starts to answer [`Cluster::broadcast`]s on this topic, on the network's threads.
    pub fn on_broadcast(&self, topic: &'static str, answer: impl Fn(&[u8]) -> Option<Bytes> + Send + Sync + 'static) {
        self.node.answerers.write().insert(topic, Box::new(answer));
    }

    /// Puts a question to every node that is up or limps, and to this one. Gives each one's peer address, and its answer unless it
    /// is silent.
    pub async fn broadcast(&self, topic: &str, question: Bytes) -> Vec<(String, Option<Bytes>)> {
        self.ask_members(topic, question, |it| it.is_up() || it.is_limping || it.address == self.address()).await
    }

    async fn ask_members(
        &self,
        topic: &str,
        question: Bytes,
        is_asked: impl Fn(&Member) -> bool,
    ) -> Vec<(String, Option<Bytes>)> {
        let view = self.node.catalog.view();
        let asked = Vec::from_iter(view.map.members.iter().filter_map(|(node, it)| is_asked(it).then_some(*node)));
        let request = Request::Ask { topic: topic.into(), question };
        let requests = asked.iter().map(|&node| (node, request.clone())).collect();
        let mut replies = self.node.peers.broadcast(&view, requests, BROADCAST_PING_TIMEOUT).await;
        let answer = |reply| if let Reply::Answer(answer) = reply { Some(answer) } else { None };
        asked.into_iter().map(|node| (view.map.address(node).into(), replies.remove(&node).and_then(answer))).collect()
    }

    /// A broadcast that has others wait for this node, and so is not made once that has stepped aside. Tells whether it was.
    pub async fn ask_to_wait(&self, topic: &str, question: Bytes) -> bool {
        let may_ask = !self.has_stepped_aside();
        if may_ask {
            self.ask_members(topic, question, Member::is_up).await;
        }
        may_ask
    }

    /// Starts to answer [`Cluster::call_bulk`], on the network's threads. No answer is silence. Only the first call counts.
    pub fn serve_bulk<F>(&self, answer: impl Fn(Bytes, Bytes) -> F + Clone + Send + Sync + 'static)
    where
        F: Future<Output = Option<Bytes>> + Send + 'static,
    {
        self.machine.mounted.get_or_init(|| grpc::bulk_routes(answer));
    }

    /// Calls a peer on a connection where no ping waits behind it, for as long as that takes. The body is not copied.
    pub async fn call_bulk(&self, address: &str, head: Bytes, body: Bytes) -> Result<Bytes> {
        self.machine.bulk_connections.call_bulk(address, head, body).await
    }

    /// Returns when a peer has not answered for so many ping timeouts. It then comes last among the [`Cluster::holders`].
    pub async fn silence(&self, address: &str, ping_timeouts: u32) {
        self.node.peers.silence(address, self.ping_timeout.duration() * ping_timeouts).await;
    }

    /// Returns, about half a second after it happens, when one of these nodes is silent, has a stalled disk, or cannot reach another.
    pub async fn faults_among(&self, addresses: &BTreeSet<String>) -> BTreeSet<Fault> {
        self.node.lookout.faults_among(addresses).await
    }

    /// The same once that has lasted for a second or a few, and about as long as all had been well since the call.
    pub async fn lasting_faults_among(&self, addresses: &BTreeSet<String>) -> BTreeSet<Fault> {
        self.node.lookout.lasting_faults_among(addresses).await
    }

    /// Returns when a peer is silent and has lost its lease.
    pub async fn departure(&self, address: &str) {
        self.node.peers.departure(address).await;
    }

    /// Fails if this node reaches neither the catalog nor any other node of its group. That takes two seconds to find out.
    pub async fn check_in_touch(&self) -> Result<()> {
        self.node.peers.check_in_touch().await
    }

    /// Returns when that is so, unless the timeout has been raised. It is for ending a wait early.
    pub async fn cut_off(&self) -> crate::Error {
        self.timed(self.node.peers.cut_off()).await
    }

    /// Those of these peers that do not answer a ping.
    pub async fn unreached(&self, addresses: &BTreeSet<String>) -> Vec<String> {
        let pings = addresses.iter().map(|address| (address.clone(), Request::Ping)).collect();
        let replies = self.node.peers.ask_each(pings, self.ping_timeout.duration()).await;
        addresses.iter().zip(replies).filter(|(_, reply)| reply.is_none()).map(|(address, _)| address.clone()).collect()
    }

    /// Tells the others that this node is about to close, so that no write waits for it. It takes a few seconds at most.
    pub async fn leave(&self) {
        if self.node.catalog.view().map.members.len() > 1 {
            fitness::leave(&self.node.catalog).await;
        }
        if let Some(voter) = &self.machine.voter {
            voter.resign().await;
        }
    }

    /// Stops background work and lets go of the folder.
    pub async fn close(&self) {
        let _ = tokio::time::timeout(LAST_SAVE_WITHIN, self.node.catalog.save_seen()).await;
        self.machine.stop().await;
    }

    /// Returns if this process must exit, as when another has taken its place.
    pub async fn failed(&self) -> crate::Error {
        self.node.context.failure.wait().await.clone()
    }

    /// Returns once this node has been retired and nothing depends on it any more.
    pub async fn retired(&self) {
        self.node.retired().await;
    }

    /// To be held by a statement that is to write, since it may read for long before it begins to.
    pub fn intend_to_write(&self) -> Arc<()> {
        self.node.committer.writers.clone()
    }

    /// Returns once this node coordinates no write, and intends none.
    pub async fn writes_ended(&self) {
        while Arc::strong_count(&self.node.committer.writers) > 1 || !self.node.catalog.running_writes.lock().is_empty()
        {
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    /// Before [`Cluster::leave`], a retired node removes its files, as far as others have them.
    pub async fn empty_store(&self) {
        retirement::empty_store(&self.node.repair, &self.node.catalog).await;
    }

    /// After [`Cluster::close`], a retired node waits to be struck off the map. Until then, whatever starts at its
    /// address would be taken to be retiring too.
    pub async fn struck_off(&self) {
        retirement::await_removal(&self.node.catalog).await;
    }

    /// What tells it from every other cluster.
    pub fn id(&self) -> u64 {
        self.node.catalog.view().map.cluster
    }

    /// How many shards every table has. It never changes.
    pub fn shard_count(&self) -> u32 {
        self.node.catalog.view().map.shard_count()
    }

    /// This node's peer address.
    pub fn address(&self) -> &str {
        &self.node.context.settings.address
    }

    /// The peer addresses of the nodes that hold a shard, the best to ask first.
    pub fn holders(&self, shard: Shard) -> Vec<String> {
        let map = self.node.catalog.view().map;
        let holders = self.node.peers.likeliest_first(&map, map.holders(shard).to_vec());
        holders.into_iter().map(|node| map.address(node).into()).collect()
    }

    /// The number of each shard's placement group.
    pub fn groups_of_shards(&self) -> Vec<u32> {
        let map = self.node.catalog.view().map;
        (0..map.shard_count()).map(|shard| map.group_of(shard)).collect()
    }

    /// The shard itself if it is in this node's placement group, or else one there that the whole group takes for it.
    pub fn counterpart_nearby(&self, shard: Shard) -> Shard {
        let view = self.node.catalog.view();
        let group = view.me.and_then(|me| view.map.members.get(&me)).map(|member| member.group);
        let nearby = Vec::from_iter((0..view.map.shard_count()).filter(|own| Some(view.map.group_of(*own)) == group));
        if nearby.is_empty() || nearby.contains(&shard) { shard } else { nearby[shard as usize % nearby.len()] }
    }

    /// Whether repair has brought this node all that it should hold of the shard.
    pub fn has_all_of(&self, shard: Shard) -> bool {
        self.node.repair.has_all_of(&[shard])
    }

    /// The shards that this node holds, each with how many holders are asked for it first.
    pub fn held_shards(&self) -> Vec<(Shard, usize)> {
        let view = self.node.catalog.view();
        let place = |shard| view.map.holders(shard).iter().position(|&node| Some(node) == view.me);
        (0..view.map.shard_count()).filter_map(|shard| Some((shard, place(shard)?))).collect()
    }

    /// The shards of which this node is the first holder that is up. It is asked for others only in place of one that lags.
    pub fn shards_asked_first(&self) -> Vec<Shard> {
        let view = self.node.catalog.view();
        let first = |shard| view.map.holders(shard).iter().copied().find(|node| view.map.members[node].is_up());
        (0..view.map.shard_count()).filter(|shard| view.me.is_some() && first(*shard) == view.me).collect()
    }

    /// Returns when names or placement may have changed since it last returned. For one caller only.
    pub async fn changed(&self) {
        self.node.catalog.changed.notified().await;
    }

    /// Grows whenever names or placement may have changed.
    pub fn changes_heard(&self) -> u64 {
        self.node.catalog.changes_heard.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Whether a name's chores are this node's. They pass to another when it is no longer up, so for a moment two may do them.
    pub fn answers_for(&self, name: &str) -> bool {
        self.place_in_line_for(name) == Some(0)
    }

    /// How many nodes come before this one for a name's chores, if it is among the few that could stand in.
    pub fn place_in_line_for(&self, name: &str) -> Option<usize> {
        let view = self.node.catalog.view();
        let shard = store::SegmentId::of(0, 0, name.as_bytes()).scatter() % view.map.shard_count();
        let is_up = |node: &&crate::NodeId| view.map.members.get(node).is_some_and(|member| member.is_up());
        view.map.holders(shard).iter().filter(is_up).position(|node| Some(*node) == view.me)
    }

    /// Whether a write to the name is under way, by the catalog itself. One of a node that ails or limps may never end, and does not count.
    pub async fn is_being_written(&self, name: &str) -> Result<bool> {
        let view = self.timed(self.node.catalog.refresh()).await?;
        Ok(Pending::of_well_nodes(&view).names.contains(name))
    }

    /// Returns when a node has been silent for at least as long as it had answered since the call.
    pub async fn lasting_silence(&self, address: &str) {
        self.node.peers.lasting_silence(address).await;
    }

    /// Whether this node leaves or limps, so that no other is to wait for it.
    pub fn has_stepped_aside(&self) -> bool {
        self.node.catalog.has_stepped_aside()
    }

    /// Whether this node's disk has long answered nothing.
    pub fn has_stalled_disk(&self) -> bool {
        self.node.watchdog.is_stalled()
    }

    /// Returns once that is so.
    pub async fn disk_stalls(&self) {
        fail::fail_point!("disk::stalls", |_| ());
        self.node.watchdog.unless_stalled(std::future::pending::<()>()).await;
    }

    /// Returns once the node has been closed.
    pub async fn closed(&self) {
        self.node.context.stop.cancelled().await;
    }

    /// How many nodes have not been retired.
    pub fn node_count(&self) -> usize {
        self.node.catalog.view().map.node_count()
    }

    /// How many nodes can be lost at once without losing anything: 2 from five nodes up.
    pub fn losses_survived(&self) -> usize {
        losses_survived(self.node_count())
    }

    /// Whether enough nodes are up for the catalog to make a change.
    pub fn can_change_names(&self) -> bool {
        let map = self.node.catalog.view().map;
        map.up().count() >= voters_for_a_change(map.node_count())
    }

    /// Cuts changes into lots, in their order, each of which the catalog takes in one commit.
    pub fn lots<T>(&self, changes: impl IntoIterator<Item = T>, weigh: impl Fn(&T) -> Weight) -> Vec<Vec<T>> {
        self.node.catalog.lots(changes, weigh)
    }

    /// How many more bytes fit, counted for one copy.
    pub async fn available_bytes(&self) -> Result<u64> {
        self.timed(self.node.monitor.available_bytes()).await
    }

    /// What a name stands for. No I/O in the usual case.
    pub async fn lookup(&self, name: &str) -> Result<Option<Snapshot>> {
        self.timed(self.node.manifests.lookup(name)).await
    }

    /// All names at one instant, with every change that was acknowledged before the call. No I/O in the usual case.
    ///
    /// Those that are wanted also have every change that any node has shown. After an outage of the catalog, a name that
    /// was being changed cannot be read until that is settled, which this waits for if it is wanted.
    pub async fn names(&self, is_wanted: impl Fn(&str) -> bool) -> Result<Names> {
        let mut names = self.timed(self.node.manifests.names(is_wanted)).await?;
        names.timeout = self.shared_timeout();
        Ok(names)
    }

    /// The same from the catalog itself, so also with the changes whose writers died before telling this node.
    pub async fn fresh_names(&self, is_wanted: impl Fn(&str) -> bool) -> Result<Names> {
        let (_, mut names) = self.timed(self.node.manifests.fresh_names(is_wanted)).await?;
        names.timeout = self.shared_timeout();
        Ok(names)
    }

    /// All names likewise, and the notes of the writes that were running or interrupted at that instant.
    pub async fn fresh_names_and_notes(&self) -> Result<(Names, BTreeSet<Bytes>)> {
        let (view, mut names) = self.timed(self.node.manifests.fresh_names(|_| true)).await?;
        names.timeout = self.shared_timeout();
        let records = view.state.writes.values().map(|write| &write.record);
        let unfinished = records.filter(|it| it.state == record::WriteState::Running || it.was_interrupted());
        Ok((names, unfinished.map(|it| it.note.clone()).collect()))
    }

    /// Every name, in order.
    pub async fn list(&self) -> Result<Vec<(String, Snapshot)>> {
        let bindings = self.timed(self.node.catalog.bindings(record::NAMES)).await?.into_iter();
        let (names, pins): (Vec<_>, Vec<_>) = bindings.filter_map(|(name, to)| Some((name, to.pin?))).unzip();
        let snapshots = self.timed(try_join_all(pins.into_iter().map(|pin| self.node.manifests.load(pin)))).await?;
        Ok(names.into_iter().zip(snapshots).collect())
    }

    /// What names stood for, and still takes room of its own since a reader may have it. It is for estimates: what cannot
    /// be read at once is left out.
    pub async fn superseded(&self) -> Vec<Snapshot> {
        self.node.manifests.superseded().await
    }

    /// The text of one of the [`crate::Decision::epitaphs`]. Absent if this node had no lease then, or has forgotten it.
    pub async fn epitaph(&self, of: u64) -> Result<Option<Bytes>> {
        let known = || self.node.catalog.epitaphs.lock().get(of);
        // A notice removes the name before any view has the epitaph.
        if known().is_none() {
            self.timed(self.node.catalog.refresh()).await?;
        }
        Ok(known())
    }

    /// Every name with its manifest, as this node last heard. It costs no I/O, and may be out of date.
    pub fn known_manifests(&self) -> Vec<(String, Segment)> {
        let known = self.node.catalog.bindings_as_heard();
        let bindings = known.iter();
        bindings.filter_map(|(key, to)| Some((key.strip_prefix(record::NAMES)?.into(), to.pin.as_ref()?.id))).collect()
    }

    /// The same for one name.
    pub fn known_manifest(&self, name: &str) -> Option<Segment> {
        Some(self.node.catalog.bindings_as_heard().get(&record::name_key(name))?.pin.as_ref()?.id)
    }

    /// The snapshot with this id, if its manifest is in memory.
    pub fn loaded_snapshot(&self, id: &Segment) -> Option<Snapshot> {
        self.node.catalog.pins.find(id)?.loaded()
    }

    /// The snapshot with this id, which the task's coordinator holds.
    pub async fn snapshot(&self, id: Segment) -> Result<Snapshot> {
        self.timed(self.node.manifests.load(self.node.catalog.pins.pin(id))).await
    }

    /// Registers a write. `name` and `note` are kept for [`Cluster::writes`].
    pub async fn begin(&self, name: &str, note: Bytes) -> Result<Write> {
        self.timed(self.node.catalog.await_margin()).await?;
        let mut write = self.timed(self.node.committer.begin(name, note)).await?;
        write.timeout = self.shared_timeout();
        Ok(write)
    }

    /// Begins a write that will never be committed. Reads make those, so it does not touch the catalog.
    pub fn begin_scratch(&self) -> Result<Scratch> {
        self.node.scratch.begin()
    }

    /// Running writes and the latest that failed, oldest first. It reads the catalog, so a [`Cluster::list`]
    /// that follows has every write that is no longer here.
    pub async fn writes(&self) -> Result<Vec<WriteStatus>> {
        self.timed(self.node.committer.write_statuses()).await
    }

    /// The latest writes that were given up on behalf of their coordinators, as far as this node knows. No I/O.
    pub fn interrupted_writes(&self) -> Vec<InterruptedWrite> {
        InterruptedWrite::among(&self.node.catalog.view().state)
    }

    /// Has them be listed no more. Only for writes that were never to be committed, so that no swap can be on its way.
    pub async fn forget_writes(&self, writes: &[InterruptedWrite]) -> Result<()> {
        self.timed(self.node.committer.forget_writes(writes)).await
    }

    /// The controller's peer address, when this node last looked. For a moment two nodes may each give their own.
    pub fn controller(&self) -> Option<String> {
        self.node.catalog.controller_seen().and_then(|seen| seen.address)
    }

    /// What writes may yet change, from the catalog itself. It waits for none of them.
    pub async fn pending(&self) -> Result<Pending> {
        Ok(Pending::of(&self.timed(self.node.catalog.refresh()).await?.state))
    }

    /// The same, with the [`Cluster::interrupted_writes`] of that very instant.
    pub async fn pending_and_interrupted(&self) -> Result<(Pending, Vec<InterruptedWrite>)> {
        let state = self.timed(self.node.catalog.refresh()).await?.state;
        Ok((Pending::of(&state), InterruptedWrite::among(&state)))
    }

    /// Keeps only a part of the reason of each write that has failed. A lone node's file keeps no trace of the rest, but
    /// etcd's do. So this gives `false` if it has ever cut a reason there that may quote a row.
    pub async fn shorten_failures(&self, shorten: fn(&str) -> &str) -> Result<bool> {
        self.timed(self.node.committer.shorten_failures(shorten)).await
    }

    /// Whether names or values may be of an earlier format, as far as this node knows. No I/O.
    pub fn is_migrating(&self) -> bool {
        self.node.catalog.view().state.is_migrating
    }

    /// Makes the changes that were proposed and still wait, and brings this node's view up to date.
    pub async fn enact_proposals(&self) -> Result<()> {
        self.timed(self.node.catalog.enact_all()).await
    }

    /// Notes that all names and values are of this format, so that nodes serve and collect again.
    pub async fn end_migration(&self) -> Result<()> {
        self.timed(self.node.catalog.end_migration()).await
    }

    /// See [`store::Store::lend_reserve`].
    pub fn lend_reserve(&self, lends: bool) {
        self.machine.store.lend_reserve(lends);
    }

    /// Has the nodes delete the files of the writes that a recovery has given up, once no member may be on its other side.
    pub async fn renounce_given_up_files(&self) -> Result<()> {
        self.timed(renounce(&self.node.catalog)).await
    }

    /// The nodes for whose sake, or on whose disks, something may stay that has been replaced or dropped before the call.
    pub async fn unreached_disks(&self) -> Result<Unreached> {
        self.timed(Box::pin(erasure::unreached(&self.node.catalog, &self.node.peers))).await
    }

    /// A blocking `std::io::Write` for a segment to be staged.
    pub fn writer(&self) -> Result<SegmentWriter> {
        Ok(self.machine.store.writer()?)
    }

    /// Syncs a segment on three nodes. Any node may stage for any place.
    pub async fn stage(&self, write: WriteId, place: Place, writer: SegmentWriter) -> Result<Staged> {
        let segment = Segment(blocking(move || Ok(writer.finish(write.0, place.tag())?)).await?);
        self.timed(self.node.replicator.stage(segment, None, self.ping_timeout, &self.preferred)).await
    }

    /// The same for a segment that is in memory.
    pub async fn stage_bytes(&self, write: WriteId, place: Place, content: Bytes) -> Result<Staged> {
        self.timed(self.node.replicator.stage_bytes_among(write, place, content, self.ping_timeout, &self.preferred))
            .await
    }

    /// Stages the tree that these edits make of another, or of none. The caller must hold a snapshot that has `base`.
    pub async fn relist(&self, write: WriteId, base: Option<Tree>, edits: BTreeMap<Shard, Edit>) -> Result<Draft> {
        self.timed(Box::pin(self.node.trees.relist(write, base, edits))).await
    }

    /// The lists that have a shard's items, in their order. No I/O if they were lately read.
    pub async fn lists(&self, tree: Tree, shard: Shard) -> Result<Vec<Arc<List>>> {
        self.timed(self.node.trees.lists_of(tree, shard)).await
    }

    /// Fails unless some node has each of a manifest's lists, and with [`Error::Lost`] if none ever will. Nothing is collected in
    /// the shard of a list that cannot be read.
    pub async fn check_lists(&self, manifest: &Snapshot) -> Result<()> {
        self.timed(self.node.trees.check_lists(manifest)).await
    }

    /// Whether a named manifest reaches a file or a list of which no node has an intact copy. A silent node may have one.
    pub async fn has_lost_a_file(&self, manifest: &Snapshot) -> bool {
        self.timed(self.node.trees.has_lost_a_file(manifest)).await
    }

    /// The totals of each shard in which a tree has anything.
    pub async fn heads(&self, tree: Tree) -> Result<Vec<Link>> {
        Ok(self.timed(self.node.trees.list(tree.0)).await?.links.clone())
    }

    /// A verified copy of a segment, aligned to 64 bytes. Each call reads it anew, from another node if need be.
    pub async fn read(&self, segment: &Segment) -> Result<Bytes> {
        self.timed(self.node.fetcher.read(*segment)).await
    }

    /// A segment, for reading ranges of it. It is fetched now if it is not here, but holds no file until it is read.
    pub async fn open_segment(&self, segment: &Segment) -> Result<SegmentFile> {
        SegmentFile::new(self.node.clone(), self.machine.clone(), *segment, self.timeout()).await
    }

    /// Runs a task for each of these shards on a node that holds it. Dropping the future cancels it everywhere.
    pub async fn gather<T: Task>(
        &self,
        task: Arc<T>,
        shards: &[Shard],
        latency: LatencyClass,
    ) -> Result<Complete<T::Output>> {
        match &self.ticket {
            Some(ticket) => self.timed(self.node.gatherer.gather_for(ticket, task, shards, latency)).await,
            None => self.timed(self.node.gatherer.gather(task, shards, latency)).await,
        }
    }

    /// How each node is, found out afresh.
    pub async fn nodes(&self) -> Result<Vec<NodeStatus>> {
        self.timed(self.node.monitor.node_statuses()).await
    }

    /// How the cluster is, found out afresh.
    pub async fn health(&self) -> Result<Health> {
        self.timed(self.node.monitor.health()).await
    }

    /// How the cluster was a few seconds ago at most. All nodes may ask this often.
    pub async fn recent_health(&self) -> Result<Health> {
        self.timed(self.node.monitor.recent_health()).await
    }

    /// One of the small values, such as users, which are cached like names.
    pub async fn value(&self, key: &str) -> Result<Option<Bytes>> {
        let key = format!("{}{key}", record::VALUES);
        Ok(self.timed(self.node.catalog.binding(&key)).await?.map(|binding| binding.value))
    }

    /// The same as this node last saw it, which may be out of date. No I/O.
    pub fn known_value(&self, key: &str) -> Option<Bytes> {
        self.node
            .catalog
            .bindings_as_heard()
            .get(&format!("{}{key}", record::VALUES))
            .map(|binding| binding.value.clone())
    }

    /// The values whose keys start with a prefix, under their full keys.
    pub async fn values(&self, prefix: &str) -> Result<Vec<(String, Bytes)>> {
        let values = self.timed(self.node.catalog.bindings(record::VALUES)).await?.into_iter();
        Ok(values.filter(|(key, _)| key.starts_with(prefix)).map(|(key, binding)| (key, binding.value)).collect())
    }

    /// Sets or removes a small value. `decide` sees the present one and the one that is relied on, and is called again if
    /// a change to either comes between.
    pub async fn update_value(
        &self,
        key: &str,
        relied_on: Option<&str>,
        decide: impl Fn(Option<&Bytes>, Option<&Bytes>) -> Result<Option<Bytes>> + Send + Sync,
    ) -> Result<()> {
        self.timed(self.node.committer.update_value(key, relied_on, &decide)).await
    }
}
