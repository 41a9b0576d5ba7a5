//! One statement's surroundings, and what can stop it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cluster::Write;
use dataflow::Dataflow;
use exact::{Dates, Error, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use language::{Argument, Binder, Change, Coordinate, Relations, StepId};
use parking_lot::Mutex;
use scheduler::{Account, Canceller};
use tables::{Kind, PinnedTable, Transaction, Turn};

use crate::clearance::Clearance;
use crate::editions::Editions;
use crate::reruns::Reruns;
use crate::rows::Notices;
use crate::settings::Settings;
use crate::user::{Authority, User};

#[derive(Clone)]
pub struct Call {
    pub dataflow: Dataflow,
    /// Through which it finds and changes what names stand for.
    pub transaction: Arc<Transaction>,
    /// Whether the transaction is this statement's alone, and ends with it.
    pub is_autocommit: bool,
    /// Whether its rows are for a cursor that outlasts the transaction, and so must not keep that.
    pub is_held: bool,
    /// As of the statement's start.
    pub user: Arc<User>,
    pub authority: Arc<dyn Authority>,
    pub clearance: Clearance,
    pub settings: Arc<Settings>,
    pub arguments: Arc<[Argument]>,
    pub dates: Dates,
    /// Where a sweep or a search has got to.
    pub point: Arc<[Coordinate]>,
    /// The time zones that went into its values, and into the arguments.
    pub zones_of_values: exact::ZoneRules,
    /// The capture whose scenario has this question, or those that a sweep asks, if this gives its points. Where it reads their
    /// tables, it reads them as they were captured.
    pub captures_around: Arc<[tables::Found]>,
    /// Whether the first of them has it in a statement. Like any subquery there, it then reads that one's tables in the captured types.
    pub has_captured_types: bool,
    /// What the captures around it have made of the statements before it, each with the version of the table that it changes.
    pub changes_around: Arc<BTreeMap<StepId, (PinnedTable, Change)>>,
    /// At this point. The questions inside it share them.
    pub kept: Arc<crate::Kept>,
    /// The large rows of the questions that a database has asked, until it has taken all its statements in. Each later question
    /// takes the earlier statements in again.
    pub taken_in: Option<Arc<crate::Kept>>,
    /// For a question that no point asks: how many of its first statements are still to be run, for the sake of their errors.
    pub only_checks: Option<usize>,
    pub notices: Notices,
    pub interrupt: Interrupt,
    pub reruns: Arc<Reruns>,
    pub editions: Arc<Mutex<Editions>>,
}

impl Call {
    pub fn binder<'a>(&'a self, relations: &'a dyn Relations) -> Binder<'a> {
        let mut binder =
            Binder::new(relations, &self.arguments).at_time(self.transaction.began_at).with_dates(self.dates);
        binder.move_to(self.point.to_vec());
        binder
    }

    /// Binds something that is to be run. It fails if that takes new rules for a time zone, and the statement has taken the old.
    pub fn bind<'a, T>(
        &'a self,
        relations: &'a dyn Relations,
        work: impl FnOnce(Binder<'a>) -> Result<T>,
    ) -> Result<T> {
        let (bound, zones) = exact::ZoneRules::consulted_by(|| work(self.binder(relations)));
        bound.and_then(|bound| self.editions.lock().take_new(&zones).map(|()| bound))
    }

    pub fn notice(&self, message: impl Into<String>) {
        (self.notices)(message.into());
    }

    /// Registers a write that is no part of the transaction. It fails if it is dropped.
    pub async fn begin(&self, kind: Kind, name: &str) -> Result<Write> {
        self.transaction.note_named(name);
        let note = tables::Note { owner_id: Some(self.user.id), ..tables::Note::new(kind, &self.user.name) };
        note.begin(&self.dataflow.cluster, name).await
    }

    /// For one commit's attempts. An analyst reserves nothing: they could make a commit as slow as they like, and keep defeating it.
    pub fn turn(&self) -> Turn {
        let Dataflow { cluster, node, .. } = &self.dataflow;
        Turn::new(cluster.clone(), node.reservations.clone(), self.user.is_administrator())
    }
}

/// What can stop a statement: a cancel request, its timeout, or the node's running short of memory.
#[derive(Clone)]
pub struct Interrupt(Arc<Account>);

impl Interrupt {
    /// For the statement that the caller is working for, which the canceller stops from now on.
    pub fn new(canceller: &Canceller, timeout: Option<Duration>) -> Interrupt {
        let account = Account::current();
        canceller.aim_at(&account);
        if let Some(timeout) = timeout {
            account.set_timeout(timeout);
        }
        Interrupt(account)
    }

    /// An error from a write means that it takes no effect. So once a commit has begun, nothing interrupts it.
    pub fn pass_point_of_no_return(&self) -> Result<()> {
        self.0.begin_commit()
    }

    /// The commit has certainly failed or was only a first step, so the statement can be stopped again.
    pub fn return_from_commit(&self) {
        self.0.abandon_commit();
    }

    /// As [`Account::reword_stops`].
    pub fn reword_stops(&self, reword: fn(Error) -> Error) {
        self.0.reword_stops(reword);
    }

    /// The work's outcome, or the reason why the statement was stopped first.
    pub fn guard<T, F: Future<Output = Result<T>>>(&self, work: F) -> impl Future<Output = Result<T>> + use<T, F> {
        self.0.govern(work)
    }

    /// The same for each item.
    pub fn guard_stream<T: Send + 'static>(
        self,
        items: BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let next = |(interrupt, mut items): (Interrupt, BoxStream<'static, Result<T>>)| async {
            Ok(interrupt.guard(items.try_next()).await?.map(|item| (item, (interrupt, items))))
        };
        futures::stream::try_unfold((self, items), next).boxed()
    }
}
