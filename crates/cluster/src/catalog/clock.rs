//! Time as a lease must count it.
//!
//! The monotonic clock stands still while a machine is suspended, and the others' leases run on meanwhile. The clock of
//! the time since boot goes on, unless a hypervisor hides the pause. Then only the wall clock tells, which may also jump.
//! So the time that has passed is the most that any of the three says. A jump costs one heartbeat.

use std::time::Duration;

use tokio::time::Instant;

use crate::context::Settings;

/// One reading of every clock.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    pub instant: Instant,
    others: [Duration; 2],
}

impl Moment {
    pub fn now(settings: &Settings) -> Moment {
        Moment { instant: Instant::now(), others: (settings.other_clocks)() }
    }

    pub fn since(self, earlier: Moment) -> Duration {
        let by_others = self.others.into_iter().zip(earlier.others).map(|(now, then)| now.saturating_sub(then));
        by_others.fold(self.instant - earlier.instant, Duration::max)
    }
}
