//! A node's copy of the state and the map, byte for byte, so that it need read only what has changed.
//!
//! A delegate keeps its mirror up from the catalog, and a member from its delegate's. Neither believes it. What comes
//! out is the [`Outcome`] that a whole read would have given, and `trust` checks it as it checks that.
//!
//! **From the catalog.** etcd tells which keys have changed since a revision, and how many there are, but not which are
//! gone. So the few keys that come and go with each commit are listed too. If the count is then right, no other is gone.
//! If it is not, as after a `DROP`, the state is read whole. So it is whenever the catalog may not be the one that the
//! mirror was made from, or may have gone back in time.
//!
//! **From a delegate.** Copies go by their digests, not by revisions, so it does not matter whose history either is of.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::clock::Moment;
use super::ledger::checksum;
use super::patch::{Patches, digest};
use super::record::{self, Revision};
use super::{FORGETS_AFTER, Outcome, Read, Stored};

/// The keys of the state that are often removed.
const FLEETING: [&str; 4] = [record::LEDGER_ENTRIES, record::PROPOSALS, record::SUPERSEDED, record::WRITES];
/// More than a delegate reads between two heartbeats of a member.
const STEPS_KEPT: usize = 256;
/// Damage to a key that does not change shows only in a whole read. So one follows this long after a change.
const PATCHED_FOR_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
pub(super) struct Mirror {
    state: Arc<StateCopy>,
    map: Arc<MapCopy>,
    source: Option<Source>,
    /// When it was first patched from the catalog, since that was last read whole.
    patched: Option<Moment>,
}

#[derive(Clone, Default)]
struct StateCopy {
    keys: BTreeMap<String, Stored>,
    digest: u64,
    /// Earlier digests, oldest first, each with the keys that then changed.
    steps: VecDeque<(u64, Arc<[String]>)>,
}

#[derive(Default)]
struct MapCopy {
    value: Bytes,
    digest: u64,
    patches: Patches,
}

/// The answer by which a mirror was last found current.
#[derive(Clone, Copy)]
struct Source {
    asked: Moment,
    revision: Revision,
    state_stamp: Revision,
    map_stamp: Revision,
    /// Of the keys that name the cluster and the epoch. It is 0 if there are none.
    identity: u64,
}

/// Names what a mirror has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MirrorDigests {
    pub state: u64,
    map: u64,
}

/// What makes one mirror equal to another.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct MirrorUpdate {
    /// Whether `keys` are all of the state, and not its changes.
    is_whole: bool,
    keys: Vec<(String, Option<Stored>)>,
    /// Absent if `patches` lead on from the map that the mirror has.
    map: Option<Bytes>,
    patches: Patches,
    result: MirrorDigests,
}

/// How much is read of the state, or of the map.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Depth {
    Stamp,
    Changes,
    Whole,
}

#[derive(Clone, Copy)]
pub(super) struct Depths {
    state: Depth,
    map: Depth,
}

impl Depths {
    pub const WHOLE: Depths = Depths { state: Depth::Whole, map: Depth::Whole };

    pub fn reads(self, mirror: &Mirror) -> Vec<Read> {
        let mut reads = Vec::from([record::CONTROLLER, record::EPOCH].map(|key| Read::Key(key.into())));
        reads.extend([record::STATE_STAMP, record::MAP].map(|key| Read::Stamp(key.into())));
        reads.push(Read::Prefix(record::CLUSTERS.into()));
        match self.state {
            Depth::Stamp => {}
            Depth::Changes => {
                reads.push(Read::Changed(record::STATE.into(), mirror.state_stamp()));
                reads.extend(FLEETING.map(|prefix| Read::Stamps(prefix.into())));
            }
            Depth::Whole => reads.push(Read::Prefix(record::STATE.into())),
        }
        match self.map {
            Depth::Stamp => {}
            Depth::Changes => reads.push(Read::Key(record::MAP_PATCHES.into())),
            Depth::Whole => reads.push(Read::Key(record::MAP.into())),
        }
        reads
    }
}

/// What every read for a mirror finds, beside the state and the map's value.
pub(super) fn heading(outcome: &Outcome) -> Outcome {
    let small = [record::CONTROLLER, record::EPOCH, record::STATE_STAMP, record::MAP].into_iter();
    let small = small.filter_map(|key| outcome.found.get_key_value(key)).chain(outcome.under(record::CLUSTERS));
    let mut found: BTreeMap<_, _> = small.map(|(key, stored)| (key.clone(), stored.clone())).collect();
    found.entry(record::MAP.into()).and_modify(|map| map.value.clear());
    Outcome { revision: outcome.revision, found, count: 0 }
}

fn fingerprint(key: &str, stored: &Stored) -> u64 {
    checksum(key, &[&stored.stamp.to_le_bytes()[..], &stored.created.to_le_bytes(), &stored.value].concat())
}

impl Source {
    fn of(outcome: &Outcome, asked: Moment) -> Source {
        let naming = outcome.under(record::CLUSTERS).chain(outcome.found.get_key_value(record::EPOCH));
        Source {
            asked,
            revision: outcome.revision,
            state_stamp: outcome.stamp(record::STATE_STAMP),
            map_stamp: outcome.stamp(record::MAP),
            identity: naming.fold(0, |sum, (key, stored)| sum ^ fingerprint(key, stored)),
        }
    }

    /// Whether the catalog can have forgotten nothing since.
    fn is_recent(&self, now: Moment) -> bool {
        self.identity != 0 && now.since(self.asked) < FORGETS_AFTER / 2
    }

    fn leads_to(&self, later: &Source, now: Moment) -> bool {
        let follows = |old, new| new == old || new > self.revision;
        self.is_recent(now)
            && later.identity == self.identity
            && later.revision > self.revision
            && follows(self.state_stamp, later.state_stamp)
            && follows(self.map_stamp, later.map_stamp)
    }
}

impl StateCopy {
    fn changed(self: &Arc<Self>, mut changes: Vec<(String, Option<Stored>)>) -> Arc<StateCopy> {
        changes.retain(|(key, stored)| self.keys.get(key) != stored.as_ref());
        if changes.is_empty() {
            return self.clone();
        }
        let mut copy = StateCopy::clone(self);
        copy.steps.drain(..copy.steps.len().saturating_sub(STEPS_KEPT));
        copy.steps.push_back((self.digest, changes.iter().map(|(key, _)| key.clone()).collect()));
        for (key, new) in changes {
            let old = copy.keys.remove(&key);
            copy.digest = old.iter().chain(&new).fold(copy.digest, |sum, stored| sum ^ fingerprint(&key, stored));
            copy.keys.extend(new.map(|new| (key, new)));
        }
        Arc::new(copy)
    }

    fn replaced(self: &Arc<Self>, all: impl Iterator<Item = (String, Option<Stored>)>) -> Arc<StateCopy> {
        let mut changes: BTreeMap<_, _> = self.keys.keys().map(|key| (key.clone(), None)).collect();
        changes.extend(all);
        self.changed(changes.into_iter().collect())
    }

    /// Nothing if more has changed than the outcome shows.
    fn patched(self: &Arc<Self>, outcome: &Outcome, since: Revision) -> Option<Arc<StateCopy>> {
        let changed = outcome.under(record::STATE).filter(|(_, stored)| stored.stamp > since);
        let fleeting = FLEETING.iter().flat_map(|prefix| super::under(&self.keys, prefix));
        let gone = fleeting.filter(|(key, _)| !outcome.found.contains_key(*key)).map(|(key, _)| (key.clone(), None));
        let copy = self.changed(changed.map(|(key, stored)| (key.clone(), Some(stored.clone()))).chain(gone).collect());
        let agrees = |(key, found): (&String, &Stored)| copy.keys.get(key).is_some_and(|it| it.stamp == found.stamp);
        (outcome.under(record::STATE).all(agrees) && outcome.count == copy.keys.len()).then_some(copy)
    }
}

impl MapCopy {
    fn replaced(self: &Arc<Self>, value: Bytes) -> Arc<MapCopy> {
        if value == self.value {
            return self.clone();
        }
        let patches =
            if self.value.is_empty() { Patches::default() } else { self.patches.extended(&self.value, &value) };
        Arc::new(MapCopy { digest: if value.is_empty() { 0 } else { digest(&value) }, patches, value })
    }

    fn patched(&self, patches: Patches) -> Option<Arc<MapCopy>> {
        let value = patches.apply(&self.value)?;
        Some(Arc::new(MapCopy { digest: digest(&value), patches: self.patches.followed_by(patches, &value), value }))
    }
}

impl Mirror {
    pub fn digests(&self) -> MirrorDigests {
        MirrorDigests { state: self.state.digest, map: self.map.digest }
    }

    pub fn state_stamp(&self) -> Revision {
        self.source.map_or(0, |source| source.state_stamp)
    }

    /// What to read first.
    pub fn depths(&self, expects_changes: bool, now: Moment) -> Depths {
        let state = match self.patched {
            _ if !self.source.is_some_and(|source| source.is_recent(now)) => return Depths::WHOLE,
            Some(patched) if now.since(patched) > PATCHED_FOR_MAX => Depth::Whole,
            _ if expects_changes => Depth::Changes,
            _ => Depth::Stamp,
        };
        Depths { state, map: Depth::Stamp }
    }

    /// The mirror as of an outcome that has read so deep, or else how much deeper the next must read.
    pub fn caught_up(&self, outcome: &Outcome, read: Depths, asked: Moment, now: Moment) -> Result<Mirror, Depths> {
        let source = Source::of(outcome, asked);
        let old = self.source.filter(|old| old.leads_to(&source, now));
        let state = match read.state {
            Depth::Stamp => old.filter(|old| old.state_stamp == source.state_stamp).map(|_| self.state.clone()),
            Depth::Changes => old.and_then(|old| self.state.patched(outcome, old.state_stamp)),
            Depth::Whole => {
                Some(self.state.replaced(outcome.under(record::STATE).map(|(key, it)| (key.clone(), Some(it.clone())))))
            }
        };
        let map = match read.map {
            Depth::Whole => {
                Some(self.map.replaced(outcome.found.get(record::MAP).map(|it| it.value.clone()).unwrap_or_default()))
            }
            _ if old.is_some_and(|old| old.map_stamp == source.map_stamp) => Some(self.map.clone()),
            _ if outcome.stamp(record::MAP_PATCHES) != source.map_stamp => None,
            _ => {
                let patches: Option<Patches> = outcome.get(record::MAP_PATCHES).unwrap_or_default();
                patches.and_then(|patches| self.map.patched(patches.since(self.map.digest)?))
            }
        };
        let deeper = |depth: Depth, is_enough: bool| match depth {
            _ if is_enough => depth,
            Depth::Stamp if old.is_some() => Depth::Changes,
            _ => Depth::Whole,
        };
        let next = Depths { state: deeper(read.state, state.is_some()), map: deeper(read.map, map.is_some()) };
        let (state, map) = state.zip(map).ok_or(next)?;
        let patched = self.patched.or((state.digest != self.state.digest).then_some(asked));
        Ok(Mirror { state, map, source: Some(source), patched: patched.filter(|_| read.state != Depth::Whole) })
    }

    pub fn update_for(&self, other: MirrorDigests) -> MirrorUpdate {
        let StateCopy { keys, digest, steps } = &*self.state;
        let first = steps.iter().rposition(|(from, _)| *from == other.state);
        let first = if other.state == *digest { Some(steps.len()) } else { first };
        let sent: BTreeSet<&String> = match first {
            Some(first) => steps.range(first..).flat_map(|(_, changed)| changed.iter()).collect(),
            None => keys.keys().collect(),
        };
        let patches =
            if other.map == self.map.digest { Some(Patches::default()) } else { self.map.patches.since(other.map) };
        MirrorUpdate {
            is_whole: first.is_none(),
            keys: sent.into_iter().map(|key| (key.clone(), keys.get(key).cloned())).collect(),
            map: patches.is_none().then(|| self.map.value.clone()),
            patches: patches.unwrap_or_default(),
            result: self.digests(),
        }
    }

    /// Whether the update was made from this very mirror, as it is on a node that is its own delegate.
    pub fn is_result_of(&self, update: &MirrorUpdate, heading: &Outcome) -> bool {
        self.digests() == update.result && self.source.is_some_and(|source| source.revision == heading.revision)
    }

    /// The mirror that the update came from, which was current at this heading.
    pub fn updated(&self, update: MirrorUpdate, heading: &Outcome, asked: Moment) -> Option<Mirror> {
        let MirrorUpdate { is_whole, keys, map, patches, result } = update;
        let state = if is_whole { self.state.replaced(keys.into_iter()) } else { self.state.changed(keys) };
        let map = match map {
            Some(value) => self.map.replaced(value),
            None if result.map == self.map.digest => self.map.clone(),
            None => self.map.patched(patches)?,
        };
        let mirror = Mirror { state, map, source: Some(Source::of(heading, asked)), patched: None };
        (mirror.digests() == result).then_some(mirror)
    }

    /// Makes a heading what it would be, had it read the map, and if asked for, the state.
    pub fn fill(&self, heading: &mut Outcome, with_state: bool) {
        heading.found.entry(record::MAP.into()).and_modify(|map| map.value = self.map.value.clone());
        if with_state {
            heading.found.append(&mut self.state.keys.clone());
        }
    }
}
