//! Walks a plan from its sources up. Each operator yields frames: at least one, and mostly one for each segment.

use std::collections::BTreeMap;

use algebra::{JoinKind, Plan, SortKey, Source, join_keys};
use arrow::compute::{SortColumn, SortOptions, lexsort_to_indices};
use exact::{Column, Error, Expr, Function, Result, Value, Vector};

use crate::aggregate::aggregate;
use crate::context::{Context, Limits, Trace};
use crate::frame::Frame;
use crate::join::Join;
use crate::table::{Columns, Table};
use crate::{Batch, Terms};

/// A piece of a source.
#[derive(Clone, Debug)]
pub enum Part {
    Terms(Terms),
    Rows(Batch),
}

pub type Inputs = BTreeMap<Source, Vec<Part>>;

#[derive(Clone, Debug)]
pub struct Answer {
    /// With the columns of [`Plan::columns`].
    pub batch: Batch,
    pub trace: Trace,
}

/// Runs a plan without `Vary` or parameters.
///
/// It declines with `Code::OUT_OF_MEMORY` if the plan needs more memory than allowed, and an error for which
/// `Code::is_about_data` holds may come from a row that the plan would never reach. In both cases the general executor
/// has the last word. An answer is always right.
pub fn run(plan: &Plan, inputs: &Inputs, limits: Limits) -> Result<Answer> {
    let mut run = Run { inputs, context: Context::new(plan, limits) };
    let columns = plan.columns();
    let table = run.table(plan, &columns.iter().copied().collect())?;
    run.context.claim(table.rows, columns.len())?;
    let batch = Batch { rows: table.rows, columns: columns.into_iter().map(|column| table.vector(column)).collect() };
    Ok(Answer { batch, trace: run.context.trace })
}

struct Run<'a> {
    inputs: &'a Inputs,
    context: Context<'a>,
}

/// Those of `columns` that a plan has.
fn within(columns: &Columns, plan: &Plan) -> Columns {
    plan.columns().into_iter().filter(|column| columns.contains(column)).collect()
}

fn constant(expr: &Expr) -> Result<Value> {
    Ok(expr.evaluate(1, &|_| unreachable!("it reads no column"))?.value(0))
}

impl Run<'_> {
    /// The plan's rows, with at least the `needed` columns.
    fn frames(&mut self, plan: &Plan, needed: &Columns) -> Result<Vec<Frame>> {
        self.context.check_cancel()?;
        let and_reads = || needed | &plan.reads();
        let table = match plan {
            Plan::Scan { source, columns } => return self.scan(source, columns, needed),
            Plan::Keep { input, .. } => return self.frames(input, needed),
            Plan::Extend { input, column, value } if !needed.contains(column) && !value.can_fail() => {
                return self.frames(input, needed);
            }
            Plan::Extend { input, column, value } => {
                let mut below = and_reads();
                below.remove(column);
                let mut frames = self.frames(input, &below)?;
                frames.iter_mut().for_each(|frame| frame.extend(*column, value, &mut self.context));
                return Ok(frames);
            }
            Plan::Filter { input, conditions } => {
                let mut frames = self.frames(input, &and_reads())?;
                for frame in &mut frames {
                    conditions.iter().for_each(|condition| frame.filter(condition, &mut self.context));
                }
                return Ok(frames);
            }
            Plan::Join { kind, left, right, on } => return self.join(*kind, (left, right), on, needed),
            Plan::Union { inputs, columns } => return self.union(inputs, columns, needed),
            Plan::Aggregate { input, keys, aggregates, additive } => {
                let frames = self.frames(input, &plan.reads())?;
                let tables =
                    aggregate(frames, &keys.iter().copied().collect(), aggregates, *additive, &mut self.context)?;
                return Ok(tables.into_iter().map(Frame::from).collect());
            }
            Plan::Values { columns, rows } => {
                let vector = |(index, column): (usize, &Column)| {
                    let values: Vec<Value> = rows.iter().map(|row| constant(&row[index])).collect::<Result<_>>()?;
                    Ok((*column, Vector::from_values(&values, column.ty)))
                };
                Table::flat(rows.len(), columns.iter().enumerate().map(vector).collect::<Result<Vec<_>>>()?)
            }
            Plan::Sort { input, keys } => sort(&self.table(input, &and_reads())?, keys)?,
            Plan::Limit { input, offset, count } => limit(&self.table(input, needed)?, offset, count)?,
            Plan::Vary { .. } => return Err(Error::internal("a plan was run before its scenario was filled in")),
        };
        Ok(vec![table.into()])
    }

    fn table(&mut self, plan: &Plan, needed: &Columns) -> Result<Table> {
        let frames = self.frames(plan, needed)?;
        let tables = frames.into_iter().map(|frame| frame.settle(needed, &mut self.context)).collect::<Result<_>>()?;
        self.concat(tables, needed)
    }

    fn concat(&mut self, tables: Vec<Table>, columns: &Columns) -> Result<Table> {
        if tables.len() != 1 {
            self.context.claim(tables.iter().map(|table| table.rows).sum(), columns.len())?;
        }
        Ok(Table::concat(tables, columns))
    }

    fn scan(&mut self, source: &Source, columns: &[(usize, Column)], needed: &Columns) -> Result<Vec<Frame>> {
        let parts = self.inputs.get(source).ok_or_else(|| Error::internal(format!("{source:?} was not supplied")))?;
        let columns: Vec<_> = columns.iter().copied().filter(|(_, column)| needed.contains(column)).collect();
        let (mut frames, mut batches) = (vec![], vec![]);
        for part in parts {
            match part {
                Part::Terms(terms) => {
                    self.context.trace.terms_read += terms.rows() as u64;
                    frames.push(terms.frame(&columns)?);
                }
                Part::Rows(batch) => {
                    let vectors = columns.iter().map(|(position, column)| (*column, batch.columns[*position].clone()));
                    batches.push(Table::flat(batch.rows, vectors));
                }
            }
        }
        if frames.is_empty() || !batches.is_empty() {
            frames.push(self.concat(batches, needed)?.into());
        }
        Ok(frames)
    }

    fn join(
        &mut self,
        kind: JoinKind,
        (left, right): (&Plan, &Plan),
        on: &[Expr],
        needed: &Columns,
    ) -> Result<Vec<Frame>> {
        let (keys, rest) = join_keys(on, &left.columns());
        let with = |exprs: &[Expr]| needed.iter().copied().chain(exprs.iter().flat_map(Expr::columns)).collect();
        let (read, kept): (Columns, Columns) = (with(on), with(&rest));
        let table = self.table(right, &within(&read, right))?;
        let join = Join::new(kind, (&keys, &rest), (within(&kept, left), within(&kept, right)), table)?;
        // Which right rows have no partner can be told only from all left rows together.
        let frames = match kind {
            JoinKind::Full => vec![self.table(left, &within(&read, left))?.into()],
            _ => self.frames(left, &within(&read, left))?,
        };
        frames.into_iter().map(|frame| join.apply(frame, &mut self.context)).collect()
    }

    fn union(&mut self, inputs: &[Plan], columns: &[Column], needed: &Columns) -> Result<Vec<Frame>> {
        let mut all = vec![];
        for input in inputs {
            let names: Vec<_> =
                input.columns().into_iter().zip(columns).filter(|(_, name)| needed.contains(name)).collect();
            for mut frame in self.frames(input, &names.iter().map(|(column, _)| *column).collect())? {
                names.iter().for_each(|(column, name)| frame.extend(**name, &Expr::Column(*column), &mut self.context));
                all.push(frame);
            }
        }
        if all.is_empty() {
            all.push(Table::concat(vec![], needed).into());
        }
        Ok(all)
    }
}

fn sort(table: &Table, keys: &[SortKey]) -> Result<Table> {
    if keys.is_empty() {
        return Ok(table.clone());
    }
    let column = |&SortKey { column, descending, nulls_first }: &SortKey| {
        let mut key = Expr::Column(column);
        if column.ty.has_synonyms() {
            key = Expr::Call { function: Function::Canonical, args: vec![key], ty: column.ty };
        }
        let values = key.evaluate(table.rows, &|column| table.vector(column))?.to_arrow();
        Ok(SortColumn { values, options: Some(SortOptions { descending, nulls_first }) })
    };
    let columns: Vec<_> = keys.iter().map(column).collect::<Result<_>>()?;
    Ok(table.take(lexsort_to_indices(&columns, None).map_err(Error::internal)?.values()))
}

fn limit(table: &Table, offset: &Expr, count: &Expr) -> Result<Table> {
    let rows = |expr: &Expr, clause: &str, code: &[u8; 5]| match constant(expr)? {
        Value::Int(..0) => Err(Error::new(exact::Code::new(code), format!("{clause} must not be negative"))),
        Value::Int(rows) => Ok(Some(rows as usize)),
        _ => Ok(None),
    };
    let offset = rows(offset, "OFFSET", b"2201X")?.unwrap_or(0);
    let count = rows(count, "LIMIT", b"2201W")?.unwrap_or(usize::MAX);
    Ok(table.take(&(0..table.rows as u32).skip(offset).take(count).collect::<Vec<_>>()))
}
