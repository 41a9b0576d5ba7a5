//! All that the evaluator needs from the machines.

use std::fmt;
use std::sync::Arc;

use algebra::{ColumnStatistics, Distribution, Fresh, Plan, Source, Statistics, prune, without_aliases};
use exact::{Column, Expr, Result, Vector};
use futures::future::BoxFuture;
use keys::numbering::Keys;

use super::Evaluator;

/// Rows in memory. There may be rows and no columns.
#[derive(Clone, Debug)]
pub struct Rows {
    pub count: usize,
    pub columns: Vec<Vector>,
}

/// Runs plans over one capture's terms, and over the further sources that it is given.
pub trait Runner: Send {
    /// The plan's rows, unless it has more than so many. Its topmost aggregate is expected to have few groups. One that
    /// `is_light` takes little work, however large its tables are.
    fn run(
        &mut self,
        plan: Plan,
        rows_max: u64,
        purpose: Purpose,
        is_light: bool,
    ) -> BoxFuture<'_, Result<Option<Rows>>>;

    /// Lets later plans read these rows as `Source::Terms(id)`.
    fn hold(&mut self, id: u32, rows: Rows) -> Result<()>;

    /// Lets later plans read this one's rows as `Source::Terms(id)`. No scenario is in it, so they are computed once for
    /// all statements. None if they are more than so many, or fail, or are not worth waiting for.
    fn keep(&mut self, id: u32, plan: Plan, rows_max: u64, what: Keeping) -> BoxFuture<'_, Result<Option<Statistics>>>;

    /// About so many of a table's terms, in strips of neighbours from all over it, or all that it has.
    /// It is taken once for all statements.
    fn sample(&mut self, id: u32, rows: u64) -> BoxFuture<'_, Result<Arc<Rows>>>;

    /// False if a table of terms, or rows that are kept or held, are known to have no NULL at this position.
    fn may_have_null(&self, _id: u32, _position: usize) -> bool {
        true
    }

    /// The statement's own plan with this one in the capture's place, unless that reads all of it.
    fn as_asked(&self, plan: &Plan) -> Result<Option<Plan>>;
}

/// What kept rows are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keeping {
    /// Without them, a scenario is a scan.
    Baseline,
    /// Without them, a patch reads twice as much.
    Slices,
}

/// Why a plan is run ahead of the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Compare,
    /// So many of an aggregate's results, of so many.
    Subtract(usize, usize),
    /// Likewise.
    Replace(usize, usize),
    FindLostExtremes,
    RecomputeExtremes,
    FindPartitions,
    FindLeaders,
    Share,
}

/// For `EXPLAIN`.
impl fmt::Display for Purpose {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Purpose::Compare => f.write_str("Compared a side of a join with its baseline"),
            Purpose::Subtract(some, all) => write!(f, "Summed the changed terms, for {some} of {all} aggregates"),
            Purpose::Replace(some, all) => write!(f, "Recomputed the changed groups, for {some} of {all} aggregates"),
            Purpose::FindLostExtremes => f.write_str("Looked for lost extremes"),
            Purpose::RecomputeExtremes => f.write_str("Recomputed the groups that lost an extreme"),
            Purpose::FindPartitions => f.write_str("Found the changed partitions"),
            Purpose::FindLeaders => f.write_str("Found the first unchanged rows of a ranking"),
            Purpose::Share => f.write_str("Computed once what the query uses again"),
        }
    }
}

impl Rows {
    pub fn take(&self, rows: &[u32]) -> Rows {
        Rows { count: rows.len(), columns: self.columns.iter().map(|column| column.take(rows)).collect() }
    }

    /// The expression's value in each row, if the columns have these names.
    pub(super) fn evaluate(&self, names: &[Column], expr: &Expr) -> Result<Vector> {
        let place = |column| names.iter().position(|name| *name == column).expect("the rows have the column");
        expr.evaluate(self.count, &|column| self.columns[place(column)].clone())
    }
}

/// Each different value once.
pub(super) fn distinct(values: &Vector) -> Vector {
    let mut keys = Keys::new(values.len);
    keys.push_vector(values);
    values.take(&keys.number().firsts)
}

/// Rows that the runner has at hand.
#[derive(Clone, Copy)]
pub(super) struct AtHand {
    id: u32,
    pub rows: u64,
}

impl AtHand {
    /// Of as many of its first columns as are named.
    pub fn scan(self, columns: &[Column]) -> Plan {
        match self.rows {
            0 => Plan::Values { columns: columns.to_vec(), rows: vec![] },
            _ => Plan::Scan { source: Source::Terms(self.id), columns: columns.iter().copied().enumerate().collect() },
        }
    }
}

impl Evaluator<'_> {
    pub(super) async fn run(&mut self, plan: Plan, rows_max: u64, purpose: Purpose) -> Result<Option<Rows>> {
        let (plan, is_light) = self.ready_to_run(plan);
        self.runner.run(plan, rows_max, purpose, is_light).await
    }

    /// Also tells whether the plan is light.
    pub(super) fn ready_to_run(&mut self, plan: Plan) -> (Plan, bool) {
        let plan = prune(plan);
        let is_light = self.meter.is_interactive(&plan);
        self.is_light &= is_light;
        let mut plan = without_aliases(plan);
        self.name_shards(&mut plan);
        (plan, is_light)
    }

    pub(super) fn hold(&mut self, rows: Rows) -> Result<AtHand> {
        let count = rows.count as u64;
        let columns = vec![ColumnStatistics { distinct: count, nullable: true, range: None }; rows.columns.len()];
        self.runner.hold(self.next_source, rows.clone())?;
        self.meter.add_rows(self.next_source, rows);
        Ok(self.at_hand(Statistics { rows: count, distribution: Distribution::Replicated, columns }))
    }

    /// The rows of a plan at the baseline, if they are few enough for one node.
    pub(super) async fn keep(&mut self, plan: Plan) -> Result<Option<AtHand>> {
        self.keep_as(plan, Keeping::Baseline).await
    }

    pub(super) async fn keep_as(&mut self, plan: Plan, what: Keeping) -> Result<Option<AtHand>> {
        // The same for every scenario, whatever numbers that has used up.
        let plan = prune(plan).renumbered(&mut Fresh::default());
        let statistics = self.runner.keep(self.next_source, plan, self.context.merge_limit_terms, what).await?;
        Ok(statistics.map(|statistics| self.at_hand(statistics)))
    }

    fn at_hand(&mut self, statistics: Statistics) -> AtHand {
        let at_hand = AtHand { id: self.next_source, rows: statistics.rows };
        self.meter.add_source(at_hand.id, statistics);
        self.next_source += 1;
        at_hand
    }
}
