//! Finding the leader that an election has brought, for a transaction that is overdue.
//!
//! What was sent during the election may have gone to the old leader, and is then never answered. Sending it to the members in
//! turn, ever more slowly and to the silent ones too, would take seconds longer than the election itself.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

/// How often each member is asked. An election that takes longer is an outage, which these calls would not shorten.
const LOOKS_MAX: usize = 40;

/// The place of the member that leads in a later term than this one. `reign` gives the term in which a member leads, if it does.
///
/// If the old leader is still there the catalog is only slow, so nobody is asked again.
pub(super) async fn new_leader<F: Future<Output = Option<u64>>>(
    members: usize,
    old_term: u64,
    look_every: Duration,
    reign: impl Fn(usize) -> F,
) -> Option<usize> {
    let reign = &reign;
    let watch = |member| async move {
        for _ in 0..LOOKS_MAX {
            if let Some(term) = reign(member).await {
                return Some((member, term));
            }
            sleep(look_every).await;
        }
        None
    };
    let mut watches: FuturesUnordered<_> = (0..members).map(watch).collect();
    loop {
        if let Some((member, term)) = watches.next().await? {
            return (term > old_term).then_some(member);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use tokio::time::Instant;

    use super::*;

    const LOOK_EVERY: Duration = Duration::from_millis(100);

    #[tokio::test(start_paused = true)]
    async fn a_new_leader_is_found_at_once_beside_two_silent_members() {
        let elected = Instant::now() + Duration::from_millis(1250);
        let reign = |member| async move {
            if member < 2 { pending().await } else { (member == 3 && Instant::now() >= elected).then_some(8) }
        };
        assert_eq!(new_leader(5, 7, LOOK_EVERY, reign).await, Some(3));
        assert!(elected.elapsed() <= LOOK_EVERY);
    }

    #[tokio::test(start_paused = true)]
    async fn a_catalog_that_is_only_slow_is_asked_once() {
        let calls = Cell::new(0);
        let reign = |member| {
            calls.set(calls.get() + 1);
            std::future::ready((member == 4).then_some(7))
        };
        assert_eq!(new_leader(5, 7, LOOK_EVERY, reign).await, None);
        assert_eq!(calls.get(), 5);
    }
}
