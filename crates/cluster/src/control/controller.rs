//! The controller: the one node that reads everyone's heartbeats and draws the consequences.
//!
//! It admits nodes, marks them down, lost and up again, places shards and levels their work, fails the
//! writes of dead coordinators, and releases manifests that no reader holds. No statement waits for it. Any
//! node takes the role when the controller's stamp stops changing. Everything that it does is a compare-and-swap
//! on what it has read, so two nodes that both think they are controller do no harm.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::levelling::Levelling;
use super::parting::{Logs, Parting};
use super::watchdog::Watchdog;
use crate::catalog::cache::ControllerSeen;
use crate::catalog::lease::CatalogClient;
use crate::catalog::ledger::with_checksum;
use crate::catalog::patch::Patches;
use crate::catalog::record::{
    Fitness, Heartbeat, INTERRUPTED, Revision, Standing, Superseded, WriteRecord, WriteState,
};
use crate::catalog::snapshot::Pin;
use crate::catalog::view::{KnownWrite, View};
use crate::catalog::{Outcome, Read, Transaction, record};
use crate::context::{Context, RETRY_AFTER, Settings};
use crate::encoding::{decode, encode};
use crate::placement::{
    COPIES, HEARTBEAT, LEASE, Liveness, Map, Member, dedicated_voters, polling_interval, voters_wanted,
};
use crate::{Error, NodeId, Result};

const ROUND_EVERY: Duration = Duration::from_secs(1);
/// A controller that has made no round for so long is replaced, and if it returns, it distrusts what it saw before.
const ABSENT_AFTER: Duration = Duration::from_secs(4);
/// How long a node is down before its shards go to others: long enough for a restart.
const LOST_AFTER: Duration = Duration::from_secs(15);
/// The same when many are down, which is more likely an outage than a loss.
const LOST_IN_OUTAGE_AFTER: Duration = Duration::from_secs(600);
/// How many failed writes are listed of one sort, and in all.
const FAILURES_KEPT: usize = 64;
const FAILURES_KEPT_IN_ALL: usize = 512;
/// Keeps a transaction under etcd's limit of 128 operations.
const BATCH_MAX: usize = 100;
/// The same for the nodes that are struck off at once, which take two each.
const STRUCK_OFF_MAX: usize = 40;

struct Controller<'a> {
    settings: &'a Settings,
    catalog: &'a CatalogClient,
    stamp: Revision,
    last_round: Instant,
    /// By address.
    heartbeats: BTreeMap<String, Heard>,
    /// Since when each member's heartbeats have said that it is unsteady.
    unsteady: BTreeMap<NodeId, Instant>,
    /// The stamp of the latest interrupted write whose failure the catalog cannot forget.
    secured_interruption: Option<Revision>,
    /// Those that it has lately made to the map.
    patches: Patches,
    logs: Logs,
    levelling: Levelling,
    /// The superseded manifests that another side may name (`parting`). While they are held, this node sees to their copies.
    held: Vec<Arc<Pin>>,
}

struct Heard {
    heartbeat: Heartbeat,
    stamp: Revision,
    /// When the controller first saw this heartbeat, or last had reason to start counting afresh.
    since: Instant,
    /// Whether the controller saw it arrive, rather than found it there.
    fresh: bool,
    /// Whether the controller has seen an earlier heartbeat in which this node asked to join.
    has_asked_before: bool,
    /// The revision at which the controller first found this heartbeat older than a lease.
    silent_by: Option<Revision>,
}

/// Serves as controller whenever no other node does.
pub(crate) async fn stand_for_controller(context: Arc<Context>, catalog: Arc<CatalogClient>, watchdog: Arc<Watchdog>) {
    let settings = &context.settings;
    // Its rounds need no disk, but its node also migrates and takes over purges.
    let is_fit = || !catalog.has_stepped_aside() && !watchdog.is_stalled();
    loop {
        let renewed = catalog.renewed.notified();
        // A node that took its role back at every start would, in a crash loop, keep it and never get anything done.
        let mine = |address: &String| *address == settings.address && catalog.view().map.members.len() <= 1;
        let vacant = catalog.controller_seen().filter(|seen| {
            let silent = seen.last.duration_since(seen.first);
            if catalog.is_caretaker() {
                seen.address.as_ref().is_none_or(mine) || silent > ABSENT_AFTER
            } else {
                catalog.view().map_stamp > 0 && silent > ABSENT_AFTER + 2 * HEARTBEAT
            }
        });
        if let Some(ControllerSeen { stamp, .. }) = vacant.filter(|_| is_fit()) {
            Controller {
                settings,
                catalog: &catalog,
                stamp,
                last_round: Instant::now(),
                heartbeats: BTreeMap::new(),
                unsteady: BTreeMap::new(),
                secured_interruption: None,
                patches: Patches::default(),
                logs: Logs::default(),
                levelling: Levelling::default(),
                held: Vec::new(),
            }
            .serve(is_fit)
            .await;
            sleep(RETRY_AFTER).await;
        }
        renewed.await;
    }
}

/// How long a node may be in trouble, once its lease has run out, while these are.
fn lost_after(map: &Map, in_trouble: &[NodeId]) -> Duration {
    if map.is_outage(in_trouble) { LOST_IN_OUTAGE_AFTER } else { LOST_AFTER }
}

impl Controller<'_> {
    async fn serve(mut self, is_fit: impl Fn() -> bool) {
        loop {
            match self.round().await {
                Ok(true) => {}
                Ok(false) => return drop(self.catalog.refresh().await),
                Err(error) => tracing::warn!(%error, "the controller's round failed"),
            }
            if !is_fit() {
                let resignation = Transaction::default().expect(record::CONTROLLER, self.stamp);
                return drop(self.catalog.transact(&resignation.set(record::CONTROLLER, None)).await);
            }
            let eager = polling_interval(self.heartbeats.len()).clamp(RETRY_AFTER, ROUND_EVERY);
            sleep(if self.catalog.view().map_stamp == 0 { eager } else { ROUND_EVERY }).await;
        }
    }

    /// Tells whether this node is still controller.
    async fn round(&mut self) -> Result<bool> {
        let address = &self.settings.address;
        let claim = Transaction::default().expect(record::CONTROLLER, self.stamp).put(record::CONTROLLER, address);
        let mut claim = claim.read(Read::Key, record::CONTROLLER);
        let is_ours =
            |outcome: &Outcome| Ok::<_, Error>(outcome.get::<String>(record::CONTROLLER)?.as_ref() == Some(address));
        // Many may stand at once, and only the winner needs the heartbeats.
        if self.heartbeats.is_empty() && !is_ours(&self.catalog.transact(&claim).await?)? {
            return Ok(false);
        }
        claim = claim.read(Read::Prefix, record::HEARTBEATS).read(Read::Stamp, record::MAP);
        claim = claim.read(Read::Key, record::EPOCH).read(Read::Key, record::LOSSLESS_RECOVERY);
        claim = claim.read(Read::Stamp, record::UNDECIDED);
        let outcome = self.catalog.transact(&claim).await?;
        if !is_ours(&outcome)? {
            return Ok(false);
        }
        self.stamp = outcome.stamp(record::CONTROLLER);
        // While the catalog or this node was away, the others' silence meant nothing.
        let now = Instant::now();
        let before = std::mem::take(&mut self.heartbeats);
        let was_away = now - std::mem::replace(&mut self.last_round, now) > ABSENT_AFTER;
        // A new controller need not count anew, or a write would wait for two leases when the old one dies.
        let sightings = Some(self.catalog.sightings()).filter(|it| before.is_empty() && it.are_steady(ABSENT_AFTER));
        if was_away {
            self.unsteady.clear();
            self.logs.count_afresh();
        }
        for (key, stored) in &outcome.found {
            let Some(address) = key.strip_prefix(record::HEARTBEATS) else { continue };
            let unchanged = before.get(address).filter(|heard| heard.stamp == stored.stamp);
            let found_at = sightings.as_ref().and_then(|it| it.written_before(stored.stamp)).unwrap_or(now);
            let since = unchanged.filter(|_| !was_away).map_or(found_at, |heard| heard.since);
            let has_asked_before = before
                .get(address)
                .is_some_and(|it| it.heartbeat.joining && (it.has_asked_before || unchanged.is_none()));
            let fresh = unchanged.is_none() && !before.is_empty();
            // It is from a node of another format, which is never let in.
            let Ok(heartbeat) = decode::<Heartbeat>(&stored.value) else { continue };
            let is_stranger = heartbeat.process.is_some_and(|process| process.authority != self.settings.authority);
            if is_stranger && self.catalog.view().map.find(address).is_none() {
                continue;
            }
            let is_silent = since.elapsed() > LEASE;
            let silent_by = unchanged.and_then(|heard| heard.silent_by).or(is_silent.then_some(outcome.revision));
            let heard = Heard { heartbeat, stamp: stored.stamp, since, fresh, has_asked_before, silent_by };
            self.heartbeats.insert(address.into(), heard);
        }
        let mut view = self.catalog.view();
        if view.map_stamp != outcome.stamp(record::MAP) {
            view = self.catalog.refresh().await?;
        }
        // The heartbeats must be newer than the map: a node that came up in between has no heartbeat among them.
        if view.map_stamp == outcome.stamp(record::MAP) {
            let has_interrupted = self.interrupt_abandoned_writes(&view).await?;
            let mut partings = self.silent_voters(&view, outcome.revision);
            let unsettled = self.unsettled_recovery(&view, &outcome);
            self.note_reunion(&view, &outcome, unsettled.is_none()).await?;
            partings.extend(unsettled);
            partings.extend(self.undecided_writes(&view, &outcome).await?);
            self.hold_for(&partings, &view).await?;
            let mut unneeded = self.settled_writes(&view);
            // A node keeps the files that a recovered catalog has not accounted for, so it must see these first.
            if self.seen_by_all(&view) >= outcome.stamp(record::EPOCH) {
                unneeded.extend(self.unread_manifests(&view));
            }
            if !unneeded.is_empty() && self.are_interruptions_secure(&view, has_interrupted).await {
                self.forget(&unneeded).await?;
            }
            self.redraw_map(&view).await?;
            self.tidy_ledger().await?;
        }
        Ok(true)
    }

    async fn tidy_ledger(&self) -> Result<()> {
        // A digest of changes that the catalog has since forgotten would make it look damaged.
        let Some(remembered_until) = self.catalog.vouches_until(Revision::MAX) else { return Ok(()) };
        let view = &self.catalog.view();
        let audit = &view.state.audit;
        // A member that is down may have seen changes that this catalog lacks, and must be able to tell.
        let are_all_up = view.map.members.values().all(Member::is_up);
        let seen_by_all = if are_all_up { self.seen_by_all(view) } else { 0 };
        let tidyings = [audit.tidying(), audit.lineage.tidying(seen_by_all)];
        for tidying in tidyings.into_iter().flatten() {
            self.catalog.transact_by(remembered_until, tidying).await?;
        }
        Ok(())
    }

    async fn redraw_map(&mut self, view: &View) -> Result<()> {
        let map = if view.map_stamp == 0 { self.found() } else { Some(Map::clone(&view.map)) };
        let Some(mut map) = map else { return Ok(()) };
        let mut change = Transaction::default().expect(record::MAP, view.map_stamp);
        if view.map_stamp == 0 {
            change = change.put(&record::cluster_key(map.cluster), &Some(self.settings.authority));
        }
        let mut moves_shards = self.mark_liveness(view, &mut map, &mut change);
        moves_shards |= self.mark_ailing(&mut map);
        moves_shards |= self.admit(view, &mut map);
        moves_shards |= self.dedicate_voters(&mut map);
        moves_shards |= map.set_zones(|member| Some(self.heartbeats.get(&member.address)?.heartbeat.zone.as_deref()));
        if moves_shards {
            map.settle(|member| self.standing(member).is_some_and(|it| it.whole_by_map == view.map_stamp));
            map.balance();
        } else {
            self.level_work(&mut map);
        }
        map.spread_stand_ins();
        self.strike_off(view, &mut map, &mut change);
        if map != *view.map {
            let [old, new] = [&view.map, &map].map(|map| with_checksum(record::MAP, &encode(map)));
            self.patches = self.patches.extended(&old, &new);
            change = change.put(record::MAP, &map).put(record::MAP_PATCHES, &self.patches);
        }
        let process = |member: &Member| Some(self.heartbeats.get(&member.address)?.heartbeat.process?.incarnation);
        let processes: BTreeMap<_, _> = map.members.iter().filter_map(|(id, it)| Some((*id, process(it)?))).collect();
        if processes != view.state.processes && map.members.len() > 1 {
            change = change.put(record::PROCESSES, &processes);
        }
        if !change.changes.is_empty() {
            self.catalog.transact(&change).await?;
            self.catalog.refresh().await?;
        }
        Ok(())
    }

    /// A new cluster's map, without members, once all its founders and voters are there. A node that has known a cluster
    /// never comes here, since it does not believe a catalog without one.
    fn found(&self) -> Option<Map> {
        let settings = self.settings;
        // The voters' own catalog exists only if its founding was allowed.
        let is_ready = self.catalog.backend.voting().map_or(settings.founding.is_allowed(), |voting| {
            let heard = self.heartbeats.values().filter(|heard| heard.heartbeat.votes).count();
            voting.voters >= voters_wanted(settings.founders) && heard >= dedicated_voters(settings.founders)
        });
        (self.heartbeats.len() >= settings.founders && is_ready).then(|| {
            settings.founding.begin();
            Map::found(settings.incarnation, settings.shard_count)
        })
    }

    /// Marks members up, down, lost and retiring. Tells whether shards must move.
    fn mark_liveness(&self, view: &View, map: &mut Map, change: &mut Transaction) -> bool {
        // One that has retired is down for good, and is no sign of an outage.
        let down = map.members.iter().filter(|(_, member)| member.liveness == Liveness::Down && !member.retiring);
        let lost_after = lost_after(map, &Vec::from_iter(down.map(|(&node, _)| node)));
        let mut moves_shards = false;
        let mut is_first_to_limp = true;
        for member in map.members.values_mut() {
            let Some(heard) = self.heartbeats.get(&member.address) else { continue };
            // One at a time, since each was judged as if the others stayed.
            let mut has_turn = || !member.is_up() || std::mem::take(&mut is_first_to_limp);
            let steps_aside = match heard.heartbeat.fitness {
                Fitness::Fit => false,
                Fitness::Limping => view.map.can_do_without(&member.address) && has_turn(),
                Fitness::Unreached => view.map.can_write_without(&member.address) && has_turn(),
                Fitness::Leaving => true,
            };
            let liveness = match (member.liveness, heard.since.elapsed()) {
                _ if heard.fresh && !steps_aside => Liveness::Up,
                (Liveness::Up, silent) if (steps_aside || silent > LEASE) && change.expected.len() < BATCH_MAX => {
                    // Its lease has run out or been waived, unless it has renewed it in this very moment.
                    let heartbeat = format!("{}{}", record::HEARTBEATS, member.address);
                    *change = std::mem::take(change).expect(&heartbeat, heard.stamp);
                    Liveness::Down
                }
                // One that retires has no shards to lose, and is struck off only when the map stands still.
                (Liveness::Down, silent) if silent > LEASE + lost_after && !member.retiring => Liveness::Lost,
                (unchanged, _) => unchanged,
            };
            let retiring = member.retiring || view.state.retiring.contains(&member.address);
            if (liveness, retiring) != (member.liveness, member.retiring) {
                tracing::info!(node = member.address, ?liveness, retiring, "a node's state changes");
                moves_shards |= [liveness, member.liveness].contains(&Liveness::Lost) || retiring != member.retiring;
            }
            (member.liveness, member.retiring) = (liveness, retiring);
            member.is_limping =
                liveness == Liveness::Down && matches!(heard.heartbeat.fitness, Fitness::Limping | Fitness::Unreached);
            member.label.clone_from(&heard.heartbeat.label);
        }
        moves_shards
    }

    /// Takes the shards from a member that stays unsteady for as long as a silent one may be silent. Tells whether shards
    /// must move.
    fn mark_ailing(&mut self, map: &mut Map) -> bool {
        let is_unsteady = |member: &Member| self.standing(member).is_some_and(|standing| standing.is_unsteady);
        let unsteady = map.members.iter().filter(|(_, member)| is_unsteady(member));
        let since = |id| self.unsteady.get(&id).copied().unwrap_or_else(Instant::now);
        self.unsteady = unsteady.map(|(&id, _)| (id, since(id))).collect();
        let in_doubt = Vec::from_iter(self.unsteady.keys().copied().filter(|id| map.members[id].takes_shards()));
        let patience = LEASE + lost_after(map, &in_doubt);
        let has_successors =
            map.members.values().filter(|member| member.takes_shards()).count() >= in_doubt.len() + COPIES;
        let mut moves_shards = false;
        for (id, member) in &mut map.members {
            let is_overdue = |since: &Instant| has_successors && since.elapsed() > patience;
            let is_ailing = self.unsteady.get(id).is_some_and(|since| member.is_ailing || is_overdue(since));
            if std::mem::replace(&mut member.is_ailing, is_ailing) != is_ailing {
                tracing::warn!(
                    node = member.address,
                    is_ailing,
                    "a node's disk, process or network has failed, or is well again"
                );
                moves_shards = true;
            }
        }
        moves_shards
    }

    fn standing(&self, member: &Member) -> Option<Standing> {
        self.heartbeats.get(&member.address).map(|heard| heard.heartbeat.standing)
    }

    /// Lets in the nodes that ask to join. Tells whether there were any.
    fn admit(&self, view: &View, map: &mut Map) -> bool {
        let members: BTreeSet<_> = view.map.members.values().map(|member| &member.address).collect();
        let mut has_admitted = false;
        for (address, heard) in self.heartbeats.iter().filter(|(address, _)| !members.contains(address)) {
            // One heartbeat may be a late copy from a node that has since retired. Two show a living one.
            let has_retired = heard.heartbeat.standing.member.is_some_and(|member| map.has_struck_off(member));
            if heard.heartbeat.joining && !has_retired && (heard.has_asked_before || view.map_stamp == 0) {
                map.admit(address.clone(), heard.heartbeat.label.clone());
                has_admitted = true;
            }
        }
        has_admitted
    }

    /// Frees a large cluster's voters of their shards. Tells whether shards must move.
    fn dedicate_voters(&self, map: &mut Map) -> bool {
        let mut moves_shards = false;
        let dedicates_voters = dedicated_voters(map.node_count()) > 0;
        for member in map.members.values_mut() {
            let is_dedicated_voter =
                dedicates_voters && self.heartbeats.get(&member.address).is_some_and(|heard| heard.heartbeat.votes);
            moves_shards |= std::mem::replace(&mut member.is_dedicated_voter, is_dedicated_voter) != is_dedicated_voter;
        }
        moves_shards
    }

    /// Takes retiring nodes off the map once they hold no lease, and nothing depends on their disks: either the node
    /// says so itself, or all holders say that they have what they owe by this very map.
    fn strike_off(&self, view: &View, map: &mut Map, change: &mut Transaction) {
        let holders: BTreeSet<_> = (0..map.shard_count()).flat_map(|shard| map.holders(shard)).copied().collect();
        let is_whole = |node| self.standing(&map.members[node]).is_some_and(|it| it.whole_by_map == view.map_stamp);
        let no_copy_is_missing = *map == *view.map && holders.iter().all(is_whole);
        let gone = map.members.iter().filter(|(id, member)| {
            let is_drained = self.standing(member).is_some_and(|it| it.is_drained && it.member == Some(**id));
            // One that limps is down, but still has statements to end and files to remove.
            let is_heard = self.heartbeats.get(&member.address).is_some_and(|heard| heard.silent_by.is_none());
            let runs = member.is_up() || (member.is_limping && is_heard);
            member.retiring && !runs && !holders.contains(id) && (is_drained || no_copy_is_missing)
        });
        let gone: Vec<_> = gone.map(|(&id, member)| (id, member.address.clone())).take(STRUCK_OFF_MAX).collect();
        for (id, address) in gone {
            let [heartbeat, retiring] = [record::HEARTBEATS, record::RETIRING].map(|keys| format!("{keys}{address}"));
            *change = std::mem::take(change).set(&heartbeat, None).set(&retiring, None);
            map.members.remove(&id);
        }
    }

    fn level_work(&mut self, map: &mut Map) {
        let heard = map.up().filter_map(|node| Some((node, self.heartbeats.get(map.address(node))?)));
        let told = heard.map(|(node, heard)| (node, (heard.heartbeat.served, heard.stamp))).collect();
        self.levelling.redraw(map, &told);
    }

    /// The last heartbeats of the nodes that may hold a lease, and of those that are back but not yet marked up.
    fn live_heartbeats<'a>(&'a self, view: &'a View) -> impl Iterator<Item = (&'a str, &'a Heartbeat)> {
        view.map.members.values().filter_map(|member| {
            let heard = self.heartbeats.get(&member.address)?;
            (member.is_up() || heard.silent_by.is_none() || heard.since.elapsed() < LEASE)
                .then_some((member.address.as_str(), &heard.heartbeat))
        })
    }

    /// The revision that every node with a lease has reached.
    fn seen_by_all(&self, view: &View) -> Revision {
        self.live_heartbeats(view).map(|(_, heartbeat)| heartbeat.seen).min().unwrap_or(0)
    }

    /// The writes that their coordinators no longer run.
    fn abandoned_writes<'a>(&self, view: &'a View) -> Vec<(&'a String, &'a KnownWrite)> {
        let live: BTreeMap<_, _> = self.live_heartbeats(view).collect();
        let is_abandoned = |(key, write): &(&String, &KnownWrite)| {
            live.get(write.record.coordinator.as_str()).is_none_or(|heartbeat| {
                heartbeat.seen >= write.id.0 && heartbeat.writes.iter().all(|(running, _)| running != *key)
            })
        };
        view.state.writes.iter().filter(is_abandoned).collect()
    }

    /// Tells whether there were any.
    async fn interrupt_abandoned_writes(&self, view: &View) -> Result<bool> {
        let mut running = self.abandoned_writes(view);
        running.retain(|(_, write)| write.record.state == WriteState::Running);
        for (key, write) in &running {
            let state = WriteState::Failed(format!("{INTERRUPTED}, node {}", write.record.coordinator));
            let fence = Transaction::default().expect(key, write.stamp);
            let failed = WriteRecord { state, other_keys: Vec::new(), ..write.record.clone() };
            self.catalog.transact(&fence.put(key, &failed)).await?;
        }
        Ok(!running.is_empty())
    }

    /// Whether no interrupted write's swap can win any more. Until then its record stays, and so does each manifest that it
    /// may take up.
    async fn are_interruptions_secure(&mut self, view: &View, has_interrupted_more: bool) -> bool {
        let interrupted = view.state.writes.values().filter(|write| write.record.was_interrupted());
        let latest = interrupted.map(|write| write.stamp).max();
        let is_known = !has_interrupted_more && (latest.is_none() || latest == self.secured_interruption);
        let are_secure = is_known || self.catalog.has_margin().await;
        self.secured_interruption = latest.filter(|_| are_secure);
        are_secure
    }

    /// The keys of the writes that have ended, and need not be listed any more.
    fn settled_writes<'a>(&self, view: &'a View) -> Vec<&'a String> {
        let seen_by_all = self.seen_by_all(view);
        let mut committed = self.abandoned_writes(view);
        committed.retain(|(_, write)| write.record.state == WriteState::Committed && seen_by_all >= write.stamp);
        let failures = view.state.writes.iter().filter(|(_, it)| matches!(it.record.state, WriteState::Failed(_)));
        committed.into_iter().map(|(key, _)| key).chain(surplus_failures(failures.collect())).collect()
    }

    /// Where a member may have gone on without this catalog's recovery.
    fn unsettled_recovery(&self, view: &View, outcome: &Outcome) -> Option<Parting> {
        let recovered = outcome.stamp(record::EPOCH);
        let unheard = self.unheard_since(view, recovered);
        let seen = unheard.map(|heard| heard.map_or(0, |heard| heard.heartbeat.recoveries)).min()?;
        let earliest = if outcome.recoveries() > seen + 1 { 0 } else { recovered };
        Some(Parting { earliest, latest: recovered })
    }

    /// The last heartbeat, if any, of each member that stays and has sent none since that revision.
    fn unheard_since<'a>(&'a self, view: &'a View, revision: Revision) -> impl Iterator<Item = Option<&'a Heard>> {
        let staying = view.map.members.values().filter(|member| !member.retiring);
        let heard = staying.map(|member| self.heartbeats.get(&member.address));
        heard.filter(move |heard| heard.is_none_or(|heard| heard.stamp < revision))
    }

    /// What the swaps of those may have taken up (`replication::undecided`). They end once all members are back.
    async fn undecided_writes(&self, view: &View, outcome: &Outcome) -> Result<Option<Parting>> {
        let noted = outcome.stamp(record::UNDECIDED);
        if noted > 0 && self.unheard_since(view, noted).next().is_none() {
            let unchanged = Transaction::default().expect(record::UNDECIDED, noted);
            self.catalog.transact(&unchanged.set(record::UNDECIDED, None)).await?;
        }
        Ok((noted > 0).then_some(Parting { earliest: 0, latest: noted }))
    }

    async fn note_reunion(&self, view: &View, outcome: &Outcome, are_all_back: bool) -> Result<()> {
        let epoch: u64 = outcome.get(record::EPOCH)?.unwrap_or(0);
        let is_lossless = outcome.get(record::LOSSLESS_RECOVERY)? == Some((view.state.reunited, epoch));
        if view.state.reunited < epoch && (are_all_back || is_lossless) {
            let unchanged = Transaction::default().expect(record::EPOCH, outcome.stamp(record::EPOCH));
            self.catalog.transact(&unchanged.put(record::REUNITED, &epoch)).await?;
        }
        Ok(())
    }

    /// Where the catalog may have been recovered from the log of a voter that has fallen silent.
    fn silent_voters(&mut self, view: &View, revision: Revision) -> Vec<Parting> {
        let staying = view.map.members.values().filter(|member| !member.retiring);
        let heard = staying.filter_map(|member| self.heartbeats.get_key_value(&member.address));
        self.logs.follow(self.catalog, revision, heard.map(|(address, it)| (address, &it.heartbeat, it.since)));
        self.logs.partings()
    }

    async fn hold_for(&mut self, partings: &[Parting], view: &View) -> Result<()> {
        let is_named = |(stamp, _, it): &&(Revision, _, Superseded)| {
            partings.iter().any(|parting| parting.may_name(it.manifest, *stamp))
        };
        let named = Vec::from_iter(view.state.superseded.iter().filter(is_named));
        self.held = named.iter().map(|(.., it)| self.catalog.pins.pin(it.manifest)).collect();
        // One that is carried would keep all that is ever appended to it, so it is made to stand alone.
        for (stamp, key, carried) in named.into_iter().filter(|(.., it)| it.carried).take(BATCH_MAX).collect::<Vec<_>>()
        {
            let alone = Superseded { name: String::new(), carried: false, concerns: None, ..carried.clone() };
            self.catalog.transact(&Transaction::default().expect(key, *stamp).put(key, &alone)).await?;
        }
        Ok(())
    }

    /// The keys of the superseded manifests that can be released.
    ///
    /// A manifest that is `carried` has its segments kept by later ones of its name. So while it is read, the first of
    /// those that is not carried stays too.
    fn unread_manifests<'a>(&self, view: &'a View) -> Vec<&'a String> {
        let held = BTreeSet::from_iter(self.held.iter().map(|pin| pin.id));
        let pinned: BTreeSet<_> = self.live_heartbeats(view).flat_map(|(_, heartbeat)| &heartbeat.pinned).collect();
        let spans: BTreeSet<_> = self.live_heartbeats(view).filter_map(|(_, it)| it.pinned_between).collect();
        let is_spanned = |stamp: Revision| spans.iter().any(|(first, last)| (*first..=*last).contains(&stamp));
        // One that has another name is safe, and will be listed as superseded again when it loses that.
        let named = BTreeSet::from_iter(view.state.pins().iter().map(|pin| pin.id));
        let seen_by_all = self.seen_by_all(view).min(self.logs.reached_by_all());
        let mut relied_on = BTreeSet::new();
        let mut released = Vec::new();
        for (stamp, key, superseded) in &view.state.superseded {
            let is_pinned = pinned.contains(&superseded.manifest) || is_spanned(*stamp);
            let is_read = *stamp > seen_by_all
                || (is_pinned && !named.contains(&superseded.manifest))
                || held.contains(&superseded.manifest);
            let keeps_earlier = !superseded.carried && relied_on.remove(&superseded.name);
            if is_read && superseded.carried {
                relied_on.insert(&superseded.name);
            } else if !is_read && !keeps_earlier {
                released.push(key);
            }
        }
        released
    }

    async fn forget(&self, keys: &[&String]) -> Result<()> {
        for keys in keys.chunks(BATCH_MAX) {
            self.catalog.transact(&keys.iter().fold(Transaction::default(), |batch, key| batch.set(key, None))).await?;
        }
        Ok(())
    }
}

/// The keys of the failed writes that need not be listed any more.
///
/// A failure is pushed out only by later ones of its own sort: with the same note, which tells what was written and by
/// whom, and interrupted or not. The client of one that was interrupted has no other way to learn of it.
fn surplus_failures<'a>(mut failures: Vec<(&'a String, &KnownWrite)>) -> Vec<&'a String> {
    failures.sort_by_key(|(_, write)| Reverse(write.stamp));
    let mut counts = BTreeMap::<_, usize>::new();
    let mut ranked = Vec::new();
    for (key, KnownWrite { record, .. }) in failures {
        let later = counts.entry((&record.note, record.was_interrupted())).or_default();
        ranked.push((*later, key));
        *later += 1;
    }
    ranked.sort_by_key(|(later, _)| *later);
    let kept = ranked.partition_point(|(later, _)| *later < FAILURES_KEPT).min(FAILURES_KEPT_IN_ALL);
    ranked[kept..].iter().map(|(_, key)| *key).collect()
}
