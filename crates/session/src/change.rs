//! `UPDATE`, `DELETE`, `MERGE`, `INSERT … SELECT` and `CREATE TABLE … AS`.
//!
//! They are bound just as a scenario's statements are. The difference is only that their rows are stored.

use algebra::Plan;
use capture::ask;
use constraints::{Touch, check_edit, check_restricted, check_written};
use dataflow::Batches;
use edits::Divisible;
use exact::{Column, Expr, Result, Value};
use fallback::Fallback;
use futures::{StreamExt, TryStreamExt};
use language::{BoundChange, BoundMerge, CreateTableAs, Edit, Effect, Recipient, Step, WhatIf};
use load::Loader;
use statement::{Call, Scope};
use tables::{Entry, Kind};
use term_executor::Batch;

use crate::lots::{change_in_lots, latest};
use crate::outcome::Outcome;
use crate::{definition, query};

pub(crate) async fn change(
    call: &Call,
    loader: &Loader,
    scope: &Scope,
    what_if: &WhatIf,
    step: &Step,
) -> Result<Outcome> {
    let table = &scope.get(Kind::Table, &step.target)?.entry;
    let tables = Tables { call, scope, what_if, being_changed: (!step.is_insert()).then_some(&step.target.text) };
    if step.is_merge() {
        let bound = call.bind(scope, |mut binder| binder.merge(step, &table.table))?;
        let rows = Box::pin(merge(loader, &tables, table, bound)).await?;
        return Ok(Outcome::Done(format!("MERGE {rows}")));
    }
    let bound = call.bind(scope, |mut binder| binder.change(step, &table.table))?;
    let edit = match bound {
        BoundChange::Plain(change) => change.edit,
        BoundChange::Joined(joined) if joined.effect == Effect::Insert => {
            let rows = tables.insert(loader, table, joined.rows).await?;
            check_written(call, table, Touch::Inserts).await?;
            return Ok(Outcome::Done(format!("INSERT 0 {rows}")));
        }
        BoundChange::Joined(joined) => match edits::inline(joined.clone(), &tables).await {
            Err(error) if Fallback::InLots.follows(&error) => {
                let (_, rows) = tables.change_in_lots(loader, table, Divisible::of_change(&joined)).await?;
                check_written(call, table, Touch::Anything).await?;
                return Ok(changed(joined.effect == Effect::Delete, rows));
            }
            change => change?.edit,
        },
    };
    let rows = load::edit(call, loader, table, &edit).await?;
    if rows > 0 {
        check_edit(call, table, &edit).await?;
    }
    Ok(changed(matches!(edit, Edit::Delete { .. }), rows))
}

fn changed(are_deleted: bool, rows: u64) -> Outcome {
    Outcome::Done(format!("{} {rows}", if are_deleted { "DELETE" } else { "UPDATE" }))
}

/// Each step writes to the version that the one before has left, and all read those that the statement began with. Gives the
/// count of rows.
async fn merge(loader: &Loader, tables: &Tables<'_>, before: &Entry, merge: BoundMerge) -> Result<u64> {
    let (call, table, mut edits) = (tables.call, &before.table, vec![]);
    let (pairs, mut rows) = match edits::Matched::of(&merge, table, tables).await {
        Ok(matched) => {
            let mut rows = 0;
            for edit in &matched.edits {
                rows += load::edit(call, loader, &*latest(call, &table.name).await?, edit).await?;
            }
            edits = matched.edits;
            (matched.pairs, rows)
        }
        Err(error) if Fallback::InLots.follows(&error) => {
            tables.change_in_lots(loader, before, Divisible::of_merge(&merge, table)?).await?
        }
        Err(error) => return Err(error),
    };
    edits::check_changed_once(pairs, rows)?;
    for inserted in merge.inserted {
        rows += tables.insert(loader, &*latest(call, &table.name).await?, inserted).await?;
    }
    check_written(call, before, Touch::Anything).await?;
    for edit in &edits {
        check_restricted(call, before, edit).await?;
    }
    Ok(rows)
}

pub(crate) async fn create_table_as(
    call: &Call,
    loader: &Loader,
    scope: &Scope,
    what_if: &WhatIf,
    create: &CreateTableAs,
) -> Result<Outcome> {
    let (query, definition) = create.bind(&mut call.binder(scope))?;
    let created = definition::create_table(call, &definition).await?;
    let Some(table) = created.filter(|_| create.with_data) else { return Ok(Outcome::Done("CREATE TABLE AS".into())) };
    let tables = Tables { call, scope, what_if, being_changed: None };
    let plan = || Ok(call.bind(scope, |mut binder| binder.query(&create.select))?.plan);
    if let Some(rows) = tables.insert_in_shards(loader, &table, plan).await? {
        return Ok(Outcome::Done(format!("SELECT {rows}")));
    }
    let cast = |(field, id): (&language::Field, u32)| {
        Expr::from(Column { id, ty: field.ty }).cast(table.table.columns[id as usize].ty)
    };
    let casts = query.fields.iter().zip(0..).map(cast).collect::<Result<Vec<_>>>()?;
    let stored = move |batch: Batch| {
        let columns =
            casts.iter().map(|cast| cast.evaluate(batch.rows, &|column| batch.columns[column.id as usize].clone()));
        std::future::ready(columns.collect::<Result<_>>().map(|columns| Batch { rows: batch.rows, columns }))
    };
    let rows = query::rows(call, scope, what_if, &create.select, Recipient::Statement, None)
        .await?
        .batches
        .and_then(stored)
        .boxed();
    Ok(Outcome::Done(format!("SELECT {}", load::insert_rows(call, loader, &table, rows).await?)))
}

/// What a statement's subqueries read.
struct Tables<'a> {
    call: &'a Call,
    scope: &'a Scope,
    /// The session's scenario, if the statement reads a capture.
    what_if: &'a WhatIf,
    /// The table of an `UPDATE` or a `DELETE`, whose rows have to be those that are stored.
    being_changed: Option<&'a str>,
}

impl Tables<'_> {
    fn are_plain(&self) -> bool {
        self.what_if.is_empty() && query::reads_only_tables(self.scope)
    }

    /// Adds the plan's rows to the table. Gives their count.
    async fn insert(&self, loader: &Loader, table: &Entry, plan: Plan) -> Result<u64> {
        match self.insert_in_shards(loader, table, || Ok(plan.clone())).await? {
            Some(rows) => Ok(rows),
            None => load::insert_rows(self.call, loader, table, self.run(plan).await?).await,
        }
    }

    async fn insert_in_shards(
        &self,
        loader: &Loader,
        table: &Entry,
        plan: impl FnOnce() -> Result<Plan>,
    ) -> Result<Option<u64>> {
        if !self.are_plain() {
            return Ok(None);
        }
        Box::pin(load::insert_in_shards(self.call, loader, table, &plan()?, self.scope.inputs())).await
    }

    async fn change_in_lots(&self, loader: &Loader, table: &Entry, change: Divisible<'_>) -> Result<(u64, u64)> {
        let rows = self.run(change.rows.clone()).await?;
        Box::pin(change_in_lots(self.call, loader, table, &change, rows)).await
    }

    async fn run(&self, plan: Plan) -> Result<Batches> {
        match self.are_plain() {
            true => query::run(self.call, self.scope, plan).await,
            false => Box::pin(ask::rows(self.call, self.scope, self.what_if, plan, self.being_changed)).await,
        }
    }
}

impl edits::Reader for Tables<'_> {
    async fn rows(&self, plan: Plan) -> Result<Vec<Vec<Value>>> {
        ask::values(self.call, self.run(plan).await?).await
    }
}
