//! The rights that a statement needs.
//!
//! The rule is closed: whatever a statement has looked up needs `SELECT`, unless it is only written to, or a view lends it.
//! Those two passes are for the write and for the view's own text. A scenario gets neither, since each of its statements is
//! checked where it is run (`Call::check_reads`). And no command can be added without saying what else it needs.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::{Code, Error, Result};
use language::{Answer, BoundChange, Command, CopyFrom, CopyTo, Insert, Name, Privilege, Statement, Step};
use statement::Call;
use tables::{Entry, Kind, Need, schema_entry};

use super::Writes;
use super::guard::Guard;
use crate::names::Names;

/// Fails unless the user may run the command, whose names these are. Only a user whose rights cannot change needs no guard.
pub(crate) async fn clear(call: &Call, command: &Command, names: &Names) -> Result<Option<Guard>> {
    let is_administrator = call.user.is_administrator();
    if is_administrator || Writes::of(command) != Writes::Nothing {
        call.rest_on_user();
    }
    if is_administrator {
        let can_change = |need: &Need| call.authority.key_of(&need.role.name).is_some();
        return Ok(call.clearance.all().iter().any(can_change).then(|| Guard::new(call, &names.scope, false)));
    }
    let checking = async {
        let mut check = Check { call, names, exempt: BTreeSet::new(), has_unseen_rows: false };
        check.command(command).await?;
        check.texts(command).await?;
        check.the_rest().await?;
        call.check_rights_are_current().await?;
        Ok(Some(Guard::new(call, &names.scope, check.has_unseen_rows)))
    };
    Box::pin(checking).await
}

struct Check<'a> {
    call: &'a Call,
    names: &'a Names,
    /// The names that need no `SELECT` of the user's.
    exempt: BTreeSet<String>,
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
                self.own(&create.signature.identity(&create.name.text)).await
            }
            Command::CreateScenario(create) if create.or_replace => self.own(&create.name.text).await,
            Command::CreateCapture(create) if create.or_replace && !create.explain => self.own(&create.name.text).await,
            Command::Drop(drop) => {
                for Name { text, position } in &drop.names {
                    let name = if drop.kind == Kind::Schema { &schema_entry(text) } else { text };
                    self.own(name).await.map_err(|error| error.at(*position))?;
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
            self.exempt.insert(table.text.clone());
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
        let is_blind =
            !may_read && !shows_rows && !self.names.reads_its_target && (step.is_insert() || reads_no_column());
        self.has_unseen_rows |= !may_read && !step.is_insert();
        for privilege in step.privileges() {
            self.write(privilege, &step.target, &step.text, is_blind).await?;
        }
        Ok(())
    }

    /// The views and named scenarios that have been written out.
    async fn texts(&mut self, command: &Command) -> Result<()> {
        for text in &self.names.written_out {
            let privilege = match text.kind() {
                Kind::Scenario => Privilege::Usage,
                Kind::Function => Privilege::Execute,
                _ => Privilege::Select,
            };
            self.call.require_named(Some(privilege), text).await?;
        }
        let Some(own) = &self.names.before_views else { return Ok(()) };
        let mut views = vec![];
        for name in &own.to_write_out {
            let Some(view) = self.call.transaction.find(name).await? else { continue };
            self.call.require_named(Some(Privilege::Select), &view.entry).await?;
            views.push(view.entry);
        }
        let mut varied = self.varied(command);
        let lent = Box::pin(self.lent_by(views, &mut varied)).await?;
        let unlent = own.stored.keys().cloned().chain(varied).collect();
        self.exempt.extend(&lent - &unlent);
        Ok(())
    }

    /// What these views read with their owners' rights, at any depth.
    ///
    /// A view that reads anything `varied` is varied too, and lends nothing: any input may decide which rows of another it
    /// shows. So is one that asks a question, since that takes its scenario or its names from the asker.
    async fn lent_by(&mut self, mut views: Vec<Arc<Entry>>, varied: &mut BTreeSet<String>) -> Result<BTreeSet<String>> {
        let call = self.call;
        let (mut reads, mut seen) = (vec![], BTreeSet::new());
        while let Some(reader) = views.pop() {
            let Some(view) = reader.view().filter(|_| seen.insert(reader.id)) else { continue };
            varied.extend(view.asked.iter().map(|binding| binding.name.clone()));
            if !view.asked.is_empty() || Statement::parse(&view.query)?.relations().iter().any(|it| Answer::is_call(it))
            {
                varied.insert(reader.table.name.clone());
            }
            for binding in &view.inputs {
                let Some(input) = call.transaction.find_by_id(binding.id, &binding.name).await? else { continue };
                if input.entry.kind() != Kind::Function {
                    reads.push((reader.clone(), input.entry.clone()));
                    views.push(input.entry);
                }
            }
        }
        while reads
            .iter()
            .any(|(reader, input)| varied.contains(&input.table.name) && varied.insert(reader.table.name.clone()))
        {
        }

        let mut lent = BTreeSet::new();
        for (reader, input) in reads {
            let Err(denied) = call.require_named(Some(Privilege::Select), &input).await else {
                continue;
            };
            if varied.contains(&reader.table.name) {
                let view = &reader.table.name;
                return Err(denied.with_hint(format!(
                    "View {view} lends no rights here, since it asks a question or the scenario can change what it reads."
                )));
            }
            // A temporary view stays its session's, even once that has lost the role which it was made under.
            let owner = call.authority.now(&reader.owner).await?;
            let owner = owner.filter(|_| !language::is_temporary(&reader.table.name)).ok_or(denied)?;
            call.require(&owner, Some(Privilege::Select), &input).await?;
            self.has_unseen_rows = true;
            lent.insert(input.table.name.clone());
        }
        Ok(lent)
    }

    /// What the statement can suppose changed. It could move any row of that into a view's sight.
    fn varied(&self, command: &Command) -> BTreeSet<String> {
        let Names { scope, what_if, .. } = self.names;
        let is_varied = |name: &&String| match scope.is_capture(name) {
            _ if matches!(command, Command::CreateCapture(_)) => true,
            true => !what_if.is_empty() || matches!(command, Command::Explore { .. }),
            false => what_if.steps().iter().filter_map(|step| step.table()).any(|it| scope.name_now(&it.text) == *name),
        };
        scope.stored.keys().filter(is_varied).cloned().collect()
    }

    async fn the_rest(&mut self) -> Result<()> {
        for (name, found) in &self.names.scope.stored {
            if !self.exempt.contains(name) {
                self.call.require_named(Some(Privilege::Select), &found.entry).await?;
            }
        }
        Ok(())
    }
}
