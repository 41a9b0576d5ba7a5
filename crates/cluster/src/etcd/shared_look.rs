//! A look at the voters, which all the commits that wait at once share.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use crate::retry::Backoff;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct SharedLook {
    begun: AtomicU64,
    /// Held during a look, and the pause after one that fails. The number of the last that succeeded.
    succeeded: tokio::sync::Mutex<u64>,
}

impl SharedLook {
    /// Returns once a look has succeeded that began after the call.
    pub async fn until_it_succeeds<F: Future<Output = bool>>(&self, look: impl Fn() -> F, on_failure: impl Fn()) {
        let begun_before = self.begun.load(SeqCst);
        let mut succeeded = self.succeeded.lock().await;
        let mut backoff = Backoff::random().between(LOOK_AGAIN_AFTER, LOOK_AGAIN_AFTER * 8);
        while *succeeded <= begun_before {
            let number = self.begun.fetch_add(1, SeqCst) + 1;
            if look().await {
                *succeeded = number;
            } else {
                on_failure();
                backoff.pause().await;
            }
        }
    }
}
