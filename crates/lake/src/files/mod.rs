//! Other programs' files: on S3, or under a folder that the node was told it may read.
//!
//! A reader gets exactly the bytes of the files that its path names, each of one version, or it fails. So the listing
//! notes each file's version, every read is held to that, and whatever the listing leaves out is told in a notice.

mod bucket;
mod commits;
mod local;
pub(crate) mod network;
mod odd_keys;
mod paths;
mod refusal;
mod requests;
mod selection;
mod table_folders;
mod upload;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use exact::{Code, Error, Result};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AwsCredentialProvider};
use serde::{Deserialize, Serialize};
use url::Url;

pub use self::bucket::Bucket;
use self::bucket::Buckets;
pub use self::local::{allowed, blocking, not_opened};
use self::paths::Glob;
pub use self::paths::{folder_value, folder_values};
pub(crate) use self::selection::MAX_FILES;
pub use self::selection::is_never_empty;
pub use self::upload::Upload;
use crate::rest_catalog::Catalogs;

/// A file cannot be had, or is not the one that was listed.
pub const NO_SUCH_FILE: Code = Code::new(b"58P01");

/// Where a node may read. Its functions take the name of a bucket, or none for local files.
#[derive(Default)]
pub struct Stores {
    import_folders: Vec<PathBuf>,
    s3: AmazonS3Builder,
    buckets: Buckets,
    pub(crate) catalogs: Catalogs,
}

/// A file, as it was when it was listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct File {
    /// Its path, without the first slash.
    pub key: String,
    /// The same with its links followed, if it has any.
    pub link_target: Option<String>,
    pub bytes: u64,
    pub modified_us: i64,
    /// Differs for any other content: an object's ETag, or a local file's inode and the time of its last change.
    pub version: Option<String>,
}

impl File {
    pub(crate) fn name(&self) -> &str {
        self.key.rsplit('/').next().unwrap_or_default()
    }

    /// With its last slash.
    fn folder(&self) -> &str {
        &self.key[..self.key.len() - self.name().len()]
    }

    /// What its values are read from. The first that tells counts.
    pub fn paths(&self) -> Vec<String> {
        [&self.key].into_iter().chain(&self.link_target).cloned().collect()
    }

    /// One that a table's metadata names. That gives no version, so the first that is found holds.
    pub(crate) fn of_any_version(key: String, bytes: u64) -> File {
        File { key, bytes, ..File::default() }
    }

    /// What reads are held to, once this has been found in its place.
    pub(crate) fn settled_by(&self, found: &File) -> File {
        let is_open = self.version.is_none() && self.modified_us == 0;
        if is_open { File { bytes: self.bytes, ..found.clone() } } else { self.clone() }
    }

    /// Fails unless `found` is this very file.
    pub(crate) fn expect(&self, found: &File) -> Result<()> {
        let is_same = match (&self.version, &found.version) {
            (Some(listed), Some(found)) => listed == found,
            _ => self.modified_us == found.modified_us,
        };
        if is_same && self.bytes == found.bytes { Ok(()) } else { Err(self.changed()) }
    }

    /// Fails if a file that is to be Parquet is empty: its writer has not finished, or it has been cut.
    pub fn check_written(&self, bucket: Option<&str>) -> Result<()> {
        if self.bytes > 0 {
            return Ok(());
        }
        Err(Error::new(NO_SUCH_FILE, format!("file {} is empty", path_of(bucket, &self.key))).with_hint(
            "Wait until it is written, or remove it. If it is a marker, name the data by a pattern that leaves it out.",
        ))
    }

    pub(crate) fn changed(&self) -> Error {
        Error::new(NO_SUCH_FILE, format!("\"/{}\" changed while it was loaded, or since it was listed", self.key))
            .with_hint("Nothing was changed. Try again once it is written.")
    }
}

/// A file that is open. What it gives is of the version that was listed.
#[async_trait]
pub trait Content: Send + Sync {
    /// The whole file, in pieces.
    fn stream(self: Arc<Self>) -> BoxStream<'static, Result<Bytes>>;

    /// The ranges must lie within the file.
    async fn ranges(self: Arc<Self>, ranges: Vec<Range<u64>>) -> Result<Vec<Bytes>>;
}

/// What a path names.
#[derive(Default)]
pub(crate) struct Listing {
    pub files: Vec<File>,
    /// The markers among which [`commits`] looks.
    markers: Vec<File>,
    /// What the user must know of it.
    pub notices: Vec<String>,
    /// Those that were left out only for being empty. Of texts, such a one has no rows.
    empty: Vec<File>,
    /// The key of the first file which was left out, and is neither a marker nor a checksum.
    pub passed_over: Option<String>,
}

impl Stores {
    /// Local files may be read only under these folders. `s3` has the endpoint and the credentials.
    pub fn new(import_folders: Vec<PathBuf>, s3: AmazonS3Builder) -> Stores {
        Stores { import_folders, s3, ..Stores::default() }
    }

    /// The same, with the file that says how to sign in to Iceberg's REST catalogs.
    pub fn with_iceberg_credentials(self, file: Option<PathBuf>) -> Stores {
        Stores { catalogs: Catalogs::new(file), ..self }
    }

    /// What finds and renews the node's credentials for AWS.
    pub(crate) fn aws_credentials(&self) -> Result<AwsCredentialProvider> {
        self.buckets.credentials(&self.s3)
    }

    /// One file, or those that are under a folder or match a pattern, by name. Also gives the notices that are due.
    /// Parquet files that may have been emptied are among them, and fail [`File::check_written`].
    pub async fn list(&self, path: &str, is_parquet: bool) -> Result<(Vec<File>, Vec<String>)> {
        self.listing(path, is_parquet).await.map(|listing| (listing.files, listing.notices))
    }

    pub(crate) async fn listing(&self, path: &str, is_parquet: bool) -> Result<Listing> {
        let ((folder, glob), bucket) = (Glob::split(path)?, bucket_of(path)?);
        let Listing { mut files, markers, mut notices, empty, passed_over } = match on_s3(folder)? {
            Some((bucket, key)) => Bucket::new(self, bucket)?.list(key, glob).await?,
            None => local::list(self, folder, glob).await?,
        };
        if is_parquet {
            let emptied = selection::emptied(empty, &files);
            files.extend(self.without_folders(bucket, emptied).await?);
        }
        in_order(&mut files);
        notices.splice(..0, commits::keep_committed(self, bucket, &mut files, &markers).await?);
        if files.is_empty() {
            let error = Error::new(NO_SUCH_FILE, format!("there are no files at \"{path}\""));
            return Err(Error { hint: notices.into_iter().next(), ..error });
        }
        Ok(Listing { files, markers, notices, empty: vec![], passed_over })
    }

    /// A listing of S3 gives the empty object `2026/`, which stands for a folder, as `2026`. No object has that key.
    async fn without_folders(&self, bucket: Option<&str>, empty: Vec<File>) -> Result<Vec<File>> {
        const REQUESTS_AT_ONCE: usize = 32;
        let Some(bucket) = bucket else { return Ok(empty) };
        let bucket = &Bucket::new(self, bucket)?;
        let if_there = |file: File| async move {
            Ok::<_, Error>(bucket.has(&file.key).await.map_err(unreadable)?.then_some(file))
        };
        let found = stream::iter(empty).map(if_there).buffered(REQUESTS_AT_ONCE).try_collect::<Vec<_>>().await?;
        Ok(found.into_iter().flatten().collect())
    }

    /// By name, the files directly in a folder whose names are wanted, whether or not they look like data.
    pub(crate) async fn files_in(
        &self,
        bucket: Option<&str>,
        folder: &str,
        is_wanted: fn(&str) -> bool,
    ) -> Result<Vec<File>> {
        let mut files = match bucket {
            Some(bucket) => Bucket::new(self, bucket)?.files_in(folder, is_wanted).await?,
            None => local::files_in(self, folder, is_wanted).await?,
        };
        in_order(&mut files);
        Ok(files)
    }

    /// The same, with the keys of the folders that are directly in it. Links to folders are not among those.
    pub(crate) async fn entries_of(
        &self,
        bucket: Option<&str>,
        folder: &str,
        is_wanted: fn(&str) -> bool,
    ) -> Result<(Vec<File>, Vec<String>)> {
        match bucket {
            Some(bucket) => Bucket::new(self, bucket)?.entries_of(folder, is_wanted).await,
            None => Ok((local::files_in(self, folder, is_wanted).await?, local::folders_in(self, folder).await?)),
        }
    }

    /// The file that has this key now.
    pub(crate) async fn find(&self, bucket: Option<&str>, key: &str) -> Result<File> {
        match bucket {
            Some(bucket) => Bucket::new(self, bucket)?.find(key).await,
            None => local::find(self, key).await,
        }
    }

    /// For a local file, it fails unless this node may read it, and sees the same one as the node that listed it.
    pub async fn open(&self, bucket: Option<&str>, file: &File) -> Result<Arc<dyn Content>> {
        Ok(match bucket {
            Some(bucket) => Arc::new(Bucket::new(self, bucket)?.object(file)?),
            None => Arc::new(local::open(self, file).await?),
        })
    }
}

fn in_order(files: &mut Vec<File>) {
    files.sort_by(|a, b| a.key.cmp(&b.key));
    // A listing's pages may overlap.
    files.dedup_by(|a, b| a.key == b.key);
}

/// Absent if the path is a local one.
pub fn bucket_of(path: &str) -> Result<Option<&str>> {
    Ok(on_s3(path)?.map(|(bucket, _)| bucket))
}

/// The path that stands for a key.
pub fn path_of(bucket: Option<&str>, key: &str) -> String {
    format!("{}/{key}", bucket.map_or(String::new(), |name| format!("s3://{name}")))
}

/// The bucket and the key, unless the path is a local one.
pub fn on_s3(path: &str) -> Result<Option<(&str, &str)>> {
    // Not by `Url`, which would cut a key off at `#` or `?`, and decode it.
    if let Some((_, place)) = path.split_once("://").filter(|(scheme, _)| scheme.eq_ignore_ascii_case("s3")) {
        let (bucket, key) = place.split_once('/').unwrap_or((place, ""));
        // A secret may have a slash, so the `@` after it need not come before the first.
        if bucket.contains('@') || (bucket.contains(':') && key.contains('@')) {
            let hint = "Each node takes them from its AWS_ variables.";
            return Err(Error::unsupported("a path with credentials").with_hint(hint));
        }
        return Ok(Some((bucket, key)));
    }
    let Ok(url) = Url::parse(path) else { return Ok(None) };
    let hint = "Give s3://bucket/prefix, or an absolute path on the server.";
    Err(Error::unsupported(format_args!("a path that starts with {}://", url.scheme())).with_hint(hint))
}

/// Not an I/O error of ours: no other node would do better.
pub fn unreadable(cause: impl std::fmt::Display) -> Error {
    Error::new(NO_SUCH_FILE, format!("could not read the files: {cause}"))
}
