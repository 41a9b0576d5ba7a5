//! Refusing at once what cannot be answered in time, so that the rest is.
//!
//! A gather takes as long as the line at its busiest node. Each node measures its own line (`backlog`), the longest comes up
//! the tree with the answer, and the next requests take it down to every node. Between two reports a node counts for itself:
//! the line shortens as time passes, and grows by one with each gather of all shards. So a thousand coordinators keep one
//! line short, without a message of their own.
//!
//! A statement shows its [`Ticket`] once, at its first stage that would join the line, and nothing refuses it later. It is let in if
//!
//! - its wait would be within its patience, or only a few are ahead of it, however long they take;
//! - or the line has only just formed, since a burst ends by itself.
//!
//! A crowd that comes to all nodes in one instant would be in before any had heard of it. So a coordinator lets only a few in at
//! once, and then two for each answer.
//!
//! A user's patience is stretched by as much as the greediest has lately had more of the cluster. So one who floods it is refused
//! first, through whichever nodes.
//!
//! A coordinator that knows of a long line sends nothing, and so tells nobody. Where each is seldom asked, most never hear. So a holder
//! whose own line is half as long again as is allowed refuses that first stage itself. Before it comes to that, one that is far later than
//! others gives its requests back, for the shards' second holders.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::backlog::{FEW_AHEAD, Gauge, Report};
use crate::catalog::ledger::checksum;
use crate::transport::latency::listen_for;
use crate::transport::message::{Reply, Turnout};
use crate::{Error, Result};

/// For so long after the line has become too long, it may grow to a multiple of that.
const BURST_LASTS: Duration = Duration::from_secs(1);
const BURST_TIMES: u32 = 6;
/// While no answer comes, a statement that is held back goes on this often, and after the longer time at the latest.
const STEP_EVERY: Duration = Duration::from_millis(250);
const HELD_BACK_MAX: Duration = Duration::from_millis(1500);
/// A line that is empty, or has been short for so long, may have a burst again.
const CALM_AFTER: Duration = Duration::from_secs(3);
/// Users' shares are those of about so many gathers.
const GATHERS_REMEMBERED: f64 = 256.0;
/// Shares that are smaller count as much the same.
const SMALL_SHARE: f64 = 0.05;
/// A holder is late if its lateness is twice the usual, and this much more.
const LATE_BY: Duration = Duration::from_millis(100);
/// A line that stays late holds up each piece of work that gives way to it for so long.
const WAY_GIVEN_FOR: Duration = Duration::from_millis(500);

/// Tasks of one lane wait for each other on a node, and pass those of the others. Those of lanes 0 and 1 are so light that their
/// statement may still be refused at a higher one.
pub type Lane = u8;

const LIGHT_LANES: usize = 2;

/// One statement's claim to be let in.
pub struct Ticket {
    pub(super) user: u64,
    patience: Duration,
    made: Instant,
    /// For each light lane, and for all others.
    verdicts: [OnceLock<Result<()>>; LIGHT_LANES + 1],
}

impl Ticket {
    /// For a statement that would rather be refused than wait in line for longer than `patience`, unless that is zero.
    pub fn new(user: &str, patience: Duration) -> Ticket {
        let verdict = if patience.is_zero() { OnceLock::from(Ok(())) } else { OnceLock::new() };
        Ticket {
            user: checksum(user, &[]),
            patience,
            made: Instant::now(),
            verdicts: [OnceLock::new(), OnceLock::new(), verdict],
        }
    }

    pub(crate) fn refusable_since(&self) -> Option<Instant> {
        self.patience().map(|_| self.made)
    }

    pub(crate) fn patience(&self) -> Option<Duration> {
        Some(self.patience).filter(|patience| !patience.is_zero())
    }

    /// Its statement begins work that joins no line, and which a refusal would waste.
    pub(super) fn let_in(&self) {
        self.verdicts[LIGHT_LANES].get_or_init(|| Ok(()));
    }

    /// Those that hold for the lane, its own first.
    fn verdicts_for(&self, lane: Lane) -> &[OnceLock<Result<()>>] {
        &self.verdicts[usize::from(lane).min(LIGHT_LANES)..]
    }

    fn verdict(&self, lane: Lane, judge: impl FnOnce() -> Result<()>) -> Result<()> {
        let verdicts = self.verdicts_for(lane);
        verdicts.iter().rev().find_map(OnceLock::get).unwrap_or_else(|| verdicts[0].get_or_init(judge)).clone()
    }
}

#[derive(Default)]
pub(crate) struct Door(Mutex<BTreeMap<Lane, Line>>);

#[derive(Default)]
struct Line {
    here: Gauge,
    busiest: Option<Report>,
    /// Since when it has been too long, and when it last was not short.
    rush: Option<(Instant, Instant)>,
    refused: Option<Instant>,
    shares: BTreeMap<u64, f64>,
    turnstile: Arc<Turnstile>,
}

struct Turnstile {
    first: tokio::sync::Mutex<()>,
    steps: Semaphore,
}

impl Default for Turnstile {
    fn default() -> Turnstile {
        Turnstile { first: Default::default(), steps: Semaphore::new(FEW_AHEAD as usize) }
    }
}

impl Door {
    fn line(&self, lane: Lane) -> MappedMutexGuard<'_, Line> {
        MutexGuard::map(self.0.lock(), |lines| lines.entry(lane).or_default())
    }

    /// Measures this node's own line.
    pub fn gauge(&self, lane: Lane) -> Gauge {
        self.line(lane).here.clone()
    }

    /// Whether some line has been too long for the statement, and has not been short for a while since.
    pub fn is_rushed(&self, ticket: &Ticket) -> bool {
        let Some(patience) = ticket.patience() else { return false };
        self.0.lock().values_mut().any(|line| {
            line.longest().inspect(|longest| line.note_rush(*longest, patience)).is_some() && line.rush.is_some()
        })
    }

    /// For a piece of work that nobody waits for, but which no priority can hold back, since it is the network's.
    pub async fn give_way(&self) {
        let is_late = || self.0.lock().values().any(|line| line.here.lateness() > LATE_BY / 2);
        let until = Instant::now() + WAY_GIVEN_FOR;
        while is_late() && Instant::now() < until {
            sleep(LATE_BY / 2).await;
        }
    }

    /// Holds back a new statement while the effect of those before it is unknown, unless it would be refused even now.
    /// Tells whether it is new.
    pub(super) async fn approach(&self, lane: Lane, ticket: &Ticket) -> bool {
        let is_judged = || ticket.verdicts_for(lane).iter().any(|verdict| verdict.get().is_some());
        if is_judged() {
            return false;
        }
        let turnstile = self.line(lane).turnstile.clone();
        let passing = async {
            let _first = turnstile.first.lock().await;
            // Another of the statement's gathers may have come first.
            if is_judged() {
                return false;
            }
            if self.line(lane).excess(ticket, ticket.made).is_none() {
                if let Ok(Ok(step)) = timeout(STEP_EVERY, turnstile.steps.acquire()).await {
                    step.forget();
                }
                let _ = ticket.verdict(lane, || Ok(()));
            }
            true
        };
        // Not by the clock, since a node that is late has yet to read what the others have sent.
        listen_for(HELD_BACK_MAX, passing).await.unwrap_or(true)
    }

    /// Lets a gather in or not, and gives what its requests tell the other nodes.
    pub(super) fn enter(&self, lane: Lane, ticket: &Ticket, is_new: bool, is_of_all: bool) -> Result<Turnout> {
        let mut line = self.line(lane);
        ticket.verdict(lane, || line.judge(ticket, Instant::now()))?;
        let turnout = Turnout {
            lane,
            user: ticket.user,
            patience: ticket.patience,
            adds_to_line: is_new && is_of_all,
            busiest: line.longest().map(Report::to_send),
            refusable_after: ticket.refusable_since().filter(|_| is_new).map(|since| since.elapsed()),
            usual_lateness: Some(line.here.lateness()),
        };
        line.count(&turnout);
        Ok(turnout)
    }

    /// The same for work that is no gather.
    pub fn admit(&self, lane: Lane, ticket: &Ticket) -> Result<()> {
        let mut line = self.line(lane);
        ticket.verdict(lane, || line.judge(ticket, ticket.made)).inspect(|()| line.add_share(ticket.user))
    }

    /// Another node has let a gather in.
    pub(super) fn hear(&self, turnout: &Turnout) {
        let mut line = self.line(turnout.lane);
        if let Some(report) = turnout.busiest.map(Report::received) {
            line.busiest = Some(line.busiest.filter(|own| !report.is_newer_than(own)).unwrap_or(report));
        }
        line.count(turnout);
    }

    /// What a relay tells those that it asks.
    pub(super) fn pass_on(&self, turnout: Turnout) -> Turnout {
        let usual_lateness = turnout.usual_lateness.map(|usual| usual.min(self.gauge(turnout.lane).lateness()));
        Turnout { usual_lateness, ..turnout }
    }

    /// A holder's reply to a request that it does not take.
    pub(super) fn objection(&self, turnout: &Turnout) -> Option<Reply> {
        let line = self.line(turnout.lane);
        let (here, lateness) = (line.here.report()?, line.here.lateness());
        if turnout.usual_lateness.is_some_and(|usual| lateness > usual * 2 + LATE_BY) {
            metrics::counter!("whatif_given_back_total").increment(1);
            return Some(Reply::Late(lateness));
        }
        let came = Instant::now().checked_sub(turnout.refusable_after?)?;
        let wait_max = line.wait_max(here, turnout.user, turnout.patience, came);
        (here.wait() > wait_max * 3 / 2).then(|| Reply::Failed(refusal(here.wait())))
    }

    /// A gather has ended. Only one that has heard all nodes can tell that no line is longer.
    pub(super) fn learn(&self, lane: Lane, report: Option<Report>, is_of_all: bool) {
        let mut line = self.line(lane);
        let steps = &line.turnstile.steps;
        steps.add_permits((FEW_AHEAD as usize).saturating_sub(steps.available_permits()).min(2));
        line.busiest = Report::longer(report.map(Report::renewed), line.busiest.filter(|_| !is_of_all));
    }
}

impl Line {
    fn longest(&self) -> Option<Report> {
        Report::longer(self.busiest, self.here.report())
    }

    /// The statement's wait, if that is too long for one that `came` then.
    fn excess(&mut self, ticket: &Ticket, came: Instant) -> Option<Duration> {
        let longest = self.longest()?;
        self.note_rush(longest, ticket.patience);
        Some(longest.wait()).filter(|wait| *wait > self.wait_max(longest, ticket.user, ticket.patience, came))
    }

    fn wait_max(&self, line: Report, user: u64, patience: Duration, came: Instant) -> Duration {
        let is_burst = self.rush.is_some_and(|(since, _)| came < since + BURST_LASTS);
        let greediest = self.shares.values().copied().fold(0.0, f64::max);
        let lead = (greediest + SMALL_SHARE) / (self.shares.get(&user).unwrap_or(&0.0) + SMALL_SHARE);
        too_long(line, patience).mul_f64(lead.max(if is_burst { BURST_TIMES.into() } else { 1.0 }))
    }

    fn judge(&mut self, ticket: &Ticket, came: Instant) -> Result<()> {
        let Some(wait) = self.excess(ticket, came) else { return Ok(()) };
        self.refused = Some(Instant::now());
        Err(refusal(wait))
    }

    fn note_rush(&mut self, longest: Report, patience: Duration) {
        let (now, too_long) = (Instant::now(), too_long(longest, patience));
        let is_empty = longest.has_ended() && self.busiest.is_none_or(|busiest| busiest.has_ended());
        self.rush.take_if(|(_, last)| {
            (is_empty && self.refused.is_none_or(|at| now > at + BURST_LASTS)) || now > *last + CALM_AFTER
        });
        let short_at = now + longest.wait().saturating_sub(too_long / 2);
        match &mut self.rush {
            Some((_, last)) if short_at > now => *last = short_at,
            None if longest.wait() > too_long => self.rush = Some((now, short_at)),
            _ => {}
        }
    }

    fn count(&mut self, turnout: &Turnout) {
        self.add_share(turnout.user);
        // A short line's pace says little, and no guess may begin a rush.
        if turnout.adds_to_line && (self.rush.is_some() || self.busiest.is_some_and(|busiest| busiest.is_long)) {
            self.busiest = self.busiest.map(Report::with_one_more);
        }
        if let Some(longest) = self.longest().filter(|_| !turnout.patience.is_zero()) {
            self.note_rush(longest, turnout.patience);
        }
    }

    fn add_share(&mut self, user: u64) {
        self.shares.retain(|_, share| {
            *share *= 1.0 - 1.0 / GATHERS_REMEMBERED;
            *share > 0.1 / GATHERS_REMEMBERED
        });
        *self.shares.entry(user).or_default() += 1.0 / GATHERS_REMEMBERED;
    }
}

fn refusal(wait: Duration) -> Error {
    metrics::counter!("whatif_shed_total").increment(1);
    let wait_s = wait.as_secs_f64();
    Error::Overloaded(format!("the cluster is overloaded: this statement would wait {wait_s:.1} s for others"))
}

fn too_long(line: Report, patience: Duration) -> Duration {
    patience.max(line.pace * FEW_AHEAD)
}
