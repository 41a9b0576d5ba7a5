//! The walk over a residual. Its equal aggregates, such as the copies of one `WITH`, are one node.

use std::pin::Pin;

use algebra::{Fresh, Plan, Source};
use exact::{Column, Expr, Result};
use itertools::Itertools;
use language::Edit;

use super::change::{Change, Delta};
use super::{Evaluator, Purpose, partitions};
use crate::build::{is_empty, renamed};
use crate::lift::PRESENT;
use crate::repeatable::is_repeatable;

pub(super) use exact::Columns;

/// An operator's rows. Its plans are alternatives, and use the same numbers for its columns.
#[derive(Clone)]
pub(super) struct Node {
    /// At the baseline. No scenario is in it.
    pub before: Plan,
    pub now: Plan,
    /// The only columns in which a row can differ from what it was. None if rows may also come and go.
    pub altered: Option<Columns>,
    pub change: Change,
}

/// An aggregate or a window that the residual has several times.
pub(super) struct Shared {
    /// With its columns numbered from 0.
    plan: Plan,
    /// Its first copy, and that one's columns.
    evaluated: Option<(Node, Vec<Column>)>,
}

impl Shared {
    pub fn all_in(residual: &Plan) -> Vec<Shared> {
        fn find(plan: &Plan, seen: &mut Vec<Plan>, shared: &mut Vec<Shared>) {
            if let Some(plan) = Shared::form(plan) {
                if seen.contains(&plan) {
                    return shared.push(Shared { plan, evaluated: None });
                }
                seen.push(plan);
            }
            plan.inputs().into_iter().for_each(|input| find(input, seen, shared));
        }
        let (mut scans, mut shared) = (0, vec![]);
        residual.walk(&mut |plan| scans += usize::from(matches!(plan, Plan::Scan { .. })));
        if scans > residual.sources().len() {
            find(residual, &mut vec![], &mut shared);
        }
        shared
    }

    fn form(plan: &Plan) -> Option<Plan> {
        let is_keyed = matches!(plan, Plan::Aggregate { .. } | Plan::Window { .. });
        (is_keyed && plan.columns().iter().all_unique()).then(|| plan.renumbered(&mut Fresh::default()))
    }
}

impl Node {
    pub fn is_unchanged(&self) -> bool {
        matches!(self.change, Change::None)
    }

    pub fn set_unchanged(&mut self) {
        (self.altered, self.change) = (Some(Columns::new()), Change::None);
    }
}

impl Evaluator<'_> {
    /// Evaluates a part of the residual, of which only these columns are `needed`. It `is_last` if no operator above it
    /// leaves fewer rows.
    pub(super) fn node(
        &mut self,
        plan: Plan,
        needed: Columns,
        is_last: bool,
    ) -> Pin<Box<dyn Future<Output = Result<Node>> + Send + '_>> {
        Box::pin(async move {
            let form = if self.shared.is_empty() { None } else { Shared::form(&plan) };
            let mut node = match form.and_then(|form| self.shared.iter().position(|shared| shared.plan == form)) {
                Some(place) => Box::pin(self.shared_node(place, plan)).await?,
                None => Box::pin(self.operate(plan, &needed, is_last)).await?,
            };
            node.altered.iter_mut().for_each(|altered| altered.retain(|column| needed.contains(column)));
            if node.is_unchanged() || node.altered.as_ref().is_some_and(Columns::is_empty) {
                node.set_unchanged();
            }
            Ok(node)
        })
    }

    async fn operate(&mut self, mut operator: Plan, needed: &Columns, is_last: bool) -> Result<Node> {
        let may_swap = is_last && matches!(operator, Plan::Filter { .. } | Plan::Join { .. });
        let kept_columns = (may_swap && is_repeatable(&operator)).then(|| operator.columns());
        let is_keyed = matches!(operator, Plan::Aggregate { .. } | Plan::Window { .. });
        let reads_the_same = is_keyed && is_repeatable(operator.inputs()[0]);
        let gives_the_same = reads_the_same && is_repeatable(&operator);
        if self.is_ranking(&operator) {
            return Box::pin(self.ranking(operator, needed)).await;
        }

        let read = needed | &operator.reads();
        let keeps_rows = matches!(operator, Plan::Keep { .. } | Plan::Extend { .. } | Plan::Sort { .. });
        let (mut inputs, mut input_columns) = (vec![], vec![]);
        let has_several = operator.inputs().len() > 1 || matches!(operator, Plan::Union { .. });
        for input in operator.inputs_mut() {
            input_columns.extend(has_several.then(|| input.columns()));
            inputs.push(self.node(input.take(), read.clone(), is_last && keeps_rows).await?);
        }

        let node = match &operator {
            Plan::Scan { .. } | Plan::Values { .. } => self.leaf(&operator)?,
            Plan::Union { .. } => self.union(&operator, inputs, input_columns)?,
            Plan::Join { .. } => Box::pin(self.join(&operator, inputs, input_columns, &read)).await?,
            _ if reads_the_same => Box::pin(self.keyed(&operator, inputs.remove(0), gives_the_same)).await?,
            Plan::Aggregate { .. }
            | Plan::Window { .. }
            | Plan::Sort { .. }
            | Plan::Limit { .. }
            | Plan::Recursion { .. } => self.recomputed(&operator, inputs)?,
            _ => self.row_by_row(&operator, inputs.remove(0))?,
        };
        match kept_columns {
            Some(columns) => Box::pin(self.swapped(node, columns, needed)).await,
            None => Ok(node),
        }
    }

    /// An aggregate or a window. Rows above it can be patched only if it `gives_the_same` rows each time.
    pub(super) async fn keyed(&mut self, operator: &Plan, mut input: Node, gives_the_same: bool) -> Result<Node> {
        let change = std::mem::replace(&mut input.change, Change::All);
        let mut node = self.recomputed(operator, vec![input.clone()])?;
        let work = self.meter.size(&node.now).work;
        input.change = change;
        self.add_picked(operator, &mut input)?;
        if self.meter.is_light(work) {
            if let (Change::Some(delta), true) = (&input.change, gives_the_same) {
                node.change = node.changed_within(delta.bounds.on(partitions::keys(operator)));
            }
            return Ok(node);
        }
        if !self.patch(operator, &input, &mut node, work).await? && gives_the_same {
            if matches!(input.change, Change::Some(_))
                && let Some(node) = self.in_two(operator, &input).await?
            {
                return Ok(node);
            }
            node.change = self.changed_partitions(operator, &input, &node, work).await?;
        }
        if !gives_the_same && !node.is_unchanged() {
            node.change = Change::All;
        }
        Ok(node)
    }

    /// The operator over all of its inputs' rows.
    pub(super) fn recomputed(&mut self, operator: &Plan, inputs: Vec<Node>) -> Result<Node> {
        let altered = self.altered(operator, &inputs);
        let (before, now) = inputs.into_iter().map(|input| (input.before, input.now)).unzip();
        Ok(Node {
            before: self.as_before(operator, before)?,
            now: self.as_now(operator, now)?,
            altered,
            change: Change::All,
        })
    }

    /// The operator at the baseline, over these inputs. Its groups are whole, so that their count is always the same.
    pub(super) fn as_before(&mut self, operator: &Plan, inputs: Vec<Plan>) -> Result<Plan> {
        let mut plan = over(operator, inputs);
        if let Plan::Aggregate { additive, .. } = &mut plan {
            *additive = false;
        }
        self.before.fill(plan, &mut self.fresh)
    }

    pub(super) fn as_now(&mut self, operator: &Plan, inputs: Vec<Plan>) -> Result<Plan> {
        self.now.fill(over(operator, inputs), &mut self.fresh)
    }

    /// Whether the scenario sets one of its parameters.
    pub(super) fn sets_parameter_of(&self, expr: &Expr) -> bool {
        expr.contains(
            &|part| matches!(part, Expr::Parameter(at, _) if self.now.parameters[*at] != self.before.parameters[*at]),
        )
    }

    /// Whether its value can differ in a row of which only these columns do.
    pub(super) fn alters(&self, expr: &Expr, altered: &Columns) -> bool {
        self.sets_parameter_of(expr)
            || expr.contains(&|part| matches!(part, Expr::Column(own) if altered.contains(own)))
    }

    /// See [`Node::altered`].
    fn altered(&self, operator: &Plan, inputs: &[Node]) -> Option<Columns> {
        let mut altered = Columns::new();
        for input in inputs {
            altered.extend(input.altered.as_ref()?);
        }
        let computes_otherwise = operator.exprs().into_iter().any(|expr| self.alters(expr, &altered));
        match operator {
            Plan::Scan { source: Source::Inserted(_), .. } | Plan::Keep { .. } | Plan::Sort { .. } => {}
            Plan::Values { .. } | Plan::Extend { .. } if computes_otherwise => altered.extend(operator.defines()),
            Plan::Window { .. } if computes_otherwise || !operator.reads().is_disjoint(&altered) => {
                altered.extend(operator.defines());
            }
            Plan::Union { columns, .. } => {
                let pairs = inputs.iter().flat_map(|input| input.now.columns().into_iter().zip(columns));
                altered = pairs.filter(|(own, _)| altered.contains(own)).map(|(_, column)| *column).collect();
            }
            Plan::Aggregate { keys, aggregates, .. } => {
                keys.iter().all(|key| !altered.contains(key)).then_some(())?;
                let results = aggregates.iter().filter(|(_, aggregate)| self.alters(&aggregate.argument, &altered));
                altered = results.map(|(column, _)| *column).collect();
            }
            Plan::Vary { vary, .. } => {
                operator.reads().is_disjoint(&altered).then_some(())?;
                let after = |position: usize| vary.after.iter().find(|(at, _)| *at == position).map(|(_, own)| *own);
                for (_, edit) in self.now.edits_at(vary) {
                    match edit {
                        Edit::Update { set, .. } => altered.extend(set.iter().filter_map(|(at, _)| after(*at))),
                        Edit::Delete { .. } if vary.before.iter().all(|(at, _)| *at != PRESENT) => return None,
                        // Later statements pass over a partner that is gone.
                        Edit::Delete { .. } => altered.extend(after(PRESENT)),
                        Edit::Insert { .. } => {}
                    }
                }
            }
            Plan::Limit { .. } | Plan::Recursion { .. } if !altered.is_empty() => return None,
            _ if computes_otherwise => return None,
            _ => {}
        }
        // Which rows a limit above leaves depends on the order, even if nothing else reads its keys.
        let is_reordered = matches!(operator, Plan::Sort { .. }) && !operator.reads().is_disjoint(&altered);
        (!is_reordered).then_some(altered)
    }

    fn leaf(&mut self, operator: &Plan) -> Result<Node> {
        let mut node = self.recomputed(operator, vec![])?;
        if matches!(operator, Plan::Scan { source: Source::Inserted(_), .. }) && !is_empty(&node.now) {
            node.altered = None;
            node.change = Change::Some(node.delta());
        }
        Ok(node)
    }

    async fn shared_node(&mut self, place: usize, plan: Plan) -> Result<Node> {
        let columns = plan.columns();
        if let Some((first, own)) = self.shared[place].evaluated.clone() {
            let names: Vec<_> = own.iter().copied().zip(columns.iter().copied()).collect();
            let mut copy = |plan: Plan| renamed(plan.keep(own.clone()).renumbered(&mut self.fresh), &columns);
            let altered = |altered: Columns| {
                names.iter().filter(|(own, _)| altered.contains(own)).map(|(_, column)| *column).collect()
            };
            let change = match first.change {
                Change::Some(delta) => {
                    let bounds = delta.bounds.renamed(names.iter().copied());
                    Change::Some(Delta { bounds, ..delta }.map(|plan, _| Ok(copy(plan)))?)
                }
                change => change,
            };
            let altered = first.altered.map(altered);
            return Ok(Node { before: copy(first.before), now: copy(first.now), altered, change });
        }
        let mut node = self.operate(plan, &columns.iter().copied().collect(), false).await?;
        let (size, rows_max) = (self.meter.size(&node.now), self.context.merge_limit_terms);
        if self.meter.is_worth_holding(size)
            && let Some(rows) = self.run(node.now.clone().keep(columns.clone()), rows_max, Purpose::Share).await?
        {
            node.now = self.hold(rows)?.scan(&columns);
            self.has_spared = true;
        }
        self.shared[place].evaluated = Some((node.clone(), columns));
        Ok(node)
    }
}

/// A copy of an operator whose own inputs have been taken out.
fn over(operator: &Plan, inputs: Vec<Plan>) -> Plan {
    let mut plan = operator.clone();
    plan.inputs_mut().into_iter().zip_eq(inputs).for_each(|(place, input)| *place = input);
    plan
}
