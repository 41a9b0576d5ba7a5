//! The tables of terms that a capture stores, and how each comes from those before it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use algebra::{ColumnStatistics, Distribution, Fresh, Plan, Source, Sources, Statistics, estimate_rows, optimize};
use exact::{Column, Result};
use language::Declaration;
use serde::{Deserialize, Serialize};

use crate::classes::{Classes, acting_in, parameters_in};
use crate::estimate::{ColumnEstimate, Estimates};
use crate::valuation::Valuation;

/// A key with this share of its rows as distinct values folds too little to be worth grouping by.
const NEAR_UNIQUE: f64 = 0.9;

/// Runs term queries and keeps their rows: all that the idea needs from the machines in order to capture.
pub trait TermSink {
    /// Stores the rows as `Source::Terms(order.id)`, in place of any that were there, and tells what they are like.
    fn store(&mut self, order: TermQuery) -> impl Future<Output = Result<Statistics>> + Send;

    /// The most terms that are worth merging across shards, so that one node can read them all.
    fn merge_limit_terms(&self) -> u64;
}

pub struct TermQuery {
    pub id: u32,
    /// Reads tables, and terms that have been kept.
    pub plan: Plan,
    pub grouping: Grouping,
    /// Whether to merge all shards' rows.
    pub whole: bool,
}

/// Which columns of a table of terms vary together, by position.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Grouping {
    /// The columns that coarser levels keep, table by table.
    pub outer: Vec<Vec<usize>>,
    /// The variables of the largest table, which the next level sums over.
    pub inner: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TermTable {
    /// What is stored is this plan's result at the baseline.
    pub definition: Plan,
    /// The classes under which the definition gives other rows than those stored.
    pub depends: Classes,
    pub known: Vec<ColumnEstimate>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Registry {
    stored: Vec<TermTable>,
    /// Statistics about the tables and the terms; estimates, until the terms are kept. Since terms may be recomputed under
    /// a scenario, these hold nothing that is true only of the baseline.
    pub sources: Sources,
}

impl Registry {
    pub fn new(tables: &Sources) -> Registry {
        Registry { stored: vec![], sources: tables.clone() }
    }

    pub fn len(&self) -> u32 {
        self.stored.len() as u32
    }

    pub fn get(&self, id: u32) -> &TermTable {
        &self.stored[id as usize]
    }

    pub fn statistics(&self, id: u32) -> &Statistics {
        &self.sources[&Source::Terms(id)]
    }

    /// Forgets all but the first `len` tables of terms.
    pub fn truncate(&mut self, len: u32) {
        self.stored.truncate(len as usize);
        self.sources.retain(|source, _| !matches!(source, Source::Terms(id) if *id >= len));
    }

    /// How many terms the plan reads.
    pub fn terms_read(&self, plan: &Plan) -> u64 {
        terms_in(plan).map(|id| self.statistics(id).rows).fold(0, u64::saturating_add)
    }

    /// Whether grouping the plan's rows by these keys is likely to leave fewer.
    pub fn folds(&self, plan: &Plan, keys: &BTreeSet<Column>) -> bool {
        let estimates = Estimates::of(plan, self);
        let rows =
            plan.sources().iter().filter_map(|source| self.sources.get(source)).map(|statistics| statistics.rows).max();
        keys.iter().all(|key| estimates.column(*key).distinct < NEAR_UNIQUE * rows.unwrap_or(0) as f64)
    }

    /// Notes a table of terms that is yet to be kept, and returns the scan that will read it.
    pub fn add(&mut self, definition: Plan, declaration: &Declaration) -> Result<Plan> {
        let mut seen = BTreeSet::new();
        let columns: Vec<Column> = definition.columns().into_iter().filter(|column| seen.insert(*column)).collect();
        let id = self.len();
        let stored = self.describe(id, definition.keep(columns.clone()), declaration)?;
        self.stored.push(stored);
        Ok(Plan::Scan { source: Source::Terms(id), columns: columns.into_iter().enumerate().collect() })
    }

    /// Gives a table that is yet to be kept other rows, with the same columns.
    pub fn redefine(&mut self, id: u32, definition: Plan, declaration: &Declaration) -> Result<()> {
        self.stored[id as usize] = self.describe(id, definition, declaration)?;
        Ok(())
    }

    /// Also notes the estimates.
    fn describe(&mut self, id: u32, definition: Plan, declaration: &Declaration) -> Result<TermTable> {
        let definition = optimize(definition, &self.sources)?;
        let estimates = Estimates::of(&definition, self);
        let known: Vec<ColumnEstimate> =
            definition.columns().iter().map(|column| estimates.column(*column).clone()).collect();
        let rows = self.expected_rows(&definition, &estimates).ceil() as u64;
        let column = |known: &ColumnEstimate| ColumnStatistics {
            distinct: rows.min(known.distinct as u64),
            nullable: true,
            range: None,
        };
        let statistics =
            Statistics { rows, distribution: Distribution::Replicated, columns: known.iter().map(column).collect() };

        let mut depends = acting_in(&definition, declaration);
        depends.extend(terms_in(&definition).flat_map(|id| self.get(id).depends.clone()));
        self.sources.insert(Source::Terms(id), statistics);
        Ok(TermTable { definition, depends, known })
    }

    fn expected_rows(&self, plan: &Plan, estimates: &Estimates) -> f64 {
        match plan {
            Plan::Keep { input, .. } | Plan::Extend { input, .. } => self.expected_rows(input, estimates),
            Plan::Aggregate { input, keys, .. } => {
                estimates.combinations(keys.iter().copied()).min(estimate_rows(input, &self.sources).max(1.0))
            }
            _ => estimate_rows(plan, &self.sources),
        }
    }

    /// Has the sink store the tables of terms from `first` on, laid out to suit the plan that will read them.
    pub async fn store(
        &mut self,
        first: u32,
        reader: Option<&Plan>,
        declaration: &Declaration,
        sink: &mut impl TermSink,
    ) -> Result<()> {
        for id in first..self.len() {
            let order = self.order(id, reader, declaration, sink.merge_limit_terms())?;
            let (grouping, whole) = (order.grouping.clone(), order.whole);
            self.record(id, sink.store(order).await?);

            // The estimate is much better now that the keys' distinct values have been counted.
            let plan = self.merging(id);
            let is_small = self.expected_rows(&plan, &Estimates::of(&plan, self)) <= sink.merge_limit_terms() as f64;
            // Terms that were made along with a larger table's are still in their shards.
            if (whole || is_small) && self.statistics(id).distribution != Distribution::Replicated {
                self.record(id, sink.store(TermQuery { id, plan, grouping, whole: true }).await?);
            }
        }
        Ok(())
    }

    pub fn order(
        &self,
        id: u32,
        reader: Option<&Plan>,
        declaration: &Declaration,
        merge_limit_terms: u64,
    ) -> Result<TermQuery> {
        let plan = optimize(Valuation::baseline(declaration).apply(self.get(id).definition.clone())?, &self.sources)?;
        let all_together = || Grouping { outer: vec![], inner: (0..self.get(id).known.len()).collect() };
        let grouping = reader.map_or_else(all_together, |reader| self.grouping(id, reader));
        Ok(TermQuery { id, plan, grouping, whole: self.statistics(id).rows <= merge_limit_terms })
    }

    fn record(&mut self, id: u32, mut statistics: Statistics) {
        let stored = &mut self.stored[id as usize];
        for (known, column) in stored.known.iter_mut().zip(&mut statistics.columns) {
            known.distinct = column.distinct.max(1) as f64;
            if stored.depends.is_empty() {
                known.nullable = column.nullable;
            } else {
                (column.nullable, column.range) = (known.nullable, None);
            }
        }
        self.sources.insert(Source::Terms(id), statistics);
    }

    /// Stored terms, with like terms of different shards added up.
    fn merging(&self, id: u32) -> Plan {
        let definition = &self.get(id).definition;
        let columns = definition.columns();
        let scan = Plan::Scan { source: Source::Terms(id), columns: columns.iter().copied().enumerate().collect() };
        let top = if let Plan::Keep { input, .. } = definition { input } else { definition };
        let Plan::Aggregate { keys, aggregates, additive: true, .. } = top else { return scan };
        if !keys.iter().all(|key| columns.contains(key)) {
            return scan;
        }
        let mut fresh = Fresh::after([definition]);
        let stored = aggregates.iter().filter(|(column, _)| columns.contains(column));
        let merged: BTreeMap<Column, Column> = stored.clone().map(|(c, _)| (*c, fresh.column(c.ty))).collect();
        let sums = stored.map(|(column, aggregate)| (merged[column], aggregate.merge((*column).into()))).collect();
        let columns = columns.iter().map(|column| *merged.get(column).unwrap_or(column)).collect();
        scan.aggregate(keys.clone(), sums).keep(columns)
    }

    fn grouping(&self, id: u32, reader: &Plan) -> Grouping {
        let (mut scanned, mut varying, mut keys) = (vec![], BTreeSet::new(), BTreeSet::new());
        reader.walk(&mut |node| match node {
            Plan::Scan { source: Source::Terms(read), columns } if *read == id => scanned.clone_from(columns),
            Plan::Vary { vary, .. } => varying.extend(vary.reads()),
            Plan::Aggregate { keys: own, .. } => keys.extend(own),
            Plan::Filter { conditions, .. } | Plan::Join { on: conditions, .. } => {
                for condition in conditions {
                    let set = if parameters_in(condition).is_empty() { &mut keys } else { &mut varying };
                    set.extend(condition.columns());
                }
            }
            _ => {}
        });
        let known = &self.get(id).known;
        let largest = known.iter().map(|known| known.origin).max().flatten();
        let (mut outer, mut inner) = (BTreeMap::<_, Vec<usize>>::new(), vec![]);
        for (position, column) in scanned {
            match known[position].origin {
                None => {}
                origin if origin == largest && varying.contains(&column) => inner.push(position),
                origin if origin != largest || keys.contains(&column) => {
                    outer.entry(origin).or_default().push(position)
                }
                _ => {}
            }
        }
        Grouping { outer: outer.into_values().collect(), inner }
    }

    /// How many terms the plan reads once it is [expanded](Registry::expand). Those that it scans twice count twice.
    pub fn terms_expanded(&self, plan: &Plan, touched: &Classes) -> u64 {
        match plan {
            Plan::Scan { source: Source::Terms(id), .. } if self.get(*id).depends.is_disjoint(touched) => {
                self.statistics(*id).rows
            }
            Plan::Scan { source: Source::Terms(id), .. } => self.terms_expanded(&self.get(*id).definition, touched),
            _ => plan.inputs().into_iter().map(|input| self.terms_expanded(input, touched)).sum(),
        }
    }

    /// Replaces each scan of terms that the `touched` classes would change by the plan that computes them.
    pub fn expand(&self, plan: Plan, touched: &Classes, fresh: &mut Fresh) -> Result<Plan> {
        match plan {
            Plan::Scan { source: Source::Terms(id), columns } if !self.get(id).depends.is_disjoint(touched) => {
                let mut definition = self.get(id).definition.renumbered(fresh);
                let own = definition.columns();
                definition.rename(
                    &columns.iter().map(|(position, column)| (own[*position], *column)).collect::<HashMap<_, _>>(),
                );
                self.expand(definition.keep(columns.iter().map(|(_, column)| *column).collect()), touched, fresh)
            }
            _ => plan.map_inputs(|input| self.expand(input, touched, fresh)),
        }
    }
}

/// The tables of terms that a plan reads.
pub fn terms_in(plan: &Plan) -> impl Iterator<Item = u32> + use<> {
    plan.sources().into_iter().filter_map(|source| if let Source::Terms(id) = source { Some(id) } else { None })
}
