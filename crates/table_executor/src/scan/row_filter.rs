//! What the operators above a scan will demand of its rows.

use std::collections::HashMap;
use std::fmt::{self, Debug, Display, Formatter};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use algebra::Estimate;
use arrow::array::{BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Schema};
use datafusion::error::DataFusionError;
use datafusion::physical_expr::{PhysicalExpr, conjunction_opt};
use datafusion::physical_plan::ColumnarValue;
use exact::{Bounds, Column, Columns, Expr, Type, Vector};
use keys::index::Index;

use crate::failure::theirs;

/// A row filter has its costs, so it is used only if it should let through less than this share of the rows.
const FILTERED_SHARE_MAX: f64 = 0.2;
/// And of its tests, only those that each let through less than this.
const TESTED_SHARE_MAX: f64 = 0.5;
/// A test with so many parts takes in no further expression, each of which could double it.
const TEST_SIZE_MAX: usize = 32;

/// A test that a row must pass if it is to matter. It cannot fail.
#[derive(Clone)]
pub(crate) struct RowTest {
    value: Expr,
    /// The keys that the value must be among. Without them it must be true.
    keys: Option<Keys>,
}

/// The values in one column of a join's key, on the side that was read first.
#[derive(Clone)]
struct Keys {
    index: Arc<Index>,
    /// Which of the index's columns.
    place: usize,
    bounds: Bounds,
}

impl RowTest {
    pub fn is_true(condition: Expr) -> RowTest {
        RowTest { value: condition, keys: None }
    }

    /// That the value is among the `keys`, which are the column at this `place` of the index. NULL is not.
    pub fn is_among(value: Expr, keys: &Vector, index: Arc<Index>, place: usize) -> RowTest {
        RowTest { value, keys: Some(Keys { index, place, bounds: keys.bounds() }) }
    }

    /// The columns that it reads.
    pub fn columns(&self) -> Columns {
        self.value.columns()
    }

    /// Which of so many rows pass.
    pub fn passing(&self, rows: usize, columns: &dyn Fn(Column) -> Vector) -> exact::Result<BooleanBuffer> {
        let values = self.value.evaluate(rows, columns)?;
        Ok(match &self.keys {
            None => values.truths(),
            Some(Keys { index, place, .. }) => index.may_have(*place, &values),
        })
    }

    fn may_pass(&self, columns: &dyn Fn(Column) -> Bounds) -> bool {
        let bounds = self.value.bounds(columns);
        match (&self.keys, &bounds.range) {
            (None, _) => bounds.decided() != Some(false),
            (Some(Keys { bounds: Bounds { range: Some((first, last)), .. }, .. }), Some((least, greatest))) => {
                least.compare(last).is_le() && first.compare(greatest).is_le()
            }
            (Some(_), _) => true,
        }
    }

    /// The share of these rows that should pass.
    fn share(&self, rows: &Estimate) -> f64 {
        match &self.keys {
            None => rows.share(&self.value),
            Some(Keys { index, place, .. }) => index.distinct(*place) as f64 / rows.distinct(&self.value),
        }
    }
}

/// The tests that a plan's rows must pass, all of which read only columns of that plan.
#[derive(Clone, Default)]
pub(crate) struct RowTests(Vec<RowTest>);

impl RowTests {
    /// Adds a test, unless it can fail: it would meet rows that the plan does not give it.
    pub fn push(&mut self, test: RowTest) {
        if !test.value.can_fail() && !test.value.columns().is_empty() {
            self.0.push(test);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those that read only these columns.
    pub fn over(&self, columns: &[Column]) -> RowTests {
        let applies = |test: &&RowTest| test.value.columns().iter().all(|column| columns.contains(column));
        RowTests(self.0.iter().filter(applies).cloned().collect())
    }

    /// The same tests, with each of some columns replaced by one that has the same value.
    pub fn renamed(&self, names: &HashMap<Column, Column>) -> RowTests {
        let mut renamed = self.clone();
        for test in &mut renamed.0 {
            test.value.replace(&mut |part| match part {
                Expr::Column(column) => names.get(column).map(|name| Expr::from(*name)),
                _ => None,
            });
        }
        renamed
    }

    /// Makes the tests compute a column's `value` for themselves, if that is cheap and cannot fail.
    pub fn substitute(&mut self, column: Column, value: &Expr) {
        let is_costly =
            |part: &Expr| matches!(part, Expr::Call { ty, .. } if !ty.is_held_as_digits() && *ty != Type::Bool);
        if !self.reads(column) || value.can_fail() || value.contains(&is_costly) || value.columns().is_empty() {
            return;
        }
        let is_renaming = matches!(value, Expr::Column(_));
        for test in self.0.iter_mut().filter(|test| is_renaming || size(&test.value) < TEST_SIZE_MAX) {
            test.value.replace(&mut |part| (*part == Expr::Column(column)).then(|| value.clone()));
        }
    }

    pub fn reads(&self, column: Column) -> bool {
        self.0.iter().any(|test| test.value.columns().contains(&column))
    }

    /// Whether rows whose columns have these bounds may pass all tests.
    pub fn may_pass(&self, columns: &dyn Fn(Column) -> Bounds) -> bool {
        self.0.iter().all(|test| test.may_pass(columns))
    }

    /// Those that are worth a row filter on these rows, the strictest first.
    pub fn worth_filtering(&self, rows: &Estimate) -> Vec<RowTest> {
        let mut tests: Vec<_> = self.merged().into_iter().map(|test| (test.share(rows), test)).collect();
        tests.retain(|(share, _)| *share < TESTED_SHARE_MAX);
        tests.sort_by(|a, b| a.0.total_cmp(&b.0));
        let is_worth = tests.iter().map(|(share, _)| share).product::<f64>() < FILTERED_SHARE_MAX;
        if is_worth { tests.into_iter().map(|(_, test)| test).collect() } else { vec![] }
    }

    /// With one condition for all those on the same columns, such as the two ends of a range.
    fn merged(&self) -> Vec<RowTest> {
        let mut merged: Vec<RowTest> = vec![];
        for test in &self.0 {
            let is_alike = |other: &&mut RowTest| other.keys.is_none() && other.value.columns() == test.value.columns();
            match merged.iter_mut().find(is_alike).filter(|_| test.keys.is_none()) {
                Some(other) => other.value = Expr::all([other.value.clone(), test.value.clone()]),
                None => merged.push(test.clone()),
            }
        }
        merged
    }
}

impl IntoIterator for RowTests {
    type Item = RowTest;
    type IntoIter = std::vec::IntoIter<RowTest>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

fn size(expr: &Expr) -> usize {
    1 + expr.args().iter().map(size).sum::<usize>()
}

/// The tests as one expression of DataFusion's, which calls each column by its `reference`.
pub(super) fn predicate(
    tests: &[RowTest],
    reference: impl Fn(Column) -> Arc<dyn PhysicalExpr>,
) -> Option<Arc<dyn PhysicalExpr>> {
    conjunction_opt(tests.iter().map(|test| {
        let columns = test.value.columns().into_iter().map(&reference).collect();
        Arc::new(Predicate { test: test.clone(), columns }) as Arc<dyn PhysicalExpr>
    }))
}

/// A test as an expression of DataFusion's.
struct Predicate {
    test: RowTest,
    /// For each column that the test reads, in their order.
    columns: Vec<Arc<dyn PhysicalExpr>>,
}

impl PhysicalExpr for Predicate {
    fn data_type(&self, _: &Schema) -> Result<DataType, DataFusionError> {
        Ok(DataType::Boolean)
    }

    fn nullable(&self, _: &Schema) -> Result<bool, DataFusionError> {
        Ok(false)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue, DataFusionError> {
        let mut vectors = HashMap::new();
        for (column, reference) in self.test.columns().into_iter().zip(&self.columns) {
            let array = reference.evaluate(batch)?.into_array(batch.num_rows())?;
            vectors.insert(column, Vector::from_arrow(&array, column.ty));
        }
        let passing = self.test.passing(batch.num_rows(), &|column| vectors[&column].clone()).map_err(theirs)?;
        Ok(ColumnarValue::Array(Arc::new(BooleanArray::new(passing, None))))
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        self.columns.iter().collect()
    }

    fn with_new_children(
        self: Arc<Self>,
        columns: Vec<Arc<dyn PhysicalExpr>>,
    ) -> Result<Arc<dyn PhysicalExpr>, DataFusionError> {
        Ok(Arc::new(Predicate { test: self.test.clone(), columns }))
    }

    fn fmt_sql(&self, f: &mut Formatter<'_>) -> fmt::Result {
        Display::fmt(self, f)
    }
}

impl Display for Predicate {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.test.fmt(f)
    }
}

impl Debug for RowTest {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.value, if self.keys.is_some() { " IN (the keys of a join)" } else { "" })
    }
}

impl Debug for Predicate {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        Display::fmt(self, f)
    }
}

impl PartialEq for Predicate {
    fn eq(&self, other: &Predicate) -> bool {
        let keys = |test: &RowTest| test.keys.as_ref().map(|keys| (Arc::as_ptr(&keys.index), keys.place));
        self.test.value == other.test.value && keys(&self.test) == keys(&other.test) && self.columns == other.columns
    }
}

impl Eq for Predicate {}

impl Hash for Predicate {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.test.value.hash(state);
    }
}
