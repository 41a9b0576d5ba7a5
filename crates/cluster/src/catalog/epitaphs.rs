//! What a commit says of a thing that it removes, for those who still work on that.
//!
//! An epitaph goes with the record of the superseded manifest, which stays until every node with a lease has seen it. From then on
//! it is only in the nodes' memory. So it needs no collecting and keeps no file, but a node may have missed or forgotten it.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A node forgets the oldest beyond so many bytes.
const KEPT_BYTES_MAX: usize = 4 << 20;
/// What one takes besides its text.
const OVERHEAD_BYTES: usize = 64;

/// See [`crate::Decision::epitaphs`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Epitaph {
    /// What it is looked up by.
    pub of: u64,
    pub text: Bytes,
}

#[derive(Default)]
pub(crate) struct Epitaphs {
    texts: HashMap<u64, Bytes>,
    oldest_first: VecDeque<u64>,
    bytes: usize,
}

impl Epitaphs {
    pub fn note(&mut self, Epitaph { of, text }: &Epitaph) {
        self.bytes += text.len() + OVERHEAD_BYTES;
        match self.texts.insert(*of, text.clone()) {
            Some(known) => self.bytes -= known.len() + OVERHEAD_BYTES,
            None => self.oldest_first.push_back(*of),
        }
        while self.bytes > KEPT_BYTES_MAX
            && let Some(text) = self.oldest_first.pop_front().and_then(|oldest| self.texts.remove(&oldest))
        {
            self.bytes -= text.len() + OVERHEAD_BYTES;
        }
    }

    pub fn get(&self, of: u64) -> Option<Bytes> {
        self.texts.get(&of).cloned()
    }
}
