//! What a node has computed from captures, and could compute again.
//!
//! Every value belongs to one manifest, and goes when no name stands for that any more (`warm`). So nothing here outlives
//! a refresh, a drop or a purge. None of it is on a disk. Under the quota, what nobody has wanted goes first, and then what was used longest ago.

use std::any::{Any, TypeId};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use cluster::Segment;
use exact::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OwnedMutexGuard};

/// What any value counts for, besides its own bytes.
const ENTRY_BYTES: usize = 1 << 10;
const IDLE_MAX: Duration = Duration::from_secs(4 * 3600);

/// Names a value on any node. A manifest's id is never used again, as its name and revision are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Key {
    manifest: Segment,
    digest: [u8; 32],
}

pub(crate) fn digest_of(recipe: &impl Serialize) -> [u8; 32] {
    blake3::hash(&tables::encode(recipe)).into()
}

impl Key {
    /// For what is computed from this manifest. The `recipe` must tell all else that the value depends on.
    pub fn new(manifest: Segment, recipe: &impl Serialize) -> Key {
        Key { manifest, digest: digest_of(recipe) }
    }

    pub fn digest(&self) -> [u8; 32] {
        self.digest
    }

    pub(crate) fn manifest(&self) -> Segment {
        self.manifest
    }

    /// For a part of the same value.
    pub(crate) fn part(&self, part: &impl Serialize) -> Key {
        Key::new(self.manifest, &(self.digest, part))
    }
}

/// So a flood of shapes leaves little work behind.
const LONG_PASSES_IN_LINE_MAX: usize = 8;

/// One node's. Values of different types never share a key.
pub struct Cache {
    quota_bytes: usize,
    state: Mutex<State>,
    /// Told when a value comes whose manifest is not known to be current.
    pub(crate) doubted: Notify,
    /// For values that a refresh will soon discard, and for lasting ones, which do not wait behind those.
    long_passes: [LongPasses; 2],
}

/// Those who fill a cache from many terms.
pub struct LongPasses {
    /// Held during a pass, so that a node starts one at a time.
    pub turn: tokio::sync::Mutex<()>,
    /// Has a place for each level that scenarios have ordered, and that waits for its turn.
    pub line: tokio::sync::Semaphore,
}

type Slot = (TypeId, Segment, [u8; 32]);

#[derive(Default)]
struct State {
    /// The names of those for its bytes and its evictions.
    metrics: [&'static str; 2],
    entries: BTreeMap<Slot, Entry>,
    bytes: usize,
    current: HashSet<Segment>,
    turns: HashMap<Key, Weak<tokio::sync::Mutex<()>>>,
}

struct Entry {
    value: Arc<dyn Any + Send + Sync>,
    bytes: usize,
    used: Use,
}

/// A value's latest use. The lesser goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Use {
    /// False for one that was made ahead, until it is used.
    pub is_wanted: bool,
    pub at: Instant,
}

impl Use {
    pub fn now(is_wanted: bool) -> Use {
        Use { is_wanted, at: Instant::now() }
    }
}

fn slot<T: 'static>(key: &Key) -> Slot {
    (TypeId::of::<T>(), key.manifest, key.digest)
}

impl Entry {
    fn value<T: Send + Sync + 'static>(&self) -> Arc<T> {
        self.value.clone().downcast().expect("a slot names its type")
    }
}

impl Cache {
    pub(crate) fn new(quota_bytes: usize, metrics: [&'static str; 2]) -> Cache {
        Cache {
            quota_bytes,
            state: Mutex::new(State { metrics, ..State::default() }),
            doubted: Notify::new(),
            long_passes: [(); 2].map(|()| LongPasses {
                turn: Default::default(),
                line: tokio::sync::Semaphore::new(LONG_PASSES_IN_LINE_MAX),
            }),
        }
    }

    /// Those that make lasting values, or the others.
    pub fn long_passes(&self, are_lasting: bool) -> &LongPasses {
        &self.long_passes[usize::from(are_lasting)]
    }

    /// The most that one thing should take, in all its parts. More would push out too much else.
    pub fn value_bytes_max(&self) -> usize {
        self.quota_bytes / 3
    }

    pub(crate) fn quota_bytes(&self) -> usize {
        self.quota_bytes
    }

    pub(crate) fn bytes(&self) -> usize {
        self.state.lock().bytes
    }

    pub fn get<T: Send + Sync + 'static>(&self, key: &Key) -> Option<Arc<T>> {
        let mut state = self.state.lock();
        let entry = state.entries.get_mut(&slot::<T>(key))?;
        entry.used = Use::now(true);
        Some(entry.value())
    }

    /// The same, and its latest use. This counts as no use of it.
    pub(crate) fn peek<T: Send + Sync + 'static>(&self, key: &Key) -> Option<(Arc<T>, Use)> {
        self.state.lock().entries.get(&slot::<T>(key)).map(|entry| (entry.value(), entry.used))
    }

    /// A manifest's values of one type. This counts as no use of them.
    pub fn all_of<T: Send + Sync + 'static>(&self, manifest: Segment) -> Vec<(Key, Arc<T>)> {
        let [first, last] = [0, u8::MAX].map(|byte| slot::<T>(&Key { manifest, digest: [byte; 32] }));
        let state = self.state.lock();
        let entries = state.entries.range(first..=last);
        entries.map(|((_, _, digest), entry)| (Key { manifest, digest: *digest }, entry.value())).collect()
    }

    /// The same for all manifests.
    pub fn all<T: Send + Sync + 'static>(&self) -> Vec<Arc<T>> {
        self.all_keyed().into_iter().map(|(_, value)| value).collect()
    }

    pub(crate) fn all_keyed<T: Send + Sync + 'static>(&self) -> Vec<(Key, Arc<T>)> {
        self.all_with_uses().into_iter().map(|(key, value, _)| (key, value)).collect()
    }

    pub(crate) fn all_with_uses<T: Send + Sync + 'static>(&self) -> Vec<(Key, Arc<T>, Use)> {
        let state = self.state.lock();
        let entries = state.entries.iter().filter(|((ty, ..), _)| *ty == TypeId::of::<T>());
        entries
            .map(|((_, manifest, digest), entry)| {
                (Key { manifest: *manifest, digest: *digest }, entry.value(), entry.used)
            })
            .collect()
    }

    /// Keeps a value that holds so many bytes, in place of any other.
    pub fn insert<T: Send + Sync + 'static>(&self, key: Key, value: Arc<T>, bytes: usize) {
        self.insert_as(key, value, bytes, Use::now(true));
    }

    pub(crate) fn insert_as<T: Send + Sync + 'static>(&self, key: Key, value: Arc<T>, bytes: usize, used: Use) {
        let bytes = bytes + ENTRY_BYTES;
        if bytes > self.quota_bytes {
            return;
        }
        let mut state = self.state.lock();
        state.remove(&slot::<T>(&key));
        if state.bytes + bytes > self.quota_bytes {
            // With some room to spare, so that not every value has all the others sorted.
            state.shrink_to((self.quota_bytes / 8 * 7).saturating_sub(bytes));
        }
        state.entries.insert(slot::<T>(&key), Entry { value, bytes, used });
        state.count(bytes, None);
        if !state.current.contains(&key.manifest) {
            self.doubted.notify_one();
        }
    }

    pub fn remove<T: 'static>(&self, key: &Key) {
        self.state.lock().remove(&slot::<T>(key));
    }

    /// The same, for want of room.
    pub(crate) fn evict<T: 'static>(&self, key: &Key) {
        self.state.lock().evict(&slot::<T>(key));
    }

    /// The value, made now if need be. `make` also tells its bytes. Of several callers at once, only one makes it.
    pub async fn get_or_make<T: Send + Sync + 'static>(
        &self,
        key: Key,
        make: impl Future<Output = Result<(T, usize)>>,
    ) -> Result<Arc<T>> {
        self.get_or_make_in_line(key, key, make).await
    }

    /// The same, but it waits only for callers in the same `line`.
    pub(crate) async fn get_or_make_in_line<T: Send + Sync + 'static>(
        &self,
        key: Key,
        line: Key,
        make: impl Future<Output = Result<(T, usize)>>,
    ) -> Result<Arc<T>> {
        if let Some(value) = self.get(&key) {
            return Ok(value);
        }
        let _turn = self.turn(line).await;
        if let Some(value) = self.get(&key) {
            return Ok(value);
        }
        let (value, bytes) = make.await?;
        let value = Arc::new(value);
        self.insert(key, value.clone(), bytes);
        Ok(value)
    }

    /// Waits for the others in this line.
    pub(crate) fn turn(&self, line: Key) -> impl Future<Output = OwnedMutexGuard<()>> + use<> {
        let mut state = self.state.lock();
        state.turns.retain(|_, turn| turn.strong_count() > 0);
        let turn = state.turns.get(&line).and_then(Weak::upgrade).unwrap_or_default();
        state.turns.insert(line, Arc::downgrade(&turn));
        turn.lock_owned()
    }

    /// Lets go of about so many bytes, and tells how many it has.
    pub(crate) fn give_way(&self, bytes: usize) -> usize {
        let Some(mut state) = self.state.try_lock() else { return 0 };
        let before = state.bytes;
        state.shrink_to(before.saturating_sub(bytes));
        before - state.bytes
    }

    /// Lets go of all but these manifests' values, and of those that have long been idle.
    pub(crate) fn keep_only(&self, current: HashSet<Segment>) {
        let mut state = self.state.lock();
        let goes = |(slot, entry): &(&Slot, &Entry)| !current.contains(&slot.1) || entry.used.at.elapsed() > IDLE_MAX;
        for slot in Vec::from_iter(state.entries.iter().filter(goes).map(|(slot, _)| *slot)) {
            state.remove(&slot);
        }
        state.current = current;
    }
}

impl State {
    fn count(&mut self, added_bytes: usize, gone: Option<Entry>) {
        self.bytes = self.bytes + added_bytes - gone.map_or(0, |gone| gone.bytes);
        metrics::gauge!(self.metrics[0]).set(self.bytes as f64);
    }

    fn remove(&mut self, slot: &Slot) {
        let gone = self.entries.remove(slot);
        self.count(0, gone);
    }

    fn evict(&mut self, slot: &Slot) {
        self.remove(slot);
        metrics::counter!(self.metrics[1]).increment(1);
    }

    fn shrink_to(&mut self, bytes_max: usize) {
        let mut newest_first = Vec::from_iter(self.entries.iter().map(|(slot, entry)| (entry.used, *slot)));
        newest_first.sort_unstable_by(|a, b| b.cmp(a));
        while self.bytes > bytes_max
            && let Some((_, slot)) = newest_first.pop()
        {
            self.evict(&slot);
        }
    }
}
