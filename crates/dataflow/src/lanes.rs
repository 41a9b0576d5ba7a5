//! Who gets the processor.
//!
//! A node may have one core, and on it a 2 ms scenario must not wait for a 2 s scan, nor either for a capture. Slicing
//! the long jobs finely enough by hand is hopeless, since most of their time is spent inside DataFusion. So the kernel
//! does it: each lane has threads of its own at a lower priority than the lane before, and the threads that run the
//! network do no computing at all.
//!
//! Each lane runs a bounded number of jobs, which bounds their memory, and keeps a bounded number waiting in order of
//! arrival. A job is at most a node's share of one stage, so long statements take turns.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use cluster::{BACKGROUND_NICENESS, lower_priority};
use exact::{Code, Error, Result};
use futures::StreamExt;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

/// Plans are walked recursively.
const STACK_BYTES: usize = 16 << 20;
/// A new thread has a cold stack and heap, and scenarios may come minutes apart.
const KEEP_THREADS_FOR: Duration = Duration::from_secs(24 * 3600);
/// How far a stream runs ahead of its reader, in items.
const READ_AHEAD: usize = 2;
/// In each lane. A statement has a job for each of the node's shards.
const MAX_WAITING_JOBS: usize = 4096;
const MAX_WAITERS: usize = 3;
/// Streams that a client has yet to read to the end. Each holds batches in every operator of its plan.
const MAX_STREAMS: usize = 16;
/// The wait for a stream has a limit, since the clients that hold them all may never read on.
const MAX_STREAM_WAIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// Whatever reads little: everyday scenarios, and queries and inserts on small tables.
    Interactive,
    /// Scenarios that read many terms.
    Scan,
    /// Loads, captures and queries on large tables.
    Bulk,
}

pub struct Lanes([Lane; 3]);

impl Lanes {
    pub fn new(cores: usize) -> Result<Lanes> {
        Ok(Lanes([
            // More jobs than cores, so that one that was wrongly thought cheap does not hold up the others.
            Lane::new("interactive", 0, cores, cores + 3, 64 << 20)?,
            Lane::new("scan", 3, cores, cores + 1, 256 << 20)?,
            Lane::new("bulk", BACKGROUND_NICENESS, cores, cores, 256 << 20)?,
        ]))
    }

    pub fn of(&self, priority: Priority) -> &Lane {
        &self.0[priority as usize]
    }
}

/// Lets some in, keeps some waiting, and turns the rest away.
pub struct Queue {
    what: &'static str,
    running: Arc<Semaphore>,
    waiting: Semaphore,
}

/// The right to run. Dropping the last clone lets the next in.
pub type Turn = Arc<OwnedSemaphorePermit>;

impl Queue {
    pub fn new(what: &'static str, max_running: usize, max_waiting: usize) -> Queue {
        Queue { what, running: Arc::new(Semaphore::new(max_running)), waiting: Semaphore::new(max_waiting) }
    }

    pub async fn turn(&self) -> Result<Turn> {
        if let Ok(turn) = self.running.clone().try_acquire_owned() {
            return Ok(Arc::new(turn));
        }
        let _place = self.waiting.try_acquire().map_err(|_| {
            Error::new(Code::OVERLOADED, format!("too many {} are waiting on this node", self.what))
                .with_hint("Nothing was changed. Try again shortly.")
        })?;
        self.running.clone().acquire_owned().await.map(Arc::new).map_err(Error::internal)
    }
}

pub struct Lane {
    /// Absent only while the lane is dropped.
    runtime: Option<Runtime>,
    jobs: Queue,
    /// Jobs that wait for other jobs. In the same queue they could take every turn, and wait for ever.
    waiters: Queue,
    streams: Queue,
    /// What the term executor may hold in one job.
    pub job_bytes: usize,
}

impl Lane {
    fn new(name: &str, niceness: i32, cores: usize, max_jobs: usize, job_bytes: usize) -> Result<Lane> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(max_jobs.max(cores))
            .thread_name(name)
            .thread_keep_alive(KEEP_THREADS_FOR)
            .thread_stack_size(STACK_BYTES)
            .on_thread_start(move || lower_priority(niceness))
            .enable_all()
            .build()
            .map_err(Error::internal)?;
        let queue = |max_running| Queue::new("statements", max_running, MAX_WAITING_JOBS);
        Ok(Lane {
            runtime: Some(runtime),
            jobs: queue(max_jobs),
            waiters: queue(MAX_WAITERS),
            streams: queue(MAX_STREAMS.max(max_jobs)),
            job_bytes,
        })
    }

    fn handle(&self) -> &Handle {
        self.runtime.as_ref().expect("the lane is alive").handle()
    }

    pub async fn turn(&self, waits_for_others: bool) -> Result<Turn> {
        if waits_for_others { self.waiters.turn().await } else { self.jobs.turn().await }
    }

    /// The right to have a stream open to a client.
    pub async fn stream_turn(&self) -> Result<Turn> {
        tokio::time::timeout(MAX_STREAM_WAIT, self.streams.turn()).await.map_err(|_| {
            Error::new(Code::OVERLOADED, "too many results on this node are waiting for their clients to read them")
                .with_hint("Close the cursors that are not needed, or try another node.")
        })?
    }

    /// Runs a computation that cannot be dropped midway. If the caller stops waiting, the flag that `work` is given is
    /// raised, and the turn ends when `work` has seen it.
    pub async fn compute<T: Send + 'static>(
        &self,
        turn: Turn,
        work: impl FnOnce(&AtomicBool) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let abandoned = RaiseOnDrop(Arc::default());
        let flag = abandoned.0.clone();
        let job = self.handle().spawn_blocking(move || {
            let _turn = turn;
            work(&flag)
        });
        job.await.map_err(crashed)?
    }

    /// Starts a future on this lane's threads. The caller has a turn, or bounds the work in some other way.
    pub fn spawn<T: Send + 'static>(&self, work: impl Future<Output = Result<T>> + Send + 'static) -> Spawned<T> {
        spawn_on(self.handle(), work)
    }

    /// Drives a stream on this lane's threads. The turn ends with the first item, since from then on a client sets the
    /// pace, and one that reads slowly must hold up nobody.
    pub fn stream<T: Send + 'static>(
        &self,
        turn: Turn,
        mut items: BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let mut turn = Some(turn);
        let (sender, receiver) = mpsc::channel(READ_AHEAD);
        let job = self.spawn(async move {
            while let Some(item) = items.next().await {
                turn.take();
                let last = item.is_err();
                if sender.send(item).await.is_err() || last {
                    break;
                }
            }
            Ok(())
        });
        // A closed channel is the end only if the job says so: a panic closes it too.
        let items = futures::stream::try_unfold((receiver, job), |(mut receiver, job)| async {
            match receiver.recv().await {
                Some(item) => Ok(Some((item?, (receiver, job)))),
                None => job.await.map(|()| None),
            }
        });
        items.boxed()
    }
}

/// A running task. Dropping it cancels the task, and a panic in the task is an error here.
pub struct Spawned<T> {
    task: AbortOnDropHandle<Result<T>>,
    _abandoned: RaiseOnDrop,
}

pub fn spawn_on<T: Send + 'static>(
    runtime: &Handle,
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Spawned<T> {
    let abandoned = RaiseOnDrop(Arc::default());
    let work = cluster::StatementId::inherit(work);
    let task = AbortOnDropHandle::new(runtime.spawn(table_executor::until_abandoned(abandoned.0.clone(), work)));
    Spawned { task, _abandoned: abandoned }
}

impl<T> Future for Spawned<T> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<T>> {
        Pin::new(&mut self.task).poll(context).map(|joined| joined.map_err(crashed)?)
    }
}

impl Drop for Lane {
    /// A runtime's own `drop` blocks, which is not allowed where the last handle to an dataflow may be let go.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

struct RaiseOnDrop(Arc<AtomicBool>);

impl Drop for RaiseOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

fn crashed(cause: JoinError) -> Error {
    Error::internal(format!("a worker stopped: {cause}"))
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, TryStreamExt};

    use super::*;

    #[tokio::test]
    async fn a_full_queue_refuses_with_class_53() {
        let queue = Queue::new("tests", 1, 1);
        let running = queue.turn().await.unwrap();
        let mut waiting = Box::pin(queue.turn());
        assert!((&mut waiting).now_or_never().is_none());
        assert_eq!(queue.turn().await.unwrap_err().code, Code::OVERLOADED);
        drop(running);
        assert!(waiting.await.is_ok());
    }

    #[tokio::test]
    async fn a_short_job_passes_an_endless_one_which_stops_when_abandoned() {
        let lanes = Lanes::new(1).unwrap();
        let (interactive, bulk) = (lanes.of(Priority::Interactive), lanes.of(Priority::Bulk));
        let mut endless = Box::pin(bulk.compute(bulk.turn(false).await.unwrap(), |abandoned| {
            while !abandoned.load(Ordering::Relaxed) {
                std::hint::spin_loop();
            }
            Ok(())
        }));
        assert!((&mut endless).now_or_never().is_none());
        assert_eq!(interactive.compute(interactive.turn(false).await.unwrap(), |_| Ok(7)).await, Ok(7));
        drop(endless);
        assert_eq!(bulk.compute(bulk.turn(false).await.unwrap(), |_| Ok(8)).await, Ok(8));
    }

    #[tokio::test]
    async fn a_panic_is_not_the_end_of_a_stream() {
        let lanes = Lanes::new(1).unwrap();
        let items = futures::stream::iter([1, 0]).map(|divisor| Ok(1 / divisor)).boxed();
        let bulk = lanes.of(Priority::Bulk);
        let read: Result<Vec<i32>> = bulk.stream(bulk.turn(false).await.unwrap(), items).try_collect().await;
        assert_eq!(read.unwrap_err().code, Code::INTERNAL);
    }
}
