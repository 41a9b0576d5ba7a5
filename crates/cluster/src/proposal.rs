//! A change that readers will see is proposed first, and enacted only when the catalog cannot forget the proposal.
//!
//! Five voters decide by three. What only three know is forgotten if two of them stay away and the third comes back
//! with an old disk (`voter::resume`), and no look at the voters beforehand can rule out that the other two die just then.
//!
//! ```text
//! propose    the catalog has the change, but the key is as it was; whatever else would change the key must wait
//! margin     four voters have the proposal
//! enact      the change is made, and the proposal removed
//! ```
//!
//! A proposal is never withdrawn. Its writer enacts it, or the next writer, or a voter's node. So one that is forgotten
//! was never seen, and an enactment that is forgotten leaves its proposal behind, to be enacted again.
//!
//! Readers answer the old way while a proposal waits, which they must if two nodes are down. That would be wrong beside
//! a forgotten enactment. But the catalog forgets only after [`FORGETS_AFTER`] without a leader, so a node *doubts* just
//! those proposals that it finds on starting or after such a gap, and has them enacted before it answers for their keys.
//!
//! Five nodes with two down could not do that. So a proposal that waits for voters is *suspended*, by a node that has
//! no doubt of it. It has then never been enacted, and is not until four voters know that it is suspended no more.
//!
//! [`FORGETS_AFTER`]: crate::catalog::FORGETS_AFTER

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::catalog::record::{self, Proposal};
use crate::catalog::{Outcome, Read, Transaction};
use crate::node::{Node, RETRY_AFTER};
use crate::placement::voters_for_a_change;
use crate::view::KnownProposal;
use crate::{Error, Result};

const TEND_EVERY: Duration = Duration::from_millis(500);
/// No step of tending takes longer, so a suspension is never sent into a catalog that has had time to forget.
const SUSPEND_AFTER: Duration = Duration::from_secs(1);
/// What the voters' leader may take to give a voter up and let a learner catch up.
const VOTER_REPLACED_WITHIN: Duration = Duration::from_secs(25);

impl Node {
    /// Does what `swap` would do to a key, in two steps. The first also makes the changes of `meanwhile`.
    ///
    /// If another's proposal was in the way, that is enacted instead. As ever, only what `swap` reads can tell.
    pub async fn swap(&self, key: &str, swap: Transaction, meanwhile: Transaction) -> Result<Outcome> {
        let Transaction { expected, changes, reads } = swap;
        let proposal_key = proposal_key(key);
        let propose = Transaction { expected, reads: reads.clone(), ..meanwhile }.expect(&proposal_key, 0);
        let propose = propose.put(&proposal_key, &Proposal { changes, is_suspended: false });
        let outcome = self.transact(&propose.read(Read::Key, &proposal_key)).await?;
        match outcome.found.get(&proposal_key) {
            Some(stored) => self.enact(key, KnownProposal::read(stored)?, reads).await,
            None => Ok(outcome),
        }
    }

    /// Returns an outcome in which the proposal has been enacted, by this node or another.
    pub async fn enact(&self, key: &str, mut known: KnownProposal, reads: Vec<Read>) -> Result<Outcome> {
        let proposal_key = proposal_key(key);
        loop {
            self.await_margin().await?;
            let Proposal { changes, is_suspended } = known.proposal;
            let step = Transaction { reads: reads.clone(), ..Transaction::default() };
            let step = if is_suspended {
                step.put(&proposal_key, &Proposal { changes, is_suspended: false })
            } else {
                Transaction { changes, ..step }.set(&proposal_key, None)
            };
            let outcome =
                self.transact(&step.expect(&proposal_key, known.stamp).read(Read::Key, &proposal_key)).await?;
            match outcome.found.get(&proposal_key).filter(|stored| stored.created == known.created) {
                Some(stored) => known = KnownProposal::read(stored)?,
                None => return Ok(outcome),
            }
        }
    }

    /// Looks after the proposals whose writers have died or lack voters. Some voter lives as long as the catalog does.
    pub async fn tend_proposals(self: Arc<Self>) {
        loop {
            sleep(TEND_EVERY).await;
            let state = self.view().state;
            if state.proposals.is_empty() || self.catalog.voting().is_some_and(|voting| !voting.votes_here) {
                continue;
            }
            let tending = state.proposals.iter().map(|(key, known)| self.tend(key, known.clone()));
            if let Err(error) = try_join_all(tending).await.and(self.refresh().await) {
                tracing::warn!(%error, "a change is still waiting to be made");
            }
        }
    }

    async fn tend(&self, key: &str, known: KnownProposal) -> Result<()> {
        if timeout(SUSPEND_AFTER, self.catalog.with_margin()).await.is_ok() {
            timeout(SUSPEND_AFTER, self.enact(key, known, Vec::new())).await.ok().transpose()?;
        } else if !known.proposal.is_suspended && self.has_watched_since(known.stamp) {
            let (key, suspended) = (proposal_key(key), Proposal { is_suspended: true, ..known.proposal });
            let suspend = Transaction::default().expect(&key, known.stamp).put(&key, &suspended);
            timeout(SUSPEND_AFTER, self.transact(&suspend)).await.ok().transpose()?;
        }
        Ok(())
    }

    /// Returns once all that the catalog had at the call is in more logs than a bare quorum.
    pub async fn await_margin(&self) -> Result<()> {
        tokio::select! {
            biased;
            () = self.catalog.with_margin() => Ok(()),
            reason = self.margin_is_hopeless() => Err(Error::Unreachable(reason)),
        }
    }

    async fn margin_is_hopeless(&self) -> String {
        let patience = self.unreachable_timeout();
        let deadline = Instant::now() + patience;
        sleep(patience / 4).await;
        let has_leader = matches!(timeout_at(deadline, self.refresh()).await, Ok(Ok(_)));
        let replaced_by = Instant::now() + VOTER_REPLACED_WITHIN;
        sleep_until(deadline).await;
        // A leader replaces the lost voters, if there are nodes to take their seats.
        loop {
            let map = self.view().map;
            let (up, needed) = (map.up().count(), voters_for_a_change(map.node_count()));
            if up < needed {
                let remedy = "start or add one, or retire a lost one";
                return format!("a change needs {needed} nodes and {up} are up: {remedy}");
            } else if !has_leader || Instant::now() >= replaced_by {
                return "too few of the catalog's voters are reachable to make a change".into();
            }
            sleep(RETRY_AFTER).await;
        }
    }
}

fn proposal_key(key: &str) -> String {
    format!("{}{key}", record::PROPOSALS)
}
