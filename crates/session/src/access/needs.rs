//! The rights that a statement needs.
//!
//! Each of its [uses](tables::Uses) of a view, a function or a named scenario is judged by itself, and so is each relation that those read.
//! The rest is closed: whatever the statement has looked up needs `SELECT`, unless every mention of it in the text that is bound is
//! one that a view lends, or a write that reads nothing. A scenario gets neither pass, since each of its statements is
//! checked where it is run (`Call::check_reads`). And no command can be added without saying what else it needs.

use std::collections::BTreeMap;

use exact::{Code, Error, Result};
use language::{BoundChange, Command, CopyFrom, CopyTo, Insert, Mention, Name, Privilege, Role, Statement, Step};
use statement::{Call, Extent};
use tables::{Entry, Kind, Need, schema_entry};

use super::Writes;
use super::guard::Guard;
use crate::names::{Names, Resolver};

/// Fails unless the user may run the statement, whose names these are. Only a user whose rights cannot change needs no guard.
pub(crate) async fn clear(call: &Call, statement: &Statement, names: &Names) -> Result<Option<Guard>> {
    let (command, is_administrator) = (&statement.command, call.user.is_administrator());
    if is_administrator || Writes::of(command) != Writes::Nothing {
        call.rest_on_user();
    }
    if is_administrator {
        let can_change = |need: &Need| call.authority.key_of(&need.role.name).is_some();
        return Ok(call.clearance.all().iter().any(can_change).then(|| Guard::new(call, &names.scope, false)));
    }
    let checking = async {
        let mut check = Check { call, names, passes: BTreeMap::new(), has_unseen_rows: false };
        check.command(command).await?;
        check.uses(command).await?;
        check.the_rest(statement).await?;
        call.check_rights_are_current().await?;
        Ok(Some(Guard::new(call, &names.scope, check.has_unseen_rows)))
    };
    Box::pin(checking).await
}

/// Fails unless the user may have the statement bound, though it is not run. The binder computes constants, and quotes them in errors.
pub(crate) async fn check_definitions(resolver: Resolver<'_>, command: &Command, names: &Names) -> Result<()> {
    if !resolver.is_for_client || resolver.user.is_administrator() || names.uses.is_empty() {
        return Ok(());
    }
    let (judge, is_varied) = (resolver.judge(), |entry: &Entry| is_varied(command, names, entry));
    let allowed = Box::pin(judge.judge(&names.uses, Extent::Definitions, &is_varied)).await?;
    let Some(call) = resolver.described_in.filter(|call| !call.is_autocommit) else { return Ok(()) };
    let call = Box::new(call.asking_for(resolver.user.clone()));
    Box::pin(call.rest_on(&allowed)).await?;
    call.check_rights_are_current().await
}

/// Whether the statement can suppose the entry changed. It could move any row of that into a view's sight.
fn is_varied(command: &Command, Names { scope, what_if, .. }: &Names, entry: &Entry) -> bool {
    let mut changed = what_if.steps().iter().filter_map(|step| step.table());
    match entry.kind() {
        _ if matches!(command, Command::CreateCapture(_)) => true,
        Kind::Capture => !what_if.is_empty() || matches!(command, Command::Explore { .. }),
        _ => changed.any(|table| scope.name_now(&table.text) == entry.table.name),
    }
}

struct Check<'a> {
    call: &'a Call,
    names: &'a Names,
    /// For each name, how many of its mentions need no `SELECT` of the user's.
    passes: BTreeMap<String, usize>,
    /// Whether the statement works on rows of such a name that the user may not read.
    has_unseen_rows: bool,
}

impl Check<'_> {
    #[deny(clippy::wildcard_enum_match_arm)]
    async fn command(&mut self, command: &Command) -> Result<()> {
        let refusal = |what: &str| Error::new(Code::NOT_PERMITTED, format!("only an administrator can {what}"));
        match command {
            Command::Backup { .. } | Command::ShowBackups(_) | Command::Restore { .. } => {
                Err(refusal("make, list or restore backups"))
            }
            Command::CreateExternalTable(_) => Err(refusal("create an external table")),
            Command::Purge(_) => Err(refusal("purge a table")),
            Command::CopyTo(CopyTo { path: Some(_), .. }) => {
                Err(refusal("COPY to a file").with_hint("Use COPY … TO STDOUT, or psql's \\copy."))
            }
            Command::CopyFrom(CopyFrom { path: Some(_), .. }) => {
                Err(refusal("COPY from a file").with_hint("Use COPY … FROM STDIN, or psql's \\copy."))
            }
            Command::CopyFrom(CopyFrom { table, .. }) | Command::Insert(Insert { table, .. }) => {
                self.write(Privilege::Insert, table, "…", true).await
            }
            Command::Change(step) => self.change(step).await,
            Command::Truncate { names: tables, .. } => {
                for table in tables {
                    self.write(Privilege::Truncate, table, "…", true).await?;
                }
                Ok(())
            }
            Command::AlterTable(alter) if alter.locations().next().is_some() => Err(refusal("set a table's location")),
            Command::AlterTable(alter) => self.own(&alter.name.text).await,
            Command::AlterCapture(alter) => self.own(&alter.name.text).await,
            Command::RefreshCapture(names) => {
                for name in names {
                    self.own(&name.text).await?;
                }
                Ok(())
            }
            Command::CloneCapture(clone) if clone.or_replace => self.own(&clone.name.text).await,
            Command::RefreshScenario(name) | Command::ScheduleCapture { name, .. } => self.own(&name.text).await,
            Command::CreateView(create) if create.or_replace => self.own(&create.name.text).await,
            Command::CreateFunction(create) if create.or_replace => {
                self.own(&self.call.transaction.identity_meant(&create.signature.identity(&create.name.text)).await?)
                    .await
            }
            Command::CreateScenario(create) if create.or_replace => self.own(&create.name.text).await,
            Command::CreateCapture(create) if create.or_replace && !create.explain => self.own(&create.name.text).await,
            Command::Drop(drop) => {
                for name in &drop.names {
                    let key = match drop.kind {
                        Kind::Schema => schema_entry(&name.text),
                        Kind::Function => self.call.transaction.function_meant(name).await?,
                        Kind::Table | Kind::Capture | Kind::Scenario | Kind::View => name.text.clone(),
                    };
                    self.own(&key).await.map_err(|error| error.at(name.position))?;
                }
                Ok(())
            }
            Command::CreateSchema { .. } => {
                Err(refusal("create a schema").with_hint("One can make it for you: CREATE SCHEMA … AUTHORIZATION …."))
            }
            // Whatever gives a relation a name asks `Call::admit_new`, and the last two check each entry that they change.
            Command::CreateTable(_)
            | Command::CreateTableAs(_)
            | Command::CreateView(_)
            | Command::CreateFunction(_)
            | Command::CreateCapture(_)
            | Command::CloneCapture(_)
            | Command::CreateScenario(_)
            | Command::DropIndex(_)
            | Command::Annotate(_) => Ok(()),
            Command::Select { .. }
            | Command::Explore { .. }
            | Command::WhyNot { .. }
            | Command::ShowPolynomial { .. }
            | Command::DescribeCapture(_)
            | Command::CopyTo(_) => Ok(()),
            Command::User(_)
            | Command::Membership(_)
            | Command::Needless(_)
            | Command::Cursor(_)
            | Command::Transaction(_)
            | Command::Set { .. }
            | Command::SetTransaction { .. }
            | Command::Show(_)
            | Command::Reset(_)
            | Command::Deallocate(_)
            | Command::Discard { .. } => Err(Error::unsupported("this statement")),
        }
    }

    /// That nothing has the name is for the command to report, here and in the next.
    async fn own(&mut self, name: &str) -> Result<()> {
        let Some(found) = self.call.transaction.find_readable(name).await? else { return Ok(()) };
        self.call.require_named(None, &found.entry).await
    }

    async fn write(&mut self, privilege: Privilege, table: &Name, statement: &str, is_blind: bool) -> Result<()> {
        let Some(found) = self.names.scope.stored.get(&table.text) else { return Ok(()) };
        let hint = || format!("To see what a change would do, ask: WHAT IF ({statement}) SELECT * FROM <capture>");
        let allowed = self.call.require_named(Some(privilege), &found.entry).await;
        allowed.map_err(|error| if error.code == Code::NOT_PERMITTED { error.with_hint(hint()) } else { error })?;
        if is_blind {
            *self.passes.entry(table.text.clone()).or_default() += 1;
            return Ok(());
        }
        self.call.require_named(Some(Privilege::Select), &found.entry).await
    }

    async fn change(&mut self, step: &Step) -> Result<()> {
        let scope = &self.names.scope;
        let Some(found) = scope.stored.get(&step.target.text) else { return Ok(()) };
        let may_read = self.call.user.may(Privilege::Select, &found.entry);
        let reads_no_column = || match self.call.binder(scope).change(step, &found.entry.table) {
            Ok(BoundChange::Plain(change)) => change.reads.is_empty(),
            Ok(BoundChange::Joined(change)) => change.reads.is_empty(),
            Err(_) => false,
        };
        let shows_rows = step.is_merge()
            || step.returns_rows()
            || step.conflict_target().is_some_and(|target| !matches!(target, language::ConflictTarget::AnyKey));
        let is_blind = !may_read && !shows_rows && (step.is_insert() || reads_no_column());
        self.has_unseen_rows |= !may_read && !step.is_insert();
        for privilege in step.privileges() {
            self.write(privilege, &step.target, &step.text, is_blind).await?;
        }
        Ok(())
    }

    async fn uses(&mut self, command: &Command) -> Result<()> {
        let (call, names) = (self.call, self.names);
        // A scenario's tables are read by whoever uses it.
        let extent = if matches!(command, Command::CreateScenario(_)) { Extent::Definitions } else { Extent::All };
        let allowed = call.judge().judge(&names.uses, extent, &|entry| is_varied(command, names, entry)).await?;
        for lent in allowed.iter().filter(|it| it.lender.is_some()) {
            *self.passes.entry(lent.used.entry.table.name.clone()).or_default() += 1;
            self.has_unseen_rows = true;
        }
        call.rest_on(&allowed).await
    }

    async fn the_rest(&mut self, statement: &Statement) -> Result<()> {
        // These read nothing, and the text of an `INSERT` may be long.
        let only_writes =
            matches!(statement.command, Command::Insert(_) | Command::CopyFrom(_) | Command::Truncate { .. });
        if !only_writes && !self.passes.is_empty() {
            let mut mentions = Mention::all_in(&statement.text)?;
            mentions.retain(|mention| matches!(mention.role, Role::Read { .. } | Role::Named));
            self.passes.retain(|name, count| mentions.iter().filter(|mention| mention.name == *name).count() == *count);
        }
        for (name, found) in &self.names.scope.stored {
            if !self.passes.contains_key(name) {
                self.call.require_named(Some(Privilege::Select), &found.entry).await?;
            }
        }
        Ok(())
    }
}
