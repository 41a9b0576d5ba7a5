//! Which columns determine which.
//!
//! These are functional dependencies that hold under every scenario, by identity and with NULLs together. They start from
//! the keys of aggregates and those that were found unique in the tables (`unique`), and are followed through the
//! definitions of stored terms. A row is thought of as having all the columns of the rows that it was made from, and a
//! further one for the identity of each, so that `calls.customer` determines `plans.rate` by way of columns long dropped.

use algebra::{Fresh, JoinKind, Plan, Source};
use exact::{Bounds, Column, Expr, Function, Type, Value, WindowFunction};

use super::Splitter;
use crate::build::renamed;
use crate::unique::plain;

pub use exact::Columns;

/// Rows that agree on the first columns agree on the second.
type Rule = (Columns, Columns);

#[derive(Default)]
pub struct Dependencies {
    rules: Vec<Rule>,
    /// For each `row_number`, what holds among the rows in which it is 1.
    if_first: Vec<(Column, Rule)>,
    /// No two rows agree on these.
    identity: Columns,
}

impl Splitter<'_> {
    pub(super) fn dependencies(&self, plan: &Plan) -> Dependencies {
        Dependencies::of(plan, self, &mut self.fresh.clone())
    }

    /// Whether all the plan's rows would come from an `INSERT` that no scenario of this cut can have.
    fn is_never_inserted(&self, plan: &Plan) -> bool {
        match plan {
            Plan::Scan { source: Source::Inserted(_), .. } => self.cut.is_final && self.is_fixed(plan),
            Plan::Keep { .. }
            | Plan::Extend { .. }
            | Plan::Filter { .. }
            | Plan::Join { kind: JoinKind::Inner, .. } => {
                plan.inputs().into_iter().any(|input| self.is_never_inserted(input))
            }
            _ => false,
        }
    }
}

impl Dependencies {
    /// Whether no two rows agree on these columns.
    pub fn is_key(&self, columns: &[Column]) -> bool {
        self.determine(columns, &self.identity)
    }

    pub fn determine(&self, columns: &[Column], others: &Columns) -> bool {
        let mut known = Columns::from_iter(columns.iter().copied());
        while let Some((_, more)) = self.rules.iter().find(|(from, to)| from.is_subset(&known) && !to.is_subset(&known))
        {
            known.extend(more);
        }
        others.is_subset(&known)
    }

    fn of(plan: &Plan, splitter: &Splitter, fresh: &mut Fresh) -> Dependencies {
        let own = Columns::from_iter(plan.defines());
        let mut rows = match plan {
            Plan::Scan { source: Source::Terms(id), columns } => {
                return Dependencies::of(&splitter.registry.defined(*id, columns, fresh), splitter, fresh);
            }
            Plan::Union { inputs, columns } if inputs[1..].iter().all(|input| splitter.is_never_inserted(input)) => {
                return Dependencies::of(&renamed(inputs[0].clone(), columns), splitter, fresh);
            }
            Plan::Scan { .. } | Plan::Values { .. } | Plan::Union { .. } | Plan::Recursion { .. } => {
                Dependencies::default()
            }
            _ => Dependencies::of(plan.inputs()[0], splitter, fresh),
        };
        let unknown = Columns::from([fresh.column(Type::Bool)]);
        match plan {
            Plan::Scan { source, columns } => {
                let scanned = |position: &usize| columns.iter().find(|(at, _)| at == position).map(|(_, own)| *own);
                let keys = splitter.registry.unique.iter().filter(|key| key.table == *source);
                let keys = keys.filter_map(|key| key.positions.iter().map(scanned).collect());
                rows.rules.extend(keys.map(|key| (key, unknown.clone())));
                rows.identity = unknown;
            }
            Plan::Aggregate { keys, additive: false, .. } => rows.identity = keys.iter().copied().collect(),
            Plan::Aggregate { .. }
            | Plan::Values { .. }
            | Plan::Union { .. }
            | Plan::Series { .. }
            | Plan::Recursion { .. } => {
                rows.identity = unknown;
            }
            Plan::Extend { value, .. } => {
                rows.rules.push((plan.reads(), own.clone()));
                rows.rules.extend(plain(value).map(|_| (own.clone(), plan.reads())));
            }
            Plan::Vary { .. } => rows.rules.push((plan.reads(), own.clone())),
            Plan::Filter { conditions, .. } => {
                rows.rules.extend(equalities(conditions));
                let applies = |(number, _): &&(Column, Rule)| conditions.iter().any(|it| keeps_only_first(it, *number));
                rows.rules.extend(rows.if_first.iter().filter(applies).map(|(_, rule)| rule.clone()));
            }
            Plan::Window { window, .. } => {
                let rule = (window.partition.iter().copied().collect(), rows.identity.clone());
                let numbers = window.calls.iter().filter(|(_, call)| call.function == WindowFunction::RowNumber);
                rows.if_first.extend(numbers.map(|(number, _)| (*number, Rule::clone(&rule))));
            }
            Plan::Join { kind, left, right, on } => {
                let asked = &plan.reads() & &left.columns().into_iter().collect();
                let mut partners = Dependencies::of(right, splitter, fresh);
                partners.rules.extend(equalities(on));
                match kind {
                    JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_) => rows.rules.push((asked, own.clone())),
                    JoinKind::Full => rows = Dependencies { identity: unknown, ..Dependencies::default() },
                    JoinKind::Inner => rows.add(partners),
                    JoinKind::Left => rows.add(partners.padded(asked, on, unknown)),
                }
            }
            Plan::Keep { .. } | Plan::Sort { .. } | Plan::Limit { .. } => {}
        }
        rows.rules.push((rows.identity.clone(), own));
        rows
    }

    fn add(&mut self, partners: Dependencies) {
        self.rules.extend(partners.rules);
        self.identity.extend(partners.identity);
    }

    /// What still holds of a left join's right side among rows that agree on whether they `found` a partner. The
    /// conditions read the `asked` columns of the left side.
    fn padded(mut self, asked: Columns, on: &[Expr], found: Columns) -> Dependencies {
        self.rules.retain(|(_, to)| to.is_disjoint(&asked));
        self.rules.iter_mut().for_each(|(from, _)| from.extend(&found));
        // A column that is equal to something is NULL only in the padding.
        let equated = equalities(on).map(|(_, column)| column).filter(|column| column.is_disjoint(&asked));
        self.rules.extend(equated.map(|column| (column, found.clone())));
        self.rules.push((asked, found));
        self
    }
}

fn keeps_only_first(condition: &Expr, number: Column) -> bool {
    let later = Bounds::between(Value::Int(2), Value::Int(i64::MAX), false);
    condition.columns() == [number].into() && condition.bounds(&|_| later.clone()).decided() == Some(false)
}

/// A column that is equal to a value is determined by what that value reads.
fn equalities(conditions: &[Expr]) -> impl Iterator<Item = Rule> {
    let equal = conditions.iter().filter(|condition| matches!(condition, Expr::Call { function: Function::Equal, .. }));
    equal
        .flat_map(|condition| [0, 1].map(|side| (&condition.args()[side], &condition.args()[1 - side])))
        .filter_map(|(value, column)| Some((value.columns(), Columns::from([plain(column)?]))))
}
