//! What a node answers from: its view, with the notices that have come since, for as long as its `lease` allows.
//!
//! Notices may overtake each other. That does no harm to a reader of one name, but a reader of several could see half a
//! commit: if the first commit changed `a` and `b` and the second changed `b` again, the second's notice brings the
//! first's `b` without its `a`. So each notice has a digest of all the names as of its revision. A cache that matches
//! its latest notice is the catalog at one revision; one that does not has such a reader wait for a heartbeat.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use super::FORGETS_AFTER;
use super::clock::{Moment, Sightings};
use super::notice::names_digest;
use super::record::{Fitness, Revision};
use super::view::{Binding, Bindings, KnownProposal, View};
use crate::placement::LEASE;

/// The share of a lease that its holder uses. The rest allows for clocks that run at different rates.
const LEASE_USED: f64 = 0.95;

#[derive(Default)]
pub(super) struct Cache {
    pub view: View,
    /// When the heartbeat began that brought the view.
    pub renewed: Option<Moment>,
    /// When an answer was last not believed. Whoever mends that catalog may put an earlier one in its place.
    pub refused: Option<Instant>,
    /// The catalog has forgotten nothing since this revision, so later proposals are not in doubt.
    pub watched_from: Revision,
    /// Changes that are newer than the view.
    pub notices: BTreeMap<String, Noticed>,
    /// Proposals that are newer than the view.
    pub warnings: Vec<Warning>,
    /// The latest warning that this node may have confirmed as a bystander.
    pub stood_by: Revision,
    pub last_reader: Option<Instant>,
    pub sightings: Sightings,
    /// Those of the view, with the notices applied.
    pub bindings: Arc<Bindings>,
    /// Whether a notice has overtaken another, so that the catalog never had the names as `bindings` does.
    pub has_gap: bool,
    pub controller: Option<ControllerSeen>,
    /// What the next heartbeat will say.
    pub fitness: Fitness,
    pub recoveries: u64,
    /// From before a heartbeat that waives the lease is sent, until one that does not has come back.
    pub is_waived: bool,
}

pub(super) struct Noticed {
    pub revision: Revision,
    pub binding: Option<Binding>,
    pub names_digest: u64,
    pub at: Instant,
}

pub(super) struct Warning {
    pub stamp: Revision,
    pub proposed: Vec<(String, Option<Bytes>)>,
    pub at: Instant,
}

#[derive(Clone)]
pub(crate) struct ControllerSeen {
    pub address: Option<String>,
    pub stamp: Revision,
    /// When a heartbeat first and last found this stamp.
    pub first: Instant,
    pub last: Instant,
}

/// The names as the catalog had them at one revision.
#[derive(Clone)]
pub(crate) struct Consistent {
    pub bindings: Arc<Bindings>,
    /// The proposals that were waiting then.
    pub proposed: Vec<Proposed>,
    /// The full keys of the writes that were running then.
    pub being_written: BTreeSet<String>,
    /// The keys of the names that may have been changed already, though their writers have yet to be told so. None of
    /// them was wanted. Each is with whether it is to have a value.
    pub lagging: Vec<(String, bool)>,
    pub epoch: u64,
}

#[derive(Clone)]
pub(crate) struct Proposed {
    /// What it would make of each key.
    pub bindings: BTreeMap<String, Option<Binding>>,
    /// Present if the catalog may have forgotten that it was enacted. Once that is settled: whether it counts as enacted.
    pub doubt: Option<Arc<OnceLock<bool>>>,
}

impl Cache {
    /// Whether the last heartbeat that came back is so recent that no other process can hold this node's lease.
    pub fn is_recent(&self, now: Moment) -> bool {
        self.view.is_up() && self.is_younger_than(LEASE, now)
    }

    fn is_younger_than(&self, age: Duration, now: Moment) -> bool {
        self.renewed.is_some_and(|renewed| now.since(renewed) < age.mul_f64(LEASE_USED))
    }

    /// Whether no node can have shown a later value of any key that is wanted.
    pub fn is_valid_for(&self, is_wanted: impl Fn(&str) -> bool, now: Moment) -> bool {
        !self.is_waived && self.is_recent(now) && !self.changing().any(|(key, _)| is_wanted(key))
    }

    /// The keys that a proposal may have changed by now, each with whether it would have a value.
    pub fn changing(&self) -> impl Iterator<Item = (&str, bool)> {
        let proposals = self.view.state.proposals.values().filter(|known| !known.proposal.is_suspended);
        let viewed = proposals.flat_map(|known| known.proposal.bindings().map(|change| (known.stamp, change)));
        let warned = self.warnings.iter().flat_map(|it| it.proposed.iter().map(|change| (it.stamp, change)));
        let is_news = |(stamp, (key, value)): &(Revision, &(String, Option<Bytes>))| match self.bindings.get(key) {
            Some(binding) => binding.stamp < *stamp && Some(&binding.value) != value.as_ref(),
            None => value.is_some(),
        };
        viewed.chain(warned).filter(is_news).map(|(_, (key, value))| (key.as_str(), value.is_some()))
    }

    /// Whether a change that is under way as far as this node knows may have been acknowledged.
    pub fn may_miss_notice(&self) -> bool {
        let proposed = self.view.state.proposals.values().map(|known| known.created);
        proposed.chain(self.warnings.iter().map(|warning| warning.stamp)).any(|stamp| stamp <= self.stood_by)
    }

    pub fn get(&self, key: &str) -> Option<Binding> {
        self.bindings.get(key).cloned()
    }

    /// To be called when the view or the notices have changed.
    pub fn apply_notices(&mut self) {
        self.bindings = self.view.state.bindings.clone();
        for (key, noticed) in &self.notices {
            match noticed.binding.clone() {
                Some(binding) => Arc::make_mut(&mut self.bindings).insert(key.clone(), binding),
                None => Arc::make_mut(&mut self.bindings).remove(key),
            };
        }
        let values = self.bindings.iter().map(|(key, binding)| (key, &binding.value));
        let latest = self.notices.values().max_by_key(|noticed| noticed.revision);
        self.has_gap = latest.is_some_and(|latest| latest.names_digest != names_digest(values));
    }

    pub fn consistent(&self, bindings: &Arc<Bindings>, lagging: Vec<(String, bool)>) -> Consistent {
        let state = &self.view.state;
        let proposed = state.proposals.iter().map(|(key, known)| Proposed {
            bindings: state.proposed.get(key).cloned().unwrap_or_default(),
            doubt: self.doubts(known).then(Arc::default),
        });
        let being_written = state.writes.values().flat_map(|write| write.record.keys()).collect();
        Consistent {
            bindings: bindings.clone(),
            proposed: proposed.collect(),
            being_written,
            lagging,
            epoch: self.view.epoch,
        }
    }

    /// `None` once the catalog has had time to forget what the view has, or has not been believed since.
    pub fn remembered_until(&self, now: Moment) -> Option<Instant> {
        let renewed = self.renewed.filter(|renewed| self.refused.is_none_or(|refused| refused < renewed.instant))?;
        let left = FORGETS_AFTER.mul_f64(LEASE_USED).checked_sub(now.since(renewed))?;
        Some(now.instant + left)
    }

    /// Whether others may have seen a proposal enacted, though the catalog does not show it.
    pub fn doubts(&self, known: &KnownProposal) -> bool {
        !known.proposal.is_suspended && known.stamp <= self.watched_from
    }
}
