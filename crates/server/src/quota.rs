//! Memory that all of a node's clients share.

use std::sync::Arc;

use exact::{Code, Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::limits::{self, QUOTA_TIMEOUT, STATEMENT_BYTES_MAX};

/// Bytes that statements reserve while they are held in some form, and otherwise wait for.
pub struct Quota {
    bytes: Arc<Semaphore>,
    /// What is this small never waits. The limit on connections bounds it instead.
    free_bytes: usize,
}

/// A share of a quota, which is given back when this is dropped.
#[derive(Default)]
pub struct Reservation(Option<OwnedSemaphorePermit>);

impl Quota {
    /// `bytes` in all, not counting statements of up to `free_bytes`.
    pub fn new(bytes: usize, free_bytes: usize) -> Quota {
        Quota { bytes: Arc::new(Semaphore::new(bytes)), free_bytes }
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
        match tokio::time::timeout(QUOTA_TIMEOUT, self.bytes.clone().acquire_many_owned(bytes as u32)).await {
            Ok(permit) => Ok(Reservation(Some(permit.expect("the semaphore is never closed")))),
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
}
