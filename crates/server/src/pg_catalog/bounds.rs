//! Keeps a query on the catalog small, and stoppable.
//!
//! DataFusion's functions and operators have no checkpoints, and will make a value of any size. So each is wrapped in one
//! of ours, which has a checkpoint and refuses long values. With values and batches both bounded, no single step can take
//! much time or memory, and the rest is the scheduler's affair.

use std::convert::Infallible;
use std::fmt::{self, Formatter};
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, resources_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, LogicalPlan, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use datafusion::prelude::SessionContext;
use futures::StreamExt;
use sqlparser::ast;

pub const BATCH_ROWS: usize = 256;
const VALUE_BYTES_MAX: usize = 128 << 10;
/// What one call of a function could make of a batch, at worst.
const CALL_BYTES_MAX: usize = 64 << 20;
/// Each use of a `WITH` query is a copy, so a short text can have an enormous plan.
const OPERATORS_MAX: usize = 5000;
/// Joins, windows and subqueries, one on top of another. Planning them takes a time that grows with the cube of this.
pub const HEIGHT_MAX: usize = 48;
/// The function that gives back its argument, unless that is too long.
const CHECKED: &str = "checked";

/// Fails if planning the query any further could take long.
pub fn check_size(plan: &LogicalPlan) -> Result<()> {
    let mut operators = 0;
    let count = |_: &LogicalPlan| {
        operators += 1;
        if operators > OPERATORS_MAX {
            return resources_err!("it is too large");
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(count)?;
    if height(plan)? > HEIGHT_MAX {
        return resources_err!("it has more than {HEIGHT_MAX} joins, windows and subqueries on top of each other");
    }
    Ok(())
}

/// Subqueries count, since the planner makes a join of each.
fn height(plan: &LogicalPlan) -> Result<usize> {
    let mut own = usize::from(matches!(plan, LogicalPlan::Join(_) | LogicalPlan::Window(_)));
    let mut below = 0;
    plan.apply_subqueries(|subquery| {
        own += 1;
        if let LogicalPlan::Subquery(subquery) = subquery {
            below = below.max(height(&subquery.subquery)?);
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    for input in plan.inputs() {
        below = below.max(height(input)?);
    }
    Ok(own + below)
}

/// Wraps all the session's functions.
pub fn guard_functions(session: &SessionContext) {
    for function in session.state().scalar_functions().values() {
        session.register_udf(GuardedFunction(function.clone()).into());
    }
    session.register_udf(Checked(Signature::any(1, Volatility::Immutable)).into());
}

/// The function, with the checks that the session's own have.
pub fn guarded(function: ScalarUDF) -> ScalarUDF {
    GuardedFunction(Arc::new(function)).into()
}

/// Has the result of each construct checked that can make a longer value and is not called by name.
pub fn guard_operators_in_sql(statements: &mut Vec<ast::Statement>) {
    let ControlFlow::<Infallible>::Continue(()) = ast::visit_expressions_mut(statements, |expr| {
        let can_grow = match &*expr {
            ast::Expr::BinaryOp { op, .. } => *op == ast::BinaryOperator::StringConcat,
            ast::Expr::Array(array) => array.elem.iter().any(|member| !matches!(member, ast::Expr::Value(_))),
            other => matches!(other, ast::Expr::Overlay { .. }),
        };
        if can_grow {
            *expr = call_of(CHECKED, std::mem::replace(expr, ast::Expr::value(ast::Value::Null)));
        }
        ControlFlow::Continue(())
    });
}

/// A call of the function of this name.
pub fn call_of(name: &str, argument: ast::Expr) -> ast::Expr {
    let args = vec![ast::FunctionArg::Unnamed(argument.into())];
    ast::Expr::Function(ast::Function {
        name: ast::Ident::new(name).into(),
        args: ast::FunctionArguments::List(ast::FunctionArgumentList {
            args,
            duplicate_treatment: None,
            clauses: vec![],
        }),
        parameters: ast::FunctionArguments::None,
        uses_odbc_syntax: false,
        filter: None,
        null_treatment: None,
        over: None,
        within_group: vec![],
    })
}

/// Wraps each operator of a plan.
pub fn guard_operators(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    Ok(plan.transform_up(|operator| Ok(Transformed::yes(Arc::new(GuardedOperator(operator)) as _)))?.data)
}

/// At least the size of the array's longest value, and zero if all are of one small size.
fn longest_bytes(array: &dyn Array) -> usize {
    let longest = |lengths: &mut dyn Iterator<Item = usize>| lengths.max().unwrap_or(0);
    match array.data_type() {
        DataType::Utf8 => longest(&mut array.as_string::<i32>().offsets().lengths()),
        DataType::LargeUtf8 => longest(&mut array.as_string::<i64>().offsets().lengths()),
        DataType::Utf8View => longest(&mut array.as_string_view().lengths().map(|length| length as usize)),
        DataType::Dictionary(..) => longest_bytes(array.as_any_dictionary().values()),
        DataType::List(_) => {
            let list_bytes = |list: ArrayRef| list.len() * (longest_bytes(&list) + size_of::<u64>());
            longest(&mut array.as_list::<i32>().iter().flatten().map(list_bytes))
        }
        DataType::Null | DataType::Boolean => 0,
        other if other.is_primitive() => 0,
        _ => array.get_buffer_memory_size(),
    }
}

fn longest_bytes_of(value: &ColumnarValue) -> Result<usize> {
    Ok(longest_bytes(&value.to_array(1)?))
}

/// Fails if a value of this size is too long.
pub fn check_length(bytes: usize) -> Result<()> {
    governor::checkpoint();
    if bytes > VALUE_BYTES_MAX {
        return resources_err!("a value is longer than {} KiB", VALUE_BYTES_MAX >> 10);
    }
    Ok(())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct GuardedFunction(Arc<ScalarUDF>);

impl ScalarUDFImpl for GuardedFunction {
    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let mut lengths = call.args.iter().map(longest_bytes_of).collect::<Result<Vec<_>>>()?;
        lengths.sort_unstable();
        // At worst, as in `replace`, each byte of one argument becomes a copy of another.
        let worst_bytes = lengths.iter().rev().take(2).product::<usize>().max(lengths.iter().sum());
        if worst_bytes.saturating_mul(call.number_rows) > CALL_BYTES_MAX {
            return resources_err!("the arguments of {} are too long", self.name());
        }
        let result = self.0.inner().invoke_with_args(call)?;
        check_length(longest_bytes_of(&result)?).map(|()| result)
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn schema_name(&self, args: &[Expr]) -> Result<String> {
        self.0.schema_name(args)
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        governor::checkpoint();
        self.0.return_field_from_args(args)
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(types)
    }

    /// `concat` would put an unguarded copy of itself in its place.
    fn simplify(&self, args: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        if self.name().starts_with("concat") {
            Ok(ExprSimplifyResult::Original(args))
        } else {
            self.0.simplify(args, context)
        }
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Checked(Signature);

impl ScalarUDFImpl for Checked {
    fn name(&self) -> &str {
        CHECKED
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_length(longest_bytes_of(&call.args[0])?).map(|()| call.args.remove(0))
    }
}

#[derive(Debug)]
struct GuardedOperator(Arc<dyn ExecutionPlan>);

impl DisplayAs for GuardedOperator {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for GuardedOperator {
    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = self.0.execute(partition, context)?.map(|batch| {
            let batch = batch?;
            check_length(batch.columns().iter().map(|column| longest_bytes(column)).max().unwrap_or(0)).map(|()| batch)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn name(&self) -> &str {
        Self::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.0.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.0]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut inputs: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(GuardedOperator(inputs.remove(0))))
    }
}
