//! Statements that ask one scenario at the same time, as a dashboard's do.
//!
//! Their `SELECT`s differ, but a circuit's rows do not depend on those. So one of them computes, and the others take its rows. A *company*
//! ends with the last of its statements, so no answer is kept for a later one.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use algebra::Edits;
use circuit::Report;
use exact::Result;
use parking_lot::Mutex;
use term_executor::Batch;

use crate::budget::{Budget, Held};
use crate::cache::Key;

/// One node's, each with the key of its stage.
#[derive(Default)]
pub(crate) struct Companies(Mutex<Vec<(Key, Weak<Company>)>>);

pub(super) struct Company {
    edits: Arc<Edits>,
    /// By the keys of their circuits.
    runs: Mutex<HashMap<Key, Arc<Run>>>,
}

/// Whoever computes its rows holds the lock.
type Run = tokio::sync::Mutex<Option<(Batch, Report, Held)>>;

pub(super) enum Shared {
    Own(Batch, Report),
    Taken(Batch, Report),
}

impl Companies {
    /// For a stage that reads only stored terms.
    pub(super) fn join(&self, stage: Key, edits: &Arc<Edits>) -> Arc<Company> {
        let mut all = self.0.lock();
        all.retain(|(_, company)| company.strong_count() > 0);
        let others = all.iter().filter(|(own, _)| *own == stage).filter_map(|(_, company)| company.upgrade());
        if let Some(company) = Vec::from_iter(others).into_iter().find(|company| company.edits == *edits) {
            return company;
        }
        let company = Arc::new(Company { edits: edits.clone(), runs: Mutex::default() });
        all.push((stage, Arc::downgrade(&company)));
        company
    }
}

impl Company {
    /// A circuit's rows. One who holds a permit may not wait, since the one who computes could be waiting for that.
    pub async fn rows(
        self: &Arc<Self>,
        circuit: Key,
        may_wait: bool,
        budget: &Arc<Budget>,
        computing: impl Future<Output = Result<(Batch, Report)>>,
    ) -> Result<Shared> {
        let run = self.runs.lock().entry(circuit).or_default().clone();
        let mut known = if may_wait { Some(run.lock().await) } else { run.try_lock().ok() };
        if let Some(Some((batch, report, _))) = known.as_deref() {
            return Ok(Shared::Taken(batch.clone(), report.clone()));
        }
        let (batch, report) = computing.await?;
        if let Some(known) = known.as_mut().filter(|_| Arc::strong_count(self) > 1) {
            let mut held = budget.hold();
            **known = held.count(batch.size_bytes()).is_ok().then(|| (batch.clone(), report.clone(), held));
        }
        Ok(Shared::Own(batch, report))
    }
}
