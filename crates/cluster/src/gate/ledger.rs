//! The gate's rules: a picture of the slowest holder's line, and who may join it.
//!
//! **Work stays booked for as long as it is under way,** and no longer: its coordinator renews the booking. So a wrong price cannot make the
//! line grow, a late line is not taken for served, and the bookings of a dead coordinator go in a moment.
//!
//! *The order.* Cheap work is due sooner than dear work, and each [tier](super::demand) later than the one before. Light work passes all
//! scans, for a third of the time at most. A tier that asks for little more is sure of that third. A flood passes only in the time that
//! lower tiers leave, and while it makes none of them late.
//!
//! *Who is let in.* A statement is refused only if all of this holds:
//!
//! - Its tier and those before it have lately asked for nearly all of the cluster's time. So a burst passes, and nobody is refused while
//!   there is time to spare.
//! - It would wait for too long. For the last tier that is about its patience, and for the others nearly twice that.
//! - More than a few are ahead of it, or others have just been refused. So a few clients that each wait for their answer never are.
//!
//! **While anyone is refused or late for want of time, everyone of a later tier is refused.**
//!
//! A price is processor time. The *speed* is how much of that the cluster gets through in a second while a line stands. It takes in
//! slow machines, messages and upkeep. It is never taken for more than the waits in the line allow, and every share is one of the time by the clock.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::demand::{Demand, REMEMBERED_S, Rate, TIERS};
use super::fills::Fills;
use super::prices::Prices;
use super::{Bid, BookingId, Class, GateCall, Ruling, Settlement, Shape, Turn, UserLoad};

const SECOND: Duration = Duration::from_secs(1);
const LIGHT_MAX: Duration = Duration::from_millis(32);
const LONG_FROM: Duration = Duration::from_secs(2);
/// Work is due after so many times its price, within a second or else twice its price.
const DUE_TIMES: u32 = 8;
/// Each tier's light work passes for this share of the time, and can save up so many seconds of that.
const PASSING_SHARE: f64 = 1.0 / 3.0;
const PASSING_SAVED_S: f64 = 0.4;
/// A flood's passes no scan of a lower tier that would take longer than this.
const PASSED_ENDS_BY_S: f64 = 1.4;
/// Below this load there is time to spare.
const FULL: f64 = 0.9;
/// No burst is let in for so long after that, or for the second time after a user of the last tier was refused.
const CROWDED_FOR: Duration = Duration::from_secs(3);
const FLOOD_REMEMBERED_FOR: Duration = Duration::from_secs(15);
/// When a statement has to end, in patiences: one of the greediest tier, and any other. A dear one may still wait for the last.
const GREEDY_ENDS_BY: f64 = 0.9;
const MODEST_ENDS_BY: f64 = 1.6;
const WAIT_ALLOWED_MIN: f64 = 0.5;
const FEW_AHEAD: usize = 8;
/// A line stands if it has so many, and so many seconds of work.
const STANDING: (usize, f64) = (3, 0.1);
const SPEEDS: (f64, f64) = (0.15, 2.0);
/// The speed is 1, until that is outweighed by so large a share of the time in which a line has stood.
const PRESUMED_WEIGHT: f64 = 0.05;
/// A line that does not move can show a speed as low as this.
const SPEED_SHOWN_MIN: f64 = 0.02;
/// Another node's booking goes unless it is renewed within this time.
pub(super) const LAPSES_AFTER: Duration = Duration::from_secs(2);
/// A scan has outlasted its price and stands aside, if one that came so much later has overtaken it.
const OVERTAKEN_AFTER: Duration = Duration::from_secs(2);
/// A line that has not moved for so long may hold only such scans. One is let in, to overtake them.
const PROBED_AFTER: Duration = Duration::from_secs(2);
/// Later tiers are refused for so long after an earlier one was, or was to wait for longer than its patience at this load of all.
const OVERFULL: f64 = 1.2;
const YIELDED_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Ledger {
    /// In the order of service.
    line: Vec<Booking>,
    pub demand: Demand,
    prices: Prices,
    fills: Fills,
    /// For each tier: the seconds by which its light work has passed beyond its share, the rate at which it passes, and when one was last refused.
    passed_s: [f64; TIERS],
    passing: [Rate; TIERS],
    refused: [Option<Instant>; TIERS],
    /// For each tier: when it was last refused or late for want of time in the line.
    crowded_out: [Option<Instant>; TIERS],
    /// The time in which a line has stood, and the work that was done in it.
    stood: Rate,
    served: Rate,
    /// The cost of all that has ever left the line done.
    finished_s: f64,
    advanced: Option<Instant>,
    /// When a scan last came or went.
    moved: Option<Instant>,
}

struct Booking {
    id: BookingId,
    user: Arc<str>,
    shape: Shape,
    tier: usize,
    class: Class,
    price_s: f64,
    is_measured: bool,
    /// How much of it should have been done by now.
    done_s: f64,
    made: Instant,
    finished_before_s: f64,
    due: Instant,
    /// Absent for this node's own, which it cannot fail to release.
    lapses: Option<Instant>,
}

impl Booking {
    fn rank(&self) -> (u8, Instant) {
        (self.class as u8, self.due)
    }

    fn stands(&self, now: Instant) -> bool {
        self.lapses.is_none_or(|lapses| now < lapses)
    }

    fn left_s(&self) -> f64 {
        (self.price_s - self.done_s).clamp(self.price_s / 10.0, self.price_s)
    }
}

impl Ledger {
    pub fn answer(&mut self, call: GateCall, is_own: bool, now: Instant) -> Ruling {
        self.advance(now);
        let lapses = (!is_own).then(|| now + LAPSES_AFTER);
        match call {
            GateCall::Book(bid) => self.book(&bid, lapses, now),
            GateCall::Renew(turn) => {
                match self.line.iter_mut().find(|booking| booking.id == turn.id) {
                    Some(booking) => booking.lapses = booking.lapses.and(lapses),
                    None => self.insert(&turn, lapses, now),
                }
                Ruling::Granted
            }
            GateCall::Fill { id, statement, is_lasting } => {
                let own_load = self.prices.load_of(statement, now) / self.speed(now);
                self.fills.book(id, is_lasting, self.load(now), own_load, now)
            }
            GateCall::Release(id, settlement) => {
                self.fills.release(id, now);
                self.release(id, settlement, now);
                Ruling::Granted
            }
            GateCall::Report => Ruling::Report(self.report(now)),
        }
    }

    /// Enters a turn that another gate has given. Tells whether it is new here.
    pub fn overhear(&mut self, turn: &Turn, now: Instant) -> bool {
        self.advance(now);
        let is_new = self.line.iter().all(|booking| booking.id != turn.id);
        if is_new {
            self.enter(turn, None, now);
            self.demand.note_crowded(&turn.user, turn.crowded_for, now);
        }
        is_new
    }

    /// The share of the cluster's time that is asked for.
    pub fn load(&self, now: Instant) -> f64 {
        self.demand.load_below(TIERS, now) / self.speed(now)
    }

    /// Whether work is waiting for other work.
    pub fn has_standing_line(&self, now: Instant) -> bool {
        let in_line = self.line.iter().filter(|it| it.class != Class::Long && it.is_measured && it.stands(now));
        let (count, left_s) = in_line.fold((0, 0.0), |(count, left_s), it| (count + 1, left_s + it.left_s()));
        count >= STANDING.0 && left_s / self.speed(now) >= STANDING.1
    }

    fn speed(&self, now: Instant) -> f64 {
        let usual = (self.served.get(now) + PRESUMED_WEIGHT) / (self.stood.get(now) + PRESUMED_WEIGHT);
        usual.clamp(SPEEDS.0, SPEEDS.1).min(self.speed_shown(now).map_or(f64::MAX, |shown| shown.max(SPEED_SHOWN_MIN)))
    }

    /// The most that it can have been, for the scans in line to have waited as they have.
    fn speed_shown(&self, now: Instant) -> Option<f64> {
        let scans = || self.line.iter().filter(|it| it.class == Class::Scan && it.is_measured);
        // One alone may just have outlasted its price.
        let eldest = scans().min_by_key(|it| it.made)?;
        let next = scans().filter(|it| it.id != eldest.id).min_by_key(|it| it.made)?;
        let (age_s, begun_s) = ((now - next.made).as_secs_f64(), scans().map(|it| it.price_s).fold(0.0, f64::max));
        (age_s > STANDING.1).then(|| (self.finished_s - next.finished_before_s + begun_s) / age_s)
    }

    /// The share of the time that the tiers before this one leave.
    fn left_for(&self, tier: usize, now: Instant) -> f64 {
        (1.0 - self.demand.load_below(tier, now) / self.speed(now)).max(0.0)
    }

    /// For its light work. It is the whole share for a tier that asks for just that, and none for one that asks for all the time.
    fn sure_share(&self, tier: usize, now: Instant) -> f64 {
        let own = self.demand.load_below(tier + 1, now) - self.demand.load_below(tier, now);
        PASSING_SHARE * ((1.0 - own) / (1.0 - PASSING_SHARE)).max(0.0)
    }

    fn advance(&mut self, now: Instant) {
        let elapsed = self.advanced.replace(now).map_or(Duration::ZERO, |at| now - at);
        // After a long silence it is likelier that this node has been away.
        let elapsed_s = elapsed.min(LONG_FROM).as_secs_f64();
        self.line.retain(|booking| booking.stands(now));
        if self.has_standing_line(now) {
            self.stood.add(elapsed_s, now);
        }
        let speed = self.speed(now);
        self.progress(elapsed_s * speed);
        for tier in 0..TIERS {
            if self.passed_s[tier] > 0.0 {
                let share = PASSING_SHARE.min(self.sure_share(tier, now).max(self.left_for(tier, now)));
                self.passed_s[tier] = (self.passed_s[tier] - elapsed_s * share * speed).max(0.0);
            }
        }
    }

    /// Only the first scan runs out by the clock. If all did, a line that is late would pass for served.
    fn progress(&mut self, work_s: f64) {
        self.line.iter_mut().filter(|it| it.class == Class::Scan).take(1).for_each(|first| first.done_s += work_s);
    }

    fn book(&mut self, bid: &Bid, lapses: Option<Instant>, now: Instant) -> Ruling {
        let tier = self.demand.tier_of(&bid.user, now);
        let is_full = self.demand.load_below(tier + 1, now) / self.speed(now) >= FULL;
        self.demand.note_crowded(&bid.user, if is_full { CROWDED_FOR } else { bid.crowded_for }, now);
        let turn = self.offer(bid, tier, now);
        if self.is_late_for_later_tiers(&turn, bid.patience, tier, now) {
            self.crowded_out[tier] = Some(now);
            self.demand.note_crowded(&bid.user, CROWDED_FOR, now);
        }
        // To refuse a statement that has done more than light work would waste that.
        let has_begun = bid.admitted.is_some_and(|earlier| earlier > LIGHT_MAX || turn.price <= LIGHT_MAX);
        let objection =
            bid.patience.filter(|_| !has_begun).and_then(|it| self.objection(&turn, tier, it, bid.age, now));
        let is_probe = turn.class == Class::Scan && self.moved.is_some_and(|at| at + PROBED_AFTER <= now);
        let objection = objection.filter(|it| !(is_probe && matches!(it, Ruling::Refused { .. })));
        match &objection {
            None => self.enter(&turn, lapses, now),
            Some(Ruling::Refused { .. }) => {
                self.demand.count(&bid.user, turn.price.as_secs_f64(), turn.is_first, now).refusals.add(1.0, now);
                self.refused[tier] = Some(now);
                if is_full && turn.class != Class::Long {
                    self.crowded_out[tier] = Some(now);
                }
                if is_full && tier > 0 && tier == self.demand.greediest {
                    self.demand.note_crowded(&bid.user, FLOOD_REMEMBERED_FOR, now);
                }
            }
            // Or a flood would pass for modest while it waits for its price.
            Some(_) => _ = self.demand.count(&bid.user, 0.0, bid.is_first, now),
        }
        objection.unwrap_or(Ruling::Booked(turn))
    }

    /// Whether a scan would wait long while all tiers together ask for more than there is.
    fn is_late_for_later_tiers(&self, turn: &Turn, patience: Option<Duration>, tier: usize, now: Instant) -> bool {
        let ahead = self.line.iter().filter(|it| it.is_measured && it.rank() <= (turn.class as u8, now + turn.due_in));
        let is_late =
            |patience: Duration| ahead.map(Booking::left_s).sum::<f64>() / self.speed(now) > patience.as_secs_f64();
        turn.class == Class::Scan
            && tier < self.demand.greediest
            && self.load(now) >= OVERFULL
            && patience.is_some_and(is_late)
    }

    fn unmeasured(&self, shape: Shape) -> impl Iterator<Item = &Booking> {
        self.line.iter().filter(move |booking| booking.shape == shape && !booking.is_measured)
    }

    /// The turn that a bid gets if it is let in.
    fn offer(&self, bid: &Bid, tier: usize, now: Instant) -> Turn {
        let (measured, speed) = (self.prices.of(bid.shape), self.speed(now).min(1.0));
        let so_far = || {
            self.unmeasured(bid.shape)
                .map(|booking| (now - booking.made).mul_f64(speed / 2.0))
                .fold(bid.guess, Duration::max)
        };
        let price = measured.unwrap_or_else(so_far);
        let class = match price {
            _ if bid.spent + price >= LONG_FROM => Class::Long,
            _ if price <= LIGHT_MAX && self.may_pass(tier, now) => Class::Light,
            _ => Class::Scan,
        };
        Turn {
            id: bid.id,
            user: bid.user.clone(),
            shape: bid.shape,
            is_measured: measured.is_some(),
            is_first: bid.is_first,
            crowded_for: self.demand.crowded_for(&bid.user, now),
            price,
            class,
            due_in: self.due_in(bid, price, tier, now),
        }
    }

    fn objection(&self, turn: &Turn, tier: usize, patience: Duration, age: Duration, now: Instant) -> Option<Ruling> {
        let (speed, rank, may_ask_again) = (self.speed(now), (turn.class as u8, now + turn.due_in), age < patience);
        let is_ahead = |it: &&Booking| it.rank() <= rank || (turn.class, it.class) == (Class::Long, Class::Long);
        let ahead = || self.line.iter().filter(is_ahead);
        let was_refused = |at: &Option<Instant>| at.is_some_and(|at| (now - at).as_secs_f64() < REMEMBERED_S);
        if self.crowded_out[..tier].iter().flatten().any(|at| now - *at < YIELDED_FOR) {
            let wait = Duration::from_secs_f64(self.line.iter().map(Booking::left_s).sum::<f64>() / speed);
            return Some(Ruling::Refused { wait, retry_after: YIELDED_FOR, crowded_for: turn.crowded_for });
        }
        // Work whose price is not known is let in one at a time.
        if may_ask_again && turn.class != Class::Light && self.unmeasured(turn.shape).next().is_some() {
            return Some(Ruling::Later);
        }
        if ahead().count() <= FEW_AHEAD && !self.refused[..=tier].iter().any(was_refused) {
            return None;
        }
        let wait_s = ahead().map(Booking::left_s).sum::<f64>() / speed;
        let known_s = ahead().filter(|it| it.is_measured).map(Booking::left_s).sum::<f64>() / speed;
        let allowed_s = self.wait_allowed_s(turn, tier, patience, now);
        if wait_s > allowed_s && known_s <= allowed_s && may_ask_again {
            return Some(Ruling::Later);
        }
        // A user who asks for four times what there is should ask a quarter as often.
        let retry_after = Duration::from_secs_f64((wait_s - allowed_s).max(0.1 * self.load(now).clamp(1.0, 10.0)));
        let (wait, crowded_for) = (Duration::from_secs_f64(wait_s), turn.crowded_for);
        (wait_s > allowed_s).then_some(Ruling::Refused { wait, retry_after, crowded_for })
    }

    fn wait_allowed_s(&self, turn: &Turn, tier: usize, patience: Duration, now: Instant) -> f64 {
        let (patience_s, takes_s) = (patience.as_secs_f64(), turn.price.as_secs_f64() / self.speed(now));
        let ends_by = match tier {
            _ if turn.crowded_for.is_zero() => REMEMBERED_S,
            1.. if tier == self.demand.greediest => GREEDY_ENDS_BY,
            _ => MODEST_ENDS_BY,
        };
        // While it waits, those of lower tiers come and go first, and so does the light work of others.
        let passing = (tier + 1..TIERS).map(|other| self.passing[other].get(now)).sum::<f64>() / self.speed(now);
        let left =
            if turn.class == Class::Light { 1.0 } else { (self.left_for(tier, now) - passing.min(0.5)).max(0.0) };
        (patience_s * ends_by - takes_s).max(patience_s * WAIT_ALLOWED_MIN) * left
    }

    fn may_pass(&self, tier: usize, now: Instant) -> bool {
        let (speed, mut ahead_s) = (self.speed(now), 0.0);
        let mut is_late = |booking: &Booking| {
            ahead_s += booking.left_s();
            let takes_s = (now - booking.made).as_secs_f64() + ahead_s / speed;
            booking.tier < tier && booking.is_measured && takes_s > PASSED_ENDS_BY_S.max(2.0 * booking.price_s / speed)
        };
        let mut scans = self.line.iter().filter(|it| it.class == Class::Scan);
        self.passed_s[tier] < PASSING_SAVED_S * speed.min(1.0)
            && (self.sure_share(tier, now) > 0.0 || !scans.any(&mut is_late))
    }

    /// It counts from the statement's beginning, so all its gathers share one deadline.
    fn due_in(&self, bid: &Bid, price: Duration, tier: usize, now: Instant) -> Duration {
        let whole = bid.spent + price;
        let allowed = (whole * DUE_TIMES).min(SECOND).max(whole * 2).saturating_sub(bid.age);
        // A user's own backlog does not come due all at once, and so does not get ahead of others by waiting.
        let own = self.line.iter().filter(|it| it.user == bid.user && it.class != Class::Long);
        let own = Duration::from_secs_f64(own.map(Booking::left_s).sum::<f64>() / self.left_for(tier, now).max(0.25));
        allowed + own.saturating_sub(SECOND) + self.demand.later_by(&bid.user)
    }

    fn enter(&mut self, turn: &Turn, lapses: Option<Instant>, now: Instant) {
        let (tier, price_s) = (self.demand.tier_of(&turn.user, now), turn.price.as_secs_f64());
        self.demand.count(&turn.user, price_s, turn.is_first, now);
        if turn.class == Class::Light {
            self.passed_s[tier] += price_s;
            self.passing[tier].add(price_s, now);
            self.progress(-price_s);
        }
        self.insert(turn, lapses, now);
    }

    fn insert(&mut self, turn: &Turn, lapses: Option<Instant>, now: Instant) {
        let Turn { id, ref user, shape, is_measured, price, class, due_in, .. } = *turn;
        let (tier, price_s, due, user) =
            (self.demand.tier_of(user, now), price.as_secs_f64(), now + due_in, user.clone());
        let place = self.line.partition_point(|it| it.rank() <= (class as u8, due));
        let booking = Booking {
            id,
            user,
            shape,
            tier,
            class,
            price_s,
            is_measured,
            done_s: 0.0,
            made: now,
            finished_before_s: self.finished_s,
            due,
            lapses,
        };
        self.line.insert(place, booking);
        if class == Class::Scan {
            self.moved = Some(now);
        }
    }

    fn release(&mut self, id: BookingId, settlement: Option<Settlement>, now: Instant) {
        let stands = self.has_standing_line(now);
        let booking = self.line.iter().position(|it| it.id == id).map(|place| self.line.remove(place));
        if booking.as_ref().is_some_and(|it| it.class == Class::Scan) {
            self.moved = Some(now);
        }
        let Some(Settlement { shape, cost, is_wide }) = settlement else { return };
        self.prices.learn(shape, cost, now);
        for guessed in self.line.iter_mut().filter(|it| it.shape == shape && !it.is_measured) {
            self.demand.count(&guessed.user, cost.as_secs_f64() - guessed.price_s, false, now);
            (guessed.price_s, guessed.is_measured) = (cost.as_secs_f64(), true);
        }
        let Some(booking) = booking else { return };
        let excess_s = cost.as_secs_f64() - booking.price_s;
        self.demand.count(&booking.user, excess_s, false, now);
        if stands && booking.class != Class::Long {
            self.served.add(cost.as_secs_f64(), now);
        }
        if booking.class != Class::Long {
            self.finished_s += cost.as_secs_f64();
        }
        match booking.class {
            Class::Light => self.passed_s[booking.tier] += excess_s,
            Class::Scan => {
                let is_overtaken = |it: &&mut Booking| {
                    let has_met = is_wide || it.lapses.is_none();
                    has_met && it.rank() <= booking.rank() && it.made + OVERTAKEN_AFTER <= booking.made
                };
                self.line.iter_mut().filter(is_overtaken).for_each(|it| it.class = Class::Long);
                self.line.sort_by_key(Booking::rank);
            }
            Class::Long => {}
        }
    }

    pub fn report(&mut self, now: Instant) -> Vec<UserLoad> {
        self.demand.tier_of("", now);
        let users = self.demand.users.iter().map(|(name, user)| {
            let (statements_a_second, load) = (user.statements.get(now), user.load.get(now));
            UserLoad {
                user: name.clone(),
                tier: user.tier as u8,
                statements_a_second,
                refusals_a_second: user.refusals.get(now),
                load: load / self.speed(now),
                price: Duration::try_from_secs_f64(load / statements_a_second).unwrap_or_default(),
                booked: self.line.iter().filter(|booking| booking.user == *name).count() as u64,
            }
        });
        users.collect()
    }
}
