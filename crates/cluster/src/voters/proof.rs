//! Whether the voters that are present prove that one of their logs has every acknowledged write.
//!
//! Call a voter *blind* if it may have taken part in something and cannot say so: it is silent, or wiped, or on an old image of
//! its disk. An image looks just like the disk, so any two of the voters that have restarted count as blind. One that has run
//! throughout does not.
//!
//! ```text
//! A B C D E    A and B may be on images, but they alone decided nothing
//! A B C D e    e is silent: while C and D were down, A, B and e may have added a node, and written with it
//! A B C        A and B may be on images from before they added two nodes, and wrote with those
//! ```
//!
//! So the blind must be fewer than a quorum, however few the voters are. Fewer than five may *all* be on images from when the cluster
//! was small, be it before it grew or after it shrank. Among those, at most one may have restarted. `journal/cold-start.md` has the whole argument, and
//! `histories` holds the rule to a model.

use serde::{Deserialize, Serialize};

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
        let restarted = self.count(Testimony::FromDisk);
        let may_be_small_clusters_images = self.voters.len() < voters_wanted(usize::MAX) && restarted > 1;
        self.count(Testimony::Founding) > 0
            || (!may_be_small_clusters_images && self.is_current_with(restarted.min(OLD_IMAGES_MAX)))
    }

    /// Whether every voter is there, and all that could be wrong is that their disks are images.
    pub fn is_complete(&self) -> bool {
        self.count(Testimony::Missing) + self.ahead == 0 && self.is_current_with(0)
    }

    fn is_current_with(&self, old_images: usize) -> bool {
        let (voters, missing) = (self.voters.len(), self.count(Testimony::Missing));
        let blind = missing + self.ahead + old_images;
        let is_proven = if self.has_later_change {
            // That change may have taken a vote away.
            missing + self.ahead == 0 && self.covers_learners && 2 * old_images < voters
        } else {
            // One that cannot start still shows that these are the last members.
            blind <= voters / 2 || (missing == 0 && old_images <= voters / 2 && blind < voters_for_a_change(voters))
        };
        self.reaches_membership && is_proven
    }

    fn count(&self, testimony: Testimony) -> usize {
        self.voters.iter().filter(|voter| **voter == testimony).count()
    }
}
