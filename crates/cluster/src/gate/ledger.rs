//! The gate's rules: a picture of the slowest holder's line, and who may join it.
//!
//! **Work stays booked until it is released.** So a wrong price cannot make the line grow, and only changes how long it is let become.
//!
//! *The order.* Cheap work is due sooner than dear work, and each [tier](super::demand) later than the one before. Light work passes all
//! scans, for a third of the time at most, and only while that makes nobody of a lower tier late.
//!
//! *Who is let in.* A statement is refused only if all of this holds:
//!
//! - Its tier and those before it have lately asked for nearly all of the cluster's time. So a burst passes, and nobody is refused while
//!   there is time to spare.
//! - It would wait for too long. For the last tier that is about its patience, and for the others nearly twice that.
//! - More than a few are ahead of it, or others have just been refused. So a few clients that each wait for their answer never are.
//!
//! A price is processor time. The *speed* is how much of that the cluster gets through in a second while a line stands. It takes in
//! slow machines, messages and upkeep.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::demand::{Demand, REMEMBERED_S, Rate, TIERS};
use super::fills::Fills;
use super::prices::Prices;
use super::{Bid, BookingId, Class, GateCall, Ruling, Shape, Turn, UserLoad};

const SECOND: Duration = Duration::from_secs(1);
const LIGHT_MAX: Duration = Duration::from_millis(32);
const LONG_FROM: Duration = Duration::from_secs(2);
/// Work is due after so many times its price, within a second or else twice its price.
const DUE_TIMES: u32 = 8;
const TIER_LATER_BY: Duration = Duration::from_secs(2);
/// Each tier's light work passes for this share of the time, and can save up so many seconds of that.
const PASSING_SHARE: f64 = 1.0 / 3.0;
const PASSING_SAVED_S: f64 = 0.4;
/// Below this load there is time to spare.
const FULL: f64 = 0.9;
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
/// A booking whose release is lost goes so long after it was due, or once one that came so much later has overtaken it.
const LAPSES_AFTER: Duration = Duration::from_secs(2);
const OVERTAKEN_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Ledger {
    /// In the order of service.
    line: Vec<Booking>,
    demand: Demand,
    prices: Prices,
    fills: Fills,
    /// For each tier: the seconds by which its light work has passed beyond its share, and when one was last refused.
    passed_s: [f64; TIERS],
    refused: [Option<Instant>; TIERS],
    /// The time in which a line has stood, and the work that was done in it.
    stood: Rate,
    served: Rate,
    advanced: Option<Instant>,
}

struct Booking {
    id: BookingId,
    user: Arc<str>,
    tier: usize,
    class: Class,
    price_s: f64,
    is_measured: bool,
    /// How much of it should have been done by now.
    done_s: f64,
    made: Instant,
    due: Instant,
    lapses: Instant,
}

impl Booking {
    fn rank(&self) -> (u8, Instant) {
        (self.class as u8, self.due)
    }

    fn left_s(&self) -> f64 {
        (self.price_s - self.done_s).clamp(self.price_s / 10.0, self.price_s)
    }
}

impl Ledger {
    pub fn answer(&mut self, call: GateCall, now: Instant) -> Ruling {
        self.advance(now);
        match call {
            GateCall::Book(bid) => self.book(&bid, now),
            GateCall::Fill(id, statement) => {
                let own_load = self.prices.load_of(statement, now) / self.speed(now);
                self.fills.book(id, self.load(now), own_load, now)
            }
            GateCall::Release(id, cost) => {
                self.fills.release(id, now);
                self.release(id, cost, now);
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
            let tier = self.demand.tier_of(&turn.user, now);
            self.enter(turn, tier, now);
        }
        is_new
    }

    /// The share of the cluster's time that is asked for.
    pub fn load(&self, now: Instant) -> f64 {
        self.demand.load_below(TIERS, now) / self.speed(now)
    }

    /// Whether work is waiting for other work.
    pub fn has_standing_line(&self, now: Instant) -> bool {
        let in_line = self.line.iter().filter(|it| it.class != Class::Long && it.is_measured && now < it.lapses);
        let (count, left_s) = in_line.fold((0, 0.0), |(count, left_s), it| (count + 1, left_s + it.left_s()));
        count >= STANDING.0 && left_s / self.speed(now) >= STANDING.1
    }

    fn speed(&self, now: Instant) -> f64 {
        ((self.served.get(now) + PRESUMED_WEIGHT) / (self.stood.get(now) + PRESUMED_WEIGHT)).clamp(SPEEDS.0, SPEEDS.1)
    }

    /// The share of the time that the tiers before this one leave.
    fn left_for(&self, tier: usize, now: Instant) -> f64 {
        (1.0 - self.demand.load_below(tier, now) / self.speed(now)).max(0.0)
    }

    fn advance(&mut self, now: Instant) {
        let elapsed = self.advanced.replace(now).map_or(Duration::ZERO, |at| now - at);
        // After a long silence it is likelier that this node has been away.
        let elapsed_s = elapsed.min(LONG_FROM).as_secs_f64();
        self.line.retain(|booking| now < booking.lapses);
        if self.has_standing_line(now) {
            self.stood.add(elapsed_s, now);
        }
        let speed = self.speed(now);
        self.progress(elapsed_s * speed);
        for tier in 0..TIERS {
            if self.passed_s[tier] > 0.0 {
                let share = PASSING_SHARE.min(self.left_for(tier, now));
                self.passed_s[tier] = (self.passed_s[tier] - elapsed_s * share * speed).max(0.0);
            }
        }
    }

    /// Only the first scan runs out by the clock. If all did, a line that is late would pass for served.
    fn progress(&mut self, work_s: f64) {
        self.line.iter_mut().filter(|it| it.class == Class::Scan).take(1).for_each(|first| first.done_s += work_s);
    }

    fn book(&mut self, bid: &Bid, now: Instant) -> Ruling {
        let (tier, speed) = (self.demand.tier_of(&bid.user, now), self.speed(now));
        let measured = self.prices.of(bid.shape);
        let price = measured.unwrap_or(bid.guess);
        let class = match price {
            _ if bid.spent + price >= LONG_FROM => Class::Long,
            _ if price <= LIGHT_MAX && self.may_pass(tier, now) => Class::Light,
            _ => Class::Scan,
        };
        let due_in = self.due_in(bid, price, tier, speed);
        let (id, user, shape, is_first) = (bid.id, bid.user.clone(), bid.shape, bid.admitted.is_none());
        let turn = Turn { id, user, shape, is_measured: measured.is_some(), is_first, price, class, due_in };

        // To refuse a statement that has done more than light work would waste that.
        let has_begun = bid.admitted.is_some_and(|earlier| earlier > LIGHT_MAX || price <= LIGHT_MAX);
        if let Some(patience) = bid.patience.filter(|_| !has_begun) {
            let rank = (class as u8, now + due_in);
            let ahead =
                || self.line.iter().filter(|it| it.rank() <= rank || (class, it.class) == (Class::Long, Class::Long));
            let wait_s = ahead().map(Booking::left_s).sum::<f64>() / speed;
            let allowed_s = self.wait_allowed_s(tier, class, price.as_secs_f64() / speed, patience, now);
            let was_refused = |at: &Option<Instant>| at.is_some_and(|at| (now - at).as_secs_f64() < REMEMBERED_S);
            let are_few = ahead().count() <= FEW_AHEAD && !self.refused[..=tier].iter().any(was_refused);
            if wait_s > allowed_s && !are_few {
                let known_s = ahead().filter(|it| it.is_measured).map(Booking::left_s).sum::<f64>() / speed;
                if known_s <= allowed_s && bid.age < patience {
                    return Ruling::Later;
                }
                self.demand.count(&bid.user, price.as_secs_f64(), is_first, now).refusals.add(1.0, now);
                self.refused[tier] = Some(now);
                // A user who asks for four times what is left should ask a quarter as often.
                let excess = self.load(now).clamp(1.0, 10.0);
                let retry_after = Duration::from_secs_f64((wait_s - allowed_s).max(0.1 * excess));
                return Ruling::Refused { wait: Duration::from_secs_f64(wait_s), retry_after };
            }
        }
        self.enter(&turn, tier, now);
        Ruling::Booked(turn)
    }

    fn wait_allowed_s(&self, tier: usize, class: Class, takes_s: f64, patience: Duration, now: Instant) -> f64 {
        let patience_s = patience.as_secs_f64();
        if self.demand.load_below(tier + 1, now) / self.speed(now) < FULL {
            return patience_s * REMEMBERED_S;
        }
        let ends_by = if tier > 0 && tier == self.demand.greediest { GREEDY_ENDS_BY } else { MODEST_ENDS_BY };
        // While it waits, those of lower tiers come and go first.
        let left = if class == Class::Light { 1.0 } else { self.left_for(tier, now) };
        (patience_s * ends_by - takes_s).max(patience_s * WAIT_ALLOWED_MIN) * left
    }

    fn may_pass(&self, tier: usize, now: Instant) -> bool {
        let (speed, mut ahead_s) = (self.speed(now), 0.0);
        let mut is_late = |booking: &Booking| {
            ahead_s += booking.left_s();
            let takes_s = (now - booking.made).as_secs_f64() + ahead_s / speed;
            booking.tier < tier && booking.is_measured && takes_s > MODEST_ENDS_BY.max(2.0 * booking.price_s / speed)
        };
        self.passed_s[tier] < PASSING_SAVED_S
            && !self.line.iter().filter(|it| it.class == Class::Scan).any(&mut is_late)
    }

    /// It counts from the statement's beginning, so all its gathers share one deadline.
    fn due_in(&self, bid: &Bid, price: Duration, tier: usize, speed: f64) -> Duration {
        let whole = bid.spent + price;
        let allowed = (whole * DUE_TIMES).min(SECOND).max(whole * 2).saturating_sub(bid.age);
        // A flood that has just begun is of no high tier yet, and holds up the others for a second at most.
        let own = self.line.iter().filter(|it| it.user == bid.user && it.class != Class::Long && it.is_measured);
        let own = Duration::from_secs_f64(own.map(Booking::left_s).sum::<f64>() / speed);
        allowed + own.saturating_sub(SECOND) + TIER_LATER_BY * tier as u32
    }

    fn enter(&mut self, turn: &Turn, tier: usize, now: Instant) {
        let Turn { id, ref user, is_measured, is_first, price, class, due_in, .. } = *turn;
        let (price_s, due) = (price.as_secs_f64(), now + due_in);
        self.demand.count(user, price_s, is_first, now);
        if class == Class::Light {
            self.passed_s[tier] += price_s;
            self.progress(-price_s);
        }
        let place = self.line.partition_point(|it| it.rank() <= (class as u8, due));
        let ahead_s = self.line[..place].iter().map(Booking::left_s).sum::<f64>() / self.speed(now);
        let lapses = due + Duration::from_secs_f64(ahead_s) + price * 2 + LAPSES_AFTER;
        let user = user.clone();
        let booking = Booking { id, user, tier, class, price_s, is_measured, done_s: 0.0, made: now, due, lapses };
        self.line.insert(place, booking);
    }

    fn release(&mut self, id: BookingId, cost: Option<(Shape, Duration)>, now: Instant) {
        let stands = self.has_standing_line(now);
        let booking = self.line.iter().position(|it| it.id == id).map(|place| self.line.remove(place));
        let Some((shape, cost)) = cost else { return };
        self.prices.learn(shape, cost, now);
        let Some(booking) = booking else { return };
        let excess_s = cost.as_secs_f64() - booking.price_s;
        self.demand.count(&booking.user, excess_s, false, now);
        if stands && booking.class != Class::Long {
            self.served.add(cost.as_secs_f64(), now);
        }
        match booking.class {
            Class::Light => self.passed_s[booking.tier] += excess_s,
            Class::Scan => {
                self.line.retain(|it| it.rank() > booking.rank() || it.made + OVERTAKEN_AFTER > booking.made)
            }
            Class::Long => {}
        }
    }

    fn report(&mut self, now: Instant) -> Vec<UserLoad> {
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
