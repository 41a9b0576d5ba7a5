//! The checks of real writes: of each statement in its transaction's snapshot, and of a commit against those that came between.

use std::collections::BTreeMap;
use std::sync::Arc;

use algebra::{Plan, Source};
use dataflow::{Input, Inputs};
use exact::{Result, Value};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{Edit, ReferenceOptions};
use parking_lot::Mutex;
use statement::Call;
use tables::{Constrained, Constraint, Constraints, Entry, Id, Link, Merged, Relation, Rule};

use crate::change::{scan, values};
use crate::errors::{Breach, Finding, Occasion};
use crate::search::Search;
use crate::{Change, Dependence, Tables, Touch, check, check_on, children_of, orphans_left, rows_of, source_of};

/// Gives the rows that a transaction has inserted into the table of this name, and not yet written.
pub type Waiting<'a> = &'a (dyn Fn(&str) -> Vec<Vec<Value>> + Sync);

/// The tables as a transaction sees them.
struct Stored<'a> {
    call: &'a Call,
    waiting: Waiting<'a>,
    /// Those so far.
    entries: Mutex<BTreeMap<Id, Arc<Entry>>>,
    inputs: Mutex<Inputs>,
}

impl<'a> Stored<'a> {
    fn new(call: &'a Call) -> Stored<'a> {
        Stored { call, waiting: &|_| vec![], entries: Mutex::default(), inputs: Mutex::default() }
    }

    /// Has this version be the table's source.
    fn add(&self, entry: &Entry) -> Arc<Constrained> {
        let table = entry.constrained();
        self.inputs.lock().insert(source_of(&table), Input::Staged(entry.relations[0].clone()));
        self.entries.lock().insert(entry.id, Arc::new(entry.clone()));
        table
    }

    fn unwritten(&self, table: &Constrained) -> Option<Edit> {
        Some((self.waiting)(&table.table.name)).filter(|rows| !rows.is_empty()).map(|rows| Edit::Insert { rows })
    }

    /// A plan for other rows of a table.
    fn rows_in(&self, table: &Constrained, relation: &Arc<Relation>) -> Plan {
        let mut inputs = self.inputs.lock();
        let source = Source::Named(format!("{}, part {}", table.table.name, inputs.len()));
        inputs.insert(source.clone(), Input::Staged(relation.clone()));
        scan(&table.table, source)
    }

    /// The rows that were removed between two versions, and those that were added.
    async fn difference(&self, table: &Constrained, before: &Entry, after: &Entry) -> Result<[(Plan, u64); 2]> {
        let relations = after.changes_since(&self.call.dataflow.cluster, before).await?;
        Ok(relations.map(|relation| (self.rows_in(table, &relation), relation.statistics.rows)))
    }
}

impl Tables for Stored<'_> {
    fn call(&self) -> &Call {
        self.call
    }

    fn linked<'f>(&'f self, link: &'f Link) -> BoxFuture<'f, Result<Option<Arc<Constrained>>>> {
        Box::pin(async move {
            if let Some(known) = self.entries.lock().get(&link.id) {
                return Ok(Some(known.constrained()));
            }
            let Some(found) = self.call.transaction.linked(link).await? else { return Ok(None) };
            let table = self.add(&found.entry);
            self.inputs.lock().insert(source_of(&table), Input::Committed(found, 0));
            Ok(Some(table))
        })
    }

    fn rows<'f>(&'f self, linked: &'f Arc<Constrained>) -> BoxFuture<'f, Result<Option<Plan>>> {
        Box::pin(async move { Ok(Some(rows_of(linked, &Vec::from_iter(&self.unwritten(linked))))) })
    }

    fn readable(&self, plan: Plan) -> BoxFuture<'_, Result<(Plan, Inputs)>> {
        Box::pin(async move {
            let all = self.inputs.lock();
            let inputs = plan.sources().into_iter().map(|source| (source.clone(), all[&source].clone())).collect();
            Ok((plan, inputs))
        })
    }

    fn may_depend_on<'f>(&'f self, on: Dependence<'f>) -> BoxFuture<'f, Result<()>> {
        self.call.transaction.note_checked(&on.table.table.name);
        Box::pin(async { Ok(()) })
    }

    fn may_quote<'f>(&'f self, table: &'f Constrained) -> BoxFuture<'f, bool> {
        Box::pin(async move {
            let entry = self.entries.lock()[&table.id].clone();
            self.call.may_read_now(&entry).await
        })
    }
}

fn concerns(touch: &Touch, table: &Entry) -> bool {
    table.constraints().is_some() && touch.concerns(&table.constrained())
}

/// Checks rows that are about to be inserted.
pub(crate) async fn check_insert(call: &Call, table: &Entry, rows: &[Vec<Value>], waiting: Waiting<'_>) -> Result<()> {
    if !concerns(&Touch::Inserts, table) {
        return Ok(());
    }
    let stored = Stored { waiting, ..Stored::new(call) };
    let table = stored.add(table);
    let (earlier, edit) = (stored.unwritten(&table), Edit::Insert { rows: rows.to_vec() });
    check(&stored, &Change::of_edit(&table, &Vec::from_iter(&earlier), &edit)).boxed().await
}

/// Holds rows to the table's `CHECK`s, as `ON CONFLICT` does before it knows whether it will store them.
pub async fn check_proposed(call: &Call, table: &Entry, rows: &[Vec<Value>]) -> Result<()> {
    let stored = Stored::new(call);
    let table = stored.add(table);
    let own = Vec::from_iter(table.constraints.enforced().filter(|it| matches!(it.rule, Rule::Check { .. })).cloned());
    if own.is_empty() {
        return Ok(());
    }
    let constraints = Arc::new(Constraints { own, children: vec![] });
    let table = Arc::new(Constrained { constraints, ..Constrained::clone(&table) });
    check(&stored, &Change::of_edit(&table, &[], &Edit::Insert { rows: rows.to_vec() })).boxed().await
}

/// Checks an `UPDATE` or a `DELETE` that has been carried out on this version.
pub(crate) async fn check_edit(call: &Call, before: &Entry, after: &Entry, edit: &Edit) -> Result<()> {
    if !concerns(&Touch::of(edit), before) {
        return Ok(());
    }
    let stored = Stored::new(call);
    let table = stored.add(before);
    let after = stored.rows_in(&table, &after.relations[0]);
    check(&stored, &Change { after, ..Change::of_edit(&table, &[], edit) }).boxed().await
}

/// Whether a foreign key with `RESTRICT` refers to the table.
pub(crate) async fn is_restricted(call: &Call, table: &Entry) -> Result<bool> {
    if table.constraints().is_none() {
        return Ok(false);
    }
    let children = children_of(&Stored::new(call), &table.constrained()).await?;
    Ok(children.iter().flat_map(|child| child.constraints.enforced()).any(|constraint| {
        matches!(&constraint.rule, Rule::References { parent, options, .. }
            if parent.id == table.id && (options.restricts_update || options.restricts_delete))
    }))
}

/// Checks `RESTRICT` for one of several edits that a statement has made of this version. A key that is in use may not leave its row,
/// even if another row gets it, and the files do not show that.
pub(crate) async fn check_restricted(call: &Call, before: &Entry, after: &Entry, edit: &Edit) -> Result<()> {
    if !concerns(&Touch::of(edit), before) {
        return Ok(());
    }
    let stored = Stored::new(call);
    let table = stored.add(before);
    let after = stored.rows_in(&table, &after.relations[0]);
    let restricts = |options: &ReferenceOptions| match edit {
        Edit::Delete { .. } => options.restricts_delete,
        _ => options.restricts_update,
    };
    match orphans_left(&stored, &Change { after, ..Change::of_edit(&table, &[], edit) }, restricts).boxed().await? {
        Some(breach) => Err(breach.into_error(&stored, Occasion::Statement).await),
        None => Ok(()),
    }
}

/// Checks whatever a statement has made of this version, going by the files that it has changed. Its edits need [`check_restricted`] too.
pub(crate) async fn check_written(call: &Call, before: &Entry, after: &Entry, touch: Touch) -> Result<()> {
    if !concerns(&touch, before) {
        return Ok(());
    }
    let checking = async {
        let stored = Stored::new(call);
        let table = stored.add(after);
        let [(removed, _), (added, count)] = stored.difference(&table, before, after).await?;
        let all = rows_of(&table, &[]);
        let added = if count == after.relations[0].statistics.rows { all.clone() } else { added };
        let change = Change { table: &table, touch, added, removed, after: all.clone(), edit: None, before: all };
        check(&stored, &change).await
    };
    checking.boxed().await
}

/// Checks all of a table's rows against one of its constraints. `beside` is a version that the transaction does not have yet.
pub async fn check_all_rows(call: &Call, entry: &Entry, constraint: &Constraint, beside: &Entry) -> Result<()> {
    let stored = Stored::new(call);
    stored.add(beside);
    let constraints = Arc::new(Constraints { own: vec![constraint.clone()], children: vec![] });
    let table = &Arc::new(Constrained { constraints, ..Constrained::clone(&stored.add(entry)) });
    let (all, removed) = (rows_of(table, &[]), values(&table.table, &[]));
    let (added, after) = (all.clone(), all.clone());
    let change = Change { table, touch: Touch::Inserts, added, removed, after, edit: None, before: all };
    check_on(Occasion::Alteration, &stored, &change).boxed().await
}

/// Checks what a commit would make of two changes, each of which has kept the constraints by itself. So only one side's new keys can be
/// repeated by the other's, or lose their parents to them.
pub async fn check_merged(call: &Call, all: &[Merged]) -> Result<()> {
    let stored = &Stored::new(call);
    let search = Search(stored);
    for own in all {
        for constraint in own.merged.constraints().into_iter().flat_map(|it| it.enforced()) {
            let finding = match &constraint.rule {
                Rule::Key { are_nulls_distinct, .. }
                    if own.is_written_in(&own.ours) && own.is_written_in(&own.theirs) =>
                {
                    let table = stored.add(&own.merged);
                    let [_, ours] = stored.difference(&table, &own.base, &own.ours).await?;
                    let [_, theirs] = stored.difference(&table, &own.base, &own.theirs).await?;
                    let (mut added, columns) = ([ours, theirs], table.positions(&constraint.columns));
                    added.sort_by_key(|(_, rows)| *rows);
                    let mut fresh = algebra::Fresh::after([&added[0].0]);
                    let inputs = vec![added[0].0.clone(), added[1].0.renumbered(&mut fresh)];
                    let row = added[0].0.columns().iter().map(|column| fresh.column(column.ty)).collect();
                    let both = Plan::Union { inputs, columns: row };
                    match search.repeated(&added[0].0, &both, &columns, *are_nulls_distinct).await? {
                        // It may be a row that has only moved, or that one side has deleted.
                        Some(_) => {
                            search.repeated(&added[0].0, &rows_of(&table, &[]), &columns, *are_nulls_distinct).await?
                        }
                        None => None,
                    }
                }
                Rule::References { parent, key, .. }
                    if let Some(parent) = all.iter().find(|it| it.base.id == parent.id) =>
                {
                    orphaned(stored, own, parent, (&constraint.columns, key)).await?
                }
                _ => None,
            };
            if let Some(finding) = finding {
                let breach = Breach { table: own.merged.constrained(), constraint: constraint.clone(), finding };
                return Err(breach.into_error(stored, Occasion::Statement).await);
            }
        }
    }
    Ok(())
}

/// A key that one side has given to a child's row, and the other has taken from the parent.
async fn orphaned(
    stored: &Stored<'_>,
    child: &Merged,
    parent: &Merged,
    (columns, key): (&[Id], &[Id]),
) -> Result<Option<Finding>> {
    for (adding, removing, are_we_adding) in [(&child.ours, &parent.theirs, true), (&child.theirs, &parent.ours, false)]
    {
        if !child.is_written_in(adding) || !parent.is_rewritten_in(removing) {
            continue;
        }
        let (search, table, referred) = (Search(stored), stored.add(&child.merged), stored.add(&parent.merged));
        let [(removed, _), _] = stored.difference(&referred, &parent.base, removing).await?;
        let (left, columns) = (rows_of(&referred, &[]), table.positions(columns));
        let vanished = search.vanished((&referred, &removed, key), Some(&left), (&table, &columns)).await?;
        if vanished.are_none() {
            continue;
        }
        let [_, (added, _)] = stored.difference(&table, &child.base, adding).await?;
        match search.still_used(vanished, &referred, (&added, &columns)).await? {
            Some(Finding::StillUsed { parent, key, types }) if are_we_adding => {
                return Ok(Some(Finding::Lacked { parent, key, types }));
            }
            None => {}
            finding => return Ok(finding),
        }
    }
    Ok(None)
}
