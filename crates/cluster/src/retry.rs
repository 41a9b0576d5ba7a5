//! The one policy for trying again, so that no fault or overload feeds on itself.
//!
//! - **A loop pauses for longer each time** ([`Backoff`]), by a random part, so that nodes which failed together do not
//!   return together.
//! - **Repeats are a share of first tries** ([`Budget`]). A pause bounds one caller, but not their number. So whatever adds a
//!   request to one that may still be at work draws on a budget, which all who call the same service share.
//! - **A deadline is set once.** Whoever passes a request on, or has waited in line, has only the time that is left.
//!
//! Connections follow the same policy: see `transport::link`.

use std::hash::{BuildHasher, DefaultHasher, Hasher, RandomState};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

const PAUSE_FIRST: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(2);

/// What a first try earns, in repeats.
const SHARE: f64 = 0.2;
const SAVED_MAX: f64 = 200.0;
/// The part of the savings that is kept for the repeats without which a request may never be answered.
const RESERVE: f64 = 100.0;
/// The reserve also fills by itself, since in an outage there may be no first tries.
const RESERVE_GROWS_EVERY: Duration = Duration::from_millis(100);

/// The pauses of one loop. Each is between a half and the whole of a bound, which doubles.
#[derive(Clone)]
pub struct Backoff {
    first: Duration,
    longest: Duration,
    bound: Duration,
    random: DefaultHasher,
}

impl Backoff {
    /// From 100 ms to 2 s. The same seed gives the same pauses, so that a simulation replays.
    pub fn seeded(seed: u64) -> Backoff {
        let mut random = DefaultHasher::new();
        random.write_u64(seed);
        Backoff { first: PAUSE_FIRST, longest: PAUSE_MAX, bound: PAUSE_FIRST, random }
    }

    /// The same, for code that no simulation runs.
    pub fn random() -> Backoff {
        Backoff::seeded(RandomState::new().hash_one(()))
    }

    /// With other bounds on the first pause and on the longest.
    pub fn between(self, first: Duration, longest: Duration) -> Backoff {
        Backoff { first, longest: longest.max(first), bound: first, ..self }
    }

    /// After a success.
    pub fn reset(&mut self) {
        self.bound = self.first;
    }

    /// For a caller that does its own waiting.
    pub fn next_pause(&mut self) -> Duration {
        self.random.write_u8(0);
        let fraction = self.random.finish() as f64 / u64::MAX as f64;
        let pause = self.bound.mul_f64(fraction.midpoint(1.0));
        self.bound = self.longest.min(self.bound * 2);
        pause
    }

    /// Waits before the next try.
    pub async fn pause(&mut self) {
        sleep(self.next_pause()).await;
    }

    /// The same, but the last try is made at the deadline. Once that has passed it gives `false`, at once.
    pub async fn pause_until(&mut self, deadline: Instant) -> bool {
        let now = Instant::now();
        if now < deadline {
            sleep_until(deadline.min(now + self.next_pause())).await;
        }
        now < deadline
    }
}

/// The repeats that all callers of one service may still make: a fifth of their first tries.
pub struct Budget {
    savings: Mutex<Savings>,
    /// Those that wait are served in order.
    line: tokio::sync::Mutex<()>,
}

struct Savings {
    repeats: f64,
    counted: Instant,
}

impl Default for Budget {
    fn default() -> Budget {
        let savings = Savings { repeats: SAVED_MAX, counted: Instant::now() };
        Budget { savings: Mutex::new(savings), line: Default::default() }
    }
}

impl Budget {
    /// Notes so many first tries.
    pub fn earn(&self, first_tries: usize) {
        let mut savings = self.savings.lock();
        savings.repeats = SAVED_MAX.min(savings.repeats + first_tries as f64 * SHARE);
    }

    /// Whether a request may be repeated merely to save time.
    pub fn allows_hedge(&self) -> bool {
        fail::fail_point!("peers::patient", |_| false);
        self.take_above(RESERVE)
    }

    /// Waits for the right to repeat a request that may never be answered.
    pub async fn spend(&self) {
        let _first = self.line.lock().await;
        while !self.take_above(0.0) {
            sleep(RESERVE_GROWS_EVERY).await;
        }
    }

    fn take_above(&self, floor: f64) -> bool {
        let mut savings = self.savings.lock();
        let grown = savings.repeats + savings.counted.elapsed().div_duration_f64(RESERVE_GROWS_EVERY);
        let repeats = savings.repeats.max(grown.min(RESERVE));
        let is_allowed = repeats >= floor + 1.0;
        *savings = Savings { repeats: repeats - f64::from(is_allowed), counted: Instant::now() };
        if is_allowed {
            metrics::counter!("whatif_repeats_total").increment(1);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_double_up_to_a_bound_and_differ_between_nodes() {
        let pauses = |seed| {
            let mut backoff = Backoff::seeded(seed);
            [(); 7].map(|()| backoff.next_pause().as_millis())
        };
        for (pause, bound) in pauses(1).into_iter().zip([100, 200, 400, 800, 1600, 2000, 2000]) {
            assert!((bound / 2..=bound).contains(&pause), "{pause} for {bound}");
        }
        assert_eq!(pauses(1), pauses(1));
        assert_ne!(pauses(1), pauses(2));
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_try_is_made_at_the_deadline() {
        let (mut backoff, deadline) = (Backoff::seeded(1), Instant::now() + Duration::from_secs(10));
        while backoff.pause_until(deadline).await {}
        assert_eq!(Instant::now(), deadline);
    }

    #[tokio::test(start_paused = true)]
    async fn hedges_are_a_share_of_first_tries_and_leave_the_reserve() {
        let (budget, began) = (Budget::default(), Instant::now());
        let hedges = || std::iter::repeat_with(|| budget.allows_hedge()).take_while(|allowed| *allowed).count();
        assert_eq!(hedges(), 100);
        budget.earn(50);
        assert_eq!(hedges(), 10);
        for _ in 0..110 {
            budget.spend().await;
        }
        assert_eq!(began.elapsed(), RESERVE_GROWS_EVERY * 10);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(hedges(), 0);
    }
}
