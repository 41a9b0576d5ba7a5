//! Which files a table has loaded.
//!
//! The record is part of the table's version, so it commits with the files' rows or not at all. Deleting rows leaves it
//! alone, or an expired month would come back with the next load. `TRUNCATE` empties it.
//!
//! Appends never conflict, with one exception. If two loads both find a file new, only one may add its rows. The other
//! gets `40001`, and finds the file loaded when it tries again.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::entry::{Body, Entry};
use crate::records::Version;
use crate::version::NewFiles;

/// By a hash of each file's address, since every node holds them all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadedFiles(Arc<BTreeMap<u64, Stamp>>);

/// A hash of a file's length and tag, and whether it was loaded only because it was new. Names would double its size.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Stamp(u64, bool);

/// Hashes of where a file is, and of what tells its contents apart.
#[derive(Clone, Copy)]
pub struct LoadedFile {
    pub address: u64,
    pub state: u64,
}

/// Whether a table has loaded a file.
#[derive(PartialEq)]
pub enum Seen {
    Never,
    AsItIs,
    Otherwise,
}

impl LoadedFiles {
    /// Whether it has the file.
    pub fn has_seen(&self, file: LoadedFile) -> Seen {
        match self.0.get(&file.address) {
            None => Seen::Never,
            Some(Stamp(state, _)) if *state == file.state => Seen::AsItIs,
            Some(_) => Seen::Otherwise,
        }
    }

    /// Whether it has taken a file for new since `base`, and `theirs` has loaded that too.
    pub(crate) fn collides_with(&self, theirs: &LoadedFiles, base: &LoadedFiles) -> bool {
        let is_theirs = |address| theirs.0.contains_key(address) && theirs.0.get(address) != base.0.get(address);
        self.since(base).any(|(address, Stamp(_, was_new))| *was_new && is_theirs(address))
    }

    /// With the files that `other` has loaded since `base`.
    pub(crate) fn merged(&self, other: &LoadedFiles, base: &LoadedFiles) -> LoadedFiles {
        self.with(other.since(base).map(|(address, stamp)| (*address, *stamp)))
    }

    fn since<'a>(&'a self, base: &'a LoadedFiles) -> impl Iterator<Item = (&'a u64, &'a Stamp)> {
        let ours = Some(&self.0).filter(|ours| !Arc::ptr_eq(ours, &base.0));
        ours.into_iter().flat_map(|ours| ours.iter()).filter(|(address, stamp)| base.0.get(address) != Some(stamp))
    }

    fn with(&self, files: impl Iterator<Item = (u64, Stamp)>) -> LoadedFiles {
        let mut all = self.0.clone();
        files.for_each(|(address, stamp)| _ = Arc::make_mut(&mut all).insert(address, stamp));
        LoadedFiles(all)
    }
}

impl Entry {
    /// The same table, for the rows of these files to be appended to. `are_new` if they were chosen for being so.
    pub fn remembering(&self, files: &[LoadedFile], are_new: bool) -> Entry {
        let stamps = files.iter().map(|file| (file.address, Stamp(file.state, are_new)));
        self.with_loaded(self.table_version().loaded.with(stamps))
    }

    /// The next version, which has no rows and has loaded no files.
    pub fn truncated(&self) -> Entry {
        self.with_loaded(LoadedFiles::default())
            .rewritten_to(self.relations[0].with_files(vec![]), &NewFiles::default())
    }

    fn with_loaded(&self, loaded: LoadedFiles) -> Entry {
        Entry { body: Body::Table(Version { loaded, ..self.table_version().clone() }), ..self.clone() }
    }
}
