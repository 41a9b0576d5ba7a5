//! Files to load: on S3, or under a folder that the node was told it may read.
//!
//! A load takes exactly the bytes of the files that its path names, each of one version, or it fails. So the listing
//! notes each file's version, every read is held to that, and whatever the listing leaves out is told in a notice.

mod bucket;
mod commits;
mod conventions;
mod inference;
mod lake;
mod local;
mod pages;
mod parquet_file;
mod repeats;
mod selection;
pub(crate) mod sent;
pub(crate) mod shelf;
mod writing;

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use dataflow::Batches;
use exact::{Code, Error, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use language::{CopyOptions, Format};
use serde::{Deserialize, Serialize};
use url::Url;

use self::bucket::Bucket;
pub(crate) use self::bucket::Buckets;
pub use self::inference::infer;
pub use self::writing::write_file;
use crate::delimited;
use crate::loader::Loader;
use crate::paths::Glob;
use crate::target::Target;

/// How much of the files each node reads in one round, if they are many. A node that is lost costs a round.
const ROUND_BYTES_A_NODE: u64 = 512 << 20;
const NO_SUCH_FILE: Code = Code::new(b"58P01");

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Files {
    /// Absent for local files. Credentials are not sent: each node has its own.
    bucket: Option<String>,
    options: CopyOptions,
    /// By name.
    pub files: Vec<File>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct File {
    /// Its path, without the first slash.
    key: String,
    /// The same with its links followed, if it has any.
    link_target: Option<String>,
    bytes: u64,
    modified_us: i64,
    /// Differs for any other content: an object's ETag, or a local file's inode and the time of its last change.
    version: Option<String>,
}

impl File {
    fn name(&self) -> &str {
        self.key.rsplit('/').next().unwrap_or_default()
    }

    /// With its last slash.
    fn folder(&self) -> &str {
        &self.key[..self.key.len() - self.name().len()]
    }

    /// What its values are read from. The first that tells counts.
    fn paths(&self) -> Vec<String> {
        [&self.key].into_iter().chain(&self.link_target).cloned().collect()
    }

    /// Fails unless `found` is this very file.
    fn expect(&self, found: &File) -> Result<()> {
        let is_same = match (&self.version, &found.version) {
            (Some(listed), Some(found)) => listed == found,
            _ => self.modified_us == found.modified_us,
        };
        if is_same && self.bytes == found.bytes { Ok(()) } else { Err(self.changed()) }
    }

    fn changed(&self) -> Error {
        Error::new(NO_SUCH_FILE, format!("\"/{}\" changed while it was loaded", self.key))
            .with_hint("No rows were loaded. Load it again once it is written.")
    }
}

/// A file that is open. What it gives is of the version that was listed.
#[async_trait]
trait Content: Send + Sync {
    /// The whole file, in pieces.
    fn stream(self: Arc<Self>) -> BoxStream<'static, Result<Bytes>>;

    /// The ranges must lie within the file.
    async fn ranges(self: Arc<Self>, ranges: Vec<Range<u64>>) -> Result<Vec<Bytes>>;
}

/// What a path names.
#[derive(Default)]
struct Listing {
    files: Vec<File>,
    /// The markers among which [`commits`] looks.
    markers: Vec<File>,
    /// What the user must know of it.
    notices: Vec<String>,
}

impl Files {
    /// One file, or those that are under a folder or match a pattern. Also gives the notices that are due.
    pub async fn list(loader: &Loader, path: &str, options: &CopyOptions) -> Result<(Files, Vec<String>)> {
        let (folder, glob) = Glob::split(path)?;
        let (bucket, Listing { mut files, markers, mut notices }) = match on_s3(folder)? {
            Some((bucket, key)) => (Some(bucket.to_owned()), Bucket::new(loader, bucket)?.list(key, glob).await?),
            None => (None, local::list(loader, folder, glob).await?),
        };
        files.sort_by(|a, b| a.key.cmp(&b.key));
        // A listing's pages may overlap.
        files.dedup_by(|a, b| a.key == b.key);
        let mut files = Files { bucket, options: options.clone(), files };
        notices.splice(..0, commits::keep_committed(&mut files, &markers, loader).await?);
        if files.files.is_empty() {
            let error = Error::new(NO_SUCH_FILE, format!("there are no files at \"{path}\""));
            return Err(Error { hint: notices.into_iter().next(), ..error });
        }
        Ok((files, notices))
    }

    /// The size of them all.
    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.bytes).sum()
    }

    /// The files in runs, of which each but the last has one for every shard, and enough for every node to read.
    pub fn rounds(&self, nodes: usize, shards: u32) -> Vec<Files> {
        let mut rounds = vec![];
        let mut rest = &self.files[..];
        while !rest.is_empty() {
            let mut bytes = 0;
            let fitting = rest.iter().take_while(|file| {
                bytes += file.bytes;
                bytes <= ROUND_BYTES_A_NODE * nodes as u64
            });
            let (round, later) = rest.split_at(fitting.count().max(shards as usize).min(rest.len()));
            rounds.push(self.with(round.to_vec()));
            rest = later;
        }
        rounds
    }

    /// Others in the same place.
    pub fn with(&self, files: Vec<File>) -> Files {
        Files { bucket: self.bucket.clone(), options: self.options.clone(), files }
    }

    /// The rows of the files at these positions, one after the other.
    pub fn read_all(self: Arc<Self>, loader: Loader, positions: Vec<usize>, target: Arc<Target>) -> Batches {
        let read = move |position: usize| {
            let (files, loader, target) = (self.clone(), loader.clone(), target.clone());
            async move { files.read(&loader, &files.files[position], target).await }
        };
        futures::stream::iter(positions).then(read).try_flatten().boxed()
    }

    /// Fails unless this node may read the file, and sees the same one as the node that listed it.
    pub async fn check(&self, loader: &Loader, file: &File) -> Result<()> {
        if self.bucket.is_none() {
            local::open(loader, file).await?;
        }
        Ok(())
    }

    /// How errors name the file.
    fn origin(&self, file: &File) -> String {
        format!("file {}/{}", self.bucket.as_ref().map_or(String::new(), |name| format!("s3://{name}")), file.key)
    }

    async fn open(&self, loader: &Loader, file: &File) -> Result<Arc<dyn Content>> {
        Ok(match &self.bucket {
            Some(bucket) => Arc::new(Bucket::new(loader, bucket)?.object(file)?),
            None => Arc::new(local::open(loader, file).await?),
        })
    }

    pub async fn read(&self, loader: &Loader, file: &File, target: Arc<Target>) -> Result<Batches> {
        let content = self.open(loader, file).await?;
        let origin = self.origin(file);
        if self.options.format == Format::Parquet {
            return parquet_file::read(content, file, target, origin).await;
        }
        if file.bytes == 0 && selection::is_never_empty(&file.key) {
            return Err(Error::new(Code::BAD_COPY, format!("{origin} is empty, and so cannot be decompressed")));
        }
        let batches = delimited::read(loader, content.stream(), file.paths(), self.options.clone(), target);
        Ok(batches.map_err(move |error| Error { message: format!("{origin}: {}", error.message), ..error }).boxed())
    }
}

/// The bucket and the key, unless the path is a local one.
fn on_s3(path: &str) -> Result<Option<(&str, &str)>> {
    // Not by `Url`, which would cut a key off at `#` or `?`, and decode it.
    if let Some((_, place)) = path.split_once("://").filter(|(scheme, _)| scheme.eq_ignore_ascii_case("s3")) {
        return Ok(Some(place.split_once('/').unwrap_or((place, ""))));
    }
    let Ok(url) = Url::parse(path) else { return Ok(None) };
    let hint = "Give s3://bucket/prefix, or an absolute path on the server.";
    Err(Error::unsupported(format_args!("a path that starts with {}://", url.scheme())).with_hint(hint))
}

/// Not an I/O error of ours: no other node would do better.
fn unreadable(cause: impl std::fmt::Display) -> Error {
    Error::new(NO_SUCH_FILE, format!("could not read the files to load: {cause}"))
}
