//! Joins.
//!
//! Every join begins by giving the left side a column with each row's first partner. That is looked up in the smallest
//! table that has the left keys, and only if there is none row by row. A join that only asks for a match is then a
//! filter. Where each row has one partner at most, the right side becomes a dimension beside that column.
//!
//! A join with other conditions, or with a few partners to a row, is made in `layers`. Any other lists its pairs, and has
//! both sides as dimensions.

mod layers;

use std::sync::Arc;

use algebra::{JoinKey, JoinKind};
use arrow::buffer::ScalarBuffer;
use exact::{Column, Expr, Function, Result, Type, Value, Vector, lanes};

use crate::aggregate::Unrolling;
use crate::context::Context;
use crate::frame::{Frame, row_numbers};
use crate::index::Index;
use crate::ranks::ABSENT;
use crate::run::Sink;
use crate::table::{Columns, Table, set_rows};

/// Pairs are tested against the conditions that are no keys this many at a time.
const PAIRS_TESTED_MAX: usize = 1 << 13;

/// A join whose right side is at hand.
#[derive(Clone)]
pub struct Join<'a> {
    kind: JoinKind,
    keys: &'a [JoinKey],
    /// The conditions that are no keys.
    rest: &'a [Expr],
    /// What `rest` and the operators above read of the left side.
    left_columns: Columns,
    /// Likewise of the right side, and those columns.
    right_columns: Columns,
    right: Table,
    index: Arc<Index>,
    right_unique: bool,
    extremes: &'a Extremes,
}

/// All that is read of a right side: columns, each with `least` or `greatest`. Or none.
pub type Extremes = [(Column, Function)];

impl<'a> Join<'a> {
    pub fn new(
        kind: JoinKind,
        (keys, rest): (&'a [JoinKey], &'a [Expr]),
        (left_columns, right_columns): (Columns, Columns),
        right: Table,
    ) -> Result<Join<'a>> {
        let evaluate =
            |key: &JoinKey| Ok((key.right.evaluate(right.rows, &|column| right.vector(column))?, key.nulls_equal));
        let index = Index::new(right.rows, &keys.iter().map(evaluate).collect::<Result<Vec<_>>>()?);
        let (right, right_unique) = (right.project(&right_columns), index.is_unique());
        Ok(Join {
            kind,
            keys,
            rest,
            left_columns,
            right_columns,
            right,
            index: Arc::new(index),
            right_unique,
            extremes: &[],
        })
    }

    /// For a reader that needs only these of each left row's partners.
    pub fn for_only(self, extremes: &'a Extremes) -> Join<'a> {
        Join { extremes, ..self }
    }

    /// Joins a frame of the left side. If its rows have a few candidates each, `unrolling` may take them in place of `sink`.
    pub fn apply(
        &self,
        mut left: Frame,
        unrolling: Option<&Unrolling>,
        context: &mut Context,
        sink: Sink,
    ) -> Result<()> {
        let keys: Vec<_> = self.keys.iter().map(|key| left.bind(&key.left, context)).collect();
        let drops_unmatched = matches!(self.kind, JoinKind::Inner | JoinKind::Semi);
        if drops_unmatched {
            left.sift(&self.index, &keys, context);
        }
        let partner = left.look_up(&self.index, keys, context);
        let mut matched = is_found(partner)?;
        if drops_unmatched {
            left.filter(&std::mem::replace(&mut matched, true.into()), context);
        }
        let is_lookup = match self.kind {
            JoinKind::Inner => self.right_unique,
            JoinKind::Left => self.right_unique && self.rest.is_empty(),
            _ => self.rest.is_empty(),
        };
        if !is_lookup && let Some(layers) = self.layers(&mut left, partner, context)? {
            return self.join_layers(left, &layers, unrolling, context, sink);
        }
        let needed = &self.left_columns | &Columns::from([partner]);
        match self.kind {
            JoinKind::Inner | JoinKind::Left if is_lookup => {
                if let Some(index) = left.dimension_of(partner) {
                    self.attach(&mut left.dimensions[index].1, partner);
                } else if let Some(&Value::Int(row)) = left.constant(partner) {
                    self.attach_constants(&mut left, row as usize, context);
                } else if !self.right.is_bare() {
                    let mut table = left.settle(&needed, context)?;
                    self.attach(&mut table, partner);
                    left = table.into();
                }
                self.rest.iter().for_each(|condition| left.filter(condition, context));
                return sink(left, context);
            }
            JoinKind::Inner | JoinKind::Left | JoinKind::Full => {
                let table = left.settle(&needed, context)?;
                return sink(self.pairs(table, partner, context)?.into(), context);
            }
            _ if self.rest.is_empty() => {}
            _ => {
                let (mut table, found) = (left.settle(&needed, context)?, context.fresh.column(Type::Bool));
                let founds = self.any_pair(&table, row_numbers(&table, partner), context)?;
                table.columns.push((found, Vector::booleans(founds.into(), None)));
                (left, matched) = (table.into(), found.into());
            }
        }
        sink(self.with_matches(left, matched, context)?, context)
    }

    /// For a join that only asks whether there is a match.
    fn with_matches(&self, mut left: Frame, matched: Expr, context: &mut Context) -> Result<Frame> {
        match self.kind {
            JoinKind::Mark(column) => left.extend(column, &matched, context),
            JoinKind::Anti => left.filter(&Expr::call(Function::Not, vec![matched])?, context),
            _ => left.filter(&matched, context),
        }
        Ok(left)
    }

    /// Gives the rows their one partner's columns.
    fn attach(&self, left: &mut Table, partner: Column) {
        let home = left.home(&Columns::from([partner]));
        let partners = row_numbers(home, partner);
        // An inner join drops the rows without a partner, so any will do for them, and no NULLs slow it down.
        let pads = self.right.rows == 0 || (self.kind == JoinKind::Left && partners.contains(&ABSENT));
        let right = if pads { self.right.padded() } else { self.right.clone() };
        let last = right.rows as u32 - 1;
        home.attach(lanes::map(&partners, move |row| row.min(last)), right);
    }

    /// The same, where all rows have this partner. If there is no such row, they get NULLs.
    fn attach_constants(&self, left: &mut Frame, row: usize, context: &mut Context) {
        let partner = (row < self.right.rows).then(|| self.right.take(&[row as u32]));
        for &column in &self.right_columns {
            let value = partner.as_ref().map_or(Value::Null, |partner| partner.vector(column).value(0));
            left.extend(column, &Expr::Literal(value, column.ty), context);
        }
    }

    /// Whether each left row is in some pair. Each round tries twice as many partners as the last, so a row tries at
    /// most twice as many as come before its match.
    fn any_pair(&self, left: &Table, mut untried: ScalarBuffer<u32>, context: &mut Context) -> Result<Vec<bool>> {
        let mut founds = vec![false; left.rows];
        // Whether there is an error must not depend on the order of the partners.
        let mut tries = if self.rest.iter().any(Expr::can_fail) { usize::MAX } else { 1 };
        while untried.iter().any(|row| *row != ABSENT) {
            self.each_pair(left, (&untried, tries), context, |lefts, _, _| {
                lefts.iter().for_each(|&row| founds[row as usize] = true);
                Ok(())
            })?;
            let next = |(&row, &found): (&u32, &bool)| {
                self.index.rows_from(if found { ABSENT } else { row }).nth(tries).unwrap_or(ABSENT)
            };
            untried = untried.iter().zip(&founds).map(next).collect();
            tries = tries.saturating_mul(2);
        }
        Ok(founds)
    }

    /// Reports the left and right rows of the pairs that meet all conditions, some at a time. Each left row tries so
    /// many partners, from its own of `firsts` on.
    fn each_pair(
        &self,
        left: &Table,
        (firsts, tries): (&[u32], usize),
        context: &mut Context,
        mut report: impl FnMut(&[u32], &[u32], &mut Context) -> Result<()>,
    ) -> Result<()> {
        let read: Columns = self.rest.iter().flat_map(Expr::columns).collect();
        let (left_read, right_read) = (left.project(&read), self.right.project(&read));
        let mut test = |lefts: &mut Vec<u32>, rights: &mut Vec<u32>| {
            governor::checkpoint();
            for condition in self.rest {
                let sides = [left_read.take(lefts), right_read.take(rights)];
                let input = |column| sides[usize::from(!sides[0].has(column))].vector(column);
                let passing = set_rows(&condition.evaluate(lefts.len(), &input)?.truths());
                for rows in [&mut *lefts, &mut *rights] {
                    passing.iter().enumerate().for_each(|(place, &pair)| rows[place] = rows[pair as usize]);
                    rows.truncate(passing.len());
                }
            }
            report(lefts, rights, context)?;
            lefts.clear();
            rights.clear();
            Ok(())
        };
        let (mut lefts, mut rights) = (vec![], vec![]);
        for (row, &first) in (0..).zip(firsts) {
            for other in self.index.rows_from(first).take(tries) {
                lefts.push(row);
                rights.push(other);
                if lefts.len() == PAIRS_TESTED_MAX {
                    test(&mut lefts, &mut rights)?;
                }
            }
        }
        test(&mut lefts, &mut rights)
    }

    fn pairs(&self, left: Table, partner: Column, context: &mut Context) -> Result<Table> {
        let (mut left_rows, mut right_rows) = (vec![], vec![]);
        self.each_pair(&left, (&row_numbers(&left, partner), usize::MAX), context, |lefts, rights, context| {
            left_rows.extend_from_slice(lefts);
            right_rows.extend_from_slice(rights);
            context.claim(lefts.len(), 1)
        })?;
        let (mut left, mut right) = (left.project(&self.left_columns), self.right.clone());
        let paired = left_rows.len();
        if self.kind != JoinKind::Inner {
            left_rows.extend(unpaired(&left_rows, left.rows));
            right_rows.resize(left_rows.len(), right.rows as u32);
            right = right.padded();
        }
        if self.kind == JoinKind::Full {
            right_rows.extend(unpaired(&right_rows[..paired], self.right.rows));
            left_rows.resize(right_rows.len(), left.rows as u32);
            left = left.padded();
        }
        context.claim(left_rows.len(), left.columns.len() + right.columns.len())?;
        context.trace.rows_materialised += left_rows.len() as u64;
        let mut joined = Table::new(left_rows.len());
        joined.attach(left_rows.into(), left);
        joined.attach(right_rows.into(), right);
        Ok(joined)
    }
}

fn is_found(partner: Column) -> Result<Expr> {
    Expr::call(Function::NotEqual, vec![partner.into(), Expr::Literal(Value::Int(ABSENT.into()), partner.ty)])
}

fn unpaired(paired: &[u32], rows: usize) -> Vec<u32> {
    let mut found = vec![false; rows];
    paired.iter().for_each(|&row| found[row as usize] = true);
    (0..rows as u32).filter(|&row| !found[row as usize]).collect()
}
