//! Giving terms the new values of their variables.
//!
//! A term holds the captured values of what scenarios may change, such as its plan's rate, and nothing in it is computed
//! from them. They are only its *labels*. So when a plan really gets another rate, its terms need not be made again from
//! the calls: it is enough to write the new rate in them, as a scenario does for the moment.
//!
//! That takes three things, of which the last two are asked of the data. Each column that has changed only passes through
//! the terms' query. The rows as they were and as they are pair up by all other columns. And the old labels belong to no
//! other row.

use std::collections::{BTreeMap, BTreeSet};

use algebra::{Fresh, JoinKind, Plan, Source};
use exact::{Aggregate, Column, Expr, Function, Result, Type};

use super::refresh::Change;
use super::runs::sources_of;
use crate::build::{choose, is_true, name, same};
use crate::split::twins_by;

/// How the columns of a source that a query scans once reach its rows.
pub(super) struct Labels {
    /// Their positions in the source, by the positions of the query's columns that they are.
    pub passed: BTreeMap<usize, usize>,
    /// The positions of those that the query does more with. Some may be passed on too.
    used: BTreeSet<usize>,
    types: BTreeMap<usize, Type>,
}

impl Labels {
    /// None unless the source has a column that is nothing but a label.
    pub fn of(query: &Plan, source: &Source) -> Option<Labels> {
        let mut operators = vec![];
        query.walk(&mut |operator| operators.push(operator));
        let mut positions = BTreeMap::new();
        let (mut used, mut scans) = (BTreeSet::new(), 0);
        for operator in operators.into_iter().rev() {
            let read = match operator {
                Plan::Scan { source: own, columns } if own == source => {
                    positions.extend(columns.iter().map(|(position, column)| (*column, *position)));
                    scans += 1;
                    continue;
                }
                Plan::Extend { column, value: Expr::Column(same), .. } => {
                    positions.extend(positions.get(same).map(|position| (*column, *position)));
                    continue;
                }
                Plan::Keep { .. } => continue,
                Plan::Aggregate { additive: true, .. } => {
                    operator.exprs().into_iter().flat_map(Expr::columns).collect()
                }
                _ => operator.reads(),
            };
            used.extend(read.iter().filter_map(|column| positions.get(column)));
            // The terms may hold a join's key as the other table has it.
            for (own, twin) in twins_by(operator).into_iter().flat_map(|(a, b)| [(a, b), (b, a)]) {
                if let Some(&position) = positions.get(&own) {
                    positions.entry(twin).or_insert(position);
                }
            }
        }
        let mut passed = BTreeMap::new();
        for (place, column) in query.columns().into_iter().enumerate() {
            match positions.get(&column) {
                Some(position) if is_in_every_row(query, column) => _ = passed.insert(place, *position),
                position => used.extend(position),
            }
        }
        let types = BTreeMap::from_iter(positions.iter().map(|(column, position)| (*position, column.ty)));
        let has_label = passed.values().any(|position| !used.contains(position));
        (scans == 1 && has_label && !used.is_empty() && !types.values().any(|ty| ty.has_synonyms())).then_some(Labels {
            passed,
            used,
            types,
        })
    }

    /// Plans that have rows if the change is no mere change of labels.
    pub fn objections(&self, change: &Change<Source>, added: &Source, removed: &Source) -> Result<Vec<Plan>> {
        let fresh = &mut Fresh::default();
        let labels = BTreeSet::from_iter(self.passed.values().copied());
        let matching = |kind, left: &Source, right: &Source, by: &BTreeSet<usize>, fresh: &mut Fresh| {
            let [(left, ours), (right, theirs)] = [left, right].map(|source| self.scan(source, by, fresh));
            left.join(kind, right, by.iter().map(|at| same(ours[at].into(), theirs[at].into())).collect())
        };
        let unpaired = [[removed, added], [added, removed]];
        let unpaired = unpaired.map(|[ours, theirs]| Ok(matching(JoinKind::Anti, ours, theirs, &self.used, fresh)));
        let labelled_alike = matching(JoinKind::Semi, &change.before, removed, &labels, fresh);
        let unique = [self.scan(removed, &self.used, fresh).0, self.scan(added, &self.used, fresh).0, labelled_alike];
        unique.into_iter().map(|rows| repeated(rows, fresh)).chain(unpaired).collect()
    }

    /// Rows with the query's columns, in which the labels of the removed rows have given way to those of the added ones.
    pub fn relabelled(&self, terms: Plan, added: &Source, removed: &Source, fresh: &mut Fresh) -> Plan {
        let all = BTreeSet::from_iter(self.passed.values().chain(&self.used).copied());
        let [(old_rows, old), (new_rows, new)] = [removed, added].map(|source| self.scan(source, &all, fresh));
        let is_paired = self.used.iter().map(|at| same(old[at].into(), new[at].into())).collect();
        let is_found = fresh.column(Type::Bool);
        let pairs = old_rows.join(JoinKind::Inner, new_rows, is_paired).extend(is_found, true.into());

        let mut columns = terms.columns();
        let has_labels = self.passed.iter().map(|(place, at)| same(columns[*place].into(), old[at].into())).collect();
        let mut rows = terms.join(JoinKind::Left, pairs, has_labels);
        for (place, at) in self.passed.iter().filter(|(_, at)| !self.used.contains(at)) {
            let label = choose(is_true(is_found.into()), new[at].into(), columns[*place].into());
            columns[*place] = name(&mut rows, label, fresh);
        }
        rows.keep(columns)
    }

    /// A scan of the columns at these positions.
    pub fn scan(&self, source: &Source, at: &BTreeSet<usize>, fresh: &mut Fresh) -> (Plan, BTreeMap<usize, Column>) {
        let row = BTreeMap::from_iter(at.iter().map(|position| (*position, fresh.column(self.types[position]))));
        (Plan::Scan { source: source.clone(), columns: row.clone().into_iter().collect() }, row)
    }
}

/// Whether each of the plan's rows has the value from a row of one scan, and none from an outer join or another branch.
fn is_in_every_row(plan: &Plan, column: Column) -> bool {
    match sources_of(plan, column).as_deref() {
        Some(&[(index, column)]) => is_in_every_row(plan.inputs()[index], column),
        _ => matches!(plan, Plan::Scan { .. }),
    }
}

fn repeated(rows: Plan, fresh: &mut Fresh) -> Result<Plan> {
    let (keys, count) = (rows.columns(), fresh.column(Type::Int8));
    let is_repeated = Expr::call(Function::Greater, vec![count.into(), Expr::integer(1)])?;
    Ok(rows.aggregate(keys, vec![(count, Aggregate::count_rows())]).filter(vec![is_repeated]))
}
