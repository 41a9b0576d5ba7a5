//! The tables of variables.
//!
//! Terms know only the rows that can reach the result. But a statement fails, or leaves its scope, by what it does to
//! any row. So each table's variables are also kept by themselves, all of them, for `admit` to try statements on.

use std::collections::{BTreeMap, BTreeSet};

use algebra::{ColumnStatistics, Fresh, Plan, Source, Sources, Statistics};
use exact::{Column, Result, Type};
use language::{Action, Class, Declaration};
use serde::{Deserialize, Serialize};

use crate::build::{is_true, name};
use crate::classes::{on_table, readable};
use crate::levels::is_aggregate;
use crate::registry::{Registry, TermQuery, TermSink};
use crate::vary::{Row, fresh_row, over, positions, scan};
use crate::widen::Wider;

/// By how much a single class's variables must be fewer than the table's to be kept as well.
const NARROW_GAIN: u64 = 4;

/// What a column of variables holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Holds {
    /// The table's column at this position.
    Value(usize),
    /// Whether the row is in this class's scope.
    Scope(usize),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Variables {
    registry: Registry,
    /// For each table of variables in the registry: the table that it stands for, and its columns.
    tables: Vec<(String, Vec<Holds>)>,
}

/// A scan of some variables.
pub(crate) struct Scanned<'a> {
    pub plan: Plan,
    pub row: Row,
    pub scopes: BTreeMap<usize, Column>,
    /// For each column, its place in the statistics.
    pub statistics: (&'a Statistics, BTreeMap<Column, usize>),
}

pub(crate) fn held_for(index: usize, class: &Class) -> BTreeSet<Holds> {
    readable(class).into_iter().map(Holds::Value).chain(class.scope.as_ref().map(|_| Holds::Scope(index))).collect()
}

/// All that a table's classes can read of its rows.
struct Readable {
    plan: Plan,
    columns: BTreeMap<Holds, Column>,
    /// What each class reads, if that is less.
    narrower: BTreeSet<BTreeSet<Holds>>,
}

impl Readable {
    fn of(table: &language::Table, declaration: &Declaration) -> Option<Readable> {
        let classes: Vec<_> =
            on_table(declaration, &table.name).filter(|(_, class)| class.action != Action::Insert).collect();
        if classes.is_empty() {
            return None;
        }
        let mut narrower: BTreeSet<_> = classes.iter().map(|(index, class)| held_for(*index, class)).collect();
        let all: BTreeSet<Holds> = narrower.iter().flatten().copied().collect();
        narrower.remove(&all);
        let read = classes
            .iter()
            .flat_map(|(_, class)| readable(class).into_iter().chain(class.scope.iter().flat_map(positions)));
        let mut fresh = Fresh::default();
        let row = fresh_row(table, &read.collect(), &mut fresh);
        let mut plan = scan(Source::Named(table.name.clone()), &row);
        let mut column = |holds: &Holds| match holds {
            Holds::Value(position) => row[position],
            Holds::Scope(class) => {
                let scope = declaration.classes[*class].scope.as_ref().expect("the class has a scope");
                name(&mut plan, is_true(over(scope, &row)), &mut fresh)
            }
        };
        let columns = all.iter().map(|holds| (*holds, column(holds))).collect();
        Some(Readable { plan, columns, narrower })
    }
}

impl Variables {
    /// What [`Variables::capture`] will order from the tables: from those whose rows do not fold, and from the others.
    pub fn first_orders(
        declaration: &Declaration,
        tables: &Sources,
        merge_limit_terms: u64,
    ) -> Result<(Vec<Wider>, Vec<TermQuery>)> {
        let mut variables = Variables { registry: Registry::new(tables), tables: vec![] };
        let (mut unfolded, mut folded) = (vec![], vec![]);
        for table in declaration.tables.values() {
            let Some(Readable { plan, columns, .. }) = Readable::of(table, declaration) else { continue };
            variables.add(&table.name, plan, &columns, declaration)?;
            let order = variables.registry.order(variables.registry.len() - 1, None, declaration, merge_limit_terms)?;
            match order.plan.contains(&is_aggregate) {
                true => folded.push(order),
                false => unfolded.push(Wider { order, may_repeat: true }),
            }
        }
        Ok((unfolded, folded))
    }

    pub async fn capture(declaration: &Declaration, tables: &Sources, sink: &mut impl TermSink) -> Result<Variables> {
        let mut variables = Variables { registry: Registry::new(tables), tables: vec![] };
        for table in declaration.tables.values() {
            let Some(Readable { plan, columns, narrower }) = Readable::of(table, declaration) else { continue };
            let id = variables.registry.len();
            let stored = variables.add(&table.name, plan, &columns, declaration)?;
            variables.registry.store(id, None, declaration, sink).await?;

            for own in narrower {
                let next = variables.registry.len();
                let own = own.into_iter().map(|holds| (holds, columns[&holds])).collect();
                variables.add(&table.name, stored.clone(), &own, declaration)?;
                if variables.registry.statistics(next).rows * NARROW_GAIN <= variables.registry.statistics(id).rows {
                    variables.registry.store(next, None, declaration, sink).await?;
                } else {
                    variables.registry.truncate(next);
                    variables.tables.pop();
                }
            }
        }
        variables.registry.sources.retain(|source, _| matches!(source, Source::Terms(_)));
        Ok(variables)
    }

    fn add(
        &mut self,
        table: &str,
        mut plan: Plan,
        columns: &BTreeMap<Holds, Column>,
        declaration: &Declaration,
    ) -> Result<Plan> {
        let mut keys: Vec<Column> = columns.values().copied().collect();
        if keys.is_empty() {
            let mut fresh = Fresh::after([&plan]);
            keys.push(name(&mut plan, true.into(), &mut fresh));
        }
        let definition = match self.registry.folds(&plan, &keys.iter().copied().collect()) {
            true => Plan::Aggregate { input: Box::new(plan), keys, aggregates: vec![], additive: true },
            false => plan.keep(keys),
        };
        self.tables.push((table.to_owned(), columns.keys().copied().collect()));
        self.registry.add(definition, declaration)
    }

    /// A scan of the fewest variables of a table that hold all that is `needed`.
    pub(crate) fn scan(&self, table: &language::Table, needed: &BTreeSet<Holds>, fresh: &mut Fresh) -> Scanned<'_> {
        let serves = |(name, holds): &(String, Vec<Holds>)| {
            *name == table.name && needed.iter().all(|need| holds.contains(need))
        };
        let serving = (0..self.registry.len()).filter(|id| serves(&self.tables[*id as usize]));
        let id = serving
            .min_by_key(|id| self.registry.statistics(*id).rows)
            .expect("one table holds the variables of all classes");
        let (mut row, mut scopes, mut columns) = (Row::new(), BTreeMap::new(), vec![]);
        for (place, holds) in self.tables[id as usize].1.iter().enumerate().filter(|(_, holds)| needed.contains(holds))
        {
            let column = match holds {
                Holds::Value(position) => *row.entry(*position).or_insert(fresh.column(table.columns[*position].ty)),
                Holds::Scope(class) => *scopes.entry(*class).or_insert(fresh.column(Type::Bool)),
            };
            columns.push((place, column));
        }
        let places = columns.iter().map(|(place, column)| (*column, *place)).collect();
        Scanned {
            plan: Plan::Scan { source: Source::Terms(id), columns },
            row,
            scopes,
            statistics: (self.registry.statistics(id), places),
        }
    }

    /// What is known of a column's captured values, if some class reads it.
    pub(crate) fn statistics(&self, table: &str, position: usize) -> Option<&ColumnStatistics> {
        let mut own = self.tables.iter().zip(0..).filter(|((name, _), _)| name == table);
        own.find_map(|((_, holds), id)| {
            let place = holds.iter().position(|holds| *holds == Holds::Value(position))?;
            Some(&self.registry.statistics(id).columns[place])
        })
    }

    /// For a column that some class reads: a plan for its distinct values, how many rows that reads, and its statistics.
    pub fn values(&self, table: &language::Table, position: usize) -> (Plan, u64, &ColumnStatistics) {
        let scanned = self.scan(table, &BTreeSet::from([Holds::Value(position)]), &mut Fresh::default());
        let (column, (statistics, places)) = (scanned.row[&position], scanned.statistics);
        (scanned.plan.aggregate(vec![column], vec![]), statistics.rows, &statistics.columns[places[&column]])
    }

    /// How many tables of variables it has. The sink may forget any others that it was given.
    pub fn tables(&self) -> usize {
        self.tables.len()
    }
}
