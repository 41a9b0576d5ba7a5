//! Joins. Ours build on the right and DataFusion's on the left, so the sides and the kinds are mirrored here.

use std::fmt::{self, Display, Formatter};
use std::sync::Arc;

use algebra::{JoinKind, Plan, join_keys};
use arrow::array::{BooleanArray, RecordBatch};
use arrow::datatypes::{DataType, Schema};
use datafusion::common::{JoinSide, JoinType, NullEquality};
use datafusion::error::DataFusionError;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::ColumnarValue;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use datafusion::physical_plan::joins::{HashJoinExecBuilder, NestedLoopJoinExec, PartitionMode};
use exact::{Column, Expr, Function, Result, Type};

use crate::bounds::Pause;
use crate::failure::{ours, theirs};
use crate::frame::Frame;
use crate::lower::{Lowering, Rows, Wanted, among, one_partition, position, reference};
use crate::schema;
use crate::step::{Operator, StepExec};

impl Lowering<'_> {
    pub(crate) fn join(
        &mut self,
        kind: JoinKind,
        left: &Plan,
        right: &Plan,
        on: &[Expr],
        wanted: &Wanted,
    ) -> Result<Rows> {
        let reads: Wanted = on.iter().flat_map(Expr::columns).chain(wanted.iter().copied()).collect();
        let mut probe = self.lower(left, reads.clone(), None)?;
        let mut build = self.lower(right, reads, None)?;

        let (keys, mut rest) = join_keys(on, &left.columns());
        let nulls_equal = keys.iter().any(|key| key.nulls_equal);
        let mut pairs = vec![];
        for key in keys {
            let pair = (self.computed(&mut build, key.right), self.computed(&mut probe, key.left));
            // DataFusion treats the NULLs of all keys alike, so those that must not match are taken out by hand.
            if nulls_equal && !key.nulls_equal {
                let present = Expr::call(Function::Not, vec![Expr::call(Function::IsNull, vec![pair.0.into()])?])?;
                if kind == JoinKind::Full { rest.insert(0, present) } else { build.filter(present) }
            }
            pairs.push(pair);
        }

        let kept: Wanted = rest.iter().flat_map(Expr::columns).chain(wanted.iter().copied()).collect();
        let (build, built) = self.side(build, among(right, &kept), pairs.iter().map(|pair| pair.0));
        let (probe, probed) = self.side(probe, among(left, &kept), pairs.iter().map(|pair| pair.1));
        let filter = (!rest.is_empty()).then(|| filter(rest, &built, &probed));

        let (join_type, all) = match kind {
            JoinKind::Inner => (JoinType::Inner, [&built[..], &probed].concat()),
            JoinKind::Left => (JoinType::Right, [&built[..], &probed].concat()),
            JoinKind::Full => (JoinType::Full, [&built[..], &probed].concat()),
            JoinKind::Semi => (JoinType::RightSemi, probed.clone()),
            JoinKind::Anti => (JoinType::RightAnti, probed.clone()),
            JoinKind::Mark(mark) => (JoinType::RightMark, [&probed[..], &[mark]].concat()),
        };
        let mut columns: Vec<_> = all.iter().filter(|column| wanted.contains(column)).copied().collect();
        if columns.is_empty() {
            columns.push(probed[0]);
        }
        let projection = Some(columns.iter().map(|column| position(&all, *column)).collect());

        let build = one_partition(build);
        let operator: Operator = if pairs.is_empty() {
            Arc::new(NestedLoopJoinExec::try_new(build, probe, filter, &join_type, projection).map_err(ours)?)
        } else {
            let on = pairs.iter().map(|pair| (reference(&built, pair.0), reference(&probed, pair.1))).collect();
            let nulls = if nulls_equal { NullEquality::NullEqualsNull } else { NullEquality::NullEqualsNothing };
            HashJoinExecBuilder::new(build, probe, on, join_type)
                .with_filter(filter)
                .with_projection(projection)
                .with_partition_mode(PartitionMode::CollectLeft)
                .with_null_equality(nulls)
                .build_exec()
                .map_err(ours)?
        };
        let paused = StepExec::operator(Arc::new(Pause), vec![operator.clone()], operator.schema());
        Ok(Rows::new(paused, columns))
    }

    /// One input of a join. It has a column even if none is wanted, as DataFusion's joins count rows by their columns.
    fn side(
        &mut self,
        mut rows: Rows,
        mut columns: Vec<Column>,
        keys: impl Iterator<Item = Column>,
    ) -> (Operator, Vec<Column>) {
        columns.extend(keys);
        columns.sort();
        columns.dedup();
        if columns.is_empty() {
            columns.push(self.computed(&mut rows, true.into()));
        }
        (rows.finish(&columns), columns)
    }
}

fn filter(conditions: Vec<Expr>, built: &[Column], probed: &[Column]) -> JoinFilter {
    let mut columns: Wanted = conditions.iter().flat_map(Expr::columns).collect();
    if columns.is_empty() {
        columns.insert(probed[0]);
    }
    let columns: Vec<_> = columns.into_iter().collect();
    let index = |column: &Column| match built.iter().position(|other| other == column) {
        Some(index) => ColumnIndex { index, side: JoinSide::Left },
        None => ColumnIndex { index: position(probed, *column), side: JoinSide::Right },
    };
    let (indices, schema) = (columns.iter().map(index).collect(), schema(columns.iter().map(|column| column.ty)));
    JoinFilter::new(Arc::new(Condition { columns, expr: in_turn(conditions) }), indices, schema)
}

/// A conjunction in which a condition raises no error unless all before it are true. `AND` alone goes on after NULL.
fn in_turn(conditions: Vec<Expr>) -> Expr {
    let guarding = conditions.iter().rposition(Expr::can_fail).unwrap_or(0);
    Expr::all(conditions.into_iter().enumerate().map(|(place, condition)| {
        if place < guarding {
            Expr::Call { function: Function::Coalesce, args: vec![condition, false.into()], ty: Type::Bool }
        } else {
            condition
        }
    }))
}

/// Our expression as one of DataFusion's, over batches of these columns.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Condition {
    columns: Vec<Column>,
    expr: Expr,
}

impl Display for Condition {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.expr.fmt(f)
    }
}

impl PhysicalExpr for Condition {
    fn data_type(&self, _: &Schema) -> Result<DataType, DataFusionError> {
        Ok(DataType::Boolean)
    }

    fn nullable(&self, _: &Schema) -> Result<bool, DataFusionError> {
        Ok(false)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue, DataFusionError> {
        let truths = Frame::new(batch, &self.columns).evaluate(&self.expr).map_err(theirs)?.truths();
        Ok(ColumnarValue::Array(Arc::new(BooleanArray::new(truths, None))))
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        vec![]
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn PhysicalExpr>>,
    ) -> Result<Arc<dyn PhysicalExpr>, DataFusionError> {
        Ok(self)
    }

    fn fmt_sql(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.expr.fmt(f)
    }
}
