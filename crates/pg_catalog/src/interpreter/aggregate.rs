//! Aggregates, and functions over windows.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use exact::{Error, Function, Result, Value};
use sqlparser::ast::{self, FunctionArgumentClause, FunctionArguments};

use super::order::SortKeys;
use super::{Compiler, Frame, Row, Scalar, Scope, evaluate_all, key_of, push_row};
use crate::limits;
use crate::types::{PgType, array_of, as_integer, as_str, joined};

/// PostgreSQL's others. They have to be known, since they make one row of none.
const LACKING: &str = "avg bit_and bit_or json_agg json_object_agg jsonb_agg jsonb_object_agg mode percentile_cont \
    percentile_disc stddev stddev_pop stddev_samp var_pop var_samp variance xmlagg";

pub(super) struct Aggregate {
    pub ty: PgType,
    inputs: Vec<Scalar>,
    filter: Option<Scalar>,
    order: SortKeys,
    is_distinct: bool,
    fold: Fold,
}

type OfRows = Rc<dyn Fn(&[&[Value]]) -> Result<Value>>;

enum Fold {
    Count,
    /// A function of the result so far and the next value that is not NULL.
    Running(Scalar),
    /// A function of the inputs of all rows, of which there is at least one.
    Whole(OfRows),
}

/// What an aggregate has of one group.
#[derive(Default)]
pub(super) struct Accumulated {
    so_far: Option<Value>,
    /// The sort keys of each row, and then its inputs.
    kept: Vec<Row>,
    seen: HashSet<Row>,
}

/// A call with `OVER`.
pub(super) struct Window {
    pub ty: PgType,
    partition: Vec<Scalar>,
    order: SortKeys,
    function: WindowFunction,
}

enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    Aggregate(Aggregate),
}

impl Compiler {
    /// Absent if the function is no aggregate.
    pub(super) fn aggregate(
        &self,
        name: &str,
        call: &ast::Function,
        inputs: &[Scalar],
        scope: &Scope,
    ) -> Result<Option<Aggregate>> {
        let FunctionArguments::List(list) = &call.args else { return Ok(None) };
        let mut inputs = inputs.to_vec();
        let given = inputs.first().map(|input| input.ty).filter(|ty| !ty.is_unknown()).unwrap_or(PgType::named("text"));
        let running = |ty: PgType, function| {
            let pair = [0, 1].map(|place| Scalar::column(PgType::of(ty.held_as()), place));
            self.exact(function, pair.into()).map(|step| (ty, Fold::Running(step)))
        };
        let (ty, fold) = match (name, inputs.len()) {
            ("count", 0 | 1) => (PgType::named("int8"), Fold::Count),
            ("min" | "bool_and" | "every", 1) => running(given, Function::Least)?,
            ("max" | "bool_or", 1) => running(given, Function::Greatest)?,
            ("sum", 1) => {
                let ty = match given.name() {
                    "int8" => PgType::named("numeric"),
                    _ if given.held_as().is_integer() => PgType::named("int8"),
                    _ => given,
                };
                inputs[0] = self.coerce(inputs[0].clone(), ty)?;
                running(ty, Function::Add)?
            }
            ("array_agg", 1) => {
                (given.array(), Fold::Whole(Rc::new(move |rows| array_of(&rows.concat(), given.held_as()))))
            }
            ("string_agg", 2) => {
                inputs = inputs.into_iter().map(|input| self.coerce_to(input, "text")).collect::<Result<_>>()?;
                (PgType::named("text"), Fold::Whole(Rc::new(string_agg)))
            }
            _ if LACKING.split_whitespace().any(|lacking| lacking == name) => {
                let refusal = Error::unsupported(format_args!("the aggregate {name} on pg_catalog"));
                (PgType::named("unknown"), Fold::Whole(Rc::new(move |_| Err(refusal.clone()))))
            }
            _ => return Ok(None),
        };
        let order_by = list.clauses.iter().find_map(|clause| match clause {
            FunctionArgumentClause::OrderBy(keys) => Some(&keys[..]),
            _ => None,
        });
        Ok(Some(Aggregate {
            ty,
            inputs,
            filter: call.filter.as_ref().map(|filter| self.condition(filter, scope)).transpose()?,
            order: self.sort_keys(order_by.unwrap_or_default(), scope)?,
            is_distinct: list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct),
            fold,
        }))
    }

    /// `aggregate` is what the call would be without its window.
    pub(super) fn window(
        &self,
        name: &str,
        aggregate: Option<Aggregate>,
        over: &ast::WindowType,
        scope: &Scope,
    ) -> Result<Window> {
        let ast::WindowType::WindowSpec(over @ ast::WindowSpec { window_name: None, window_frame: None, .. }) = over
        else {
            return Err(Error::unsupported("a window with a name or a frame on pg_catalog"));
        };
        let ty = aggregate.as_ref().map_or(PgType::named("int8"), |aggregate| aggregate.ty);
        let function = match (name, aggregate) {
            (_, Some(aggregate)) => WindowFunction::Aggregate(aggregate),
            ("row_number", _) => WindowFunction::RowNumber,
            ("rank", _) => WindowFunction::Rank,
            ("dense_rank", _) => WindowFunction::DenseRank,
            _ => return Err(Error::unsupported(format_args!("the window function {name} on pg_catalog"))),
        };
        let partition = self.scalars(&over.partition_by, scope)?;
        Ok(Window { ty, partition, order: self.sort_keys(&over.order_by, scope)?, function })
    }
}

/// Each separator comes before its own row's text.
fn string_agg(rows: &[&[Value]]) -> Result<Value> {
    let present = rows.iter().filter(|row| !row[0].is_null());
    let parts: Vec<_> = present.flat_map(|row| [as_str(&row[1]), as_str(&row[0])]).skip(1).collect();
    if parts.is_empty() { Ok(Value::Null) } else { joined(parts, "") }
}

impl Aggregate {
    pub fn add(&self, accumulated: &mut Accumulated, frame: &Frame) -> Result<()> {
        if !self.filter.as_ref().map_or(Ok(true), |filter| filter.holds(frame))? {
            return Ok(());
        }
        let mut values = evaluate_all(&self.inputs, frame)?;
        if self.is_distinct && !limits::check_memory().map(|()| accumulated.seen.insert(key_of(&values)))? {
            return Ok(());
        }
        accumulated.so_far = match (&self.fold, accumulated.so_far.take()) {
            (Fold::Whole(_), _) => return push_row(&mut accumulated.kept, [self.order.of(frame)?, values].concat()),
            (_, so_far) if values.contains(&Value::Null) => so_far,
            (Fold::Count, so_far) => Some(Value::Int(so_far.as_ref().map_or(0, as_integer) + 1)),
            (Fold::Running(_), None) => values.pop(),
            (Fold::Running(step), Some(so_far)) => {
                Some(step.value(&Frame { row: &[so_far, values.remove(0)], outer: None })?)
            }
        };
        Ok(())
    }

    /// Of the rows that have been added so far.
    pub fn value(&self, accumulated: &mut Accumulated) -> Result<Value> {
        match &self.fold {
            Fold::Count => Ok(accumulated.so_far.clone().unwrap_or(Value::Int(0))),
            Fold::Whole(fold) if !accumulated.kept.is_empty() => {
                accumulated.kept.sort_by(|a, b| self.order.compare(a, b));
                fold(&accumulated.kept.iter().map(|row| &row[row.len() - self.inputs.len()..]).collect::<Vec<_>>())
            }
            _ => Ok(accumulated.so_far.clone().unwrap_or(Value::Null)),
        }
    }
}

impl Window {
    /// Puts its value at this place of each row.
    pub fn fill(&self, rows: &mut [Row], place: usize, outer: Option<&Frame>) -> Result<()> {
        let mut partitions = HashMap::<Row, Vec<(Row, usize)>>::new();
        for (number, row) in rows.iter().enumerate() {
            limits::check_memory()?;
            let frame = Frame { row, outer };
            let partition = partitions.entry(key_of(&evaluate_all(&self.partition, &frame)?)).or_default();
            partition.push((self.order.of(&frame)?, number));
        }
        for mut partition in partitions.into_values() {
            partition.sort_by(|(a, _), (b, _)| self.order.compare(a, b));
            let (mut accumulated, mut rank) = (Accumulated::default(), 1);
            for (peers, dense_rank) in partition.chunk_by(|(a, _), (b, _)| self.order.compare(a, b).is_eq()).zip(1..) {
                limits::check_memory()?;
                let shared = match &self.function {
                    WindowFunction::RowNumber => None,
                    WindowFunction::Rank => Some(Value::Int(rank)),
                    WindowFunction::DenseRank => Some(Value::Int(dense_rank)),
                    WindowFunction::Aggregate(aggregate) => {
                        for (_, number) in peers {
                            aggregate.add(&mut accumulated, &Frame { row: &rows[*number], outer })?;
                        }
                        Some(aggregate.value(&mut accumulated)?)
                    }
                };
                for (_, number) in peers {
                    rows[*number][place] = shared.clone().unwrap_or(Value::Int(rank));
                    rank += 1;
                }
            }
        }
        Ok(())
    }
}
