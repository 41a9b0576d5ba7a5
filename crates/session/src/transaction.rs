//! Transaction blocks: the statements that share one [`Transaction`], and the settings that are undone with it.
//!
//! A block is opened by `BEGIN`. As in PostgreSQL, the statements of one message, or those before one `Sync`, are an
//! *implicit* block, which ends with them or at its first error.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use exact::{Code, Error, Result};
use language::{Transaction as Control, TransactionMode};
use statement::{Notices, Quotas, Settings, TRANSACTION_MODES};
use tables::{Savepoint, Transaction};

/// Beyond these, a setting of the client's own is unknown again once it has lost its value.
const REMEMBERED_NAMES_MAX: usize = 256;
const REMEMBERED_NAME_BYTES_MAX: usize = 256;

const MAX_SAVEPOINTS: usize = 1024;

/// Whether a session is inside a transaction block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockStatus {
    Idle,
    Open,
    Failed,
}

/// What a session keeps for its later statements.
#[derive(Clone, Copy)]
pub enum Left {
    /// One that `BEGIN` has opened.
    Block,
    Setting,
    /// A table or a view.
    Temporary,
}

/// What has ended of a session's blocks, and so of its cursors.
#[derive(Default)]
pub struct Ended {
    has_block_ended: bool,
    /// What was done at this time or later has been rolled back.
    undone_from: Option<u64>,
}

impl Ended {
    /// Whether a cursor lives on that was opened at this [time](crate::Session::clock). One that is held outlasts a commit.
    pub fn spares(&self, opened_at: u64, is_held: bool) -> bool {
        (is_held || !self.has_block_ended) && self.undone_from.is_none_or(|from| opened_at < from)
    }
}

#[derive(Clone, Default)]
struct Layer {
    now: Arc<Settings>,
    /// Without what `SET LOCAL` did.
    lasting: Arc<Settings>,
}

/// What a block can roll back to.
struct Mark {
    /// Absent for the start of the block.
    name: Option<String>,
    layer: Layer,
    changes: Savepoint,
    /// The state's clock just after it was made.
    made_at: u64,
    /// About what it takes, with the marks before it.
    total_bytes: usize,
}

/// A session's settings and its block.
#[derive(Default)]
pub(crate) struct State {
    /// What the client asked for when it connected. `RESET` goes back to these.
    pub initial: Arc<Settings>,
    current: Layer,
    /// The names of the client's own that it has set. As in PostgreSQL, one that has lost its value is empty.
    pub once_set: BTreeSet<String>,
    /// The start of the open transaction, then its savepoints. Empty outside one.
    marks: Vec<Mark>,
    /// Made for the block's first query.
    transaction: OnceLock<Arc<Transaction>>,
    /// Rows that are yet to be added to that. They all came after the last mark.
    pub gathered: load::Gathered,
    is_implicit: bool,
    /// Whether an implicit block was committed before its message ended, and no other has begun. Its `SET LOCAL`s still hold.
    is_committed_early: bool,
    failed: bool,
    /// Counts the marks that have been made.
    clock: u64,
    ended: Ended,
}

impl State {
    pub fn settings(&self) -> &Arc<Settings> {
        &self.current.now
    }

    /// A setting's value, as `SHOW` gives it.
    pub fn setting(&self, name: &str) -> Result<&str> {
        let is_once_set = || self.once_set.contains(&name.to_ascii_lowercase());
        self.current.now.get(name).or_else(|unknown| if is_once_set() { Ok("") } else { Err(unknown) })
    }

    pub fn block_status(&self) -> BlockStatus {
        match self.failed {
            _ if self.marks.is_empty() => BlockStatus::Idle,
            true => BlockStatus::Failed,
            false => BlockStatus::Open,
        }
    }

    pub fn clock(&self) -> u64 {
        self.clock
    }

    pub fn take_ended(&mut self) -> Ended {
        std::mem::take(&mut self.ended)
    }

    pub fn fail(&mut self) {
        if self.is_implicit {
            self.roll_back();
        } else if self.is_committed_early {
            self.end();
        }
        self.failed = !self.marks.is_empty();
        self.gathered = Default::default();
        // No way leads back to the changes since the last mark, and they may be what there was no room for.
        if let (Some(transaction), Some(last)) = (self.transaction.get(), self.marks.last()) {
            transaction.roll_back_to(&last.changes);
        }
    }

    /// About what its settings and savepoints take.
    pub fn size_bytes(&self) -> usize {
        self.current.now.size_bytes() + self.marks.last().map_or(0, |last| last.total_bytes)
    }

    /// Undoes the `SAVEPOINT` that has just been run.
    pub fn forget_savepoint(&mut self) {
        self.marks.pop();
    }

    /// Also for the settings that it can go back to, so that no rollback lifts a quota.
    pub fn set_quotas(&mut self, quotas: &Quotas) {
        let layers = self.marks.iter_mut().map(|mark| &mut mark.layer).chain([&mut self.current]);
        for settings in layers.flat_map(|layer| [&mut layer.now, &mut layer.lasting]).chain([&mut self.initial]) {
            Arc::make_mut(settings).quotas = quotas.clone();
        }
    }

    /// The block's transaction, if there is a block.
    pub fn transaction(&self, new: impl FnOnce() -> Transaction) -> Option<&Arc<Transaction>> {
        (!self.marks.is_empty()).then(|| self.transaction.get_or_init(|| Arc::new(new())))
    }

    /// Whether there is a block, and no `BEGIN` opened it.
    pub fn is_implicit(&self) -> bool {
        self.is_implicit
    }

    /// Opens a block, unless there is one.
    pub fn begin_implicit(&mut self) {
        if self.marks.is_empty() {
            self.begin();
            self.is_implicit = true;
        }
    }

    /// Whether the block has writes that must be committed before it ends.
    pub fn has_changes(&self) -> bool {
        !self.failed && self.transaction.get().is_some_and(|transaction| transaction.has_changes())
    }

    /// Something that would outlast an implicit block.
    pub fn left_for_later(&self) -> Option<Left> {
        let (lasting, initial) = (&self.current.lasting, &self.initial);
        if !self.marks.is_empty() && !self.is_implicit {
            Some(Left::Block)
        } else if lasting.all().ne(initial.all()) || lasting.custom_names().ne(initial.custom_names()) {
            Some(Left::Setting)
        } else {
            self.transaction.get().is_some_and(|it| it.has_temporary_changes()).then_some(Left::Temporary)
        }
    }

    /// Ends the block, whose writes are committed.
    pub fn end(&mut self) {
        assert!(!self.gathered.is_open(), "a block's rows are written or undone before it ends");
        self.current.now = self.current.lasting.clone();
        self.marks.clear();
        self.transaction.take();
        self.ended.has_block_ended = true;
        (self.is_implicit, self.is_committed_early) = (false, false);
    }

    /// Gives the rest of a message the settings of its implicit block, which has just ended.
    pub fn go_on_with(&mut self, settings: Arc<Settings>) {
        (self.current.now, self.is_committed_early) = (settings, true);
    }

    /// Whether the end of the message has a block to commit, or its settings to end.
    pub fn awaits_end_of_message(&self) -> bool {
        self.is_implicit || self.is_committed_early
    }

    /// Ends the block as if it had never been.
    pub fn roll_back(&mut self) {
        self.roll_back_to(0);
        self.end();
    }

    /// Sets what a session starts with.
    pub fn configure(&mut self, name: &str, value: &str) -> Result<()> {
        if is_mode(name) {
            let hint = format!("Set default_{name}.");
            return Err(Error::unsupported(format_args!("connecting with {name}")).with_hint(hint));
        }
        Arc::make_mut(&mut self.initial).set(name, value)?;
        self.discard_all();
        Ok(())
    }

    /// Without a value, as `RESET`. As in PostgreSQL, what is set for a transaction outside any block ends at once.
    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let apply = |settings: &mut Arc<Settings>| match value {
            Some(value) => Arc::make_mut(settings).set(name, value),
            None => Arc::make_mut(settings).reset(name, &self.initial),
        };
        let mut next = self.current.clone();
        apply(&mut next.now)?;
        if name.contains('.') && name.len() <= REMEMBERED_NAME_BYTES_MAX && self.once_set.len() < REMEMBERED_NAMES_MAX {
            self.once_set.insert(name.to_ascii_lowercase());
        }
        if !local && !is_mode(name) {
            apply(&mut next.lasting)?;
        } else if self.marks.is_empty() {
            return Ok(());
        }
        let is_under_way = self.marks.len() > 1 || self.transaction.get().is_some_and(|it| it.has_snapshot());
        let is_changed = |mode| self.current.now.get(mode) != next.now.get(mode);
        if is_under_way
            && (is_changed("transaction_isolation")
                || (is_changed("transaction_read_only") && !next.now.is_read_only()))
        {
            return Err(Error::new(Code::IN_TRANSACTION, format!("{name} must be set before any query")));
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

    /// As in PostgreSQL it keeps the role, or a pool that tidies a connection would hand it on with its login's rights.
    pub fn reset_all(&mut self) {
        let before = self.current.clone();
        self.discard_all();
        for (settings, before) in [(&mut self.current.now, before.now), (&mut self.current.lasting, before.lasting)] {
            Arc::make_mut(settings).reset("role", &before).expect("it is known");
        }
    }

    /// Goes back to what the session started with. An open transaction keeps its modes.
    pub fn discard_all(&mut self) {
        let mut now = self.initial.clone();
        if !self.marks.is_empty() {
            Arc::make_mut(&mut now).take_modes_of(&self.current.now);
        }
        self.current = Layer { now, lasting: self.initial.clone() };
    }

    fn begin(&mut self) {
        self.is_committed_early = false;
        self.mark(None);
        let before = self.current.now.clone();
        Arc::make_mut(&mut self.current.now).take_modes_of(&before);
    }

    /// Opens a block with the modes of the one that has just ended.
    pub fn chain(&mut self, ended: &Settings) {
        self.begin();
        Arc::make_mut(&mut self.current.now).take_modes_of(ended);
    }

    fn mark(&mut self, name: Option<String>) {
        let changes = self.transaction.get().map(|transaction| transaction.savepoint()).unwrap_or_default();
        self.clock += 1;
        let total_bytes = self.marks.last().map_or(0, |last| {
            let shares_settings = Arc::ptr_eq(&last.layer.now, &self.current.now);
            let settings_bytes =
                if shares_settings { 0 } else { self.current.now.size_bytes() + self.current.lasting.size_bytes() };
            last.total_bytes + name.as_ref().map_or(0, String::len) + changes.size_bytes() + settings_bytes
        });
        self.marks.push(Mark { name, layer: self.current.clone(), changes, made_at: self.clock, total_bytes });
    }

    /// Gives the command tag. A `COMMIT` gets here once the writes are committed.
    pub fn control(&mut self, control: &Control, notices: &Notices) -> Result<&'static str> {
        let idle = self.marks.is_empty();
        match control {
            Control::Begin(modes) => {
                if idle {
                    self.begin();
                } else if !std::mem::take(&mut self.is_implicit) {
                    notices("there is already a transaction in progress".into());
                }
                self.set_modes(modes, false)?;
            }
            Control::Commit | Control::Rollback if idle => notices("there is no transaction in progress".into()),
            Control::Commit if self.failed => return self.control(&Control::Rollback, notices),
            Control::Commit => self.end(),
            Control::Rollback => self.roll_back(),
            Control::Chain { .. } => unreachable!("the session ends one block, and has the next chained"),
            _ if idle || self.is_implicit => {
                return Err(Error::new(Code::new(b"25P01"), "savepoints can only be used in transaction blocks"));
            }
            Control::Savepoint(_) if self.marks.len() > MAX_SAVEPOINTS => {
                return Err(Error::new(Code::LIMIT_EXCEEDED, format!("more than {MAX_SAVEPOINTS} savepoints")));
            }
            Control::Savepoint(name) => self.mark(Some(name.clone())),
            Control::Release(name) => self.marks.truncate(self.savepoint(name)?),
            Control::RollbackTo(name) => self.roll_back_to(self.savepoint(name)?),
        }
        Ok(match control {
            Control::Begin(_) => "BEGIN",
            Control::Commit | Control::Chain { .. } => "COMMIT",
            Control::Rollback | Control::RollbackTo(_) => "ROLLBACK",
            Control::Savepoint(_) => "SAVEPOINT",
            Control::Release(_) => "RELEASE",
        })
    }

    fn savepoint(&self, name: &str) -> Result<usize> {
        let found = self.marks.iter().rposition(|mark| mark.name.as_deref() == Some(name));
        found.ok_or_else(|| Error::new(Code::new(b"3B001"), format!("savepoint \"{name}\" does not exist")))
    }

    fn roll_back_to(&mut self, mark: usize) {
        self.marks.truncate(mark + 1);
        self.gathered = Default::default();
        self.current = self.marks[mark].layer.clone();
        self.ended.undone_from = self.ended.undone_from.into_iter().chain([self.marks[mark].made_at]).min();
        if let Some(transaction) = self.transaction.get() {
            transaction.roll_back_to(&self.marks[mark].changes);
        }
        self.failed = false;
    }
}

fn is_mode(name: &str) -> bool {
    TRANSACTION_MODES.iter().any(|mode| mode.eq_ignore_ascii_case(name))
}
