//! Transactions. Writes commit by themselves, so these are only something that drivers put around reads, and all that
//! they can undo is `SET`.

use std::sync::Arc;

use exact::{Code, Error, Result};
use language::{Transaction as Control, TransactionMode};
use statement::{Notices, Quotas, Settings, TRANSACTION_MODES};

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
    /// What the client asked for when it connected. `RESET` goes back to these.
    initial: Arc<Settings>,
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

    /// Also for the settings that it can go back to, so that no rollback lifts a quota.
    pub fn set_quotas(&mut self, quotas: &Quotas) {
        let layers = self.marks.iter_mut().map(|(_, layer)| layer).chain([&mut self.current]);
        for settings in layers.flat_map(|layer| [&mut layer.now, &mut layer.lasting]).chain([&mut self.initial]) {
            Arc::make_mut(settings).quotas = quotas.clone();
        }
    }

    /// Sets what a session starts with.
    pub fn configure(&mut self, name: &str, value: &str) -> Result<()> {
        if is_mode(name) {
            let hint = format!("Set default_{name}.");
            return Err(Error::unsupported(format_args!("connecting with {name}")).with_hint(hint));
        }
        Arc::make_mut(&mut self.initial).set(name, value)?;
        self.reset_all();
        Ok(())
    }

    /// Without a value, as `RESET`.
    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let apply = |settings: &mut Arc<Settings>| match value {
            Some(value) => Arc::make_mut(settings).set(name, value),
            None => Arc::make_mut(settings).reset(name, &self.initial),
        };
        let mut next = self.current.clone();
        apply(&mut next.now)?;
        if !local && !is_mode(name) {
            apply(&mut next.lasting)?;
        } else if self.marks.is_empty() {
            // PostgreSQL only warns, since several statements in one message are a transaction there.
            return Err(Error::new(
                Code::new(b"25P01"),
                format!("{name} can be set for a transaction only inside one"),
            )
            .with_hint("Use BEGIN first, or set it for the session."));
        }
        if self.marks.len() > 1 && self.current.now.is_read_only() && !next.now.is_read_only() {
            return Err(Error::new(Code::IN_TRANSACTION, "cannot set read-write mode inside a read-only transaction"));
        }
        self.current = next;
        Ok(())
    }

    /// Sets the modes of the open transaction or, `for_session`, those that later ones start with.
    pub fn set_modes(&mut self, modes: &[TransactionMode], for_session: bool) -> Result<()> {
        let before = self.current.clone();
        let prefix = if for_session { "default_" } else { "" };
        let set = |mode: &TransactionMode| self.set(&format!("{prefix}{}", mode.setting), Some(mode.value), false);
        modes.iter().try_for_each(set).inspect_err(|_| self.current = before)
    }

    /// An open transaction keeps its modes.
    pub fn reset_all(&mut self) {
        let mut now = self.initial.clone();
        if !self.marks.is_empty() {
            Arc::make_mut(&mut now).take_modes_of(&self.current.now);
        }
        self.current = Layer { now, lasting: self.initial.clone() };
    }

    fn begin(&mut self, modes: &[TransactionMode]) -> Result<()> {
        let before = self.current.clone();
        Arc::make_mut(&mut self.current.now).take_modes_of(&before.now);
        self.marks.push((None, before));
        self.set_modes(modes, false)
    }

    /// Gives the command tag.
    pub fn control(&mut self, control: &Control, notices: &Notices) -> Result<&'static str> {
        let idle = self.marks.is_empty();
        match control {
            Control::Begin(modes) if idle => self.begin(modes)?,
            Control::Begin(modes) => {
                notices("there is already a transaction in progress".into());
                self.set_modes(modes, false)?;
            }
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
            Control::Begin(_) => "BEGIN",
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

fn is_mode(name: &str) -> bool {
    TRANSACTION_MODES.iter().any(|mode| mode.eq_ignore_ascii_case(name))
}
