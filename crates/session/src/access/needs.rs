//! The privileges that a statement needs.
//!
//! The rule is closed: whatever a statement has looked up needs `SELECT`, unless it is the target of a write or was
//! reached only through a view. And a command that writes is for administrators, unless it is listed here.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::{Code, Error, Result};
use language::{BoundChange, Command, CopyFrom, CopyTo, Insert, Privilege, Statement, Step};
use statement::Call;
use tables::{Entry, Kind};

use super::clearance::{Clearance, IfGone};
use crate::names::Names;
use crate::resolve::Resolved;
use crate::writes::Writes;

/// Checks that the user may run the statement, and notes what it reads.
pub(crate) async fn clear(call: &Call, resolved: &Resolved<'_>, names: &Names) -> Result<Option<Box<Clearance>>> {
    let looked_up = names.scope.stored.keys().chain(names.scope.views.keys()).map(String::as_str);
    call.reads.note(looked_up.filter(|name| !name.contains('(')));
    call.reads.note(names.scenarios.iter().map(|scenario| scenario.table.name.as_str()));
    let views = Views::named_in(call, resolved).await?;
    if call.user.is_administrator {
        return Ok(None);
    }
    Box::pin(check(call, &resolved.statement().command, names, views)).await.map(Some)
}

async fn check(call: &Call, command: &Command, names: &Names, views: Views) -> Result<Box<Clearance>> {
    let mut clearance = Clearance::new(call, &names.scope);
    let target = check_command(call, &mut clearance, command, names).await?;
    let lent = views.check(&mut clearance, command, names).await?;
    for (name, found) in &names.scope.stored {
        let is_lent = lent.contains(name) && !views.beside.contains(name) && !names.indirect.contains(name);
        if !is_lent && !target.contains(&name.as_str()) {
            clearance.require_by_name(Privilege::Select, &found.entry).await?;
        }
    }
    for scenario in &names.scenarios {
        clearance.require(None, Privilege::Usage, scenario)?;
    }
    if !call.is_autocommit {
        // A block's snapshot may be older than a `REVOKE`.
        clearance.renew(IfGone::Lapse).await?;
    }
    Ok(Box::new(clearance))
}

/// Gives the names that the command writes to without reading them.
async fn check_command<'a>(
    call: &Call,
    clearance: &mut Clearance,
    command: &'a Command,
    names: &Names,
) -> Result<Vec<&'a str>> {
    let (privilege, targets) = match command {
        Command::Insert(Insert { table, .. }) | Command::CopyFrom(CopyFrom { table, path: None, .. }) => {
            (Privilege::Insert, vec![table])
        }
        Command::Truncate(tables) => (Privilege::Truncate, tables.iter().collect()),
        Command::Change(step) => return check_change(call, clearance, step, names).await,
        // These are for an owner, or for whoever may create in the schema. Each checks that as it finds its entry.
        Command::CreateTable(_)
        | Command::CreateTableAs(_)
        | Command::CreateView(_)
        | Command::CreateSchema { .. }
        | Command::CreateCapture(_)
        | Command::CreateScenario(_)
        | Command::RefreshCapture(_)
        | Command::AlterCapture(_)
        | Command::AlterTable(_)
        | Command::Annotate(_)
        | Command::Drop(_) => return Ok(vec![]),
        Command::Backup(_) | Command::ShowBackups(_) => return Err(only_administrators()),
        Command::CopyTo(CopyTo { path: Some(_), .. }) => {
            return Err(Error::new(Code::NOT_PERMITTED, "only an administrator can have the server write a file")
                .with_hint("Fetch the rows with COPY … TO STDOUT, or psql's \\copy."));
        }
        _ if Writes::of(command) == Writes::Nothing => return Ok(vec![]),
        Command::CopyFrom(_) => {
            return Err(Error::new(Code::NOT_PERMITTED, "only an administrator can have the server read a file")
                .with_hint("Send the rows with COPY … FROM STDIN, or psql's \\copy."));
        }
        _ => return Err(only_administrators()),
    };
    for target in &targets {
        clearance.require_by_name(privilege, &names.scope.get(Kind::Table, target)?.entry).await?;
    }
    let only_written = targets.into_iter().map(|target| target.text.as_str());
    Ok(only_written.filter(|target| !names.indirect.contains(*target)).collect())
}

fn only_administrators() -> Error {
    Error::new(Code::NOT_PERMITTED, "only an administrator can do this")
}

async fn check_change<'a>(
    call: &Call,
    clearance: &mut Clearance,
    step: &'a Step,
    names: &Names,
) -> Result<Vec<&'a str>> {
    let table = &names.scope.get(Kind::Table, &step.target)?.entry;
    let hint = format!("To see what a change would do, ask: WHAT IF ({}) SELECT * FROM <capture>", step.text);
    clearance.require_by_name(step.privilege(), table).await.map_err(|error| error.with_hint(hint))?;
    let name = &step.target.text;
    let is_blind = match step.is_insert() {
        true => !step.relations().contains(name) && !names.indirect.contains(name),
        false => {
            let bound = call.binder(&names.scope).change(step, &table.table);
            matches!(bound, Ok(BoundChange::Plain(change)) if change.reads.is_empty())
        }
    };
    if !is_blind && !step.is_insert() {
        // No view can lend this.
        clearance.require_by_name(Privilege::Select, table).await?;
    }
    if !step.is_insert() {
        clearance.note_unseen(table);
    }
    Ok(Vec::from_iter(is_blind.then_some(name.as_str())))
}

/// The views that a statement names.
#[derive(Default)]
struct Views {
    trees: Vec<ViewTree>,
    /// All the names that it has itself, outside any view.
    beside: BTreeSet<String>,
}

/// A view, and all that it reads.
struct ViewTree {
    view: Arc<Entry>,
    /// Each with the owner of the view that names it.
    inputs: Vec<(String, Arc<Entry>)>,
}

impl Views {
    async fn named_in(call: &Call, resolved: &Resolved<'_>) -> Result<Views> {
        if !resolved.has_views() {
            return Ok(Views::default());
        }
        let beside = own_names(&resolved.qualified);
        let mut trees = vec![];
        for name in &beside {
            if let Some(found) = call.transaction.find(name).await?.filter(|found| found.entry.kind() == Kind::View) {
                trees.push(ViewTree::of(call, found.entry).await?);
            }
        }
        Ok(Views { trees, beside })
    }

    /// Gives the relations that the views' owners lend to the user.
    async fn check(&self, clearance: &mut Clearance, command: &Command, names: &Names) -> Result<BTreeSet<String>> {
        let mut lent = BTreeSet::new();
        let mut withheld = BTreeSet::new();
        for tree in &self.trees {
            clearance.require_by_name(Privilege::Select, &tree.view).await?;
            for (owner, input) in &tree.inputs {
                let owner = clearance.role(owner).await?;
                clearance.require(Some(owner), Privilege::Select, input)?;
                clearance.note_unseen(input);
            }
            let inputs = tree.inputs.iter().map(|(_, input)| input.table.name.clone());
            if tree.is_varied_by(command, names) { withheld.extend(inputs) } else { lent.extend(inputs) }
        }
        Ok(&lent - &withheld)
    }
}

impl ViewTree {
    async fn of(call: &Call, view: Arc<Entry>) -> Result<ViewTree> {
        let mut inputs = vec![];
        let mut seen = BTreeSet::from([view.table.name.clone()]);
        let mut pending = vec![view.clone()];
        while let Some(reader) = pending.pop() {
            for input in reader.view().into_iter().flat_map(|view| &view.inputs) {
                let Some(found) = call.transaction.find(&input.name).await? else { continue };
                pending.extend(seen.insert(input.name.clone()).then(|| found.entry.clone()));
                inputs.push((reader.owner.clone(), found.entry));
            }
        }
        call.reads.note(seen.iter().map(String::as_str));
        Ok(ViewTree { view, inputs })
    }

    /// Whether the statement can change what the view reads. It could then move any row into the view's sight, so the view
    /// lends it nothing.
    fn is_varied_by(&self, command: &Command, names: &Names) -> bool {
        let is_changed = |input: &Entry| match input.kind() {
            Kind::Capture => !names.what_if.is_empty() || matches!(command, Command::Explore { .. }),
            _ => names.what_if.steps().iter().any(|step| step.table().is_some_and(|it| it.text == input.table.name)),
        };
        matches!(command, Command::CreateCapture(_) | Command::AlterCapture(_))
            || self.inputs.iter().any(|(_, input)| is_changed(input))
    }
}

/// The relations that a statement's own text reads.
fn own_names(statement: &Statement) -> BTreeSet<String> {
    let steps = statement.command.what_if().into_iter().flatten().flat_map(|what_if| what_if.steps());
    statement.relations().into_iter().chain(steps.flat_map(|step| step.relations())).collect()
}
