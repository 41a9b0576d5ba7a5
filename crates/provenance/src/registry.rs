//! The tables of terms that a capture stores, and how each comes from those before it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use algebra::{ColumnStatistics, Distribution, Fresh, Plan, Source, Sources, Statistics, estimate_rows, optimize};
use exact::{Code, Column, Columns, Expr, Function, Result};
use fallback::Fallback;
use language::Declaration;
use serde::{Deserialize, Serialize};

use crate::classes::{Classes, acting_in};
use crate::clustering::{CACHED_GROUPS_MAX, Clustering};
use crate::estimate::{ColumnEstimate, Estimates, expected_bytes};
use crate::sink::{CostContext, TermQuery, TermSink};
use crate::unique::UniqueKey;
use crate::valuation::Valuation;

/// A key with this share of its rows as distinct values folds too little to be worth grouping by.
pub(crate) const NEAR_UNIQUE: f64 = 0.9;
/// A key with no more rows for each value can fold them only so far. That bounds the loss if they are left ungrouped.
const FEW_ROWS_A_VALUE: f64 = 32.0;
/// Keys with so many combinations for each row leave nearly every row in a group of its own.
const SCATTERED: f64 = 4.0;
/// Fewer rows than this are grouped in any case, since it costs little to find out.
const SCATTERED_ROWS_MIN: f64 = 500_000.0;
/// Merging is worth a try for up to so many times the terms that a merged table may have.
const TRIAL_MERGE_TIMES: u64 = 4;

/// One table of terms.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TermTable {
    /// What is stored is this plan's result at the baseline.
    pub definition: Plan,
    /// The classes under which the definition gives other rows than those stored.
    pub depends: Classes,
    /// By position.
    pub columns: Vec<ColumnEstimate>,
}

/// Tables of terms, numbered in the order in which they can be computed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Registry {
    stored: Vec<TermTable>,
    /// Statistics about the tables and the terms; estimates, until the terms are kept. Since terms may be recomputed under
    /// a scenario, these hold nothing that is true only of the baseline.
    pub sources: Sources,
    /// Those of the tables' keys that cuts may rely on.
    #[serde(default)]
    pub(crate) unique: Vec<UniqueKey>,
}

impl Registry {
    pub fn new(tables: &Sources) -> Registry {
        Registry { stored: vec![], sources: tables.clone(), unique: vec![] }
    }

    pub(crate) fn len(&self) -> u32 {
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

    /// Forgets what was known of the tables, which no residual reads.
    pub fn forget_tables(&mut self) {
        self.sources.retain(|source, _| matches!(source, Source::Terms(_)));
    }

    /// How many rows the plan's scans give.
    pub fn rows_scanned(&self, plan: &Plan) -> u64 {
        match plan.inputs() {
            inputs if inputs.is_empty() => estimate_rows(plan, &self.sources) as u64,
            inputs => inputs.into_iter().map(|input| self.rows_scanned(input)).fold(0, u64::saturating_add),
        }
    }

    /// An estimate of how many of a table's rows the plan keeps after the conditions on that table alone.
    pub fn rows_kept(&self, plan: &Plan, table: &Source) -> u64 {
        let reads_table_alone = plan.sources().iter().eq([table])
            && !plan.contains(&|node| matches!(node, Plan::Aggregate { .. } | Plan::Join { .. }));
        match reads_table_alone {
            true => estimate_rows(plan, &self.sources) as u64,
            false => plan.inputs().into_iter().map(|input| self.rows_kept(input, table)).max().unwrap_or(0),
        }
    }

    /// Whether any of the plan's sources lies in several partitions.
    pub fn reads_partitions(&self, plan: &Plan) -> bool {
        let sources = plan.sources();
        sources
            .iter()
            .filter_map(|source| self.sources.get(source))
            .any(|statistics| statistics.distribution != Distribution::Replicated)
    }

    /// An estimate of the bytes of a table of terms.
    pub fn expected_bytes(&self, id: u32) -> u64 {
        expected_bytes(self.statistics(id).rows, &self.get(id).columns)
    }

    /// How many terms the plan reads.
    pub fn terms_read(&self, plan: &Plan) -> u64 {
        terms_in(plan).map(|id| self.statistics(id).rows).fold(0, u64::saturating_add)
    }

    /// Whether grouping the plan's rows by these keys is likely to leave far fewer.
    pub fn folds(&self, plan: &Plan, keys: &Columns) -> bool {
        let estimates = Estimates::of(plan, self);
        let sources = plan.sources();
        let rows = sources.iter().filter_map(|source| Some(self.sources.get(source)?.rows)).max().unwrap_or(0) as f64;
        let Some(finest) =
            keys.iter().map(|key| estimates.column(*key)).max_by(|a, b| a.distinct.total_cmp(&b.distinct))
        else {
            return true;
        };
        // Keys may well depend on each other, so they are taken to be independent only where little could be lost.
        let of_largest_table = keys.iter().map(|key| estimates.column(*key));
        let is_largest = |key: &&ColumnEstimate| key.origin.is_some_and(|origin| origin.rows as f64 >= rows);
        let combinations = of_largest_table.filter(is_largest).map(|key| key.distinct).product::<f64>()
            * if is_largest(&finest) { 1.0 } else { finest.distinct };
        let is_scattered = finest.distinct * FEW_ROWS_A_VALUE >= rows && combinations >= SCATTERED * rows;
        finest.distinct < NEAR_UNIQUE * rows && !(is_scattered && rows >= SCATTERED_ROWS_MIN)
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
        Ok(TermTable { definition, depends, columns: known })
    }

    fn expected_rows(&self, plan: &Plan, estimates: &Estimates) -> f64 {
        let (groups, input) = groups_and_input(plan, estimates);
        groups.min(estimate_rows(input, &self.sources).max(1.0))
    }

    /// An estimate for a table that is yet to be stored, which trusts filters only halfway: values are seldom even.
    pub fn pessimistic_rows(&self, id: u32) -> u64 {
        let definition = &self.get(id).definition;
        let (groups, input) = groups_and_input(definition, &Estimates::of(definition, self));
        let sources = input.sources();
        let largest =
            sources.iter().filter_map(|source| Some(self.sources.get(source)?.rows)).max().unwrap_or(0) as f64;
        let mut input = input.clone();
        if terms_in(&input).next().is_some() {
            drop_inequalities(&mut input);
        }
        let rows = estimate_rows(&input, &self.sources);
        let is_limited = input.contains(&|node| matches!(node, Plan::Limit { .. } | Plan::Aggregate { .. }));
        groups.min(if is_limited { rows } else { rows.max((rows * largest).sqrt()) }).ceil() as u64
    }

    /// Has the sink store the tables of terms from `first` on, laid out to suit the residual that will read them.
    pub async fn store(
        &mut self,
        first: u32,
        residual: Option<&Plan>,
        terms_max: u64,
        declaration: &Declaration,
        context: CostContext,
        sink: &mut impl TermSink,
    ) -> Result<()> {
        for id in first..self.len() {
            let mut query = self.bounded(self.query(id, residual, declaration, context)?, terms_max, context);
            let by_picks =
                |residual| Clustering::by_picks(id, &self.get(id).columns, query.expected_terms, residual, context);
            query.clustering = residual.filter(|_| sink.has_time()).and_then(by_picks).unwrap_or(query.clustering);
            let statistics = sink.store(query.clone()).await?;
            self.record(query, statistics, context, sink).await?;
        }
        Ok(())
    }

    /// The same query, for a level that is not wanted with more than `terms_max` terms.
    pub fn bounded(&self, query: TermQuery, terms_max: u64, context: CostContext) -> TermQuery {
        // Until they are merged, the terms of a small table may be in every partition.
        let unmerged_max = terms_max.min(context.merge_limit_terms).saturating_mul(context.partitions);
        let unmerged_max = unmerged_max.min(self.terms_read(&query.plan) / 2);
        TermQuery { terms_max: terms_max.max(unmerged_max), ..query }
    }

    /// The query for a table of terms.
    pub fn query(
        &self,
        id: u32,
        residual: Option<&Plan>,
        declaration: &Declaration,
        context: CostContext,
    ) -> Result<TermQuery> {
        let TermTable { definition, columns, .. } = self.get(id);
        let plan = optimize(Valuation::baseline(declaration).apply(definition.clone())?, &self.sources)?;
        let clustering = match residual {
            Some(residual) => Clustering::of(id, columns, residual, context.thresholds.shrink(CACHED_GROUPS_MAX)),
            None => Clustering::all_together(columns.len()),
        };
        let replicated = self.pessimistic_rows(id) <= context.merge_limit_terms;
        let expected_terms = self.statistics(id).rows;
        Ok(TermQuery { id, plan, clustering, expected_terms, replicated, terms_max: u64::MAX })
    }

    /// Takes note of what a query gave, and has the terms replicated if they have turned out to be few.
    pub async fn record(
        &mut self,
        query: TermQuery,
        statistics: Statistics,
        context: CostContext,
        sink: &mut impl TermSink,
    ) -> Result<()> {
        let id = query.id;
        self.set_statistics(id, statistics);
        // The estimate is much better now that the keys' distinct values have been counted.
        let plan = self.merging(id);
        let is_small = self.expected_rows(&plan, &Estimates::of(&plan, self)) <= context.merge_limit_terms as f64;
        // Terms that were made along with a larger table's are still in their partitions.
        let is_as_expected =
            query.replicated && self.statistics(id).rows <= context.merge_limit_terms.saturating_mul(2);
        // Keys that depend on each other make the estimate far too high, and then each shard has nearly the same terms.
        let Statistics { rows, distribution, .. } = self.statistics(id);
        let may_repeat = sink.has_time()
            && matches!((distribution, &plan), (Distribution::Sharded { key: None, .. }, plan) if !matches!(plan, Plan::Scan { .. }))
            && *rows <= context.merge_limit_terms.saturating_mul(TRIAL_MERGE_TIMES);
        if *distribution == Distribution::Replicated || !(is_small || is_as_expected || may_repeat) {
            return Ok(());
        }
        let terms_max = if is_small || is_as_expected { u64::MAX } else { context.merge_limit_terms };
        match sink.store(TermQuery { plan, replicated: true, terms_max, ..query }).await {
            Err(error) if error.code == Code::DECLINED && sink.has_time() => Fallback::Unmerged.count(error.cause()),
            merged => self.set_statistics(id, merged?),
        }
        Ok(())
    }

    /// Replaces the estimates of a table of terms by what has been counted.
    pub fn set_statistics(&mut self, id: u32, mut statistics: Statistics) {
        let stored = &mut self.stored[id as usize];
        for (estimate, column) in stored.columns.iter_mut().zip(&mut statistics.columns) {
            estimate.distinct = column.distinct.max(1) as f64;
            if stored.depends.is_empty() {
                estimate.nullable = column.nullable;
            } else {
                column.nullable = estimate.nullable;
                column.range = None;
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

    /// The definition of a table of terms, with all its columns. Those that a scan names have the scan's numbers.
    pub fn defined(&self, id: u32, scanned: &[(usize, Column)], fresh: &mut Fresh) -> Plan {
        let mut definition = self.get(id).definition.renumbered(fresh);
        let own = definition.columns();
        definition.rename(&HashMap::from_iter(scanned.iter().map(|(position, column)| (own[*position], *column))));
        definition
    }

    /// Replaces each scan of terms that the `touched` classes would change by the plan that computes them.
    pub fn expand(&self, plan: Plan, touched: &Classes, fresh: &mut Fresh) -> Result<Plan> {
        match plan {
            Plan::Scan { source: Source::Terms(id), columns } if !self.get(id).depends.is_disjoint(touched) => {
                let definition = self.defined(id, &columns, fresh);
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

/// The most groups that the plan's topmost aggregate can have, if it ends in one, and the rows that it groups.
fn groups_and_input<'p>(plan: &'p Plan, estimates: &Estimates) -> (f64, &'p Plan) {
    match plan {
        Plan::Keep { input, .. } | Plan::Extend { input, .. } => groups_and_input(input, estimates),
        Plan::Aggregate { input, keys, .. } => (estimates.combinations(keys.iter().copied()), input),
        _ => (f64::INFINITY, plan),
    }
}

/// Removes `<`, `<=`, `>` and `>=` from all the plan's filters, so that an estimate takes every row to pass them.
///
/// The ranges of stored terms are not known, and a threshold at its baseline often lets nearly all of them pass.
fn drop_inequalities(plan: &mut Plan) {
    use Function::{Greater, GreaterOrEqual, Less, LessOrEqual};
    if let Plan::Filter { conditions, .. } = plan {
        conditions.retain(|condition| {
            !matches!(condition, Expr::Call { function: Less | LessOrEqual | Greater | GreaterOrEqual, .. })
        });
    }
    plan.inputs_mut().into_iter().for_each(drop_inequalities);
}
