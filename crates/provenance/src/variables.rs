//! The tables of variables.
//!
//! Terms know only the rows that can reach the result. But a statement fails, or leaves its scope, by what it does to
//! any row. So `admit` needs all of a table's variables, on which it tries those statements that the columns' ranges
//! do not prove safe.
//!
//! Where they are few, they are stored like terms. Otherwise that would be a second copy of the table, which costs far
//! more than a selective query does. The capture then *borrows* the table's own files, which are immutable.
//!
//! A constraint may compare columns that no class reads. Those are in a further table, so that the first stays as short as it can be.

use std::collections::{BTreeMap, BTreeSet};

use algebra::{ColumnStatistics, Fresh, Plan, Source, Statistics};
use exact::{Aggregate, Column, Expr, Fold, Result, Series, Type, Value};
use language::{Action, Class, Declaration, Domain, Table};
use serde::{Deserialize, Serialize};

use crate::build::{is_true, name};
use crate::classes::on_table;
use crate::levels::{Draft, Subject, is_aggregate};
use crate::registry::Registry;
use crate::sink::{TermQuery, TermSink};
use crate::vary::{Row, fresh_row, over, positions, scan};

/// By how much variables must be fewer than the rows that they are found from, to be worth storing.
const FOLDING_GAIN: u64 = 4;
/// Variables with no more values than this are stored even if they do not fold.
const FEW_VALUES: u64 = 400_000;
/// A query that keeps less than one in so many of a table's rows may skip most of its files, and so must its capture.
const KEPT_ONE_IN_MIN: u64 = 16;

/// What a column of variables holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Holds {
    /// The table's column at this position.
    Value(usize),
    /// Whether the row is in this class's scope.
    Scope(usize),
}

/// All that scenarios' statements may read of the captured tables.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Variables {
    registry: Registry,
    /// For each table in the registry: the table that it stands for, and its columns. One that is folded from the table
    /// itself has a further column, which counts the rows, unless an earlier version made it.
    tables: Vec<(String, Vec<Holds>)>,
}

/// Variables that are yet to be stored.
pub struct VariablesDraft<'a> {
    subject: Subject<'a>,
    variables: Variables,
    /// The tables of variables that are borrowed, and so have no query.
    borrowed: BTreeSet<u32>,
    /// Those of them of which the query skips most rows.
    skipped: BTreeSet<u32>,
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
    class.readable().into_iter().map(Holds::Value).chain(class.scope.as_ref().map(|_| Holds::Scope(index))).collect()
}

/// The classes that change a table's captured rows.
fn editing<'a>(declaration: &'a Declaration, table: &'a str) -> impl Iterator<Item = (usize, &'a Class)> {
    on_table(declaration, table).filter(|(_, class)| class.action != Action::Insert)
}

/// Whether a statement can break the class by what it does, and not only by what it says.
fn is_limited(class: &Class) -> bool {
    let has_domain =
        matches!(&class.action, Action::Update(set) if set.iter().any(|(_, domain)| *domain != Domain::Any));
    class.scope.is_some() || has_domain
}

/// A source's rows with columns that hold what is `needed`, each found where the source `has` it or else computed.
fn holding(
    source: Source,
    has: &[Holds],
    needed: &BTreeSet<Holds>,
    (table, declaration): (&Table, &Declaration),
    fresh: &mut Fresh,
) -> (Plan, BTreeMap<Holds, Column>) {
    let scope = |holds: &Holds| match holds {
        Holds::Scope(class) if !has.contains(holds) => declaration.classes[*class].scope.as_ref(),
        _ => None,
    };
    let read_by_scopes = needed.iter().filter_map(scope).flat_map(positions).map(Holds::Value);
    let read: BTreeSet<Holds> = needed.iter().copied().chain(read_by_scopes).collect();
    let mut columns = BTreeMap::new();
    let mut scanned = vec![];
    for (place, holds) in has.iter().enumerate().filter(|(_, holds)| read.contains(holds)) {
        let ty = if let Holds::Value(position) = holds { table.columns[*position].ty } else { Type::Bool };
        scanned.push((place, *columns.entry(*holds).or_insert(fresh.column(ty))));
    }
    let row = row_of(&columns);
    let mut plan = Plan::Scan { source, columns: scanned };
    for holds in needed {
        if let Some(scope) = scope(holds) {
            columns.insert(*holds, name(&mut plan, is_true(over(scope, &row)), fresh));
        }
    }
    columns.retain(|holds, _| needed.contains(holds));
    (plan.keep(columns.values().copied().collect()), columns)
}

fn row_of(columns: &BTreeMap<Holds, Column>) -> Row {
    let value = |(holds, column): (&Holds, &Column)| match holds {
        Holds::Value(position) => Some((*position, *column)),
        Holds::Scope(_) => None,
    };
    columns.iter().filter_map(value).collect()
}

/// Visits each scan, and tells whether the plan's rows are the same however often that scan repeats a row.
fn visit_scans(plan: &mut Plan, ignores_repeats: bool, visit: &mut impl FnMut(&mut Plan, bool)) {
    let below = match plan {
        Plan::Scan { .. } => return visit(plan, ignores_repeats),
        Plan::Join { kind, left, right, .. } => {
            visit_scans(left, ignores_repeats, visit);
            return visit_scans(right, ignores_repeats || kind.is_existence_test(), visit);
        }
        Plan::Aggregate { aggregates, .. } => aggregates
            .iter()
            .all(|(_, aggregate)| aggregate.distinct || matches!(aggregate.fold, Fold::Min | Fold::Max)),
        Plan::Limit { .. } | Plan::Window { .. } | Plan::Recursion { .. } => false,
        _ => ignores_repeats,
    };
    plan.inputs_mut().into_iter().for_each(|input| visit_scans(input, below, visit));
}

/// Each row as often as its `count` says.
fn repeated(rows: Plan, count: Column, fresh: &mut Fresh) -> Plan {
    let one = Expr::Literal(Value::Int(1), Type::Int8);
    let series = Series::new(one.clone(), count.into(), one);
    Plan::Series { input: Box::new(rows), column: fresh.column(Type::Int8), series }
}

fn all_columns(table: &Table) -> Vec<Holds> {
    (0..table.columns.len()).map(Holds::Value).collect()
}

impl<'a> VariablesDraft<'a> {
    /// Decides which variables to store, and has the others borrowed: `borrow` makes the table of terms with this
    /// number stand for the files of the table with this name, unless those are not ours to keep.
    /// `compared` has, by table, the positions that the constraints of declared scenarios need.
    pub fn new(
        terms: &Draft<'a>,
        compared: &BTreeMap<String, BTreeSet<usize>>,
        borrow: &mut impl FnMut(u32, &str) -> Option<Statistics>,
    ) -> Result<VariablesDraft<'a>> {
        let subject = terms.subject();
        let Subject { declaration, tables, context, .. } = subject;
        let mut variables = Variables { registry: Registry::new(tables), tables: vec![] };
        let mut borrowed = BTreeSet::new();
        let mut skipped = BTreeSet::new();
        let edited = declaration.tables.values().filter(|table| editing(declaration, &table.name).next().is_some());
        let checked = compared.iter().map(|(name, positions)| (&declaration.tables[name], Some(positions)));
        for (table, compared) in edited.map(|table| (table, None)).chain(checked) {
            let source = Source::Named(table.name.clone());
            let classes = || editing(declaration, &table.name);
            let mut needed = BTreeSet::from_iter(classes().flat_map(|(index, class)| held_for(index, class)));
            if let Some(positions) = compared {
                if variables.locate(&table.name, &Vec::from_iter(positions.iter().copied())).is_some() {
                    continue;
                }
                needed.extend(positions.iter().copied().map(Holds::Value));
            }
            let id = variables.add(table, source.clone(), &all_columns(table), needed, declaration)?;

            let rows = tables.get(&source).map_or(0, |statistics| statistics.rows);
            let count = variables.registry.statistics(id).rows;
            let values = rows.saturating_mul(variables.tables[id as usize].1.len() as u64);
            let folds = count <= context.merge_limit_terms.min(rows / FOLDING_GAIN);
            let is_skipped = terms.rows_kept(&table.name) < rows / KEPT_ONE_IN_MIN;
            let is_cheap = values <= context.thresholds.shrink(FEW_VALUES) || (folds && !is_skipped);
            // A scope that fails on some row must fail the capture, and not the scenarios.
            let can_fail = classes().filter_map(|(_, class)| class.scope.as_ref()).any(Expr::can_fail);
            if let Some(statistics) = (!is_cheap && !can_fail).then(|| borrow(id, &table.name)).flatten() {
                variables.truncate(id);
                let row = fresh_row(table, &(0..table.columns.len()).collect(), &mut Fresh::default());
                variables.registry.add(scan(source, &row), declaration)?;
                variables.registry.set_statistics(id, statistics);
                variables.tables.push((table.name.clone(), all_columns(table)));
                borrowed.insert(id);
                skipped.extend(is_skipped.then_some(id));
            }
        }
        Ok(VariablesDraft { subject, variables, borrowed, skipped })
    }

    /// The queries for the variables that are stored. They read only tables.
    pub fn queries(&self) -> Result<Vec<TermQuery>> {
        let Subject { declaration, context, .. } = self.subject;
        self.stored().map(|id| self.variables.registry.query(id, None, declaration, context)).collect()
    }

    /// An estimate of the bytes that those take.
    pub fn expected_bytes(&self) -> u64 {
        self.stored().map(|id| self.variables.registry.expected_bytes(id)).fold(0, u64::saturating_add)
    }

    fn stored(&self) -> impl Iterator<Item = u32> {
        (0..self.variables.registry.len()).filter(|id| !self.borrowed.contains(id))
    }

    /// Takes what came of the [`VariablesDraft::queries`], and adds the variables of single classes that are far fewer.
    pub async fn complete(mut self, stored: Vec<Statistics>, sink: &mut impl TermSink) -> Result<Variables> {
        let Subject { declaration, context, .. } = self.subject;
        for (query, statistics) in self.queries()?.into_iter().zip(stored) {
            self.variables.registry.record(query, statistics, context, sink).await?;
        }
        let mut variables = self.variables;
        for (all, (name, has)) in (0..).zip(variables.tables.clone()) {
            if variables.tables[..all as usize].iter().any(|(earlier, _)| *earlier == name) {
                continue;
            }
            // A pass over a whole table pays only for a class whose statements have to be tried every time.
            let classes = editing(declaration, &name)
                .filter(|(_, class)| !class.is_combination && (!self.borrowed.contains(&all) || is_limited(class)));
            for needed in classes.map(|(index, class)| held_for(index, class)).collect::<BTreeSet<_>>() {
                let id = variables.add(&declaration.tables[&name], Source::Terms(all), &has, needed, declaration)?;
                let count_max = context.merge_limit_terms.min(variables.registry.statistics(all).rows / FOLDING_GAIN);
                if variables.registry.statistics(id).rows <= count_max && !self.skipped.contains(&all) {
                    variables.registry.store(id, None, u64::MAX, declaration, context, sink).await?;
                } else {
                    variables.truncate(id);
                }
            }
        }
        variables.registry.forget_tables();
        Ok(variables)
    }
}

impl AsMut<Registry> for Variables {
    fn as_mut(&mut self) -> &mut Registry {
        &mut self.registry
    }
}

impl Variables {
    /// Registers the variables that hold what is `needed`, to be found from a source that `has` these columns.
    fn add(
        &mut self,
        table: &Table,
        source: Source,
        has: &[Holds],
        needed: BTreeSet<Holds>,
        declaration: &Declaration,
    ) -> Result<u32> {
        let mut fresh = Fresh::default();
        let is_of_table = matches!(source, Source::Named(_));
        let (mut plan, columns) = holding(source, has, &needed, (table, declaration), &mut fresh);
        // Each is a column of its own, even a scope that is just a boolean column.
        let mut keys = vec![];
        for value in columns.into_values().map(Expr::from).chain(needed.is_empty().then(|| true.into())) {
            keys.push(fresh.column(value.ty()));
            plan = plan.extend(keys[keys.len() - 1], value);
        }
        let aggregates = Vec::from_iter(is_of_table.then(|| (fresh.column(Type::Int8), Aggregate::count_rows())));
        let definition = match self.registry.folds(&plan, &keys.iter().copied().collect()) {
            true => Plan::Aggregate { input: Box::new(plan), keys, aggregates, additive: true },
            false => plan.keep(keys),
        };
        self.tables.push((table.name.clone(), needed.into_iter().collect()));
        self.registry.add(definition, declaration)?;
        Ok(self.registry.len() - 1)
    }

    fn truncate(&mut self, len: u32) {
        self.registry.truncate(len);
        self.tables.truncate(len as usize);
    }

    /// A scan of the fewest variables of a table that hold all that is `needed`.
    pub(crate) fn scan(
        &self,
        table: &Table,
        needed: &BTreeSet<Holds>,
        declaration: &Declaration,
        fresh: &mut Fresh,
    ) -> Scanned<'_> {
        let own = (0..self.registry.len()).filter(|id| self.tables[*id as usize].0 == table.name);
        let has = |id: u32| &self.tables[id as usize].1;
        // The first has all that any class reads, or else all that it is computed from.
        let serving =
            own.enumerate().filter(|(nth, id)| *nth == 0 || needed.iter().all(|need| has(*id).contains(need)));
        let id = serving.map(|(_, id)| id).min_by_key(|id| self.registry.statistics(*id).rows).expect("it has a class");
        let (plan, columns) = holding(Source::Terms(id), has(id), needed, (table, declaration), fresh);
        let scope = |(holds, column): (&Holds, &Column)| match holds {
            Holds::Scope(class) => Some((*class, *column)),
            Holds::Value(_) => None,
        };
        let place = |(holds, column): (&Holds, &Column)| Some((*column, has(id).iter().position(|own| own == holds)?));
        Scanned {
            plan,
            row: row_of(&columns),
            scopes: columns.iter().filter_map(scope).collect(),
            statistics: (self.registry.statistics(id), columns.iter().filter_map(place).collect()),
        }
    }

    /// Has a plan read a table's variables in the place of the table, wherever that gives the same rows. `source` is
    /// what it is to call them. Gives the number of that table of variables, if there is one.
    pub fn stand_in(&self, plan: &mut Plan, table: &Source, captured_name: &str, source: &Source) -> Option<u32> {
        let mut read = vec![];
        visit_scans(plan, false, &mut |scan, _| match scan {
            Plan::Scan { source, columns } if source == table => {
                read.extend(columns.iter().map(|it| Holds::Value(it.0)))
            }
            _ => {}
        });
        // The first has all that any class reads, and that for constraints has more.
        let own = (0..self.tables.len()).filter(|id| self.tables[*id].0 == captured_name);
        let id = own.min_by_key(|id| read.iter().any(|holds| !self.tables[*id].1.contains(holds)))?;
        let (definition, has) = (&self.registry.get(id as u32).definition, &self.tables[id].1);
        let is_folded = definition.contains(&is_aggregate);
        let is_counted =
            definition.contains(&|node| matches!(node, Plan::Aggregate { aggregates, .. } if !aggregates.is_empty()));
        let mut fresh = Fresh::after([&*plan]);
        visit_scans(plan, false, &mut |scan, ignores_repeats| {
            let Plan::Scan { source: scanned, columns } = &*scan else { return };
            let place = |(position, column): &(usize, Column)| {
                Some((has.iter().position(|holds| *holds == Holds::Value(*position))?, *column))
            };
            let places: Option<Vec<_>> = columns.iter().map(place).collect();
            let Some(mut columns) = places.filter(|_| scanned == table) else { return };
            if ignores_repeats || !is_folded {
                *scan = Plan::Scan { source: source.clone(), columns };
            } else if is_counted {
                let count = fresh.column(Type::Int8);
                columns.push((definition.columns().len() - 1, count));
                let counted = Plan::Scan { source: source.clone(), columns };
                *scan = repeated(counted, count, &mut fresh).keep(scan.columns());
            }
        });
        Some(id as u32)
    }

    /// The shortest table of variables that has these columns of a table, and their places in it.
    pub fn locate(&self, table: &str, positions: &[usize]) -> Option<(u32, Vec<usize>)> {
        let own = self.tables.iter().zip(0..).filter(|((name, _), _)| name == table);
        let located = own.filter_map(|((_, has), id)| {
            let place = |position: &usize| has.iter().position(|holds| *holds == Holds::Value(*position));
            Some((id, positions.iter().map(place).collect::<Option<_>>()?))
        });
        located.min_by_key(|(id, _)| self.registry.statistics(*id).rows)
    }

    /// What is known of a column's captured values, if some class reads it.
    pub fn statistics(&self, table: &str, position: usize) -> Option<&ColumnStatistics> {
        let mut own = self.tables.iter().zip(0..).filter(|((name, _), _)| name == table);
        own.find_map(|((_, holds), id)| {
            let place = holds.iter().position(|holds| *holds == Holds::Value(position))?;
            Some(&self.registry.statistics(id).columns[place])
        })
    }

    /// For a column that some class reads: a plan for its values, how many rows that has, and its statistics.
    pub fn values(&self, table: &Table, position: usize, declaration: &Declaration) -> (Plan, u64, &ColumnStatistics) {
        let scanned = self.scan(table, &BTreeSet::from([Holds::Value(position)]), declaration, &mut Fresh::default());
        let (column, (statistics, places)) = (scanned.row[&position], scanned.statistics);
        (scanned.plan.keep(vec![column]), statistics.rows, &statistics.columns[places[&column]])
    }

    /// How many tables of variables it has. The sink may forget any others that it was given.
    pub fn tables(&self) -> usize {
        self.tables.len()
    }
}
