//! Joins to a table in memory, in which each row needs only one partner.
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

use std::fmt;
use std::sync::Arc;

use algebra::Fresh;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Column, Columns, Expr, Type, Vector, lanes};
use keys::index::Index;
use keys::integers::Integers;

use super::side::Side;
use crate::compute::Link;
use crate::group::Numbering;

/// A join that can be made by looking up.
pub(crate) struct Lookup {
    /// Over the left side's columns.
    keys: Vec<Expr>,
    finder: Finder,
    /// Its last row is NULL throughout. That is the place of rows without a partner.
    side: Side,
}

impl Lookup {
    /// It also gives the column `found`, which tells whether there was a partner.
    pub(super) fn new(keys: Vec<Expr>, index: Arc<Index>, side: Side, found: Column) -> Lookup {
        let absent = side.rows;
        let mut side = side.padded();
        side.columns.push((found, Vector::booleans(BooleanBuffer::collect_bool(side.rows, |row| row < absent), None)));
        Lookup { keys, finder: Finder::ByIndex { index, absent: absent as u32 }, side }
    }

    /// For rows that have their partner's `place` in a column already.
    pub(super) fn at(place: Column, side: Side) -> Lookup {
        Lookup { keys: vec![place.into()], finder: Finder::ByNumber, side: side.padded() }
    }
}

/// From a row's keys to its partner's place.
#[derive(Clone)]
pub(crate) enum Finder {
    ByIndex {
        index: Arc<Index>,
        absent: u32,
    },
    /// The key is the place.
    ByNumber,
}

impl Finder {
    pub fn places(&self, rows: usize, keys: &[Vector]) -> ScalarBuffer<u32> {
        match self {
            Finder::ByIndex { index, absent } => {
                let absent = *absent;
                lanes::map(&index.firsts(rows, keys), move |place| place.min(absent))
            }
            Finder::ByNumber => {
                lanes::map(&Integers::of(&keys[0]).expect("it is a number").values, |place| place as u32)
            }
        }
    }

    fn is_cheap(&self) -> bool {
        match self {
            Finder::ByIndex { index, .. } => index.is_direct(),
            Finder::ByNumber => true,
        }
    }
}

impl fmt::Debug for Finder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Finder")
    }
}

/// The links of a chain, and the tables that they look rows up in.
#[derive(Default)]
pub(crate) struct Links {
    pub links: Vec<Link>,
    sides: Vec<Side>,
}

impl Links {
    pub fn look_up(&mut self, Lookup { mut keys, finder, side }: Lookup, fresh: &mut Fresh) {
        if let Some((home, keys)) = self.evaluate_all(&keys) {
            let places = finder.places(self.sides[home].rows, &keys);
            return side.columns.into_iter().for_each(|(column, all)| self.attach(home, column, all.take(&places)));
        }
        keys.iter_mut().for_each(|key| self.hoist(key, fresh));
        // It goes before filters if it can, so that they and its own move the rows only once.
        let may_pass = finder.is_cheap() && !keys.iter().any(Expr::can_fail);
        let passed = self.links.iter().rev().take_while(|link| may_pass && matches!(link, Link::Filter(_))).count();
        let home = self.sides.len();
        self.links.insert(self.links.len() - passed, Link::LookUp { side: home, keys, finder });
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
            let side = &self.sides[home];
            let guard = fresh.column(Type::Bool);
            let mut any = BooleanBuffer::new_unset(side.rows);
            for (argument, own) in arguments.iter().zip(&mut guards) {
                if let Expr::Column(column) = argument
                    && let Some(wider) = side.get(*column).map(|values| &any | &values.present())
                    && wider.count_set_bits() * 2 < side.rows
                {
                    any = wider;
                    *own = Some(guard);
                }
            }
            self.attach(home, guard, Vector::booleans(any, None));
        }
        guards
    }

    /// Replaces the keys that one side decides by a number. The lookups turn such numbers back into those keys.
    /// That does not pay for a side with more rows than are to be grouped.
    pub fn number(&mut self, keys: &mut Vec<Column>, grouped_rows: f64, fresh: &mut Fresh) -> Vec<Lookup> {
        let mut lookups = vec![];
        for home in 0..self.sides.len() {
            let side = &self.sides[home];
            let own: Columns = keys.iter().copied().filter(|key| side.get(*key).is_some()).collect();
            let is_number_already = own.len() < 2 && own.iter().all(|key| !key.ty.is_held_as_text());
            if is_number_already || side.rows as f64 > grouped_rows {
                continue;
            }
            let vectors: Vec<Vector> = own.iter().filter_map(|key| side.get(*key).cloned()).collect();
            let mut numbering = Numbering::new(own.iter().map(|key| key.ty));
            let numbers = lanes::map(&numbering.number(&vectors, side.rows), i64::from);
            let number = fresh.column(Type::Int4);
            let rows = numbering.len();
            self.attach(home, number, Vector::narrow(numbers, Type::Int4, None));
            keys.retain(|key| !own.contains(key));
            keys.push(number);
            let side = Side { rows, columns: own.into_iter().zip(numbering.keys(0..rows)).collect() };
            lookups.push(Lookup { keys: vec![number.into()], finder: Finder::ByNumber, side: side.padded() });
        }
        lookups
    }

    /// The side that decides the expression, and its value in each of that side's rows.
    fn evaluate(&self, expr: &Expr) -> Option<(usize, Vector)> {
        let home = self.sides.iter().position(|side| side.decides(expr))?;
        Some((home, self.sides[home].evaluate(expr)?))
    }

    /// As [`Links::evaluate`], if one side decides them all.
    fn evaluate_all(&self, exprs: &[Expr]) -> Option<(usize, Vec<Vector>)> {
        let decides_all = |side: &Side| !exprs.is_empty() && exprs.iter().all(|expr| side.decides(expr));
        let home = self.sides.iter().position(decides_all)?;
        Some((home, exprs.iter().map(|expr| self.sides[home].evaluate(expr)).collect::<Option<_>>()?))
    }

    fn attach(&mut self, side: usize, column: Column, values: Vector) {
        self.sides[side].columns.push((column, values.clone()));
        self.links.push(Link::Attach { side, column, values });
    }
}
