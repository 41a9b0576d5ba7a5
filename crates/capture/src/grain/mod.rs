//! The grain of a result: which columns say what a row is about, which rows are subtotals, and which figures add up.
//!
//! `COMPARE` and the workbench pair a scenario's rows with the baseline's by it. It comes from the bound plan, since values
//! cannot tell: a year and a count look alike.

mod trace;

use algebra::{Fresh, Plan, Source};
use exact::{Result, Type, Value};
use itertools::Itertools;
use language::Answer;
use statement::{KeyRule, Scope};

use self::trace::{Origin, Subtotals, Trace};
use crate::ask::splice;
use crate::stored::Capture;

#[derive(Clone, Debug)]
pub struct Grain {
    /// One for each column.
    pub roles: Vec<Role>,
    /// For each grouping set but the finest, the values that all its rows have, by column.
    marks: Vec<Vec<(usize, Value)>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Key,
    /// A number whose sum over the rows, but for subtotals, means something.
    Amount,
    /// A number from a table's rows, which no grouping has met. Only its user knows whether it is an id or a price.
    Stored,
    Other(NoTotal),
}

/// Why a column's sum would mislead.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NoTotal {
    NoNumber,
    Statistic,
    Relative,
    Nonlinear,
    Repeated,
    Stacked,
    Subtotals,
}

impl NoTotal {
    pub fn reason(self) -> &'static str {
        match self {
            NoTotal::NoNumber => "it is no number",
            NoTotal::Statistic => "it is an extreme, a distinct count or another statistic",
            NoTotal::Relative => "it comes from a ratio, an average or a window's value",
            NoTotal::Nonlinear => "it is a product of sums, or a function of one, such as a root",
            NoTotal::Repeated => "a join may repeat it in several rows",
            NoTotal::Stacked => "its rows come from several groupings, which may overlap",
            NoTotal::Subtotals => "some rows are subtotals of others",
        }
    }
}

impl Grain {
    /// Of a query that is bound in this scope, and not yet optimised.
    pub fn of(plan: Plan, scope: &Scope) -> Result<Grain> {
        let plan = through_captures(plan, scope)?;
        let mut trace = Trace::new(scope.key_rule == KeyRule::Today);
        let rows = trace.rows(&plan);
        let columns = plan.columns();
        let is_one_row = rows.identity.as_ref().is_some_and(Vec::is_empty);
        let shows_groups = rows.identity.is_some_and(|keys| trace.are_among(&keys, &columns));
        let is_number = |ty: Type| ty.is_number() || ty.is_float();
        let has_figures =
            columns.iter().any(|&column| is_number(column.ty) && trace.origin(column).is_from_an_aggregate());
        let role = |&column: &exact::Column| match trace.origin(column) {
            _ if scope.key_rule == KeyRule::Format1 => {
                if is_number(column.ty) {
                    Role::Amount
                } else {
                    Role::Key
                }
            }
            // `DISTINCT` and `UNION` group by everything, and that makes no key of a sum.
            Origin::Regrouped if !has_figures && is_number(column.ty) => Role::Other(NoTotal::Stacked),
            Origin::Key | Origin::Regrouped => Role::Key,
            _ if is_number(column.ty) && is_one_row => Role::Amount,
            Origin::Stored | Origin::Constant if is_number(column.ty) => Role::Stored,
            Origin::Figure(reason) if is_number(column.ty) => Role::Other(reason),
            _ if is_number(column.ty) => Role::Amount,
            origin if origin.is_from_an_aggregate() && shows_groups => Role::Other(NoTotal::NoNumber),
            _ => Role::Key,
        };
        let mut grain = Grain { roles: columns.iter().map(role).collect(), marks: vec![] };
        if rows.subtotals != Subtotals::None && !is_one_row {
            let keys = grain.keys().into_iter().map(|place| (place, columns[place])).collect_vec();
            match trace.marks(&keys).filter(|_| rows.subtotals == Subtotals::All) {
                Some(marks) => grain.marks = marks,
                None => grain.give_up_totals(),
            }
        }
        Ok(grain)
    }

    /// The places of the keys. Two rows may still agree in them, as when a key of `GROUP BY` is not selected.
    pub fn keys(&self) -> Vec<usize> {
        self.roles.iter().positions(|role| *role == Role::Key).collect()
    }

    pub fn has_subtotals(&self) -> bool {
        !self.marks.is_empty()
    }

    /// The places of the subtotals among all the result's rows.
    ///
    /// A group whose own key is NULL looks like a subtotal. But then that subtotal is there too, with the same keys. So the
    /// marks are trusted only if no two rows have the same keys, and otherwise no column is left with a total.
    pub fn find_subtotals(&mut self, rows: &[Vec<Value>]) -> Vec<usize> {
        let keys = self.keys();
        let order = |a: &&Vec<Value>, b: &&Vec<Value>| order_by(&keys, a, b);
        if rows.iter().sorted_unstable_by(order).tuple_windows().any(|(a, b)| order(&a, &b).is_eq()) {
            self.give_up_totals();
            return vec![];
        }
        let has = |row: &[Value], (place, value): &(usize, Value)| row[*place].compare(value).is_eq();
        rows.iter().positions(|row| self.marks.iter().any(|set| set.iter().all(|mark| has(row, mark)))).collect()
    }

    fn give_up_totals(&mut self) {
        for role in self.roles.iter_mut().filter(|role| matches!(role, Role::Amount | Role::Stored)) {
            *role = Role::Other(NoTotal::Subtotals);
        }
    }
}

pub(crate) fn order_by(keys: &[usize], a: &[Value], b: &[Value]) -> std::cmp::Ordering {
    governor::checkpoint();
    keys.iter().map(|&key| a[key].compare(&b[key])).find(|order| order.is_ne()).unwrap_or(std::cmp::Ordering::Equal)
}

/// The plan with the query of each capture, and of each question that has one, in the place of its name.
pub fn through_captures(mut plan: Plan, scope: &Scope) -> Result<Plan> {
    let mut fresh = Fresh::after([&plan]);
    for source in plan.sources() {
        let Source::Named(name) = &source else { continue };
        if let Some(query) = scope.results.get(name).and_then(|shape| shape.query.as_ref())
            && scope.key_rule == KeyRule::Today
        {
            splice(&mut plan, &source, query, &mut fresh)?;
        }
        let name = match scope.answers.get(name) {
            Some((_, Answer::WhatIf { capture, .. })) => &capture.text,
            _ => name,
        };
        if let Some(found) = scope.stored.get(name)
            && let Some(capture) = Capture::of(&found.entry)?
        {
            splice(&mut plan, &source, capture.query(), &mut fresh)?;
        }
    }
    Ok(plan)
}
