//! How much each user asks for, and so who goes first.
//!
//! Time alone would not do: people ask seldom for much, and programs often for little, and it is the programs that can try again. So a
//! user's *demand* counts each statement as a quarter of a second at least. Those whose demand is below the cluster's time are of
//! *tier* 0. The others follow by demand, and those that ask about alike share a tier. What is refused counts too, so a flood stays one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

pub(super) const TIERS: usize = 4;
/// Rates are those of about so many seconds. An idle cluster takes a burst of nearly as much work.
pub(super) const REMEMBERED_S: f64 = 6.0;
const STATEMENT_S_MIN: f64 = 0.25;
/// A tier's greediest has at most so many times the demand of its most modest.
const TIER_WIDTH: f64 = 1.5;
/// A newcomer's demand is that of its first moments, but of at least this long.
const FIRST_S_MIN: f64 = 0.5;
/// Each tier's work is due so much later. That wears off at half the pace of the clock, or a user whose tier falls would starve their own earlier work.
const TIER_LATER_BY: Duration = Duration::from_secs(4);
const SORT_EVERY: Duration = Duration::from_millis(50);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);

/// So much a second, lately.
#[derive(Clone, Copy, Default)]
pub(super) struct Rate {
    value: f64,
    at: Option<Instant>,
}

impl Rate {
    pub fn get(&self, now: Instant) -> f64 {
        self.at.map_or(0.0, |at| self.value * (-(now - at).as_secs_f64() / REMEMBERED_S).exp())
    }

    /// An amount below zero corrects an earlier one.
    pub fn add(&mut self, amount: f64, now: Instant) {
        *self = Rate { value: (self.get(now) + amount / REMEMBERED_S).max(0.0), at: Some(now) };
    }

    pub fn is_older_than(&self, age: Duration, now: Instant) -> bool {
        self.at.is_none_or(|at| now - at > age)
    }
}

#[derive(Default)]
pub(super) struct User {
    pub tier: usize,
    later_by: Duration,
    pub statements: Rate,
    pub refusals: Rate,
    /// In seconds of price.
    pub load: Rate,
    /// When it began to ask, after a pause.
    since: Option<Instant>,
    crowded_until: Option<Instant>,
}

impl User {
    fn demand(&self, now: Instant) -> f64 {
        let age_s = self.since.map_or(0.0, |since| (now - since).as_secs_f64()).max(FIRST_S_MIN);
        self.load.get(now).max(self.statements.get(now) * STATEMENT_S_MIN) / (1.0 - (-age_s / REMEMBERED_S).exp())
    }
}

#[derive(Default)]
pub(super) struct Demand {
    pub users: BTreeMap<Arc<str>, User>,
    loads: [Rate; TIERS],
    /// The last tier that has a user.
    pub greediest: usize,
    sorted: Option<Instant>,
}

impl Demand {
    pub fn tier_of(&mut self, user: &str, now: Instant) -> usize {
        if self.sorted.is_none_or(|at| now - at >= SORT_EVERY) {
            self.sort(now);
        }
        self.users.get(user).map_or(0, |user| user.tier)
    }

    /// That of the tiers below this one, together.
    pub fn load_below(&self, tier: usize, now: Instant) -> f64 {
        self.loads[..tier].iter().map(|load| load.get(now)).sum()
    }

    pub fn count(&mut self, user: &Arc<str>, price_s: f64, is_statement: bool, now: Instant) -> &mut User {
        let user = self.users.entry(user.clone()).or_default();
        if user.load.is_older_than(Duration::from_secs_f64(REMEMBERED_S), now) {
            (user.since, user.statements) = (Some(now), Rate::default());
        }
        user.statements.add(f64::from(is_statement), now);
        user.load.add(price_s, now);
        self.loads[user.tier].add(price_s, now);
        user
    }

    /// How much later the user's work is due for their tier.
    pub fn later_by(&self, user: &str) -> Duration {
        self.users.get(user).map_or(Duration::ZERO, |user| user.later_by)
    }

    /// For how much longer the user may have no burst.
    pub fn crowded_for(&self, user: &str, now: Instant) -> Duration {
        self.users.get(user).and_then(|user| user.crowded_until).map_or(Duration::ZERO, |until| until - now)
    }

    pub fn note_crowded(&mut self, user: &Arc<str>, time: Duration, now: Instant) {
        if time > self.crowded_for(user, now) {
            self.count(user, 0.0, false, now).crowded_until = Some(now + time);
        }
    }

    fn sort(&mut self, now: Instant) {
        self.users.retain(|_, user| !user.load.is_older_than(FORGOTTEN_AFTER, now));
        let mut users = Vec::from_iter(self.users.values_mut().map(|user| (user.demand(now), user)));
        users.sort_by(|one, other| one.0.total_cmp(&other.0));
        let (mut tier, mut next_from) = (0, 1.0);
        let worn_off = self.sorted.map_or(Duration::ZERO, |at| (now - at) / 2);
        self.loads = Default::default();
        for (demand, user) in users {
            if demand >= next_from {
                (tier, next_from) = ((TIERS - 1).min(tier + 1), demand * TIER_WIDTH);
            }
            (user.tier, user.later_by) =
                (tier, user.later_by.saturating_sub(worn_off).max(TIER_LATER_BY * tier as u32));
            self.loads[tier].add(user.load.get(now) * REMEMBERED_S, now);
        }
        (self.greediest, self.sorted) = (tier, Some(now));
    }
}
