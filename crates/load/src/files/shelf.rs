//! A folder, or a prefix on S3, in which whole files are kept by key. Each appears whole or not at all, and is synced.

use std::collections::HashMap;
use std::io::ErrorKind::{AlreadyExists, NotFound};
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

use bytes::Bytes;
use exact::{Code, Error, Result};
use futures::{StreamExt, stream};
use lake::files::{Bucket, allowed, blocking, not_opened, on_s3, unreadable};

use super::writing::{EXISTS, failed, refused_or_unsure, upload, write_locally};
use crate::loader::Loader;

/// The files have every row, and what passwords are checked by.
const FILE_MODE: u32 = 0o640;

pub(crate) struct Shelf(Place);

enum Place {
    /// The prefix is empty, or ends in a slash.
    Bucket(Bucket, String),
    /// With the folders that the node may keep backups in.
    Folder(PathBuf, Vec<PathBuf>),
}

impl Shelf {
    /// No I/O.
    pub fn at(loader: &Loader, path: &str) -> Result<Shelf> {
        let Some((bucket, prefix)) = on_s3(path)? else {
            return Ok(Shelf(Place::Folder(path.into(), loader.loads.origins.backup_folders.clone())));
        };
        let slash = if prefix.is_empty() || prefix.ends_with('/') { "" } else { "/" };
        Ok(Shelf(Place::Bucket(Bucket::new(loader.stores(), bucket)?, format!("{prefix}{slash}"))))
    }

    /// There a file is synced as soon as it shows, even if its writer got an error.
    pub fn is_on_s3(&self) -> bool {
        matches!(self.0, Place::Bucket(..))
    }

    /// The name and the size of each file in a folder.
    pub async fn sizes_in(&self, folder: &str) -> Result<HashMap<String, u64>> {
        if let Place::Bucket(bucket, prefix) = &self.0 {
            return bucket.sizes_in(&format!("{prefix}{folder}")).await.map_err(unreadable);
        }
        let list = |path: PathBuf| {
            let size = |entry: io::Result<fs::DirEntry>| match entry.and_then(|it| Ok((it.file_name(), it.metadata()?)))
            {
                Ok((name, found)) => Some(Ok((name.into_string().ok().filter(|_| found.is_file())?, found.len()))),
                // Another backup has just given its unfinished file a name.
                Err(cause) if cause.kind() == NotFound => None,
                Err(cause) => Some(Err(cause)),
            };
            let sizes = fs::read_dir(&path).and_then(|entries| entries.filter_map(size).collect());
            sizes.map_err(|cause| not_opened(&path, cause))
        };
        self.if_there(folder, list).await.map(Option::unwrap_or_default)
    }

    pub async fn get(&self, key: &str) -> Result<Option<Bytes>> {
        if let Place::Bucket(bucket, prefix) = &self.0 {
            return bucket.clone().get(&format!("{prefix}{key}")).await;
        }
        // Opening a pipe would wait for its writer.
        let read = |path: PathBuf| match path.metadata().map_err(|cause| not_opened(&path, cause))?.is_file() {
            true => fs::read(&path).map(Bytes::from).map_err(|cause| not_opened(&path, cause)),
            false => Err(not_opened(&path, "it is not a regular file")),
        };
        self.if_there(key, read).await
    }

    /// False if there is such a file, and it is not to be overwritten.
    pub async fn put(&self, key: &str, content: Bytes, overwrites: bool) -> Result<bool> {
        let pieces = stream::iter([Ok(content.clone())]).boxed();
        match &self.0 {
            Place::Bucket(bucket, prefix) if overwrites => {
                upload(bucket.clone().upload(&format!("{prefix}{key}")).map_err(failed)?, pieces, || Ok(()))
                    .await
                    .map(|()| true)
            }
            Place::Bucket(bucket, prefix) => {
                bucket.create(&format!("{prefix}{key}"), content).await.map_err(refused_or_unsure)
            }
            Place::Folder(root, folders) => {
                let (folder, name) = key.rsplit_once('/').expect("each file is in a folder");
                let (folder, folders) = (root.join(folder), folders.clone());
                let folder = blocking(move || made(&folders, &folder)).await?;
                match write_locally(&folder.join(name), pieces, overwrites, FILE_MODE, || Ok(())).await {
                    Err(error) if error.code == EXISTS => Ok(false),
                    written => written.map(|()| true),
                }
            }
        }
    }

    /// For a file that does no harm if it stays.
    pub async fn try_to_remove(&self, key: &str) {
        match &self.0 {
            Place::Bucket(bucket, prefix) => drop(bucket.remove(&format!("{prefix}{key}")).await),
            Place::Folder(..) => drop(self.if_there(key, |path| fs::remove_file(path).map_err(failed)).await),
        }
    }

    /// Does something with the real path of a local file or folder.
    async fn if_there<T: Send + 'static>(&self, key: &str, work: fn(PathBuf) -> Result<T>) -> Result<Option<T>> {
        let Place::Folder(root, folders) = &self.0 else { unreachable!("it is a folder") };
        let (path, folders) = (root.join(key), folders.clone());
        blocking(move || real(&folders, &path)?.map(work).transpose()).await
    }
}

/// The path with its links followed. Absent if it is allowed, and there is nothing.
fn real(folders: &[PathBuf], path: &Path) -> Result<Option<PathBuf>> {
    let refusal = || {
        Error::new(Code::NOT_PERMITTED, "the path is not under a folder for backups")
            .with_hint("Give s3://bucket/prefix, or an absolute path under the node's --backup-folder.")
    };
    match allowed(folders, path) {
        _ if path.components().any(|part| part == Component::ParentDir) => Err(refusal()),
        Err(error) if error.code == Code::NOT_PERMITTED => Err(refusal()),
        Err(_) if path.metadata().is_err_and(|cause| cause.kind() == NotFound) => Ok(None),
        // Another node may have made it just now.
        Err(_) => allowed(folders, path).map(Some),
        Ok(real) => Ok(Some(real)),
    }
}

/// The real path of a folder, which is made if need be. The one that the node was given is not: it may be a missing mount.
fn made(folders: &[PathBuf], folder: &Path) -> Result<PathBuf> {
    if let Some(real) = real(folders, folder)? {
        return Ok(real);
    }
    let above = folder.parent().filter(|_| folders.iter().all(|given| given != folder));
    let above = made(folders, above.ok_or_else(|| not_opened(folder, "there is no such folder"))?)?;
    match fs::create_dir(folder) {
        Err(cause) if cause.kind() != AlreadyExists => return Err(failed(cause)),
        _ => fs::File::open(above).and_then(|above| above.sync_all()).map_err(failed)?,
    }
    allowed(folders, folder)
}
