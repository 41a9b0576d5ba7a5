//! What a statement has written, until its constraints are checked.
//!
//! Whatever writes rows gives them to a [`Draft`], and not to the transaction. Only [`Draft::check`] hands them on, and it finds
//! out for itself which checks are due. So a new kind of write can leave none out, nor make one before its last row.

use std::sync::Arc;

use exact::{Result, Value};
use futures::future::BoxFuture;
use language::Edit;
use statement::Call;
use tables::{Entry, NewFiles, Replacement};

use crate::Touch;
use crate::writes::{Waiting, check_edit, check_insert, check_restricted, check_written, is_restricted};

/// A table's next version. If it is dropped, the table stays as it was.
#[must_use]
pub struct Draft {
    before: Arc<Entry>,
    /// As the edits have left it.
    edited: Arc<Entry>,
    /// Those that `edited` lists.
    rewritten: NewFiles,
    added: NewFiles,
    edits: Vec<Made>,
}

/// An edit that has changed rows. `RESTRICT` needs it, since files do not show that a key has passed from one row to another.
pub enum Made {
    Kept(Edit),
    /// It is one of many that do not fit in memory together, and this makes it again.
    Again(BoxFuture<'static, Result<Edit>>),
}

impl Draft {
    pub fn of(table: &Entry) -> Draft {
        let before = Arc::new(table.clone());
        Draft {
            edited: before.clone(),
            before,
            rewritten: NewFiles::default(),
            added: NewFiles::default(),
            edits: vec![],
        }
    }

    /// The version that a further edit reads. It lacks the rows that were [added](Draft::add), so that no edit meets those.
    pub fn table(&self) -> Arc<Entry> {
        self.edited.clone()
    }

    pub fn add(&mut self, new: NewFiles) {
        self.added.append(new);
    }

    /// Takes in an edit, which has masked or removed some files and written others.
    pub fn edit(&mut self, made: Made, replacements: Vec<Replacement>, new: NewFiles) {
        self.edited = Arc::new(self.edited.masked(replacements, &new));
        self.rewritten.staged.extend(new.staged);
        self.edits.push(made);
    }

    /// Gives the version to the call's transaction, unless it breaks a constraint.
    pub async fn check(self, call: &Call) -> Result<()> {
        let Draft { before, edited, mut rewritten, added, mut edits } = self;
        let adds = added.summary.rows > 0;
        if !adds && edits.is_empty() {
            return Ok(());
        }
        let after = if adds { edited.appended(&added) } else { Entry::clone(&edited) };
        match edits.pop() {
            None => check_written(call, &before, &after, Touch::Inserts).await?,
            Some(Made::Kept(only)) if !adds && edits.is_empty() => check_edit(call, &before, &after, &only).await?,
            Some(last) => {
                edits.push(last);
                if !is_restricted(call, &before).await? {
                    edits.clear();
                }
                check_written(call, &before, &after, Touch::Anything).await?;
                for made in edits {
                    let edit = match made {
                        Made::Kept(edit) => edit,
                        Made::Again(making) => making.await?,
                    };
                    check_restricted(call, &before, &after, &edit).await?;
                }
            }
        }
        rewritten.staged.extend(added.staged);
        call.transaction.put(after, rewritten.staged);
        Ok(())
    }
}

/// The rows that `INSERT`s have spelled out. They are checked before they are written, so that they can wait for more.
#[derive(Default)]
pub struct CheckedRows(Vec<Vec<Value>>);

impl CheckedRows {
    /// Fails if the rows break a constraint, beside those that are `waiting`.
    pub async fn of(call: &Call, table: &Entry, rows: Vec<Vec<Value>>, waiting: Waiting<'_>) -> Result<CheckedRows> {
        check_insert(call, table, &rows, waiting).await.map(|()| CheckedRows(rows))
    }

    pub fn rows(&self) -> &[Vec<Value>] {
        &self.0
    }

    pub fn extend(&mut self, later: CheckedRows) {
        self.0.extend(later.0);
    }

    /// Gives the call's transaction the files to which they have been written.
    pub fn store(self, call: &Call, table: &Entry, new: NewFiles) {
        assert_eq!(new.summary.rows, self.0.len() as u64, "the files have the rows that were checked");
        if !self.0.is_empty() {
            call.transaction.put(table.appended(&new), new.staged);
        }
    }
}
