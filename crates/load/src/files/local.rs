//! Files under the folders that the node may read.

use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use exact::{Code, Error, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use itertools::Itertools;

use super::selection::Selection;
use super::{Content, File, Listing, NO_SUCH_FILE, lake};
use crate::loader::Loader;
use crate::paths::{Glob, tells_of_rows};

const PIECE_BYTES: u64 = 256 << 10;

pub(super) async fn list(loader: &Loader, path: &str, glob: Option<Glob>) -> Result<Listing> {
    let (folders, written) = (loader.loads.origins.import_folders.clone(), PathBuf::from(path));
    blocking(move || {
        let real = allowed(&folders, &written)?;
        let found = fs::metadata(&real).map_err(|cause| not_opened(&written, cause))?;
        // Values and compression are read from the path as it is written, unless only a link's target has any.
        let path: PathBuf = written.components().collect();
        let tells = |path: &Path| tells_of_rows(&path.to_string_lossy(), found.is_dir());
        let path = if tells(&real) && !tells(&path) { &real } else { &path };
        if !found.is_dir() {
            return Ok(Listing { files: vec![describe(path, &found)?], notices: vec![] });
        }
        let above = [&real, path].into_iter().flat_map(|path| lake::metadata_folders_above(&key(path)));
        let notices: Vec<_> = above.unique().map(|folder| lake::judge(&folder, first_files(&folder))).try_collect()?;
        let mut walk = Walk { folders: &folders, selection: Selection::new(&key(path), glob), within: vec![] };
        walk.enter(path, &found)?;
        let mut listing = walk.selection.finish();
        listing.notices.extend(notices.into_iter().flatten().next());
        Ok(listing)
    })
    .await
}

/// Of a folder that may be a lake table's metadata.
fn first_files(folder: &str) -> Option<Vec<String>> {
    match fs::read_dir(Path::new("/").join(folder)) {
        Ok(entries) => {
            entries.take(lake::MAX_PROBED_FILES).map(|entry| Some(key(&entry.ok()?.path()))).collect::<Option<_>>()
        }
        Err(cause) => matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory).then(Vec::new),
    }
}

/// Goes through a folder, and follows the links that stay within the allowed ones.
struct Walk<'a> {
    folders: &'a [PathBuf],
    selection: Selection,
    /// The device and inode of each folder that has been entered and not left.
    within: Vec<(u64, u64)>,
}

impl Walk<'_> {
    fn enter(&mut self, folder: &Path, found: &Metadata) -> Result<()> {
        let id = (found.dev(), found.ino());
        let entries: io::Result<Vec<_>> = match self.within.contains(&id) {
            true => Err(io::Error::other("it links to a folder that holds it")),
            false => fs::read_dir(folder).and_then(Iterator::collect),
        };
        let entries = match entries {
            Ok(entries) => entries,
            Err(cause) => return self.selection.add_unreadable(&key(folder), not_opened(folder, cause)),
        };
        self.within.push(id);
        for path in entries.iter().map(fs::DirEntry::path).sorted() {
            match self.look_at(&path) {
                Ok(found) if found.is_dir() => self.enter(&path, &found)?,
                Ok(found) if found.is_file() => self.selection.add(describe(&path, &found)?)?,
                Ok(_) => self.selection.add_special(&key(&path)),
                Err(cause) => self.selection.add_unreadable(&key(&path), cause)?,
            }
        }
        self.within.pop();
        Ok(())
    }

    fn look_at(&self, path: &Path) -> Result<Metadata> {
        if path.to_str().is_none() {
            return Err(not_opened(path, "its name is not UTF-8"));
        }
        if path.is_symlink() {
            allowed(self.folders, path)?;
        }
        fs::metadata(path).map_err(|cause| not_opened(path, cause))
    }
}

fn key(path: &Path) -> String {
    path.to_string_lossy().trim_start_matches('/').to_owned()
}

/// Two machines' files of one name, size and time of writing may still differ. Their inodes and times of change do too.
fn describe(path: &Path, found: &Metadata) -> Result<File> {
    if !found.is_file() {
        return Err(not_opened(path, "it is not a regular file"));
    }
    Ok(File {
        key: key(path),
        bytes: found.len(),
        modified_us: found.mtime().saturating_mul(1_000_000).saturating_add(found.mtime_nsec() / 1000),
        version: Some(format!("{} {}.{}", found.ino(), found.ctime(), found.ctime_nsec())),
    })
}

pub(super) struct OpenFile {
    listed: File,
    path: PathBuf,
    handle: fs::File,
}

pub(super) async fn open(loader: &Loader, file: &File) -> Result<OpenFile> {
    let (folders, listed) = (loader.loads.origins.import_folders.clone(), file.clone());
    blocking(move || {
        let path = Path::new("/").join(&listed.key);
        let real = allowed(&folders, &path)?;
        // Opening a pipe would wait for its writer.
        listed.expect(&describe(&path, &fs::metadata(&real).map_err(|cause| not_opened(&path, cause))?)?)?;
        let handle = fs::File::open(&real).map_err(|cause| not_opened(&path, cause))?;
        // A link may have been put in the way since the path was checked. Linux tells what was really opened.
        if fs::read_link(format!("/proc/self/fd/{}", handle.as_raw_fd())).is_ok_and(|opened| opened != real) {
            return Err(listed.changed());
        }
        Ok(OpenFile { listed, path, handle })
    })
    .await
}

impl OpenFile {
    fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let read = self.handle.read_exact_at(&mut bytes, range.start);
        // Afterwards, so that no write in the meantime is missed.
        let found = self.handle.metadata().map_err(|cause| not_opened(&self.path, cause))?;
        self.listed.expect(&describe(&self.path, &found)?)?;
        read.map(|()| bytes.into()).map_err(|cause| not_opened(&self.path, cause))
    }
}

#[async_trait]
impl Content for OpenFile {
    fn stream(self: Arc<Self>) -> BoxStream<'static, Result<Bytes>> {
        let starts = (0..self.listed.bytes).step_by(PIECE_BYTES as usize);
        let read = move |start: u64| {
            let file = self.clone();
            blocking(move || file.read(start..file.listed.bytes.min(start + PIECE_BYTES)))
        };
        stream::iter(starts).then(read).boxed()
    }

    async fn ranges(self: Arc<Self>, ranges: Vec<Range<u64>>) -> Result<Vec<Bytes>> {
        blocking(move || ranges.into_iter().map(|range| self.read(range)).collect()).await
    }
}

/// The path with its links followed, if that lies under an allowed folder. Whether one outside exists is not told.
fn allowed(folders: &[PathBuf], path: &Path) -> Result<PathBuf> {
    let is_inside =
        |real: &Path| folders.iter().filter_map(|folder| folder.canonicalize().ok()).any(|it| real.starts_with(it));
    let stops_inside = || {
        let reached = path.ancestors().find(|part| part.symlink_metadata().is_ok());
        let is_plain = !path.components().any(|part| part == Component::ParentDir);
        is_plain
            && match reached.map(Path::canonicalize) {
                Some(Ok(real)) => is_inside(&real) || folders.iter().any(|it| !it.exists() && path.starts_with(it)),
                _ => false,
            }
    };
    match path.canonicalize() {
        Ok(real) if path.is_absolute() && is_inside(&real) => Ok(real),
        Err(cause) if path.is_absolute() && stops_inside() => Err(not_opened(path, cause)),
        _ => Err(Error::new(
            Code::NOT_PERMITTED,
            format!("\"{}\" is not under a folder that loads may read", path.display()),
        )
        .with_hint("Give an absolute path under a folder named by the node's --import-folder, or use psql's \\copy.")),
    }
}

fn not_opened(path: &Path, cause: impl std::fmt::Display) -> Error {
    Error::new(NO_SUCH_FILE, format!("could not read \"{}\": {cause}", path.display()))
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(Error::internal)?
}

#[cfg(test)]
mod tests {
    use super::*;

    fn listed(path: &Path, content: &str) -> OpenFile {
        fs::write(path, content).unwrap();
        let handle = fs::File::options().read(true).write(true).open(path).unwrap();
        handle.set_modified(std::time::UNIX_EPOCH).unwrap();
        OpenFile { listed: describe(path, &handle.metadata().unwrap()).unwrap(), path: path.into(), handle }
    }

    #[test]
    fn a_file_that_is_shortened_is_an_error_and_not_an_end() {
        let folder = tempfile::tempdir().unwrap();
        let file = listed(&folder.path().join("file"), "1\n2\n");
        assert_eq!(file.read(0..2).unwrap(), "1\n");
        file.handle.set_len(2).unwrap();
        assert!(file.read(2..4).unwrap_err().message.contains("changed while it was loaded"));
    }

    #[test]
    fn another_file_of_the_same_size_and_time_is_not_taken_for_it() {
        let folder = tempfile::tempdir().unwrap();
        let [ours, theirs] = ["200", "100"].map(|content| listed(&folder.path().join(content), content).listed);
        assert!(ours.expect(&File { key: ours.key.clone(), ..theirs }).is_err());
    }
}
