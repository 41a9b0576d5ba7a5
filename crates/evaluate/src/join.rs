//! Joins.
//!
//! Both sides' keys are numbered together, and then matching is indexing. Where each left row has at most one partner,
//! the join is a look-up: it is made in the smallest table that has the left keys, the right side becomes a dimension
//! there, and the frame's own rows are not touched. Any other join lists its pairs, and has both sides as dimensions.

use algebra::{JoinKey, JoinKind};
use arrow::buffer::BooleanBuffer;
use exact::{Column, Expr, Function, Result, Type, Vector};

use crate::context::Context;
use crate::frame::Frame;

use crate::numbering::{Keys, Numbered};
use crate::table::{Columns, Table};

/// Pairs are tested against the conditions that are no keys this many at a time.
const PAIRS_TESTED_MAX: usize = 1 << 14;
const NO_ROW: u32 = u32::MAX;

pub struct Join<'a> {
    kind: JoinKind,
    keys: &'a [JoinKey],
    /// The conditions that are no keys.
    rest: &'a [Expr],
    /// What `rest` and the operators above read of the left side.
    left_columns: Columns,
    /// Likewise of the right side.
    right: Table,
    right_keys: Vec<Vector>,
    right_unique: bool,
}

/// For each left row, its partners by key: a chain through `next` from `first`.
struct Partners {
    first: Vec<u32>,
    next: Vec<u32>,
}

impl<'a> Join<'a> {
    pub fn new(
        kind: JoinKind,
        (keys, rest): (&'a [JoinKey], &'a [Expr]),
        (left_columns, right_columns): (Columns, Columns),
        right: Table,
    ) -> Result<Join<'a>> {
        let evaluate = |key: &JoinKey| key.right.evaluate(right.rows, &|column| right.vector(column));
        let right_keys: Vec<_> = keys.iter().map(evaluate).collect::<Result<_>>()?;
        let mut digits = Keys::new(right.rows);
        right_keys.iter().for_each(|vector| digits.push_vector(vector));
        let right_unique = digits.number().firsts.len() == right.rows;
        Ok(Join { kind, keys, rest, left_columns, right: right.project(&right_columns), right_keys, right_unique })
    }

    pub fn apply(&self, mut left: Frame, context: &mut Context) -> Result<Frame> {
        let keys: Vec<Column> = self.keys.iter().map(|key| left.bind(&key.left, context)).collect();
        let key_set: Columns = keys.iter().copied().collect();
        let settle = |left: Frame, context: &mut Context| left.settle(&(&self.left_columns | &key_set), context);
        let looks_up = match self.kind {
            JoinKind::Inner => self.right_unique,
            JoinKind::Left => self.right_unique && self.rest.is_empty(),
            JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_) => self.rest.is_empty(),
            JoinKind::Full => false,
        };
        let matched = match self.kind {
            JoinKind::Mark(column) => column,
            _ => context.fresh.column(Type::Bool),
        };
        let mut frame = if !looks_up {
            self.pair(settle(left, context)?, &keys, matched, context)?.into()
        } else if let Some((_, dimension)) = left.dimensions.iter_mut().find(|(_, table)| table.has_all(&key_set)) {
            self.look_up(dimension.home(&key_set), &keys, matched);
            context.trace.dimension_joins += 1;
            left
        } else {
            let mut table = settle(left, context)?;
            self.look_up(table.home(&key_set), &keys, matched);
            table.into()
        };
        match self.kind {
            JoinKind::Inner if looks_up => {
                std::iter::once(&matched.into())
                    .chain(self.rest)
                    .for_each(|condition| frame.filter(condition, context));
            }
            JoinKind::Semi => frame.filter(&matched.into(), context),
            JoinKind::Anti => frame.filter(&Expr::call(Function::Not, vec![matched.into()])?, context),
            _ => {}
        }
        Ok(frame)
    }

    fn partners(&self, left: &Table, keys: &[Column]) -> Partners {
        let mut digits = Keys::new(self.right.rows + left.rows);
        let mut null_rows = vec![];
        for ((key, column), right) in self.keys.iter().zip(keys).zip(&self.right_keys) {
            digits.push_vector(&Vector::concat(&[right.clone(), left.vector(*column)], column.ty));
            if !key.nulls_equal {
                null_rows.extend((!&right.present()).set_indices());
            }
        }
        let Numbered { ids, firsts } = digits.number();
        let (right_ids, left_ids) = ids.split_at(self.right.rows);
        let (mut heads, mut next) = (vec![NO_ROW; firsts.len()], vec![NO_ROW; self.right.rows]);
        for (row, &id) in right_ids.iter().enumerate().rev() {
            next[row] = std::mem::replace(&mut heads[id as usize], row as u32);
        }
        null_rows.into_iter().for_each(|row| heads[right_ids[row] as usize] = NO_ROW);
        Partners { first: left_ids.iter().map(|&id| heads[id as usize]).collect(), next }
    }

    /// Adds the column `matched` to the left table, and the partner's columns if the join has them.
    fn look_up(&self, left: &mut Table, keys: &[Column], matched: Column) {
        let mut partners = self.partners(left, keys).first;
        let found = BooleanBuffer::collect_bool(left.rows, |row| partners[row] != NO_ROW);
        let all_found = found.count_set_bits() == left.rows;
        let found = if all_found {
            Vector::constant(exact::Value::Bool(true), Type::Bool, left.rows)
        } else {
            Vector::booleans(found, None)
        };
        left.columns.push((matched, found));
        if let JoinKind::Inner | JoinKind::Left = self.kind {
            // An inner join is about to drop the rows without a partner, so any will do, and no NULLs slow it down.
            let pads = self.right.rows == 0 || (self.kind == JoinKind::Left && !all_found);
            let right = if pads { self.right.padded() } else { self.right.clone() };
            partners.iter_mut().for_each(|row| *row = (*row).min(right.rows as u32 - 1));
            left.attach(partners.into(), right);
        }
    }

    /// The joined rows, or for a join that only asks for a match, the left rows with the column `matched`.
    fn pair(&self, mut left: Table, keys: &[Column], matched: Column, context: &mut Context) -> Result<Table> {
        let Partners { first, next } = self.partners(&left, keys);
        let keeps_pairs = matches!(self.kind, JoinKind::Inner | JoinKind::Left | JoinKind::Full);
        let (mut left_found, mut right_found) = (vec![false; left.rows], vec![false; self.right.rows]);
        let (mut left_rows, mut right_rows) = (vec![], vec![]);

        let chain = |row: u32| std::iter::successors(Some(row), |row| next.get(*row as usize).copied());
        let of_row = |(row, &first): (usize, &u32)| {
            chain(first).take_while(|row| *row != NO_ROW).map(move |to| (row as u32, to))
        };
        let mut candidates = first.iter().enumerate().flat_map(of_row).peekable();
        let read: Columns = self.rest.iter().flat_map(Expr::columns).collect();
        let (left_read, right_read) = (left.project(&read), self.right.project(&read));
        while candidates.peek().is_some() {
            let (mut lefts, mut rights): (Vec<u32>, Vec<u32>) = candidates.by_ref().take(PAIRS_TESTED_MAX).unzip();
            for condition in self.rest {
                let sides = [left_read.take(&lefts), right_read.take(&rights)];
                let input = |column| sides[usize::from(!sides[0].has(column))].vector(column);
                let truths = condition.evaluate(lefts.len(), &input)?.truths();
                (lefts, rights) = truths.set_indices().map(|pair| (lefts[pair], rights[pair])).unzip();
            }
            lefts.iter().for_each(|&row| left_found[row as usize] = true);
            rights.iter().for_each(|&row| right_found[row as usize] = true);
            context.claim(if keeps_pairs { lefts.len() } else { 0 }, 1)?;
            if keeps_pairs {
                left_rows.extend(lefts);
                right_rows.extend(rights);
            }
        }
        if !keeps_pairs {
            left.columns.push((matched, Vector::booleans(left_found.into(), None)));
            return Ok(left);
        }

        let mut right = self.right.clone();
        let alone = |found: Vec<bool>| (0..found.len() as u32).filter(move |row| !found[*row as usize]);
        if self.kind != JoinKind::Inner {
            left_rows.extend(alone(left_found));
            right_rows.resize(left_rows.len(), right.rows as u32);
            right = right.padded();
        }
        if self.kind == JoinKind::Full {
            right_rows.extend(alone(right_found));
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
