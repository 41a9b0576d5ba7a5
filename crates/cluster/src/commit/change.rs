//! What a commit does to names, and the catalog transaction that does it.
//!
//! A commit may take up segments that it did not stage: those of an older manifest, its *source*. That is safe only
//! while the source is *live*, which is to say named or listed as superseded, since anything else may have been
//! collected. So the transaction expects the key that keeps each source live to be as the decision saw it. A new
//! tree is not read for that: its [`Draft`] tells which tree it shares lists with, and which files it adds.
//!
//! A second name for a manifest is all that a durable pin needs. Repair, collection and health go by names, and so
//! treat a pinned version like any other.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::committer::Committer;
use crate::catalog::Transaction;
use crate::catalog::record::{self, Superseded};
use crate::catalog::snapshot::Manifest;
use crate::catalog::view::View;
use crate::encoding::encode;
use crate::replication::tree::vouch::Claim;
use crate::{Draft, Epitaph, Error, Names, Result, Segment, Shard, Snapshot, Staged, WriteId};

/// A change to more shards than this is said to concern every node, since every node reads the list.
const CONCERNED_SHARDS_MAX: usize = 128;

/// What becomes of one name.
#[derive(Clone)]
pub enum Change {
    /// It gets a new manifest. All that it reaches must have been staged for the commit, or be reached by one of `sources`.
    Put { body: Bytes, segments: Vec<Segment>, trees: Vec<Draft>, sources: Vec<Snapshot> },
    /// It becomes one more name for a manifest, which then outlives its other names.
    Alias(Snapshot),
    /// It stands for nothing any more.
    Remove,
    /// It stays as it is, but the commit depends on that. If it stands for something, whoever has decided to change it
    /// must decide again.
    Keep,
}

/// The changes that are to be made together.
#[derive(Default)]
pub struct Decision {
    /// By name.
    pub changes: BTreeMap<String, Change>,
    /// Small values that are set with them, by key.
    pub values: BTreeMap<String, Bytes>,
    /// The keys of those that are removed.
    pub removed_values: Vec<String>,
    /// What was staged in the course of deciding.
    pub staged: Vec<Staged>,
    /// Whether it depends on all other names too, and on there being no more. No other commit can then overlap this one.
    pub keeps_all: bool,
    /// The keys of values that it depends on. If one has changed since the deciding began, it is decided again.
    pub relied_on: Vec<String>,
    /// Whether it promises nothing new of the segments of earlier writes, as when each stays with the name that had it. The commit
    /// then asks nobody about those, and one that is lost does not stop it.
    pub promises_only_new: bool,
    /// What [`crate::Cluster::epitaph`] is to tell of the things that some of the changed names stood for, by those names.
    pub epitaphs: BTreeMap<String, Epitaph>,
}

impl Decision {
    /// A change to one name.
    pub fn of(name: &str, change: Change) -> Decision {
        Decision { changes: BTreeMap::from([(name.to_owned(), change)]), ..Decision::default() }
    }
}

/// See [`crate::Write::keep_for_a_reader`].
pub(super) struct Unnamed {
    pub manifest: Segment,
    pub segments: Vec<Segment>,
    pub trees: Vec<Draft>,
    pub sources: Vec<Snapshot>,
}

/// What must have its copies for a write to be acknowledged.
#[derive(Default)]
pub(super) struct Promise {
    pub new: BTreeSet<Segment>,
    pub old: BTreeSet<Claim>,
    /// They keep it all from being collected, should the next write supersede them first.
    manifests: Vec<Snapshot>,
}

/// Builds the transaction that carries a decision out, provided that the catalog is still as `view` has it.
pub(super) struct Swap<'a> {
    pub committer: &'a Committer,
    pub write: WriteId,
    pub view: &'a View,
    pub names: &'a Names,
    /// What the write has staged.
    pub staged: BTreeSet<Segment>,
    pub promises_only_new: bool,
    pub epitaphs: BTreeMap<String, Epitaph>,
    pub promise: Promise,
    pub transaction: Transaction,
}

impl Swap<'_> {
    pub async fn add(mut self, name: &str, change: Change) -> Result<Self> {
        let key = record::name_key(name);
        let old = self.names.binding(name);
        let mut drafts = Vec::new();
        let new = match change {
            Change::Remove => None,
            Change::Keep => {
                let transaction = self.transaction.expect(&key, old.map_or(0, |old| old.stamp));
                // Stamped anew, so that a commit which was decided before this one is decided again.
                return Ok(Swap { transaction: transaction.set(&key, old.map(|old| old.value.clone())), ..self });
            }
            Change::Alias(source) => {
                self.take_up(&source)?;
                Some(source)
            }
            Change::Put { body, segments, trees, sources } => {
                self.take_up_from(&sources, &segments, &trees).await?;
                drafts = trees;
                let trees = drafts.iter().map(Draft::tree).collect();
                Some(self.committer.stage_manifest(self.write, Manifest { body, segments, trees }).await?)
            }
        };
        new.iter().for_each(|new| self.answer_for(new, &drafts));
        let mut transaction = std::mem::take(&mut self.transaction).expect(&key, old.map_or(0, |old| old.stamp));
        if let Some(old) = old {
            let manifest = old.pin.as_ref().expect("a name stands for a manifest").id;
            let (mut carried, mut concerns) = (false, None);
            if let Some(new) = &new
                && let Some(old) = self.names.get(name).await.or_else(none_if_lost)?
            {
                carried = is_within(old.segments(), new.segments()) && is_within(old.trees(), new.trees());
                concerns = self.concerned_shards(&old, new, &drafts);
            }
            let epitaph = self.epitaphs.remove(name);
            let superseded = Superseded { name: name.into(), manifest, carried, concerns, epitaph };
            transaction = transaction.put(&format!("{}{}/{name}", record::SUPERSEDED, old.stamp), &superseded);
        }
        let transaction = transaction.bind(&key, old.map(|old| &old.value), new.map(|new| encode(&new.id())));
        Ok(Swap { transaction, ..self })
    }

    /// Comes after the names, which may have only those of the write's files that were secured for them.
    pub async fn add_unnamed(mut self, all: &[Unnamed]) -> Result<Self> {
        for (number, Unnamed { manifest, segments, trees, sources }) in all.iter().enumerate() {
            let files = segments.iter().chain(trees.iter().flat_map(|draft| &draft.added));
            self.staged.extend(files.filter(|file| file.write() == self.write));
            self.take_up_from(sources, segments, trees).await?;
            let unnamed =
                Superseded { name: String::new(), manifest: *manifest, carried: false, concerns: None, epitaph: None };
            let key = format!("{}{}-{number}/", record::SUPERSEDED, self.write.0);
            self.transaction = self.transaction.put(&key, &unnamed);
        }
        Ok(self)
    }

    /// A node that runs alone can do nothing for the segments of earlier writes.
    fn answer_for(&mut self, manifest: &Snapshot, drafts: &[Draft]) {
        let is_new = |segment: &Segment| segment.write() == self.write;
        let Promise { new, old, manifests } = &mut self.promise;
        manifests.push(manifest.clone());
        new.extend(Claim::all_of(manifest).map(Claim::segment).filter(is_new));
        if self.promises_only_new || self.view.map.members.len() == 1 {
            new.extend(drafts.iter().flat_map(|draft| draft.added.iter().chain(&draft.lists)).copied().filter(is_new));
        } else {
            old.extend(Claim::all_of(manifest).filter(|claim| !matches!(claim, Claim::File(file) if is_new(file))));
        }
    }

    /// See [`Superseded::concerns`].
    fn concerned_shards(&self, old: &Snapshot, new: &Snapshot, drafts: &[Draft]) -> Option<Vec<Shard>> {
        let [before, after] = [old, new].map(|it| BTreeSet::from_iter(Claim::all_of(it).map(Claim::segment)));
        let bases = Vec::from_iter(drafts.iter().filter_map(|draft| draft.base));
        let follows = drafts.len() == new.trees().len() && bases == old.trees();
        let drops_cached_files = old.segments().iter().any(|file| file.shard().is_none() && !after.contains(file));
        let homes = before.symmetric_difference(&after).map(|segment| segment.home(self.view.map.shard_count()));
        let shards = BTreeSet::from_iter(homes.chain(drafts.iter().flat_map(|draft| draft.shards.iter().copied())));
        (self.promises_only_new && follows && !drops_cached_files && shards.len() <= CONCERNED_SHARDS_MAX)
            .then(|| Vec::from_iter(shards))
    }

    /// Takes up a source for all that a new manifest reaches and the write has not staged.
    async fn take_up_from(&mut self, sources: &[Snapshot], segments: &[Segment], trees: &[Draft]) -> Result<()> {
        let files = segments.iter().chain(trees.iter().flat_map(|draft| &draft.added));
        let mut foreign = BTreeSet::from_iter(files.filter(|file| !self.staged.contains(file)).copied());
        foreign.extend(trees.iter().filter_map(|draft| draft.base).map(|base| base.0));
        foreign.extend(trees.iter().flat_map(|draft| &draft.lists).filter(|list| list.write() != self.write));
        for source in sources {
            if Claim::all_of(source).filter(|claim| foreign.remove(&claim.segment())).count() > 0 {
                self.take_up(source)?;
            }
        }
        // Lists are read only for files that have been taken out of them.
        let mut unread = None;
        for source in sources {
            if foreign.is_empty() {
                break;
            }
            let part = Box::pin(self.committer.trees.part_around([source.id()].into(), &foreign)).await;
            let before = foreign.len();
            (foreign, unread) = (part.unlisted(foreign), unread.or(part.unread.first().copied()));
            if foreign.len() < before {
                self.take_up(source)?;
            }
        }
        match unread {
            _ if foreign.is_empty() => Ok(()),
            Some(list) => Err(Error::Unreachable(format!("no intact copy of {list} is reachable"))),
            None => Err(Error::Invalid("a commit takes only segments that it staged or a source lists".into())),
        }
    }

    /// Makes the transaction depend on the source being live.
    fn take_up(&mut self, source: &Snapshot) -> Result<()> {
        let state = &self.view.state;
        let mut named = state.bindings.iter();
        if let Some((key, binding)) = named.find(|(_, it)| it.pin.as_ref().is_some_and(|it| it.id == source.id())) {
            self.transaction.expected.push((key.clone(), binding.stamp));
            return Ok(());
        }
        let Some((stamp, key, _)) = state.superseded.iter().find(|(.., it)| it.manifest == source.id()) else {
            return Err(Error::Aborted("this node was out of touch for so long that what it read was let go".into()));
        };
        self.transaction.expected.push((key.clone(), *stamp));
        Ok(())
    }
}

fn is_within<T: Ord>(some: &[T], all: &[T]) -> bool {
    BTreeSet::from_iter(some).is_subset(&all.iter().collect())
}

fn none_if_lost(error: Error) -> Result<Option<Snapshot>> {
    if matches!(error, Error::Lost(_)) { Ok(None) } else { Err(error) }
}
