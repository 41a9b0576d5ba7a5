//! How many jobs of each priority a node runs at once.
//!
//! The [`scheduler`] shares out the cores. What is bounded here is memory: a job is at most a node's share of one stage,
//! and needs a permit from the pool of its priority.
//!
//! Short scans have permits and a line of their own, so they neither wait behind long ones nor are refused for their sake. Nor does a small
//! write wait behind a capture (see [`scheduler::HEAD_START`]).

use std::time::Duration;

use cluster::{Lane, StatementId};
use exact::Result;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use scheduler::Account;
pub use scheduler::{Permit, Priority, Queue, Spawned};
use tables::from_cluster;
use tokio::sync::mpsc;

use crate::node::Dataflow;

/// How far a stream runs ahead of its reader, in items.
const READ_AHEAD: usize = 2;
/// In each pool. A statement has a job for each of the node's shards.
const MAX_WAITING_JOBS: usize = 4096;
const MAX_WAITERS: usize = 3;
const JOB_BYTES_MAX: usize = 256 << 20;
/// Statements with streams that a client is reading. Each holds batches in every operator of its plan.
const MAX_STREAMS: usize = 16;

/// A node's pool for each priority.
pub struct PriorityPools {
    by_priority: [PriorityPool; 3],
    pub(crate) short_scans: PriorityPool,
    /// For bulk work that only fills the cache. Many may be wanted at once, and no write is to wait behind them.
    pub(crate) chores: PriorityPool,
}

impl PriorityPools {
    /// The long scans that run at once share `scans_bytes`. The other pools' jobs are sized to match.
    pub(crate) fn new(cores: usize, scans_bytes: usize) -> PriorityPools {
        let job_bytes = (scans_bytes / (cores + 1)).min(JOB_BYTES_MAX);
        // Each quantum is well above what a job of that priority usually takes.
        let bulk = PriorityPool::new(Priority::Bulk, 3, cores, job_bytes, Duration::from_secs(2));
        bulk.jobs.let_newcomers_pass();
        let scan = PriorityPool::new(Priority::Scan, 2, cores + 1, job_bytes, Duration::from_millis(500));
        let short = PriorityPool::new(Priority::Scan, 1, cores + 1, job_bytes, Duration::from_millis(50));
        PriorityPools {
            short_scans: short,
            chores: PriorityPool::new(Priority::Bulk, 3, cores, job_bytes, Duration::from_secs(10)),
            by_priority: [
                // Far more jobs than cores, so that those that were wrongly thought cheap do not hold up the others.
                PriorityPool::new(Priority::Interactive, 0, cores + 15, job_bytes / 4, Duration::from_millis(10)),
                scan,
                bulk,
            ],
        }
    }

    /// The pool for jobs of this priority.
    pub fn of(&self, priority: Priority) -> &PriorityPool {
        &self.by_priority[priority as usize]
    }
}

/// The permits of one priority.
pub struct PriorityPool {
    priority: Priority,
    /// At the door.
    pub(crate) lane: Lane,
    jobs: Queue,
    /// Jobs that wait for other jobs. In the same queue they could take every permit, and wait for ever.
    waiters: Queue,
    streams: Queue,
    /// What the term executor may hold in one job.
    pub job_bytes: usize,
}

impl PriorityPool {
    fn new(priority: Priority, lane: Lane, max_jobs: usize, job_bytes: usize, quantum: Duration) -> PriorityPool {
        let queue = |max_running| Queue::new("statements", max_running, MAX_WAITING_JOBS, quantum);
        let streams = queue(MAX_STREAMS.max(max_jobs));
        PriorityPool { priority, lane, jobs: queue(max_jobs), waiters: queue(MAX_WAITERS), streams, job_bytes }
    }

    /// The right to run a job.
    pub async fn permit(&self, waits_for_others: bool) -> Result<Permit> {
        if waits_for_others { &self.waiters } else { &self.jobs }.permit().await
    }

    /// The right to have streams open to a client. A statement needs only one, since it may leave some streams unread until
    /// it has opened another.
    pub async fn stream_permit(&self) -> Result<Permit> {
        self.streams.statement_permit().await
    }

    /// Runs a computation. If the caller stops waiting, the permit ends when the computation has reached a checkpoint.
    pub fn compute<T: Send + 'static>(
        &self,
        permit: Permit,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Spawned<T> {
        self.spawn(async move {
            let _permit = permit;
            work()
        })
    }

    /// Starts a job at this priority. The caller has a permit, or bounds the work in some other way.
    pub fn spawn<T: Send + 'static>(&self, work: impl Future<Output = Result<T>> + Send + 'static) -> Spawned<T> {
        scheduler::spawn(self.priority, StatementId::inherit(work))
    }

    /// Drives a stream at this priority. The permit ends with the first item, since from then on a client sets the
    /// speed, and one that reads slowly must hold up nobody.
    pub fn stream<T: Send + 'static>(
        &self,
        permit: Permit,
        mut items: BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let mut permit = Some(permit);
        let (sender, receiver) = mpsc::channel(READ_AHEAD);
        let job = self.spawn(async move {
            while let Some(item) = items.next().await {
                permit.take();
                let last = item.is_err();
                if sender.send(item).await.is_err() || last {
                    break;
                }
            }
            Ok(())
        });
        // A closed channel is the end only if the job says so: being stopped closes it too, and so does a panic.
        let items = futures::stream::try_unfold((receiver, job), |(mut receiver, job)| async {
            match receiver.recv().await {
                Some(item) => Ok(Some((item?, (receiver, job)))),
                None => job.await.map(|()| None),
            }
        });
        items.boxed()
    }
}

impl Dataflow {
    /// For work that goes on in the background, and so is no part of its statement's load.
    pub fn detached(&self) -> Dataflow {
        Dataflow { cluster: self.cluster.without_ticket(), is_part_of_attempt: false, ..self.clone() }
    }

    /// Runs a stage on this node alone. A scan waits in the same line as other nodes' requests, and may be refused like those.
    pub(crate) async fn past_door<T>(
        &self,
        pool: &PriorityPool,
        stage: impl Future<Output = Result<T>> + Send,
    ) -> Result<T> {
        if pool.priority != Priority::Scan {
            return stage.await;
        }
        self.cluster.admit(pool.lane).map_err(from_cluster)?;
        self.cluster.in_lane(pool.lane, stage.boxed()).await
    }
}

/// Starts a job that mostly waits for other nodes. It is not demoted with its statement, so that it keeps its timers.
pub(crate) fn coordinate<T: Send + 'static>(work: impl Future<Output = Result<T>> + Send + 'static) -> Spawned<T> {
    Account::current().spawn(Priority::Interactive, StatementId::inherit(work))
}

#[cfg(test)]
mod tests {
    use exact::Code;
    use futures::TryStreamExt;

    use super::*;

    #[tokio::test]
    async fn a_short_job_passes_an_endless_one_which_stops_when_abandoned() {
        let pools = PriorityPools::new(1, 1 << 30);
        let interactive = pools.of(Priority::Interactive);
        let bulk = pools.of(Priority::Bulk);
        let endless = bulk.compute::<()>(bulk.permit(false).await.unwrap(), || {
            loop {
                governor::checkpoint()
            }
        });
        assert_eq!(interactive.compute(interactive.permit(false).await.unwrap(), || Ok(7)).await, Ok(7));
        drop(endless);
        assert_eq!(bulk.compute(bulk.permit(false).await.unwrap(), || Ok(8)).await, Ok(8));
    }

    #[tokio::test]
    async fn a_short_scan_waits_for_no_long_one() {
        let pools = PriorityPools::new(1, 1 << 30);
        let long = pools.of(Priority::Scan);
        let _ahead = (long.permit(false).await, long.permit(false).await);
        assert!(long.permit(false).now_or_never().is_none());
        assert!(pools.short_scans.permit(false).now_or_never().is_some());
    }

    #[tokio::test]
    async fn a_panic_is_not_the_end_of_a_stream() {
        let pools = PriorityPools::new(1, 1 << 30);
        let items = futures::stream::iter([1, 0]).map(|divisor| Ok(1 / divisor)).boxed();
        let bulk = pools.of(Priority::Bulk);
        let read: Result<Vec<i32>> = bulk.stream(bulk.permit(false).await.unwrap(), items).try_collect().await;
        assert_eq!(read.unwrap_err().code, Code::INTERNAL);
    }
}
