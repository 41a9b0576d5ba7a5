//! Intervals are compared by their lengths, as in PostgreSQL. Arrow compares their months first, and then their days.

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, DataFusionError, Result};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{Between, BinaryExpr, Expr, ExprSchemable, Operator, Volatility};
use exact::Interval;

use super::functions::of_text;

const DAYS_A_MONTH: i128 = 30;
const MICROS_A_DAY: i128 = 86_400_000_000;

/// Puts its length in the place of each side of a comparison of intervals.
#[derive(Debug)]
pub struct ComparedIntervals;

impl FunctionRewrite for ComparedIntervals {
    fn name(&self) -> &str {
        "compared_intervals"
    }

    fn rewrite(&self, mut expr: Expr, schema: &DFSchema, _: &ConfigOptions) -> Result<Transformed<Expr>> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let sides: Vec<&mut Expr> = match &mut expr {
            Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }) => vec![left, right],
            Expr::Between(Between { expr, low, high, .. }) => vec![expr, low, high],
            Expr::InList(test) => std::iter::once(&mut *test.expr).chain(&mut test.list).collect(),
            _ => vec![],
        };
        let types: Vec<_> = sides.iter().map(|side| side.get_type(schema).unwrap_or(DataType::Null)).collect();
        let is_interval = |ty: &DataType| matches!(ty, DataType::Interval(_) | DataType::Duration(_));
        if !types.iter().any(is_interval) || !types.iter().all(|ty| is_interval(ty) || ty.is_string()) {
            return Ok(Transformed::no(expr));
        }
        for side in sides {
            let length = of_text("interval_length", DataType::Decimal128(38, 0), Volatility::Immutable, length);
            *side = length.call(vec![std::mem::take(side)]);
        }
        Ok(Transformed::yes(expr))
    }
}

/// In microseconds.
fn length(text: &str) -> Result<Option<String>> {
    let Interval { months, days, micros } = Interval::parse(text).map_err(|e| DataFusionError::External(e.into()))?;
    let days = i128::from(months) * DAYS_A_MONTH + i128::from(days);
    Ok(Some((days * MICROS_A_DAY + i128::from(micros)).to_string()))
}
