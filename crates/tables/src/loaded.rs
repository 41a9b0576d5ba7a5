//! Which files a table has loaded.
//!
//! The record is part of the table's version, so it commits with the files' rows or not at all. Deleting rows leaves it
//! alone, or an expired month would come back with the next load. `TRUNCATE` empties it.
//!
//! Appends never conflict, but loads from files can, since they read and write this record. If a load has taken a file for
//! new, no other that overlaps it may add its rows. Nor may it overlap a `TRUNCATE`. The second to commit gets `40001`, and finds the record
//! as it is when it tries again.

use std::collections::BTreeMap;
use std::sync::Arc;

use exact::Result;
use serde::{Deserialize, Serialize};

use crate::commit::conflict;
use crate::entry::{Body, Entry};
use crate::records::Version;
use crate::transaction::Transaction;
use crate::version::NewFiles;

/// By a hash of each file's address, since every node holds them all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadedFiles(Arc<BTreeMap<u64, Stamp>>);

/// A hash of a file's length and tag, whether it was loaded only because it was new, and how often it has been loaded
/// again. Names would double its size.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Stamp(u64, bool, #[serde(default)] u64);

/// How often the record has been relied on to choose files, and how often emptied.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LoadedChanges {
    loads: u64,
    truncations: u64,
}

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
            Some(Stamp(state, ..)) if *state == file.state => Seen::AsItIs,
            Some(_) => Seen::Otherwise,
        }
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

impl Version {
    /// The same, with the record that it would have if an `appender` had come after it. Both have started from `base`.
    pub(crate) fn with_loads_of(&self, appender: &Version, base: &Version, name: &str) -> Result<Version> {
        let (own, before) = (self.loaded_changes, base.loaded_changes);
        let loads = appender.loaded_changes.loads - before.loads;
        let is_truncated = own.truncations > before.truncations;
        if loads > 0 && is_truncated {
            return Err(conflict(name, "truncated or loaded from files"));
        }
        let appended = || appender.loaded.since(&base.loaded);
        // A file that both have known was taken for new by neither, whatever its stamp says of earlier loads.
        let mut unknown = appended().filter(|(address, _)| is_truncated || !base.loaded.0.contains_key(address));
        if unknown.any(|(address, stamp)| self.loaded.0.get(address).is_some_and(|own| (loads > 0 && stamp.1) || own.1))
        {
            return Err(conflict(name, "loaded from the same files"));
        }
        let loaded = self.loaded.with(appended().map(|(address, stamp)| (*address, *stamp)));
        Ok(Version { loaded, loaded_changes: LoadedChanges { loads: own.loads + loads, ..own }, ..self.clone() })
    }
}

impl Transaction {
    /// A load that finds no new rows writes nothing. But any other write to its table then relies on the record too.
    pub fn note_search_for_new_files(&self, table: &Entry) {
        self.state.lock().searched.insert(table.id);
    }
}

impl Entry {
    /// The same table, for the rows of these files to be appended to. `are_new` if they were chosen for being so.
    pub fn remembering(&self, files: &[LoadedFile], are_new: bool) -> Entry {
        let Version { loaded, loaded_changes: changes, .. } = self.table_version();
        // To load a file again does not undo that it was taken for new.
        let stamp = |file: &LoadedFile| match loaded.0.get(&file.address) {
            Some(Stamp(_, was_new, repeats)) => Stamp(file.state, are_new || *was_new, repeats + 1),
            None => Stamp(file.state, are_new, 0),
        };
        let stamps = files.iter().map(|file| (file.address, stamp(file)));
        self.with_loaded(loaded.with(stamps), LoadedChanges { loads: changes.loads + u64::from(are_new), ..*changes })
    }

    /// The next version, which has no rows and has loaded no files.
    pub fn truncated(&self) -> Entry {
        let changes = self.table_version().loaded_changes;
        self.with_loaded(LoadedFiles::default(), LoadedChanges { truncations: changes.truncations + 1, ..changes })
            .rewritten_to(self.relations[0].with_files(vec![]), &NewFiles::default())
    }

    fn with_loaded(&self, loaded: LoadedFiles, loaded_changes: LoadedChanges) -> Entry {
        Entry { body: Body::Table(Version { loaded, loaded_changes, ..self.table_version().clone() }), ..self.clone() }
    }
}
