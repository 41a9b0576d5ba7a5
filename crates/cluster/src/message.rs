//! What nodes say to each other.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::catalog::Revision;
use crate::gather::{Order, Ran};
use crate::health::{Audit, Health};
use crate::lease::Notice;
use crate::linger::GatherId;
use crate::{Error, Result, Segment};

#[async_trait]
pub(crate) trait Network: Send + Sync {
    /// An error is the network's; the peer's own come as [`Reply::Failed`]. The call may wait for ever on
    /// a peer that has stopped. Dropping it cancels the peer's work.
    async fn call(&self, address: &str, request: Request) -> Result<Reply>;
}

/// Each may be repeated without harm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Ping,
    /// A key has changed.
    Notice(Notice),
    /// Pass each of these on to its address, and answer with `Relayed`.
    Relay {
        requests: Vec<(String, Request)>,
        patience: Duration,
    },
    /// Run a task, and answer with `Ran` or `Declined`.
    Run(Order),
    /// A gather is over, so its work need not linger.
    Forget(GatherId),
    /// Have a synced copy of a segment, which is `content` or can be had from `sources`.
    Keep {
        segment: Segment,
        sources: Vec<String>,
        content: Option<Bytes>,
    },
    /// Answer with a `Chunk` of a segment.
    Read {
        segment: Segment,
        offset: u64,
    },
    /// Tell with `Held` which of these segments are synced and intact here. With `map`, say so only
    /// while the map has that stamp.
    Holds {
        segments: Vec<Segment>,
        map: Option<Revision>,
    },
    /// Count the missing copies, by a map with at least this stamp.
    Audit {
        map: Revision,
    },
    FreeBytes,
    Health,
    /// Begin to retire the node at this address.
    Retire(String),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Done,
    Failed(Error),
    Declined,
    Relayed(Vec<Option<Reply>>),
    Ran(Ran),
    Chunk(Bytes),
    Held(Vec<bool>),
    Audit(Audit),
    FreeBytes(u64),
    Health(Health),
}

impl Reply {
    /// The error for a reply that is not the one hoped for.
    pub fn into_error(self, address: &str) -> Error {
        match self {
            Reply::Failed(error) => error,
            _ => Error::Unreachable(format!("node {address} is not ready")),
        }
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("our own types can be encoded").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| Error::Io(format!("a record cannot be read: {error}")))
}
