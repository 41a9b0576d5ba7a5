//! A cancel request comes on a connection of its own, and names its target by a secret key.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use session::Canceller;

/// What the protocol calls a process id, and a secret. Both are random, so there are 63 bits to guess.
pub type Key = (i32, i32);

#[derive(Clone, Default)]
pub struct Cancellers(Arc<Mutex<HashMap<Key, Canceller>>>);

/// The key works for as long as this lives.
pub struct Registration {
    pub key: Key,
    cancellers: Cancellers,
}

impl Cancellers {
    pub fn register(&self, canceller: Canceller) -> Registration {
        let key = (rand::random_range(1..=i32::MAX), rand::random());
        self.0.lock().insert(key, canceller);
        Registration { key, cancellers: self.clone() }
    }

    pub fn cancel(&self, key: Key) {
        if let Some(canceller) = self.0.lock().get(&key) {
            canceller.cancel();
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.cancellers.0.lock().remove(&self.key);
    }
}
