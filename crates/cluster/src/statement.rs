//! The id of the statement on whose behalf work is done. It travels with requests, so one search of the logs finds what
//! every node had to say about a statement.

use std::fmt;

use serde::{Deserialize, Serialize};
use tracing::{Instrument, Span};

tokio::task_local! {
    static CURRENT: Option<StatementId>;
}

/// Names one statement in the logs of all nodes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StatementId(pub u64);

impl StatementId {
    pub(crate) fn current() -> Option<StatementId> {
        CURRENT.try_with(|id| *id).ok().flatten()
    }

    /// The work, done for the statement `id`, and logged in a span that names it.
    pub fn attach<F: Future>(id: Option<StatementId>, span: Span, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(id, work.instrument(span))
    }

    /// The work, still done for the current statement when it is spawned.
    pub fn inherit<F: Future>(work: F) -> impl Future<Output = F::Output> {
        StatementId::attach(StatementId::current(), Span::current(), work)
    }
}

impl fmt::Display for StatementId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
