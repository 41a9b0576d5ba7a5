//! `LIKE`, `~` and `regexp_replace` in queries on the catalog are `exact`'s. DataFusion's take a whole batch without a
//! checkpoint, in a time that grows with the text times the pattern.

use arrow::array::Array;
use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, DataFusionError, Result};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, Like, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, lit,
};
use exact::{Column, Function, Type, Vector};

/// Turns each such operator into a call of [`Search`].
#[derive(Debug)]
pub struct StoppablePatterns;

impl FunctionRewrite for StoppablePatterns {
    fn name(&self) -> &str {
        "stoppable_patterns"
    }

    fn rewrite(&self, expr: Expr, _: &DFSchema, _: &ConfigOptions) -> Result<Transformed<Expr>> {
        use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
        let (function, args, is_negated): (_, Vec<_>, _) = match expr {
            Expr::Like(Like { negated, expr, pattern, escape_char, case_insensitive }) => {
                let escape = escape_char.map(|escape| lit(escape.to_string()));
                let function = if case_insensitive { Function::ILike } else { Function::Like };
                (function, [*expr, *pattern].into_iter().chain(escape).collect(), negated)
            }
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: op @ (RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch),
                right,
            }) => {
                let flags = matches!(op, RegexIMatch | RegexNotIMatch).then(|| lit("i"));
                let args = [*left, *right].into_iter().chain(flags).collect();
                (Function::RegexLike, args, matches!(op, RegexNotMatch | RegexNotIMatch))
            }
            Expr::ScalarFunction(call) if call.name() == "regexp_like" => (Function::RegexLike, call.args, false),
            Expr::ScalarFunction(call) if call.name() == "regexp_replace" => {
                let replace = super::bounds::guarded(Search::of(Function::RegexReplace, call.args.len()));
                return Ok(Transformed::yes(replace.call(call.args)));
            }
            other => return Ok(Transformed::no(other)),
        };
        let matches = Search::of(function, args.len()).call(args);
        Ok(Transformed::yes(if is_negated { !matches } else { matches }))
    }
}

/// One of `exact`'s functions of a text and a pattern.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Search {
    name: String,
    function: Function,
    signature: Signature,
}

impl Search {
    fn of(function: Function, arguments: usize) -> ScalarUDF {
        let signature = Signature::exact(vec![DataType::Utf8; arguments], Volatility::Immutable);
        Search { name: format!("{function:?}"), function, signature }.into()
    }
}

impl ScalarUDFImpl for Search {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(if self.function == Function::RegexReplace { DataType::Utf8 } else { DataType::Boolean })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let theirs = |error: exact::Error| DataFusionError::External(Box::new(error));
        let rows = call.number_rows;
        let texts = |array: &dyn Array| Vector::from_foreign(array, Type::Text).map_err(theirs);
        let vector = |arg: &ColumnarValue| match arg {
            ColumnarValue::Scalar(text) => Ok(Vector::constant(texts(&text.to_array()?)?.value(0), Type::Text, rows)),
            ColumnarValue::Array(array) => texts(array),
        };
        let vectors = call.args.iter().map(vector).collect::<Result<Vec<_>>>()?;
        let columns = (0..vectors.len() as u32).map(|id| Column { id, ty: Type::Text }.into()).collect();
        let search = exact::Expr::call(self.function.clone(), columns).map_err(theirs)?;
        let outcomes = search.evaluate(rows, &|column| vectors[column.id as usize].clone()).map_err(theirs)?;
        Ok(ColumnarValue::Array(arrow::compute::cast(&outcomes.to_arrow(), call.return_field.data_type())?))
    }
}
