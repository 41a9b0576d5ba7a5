//! Whether the nodes that are present prove that one of their logs has every acknowledged write.
//!
//! A write is acknowledged once four voters have it. Call a node *blind* if it may have been one of the four and cannot say
//! so: it is silent, or wiped, or on an old image of its disk. An image looks just like the disk, so any two of the nodes
//! that have restarted count as blind. A node that has run throughout does not.
//!
//! ```text
//! A B C D e        e is silent: three are blind, so the fourth that had the write is here
//! A B C d e        four are blind: A and B may be on images, and C may have been down
//! A B C D e  f g   so they are here: A, B and e may have given C's and D's votes to f and g
//! A B C D E  f g   A and B alone could not, and a log of the others would show it
//! ```
//!
//! So if the blind voters are fewer than a quorum, nothing was decided without the others. Otherwise the voters may have changed
//! unseen, any node may have been one, and the blind among *all* nodes must be fewer than four. `journal/cold-start.md` has
//! the whole argument, and `histories` holds the rule to a model.

use serde::{Deserialize, Serialize};

use crate::placement::{losses_survived, voters_for_a_change};

/// What a node's word on the catalog's past is worth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Testimony {
    /// It is silent, or has lost what it knew.
    #[default]
    Missing,
    /// It knows only what its disk says, which may be an old image.
    FromDisk,
    /// Its process has been in step with a running catalog.
    FirstHand,
}

/// Who is there, by the newest membership that any of them knows.
pub(super) struct Attendance {
    pub voters: Vec<Testimony>,
    /// The cluster's other nodes.
    pub witnesses: Vec<Testimony>,
    /// The least and the most nodes that a voter remembers the cluster to have.
    pub sizes: (usize, usize),
    /// Whether a log has a change of members that the membership lacks.
    pub has_later_change: bool,
    /// Whether a log has all that was decided before this membership.
    pub reaches_membership: bool,
}

impl Attendance {
    pub fn proves_current(&self) -> bool {
        let (least, most) = self.sizes;
        let blind = |nodes: &[Testimony]| {
            let count = |testimony| nodes.iter().filter(|node| **node == testimony).count();
            count(Testimony::Missing) + count(Testimony::FromDisk).min(losses_survived(most))
        };
        let quorum = self.voters.len() / 2 + 1;
        let is_last_membership = blind(&self.voters) < quorum && !self.has_later_change;
        let all = [&self.voters[..], &self.witnesses].concat();
        self.reaches_membership && (is_last_membership || blind(&all) < voters_for_a_change(least).max(quorum))
    }
}
