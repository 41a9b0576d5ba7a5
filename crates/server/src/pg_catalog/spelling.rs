//! A time, an interval or an array that a query on the catalog turns into text is spelt as in PostgreSQL, and not as in
//! Arrow. The text of a time or an interval can be cast back.

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, Volatility};
use exact::Interval;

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
        let ty = |expr: &Expr| expr.get_type(schema).unwrap_or(DataType::Null);
        let is_cast_to_interval = matches!(expr, Expr::Cast(_)) && matches!(ty(&expr), DataType::Interval(_));
        if let Expr::Cast(cast) = &mut expr
            && is_cast_to_interval
            && ty(&cast.expr).is_string()
        {
            let respelt = of_text("respelt", DataType::Utf8, Volatility::Immutable, |text| Ok(Some(for_arrow(text))));
            *cast.expr = respelt.call(vec![std::mem::take(&mut cast.expr)]);
            return Ok(Transformed::yes(expr));
        }
        let is_cast_to_text = matches!(expr, Expr::Cast(_)) && ty(&expr).is_string();
        // `||` joins arrays as they are.
        let spells_arrays = !matches!(expr, Expr::BinaryExpr(_));
        let mut operands: Vec<&mut Expr> = match &mut expr {
            Expr::Cast(cast) if is_cast_to_text => vec![&mut cast.expr],
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::StringConcat, right }) => vec![left, right],
            Expr::ScalarFunction(call) if matches!(call.name(), "concat" | "concat_ws") => {
                call.args.iter_mut().collect()
            }
            _ => vec![],
        };
        operands
            .retain(|operand| is_temporal(&ty(operand)) || spells_arrays && matches!(ty(operand), DataType::List(_)));
        let is_changed = !operands.is_empty();
        for operand in operands {
            *operand = spelt(std::mem::take(operand));
        }
        Ok(Transformed::new_transformed(expr, is_changed))
    }
}

/// The value's text.
pub fn spelt(value: Expr) -> Expr {
    of_text("spelt", DataType::Utf8, Volatility::Immutable, |text| Ok(Some(text.to_owned()))).call(vec![value])
}

/// An interval in units, since Arrow reads no `01:30:00`. What is no interval is left for Arrow to refuse.
pub fn for_arrow(text: &str) -> String {
    let in_units = |Interval { months, days, micros }| format!("{months} months {days} days {micros} microseconds");
    Interval::parse(text).map_or_else(|_| text.to_owned(), in_units)
}
