//! Time as a lease must count it.
//!
//! The monotonic clock stands still while a machine is suspended, and the others' leases run on meanwhile. The clock of
//! the time since boot goes on, unless a hypervisor hides the pause. Then only the wall clock tells, which may also jump.
//! So the time that has passed is the most that either of these two says. A jump costs one heartbeat.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::record::Revision;
use crate::context::Settings;
use crate::placement::LEASE;

const SIGHTINGS_APART: Duration = Duration::from_millis(100);

/// One reading of every clock.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    /// For deadlines, and to put events in order.
    pub instant: Instant,
    others: [Duration; 2],
}

impl Moment {
    pub fn now(settings: &Settings) -> Moment {
        Moment { instant: Instant::now(), others: (settings.other_clocks)() }
    }

    pub fn since(self, earlier: Moment) -> Duration {
        let by_others = self.others.into_iter().zip(earlier.others).map(|(now, then)| now.saturating_sub(then));
        by_others.fold(Duration::ZERO, Duration::max)
    }
}

/// When a node's last heartbeats came back, and with which revisions. Whatever has such a stamp was written before then,
/// so this tells how old another node's heartbeat is at least, with no clock in common.
#[derive(Clone, Default)]
pub(crate) struct Sightings(VecDeque<(Revision, Instant)>);

impl Sightings {
    pub(super) fn note(&mut self, revision: Revision) {
        if self.0.back().is_some_and(|(last, _)| revision < *last) {
            self.0.clear();
        }
        if self.0.back().is_none_or(|(_, at)| at.elapsed() >= SIGHTINGS_APART) {
            self.0.push_back((revision, Instant::now()));
        }
        while self.0.get(1).is_some_and(|(_, at)| at.elapsed() > LEASE) {
            self.0.pop_front();
        }
    }

    pub fn written_before(&self, stamp: Revision) -> Option<Instant> {
        self.0.iter().find(|(revision, _)| (1..=*revision).contains(&stamp)).map(|(_, at)| *at)
    }

    /// Whether the catalog has answered at least so often for the whole of the last lease.
    pub fn are_steady(&self, gap: Duration) -> bool {
        let times = Vec::from_iter(self.0.iter().map(|(_, at)| *at).chain([Instant::now()]));
        times[0].elapsed() > LEASE && times.windows(2).all(|pair| pair[1] - pair[0] <= gap)
    }
}
