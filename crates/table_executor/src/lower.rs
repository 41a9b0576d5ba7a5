//! From our operators to DataFusion's.
//!
//! Lowering goes down with a [`Demand`], and comes up with [`Rows`]: an operator, and the expressions that are still to
//! be computed on it. They wait so that a whole chain, and the aggregate on top, becomes one step.
//!
//! It is already part of running the plan, because a join reads its right side before it chooses how to join, and before
//! its left side is lowered (see [`crate::join`]).

use std::collections::BTreeMap;
use std::sync::Arc;

use algebra::{Estimate, Fresh, Plan, Source};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::{PhysicalExpr, expressions};
use datafusion::physical_plan::Partitioning;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::union::UnionExec;
use exact::{Code, Column, Columns, Error, Expr, Function, Result, Value, Vector};
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::bounds::Pause;
use crate::compute::{Compute, Link};
use crate::failure::ours;
use crate::input::Read;
use crate::join::Links;
use crate::recursion::Quota;
use crate::scan::{RowTest, RowTests, TableScan};
use crate::step::{Operator, StepExec, partitions};
use crate::window::is_over_parts;
use crate::{Input, Inputs, Options, batch, schema};

/// Fewer rows are not worth a further core.
const PARTITION_ROWS_MIN: usize = 16_384;

pub(crate) type Wanted = Columns;

/// What the operators above need of a plan's rows.
#[derive(Clone, Default)]
pub(crate) struct Demand {
    /// At least those of these columns that the plan has.
    pub columns: Wanted,
    /// A row that fails one of these may be left out.
    pub tests: RowTests,
    /// Only so many will be read.
    pub first_rows: Option<usize>,
}

impl Demand {
    /// All rows, with these columns.
    pub fn of(columns: impl IntoIterator<Item = Column>) -> Demand {
        Demand { columns: columns.into_iter().collect(), ..Demand::default() }
    }

    /// What this asks of the input of an operator that makes one row, or none, of each.
    fn through(mut self, operator: &Plan, input: &Plan) -> Demand {
        self.columns.extend(operator.reads());
        if self.tests.is_empty() { self } else { Demand { tests: self.tests.over(&input.columns()), ..self } }
    }
}

/// An operator, and what is still to be done to each of its rows.
pub(crate) struct Rows {
    pub operator: Operator,
    /// The operator's.
    pub columns: Vec<Column>,
    pub pending: Links,
}

impl Rows {
    pub fn new(operator: Operator, columns: Vec<Column>) -> Rows {
        Rows { operator, columns, pending: Links::default() }
    }

    /// No rows.
    pub fn none(columns: Vec<Column>) -> Rows {
        Rows::read(Input::Batches(vec![]), columns)
    }

    /// The rows of an input that has just these columns.
    pub fn read(input: Input, columns: Vec<Column>) -> Rows {
        Rows::new(read(input, (0..columns.len()).collect(), &columns), columns)
    }

    /// An operator with just these columns.
    pub fn finish(self, columns: &[Column]) -> Operator {
        let plain = || self.operator.schema() == schema(columns.iter().map(|column| column.ty));
        if self.pending.links.is_empty() && self.columns == columns && plain() {
            return self.operator;
        }
        let compute = Compute::new(self.columns, self.pending.links, columns.to_vec());
        let schema = compute.schema.clone();
        StepExec::operator(Arc::new(compute), vec![self.operator], schema)
    }
}

/// The state of one plan's lowering.
pub(crate) struct Lowering<'a> {
    inputs: &'a Inputs,
    pub options: &'a Options,
    pub context: Arc<TaskContext>,
    pub fresh: Fresh,
    /// For the joins' sides, which the operators will refer to until the plan has run.
    pub reservations: Vec<MemoryReservation>,
    /// For the recursions that are yet to be lowered, by the columns that number their rounds.
    pub quotas: BTreeMap<Column, Arc<Quota>>,
}

impl<'a> Lowering<'a> {
    pub fn new(plan: &Plan, inputs: &'a Inputs, options: &'a Options, context: Arc<TaskContext>) -> Lowering<'a> {
        Lowering {
            inputs,
            options,
            context,
            fresh: Fresh::after([plan]),
            reservations: vec![],
            quotas: BTreeMap::new(),
        }
    }

    /// An operator with exactly the plan's columns, whose rows need not fail the `tests`.
    pub async fn root(&mut self, plan: &Plan, tests: RowTests) -> Result<Operator> {
        let columns = plan.columns();
        let rows = self.lower(plan, Demand { tests, ..Demand::of(columns.clone()) }).await?;
        Ok(rows.finish(&columns))
    }

    pub fn lower<'b>(&'b mut self, plan: &'b Plan, demand: Demand) -> BoxFuture<'b, Result<Rows>> {
        match plan {
            Plan::Scan { source, columns } => self.scan(plan, source, columns, demand).boxed(),
            Plan::Values { columns, rows } => std::future::ready(values(columns, rows)).boxed(),
            Plan::Keep { input, .. } => self.lower(input, demand),
            Plan::Extend { .. } | Plan::Filter { .. } if is_over_parts(plan) => {
                self.series(plan, demand.columns).boxed()
            }
            Plan::Extend { input, column, value } => self.extend(plan, input, *column, value, demand).boxed(),
            Plan::Filter { input, conditions } => self.filter(input, conditions, demand.through(plan, input)).boxed(),
            Plan::Join { kind, left, right, on } => self.join(*kind, left, right, on, demand).boxed(),
            Plan::Aggregate { .. } => self.aggregate(plan, demand).boxed(),
            Plan::Window { input, window } => self.window(input, window, &demand.columns | &plan.reads()).boxed(),
            Plan::Series { .. } => self.series(plan, demand.columns).boxed(),
            Plan::Union { inputs, columns } => self.union(inputs, columns, demand).boxed(),
            Plan::Recursion { inputs, recursion } => self.recursion(inputs, recursion).boxed(),
            Plan::Sort { input, keys } => self.sort(input, keys, demand).boxed(),
            Plan::Limit { input, offset, count } => self.limit(input, offset, count, demand).boxed(),
            Plan::Vary { .. } => {
                std::future::ready(Err(Error::internal("a plan was run before its scenario was filled in"))).boxed()
            }
        }
    }

    /// A column of `rows` that holds this value.
    pub fn computed(&mut self, rows: &mut Rows, value: Expr) -> Column {
        if let Expr::Column(column) = value {
            return column;
        }
        let column = self.fresh.column(value.ty());
        rows.pending.extend(column, value, &mut self.fresh);
        column
    }

    pub fn estimate(&self, plan: &Plan) -> Estimate {
        Estimate::of(plan, &self.options.statistics)
    }

    /// Whether the plan has a scan that can make use of [`RowTests`].
    pub fn reads_files(&self, plan: &Plan) -> bool {
        plan.sources().iter().any(|source| matches!(self.inputs.get(source), Some(Input::Parquet(_))))
    }

    /// How many cores so many rows deserve.
    pub fn partitions_for(&self, rows: f64) -> usize {
        (rows as usize / self.options.thresholds.shrink(PARTITION_ROWS_MIN)).clamp(1, self.options.parallelism)
    }

    /// The operator's rows, of which there should be so many, dealt to as many cores as they deserve.
    pub fn spread(&self, operator: Operator, rows: f64) -> Result<Operator> {
        let wanted = self.partitions_for(rows);
        if partitions(&operator) * 2 > wanted {
            return Ok(operator);
        }
        repartition(operator, Partitioning::RoundRobinBatch(wanted))
    }

    async fn scan(&self, plan: &Plan, source: &Source, columns: &[(usize, Column)], demand: Demand) -> Result<Rows> {
        let input = self.inputs.get(source).ok_or_else(|| Error::internal(format!("no input for {source}")))?;
        let is_wanted = |column: &Column| demand.columns.contains(column);
        let mut columns: Vec<_> = columns.iter().filter(|(_, column)| is_wanted(column)).copied().collect();
        columns.sort();
        let mut pending = Links::default();
        columns.dedup_by(|(position, copy), (first_position, first)| {
            pending.links.extend((position == first_position).then(|| Link::Extend(*copy, Expr::Column(*first))));
            position == first_position
        });
        let (positions, own): (Vec<_>, Vec<_>) = columns.iter().copied().unzip();

        let estimate = self.estimate(plan);
        let rows_read = demand.first_rows.map_or(estimate.rows, |first| estimate.rows.min(first as f64));
        let operator = match input {
            Input::Parquet(files) => {
                let tests = demand.tests.over(&own);
                let row_filter = tests.worth_filtering(&estimate);
                let partitions = self.partitions_for(rows_read);
                let scan = TableScan { files, columns: &columns, tests: &tests, row_filter, partitions };
                match scan.operator(&self.context).await? {
                    Some(operator) => Pause::after(operator),
                    None => Rows::none(own.clone()).operator,
                }
            }
            _ => self.spread(read(input.clone(), positions, &own), rows_read)?,
        };
        Ok(Rows { operator, columns: own, pending })
    }

    async fn extend(
        &mut self,
        plan: &Plan,
        input: &Plan,
        column: Column,
        value: &Expr,
        mut demand: Demand,
    ) -> Result<Rows> {
        demand.tests.substitute(column, value);
        let mut rows = self.lower(input, demand.through(plan, input)).await?;
        rows.pending.extend(column, value.clone(), &mut self.fresh);
        Ok(rows)
    }

    async fn filter(&mut self, input: &Plan, conditions: &[Expr], mut demand: Demand) -> Result<Rows> {
        conditions.iter().for_each(|condition| demand.tests.push(RowTest::is_true(condition.clone())));
        let mut rows = self.lower(input, Demand { first_rows: None, ..demand }).await?;
        conditions.iter().for_each(|condition| rows.pending.filter(condition.clone(), &mut self.fresh));
        Ok(rows)
    }

    async fn union(&mut self, inputs: &[Plan], columns: &[Column], demand: Demand) -> Result<Rows> {
        let mut branches = vec![];
        for input in inputs {
            let names = columns.iter().copied().zip(input.columns()).collect();
            branches.push(self.root(input, demand.tests.renamed(&names)).await?);
        }
        if branches.is_empty() {
            return Ok(Rows::none(columns.to_vec()));
        }
        Ok(Rows::new(UnionExec::try_new(branches).map_err(ours)?, columns.to_vec()))
    }

    async fn limit(&mut self, input: &Plan, offset: &Expr, count: &Expr, demand: Demand) -> Result<Rows> {
        let offset = row_count(offset, "OFFSET", Code::new(b"2201X"))?.unwrap_or(0);
        let count = row_count(count, "LIMIT", Code::new(b"2201W"))?;
        let columns = among(input, &demand.columns);
        if count == Some(0) {
            return Ok(Rows::none(columns));
        }
        let first_rows = count.map(|count| count.saturating_add(offset));
        let input = self.lower(input, Demand { first_rows, ..Demand::of(demand.columns) }).await?.finish(&columns);
        Ok(Rows::new(Arc::new(GlobalLimitExec::new(one_partition(input), offset, count)), columns))
    }
}

/// The value in a form that is identical wherever it is equal.
pub(crate) fn canonical(value: Expr) -> Expr {
    let ty = value.ty();
    if ty.has_synonyms() { Expr::Call { function: Function::Canonical, args: vec![value], ty } } else { value }
}

pub(crate) fn among(plan: &Plan, wanted: &Wanted) -> Vec<Column> {
    wanted.intersection(&plan.columns().into_iter().collect()).copied().collect()
}

pub(crate) fn position(columns: &[Column], column: Column) -> usize {
    columns.iter().position(|other| *other == column).expect("an operator reads only columns of its input")
}

pub(crate) fn reference(columns: &[Column], column: Column) -> Arc<dyn PhysicalExpr> {
    let position = position(columns, column);
    Arc::new(expressions::Column::new(&format!("c{position}"), position))
}

pub(crate) fn one_partition(operator: Operator) -> Operator {
    if partitions(&operator) == 1 { operator } else { Arc::new(CoalescePartitionsExec::new(operator)) }
}

pub(crate) fn repartition(operator: Operator, partitioning: Partitioning) -> Result<Operator> {
    Ok(Arc::new(RepartitionExec::try_new(operator, partitioning).map_err(ours)?))
}

fn read(input: Input, positions: Vec<usize>, columns: &[Column]) -> Operator {
    let schema = schema(columns.iter().map(|column| column.ty));
    StepExec::operator(Arc::new(Read { input, positions, schema: schema.clone() }), vec![], schema)
}

fn values(columns: &[Column], rows: &[Vec<Expr>]) -> Result<Rows> {
    let array = |(position, column): (usize, &Column)| {
        let values = rows.iter().map(|row| constant(&row[position])).collect::<Result<Vec<_>>>()?;
        Ok(Vector::from_values(&values, column.ty).to_arrow())
    };
    let arrays = columns.iter().enumerate().map(array).collect::<Result<_>>()?;
    let batch = batch(&schema(columns.iter().map(|column| column.ty)), arrays, rows.len())?;
    Ok(Rows::read(Input::Batches(vec![batch]), columns.to_vec()))
}

fn constant(expr: &Expr) -> Result<Value> {
    match expr {
        Expr::Literal(value, _) => Ok(value.clone()),
        _ => Ok(expr.evaluate(1, &|column| panic!("a constant reads {column:?}"))?.value(0)),
    }
}

fn row_count(expr: &Expr, clause: &str, if_negative: Code) -> Result<Option<usize>> {
    let Value::Int(count) = constant(expr)? else { return Ok(None) };
    usize::try_from(count).map(Some).map_err(|_| Error::new(if_negative, format!("{clause} must not be negative")))
}
