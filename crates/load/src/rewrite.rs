//! Changing a table's rows, whose files never change.
//!
//! An `UPDATE` or a `DELETE` is two queries. The first reads only what its condition needs, and finds the rows that meet it. Where a
//! file has few of them they are masked, and otherwise the file is taken out. The second reads the rows that went in either way, and
//! what becomes of them is loaded like new rows, so one whose key has changed finds its new shard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::{Plan, Source, Thresholds};
use cluster::Shard;
use constraints::{Draft, Made};
use dataflow::{Batches, Executor, Input, Inputs, Priority, statistics};
use edits::Edits;
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value};
use fallback::Fallback;
use futures::TryStreamExt;
use language::{Edit, Table};
use serde::{Deserialize, Serialize};
use statement::Call;
use tables::{ColumnBounds, Entry, File, FileNumber, NewFiles, NumberedFile, Places, Relation, Replacement};

use crate::append::{Load, append};
use crate::loader::Loader;
use crate::survey::{Question, survey};

/// A statement that changes more rows than this masks none, since their places pass through its node.
const PLACES_MAX: u64 = 2 << 20;
/// So few rows cost next to nothing to write again, or to keep though they are masked.
const FEW_ROWS: u64 = 1000;
/// Masked rows still take room.
const ROWS_A_MASKED_ROW_MIN: u64 = 3;

/// Carries out an `UPDATE` or a `DELETE`. Gives the count of rows that it changed.
pub async fn edit(call: &Call, loader: &Loader, draft: &mut Draft, edit: Edit) -> Result<u64> {
    let table = draft.table();
    Ok(rewrite(call, loader, &table, &edit).await?.add_to(draft, Made::Kept(edit)))
}

/// What an edit does to a table's files.
#[derive(Default)]
struct Rewrite {
    changed_rows: u64,
    replacements: Vec<Replacement>,
    new: NewFiles,
}

impl Rewrite {
    /// Gives the count of rows that are changed.
    fn add_to(self, draft: &mut Draft, made: Made) -> u64 {
        if self.changed_rows > 0 {
            draft.edit(made, self.replacements, self.new);
        }
        self.changed_rows
    }
}

fn condition_of(edit: &Edit) -> &Expr {
    let (Edit::Update { condition, .. } | Edit::Delete { condition }) = edit else {
        unreachable!("an INSERT changes no row")
    };
    condition
}

async fn rewrite(call: &Call, loader: &Loader, table: &Entry, edit: &Edit) -> Result<Rewrite> {
    let condition = condition_of(edit);
    let places = places_of(call, table, condition).await?;
    let counts = match &places {
        Some(places) => places.0.iter().map(|(number, rows)| (*number, rows.len())).collect(),
        None => count_by_file(call, table, condition).await?,
    };
    if counts.is_empty() {
        return Ok(Rewrite::default());
    }
    let shards = counts.keys().map(|number| number.shard()).collect();
    let question = WithNumbers(counts.keys().copied().collect());
    let touched = survey(&call.dataflow.cluster, table.relations.clone(), shards, question).await?;
    assert_eq!(touched.len(), counts.len(), "a table has the files that were read");
    let (mut replacements, mut reread) = (vec![], vec![]);
    let is_update = matches!(edit, Edit::Update { .. });
    for (number, file) in touched {
        let rows = places.as_ref().map(|places| &places.0[&number]);
        let left =
            rows.and_then(|rows| file.without(rows)).filter(|left| may_stay(left, table, call.dataflow.thresholds));
        reread.extend(match rows.filter(|_| left.is_some()) {
            Some(rows) => file.only(rows).filter(|_| is_update),
            None => (counts[&number] < file.rows || is_update).then(|| file.clone()),
        });
        replacements.push(((number, file), left));
    }
    let mut new = NewFiles::default();
    if !reread.is_empty() {
        let plan = Edits { table: &table.table, edits: vec![edit] }.applied_in(scan(&table.table));
        let rows = run(call, plan, &table.table, table.relations[0].with_files(reread)).await?;
        new = stage(call, loader, table, rows).await?;
    }
    Ok(Rewrite { changed_rows: counts.values().sum(), replacements, new })
}

/// As [`edit`], for one of a statement's many edits, which can be `made` again. The rows that an `UPDATE` changes leave the table,
/// and come back as added ones, so that no later edit meets them.
pub async fn edit_withholding(call: &Call, loader: &Loader, draft: &mut Draft, edit: Edit, made: Made) -> Result<u64> {
    let (table, mut successors) = (draft.table(), None);
    if let Edit::Update { set, .. } = &edit {
        let mut values = Vec::from_iter(row(&table.table).into_iter().map(|(_, column)| Expr::from(column)));
        set.iter().for_each(|(position, value)| values[*position] = value.clone());
        successors = Some(stage(call, loader, &table, changed_rows(call, &table, &edit, values).await?).await?);
    }
    let removal = Edit::Delete { condition: condition_of(&edit).clone() };
    drop(edit);
    let removed = rewrite(call, loader, &table, &removal).await?.add_to(draft, made);
    if let Some(successors) = successors {
        assert_eq!(removed, successors.summary.rows, "each row that leaves has a successor");
        draft.add(successors);
    }
    Ok(removed)
}

/// These functions of a stored row, for each row of this version that the edit changes.
pub async fn changed_rows(call: &Call, table: &Entry, edit: &Edit, values: Vec<Expr>) -> Result<Batches> {
    let plan = projection(scan(&table.table).filter(conjuncts_of(condition_of(edit))?), values);
    run(call, plan, &table.table, Relation::clone(&table.relations[0])).await
}

/// Whether a file with its mask is better kept than written again.
fn may_stay(file: &File, table: &Entry, thresholds: Thresholds) -> bool {
    let few_rows = thresholds.shrink(FEW_ROWS);
    table.relations[0].statistics.rows > few_rows
        && (file.mask.len() <= few_rows || file.rows >= thresholds.shrink(ROWS_A_MASKED_ROW_MIN) * file.mask.len())
}

/// The table after its files that have masks have been written again, so that no deleted row is left in any.
pub async fn without_masked_rows(call: &Call, loader: &Loader, table: &Entry) -> Result<Entry> {
    let mut masked = call.dataflow.all_files(&table.relations[0]).await?;
    masked.retain(|(_, file)| !file.mask.is_empty());
    if masked.is_empty() {
        return Ok(table.clone());
    }
    let files = table.relations[0].with_files(masked.iter().map(|(_, file)| file.clone()).collect());
    let new = stage(call, loader, table, run(call, scan(&table.table), &table.table, files).await?).await?;
    let rewritten = table.rewritten(masked, &new);
    call.transaction.put(rewritten.clone(), new.staged);
    Ok(rewritten)
}

/// Which files have these numbers.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WithNumbers(BTreeSet<FileNumber>);

impl Question for WithNumbers {
    const KIND: &'static str = "numbered files";
    type Finding = NumberedFile;

    fn answer(&self, files: Vec<Vec<NumberedFile>>) -> Vec<NumberedFile> {
        files.into_iter().flatten().filter(|(number, _)| self.0.contains(number)).collect()
    }

    fn narrowed(&self, shards: &[Shard]) -> WithNumbers {
        let shards = BTreeSet::from_iter(shards);
        WithNumbers(self.0.iter().filter(|number| shards.contains(&number.shard())).copied().collect())
    }
}

/// Adds whole rows to a table. Gives their count.
pub async fn insert_rows(call: &Call, loader: &Loader, draft: &mut Draft, rows: Batches) -> Result<u64> {
    let table = draft.table();
    Ok(append(draft, stage(call, loader, &table, rows).await?))
}

/// Fills `new`, which is the next version of `old` and still empty, with these values for each row of `old`.
pub async fn refill(call: &Call, loader: &Loader, old: &Entry, new: &Entry, values: Vec<Expr>) -> Result<Entry> {
    let rows = run(call, projection(scan(&old.table), values), &old.table, Relation::clone(&old.relations[0])).await?;
    let files = stage(call, loader, new, rows).await?;
    let filled = new.appended(&files);
    call.transaction.put(filled.clone(), files.staged);
    Ok(filled)
}

/// Whether any row of a table meets a condition.
pub async fn has_row(call: &Call, table: &Entry, condition: &Expr) -> Result<bool> {
    Ok(!count_by_file(call, table, condition).await?.is_empty())
}

/// The table's files, which have no masks, with bounds that are values of their own rows. It reads those whose bounds may not be.
pub async fn files_with_tight_bounds(call: &Call, table: &Entry) -> Result<Vec<File>> {
    let all = call.dataflow.all_files(&table.relations[0]).await?;
    let (mut files, width) = (Vec::from_iter(all.into_iter().map(|(_, file)| file)), table.table.columns.len());
    let mut loose = Vec::from_iter(files.iter_mut().filter(|file| !file.has_own_bounds));
    if loose.is_empty() {
        return Ok(files);
    }
    let relation = Arc::new(table.relations[0].with_files(loose.iter().map(|file| File::clone(file)).collect()));
    let segments =
        BTreeMap::from_iter(call.dataflow.all_files(&relation).await?.into_iter().map(|(at, it)| (at, it.segment)));
    let mut ranges = BTreeMap::new();
    for position in (0..width).filter(|at| loose.iter().any(|file| file.columns.get(*at).is_some_and(has_loose_range)))
    {
        let (column, file) = (table.table.column(position), Column { id: width as u32, ty: Type::Int8 });
        let source = Source::Named(table.table.name.clone());
        let rows = Plan::Scan { source, columns: vec![(position, column), (width, file)] };
        let extreme =
            |(fold, id)| Ok((Column { id: file.id + id, ..column }, Aggregate::new(fold, column.into(), false)?));
        let extremes = [(Fold::Min, 1), (Fold::Max, 2)].into_iter().map(extreme).collect::<Result<_>>()?;
        let plan = rows.aggregate(vec![file], extremes);
        let mut batches = run(call, plan, &table.table, relation.with_file_numbers()).await?;
        while let Some(batch) = batches.try_next().await? {
            for row in 0..batch.rows {
                let [Value::Int(file), min, max] = [0, 1, 2].map(|column| batch.columns[column].value(row)) else {
                    unreachable!("a file's number is an integer, and never NULL")
                };
                ranges.insert((segments[&FileNumber(file)], position), (!min.is_null()).then_some((min, max)));
            }
        }
    }
    for file in &mut loose {
        for (position, bounds) in Arc::make_mut(&mut file.columns).iter_mut().enumerate() {
            if has_loose_range(bounds) {
                bounds.range = ranges[&(file.segment, position)].clone();
            }
        }
        file.has_own_bounds = true;
    }
    Ok(files)
}

/// Those of texts were always computed from the rows.
fn has_loose_range(bounds: &ColumnBounds) -> bool {
    bounds.range.as_ref().is_some_and(|(least, _)| !matches!(least, Value::Text(_)))
}

/// The file and the place of each row that meets the condition.
fn meeting(table: &Entry, condition: &Expr) -> Result<Plan> {
    let width = table.table.columns.len();
    let [file, place] = [width, width + 1].map(|id| Column { id: id as u32, ty: Type::Int8 });
    let mut columns = row(&table.table);
    columns.extend([(width, file), (width + 1, place)]);
    let rows = Plan::Scan { source: Source::Named(table.table.name.clone()), columns };
    Ok(rows.filter(conjuncts_of(condition)?).keep(vec![file, place]))
}

/// An edit's condition, as a filter's.
fn conjuncts_of(condition: &Expr) -> Result<Vec<Expr>> {
    let mut conjuncts = match condition {
        Expr::Call { function: Function::And, args, .. } => args.clone(),
        other => vec![other.clone()],
    };
    // A conjunct that can fail must meet the rows that it would in PostgreSQL, so those after it may skip nothing.
    if let Some(first) = conjuncts.iter().position(Expr::can_fail) {
        let in_turn = Expr::all(conjuncts.split_off(first));
        conjuncts.push(Expr::call(Function::Coalesce, vec![in_turn, false.into()])?);
    }
    Ok(conjuncts)
}

/// Where the rows are that meet the condition, unless they are many.
async fn places_of(call: &Call, table: &Entry, condition: &Expr) -> Result<Option<Places>> {
    if condition.columns().is_empty() {
        return Ok(None);
    }
    let plan = meeting(table, condition)?.first(PLACES_MAX);
    let finding = async {
        let mut batches = run(call, plan, &table.table, table.relations[0].with_file_numbers()).await?;
        let mut places = Places::default();
        while let Some(batch) = batches.try_next().await? {
            places.extend(&batch.columns[0], &batch.columns[1]);
        }
        Result::<_>::Ok((places.count() < PLACES_MAX).then_some(places))
    };
    finding.await.or_else(|error| if Fallback::InLots.follows(&error) { Ok(None) } else { Err(error) })
}

/// For each file that has any: how many of its rows meet the condition.
async fn count_by_file(call: &Call, table: &Entry, condition: &Expr) -> Result<BTreeMap<FileNumber, u64>> {
    let rows = meeting(table, condition)?;
    let (file, count) = (rows.columns()[0], algebra::Fresh::after([&rows]).column(Type::Int8));
    let plan = rows.aggregate(vec![file], vec![(count, Aggregate::new(Fold::Count, true.into(), false)?)]);
    let mut batches = run(call, plan, &table.table, table.relations[0].with_file_numbers()).await?;
    let mut counts = BTreeMap::new();
    while let Some(batch) = batches.try_next().await? {
        for row in 0..batch.rows {
            let [Value::Int(file), Value::Int(count)] = [0, 1].map(|column| batch.columns[column].value(row)) else {
                unreachable!("both are integers, and never NULL")
            };
            counts.insert(FileNumber(file), count as u64);
        }
    }
    Ok(counts)
}

fn row(table: &Table) -> Vec<(usize, Column)> {
    (0..table.columns.len()).map(|position| (position, table.column(position))).collect()
}

fn scan(table: &Table) -> Plan {
    Plan::Scan { source: Source::Named(table.name.clone()), columns: row(table) }
}

/// Of a table's whole `rows`.
fn projection(rows: Plan, values: Vec<Expr>) -> Plan {
    let ids = rows.columns().len() as u32..;
    let columns: Vec<_> = values.iter().zip(ids).map(|(value, id)| Column { id, ty: value.ty() }).collect();
    columns.iter().zip(values).fold(rows, |plan, (column, value)| plan.extend(*column, value)).keep(columns)
}

/// The rows of a plan that reads nothing but this relation, under the table's name.
async fn run(call: &Call, plan: Plan, table: &Table, relation: Relation) -> Result<Batches> {
    let inputs = Inputs::from([(Source::Named(table.name.clone()), Input::Staged(Arc::new(relation)))]);
    let plan = algebra::optimize(plan, &statistics(&inputs))?;
    Ok(call.dataflow.run(plan, inputs, Executor::Tables).await?.batches)
}

async fn stage(call: &Call, loader: &Loader, table: &Entry, rows: Batches) -> Result<NewFiles> {
    let _permit = loader.loads.statements.permit().await?;
    let load = Load::begin(call, table, table.table.positions(&[])?).await?;
    loader.dataflow.node.pools.of(Priority::Bulk).spawn(load.absorb(loader.clone(), rows, None)).await
}
