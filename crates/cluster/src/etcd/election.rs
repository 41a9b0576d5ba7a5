//! Finding the leader that an election has brought, for a transaction that is overdue.
//!
//! What was sent during the election may have gone to the old leader, and is then never answered. Sending it to the members in
//! turn, ever more slowly and to the silent ones too, would take seconds longer than the election itself.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

/// How often each member is asked. An election that takes longer is an outage, which these calls would not shorten.
const LOOKS_MAX: u32 = 40;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A member that says it leads.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct FoundLeader {
    pub member: usize,
    /// That of the last entry which it has applied. So a new leader gives the old term until its first entry is committed.
    pub term: u64,
    /// Whether it did not say so when it was first asked.
    pub has_taken_over: bool,
}

/// One search at a time, which serves all of a node's transactions. It has when the last one ended, and how.
#[derive(Default)]
pub(super) struct LeaderSearch(tokio::sync::Mutex<Option<(Instant, Option<FoundLeader>)>>);

impl LeaderSearch {
    /// What a search has found that ended after this instant.
    pub async fn leader_since<F: Future<Output = Option<u64>>>(
        &self,
        since: Instant,
        members: usize,
        reign: impl Fn(usize) -> F,
    ) -> Option<FoundLeader> {
        let mut last = self.0.lock().await;
        if last.is_none_or(|(ended, _)| ended <= since) {
            let found = timeout(LOOK_EVERY * LOOKS_MAX, find_leader(members, reign)).await;
            *last = Some((Instant::now(), found.ok().flatten()));
        }
        last.and_then(|(_, found)| found)
    }
}

/// The first member to say that it leads. `reign` gives the term in which a member leads, if it does.
async fn find_leader<F: Future<Output = Option<u64>>>(
    members: usize,
    reign: impl Fn(usize) -> F,
) -> Option<FoundLeader> {
    let reign = &reign;
    let watch = |member| async move {
        for look in 0..LOOKS_MAX {
            if let Some(term) = reign(member).await {
                return Some(FoundLeader { member, term, has_taken_over: look > 0 });
            }
            sleep(LOOK_EVERY).await;
        }
        None
    };
    let mut watches: FuturesUnordered<_> = (0..members).map(watch).collect();
    loop {
        if let Some(leader) = watches.next().await? {
            return Some(leader);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_new_leader_is_found_at_once_beside_two_silent_members() {
        let elected = Instant::now() + Duration::from_millis(1250);
        let reign = |member| async move {
            if member < 2 { pending().await } else { (member == 3 && Instant::now() >= elected).then_some(8) }
        };
        assert_eq!(find_leader(5, reign).await, Some(FoundLeader { member: 3, term: 8, has_taken_over: true }));
        assert!(elected.elapsed() <= LOOK_EVERY);
    }

    #[tokio::test(start_paused = true)]
    async fn one_search_serves_all_who_wait() {
        let (search, calls, since) = (LeaderSearch::default(), Cell::new(0), Instant::now());
        let reign = |_| {
            calls.set(calls.get() + 1);
            sleep(LOOK_EVERY).map(|()| Some(7))
        };
        let found = futures::future::join_all((0..50).map(|_| search.leader_since(since, 1, reign))).await;
        assert!(found.iter().all(Option::is_some) && calls.get() == 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_search_asks_a_catalog_that_is_only_slow_once() {
        let calls = Cell::new(0);
        let reign = |member| {
            calls.set(calls.get() + 1);
            std::future::ready((member == 4).then_some(7))
        };
        assert_eq!(find_leader(5, reign).await, Some(FoundLeader { member: 4, term: 7, has_taken_over: false }));
        assert_eq!(calls.get(), 5);
    }
}
