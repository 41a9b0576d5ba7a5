//! `UPDATE`, `DELETE`, `MERGE`, `INSERT … SELECT` and `CREATE TABLE … AS`.
//!
//! They are bound just as a scenario's statements are. The difference is only that their rows are stored.

use algebra::Plan;
use capture::ask;
use constraints::{Touch, check_edit, check_restricted, check_written};
use dataflow::{Batches, Input};
use edits::Divisible;
use exact::{Column, Error, Expr, Result, Value};
use fallback::Fallback;
use futures::{StreamExt, TryStreamExt};
use language::{
    BoundChange, BoundMerge, Change, CreateTableAs, Edit, Effect, JoinedChange, PROPOSED, Query, Step, Table, WhatIf,
};
use load::Loader;
use statement::{Call, Rows, Scope};
use tables::{Entry, Kind};
use term_executor::Batch;

use crate::lots::{change_in_lots, latest};
use crate::outcome::Outcome;
use crate::{definition, query, upsert};

pub(crate) async fn change(
    call: &Call,
    loader: &Loader,
    scope: &Scope,
    what_if: &WhatIf,
    step: &Step,
) -> Result<Outcome> {
    let table = &scope.get(Kind::Table, &step.target)?.entry;
    let reads_stored_rows = !step.is_insert() || step.conflict_target().is_some();
    let tables = Tables { call, scope, what_if, being_changed: reads_stored_rows.then_some(&step.target.text) };
    if step.is_merge() {
        let bound = call.bind(scope, |mut binder| binder.merge(step, &table.table))?;
        let rows = Box::pin(merge(loader, &tables, table, bound)).await?;
        return Ok(Outcome::Done(format!("MERGE {rows}")));
    }
    let bound = call.bind(scope, |mut binder| binder.change(step, &table.table))?;
    let returning = call.bind(scope, |mut binder| binder.returning(step, &table.table))?;
    // It is computed apart from the change, so it must be sure to agree with it.
    if !step.is_insert() && returning.as_ref().is_some_and(|query| !algebra::is_steady(&query.plan)) {
        return Err(Error::unsupported("RETURNING beside a subquery whose value depends on the order of its rows")
            .with_hint("Sum numerics in the place of floats, or read the rows with a SELECT afterwards."));
    }
    let (mut stored, tag) = (vec![], tag_of(&bound));
    let count = match step.is_insert() && (returning.is_some() || step.conflict_target().is_some()) {
        true => {
            stored = Box::pin(upsert::insert(&tables, loader, step, table, bound)).await?;
            stored.len() as u64
        }
        false => Box::pin(carry_out(loader, &tables, table, bound)).await?,
    };
    let Some(Query { plan, fields }) = returning else { return Ok(Outcome::Done(format!("{tag} {count}"))) };
    // The scope still has the versions that the statement began with. An error here must undo it, so no row is sent before all are there.
    let rows = Box::pin(tables.rows_over_proposed(plan, &table.table, &stored)).await?;
    if rows.len() as u64 != count {
        return Err(Error::unsupported("RETURNING for a row that has several partners in FROM or USING")
            .with_hint("Nothing was changed. Test for the partners with EXISTS, or leave one for each row."));
    }
    Ok(Outcome::Rows(Rows { tag: Some(tag), ..Rows::of_values(fields, &rows) }))
}

/// What the command tag has before the count of rows.
fn tag_of(change: &BoundChange) -> &'static str {
    match change {
        BoundChange::Plain(Change { edit: Edit::Insert { .. }, .. })
        | BoundChange::Joined(JoinedChange { effect: Effect::Insert, .. }) => "INSERT 0",
        BoundChange::Plain(Change { edit: Edit::Delete { .. }, .. })
        | BoundChange::Joined(JoinedChange { effect: Effect::Delete, .. }) => "DELETE",
        _ => "UPDATE",
    }
}

/// Gives the count of rows.
async fn carry_out(loader: &Loader, tables: &Tables<'_>, table: &Entry, bound: BoundChange) -> Result<u64> {
    let call = tables.call;
    let edit = match bound {
        BoundChange::Plain(change) => change.edit,
        BoundChange::Joined(joined) if joined.effect == Effect::Insert => {
            let rows = tables.insert(loader, table, joined.rows).await?;
            return check_written(call, table, Touch::Inserts).await.map(|()| rows);
        }
        BoundChange::Joined(joined) => match edits::inline(joined.clone(), tables).await {
            Err(error) if Fallback::InLots.follows(&error) => {
                let (_, rows) = tables.change_in_lots(loader, table, Divisible::of_change(&joined)).await?;
                return check_written(call, table, Touch::Anything).await.map(|()| rows);
            }
            change => change?.edit,
        },
    };
    let rows = load::edit(call, loader, table, &edit).await?;
    if rows > 0 {
        check_edit(call, table, &edit).await?;
    }
    Ok(rows)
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
    let rows = query::rows(call, scope, what_if, &create.select, None).await?.batches.and_then(stored).boxed();
    Ok(Outcome::Done(format!("SELECT {}", load::insert_rows(call, loader, &table, rows).await?)))
}

/// What a statement's subqueries read.
pub(crate) struct Tables<'a> {
    pub call: &'a Call,
    pub scope: &'a Scope,
    /// The session's scenario, if the statement reads a capture.
    what_if: &'a WhatIf,
    /// The table of an `UPDATE`, a `DELETE` or an `ON CONFLICT`, whose rows have to be those that are stored.
    being_changed: Option<&'a str>,
}

impl Tables<'_> {
    fn are_plain(&self) -> bool {
        self.what_if.is_empty() && query::reads_only_tables(self.scope)
    }

    /// The rows of a plan that may also read these whole rows of the table, as [`PROPOSED`].
    pub async fn rows_over_proposed(&self, plan: Plan, table: &Table, rows: &[Vec<Value>]) -> Result<Vec<Vec<Value>>> {
        let (mut scope, types) = (self.scope.clone(), Vec::from_iter(table.columns.iter().map(|column| column.ty)));
        let proposed = Table { name: PROPOSED.into(), ..table.clone() };
        scope.views.insert(PROPOSED.into(), (proposed, Input::of_values(&types, rows)));
        edits::few_rows(plan, &Tables { scope: &scope, ..*self }).await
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
    async fn batch(&self, plan: Plan) -> Result<Batch> {
        let columns = plan.columns();
        ask::batch(self.call, self.run(plan).await?, columns).await
    }
}
