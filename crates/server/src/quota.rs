//! Memory that all of a node's clients share.
//!
//! No client may keep a share while it is waited for and others want one. Most shares are given back before any such wait.
//! The statement that still has one [gives way](Reservation::giving_way).

use std::sync::Arc;
use std::time::Duration;

use exact::{Code, Error, Result};
use scheduler::Canceller;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::limits::{self, QUOTA_TIMEOUT, STATEMENT_BYTES_MAX};

/// How long a client may be waited for before its share can be asked back.
const GRACE: Duration = Duration::from_secs(1);

/// Bytes that statements reserve while they are held in some form, and otherwise wait for.
pub struct Quota {
    bytes: Arc<Semaphore>,
    /// Each statement that waits has a receiver of this.
    waiting: watch::Sender<()>,
    /// What is this small never waits. The limit on connections bounds it instead.
    free_bytes: usize,
}

/// A share of a quota, which is given back when this is dropped.
#[derive(Default)]
pub struct Reservation(Option<Share>);

struct Share {
    _permit: OwnedSemaphorePermit,
    waiting: watch::Sender<()>,
    lookout: Option<AbortOnDropHandle<()>>,
}

impl Quota {
    /// `bytes` in all, not counting statements of up to `free_bytes`.
    pub fn new(bytes: usize, free_bytes: usize) -> Quota {
        Quota { bytes: Arc::new(Semaphore::new(bytes)), waiting: watch::Sender::new(()), free_bytes }
    }

    /// Reserves room for a statement of this size.
    pub async fn reserve(&self, bytes: usize) -> Result<Reservation> {
        if bytes <= self.free_bytes {
            return Ok(Reservation(None));
        }
        if bytes > STATEMENT_BYTES_MAX {
            let error = limits::exceeded(format!("the statement is longer than {} MiB", STATEMENT_BYTES_MAX >> 20));
            return Err(error.with_hint("Send many rows with COPY, or in several statements."));
        }
        let _waiting = (self.bytes.available_permits() < bytes).then(|| self.waiting.subscribe());
        match tokio::time::timeout(QUOTA_TIMEOUT, self.bytes.clone().acquire_many_owned(bytes as u32)).await {
            Ok(permit) => Ok(Reservation(Some(Share {
                _permit: permit.expect("the semaphore is never closed"),
                waiting: self.waiting.clone(),
                lookout: None,
            }))),
            Err(_) => Err(Error::new(Code::OVERLOADED, "this node is busy with other long statements")
                .with_hint("Try again, or send many rows with COPY.")),
        }
    }
}

impl Reservation {
    /// Whether the statement was too small to need any of the quota.
    pub fn is_free(&self) -> bool {
        self.0.is_none()
    }

    /// Ends, with the error for the holder, when some time has passed and another statement waits for room.
    pub fn wanted_back(&self) -> impl Future<Output = Error> + use<> {
        let waiting = self.0.as_ref().map(|share| share.waiting.clone());
        async move {
            let Some(waiting) = waiting else { return std::future::pending().await };
            wanted_back(&waiting).await
        }
    }

    /// The same, but it stops the session's statement if that is held up by its client while another waits for room.
    pub fn giving_way(mut self, canceller: &Canceller) -> Reservation {
        if let Some(Share { waiting, lookout, .. }) = &mut self.0 {
            let (waiting, canceller) = (waiting.clone(), canceller.clone());
            *lookout = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                loop {
                    let error = wanted_back(&waiting).await;
                    if let Some(account) = canceller.target().filter(|account| account.is_held_up_by_client()) {
                        account.stop(error);
                    }
                }
            })));
        }
        self
    }
}

async fn wanted_back(waiting: &watch::Sender<()>) -> Error {
    loop {
        tokio::time::sleep(GRACE).await;
        if waiting.receiver_count() > 0 {
            return Error::new(
                Code::OVERLOADED,
                "this long statement was waiting for its client, and others need its room",
            )
            .with_hint("Send it and read its rows without pauses.");
        }
    }
}
