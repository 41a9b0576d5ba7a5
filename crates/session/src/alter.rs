//! `ALTER TABLE`. Only dropping a column and changing its type rewrite the table's files.
//!
//! As in PostgreSQL, the parts of one statement do not go in the order written, but in [`Pass`]es. The table is rewritten
//! once for all of them, and every `USING` reads the row as it was before the statement.

use algebra::Distribution;
use exact::{Code, Column, Dates, Error, Expr, Result};
use language::{AlterTable, Alteration, AsStored, DropNames, Name, Table, TableColumn, Written, WrittenConstraint};
use load::Loader;
use statement::Call;
use tables::{Entry, Kind, unknown};

use crate::names::Resolver;
use crate::outcome::Outcome;
use crate::trial::bind_definition;
use crate::{constraints, definition};

/// In the order in which they are made.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    /// Of columns, constraints, defaults and `NOT NULL`.
    Drop,
    Retype,
    Add,
    /// These see the rows as the others have left them.
    Rest,
}

impl Pass {
    fn of(alteration: &Alteration, table: &Table) -> Pass {
        match alteration {
            Alteration::DropColumn { .. } | Alteration::DropConstraint { .. } => Pass::Drop,
            Alteration::SetDefault { column, default: None } | Alteration::SetNotNull { column, not_null: false }
                if table.position(column).is_ok() =>
            {
                Pass::Drop
            }
            Alteration::SetType { .. } => Pass::Retype,
            Alteration::AddColumn { .. } => Pass::Add,
            _ => Pass::Rest,
        }
    }
}

pub(crate) async fn alter(call: &Call, loader: &Loader, resolver: Resolver<'_>, alter: &AlterTable) -> Result<Outcome> {
    match call.transaction.find(&alter.name.text).await? {
        None if alter.if_exists => call.notice(format!("table \"{}\" does not exist, skipping", alter.name.text)),
        None => return Err(unknown(Kind::Table, &alter.name)),
        Some(found) => {
            // Its rows decide whether a constraint or a type fits.
            call.transaction.note_checked(&alter.name.text);
            let mut entry = Entry::clone(&found.entry);
            // PostgreSQL renames a column only in a statement of its own, so what follows is as one more statement.
            for together in alter.alterations.split_inclusive(|it| matches!(it, Alteration::RenameColumn { .. })) {
                entry = apply_together(call, loader, resolver, entry, together).await?;
            }
            call.transaction.put(entry, vec![]);
        }
    }
    Ok(Outcome::Done(alter.tag().into()))
}

async fn apply_together(
    call: &Call,
    loader: &Loader,
    resolver: Resolver<'_>,
    mut old: Entry,
    alterations: &[Alteration],
) -> Result<Entry> {
    if old.kind() != Kind::View || !matches!(alterations, [Alteration::Rename { .. }]) {
        old.expect(Kind::Table)?;
    }
    if matches!(alterations, [Alteration::Rename { to, may_stay: true }] if to.text == old.table.name) {
        return Ok(old);
    }
    if old.external().is_some()
        || alterations.iter().any(|it| matches!(it, Alteration::RefreshColumns | Alteration::SetLocation(_)))
    {
        return Box::pin(crate::external::alter(call, old, alterations)).await;
    }
    let mut ordered: Vec<_> = alterations.iter().map(|it| (Pass::of(it, &old.table), it)).collect();
    ordered.sort_by_key(|(pass, _)| *pass);
    let (reshaping, rest) = ordered.split_at(ordered.partition_point(|(pass, _)| *pass < Pass::Rest));
    for (_, alteration) in reshaping {
        old = drop_constraints(call, old, alteration).await?;
    }
    let mut shape = Shape::of(&old);
    for (_, alteration) in reshaping {
        shape.apply(call, alteration)?;
    }
    let mut added = std::mem::take(&mut shape.constraints);
    let mut entry = shape.into_entry(call, loader, resolver).await?;
    for (_, alteration) in rest {
        match alteration {
            Alteration::AddConstraint { constraint, if_not_exists: false } => added.push(constraint.clone()),
            // It comes last, and the others name the column as it was.
            Alteration::RenameColumn { .. } => {
                entry = constraints::add_all(call, entry, std::mem::take(&mut added), false).await?;
                entry = apply(call, entry, alteration).await?;
            }
            _ => entry = apply(call, entry, alteration).await?,
        }
    }
    constraints::add_all(call, entry, added, false).await
}

/// Drops those that a part of the first pass takes along. Fails if it would undo one that stays.
async fn drop_constraints(call: &Call, entry: Entry, alteration: &Alteration) -> Result<Entry> {
    match alteration {
        Alteration::DropConstraint { name, if_exists, cascade } => {
            constraints::drop_named(call, entry, name, *if_exists, *cascade).await
        }
        Alteration::DropColumn { column, cascade, .. } => {
            constraints::drop_with_column(call, entry, column, *cascade).await
        }
        Alteration::SetNotNull { column, .. } => {
            constraints::check_is_in_no_primary_key(&entry, column).map(|()| entry)
        }
        _ => Ok(entry),
    }
}

/// The columns that a table is to have, and how each row follows from the old one.
struct Shape<'a> {
    old: &'a Entry,
    table: Table,
    /// For each column, over the old row.
    values: Vec<Expr>,
    /// The old positions of the columns that are dropped.
    dropped: Vec<usize>,
    /// The same of those that get another type, or other values.
    retyped: Vec<usize>,
    /// And of those that take their views along.
    cascading: Vec<usize>,
    /// Those of the new columns.
    constraints: Vec<WrittenConstraint>,
}

impl Shape<'_> {
    fn of(old: &Entry) -> Shape<'_> {
        let values = (0..old.table.columns.len()).map(|position| old.table.column(position).into()).collect();
        let table = old.table.clone();
        Shape { old, table, values, dropped: vec![], retyped: vec![], cascading: vec![], constraints: vec![] }
    }

    fn apply(&mut self, call: &Call, alteration: &Alteration) -> Result<()> {
        match alteration {
            Alteration::SetDefault { column, .. } => {
                column_mut(&mut self.table, column)?.set_default(None, call.dates)?
            }
            Alteration::SetNotNull { column, .. } => column_mut(&mut self.table, column)?.not_null = false,
            Alteration::DropColumn { column, if_exists: true, .. } if !has(&self.table, &column.text) => {
                call.notice(format!("column \"{}\" does not exist, skipping", column.text));
            }
            Alteration::DropColumn { column, cascade, .. } => {
                let position = self.table.position(column)?;
                self.table.columns.remove(position);
                self.values.remove(position);
                self.dropped.push(self.old.table.position(column)?);
                self.cascading.extend(self.dropped.last().filter(|_| *cascade));
            }
            Alteration::SetType { column, to, using } => self.retype(column, to, using.as_ref(), call.dates)?,
            Alteration::AddColumn { column, if_not_exists, .. } if has(&self.table, &column.name) => {
                let error = existing_column(&column.name, &self.table);
                if !if_not_exists {
                    return Err(error);
                }
                call.notice(format!("{}, skipping", error.message));
            }
            Alteration::DropConstraint { .. } => {}
            Alteration::AddColumn { column, constraints, .. } => {
                self.constraints.extend_from_slice(constraints);
                if column.not_null && column.default.is_null() && self.old.relations[0].statistics.rows > 0 {
                    return Err(has_nulls(&column.name, &self.table));
                }
                self.table.add_column(column.clone())?;
                self.values.push(Expr::Literal(column.default.clone(), column.ty));
            }
            _ => unreachable!("it belongs to the last pass"),
        }
        Ok(())
    }

    fn retype(&mut self, column: &Name, to: &TableColumn, using: Option<&Written>, dates: Dates) -> Result<()> {
        let old = &self.old.table;
        let position = self.table.position(column)?;
        let old_position = old.position(column)?;
        let before = &self.table.columns[position];
        let original = &old.columns[old_position];
        if (before.ty, before.max_chars) != (original.ty, original.max_chars) {
            return Err(Error::new(
                Code::UNSUPPORTED,
                format!("cannot alter type of column \"{}\" twice", column.text),
            ));
        }
        let mut new = TableColumn { not_null: before.not_null, ..to.clone() };
        new.inherit_default(before, dates)?;
        self.values[position] = using.unwrap_or(&Written::column(column)).assigned_to(&new, old, dates)?;
        self.table.columns[position] = new;
        self.retyped.push(old_position);
        Ok(())
    }

    /// Rewrites the table if it has to.
    async fn into_entry(self, call: &Call, loader: &Loader, resolver: Resolver<'_>) -> Result<Entry> {
        let Shape { old, table, values, dropped, retyped, cascading, .. } = self;
        if dropped.is_empty() && retyped.is_empty() {
            return Ok(if table == old.table { old.clone() } else { old.altered(table) });
        }
        for position in dropped.iter().chain(&retyped) {
            match cascading.contains(position) {
                true => check_is_no_partition_key(old, *position)?,
                false => check_unused(call, old, *position).await?,
            }
        }
        if table.columns.is_empty() {
            return Err(Error::unsupported("a table without columns"));
        }
        let moved = |old: usize| old - dropped.iter().filter(|dropped| **dropped < old).count();
        let mut partition_by = old.version().and_then(|version| version.partition_by.clone());
        if let Some(key) = &mut partition_by {
            key.replace(&mut |part| match part {
                Expr::Column(old) => Some(Column { id: moved(old.id as usize) as u32, ..*old }.into()),
                _ => None,
            });
        }
        let distribution = match old.relations[0].statistics.distribution {
            Distribution::Replicated => Distribution::Replicated,
            Distribution::Sharded { key, .. } => {
                let key = key.filter(|key| !dropped.contains(key)).map(moved);
                Distribution::Sharded { key: key.filter(|key| !table.columns[*key].ty.is_float()), split: vec![] }
            }
        };
        let new = old.restructured(table, &dropped, distribution, partition_by);
        if !cascading.is_empty() {
            Box::pin(drop_broken_views(call, resolver, &new)).await?;
        }
        let filled = load::refill(call, loader, old, &new, values).await?;
        let retyped = Vec::from_iter(retyped.iter().filter_map(|position| Some(old.column_ids().nth(*position)?.1)));
        Box::pin(constraints::refit(call, old, filled, &retyped)).await
    }
}

/// Drops the views and functions that need a column which the `new` table lacks. The binder tells which, and one that it cannot judge is an error.
async fn drop_broken_views(call: &Call, resolver: Resolver<'_>, new: &Entry) -> Result<()> {
    let (before, after) = (call.transaction.frozen().await?, call.transaction.frozen().await?);
    after.put(new.clone(), vec![]);
    // A lost column is bound without its type. Inside a question only words tell, and those prove nothing.
    let is_proof = |error: &Error| AsStored::is_lost(error) || AsStored::may_come_from_a_type(error);
    let mut broken = vec![];
    for view in call.transaction.views_over(new.id).await? {
        let bound = |transaction| bind_definition(Resolver { transaction, ..resolver }, Entry::clone(&view));
        match bound(&after).await {
            Ok(()) => {}
            // A function's body no longer fits its result. If that function goes, it takes the view along.
            Err(error) if error.code == Code::new(b"42P13") && view.kind() == Kind::View => {}
            Err(error) if is_proof(&error) && bound(&before).await.is_ok() => broken.push(view.clone()),
            // A question keeps no column from being dropped.
            Err(error) if error.code == Code::UNKNOWN_COLUMN => {}
            Err(_) => return Err(may_depend(&view, "a column that is to be dropped")),
        }
    }
    for entry in broken {
        // An earlier one may have taken it along.
        if call.transaction.find(&entry.table.name).await?.is_some() {
            call.notice(format!("drop cascades to {} {}", entry.kind(), entry.table.name));
            let names = vec![Name { text: entry.table.name.clone(), position: 1 }];
            crate::drop::drop(call, &DropNames { kind: entry.kind(), names, if_exists: false, cascade: true }).await?;
        }
    }
    Ok(())
}

fn may_depend(view: &Entry, on: &str) -> Error {
    let (kind, name) = (view.kind(), &view.table.name);
    Error::new(Code::new(b"2BP01"), format!("{kind} {name} may depend on {on}"))
        .with_hint(format!("Drop the {kind}, and create it again afterwards."))
}

/// Fails if a view or the partition key needs the column to stay as it is.
pub(crate) async fn check_unused(call: &Call, entry: &Entry, position: usize) -> Result<()> {
    let (column, id) = entry.column_ids().nth(position).expect("it has the column");
    for view in call.transaction.views_over(entry.id).await? {
        let mut inputs = view.view().into_iter().flat_map(|view| &view.inputs);
        if inputs.any(|input| input.columns.iter().any(|column| column.id == id)) {
            return Err(may_depend(&view, &format!("column \"{column}\"")));
        }
    }
    check_is_no_partition_key(entry, position)
}

fn check_is_no_partition_key(entry: &Entry, position: usize) -> Result<()> {
    let column = &entry.table.columns[position].name;
    let partition_by = entry.version().and_then(|version| version.partition_by.as_ref());
    if partition_by.into_iter().flat_map(Expr::columns).any(|read| read.id as usize == position) {
        return Err(Error::new(Code::new(b"42P16"), format!("column \"{column}\" is part of the partition key")));
    }
    Ok(())
}

/// One alteration of the last pass.
async fn apply(call: &Call, mut entry: Entry, alteration: &Alteration) -> Result<Entry> {
    let mut table = entry.table.clone();
    match alteration {
        Alteration::Rename { to, .. } => return definition::rename(call, entry, to).await,
        Alteration::AddConstraint { constraint, .. } => {
            return constraints::add_if_absent(call, entry, constraint).await;
        }
        Alteration::RenameConstraint { name, to } => return constraints::rename(call, entry, name, to).await,
        Alteration::RenameColumn { to, .. } if has(&table, &to.text) => return Err(existing_column(&to.text, &table)),
        Alteration::RenameColumn { column, to } => {
            column_mut(&mut table, column)?.name.clone_from(&to.text);
            entry = constraints::rename_column(entry, &column.text, &to.text)?;
        }
        Alteration::SetDefault { column, default } => {
            column_mut(&mut table, column)?.set_default(default.as_ref(), call.dates)?
        }
        Alteration::SetNotNull { column, not_null: true } => {
            return constraints::forbid_nulls(call, entry, table.position(column)?).await;
        }
        Alteration::SetNotNull { column, .. } => column_mut(&mut table, column)?.not_null = false,
        Alteration::RefreshColumns | Alteration::SetLocation(_) => unreachable!("it is for external tables"),
        Alteration::AddColumn { .. }
        | Alteration::DropColumn { .. }
        | Alteration::SetType { .. }
        | Alteration::DropConstraint { .. } => {
            unreachable!("it belongs to an earlier pass")
        }
    }
    Ok(entry.altered(table))
}

fn has(table: &Table, column: &str) -> bool {
    table.columns.iter().any(|other| other.name == column)
}

fn column_mut<'a>(table: &'a mut Table, name: &Name) -> Result<&'a mut TableColumn> {
    let position = table.position(name)?;
    Ok(&mut table.columns[position])
}

fn existing_column(name: &str, table: &Table) -> Error {
    Error::new(Code::DUPLICATE_COLUMN, format!("column \"{name}\" of relation \"{}\" already exists", table.name))
}

pub(crate) fn has_nulls(name: &str, table: &Table) -> Error {
    Error::new(Code::NOT_NULL, format!("column \"{name}\" of relation \"{}\" contains null values", table.name))
}
