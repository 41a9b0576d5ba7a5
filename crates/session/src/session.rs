//! One client's conversation.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cluster::Timeout;
use dataflow::Dataflow;
use exact::{Code, Error, Result, Type, Value};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{Argument, Command, Field, Mention, Statement, Transaction as Control};
use load::{Loader, Loads, Precedence};
use nix::time::{ClockId, clock_gettime};
use parking_lot::Mutex;
use scheduler::{Kept, SessionMemory};
use statement::{Authority, Call, Canceller, Interrupt, Notices, Quotas, Reruns, Role, Rows, Settings, User};
use tables::{Aspect, CONFLICT, Named, Need, Right, Temporary, Transaction};

use crate::access::{Writes, attempts_max, check_read_only, target_of_rows};
use crate::dispatch::{describe, run};
use crate::names::Resolver;
use crate::outcome::{Description, Outcome};
use crate::reply::{self, Executed, Recipient};
use crate::transaction::{BlockStatus, Ended, Left, State};

/// After so many attempts of a statement that keeps conflicting, the others are asked to let it go first.
const ATTEMPTS_BEFORE_PRECEDENCE: u32 = 3;
/// About how much larger an entry is in memory.
const DECODED_PER_ENCODED: usize = 2;

/// One client's settings and transaction block.
pub struct Session {
    dataflow: Dataflow,
    loads: Arc<Loads>,
    reruns: Arc<Reruns>,
    user: Arc<User>,
    /// The same, or the role that `SET ROLE` has taken.
    current_user: Arc<User>,
    authority: Arc<dyn Authority>,
    state: State,
    /// Set while a statement runs that was opened earlier.
    moment: Option<Moment>,
    /// Set while a cursor `WITH HOLD` is opened.
    pub is_opening_held_cursor: bool,
    /// Set while a statement runs whose arguments were read in these time zones.
    pub zones_of_arguments: exact::ZoneRules,
    /// Tells whether a statement has run since a portal was bound.
    statements_run: u64,
    named: Named,
    /// Whether a block's writes have been committed, or a statement has run that commits its own.
    has_committed: bool,
    temporary: Arc<Temporary>,
    /// The `unreachable_timeout` of its blocks, which may be set while one is open.
    block_timeout: Timeout,
    canceller: Canceller,
    memory: SessionMemory,
    /// Its own part of that: the state of its block, and its entries.
    kept: Mutex<Kept>,
}

/// What a session saw when a cursor was opened.
pub struct Moment {
    seen: Seen,
    settings: Arc<Settings>,
}

enum Seen {
    /// A query reads a frozen copy of the transaction.
    Everything(Arc<Transaction>),
    /// A change of rows has to run in the transaction itself. It keeps the search path, and what its names stood for.
    Names { whole: Vec<(u32, String)>, statements_run: u64 },
}

impl Session {
    pub(crate) fn new(
        dataflow: Dataflow,
        loads: Arc<Loads>,
        reruns: Arc<Reruns>,
        user: User,
        temporary: Temporary,
        memory: SessionMemory,
    ) -> Session {
        Session {
            kept: Mutex::new(memory.nothing()),
            memory,
            dataflow,
            loads,
            reruns,
            authority: Arc::new(user.clone()),
            user: Arc::new(user.clone()),
            current_user: Arc::new(user),
            moment: None,
            is_opening_held_cursor: false,
            zones_of_arguments: Default::default(),
            statements_run: 0,
            named: Named::default(),
            has_committed: false,
            state: State::default(),
            temporary: Arc::new(temporary),
            block_timeout: Timeout::new(Duration::ZERO),
            canceller: Canceller::default(),
        }
    }

    /// Who has signed in.
    pub fn user(&self) -> &User {
        &self.user
    }

    /// Whose rights its statements have.
    pub fn current_user(&self) -> &User {
        &self.current_user
    }

    /// Takes the role that the setting `role` names. It is done for each statement, since the right to it can be revoked.
    pub async fn assume_role(&mut self) -> Result<()> {
        self.current_user = match self.state.settings().role() {
            None => self.user.clone(),
            Some(name) => Arc::new(self.role_to_assume(name).boxed().await?),
        };
        Ok(())
    }

    /// Leaves it only the rights of whoever has signed in, until the next [`Session::assume_role`].
    pub fn forget_role(&mut self) {
        self.current_user = self.user.clone();
    }

    async fn role_to_assume(&self, name: &str) -> Result<User> {
        let role = self.authority.find(name).await?.ok_or_else(|| statement::unknown_role(name))?;
        if !self.user.can_act_as(&role.reference()) {
            return Err(Error::new(Code::NOT_PERMITTED, format!("permission denied to set role \"{name}\""))
                .with_hint("It takes a member or an administrator. RESET ROLE goes back to your own."));
        }
        Ok(role)
    }

    /// Where its protocol is to count what that keeps for it.
    pub fn memory(&self) -> &SessionMemory {
        &self.memory
    }

    /// Counts what it keeps now, and fails if that has grown too large.
    pub fn count_kept(&self) -> Result<()> {
        self.kept.lock().resize(
            self.state.size_bytes()
                + self.state.gathered.size_bytes()
                + DECODED_PER_ENCODED * self.temporary.entries_bytes(),
        )
    }

    /// Gives the session the rights that its user has now.
    pub fn set_rights(&mut self, user: User, quotas: Quotas) {
        self.user = Arc::new(user);
        self.state.set_quotas(&quotas);
    }

    /// Gives it the means to check those rights again at each commit.
    pub fn set_authority(&mut self, authority: Arc<dyn Authority>) {
        self.authority = authority;
    }

    /// Has the statements from now on note there what they find, make or drop.
    pub fn note_names_in(&mut self, named: Named) {
        self.named = named;
    }

    /// Whether the cluster has collected the files of its temporary tables. It must then end, since they are to last as long.
    pub fn has_lost_temporary_tables(&self) -> bool {
        self.temporary.is_lost()
    }

    /// As [`Temporary::is_in_doubt`]. Then too it must end.
    pub fn has_temporary_tables_in_doubt(&self) -> bool {
        self.temporary.is_in_doubt()
    }

    /// Whether anything that it wrote may have been committed.
    pub fn has_committed(&self) -> bool {
        self.has_committed
    }

    /// To be called once a copy from the client has finished. Outside a block it has then committed.
    pub fn note_copied(&mut self) {
        self.has_committed |= self.block_status() == BlockStatus::Idle;
    }

    /// When the capture of this whole name was made or last refreshed, in its block's snapshot. Absent if the user sees none.
    pub async fn captured_at(&self, name: &str) -> Result<Option<String>> {
        let found = self.transaction().find(name).await?.filter(|found| self.current_user.may_see(&found.entry));
        let Some(origin) = found.as_ref().and_then(|found| found.entry.origin()) else { return Ok(None) };
        self.dates().text_of(&origin.captured_at, Type::Timestamptz)
    }

    /// Whether its block has writes that are not committed.
    pub fn has_changes(&self) -> bool {
        self.state.has_changes()
    }

    /// Something that it would keep for later statements, once an implicit block has ended.
    pub fn left_for_later(&self) -> Option<Left> {
        self.state.left_for_later().or_else(|| self.temporary.has_entries().then_some(Left::Temporary))
    }

    /// Grows with each block and each savepoint.
    pub fn clock(&self) -> u64 {
        self.state.clock()
    }

    /// What has ended since the last call.
    pub fn take_ended(&mut self) -> Ended {
        self.state.take_ended()
    }

    /// What a query or a change of rows that is to run later must see: what it would see now. Absent for any other statement.
    pub async fn moment(&mut self, statement: &Statement) -> Result<Option<Moment>> {
        if !matches!(statement.command, Command::Transaction(_)) {
            self.check_not_failed()?;
        }
        let settings = self.state.settings().clone();
        if matches!(statement.command, Command::Insert(_) | Command::Change(_)) {
            let seen = Seen::Names { whole: self.whole_names(statement).await?, statements_run: self.statements_run };
            return Ok(Some(Moment { seen, settings }));
        }
        let wanted = statement.relations();
        // Until the statement is resolved, any call or scenario may read a table.
        let may_read = statement.calls_functions
            || statement.command.what_if().is_some_and(Option::is_some)
            || wanted.iter().any(|name| !name.starts_with("whatif."));
        if Writes::of(&statement.command) != Writes::Nothing || !may_read {
            return Ok(None);
        }
        self.begin_implicit_block();
        self.write_gathered().await?;
        let transaction = self.transaction();
        transaction.open(&wanted).await?;
        Ok(Some(Moment { seen: Seen::Everything(Arc::new(transaction.frozen().await?)), settings }))
    }

    /// The statement's names that the search path gives a schema, each after its position.
    async fn whole_names(&self, statement: &Statement) -> Result<Vec<(u32, String)>> {
        let Some(path) = self.transaction().search_path(&self.search_path()).await? else { return Ok(vec![]) };
        let mut names = vec![];
        for mention in Mention::with_calls_in(&statement.text)? {
            names.extend(path.qualify(&mention)?.map(|whole| (mention.position(), whole)));
        }
        Ok(names)
    }

    /// Fails if the statements since its portal was bound have given one of its names to something else.
    async fn check_names_as_bound(&self, statement: &Statement) -> Result<()> {
        let Some(Moment { seen: Seen::Names { whole, statements_run }, .. }) = &self.moment else { return Ok(()) };
        if *statements_run == self.statements_run || *whole == self.whole_names(statement).await? {
            return Ok(());
        }
        Err(Error::new(Code::new(b"55000"), "a name has come to stand for another table since the portal was bound")
            .with_hint("Bind the statement again, or write its names with their schemas."))
    }

    /// Has statements run as of a moment, or else as of now again.
    pub fn look_from(&mut self, moment: Option<Moment>) {
        self.moment = moment;
    }

    /// How long a statement may take, within the user's quota.
    pub fn statement_timeout(&self) -> Option<std::time::Duration> {
        self.state.settings().statement_timeout()
    }

    /// How long a statement waits for a shard or the catalog.
    pub fn unreachable_timeout(&self) -> std::time::Duration {
        self.state.settings().unreachable_timeout()
    }

    pub fn canceller(&self) -> Canceller {
        self.canceller.clone()
    }

    pub fn block_status(&self) -> BlockStatus {
        self.state.block_status()
    }

    /// To be called whenever the client is sent an error: it fails the open transaction, if there is one.
    pub fn fail(&mut self) {
        self.state.fail();
    }

    /// A setting's value, as `SHOW` gives it.
    pub fn setting(&self, name: &str) -> Result<String> {
        self.state.setting(name).map(str::to_owned)
    }

    pub fn settings(&self) -> Arc<Settings> {
        self.state.settings().clone()
    }

    /// What `RESET` goes back to.
    pub fn initial_settings(&self) -> Arc<Settings> {
        self.state.initial.clone()
    }

    /// The settings of the client's own that it has ever set.
    pub fn custom_names(&self) -> BTreeSet<String> {
        self.state.once_set.clone()
    }

    /// What `now()` gives, in microseconds since 1970.
    pub fn began_at(&self) -> i64 {
        self.transaction().began_at
    }

    /// As `SET`, or `SET LOCAL`. Without a value, as `RESET`.
    pub async fn set(&mut self, name: &str, value: Option<&str>, is_local: bool) -> Result<()> {
        if let Some(role) = value.filter(|value| name == "role" && *value != "none") {
            self.role_to_assume(role).boxed().await?;
        }
        self.state.set(name, value, is_local)
    }

    /// Sets what the client asked for when it connected. `RESET` goes back to it.
    pub fn configure(&mut self, name: &str, value: &str) -> Result<()> {
        self.state.configure(name, value)
    }

    /// How its parameters are read, and its results shown.
    pub fn dates(&self) -> exact::Dates {
        self.state.settings().dates()
    }

    /// How long the client may now be silent before its connection is ended.
    pub fn idle_timeout(&self) -> Option<Duration> {
        self.state.settings().idle_in_transaction_timeout().filter(|_| self.block_status() != BlockStatus::Idle)
    }

    /// Checks a statement without running it. `declared` has the types that the client gave to parameters.
    pub async fn describe(&self, statement: &Statement, declared: &[Option<Type>]) -> Result<Description> {
        let pending = |number| Argument::Pending(declared.get(number).copied().flatten());
        let arguments: Vec<_> = (0..statement.placeholders.max(declared.len())).map(pending).collect();
        if let Command::Show(name) = &statement.command {
            return Ok(Description { fields: Some(self.show(name.as_deref())?.fields), ..Description::default() });
        }
        self.examine(statement, &arguments, |resolver, statement| describe(resolver, statement, 0)).await
    }

    /// Which columns of a `SELECT` are keys, and which add up. Nothing is run.
    pub async fn grain(&self, statement: &Statement, arguments: &[Argument]) -> Result<Option<crate::grain::Grain>> {
        self.examine(statement, arguments, |resolver, statement| Box::pin(crate::dispatch::grain(resolver, statement)))
            .await
    }

    async fn examine<T>(
        &self,
        statement: &Statement,
        arguments: &[Argument],
        look: for<'a> fn(Resolver<'a>, &'a Statement) -> futures::future::BoxFuture<'a, Result<T>>,
    ) -> Result<T> {
        let settings = self.statement_settings();
        let in_block = (self.block_status() != BlockStatus::Idle).then(|| self.silent_call());
        let resolver = Resolver {
            cluster: &self.dataflow().cluster,
            lakes: &self.dataflow.node.lakes,
            transaction: &self.transaction(),
            user: &self.current_user,
            authority: &*self.authority,
            arguments,
            dates: settings.dates(),
            key_rule: Default::default(),
            captured_by: None,
            asked_for: &[],
            is_for_client: true,
            described_in: in_block.as_ref(),
            choices: None,
            search_path: &self.search_path(),
            user_schema: self.state.settings().user_schema(&self.current_user.name),
            scenario: settings.scenario(),
        };
        with_columns_of_now(resolver.transaction, || look(resolver, statement)).await
    }

    /// Runs a statement. Dropping the future, or the outcome, frees its work on every node.
    pub async fn execute_for<R: Recipient>(
        &mut self,
        recipient: &R,
        statement: &Statement,
        arguments: &[Argument],
        notices: &Notices,
    ) -> Result<Executed<R::Reply>> {
        self.admit(&statement.command)?;
        if self.moment.is_some() {
            Box::pin(self.check_names_as_bound(statement)).await?;
        }
        if !matches!(statement.command, Command::Insert(_)) && !ends_or_undoes(&statement.command) {
            self.write_gathered().await?;
        }
        self.statements_run += 1;
        let silence: Notices = Arc::new(drop);
        let notices = if self.state.settings().wants_notices() { notices } else { &silence };
        let is_for_block = matches!(
            statement.command,
            Command::Set { local: true, .. } | Command::SetTransaction { for_session: false, .. }
        );
        if is_for_block && self.block_status() == BlockStatus::Idle {
            notices("this has no effect outside a transaction block".into());
        }
        let tag = match &statement.command {
            Command::Transaction(Control::Chain { commit }) => self.chain(*commit, notices).await?,
            Command::Transaction(control) => self.control(control, notices).await?,
            Command::Set { name, value, local } => self.set(name, value.as_deref(), *local).await.map(|()| "SET")?,
            Command::SetTransaction { modes, for_session } => {
                self.state.set_modes(modes, *for_session).map(|()| "SET")?
            }
            Command::Reset(Some(name)) => self.state.set(name, None, false).map(|()| "RESET")?,
            Command::Reset(None) => {
                self.state.reset_all();
                "RESET"
            }
            Command::Discard { all: true, .. }
                if self.block_status() != BlockStatus::Idle && !self.state.is_implicit() =>
            {
                return Err(Error::new(Code::IN_TRANSACTION, "DISCARD ALL cannot run inside a transaction block"));
            }
            Command::Discard { all, temporary } => {
                if *temporary {
                    self.discard_temporary().await?;
                }
                if *all {
                    self.state.discard_all();
                }
                if *all { "DISCARD ALL" } else { "DISCARD" }
            }
            // Pools send it, and there is nothing to listen to.
            Command::Needless(tag @ "UNLISTEN") => tag,
            // `GRANT CONNECT`, which everybody may.
            Command::Needless(tag @ "GRANT") => tag,
            Command::Cursor(_) => return Err(Error::unsupported("a cursor outside PostgreSQL's protocol")),
            Command::Needless(tag) => {
                notices(format!(
                    "{tag} has nothing to do here: every file has its statistics, and old ones go by themselves"
                ));
                tag
            }
            Command::Deallocate(Some(_)) => "DEALLOCATE",
            Command::Deallocate(None) => "DEALLOCATE ALL",
            Command::Show(name) => return self.show(name.as_deref()).map(Outcome::Rows).map(Executed::Open),
            command => {
                let is_export = matches!(command, Command::CopyTo(copy) if copy.path.is_some());
                let _writer = (is_export || Writes::of(command) != Writes::Nothing)
                    .then(|| self.dataflow.cluster.intend_to_write());
                self.assume_role().await?;
                if Writes::of(command) == Writes::Alone {
                    self.commit_early().await?;
                }
                let mut call = self.call(self.statement_settings(), arguments, notices);
                // To refuse any other would waste what has been written.
                if Writes::of(command) == Writes::Nothing && !self.state.has_changes() {
                    let ticket =
                        cluster::Ticket::new(&self.current_user.name, &statement.text, call.settings.queue_timeout());
                    call.dataflow.cluster = call.dataflow.cluster.with_ticket(ticket);
                }
                // Whatever was committed just now, on this statement's account, was the work of earlier ones.
                call.interrupt.return_from_commit();
                let outcome = call.interrupt.guard(self.run_in_transaction(call.clone(), statement, recipient)).await;
                self.has_committed |= matches!(outcome, Ok(Executed::Committed(_))) || (is_export && outcome.is_ok());
                return outcome;
            }
        };
        // For the names of a statement that is described next. One that runs gets the error.
        _ = self.assume_role().await;
        Ok(Executed::Open(Outcome::Done(tag.into())))
    }

    /// Gives the command tag, as does the next.
    async fn control(&mut self, control: &Control, notices: &Notices) -> Result<&'static str> {
        if *control == Control::Commit && self.state.has_changes() {
            return self.commit().await.map(|()| "COMMIT");
        }
        let tag = self.state.control(control, notices)?;
        if matches!(control, Control::Savepoint(_)) {
            self.count_kept().inspect_err(|_| self.state.forget_savepoint())?;
        }
        Ok(tag)
    }

    async fn chain(&mut self, commit: bool, notices: &Notices) -> Result<&'static str> {
        if self.block_status() == BlockStatus::Idle || self.state.is_implicit() {
            return Err(Error::new(Code::new(b"25P01"), "AND CHAIN can only be used in transaction blocks"));
        }
        let ended = self.state.settings().clone();
        let tag = self.control(&if commit { Control::Commit } else { Control::Rollback }, notices).await?;
        self.state.chain(&ended);
        Ok(tag)
    }

    /// Runs a statement, and commits it unless it is part of a block. By itself it is tried again after a conflict: the
    /// client has seen nothing yet, so it can as well have come a moment later.
    async fn run_in_transaction<R: Recipient>(
        &self,
        mut call: Call,
        statement: &Statement,
        recipient: &R,
    ) -> Result<Executed<R::Reply>> {
        let sees_waiting_rows = !call.is_autocommit && !self.looks_from_earlier();
        let loader = self.loader().gathering_in(sees_waiting_rows.then(|| self.state.gathered.clone()));
        let mut precedence: Option<Precedence> = None;
        let mut attempts = 1;
        loop {
            let began = Instant::now();
            let outcome = match &precedence {
                None => self.attempt(&call, &loader, statement, recipient).await,
                Some(held) => {
                    held.during(self.attempt(&call, held.loader(), statement, recipient).boxed()).boxed().await
                }
            };
            let conflict = outcome.as_ref().err().filter(|error| error.code == CONFLICT && call.is_autocommit);
            if conflict.is_none_or(|conflict| attempts >= attempts_max(&statement.command, conflict)) {
                return outcome;
            }
            // An analyst could make a statement as slow as they like, and keep defeating it.
            if attempts >= ATTEMPTS_BEFORE_PRECEDENCE && call.user.role == Role::Administrator {
                let precedence = precedence.get_or_insert_with(|| Precedence::new(&loader));
                precedence.extend(call.transaction.names_at_stake(), began.elapsed());
            }
            attempts += 1;
            call.interrupt.return_from_commit();
            (call.transaction, call.clearance) = (self.transaction(), Default::default());
        }
    }

    async fn attempt<R: Recipient>(
        &self,
        call: &Call,
        loader: &Loader,
        statement: &Statement,
        recipient: &R,
    ) -> Result<Executed<R::Reply>> {
        reply::rehearse(&statement.command, recipient).await?;
        if !Arc::ptr_eq(&call.user, &self.user) {
            call.clearance.add(Need { role: self.user.reference(), right: Right::ActAs(call.user.reference()) });
        }
        let running = || run(call, loader, statement, call.settings.scenario()).boxed();
        let outcome = with_columns_of_now(&call.transaction, running).await?;
        if Writes::of(&statement.command) != Writes::Nothing {
            call.transaction.needs.add_all(&call.clearance);
        }
        if Writes::of(&statement.command) == Writes::Tables
            && (!call.is_autocommit || call.transaction.has_temporary_changes())
        {
            self.count_kept()?;
        }
        reply::conclude(call, loader, &statement.command, outcome, recipient).await
    }

    async fn discard_temporary(&self) -> Result<()> {
        let call = self.silent_call();
        call.transaction.remove_temporary();
        if call.is_autocommit { load::commit(&call, &self.loader()).boxed().await } else { Ok(()) }
    }

    /// The schemas in which bare names are looked for. Some may not exist.
    pub fn search_path(&self) -> Vec<String> {
        self.statement_settings().search_path(&self.current_user.name)
    }

    /// Those that a statement runs with. The quotas are always today's.
    fn statement_settings(&self) -> Arc<Settings> {
        let Some(moment) = &self.moment else { return self.state.settings().clone() };
        if let Seen::Names { .. } = moment.seen {
            return Arc::new(self.state.settings().with_search_path_of(&moment.settings));
        }
        let mut settings = Settings::clone(&moment.settings);
        settings.quotas = self.state.settings().quotas.clone();
        Arc::new(settings)
    }

    /// Has the next statement be part of a block, which lasts until [`Session::end_implicit_block`] if there is none.
    pub fn begin_implicit_block(&mut self) {
        self.state.begin_implicit();
    }

    /// Whether [`Session::end_implicit_block`] has anything to do.
    pub fn is_in_implicit_block(&self) -> bool {
        self.state.awaits_end_of_message()
    }

    /// Commits the block, unless `BEGIN` opened it.
    pub async fn end_implicit_block(&mut self) -> Result<()> {
        if self.is_in_implicit_block() { self.commit().await } else { Ok(()) }
    }

    /// The same before a statement that commits by itself. What `SET LOCAL` did lasts, since the client has ended nothing.
    pub async fn commit_early(&mut self) -> Result<()> {
        if self.state.is_implicit() {
            let settings = self.state.settings().clone();
            self.commit().await?;
            self.state.go_on_with(settings);
        }
        Ok(())
    }

    /// Whether the statement reads a frozen copy of the transaction.
    fn looks_from_earlier(&self) -> bool {
        matches!(self.moment, Some(Moment { seen: Seen::Everything(_), .. }))
    }

    /// Has the block's transaction see all the rows that were inserted. A query of an earlier moment needs none of them.
    async fn write_gathered(&self) -> Result<()> {
        if !self.state.gathered.is_open() || self.looks_from_earlier() {
            return Ok(());
        }
        let call = self.silent_call();
        call.interrupt.guard(self.state.gathered.finish(&call, &self.loader()).boxed()).await
    }

    /// Ends the block, whether or not its writes can be committed.
    async fn commit(&mut self) -> Result<()> {
        self.write_gathered().await.inspect_err(|_| self.state.roll_back())?;
        if self.state.has_changes() {
            let call = self.silent_call();
            let committed = call.interrupt.guard(load::commit(&call, &self.loader()).boxed()).await;
            committed.inspect_err(|_| self.state.roll_back())?;
            self.has_committed = true;
        }
        self.state.end();
        Ok(())
    }

    /// All schemas, tables, views, named scenarios and committed captures, by name.
    pub async fn listing(&self) -> Result<Vec<Arc<tables::Entry>>> {
        self.transaction().for_listing().await?.entries().await
    }

    /// The same, with the types that clients are told for the columns of views and captures.
    pub async fn listing_with_types(&self) -> Result<Vec<Arc<tables::Entry>>> {
        let (settings, transaction) = (self.statement_settings(), self.transaction().for_listing().await?);
        let resolver = Resolver {
            cluster: &self.dataflow().cluster,
            lakes: &self.dataflow.node.lakes,
            transaction: &transaction,
            user: &self.current_user,
            authority: &*self.authority,
            arguments: &[],
            dates: settings.dates(),
            key_rule: Default::default(),
            captured_by: None,
            asked_for: &[],
            is_for_client: false,
            described_in: None,
            choices: None,
            search_path: &["public".to_owned()],
            user_schema: None,
            scenario: None,
        };
        crate::listed_types::entries(resolver).await
    }

    /// Notes that the client has been shown the [`Session::listing`], on which its block then depends.
    pub async fn note_listing(&self) -> Result<()> {
        self.transaction().note_listing(Aspect::Definition).await
    }

    /// The block's transaction, or else a new one.
    fn transaction(&self) -> Arc<Transaction> {
        self.block_timeout.set(self.unreachable_timeout());
        let new = |cluster| Transaction::new(cluster, &self.current_user.name, self.temporary.clone());
        let of_block = || new(self.dataflow.cluster.with_shared_timeout(self.block_timeout.clone())).for_block();
        let frozen = match &self.moment {
            Some(Moment { seen: Seen::Everything(transaction), .. }) => Some(transaction),
            _ => None,
        };
        let transaction = frozen
            .or_else(|| self.state.transaction(of_block))
            .cloned()
            .unwrap_or_else(|| Arc::new(new(self.dataflow().cluster)));
        transaction.note_names_in(&self.named);
        transaction
    }

    fn call(&self, settings: Arc<Settings>, arguments: &[Argument], notices: &Notices) -> Call {
        tables::heed_time_zones(&self.dataflow.cluster);
        Call {
            dates: settings.dates(),
            editions: Arc::default(),
            zones_of_values: self.zones_of_arguments.clone(),
            captures_around: Arc::default(),
            kept: Arc::default(),
            has_captured_types: false,
            changes_around: Arc::default(),
            taken_in: None,
            only_checks: None,
            dataflow: self.dataflow(),
            transaction: self.transaction(),
            is_autocommit: self.block_status() == BlockStatus::Idle,
            is_held: self.is_opening_held_cursor,
            user: self.current_user.clone(),
            authority: self.authority.clone(),
            clearance: Default::default(),
            interrupt: Interrupt::new(&self.canceller, settings.statement_timeout()),
            settings,
            arguments: arguments.into(),
            point: Arc::default(),
            notices: notices.clone(),
            reruns: self.reruns.clone(),
        }
    }

    /// One for work that has no arguments, and gives no notices.
    pub(crate) fn silent_call(&self) -> Call {
        self.call(self.state.settings().clone(), &[], &(Arc::new(drop) as Notices))
    }

    fn loader(&self) -> Loader {
        Loader::new(self.dataflow(), self.loads.clone())
    }

    /// The dataflow, with this session's timeout for nodes that are out of reach, and its bound on gathering.
    fn dataflow(&self) -> Dataflow {
        Session::dataflow_under(self.state.settings(), &self.dataflow)
    }

    pub(crate) fn dataflow_under(settings: &Settings, shared: &Dataflow) -> Dataflow {
        let cluster = shared.cluster.with_timeout(settings.unreachable_timeout());
        Dataflow {
            cluster,
            node: shared.node.clone(),
            gather_limit_rows: settings.gather_limit_rows(),
            thresholds: settings.thresholds(),
            is_awaited: false,
            fills_cache: false,
            is_part_of_attempt: false,
        }
    }

    /// Whether the transaction allows the command now. The server asks too, for those that it runs itself.
    pub fn admit(&self, command: &Command) -> Result<()> {
        if ends_or_undoes(command) {
            return Ok(());
        }
        self.check_not_failed()?;
        // Whether a table is temporary is known only once its name is resolved.
        if self.state.settings().is_read_only() && target_of_rows(command).is_none() {
            check_read_only(command)?;
        }
        // They see only what is committed, and if they failed, the message's earlier writes could not be undone.
        if matches!(command, Command::Backup { .. } | Command::Restore { .. })
            && self.state.is_implicit()
            && (self.state.has_changes() || self.state.gathered.is_open())
        {
            let message = "BACKUP and RESTORE cannot follow uncommitted writes in their message";
            return Err(
                Error::new(Code::IN_TRANSACTION, message).with_hint("Put COMMIT before it, or send it by itself.")
            );
        }
        let is_in_block = self.block_status() == BlockStatus::Open && !self.state.is_implicit();
        if is_in_block && Writes::of(command) == Writes::Alone {
            let message = match command {
                Command::Backup { .. } | Command::Restore { .. } => {
                    "BACKUP and RESTORE cannot run inside a transaction block"
                }
                _ => "captures, scenarios and users cannot be changed inside a transaction block",
            };
            return Err(Error::new(Code::IN_TRANSACTION, message)
                .with_hint("Such a change is atomic and commits by itself. Turn on autocommit in your driver."));
        }
        Ok(())
    }

    /// Fails if an error has failed the block.
    pub fn check_not_failed(&self) -> Result<()> {
        let message = "current transaction is aborted, commands ignored until end of transaction block";
        if self.block_status() == BlockStatus::Failed { Err(Error::new(Code::new(b"25P02"), message)) } else { Ok(()) }
    }

    fn show(&self, name: Option<&str>) -> Result<Rows> {
        let settings = self.state.settings();
        let field = |name: &str| Field::new(name, Type::Text);
        let text = |text: &str| Value::Text(text.into());
        let rows = match name {
            Some(name @ "cpu_seconds") => Rows::of_values(vec![field(name)], &[vec![text(&cpu_seconds()?)]]),
            Some(name @ "heap_mib") => Rows::of_values(vec![field(name)], &[vec![text(&heap_mib()?)]]),
            Some(name) => Rows::of_values(vec![field(name)], &[vec![text(self.state.setting(name)?)]]),
            None => {
                let rows: Vec<_> = settings.all().map(|(name, value)| vec![text(name), text(value)]).collect();
                Rows::of_values(vec![field("name"), field("setting")], &rows)
            }
        };
        Ok(Rows { tag: Some("SHOW"), ..rows })
    }
}

fn ends_or_undoes(command: &Command) -> bool {
    matches!(
        command,
        Command::Transaction(Control::Commit | Control::Rollback | Control::RollbackTo(_) | Control::Chain { .. })
    )
}

/// Tries once more if a column is unknown while something is being written. A scenario does not wait for a write to its
/// capture's tables, which may have given a column the name that another node has shown already.
async fn with_columns_of_now<'a, T>(
    transaction: &Transaction,
    attempt: impl Fn() -> BoxFuture<'a, Result<T>>,
) -> Result<T> {
    match attempt().await {
        Err(error) if error.code == Code::UNKNOWN_COLUMN && transaction.catch_up(true, |_| false).await? => {
            attempt().await
        }
        outcome => outcome,
    }
}

/// The CPU time that this node's process has used, by which a load driver tells what a scenario costs.
fn cpu_seconds() -> Result<String> {
    let used = clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).map_err(|error| Error::internal(error.desc()))?;
    Ok(format!("{:.6}", Duration::from(used).as_secs_f64()))
}

/// The resident memory of this node's process that is no file's, by which a load driver tells what a capture costs.
fn heap_mib() -> Result<String> {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kib = status.split_once("RssAnon:").and_then(|(_, rest)| rest.split_whitespace().next()?.parse::<u64>().ok());
    kib.map(|kib| (kib >> 10).to_string()).ok_or_else(|| Error::unsupported("heap_mib on a system other than Linux"))
}
