//! All that the idea needs from the machines in order to capture.

use algebra::{Plan, Statistics};
use exact::Result;

use crate::clustering::Clustering;

/// Runs term queries and keeps their rows.
pub trait TermSink: Send {
    /// Stores the rows as `Source::Terms(query.id)`, in place of any that were there, and describes them.
    fn store(&mut self, query: TermQuery) -> impl Future<Output = Result<Statistics>> + Send;

    /// Whether nobody waits for it, so that it may be given queries on the chance that they gain something.
    fn has_time(&self) -> bool {
        false
    }

    /// The same for queries that do not read each other's rows, and may run side by side.
    fn store_all(&mut self, queries: Vec<TermQuery>) -> impl Future<Output = Vec<Result<Statistics>>> + Send {
        async {
            let mut outcomes = vec![];
            for query in queries {
                outcomes.push(self.store(query).await);
            }
            outcomes
        }
    }
}

/// A query whose rows are to be a table of terms.
#[derive(Clone, Debug)]
pub struct TermQuery {
    /// The number by which later plans read its rows.
    pub id: u32,
    /// Reads tables, and terms that have been stored.
    pub plan: Plan,
    /// How its rows had best be laid out.
    pub clustering: Clustering,
    /// An estimate of its rows.
    pub expected_terms: u64,
    /// Whether its rows are likely to be so few that one node should be able to read them all.
    pub replicated: bool,
    /// With more rows than this it is not wanted, and storing it ends in `Code::DECLINED`.
    pub terms_max: u64,
}

/// The sizes on which the choice of levels and routes depends. No answer does.
#[derive(Clone, Copy, Debug)]
pub struct CostContext {
    /// Levels with fewer terms are simply read.
    pub long_scan_terms: u64,
    /// The most terms that are worth replicating, so that one node can read them all.
    pub merge_limit_terms: u64,
    /// How many shards a table has that is not replicated. Like terms in different shards stay apart.
    pub partitions: u64,
    /// Scales the constants that stand beside the code.
    pub thresholds: algebra::Thresholds,
}
