//! Memory that all of a node's clients share.

use std::sync::Arc;

use exact::{Code, Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::limits::{self, RATION_WAIT, STATEMENT_BYTES_MAX};

pub struct Ration {
    bytes: Arc<Semaphore>,
    /// What is this small never waits. The limit on connections bounds it instead.
    free_bytes: usize,
}

/// A share of a ration, which is given back when this is dropped.
#[derive(Default)]
pub struct Room(Option<OwnedSemaphorePermit>);

impl Ration {
    pub fn new(bytes: usize, free_bytes: usize) -> Ration {
        Ration { bytes: Arc::new(Semaphore::new(bytes)), free_bytes }
    }

    /// Room for a statement of this size.
    pub async fn take(&self, bytes: usize) -> Result<Room> {
        if bytes <= self.free_bytes {
            return Ok(Room(None));
        }
        if bytes > STATEMENT_BYTES_MAX {
            let error = limits::exceeded(format!("the statement is longer than {} MiB", STATEMENT_BYTES_MAX >> 20));
            return Err(error.with_hint("Send many rows with COPY, or in several statements."));
        }
        match tokio::time::timeout(RATION_WAIT, self.bytes.clone().acquire_many_owned(bytes as u32)).await {
            Ok(permit) => Ok(Room(Some(permit.expect("the semaphore is never closed")))),
            Err(_) => Err(Error::new(Code::OVERLOADED, "this node is busy with other long statements")
                .with_hint("Try again, or send many rows with COPY.")),
        }
    }
}

impl Room {
    pub fn is_free(&self) -> bool {
        self.0.is_none()
    }
}
