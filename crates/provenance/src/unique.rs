//! Keys that are unique in the captured tables.
//!
//! Tables declare no keys. So a capture whose cuts could use some picks the likely ones from the statistics, and counts.

use std::collections::{BTreeMap, BTreeSet};

use algebra::{Fresh, JoinKind, Plan, Source, Sources, join_keys};
use exact::{Aggregate, Column, Expr, Function, Result, Type};
use itertools::Itertools;
use language::Declaration;
use serde::{Deserialize, Serialize};

use crate::build::{is_null, not};
use crate::classes::acting_in;
use crate::clustering::counted;
use crate::registry::NEAR_UNIQUE;

/// It is dear to count in a larger table, so only its likeliest single column is tried.
const SMALL_TABLE_ROWS: u64 = 200_000;

/// Columns of a table on which no two of its captured rows agree, even in being NULL.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UniqueKey {
    pub table: Source,
    pub positions: BTreeSet<usize>,
}

/// The keys that matter under the plan's inner aggregates, `DISTINCT`s, windows and left joins. `is_empty` is asked about plans that give repeats.
pub fn unique_keys(
    plan: &Plan,
    tables: &Sources,
    declaration: &Declaration,
    is_empty: &mut dyn FnMut(Plan) -> bool,
) -> Result<Vec<UniqueKey>> {
    let mut likely = BTreeMap::new();
    for grouping in inner_groupings(plan, false) {
        if !acting_in(grouping, declaration).is_empty() {
            grouping.walk(&mut |operator| likely.extend(likely_keys(operator, tables)));
        }
    }
    let (mut questions, mut fresh) = (vec![], Fresh::default());
    for (key, scan) in likely {
        questions.push((key, repeats(scan.clone(), scan.columns())?.renumbered(&mut fresh)));
    }
    // Most often one question settles all small tables.
    let is_small = |key: &UniqueKey| tables[&key.table].rows <= SMALL_TABLE_ROWS;
    let inputs = Vec::from_iter(questions.iter().filter(|(key, _)| is_small(key)).map(|(_, repeats)| repeats.clone()));
    let are_settled = inputs.len() > 1 && is_empty(Plan::Union { inputs, columns: vec![] });
    let if_unique = |(key, repeats)| ((are_settled && is_small(&key)) || is_empty(repeats)).then_some(key);
    Ok(questions.into_iter().filter_map(if_unique).collect())
}

fn inner_groupings(plan: &Plan, is_inner: bool) -> Vec<&Plan> {
    let is_varied = |node: &Plan| matches!(node, Plan::Vary { .. });
    match plan {
        Plan::Window { window, .. } if !window.partition.is_empty() => vec![plan],
        Plan::Aggregate { keys, .. } if is_inner && !keys.is_empty() => vec![plan],
        Plan::Aggregate { aggregates, .. } if counted(aggregates).next().is_some() => vec![plan],
        Plan::Join { kind: JoinKind::Left, right, .. } if is_inner && right.contains(&is_varied) => vec![plan],
        Plan::Aggregate { input, .. } => inner_groupings(input, true),
        _ => plan.inputs().into_iter().flat_map(|input| inner_groupings(input, is_inner)).collect(),
    }
}

/// The keys that an operator joins or groups by and that seem unique, each with a scan of it.
fn likely_keys(operator: &Plan, tables: &Sources) -> Vec<(UniqueKey, Plan)> {
    let (mut used, mut looked_up): (Vec<Column>, Vec<Column>) = match operator {
        Plan::Aggregate { keys, .. } => (keys.clone(), vec![]),
        Plan::Window { window, input } => {
            let sorted =
                Vec::from_iter(window.partition.iter().copied().chain(window.order.iter().map(|key| key.column)));
            // A rule that is picked by its date or priority is unique in that and in what it is looked up by.
            let mut picked_by = Vec::from_iter(sorted.iter().copied().take(window.partition.len() + 1));
            input.walk(&mut |below| picked_by.extend(equated_by(below).0));
            (sorted, picked_by)
        }
        Plan::Join { .. } => equated_by(operator),
        _ => return vec![],
    };
    [&mut used, &mut looked_up].into_iter().for_each(|columns| add_captured(operator, columns));
    let mut found = vec![];
    operator.walk(&mut |scan| {
        let Plan::Scan { source, columns } = scan else { return };
        let Some(table) = tables.get(source) else { return };
        let among = |wanted: &[Column]| Vec::from_iter(columns.iter().copied().filter(|(_, own)| wanted.contains(own)));
        let seems_unique = |key: &Vec<(usize, Column)>| {
            let values: f64 = key.iter().map(|(position, _)| table.columns[*position].distinct as f64).product();
            !key.is_empty() && values >= NEAR_UNIQUE * table.rows as f64
        };
        // An id is likelier to be unique than a time with as many values.
        let singles = among(&used).into_iter().sorted_by_key(|(_, column)| !column.ty.is_integer());
        let is_small = table.rows <= SMALL_TABLE_ROWS;
        let keys = singles.map(|column| vec![column]).chain(is_small.then(|| among(&looked_up)));
        for columns in keys.filter(seems_unique).take(if is_small { usize::MAX } else { 1 }) {
            let positions = columns.iter().map(|(position, _)| *position).collect();
            found
                .push((UniqueKey { table: source.clone(), positions }, Plan::Scan { source: source.clone(), columns }));
        }
    });
    found
}

/// The columns in a join's keys: all of them, and those of its right side.
fn equated_by(operator: &Plan) -> (Vec<Column>, Vec<Column>) {
    let Plan::Join { kind: JoinKind::Inner | JoinKind::Left, left, on, .. } = operator else {
        return Default::default();
    };
    let keys = join_keys(on, &left.columns()).0;
    let sides = keys.iter().flat_map(|key| [&key.left, &key.right]);
    (sides.filter_map(plain).collect(), keys.iter().filter_map(|key| plain(&key.right)).collect())
}

/// Adds the columns that these are at the baseline, below a `Vary` or a union with inserted rows.
fn add_captured(plan: &Plan, columns: &mut Vec<Column>) {
    plan.walk(&mut |operator| {
        let pairs: Vec<(Column, Column)> = match operator {
            Plan::Union { inputs, columns } => columns.iter().copied().zip(inputs[0].columns()).collect(),
            Plan::Vary { vary, .. } => {
                let before = |position| vary.before.iter().find(|(at, _)| *at == position).map(|(_, own)| *own);
                vary.after.iter().filter_map(|(position, after)| Some((*after, before(*position)?))).collect()
            }
            _ => vec![],
        };
        let captured = Vec::from_iter(pairs.into_iter().filter(|(own, _)| columns.contains(own)).map(|(_, own)| own));
        columns.extend(captured);
    });
}

/// The column that a key is, but for casts that keep different values apart.
pub fn plain(key: &Expr) -> Option<Column> {
    match key {
        Expr::Column(column) if !column.ty.has_synonyms() => Some(*column),
        Expr::Call { function: Function::Cast, args, ty } if args[0].ty().is_integer() && ty.is_number() => {
            plain(&args[0])
        }
        _ => None,
    }
}

/// A row for each key without a NULL that several of the rows have.
pub fn repeated(rows: &Plan, keys: &[Column]) -> Result<Plan> {
    let keys: Vec<Column> = keys.iter().copied().collect::<BTreeSet<_>>().into_iter().collect();
    repeats(rows.clone().filter(keys.iter().map(|key| not(is_null((*key).into()))).collect()), keys)
}

fn repeats(rows: Plan, keys: Vec<Column>) -> Result<Plan> {
    let count = Fresh::after([&rows]).column(Type::Int8);
    let counted = rows.aggregate(keys, vec![(count, Aggregate::count_rows())]);
    Ok(counted.filter(vec![Expr::call(Function::Greater, vec![count.into(), Expr::integer(1)])?]).keep(vec![]))
}
