//! From our operators to DataFusion's.
//!
//! Lowering goes down with the columns that are wanted, and comes up with [`Rows`]: an operator, and the expressions
//! that are still to be computed on it. They wait so that a whole chain, and the aggregate on top, becomes one step.

use std::collections::BTreeSet;
use std::sync::Arc;

use algebra::{Fresh, Plan, SortKey, Source};
use arrow::compute::SortOptions;
use datafusion::physical_expr::{LexOrdering, PhysicalExpr, PhysicalSortExpr, expressions};
use datafusion::physical_plan::Partitioning;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use exact::{Aggregate, Code, Column, Error, Expr, Function, Result, Value, Vector};

use crate::compute::{Chain, Compute, Link};
use crate::failure::ours;
use crate::group::Group;
use crate::input::Read;
use crate::lookup::{Links, Lookup};
use crate::step::{Operator, StepExec, partitions};
use crate::{Input, Inputs, batch, schema};

/// The most rows that a sort under a limit keeps in a heap, which cannot spill.
const TOP_ROWS_MAX: usize = 100_000;

pub(crate) type Wanted = BTreeSet<Column>;

pub(crate) struct Rows {
    operator: Operator,
    columns: Vec<Column>,
    pending: Links,
}

impl Rows {
    pub fn new(operator: Operator, columns: Vec<Column>) -> Rows {
        Rows { operator, columns, pending: Links::default() }
    }

    pub fn filter(&mut self, condition: Expr) {
        self.pending.links.push(Link::Filter(condition));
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

pub(crate) struct Lowering<'a> {
    inputs: &'a Inputs,
    parallelism: usize,
    fresh: Fresh,
}

impl<'a> Lowering<'a> {
    pub fn new(plan: &Plan, inputs: &'a Inputs, parallelism: usize) -> Lowering<'a> {
        Lowering { inputs, parallelism, fresh: Fresh::after([plan]) }
    }

    pub fn root(&mut self, plan: &Plan) -> Result<Operator> {
        let columns = plan.columns();
        let rows = self.lower(plan, columns.iter().copied().collect(), None)?;
        Ok(rows.finish(&columns))
    }

    /// Rows with at least those of the `wanted` columns that the plan has. Only the `first_rows` will be read.
    pub fn lower(&mut self, plan: &Plan, wanted: Wanted, first_rows: Option<usize>) -> Result<Rows> {
        let with_reads = || &wanted | &plan.reads();
        match plan {
            Plan::Scan { source, columns } => self.scan(source, columns, &wanted),
            Plan::Values { columns, rows } => values(columns, rows),
            Plan::Keep { input, .. } => self.lower(input, wanted, first_rows),
            Plan::Extend { input, column, value } => {
                let mut rows = self.lower(input, with_reads(), first_rows)?;
                rows.pending.extend(*column, value.clone(), &mut self.fresh);
                Ok(rows)
            }
            Plan::Filter { input, conditions } => {
                let mut rows = self.lower(input, with_reads(), None)?;
                conditions.iter().for_each(|condition| rows.pending.filter(condition.clone(), &mut self.fresh));
                Ok(rows)
            }
            Plan::Join { left, .. } if let Some(mut lookup) = Lookup::of(plan, self.inputs, &mut self.fresh) => {
                let (mut rows, conditions) =
                    (self.lower(left, with_reads(), None)?, std::mem::take(&mut lookup.conditions));
                rows.pending.look_up(lookup, &mut self.fresh);
                conditions.into_iter().for_each(|condition| rows.pending.filter(condition, &mut self.fresh));
                Ok(rows)
            }
            Plan::Join { kind, left, right, on } if kind.is_existence_test() => {
                let (right, on) = algebra::condense(left, right, on, &mut self.fresh)?;
                self.join(*kind, left, &right, &on, &wanted)
            }
            Plan::Join { kind, left, right, on } => self.join(*kind, left, right, on, &wanted),
            Plan::Aggregate { input, keys, aggregates, additive } => {
                let rows = self.lower(input, plan.reads(), None)?;
                self.aggregate(rows, plan.reads(), keys, aggregates, *additive)
            }
            Plan::Window { input, window } => self.window(input, window, with_reads()),
            Plan::Series { input, column, series } => self.series(input, *column, series, with_reads()),
            Plan::Union { inputs, columns } => {
                let branches = inputs.iter().map(|input| self.root(input)).collect::<Result<Vec<_>>>()?;
                if branches.is_empty() {
                    return values(columns, &[]);
                }
                Ok(Rows::new(UnionExec::try_new(branches).map_err(ours)?, columns.clone()))
            }
            Plan::Sort { input, keys } => {
                let rows = self.lower(input, with_reads(), None)?;
                Ok(self.sort(rows, among(input, &wanted), keys, first_rows))
            }
            Plan::Limit { input, offset, count } => {
                let offset = row_count(offset, "OFFSET", Code::new(b"2201X"))?.unwrap_or(0);
                let count = row_count(count, "LIMIT", Code::new(b"2201W"))?;
                let columns = among(input, &wanted);
                if count == Some(0) {
                    return values(&columns, &[]);
                }
                let first_rows = count.map(|count| count.saturating_add(offset));
                let input = self.lower(input, wanted, first_rows)?.finish(&columns);
                Ok(Rows::new(Arc::new(GlobalLimitExec::new(one_partition(input), offset, count)), columns))
            }
            Plan::Vary { .. } => Err(Error::internal("a plan was run before its scenario was filled in")),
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

    fn scan(&self, source: &Source, columns: &[(usize, Column)], wanted: &Wanted) -> Result<Rows> {
        let input = self.inputs.get(source).ok_or_else(|| Error::internal(format!("no input for {source}")))?;
        let mut columns: Vec<_> = columns.iter().filter(|(_, column)| wanted.contains(column)).copied().collect();
        columns.sort();
        let mut pending = Links::default();
        columns.dedup_by(|(position, copy), (first_position, first)| {
            pending.links.extend((position == first_position).then(|| Link::Extend(*copy, Expr::Column(*first))));
            position == first_position
        });
        let (positions, columns): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
        let mut operator = read(input.clone(), positions, &columns);
        if self.parallelism > 1 {
            operator = repartition(operator, Partitioning::RoundRobinBatch(self.parallelism))?;
        }
        Ok(Rows { operator, columns, pending })
    }

    fn aggregate(
        &mut self,
        mut rows: Rows,
        reads: Wanted,
        keys: &[Column],
        aggregates: &[(Column, Aggregate)],
        additive: bool,
    ) -> Result<Rows> {
        if partitions(&rows.operator) > 1 && !additive {
            let columns: Vec<_> = reads.iter().copied().collect();
            let spread = rows.finish(&columns);
            let together = if keys.is_empty() || self.parallelism == 1 {
                one_partition(spread)
            } else {
                let keys = keys.iter().map(|key| reference(&columns, *key)).collect();
                repartition(spread, Partitioning::Hash(keys, self.parallelism))?
            };
            rows = Rows::new(together, columns);
        }
        let (mut keys, mut aggregates) = (keys.to_vec(), aggregates.to_vec());
        aggregates.iter_mut().for_each(|(_, aggregate)| rows.pending.hoist(&mut aggregate.argument, &mut self.fresh));
        let numbered = rows.pending.number(&mut keys, &mut self.fresh);
        let arguments: Vec<&Expr> = aggregates.iter().map(|(_, aggregate)| &aggregate.argument).collect();
        let guards = rows.pending.guards(&arguments, &mut self.fresh);
        let reads = arguments.into_iter().flat_map(Expr::columns).chain(guards.iter().flatten().chain(&keys).copied());
        let chain = Chain::new(rows.columns, rows.pending.links, reads);
        let group = Group::new(chain, &keys, &aggregates, additive).guarded(guards);
        let (columns, schema) = (group.outputs.clone(), group.schema.clone());
        let mut groups = Rows::new(StepExec::operator(Arc::new(group), vec![rows.operator], schema), columns);
        numbered.into_iter().for_each(|lookup| groups.pending.look_up(lookup, &mut self.fresh));
        Ok(groups)
    }

    fn sort(&mut self, mut rows: Rows, mut columns: Vec<Column>, keys: &[SortKey], first_rows: Option<usize>) -> Rows {
        let Some(ordering) = self.ordering(&mut rows, &mut columns, keys) else { return rows };
        let sort = SortExec::new(ordering, one_partition(rows.finish(&columns)));
        Rows::new(Arc::new(sort.with_fetch(first_rows.filter(|rows| *rows <= TOP_ROWS_MAX))), columns)
    }

    /// An operator with these columns, each of whose streams is sorted. Rows that agree on `together` are in one stream.
    pub fn sort_within(
        &mut self,
        mut rows: Rows,
        columns: &[Column],
        together: &[Column],
        keys: &[SortKey],
    ) -> Result<Operator> {
        let mut with_keys = columns.to_vec();
        let ordering = self.ordering(&mut rows, &mut with_keys, keys);
        let mut operator = rows.finish(&with_keys);
        operator = if together.is_empty() || self.parallelism == 1 {
            one_partition(operator)
        } else {
            let keys = together.iter().map(|key| reference(&with_keys, *key)).collect();
            repartition(operator, Partitioning::Hash(keys, self.parallelism))?
        };
        if let Some(ordering) = ordering {
            operator = Arc::new(SortExec::new(ordering, operator).with_preserve_partitioning(true));
        }
        Ok(Rows::new(operator, with_keys).finish(columns))
    }

    /// Adds the keys to `columns`, in a form whose bytes sort as their values do. None, if there are no keys.
    fn ordering(&mut self, rows: &mut Rows, columns: &mut Vec<Column>, keys: &[SortKey]) -> Option<LexOrdering> {
        let mut ordering = vec![];
        for key in keys {
            let column = self.computed(rows, canonical(key.column.into()));
            if !columns.contains(&column) {
                columns.push(column);
            }
            let options = SortOptions { descending: key.descending, nulls_first: key.nulls_first };
            ordering.push(PhysicalSortExpr::new(reference(columns, column), options));
        }
        LexOrdering::new(ordering)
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

fn repartition(operator: Operator, partitioning: Partitioning) -> Result<Operator> {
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
    Ok(Rows::new(read(Input::Batches(vec![batch]), (0..columns.len()).collect(), columns), columns.to_vec()))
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
