//! Creating, renaming and emptying tables, and creating views and schemas.

use algebra::Distribution;
use exact::{Code, Error, Result};
use language::{CreateTable, CreateView, Field, Layout, Like, Name, Privilege, Table, TableColumn, is_temporary};
use statement::{Call, Scope};
use tables::{Annotations, Body, Calls, Entry, Kind, View, unknown};

use crate::names::Resolver;
use crate::outcome::Outcome;
use crate::{constraints, listed_types};

/// Gives the new table, unless `IF NOT EXISTS` found its name taken.
pub(crate) async fn create_table(call: &Call, create: &CreateTable) -> Result<Option<Entry>> {
    let whole =
        if create.likes.is_empty() { None } else { Some(Box::pin(with_likes_written_out(call, create)).await?) };
    let create = whole.as_ref().unwrap_or(create);
    let table = &create.table;
    let Some(annotations) = claim_name(call, Kind::Table, &table.name, create.if_not_exists).await? else {
        return Ok(None);
    };
    let distribution = distribution(table, create.layout)?;
    let entry = Entry::new_table(call.user.reference(), table.clone(), distribution, create.partition_by.clone());
    let entry = constraints::add_all(call, Entry { annotations, ..entry }, create.constraints.clone(), true).await?;
    call.transaction.put(entry.clone(), vec![]);
    Ok(Some(entry))
}

async fn with_likes_written_out(call: &Call, create: &CreateTable) -> Result<CreateTable> {
    let mut patterns = vec![];
    for Like { table, .. } in &create.likes {
        let pattern = call.transaction.find(&table.text).await?.ok_or_else(|| unknown(Kind::Table, table))?.entry;
        call.require_named(Some(Privilege::Select), &pattern).await?;
        let hint = "Use CREATE TABLE … AS TABLE … WITH NO DATA.";
        pattern.expect(Kind::Table).map_err(|error| error.with_hint(hint).at(table.position))?;
        patterns.push(pattern);
    }
    let mut whole = create.with_columns_of(&Vec::from_iter(patterns.iter().map(|pattern| &pattern.table)))?;
    for (like, pattern) in create.likes.iter().zip(&patterns) {
        whole.constraints.extend(constraints::copied(pattern, like));
    }
    Ok(whole)
}

/// What something new of this name starts with, if it can have the name. That it is taken is an error, or else a notice.
pub(crate) async fn claim_name(
    call: &Call,
    kind: Kind,
    name: &str,
    if_not_exists: bool,
) -> Result<Option<Annotations>> {
    let annotations = Box::pin(call.admit_new(kind, name)).await?;
    let Some(found) = call.transaction.find(name).await? else { return Ok(Some(annotations)) };
    if !if_not_exists {
        return Err(found.entry.already_exists());
    }
    // Or the statements that follow would read an analyst's rows in the place of this table's.
    let owner = &found.entry.owner;
    if matches!(found.entry.kind(), Kind::Capture | Kind::Scenario)
        && !call.authority.is_trusted_by(&call.user, owner).await?
    {
        let hint = format!("It belongs to {owner}, who is no administrator. Drop it, or choose another name.");
        return Err(found.entry.already_exists().with_hint(hint));
    }
    call.notice(format!("{}, skipping", found.entry.already_exists().message));
    Ok(None)
}

/// Frees the entry's name, and gives it with the new one.
pub(crate) async fn rename(call: &Call, entry: Entry, to: &Name) -> Result<Entry> {
    if is_temporary(&entry.table.name) != is_temporary(&to.text) {
        return Err(Error::unsupported("moving a relation into or out of the temporary schema"));
    }
    claim_name(call, entry.kind(), &to.text, false).await?;
    call.transaction.remove(&entry.table.name);
    Ok(entry.renamed(&to.text))
}

pub(crate) fn distribution(table: &Table, layout: Option<Layout>) -> Result<Distribution> {
    let can_be_key = |position: &usize| table.columns.get(*position).is_some_and(|column| !column.ty.is_float());
    let key = match layout {
        Some(Layout::Replicated) => return Ok(Distribution::Replicated),
        Some(Layout::Randomly) => None,
        Some(Layout::By(position)) if can_be_key(&position) => Some(position),
        Some(Layout::By(_)) => return Err(Error::unsupported("distributing by a float column")),
        None => Some(0).filter(can_be_key),
    };
    Ok(Distribution::Sharded { key, split: vec![] })
}

pub(crate) async fn truncate(call: &Call, scope: &Scope, names: &[Name], cascade: bool) -> Result<Outcome> {
    let named = names.iter().map(|name| Ok(scope.get(Kind::Table, name)?.entry.clone())).collect::<Result<_>>()?;
    for table in constraints::truncated_with(call, named, cascade).await? {
        call.transaction.put(table.truncated(), vec![]);
    }
    Ok(Outcome::Done("TRUNCATE TABLE".into()))
}

/// `query` is its query as it is to be kept, `fields` are that one's, and `scope` has what it reads.
pub(crate) async fn create_view(
    call: &Call,
    resolver: Resolver<'_>,
    scope: &Scope,
    fields: &[Field],
    create: &CreateView,
    query: String,
) -> Result<Outcome> {
    let name = &create.name.text;
    let mut table = Table::of_renamed_fields(name, fields, &create.columns)?;
    listed_types::declare(&mut table, fields);
    let mut has_lasting_types = crate::query::reads_only_tables(scope) && scope.views.is_empty();
    let (mut replaced, mut annotations) = (None, None);
    match call.transaction.find(name).await? {
        Some(old) if create.or_replace => {
            call.user.check_may_remove(&old.entry, Kind::View)?;
            let were_lasting = old.entry.view().is_some_and(|view| view.has_lasting_types);
            // A copy, which cannot move the statement's snapshot.
            let (seen, mut listed) = (call.transaction.frozen().await?, old.entry.table.clone());
            let resolver = Resolver { transaction: &seen, scenario: None, ..resolver };
            let fields_now = listed_types::of_view(resolver, &old.entry).await;
            fields_now.iter().for_each(|fields| listed_types::declare(&mut listed, fields));
            check_only_gains(&table, &listed, were_lasting || fields_now.is_some())?;
            // Or the views over it might be left with limits that it no longer has.
            has_lasting_types &= were_lasting;
            replaced = Some(old.entry);
        }
        _ => annotations = claim_name(call, Kind::View, name, false).await?,
    }
    let columns: Vec<_> = create.columns.iter().map(|column| language::quote(&column.text)).collect();
    let query = match columns.is_empty() {
        true => query,
        false => format!("SELECT * FROM ({query}) AS query ({})", columns.join(", ")),
    };
    let callees = crate::trial::settler(resolver)(query).await?;
    let calls = Calls::of(&callees.text(), &*crate::view_columns::describer(resolver)).await?;
    let calls = Calls { makers: call.makers(&callees.text()).await?, ..calls };
    let mut view = View {
        has_lasting_types,
        dates: call.dates,
        is_written: true,
        ..call.transaction.view_of(&callees, calls).await?
    };
    if is_temporary(name) {
        call.transaction.note_types_in(&mut view).await?;
    } else if view.inputs.iter().chain(&view.asked).any(|input| is_temporary(&input.name)) {
        return Err(Error::unsupported("a lasting view over a temporary table").with_hint("Use CREATE TEMPORARY VIEW."));
    }
    let mut entry = Entry::new(call.user.reference(), table, vec![], Body::View(view));
    entry.annotations = annotations.unwrap_or_default();
    if let Some(old) = replaced {
        entry = entry.succeeding(&old);
    }
    call.transaction.put(entry, vec![]);
    Ok(Outcome::Done("CREATE VIEW".into()))
}

/// Fails unless a view keeps its columns' names and types, and their limits too if those `are_known`.
fn check_only_gains(new: &Table, old: &Table, are_known: bool) -> Result<()> {
    let is_kept = |(new, old): (&TableColumn, &TableColumn)| {
        let has_limit = !are_known || (new.ty, new.max_chars) == (old.ty, old.max_chars);
        new.name == old.name && new.ty.oid_and_size() == old.ty.oid_and_size() && has_limit
    };
    if new.columns.len() >= old.columns.len() && new.columns.iter().zip(&old.columns).all(is_kept) {
        return Ok(());
    }
    let message = format!("view \"{}\" can only gain columns, at its end", new.name);
    Err(Error::new(Code::new(b"42P16"), message).with_hint("Drop it, and create it again."))
}

pub(crate) async fn create_schema(
    call: &Call,
    name: &Name,
    if_not_exists: bool,
    owner: Option<&Name>,
) -> Result<Outcome> {
    let owner = match owner {
        Some(owner) => crate::access::role_to_act_as(call, owner).await?,
        None => call.user.reference(),
    };
    if let Some(found) = call.transaction.find(&name.text).await?.filter(|found| found.entry.kind() == Kind::Scenario) {
        return Err(found.entry.already_exists().with_hint("A named scenario shows as a schema."));
    }
    match call.transaction.check_no_schema(&name.text).await {
        Ok(()) => call.transaction.put(Entry::new_schema(owner, &name.text), vec![]),
        Err(error) if if_not_exists && error.code.as_str() == "42P06" => {
            call.notice(format!("{}, skipping", error.message))
        }
        Err(error) => return Err(error),
    }
    Ok(Outcome::Done("CREATE SCHEMA".into()))
}
