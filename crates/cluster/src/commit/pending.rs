//! What may yet change, though its writer has been told that the outcome is unknown.
//!
//! A swap succeeds only while its write's record is running, and then leaves a proposal until it is enacted. The record and
//! the proposal both list what they would change. So once a name or a value is in neither, all earlier writes to it are settled.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::catalog::record;
use crate::catalog::view::{KnownWrite, State, View};

/// What writes that have begun may yet change.
#[derive(Debug, Default, PartialEq)]
pub struct Pending {
    pub names: BTreeSet<String>,
    /// By their keys.
    pub values: BTreeSet<String>,
}

impl Pending {
    pub(crate) fn of(state: &State) -> Pending {
        Pending::coordinated_by(state, |_| true)
    }

    /// Without the writes of nodes that ail or limp, which may never end.
    pub(crate) fn of_well_nodes(view: &View) -> Pending {
        Pending::coordinated_by(&view.state, |address| {
            view.map.member_at(address).is_none_or(|node| !node.is_ailing && !node.is_limping)
        })
    }

    /// Only the running writes of the nodes whose addresses count, and all that is proposed.
    fn coordinated_by(state: &State, counts: impl Fn(&str) -> bool) -> Pending {
        let writes = state.writes.values().filter(|write| counts(&write.record.coordinator));
        let declared = writes.flat_map(|write| write.record.keys());
        let proposed = state.proposals.values().flat_map(|known| known.proposal.bindings());
        let changed = proposed.filter(|(key, new)| state.bindings.get(key).map(|old| &old.value) != new.as_ref());
        let mut pending = Pending::default();
        for key in declared.chain(changed.map(|(key, _)| key.clone())) {
            pending.names.extend(key.strip_prefix(record::NAMES).map(str::to_owned));
            pending.values.extend(key.strip_prefix(record::VALUES).map(str::to_owned));
        }
        pending
    }
}

/// A write that its coordinator has left behind, as by dying.
pub struct InterruptedWrite {
    pub(super) key: String,
    /// The name that it wrote to.
    pub name: String,
    /// What it was begun with.
    pub note: Bytes,
}

impl InterruptedWrite {
    pub(crate) fn among(state: &State) -> Vec<InterruptedWrite> {
        let interrupted = state.writes.iter().filter(|(_, write)| write.record.was_interrupted());
        let of = |(key, KnownWrite { record, .. }): (&String, &KnownWrite)| InterruptedWrite {
            key: key.clone(),
            name: record.name.clone(),
            note: record.note.clone(),
        };
        interrupted.map(of).collect()
    }
}
