//! Which of the files under a folder are data.
//!
//! Programs leave markers, checksums and unfinished files beside their data, under names that start with `_` or `.`.
//! But data can have such a name too, as `_unassigned.csv` and `_day=2/` do. So a file with `_` is left out only if it is
//! a known marker, or ends otherwise than the data beside it, and a folder unless it gives a value. Nothing is left out in
//! silence.

use std::collections::{BTreeMap, BTreeSet};

use exact::{Code, Error, Result};
use itertools::Itertools;

use super::{File, Glob, Listing, commits, table_folders};

pub(crate) const MAX_FILES: usize = 100_000;
/// Of Hadoop and Spark.
const MARKERS: [&str; 3] = ["_SUCCESS", "_metadata", "_common_metadata"];
const TEMPORARY: &str = "_tmp.";
const UNFINISHED: &str = "._COPYING_";
/// A file of these kinds is never empty, unless its writing has failed.
const FRAMED: [&str; 7] = ["gz", "gzip", "zst", "zstd", "bz2", "xz", "parquet"];
const PARQUET: [&str; 4] = ["parq", "pq", "pqt", "snappy"];
/// EMR's stand-in for a folder on S3.
const FOLDER: &str = "$folder$";
const NAMES_SHOWN: usize = 5;

pub fn is_never_empty(key: &str) -> bool {
    key.rsplit_once('.').is_some_and(|(_, ending)| FRAMED.iter().any(|framed| framed.eq_ignore_ascii_case(ending)))
}

fn is_marker(name: &str) -> bool {
    MARKERS.contains(&name) || commits::is_marker(name) || name.starts_with(TEMPORARY)
}

/// What follows a name's last dot. A number, as in `sales.20260301` and `north.parquet.1`, is no ending.
fn ending_of(file: &File) -> Option<&str> {
    file.name().split('.').skip(1).filter(|part| part.contains(char::is_alphabetic)).last()
}

/// Those of some empty files that may have been Parquet files like the `data`: all but those that lack an ending which all data has.
pub(super) fn emptied(mut empty: Vec<File>, data: &[File]) -> Vec<File> {
    let is_parquets = |ending: &str| PARQUET.iter().chain(&FRAMED).any(|known| known.eq_ignore_ascii_case(ending));
    let endings: Option<BTreeSet<_>> = data.iter().map(ending_of).collect();
    if let Some(endings) = endings.filter(|endings| !endings.is_empty()) {
        // `sales.north` has no ending that tells of `sales.south`.
        let are_known = endings.iter().copied().all(is_parquets);
        empty.retain(|file| ending_of(file).is_some_and(|ending| !are_known || is_parquets(ending)));
    }
    empty
}

/// The first of so many names, for a notice.
pub(super) fn some_names<'a>(names: impl Iterator<Item = &'a str>, count: usize) -> Option<String> {
    let more = (count > NAMES_SHOWN).then(|| format!("and {} more", count - NAMES_SHOWN));
    (count > 0).then(|| names.take(NAMES_SHOWN).map(|name| format!("\"{name}\"")).chain(more).join(", "))
}

/// Takes what is found under one folder.
pub(super) struct Selection {
    /// How much of a key is the folder's, with its slash.
    folder_bytes: usize,
    glob: Option<Glob>,
    files: Vec<File>,
    markers: Vec<File>,
    /// The root of each lake table that was met, with its last slash, and the refusal of its files.
    lakes: BTreeMap<String, Error>,
    /// Some of the names.
    left_out: Vec<String>,
    left_out_count: usize,
    /// Those that would be taken if they had any bytes.
    empty: Vec<File>,
    passed_over: Option<String>,
}

impl Selection {
    pub fn new(folder: &str, glob: Option<Glob>) -> Selection {
        let folder_bytes = if folder.is_empty() { 0 } else { folder.len() + 1 };
        Selection {
            folder_bytes,
            glob,
            files: vec![],
            markers: vec![],
            lakes: BTreeMap::new(),
            left_out: vec![],
            left_out_count: 0,
            empty: vec![],
            passed_over: None,
        }
    }

    fn below<'a>(&self, key: &'a str) -> &'a str {
        key.get(self.folder_bytes..).unwrap_or_default()
    }

    /// Tells whether it is taken.
    pub fn add(&mut self, file: File) -> Result<bool> {
        let below = self.below(&file.key);
        let is_named = self.glob.as_ref().is_none_or(|glob| glob.covers(below));
        match table_folders::table_of(&file.key) {
            Some((_, refusal)) if is_named => return Err(refusal),
            lake => self.lakes.extend(lake),
        }
        let may_matter = self.glob.as_ref().is_none_or(|glob| glob.may_cover(self.below(file.folder())));
        if commits::is_marker(file.name()) && may_matter {
            self.markers.push(file.clone());
            self.check_count()?;
        }
        if !is_named {
            return Ok(false);
        }
        let is_data = !self.is_no_data(below);
        let is_told = if file.bytes == 0 { is_never_empty(below) } else { !is_data };
        if is_told {
            self.leave_out(&file.key);
        }
        if !is_data || (file.bytes == 0 && file.key.ends_with(FOLDER)) {
            return Ok(false);
        }
        if file.bytes == 0 {
            self.empty.push(file);
            return self.check_count().map(|()| false);
        }
        self.files.push(file);
        self.check_count().map(|()| true)
    }

    fn check_count(&self) -> Result<()> {
        // A job leaves two markers, and on S3 each folder may have an empty object.
        if self.files.len().max(self.markers.len() / 2).max(self.empty.len() / 4) > MAX_FILES {
            let message = format!("the path names more than {MAX_FILES} files");
            return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("Load its folders one by one."));
        }
        Ok(())
    }

    /// Fails unless what could not be looked at is sure to hold nothing that the path names, and to say nothing of that.
    pub fn add_unreadable(&self, key: &str, cause: Error) -> Result<()> {
        let below = self.below(key);
        let may_be_named = self.glob.as_ref().is_none_or(|glob| glob.may_cover(below));
        let (folder, name) = below.split_at(below.rfind('/').map_or(0, |slash| slash + 1));
        let may_tell = (commits::is_marker(name) || table_folders::may_be_metadata(key))
            && self.glob.as_ref().is_none_or(|glob| glob.may_cover(folder));
        if may_tell || (may_be_named && !self.is_no_data(below)) { Err(cause) } else { Ok(()) }
    }

    /// For a pipe, a socket or a device.
    pub fn add_special(&mut self, key: &str) {
        if self.glob.as_ref().is_none_or(|glob| glob.covers(self.below(key))) {
            self.leave_out(key);
        }
    }

    fn is_no_data(&self, below: &str) -> bool {
        let is_hidden =
            |name: &str, first| name.starts_with(first) && !self.glob.as_ref().is_some_and(|glob| glob.asks_for(first));
        let is_for_work = |folder: &str| is_hidden(folder, '_') && !folder.contains('=');
        let (folders, name) = below.rsplit_once('/').unwrap_or(("", below));
        is_marker(name)
            || name.ends_with(UNFINISHED)
            || below.split('/').any(|name| is_hidden(name, '.'))
            || folders.split('/').any(is_for_work)
    }

    fn leave_out(&mut self, key: &str) {
        self.left_out_count += 1;
        let name = key.rsplit('/').next().unwrap_or_default();
        if !is_marker(name) && !name.ends_with(".crc") && self.passed_over.as_deref().is_none_or(|first| key < first) {
            self.passed_over = Some(key.to_owned());
        }
        if self.left_out.len() < NAMES_SHOWN {
            self.left_out.push(self.below(key).to_owned());
        }
    }

    pub fn finish(mut self) -> Result<Listing> {
        let ending = |file: &File| file.name().rsplit_once('.').map(|(_, ending)| ending.to_owned());
        let (doubtful, mut files): (Vec<_>, Vec<_>) =
            std::mem::take(&mut self.files).into_iter().partition(|file| file.name().starts_with('_'));
        let endings: BTreeSet<_> = files.iter().map(ending).collect();
        let is_data =
            |file: &File| !file.name().starts_with('_') || endings.is_empty() || endings.contains(&ending(file));
        self.empty.retain(is_data);
        for file in doubtful {
            if is_data(&file) {
                files.push(file);
            } else {
                self.leave_out(&file.key);
            }
        }
        let mut folders =
            files.iter().flat_map(|file| file.key.match_indices('/').map(|(slash, _)| &file.key[..=slash]).chain([""]));
        if let Some(refusal) = folders.find_map(|folder| self.lakes.get(folder)) {
            return Err(refusal.clone());
        }
        drop(folders);
        // On S3, an empty object may stand for a folder.
        let keys = files.iter().chain(&self.empty).map(|file| &file.key);
        let folders: BTreeSet<_> =
            keys.flat_map(|key| key.match_indices('/').map(|(slash, _)| &key[..slash])).collect();
        let empty = self.empty.iter().filter(|file| !folders.contains(file.key.as_str())).cloned().collect();
        let names = some_names(self.left_out.iter().map(String::as_str), self.left_out_count);
        let notice = names.map(|names| format!("not taken for data, and not loaded: {names}"));
        Ok(Listing {
            files,
            markers: self.markers,
            notices: notice.into_iter().collect(),
            empty,
            passed_over: self.passed_over,
        })
    }
}
