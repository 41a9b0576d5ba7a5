//! DataFusion's joins. Ours build on the right and DataFusion's on the left, so the sides and the kinds are mirrored.

use std::fmt::{self, Display, Formatter};
use std::sync::Arc;

use algebra::JoinKind;
use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Schema};
use datafusion::common::{JoinSide, JoinType, NullEquality};
use datafusion::error::DataFusionError;
use datafusion::physical_expr::{LexOrdering, PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_plan::ColumnarValue;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use datafusion::physical_plan::joins::{HashJoinExecBuilder, NestedLoopJoinExec, PartitionMode, SortMergeJoinExec};
use datafusion::physical_plan::sorts::sort::SortExec;
use exact::{Column, Expr, Function, Result, Type};

use super::Join;
use crate::bounds::Pause;
use crate::failure::{ours, theirs};
use crate::frame::Frame;
use crate::lower::{Lowering, Rows, Wanted, among, one_partition, position, reference};
use crate::schema;
use crate::step::Operator;

/// Which of DataFusion's joins.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Method {
    Hash,
    NestedLoop,
    SortMerge,
}

impl Lowering<'_> {
    /// `build` has the right side's values of the keys in the columns `right_keys`.
    pub(super) fn join_by(
        &mut self,
        method: Method,
        join: &Join,
        mut probe: Rows,
        mut build: Rows,
        right_keys: &[Column],
    ) -> Result<Rows> {
        let mut rest = join.rest.clone();
        let nulls_equal = join.keys.iter().any(|key| key.nulls_equal);
        let mut pairs = vec![];
        for (key, right) in join.keys.iter().zip(right_keys) {
            let comparable = |key: Expr| if method == Method::SortMerge { mergeable(key) } else { Ok(key) };
            let right = self.computed(&mut build, comparable((*right).into())?);
            // DataFusion treats the NULLs of all keys alike, so those that must not match are taken out by hand.
            if nulls_equal && !key.nulls_equal {
                let present = Expr::call(Function::Not, vec![Expr::call(Function::IsNull, vec![right.into()])?])?;
                match join.kind {
                    JoinKind::Full => rest.insert(0, present),
                    _ => build.pending.filter(present, &mut self.fresh),
                }
            }
            pairs.push((right, self.computed(&mut probe, comparable(key.left.clone())?)));
        }
        // The sort-merge join needs a key, and it tests even rows without a partner, on which nothing may fail.
        if method == Method::SortMerge && (pairs.is_empty() || rest.iter().any(Expr::can_fail)) {
            let present = (self.computed(&mut build, true.into()), self.computed(&mut probe, true.into()));
            pairs.push(present);
            rest.splice(..0, [present.0.into(), present.1.into()]);
        }

        let kept = rest.iter().flat_map(Expr::columns).chain(join.wanted.iter().copied()).collect();
        let (build, built) = self.input(build, among(join.right, &kept), pairs.iter().map(|pair| pair.0));
        let (probe, probed) = self.input(probe, among(join.left, &kept), pairs.iter().map(|pair| pair.1));
        let filter = (!rest.is_empty()).then(|| filter(rest, &built, &probed));
        let (join_type, all) = match join.kind {
            JoinKind::Inner => (JoinType::Inner, [&built[..], &probed].concat()),
            JoinKind::Left => (JoinType::Right, [&built[..], &probed].concat()),
            JoinKind::Full => (JoinType::Full, [&built[..], &probed].concat()),
            JoinKind::Semi => (JoinType::RightSemi, probed.clone()),
            JoinKind::Anti => (JoinType::RightAnti, probed.clone()),
            JoinKind::Mark(mark) => (JoinType::RightMark, [&probed[..], &[mark]].concat()),
        };
        let mut columns = all.clone();
        columns.retain(|column| method == Method::SortMerge || join.wanted.contains(column));
        if columns.is_empty() {
            columns.push(probed[0]);
        }
        let projection = Some(columns.iter().map(|column| position(&all, *column)).collect());

        let on: Vec<_> = pairs.iter().map(|pair| (reference(&built, pair.0), reference(&probed, pair.1))).collect();
        let nulls = if nulls_equal { NullEquality::NullEqualsNull } else { NullEquality::NullEqualsNothing };
        let operator: Operator = match method {
            Method::NestedLoop => {
                Arc::new(NestedLoopJoinExec::try_new(build, probe, filter, &join_type, projection).map_err(ours)?)
            }
            Method::Hash => HashJoinExecBuilder::new(build, probe, on, join_type)
                .with_filter(filter)
                .with_projection(projection)
                .with_partition_mode(PartitionMode::CollectLeft)
                .with_null_equality(nulls)
                .build_exec()
                .map_err(ours)?,
            Method::SortMerge => {
                let build = sorted(build, on.iter().map(|pair| pair.0.clone()));
                let probe = sorted(probe, on.iter().map(|pair| pair.1.clone()));
                let order = vec![SortOptions::default(); on.len()];
                Arc::new(SortMergeJoinExec::try_new(build, probe, on, filter, join_type, order, nulls).map_err(ours)?)
            }
        };
        Ok(Rows::new(Pause::after(operator), columns))
    }

    /// One input of a join. It has a column even if none is wanted, as DataFusion's joins count rows by their columns.
    fn input(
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

/// The key in a type that the sort-merge join can compare.
fn mergeable(key: Expr) -> Result<Expr> {
    match key.ty() {
        Type::Decimal { precision: Some(_), scale } => key.cast(Type::Decimal { precision: Some(38), scale }),
        Type::Interval | Type::Time => key.cast(Type::Text),
        _ => Ok(key),
    }
}

fn sorted(operator: Operator, keys: impl Iterator<Item = Arc<dyn PhysicalExpr>>) -> Operator {
    let ordering = LexOrdering::new(keys.map(PhysicalSortExpr::new_default)).expect("there is a key");
    Arc::new(SortExec::new(ordering, one_partition(crate::bounds::Compact::after(operator))))
}

fn filter(conditions: Vec<Expr>, built: &[Column], probed: &[Column]) -> JoinFilter {
    let mut columns: Wanted = conditions.iter().flat_map(Expr::columns).collect();
    if columns.is_empty() {
        columns.insert(probed[0]);
    }
    // The sort-merge join hands over the left side's columns first, whatever order it is told.
    let mut columns: Vec<_> = columns.into_iter().collect();
    columns.sort_by_key(|column| !built.contains(column));
    let index = |column: &Column| match built.iter().position(|other| other == column) {
        Some(index) => ColumnIndex { index, side: JoinSide::Left },
        None => ColumnIndex { index: position(probed, *column), side: JoinSide::Right },
    };
    let indices = columns.iter().map(index).collect();
    let schema = schema(columns.iter().map(|column| column.ty));
    JoinFilter::new(Arc::new(Condition { columns, expr: in_turn(conditions) }), indices, schema)
}

/// A conjunction in which a condition raises no error unless all before it are true. `AND` alone goes on after NULL.
pub(super) fn in_turn(conditions: Vec<Expr>) -> Expr {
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
