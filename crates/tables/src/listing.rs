//! From an entry to a manifest: which files stay loose, and which go into the lists of their shards.
//!
//! A manifest is written whole by each commit, and read by every node that scans. So it keeps only so many loose files. Past that,
//! a table's commit moves those of the fullest shards to their lists, and a capture's moves all. An entry's own relations share
//! one tree, in which a label tells their files apart. A relation that is borrowed stays in its table's tree.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cluster::{Change, Cluster, Draft, Edit, Item, Shard, WriteId};
use exact::Result;
use language::Kind;

use crate::entry::{Entry, Found};
use crate::errors::{encode, from_cluster};
use crate::file::File;
use crate::listed::{Labelled, Listed};
use crate::relation::{Format, Relation};

const LOOSE_FILES_MAX: usize = 256;
/// A table of at most so many bytes may have one more for each shard, or in a large cluster lists would double its files.
const SMALL_TABLE_BYTES: u64 = 32 << 20;
/// A table moves this share of them at least, so that few commits need a new index.
const MOVED_ONE_IN: usize = 4;
/// A node that runs alone reads all shards anyway. It makes a list only where that adds little to the files that it syncs.
const LOOSE_FILES_A_SHARD_ALONE: usize = 32;
/// A table's file with a longer mask is listed in any case, or every append would write that again.
const LOOSE_MASK_BYTES_MAX: usize = 4 << 10;

/// An entry whose lists have been staged.
#[derive(Clone)]
pub struct Listing {
    pub(crate) entry: Entry,
    drafts: Vec<Draft>,
}

impl Listing {
    /// For an entry whose trees are all among these, and new.
    pub fn over(entry: Entry, drafts: &BTreeMap<cluster::Tree, Draft>) -> Listing {
        Listing { drafts: entry.trees().iter().map(|tree| drafts[tree].clone()).collect(), entry }
    }

    pub(crate) fn of_committed_lists(entry: Entry) -> Listing {
        Listing { entry, drafts: vec![] }
    }

    pub(crate) fn trees(&self) -> Vec<Draft> {
        self.entry.trees_among(&self.drafts)
    }

    /// As [`Entry::manifest`].
    pub fn manifest<'a>(&self, sources: impl IntoIterator<Item = &'a Found>) -> Result<Change> {
        self.entry.manifest_with(&self.drafts, sources)
    }

    /// A manifest to take the place of one that has the same files. No limit applies to what is stored already.
    pub fn in_place_of(&self, old: &cluster::Snapshot) -> Change {
        self.entry.unchecked_manifest(&self.drafts, vec![old.clone()])
    }
}

impl Entry {
    /// A manifest with the lists that it has. Its files must be staged for the commit, or be listed by `sources`.
    pub fn manifest<'a>(&self, sources: impl IntoIterator<Item = &'a Found>) -> Result<Change> {
        self.manifest_with(&[], sources)
    }

    fn manifest_with<'a>(&self, drafts: &[Draft], sources: impl IntoIterator<Item = &'a Found>) -> Result<Change> {
        let sources = sources.into_iter().filter_map(|found| found.snapshot.clone()).collect();
        let change = self.unchecked_manifest(drafts, sources);
        if let Change::Put { body, .. } = &change {
            self.check_size(body.len())?;
        }
        Ok(change)
    }

    fn unchecked_manifest(&self, drafts: &[Draft], sources: Vec<cluster::Snapshot>) -> Change {
        let (segments, trees) = (Vec::from_iter(self.segments()), self.trees_among(drafts));
        Change::Put { body: encode(self), segments, trees, sources }
    }

    fn trees_among(&self, drafts: &[Draft]) -> Vec<Draft> {
        let listed = || self.relations.iter().filter_map(|relation| relation.listed.as_ref());
        assert!(listed().all(|listed| listed.replaced.is_empty()), "a file that is gone has been taken off its list");
        let draft_of =
            |tree| drafts.iter().find(|it| it.tree() == tree).cloned().unwrap_or_else(|| Draft::sharing(tree));
        self.trees().into_iter().map(draft_of).collect()
    }

    /// Stages the lists that it needs to be committed under this write. No I/O in the usual case.
    pub async fn listing(self, cluster: &Cluster, write: WriteId) -> Result<Listing> {
        self.listing_after(None, cluster, write).await
    }

    /// The same for a capture that has files from the lists of a `source`. The holders then find them there, and the commit reads no list.
    pub async fn listing_after(mut self, source: Option<&Entry>, cluster: &Cluster, write: WriteId) -> Result<Listing> {
        let base = if self.kind() == Kind::Table { self.relations[0].tree() } else { None };
        let is_own = |at: &usize| !self.relations[*at].is_replicated() && self.relations[*at].tree() == base;
        let own = Vec::from_iter((0..self.relations.len()).filter(is_own));
        // Relations that are other columns of the same files share a label.
        let files = |at: usize| self.relations[at].loose_files();
        let label_of = |at: usize| *own.iter().find(|&&first| files(first) == files(at)).unwrap_or(&at);
        let labels = BTreeMap::from_iter(own.iter().map(|&at| (at, label_of(at))));
        let distinct = BTreeSet::from_iter(labels.values().copied());
        let loose = || distinct.iter().flat_map(|&label| files(label).iter().map(move |file| (label, file)));

        let mut moved = self.shards_to_move(cluster, loose().filter_map(|(_, file)| file.shard()));
        let is_heavy = |file: &&File| self.kind() == Kind::Table && file.mask.size_bytes() > LOOSE_MASK_BYTES_MAX;
        moved.extend(loose().map(|(_, file)| file).filter(is_heavy).filter_map(File::shard));
        let is_moved = |file: &File| file.shard().is_some_and(|shard| moved.contains(&shard));
        let mut edits = BTreeMap::<Shard, Edit>::new();
        let mut first_labels = BTreeMap::new();
        for (label, file) in loose().filter(|(_, file)| is_moved(file)) {
            first_labels.entry(file.segment).or_insert(label);
            edits.entry(file.shard().expect("it is moved")).or_default().added.push(item(label, file));
        }
        for listed in own.iter().filter_map(|&at| self.relations[at].listed.as_ref()) {
            for (&(shard, position), file) in &listed.replaced {
                let item = file.as_ref().map(|file| item(listed.label, file));
                edits.entry(shard).or_default().replaced.insert(position, item);
            }
        }
        if edits.is_empty() {
            return Ok(Listing::of_committed_lists(self));
        }
        let former =
            source.and_then(|it| it.relations.iter().filter(|it| it.format == Format::Terms).find_map(|it| it.tree()));
        if let Some(former) = former {
            for head in cluster.heads(former).await.map_err(from_cluster)? {
                edits.entry(head.list.shard().expect("a head is a shard's")).or_default().starts_anew = true;
            }
        }
        let draft = cluster.relist(write, base.or(former), edits).await.map_err(from_cluster)?;
        for (at, label) in labels {
            let relation = Arc::make_mut(&mut self.relations[at]);
            let listed = relation.listed.get_or_insert_with(|| Listed::new(draft.tree(), label));
            (listed.tree, listed.replaced) = (draft.tree(), BTreeMap::new());
            for file in relation.files.extract_if(.., |file| is_moved(file)) {
                listed.count(&file);
                listed.shared_bytes += if first_labels[&file.segment] < label { file.segment.bytes() } else { 0 };
            }
        }
        Ok(Listing { entry: self, drafts: vec![draft] })
    }

    /// `loose` has the shard of each loose file.
    fn shards_to_move(&self, cluster: &Cluster, loose: impl Iterator<Item = Shard>) -> BTreeSet<Shard> {
        let mut counts = BTreeMap::<Shard, usize>::new();
        loose.for_each(|shard| *counts.entry(shard).or_default() += 1);
        let (mut left, most) = (counts.values().sum::<usize>(), self.loose_files_max(cluster));
        let usual = usual_loose_files_max(cluster);
        let kept = match self.kind() {
            _ if left <= most => left,
            Kind::Table => most.min(usual) - most.min(usual) / MOVED_ONE_IN,
            _ => 0,
        };
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|(_, count)| Reverse(*count));
        let is_needed = |(_, count): &(Shard, usize)| {
            left -= count;
            left + count > kept
        };
        counts.into_iter().take_while(is_needed).map(|(shard, _)| shard).collect()
    }

    fn loose_files_max(&self, cluster: &Cluster) -> usize {
        // So that tests and fuzzers, whose tables are small, can have lists.
        fail::fail_point!("listing::loose_files_max", |most| most.and_then(|most| most.parse().ok()).unwrap_or(0));
        let is_small = |rows: &Arc<Relation>| rows.tree().is_none() && rows.bytes() <= SMALL_TABLE_BYTES;
        let more = if self.kind() == Kind::Table && is_small(&self.relations[0]) { cluster.shard_count() } else { 0 };
        usual_loose_files_max(cluster) + more as usize
    }
}

fn usual_loose_files_max(cluster: &Cluster) -> usize {
    let shards_alone = if cluster.node_count() == 1 { cluster.shard_count() as usize } else { 0 };
    LOOSE_FILES_MAX.max(LOOSE_FILES_A_SHARD_ALONE * shards_alone)
}

fn item(label: usize, file: &File) -> Item {
    Item { segment: file.segment, rows: file.rows, note: encode(&Labelled { label, file: file.clone() }) }
}
