//! The proof that a file is garbage, for a node that reads only a part of each tree.
//!
//! A manifest is *live* in a view if it is named, proposed, or superseded and not yet released. A file is garbage if, in one view,
//!
//! 1. its write has ended;
//! 2. every live manifest was read, with every list beneath it that is replicated or of the file's own shard;
//! 3. none of those names it.
//!
//! **Then no live manifest reaches it.** A shard's list names only what is of that shard (`List::check`), so no path to the file
//! leads through a list that (2) leaves out. The file's shard is in its name, and the map has no say: a substitute or a former
//! holder reads the same lists as a holder. Nor does it matter whose file it was, since a pin is a name, and a capture that
//! borrows has the table's tree among its own. A list that cannot be read spares its whole shard, and an index or a manifest
//! everything. Of a `carried` manifest only the name is needed: a later one has its files and its very trees, and stays live.
//!
//! **And none ever will.** A segment carries the number of the write that staged it, which is the catalog's revision when that write
//! began. A view at that revision or later shows whether the write still runs. Once it does not, a commit can have the segment only
//! from a source that reaches it and is live at the swap (`commit::change`). That goes for the lists which a new tree shares, and
//! for every file in a new list. So what one view finds to be garbage is garbage for ever, however stale the view.
//!
//! But a catalog that forgets gives the same numbers to new writes, so a view judges only files that were here before that can have
//! happened. It may also forget that a write has ended, so the files of one whose swap may yet arrive wait until it cannot.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use super::agenda::Agenda;
use super::repair::{Repair, tolerate};
use super::scratch::is_scratch;
use super::tree::part::Part;
use crate::catalog::view::View;
use crate::context::UNREACHABLE_TIMEOUT;
use crate::{Result, Segment};

/// What has been found out about some files.
#[derive(Default)]
pub(super) struct Verdict {
    pub garbage: BTreeSet<Segment>,
    /// Whether none of them is left to a later pass.
    pub is_final: bool,
}

impl Repair {
    /// Removes the garbage among files that `agenda.named`, which is of this view, does not have. They must have been here
    /// before the catalog was known to be `remembered_until` then, and that before the view was taken.
    pub(super) async fn collect(
        &self,
        view: &View,
        remembered_until: Option<Instant>,
        agenda: &mut Agenda,
        unnamed: &BTreeSet<Segment>,
    ) -> Result<Verdict> {
        let Some(until) = remembered_until.filter(|_| !view.state.is_migrating) else { return Ok(Verdict::default()) };
        if unnamed.is_empty() {
            agenda.spared = Part::default();
        }
        let (all, unnamed) = (unnamed.len(), &self.without_disowned(view, agenda, unnamed).await?);
        let open = view.state.open_writes()?;
        let ended = unnamed.iter().filter(|it| it.write().0 <= view.revision && !open.contains(&it.write()));
        let Verdict { mut garbage, is_final } = self.judge(view, agenda, ended.copied().collect()).await?;
        let has_spared = self.spare_interrupted(view, until, &mut garbage).await;
        if !garbage.is_empty() {
            self.catalog.save_seen().await;
        }
        let mut removed = Ok(());
        for segment in &garbage {
            removed = removed.and(self.disk.remove(*segment).await);
        }
        let are_judged = tolerate(self.collect_given_up(view, agenda, unnamed).await) == Some(true);
        let has_spared = has_spared || unnamed.len() < all;
        Ok(Verdict { garbage, is_final: tolerate(removed).is_some() && is_final && !has_spared && are_judged })
    }

    /// Leaves out what a member on the other side of a recovery may name. See [`super::given_up`].
    async fn without_disowned(
        &self,
        view: &View,
        agenda: &mut Agenda,
        unnamed: &BTreeSet<Segment>,
    ) -> Result<BTreeSet<Segment>> {
        let earlier = agenda.disowned.take().filter(|(epoch, _)| *epoch == view.epoch);
        if view.state.reunited >= view.epoch {
            return Ok(unnamed.clone());
        }
        let files = match earlier {
            Some((_, files)) => files,
            None => {
                let here = [self.disk.list().await?, self.disk.list_quarantined().await?].concat();
                here.into_iter().filter(|it| !is_scratch(it)).collect()
            }
        };
        let files = agenda.named.unlisted(files);
        let verdict = self.judge(view, agenda, files.clone()).await;
        let disowned = verdict.ok().filter(|it| it.is_final).map_or(files, |it| it.garbage);
        Ok(unnamed - &agenda.disowned.insert((view.epoch, disowned)).1)
    }

    /// Finds (2) and (3) for files that `agenda.named` does not have.
    async fn judge(&self, view: &View, agenda: &mut Agenda, mut files: BTreeSet<Segment>) -> Result<Verdict> {
        let mut live = BTreeSet::from_iter(view.state.proposed_manifests()?);
        for (.., superseded) in &view.state.superseded {
            files.remove(&superseded.manifest);
            live.extend((!superseded.carried).then_some(superseded.manifest));
        }
        if files.is_empty() {
            return Ok(Verdict { garbage: files, is_final: true });
        }
        let (shards, known) = (files.iter().filter_map(Segment::shard).collect(), Some(&agenda.spared));
        // They may have been released and collected since this view, so they are not waited for.
        agenda.spared = UNREACHABLE_TIMEOUT.scope(Duration::ZERO, self.trees.part(live, shards, known)).await;
        let is_proven =
            |it: &Segment| [&*agenda.named, &agenda.spared].iter().all(|part| part.is_complete_in(it.place()));
        let (garbage, unproven): (_, BTreeSet<_>) = agenda.spared.unlisted(files).into_iter().partition(is_proven);
        Ok(Verdict { garbage, is_final: unproven.is_empty() })
    }

    /// See [`super::given_up`]. The view may just lag behind a write, so a file that is new here is left to the next pass. Tells
    /// whether all were judged.
    async fn collect_given_up(&self, view: &View, agenda: &mut Agenda, unnamed: &BTreeSet<Segment>) -> Result<bool> {
        if self.catalog.highest_seen().epoch == 0 {
            return Ok(true);
        }
        let ahead = unnamed.iter().filter(|it| it.write().0 > view.revision && !is_scratch(it));
        let ahead = BTreeSet::from_iter(ahead.copied());
        let before = std::mem::replace(&mut *self.ahead.lock(), ahead.clone());
        let (due, new): (BTreeSet<_>, BTreeSet<_>) = ahead.into_iter().partition(|segment| before.contains(segment));
        let Verdict { garbage, is_final } = self.judge(view, agenda, due).await?;
        if !garbage.is_empty() {
            self.replicator.given_up.collect(&self.catalog, &*self.disk, garbage).await?;
        }
        Ok(is_final && new.is_empty())
    }

    /// Takes the segments of interrupted writes out of the garbage, if the catalog could yet forget that those failed. Tells
    /// whether it took any.
    async fn spare_interrupted(&self, view: &View, remembered_until: Instant, garbage: &mut BTreeSet<Segment>) -> bool {
        let interrupted = view.state.writes.values().filter(|write| write.record.was_interrupted());
        let interrupted = BTreeSet::from_iter(interrupted.map(|write| write.id));
        let is_interrupted = |segment: &Segment| interrupted.contains(&segment.write());
        if !garbage.iter().any(is_interrupted) || (self.catalog.has_margin().await && Instant::now() < remembered_until)
        {
            return false;
        }
        garbage.retain(|segment| !is_interrupted(segment));
        true
    }
}
