//! Intervals are compared by their lengths, as in PostgreSQL. Arrow compares their months first, and then their days.
//!
//! Where no length can be put in an interval's place, as among the keys of a group, the query is refused. The difference of
//! two times is a duration to Arrow, which has only a length.

use std::cmp::Reverse;

use arrow::datatypes::{DataType, IntervalUnit};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, DataFusionError, Result, not_impl_err};
use datafusion::functions::string::expr_fn::concat_ws;
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Between, BinaryExpr, Case, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, Volatility, lit,
};
use exact::Interval;

use super::functions::of_text;
use super::spelling::{for_arrow, spelt};

const DAYS_A_MONTH: i128 = 30;
const MICROS_A_DAY: i128 = 86_400_000_000;

/// Puts its length in the place of each side of a comparison of intervals, and chooses among them by their lengths.
#[derive(Debug)]
pub struct ComparedIntervals;

impl FunctionRewrite for ComparedIntervals {
    fn name(&self) -> &str {
        "compared_intervals"
    }

    fn rewrite(&self, mut expr: Expr, schema: &DFSchema, _: &ConfigOptions) -> Result<Transformed<Expr>> {
        use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
        let is_interval = |value: &Expr| is_interval(value, schema);
        if compared_otherwise(&expr).into_iter().any(|value| has_parts(value, schema)) {
            return refusal();
        }
        let sides: Vec<&mut Expr> = match &mut expr {
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
                right,
            }) => vec![left, right],
            Expr::Between(Between { expr, low, high, .. }) => vec![expr, low, high],
            Expr::InList(test) => std::iter::once(&mut *test.expr).chain(&mut test.list).collect(),
            Expr::Case(Case { expr: Some(subject), when_then_expr, .. }) => {
                std::iter::once(&mut **subject).chain(when_then_expr.iter_mut().map(|(when, _)| &mut **when)).collect()
            }
            Expr::ScalarFunction(call)
                if matches!(call.name(), "greatest" | "least") && call.args.iter().any(is_interval) =>
            {
                return Ok(Transformed::yes(chosen(call.name() == "greatest", std::mem::take(&mut call.args))));
            }
            Expr::AggregateFunction(call)
                if matches!(call.func.name(), "max" | "min") && call.params.args.iter().any(is_interval) =>
            {
                let order = length_of(call.params.args[0].clone()).sort(call.func.name() == "min", false);
                call.params.order_by = vec![order];
                call.func = first_value_udaf();
                return Ok(Transformed::yes(expr));
            }
            _ => vec![],
        };
        let types: Vec<_> = sides.iter().map(|side| side.get_type(schema).unwrap_or(DataType::Utf8)).collect();
        let is_span = |ty: &DataType| matches!(ty, DataType::Interval(_) | DataType::Duration(_));
        if !types.iter().any(is_span) || !types.iter().all(|ty| is_span(ty) || ty.is_string() || ty.is_null()) {
            return Ok(Transformed::no(expr));
        }
        sides.into_iter().for_each(|side| *side = length_of(std::mem::take(side)));
        Ok(Transformed::yes(expr))
    }
}

/// The plan, sorting by the lengths of intervals. Fails if it groups or joins by intervals.
pub fn by_lengths(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |mut plan: LogicalPlan| {
        let schema = merge_schema(&plan.inputs());
        let columns: Vec<_>;
        let keys: Vec<&Expr> = match &mut plan {
            LogicalPlan::Sort(sort) => {
                for key in sort.expr.iter_mut().filter(|key| is_interval(&key.expr, &schema)) {
                    key.expr = length_of(std::mem::take(&mut key.expr));
                }
                sort.expr.iter().map(|key| &key.expr).collect()
            }
            LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.iter().collect(),
            LogicalPlan::Join(join) => join.on.iter().flat_map(|(left, right)| [left, right]).collect(),
            LogicalPlan::Distinct(Distinct::On(pick)) => {
                pick.on_expr.iter().chain(pick.sort_expr.iter().flatten().map(|key| &key.expr)).collect()
            }
            LogicalPlan::Distinct(Distinct::All(_)) => {
                columns = schema.columns().into_iter().map(Expr::Column).collect();
                columns.iter().collect()
            }
            _ => vec![],
        };
        if keys.into_iter().any(|key| has_parts(key, &schema)) { refusal() } else { Ok(Transformed::yes(plan)) }
    };
    Ok(plan.transform_up_with_subqueries(rewrite)?.data)
}

/// The values that an expression compares, and in whose place no length can stand.
fn compared_otherwise(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::InSubquery(test) => vec![&test.expr],
        Expr::SetComparison(test) => vec![&test.expr],
        Expr::ScalarFunction(call) if matches!(call.name(), "nullif" | "array_has" | "array_position") => {
            call.args.iter().collect()
        }
        Expr::AggregateFunction(call) => {
            let distinct = call.params.args.iter().filter(|_| call.params.distinct);
            distinct.chain(call.params.order_by.iter().map(|key| &key.expr)).collect()
        }
        Expr::WindowFunction(call) => {
            let chosen = call.params.args.iter().filter(|_| matches!(call.fun.name(), "max" | "min"));
            chosen.chain(&call.params.partition_by).chain(call.params.order_by.iter().map(|key| &key.expr)).collect()
        }
        _ => vec![],
    }
}

fn refusal<T>() -> Result<T> {
    not_impl_err!("it compares intervals in a way that does not go by their lengths")
}

fn is_interval(value: &Expr, schema: &DFSchema) -> bool {
    matches!(value.get_type(schema), Ok(DataType::Interval(_)))
}

/// Whether it is an interval, or an array of them.
fn has_parts(value: &Expr, schema: &DFSchema) -> bool {
    let base = |ty| datafusion::common::utils::base_type(&ty);
    matches!(value.get_type(schema).map(base), Ok(DataType::Interval(_)))
}

fn length_of(interval: Expr) -> Expr {
    let find = |text: &str| Ok(Some(length(text)?.to_string()));
    of_text("interval_length", DataType::Decimal128(38, 0), Volatility::Immutable, find).call(vec![interval])
}

/// The first of the longest intervals, or of the shortest.
fn chosen(is_longest: bool, intervals: Vec<Expr>) -> Expr {
    let choose = move |list: &str| {
        let all = list.split_terminator(',').map(|text| Ok((length(text)?, text))).collect::<Result<Vec<_>>>()?;
        let first = match is_longest {
            true => all.into_iter().min_by_key(|(length, _)| Reverse(*length)),
            false => all.into_iter().min_by_key(|(length, _)| *length),
        };
        Ok(first.map(|(_, text)| for_arrow(text)))
    };
    let name = if is_longest { "longest_interval" } else { "shortest_interval" };
    let list = concat_ws(lit(","), intervals.into_iter().map(spelt).collect());
    of_text(name, DataType::Interval(IntervalUnit::MonthDayNano), Volatility::Immutable, choose).call(vec![list])
}

/// In microseconds.
fn length(text: &str) -> Result<i128> {
    let Interval { months, days, micros } = Interval::parse(text).map_err(|e| DataFusionError::External(e.into()))?;
    let days = i128::from(months) * DAYS_A_MONTH + i128::from(days);
    Ok(days * MICROS_A_DAY + i128::from(micros))
}
