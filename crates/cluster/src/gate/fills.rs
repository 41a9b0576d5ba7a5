//! When the cache may be filled from many terms.
//!
//! A fill takes every holder seconds, and nobody waits for it. A *lasting* one, which no refresh will soon discard, is paid for once and
//! relieves the cluster for good. So those are made first, one after another, however busy the cluster is.
//!
//! The others come again with every refresh. The cluster makes one of them at a time, and rests after each fill for longer the busier it
//! is. A busy cluster prefers those that could relieve it.

use std::time::Duration;

use tokio::time::Instant;

use super::{BookingId, Ruling};

/// A fill's booking ends unless it is renewed within this time.
pub(super) const LEASE: Duration = Duration::from_secs(5);
/// From this load on, a fill is a minor one unless its shape has at least the other.
const BUSY: f64 = 0.5;
const SHAPE_LOAD_MIN: f64 = 0.05;
/// A cluster that is fully busy rests so many times as long as a fill took.
const REST_TIMES: f64 = 3.0;
const REST_TIMES_BEFORE_MINOR: f64 = 10.0;

#[derive(Default)]
pub(super) struct Fills {
    /// The latest that was not lasting, and the latest that was.
    latest: [Option<Fill>; 2],
}

struct Fill {
    id: BookingId,
    began: Instant,
    /// Lies ahead while it is under way.
    ends: Instant,
}

impl Fills {
    /// `own_load` is the part of the `load` that the fill is to make cheaper.
    pub fn book(&mut self, id: BookingId, is_lasting: bool, load: f64, own_load: f64, now: Instant) -> Ruling {
        if let Some(fill) = self.find(id) {
            fill.ends = now + LEASE;
            return Ruling::Granted;
        }
        let (rest_times, objection) = match is_lasting {
            true => (0.0, Ruling::Later),
            false if load > BUSY && own_load < SHAPE_LOAD_MIN => (REST_TIMES_BEFORE_MINOR, Ruling::Denied),
            false => (REST_TIMES * (load - own_load).clamp(0.0, 1.0), Ruling::Later),
        };
        let awaited = &mut self.latest[usize::from(is_lasting)..];
        if awaited.iter().flatten().any(|fill| now < fill.ends + (fill.ends - fill.began).mul_f64(rest_times)) {
            return objection;
        }
        awaited[0] = Some(Fill { id, began: now, ends: now + LEASE });
        Ruling::Granted
    }

    pub fn release(&mut self, id: BookingId, now: Instant) {
        self.find(id).into_iter().for_each(|fill| fill.ends = now);
    }

    fn find(&mut self, id: BookingId) -> Option<&mut Fill> {
        self.latest.iter_mut().flatten().find(|fill| fill.id == id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_is_made_at_a_time_and_a_busy_cluster_rests_longest_before_a_minor_one() {
        let (mut fills, began) = (Fills::default(), Instant::now());
        let at = |seconds| began + Duration::from_secs(seconds);
        assert!(matches!(fills.book((0, 1), false, 1.0, 0.0, at(0)), Ruling::Granted));
        assert!(matches!(fills.book((0, 2), false, 0.0, 0.0, at(1)), Ruling::Later));
        fills.release((0, 1), at(2));
        assert!(matches!(fills.book((0, 2), false, 1.0, 0.1, at(3)), Ruling::Later));
        assert!(matches!(fills.book((0, 3), false, 1.0, 0.0, at(9)), Ruling::Denied));
        assert!(matches!(fills.book((0, 2), false, 1.0, 0.1, at(9)), Ruling::Granted));
        // Its release is lost.
        assert!(matches!(fills.book((0, 3), false, 0.0, 0.0, at(9) + LEASE), Ruling::Granted));
    }

    #[test]
    fn a_lasting_one_waits_only_for_another_that_is_under_way() {
        let (mut fills, began) = (Fills::default(), Instant::now());
        let at = |seconds| began + Duration::from_secs(seconds);
        assert!(matches!(fills.book((0, 1), false, 2.0, 0.0, at(0)), Ruling::Granted));
        assert!(matches!(fills.book((0, 2), true, 2.0, 0.0, at(1)), Ruling::Granted));
        assert!(matches!(fills.book((0, 3), true, 2.0, 0.0, at(2)), Ruling::Later));
        fills.release((0, 1), at(2));
        fills.release((0, 2), at(3));
        assert!(matches!(fills.book((0, 3), true, 2.0, 0.0, at(3)), Ruling::Granted));
        assert!(matches!(fills.book((0, 4), false, 0.0, 0.0, at(4)), Ruling::Later));
    }
}
