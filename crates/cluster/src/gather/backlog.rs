//! How long a node's line is: the requests that it has, times the *pace* at which it gets through them.
//!
//! A request that took 2 s, in which 20 were done, shows a pace of 100 ms, whatever the cores and the order of service. The median
//! of the latest counts. A request that all of those have overtaken is not in the line, so statements that run for ever shut no door.
//!
//! A line's *lateness* is how long it has stood, or how long it will, whichever is less. A burst has none as it begins or ends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::StatementId;
use crate::transport::message::Backlog;

/// Nobody is refused behind so few statements.
pub(super) const FEW_AHEAD: u32 = 8;
const PACES_KEPT: usize = 9;
const PACES_MIN: usize = 3;
const PACE_KEPT_FOR: Duration = Duration::from_secs(60);
/// A report's age leaves out its time on the wire, so one that comes round again must not pass for news.
const NEWER_BY: Duration = Duration::from_millis(50);
/// A door that is shut hears no more, so it does not stay shut on one report for longer.
const BELIEVED_FOR: Duration = Duration::from_secs(3);

/// Its clones are the same gauge.
#[derive(Clone, Default)]
pub(crate) struct Gauge(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Those that are here, by their numbers, each with its statement's and when it came.
    requests: BTreeMap<u64, (u64, Instant)>,
    begun: u64,
    done: u64,
    latest: VecDeque<Sample>,
}

struct Sample {
    number: u64,
    ended: Instant,
    pace: Duration,
}

/// Counts a request until it is dropped.
struct Stay<'a>(&'a Gauge, u64);

impl Gauge {
    pub async fn measure<T, E>(&self, request: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let (began, number, done_before) = {
            let state = &mut *self.0.lock();
            state.begun += 1;
            let statement = StatementId::current().map_or(state.begun, |statement| statement.0);
            state.requests.insert(state.begun, (statement, Instant::now()));
            (Instant::now(), state.begun, state.done)
        };
        let _stay = Stay(self, number);
        let outcome = request.await?;
        let state = &mut *self.0.lock();
        state.done += 1;
        let pace = began.elapsed().div_f64((state.done - done_before) as f64);
        state.latest.truncate(PACES_KEPT - 1);
        state.latest.push_front(Sample { number, ended: Instant::now(), pace });
        Ok(outcome)
    }

    /// `None` until the pace is known.
    pub fn report(&self) -> Option<Report> {
        self.read().map(|(report, _)| report)
    }

    pub fn lateness(&self) -> Duration {
        self.read().map_or(Duration::ZERO, |(_, lateness)| lateness)
    }

    fn read(&self) -> Option<(Report, Duration)> {
        let (state, now) = (self.0.lock(), Instant::now());
        let recent = || state.latest.iter().filter(|sample| now < sample.ended + PACE_KEPT_FOR);
        let mut paces = Vec::from_iter(recent().map(|sample| sample.pace));
        paces.sort_unstable();
        let pace = *paces.get(paces.len() / 2).filter(|_| paces.len() >= PACES_MIN)?;
        let in_line = state.requests.range(recent().map(|sample| sample.number).min()?..);
        let wait = pace * in_line.clone().count() as u32;
        let stood_for = in_line.clone().next().map_or(Duration::ZERO, |(_, (_, came))| now - *came);
        let statements = BTreeSet::from_iter(in_line.map(|(_, (statement, _))| statement)).len() as u32;
        let report = Report {
            ends: now + wait,
            pace: wait.checked_div(statements).unwrap_or(pace),
            is_long: statements >= FEW_AHEAD,
            made: now,
        };
        Some((report, wait.min(stood_for)))
    }
}

impl Drop for Stay<'_> {
    fn drop(&mut self) {
        self.0.0.lock().requests.remove(&self.1);
    }
}

/// What is known of some node's line.
#[derive(Clone, Copy)]
pub(crate) struct Report {
    ends: Instant,
    /// For each statement, which may have several requests.
    pub pace: Duration,
    pub is_long: bool,
    made: Instant,
}

impl Report {
    pub fn received(Backlog { wait, pace, is_long, age }: Backlog) -> Report {
        let now = Instant::now();
        Report { ends: now + wait, pace, is_long, made: now.checked_sub(age).unwrap_or(now) }
    }

    pub fn to_send(self) -> Backlog {
        Backlog { wait: self.wait(), pace: self.pace, is_long: self.is_long, age: self.made.elapsed() }
    }

    pub fn longer(one: Option<Report>, other: Option<Report>) -> Option<Report> {
        one.into_iter().chain(other).max_by_key(|report| (report.wait(), report.pace))
    }

    /// For a request that joins the line now.
    pub fn wait(&self) -> Duration {
        if self.made.elapsed() < BELIEVED_FOR { self.ends - Instant::now() } else { Duration::ZERO }
    }

    /// Whether the line is known to be over, and not merely no longer believed in.
    pub fn has_ended(&self) -> bool {
        self.ends <= Instant::now()
    }

    pub fn with_one_more(self) -> Report {
        Report { ends: self.ends.max(Instant::now()) + self.pace, ..self }
    }

    pub fn renewed(self) -> Report {
        Report { made: Instant::now(), ..self }
    }

    pub fn is_newer_than(&self, other: &Report) -> bool {
        self.made > other.made + NEWER_BY
    }
}
