//! Telling the client how far a rerun has got.
//!
//! Every node reads about the same share of the tables, so the coordinator's own scans stand for all, and no message
//! is needed. What they never open, such as the files of another month, makes the figure too low and never too high.

use std::pin::pin;
use std::time::Duration;

use algebra::{Distribution, Plan};
use dataflow::Inputs;
use scheduler::Account;
use statement::{Call, Notices};

/// How often the progress is looked at. A rerun that ends sooner tells of none.
const INTERVAL: Duration = Duration::from_secs(1);
/// The client is told of progress in steps of at least so many percent.
const STEP_PERCENT: u64 = 5;

/// How much of the tables a plan has read.
pub(super) struct Progress {
    notices: Notices,
    /// This node's share of the rows of all the plan's scans.
    rows: u64,
}

impl Progress {
    /// For a plan that is about to run.
    pub fn of(call: &Call, plan: &Plan, inputs: &Inputs) -> Progress {
        let statistics = dataflow::statistics(inputs);
        let nodes = call.dataflow.cluster.node_count() as u64;
        let mut rows = 0;
        plan.walk(&mut |operator| {
            if let Plan::Scan { source: source @ algebra::Source::Named(_), .. } = operator
                && let Some(table) = statistics.get(source)
            {
                rows += if table.distribution == Distribution::Replicated { table.rows } else { table.rows / nodes };
            }
        });
        Progress { notices: call.notices.clone(), rows }
    }

    /// Waits for the work that runs the plan, with notices that say what it is `doing`.
    pub async fn report<T>(self, doing: &str, work: impl Future<Output = T>) -> T {
        let account = Account::current();
        let rows_before = account.rows_read();
        let mut work = pin!(work);
        let mut told_percent = 0;
        loop {
            if let Ok(outcome) = tokio::time::timeout(INTERVAL, &mut work).await {
                return outcome;
            }
            let percent = (100 * (account.rows_read() - rows_before) / self.rows.max(1)).min(99);
            if percent >= told_percent + STEP_PERCENT {
                told_percent = percent;
                (self.notices)(format!("{percent}%: {doing}"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_second_tells_what_has_been_read_if_that_is_news() {
        let (sender, told) = mpsc::channel();
        let progress = Progress { notices: Arc::new(move |notice| sender.send(notice).unwrap()), rows: 1000 };
        let reading = async {
            for rows in [300, 10, 900] {
                Account::current().count_rows_read(rows);
                tokio::time::sleep(INTERVAL + Duration::from_millis(1)).await;
            }
            Ok::<_, exact::Error>(())
        };
        Account::of(1).govern(progress.report("reading", reading)).await.unwrap();
        assert_eq!(Vec::from_iter(told), ["30%: reading", "99%: reading"]);
    }
}
