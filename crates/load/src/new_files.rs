//! Loading a folder again takes only the files that are new.

use exact::{Code, Error, Result};
use lake::{Listing, Object};
use language::Reload;
use statement::Call;
use tables::{Entry, Seen};

/// The files to load, and the table as it is to remember them once their rows are added.
pub(crate) fn choose(call: &Call, table: &Entry, listing: Listing, reload: Reload) -> Result<(Vec<Object>, Entry)> {
    let Listing { mut files, is_folder } = listing;
    // A node of version 0.2 would forget the files when it next wrote to the table.
    if !call.dataflow.cluster.is_upgraded() {
        call.notice("until all nodes are upgraded, every file is loaded, and none is remembered");
        return Ok((files, table.clone()));
    }
    let only_new = is_folder && reload != Reload::All;
    if only_new {
        let loaded = &table.version().expect("it is a table").loaded;
        let changed = files.iter().find(|file| loaded.has_seen(file) == Seen::Otherwise);
        if let Some(changed) = changed.filter(|_| reload == Reload::New) {
            let message =
                format!("file \"{}\" has changed since it was loaded into \"{}\"", changed.address, table.table.name);
            return Err(Error::new(Code::new(b"55000"), message).with_hint(
                "No rows were loaded. Delete its old rows and load it by its name, or pass over it with the option IGNORE_CHANGED.",
            ));
        }
        let listed = files.len();
        files.retain(|file| loaded.has_seen(file) == Seen::Never);
        if files.len() < listed {
            let skipped = listed - files.len();
            call.notice(format!(
                "{skipped} of {listed} files were loaded before, and are skipped; the option FORCE loads them again"
            ));
        }
    }
    let table = table.remembering(&files, only_new);
    Ok((files, table))
}
