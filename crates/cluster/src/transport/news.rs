//! Why two silent nodes cannot hold a read up for long, however many nodes it passes through.
//!
//! A read is a chain: its coordinator fetches a manifest through a proxy, asks a relay, which asks a holder, which fetches
//! the manifest too, and all that for each stage. To find a node silent takes a link 450 ms, and at most 600. If each link
//! found out for itself, two nodes could cost any multiple of that.
//!
//! So every request that may make further ones, and its reply, carry the news of who has just been found silent. Nobody later
//! in the chain waits for those again, and whoever is waiting already stops. Each silent node thus costs a read one wait. A
//! relay that dies takes its news with it, which makes three waits for two nodes at worst: 1.8 s.
//!
//! News is only a guess, like any suspicion. It is checked by a ping when it first matters, and it expires by the clock of
//! the first who knew, so no rumour lives on by being passed around.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Longer than a scenario takes.
const TOLD_FOR: Duration = Duration::from_secs(4);
/// With more nodes silent at once, the trouble is hardly theirs.
const TOLD_MAX: usize = 4;

/// The addresses that were found silent, and how long ago.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct News(Vec<(String, Duration)>);

/// When each address was last found silent, by this node or another, unless it has been heard since.
#[derive(Default)]
pub(super) struct Silences(BTreeMap<String, Instant>);

impl Silences {
    pub fn note(&mut self, address: &str, at: Instant) {
        self.0.retain(|_, at| at.elapsed() < TOLD_FOR);
        self.0.entry(address.into()).and_modify(|known| *known = at.max(*known)).or_insert(at);
    }

    pub fn forget(&mut self, address: &str) {
        self.0.remove(address);
    }

    pub fn has(&self, address: &str) -> bool {
        self.0.get(address).is_some_and(|at| at.elapsed() < TOLD_FOR)
    }

    /// `None` in calm times.
    pub fn news(&self) -> Option<News> {
        let recent = self.0.iter().map(|(address, at)| (address.clone(), at.elapsed()));
        let recent = Vec::from_iter(recent.filter(|(_, age)| *age < TOLD_FOR));
        (1..=TOLD_MAX).contains(&recent.len()).then_some(News(recent))
    }
}

impl News {
    /// Each address, with when it was found silent by this node's clock.
    pub(super) fn silences(self) -> impl Iterator<Item = (String, Instant)> {
        self.0.into_iter().filter_map(|(address, age)| Some((address, Instant::now().checked_sub(age)?)))
    }
}
