//! Operators that leave few of many rows: a ranking, and the last filter or join of a query.
//!
//! Their rows at the baseline are kept. Those within the bounds of a change are swapped for recomputed ones.
//!
//! A ranking keeps many more rows than its `LIMIT` asks for. If enough of them are left outside the bounds, no unchanged
//! row that was not kept can be among the first.

use algebra::Plan;
use exact::{Column, Expr, Result, Type, Value};
use itertools::Itertools;

use super::change::Change;
use super::graph::{Columns, Node};
use super::restrict::{outside, restricted};
use super::{Evaluator, Purpose};
use crate::repeatable::is_repeatable;
use crate::valuation::Valuation;

/// A ranking keeps one in so many of the rows that it sorts, and at least so many times those that are asked for.
const KEPT_ONE_IN: f64 = 128.0;
const KEPT_TIMES_MIN: u64 = 4;

impl Evaluator<'_> {
    /// The same node, with these columns, from kept rows if that is cheaper.
    pub(super) async fn swapped(&mut self, mut node: Node, columns: Vec<Column>, needed: &Columns) -> Result<Node> {
        let columns = Vec::from_iter(columns.into_iter().unique());
        if let Some(bounds) = self.narrow_bounds(&node, &columns, needed).await?
            && let Some(kept) = self.keep(node.before.clone().keep(columns.clone())).await?
        {
            let unchanged = outside(kept.scan(&columns), &bounds);
            node.now = self.with_changed(unchanged, node.now, bounds, &columns);
        }
        Ok(node)
    }

    /// Whether it is an `ORDER BY … LIMIT` whose first rows can be kept.
    pub(super) fn is_ranking(&self, plan: &Plan) -> bool {
        matches!(plan, Plan::Limit { input, .. } if matches!(**input, Plan::Sort { .. }) && is_repeatable(input))
    }

    pub(super) async fn ranking(&mut self, mut limit: Plan, needed: &Columns) -> Result<Node> {
        let mut sort = limit.inputs_mut().remove(0).take();
        let rows = sort.inputs_mut().remove(0).take();
        let columns = Vec::from_iter(rows.columns().into_iter().unique());
        let needed = &(needed | &sort.reads());
        let mut node = self.node(rows, needed.clone(), false).await?;
        let first = |rows: Plan, count: u64| Plan::Limit {
            input: Box::new(Plan::Sort { input: Box::new(rows), keys: sort.order().to_vec() }),
            offset: Expr::null(Type::Int8),
            count: Expr::Literal(Value::Int(count as i64), Type::Int8),
        };
        let (usually, wanted) = (rows_read(&limit, &self.before), rows_read(&limit, self.now));
        let depth = (self.meter.rows_at_most(&columns) / KEPT_ONE_IN) as u64;
        let depth = depth.max(usually.saturating_mul(KEPT_TIMES_MIN)).min(self.context.merge_limit_terms);

        if (1..depth).contains(&wanted)
            && let Some(bounds) = self.narrow_bounds(&node, &columns, needed).await?
            && let Some(kept) = self.keep(first(node.before.clone(), depth).keep(columns.clone())).await?
            && let leaders = first(outside(kept.scan(&columns), &bounds), wanted)
            && let Some(leaders) = self.run(leaders, wanted, Purpose::FindLeaders).await?
            && (leaders.count as u64 == wanted || kept.rows < depth)
        {
            let unchanged = self.hold(leaders)?.scan(&columns);
            node.now = self.with_changed(unchanged, node.now, bounds, &columns);
        }
        let sorted = self.recomputed(&sort, vec![node])?;
        self.recomputed(&limit, vec![sorted])
    }

    fn with_changed(&mut self, unchanged: Plan, now: Plan, bounds: Vec<Expr>, columns: &[Column]) -> Plan {
        self.has_spared = true;
        let changed = (bounds != [false.into()]).then(|| restricted(now, bounds));
        // The unchanged rows come first, so that a ranking soon knows what a row has to beat.
        self.together([unchanged].into_iter().chain(changed).collect(), columns)
    }

    /// The bounds of the node's change, if they leave little of much work.
    async fn narrow_bounds(&mut self, node: &Node, columns: &[Column], needed: &Columns) -> Result<Option<Vec<Expr>>> {
        let work = self.meter.size(&node.now).work;
        let bounds = match &node.change {
            _ if self.meter.is_light(work) => return Ok(None),
            _ if node.altered.as_ref().is_some_and(Columns::is_empty) => return Ok(Some(vec![false.into()])),
            Change::Some(delta) => match delta.bounds.on(columns) {
                none if none.is_empty() => {
                    let keys = Vec::from_iter(columns.iter().copied().filter(|column| needed.contains(column)));
                    self.keys_of(delta, &keys, work).await?
                }
                bounds => bounds,
            },
            _ => return Ok(None),
        };
        let within = self.meter.size(&restricted(node.now.clone(), bounds.clone())).work;
        Ok((!bounds.is_empty() && self.meter.is_cheaper(within, work)).then_some(bounds))
    }
}

/// How many rows a limit takes from its input, with those that it skips. All, if it is absent or faulty.
fn rows_read(limit: &Plan, valuation: &Valuation) -> u64 {
    let Plan::Limit { offset, count, .. } = limit else { unreachable!("it is a limit") };
    let number = |expr: &Expr, if_null: u64| match valuation.filled(expr) {
        Ok(Expr::Literal(Value::Int(number @ 0..), _)) => number as u64,
        Ok(Expr::Literal(Value::Null, _)) => if_null,
        _ => u64::MAX,
    };
    number(offset, 0).saturating_add(number(count, u64::MAX))
}
