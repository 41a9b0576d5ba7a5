//! What the readers of a load have to tell its client.
//!
//! Remarks travel with the rows that they are about, so those of an attempt that does not count are dropped with it.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::Error;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use statement::Call;
use tables::NewFiles;

/// Of notes, of unused keys, and of skipped rows.
const MAX_TOLD: usize = 10;
const MAX_REMARK_BYTES: usize = 600;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Remarks {
    notes: BTreeSet<String>,
    /// JSON's keys that have no column. They are often many, and must not crowd out the notes.
    unused_keys: BTreeSet<String>,
    /// Whether a note or a key found no room.
    has_untold: bool,
    skipped_rows: u64,
    /// Why some of those were skipped.
    reasons: Vec<String>,
}

impl Remarks {
    pub fn append(&mut self, other: Remarks) {
        self.has_untold |= other.has_untold;
        for (own, more) in [(&mut self.notes, other.notes), (&mut self.unused_keys, other.unused_keys)] {
            for remark in more {
                if own.len() < MAX_TOLD {
                    own.insert(remark);
                } else {
                    self.has_untold |= !own.contains(&remark);
                }
            }
        }
        self.reasons.extend(other.reasons.into_iter().take(MAX_TOLD - self.reasons.len()));
        self.skipped_rows += other.skipped_rows;
    }

    pub fn tell(self, call: &Call) {
        self.notes.into_iter().for_each(|note| call.notice(note));
        self.unused_keys
            .iter()
            .for_each(|key| call.notice(format!("the key \"{key}\" has no column, and is left out")));
        if self.has_untold {
            call.notice("further notices like these are left out");
        }
        self.reasons.iter().for_each(|reason| call.notice(format!("skipped a row: {reason}")));
        match self.skipped_rows {
            0 => {}
            1 => call.notice("1 row was skipped due to data type incompatibility"),
            rows => call.notice(format!("{rows} rows were skipped due to data type incompatibility")),
        }
    }
}

/// Where the threads of one reader leave their remarks.
#[derive(Clone, Debug, Default)]
pub(crate) struct SharedRemarks(Arc<Mutex<Remarks>>);

impl SharedRemarks {
    pub fn note(&self, note: String) {
        self.0.lock().append(Remarks { notes: [shortened(note)].into(), ..Remarks::default() });
    }

    pub fn leave_out_key(&self, key: &str) {
        self.0.lock().append(Remarks { unused_keys: [shortened(key.into())].into(), ..Remarks::default() });
    }

    pub fn skip_row(&self, reason: impl FnOnce() -> Error) {
        let mut remarks = self.0.lock();
        remarks.skipped_rows += 1;
        if remarks.reasons.len() < MAX_TOLD {
            remarks.reasons.push(shortened(reason().message));
        }
    }

    pub fn take(&self) -> Remarks {
        std::mem::take(&mut self.0.lock())
    }
}

/// Keeps its end, which says where.
fn shortened(mut remark: String) -> String {
    if remark.len() > MAX_REMARK_BYTES {
        let [from, to] =
            [MAX_REMARK_BYTES / 2, remark.len() - MAX_REMARK_BYTES / 2].map(|at| remark.floor_char_boundary(at));
        remark.replace_range(from..to, "…");
    }
    remark
}

/// Staged rows, and the remarks on them.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Loaded {
    pub files: NewFiles,
    pub remarks: Remarks,
}

impl Loaded {
    pub fn append(&mut self, other: Loaded) {
        self.files.append(other.files);
        self.remarks.append(other.remarks);
    }
}
