//! The order of a recursion's rows. PostgreSQL gives them round by round, and goes through each round as it made it.
//!
//! ```text
//! VALUES (3), (1) UNION ALL SELECT n + 10 …        n      3   1  13  11
//!                                                  seed   0   1   0   1      the step hands it on
//!                                                  round  0   0   1   1      the executor counts it
//! ```

use std::borrow::Cow;

use exact::{Column, Type, Value, Vector};

use super::{LAST_ROUND, Recursion, reads};
use crate::{Fresh, JoinKind, Plan, SortKey};

impl Recursion {
    /// Adds the columns of the [`keys`](Recursion::keys). Those `of_seed` are its first input's, and need a step that
    /// [goes row by row](Recursion::goes_row_by_row).
    pub fn give_order(&mut self, of_seed: &[SortKey], fresh: &mut Fresh) {
        let mut keys = vec![];
        for key in of_seed {
            let (place, own) = (self.columns.len(), Fresh::after([&self.step]).column(key.column.ty));
            let outputs = [self.step.columns(), vec![own]].concat();
            self.step.walk_mut(&mut |node| match node {
                Plan::Scan { source, columns } if *source == LAST_ROUND => columns.push((place, own)),
                Plan::Keep { input, columns } if reads(input, &LAST_ROUND) => columns.push(own),
                _ => {}
            });
            self.step = self.step.take().keep(outputs);
            self.rows[0].push(key.column);
            self.columns.push(fresh.column(key.column.ty));
            keys.push(SortKey { column: self.columns[place], ..*key });
        }
        self.number_rounds(fresh.column(Type::Int8), keys);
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
            Plan::Join { kind, left, .. } => *kind != JoinKind::Full && left.grows_by_rounds(round),
            _ => false,
        }
    }
}
