//! What a commit does to names, and the catalog transaction that does it.
//!
//! A commit may take up segments that it did not stage: those of an older manifest, its *source*. That is safe only
//! while the source is *live*, which is to say named or listed as superseded, since anything else may have been
//! collected. So the transaction expects the key that keeps each source live to be as the decision saw it.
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
use crate::{Error, Names, Result, Segment, Snapshot, Staged, WriteId};

/// What becomes of one name.
#[derive(Clone)]
pub enum Change {
    /// It gets a new manifest. Each segment must have been staged for the commit, or be listed by one of `sources`.
    Put { body: Bytes, segments: Vec<Segment>, sources: Vec<Snapshot> },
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
    /// What was staged in the course of deciding.
    pub staged: Vec<Staged>,
    /// Whether it depends on all other names too, and on there being no more. No other commit can then overlap this one.
    pub keeps_all: bool,
    /// The key of a value that it depends on. If that has changed since the deciding began, it is decided again.
    pub relied_on: Option<String>,
    /// Whether each name keeps the very segments that it had. The commit then promises nothing new of those, so it waits for
    /// none of their copies, and one that is lost does not stop it.
    pub only_relists: bool,
}

impl Decision {
    /// A change to one name.
    pub fn of(name: &str, change: Change) -> Decision {
        Decision { changes: BTreeMap::from([(name.to_owned(), change)]), ..Decision::default() }
    }
}

/// Builds the transaction that carries a decision out, provided that the catalog is still as `view` has it.
pub(super) struct Swap<'a> {
    pub committer: &'a Committer,
    pub write: WriteId,
    pub view: &'a View,
    pub names: &'a Names,
    /// What the write has staged.
    pub staged: BTreeSet<Segment>,
    /// The manifests that names will stand for. The write depends on these, and on all that they list.
    pub manifests: Vec<Snapshot>,
    pub transaction: Transaction,
}

impl Swap<'_> {
    pub async fn add(mut self, name: &str, change: Change) -> Result<Self> {
        let key = record::name_key(name);
        let old = self.names.binding(name);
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
            Change::Put { body, segments, sources } => {
                let mut foreign: BTreeSet<_> =
                    segments.iter().filter(|it| !self.staged.contains(it)).copied().collect();
                for source in &sources {
                    if source.segments().iter().filter(|it| foreign.remove(it)).count() > 0 {
                        self.take_up(source)?;
                    }
                }
                if !foreign.is_empty() {
                    return Err(Error::Invalid("a commit takes only segments that it staged or a source lists".into()));
                }
                Some(self.committer.stage_manifest(self.write, Manifest { body, segments }).await?)
            }
        };
        self.manifests.extend(new.clone());
        let mut transaction = self.transaction.expect(&key, old.map_or(0, |old| old.stamp));
        if let Some(old) = old {
            let manifest = old.pin.as_ref().expect("a name stands for a manifest").id;
            let carried = match &new {
                Some(new) => match self.names.get(name).await {
                    Err(Error::Lost(_)) => false,
                    old => old?.is_some_and(|old| lists_all(new, &old)),
                },
                None => false,
            };
            let superseded = Superseded { name: name.into(), manifest, carried };
            transaction = transaction.put(&format!("{}{}/{name}", record::SUPERSEDED, old.stamp), &superseded);
        }
        let transaction = transaction.bind(&key, old.map(|old| &old.value), new.map(|new| encode(&new.id())));
        Ok(Swap { transaction, ..self })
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

fn lists_all(new: &Snapshot, old: &Snapshot) -> bool {
    let listed: BTreeSet<_> = new.segments().iter().collect();
    old.segments().iter().all(|segment| listed.contains(segment))
}
