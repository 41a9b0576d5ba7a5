//! Whether version 0.2 may have changed names, which is the one excuse for names that do not match the `ledger`.
//!
//! The stamps cannot tell, since damage can leave them just as such a change does. So the excuse needs a sign that damage
//! does not make: the heartbeat of an earlier version, which every node sends before it changes anything, or [`record::MIXED`].
//!
//! ```text
//! stamped   with the transaction that replaces or removes such a heartbeat, or enacts a proposal of version 0.2
//!           by a node that finds such a heartbeat beside names that do not match, so that the state has the sign
//! removed   by the controller, when no such heartbeat or proposal is left, and the ledger has every change
//! ```
//!
//! The controller also removes such a heartbeat if it is no member's and has long been silent.
//!
//! Version 0.2.1 keeps the ledger. Its heartbeat counts all the same, since it may have replaced one of version 0.2.

use bytes::Bytes;

use super::record::{self, Heartbeat, Proposal};
use super::view::State;
use super::{Outcome, Transaction};
use crate::encoding::decode;

/// Whether one of the heartbeats that were read is that of an earlier version.
pub(super) fn has_earlier_heartbeat(outcome: &Outcome) -> bool {
    let mut heartbeats = outcome.found.iter().filter(|(key, _)| key.starts_with(record::HEARTBEATS));
    heartbeats.any(|(_, stored)| decode::<Heartbeat>(&stored.value).is_ok_and(|it| it.is_of_earlier_version()))
}

impl Heartbeat {
    pub fn is_of_earlier_version(&self) -> bool {
        !self.stamps_mixed
    }
}

impl Proposal {
    /// Whether its enactment, by whichever version, leaves the ledger out.
    pub fn is_unrecorded(&self) -> bool {
        self.changes.iter().all(|(key, _)| key != record::LEDGER_STAMP)
    }
}

impl Transaction {
    pub fn mixed_if(self, is_due: bool) -> Transaction {
        if is_due { self.set(record::MIXED, Some(Bytes::new())) } else { self }
    }
}

impl State {
    /// Removes the sign, if that is due. No heartbeat of an earlier version may be left.
    pub fn unmixing(&self) -> Option<Transaction> {
        let is_awaited = self.proposals.values().any(|known| known.proposal.is_unrecorded());
        self.audit.unmixing().filter(|_| !is_awaited)
    }
}
