//! Memory that all of a node's clients share.
//!
//! No client may keep a share while it is waited for and others want one. Most shares are given back before any such wait.
//! The statement that still has one [gives way](Reservation::giving_way).
//!
//! A statement may run for hours, so none takes the last of the room. It leaves as much as it takes, up to a bound, both of the
//! whole and of its user's part. So long statements keep out no shorter one, and one user's keep out no other's.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use exact::{Code, Error, Result};
use parking_lot::Mutex;
use scheduler::Canceller;
use tokio::sync::{oneshot, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::limits::{self, QUOTA_TIMEOUT, STATEMENT_BYTES_MAX};

/// How long a client may be waited for before its share can be asked back.
const GRACE: Duration = Duration::from_secs(1);

const LEFT_BYTES_MAX: usize = STATEMENT_BYTES_MAX / 8;

/// Bytes that statements reserve while they are held in some form, and otherwise wait for.
pub struct Quota {
    room: Arc<Mutex<Room>>,
    /// Each statement that waits has a receiver of this.
    waiting: watch::Sender<()>,
    /// What is this small never waits. The limit on connections bounds it instead.
    free_bytes: usize,
}

#[derive(Default)]
struct Room {
    bytes: usize,
    taken: HashMap<Option<String>, usize>,
    /// In order of arrival, by their numbers.
    line: BTreeMap<u64, (Claim, oneshot::Sender<()>)>,
    claims_made: u64,
}

#[derive(Clone)]
struct Claim {
    user: Option<String>,
    bytes: usize,
}

/// A share of a quota, which is given back when this is dropped.
#[derive(Default)]
pub struct Reservation(Option<Share>);

struct Share {
    room: Arc<Mutex<Room>>,
    number: u64,
    claim: Claim,
    waiting: watch::Sender<()>,
    lookout: Option<AbortOnDropHandle<()>>,
}

impl Room {
    /// Grants each claim in line that fits.
    fn grant(&mut self) {
        let fits = |_: &u64, (Claim { user, bytes }, _): &mut (Claim, _)| {
            let needed = *bytes + LEFT_BYTES_MAX.min(*bytes);
            let is_too_many = user.is_some() && self.taken.get(user).unwrap_or(&0) + needed > self.bytes / 4 * 3;
            let fits = !is_too_many && self.taken.values().sum::<usize>() + needed <= self.bytes;
            if fits {
                *self.taken.entry(user.clone()).or_default() += *bytes;
            }
            fits
        };
        self.line.extract_if(.., fits).for_each(|(_, (_, granted))| _ = granted.send(()));
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut room = self.room.lock();
        if room.line.remove(&self.number).is_none() {
            room.taken.entry(self.claim.user.take()).and_modify(|bytes| *bytes -= self.claim.bytes);
            room.taken.retain(|_, bytes| *bytes > 0);
            room.grant();
        }
    }
}

impl Quota {
    /// `bytes` in all, not counting statements of up to `free_bytes`.
    pub fn new(bytes: usize, free_bytes: usize) -> Quota {
        Quota {
            room: Arc::new(Mutex::new(Room { bytes, ..Room::default() })),
            waiting: watch::Sender::new(()),
            free_bytes,
        }
    }

    /// Reserves room for a statement of this size.
    pub async fn reserve(&self, user: Option<&str>, bytes: usize) -> Result<Reservation> {
        if bytes <= self.free_bytes {
            return Ok(Reservation(None));
        }
        if bytes > STATEMENT_BYTES_MAX {
            let error = limits::exceeded(format!("the statement is longer than {} MiB", STATEMENT_BYTES_MAX >> 20));
            return Err(error.with_hint("Send many rows with COPY, or in several statements."));
        }
        let claim = Claim { user: user.map(str::to_owned), bytes };
        let (grant, granted) = oneshot::channel();
        let number = {
            let mut room = self.room.lock();
            room.claims_made += 1;
            let number = room.claims_made;
            room.line.insert(number, (claim.clone(), grant));
            room.grant();
            number
        };
        let share = Share { room: self.room.clone(), number, claim, waiting: self.waiting.clone(), lookout: None };
        let _waiting = granted.is_empty().then(|| self.waiting.subscribe());
        match tokio::time::timeout(QUOTA_TIMEOUT, granted).await {
            Ok(_) => Ok(Reservation(Some(share))),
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

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::limits::{PARSED_BYTES_MAX, PARSED_BYTES_SMALL};

    /// All that these users can get.
    fn fill(quota: &Quota, users: &[&str], bytes: usize) -> Vec<Reservation> {
        let all_of = |user| std::iter::from_fn(move || quota.reserve(Some(user), bytes).now_or_never()?.ok());
        users.iter().copied().flat_map(all_of).collect()
    }

    #[tokio::test]
    async fn long_statements_keep_out_no_shorter_one_and_no_other_user() {
        let quota = Quota::new(PARSED_BYTES_MAX, PARSED_BYTES_SMALL);
        let cases: [(&[_], _, _); 3] = [
            (&["ada", "bob"], PARSED_BYTES_MAX / 2, "ada"),
            (&["ada", "bob"], 1 << 16, "ada"),
            (&["ada"], 1 << 15, "bob"),
        ];
        for (users, bytes, newcomer) in cases {
            tokio::task::yield_now().await;
            let running = fill(&quota, users, bytes);
            let mut waiting = quota.reserve(Some("ada"), STATEMENT_BYTES_MAX).boxed();
            assert!((&mut waiting).now_or_never().is_none());
            assert!(quota.reserve(Some(newcomer), 1 << 15).now_or_never().is_some());
            drop(running);
            assert!(waiting.await.is_ok());
        }
    }
}
