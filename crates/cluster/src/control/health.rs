//! How the cluster is, found out afresh each time: an operator acts on "all is well", so it is never stale.
//!
//! Only the metrics, which are asked of every node again and again, share one answer for a few seconds.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout};

use crate::catalog::lease::CatalogClient;
use crate::catalog::record;
use crate::catalog::record::Revision;
use crate::catalog::snapshot::Pin;
use crate::catalog::view::View;
use crate::context::UNREACHABLE_TIMEOUT;
use crate::disk::Disk;
use crate::placement::{Liveness, voters_wanted};
use crate::replication::agenda::held_shards;
use crate::replication::copies::Replicator;
use crate::replication::manifests::{LiveSet, Manifests};
use crate::replication::repair::Repair;
use crate::replication::tree::Trees;
use crate::replication::tree::vouch::Claim;
use crate::transport::latency::PingTimeout;
use crate::transport::message::{Audit, Health, Incomplete, Reply, Request};
use crate::transport::peers::Peers;
use crate::{Error, NodeId, Result, Segment, WriteId};

/// An audit that takes longer is late. The copies that its node has yet to vouch for, as after a restart, count as missing.
const AUDIT_FOR: Duration = Duration::from_secs(2);
/// How many of the copies that it lacks a node lists: the newest.
const LISTED_MAX: usize = 256;
/// For how long all who watch the cluster's metrics get the same answer.
const SHARED_FOR: Duration = Duration::from_secs(5);
/// The share of each disk that is left for spills, repair and the catalog.
const DISK_RESERVE: f64 = 0.2;

/// How one node is.
#[derive(Clone, Debug)]
pub struct NodeStatus {
    /// Its number in the map.
    pub id: NodeId,
    /// Where other nodes reach it.
    pub address: String,
    /// Where clients reach it.
    pub label: String,
    /// What it was told with `--zone`.
    pub zone: Option<String>,
    /// The set of nodes with which it shares shards.
    pub placement_group: u32,
    /// `up`, `limping`, `down`, `lost` or `draining`.
    pub state: &'static str,
    /// Whether it runs one of the catalog's voters.
    pub voter: bool,
    /// How many shards it holds a copy of.
    pub shards: u64,
    /// The size of its segments.
    pub stored_bytes: u64,
    /// What segments may still take of its disk.
    pub free_bytes: u64,
    /// How many of the copies that it should hold, or that its temporary tables and what its statements read should have, are nowhere.
    pub missing_copies: u64,
    /// Whether those could not all be counted in time.
    pub is_audit_late: bool,
}

impl Health {
    /// Whether as many nodes vote as are wanted, or else as are up.
    pub fn has_all_voters_that_it_can(&self) -> bool {
        self.missing_voters <= (voters_wanted(self.nodes as usize) as u64).saturating_sub(self.nodes_up)
    }
}

/// Finds out how the nodes are.
pub(crate) struct Monitor {
    disk: Arc<dyn Disk>,
    catalog: Arc<CatalogClient>,
    peers: Arc<Peers>,
    manifests: Arc<Manifests>,
    repair: Arc<Repair>,
    replicator: Arc<Replicator>,
    trees: Arc<Trees>,
    /// The last answer to [`Monitor::shared_health`], with when it was found and by which map.
    shared: tokio::sync::Mutex<Option<(Instant, Revision, Health)>>,
}

impl Monitor {
    pub fn new(
        disk: &Arc<dyn Disk>,
        catalog: &Arc<CatalogClient>,
        peers: &Arc<Peers>,
        manifests: &Arc<Manifests>,
        repair: &Arc<Repair>,
        replicator: &Arc<Replicator>,
        trees: &Arc<Trees>,
    ) -> Monitor {
        Monitor {
            disk: disk.clone(),
            catalog: catalog.clone(),
            peers: peers.clone(),
            manifests: manifests.clone(),
            repair: repair.clone(),
            replicator: replicator.clone(),
            trees: trees.clone(),
            shared: tokio::sync::Mutex::default(),
        }
    }

    /// The names come from the lease, which has all that was acknowledged, so that the nodes need not all ask the
    /// catalog.
    pub async fn audit(&self, map: Revision) -> Result<Audit> {
        let view =
            if self.catalog.view().map_stamp < map { self.catalog.refresh().await? } else { self.catalog.view() };
        let (open, undecided) = (view.state.open_writes()?, view.state.undecided.clone());
        let view = view.without_names();
        let here = self.disk.list().await?;
        let mut audit = Audit {
            stored_bytes: here.iter().map(|segment| segment.bytes()).sum(),
            free_bytes: self.disk.free_bytes().await?,
            votes: self.catalog.votes_here(),
            ..Audit::default()
        };
        let is_owed = |segment: &_| view.me.is_some_and(|me| view.map.holders_of(segment).contains(&me));
        let count = async {
            let names = self.catalog.bindings(record::NAMES).await?;
            let live = self.manifests.live(names.into_iter().filter_map(|(_, binding)| binding.pin).collect()).await;
            let part = self.trees.part(live.manifests(), held_shards(&view), None);
            let part = UNREACHABLE_TIMEOUT.scope(Duration::ZERO, Box::pin(part)).await;
            let mut owed = Vec::from_iter(BTreeSet::from_iter(part.segments().filter(is_owed)));
            owed.sort_unstable_by_key(|segment| Reverse(segment.write()));
            audit.missing_copies = (owed.len() + part.unread.len()) as u64;
            for segment in owed {
                if self.disk.holds(segment).await? {
                    audit.missing_copies -= 1;
                } else if audit.lacking.len() < LISTED_MAX {
                    audit.lacking.push(segment);
                }
            }
            audit.missing_copies += self.missing_of_reads(&live).await?;
            Ok::<_, Error>(())
        };
        let of_undecided = here.iter().copied().filter(|segment| undecided.contains(&segment.write())).collect();
        let of_unnamed = timeout(AUDIT_FOR, self.missing_of_unnamed(&view, &open, of_undecided));
        let (counted, of_unnamed) = tokio::join!(biased; timeout(AUDIT_FOR, count), of_unnamed);
        audit.is_late = counted.is_err() || of_unnamed.is_err();
        counted.unwrap_or(Ok(()))?;
        audit.missing_copies += of_unnamed.unwrap_or(0);
        // Whoever asks may have just put a disk back, and only those who have a running write's segments can miss them there.
        if audit.missing_copies > 0 || audit.is_late || here.iter().any(|segment| open.contains(&segment.write())) {
            self.repair.wake();
        }
        Ok(audit)
    }

    /// How many copies are missing of the segments that this node's running writes have in use, and of those that it has of
    /// undecided writes. Their holders cannot tell.
    async fn missing_of_unnamed(
        &self,
        view: &View,
        open: &BTreeSet<WriteId>,
        mut of_undecided: BTreeSet<Segment>,
    ) -> u64 {
        of_undecided.extend(self.replicator.in_use.lock().values().flatten());
        let mut segments = Vec::from_iter(of_undecided);
        // Those of a write that was given up are garbage, though an idle session has not yet been told.
        segments.retain(|segment| open.contains(&segment.write()) || segment.write().0 > view.revision);
        missing_among(view, &self.replicator.find_short(view, &segments, None).await)
    }

    /// How many copies are missing of what this node's statements read, and no name lists.
    async fn missing_of_reads(&self, named: &LiveSet) -> Result<u64> {
        // A notice takes a version off its name at once, but only the next view has it as superseded.
        let manifests = named.manifests();
        let is_listed = |pin: &Arc<Pin>| {
            let lists_it = |it| named.unclaimed(Claim::all_of(&it).collect()) == [Claim::File(pin.id)].into();
            manifests.contains(&pin.id) || pin.loaded().is_some_and(lists_it)
        };
        if !self.catalog.view().state.pins().iter().all(is_listed) {
            self.catalog.refresh().await?;
        }
        let unread = self.manifests.load_held().await;
        let view = self.catalog.view().without_names();
        let short = self.trees.find_short_being_read(&view, self.trees.being_read_beside(named), manifests).await;
        let missing = missing_among(&view, &short);
        // What those list is unknown. One that has no copy left is beyond repair, and does not count.
        let short = self.replicator.find_short(&view, &unread, None).await;
        Ok(missing + unread.iter().filter(|id| !short.get(id).is_some_and(Vec::is_empty)).count() as u64)
    }

    async fn ask_all(&self, view: &View, request: Request) -> BTreeMap<NodeId, Reply> {
        let requests = view.map.up().map(|node| (node, request.clone())).collect();
        self.peers.broadcast(view, requests, PingTimeout::Ordinary.duration()).await
    }

    /// The audits of the nodes that answer. A copy that a substitute keeps for its holder is not missing.
    async fn audits(&self, view: &View) -> BTreeMap<NodeId, Audit> {
        let replies = self.ask_all(view, Request::Audit { map: view.map_stamp }).await.into_iter();
        let audit = |(node, reply)| if let Reply::Audit(audit) = reply { Some((node, audit)) } else { None };
        let mut audits: BTreeMap<_, _> = replies.filter_map(audit).collect();
        // A copy that moves home during one look may be seen neither there nor at its substitute.
        for _ in 0..2 {
            self.excuse_substitutes(view, &mut audits).await;
        }
        audits
    }

    /// Stops counting as missing the segments that have all their copies somewhere.
    async fn excuse_substitutes(&self, view: &View, audits: &mut BTreeMap<NodeId, Audit>) {
        let mut asked = BTreeMap::<_, Vec<_>>::new();
        let listed = audits.values().filter(|audit| audit.lacking.len() as u64 == audit.missing_copies);
        for &segment in listed.flat_map(|audit| &audit.lacking) {
            // A node that retires stays until others have its copies, so those still count.
            let counts = |node: &NodeId| audits.contains_key(node) && !view.map.members[node].is_ailing;
            let places = view.map.likely_places(&segment).into_iter().filter(counts);
            places.for_each(|node| asked.entry(node).or_default().push(segment));
        }
        let found = self.peers.who_holds(view, asked, None, PingTimeout::Ordinary.duration()).await;
        let has_all_copies = |segment: &Segment| {
            let (map, nodes) = (&view.map, found.get(segment));
            nodes.is_some_and(|it| it.len() >= map.copies() && map.are_spread(segment.home(map.shard_count()), it))
        };
        for audit in audits.values_mut() {
            audit.missing_copies -= audit.lacking.extract_if(.., |segment| has_all_copies(segment)).count() as u64;
        }
    }

    pub async fn node_statuses(&self) -> Result<Vec<NodeStatus>> {
        let known = self.catalog.view().without_names();
        let (view, audits) = tokio::join!(biased; self.catalog.refresh(), self.audits(&known));
        let view = view?;
        let mut audits = if view.map_stamp == known.map_stamp { audits } else { self.audits(&view).await };
        // Only what a silent node owes has to be counted here.
        let pins = if audits.len() < view.map.members.len() { view.state.pins() } else { Vec::new() };
        // A manifest that cannot be read here may list anything.
        let counted = timeout(AUDIT_FOR, self.count_by_shard(&view, pins)).await;
        let (is_late, (counts, unread)) = (counted.is_err(), counted.unwrap_or_default());
        let (mut owed, mut shards) = (BTreeMap::<NodeId, u64>::new(), BTreeMap::<NodeId, u64>::new());
        for shard in 0..view.map.shard_count() {
            for node in view.map.holders(shard) {
                *owed.entry(*node).or_default() += counts.get(shard as usize).unwrap_or(&0);
                *shards.entry(*node).or_default() += 1;
            }
        }
        let statuses = view.map.members.iter().map(|(&id, member)| {
            let (audit, state) = match (audits.remove(&id), member.liveness) {
                (Some(audit), _) if member.is_ailing => (audit, "limping"),
                (Some(audit), _) => (audit, if member.retiring { "draining" } else { "up" }),
                (None, liveness) => {
                    // One without shards owes nothing, whatever is unknown.
                    let missing_copies = owed.get(&id).map_or(0, |owed| owed + unread);
                    let is_late = is_late && owed.contains_key(&id);
                    let state = match liveness {
                        Liveness::Lost => "lost",
                        _ if member.is_limping || (member.is_ailing && member.is_up()) => "limping",
                        _ => "down",
                    };
                    (Audit { missing_copies, is_late, ..Audit::default() }, state)
                }
            };
            NodeStatus {
                id,
                address: member.address.clone(),
                label: member.label.clone(),
                zone: member.zone.clone(),
                placement_group: member.group,
                state,
                voter: audit.votes,
                shards: shards.get(&id).copied().unwrap_or_default(),
                stored_bytes: audit.stored_bytes,
                free_bytes: audit.free_bytes,
                missing_copies: audit.missing_copies,
                is_audit_late: audit.is_late,
            }
        });
        Ok(statuses.collect())
    }

    /// About how many segments these have in each shard, and how many manifests and indexes could not be read. It reads no shard's list.
    async fn count_by_shard(&self, view: &View, pins: Vec<Arc<Pin>>) -> (Vec<u64>, u64) {
        let live = self.manifests.live(pins).await;
        let shard_count = view.map.shard_count();
        let (mut counts, mut unread) = (vec![0; shard_count as usize], live.unread);
        for claim in BTreeSet::from_iter(live.claims()) {
            counts[claim.segment().home(shard_count) as usize] += 1;
            let Claim::List(index) = claim else { continue };
            let index = self.trees.list(index).await;
            unread += u64::from(index.is_err());
            for head in index.iter().flat_map(|index| &index.links) {
                counts[head.list.home(shard_count) as usize] += 1 + head.items;
            }
        }
        (counts, unread)
    }

    pub async fn health(&self) -> Result<Health> {
        let nodes = self.node_statuses().await?;
        let (map, voting) = (self.catalog.view().map, self.catalog.backend.voting());
        let wanted = voting.map_or(0, |_| voters_wanted(map.node_count()));
        let voters = nodes.iter().filter(|node| node.voter && map.members.contains_key(&node.id));
        let voters = Vec::from_iter(voters.map(|node| node.id));
        let seats = wanted.max(voters.len());
        let missing_voters = wanted.saturating_sub(voters.len()) as u64;
        let missing_copies = nodes.iter().map(|node| node.missing_copies).sum();
        let late_audits = nodes.iter().filter(|node| node.is_audit_late).count() as u64;
        Ok(Health {
            nodes: nodes.len() as u64,
            nodes_up: nodes.iter().filter(|node| matches!(node.state, "up" | "draining")).count() as u64,
            missing_copies,
            missing_voters,
            late_audits,
            under_replicated: missing_copies + missing_voters + late_audits,
            survives_a_zone: missing_copies + late_audits == 0 && map.survives_a_zone(&voters, seats),
        })
    }

    /// How the cluster was a few seconds ago at most, as the controller's node found if it will tell.
    pub async fn recent_health(&self) -> Result<Health> {
        self.catalog.refresh().await?;
        if let Some(controller) = self.catalog.controller_seen().and_then(|seen| seen.address)
            && let Ok(Reply::Health(health)) =
                self.peers.ask(&controller, Request::SharedHealth, PingTimeout::Short.duration()).await
        {
            return Ok(health);
        }
        self.shared_health().await
    }

    /// The last answer if it is recent, or else a new one, which those who ask meanwhile get too.
    pub async fn shared_health(&self) -> Result<Health> {
        let mut shared = self.shared.lock().await;
        let map = self.catalog.view().map_stamp;
        if let Some((.., health)) =
            shared.as_ref().filter(|(at, by_map, _)| at.elapsed() < SHARED_FOR && *by_map == map)
        {
            return Ok(health.clone());
        }
        let health = self.health().await?;
        *shared = Some((Instant::now(), map, health.clone()));
        Ok(health)
    }

    /// An operator drops what this calls lost, so that takes a denial from every member which answers, up or not.
    pub async fn incomplete_names(&self) -> Result<Incomplete> {
        let view = self.catalog.refresh().await?;
        let names = view
            .state
            .bindings
            .iter()
            .filter_map(|(key, it)| Some((key.strip_prefix(record::NAMES)?, it.pin.clone()?)));
        let unvouched = async |(name, pin)| {
            let live = self.manifests.live(vec![pin]).await;
            let missing = self.trees.unvouched_by(&view, live.claims().collect(), &|_, nodes| !nodes.is_empty()).await;
            (name, missing.segments, live.unread > 0 || missing.unread.is_some())
        };
        let mut names = join_all(names.map(unvouched)).await;
        // The holders have nearly all. Everyone is asked twice for the rest, since a copy may move home during one look.
        for _ in 0..2 {
            let mut asked = BTreeMap::<NodeId, Vec<Segment>>::new();
            for segment in names.iter().flat_map(|(_, missing, _)| missing) {
                view.map.up().for_each(|node| asked.entry(node).or_default().push(*segment));
            }
            let found = self.peers.who_holds(&view, asked, None, PingTimeout::Ordinary.duration()).await;
            names.iter_mut().for_each(|(_, missing, _)| missing.retain(|segment| !found.contains_key(segment)));
        }
        names.retain(|(_, missing, is_unread)| !missing.is_empty() || *is_unread);
        let denials = names.iter().map(async |(_, missing, _)| {
            let requests = view.map.members.keys().filter_map(|&node| Some((node, Request::Lacks(*missing.first()?))));
            self.peers.broadcast(&view, requests.collect(), PingTimeout::Ordinary.duration()).await
        });
        let mut incomplete = Incomplete::default();
        for ((name, ..), mut replies) in names.iter().zip(join_all(denials).await) {
            replies.retain(|_, reply| !matches!(reply, Reply::Failed(_)));
            if replies.is_empty() || replies.values().any(|reply| !matches!(reply, Reply::Done)) {
                incomplete.unsure.push(name.to_string());
            } else {
                incomplete.lost.push(name.to_string());
                let silent = view.map.members.iter().filter(|(node, _)| !replies.contains_key(node));
                incomplete.silent.extend(silent.map(|(_, member)| member.address.clone()));
            }
        }
        Ok(incomplete)
    }

    /// Waits for a node that answers.
    pub async fn available_bytes(&self) -> Result<u64> {
        let context = &self.catalog.context;
        let (deadline, mut backoff) = (Instant::now() + context.unreachable_timeout(), context.settings.backoff());
        loop {
            let available = self.available_bytes_now().await;
            if available.is_ok() || !backoff.pause_until(deadline).await {
                return available;
            }
        }
    }

    /// Shards are spread evenly, but one full disk only sends its copies to substitutes, so the median decides.
    async fn available_bytes_now(&self) -> Result<u64> {
        let view = self.catalog.view();
        let replies = self.ask_all(&view, Request::FreeBytes).await.into_values();
        let free = replies.filter_map(|reply| if let Reply::FreeBytes(bytes) = reply { Some(bytes) } else { None });
        let mut free: Vec<_> = free.collect();
        free.sort_unstable();
        let median = free.get(free.len() / 2).ok_or_else(|| Error::Unreachable("no node is reachable".into()))?;
        Ok((*median as f64 * (1.0 - DISK_RESERVE) * free.len() as f64 / view.map.copies() as f64) as u64)
    }
}

/// Each lacks one at least, since a node that retires may have the copy that others lack.
fn missing_among(view: &View, short: &BTreeMap<Segment, Vec<NodeId>>) -> u64 {
    short.values().map(|copies| view.map.copies().saturating_sub(copies.len()).max(1) as u64).sum()
}
