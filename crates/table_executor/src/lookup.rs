//! Joins to a small table that is at hand, and whose key is unique.
//!
//! Such a join only finds each row's *place* in the table. The table's columns are copied when something reads them,
//! and whatever reads nothing else is computed for the table's few rows, before the first batch: an expression, a
//! further join of this kind, or the part of a grouping key that the table decides.
//!
//! ```text
//! calls ⟕ customers ⟕ plans, grouped by (region, status = 'active', month)
//!
//! once:        customers ⟕ plans; status = 'active'; a number for each (region, status = 'active')
//! for a call:  its customer's place; the number at that place; the group of (number, month)
//! ```

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;

use algebra::{Fresh, JoinKind, Plan, join_keys};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Column, Data, Expr, Type, Value, Vector, lanes};

use crate::compute::Link;
use crate::group::{Numbering, hash};
use crate::{Input, Inputs};

/// Keys are places in an array while it has no more than this many slots a row. Otherwise they are hashed.
const DENSE_SLOTS_PER_ROW_MAX: u64 = 16;
/// So many that most keys are in their first slot.
const HASHED_SLOTS_PER_ROW: usize = 4;

/// A table whose last row is NULL throughout. That is the place of rows without a partner.
pub(crate) struct Side {
    rows: usize,
    columns: Vec<(Column, Vector)>,
}

/// A join that can be made by looking up.
pub(crate) struct Lookup {
    /// Over the left side's columns.
    key: Expr,
    index: Index,
    side: Side,
    /// What a row must meet afterwards.
    pub conditions: Vec<Expr>,
}

impl Lookup {
    pub fn of(join: &Plan, inputs: &Inputs, fresh: &mut Fresh) -> Option<Lookup> {
        let Plan::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left), left, right, on } = join else { return None };
        let Plan::Scan { source, columns } = &**right else { return None };
        let Input::Batches(batches) = inputs.get(source)? else { return None };
        let (keys, mut conditions) = join_keys(on, &left.columns());
        let ([key], [batch]) = (&keys[..], &batches[..]) else { return None };
        if key.nulls_equal || batch.num_rows() == 0 || (*kind == JoinKind::Left && !conditions.is_empty()) {
            return None;
        }
        let column = |(at, column): &(usize, Column)| (*column, Vector::from_arrow(batch.column(*at), column.ty));
        let mut side = Side { rows: batch.num_rows(), columns: columns.iter().map(column).collect() };
        let index = Index::new(&side.evaluate(&key.right)?)?;
        let found = fresh.column(Type::Bool);
        side.columns.push((found, Vector::booleans(BooleanBuffer::new_set(side.rows), None)));
        if *kind == JoinKind::Inner {
            conditions.insert(0, found.into());
        }
        Some(Lookup { key: key.left.clone(), index, side: side.padded(), conditions })
    }
}

impl Side {
    fn padded(self) -> Side {
        let padded = |(column, vector): (Column, Vector)| {
            (column, Vector::concat(&[vector, Vector::constant(Value::Null, column.ty, 1)], column.ty))
        };
        Side { rows: self.rows + 1, columns: self.columns.into_iter().map(padded).collect() }
    }

    fn get(&self, wanted: Column) -> Option<&Vector> {
        self.columns.iter().find(|(column, _)| *column == wanted).map(|(_, vector)| vector)
    }

    fn decides(&self, expr: &Expr) -> bool {
        let columns = expr.columns();
        !columns.is_empty() && columns.iter().all(|column| self.get(*column).is_some())
    }

    /// None if it fails, perhaps on a row that nothing is joined to.
    fn evaluate(&self, expr: &Expr) -> Option<Vector> {
        expr.evaluate(self.rows, &|column| self.get(column).expect("the side has the column").clone()).ok()
    }
}

/// The links of a chain, and the tables that they look rows up in.
#[derive(Default)]
pub(crate) struct Links {
    pub links: Vec<Link>,
    sides: Vec<Side>,
}

impl Links {
    pub fn look_up(&mut self, Lookup { mut key, index, side, .. }: Lookup, fresh: &mut Fresh) {
        if let Some((home, keys)) = self.evaluate(&key) {
            let places = index.places(&keys);
            return side.columns.into_iter().for_each(|(column, all)| self.attach(home, column, all.take(&places)));
        }
        self.hoist(&mut key, fresh);
        // It goes before filters if it can, so that they and its own move the rows only once.
        let is_passed = |link: &&Link| matches!(link, Link::Filter(_)) && !key.can_fail();
        let (at, home) = (self.links.len() - self.links.iter().rev().take_while(is_passed).count(), self.sides.len());
        self.links.insert(at, Link::LookUp { side: home, key, index: Arc::new(index) });
        self.sides.push(Side { rows: side.rows, columns: vec![] });
        side.columns.into_iter().for_each(|(column, vector)| self.attach(home, column, vector));
    }

    pub fn extend(&mut self, column: Column, mut value: Expr, fresh: &mut Fresh) {
        if let Some((home, vector)) = self.evaluate(&value) {
            return self.attach(home, column, vector);
        }
        self.hoist(&mut value, fresh);
        self.links.push(Link::Extend(column, value));
    }

    pub fn filter(&mut self, mut condition: Expr, fresh: &mut Fresh) {
        self.hoist(&mut condition, fresh);
        self.links.push(Link::Filter(condition));
    }

    /// Replaces the parts of an expression that one side decides by columns of that side.
    pub fn hoist(&mut self, expr: &mut Expr, fresh: &mut Fresh) {
        if self.sides.is_empty() {
            return;
        }
        expr.replace(&mut |part| {
            let (home, vector) = matches!(part, Expr::Call { .. }).then(|| self.evaluate(part))??;
            let column = fresh.column(part.ty());
            self.attach(home, column, vector);
            Some(column.into())
        });
    }

    /// For each argument that is a side's column and mostly NULL: a column that is true wherever it is not. Those of one
    /// side share that column, so that the few rows are picked out once.
    pub fn guards(&mut self, arguments: &[&Expr], fresh: &mut Fresh) -> Vec<Option<Column>> {
        let mut guards = vec![None; arguments.len()];
        for home in 0..self.sides.len() {
            let (side, guard) = (&self.sides[home], fresh.column(Type::Bool));
            let mut any = BooleanBuffer::new_unset(side.rows);
            for (argument, own) in arguments.iter().zip(&mut guards) {
                if let Expr::Column(column) = argument
                    && let Some(wider) = side.get(*column).map(|values| &any | &values.present())
                    && wider.count_set_bits() * 2 < side.rows
                {
                    (any, *own) = (wider, Some(guard));
                }
            }
            self.attach(home, guard, Vector::booleans(any, None));
        }
        guards
    }

    /// Replaces the keys that one side decides by a number. The lookups turn such numbers back into those keys.
    pub fn number(&mut self, keys: &mut Vec<Column>, fresh: &mut Fresh) -> Vec<Lookup> {
        let mut lookups = vec![];
        for home in 0..self.sides.len() {
            let side = &self.sides[home];
            let own: BTreeSet<Column> = keys.iter().copied().filter(|key| side.get(*key).is_some()).collect();
            if own.len() < 2 && own.iter().all(|key| key.ty != Type::Text) {
                continue;
            }
            let vectors: Vec<Vector> = own.iter().filter_map(|key| side.get(*key).cloned()).collect();
            let mut numbering = Numbering::new(own.iter().map(|key| key.ty));
            let numbers = lanes::map(&numbering.number(&vectors, side.rows), i64::from);
            let (number, rows) = (fresh.column(Type::Int4), numbering.len());
            self.attach(home, number, Vector::narrow(numbers, Type::Int4, None));
            keys.retain(|key| !own.contains(key));
            keys.push(number);
            let side = Side { rows, columns: own.into_iter().zip(numbering.keys(0..rows)).collect() };
            let index = Index::Dense { first: 0, places: (0..=rows as u32).collect() };
            lookups.push(Lookup { key: number.into(), index, side: side.padded(), conditions: vec![] });
        }
        lookups
    }

    /// The side that decides the expression, and its value in each of that side's rows.
    fn evaluate(&self, expr: &Expr) -> Option<(usize, Vector)> {
        let home = self.sides.iter().position(|side| side.decides(expr))?;
        Some((home, self.sides[home].evaluate(expr)?))
    }

    fn attach(&mut self, side: usize, column: Column, values: Vector) {
        self.sides[side].columns.push((column, values.clone()));
        self.links.push(Link::Attach { side, column, values });
    }
}

/// From a key to its row's place. The last of `places`, and any vacant one, is the place after the rows.
#[derive(Debug)]
pub(crate) enum Index {
    Dense { first: i64, places: Vec<u32> },
    Hashed { seed: u64, places: Vec<u32>, keys: Vec<i64> },
}

impl Index {
    /// None unless the keys are integers, and all different.
    fn new(keys: &Vector) -> Option<Index> {
        let Data::Narrow { values, min, max } = &keys.data else { return None };
        (keys.ty.is_integer() || keys.ty.is_moment()).then_some(())?;
        let (absent, present) = (keys.len as u32, keys.present());
        if max.abs_diff(*min) < keys.len as u64 * DENSE_SLOTS_PER_ROW_MAX {
            let mut places = vec![absent; max.abs_diff(*min) as usize + 2];
            for row in present.set_indices() {
                (std::mem::replace(&mut places[(values[row] - min) as usize], row as u32) == absent).then_some(())?;
            }
            return Some(Index::Dense { first: *min, places });
        }
        let seed = foldhash::fast::RandomState::default().hash_one(0);
        let mut places = vec![absent; (keys.len * HASHED_SLOTS_PER_ROW).next_power_of_two()];
        for row in present.set_indices() {
            let slot = slot_of(values[row], seed, &places, values);
            (std::mem::replace(&mut places[slot], row as u32) == absent).then_some(())?;
        }
        Some(Index::Hashed { seed, places, keys: values.to_vec() })
    }

    pub fn places(&self, wanted: &Vector) -> ScalarBuffer<u32> {
        let values = match &wanted.data {
            Data::Narrow { values, .. } => values.clone(),
            _ => wanted.values().map(|value| value.digits().unwrap_or(0) as i64).collect(),
        };
        let (mut found, absent): (Vec<u32>, _) = match self {
            Index::Dense { first, places } => {
                let last = places.len() - 1;
                let place = |key: &i64| places[(key.wrapping_sub(*first) as u64).min(last as u64) as usize];
                (values.iter().map(place).collect(), places[last])
            }
            Index::Hashed { seed, places, keys } => {
                // Most keys are in their first slot, but which are not is unpredictable. So those are only noted here.
                let mut found: Vec<u32> = values.iter().map(|key| places[home(*key, *seed, places)]).collect();
                let (mut displaced, mut count) = (vec![0_u32; values.len()], 0);
                for (row, (key, &place)) in (0..).zip(values.iter().zip(&found)) {
                    let other = keys[(place as usize).min(keys.len() - 1)];
                    displaced[count] = row;
                    count += usize::from(((place as usize) < keys.len()) & (other != *key));
                }
                for &row in &displaced[..count] {
                    found[row as usize] = places[slot_of(values[row as usize], *seed, places, keys)];
                }
                (found, keys.len() as u32)
            }
        };
        if let Some(nulls) = wanted.validity() {
            (!nulls.inner()).set_indices().for_each(|row| found[row] = absent);
        }
        found.into()
    }
}

#[inline(always)]
fn home(key: i64, seed: u64, places: &[u32]) -> usize {
    hash(seed, &[key as u64]) & (places.len() - 1)
}

/// The slot that has the key's place, or else a vacant one.
#[inline(always)]
fn slot_of(key: i64, seed: u64, places: &[u32], keys: &[i64]) -> usize {
    let (mut slot, mask) = (home(key, seed, places), places.len() - 1);
    while keys.get(places[slot] as usize).is_some_and(|other| *other != key) {
        slot = (slot + 1) & mask;
    }
    slot
}
