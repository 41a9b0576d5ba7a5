//! `date_trunc` makes a `timestamptz` of a date, as in PostgreSQL. DataFusion makes a time that has no zone.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{Expr, ExprSchemable, cast};

/// Casts the date before it is truncated.
#[derive(Debug)]
pub struct TruncatedDates;

impl FunctionRewrite for TruncatedDates {
    fn name(&self) -> &str {
        "truncated_dates"
    }

    fn rewrite(&self, mut expr: Expr, schema: &DFSchema, _: &ConfigOptions) -> Result<Transformed<Expr>> {
        if let Expr::ScalarFunction(call) = &mut expr
            && call.name() == "date_trunc"
            && let [_, date] = &mut call.args[..]
            && matches!(date.get_type(schema), Ok(DataType::Date32))
        {
            *date = cast(std::mem::take(date), DataType::Timestamp(TimeUnit::Nanosecond, Some("+00:00".into())));
            return Ok(Transformed::yes(expr));
        }
        Ok(Transformed::no(expr))
    }
}
