//! Transactions. Writes commit by themselves, so these are only something that drivers put around reads, and all that
//! they can undo is `SET`.

use std::sync::Arc;

use exact::{Code, Error, Result};
use language::Transaction as Control;

use crate::Notices;
use crate::settings::Settings;

const MAX_SAVEPOINTS: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transaction {
    Idle,
    Open,
    Failed,
}

#[derive(Clone, Default)]
struct Layer {
    now: Arc<Settings>,
    /// Without what `SET LOCAL` did.
    lasting: Arc<Settings>,
}

/// A session's settings, and the ones that it can roll back to.
#[derive(Default)]
pub(crate) struct State {
    current: Layer,
    /// The start of the open transaction, then its savepoints. Empty outside one.
    marks: Vec<(Option<String>, Layer)>,
    failed: bool,
}

impl State {
    pub fn settings(&self) -> &Arc<Settings> {
        &self.current.now
    }

    pub fn transaction(&self) -> Transaction {
        match self.failed {
            _ if self.marks.is_empty() => Transaction::Idle,
            true => Transaction::Failed,
            false => Transaction::Open,
        }
    }

    pub fn fail(&mut self) {
        self.failed = !self.marks.is_empty();
    }

    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let mut next = self.current.clone();
        Arc::make_mut(&mut next.now).set(name, value)?;
        if !local {
            Arc::make_mut(&mut next.lasting).set(name, value)?;
        }
        if !local || !self.marks.is_empty() {
            self.current = next;
        }
        Ok(())
    }

    pub fn reset_all(&mut self) {
        self.current = Layer::default();
    }

    /// Gives the command tag.
    pub fn control(&mut self, control: &Control, notices: &Notices) -> Result<&'static str> {
        let idle = self.marks.is_empty();
        match control {
            Control::Begin if idle => self.marks.push((None, self.current.clone())),
            Control::Begin => notices("there is already a transaction in progress".into()),
            Control::Commit | Control::Rollback if idle => notices("there is no transaction in progress".into()),
            Control::Commit if self.failed => return self.control(&Control::Rollback, notices),
            Control::Commit => {
                self.marks.clear();
                self.current.now = self.current.lasting.clone();
            }
            Control::Rollback => {
                self.roll_back_to(0);
                self.marks.clear();
            }
            _ if idle => {
                return Err(Error::new(Code::new(b"25P01"), "savepoints can only be used in transaction blocks"));
            }
            Control::Savepoint(_) if self.marks.len() > MAX_SAVEPOINTS => {
                return Err(Error::new(Code::LIMIT_EXCEEDED, format!("more than {MAX_SAVEPOINTS} savepoints")));
            }
            Control::Savepoint(name) => self.marks.push((Some(name.clone()), self.current.clone())),
            Control::Release(name) => self.marks.truncate(self.savepoint(name)?),
            Control::RollbackTo(name) => self.roll_back_to(self.savepoint(name)?),
        }
        Ok(match control {
            Control::Begin => "BEGIN",
            Control::Commit => "COMMIT",
            Control::Rollback | Control::RollbackTo(_) => "ROLLBACK",
            Control::Savepoint(_) => "SAVEPOINT",
            Control::Release(_) => "RELEASE",
        })
    }

    fn savepoint(&self, name: &str) -> Result<usize> {
        let found = self.marks.iter().rposition(|(mark, _)| mark.as_deref() == Some(name));
        found.ok_or_else(|| Error::new(Code::new(b"3B001"), format!("savepoint \"{name}\" does not exist")))
    }

    fn roll_back_to(&mut self, mark: usize) {
        self.marks.truncate(mark + 1);
        self.current = self.marks[mark].1.clone();
        self.failed = false;
    }
}
