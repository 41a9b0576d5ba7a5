//! The rows of a large table that have one of a few values, kept for all the plans that ask for them.
//!
//! One customer's calls lie all over his shard, so to find them costs a scan of it. When he changes, they are needed as they were
//! joined, as they are joined now, and for the keys of every further join.

use std::collections::BTreeSet;
use std::sync::Arc;

use algebra::{Plan, Selection, Source};
use dataflow::{Input, Inputs};
use exact::{Column, Expr, Function, Result, Type, Value};
use fallback::Fallback;
use provenance::Editor as _;
use tables::{Format, Relation};

use super::editor::{Editor, check_columns};

/// On all the nodes together that they are sent to.
const ROWS_MAX: u64 = 500_000;
const VALUES_MAX: usize = 1000;
/// They are kept if they lie among so many others, and are likely to be no more than one in so many.
const AMONG_MIN: u64 = 100_000;
const ONE_IN_MIN: u64 = 32;

pub(super) struct Excerpt {
    source: Source,
    position: usize,
    values: Vec<Value>,
    /// Absent if they were too many.
    rows: Option<Input>,
}

impl Editor<'_> {
    /// What the plan is to read, with excerpts in the place of tables. Those lie in no shard.
    pub async fn inputs_for(&mut self, plan: &Plan) -> Result<Inputs> {
        check_columns(plan)?;
        let mut inputs = Inputs::new();
        for source in plan.sources() {
            let excerpt = match self.few_values(plan, &source) {
                Some((position, values)) => self.excerpt(&source, position, values).await?,
                None => None,
            };
            inputs.insert(source.clone(), excerpt.unwrap_or_else(|| self.inputs[&source].clone()));
        }
        Ok(inputs)
    }

    fn rows_max(&self) -> u64 {
        ROWS_MAX / self.nodes().unwrap_or(1).max(1)
    }

    /// A position, and the values there of all the rows that the plan can use.
    fn few_values(&self, plan: &Plan, source: &Source) -> Option<(usize, Vec<Value>)> {
        let [among_min, one_in] = [AMONG_MIN, ONE_IN_MIN].map(|full| self.dataflow.thresholds.shrink(full));
        let table = self.inputs[source]
            .relation()
            .filter(|it| it.format == Format::Parquet && it.statistics.rows >= among_min)?;
        let selection = Selection::of(plan, source);
        self.read
            .get(source)?
            .iter()
            .filter(|at| table.types[**at].is_integer() || table.types[**at] == Type::Text)
            .find_map(|at| {
                let (values, distinct) = (selection.values_at(*at)?, table.statistics.columns[*at].distinct.max(1));
                let count = values.len() as u64;
                let are_few =
                    count * one_in <= distinct && table.statistics.rows / distinct * count <= self.rows_max() / 2;
                (are_few && (1..=VALUES_MAX).contains(&values.len()) && !values.iter().any(Value::is_null))
                    .then_some((*at, values))
            })
    }

    async fn excerpt(&mut self, source: &Source, position: usize, values: Vec<Value>) -> Result<Option<Input>> {
        let has_them = |it: &&Excerpt| {
            (&it.source, it.position) == (source, position) && values.iter().all(|value| it.values.contains(value))
        };
        if let Some(excerpt) = self.excerpts.iter().find(has_them) {
            return Ok(excerpt.rows.clone());
        }
        let table = self.inputs[source].relation().expect("it is stored");
        let args = vec![Column { id: position as u32, ty: table.types[position] }.into()];
        let is_listed = Expr::Call { function: Function::In(values.iter().cloned().collect()), args, ty: Type::Bool };
        let plan = padded_scan(source, table, &self.read[source], vec![is_listed]).first(self.rows_max());
        let rows = match self.collect(plan, &self.inputs).await {
            Err(error) if Fallback::InLots.follows(&error) => None,
            held => Some(held?).filter(|held| held.rows() < self.rows_max()).map(|held| Input::Rows(Arc::new(held))),
        };
        self.excerpts.push(Excerpt { source: source.clone(), position, values, rows: rows.clone() });
        Ok(rows)
    }
}

/// The rows that meet the conditions, with NULL at all other positions than these. A column's number is its position.
pub(super) fn padded_scan(
    source: &Source,
    rows: &Relation,
    positions: &BTreeSet<usize>,
    conditions: Vec<Expr>,
) -> Plan {
    let all = Vec::from_iter(rows.types.iter().zip(0..).map(|(ty, id)| Column { id, ty: *ty }));
    let (columns, unread): (Vec<_>, Vec<_>) =
        all.iter().copied().enumerate().partition(|(at, _)| positions.contains(at));
    let scan = Plan::Scan { source: source.clone(), columns }.filter(conditions);
    unread.into_iter().fold(scan, |plan, (_, column)| plan.extend(column, Expr::null(column.ty))).keep(all)
}
