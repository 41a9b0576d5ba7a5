//! When the cache may be filled from many terms.
//!
//! A fill takes every holder seconds, and nobody waits for it. So the whole cluster makes one at a time, and rests after each for longer
//! the busier it is. A busy cluster prefers those that could relieve it.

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
    latest: Option<Fill>,
}

struct Fill {
    id: BookingId,
    began: Instant,
    /// Lies ahead while it is under way.
    ends: Instant,
}

impl Fills {
    /// `own_load` is the part of the `load` that the fill is to make cheaper.
    pub fn book(&mut self, id: BookingId, load: f64, own_load: f64, now: Instant) -> Ruling {
        let is_minor = load > BUSY && own_load < SHAPE_LOAD_MIN;
        let rest_times =
            if is_minor { REST_TIMES_BEFORE_MINOR } else { REST_TIMES * (load - own_load).clamp(0.0, 1.0) };
        match &mut self.latest {
            Some(fill) if fill.id == id => fill.ends = now + LEASE,
            Some(fill) if now < fill.ends + (fill.ends - fill.began).mul_f64(rest_times) => {
                return if is_minor { Ruling::Denied } else { Ruling::Later };
            }
            latest => *latest = Some(Fill { id, began: now, ends: now + LEASE }),
        }
        Ruling::Granted
    }

    pub fn release(&mut self, id: BookingId, now: Instant) {
        self.latest.iter_mut().filter(|fill| fill.id == id).for_each(|fill| fill.ends = now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_is_made_at_a_time_and_a_busy_cluster_rests_longest_before_a_minor_one() {
        let (mut fills, began) = (Fills::default(), Instant::now());
        let at = |seconds| began + Duration::from_secs(seconds);
        assert!(matches!(fills.book((0, 1), 1.0, 0.0, at(0)), Ruling::Granted));
        assert!(matches!(fills.book((0, 2), 0.0, 0.0, at(1)), Ruling::Later));
        fills.release((0, 1), at(2));
        assert!(matches!(fills.book((0, 2), 1.0, 0.1, at(3)), Ruling::Later));
        assert!(matches!(fills.book((0, 3), 1.0, 0.0, at(9)), Ruling::Denied));
        assert!(matches!(fills.book((0, 2), 1.0, 0.1, at(9)), Ruling::Granted));
        // Its release is lost.
        assert!(matches!(fills.book((0, 3), 0.0, 0.0, at(9) + LEASE), Ruling::Granted));
    }
}
