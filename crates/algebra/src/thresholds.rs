//! The sizes at which the code changes its ways.

use serde::{Deserialize, Serialize};

/// How all thresholds are scaled: the rows from which a join is shuffled, the bytes from which groups are spilled, and
/// so on. Each is a constant beside the code that it governs, and is read through [`Thresholds::shrink`].
///
/// No threshold may change an answer. The fuzzer shrinks them all at once, so that tables of a few rows take the ways
/// that are meant for millions, and those ways are held to PostgreSQL too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Thresholds {
    divisor: u64,
}

impl Thresholds {
    /// Every threshold as it is written.
    pub const FULL: Thresholds = Thresholds { divisor: 1 };

    /// Every threshold this many times smaller.
    pub fn shrunk_by(divisor: u64) -> Thresholds {
        Thresholds { divisor: divisor.max(1) }
    }

    /// The threshold to use in place of this one. It is at least 1.
    pub fn shrink<T: TryFrom<u64> + TryInto<u64> + Copy>(self, threshold: T) -> T {
        let shrunk = threshold.try_into().ok().map(|full: u64| (full / self.divisor).max(1));
        shrunk.and_then(|shrunk| T::try_from(shrunk).ok()).unwrap_or(threshold)
    }
}

impl Default for Thresholds {
    fn default() -> Thresholds {
        Thresholds::FULL
    }
}
