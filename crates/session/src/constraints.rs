//! Adding and dropping constraints, and keeping them true to their columns and tables. The crate `constraints` enforces them.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::{Code, Column, Error, Expr, Function, Result, Type};
use itertools::Itertools;
use language::{
    CheckText, DropIndex, KeyKind, Like, Name, Privilege, TEMPORARY_SCHEMA, WrittenConstraint, WrittenRule,
    is_temporary, truncated,
};
use statement::Call;
use tables::{Constraint, Entry, Id, Kind, Rule, unknown};

const DEPENDED_ON: Code = Code::new(b"2BP01");
const BAD_DEFINITION: Code = Code::new(b"42P16");
const BAD_FOREIGN_KEY: Code = Code::new(b"42830");
const DUPLICATE: Code = Code::new(b"42710");
/// Of each table, and of its children.
const CONSTRAINTS_MAX: usize = 1000;

/// Adds those of one statement, in PostgreSQL's order, and holds the table's rows to them.
pub(crate) async fn add_all(
    call: &Call,
    mut entry: Entry,
    mut all: Vec<WrittenConstraint>,
    is_new: bool,
) -> Result<Entry> {
    all.sort_by_key(|written| match written.rule {
        WrittenRule::Check(_) if is_new => 0,
        WrittenRule::Key { kind: KeyKind::Primary, .. } if is_new => 1,
        WrittenRule::Key { .. } => 2,
        _ => 3,
    });
    let mut kept = Vec::<WrittenConstraint>::new();
    for written in all {
        match kept.iter_mut().find(|earlier| is_new && makes_needless(earlier, &written)) {
            Some(earlier) => earlier.name = earlier.name.take().or(written.name),
            None => kept.push(written),
        }
    }
    for written in &kept {
        entry = Box::pin(add(call, entry, written)).await?;
    }
    Ok(entry)
}

/// Those that `LIKE` takes from a table. As in PostgreSQL, a `CHECK` keeps its name, and no foreign key is copied.
pub(crate) fn copied(pattern: &Entry, like: &Like) -> Vec<WrittenConstraint> {
    let name_of = |id: &Id| pattern.column_ids().find(|it| it.1 == *id).expect("it has the column").0.to_owned();
    let copy = |own: &Constraint| {
        let (name, rule) = match &own.rule {
            Rule::Check { text, dates, .. } if like.has_checks => {
                (Some(own.name.clone()), WrittenRule::Check(CheckText::stored(text, *dates)))
            }
            &Rule::Key { kind, are_nulls_distinct } if like.has_keys => {
                let columns = own.columns.iter().map(|id| Name { text: name_of(id), ..like.table }).collect();
                (None, WrittenRule::Key { kind, columns, are_nulls_distinct })
            }
            _ => return None,
        };
        Some(WrittenConstraint { name, rule, is_enforced: own.is_enforced })
    };
    own(pattern).iter().filter_map(copy).collect()
}

/// A new table gets one key, however often it is declared.
fn makes_needless(earlier: &WrittenConstraint, later: &WrittenConstraint) -> bool {
    let key = |written: &WrittenConstraint| match &written.rule {
        WrittenRule::Key { columns, are_nulls_distinct, .. } => {
            Some((columns.iter().map(|it| it.text.clone()).collect_vec(), *are_nulls_distinct, written.is_enforced))
        }
        _ => None,
    };
    matches!(later.rule, WrittenRule::Key { kind: KeyKind::Unique, .. }) && key(earlier) == key(later)
}

async fn add(call: &Call, mut entry: Entry, written: &WrittenConstraint) -> Result<Entry> {
    let (is_enforced, own_name) = (written.is_enforced, bare_name(&entry).to_owned());
    let (columns, rule) = match &written.rule {
        WrittenRule::Check(check) => bound_check(call, &entry, check, is_enforced)?,
        WrittenRule::Key { kind, columns, are_nulls_distinct } => {
            if *kind == KeyKind::Primary && primary_key(&entry).is_some() {
                let message = format!("multiple primary keys for table \"{own_name}\" are not allowed");
                return Err(Error::new(BAD_DEFINITION, message));
            }
            entry.table.positions(columns)?;
            (ids_of(&entry, columns)?, Rule::Key { kind: *kind, are_nulls_distinct: *are_nulls_distinct })
        }
        WrittenRule::References { columns, parent, key, options } => {
            let parent = parent_named(call, &entry, parent).await?;
            let (columns, key) = (ids_of(&entry, columns)?, key_of(&parent, key, is_enforced)?);
            if columns.len() != key.len() {
                let message = "number of referencing and referenced columns for foreign key disagree";
                return Err(Error::new(BAD_FOREIGN_KEY, message));
            }
            (columns, Rule::References { parent: parent.link(), key, options: *options })
        }
    };
    let mut constraint = Constraint { name: String::new(), columns, rule, is_enforced };
    constraint.name = name_for(call, &entry, &constraint, written.name.as_deref()).await?;
    check_room(&entry, own(&entry).len())?;
    validate(call, &entry, &constraint, &entry).await?;
    if constraint.key_kind() == Some(KeyKind::Primary) {
        for position in entry.constrained().positions(&constraint.columns) {
            entry = forbid_nulls(call, entry, position).await?;
        }
    }
    if let Some(link) = constraint.parent().filter(|link| link.id != entry.id) {
        let parent = call.transaction.linked(link).await?.expect("it has been found").entry;
        let children = parent.constraints().map_or(&[][..], |it| &it.children);
        check_room(&parent, children.len())?;
        // Always a new version, which conflicts with any other write to it.
        let parent = parent.altered(parent.table.clone()).with_constraints(|constraints| {
            constraints.children.retain(|child| child.id != entry.id);
            constraints.children.push(entry.link());
        });
        call.transaction.put(parent, vec![]);
    }
    Ok(entry.with_constraints(|constraints| constraints.own.push(constraint)))
}

/// `SET NOT NULL`
pub(crate) async fn forbid_nulls(call: &Call, entry: Entry, position: usize) -> Result<Entry> {
    let mut table = entry.table.clone();
    let is_null = Expr::call(Function::IsNull, vec![table.column(position).into()])?;
    if entry.relations[0].statistics.rows > 0 && load::has_row(call, &entry, &is_null).await? {
        return Err(crate::alter::has_nulls(&table.columns[position].name, &table));
    }
    table.columns[position].not_null = true;
    Ok(entry.altered(table))
}

fn check_room(table: &Entry, count: usize) -> Result<()> {
    let message = || format!("\"{}\" has {count} constraints or children, and can have no more", table.table.name);
    if count < CONSTRAINTS_MAX { Ok(()) } else { Err(Error::new(Code::LIMIT_EXCEEDED, message())) }
}

fn bound_check(call: &Call, entry: &Entry, check: &CheckText, is_enforced: bool) -> Result<(Vec<Id>, Rule)> {
    let dates = check.dates.unwrap_or(call.dates);
    let bound = check.bind(call.binder(&statement::Scope::default()).with_dates(dates), &entry.table, is_enforced);
    let condition = bound.map_err(|error| match error.code {
        Code::UNSUPPORTED if error.hint.is_none() => error.with_hint("A CHECK depends on nothing but its row."),
        _ => error,
    })?;
    let ids = entry.column_ids().map(|(_, id)| id).collect_vec();
    let columns = condition.columns().into_iter().map(|column| ids[column.id as usize]).collect();
    let text = check.with_columns_named(|name| name.to_owned())?;
    Ok((columns, Rule::Check { text, condition: condition.simplify()?, dates }))
}

/// A foreign key keeps rows in its parent from going, and tells which keys that has. So only an owner may add one.
async fn parent_named(call: &Call, child: &Entry, name: &Name) -> Result<Arc<Entry>> {
    if name.text == child.table.name {
        return Ok(Arc::new(child.clone()));
    }
    let parent = call.transaction.find(&name.text).await?.ok_or_else(|| unknown(Kind::Table, name))?.entry;
    parent.expect(Kind::Table).and_then(|()| parent.expect_writable()).map_err(|error| error.at(name.position))?;
    call.require_named(None, &parent).await?;
    if is_temporary(&child.table.name) != is_temporary(&name.text) {
        let kind = if is_temporary(&name.text) { "permanent" } else { "temporary" };
        return Err(Error::new(
            BAD_DEFINITION,
            format!("constraints on {kind} tables may reference only {kind} tables"),
        ));
    }
    Ok(parent)
}

/// The parent's columns that a foreign key refers to.
fn key_of(parent: &Entry, written: &[Name], is_enforced: bool) -> Result<Vec<Id>> {
    let name = bare_name(parent);
    let key = match primary_key(parent) {
        _ if !written.is_empty() => ids_of(parent, written)?,
        Some(primary) => primary.columns.clone(),
        None => {
            let message = format!("there is no primary key for referenced table \"{name}\"");
            return Err(Error::new(Code::UNKNOWN_OBJECT, message));
        }
    };
    if BTreeSet::from_iter(&key).len() < key.len() {
        return Err(Error::new(BAD_FOREIGN_KEY, "foreign key referenced-columns list must not contain duplicates"));
    } else if !own(parent).iter().any(|own| serves(own, &key, is_enforced)) {
        let message = format!("there is no unique constraint matching given keys for referenced table \"{name}\"");
        let hint = own(parent).iter().any(|own| serves(own, &key, false)).then_some("That key is NOT ENFORCED.");
        return Err(Error { hint: hint.map(str::to_owned), ..Error::new(BAD_FOREIGN_KEY, message) });
    }
    Ok(key)
}

/// Whether a foreign key to these columns can rest on the constraint.
fn serves(constraint: &Constraint, key: &[Id], is_enforced: bool) -> bool {
    constraint.key_kind().is_some()
        && (constraint.is_enforced || !is_enforced)
        && constraint.columns.iter().sorted().eq(key.iter().sorted())
}

/// Fails unless a table's types and rows suit the constraint. The table that is `being_altered` is not yet the transaction's.
async fn validate(call: &Call, table: &Entry, constraint: &Constraint, being_altered: &Entry) -> Result<()> {
    if let Rule::References { parent, key, .. } = &constraint.rule {
        let parent = match parent.id == being_altered.id {
            true => Some(being_altered.constrained()),
            false => call.transaction.linked(parent).await?.map(|found| found.entry.constrained()),
        };
        let types = |of: &tables::Constrained, ids| {
            of.positions(ids).into_iter().map(|at| of.table.columns[at].ty).collect_vec()
        };
        let theirs = parent.map(|parent| types(&parent, key)).unwrap_or_default();
        for (own, theirs) in types(&table.constrained(), &constraint.columns).into_iter().zip(theirs) {
            let (code, hint) = if !can_refer(own, theirs) {
                (Code::TYPE_MISMATCH, "Its columns are of incompatible types")
            } else if constraint.is_enforced && (own == Type::Timestamptz) != (theirs == Type::Timestamptz) {
                (Code::UNSUPPORTED, "Whether its columns are equal would depend on each session's time zone")
            } else {
                continue;
            };
            let message = format!("foreign key constraint \"{}\" cannot be implemented", constraint.name);
            return Err(Error::new(code, message).with_hint(format!("{hint}: {} and {}.", own.name(), theirs.name())));
        }
    }
    if constraint.is_enforced {
        ::constraints::check_all_rows(call, table, constraint, being_altered).await
    } else {
        Ok(())
    }
}

fn can_refer(child: Type, parent: Type) -> bool {
    let families = [Type::is_integer, Type::is_moment, Type::is_float];
    families.iter().any(|is_of| is_of(child) && is_of(parent))
        || child.coercion(parent) == Some(exact::Coercion::Implicit)
}

/// The written name if it is free, or else PostgreSQL's. A key's is that of a relation there, and no other in its schema has it.
async fn name_for(call: &Call, entry: &Entry, constraint: &Constraint, written: Option<&str>) -> Result<String> {
    let is_key = constraint.key_kind().is_some();
    let mut tables = call.transaction.for_listing().await?.entries().await?;
    tables.retain(|other| other.id != entry.id && other.kind() != Kind::Schema && schema_of(other) == schema_of(entry));
    let tables = || tables.iter().map(Arc::as_ref).chain([entry]);
    let is_relation = |name: &str| {
        tables()
            .any(|it| bare_name(it) == name || own(it).iter().any(|own| own.key_kind().is_some() && own.name == name))
    };
    if let Some(name) = written {
        let message = format!("constraint \"{name}\" for relation \"{}\" already exists", bare_name(entry));
        return match own(entry).iter().any(|own| own.name == name) {
            _ if is_key && is_relation(name) => {
                Err(Error::new(Code::DUPLICATE_RELATION, format!("relation \"{name}\" already exists")))
            }
            true => Err(Error::new(DUPLICATE, message)),
            false => Ok(name.to_owned()),
        };
    }
    let name_of = |id: &Id| entry.column_ids().find(|it| it.1 == *id).expect("it has the column").0;
    let columns = constraint.columns.iter().map(name_of).join("_");
    let (columns, label) = match constraint.rule {
        Rule::Key { kind: KeyKind::Primary, .. } => ("", "pkey"),
        Rule::Key { kind: KeyKind::Unique, .. } => (&*columns, "key"),
        Rule::Key { kind: KeyKind::Index, .. } => (&*columns, "idx"),
        Rule::Check { .. } => (if constraint.columns.len() == 1 { &*columns } else { "" }, "check"),
        Rule::References { .. } => (&*columns, "fkey"),
    };
    let labels = [label.to_owned()].into_iter().chain((1..).map(|number| format!("{label}{number}")));
    let is_taken = |name: &str| (is_key && is_relation(name)) || tables().flat_map(own).any(|own| own.name == name);
    Ok(labels
        .map(|label| joined_name(bare_name(entry), columns, &label))
        .find(|it| !is_taken(it))
        .expect("there is no end"))
}

/// The longer of the first two parts is cut, until the whole is short enough.
fn joined_name<'a>(mut table: &'a str, mut columns: &'a str, label: &str) -> String {
    loop {
        let name = [table, columns, label].iter().filter(|part| !part.is_empty()).join("_");
        if truncated(&name) == name {
            return name;
        }
        let longer = if table.len() > columns.len() { &mut table } else { &mut columns };
        *longer = &longer[..longer.floor_char_boundary(longer.len() - 1)];
    }
}

/// `CREATE UNIQUE INDEX IF NOT EXISTS`
pub(crate) async fn add_if_absent(call: &Call, entry: Entry, written: &WrittenConstraint) -> Result<Entry> {
    match Box::pin(add(call, entry.clone(), written)).await {
        Err(error) if error.code == Code::DUPLICATE_RELATION => {
            call.notice(format!("{}, skipping", error.message));
            Ok(entry)
        }
        added => added,
    }
}

/// `DROP CONSTRAINT`
pub(crate) async fn drop_named(call: &Call, entry: Entry, name: &str, if_exists: bool, cascade: bool) -> Result<Entry> {
    if !own(&entry).iter().any(|own| own.name == name && own.key_kind() != Some(KeyKind::Index)) {
        let message = format!("constraint \"{name}\" of relation \"{}\" does not exist", bare_name(&entry));
        call_or_fail(call, if_exists, Error::new(Code::UNKNOWN_OBJECT, message))?;
        return Ok(entry);
    }
    let what = format!("constraint {name} on table {}", entry.table.name);
    drop_where(call, entry, &|own| own.name == name, &what, cascade).await
}

fn call_or_fail(call: &Call, skips: bool, error: Error) -> Result<()> {
    skips.then(|| call.notice(format!("{}, skipping", error.message))).ok_or(error)
}

/// Drops those that have a column which is about to go.
pub(crate) async fn drop_with_column(call: &Call, entry: Entry, column: &Name, cascade: bool) -> Result<Entry> {
    let Some((_, id)) = entry.column_ids().find(|(name, _)| *name == column.text) else { return Ok(entry) };
    let what = format!("column {} of table {}", column.text, entry.table.name);
    drop_where(call, entry, &|own| own.columns.contains(&id), &what, cascade).await
}

/// `what` is dropped, and with it the table's constraints that it `takes`.
async fn drop_where(
    call: &Call,
    entry: Entry,
    takes: &(dyn Fn(&Constraint) -> bool + Sync),
    what: &str,
    cascade: bool,
) -> Result<Entry> {
    let Some(before) = entry.constraints().cloned() else { return Ok(entry) };
    let left = before.own.iter().filter(|own| !takes(own)).collect_vec();
    let is_stranded = |constraint: &Constraint| match &constraint.rule {
        Rule::References { parent, key, .. } if parent.id == entry.id => {
            !left.iter().any(|own| serves(own, key, constraint.is_enforced))
        }
        _ => false,
    };
    let mut next = entry.with_constraints(|constraints| constraints.own.retain(|own| !takes(own)));
    next = without_foreign_keys(call, &next, is_stranded, what, cascade)?;
    for link in &before.children {
        let Some(child) = call.transaction.linked(link).await?.map(|found| found.entry) else { continue };
        if own(&child).iter().any(is_stranded) {
            let child = without_foreign_keys(call, &child, is_stranded, what, cascade)?;
            if !has_key_to(&child, entry.id) {
                next = next.with_constraints(|constraints| constraints.children.retain(|it| it.id != child.id));
            }
            call.transaction.put(child, vec![]);
        }
    }
    for link in before.own.iter().filter_map(Constraint::parent) {
        if link.id != entry.id
            && !has_key_to(&next, link.id)
            && let Some(parent) = call.transaction.linked(link).await?
        {
            let parent =
                parent.entry.with_constraints(|constraints| constraints.children.retain(|it| it.id != entry.id));
            call.transaction.put(parent, vec![]);
        }
    }
    Ok(next)
}

/// The table without those that depend on `what` is dropped.
fn without_foreign_keys(
    call: &Call,
    table: &Entry,
    depends: impl Fn(&Constraint) -> bool,
    what: &str,
    cascade: bool,
) -> Result<Entry> {
    for Constraint { name, .. } in own(table).iter().filter(|own| depends(own)) {
        let dependent = format!("constraint {name} on table {}", table.table.name);
        if !cascade {
            let message = format!("cannot drop {what} because other objects depend on it");
            return Err(Error::new(DEPENDED_ON, message).with_hint(format!("Add CASCADE to drop {dependent} too.")));
        }
        call.notice(format!("drop cascades to {dependent}"));
    }
    Ok(table.with_constraints(|constraints| constraints.own.retain(|own| !depends(own))))
}

/// Cuts the links to tables that the statement has dropped. The id of one that could not be read is unknown.
pub(crate) async fn forget_tables(call: &Call, dropped: &[(String, Option<Id>)], cascade: bool) -> Result<()> {
    for table in call.transaction.entries().await?.into_iter().filter(|entry| entry.constraints().is_some()) {
        let mut next = None;
        for (name, id) in dropped {
            let is_it = |link: &tables::Link| id.map_or(link.likely_name == *name, |id| link.id == id);
            let depends = |constraint: &Constraint| constraint.parent().is_some_and(is_it);
            let table = next.as_ref().unwrap_or(&*table);
            if own(table).iter().any(depends) || table.constraints().is_some_and(|it| it.children.iter().any(is_it)) {
                let table = without_foreign_keys(call, table, depends, &format!("table {name}"), cascade)?;
                next = Some(table.with_constraints(|constraints| constraints.children.retain(|link| !is_it(link))));
            }
        }
        next.into_iter().for_each(|next| call.transaction.put(next, vec![]));
    }
    Ok(())
}

/// Only a unique index is kept, so any other name may be that of one which was accepted.
pub(crate) async fn drop_index(call: &Call, search_path: &[String], drop: &DropIndex) -> Result<()> {
    for (schema, name) in &drop.names {
        let path = [TEMPORARY_SCHEMA].into_iter().chain(search_path.iter().map(String::as_str)).collect_vec();
        let path = schema.as_deref().map_or(path, |schema| vec![schema]);
        let is_it = |own: &Constraint| own.name == *name && own.key_kind().is_some();
        let tables = call.transaction.entries().await?;
        let has_it = |schema: &&str| tables.iter().find(|it| schema_of(it) == *schema && own(it).iter().any(is_it));
        let Some(table) = path.iter().find_map(has_it) else {
            call.notice("DROP INDEX has nothing to do here: only a unique index is kept");
            continue;
        };
        call.require_named(None, table).await?;
        if own(table).iter().any(|own| is_it(own) && own.key_kind() != Some(KeyKind::Index)) {
            let constraint = format!("constraint {name} on table {}", table.table.name);
            let message = format!("cannot drop index {name} because {constraint} requires it");
            return Err(Error::new(DEPENDED_ON, message).with_hint(format!("You can drop {constraint} instead.")));
        }
        let next = drop_where(call, Entry::clone(table), &is_it, &format!("index {name}"), drop.cascade).await?;
        call.transaction.put(next, vec![]);
    }
    Ok(())
}

/// `RENAME CONSTRAINT`
pub(crate) async fn rename(call: &Call, entry: Entry, name: &str, to: &str) -> Result<Entry> {
    let Some(place) = own(&entry).iter().position(|own| own.name == name) else {
        let message = format!("constraint \"{name}\" for table \"{}\" does not exist", bare_name(&entry));
        return Err(Error::new(Code::UNKNOWN_OBJECT, message));
    };
    let to = name_for(call, &entry, &own(&entry)[place], Some(to)).await?;
    Ok(entry.with_constraints(|constraints| constraints.own[place].name = to))
}

/// Has each `CHECK` show a column's new name.
pub(crate) fn rename_column(entry: Entry, name: &str, to: &str) -> Result<Entry> {
    let mut all = own(&entry).to_vec();
    for constraint in &mut all {
        if let Rule::Check { text, dates, .. } = &mut constraint.rule {
            let old = CheckText::stored(text, *dates);
            *text = old.with_columns_named(|own| if own == name { to } else { own }.to_owned())?;
        }
    }
    Ok(entry.with_constraints(|constraints| constraints.own = all))
}

/// For `DROP NOT NULL`.
pub(crate) fn check_is_in_no_primary_key(entry: &Entry, column: &Name) -> Result<()> {
    let is_it =
        |(name, id): (&str, Id)| name == column.text && primary_key(entry).is_some_and(|it| it.columns.contains(&id));
    match entry.column_ids().any(is_it) {
        true => Err(Error::new(BAD_DEFINITION, format!("column \"{}\" is in a primary key", column.text))),
        false => Ok(()),
    }
}

/// For a table whose columns have moved since its `old` version, and of which the `retyped` have other types or values.
pub(crate) async fn refit(call: &Call, old: &Entry, entry: Entry, retyped: &[Id]) -> Result<Entry> {
    let (mut all, before, after) = (own(&entry).to_vec(), old.constrained(), entry.constrained());
    let is_retyped = |columns: &[Id]| columns.iter().any(|id| retyped.contains(id));
    for constraint in &mut all {
        let Rule::Check { text, condition, dates } = &mut constraint.rule else { continue };
        if is_retyped(&constraint.columns) {
            let check = CheckText::stored(text, *dates);
            (constraint.columns, constraint.rule) = bound_check(call, &entry, &check, constraint.is_enforced)?;
        } else {
            let moved = |column: &Column| after.table.column(after.positions(&[before.columns[column.id as usize]])[0]);
            condition.replace(&mut |part| if let Expr::Column(it) = part { Some(moved(it).into()) } else { None });
        }
    }
    let entry = entry.with_constraints(|constraints| constraints.own = all);
    let mut tables = vec![Arc::new(entry.clone())];
    for link in after.constraints.children.iter().filter(|_| !retyped.is_empty()) {
        tables.extend(call.transaction.linked(link).await?.map(|found| found.entry));
    }
    for table in &tables {
        for constraint in own(table) {
            let has_new_key = matches!(&constraint.rule, Rule::References { key, .. } if is_retyped(key));
            if has_new_key || is_retyped(&constraint.columns) {
                validate(call, table, constraint, &entry).await?;
            }
        }
    }
    Ok(entry)
}

/// The tables that a `TRUNCATE` of these empties. It leaves no row without its parent.
pub(crate) async fn truncated_with(call: &Call, mut all: Vec<Arc<Entry>>, cascade: bool) -> Result<Vec<Arc<Entry>>> {
    let (mut ids, mut next) = (BTreeSet::from_iter(all.iter().map(|table| table.id)), 0);
    while let Some(parent) = all.get(next).cloned() {
        for link in parent.constraints().into_iter().flat_map(|it| &it.children) {
            let Some(child) = call.transaction.linked(link).await?.map(|found| found.entry) else { continue };
            if !child.constraints().is_some_and(|it| it.refer_to(parent.id)) || !ids.insert(child.id) {
                continue;
            }
            let name = &child.table.name;
            if !cascade {
                return Err(Error::new(
                    Code::UNSUPPORTED,
                    "cannot truncate a table referenced in a foreign key constraint",
                )
                .with_hint(format!("Truncate table \"{name}\" at the same time, or use TRUNCATE ... CASCADE.")));
            }
            call.require(&call.user, Some(Privilege::Truncate), &child).await?;
            call.notice(format!("truncate cascades to table \"{name}\""));
            all.push(child);
        }
        next += 1;
    }
    Ok(all)
}

fn own(entry: &Entry) -> &[Constraint] {
    entry.constraints().map_or(&[], |constraints| &constraints.own)
}

fn primary_key(entry: &Entry) -> Option<&Constraint> {
    own(entry).iter().find(|own| own.key_kind() == Some(KeyKind::Primary))
}

fn has_key_to(child: &Entry, parent: Id) -> bool {
    own(child).iter().filter_map(Constraint::parent).any(|link| link.id == parent)
}

fn ids_of(entry: &Entry, names: &[Name]) -> Result<Vec<Id>> {
    let ids = entry.column_ids().map(|(_, id)| id).collect_vec();
    names.iter().map(|name| Ok(ids[entry.table.position(name)?])).collect()
}

fn bare_name(entry: &Entry) -> &str {
    entry.table.name.rsplit('.').next().unwrap_or_default()
}

fn schema_of(entry: &Entry) -> &str {
    entry.table.name.rsplit_once('.').map_or("public", |(schema, _)| schema)
}
