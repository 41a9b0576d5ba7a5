//! What repair remembers between passes, so that a pass costs what has changed, and a bystander of a commit makes none.
//!
//! This only chooses when to look, and at which files. A mistake here delays a repair or a collection until the next survey. It
//! cannot make anything garbage: see `collect`.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::scratch::is_scratch;
use super::tree::part::Part;
use crate::catalog::record::{self, Revision};
use crate::catalog::view::View;
use crate::{Segment, Shard};

/// To look for more files one by one would cost more than to list the disk.
const UNSETTLED_MAX: usize = 2000;

#[derive(Default)]
pub(super) struct Agenda {
    /// What the names reached at the last pass.
    pub named: Arc<Part>,
    /// The same for the manifests that were superseded or proposed.
    pub spared: Part,
    /// The files that may be here, and are not known to belong here.
    pub unsettled: BTreeSet<Segment>,
    /// Those of them that have only just come.
    pub fresh: BTreeSet<Segment>,
    /// What this node owes, and could not get.
    pub missing: BTreeSet<Segment>,
    /// An epoch, and the files from before it was seen here that its catalog has not accounted for. See `given_up`.
    pub disowned: Option<(u64, BTreeSet<Segment>)>,
    seen: Seen,
}

/// The catalog at the last pass.
#[derive(Default)]
struct Seen {
    revision: Revision,
    epoch: u64,
    map_stamp: Revision,
    names: usize,
    /// The keys of the superseded manifests that concerned this node.
    superseded: BTreeSet<String>,
}

impl Agenda {
    pub fn note_arrivals(&mut self, arrivals: Vec<Segment>) {
        self.fresh = arrivals.into_iter().filter(|segment| !is_scratch(segment)).collect();
        self.unsettled.extend(&self.fresh);
    }

    pub fn needs_survey(&self, view: &View) -> bool {
        (view.map_stamp, view.epoch) != (self.seen.map_stamp, self.seen.epoch) || self.unsettled.len() > UNSETTLED_MAX
    }

    /// Whether there is anything for a pass to do. A manifest that is merely cached here can wait for one.
    pub fn is_due(&mut self, view: &View) -> bool {
        let open = view.state.open_writes().unwrap_or_default();
        let is_cached = |it: &Segment| it.shard().is_none() && !holds(view, it.home(view.map.shard_count()));
        let can_be_settled = |segment: &Segment| !open.contains(&segment.write()) && !is_cached(segment);
        let is_due = self.has_news(view) || self.unsettled.iter().any(can_be_settled);
        if !is_due {
            self.seen.revision = view.revision;
        }
        is_due
    }

    /// Tells whether anything that concerns this node has changed since the last time.
    pub fn take_news(&mut self, view: &View) -> bool {
        let has_news = self.has_news(view);
        let View { revision, epoch, map_stamp, .. } = *view;
        self.seen = Seen { revision, epoch, map_stamp, names: names(view).count(), superseded: concerning(view) };
        has_news
    }

    fn has_news(&self, view: &View) -> bool {
        let explained = BTreeSet::from_iter(view.state.superseded.iter().map(|(.., it)| it.name.as_str()));
        let is_new = |(name, stamp)| self.seen.revision < stamp && stamp <= view.revision && !explained.contains(name);
        concerning(view) != self.seen.superseded || names(view).count() != self.seen.names || names(view).any(is_new)
    }
}

fn names(view: &View) -> impl Iterator<Item = (&str, Revision)> {
    view.state.bindings.iter().filter_map(|(key, binding)| Some((key.strip_prefix(record::NAMES)?, binding.stamp)))
}

fn concerning(view: &View) -> BTreeSet<String> {
    let holds_any = |shards: &Vec<Shard>| shards.iter().any(|&shard| holds(view, shard));
    let concerning = view.state.superseded.iter().filter(|(.., it)| it.concerns.as_ref().is_none_or(holds_any));
    concerning.map(|(_, key, _)| key.clone()).collect()
}

pub(crate) fn holds(view: &View, shard: Shard) -> bool {
    view.me.is_some_and(|me| view.map.holders(shard).contains(&me))
}

pub(crate) fn held_shards(view: &View) -> BTreeSet<Shard> {
    (0..view.map.shard_count()).filter(|&shard| holds(view, shard)).collect()
}
