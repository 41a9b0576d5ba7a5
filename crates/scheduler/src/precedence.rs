//! Of statements that were crowded out and have started again, the one that has waited longest goes first.
//!
//! A budget of memory judges that one as if it were alone, and near the node's limit others start again in its place. So
//! newcomers cannot keep a statement out for ever. Each node keeps its own record, by statements' ids, since an account
//! ends with its attempt on every node but the coordinator.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::Account;

/// An attempt that runs for longer than this lets the next statement go first, since it may run for ever.
const PRECEDENCE_MAX: Duration = Duration::from_secs(60);
const REMEMBERED_FOR: Duration = Duration::from_secs(600);

static CROWDED_OUT: Mutex<BTreeMap<u64, Times>> = Mutex::new(BTreeMap::new());

struct Times {
    first: Instant,
    last: Instant,
}

impl Account {
    /// Gives the statement a place in line on this node, or renews the one that it has.
    pub fn note_crowded_out(&self) {
        let now = Instant::now();
        let mut crowded_out = CROWDED_OUT.lock();
        crowded_out.retain(|_, times| times.last.elapsed() < REMEMBERED_FOR);
        crowded_out.entry(self.id()).or_insert(Times { first: now, last: now }).last = now;
    }
}

/// The id of the one among these statements that goes first, if any was crowded out.
pub fn first_in_line(ids: impl IntoIterator<Item = u64>) -> Option<u64> {
    let crowded_out = CROWDED_OUT.lock();
    let in_line = |id| Some((crowded_out.get(&id).filter(|times| times.last.elapsed() < PRECEDENCE_MAX)?.first, id));
    ids.into_iter().filter_map(in_line).min().map(|(_, id)| id)
}
