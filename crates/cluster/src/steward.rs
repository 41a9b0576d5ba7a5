//! The steward: the one node that reads everyone's beats and draws the consequences.
//!
//! It admits nodes, marks them down, lost and up again, places shards and levels their work, fails the
//! writes of dead coordinators, and releases manifests that no reader holds. No statement waits for it. Any
//! node takes the role when the steward's stamp stops changing. Everything that it does is a compare-and-swap
//! on what it has read, so two nodes that both think they are steward do no harm.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::Result;
use crate::catalog::record::{self, Beat, WriteRecord, WriteState};
use crate::catalog::{Read, Revision, Transaction};
use crate::message::decode;
use crate::node::{Node, RETRY_AFTER};
use crate::placement::{Liveness, Map, NodeId, voters_spared, voters_wanted};
use crate::view::View;

const ROUND_EVERY: Duration = Duration::from_secs(1);
/// A steward that has made no round for so long is replaced, and if it returns, it distrusts what it saw before.
const ABSENT_AFTER: Duration = Duration::from_secs(4);
/// How long a node is down before its shards go to others: long enough for a restart.
const LOST_AFTER: Duration = Duration::from_secs(15);
/// The same when many are down, which is more likely an outage than a loss.
const LOST_IN_OUTAGE_AFTER: Duration = Duration::from_secs(600);
/// Work is levelled when the median node has been busy for so many beats, since each tells its time only at a beat.
const LEVEL_AFTER_BEATS: u32 = 8;
const FAILURES_KEPT: usize = 64;
/// Keeps a transaction under etcd's limit of 128 operations.
const BATCH_MAX: usize = 100;

struct Steward<'a> {
    node: &'a Arc<Node>,
    stamp: Revision,
    last_round: Instant,
    /// By address.
    beats: BTreeMap<String, Heard>,
}

struct Heard {
    beat: Beat,
    stamp: Revision,
    /// When the steward first saw this beat, or last had reason to start counting afresh.
    since: Instant,
    /// Whether the steward saw it arrive, rather than found it there.
    fresh: bool,
    /// Whether the steward has seen an earlier beat in which this node asked to join.
    has_asked_before: bool,
    /// Its `busy_for` when work was last levelled.
    was_busy_for: Duration,
}

impl Node {
    pub async fn stand_for_steward(self: Arc<Self>) {
        loop {
            let mine = |address: &String| *address == self.settings.address;
            let vacant = self.steward_seen().filter(|seen| {
                seen.address.as_ref().is_none_or(mine) || seen.last.duration_since(seen.first) > ABSENT_AFTER
            });
            if let Some(seen) = vacant {
                Steward { node: &self, stamp: seen.stamp, last_round: Instant::now(), beats: BTreeMap::new() }
                    .serve()
                    .await;
            }
            sleep(if self.view().is_up() { ROUND_EVERY } else { RETRY_AFTER / 10 }).await;
        }
    }
}

impl Steward<'_> {
    async fn serve(mut self) {
        loop {
            match self.round().await {
                Ok(true) => {}
                Ok(false) => return drop(self.node.refresh().await),
                Err(error) => tracing::warn!(%error, "the steward's round failed"),
            }
            sleep(if self.node.view().is_up() { ROUND_EVERY } else { RETRY_AFTER }).await;
        }
    }

    /// Tells whether this node is still steward.
    async fn round(&mut self) -> Result<bool> {
        let address = &self.node.settings.address;
        let claim = Transaction::default().expect(record::STEWARD, self.stamp).put(record::STEWARD, address);
        let claim = claim.read(Read::Key, record::STEWARD).read(Read::Prefix, record::BEATS);
        let outcome = self.node.transact(&claim.read(Read::Stamp, record::MAP)).await?;
        if outcome.get::<String>(record::STEWARD)?.as_ref() != Some(address) {
            return Ok(false);
        }
        self.stamp = outcome.stamp(record::STEWARD);
        // While the catalog or this node was away, the others' silence meant nothing.
        let (now, before) = (Instant::now(), std::mem::take(&mut self.beats));
        let was_away = now - std::mem::replace(&mut self.last_round, now) > ABSENT_AFTER;
        for (key, stored) in &outcome.found {
            let Some(address) = key.strip_prefix(record::BEATS) else { continue };
            let unchanged = before.get(address).filter(|heard| heard.stamp == stored.stamp);
            let since = unchanged.filter(|_| !was_away).map_or(now, |heard| heard.since);
            let has_asked_before =
                before.get(address).is_some_and(|it| it.beat.joining && (it.has_asked_before || unchanged.is_none()));
            let fresh = unchanged.is_none() && !before.is_empty();
            let beat: Beat = decode(&stored.value)?;
            let was_busy_for = before.get(address).map_or(beat.busy_for, |heard| heard.was_busy_for.min(beat.busy_for));
            let heard = Heard { beat, stamp: stored.stamp, since, fresh, has_asked_before, was_busy_for };
            self.beats.insert(address.into(), heard);
        }
        let mut view = self.node.view();
        if view.map_stamp != outcome.stamp(record::MAP) {
            view = self.node.refresh().await?;
        }
        // The beats must be newer than the map: a node that came up in between has no beat among them.
        if view.map_stamp == outcome.stamp(record::MAP) {
            self.settle_writes(&view).await?;
            self.release_manifests(&view).await?;
            self.redraw_map(&view).await?;
        }
        Ok(true)
    }

    async fn redraw_map(&mut self, view: &View) -> Result<()> {
        let settings = &self.node.settings;
        let mut map = Map::clone(&view.map);
        if view.map_stamp == 0 {
            let voting = self.node.catalog.voting();
            let lacks_voters = voting.is_some_and(|voting| {
                let heard = self.beats.values().filter(|heard| heard.beat.votes).count();
                voting.voters < voters_wanted(settings.founders) || heard < voters_spared(settings.founders)
            });
            if self.beats.len() < settings.founders || lacks_voters {
                return Ok(());
            }
            map = Map::found(settings.incarnation, settings.shard_count, settings.founders);
        }
        let mut change = Transaction::default().expect(record::MAP, view.map_stamp);
        let outage = map.members.values().filter(|member| member.liveness == Liveness::Down).count();
        let lost_after = if outage > (map.members.len() / 3).max(2) { LOST_IN_OUTAGE_AFTER } else { LOST_AFTER };
        let (lease, mut unknown) = (map.lease(), self.beats.keys().collect::<BTreeSet<_>>());
        let mut moves_shards = false;
        for member in map.members.values_mut() {
            unknown.remove(&member.address);
            let Some(heard) = self.beats.get(&member.address) else { continue };
            let liveness = match (member.liveness, heard.since.elapsed()) {
                _ if heard.fresh => Liveness::Up,
                (Liveness::Up, silent) if silent > lease && change.expected.len() < BATCH_MAX => {
                    // Its lease has run out, unless it has renewed it in this very moment.
                    change = change.expect(&format!("{}{}", record::BEATS, member.address), heard.stamp);
                    Liveness::Down
                }
                (Liveness::Down, silent) if silent > lease + lost_after => Liveness::Lost,
                (unchanged, _) => unchanged,
            };
            let retiring = member.retiring || view.state.retiring.contains(&member.address);
            if (liveness, retiring) != (member.liveness, member.retiring) {
                tracing::info!(node = member.address, ?liveness, retiring, "a node's state changes");
                moves_shards |= [liveness, member.liveness].contains(&Liveness::Lost) || retiring != member.retiring;
            }
            (member.liveness, member.retiring) = (liveness, retiring);
            member.label.clone_from(&heard.beat.label);
        }
        // One beat may be a late copy from a node that has since retired. Two show a living one.
        for (address, heard) in unknown.into_iter().map(|address| (address, &self.beats[address])) {
            if heard.beat.joining && (heard.has_asked_before || view.map_stamp == 0) {
                map.admit(address.clone(), heard.beat.label.clone());
                moves_shards = true;
            }
        }
        let spares = voters_spared(map.node_count()) > 0;
        for member in map.members.values_mut() {
            let spared = spares && self.beats.get(&member.address).is_some_and(|heard| heard.beat.votes);
            moves_shards |= std::mem::replace(&mut member.spared, spared) != spared;
        }
        if moves_shards {
            map.balance();
        } else if let Some(used) = self.take_usage(&map) {
            map.level_work(&used);
        }
        let gone =
            map.members.iter().find(|(id, member)| member.retiring && !member.is_up() && !map.holds_shards(**id));
        if let Some((&id, member)) = gone {
            let [beat, retiring] = [record::BEATS, record::RETIRING].map(|keys| format!("{keys}{}", member.address));
            change = change.set(&beat, None).set(&retiring, None);
            map.members.remove(&id);
        }
        if map != *view.map {
            self.node.transact(&change.put(record::MAP, &map)).await?;
            self.node.refresh().await?;
        }
        Ok(())
    }

    /// How busy each node that is up has been since this last gave an answer, if that is long enough to tell.
    fn take_usage(&mut self, map: &Map) -> Option<BTreeMap<NodeId, f64>> {
        let heard = map.up().filter_map(|node| Some((node, self.beats.get(map.address(node))?)));
        let used: BTreeMap<_, _> = heard.map(|(node, it)| (node, it.beat.busy_for - it.was_busy_for)).collect();
        if used.values().filter(|used| **used > map.beat() * LEVEL_AFTER_BEATS).count() <= used.len() / 2 {
            return None;
        }
        self.beats.values_mut().for_each(|heard| heard.was_busy_for = heard.beat.busy_for);
        Some(used.into_iter().map(|(node, used)| (node, used.as_secs_f64())).collect())
    }

    /// The last beats of the nodes that may hold a lease, and of those that are back but not yet marked up.
    fn live_beats<'a>(&'a self, view: &'a View) -> impl Iterator<Item = (&'a str, &'a Beat)> {
        view.map.members.values().filter_map(|member| {
            let heard = self.beats.get(&member.address)?;
            (member.is_up() || heard.since.elapsed() < view.map.lease())
                .then_some((member.address.as_str(), &heard.beat))
        })
    }

    /// The revision that every node with a lease has reached.
    fn seen_by_all(&self, view: &View) -> Revision {
        self.live_beats(view).map(|(_, beat)| beat.seen).min().unwrap_or(0)
    }

    async fn settle_writes(&self, view: &View) -> Result<()> {
        let (live, seen_by_all): (BTreeMap<_, _>, _) = (self.live_beats(view).collect(), self.seen_by_all(view));
        let (mut forgotten, mut failures) = (Vec::new(), Vec::new());
        for (key, write) in &view.state.writes {
            let coordinator = &write.record.coordinator;
            let abandoned = match live.get(coordinator.as_str()) {
                Some(beat) => beat.seen >= write.id.0 && beat.writes.iter().all(|(running, _)| running != key),
                None => true,
            };
            match write.record.state {
                WriteState::Running if abandoned => {
                    let state =
                        WriteState::Failed(format!("it was interrupted on its coordinator, node {coordinator}"));
                    let fence = Transaction::default().expect(key, write.stamp);
                    self.node.transact(&fence.put(key, &WriteRecord { state, ..write.record.clone() })).await?;
                }
                WriteState::Committed if abandoned && seen_by_all >= write.stamp => forgotten.push(key),
                WriteState::Failed(_) => failures.push((write.stamp, key)),
                _ => {}
            }
        }
        failures.sort_unstable();
        forgotten.extend(failures.iter().rev().skip(FAILURES_KEPT).map(|(_, key)| key));
        self.forget(&forgotten).await
    }

    /// The manifests of one name go in order, since a later one may list segments on an earlier one's behalf.
    async fn release_manifests(&self, view: &View) -> Result<()> {
        let pinned: BTreeSet<_> = self.live_beats(view).flat_map(|(_, beat)| &beat.pinned).collect();
        let (seen_by_all, mut held, mut released) = (self.seen_by_all(view), BTreeSet::new(), Vec::new());
        for (stamp, key, superseded) in &view.state.superseded {
            if *stamp > seen_by_all || pinned.contains(&superseded.manifest) {
                held.insert(&superseded.name);
            } else if !held.contains(&superseded.name) {
                released.push(key);
            }
        }
        self.forget(&released).await
    }

    async fn forget(&self, keys: &[&String]) -> Result<()> {
        for keys in keys.chunks(BATCH_MAX) {
            self.node.transact(&keys.iter().fold(Transaction::default(), |batch, key| batch.set(key, None))).await?;
        }
        Ok(())
    }
}
