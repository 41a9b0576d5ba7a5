//! Taking a *block* out of a plan: the joins, filters and values that PostgreSQL plans together.

use std::collections::HashMap;
use std::ops::Range;

use exact::{Columns, Expr};

use super::WholeParts;
use super::demand::Demand;
use super::needs::conjuncts;
use super::tests_and_limits::{Test, is_total};
use crate::gate::is_subquery;
use crate::optimize::rejects_nulls;
use crate::{JoinKind, Plan};

/// One of the inputs of a block's joins.
pub(super) struct Input<'p> {
    pub rows: &'p Plan,
    /// Unless it is joined as an equal of the others.
    pub attached_by: Option<&'p Plan>,
    /// Whether the block has no row unless it has.
    pub is_required: bool,
}

#[derive(Default)]
pub(super) struct Block<'p> {
    pub inputs: Vec<Input<'p>>,
    /// In the order in which they are made.
    pub tests: Vec<Test<'p>>,
    pub holders: Vec<Holder<'p>>,
}

/// A join that holds the checks of a correlated subquery.
pub(super) struct Holder<'p> {
    pub join: &'p Plan,
    /// The conditions above it.
    pub conditions: Vec<Expr>,
    /// The places of the block's inputs that lie below it, or belong to its subquery.
    pub inputs: Range<usize>,
}

pub(super) struct Gatherer<'g> {
    pub whole: &'g WholeParts,
    /// The columns that the operators so far need.
    pub read: &'g mut Columns,
}

impl Gatherer<'_> {
    /// Takes a block apart, and adds its conditions to the demand.
    pub fn gather<'p>(&mut self, plan: &'p Plan, demand: &mut Demand<'p>, block: &mut Block<'p>) {
        if let Some(test) = Test::at(plan) {
            test.0.iter().for_each(|node| node.add_reads(self.read));
            self.gather(test.input(), demand, block);
            return block.tests.push(test);
        }
        match plan {
            Plan::Keep { input, .. } => self.gather(input, demand, block),
            Plan::Extend { input, column, value } if !self.whole.outputs.contains_key(column) => {
                if self.read.contains(column) {
                    self.read.extend(value.columns());
                    demand.replace(&HashMap::from([(*column, value.clone())]));
                }
                self.gather(input, demand, block);
            }
            Plan::Filter { input, conditions } => {
                plan.add_reads(self.read);
                demand.conditions.extend(conditions.iter().cloned().flat_map(conjuncts));
                self.gather(input, demand, block);
            }
            Plan::Join { kind: JoinKind::Mark(mark), left, .. } if let Some(answer) = self.whole.per_row.get(mark) => {
                let is_asked = answer.is_empty() || answer.iter().any(|column| self.read.contains(column));
                let (conditions, first) = (demand.conditions.clone(), block.inputs.len());
                self.gather(left, demand, block);
                block.holders.extend(is_asked.then_some(Holder {
                    join: plan,
                    conditions,
                    inputs: first..block.inputs.len(),
                }));
            }
            Plan::Join { kind, left, right, on } => {
                let is_never_padded =
                    |side: &Plan| demand.conditions.iter().any(|it| rejects_nulls(it, &side.columns()));
                let is_inner = match kind {
                    JoinKind::Inner => !is_total(right),
                    JoinKind::Left => !is_subquery(*kind, right) && is_never_padded(right),
                    JoinKind::Full => is_never_padded(left) || is_never_padded(right),
                    _ => false,
                };
                if *kind == JoinKind::Full && !is_inner {
                    return block.inputs.push(Input { rows: plan, attached_by: None, is_required: true });
                } else if !is_inner && self.may_be_left_out(plan) {
                    return self.gather(left, demand, block);
                }
                plan.add_reads(self.read);
                if is_inner || matches!(kind, JoinKind::Semi | JoinKind::Anti) {
                    demand.conditions.extend(on.iter().cloned().flat_map(conjuncts));
                }
                self.gather(left, demand, block);
                let held = std::iter::successors(Some(&**left), |node| node.each_input().next());
                let held = held.zip(block.holders.iter().rev()).take_while(|(node, it)| std::ptr::eq(*node, it.join));
                let own = block.holders.len() - held.count()..block.holders.len();
                if is_inner {
                    self.gather(right, demand, block);
                }
                // A subquery is no partner of the rows that ask for it.
                let end = block.inputs.len() + usize::from(!is_inner);
                block.holders[own].iter_mut().for_each(|holder| holder.inputs.end = end);
                if is_inner {
                    return;
                }
                if *kind == JoinKind::Semi {
                    // PostgreSQL pulls such a subquery up, with its one-time tests.
                    let mut own = Block::default();
                    let read = &mut right.columns().into_iter().collect();
                    Gatherer { whole: self.whole, read }.gather(right, &mut Demand::default(), &mut own);
                    block.tests.extend(own.tests);
                }
                // To ask whether it has a row must not raise an error that no row asks for.
                let is_required = *kind == JoinKind::Semi && !right.can_fail();
                block.inputs.push(Input { rows: right, attached_by: Some(plan), is_required });
            }
            _ => block.inputs.push(Input { rows: plan, attached_by: None, is_required: true }),
        }
    }

    /// Whether nothing reads what the join adds, and PostgreSQL may know that it repeats no row.
    fn may_be_left_out(&self, join: &Plan) -> bool {
        let Plan::Join { kind, right, .. } = join else { return false };
        match kind {
            JoinKind::Semi | JoinKind::Anti => false,
            JoinKind::Mark(mark) => !self.read.contains(mark) && !holds_a_whole_part(join, self.whole),
            _ => right.may_be_known_distinct() && right.columns().iter().all(|column| !self.read.contains(column)),
        }
    }
}

impl Plan {
    /// Whether PostgreSQL may know that a join to these rows repeats no row of its other side.
    pub fn may_be_known_distinct(&self) -> bool {
        match self {
            Plan::Keep { input, .. }
            | Plan::Extend { input, .. }
            | Plan::Filter { input, .. }
            | Plan::Sort { input, .. }
            | Plan::Limit { input, .. } => input.may_be_known_distinct(),
            _ => matches!(self, Plan::Aggregate { .. } | Plan::Window { .. }),
        }
    }
}

/// Whether the join is only there to hold such a part, which the answer has in another form.
pub(super) fn holds_a_whole_part(join: &Plan, whole: &WholeParts) -> bool {
    matches!(join, Plan::Join { kind: JoinKind::Mark(mark), .. } if whole.holders.contains(mark))
}
