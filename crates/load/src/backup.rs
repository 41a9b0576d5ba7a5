//! `BACKUP`, `SHOW BACKUPS` and `RESTORE`. `cluster::Backups` does the copying, and here that is spread over the nodes.
//!
//! Each shard's segments are copied by one of its holders. A node that cannot use the archive, as when that is a folder
//! on another machine, leaves its shards to the coordinator.

use std::path::{Component, Path};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use cluster::{AnyTask, Archive, Backup, Move, Segment, Shard, Staged};
use dataflow::{Job, JobTask, Priority, Request};
use exact::{Code, Error, Result, Type, Value};
use language::Field;
use object_store::prefix::PrefixStore;
use serde::{Deserialize, Serialize};
use statement::{Call, Rows};
use tables::{Entry, Kind, decode, encode, from_cluster, from_io, require_upgrade, to_cluster};
use url::Url;

use crate::loader::Loader;

const LISTED: [(&str, Type); 3] = [("backup", Type::Int8), ("taken_at", Type::Timestamp), ("shards", Type::Int4)];
const MADE: [(&str, Type); 3] = [("backup", Type::Int8), ("bytes", Type::Int8), ("copied_bytes", Type::Int8)];

/// The columns of `BACKUP`.
pub fn backup_fields() -> Vec<Field> {
    MADE.map(|(name, ty)| Field { name: name.into(), ty }).into()
}

/// The columns of `SHOW BACKUPS`.
pub fn list_fields() -> Vec<Field> {
    LISTED.map(|(name, ty)| Field { name: name.into(), ty }).into()
}

/// Adds a backup of everything to the archive at this path.
pub async fn back_up(call: &Call, loader: &Loader, path: &str) -> Result<Rows> {
    let cluster = &call.dataflow.cluster;
    require_upgrade(cluster, "BACKUP")?;
    if !is_url(path) {
        std::fs::create_dir_all(allowed(loader, path)?).map_err(from_io)?;
    }
    let archive = open(loader, path)?;
    let (backup, snapshots) = cluster.backups().begin(call.transaction.began_at).await.map_err(from_cluster)?;
    let mark = rand::random();
    archive.mark(mark).await.map_err(from_cluster)?;
    let report =
        Transfer::new(path, &backup, Direction::Out { mark, shard_count: cluster.shard_count() }).spread(loader).await;
    archive.unmark(mark).await;
    let copied_bytes = report?.copied_bytes;
    let number = archive.add(&backup).await.map_err(from_cluster)?;

    let mut segments = backup.manifests();
    segments.extend(snapshots.iter().flat_map(|snapshot| snapshot.segments()));
    segments.sort_unstable();
    segments.dedup();
    let row = [number, segments.iter().map(Segment::bytes).sum(), copied_bytes].map(|count| Value::Int(count as i64));
    Ok(Rows { tag: Some("BACKUP"), ..Rows::of_values(backup_fields(), &[row.into()]) })
}

/// The backups in the archive at this path.
pub async fn list(loader: &Loader, path: &str) -> Result<Rows> {
    let archive = open(loader, path)?;
    let mut rows = vec![];
    for number in archive.numbers().await.map_err(from_cluster)? {
        let Backup { taken_at, shard_count, .. } = archive.backup(number).await.map_err(from_cluster)?;
        rows.push(vec![Value::Int(number as i64), Value::Timestamp(taken_at), Value::Int(shard_count.into())]);
    }
    Ok(Rows { tag: Some("SHOW"), ..Rows::of_values(list_fields(), &rows) })
}

/// Gives an empty cluster all that a backup holds, by default the latest. If that had another number of shards, the
/// tables' keys are left suspended.
pub async fn restore(call: &Call, loader: &Loader, path: &str, number: Option<u64>) -> Result<()> {
    let cluster = &call.dataflow.cluster;
    require_upgrade(cluster, "RESTORE")?;
    let names = cluster.fresh_names(|_| true).await.map_err(from_cluster)?;
    if let Some(name) = names.starting_with("").next() {
        return Err(Error::new(
            Code::new(b"55000"),
            format!("a restore needs an empty cluster, and this has \"{name}\""),
        )
        .with_hint("Start a new cluster, or drop everything."));
    }
    let archive = open(loader, path)?;
    let latest = archive.numbers().await.map_err(from_cluster)?.pop();
    let none = || from_cluster(cluster::Error::Archive(format!("there are none at \"{path}\"")));
    let backup = archive.backup(number.or(latest).ok_or_else(none)?).await.map_err(from_cluster)?;
    for (earlier_lots, lot) in cluster.backups().lots(&backup).iter().enumerate() {
        restore_lot(call, loader, path, &archive, lot).await.map_err(|error| match earlier_lots {
            0 => error,
            _ => Error::new(Code::OUTCOME_UNKNOWN, format!("only some names are restored: {}", error.message))
                .with_hint("Drop them, and restore again."),
        })?;
    }
    if backup.names.is_empty() {
        cluster.backups().restore_values(&backup).await.map_err(from_cluster)?;
    }
    Ok(())
}

async fn restore_lot(call: &Call, loader: &Loader, path: &str, archive: &Archive, lot: &Backup) -> Result<()> {
    let cluster = &call.dataflow.cluster;
    let write = call.begin(Kind::Schema, "a restore").await?;
    let to = Move { write: write.id(), shard_count: cluster.shard_count() };
    let staged = Transfer::new(path, lot, Direction::In(to)).spread(loader).await?.staged;
    let rewrite = |body: &Bytes| Ok(encode(&decode::<Entry>(body).map_err(to_cluster)?.restored(lot.shard_count, to)));
    call.interrupt.pass_point_of_no_return()?;
    // Users come first, since the names have owners.
    cluster.backups().restore_values(lot).await.map_err(from_cluster)?;
    cluster.backups().publish(archive, lot, (write, to), staged, rewrite).await.map_err(from_cluster)?;
    call.interrupt.return_from_commit();
    Ok(())
}

fn is_url(path: &str) -> bool {
    Url::parse(path).is_ok()
}

fn open(loader: &Loader, path: &str) -> Result<Archive> {
    let Ok(url) = Url::parse(path) else { return Archive::in_folder(allowed(loader, path)?).map_err(from_cluster) };
    if url.scheme() != "s3" {
        return Err(Error::unsupported(format_args!("backups at {}://", url.scheme()))
            .with_hint("Give s3://bucket/prefix, or an absolute path on the server."));
    }
    let unusable = |cause: String| from_cluster(cluster::Error::Archive(cause));
    let bucket = loader.loads.origins.s3.clone().with_bucket_name(url.host_str().unwrap_or_default());
    let bucket = bucket.build().map_err(|cause| unusable(cause.to_string()))?;
    let prefix = object_store::path::Path::from_url_path(url.path()).map_err(|cause| unusable(cause.to_string()))?;
    Ok(Archive::in_store(Arc::new(PrefixStore::new(bucket, prefix))))
}

fn allowed<'a>(loader: &Loader, path: &'a str) -> Result<&'a Path> {
    let folder = Path::new(path);
    let is_plain = folder.is_absolute() && !folder.components().any(|part| part == Component::ParentDir);
    if is_plain && loader.loads.origins.backup_folders.iter().any(|allowed| folder.starts_with(allowed)) {
        return Ok(folder);
    }
    Err(Error::new(Code::NOT_PERMITTED, format!("\"{path}\" is not under a folder for backups"))
        .with_hint("Give s3://bucket/prefix, or an absolute path under the node's --backup-folder."))
}

/// Copies the segments that some manifests list, between the cluster and an archive.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Transfer {
    path: String,
    manifests: Vec<Segment>,
    direction: Direction,
    #[serde(skip)]
    archive: Arc<OnceLock<Result<Archive>>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Direction {
    Out { mark: u64, shard_count: u32 },
    In(Move),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Copied {
    copied_bytes: u64,
    staged: Vec<Staged>,
    /// The shards whose node could not use the archive.
    left: Vec<Shard>,
}

impl Transfer {
    fn new(path: &str, backup: &Backup, direction: Direction) -> Transfer {
        Transfer { path: path.into(), manifests: backup.manifests(), direction, archive: Arc::default() }
    }

    async fn spread(self, loader: &Loader) -> Result<Copied> {
        let cluster = &loader.dataflow.cluster;
        let shards = Vec::from_iter(0..cluster.shard_count());
        let mut reports = JobTask::new(loader.clone(), self.clone()).spread(cluster, &shards).await?;
        for shard in Vec::from_iter(reports.iter().flat_map(|report| report.left.clone())) {
            reports.push(self.copy(loader, shard).await?.map_err(from_cluster)?);
        }
        Ok(Self::merge(reports).remove(0))
    }

    /// The inner error is the cluster's or the archive's.
    async fn copy(&self, loader: &Loader, shard: Shard) -> Result<cluster::Result<Copied>> {
        let (transfer, worker) = (self.clone(), loader.clone());
        let work = async move {
            let archive = transfer.archive.get_or_init(|| open(&worker, &transfer.path));
            let archive = archive.as_ref().map_err(|error| cluster::Error::Archive(error.message.clone()))?;
            let backups = worker.dataflow.cluster.backups();
            let mut copied = Copied::default();
            match transfer.direction {
                Direction::Out { mark, shard_count } => {
                    archive.check_mark(mark).await?;
                    copied.copied_bytes = backups.save(archive, &transfer.manifests, shard, shard_count).await?;
                }
                Direction::In(to) => copied.staged = backups.stage(archive, &transfer.manifests, to, shard).await?,
            }
            Ok(copied)
        };
        loader.dataflow.node.pools.of(Priority::Bulk).spawn(async { Ok(work.await) }).await
    }
}

#[async_trait]
impl Job for Transfer {
    type Request = Transfer;
    type Report = Copied;

    fn request(&self) -> Result<Transfer> {
        Ok(self.clone())
    }

    async fn run(&self, loader: &Loader, shard: Shard) -> Result<Copied> {
        match self.copy(loader, shard).await? {
            Err(cluster::Error::Archive(_)) => Ok(Copied { left: vec![shard], ..Copied::default() }),
            copied => copied.map_err(from_cluster),
        }
    }

    fn merge(reports: Vec<Copied>) -> Vec<Copied> {
        let mut merged = Copied::default();
        for report in reports {
            merged.copied_bytes += report.copied_bytes;
            merged.staged.extend(report.staged);
            merged.left.extend(report.left);
        }
        vec![merged]
    }
}

#[async_trait]
impl Request for Transfer {
    const KIND: &'static str = "backup";
    type Worker = Loader;

    async fn resolve(self, loader: Loader) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(loader, self))
    }
}
