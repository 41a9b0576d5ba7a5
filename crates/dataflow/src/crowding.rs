//! A query that would fit alone is delayed by others, and not refused.
//!
//! It cannot wait for memory in the midst of its work: statements that each hold a part and wait for more would wait for
//! ever. So it lets go of everything, and starts again. Those that have had to do so on one node take turns, so that they do not
//! crowd each other out once more, and the one that has waited longest [goes before newcomers](scheduler::first_in_line).
//!
//! A query may be only a part of its statement, as a point of a sweep is, and the other parts keep their rows. The one whose turn
//! it is may be waiting for just that memory. So such a query does not wait for its turn. Where no row has left yet, as
//! from a statement in `FROM`, the whole starts again instead.
//!
//! A statement that would rather be refused than wait long is refused at once if it was sent when the line was long already, and
//! else in time to have a reply within a minute. The one whose turn it is goes on, and so do all in a line of only a few.

use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cluster::Backoff;
use exact::{Code, Error, Result};
use futures::future::maybe_done;
use futures::{StreamExt, TryStreamExt, stream};
use scheduler::{Account, Restartable};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use crate::node::{Batches, Dataflow};

const PAUSE_FIRST: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// The one whose turn it is may run for ever. So the others try out of turn this often, and keep their places.
const TURN_WAIT_MAX: Duration = Duration::from_secs(20);
/// How often one that waits for its turn looks whether its statement keeps rows.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A query that fails this often in its own turn, while no other in line is served, is kept out by something that does not end.
/// Their pauses take half a minute.
const ATTEMPTS_IN_TURN_MAX: usize = 24;
/// In turn or not, and whoever is served. They take over a quarter of an hour.
const ATTEMPTS_MAX: usize = 1000;

/// How long its first has waited.
const LONG_LINE: Duration = Duration::from_secs(15);
/// Or its patience, if that is longer.
const IN_LINE_MAX: Duration = Duration::from_secs(50);
/// So many are no overload, however long they take.
const FEW_IN_LINE: usize = 16;

fn overloaded() -> Error {
    Error::new(Code::OVERLOADED, "this node is overloaded: many statements are waiting for memory")
        .with_hint("Nothing was changed. Try again shortly, or SET queue_timeout = 0 to wait in line.")
}

/// The queries of one node that have been crowded out.
#[derive(Default)]
pub(crate) struct Line {
    turn: Mutex<()>,
    /// How many have since found room.
    served: AtomicU64,
    /// When each joined, the earliest first.
    joined: parking_lot::Mutex<Vec<Weak<Instant>>>,
}

impl Line {
    /// A query is in line until it drops this.
    fn join(&self) -> Arc<Instant> {
        let (place, mut joined) = (Arc::new(Instant::now()), self.joined.lock());
        joined.retain(|place| place.strong_count() > 0);
        joined.push(Arc::downgrade(&place));
        place
    }

    fn has_many(&self) -> bool {
        self.joined.lock().iter().filter(|place| place.strong_count() > 0).count() > FEW_IN_LINE
    }

    /// Refuses an attempt that is crowded out, if the line was long when its statement was `sent`.
    async fn unless_long<T>(&self, sent: Option<Instant>, attempt: impl Future<Output = Result<T>>) -> Result<T> {
        let long_since = || self.joined.lock().iter().find_map(Weak::upgrade).map(|first| *first + LONG_LINE);
        match attempt.await {
            Err(error) if error.is_crowded_out() && long_since().is_some_and(|since| Some(since) < sent) => {
                Err(overloaded())
            }
            outcome => outcome,
        }
    }
}

impl Dataflow {
    /// Starts a query, and again while it is [crowded out](exact::Error::is_crowded_out) before its first row. It must write nothing.
    pub async fn when_there_is_room<T, F>(&self, start: impl Fn() -> F) -> Result<(T, Batches)>
    where
        F: Future<Output = Result<(T, Batches)>>,
    {
        self.as_a_whole(|| async {
            let (head, batches) = start().await?;
            Ok((head, with_first_batch(batches).await?))
        })
        .await
    }

    /// The same for any work that has no effect until it ends. Its queries should know that they are [part of it](Self::is_part_of_attempt).
    pub async fn as_a_whole<T, F: Future<Output = Result<T>>>(&self, attempt: impl Fn() -> F) -> Result<T> {
        if self.is_part_of_attempt {
            return attempt().await;
        }
        let attempt = || self.node.crowded_out.unless_long(self.cluster.refusable_since(), attempt());
        let account = Account::current();
        in_turn(&self.node.crowded_out, self.cluster.patience(), || self.node.transit.has_much_of(&account), attempt)
            .await
    }
}

/// The outcome of the first attempt that is not crowded out.
async fn in_turn<T, F: Future<Output = Result<T>>>(
    line: &Line,
    patience: Option<Duration>,
    keeps_rows: impl Fn() -> bool,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let mut turn = pin!(maybe_done(line.turn.lock()));
    let mut attempts_in_turn = 0;
    let mut served = line.served.load(Relaxed);
    let mut backoff = Backoff::random().between(PAUSE_FIRST, PAUSE_MAX);
    let (mut place, mut is_among_many) = (None, false);
    let restartable = Restartable::current();
    for attempts in 0..ATTEMPTS_MAX {
        let outcome = restartable.attempt(attempt()).await;
        // Those that try out of turn may have taken the room, and they do end.
        if std::mem::replace(&mut served, line.served.load(Relaxed)) != served {
            attempts_in_turn = 0;
        }
        if !outcome.as_ref().is_err_and(Error::is_crowded_out) || attempts_in_turn == ATTEMPTS_IN_TURN_MAX {
            line.served.fetch_add(u64::from(attempts > 0 && outcome.is_ok()), Relaxed);
            return outcome;
        }
        metrics::counter!("whatif_crowded_out_total").increment(1);
        let joined = **place.get_or_insert_with(|| line.join());
        is_among_many |= line.has_many();
        let leaves_at = patience.filter(|_| is_among_many).map(|patience| joined + patience.max(IN_LINE_MAX));
        let waiting = async {
            while timeout(LOOK_EVERY, turn.as_mut()).await.is_err() {
                if keeps_rows() {
                    return false;
                }
            }
            true
        };
        let until = leaves_at.into_iter().fold(Instant::now() + TURN_WAIT_MAX, Instant::min);
        let has_turn = timeout_at(until, waiting).await == Ok(true);
        if !has_turn && leaves_at.is_some_and(|at| at <= Instant::now()) {
            return Err(overloaded());
        }
        attempts_in_turn += usize::from(has_turn);
        backoff.pause().await;
        Account::current().note_crowded_out();
    }
    Err(Error::crowded_out())
}

/// The same rows, once the first are there. A last stage may do nothing until it is read.
pub(crate) async fn with_first_batch(batches: Batches) -> Result<Batches> {
    let mut batches = batches.fuse();
    let first = batches.try_next().await?;
    Ok(stream::iter(first.map(Ok)).chain(batches).boxed())
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::collections::BTreeSet;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_query_waits_for_as_long_as_those_before_it_take() {
        let turns = Line::default();
        let room = Mutex::new(());
        let attempt = || async {
            let _room = room.try_lock().map_err(|_| Error::crowded_out())?;
            sleep(Duration::from_secs(15)).await;
            Ok(())
        };
        let outcomes = join_all((0..40).map(|_| in_turn(&turns, None, || false, attempt))).await;
        assert_eq!(outcomes, vec![Ok(()); 40]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_without_a_timeout_has_a_reply_within_a_minute() {
        all_have_a_reply_within_a_minute(40).await;
    }

    /// Expected to fail: `journal/bugs/crowded_query_goes_a_minute_without_a_reply.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic = "the last reply came after"]
    async fn a_query_among_a_few_has_a_reply_within_a_minute() {
        all_have_a_reply_within_a_minute(FEW_IN_LINE).await;
    }

    async fn all_have_a_reply_within_a_minute(queries: usize) {
        let line = Line::default();
        let room = Mutex::new(());
        let attempt = || async {
            let _room = room.try_lock().map_err(|_| Error::crowded_out())?;
            sleep(Duration::from_secs(5)).await;
            Ok(())
        };
        let began = Instant::now();
        let ask = async |_| {
            let outcome = in_turn(&line, Some(Duration::from_secs(1)), || false, attempt).await;
            outcome.map_err(|error| assert!(error.code == Code::OVERLOADED && began.elapsed() >= IN_LINE_MAX))
        };
        // As many as can end before any is refused.
        assert!(join_all((0..queries).map(ask)).await.iter().flatten().count() >= 10);
        assert!(began.elapsed() < Duration::from_secs(60), "the last reply came after {:?}", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn under_lasting_overload_every_query_has_a_reply_within_a_minute() {
        let (line, room) = (Line::default(), Mutex::new(()));
        // As on a node, none gets the room before one that was crowded out earlier.
        let crowded_out = RefCell::new(BTreeSet::new());
        let attempt = async |number| {
            crowded_out.borrow_mut().insert(number);
            let is_first = crowded_out.borrow().first() == Some(&number);
            let _room = room.try_lock().ok().filter(|_| is_first).ok_or_else(Error::crowded_out)?;
            crowded_out.borrow_mut().remove(&number);
            sleep(Duration::from_secs(5)).await;
            Ok(())
        };
        let ask = async |number: u64| {
            sleep(Duration::from_secs(3 * number)).await;
            let sent = Instant::now();
            let outcome = in_turn(&line, None, || false, || line.unless_long(Some(sent), attempt(number))).await;
            crowded_out.borrow_mut().remove(&number);
            assert!(sent.elapsed() < Duration::from_secs(if outcome.is_ok() { 60 } else { 1 }));
            outcome
        };
        assert!(join_all((0..200).map(ask)).await.iter().flatten().count() > 80);
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_whose_statement_keeps_rows_does_not_wait_for_one_that_needs_their_room() {
        let line = Line::default();
        let (is_kept, has_failed) = (Cell::new(true), Cell::new(false));
        let needy = || async { if is_kept.get() { Err(Error::crowded_out()) } else { Ok(()) } };
        let last_point = || async {
            is_kept.set(!has_failed.replace(true));
            needy().await
        };
        let began = Instant::now();
        let outcomes =
            futures::join!(in_turn(&line, None, || false, needy), in_turn(&line, None, || is_kept.get(), last_point));
        assert_eq!(outcomes, (Ok(()), Ok(())));
        assert!(began.elapsed() < TURN_WAIT_MAX / 4, "{:?}", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_that_finds_no_room_in_its_own_turn_is_refused() {
        let attempts = Cell::new(0);
        let attempt = || async {
            attempts.set(attempts.get() + 1);
            Err::<(), _>(Error::crowded_out())
        };
        assert!(in_turn(&Line::default(), None, || false, attempt).await.unwrap_err().is_crowded_out());
        assert_eq!(attempts.get(), 1 + ATTEMPTS_IN_TURN_MAX);
    }
}
