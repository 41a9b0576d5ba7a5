//! Whether a time has a zone, where DataFusion and PostgreSQL differ.
//!
//! `date_trunc` makes a `timestamptz` of a date. `AT TIME ZONE` gives a zone to a time that has none, and else takes it away.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, cast,
};
use sqlparser::ast;

use super::bounds::call_of;

const AT_UTC: &str = "at_utc";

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

/// Puts a call of [`at_utc`] in the place of `AT TIME ZONE`. Other zones have been refused.
pub fn call_for_time_zone(expr: &mut ast::Expr) {
    if let ast::Expr::AtTimeZone { timestamp, .. } = expr {
        *expr = call_of(AT_UTC, std::mem::replace(timestamp, ast::Expr::value(ast::Value::Null)));
    }
}

/// `AT TIME ZONE 'UTC'`, as a function.
pub fn at_utc() -> ScalarUDF {
    AtUtc(Signature::any(1, Volatility::Immutable)).into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct AtUtc(Signature);

impl ScalarUDFImpl for AtUtc {
    fn name(&self) -> &str {
        AT_UTC
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        match &types[0] {
            DataType::Timestamp(unit, zone) => Ok(DataType::Timestamp(*unit, zone.is_none().then(|| "+00:00".into()))),
            ty if ty.is_string() || matches!(ty, DataType::Date32 | DataType::Null) => {
                Ok(DataType::Timestamp(TimeUnit::Nanosecond, None))
            }
            _ => plan_err!("only a time can be AT TIME ZONE"),
        }
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        call.args[0].cast_to(call.return_type(), None)
    }
}
