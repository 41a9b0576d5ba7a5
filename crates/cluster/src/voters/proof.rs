//! Whether the voters that are present prove that one of their logs has every acknowledged write.
//!
//! Call a voter *blind* if it may have taken part in something and cannot say so: it is silent, or wiped, or on an old image of
//! its disk. An image looks just like the disk, so any two of the voters that have restarted count as blind. One that has run
//! throughout does not.
//!
//! ```text
//! A B C D E    A and B may be on images, but they alone decided nothing
//! A B C D e    e is silent: while C and D were down, A, B and e may have added a node, and written with it
//! ```
//!
//! So the blind must be fewer than a quorum. `journal/cold-start.md` has the whole argument, and `histories` holds the rule to
//! a model.

use serde::{Deserialize, Serialize};

use crate::config::FOUNDERS_WITHOUT_INIT_MIN;
use crate::placement::{voters_for_a_change, voters_wanted};

const OLD_IMAGES_MAX: usize = 2;

/// What a voter's word on the catalog's past is worth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Testimony {
    /// It is silent, or has lost its log.
    #[default]
    Missing,
    /// It knows only what its disk says, which may be an old image.
    FromDisk,
    /// Its process has been in step with a running catalog.
    FirstHand,
    /// All founders have called on it, and none has heard of a map. So nothing has been written, as surely as at a first start.
    Founding,
}

/// Who is there, by the newest membership that any of them knows.
pub(crate) struct Attendance {
    pub voters: Vec<Testimony>,
    pub founders: usize,
    /// How many nodes answer, with a vote or without.
    pub nodes: usize,
    /// How many of the voters cannot start, and have more than those that can.
    pub ahead: usize,
    /// Whether a log has a change of members that the membership lacks.
    pub has_later_change: bool,
    /// Whether every learner is there, and has no more than the voters. That change may have given it a vote.
    pub covers_learners: bool,
    /// Whether a log has all that was decided before this membership.
    pub reaches_membership: bool,
}

impl Attendance {
    pub fn proves_current(&self) -> bool {
        let count = |testimony| self.voters.iter().filter(|voter| **voter == testimony).count();
        let (voters, missing) = (self.voters.len(), count(Testimony::Missing));
        let blind = missing + self.ahead + count(Testimony::FromDisk).min(OLD_IMAGES_MAX);
        let is_last_membership = blind <= voters / 2 && !self.has_later_change;
        // Of three voters or fewer no more can be asked, though two images would be their quorum. But a cluster that was founded
        // with three has fewer only while they are being added. Two count as three if the node that is to be the third answers.
        let seats = if voters == 2 { self.nodes } else { voters };
        let are_all_here = missing == 0
            && seats >= voters_wanted(self.founders.min(FOUNDERS_WITHOUT_INIT_MIN))
            && (self.ahead == 0 || (blind < voters_for_a_change(voters) && !self.has_later_change))
            && (self.covers_learners || !self.has_later_change);
        count(Testimony::Founding) > 0 || (self.reaches_membership && (is_last_membership || are_all_here))
    }
}
