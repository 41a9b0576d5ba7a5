//! Joins. How to join is decided by the right side's real rows, so those are read first.
//!
//! | The right side | The join |
//! |---|---|
//! | has at most one partner for a row, or any one will do | a [`lookup`] within the left side's chain |
//! | has several, among which inequalities choose | a search in its sorted [`bands`] |
//! | has several | DataFusion's hash join, or its nested loop if there is no key |
//! | does not fit in memory | DataFusion's sort-merge join, which spills |
//!
//! What was learnt also spares reading: if rows without a partner are dropped, the keys go down to the left side's scan
//! as [`RowTest`]s. Where the left side is much the smaller, as it often is beside a subquery, that is read first of all,
//! and its keys go down to the right side's scan.

mod bands;
mod lookup;
mod operators;
mod side;

use std::collections::HashMap;
use std::sync::Arc;

use algebra::{JoinKey, JoinKind, Plan, join_keys};
use exact::{Column, Expr, Function, Result, Type};
use keys::index::Index;

use self::bands::Bands;
use self::lookup::Lookup;
pub(crate) use self::lookup::{Finder, Links};
use self::operators::{Method, in_turn};
use self::side::{Read, Side};
use crate::lower::{Demand, Lowering, Rows, Wanted, among};
use crate::scan::{RowTest, RowTests};

/// The left side is read first if it should have this many times fewer rows, and fewer keys, than the right reads.
const FEWER_TO_READ_FIRST: f64 = 4.0;
/// Where any partner will do, a right side with this many rows for each key is made distinct before it is held.
const REPEATS_TO_SUMMARISE: f64 = 4.0;

/// A join apart from its inputs' rows.
struct Join<'a> {
    kind: JoinKind,
    left: &'a Plan,
    right: &'a Plan,
    keys: Vec<JoinKey>,
    /// The conditions that are no keys.
    rest: Vec<Expr>,
    /// Of its result.
    wanted: Wanted,
}

impl Join<'_> {
    fn drops_unmatched(&self) -> bool {
        matches!(self.kind, JoinKind::Inner | JoinKind::Semi)
    }

    /// The columns that are needed once the keys have been computed.
    fn kept(&self) -> Wanted {
        self.rest.iter().flat_map(Expr::columns).chain(self.wanted.iter().copied()).collect()
    }

    fn demand(&self, tests: RowTests) -> Demand {
        let keys = self.keys.iter().flat_map(|key| [&key.left, &key.right]).flat_map(Expr::columns);
        Demand { tests, ..Demand::of(keys.chain(self.kept())) }
    }

    /// Those of the tests on its result that its left and its right side may apply.
    fn tests_of_sides(&self, tests: &RowTests) -> (RowTests, RowTests) {
        if self.kind == JoinKind::Full {
            return Default::default();
        }
        let left = tests.over(&self.left.columns());
        if !self.drops_unmatched() {
            return (left, RowTests::default());
        }
        let equal = |key: &JoinKey| match (&key.left, &key.right) {
            (Expr::Column(left), Expr::Column(right)) if left.ty == right.ty => Some((*left, *right)),
            _ => None,
        };
        let equal: HashMap<Column, Column> = self.keys.iter().filter_map(equal).collect();
        (left, tests.renamed(&equal).over(&self.right.columns()))
    }

    fn no_rows(&self) -> Rows {
        let mark = if let JoinKind::Mark(mark) = self.kind { vec![mark] } else { vec![] };
        Rows::none([among(self.left, &self.wanted), among(self.right, &self.wanted), mark].concat())
    }

    /// Whether a row's first partner in this index is all that the join needs.
    fn can_look_up(&self, index: &Index) -> bool {
        match self.kind {
            JoinKind::Inner => index.is_unique(),
            JoinKind::Left => index.is_unique() && self.rest.is_empty(),
            JoinKind::Full => false,
            JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_) => index.is_unique() || self.rest.is_empty(),
        }
    }
}

impl Lowering<'_> {
    pub(crate) async fn join(
        &mut self,
        kind: JoinKind,
        left: &Plan,
        right: &Plan,
        on: &[Expr],
        demand: Demand,
    ) -> Result<Rows> {
        let summary = self.summary(kind, left, right, on)?;
        let (right, on) = summary.as_ref().map_or((right, on), |(right, on)| (right, on));
        let (keys, rest) = join_keys(on, &left.columns());
        let join = Join { kind, left, right, keys, rest, wanted: demand.columns };
        let (mut left_tests, mut right_tests) = join.tests_of_sides(&demand.tests);

        let is_tested_once = kind == JoinKind::Anti && on.is_empty();
        let mut probe = None;
        if self.reads_left_first(&join) {
            probe = Some(self.read_left(&join, left_tests.clone(), &mut right_tests).await?);
        }
        let (side, memory, right_keys) = match self.read_right(&join, right_tests).await {
            Ok((Read::Held(side, memory), right_keys)) => (side, memory, right_keys),
            Ok((Read::TooLarge(build), right_keys)) => {
                let probe = self.probe(&join, probe, left_tests).await?;
                return self.join_by(Method::SortMerge, &join, probe, build, &right_keys);
            }
            // PostgreSQL computes a subquery only once a row asks for it. A side check is due even if none does.
            Err(error) if error.code.may_depend_on_rows() && kind != JoinKind::Full && !is_tested_once => {
                let probe = self.probe(&join, probe, left_tests).await?;
                return if self.has_rows(probe).await? { Err(error) } else { Ok(join.no_rows()) };
            }
            Err(error) => return Err(error),
        };
        if side.rows == 0 && join.drops_unmatched() {
            return Ok(join.no_rows());
        }

        let index = side.index(&join.keys, &right_keys);
        if join.drops_unmatched() {
            let left_keys = join.keys.iter().map(|key| &key.left);
            side.add_tests(&index, &join.keys, &right_keys, left_keys, &mut left_tests);
        }
        let probe = self.probe(&join, probe, left_tests).await?;
        if join.can_look_up(&index) {
            self.reservations.push(memory);
            return self.join_by_lookup(join, probe, side, index);
        }
        if let Some(bands) = Bands::new(&join, &side, &index, &right_keys)
            && memory.try_grow(bands.size_bytes()).is_ok()
        {
            self.reservations.push(memory);
            return Ok(self.join_by_bands(join, probe, side, bands));
        }
        let method = if join.keys.is_empty() { Method::NestedLoop } else { Method::Hash };
        self.join_by(method, &join, probe, side.handed_over(memory)?, &right_keys)
    }

    /// A smaller right side for a test of existence, and its conditions, where that pays.
    fn summary(&mut self, kind: JoinKind, left: &Plan, right: &Plan, on: &[Expr]) -> Result<Option<(Plan, Vec<Expr>)>> {
        if !kind.is_existence_test() {
            return Ok(None);
        }
        let (summary, conditions) = algebra::condense(left, right, on, &mut self.fresh)?;
        let has_only_keys = join_keys(on, &left.columns()).1.is_empty();
        let repeats = self.estimate(right).rows / self.estimate(&summary).rows;
        Ok((!has_only_keys || repeats >= REPEATS_TO_SUMMARISE).then_some((summary, conditions)))
    }

    fn reads_left_first(&self, join: &Join) -> bool {
        if join.kind == JoinKind::Full || join.keys.is_empty() || !self.reads_files(join.right) {
            return false;
        }
        let mut right_reads = 0.0_f64;
        join.right.walk(&mut |plan| {
            if let Plan::Scan { .. } = plan {
                right_reads = right_reads.max(self.estimate(plan).rows);
            }
        });
        let left = self.estimate(join.left);
        let right = self.estimate(join.right);
        let has_fewer = |key: &JoinKey| left.distinct(&key.left) * FEWER_TO_READ_FIRST < right.distinct(&key.right);
        left.rows * FEWER_TO_READ_FIRST < right_reads
            && join.keys.iter().any(has_fewer)
            && !join.keys.iter().any(|key| key.left.can_fail())
    }

    /// The left side's rows. If they fit in memory, their keys are added to the tests for the right side.
    async fn read_left(&mut self, join: &Join<'_>, tests: RowTests, right_tests: &mut RowTests) -> Result<Rows> {
        let demand = join.demand(tests);
        let mut columns = Wanted::from_iter(among(join.left, &demand.columns));
        let mut rows = self.lower(join.left, demand).await?;
        let left_keys: Vec<Column> = join.keys.iter().map(|key| self.computed(&mut rows, key.left.clone())).collect();
        columns.extend(&left_keys);
        let side = match self.read(rows, Vec::from_iter(columns)).await? {
            Read::Held(side, memory) => {
                self.reservations.push(memory);
                side
            }
            Read::TooLarge(rows) => return Ok(rows),
        };
        let index = side.index(&join.keys, &left_keys);
        side.add_tests(&index, &join.keys, &left_keys, join.keys.iter().map(|key| &key.right), right_tests);
        let count = side.rows as f64;
        let rows = side.into_rows()?;
        Ok(Rows::new(self.spread(rows.operator, count)?, rows.columns))
    }

    /// The right side, and the columns in which it has its values of the keys.
    async fn read_right(&mut self, join: &Join<'_>, tests: RowTests) -> Result<(Read, Vec<Column>)> {
        let mut rows = self.lower(join.right, join.demand(tests)).await?;
        let keys: Vec<Column> = join.keys.iter().map(|key| self.computed(&mut rows, key.right.clone())).collect();
        let mut columns = Wanted::from_iter(among(join.right, &join.kept()));
        columns.extend(&keys);
        Ok((self.read(rows, Vec::from_iter(columns)).await?, keys))
    }

    /// The left side's rows, unless they have been `read` already.
    async fn probe(&mut self, join: &Join<'_>, read: Option<Rows>, tests: RowTests) -> Result<Rows> {
        match read {
            Some(rows) => Ok(rows),
            None => self.lower(join.left, join.demand(tests)).await,
        }
    }

    fn join_by_lookup(&mut self, join: Join, mut rows: Rows, side: Side, index: Arc<Index>) -> Result<Rows> {
        let found = self.fresh.column(Type::Bool);
        let keys = join.keys.into_iter().map(|key| key.left).collect();
        rows.pending.look_up(Lookup::new(keys, index, side, found), &mut self.fresh);
        let conditions: Vec<Expr> = std::iter::once(found.into()).chain(join.rest).collect();
        let is_matched = |conditions| Expr::call(Function::Coalesce, vec![in_turn(conditions), false.into()]);
        match join.kind {
            JoinKind::Inner | JoinKind::Semi => {
                conditions.into_iter().for_each(|condition| rows.pending.filter(condition, &mut self.fresh));
            }
            JoinKind::Anti => {
                rows.pending.filter(Expr::call(Function::Not, vec![is_matched(conditions)?])?, &mut self.fresh)
            }
            JoinKind::Mark(mark) => rows.pending.extend(mark, is_matched(conditions)?, &mut self.fresh),
            JoinKind::Left | JoinKind::Full => {}
        }
        Ok(rows)
    }
}

impl Side {
    /// An index on these `columns`, which hold this side's values of the `keys`.
    fn index(&self, keys: &[JoinKey], columns: &[Column]) -> Arc<Index> {
        let key = |(key, column): (&JoinKey, &Column)| (self.column(*column).clone(), key.nulls_equal);
        Arc::new(Index::new(self.rows, &keys.iter().zip(columns).map(key).collect::<Vec<_>>()))
    }

    /// Adds the tests that each of the `others`, the other side's values of the keys, is one of this side's.
    fn add_tests<'e>(
        &self,
        index: &Arc<Index>,
        keys: &[JoinKey],
        columns: &[Column],
        others: impl Iterator<Item = &'e Expr>,
        tests: &mut RowTests,
    ) {
        for (place, other) in others.enumerate().filter(|(place, _)| !keys[*place].nulls_equal) {
            tests.push(RowTest::is_among(other.clone(), self.column(columns[place]), index.clone(), place));
        }
    }
}
