//! Copying files between the cluster and an archive, each shard's by one of its holders.
//!
//! A node that cannot use the archive, as when that is a folder on another machine, leaves its shards to the coordinator. So does
//! one that fails to copy them, loses sight of the archive meanwhile, or has a request hang.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cluster::{AnyTask, Link, List, Move, Place, Segment, Shard, Staged, Transplant, Tree};
use dataflow::{Job, JobTask, Priority, Request};
use exact::{Code, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tables::{from_cluster, moved_item};
use tokio::sync::{Notify, OnceCell, Semaphore};
use tokio::time::timeout;

use super::archive::{Archive, Content, before_any_backup};
use crate::loader::Loader;

/// For one shard. Small files wait for round trips and syncs, so many are under way together.
const FILES_AT_ONCE: usize = 16;
const KIB_AT_ONCE: u32 = 32 << 10;
/// A node that is cut off from a store would otherwise try it for minutes.
const LOOK_TIMEOUT: Duration = Duration::from_secs(5);
/// In a row, while it copies. Its own files may keep a look waiting.
const LOOKS_IN_VAIN_MAX: u32 = 2;

/// Does something with each of some files, which have these sizes, in bounded memory.
pub(super) async fn each<T, F: Future<Output = Result<T>>>(work: Vec<(u64, F)>) -> Result<Vec<T>> {
    let room = Semaphore::new(KIB_AT_ONCE as usize);
    let mut bounded = vec![];
    for (bytes, work) in work {
        let turn = room.acquire_many((bytes >> 10).min(KIB_AT_ONCE.into()) as u32);
        bounded.push(async move {
            let _turn = turn.await;
            work.await
        });
    }
    stream::iter(bounded).buffered(FILES_AT_ONCE).try_collect().await
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Transfer {
    path: String,
    /// A file that the archive has if it is the one which the coordinator means.
    mark: String,
    /// Absent for a backup.
    restoring: Option<Move>,
    /// Whether a backup reads what the archive has already.
    pub(super) verifies: bool,
    /// By the shards that the segments have before they are copied.
    parts: BTreeMap<Shard, Part>,
    /// Whether this node has found the mark.
    #[serde(skip)]
    sees_archive: OnceCell<bool>,
    /// Set once it no longer does.
    #[serde(skip)]
    lost_archive: OnceCell<()>,
    #[serde(skip)]
    overdue: Arc<Notify>,
}

/// What has its copies in one shard.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Part {
    loose: BTreeSet<Segment>,
    heads: BTreeMap<Tree, Segment>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Copied {
    /// Of all that was to be copied, and of what was not there yet.
    pub bytes: u64,
    pub new_bytes: u64,
    pub staged: Vec<Staged>,
    /// The new heads of each old tree.
    pub heads: Vec<(Tree, Link)>,
    /// The shards whose node could not use the archive.
    left: Vec<Shard>,
}

impl Transfer {
    pub(super) fn new(path: &str, mark: String, restoring: Option<Move>) -> Transfer {
        Transfer {
            path: path.to_owned(),
            mark,
            restoring,
            verifies: false,
            parts: BTreeMap::new(),
            sees_archive: OnceCell::new(),
            lost_archive: OnceCell::new(),
            overdue: Arc::default(),
        }
    }

    /// They are those of a cluster with so many shards.
    pub(super) fn add_loose(&mut self, segments: impl IntoIterator<Item = Segment>, shard_count: u32) {
        for segment in segments {
            self.parts.entry(segment.home(shard_count)).or_default().loose.insert(segment);
        }
    }

    pub(super) fn add_beneath(&mut self, tree: Tree, heads: &[Link]) {
        for Link { list, .. } in heads {
            self.parts.entry(list.shard().expect("a head is a shard's")).or_default().heads.insert(tree, *list);
        }
    }

    pub(super) async fn spread(self, loader: &Loader) -> Result<Copied> {
        let shards =
            BTreeSet::from_iter(self.parts.keys().map(|then| self.restoring.map_or(*then, |to| to.shard(*then))));
        let mut reports = vec![];
        if !shards.is_empty() {
            let task = JobTask::new(loader.clone(), self.clone());
            reports = task.spread(&loader.dataflow.cluster, &Vec::from_iter(shards)).await?;
        }
        let left = Vec::from_iter(reports.iter().flat_map(|it| &it.left).map(|shard| (0, self.copy(loader, *shard))));
        let made_up = each(left).await?;
        reports.extend(made_up);
        Ok(Transfer::merge(reports).remove(0))
    }

    fn narrowed(&self, shards: &[Shard]) -> Transfer {
        let sources = shards.iter().flat_map(|&now| self.restoring.map_or(now..now + 1, |to| to.sources(now)));
        let parts = sources.filter_map(|then| Some((then, self.parts.get(&then)?.clone()))).collect();
        Transfer { parts, verifies: self.verifies, ..Transfer::new(&self.path, self.mark.clone(), self.restoring) }
    }

    async fn copy(&self, loader: &Loader, shard: Shard) -> Result<Copied> {
        let _permit = loader.loads.parts.permit().await?;
        let (Transfer { path, restoring, verifies, parts, .. }, worker) = (self.narrowed(&[shard]), loader.clone());
        let overdue = self.overdue.clone();
        let work = async move {
            let mut archive = Archive::at(&worker, &path)?;
            archive.overdue = overdue;
            match restoring {
                None => save(&worker, &archive, shard, &parts[&shard], verifies).await,
                Some(moving) => stage(&worker, &archive, moving, shard, parts.into_values().collect()).await,
            }
        };
        loader.dataflow.node.pools.of(Priority::Bulk).spawn(work).await
    }
}

/// Gives the archive what it lacks of a shard.
async fn save(loader: &Loader, archive: &Archive, shard: Shard, part: &Part, verifies: bool) -> Result<Copied> {
    let cluster = &loader.dataflow.cluster;
    let mut segments = part.loose.clone();
    for (tree, head) in &part.heads {
        if segments.insert(*head) {
            for list in cluster.lists(*tree, shard).await.map_err(from_cluster)? {
                segments
                    .extend(list.links.iter().map(|link| link.list).chain(list.items.iter().map(|item| item.segment)));
            }
        }
    }
    let contents = BTreeMap::from_iter(segments.into_iter().map(|it| (Content::of(it, cluster.shard_count()), it)));
    let read = |segment: Segment| async move { Box::pin(cluster.read(&segment)).await.map_err(from_cluster) };
    let contents = Vec::from_iter(contents.into_iter().map(|(content, segment)| (content, read(segment))));
    archive.complete(contents, verifies).await
}

/// Stages the files that some old shards had, and lists them in a new one.
async fn stage(loader: &Loader, archive: &Archive, moving: Move, shard: Shard, parts: Vec<Part>) -> Result<Copied> {
    let cluster = &loader.dataflow.cluster;
    let get = move |segment| Box::pin(async move { archive.get(&Content::of(segment, moving.shards_then)).await });
    let put = move |place, bytes| {
        Box::pin(async move { cluster.stage_bytes(moving.write, place, bytes).await.map_err(from_cluster) })
    };
    let read = move |id: Segment| {
        (id.bytes(), async move { Ok((id, List::decode(id, &get(id).await?).map_err(from_cluster)?)) })
    };
    let (mut files, mut trees) = (BTreeSet::new(), BTreeMap::<Tree, Vec<Segment>>::new());
    for Part { loose, heads } in parts {
        files.extend(loose);
        heads.into_iter().for_each(|(tree, head)| trees.entry(tree).or_default().push(head));
    }
    let heads = Vec::from_iter(BTreeSet::from_iter(trees.values().flatten().copied()).into_iter().map(read));
    let mut lists = BTreeMap::from_iter(each(heads).await?);
    let chunks = BTreeSet::from_iter(lists.values().flat_map(|head| &head.links).map(|link| link.list));
    lists.extend(each(chunks.into_iter().map(read).collect()).await?);
    files.extend(lists.values().flat_map(|list| &list.items).map(|item| item.segment));

    let mut transplant = Transplant::new(moving.write, shard);
    let heads = relisted(&trees, &lists, moving, &mut transplant)?;
    let copy = |file: Segment| (file.bytes(), async move { put(moving.apply(file).place(), get(file).await?).await });
    let mut staged = each(files.into_iter().map(copy).collect()).await?;
    let lists = transplant.into_contents().into_iter().map(|list| (0, put(Place::Shard(shard), list))).collect();
    staged.extend(each(lists).await?);
    Ok(Copied { staged, heads, ..Copied::default() })
}

/// One new head for each tree, which has all that its old heads had, in their order.
fn relisted(
    trees: &BTreeMap<Tree, Vec<Segment>>,
    lists: &BTreeMap<Segment, List>,
    moving: Move,
    transplant: &mut Transplant,
) -> Result<Vec<(Tree, Link)>> {
    let items =
        |list: &Segment| lists[list].items.iter().map(|item| moved_item(item, moving)).collect::<Result<Vec<_>>>();
    let (mut chunks, mut new_heads) = (BTreeMap::new(), vec![]);
    for (tree, heads) in trees {
        let beneath = heads.iter().flat_map(|head| lists[head].links.iter().map(|link| &link.list).chain([head]));
        let mut beneath = Vec::from_iter(beneath);
        let (last, mut links) = (beneath.pop().expect("the tree has a head"), vec![]);
        for list in beneath.into_iter().filter(|list| !lists[list].items.is_empty()) {
            if !chunks.contains_key(list) {
                chunks.insert(*list, transplant.list(vec![], items(list)?).map_err(from_cluster)?);
            }
            links.push(chunks[list]);
        }
        new_heads.push((*tree, transplant.list(links, items(last)?).map_err(from_cluster)?));
    }
    Ok(new_heads)
}

impl Job for Transfer {
    type Request = Transfer;
    type Report = Copied;

    fn request(&self) -> Result<Transfer> {
        Ok(self.clone())
    }

    fn request_for(&self, shards: &[Shard]) -> Option<Result<Transfer>> {
        Some(Ok(self.narrowed(shards)))
    }

    async fn run(&self, loader: &Loader, shard: Shard) -> Result<Copied> {
        let left = Ok(Copied { left: vec![shard], ..Copied::default() });
        let Ok(archive) = Archive::at(loader, &self.path) else { return left };
        let look = || async { timeout(LOOK_TIMEOUT, archive.has(&self.mark)).await.unwrap_or(false) };
        if !*self.sees_archive.get_or_init(look).await {
            return left;
        }
        let keep_looking = || async {
            let mut in_vain = 0;
            while in_vain < LOOKS_IN_VAIN_MAX && timeout(LOOK_TIMEOUT, self.overdue.notified()).await.is_err() {
                in_vain = if look().await { 0 } else { in_vain + 1 };
            }
        };
        let copied = tokio::select! {
            biased;
            () = self.lost_archive.get_or_init(keep_looking) => return left,
            copied = self.copy(loader, shard) => copied,
        };
        match copied {
            // The coordinator would take a file that may not be synced for a whole one.
            Err(error) if error.code == Code::OUTCOME_UNKNOWN && !archive.shelf.is_on_s3() => {
                Err(before_any_backup(error))
            }
            // If the fault is not this node's, the coordinator meets it too, and names it.
            Err(error) if ![Code::UNREACHABLE, Code::OVERLOADED].contains(&error.code) => left,
            copied => copied,
        }
    }

    fn merge(reports: Vec<Copied>) -> Vec<Copied> {
        let mut merged = Copied::default();
        for Copied { bytes, new_bytes, staged, heads, left } in reports {
            merged.bytes += bytes;
            merged.new_bytes += new_bytes;
            merged.staged.extend(staged);
            merged.heads.extend(heads);
            merged.left.extend(left);
        }
        vec![merged]
    }
}

impl Request for Transfer {
    const KIND: &'static str = "transfer";
    type Worker = Loader;

    async fn resolve(self, loader: Loader) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(loader, self))
    }
}
