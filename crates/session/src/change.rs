//! `UPDATE`, `DELETE`, `MERGE`, `INSERT … SELECT` and `CREATE TABLE … AS`.
//!
//! They are bound just as a scenario's statements are. The difference is only that their rows are stored.

use algebra::Plan;
use capture::ask;
use constraints::Draft;
use dataflow::{Batches, Input};
use edits::{Divisible, Inlined};
use exact::{Column, Expr, Result, Type, Value};
use fallback::Fallback;
use futures::{StreamExt, TryStreamExt};
use language::{
    BoundChange, BoundMerge, BoundWrite, Change, CreateTableAs, Edit, Effect, JoinedChange, PROPOSED, Step, Table,
    WhatIf,
};
use load::Loader;
use statement::{Call, Rows, Scope};
use tables::Kind;
use term_executor::Batch;

use crate::lots::change_in_lots;
use crate::outcome::Outcome;
use crate::returned::Returned;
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
    let tables = &Tables { call, scope, what_if, being_changed: reads_stored_rows.then_some(&step.target.text) };
    // As in PostgreSQL, a key that is not there is the last mistake to be told.
    let keys = step.conflict_target().map_or(Ok(vec![]), |target| upsert::keys_named_by(target, table));
    let key = keys.iter().flatten().next().cloned().unwrap_or_default();
    let bound = call.bind(scope, |mut binder| binder.write(step, &table.table, &key))?;
    let (fields, tag) = (bound.fields().map(<[_]>::to_vec), tag_of(&bound));
    let (mut draft, mut returned) = (Draft::of(table), Returned::new(call));
    let count = match bound {
        BoundWrite::Merge(bound) => Box::pin(merge(loader, tables, &mut draft, bound)).await?,
        BoundWrite::Edit(bound) => Box::pin(edit(loader, tables, &mut draft, bound, &mut returned)).await?,
        BoundWrite::Insert { proposed: BoundChange::Joined(joined), returning: None, .. }
            if step.conflict_target().is_none() =>
        {
            Box::pin(tables.insert(loader, &mut draft, joined.rows)).await?
        }
        BoundWrite::Insert { proposed, on_conflict, returning } => {
            let stored = Box::pin(upsert::insert(tables, loader, &mut draft, proposed, &keys?, on_conflict)).await?;
            if let Some(query) = returning {
                let scope = &tables.scope_with_proposed(&table.table, &stored);
                returned.gather(Box::pin(Tables { scope, ..*tables }.run(query.plan))).await?;
            }
            stored.len() as u64
        }
    };
    Box::pin(draft.check(call)).await?;
    let Some(fields) = fields else { return Ok(Outcome::Done(format!("{tag} {count}"))) };
    let rows = Rows { fields, batches: returned.into_batches(count)?, tag: Some(tag) };
    match step.copied_as() {
        Some(options) => query::copy_out(rows, options, call.dates).map(Outcome::CopyOut),
        None => Ok(Outcome::Rows(rows)),
    }
}

/// What the command tag has before the count of rows.
fn tag_of(write: &BoundWrite) -> &'static str {
    match write {
        BoundWrite::Insert { .. } => "INSERT 0",
        BoundWrite::Merge(_) => "MERGE",
        BoundWrite::Edit(
            BoundChange::Plain(Change { edit: Edit::Delete { .. }, .. })
            | BoundChange::Joined(JoinedChange { effect: Effect::Delete, .. }),
        ) => "DELETE",
        BoundWrite::Edit(_) => "UPDATE",
    }
}

/// An `UPDATE` or a `DELETE`. Gives the count of rows.
async fn edit(
    loader: &Loader,
    tables: &Tables<'_>,
    draft: &mut Draft,
    bound: BoundChange,
    returned: &mut Returned,
) -> Result<u64> {
    let inlined = match bound {
        BoundChange::Plain(change) => Inlined::from(change.edit),
        BoundChange::Joined(joined) => match edits::inlined(&joined, tables).await {
            Err(error) if Fallback::InLots.follows(&error) => {
                return Ok(tables.change_in_lots(loader, draft, Divisible::of_change(joined), returned).await?.1);
            }
            inlined => inlined?,
        },
    };
    let before = draft.table();
    let edit = returned.gather_of_edit(tables.call, &before, inlined).await?;
    load::edit(tables.call, loader, draft, edit).await
}

/// All of its plans read the versions that the statement began with. Gives the count of rows.
async fn merge(loader: &Loader, tables: &Tables<'_>, draft: &mut Draft, mut merge: BoundMerge) -> Result<u64> {
    let (call, before) = (tables.call, draft.table());
    let matched = match edits::Matched::of(&merge, &before.table, tables).await {
        Err(error) if Fallback::InLots.follows(&error) => None,
        matched => Some(matched?),
    };
    // No edit meets these rows. They come first since lots keep their memory until the draft is checked.
    let mut inserted = 0;
    for plan in std::mem::take(&mut merge.inserted) {
        inserted += tables.insert(loader, draft, plan).await?;
    }
    let (pairs, changed) = match matched {
        Some(matched) => {
            let mut changed = 0;
            for inlined in matched.edits {
                changed += load::edit(call, loader, draft, inlined.edit).await?;
            }
            (matched.pairs, changed)
        }
        None => {
            let divisible = Divisible::of_merge(merge, before.table.clone())?;
            tables.change_in_lots(loader, draft, divisible, &mut Returned::new(call)).await?
        }
    };
    edits::check_changed_once(pairs, changed).map(|()| inserted + changed)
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
    let mut draft = Draft::of(&table);
    if let Some(rows) = tables.insert_in_shards(loader, &mut draft, plan).await? {
        return draft.check(call).await.map(|()| Outcome::Done(format!("SELECT {rows}")));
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
    let rows = load::insert_rows(call, loader, &mut draft, rows).await?;
    draft.check(call).await.map(|()| Outcome::Done(format!("SELECT {rows}")))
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

    /// With these whole rows of the table, each followed by its place, as [`PROPOSED`].
    fn scope_with_proposed(&self, table: &Table, rows: &[Vec<Value>]) -> Scope {
        let types = Vec::from_iter(table.columns.iter().map(|column| column.ty).chain([Type::Int8]));
        let (mut scope, proposed) = (self.scope.clone(), Table { name: PROPOSED.into(), ..table.clone() });
        scope.views.insert(PROPOSED.into(), (proposed, Input::of_values(&types, rows)));
        scope
    }

    /// The rows of a plan that may also read those.
    pub async fn rows_over_proposed(&self, plan: Plan, table: &Table, rows: &[Vec<Value>]) -> Result<Vec<Vec<Value>>> {
        edits::few_rows(plan, &Tables { scope: &self.scope_with_proposed(table, rows), ..*self }).await
    }

    /// Adds the plan's rows to the table. Gives their count.
    async fn insert(&self, loader: &Loader, draft: &mut Draft, plan: Plan) -> Result<u64> {
        match self.insert_in_shards(loader, draft, || Ok(plan.clone())).await? {
            Some(rows) => Ok(rows),
            None => load::insert_rows(self.call, loader, draft, self.run(plan).await?).await,
        }
    }

    async fn insert_in_shards(
        &self,
        loader: &Loader,
        draft: &mut Draft,
        plan: impl FnOnce() -> Result<Plan>,
    ) -> Result<Option<u64>> {
        if !self.are_plain() {
            return Ok(None);
        }
        Box::pin(load::insert_in_shards(self.call, loader, draft, &plan()?, self.scope.inputs())).await
    }

    async fn change_in_lots(
        &self,
        loader: &Loader,
        draft: &mut Draft,
        change: Divisible,
        returned: &mut Returned,
    ) -> Result<(u64, u64)> {
        let rows = self.run(change.rows.clone()).await?;
        Box::pin(change_in_lots(self.call, loader, draft, change, rows, returned)).await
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
