//! Files under the folders that the node may read.

use std::collections::BTreeSet;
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
use super::{Content, File, Glob, Listing, NO_SUCH_FILE, Stores, table_folders};

const PIECE_BYTES: u64 = 256 << 10;

pub(super) async fn list(stores: &Stores, path: &str, glob: Option<Glob>) -> Result<Listing> {
    let (folders, written) = (stores.import_folders.clone(), PathBuf::from(path));
    blocking(move || {
        let real = allowed(&folders, &written)?;
        let found = fs::metadata(&real).map_err(|cause| not_opened(&written, cause))?;
        let path: PathBuf = written.components().collect();
        if !found.is_dir() {
            return Ok(Listing { files: vec![describe(&path, &real, &found)?], ..Listing::default() });
        }
        let selection = Selection::new(&key(&path), glob);
        let mut walk = Walk { folders: &folders, selection, within: vec![], probed: BTreeSet::new(), doubt: None };
        walk.refuse_within_lake(&path)?;
        walk.refuse_within_lake(&real)?;
        walk.enter(&path, &real)?;
        let mut listing = walk.selection.finish()?;
        listing.notices.extend(walk.doubt);
        Ok(listing)
    })
    .await
}

pub(super) async fn files_in(stores: &Stores, folder: &str, is_wanted: fn(&str) -> bool) -> Result<Vec<File>> {
    let (folders, folder) = (stores.import_folders.clone(), Path::new("/").join(folder));
    blocking(move || {
        let entries: io::Result<Vec<_>> = fs::read_dir(allowed(&folders, &folder)?).and_then(Iterator::collect);
        let mut files = vec![];
        for name in entries.map_err(|cause| not_opened(&folder, cause))?.iter().map(fs::DirEntry::file_name) {
            let path = folder.join(&name);
            match name.to_str().is_some_and(is_wanted).then(|| look_for(&folders, &path)) {
                // Writers clear old metadata away while others list it.
                Some(Err(_)) if path.symlink_metadata().is_err_and(|cause| cause.kind() == ErrorKind::NotFound) => {}
                found => files.extend(found.transpose()?.map(|(_, file)| file)),
            }
        }
        Ok(files)
    })
    .await
}

pub(super) async fn folders_in(stores: &Stores, key: &str) -> Result<Vec<String>> {
    let (folders, folder, key) = (stores.import_folders.clone(), Path::new("/").join(key), key.to_owned());
    blocking(move || {
        let entries: io::Result<Vec<_>> = fs::read_dir(allowed(&folders, &folder)?).and_then(Iterator::collect);
        let entries = entries.map_err(|cause| not_opened(&folder, cause))?;
        let found = entries.iter().filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
        Ok(found.filter_map(|entry| Some(format!("{key}/{}", entry.file_name().to_str()?))).sorted().collect())
    })
    .await
}

pub(super) async fn find(stores: &Stores, key: &str) -> Result<File> {
    let (folders, path) = (stores.import_folders.clone(), Path::new("/").join(key));
    blocking(move || Ok(look_for(&folders, &path)?.1)).await
}

/// A regular file that may be read, and its real path.
fn look_for(folders: &[PathBuf], path: &Path) -> Result<(PathBuf, File)> {
    let real = allowed(folders, path)?;
    let found = describe(path, &real, &fs::metadata(&real).map_err(|cause| not_opened(path, cause))?)?;
    Ok((real, found))
}

/// Of a folder that may be a lake table's metadata.
fn first_files(folder: &str) -> Option<Vec<String>> {
    match fs::read_dir(Path::new("/").join(folder)) {
        Ok(entries) => entries
            .take(table_folders::MAX_PROBED_FILES)
            .map(|entry| Some(key(&entry.ok()?.path())))
            .collect::<Option<_>>(),
        Err(cause) => matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory).then(Vec::new),
    }
}

/// Goes through a folder, and follows the links that stay within the allowed ones.
struct Walk<'a> {
    folders: &'a [PathBuf],
    selection: Selection,
    /// The real path of each folder that has been entered and not left.
    within: Vec<PathBuf>,
    /// The places where a lake table's metadata has been looked for, and the notice of the first that did not tell.
    probed: BTreeSet<String>,
    doubt: Option<String>,
}

impl Walk<'_> {
    fn enter(&mut self, folder: &Path, real: &Path) -> Result<()> {
        let entries: io::Result<Vec<_>> = match self.within.iter().any(|outer| outer == real) {
            true => Err(io::Error::other("it links to a folder that holds it")),
            false => fs::read_dir(real).and_then(Iterator::collect),
        };
        let entries = match entries {
            Ok(entries) => entries,
            Err(cause) => return self.selection.add_unreadable(&key(folder), not_opened(folder, cause)),
        };
        self.within.push(real.into());
        for name in entries.iter().map(fs::DirEntry::file_name).sorted() {
            let path = folder.join(&name);
            match self.look_at(&path, real.join(&name)) {
                Ok((real, found)) if found.is_dir() => self.enter(&path, &real)?,
                Ok((real, found)) if found.is_file() => {
                    if self.selection.add(describe(&path, &real, &found)?)? && !real.starts_with(&self.within[0]) {
                        self.refuse_within_lake(&real)?;
                    }
                }
                Ok(_) => self.selection.add_special(&key(&path)),
                Err(cause) => self.selection.add_unreadable(&key(&path), cause)?,
            }
        }
        self.within.pop();
        Ok(())
    }

    /// Gives the real path too. `entry` is the path with all links followed but its own.
    fn look_at(&self, path: &Path, entry: PathBuf) -> Result<(PathBuf, Metadata)> {
        if path.to_str().is_none() {
            return Err(not_opened(path, "its name is not UTF-8"));
        }
        let is_link = entry.symlink_metadata().map_err(|cause| not_opened(path, cause))?.is_symlink();
        let real = if is_link { allowed(self.folders, path)? } else { entry };
        let found = fs::metadata(&real).map_err(|cause| not_opened(path, cause))?;
        Ok((real, found))
    }

    fn refuse_within_lake(&mut self, path: &Path) -> Result<()> {
        for folder in table_folders::metadata_folders_above(&key(path)) {
            if self.probed.insert(folder.clone()) {
                self.doubt = self.doubt.take().or(table_folders::judge(&folder, first_files(&folder))?);
            }
        }
        Ok(())
    }
}

fn key(path: &Path) -> String {
    path.to_string_lossy().trim_start_matches('/').to_owned()
}

/// Two machines' files of one name, size and time of writing may still differ. Their inodes and times of change do too.
fn describe(path: &Path, real: &Path, found: &Metadata) -> Result<File> {
    if !found.is_file() {
        return Err(not_opened(path, "it is not a regular file"));
    }
    Ok(File {
        key: key(path),
        link_target: (real != path).then(|| key(real)),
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

pub(super) async fn open(stores: &Stores, file: &File) -> Result<OpenFile> {
    let (folders, listed) = (stores.import_folders.clone(), file.clone());
    blocking(move || {
        let path = Path::new("/").join(&listed.key);
        // Opening a pipe would wait for its writer.
        let (real, found) = look_for(&folders, &path)?;
        let listed = listed.settled_by(&found);
        listed.expect(&found)?;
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
        self.fill(room_for(&range), range.start)
    }

    fn fill(&self, mut bytes: Vec<u8>, start: u64) -> Result<Bytes> {
        let read = self.handle.read_exact_at(&mut bytes, start);
        // Afterwards, so that no write in the meantime is missed.
        let found = self.handle.metadata().map_err(|cause| not_opened(&self.path, cause))?;
        self.listed.expect(&describe(&self.path, &self.path, &found)?)?;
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
        // Allocated here, they count as the statement's memory.
        let buffers = ranges.iter().map(|range| (room_for(range), range.start)).collect_vec();
        blocking(move || buffers.into_iter().map(|(bytes, start)| self.fill(bytes, start)).collect()).await
    }
}

fn room_for(range: &Range<u64>) -> Vec<u8> {
    vec![0; (range.end - range.start) as usize]
}

/// The path with its links followed, if that lies under an allowed folder. Whether one outside exists is not told.
pub fn allowed(folders: &[PathBuf], path: &Path) -> Result<PathBuf> {
    let is_inside =
        |real: &Path| folders.iter().filter_map(|folder| folder.canonicalize().ok()).any(|it| real.starts_with(it));
    let stops_inside = || {
        let reached = path.ancestors().find(|part| part.symlink_metadata().is_ok());
        let is_plain = !path.components().any(|part| part == Component::ParentDir);
        is_plain
            && (reached.is_some_and(|part| part.canonicalize().is_ok_and(|real| is_inside(&real)))
                || folders.iter().any(|it| path.starts_with(it) && it.canonicalize().is_err()))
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

pub fn not_opened(path: &Path, cause: impl std::fmt::Display) -> Error {
    Error::new(NO_SUCH_FILE, format!("could not read \"{}\": {cause}", path.display()))
}

pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(Error::internal)?
}

#[cfg(test)]
mod tests {
    use super::*;

    fn listed(path: &Path, content: &str) -> OpenFile {
        fs::write(path, content).unwrap();
        let handle = fs::File::options().read(true).write(true).open(path).unwrap();
        handle.set_modified(std::time::UNIX_EPOCH).unwrap();
        OpenFile { listed: describe(path, path, &handle.metadata().unwrap()).unwrap(), path: path.into(), handle }
    }

    #[test]
    fn a_given_folder_that_cannot_be_read_is_not_called_forbidden() {
        let above = tempfile::tempdir().unwrap();
        let folders = [above.path().join("ring")];
        std::os::unix::fs::symlink(&folders[0], &folders[0]).unwrap();
        let code = |path| allowed(&folders, &above.path().join(path)).unwrap_err().code;
        assert_eq!(["ring/a", "ring/../a", "a"].map(code), [NO_SUCH_FILE, Code::NOT_PERMITTED, Code::NOT_PERMITTED]);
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
