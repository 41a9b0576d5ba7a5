//! Making the next tree from the one before.
//!
//! Each shard that changes gets a new head, and new chunks for those that an edit touches. The others are shared. A holder of
//! the shard does that, since it has the old lists, and the new ones stay within its group. The writer then stages the index.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use store::SegmentId;

use super::{Item, LISTS_AT_ONCE, Link, List, Tree, Trees};
use crate::encoding::encode;
use crate::transport::latency::PingTimeout;
use crate::transport::message::{Reply, Request};
use crate::{Error, NodeId, Place, Result, Segment, Shard, WriteId};

/// The simulation's tables are small, and must have chunks too.
const CHUNK_ITEMS: usize = if cfg!(test) { 3 } else { 64 };
/// So many items are on their way to the holders at a time, or else one shard's.
const ROUND_ITEMS: usize = 32 << 10;

/// What becomes of one shard's items.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Edit {
    /// What takes the place of the items at these positions.
    pub replaced: BTreeMap<u64, Option<Item>>,
    /// These come last.
    pub added: Vec<Item>,
    /// Whether they take the place of all others.
    pub starts_anew: bool,
}

impl Edit {
    fn new_items(&self) -> impl Iterator<Item = &Item> {
        self.replaced.values().flatten().chain(&self.added)
    }
}

/// A tree for a commit, with how it came about. So the commit can check it without reading it.
#[derive(Clone)]
pub struct Draft {
    pub(crate) tree: Tree,
    /// The tree that it shares lists with.
    pub(crate) base: Option<Tree>,
    /// The files that it has, and does not have from `base`.
    pub(crate) added: Vec<Segment>,
    /// The lists that were staged for it.
    pub(crate) lists: Vec<Segment>,
    /// Those in which it differs from `base`.
    pub(crate) shards: Vec<Shard>,
}

impl Draft {
    /// A committed tree, as it is.
    pub fn sharing(tree: Tree) -> Draft {
        Draft { tree, base: Some(tree), added: Vec::new(), lists: Vec::new(), shards: Vec::new() }
    }

    /// The tree that it would commit.
    pub fn tree(&self) -> Tree {
        self.tree
    }
}

/// An edit, for a holder to carry out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Relisting {
    shard: Shard,
    head: Option<Segment>,
    edit: Edit,
}

/// What came of it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Relisted {
    shard: Shard,
    /// Absent if no item is left.
    head: Option<Link>,
    staged: Vec<Segment>,
    /// The edit's files, but for those that were met in the old lists.
    added: BTreeSet<Segment>,
}

impl Trees {
    /// See [`crate::Cluster::relist`].
    pub async fn relist(&self, write: WriteId, base: Option<Tree>, edits: BTreeMap<Shard, Edit>) -> Result<Draft> {
        let index = match base {
            Some(base) => self.list(base.0).await?,
            None => Default::default(),
        };
        let mut added = Vec::new();
        let shards = edits.keys().copied().collect();
        let mut heads = BTreeMap::from_iter(index.links.iter().map(|link| (link.list.place().tag(), Some(*link))));
        let (mut lists, mut round, mut items) = (Vec::new(), Vec::new(), 0);
        let mut edits = edits.into_iter();
        while let Some((shard, edit)) = edits.next() {
            items += edit.replaced.len() + edit.added.len();
            round.push(Relisting { shard, head: index.head_of(shard), edit });
            if items >= ROUND_ITEMS || edits.len() == 0 {
                for relisted in self.relist_on_holders(write, std::mem::take(&mut round)).await? {
                    heads.insert(relisted.shard, relisted.head);
                    lists.extend(relisted.staged);
                    added.extend(relisted.added);
                }
                items = 0;
            }
        }
        let mut made = Made { write, place: Place::Replicated, contents: Vec::new() };
        let tree = Tree(made.add(List::new(heads.into_values().flatten().collect(), Vec::new()))?.list);
        lists.extend(self.stage(made).await?);
        Ok(Draft { tree, base, added, lists, shards })
    }

    /// What a holder leaves undone is done here. Both would make the very same lists.
    async fn relist_on_holders(&self, write: WriteId, edits: Vec<Relisting>) -> Result<Vec<Relisted>> {
        let view = self.catalog.view().without_names();
        let mut asked = BTreeMap::<NodeId, Vec<Relisting>>::new();
        let (mut done, mut undone) = (Vec::new(), Vec::new());
        for edit in edits {
            match self.peers.likeliest_first(&view.map, view.map.holders(edit.shard).to_vec()).first() {
                Some(&holder) => asked.entry(holder).or_default().push(edit),
                None => undone.push(edit),
            }
        }
        let requests = asked.iter().map(|(&node, edits)| (node, Request::Relist { write, edits: edits.clone() }));
        let mut replies = self.peers.broadcast(&view, requests.collect(), PingTimeout::Ordinary.duration()).await;
        for (node, edits) in asked {
            match replies.remove(&node) {
                Some(Reply::Relisted(relisted)) => done.extend(relisted),
                _ => undone.extend(edits),
            }
        }
        done.extend(self.relist_here(write, undone).await?);
        Ok(done)
    }

    pub async fn relist_here(&self, write: WriteId, edits: Vec<Relisting>) -> Result<Vec<Relisted>> {
        let relisting = Vec::from_iter(edits.into_iter().map(|edit| self.relist_shard(write, edit)));
        stream::iter(relisting).buffered(LISTS_AT_ONCE).try_collect().await
    }

    async fn relist_shard(&self, write: WriteId, Relisting { shard, head, edit }: Relisting) -> Result<Relisted> {
        let mut unmet = BTreeSet::from_iter(edit.new_items().map(|item| item.segment));
        let mut meet = |list: &List| list.items.iter().for_each(|item| _ = unmet.remove(&item.segment));
        let Edit { mut replaced, added, starts_anew } = edit;
        let mut old = match head {
            Some(head) => self.list(head).await?,
            None => Default::default(),
        };
        meet(&old);
        if starts_anew {
            for chunk in &std::mem::take(&mut old).links {
                meet(&*self.list(chunk.list).await?);
            }
        }
        let mut made = Made { write, place: Place::Shard(shard), contents: Vec::new() };
        let (mut links, mut first) = (Vec::new(), 0);
        for chunk in &old.links {
            if replaced.range(first..first + chunk.items).next().is_none() {
                links.push(*chunk);
            } else {
                let list = self.list(chunk.list).await?;
                meet(&list);
                let items = edited(&list.items, first, &mut replaced);
                if !items.is_empty() {
                    links.push(made.add(List::new(Vec::new(), items))?);
                }
            }
            first += chunk.items;
        }
        let latest = [edited(&old.items, first, &mut replaced), added].concat();
        if !replaced.is_empty() {
            return Err(Error::Invalid(format!("shard {shard} has fewer files than a write would replace")));
        }
        let (full, rest) = latest.as_chunks::<CHUNK_ITEMS>();
        for items in full {
            links.push(made.add(List::new(Vec::new(), items.to_vec()))?);
        }
        let is_empty = links.is_empty() && rest.is_empty();
        let head = if is_empty { None } else { Some(made.add(List::new(links, rest.to_vec()))?) };
        Ok(Relisted { shard, head, staged: self.stage(made).await?, added: unmet })
    }

    async fn stage(&self, Made { write, place, contents }: Made) -> Result<Vec<Segment>> {
        let staging = Vec::from_iter(contents.into_iter().map(|it| self.replicator.stage_bytes(write, place, it)));
        stream::iter(staging).buffered(LISTS_AT_ONCE).map_ok(|staged| staged.segment).try_collect().await
    }
}

/// New lists that are yet to be staged.
struct Made {
    write: WriteId,
    place: Place,
    contents: Vec<Bytes>,
}

impl Made {
    fn add(&mut self, list: List) -> Result<Link> {
        list.check(self.place)?;
        let content = encode(&list);
        let id = Segment(SegmentId::of(self.write.0, self.place.tag(), &content));
        self.contents.push(content);
        Ok(list.link(id))
    }
}

/// The items, of which the first is at this position, with those replacements that concern them taken out of `replaced`.
fn edited(items: &[Item], first: u64, replaced: &mut BTreeMap<u64, Option<Item>>) -> Vec<Item> {
    (first..).zip(items).filter_map(|(at, item)| replaced.remove(&at).unwrap_or_else(|| Some(item.clone()))).collect()
}
