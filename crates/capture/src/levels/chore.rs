//! Filling the cache in the background.
//!
//! The work has an account of its own, so the governor counts and stops it like any statement, and no client's timeout or
//! cancel does. It ends when its [`Attempt`] leaves the cache, so it keeps no version of a capture alive.

use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use cluster::StatementId;
use dataflow::{Batches, Key, Node, Priority};
use exact::Result;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use scheduler::Account;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

/// Lets the answer that showed the want reach its client first.
const AFTER_ANSWER: Duration = Duration::from_millis(2);
/// Between the starts of two attempts at one chore.
const REPEAT_AFTER: Duration = Duration::from_secs(5);
/// For one attempt, with the wait for its turn.
const TIMEOUT: Duration = Duration::from_secs(300);

/// Work that fills a node's cache under one key.
pub(crate) struct Chore {
    node: Arc<Node>,
    key: Key,
    work: Box<dyn FnOnce() -> BoxFuture<'static, Result<()>> + Send + Sync>,
    runtime: Handle,
}

/// A chore that a scenario would have gained from. It is begun only once that has its answer, so that one which is refused or stopped
/// costs nothing later.
pub(crate) struct Wanted(Chore);

impl Wanted {
    /// Its scenario has been answered.
    pub fn begin(self) {
        self.0.begin_after(AFTER_ANSWER);
    }

    /// Begins them all with the first of these rows, or at their end if there are none.
    pub fn begin_with(mut all: Vec<Wanted>, mut batches: Batches) -> Batches {
        if all.is_empty() {
            return batches;
        }
        let next = move |context: &mut Context| {
            let next = ready!(batches.poll_next_unpin(context));
            std::mem::take(&mut all).into_iter().filter(|_| !matches!(next, Some(Err(_)))).for_each(Wanted::begin);
            Poll::Ready(next)
        };
        stream::poll_fn(next).boxed()
    }
}

/// The latest attempt at a chore.
pub(crate) struct Attempt {
    began: Instant,
    ended: CancellationToken,
}

impl Attempt {
    pub fn is_under_way(&self) -> bool {
        !self.ended.is_cancelled()
    }

    pub fn may_be_repeated(&self) -> bool {
        self.ended.is_cancelled() && self.began.elapsed() >= REPEAT_AFTER
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.ended.cancel();
    }
}

impl Chore {
    pub fn new<F>(node: &Arc<Node>, key: Key, work: impl FnOnce() -> F + Send + Sync + 'static) -> Chore
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        Chore { node: node.clone(), key, work: Box::new(|| work().boxed()), runtime: Handle::current() }
    }

    pub fn wanted(self) -> Wanted {
        Wanted(self)
    }

    /// Begins an attempt unless one is under way, and gives what tells of its end.
    pub fn begin(self) -> CancellationToken {
        self.begin_after(Duration::ZERO)
    }

    fn begin_after(self, delay: Duration) -> CancellationToken {
        let Chore { node, key, work, runtime } = self;
        if let Some(attempt) = node.cache.get::<Attempt>(&key).filter(|attempt| attempt.is_under_way()) {
            return attempt.ended.clone();
        }
        let ended = CancellationToken::new();
        let attempt = Attempt { began: Instant::now(), ended: ended.clone() };
        node.cache.insert(key, Arc::new(attempt), 0);
        let ends = ended.clone().drop_guard();
        runtime.spawn(ended.clone().run_until_cancelled_owned(async move {
            let _ends = ends;
            tokio::time::sleep(delay).await;
            in_background(work()).await;
        }));
        ended
    }
}

/// Does work that fills the cache, from a task that belongs to no statement.
pub(crate) async fn in_background(work: impl Future<Output = Result<()>> + Send + 'static) {
    // Outside any statement, this is a new one.
    let account = Account::current();
    let id = StatementId(account.id());
    let work = StatementId::attach(Some(id), tracing::error_span!("level", %id), work);
    match tokio::time::timeout(TIMEOUT, account.spawn(Priority::Scan, work)).await {
        Ok(Ok(())) => {}
        Ok(Err(error)) => tracing::info!(code = error.code.as_str(), "the cache could not be filled for now"),
        Err(_) => tracing::info!("filling the cache took too long, and was given up"),
    }
}
