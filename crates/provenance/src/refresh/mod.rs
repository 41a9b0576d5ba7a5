//! Bringing stored terms up to date with tables that have really changed.
//!
//! A table of terms is a materialised view of its definition. A source's change is what a scenario's is, three true parts of its rows:
//! those kept, removed and added. It is taken up through the definition (`delta`), and at the top it becomes the stored terms that
//! are to be masked and a plan for a further layer. Those are in turn the change of a source for the coarser levels.
//!
//! | The table is | Rows that it loses | Rows that it gains | Module |
//! |---|---|---|---|
//! | an aggregate's groups | are subtracted from them | are further parts of them, or are added to them | `groups` |
//! | a ranking's first rows | leave it | are ranked with the rest | `rows` |
//! | any other rows | are found by their values | are stored | `rows` |
//!
//! An aggregate within a definition has its changed groups computed again, from its own stored totals if those are far fewer than
//! its input (`totals`). Wherever no rule holds, or following the change would cost more than the definition, the outcome is
//! `Code::DECLINED`, and the caller runs the definition.
//!
//! The plans that scenarios run stay as they are, so whatever they presume of the data has to be checked again (`premises`).

mod delta;
mod groups;
mod keys;
mod measures;
mod parts;
mod premises;
mod restrict;
mod rows;
mod totals;

use algebra::{Fresh, Plan, Source, Sources, Statistics, Thresholds, estimate_rows, prune};
use exact::{Code, Column, Error, Result};
use futures::future::BoxFuture;
use language::Declaration;

use self::groups::Groups;
pub use self::groups::folded;
pub use self::parts::Coefficients;
pub use self::premises::Premise;
pub(crate) use self::premises::{Claim, Origins};
pub use self::totals::{with_few_groups, with_totals};
use crate::build::{is_empty, union};
use crate::registry::Registry;
use crate::repeatable::is_repeatable;
use crate::rows::Rows;
use crate::valuation::Valuation;

/// Looking for a term costs about as much as so many rows of a definition do. So few are looked for in any case.
const ROWS_A_LOOKED_FOR_TERM: u64 = 24;
const LOOKED_FOR_MIN: u64 = 2000;
const TOO_MUCH: &str = "the changes reach too many of its terms";

/// The sources by which plans read the parts of a change. The changed source itself has the rows as they are now.
#[derive(Clone)]
pub struct Changed {
    pub before: Source,
    pub kept: Source,
    pub removed: Source,
    pub added: Source,
}

/// Runs plans for one table of terms, and keeps track of which of its stored terms are to go.
pub trait Editor: Send + Sync {
    /// What is true of each source's rows.
    fn sources(&self) -> &Sources;

    /// How many nodes a plan over sharded sources is sent to. None if the terms and their sources are those of one shard.
    fn nodes(&self) -> Option<u64>;

    fn changed(&self, source: &Source) -> Option<&Changed>;

    /// The plan's rows. `Code::DECLINED` if they are too many for one node.
    fn run(&mut self, plan: Plan) -> BoxFuture<'_, Result<Rows>>;

    /// A plan for those of its rows that lie in a few shards, if these can tell them.
    fn some_of(&mut self, plan: Plan) -> BoxFuture<'_, Result<Option<Plan>>>;

    /// Lets later plans read these rows.
    fn hold(&mut self, rows: Rows) -> Result<Source>;

    /// The stored terms that have not been taken, with two more columns that tell their places.
    fn left(&mut self) -> Source;

    /// Takes out the terms at these places, or all that are left, and lets later plans read them.
    fn take(&mut self, places: Option<&Rows>) -> Source;
}

/// One plan on its way to the rows of today.
pub struct Refresh<'a> {
    query: &'a Plan,
    editor: &'a mut dyn Editor,
    coefficients: &'a Coefficients,
    thresholds: Thresholds,
    fresh: Fresh,
}

impl<'a> Refresh<'a> {
    /// The query has no `Vary` or parameter.
    pub fn new(
        query: &'a Plan,
        editor: &'a mut dyn Editor,
        coefficients: &'a Coefficients,
        thresholds: Thresholds,
    ) -> Refresh<'a> {
        Refresh { query, editor, coefficients, thresholds, fresh: Fresh::after([query]) }
    }

    /// Has the editor take out the stored terms that go, and gives a plan for those that come, if there can be any.
    pub async fn update(mut self) -> Result<Option<Plan>> {
        let layer = if let Some(groups) = Groups::of(self.query, self.coefficients) {
            self.update_groups(groups).await?
        } else if let Some(ranking) = rows::Ranking::of(self.query) {
            self.update_ranking(ranking).await?
        } else {
            self.update_rows().await?
        };
        Ok((!is_empty(&layer)).then(|| prune(layer)))
    }

    /// A plan for the rows that the query has gained.
    pub async fn added(mut self) -> Result<Plan> {
        let delta = self.delta_of(self.query).await?;
        Ok(prune(self.together(delta.added, &self.query.columns())))
    }

    /// Rows can be told apart as kept, removed and added only if the plan gives the same ones each time.
    async fn delta_of(&mut self, plan: &Plan) -> Result<delta::Delta> {
        if is_repeatable(plan) { self.delta(plan).await } else { declined("its query may choose among equal rows") }
    }

    async fn run(&mut self, plan: Plan) -> Result<Rows> {
        self.editor.run(prune(plan)).await
    }

    /// The same for rows that are each to be looked for among the stored terms.
    async fn run_if_few(&mut self, plan: Plan) -> Result<Rows> {
        let rows_max = self.looked_for_max();
        let rows = self.run(plan.first(rows_max)).await?;
        if (rows.count as u64) < rows_max { Ok(rows) } else { declined(TOO_MUCH) }
    }

    fn looked_for_max(&self) -> u64 {
        let read: u64 = self.query.sources().iter().map(|source| self.count(source)).sum();
        LOOKED_FOR_MIN + read / ROWS_A_LOOKED_FOR_TERM
    }

    fn count(&self, source: &Source) -> u64 {
        self.editor.sources().get(source).map_or(0, |statistics| statistics.rows)
    }

    fn estimate(&self, plan: &Plan) -> f64 {
        estimate_rows(plan, self.editor.sources())
    }

    /// Of the columns at these positions. It is plainly empty if the source is.
    fn scan(&self, source: &Source, columns: impl IntoIterator<Item = (usize, Column)>) -> Plan {
        let scan = Plan::Scan { source: source.clone(), columns: columns.into_iter().collect() };
        if self.count(source) == 0 { Plan::Values { columns: scan.columns(), rows: vec![] } } else { scan }
    }

    fn held(&mut self, rows: Rows, columns: &[Column]) -> Result<Plan> {
        let source = self.editor.hold(rows)?;
        Ok(self.scan(&source, columns.iter().copied().enumerate()))
    }

    /// All rows of parts that have these columns, and may define the same ones.
    fn together(&mut self, mut parts: Vec<Plan>, columns: &[Column]) -> Plan {
        parts.retain(|part| !is_empty(part));
        if parts.len() == 1 {
            return parts.remove(0).keep(columns.to_vec());
        }
        let apart = |part: Plan| part.keep(columns.to_vec()).renumbered(&mut self.fresh);
        union(parts.into_iter().map(apart).collect(), columns.to_vec())
    }
}

fn declined<T>(reason: &str) -> Result<T> {
    Err(Error::new(Code::DECLINED, reason))
}

impl Registry {
    /// Those of its tables of terms.
    pub fn ids(&self) -> std::ops::Range<u32> {
        0..self.len()
    }

    /// The plan for the stored rows of each table of terms.
    pub fn baseline_queries(&self, declaration: &Declaration) -> Result<Vec<Plan>> {
        let baseline = Valuation::baseline(declaration);
        self.ids().map(|id| baseline.apply(self.get(id).definition.clone()).map(prune)).collect()
    }

    /// Takes note of a table's new rows, unless they have a NULL where plans may rely on there being none.
    pub fn restate(&mut self, id: u32, mut statistics: Statistics) -> Result<()> {
        let was_nullable = |position: usize| self.get(id).columns[position].nullable;
        for (position, column) in statistics.columns.iter_mut().enumerate() {
            if column.nullable && statistics.rows > 0 && !was_nullable(position) {
                return declined("a column of its terms has its first NULL");
            }
            column.nullable = was_nullable(position);
        }
        self.set_statistics(id, statistics);
        Ok(())
    }
}
