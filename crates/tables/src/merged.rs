//! The tables whose constraints a commit has to check again.
//!
//! Each of two transactions has kept the constraints in its own snapshot. Together they can still break one: both add the same key,
//! or one adds a child's row and the other takes away its parent. So whoever commits second compares the two changes.
//!
//! That needs the second to know of the first. Two writes to one table always do. A commit to a child also *keeps* its parents'
//! names, so that of it and a commit to a parent, one is decided again.

use std::sync::Arc;

use cluster::Names;
use exact::Result;

use crate::commit::conflict;
use crate::entry::{Entry, Found};

/// One table in a three-way merge.
#[derive(Clone)]
pub struct Merged {
    pub base: Arc<Entry>,
    pub ours: Arc<Entry>,
    pub theirs: Arc<Entry>,
    /// As the commit would leave it.
    pub merged: Arc<Entry>,
}

impl Merged {
    /// Whether this side has changed the table at all.
    pub fn is_written_in(&self, side: &Entry) -> bool {
        side.table_version().number > self.base.table_version().number
    }

    /// Whether it may have lost rows there.
    pub fn is_rewritten_in(&self, side: &Entry) -> bool {
        side.table_version().rewritten_in > self.base.table_version().number
    }

    fn is_restructured_in(&self, side: &Entry) -> bool {
        side.table_version().restructured_in > self.base.table_version().number
    }
}

/// Adds the tables that a foreign key joins to those which the transaction has changed. Gives the names that it has to keep.
pub(crate) async fn add_linked(all: &mut Vec<Merged>, base: &Names, now: &Names) -> Result<Vec<String>> {
    let (changed, mut kept) = (all.len(), vec![]);
    for ours in all.clone().iter().filter(|table| table.is_written_in(&table.ours)) {
        let Some(constraints) = ours.merged.constraints() else { continue };
        let is_rewritten = ours.is_rewritten_in(&ours.ours);
        for link in constraints.links().filter(|link| is_rewritten || constraints.refer_to(link.id)) {
            if all.iter().all(|known| known.base.id != link.id) {
                let then = Found::with_id_among(base, link.id, &link.likely_name).await?;
                let theirs = Found::with_id_among(now, link.id, &link.likely_name).await?;
                // The transaction has made it, or it cannot be read.
                let Some((base, theirs)) = then.zip(theirs).map(|(a, b)| (a.entry, b.entry)) else { continue };
                all.push(Merged { ours: base.clone(), base, merged: theirs.clone(), theirs });
            }
            let place = all.iter().position(|known| known.base.id == link.id).expect("it has been added");
            let other = &all[place];
            if other.is_restructured_in(&other.theirs) {
                return Err(conflict(&other.base.table.name, "altered"));
            } else if ours.is_restructured_in(&ours.ours) && other.is_written_in(&other.theirs) {
                return Err(conflict(&other.base.table.name, "written to"));
            } else if place >= changed && constraints.refer_to(link.id) {
                kept.push(other.theirs.table.name.clone());
            }
        }
    }
    Ok(kept)
}
