//! What may refresh a capture. That is two facts, which change apart: its schedule, and whether it is a clone.

use exact::Interval;
use serde::{Deserialize, Serialize};

/// What refreshes a capture.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub enum Upkeep {
    /// `REFRESH CAPTURE` and `PURGE`.
    #[default]
    ByHand,
    /// Only `REFRESH CAPTURE`, since it was cloned to keep its figures.
    Clone,
    /// The cluster too, once its tables have changed and it is as old as the period.
    Every {
        period: Interval,
        /// Why the cluster last failed to, unless that could mend by itself. It quotes no row.
        error: Option<String>,
        #[serde(default)]
        is_clone: bool,
    },
}

impl Upkeep {
    /// Whether the capture was cloned and has not been refreshed since, so that no `PURGE` may change it.
    pub fn is_clone(&self) -> bool {
        matches!(self, Upkeep::Clone | Upkeep::Every { is_clone: true, .. })
    }

    /// Absent if it has no schedule.
    pub fn period(&self) -> Option<Interval> {
        if let Upkeep::Every { period, .. } = self { Some(*period) } else { None }
    }

    /// With another schedule, or with none.
    pub fn scheduled(&self, period: Option<Interval>) -> Upkeep {
        match period {
            Some(period) => Upkeep::Every { period, error: None, is_clone: self.is_clone() },
            None if self.is_clone() => Upkeep::Clone,
            None => Upkeep::ByHand,
        }
    }

    /// Once the capture has been made from the tables of today.
    pub fn after_making(&self) -> Upkeep {
        Upkeep::ByHand.scheduled(self.period())
    }
}
