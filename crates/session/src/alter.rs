//! `ALTER TABLE`. Only dropping a column and changing its type rewrite the table's files.

use algebra::Distribution;
use exact::{Code, Column, Error, Expr, Function, Result, Value};
use language::{AlterTable, Alteration, Name, Table, TableColumn, Written};
use load::Loader;
use statement::Call;
use tables::{Entry, Kind, unknown};

use crate::definition;
use crate::outcome::Outcome;

pub(crate) async fn alter(call: &Call, loader: &Loader, alter: &AlterTable) -> Result<Outcome> {
    match call.transaction.find(&alter.name.text).await? {
        None if alter.if_exists => call.notice(format!("table \"{}\" does not exist, skipping", alter.name.text)),
        None => return Err(unknown(Kind::Table, &alter.name)),
        Some(found) => {
            call.user.check_owns(&found.entry, found.entry.kind())?;
            let mut entry = Entry::clone(&found.entry);
            for alteration in &alter.alterations {
                entry = apply(call, loader, entry, alteration).await?;
            }
            let columns = &entry.table.columns;
            entry.annotations.column_comments.retain(|name, _| columns.iter().any(|column| column.name == *name));
            call.transaction.put(entry, vec![]);
        }
    }
    Ok(Outcome::Done("ALTER TABLE".into()))
}

async fn apply(call: &Call, loader: &Loader, entry: Entry, alteration: &Alteration) -> Result<Entry> {
    if entry.kind() != Kind::View || !matches!(alteration, Alteration::Rename(_)) {
        entry.expect(Kind::Table)?;
    }
    if !matches!(alteration, Alteration::Rename(_)) {
        entry.expect_writable()?;
    }
    let mut table = entry.table.clone();
    let has = |name: &str| entry.table.columns.iter().any(|column| column.name == name);
    match alteration {
        Alteration::Rename(to) => return definition::rename(call, entry, to).await,
        Alteration::Unenforced(constraint) => {
            definition::notice_unenforced(call, constraint);
            return Ok(entry);
        }
        Alteration::AddColumn { column, if_not_exists: true } if has(&column.name) => {
            call.notice(format!("{}, skipping", existing_column(&column.name, &table).message));
            return Ok(entry);
        }
        Alteration::DropColumn { column, if_exists: true } if !has(&column.text) => {
            call.notice(format!("column \"{}\" does not exist, skipping", column.text));
            return Ok(entry);
        }
        Alteration::AddColumn { column: TableColumn { name, .. }, .. }
        | Alteration::RenameColumn { to: Name { text: name, .. }, .. }
            if has(name) =>
        {
            return Err(existing_column(name, &table));
        }
        Alteration::AddColumn { column, .. } => {
            if column.not_null && column.default.is_null() && entry.relations[0].statistics.rows > 0 {
                return Err(has_nulls(&column.name, &table));
            }
            table.add_column(column.clone())?;
        }
        Alteration::RenameColumn { column, to } => {
            column_mut(&mut table, column)?.name.clone_from(&to.text);
            let mut renamed = entry.altered(table);
            let comment = renamed.annotations.column_comments.remove(&column.text);
            renamed.annotations.column_comments.extend(comment.map(|comment| (to.text.clone(), comment)));
            return Ok(renamed);
        }
        Alteration::SetDefault { column, default } => {
            let column = column_mut(&mut table, column)?;
            column.default = default.as_ref().map_or(Ok(Value::Null), |default| default.default_of(column))?;
        }
        Alteration::SetNotNull { column, not_null } => {
            let is_null = Expr::call(Function::IsNull, vec![table.column(table.position(column)?).into()])?;
            if *not_null && load::has_row(call, &entry, &is_null).await? {
                return Err(has_nulls(&column.text, &table));
            }
            column_mut(&mut table, column)?.not_null = *not_null;
        }
        Alteration::DropColumn { column, .. } => return replace_column(call, loader, &entry, column, None).await,
        Alteration::SetType { column, to, using } => {
            let old = &table.columns[table.position(column)?];
            let mut new = TableColumn { not_null: old.not_null, ..to.clone() };
            if !old.default.is_null() {
                new.default =
                    Written::column(column).assigned_to(&new, &table)?.evaluate_row(&|_| old.default.clone())?;
            }
            let value = using.clone().unwrap_or_else(|| Written::column(column)).assigned_to(&new, &table)?;
            return replace_column(call, loader, &entry, column, Some((new, value))).await;
        }
    }
    Ok(entry.altered(table))
}

/// Rewrites the table without a column, or with another one and its values in its place.
async fn replace_column(
    call: &Call,
    loader: &Loader,
    entry: &Entry,
    column: &Name,
    replacement: Option<(TableColumn, Expr)>,
) -> Result<Entry> {
    let position = entry.table.position(column)?;
    for view in call.transaction.views_over(&entry.table.name).await? {
        let mut inputs = view.view().into_iter().flat_map(|view| &view.inputs);
        if inputs.any(|input| input.name == entry.table.name && position < input.columns.len()) {
            let message = format!("view {} may depend on column \"{}\"", view.table.name, column.text);
            return Err(
                Error::new(Code::new(b"2BP01"), message).with_hint("Drop the view, and create it again afterwards.")
            );
        }
    }
    let mut partition_by = entry.version().and_then(|version| version.partition_by.clone());
    if partition_by.iter().flat_map(Expr::columns).any(|read| read.id as usize == position) {
        return Err(Error::new(
            Code::new(b"42P16"),
            format!("column \"{}\" is part of the partition key", column.text),
        ));
    } else if replacement.is_none() && entry.table.columns.len() == 1 {
        return Err(Error::unsupported("a table without columns"));
    }
    let can_stay_key = replacement.as_ref().is_some_and(|(column, _)| !column.ty.is_float());
    let removed = usize::from(replacement.is_none());
    let moved = |old: usize| if old > position { old - removed } else { old };

    let mut table = entry.table.clone();
    let mut values: Vec<Expr> = (0..table.columns.len()).map(|position| table.column(position).into()).collect();
    let (new_column, new_value) = replacement.unzip();
    table.columns.splice(position..=position, new_column);
    values.splice(position..=position, new_value);
    if let Some(key) = &mut partition_by {
        key.replace(&mut |part| match part {
            Expr::Column(old) => Some(Column { id: moved(old.id as usize) as u32, ..*old }.into()),
            _ => None,
        });
    }
    let distribution = match entry.relations[0].statistics.distribution {
        Distribution::Scattered { .. } => unreachable!("an external table is not altered"),
        Distribution::Replicated => Distribution::Replicated,
        Distribution::Sharded { key, .. } => {
            Distribution::Sharded { key: key.filter(|key| *key != position || can_stay_key).map(moved), split: vec![] }
        }
    };
    load::refill(call, loader, entry, &entry.restructured(table, distribution, partition_by), values).await
}

fn column_mut<'a>(table: &'a mut Table, name: &Name) -> Result<&'a mut TableColumn> {
    let position = table.position(name)?;
    Ok(&mut table.columns[position])
}

fn existing_column(name: &str, table: &Table) -> Error {
    Error::new(Code::DUPLICATE_COLUMN, format!("column \"{name}\" of relation \"{}\" already exists", table.name))
}

fn has_nulls(name: &str, table: &Table) -> Error {
    Error::new(Code::NOT_NULL, format!("column \"{name}\" of relation \"{}\" contains null values", table.name))
}
