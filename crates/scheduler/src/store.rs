//! A statement that waits for an outside store.
//!
//! A store may be slow or out for any time, and no permit that statements share may wait with it. So a permit that has mostly
//! been spent waiting counts against no other statement (see `queue`).

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::Account;
use crate::job::Job;

/// For how long a statement has had any request under way.
#[derive(Default)]
pub(crate) struct Requests {
    under_way: usize,
    since: Option<Instant>,
    ended: Duration,
}

impl Requests {
    pub fn waited(&self) -> Duration {
        self.ended + self.since.map_or(Duration::ZERO, |since| since.elapsed())
    }
}

/// It is under way until this is dropped.
struct Request(Arc<Account>);

impl Request {
    fn begin(account: Arc<Account>) -> Request {
        let mut requests = account.store_requests.lock();
        requests.under_way += 1;
        requests.since.get_or_insert_with(Instant::now);
        drop(requests);
        Request(account)
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        let mut requests = self.0.store_requests.lock();
        requests.under_way -= 1;
        if requests.under_way == 0 {
            (requests.ended, requests.since) = (requests.waited(), None);
        }
    }
}

/// Asks an outside store on behalf of the statement that the caller works for, if there is one.
pub async fn await_store<F: Future>(request: F) -> F::Output {
    let _request = Job::current().map(|job| Request::begin(job.account.clone()));
    request.await
}
