//! One statement's surroundings, and what can stop it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cluster::{Change, Snapshot, Staged, Write};
use dataflow::Dataflow;
use exact::{Code, Error, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use language::{Argument, Binder, Coordinate};
use tables::{Entry, Kind, Note, encode, from_cluster, to_cluster};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::rows::Notices;
use crate::scope::Scope;
use crate::settings::Settings;
use crate::user::User;

#[derive(Clone)]
pub struct Call {
    pub dataflow: Dataflow,
    pub user: Arc<User>,
    pub settings: Arc<Settings>,
    pub arguments: Arc<[Argument]>,
    /// Where a sweep or a search has got to.
    pub point: Arc<[Coordinate]>,
    pub notices: Notices,
    pub interrupt: Interrupt,
}

impl Call {
    pub fn binder<'a>(&'a self, scope: &'a Scope) -> Binder<'a> {
        let mut binder = Binder::new(scope, &self.arguments);
        binder.move_to(self.point.to_vec());
        binder
    }

    pub fn notice(&self, message: impl Into<String>) {
        (self.notices)(message.into());
    }

    /// Registers a write. It fails if it is dropped.
    pub async fn begin(&self, kind: Kind, name: &str) -> Result<Write> {
        let note = encode(&Note { kind, owner: self.user.name.clone() });
        self.dataflow.cluster.begin(name, note).await.map_err(from_cluster)
    }

    /// `decide` sees what the name stands for now, and is called again if another write comes between.
    pub async fn commit(
        &self,
        write: Write,
        staged: Vec<Staged>,
        decide: impl Fn(Option<Arc<Entry>>) -> Result<Change> + Send + Sync,
    ) -> Result<()> {
        self.interrupt.pass_point_of_no_return()?;
        let decide = |current: Option<&Snapshot>| current.map(Entry::of).transpose().and_then(&decide);
        write.commit(staged, |current| decide(current).map_err(to_cluster)).await.map_err(from_cluster)
    }
}

/// Stops the statement that a session is running, if there is one and it has not begun to commit.
#[derive(Clone, Default)]
pub struct Canceller(watch::Sender<()>);

impl Canceller {
    pub fn cancel(&self) {
        self.0.send_replace(());
    }
}

/// An error from a write means that it takes no effect. So once a commit has begun, nothing interrupts it.
#[derive(Clone)]
pub struct Interrupt {
    cancels: watch::Receiver<()>,
    deadline: Option<Instant>,
    committing: Arc<AtomicBool>,
}

impl Interrupt {
    pub fn new(canceller: &Canceller, timeout: Option<Duration>) -> Interrupt {
        let deadline = timeout.map(|timeout| Instant::now() + timeout);
        Interrupt { cancels: canceller.0.subscribe(), deadline, committing: Arc::default() }
    }

    /// To be called from within the future that is guarded.
    pub fn pass_point_of_no_return(&self) -> Result<()> {
        if !self.committing.load(Ordering::Relaxed) {
            self.check()?;
            self.committing.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    fn check(&self) -> Result<()> {
        let reason = match self.deadline {
            _ if self.cancels.has_changed().unwrap_or(true) => "user request",
            Some(deadline) if Instant::now() >= deadline => "statement timeout",
            _ => return Ok(()),
        };
        Err(Error::new(Code::CANCELED, format!("canceling statement due to {reason}")))
    }

    async fn raised(&self) -> Error {
        let mut cancels = self.cancels.clone();
        match self.deadline {
            Some(deadline) => _ = tokio::time::timeout_at(deadline, cancels.changed()).await,
            None => _ = cancels.changed().await,
        }
        match self.check() {
            Err(error) if !self.committing.load(Ordering::Relaxed) => error,
            _ => std::future::pending().await,
        }
    }

    pub async fn guard<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.check()?;
        tokio::select! {
            biased;
            done = work => done,
            error = self.raised() => Err(error),
        }
    }

    pub fn guard_stream<T: Send + 'static>(
        self,
        items: BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let next = |(interrupt, mut items): (Interrupt, BoxStream<'static, Result<T>>)| async {
            Ok(interrupt.guard(items.try_next()).await?.map(|item| (item, (interrupt, items))))
        };
        futures::stream::try_unfold((self, items), next).boxed()
    }
}
