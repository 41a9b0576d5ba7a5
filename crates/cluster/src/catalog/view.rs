//! A node's copy of the catalog, as of one revision.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;

use super::ledger::Audit;
use super::record::{Proposal, Revision, Superseded, WriteRecord, WriteState};
use super::snapshot::{Pin, Pins};
use super::{Outcome, Stored, record};
use crate::encoding::decode;
use crate::placement::Map;
use crate::{NodeId, Result, Segment, WriteId};

#[derive(Clone, Default)]
pub(crate) struct View {
    pub revision: Revision,
    /// See [`record::EPOCH`].
    pub epoch: u64,
    /// Empty until the cluster is founded.
    pub map: Arc<Map>,
    pub map_stamp: Revision,
    pub me: Option<NodeId>,
    pub state: Arc<State>,
}

impl View {
    /// For long work that needs only the map. To hold the names is to keep what they list from being collected.
    pub fn without_names(self) -> View {
        View { state: Arc::default(), ..self }
    }

    /// The same for work that also needs to know which writes run, and what is proposed or superseded.
    pub fn without_pins(self) -> View {
        let State { proposals, writes, superseded, is_migrating, reunited, undecided, .. } = &*self.state;
        let (proposals, writes, superseded) = (proposals.clone(), writes.clone(), superseded.clone());
        let (is_migrating, reunited, undecided) = (*is_migrating, *reunited, undecided.clone());
        let state = State { proposals, writes, superseded, is_migrating, reunited, undecided, ..State::default() };
        View { state: Arc::new(state), ..self }
    }

    /// The incarnation of the member at an address, as far as the controller has told.
    pub fn process_at(&self, address: &str) -> Option<u64> {
        self.state.processes.get(&self.map.find(address)?).copied()
    }

    pub fn is_up(&self) -> bool {
        self.me.is_some_and(|me| self.map.members[&me].is_up())
    }
}

/// The keys under [`record::STATE`], by their full names.
#[derive(Default)]
pub(crate) struct State {
    /// That of the mirror which it was read from.
    pub digest: Option<u64>,
    /// Names and values.
    pub bindings: Arc<Bindings>,
    /// By the first key that they would change.
    pub proposals: BTreeMap<String, KnownProposal>,
    /// What each of them would make of names and values.
    pub proposed: BTreeMap<String, BTreeMap<String, Option<Binding>>>,
    pub writes: BTreeMap<String, KnownWrite>,
    /// Oldest first.
    pub superseded: Vec<(Revision, String, Superseded)>,
    pub retiring: BTreeSet<String>,
    /// See [`record::PROCESSES`].
    pub processes: BTreeMap<NodeId, u64>,
    /// See [`record::REUNITED`].
    pub reunited: u64,
    /// See [`record::UNDECIDED`].
    pub undecided: BTreeSet<WriteId>,
    /// See [`record::MIGRATING`].
    pub is_migrating: bool,
    pub audit: Audit,
}

/// By their full keys.
pub(crate) type Bindings = BTreeMap<String, Binding>;

#[derive(Clone)]
pub(crate) struct Binding {
    pub stamp: Revision,
    pub value: Bytes,
    /// What a name's value points at.
    pub pin: Option<Arc<Pin>>,
}

impl Binding {
    pub fn new(key: &str, stamp: Revision, value: Bytes, pins: &Pins) -> Result<Binding> {
        let pin = if key.starts_with(record::NAMES) { Some(pins.pin(decode(&value)?)) } else { None };
        Ok(Binding { stamp, value, pin })
    }
}

#[derive(Clone)]
pub(crate) struct KnownProposal {
    pub created: Revision,
    pub stamp: Revision,
    pub proposal: Proposal,
    /// That of the map which was found with it.
    pub map_stamp: Revision,
    /// See [`record::EPOCH`], if that was read with it.
    pub epoch: u64,
}

impl KnownProposal {
    pub fn read(stored: &Stored, outcome: &Outcome) -> Result<KnownProposal> {
        let (map_stamp, epoch) = (outcome.stamp(record::MAP), outcome.get(record::EPOCH)?.unwrap_or(0));
        Ok(KnownProposal {
            created: stored.created,
            stamp: stored.stamp,
            proposal: decode(&stored.value)?,
            map_stamp,
            epoch,
        })
    }
}

#[derive(Clone)]
pub(crate) struct KnownWrite {
    pub id: WriteId,
    pub stamp: Revision,
    pub record: WriteRecord,
}

impl State {
    pub fn read(outcome: &Outcome, pins: &Pins) -> Result<State> {
        let mut state = State { audit: Audit::of(outcome)?, ..State::default() };
        for (key, stored) in &outcome.found {
            let (key, stamp, value) = (key.clone(), stored.stamp, &stored.value);
            if record::is_binding(&key) {
                let binding = Binding::new(&key, stamp, value.clone(), pins)?;
                Arc::make_mut(&mut state.bindings).insert(key, binding);
            } else if let Some(changed) = key.strip_prefix(record::PROPOSALS) {
                let known = KnownProposal::read(stored, outcome)?;
                for (key, value) in known.proposal.bindings() {
                    let binding = value.clone().map(|value| Binding::new(key, stamp, value, pins)).transpose()?;
                    state.proposed.entry(changed.into()).or_default().insert(key.clone(), binding);
                }
                state.proposals.insert(changed.into(), known);
            } else if key.starts_with(record::WRITES) {
                state.writes.insert(key, KnownWrite { id: WriteId(stored.created), stamp, record: decode(value)? });
            } else if key.starts_with(record::SUPERSEDED) {
                state.superseded.push((stamp, key, decode(value)?));
            } else if let Some(address) = key.strip_prefix(record::RETIRING) {
                state.retiring.insert(address.into());
            }
        }
        state.processes = outcome.get(record::PROCESSES)?.unwrap_or_default();
        state.reunited = outcome.get(record::REUNITED)?.unwrap_or(0);
        state.undecided = outcome.get(record::UNDECIDED)?.unwrap_or_default();
        state.is_migrating = outcome.stamp(record::MIGRATING) > 0;
        state.superseded.sort_by_key(|(stamp, ..)| *stamp);
        Ok(state)
    }

    /// The writes whose segments a name may yet take up, here or beyond a cut. Of a proposal and its write's record, either is enough.
    pub fn open_writes(&self) -> Result<BTreeSet<WriteId>> {
        let is_open = |write: &&KnownWrite| matches!(write.record.state, WriteState::Running | WriteState::Proposed);
        let running = self.writes.values().filter(is_open);
        let proposed = self.proposed_manifests()?.into_iter().map(|manifest| manifest.write());
        Ok(running.map(|write| write.id).chain(proposed).chain(self.undecided.iter().copied()).collect())
    }

    /// The manifests that names will stand for once the proposals are enacted.
    pub fn proposed_manifests(&self) -> Result<Vec<Segment>> {
        let changes = self.proposals.values().flat_map(|known| &known.proposal.changes);
        let manifests = changes.filter(|(key, _)| key.starts_with(record::NAMES)).filter_map(|(_, to)| to.as_ref());
        manifests.map(|manifest| decode(manifest)).collect()
    }

    pub fn pins(&self) -> Vec<Arc<Pin>> {
        self.bindings.values().filter_map(|binding| binding.pin.clone()).collect()
    }
}
