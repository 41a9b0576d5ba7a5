//! Letting a statement through that keeps conflicting with quicker ones.
//!
//! `turns` helps a commit that only has to decide again. A statement that conflicts must be run again from a new snapshot,
//! and nobody may write to its names from then until its commit. So it claims *precedence* on them: on every node, commits
//! that have yet to begin wait for it. Those that have begun may defeat it once more, and are then gone.
//!
//! Nobody waits for ever. A commit waits only for the claims that it finds on arriving, and a claimant only for older ones.
//! A claim lapses unless it is renewed, which it is only for a few times as long as the statement has taken before.
//!
//! Like a turn it is only a courtesy, on which no outcome depends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tables::{ALL_NAMES, decode, encode};
use tokio::time::{Instant, sleep, timeout};

use crate::loader::Loader;

const TOPIC: &str = "precedence";
const RENEW_EVERY: Duration = Duration::from_millis(250);
/// Longer than a broadcast waits for a silent node.
const LAPSES_AFTER: Duration = Duration::from_secs(2);
/// In the statement's longest attempts.
const HELD_FOR_ATTEMPTS: u32 = 3;
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(5);

/// When a claim was first made, in nanoseconds since 1970, and on which node. Clocks that differ only change who goes first.
type Rank = (u64, String);

/// What one node tells all. Without names, it ends the claim.
#[derive(Serialize, Deserialize)]
struct Claim {
    rank: Rank,
    names: BTreeSet<String>,
}

/// Those that this node has heard of: the names, and until when.
#[derive(Default)]
pub(crate) struct Claims(Mutex<BTreeMap<Rank, (BTreeSet<String>, Instant)>>);

/// Has this node heed claims.
pub(crate) fn serve(loader: &Loader) {
    let loads = loader.loads.clone();
    loader.dataflow.cluster.on_broadcast(TOPIC, move |message| {
        let Claim { rank, names } = decode(message).ok()?;
        loads.claims.0.lock().insert(rank, (names, Instant::now() + LAPSES_AFTER));
        Some(Bytes::new())
    });
}

impl Claims {
    /// Waits for the claims that there are now on any of these names, or only for those that are older than a rank.
    pub async fn wait(&self, names: &[&str], older_than: Option<&Rank>) {
        let mut awaited = self.on(names);
        awaited.retain(|rank| older_than.is_none_or(|ours| rank < ours));
        while !awaited.is_empty() {
            sleep(LOOK_AGAIN_AFTER).await;
            awaited = &awaited & &self.on(names);
        }
    }

    fn on(&self, names: &[&str]) -> BTreeSet<Rank> {
        let mut claims = self.0.lock();
        claims.retain(|_, (claimed, until)| !claimed.is_empty() && *until > Instant::now());
        let overlaps = |claimed: &BTreeSet<String>| {
            claimed.contains(ALL_NAMES) || names.iter().any(|name| *name == ALL_NAMES || claimed.contains(*name))
        };
        claims.iter().filter(|(_, (claimed, _))| overlaps(claimed)).map(|(rank, _)| rank.clone()).collect()
    }
}

/// One statement's claim, which ends when this is dropped.
pub struct Precedence {
    loader: Loader,
    claim: Claim,
    longest_attempt: Duration,
}

impl Precedence {
    /// On no names yet.
    pub fn new(loader: &Loader) -> Precedence {
        let now_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let claim = Claim { rank: (now_ns, loader.dataflow.cluster.address().to_owned()), names: BTreeSet::new() };
        Precedence { loader: Loader { has_precedence: true, ..loader.clone() }, claim, longest_attempt: Duration::ZERO }
    }

    /// The one that the statement is to commit through.
    pub fn loader(&self) -> &Loader {
        &self.loader
    }

    /// Adds the names that were at stake in an attempt which was lost, and took so long.
    pub fn extend(&mut self, names: Vec<String>, took: Duration) {
        self.claim.names.extend(names);
        self.longest_attempt = self.longest_attempt.max(took);
    }

    /// Runs an attempt once older claims have ended, and holds this one meanwhile.
    pub async fn during<T>(&self, attempt: impl Future<Output = T>) -> T {
        self.announce().await;
        let names = Vec::from_iter(self.claim.names.iter().map(String::as_str));
        tokio::select! {
            () = self.loader.loads.claims.wait(&names, Some(&self.claim.rank)) => {}
            () = self.keep_renewing() => {}
        }
        let mut attempt = std::pin::pin!(attempt);
        tokio::select! {
            outcome = &mut attempt => outcome,
            _ = timeout(HELD_FOR_ATTEMPTS * self.longest_attempt, self.keep_renewing()) => attempt.await,
        }
    }

    async fn keep_renewing(&self) {
        loop {
            sleep(RENEW_EVERY).await;
            self.announce().await;
        }
    }

    async fn announce(&self) {
        self.loader.dataflow.cluster.ask_to_wait(TOPIC, encode(&self.claim)).await;
    }
}

impl Drop for Precedence {
    fn drop(&mut self) {
        let cluster = self.loader.dataflow.cluster.clone();
        let ended = encode(&Claim { rank: self.claim.rank.clone(), names: BTreeSet::new() });
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move { cluster.broadcast(TOPIC, ended).await });
        }
    }
}
