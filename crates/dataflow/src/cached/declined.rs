//! Tables that have proved too large, remembered over refreshes.
//!
//! It takes a pass over the terms to find that out, and an incremental refresh hardly changes it. The cache goes with its version, so a capture that
//! is refreshed every few seconds would have that pass each time. Only digests and numbers are kept here.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use exact::{Code, Error, Result};
use parking_lot::Mutex;

use crate::cache::digest_of;
use crate::input::Input;
use crate::step::Step;

const REMEMBERED_FOR: Duration = Duration::from_secs(600);
const REMEMBERED_MAX: usize = 4096;
/// A table is tried again if it may have more rows by one in so many.
const MORE_ROWS_ONE_IN: u64 = 8;

/// Stands for a table in all versions of its capture.
#[derive(Clone, Copy)]
pub(super) struct Lineage {
    pub digest: [u8; 32],
    is_incremental: bool,
}

/// Those that one node owns: when each was tried, and how many rows it was allowed.
#[derive(Default)]
pub(crate) struct Declined(Mutex<HashMap<[u8; 32], (Instant, u64)>>);

impl Lineage {
    /// None if the step reads a cached table.
    pub fn of(kind: &str, step: &Step) -> Option<Lineage> {
        let (mut places, mut is_incremental) = (vec![], true);
        for input in step.inputs.values() {
            let Input::Committed(found, place) = input else { return None };
            places.push((found.entry.id, *place));
            is_incremental &= found.entry.origin().is_some_and(|origin| origin.is_incremental());
        }
        Some(Lineage { digest: digest_of(&(kind, &step.plan, places, step.dataflow.thresholds)), is_incremental })
    }
}

impl Declined {
    /// Fails if an earlier version's table had too many rows.
    pub(super) fn check(&self, lineage: Lineage, rows_max: u64) -> Result<()> {
        let mut all = self.0.lock();
        match all.get(&lineage.digest) {
            Some(_) if !lineage.is_incremental => _ = all.remove(&lineage.digest),
            Some((at, allowed))
                if at.elapsed() < REMEMBERED_FOR && rows_max <= allowed.saturating_add(allowed / MORE_ROWS_ONE_IN) =>
            {
                return Err(Error::new(Code::DECLINED, "it was too large before the refresh"));
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn note(&self, lineage: Lineage, rows_max: u64) {
        let mut all = self.0.lock();
        all.retain(|_, (at, _)| at.elapsed() < REMEMBERED_FOR);
        if all.len() < REMEMBERED_MAX {
            all.insert(lineage.digest, (Instant::now(), rows_max));
        }
    }
}
