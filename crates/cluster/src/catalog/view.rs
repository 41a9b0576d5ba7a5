//! A node's copy of the catalog, as of one revision.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;

use super::record::{Proposal, Revision, Superseded, WriteRecord, WriteState};
use super::snapshot::{HeldManifests, Hold};
use super::{Outcome, Stored, record};
use crate::encoding::decode;
use crate::placement::{Map, MapChanges};
use crate::{Error, NodeId, Result, Segment, WriteId};

#[derive(Clone, Default)]
pub(crate) struct View {
    pub revision: Revision,
    /// Empty until the cluster is founded.
    pub map: Arc<Map>,
    pub map_stamp: Revision,
    /// Those that led to the map.
    pub map_changes: Arc<MapChanges>,
    pub me: Option<NodeId>,
    pub state: Arc<State>,
}

impl View {
    /// See [`crate::Cluster::is_upgraded`].
    pub fn is_upgraded(&self) -> bool {
        self.state.release == format::RELEASE || self.map.members.len() == 1
    }

    pub fn is_up(&self) -> bool {
        self.me.is_some_and(|me| self.map.members[&me].is_up())
    }
}

/// The keys under [`record::STATE`], by their full names.
#[derive(Default)]
pub(crate) struct State {
    pub stamp: Revision,
    /// Of [`record::SHARDS`].
    pub shards_stamp: Revision,
    /// See [`record::RELEASE`].
    pub release: u32,
    /// Names and values.
    pub bindings: Arc<Bindings>,
    /// By the first key that they would change.
    pub proposals: BTreeMap<String, KnownProposal>,
    pub writes: BTreeMap<String, KnownWrite>,
    /// Oldest first.
    pub superseded: Vec<(Revision, String, Superseded)>,
    pub retiring: BTreeSet<String>,
}

/// By their full keys.
pub(crate) type Bindings = BTreeMap<String, Binding>;

#[derive(Clone)]
pub(crate) struct Binding {
    pub stamp: Revision,
    pub value: Bytes,
    /// What a name's value points at.
    pub hold: Option<Arc<Hold>>,
}

impl Binding {
    pub fn new(key: &str, stamp: Revision, value: Bytes, holds: &HeldManifests) -> Result<Binding> {
        let hold = if key.starts_with(record::NAMES) { Some(holds.hold(decode(&value)?)) } else { None };
        Ok(Binding { stamp, value, hold })
    }
}

#[derive(Clone)]
pub(crate) struct KnownProposal {
    pub created: Revision,
    pub stamp: Revision,
    pub proposal: Proposal,
}

impl KnownProposal {
    pub fn read(stored: &Stored) -> Result<KnownProposal> {
        Ok(KnownProposal { created: stored.created, stamp: stored.stamp, proposal: decode(&stored.value)? })
    }
}

pub(crate) struct KnownWrite {
    pub id: WriteId,
    pub stamp: Revision,
    pub record: WriteRecord,
}

impl State {
    pub fn read(outcome: &Outcome, holds: &HeldManifests) -> Result<State> {
        let mut state = State {
            stamp: outcome.stamp(record::STATE_STAMP),
            shards_stamp: outcome.stamp(record::SHARDS),
            ..State::default()
        };
        for (key, stored) in &outcome.found {
            let (key, stamp, value) = (key.clone(), stored.stamp, &stored.value);
            if key.starts_with(record::NAMES) || key.starts_with(record::VALUES) {
                let binding = Binding::new(&key, stamp, value.clone(), holds)?;
                Arc::make_mut(&mut state.bindings).insert(key, binding);
            } else if let Some(changed) = key.strip_prefix(record::PROPOSALS) {
                state.proposals.insert(changed.into(), KnownProposal::read(stored)?);
            } else if key == record::RELEASE {
                state.release = decode(value)?;
                if state.release > format::RELEASE {
                    return Err(Error::Invalid("the cluster has been upgraded past this version of whatif".into()));
                }
            } else if key.starts_with(record::WRITES) {
                state.writes.insert(key, KnownWrite { id: WriteId(stored.created), stamp, record: decode(value)? });
            } else if key.starts_with(record::SUPERSEDED) {
                state.superseded.push((stamp, key, decode(value)?));
            } else if let Some(address) = key.strip_prefix(record::RETIRING) {
                state.retiring.insert(address.into());
            }
        }
        state.superseded.sort_by_key(|(stamp, ..)| *stamp);
        Ok(state)
    }

    /// The writes whose segments a name may yet take up. A proposal counts by itself, whatever became of its record.
    pub fn open_writes(&self) -> Result<BTreeSet<WriteId>> {
        let running = self.writes.values().filter(|write| write.record.state == WriteState::Running);
        let proposed = self.proposed_manifests()?.into_iter().map(|manifest| manifest.write());
        Ok(running.map(|write| write.id).chain(proposed).collect())
    }

    /// The manifests that names will stand for once the proposals are enacted.
    pub fn proposed_manifests(&self) -> Result<Vec<Segment>> {
        let changes = self.proposals.values().flat_map(|known| &known.proposal.changes);
        let manifests = changes.filter(|(key, _)| key.starts_with(record::NAMES)).filter_map(|(_, to)| to.as_ref());
        manifests.map(|manifest| decode(manifest)).collect()
    }

    pub fn holds(&self) -> Vec<Arc<Hold>> {
        self.bindings.values().filter_map(|binding| binding.hold.clone()).collect()
    }
}
