//! The order of a recursion's rows. PostgreSQL gives them round by round, and goes through each round as it made it.
//!
//! ```text
//! VALUES (3), (1) UNION ALL SELECT n + 10 …        n      3   1  13  11
//!                                                  seed   0   1   0   1      the step hands it on
//!                                                  round  0   0   1   1      the executor counts it
//! ```

use std::borrow::Cow;

use exact::{Column, Expr, Type, Value, Vector};

use super::Recursion;
use crate::{Fresh, JoinKind, Plan, SortKey, build, prune};

impl Recursion {
    /// Adds the columns of the [`keys`](Recursion::keys). Those `of_seed` are its first input's, and the `step` gives theirs last.
    pub fn give_order(&mut self, of_seed: &[SortKey], step: Plan, fresh: &mut Fresh) {
        let keys = Vec::from_iter(of_seed.iter().map(|key| SortKey { column: fresh.column(key.column.ty), ..*key }));
        self.step = step;
        self.rows[0].extend(of_seed.iter().map(|key| key.column));
        self.columns.extend(keys.iter().map(|key| key.column));
        self.number_rounds(fresh.column(Type::Int8), keys);
    }

    /// The same rows, but a step gives NULL for their keys. So it has no window that only numbers its round.
    pub fn unordered(&self) -> Recursion {
        let (mut step, mut fresh) = (self.step.clone(), Fresh::after([&self.step]));
        let mut outputs = step.columns();
        for (output, own) in outputs.iter_mut().zip(&self.columns) {
            if self.keys.iter().any(|key| key.column == *own) {
                *output = build::name(&mut step, Expr::null(own.ty), &mut fresh);
            }
        }
        Recursion { step: prune(step.keep(outputs)), ..self.clone() }
    }

    /// Adds the column of the rounds' numbers. The `others` among the keys are stepped already.
    pub fn number_rounds(&mut self, round: Column, others: Vec<SortKey>) {
        self.columns.push(round);
        self.keys = [vec![SortKey::ascending(round)], others].concat();
    }

    /// The columns that the seed and the step give.
    pub fn stepped(&self) -> &[Column] {
        &self.columns[..self.columns.len() - usize::from(!self.keys.is_empty())]
    }

    /// The columns that are no keys.
    pub fn written(&self) -> Vec<Column> {
        self.columns.iter().copied().filter(|column| self.keys.iter().all(|key| key.column != *column)).collect()
    }

    /// The column after the stepped ones, if there is one, for so many rows of a round.
    pub fn numbers(&self, round: u64, rows: usize) -> Option<Vector> {
        self.keys.first().map(|key| Vector::constant(Value::Int(round as i64), key.column.ty, rows))
    }

    /// The seed or the step, which has the stepped values in these columns. It is sorted if that decides which of equal rows goes on.
    pub fn in_order<'p>(&self, rows: &'p Plan, columns: &[Column]) -> Cow<'p, Plan> {
        if !self.is_distinct || self.keys.len() < 2 {
            return Cow::Borrowed(rows);
        }
        let own = |key: &SortKey| {
            let place = self.columns.iter().position(|column| *column == key.column).expect("a key is a column");
            SortKey { column: columns[place], ..*key }
        };
        let keys = self.keys[1..].iter().map(own).collect();
        Cow::Owned(Plan::Sort { input: Box::new(rows.clone()), keys }.keep(columns.to_vec()))
    }
}

impl Plan {
    /// Whether this column numbers the rounds of a recursion, whose later rounds can only add to the plan's rows.
    pub fn grows_by_rounds(&self, round: Column) -> bool {
        match self {
            Plan::Recursion { recursion, .. } => recursion.keys.first().is_some_and(|key| key.column == round),
            Plan::Filter { input, .. }
            | Plan::Extend { input, .. }
            | Plan::Keep { input, .. }
            | Plan::Series { input, .. } => input.grows_by_rounds(round),
            Plan::Window { input, window } => {
                window.only_numbers() && window.partition.contains(&round) && input.grows_by_rounds(round)
            }
            Plan::Join { kind, left, .. } => *kind != JoinKind::Full && left.grows_by_rounds(round),
            _ => false,
        }
    }
}
