//! `NEW_FILES`: taking only the files that a table has not loaded.

use std::collections::HashSet;

use exact::{Code, Error, Result};
use language::Reload;
use statement::Call;
use tables::{Entry, LoadedFile, Seen};

use super::{File, Files};

impl Files {
    /// Keeps those that are to be loaded. Gives the table as it is to remember them once their rows are added, and
    /// the last file that it has loaded as it is.
    pub fn choose(&mut self, call: &Call, table: &Entry, reload: Reload) -> Result<(Entry, Option<File>)> {
        let loaded = &table.version().expect("it is a table").loaded;
        if reload != Reload::All {
            self.keep_each_once(call);
            call.transaction.note_search_for_new_files(table);
        }
        let (listed, mut chosen, mut before) = (self.files.len(), vec![], None);
        for file in std::mem::take(&mut self.files) {
            let hashes = self.hashes_of(&file);
            match (reload, loaded.has_seen(hashes)) {
                (Reload::All, _) | (_, Seen::Never) => {
                    chosen.push(hashes);
                    self.files.push(file);
                }
                (Reload::New, Seen::Otherwise) => {
                    let message =
                        format!("{} has changed since it was loaded into \"{}\"", self.origin(&file), table.table.name);
                    return Err(Error::new(Code::new(b"55000"), message).with_hint(
                        "No rows were loaded. Delete its old rows and load it without NEW_FILES, or pass over it with IGNORE_CHANGED.",
                    ));
                }
                (_, Seen::Otherwise) => {}
                _ => before = Some(file),
            }
        }
        if chosen.len() < listed {
            call.notice(format!("{} of {listed} files were loaded before, and are skipped", listed - chosen.len()));
        }
        Ok((table.remembering(&chosen, reload != Reload::All), before))
    }

    /// Links may lead to a file that is listed already. It stays under its own path, or else under the first.
    fn keep_each_once(&mut self, call: &Call) {
        let own = self.files.iter().filter(|file| file.link_target.is_none()).map(|file| file.key.clone());
        let (mut taken, listed): (HashSet<_>, _) = (own.collect(), self.files.len());
        self.files.retain(|file| file.link_target.clone().is_none_or(|target| taken.insert(target)));
        if self.files.len() < listed {
            call.notice(format!(
                "{} of {listed} files are links to others of them, and are skipped",
                listed - self.files.len()
            ));
        }
    }

    /// These are stored, so the way to them must never change.
    fn hashes_of(&self, file: &File) -> LoadedFile {
        let hash = |text: String| {
            u64::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("it has 32"))
        };
        let address =
            format!("{}/{}", self.bucket.as_deref().unwrap_or(""), file.link_target.as_ref().unwrap_or(&file.key));
        // A local file's version also changes with its owner, or when its disk is restored.
        let state = file.version.clone().filter(|_| self.bucket.is_some()).unwrap_or(file.modified_us.to_string());
        LoadedFile { address: hash(address), state: hash(format!("{} {state}", file.bytes)) }
    }
}
