//! Each node's one core, which serves by turns as the scheduler does.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::node::Node;
use crate::{Class, Shard, Turn};

type Rank = (u8, Instant, (u64, u64), u64);
/// A `watch` would wake its waiters in an order that no seed fixes.
type Line = Arc<(Mutex<BTreeSet<Rank>>, Notify)>;

thread_local! {
    static LINES: RefCell<BTreeMap<String, Line>> = RefCell::default();
    static ARRIVALS: Cell<u64> = const { Cell::new(0) };
    /// The machines that are four times slower than the slower half.
    pub static SLOW: RefCell<Vec<String>> = RefCell::default();
    /// A machine whose scans get only one part in so many of its core, which their processor time does not show.
    pub static STARVED: RefCell<Option<(String, u32)>> = RefCell::default();
    /// The same for all the others.
    pub static ALL_STARVED: Cell<u32> = const { Cell::new(1) };
    /// The machines' circuits, unless all have all.
    pub static BUILT: RefCell<Option<BTreeSet<(String, Shard)>>> = RefCell::default();
}

/// A shard without a circuit is so much dearer.
pub const UNBUILT_TIMES: u64 = 5;
const CHUNK_TAKES: Duration = Duration::from_millis(10);
const BUILT_IN: Duration = Duration::from_secs(5);

pub fn is_built(node: &Node, shard: Shard) -> bool {
    BUILT.with_borrow(|built| {
        built.as_ref().is_none_or(|it| it.contains(&(node.context.settings.address.clone(), shard)))
    })
}

pub async fn build(node: &Node, shard: Shard) {
    if !is_built(node, shard) {
        sleep(BUILT_IN).await;
        BUILT.with_borrow_mut(|built| {
            built.get_or_insert_default().insert((node.context.settings.address.clone(), shard))
        });
    }
}

pub fn has_scanned() -> bool {
    ARRIVALS.get() > 0
}

/// In a line until it is dropped.
struct Stay(Line, Rank);

impl Drop for Stay {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
        self.0.1.notify_waiters();
    }
}

impl Stay {
    async fn until_it_is_first(&self, is_first: bool) {
        while (self.0.0.lock().first() == Some(&self.1)) != is_first {
            self.0.1.notified().await;
        }
    }
}

fn join(address: &str, class: Class, due: Instant, id: (u64, u64)) -> Stay {
    let line = LINES.with_borrow_mut(|lines| lines.entry(address.into()).or_default().clone());
    let rank = (class as u8, due, id, ARRIVALS.replace(ARRIVALS.get() + 1));
    line.0.lock().insert(rank);
    line.1.notify_waiters();
    Stay(line, rank)
}

/// Nothing else gets the core meanwhile.
pub fn take_core(address: &str) -> impl Drop + use<> {
    join(address, Class::Light, Instant::now(), (0, 0))
}

/// Each end of a chunk of repair takes that from the scans.
pub fn pay_for_chunk(address: &str) {
    if has_scanned() {
        let core = take_core(address);
        tokio::spawn(async move {
            sleep(CHUNK_TAKES).await;
            drop(core);
        });
    }
}

/// Gives the processor time.
pub async fn scan(node: &Node, turn: &Turn, ms: u64) -> Duration {
    let address = &node.context.settings.address;
    let usual_halves = if address.as_str() < "3" { 1 } else { 2 };
    let halves = if SLOW.with_borrow(|slow| slow.contains(address)) { 8 } else { usual_halves };
    let cost = Duration::from_millis(ms) * halves / 2;
    let stay = join(address, turn.class, Instant::now() + turn.due_in, turn.id);
    let starved =
        STARVED.with_borrow(|it| it.as_ref().filter(|(starved, _)| starved == address).map(|(_, times)| *times));
    let mut left = cost * starved.unwrap_or(ALL_STARVED.get());
    loop {
        stay.until_it_is_first(true).await;
        let began = Instant::now();
        if timeout(left, stay.until_it_is_first(false)).await.is_err() {
            return cost;
        }
        left = left.saturating_sub(began.elapsed());
    }
}
