//! When requests are due.

use std::time::{Duration, Instant, SystemTime};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::Options;

/// Connections beyond one for each analyst and each member of a burst.
const SPARE_CONNECTIONS: usize = 8;

#[derive(Clone, Copy)]
pub enum Pattern {
    /// Each analyst sends at random, once in `mean_gap`, and once in `burst_gap` a burst is sent at the same instant.
    WorkingDay { analysts: usize, mean_gap: Duration, burst: usize, burst_gap: Duration },
    /// Each analyst sends again as soon as it is answered.
    FlatOut { analysts: usize },
}

impl Pattern {
    pub(super) fn connections(self) -> usize {
        match self {
            Pattern::WorkingDay { analysts, burst, .. } => analysts + burst + SPARE_CONNECTIONS,
            Pattern::FlatOut { analysts } => analysts,
        }
    }
}

/// Yields when each request is due (none for "at once"), and the seed that it is drawn from.
pub(super) struct Schedule {
    /// The times still to come, the last first, or none if flat out.
    times: Option<Vec<Instant>>,
    end: Instant,
    rng: StdRng,
}

impl Schedule {
    pub fn new(options: &Options, start: Instant, start_time: SystemTime) -> Schedule {
        let mut rng = StdRng::seed_from_u64(options.seed);
        let length_s = options.duration.as_secs_f64();
        let mut times = None;
        if let Pattern::WorkingDay { analysts, mean_gap, burst, burst_gap } = options.pattern {
            let mut offsets_s = Vec::new();
            for _ in 0..analysts {
                let mut gap_s = || -(1.0 - rng.random::<f64>()).ln() * mean_gap.as_secs_f64();
                let sends = std::iter::successors(Some(gap_s()), |last| Some(last + gap_s()));
                offsets_s.extend(sends.take_while(|offset| *offset < length_s));
            }
            // Bursts follow the wall clock, so that those of several senders fall together.
            let (gap_s, now) =
                (burst_gap.as_secs_f64(), start_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default());
            let bursts = std::iter::successors(Some(gap_s - now.as_secs_f64() % gap_s), |last| Some(last + gap_s));
            offsets_s
                .extend(bursts.take_while(|offset| *offset < length_s).flat_map(|at| std::iter::repeat_n(at, burst)));
            offsets_s.sort_by(|a, b| b.total_cmp(a));
            times = Some(offsets_s.into_iter().map(|offset| start + Duration::from_secs_f64(offset)).collect());
        }
        Schedule { times, end: start + options.duration, rng }
    }
}

impl Iterator for Schedule {
    type Item = (Option<Instant>, u64);

    fn next(&mut self) -> Option<Self::Item> {
        let due = match &mut self.times {
            Some(times) => Some(times.pop()?),
            None if Instant::now() < self.end => None,
            None => return None,
        };
        Some((due, self.rng.random()))
    }
}
