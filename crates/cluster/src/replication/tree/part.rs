//! All that some manifests reach in some shards, and all their replicated segments.
//!
//! A path from a manifest to a segment of one shard passes only through replicated lists and lists of that shard. So once those
//! have all been read, a segment of that shard which was not met is not reached. Of any other segment a part says nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, stream};

use super::{LISTS_AT_ONCE, Tree, Trees};
use crate::catalog::snapshot::Manifest;
use crate::encoding::decode;
use crate::{Place, Result, Segment, Shard};

#[derive(Default)]
pub(crate) struct Part {
    shards: Arc<BTreeSet<Shard>>,
    /// By manifest or list.
    outlines: BTreeMap<Segment, Arc<Outline>>,
    /// The manifests and lists that could not be read.
    pub unread: BTreeSet<Segment>,
}

/// What one manifest or list names, in some shards. It never changes, so the next part can have it too.
struct Outline {
    shards: Arc<BTreeSet<Shard>>,
    files: Vec<Segment>,
    lists: Vec<Segment>,
}

fn is_within(segment: &Segment, shards: &BTreeSet<Shard>) -> bool {
    match segment.place() {
        Place::Shard(shard) => shards.contains(&shard),
        Place::Replicated => true,
    }
}

impl Outline {
    fn new(
        shards: &Arc<BTreeSet<Shard>>,
        files: impl Iterator<Item = Segment>,
        lists: impl Iterator<Item = Segment>,
    ) -> Arc<Outline> {
        let is_kept = |segment: &Segment| is_within(segment, shards);
        let (files, lists) = (files.filter(is_kept).collect(), lists.filter(is_kept).collect());
        Arc::new(Outline { shards: shards.clone(), files, lists })
    }

    /// Whether nothing in these shards was left out of it.
    fn covers(&self, id: &Segment, shards: &BTreeSet<Shard>) -> bool {
        id.place() != Place::Replicated || shards.is_subset(&self.shards)
    }
}

impl Part {
    /// Manifests and lists too. One that is shared may come several times.
    pub fn segments(&self) -> impl Iterator<Item = Segment> {
        let files = self.outlines.values().flat_map(|outline| &outline.files);
        files.chain(self.outlines.keys()).chain(&self.unread).copied()
    }

    /// Whether it has all that the manifests reach in this place.
    pub fn is_complete_in(&self, place: Place) -> bool {
        let was_looked_at = if let Place::Shard(shard) = place { self.shards.contains(&shard) } else { true };
        was_looked_at && self.unread.iter().all(|list| ![place, Place::Replicated].contains(&list.place()))
    }

    /// Those of the segments that it does not have. That proves something only where it [is complete](Part::is_complete_in).
    pub fn unlisted(&self, mut segments: BTreeSet<Segment>) -> BTreeSet<Segment> {
        if !segments.is_empty() {
            self.segments().for_each(|segment| _ = segments.remove(&segment));
        }
        segments
    }

    /// All that it has and the other has not, and perhaps more of its own. It looks into no list that they share.
    pub fn beyond(&self, other: &Part) -> BTreeSet<Segment> {
        let mut beyond = BTreeSet::from_iter(self.unshared(other));
        other.unshared(self).for_each(|segment| _ = beyond.remove(&segment));
        beyond
    }

    fn unshared(&self, other: &Part) -> impl Iterator<Item = Segment> {
        let outlines = self.outlines.iter().filter(|(id, _)| !other.outlines.contains_key(id));
        let read = outlines.flat_map(|(id, outline)| outline.files.iter().chain([id]));
        read.chain(&self.unread).copied()
    }
}

impl Trees {
    /// Reads what neither repair's part nor the `known` one has already.
    pub async fn part(&self, manifests: BTreeSet<Segment>, shards: BTreeSet<Shard>, known: Option<&Part>) -> Part {
        let named = self.named.lock().clone();
        let known = Vec::from_iter(known.into_iter().chain([&*named]));
        let shards = &Arc::new(shards);
        let mut part = Part { shards: shards.clone(), ..Part::default() };
        let (mut tier, mut are_manifests) = (manifests, true);
        while !tier.is_empty() {
            let (mut outlines, mut reading) = (Vec::new(), Vec::new());
            for id in std::mem::take(&mut tier) {
                match known.iter().filter_map(|part| part.outlines.get(&id)).find(|it| it.covers(&id, shards)) {
                    Some(outline) => outlines.push((id, Ok(outline.clone()))),
                    None => reading.push(async move { (id, Box::pin(self.outline(id, are_manifests, shards)).await) }),
                }
            }
            outlines.extend(stream::iter(reading).buffer_unordered(LISTS_AT_ONCE).collect::<Vec<_>>().await);
            for (id, outline) in outlines {
                let Ok(outline) = outline else {
                    part.unread.insert(id);
                    continue;
                };
                tier.extend(outline.lists.iter().filter(|list| is_within(list, shards)));
                part.outlines.insert(id, outline);
            }
            are_manifests = false;
        }
        part
    }

    /// The part that can tell whether the manifests reach these segments.
    pub async fn part_around(&self, manifests: BTreeSet<Segment>, segments: &BTreeSet<Segment>) -> Part {
        self.part(manifests, segments.iter().filter_map(Segment::shard).collect(), None).await
    }

    async fn outline(&self, id: Segment, is_manifest: bool, shards: &Arc<BTreeSet<Shard>>) -> Result<Arc<Outline>> {
        let of_manifest = |files: &[Segment], trees: &[Tree]| {
            Outline::new(shards, files.iter().copied(), trees.iter().map(|tree| tree.0))
        };
        Ok(if !is_manifest {
            let list = self.list(id).await?;
            Outline::new(shards, list.items.iter().map(|item| item.segment), list.links.iter().map(|link| link.list))
        } else if let Some(pin) = self.catalog.pins.find(&id) {
            let snapshot = self.manifests.load(pin).await?;
            of_manifest(snapshot.segments(), snapshot.trees())
        } else {
            // To pin it would keep it from being released.
            let manifest: Manifest = decode(&self.fetcher.read(id).await?)?;
            of_manifest(&manifest.segments, &manifest.trees)
        })
    }
}
