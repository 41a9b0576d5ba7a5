//! How many jobs of each priority a node runs at once.
//!
//! The [`scheduler`] shares out the cores. What is bounded here is memory: a job is at most a node's share of one stage,
//! and needs a permit from the pool of its priority.
//!
//! Scans get theirs in the order in which the gate has made them due, and small writes pass captures (see `scheduler::line`).

use std::time::{Duration, Instant};

use cluster::{Class, StatementId, Turn};
use exact::Result;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use scheduler::{Account, Place, Rank};
pub use scheduler::{Permit, Priority, Queue, Spawned};
use tables::from_cluster;
use tokio::sync::mpsc;

use crate::node::Dataflow;
use crate::step::Step;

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
    interactive: PriorityPool,
    scans: PriorityPool,
    bulk: PriorityPool,
}

impl PriorityPools {
    /// The long scans that run at once share `scans_bytes`. The other pools' jobs are sized to match.
    pub(crate) fn new(cores: usize, scans_bytes: usize) -> PriorityPools {
        let job_bytes = (scans_bytes / (cores + 1)).min(JOB_BYTES_MAX);
        // Each quantum is well above what a job of that priority usually takes.
        let [short, long, longest] = [10, 500, 2000].map(Duration::from_millis);
        PriorityPools {
            // Far more jobs than cores, so that those that were wrongly thought cheap do not hold up the others.
            interactive: PriorityPool::new(Priority::Interactive, cores + 15, job_bytes / 4, short, |_| {
                Rank::default()
            }),
            scans: PriorityPool::new(Priority::Scan, cores + 1, job_bytes, long, Account::rank_among_scans),
            bulk: PriorityPool::new(Priority::Bulk, cores, job_bytes, longest, Account::rank_in_bulk),
        }
    }

    /// The pool for jobs of this priority.
    pub fn of(&self, priority: Priority) -> &PriorityPool {
        match priority {
            Priority::Interactive => &self.interactive,
            Priority::Scan => &self.scans,
            Priority::Upkeep | Priority::Bulk => &self.bulk,
        }
    }
}

/// The permits of one priority.
pub struct PriorityPool {
    priority: Priority,
    jobs: Queue,
    /// Jobs that wait for other jobs. In the same queue they could take every permit, and wait for ever.
    waiters: Queue,
    streams: Queue,
    /// What the term executor may hold in one job.
    pub job_bytes: usize,
}

impl PriorityPool {
    fn new(
        priority: Priority,
        max_jobs: usize,
        job_bytes: usize,
        quantum: Duration,
        rank: fn(&Account) -> Rank,
    ) -> PriorityPool {
        let queue = |max_running| Queue::new("statements", max_running, MAX_WAITING_JOBS, quantum);
        let streams = queue(MAX_STREAMS.max(max_jobs));
        let jobs = Queue::ranking("statements", max_jobs, MAX_WAITING_JOBS, quantum, rank);
        PriorityPool { priority, jobs, waiters: queue(MAX_WAITERS), streams, job_bytes }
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
}

impl Step {
    /// Runs a stage on this node alone. A scan waits in the same line as other nodes' requests, and may be refused like those.
    pub(crate) async fn in_line<T>(&self, stage: impl Future<Output = Result<T>> + Send) -> Result<T> {
        if self.priority != Priority::Scan {
            return stage.await;
        }
        let stage = stage.boxed();
        self.dataflow.cluster.book_here(self.guess, |turn| in_turn(turn, stage)).await.map_err(from_cluster)?
    }
}

/// The current statement's work, done in this turn, and what it has cost.
pub(crate) fn in_turn<F: Future>(turn: Option<&Turn>, work: F) -> impl Future<Output = (F::Output, Duration)> + use<F> {
    let account = Account::current();
    if let Some(&Turn { price, class, due_in, .. }) = turn {
        let (is_light, is_long) = (class == Class::Light, class == Class::Long);
        account.line_up(Place { due: Instant::now() + due_in, price, is_light, is_long });
    }
    work.map(move |outcome| (outcome, account.take_cost()))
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
        let permit = |is_light| {
            let account = Account::current();
            account.line_up(Place { due: Instant::now(), price: Duration::ZERO, is_light, is_long: false });
            account.govern(pools.of(Priority::Scan).permit(false)).now_or_never()
        };
        let _ahead = (permit(false).unwrap(), permit(false).unwrap());
        assert!(permit(false).is_none());
        assert!(permit(true).is_some());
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
