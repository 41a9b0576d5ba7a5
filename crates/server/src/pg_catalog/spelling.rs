//! A time or an interval that a query on the catalog turns into text is spelt as in PostgreSQL, and not in ISO 8601.

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, Volatility};

use super::functions::of_text;
use super::results::is_temporal;

/// Spells such an operand of a cast, of `||` or of `concat` before DataFusion can.
#[derive(Debug)]
pub struct SpeltTimes;

impl FunctionRewrite for SpeltTimes {
    fn name(&self) -> &str {
        "spelt_times"
    }

    fn rewrite(&self, mut expr: Expr, schema: &DFSchema, _: &ConfigOptions) -> Result<Transformed<Expr>> {
        let is_cast_to_text = matches!(expr, Expr::Cast(_)) && expr.get_type(schema).is_ok_and(|ty| ty.is_string());
        let mut operands: Vec<&mut Expr> = match &mut expr {
            Expr::Cast(cast) if is_cast_to_text => vec![&mut cast.expr],
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::StringConcat, right }) => vec![left, right],
            Expr::ScalarFunction(call) if matches!(call.name(), "concat" | "concat_ws") => {
                call.args.iter_mut().collect()
            }
            _ => vec![],
        };
        operands.retain(|operand| operand.get_type(schema).is_ok_and(|ty| is_temporal(&ty)));
        let is_changed = !operands.is_empty();
        for operand in operands {
            let spelt = of_text("spelt", DataType::Utf8, Volatility::Immutable, |text| Ok(Some(text.to_owned())));
            *operand = spelt.call(vec![std::mem::take(operand)]);
        }
        Ok(Transformed::new_transformed(expr, is_changed))
    }
}
