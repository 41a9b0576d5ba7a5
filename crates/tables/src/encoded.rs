//! A part of an entry whose type only a higher crate knows.

use std::any::Any;
use std::sync::OnceLock;

use bytes::Bytes;
use exact::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::errors::{encode, unreadable};

/// A value that is decoded when it is first read, and then kept. Listing an entry therefore does not decode it.
#[derive(Serialize, Deserialize)]
pub struct Encoded {
    bytes: Bytes,
    #[serde(skip)]
    decoded: OnceLock<Result<Box<dyn Any + Send + Sync>>>,
}

impl Clone for Encoded {
    fn clone(&self) -> Encoded {
        Encoded { bytes: self.bytes.clone(), decoded: OnceLock::new() }
    }
}

impl Encoded {
    /// Encodes the value.
    pub fn new(value: &impl Serialize) -> Encoded {
        Encoded { bytes: encode(value), decoded: OnceLock::new() }
    }

    /// Whether the value is in memory, where it takes several times its bytes.
    pub fn is_decoded(&self) -> bool {
        self.decoded.get().is_some()
    }

    /// Keeps no copy of its own of bytes that end this record.
    pub(crate) fn share_with(&mut self, record: &Bytes) {
        if record.ends_with(&self.bytes) {
            self.bytes = record.slice(record.len() - self.bytes.len()..);
        }
    }

    /// The value's record.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The value. Every reader must ask for the type that was written. One of an earlier format is refused, since only its
    /// migration finds what may be wrong with it.
    pub fn get<T: DeserializeOwned + Send + Sync + 'static>(&self) -> Result<&T> {
        let decoded = self
            .decoded
            .get_or_init(|| Ok(Box::new(format::decode_as::<T>(format::VERSION, &self.bytes).map_err(unreadable)?)));
        Ok(decoded.as_ref().map_err(Clone::clone)?.downcast_ref().expect("it is always read as one type"))
    }
}
