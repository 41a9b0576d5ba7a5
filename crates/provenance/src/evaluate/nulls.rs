//! Which values are never NULL, so that totals need not count them apart from the rows.

use algebra::{JoinKind, Plan, Source};
use exact::{Bounds, Column, Expr, Fold};

use super::Evaluator;

impl Evaluator<'_> {
    /// Columns that have a value in every row of the plan.
    pub(super) fn never_null(&self, plan: &Plan) -> Vec<Column> {
        match plan {
            Plan::Scan { source: Source::Terms(id), columns } => {
                let whole = columns.iter().filter(|(position, _)| !self.runner.may_have_null(*id, *position));
                whole.map(|(_, column)| *column).collect()
            }
            Plan::Values { columns, rows } => {
                those_of(columns, |place| !rows.iter().any(|row| may_be_null(&row[place], &[])))
            }
            Plan::Union { inputs, columns } => {
                let inputs = Vec::from_iter(inputs.iter().map(|input| (input.columns(), self.never_null(input))));
                those_of(columns, |place| inputs.iter().all(|(own, whole)| whole.contains(&own[place])))
            }
            Plan::Extend { input, column, value } => {
                let mut whole = self.never_null(input);
                whole.extend((!may_be_null(value, &whole)).then_some(*column));
                whole
            }
            Plan::Aggregate { input, keys, aggregates, .. } => {
                let below = self.never_null(input);
                let results = aggregates.iter().filter(|(_, own)| {
                    own.fold == Fold::Count || !(keys.is_empty() || may_be_null(&own.argument, &below))
                });
                keys.iter()
                    .filter(|key| below.contains(key))
                    .chain(results.map(|(column, _)| column))
                    .copied()
                    .collect()
            }
            Plan::Join { kind: JoinKind::Full, .. } => vec![],
            Plan::Join { kind, left, .. } if *kind != JoinKind::Inner => self.never_null(left),
            _ => plan.each_input().flat_map(|input| self.never_null(input)).collect(),
        }
    }
}

pub(super) fn may_be_null(value: &Expr, never_null: &[Column]) -> bool {
    value.bounds(&|column| Bounds { nullable: !never_null.contains(&column), ..Bounds::ANY }).nullable
}

fn those_of(columns: &[Column], is_wanted: impl Fn(usize) -> bool) -> Vec<Column> {
    (0..columns.len()).filter(|place| is_wanted(*place)).map(|place| columns[place]).collect()
}
