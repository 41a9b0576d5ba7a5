//! `WITH RECURSIVE`: a seed, and a step that makes each round's rows from those of the round before.
//!
//! ```sql
//! WITH RECURSIVE ledger (tenant, month, banked) AS (
//!   SELECT tenant, 0, 0 FROM tenants
//!   UNION ALL SELECT l.tenant, l.month + 1, least(l.banked + 100 - s.used, 120) FROM ledger l JOIN spent s ON … )
//! ```
//!
//! The operator's inputs are the seed and all else that the step reads, here `spent`. They are ordinary plans, which are varied, cut and
//! stored like any other. The step is a *closed* plan over [`Source::Round`]s: it has its own numbers, and no table, parameter or outer
//! column. So no rewrite of the whole plan looks into it, and none has to know that its rows are made many times.
//!
//! A balance that is carried along months is no fixpoint over all rows. Each tenant is a [partition](Recursion::partition) that goes on by
//! itself, in the [order](Recursion::order) of its months, and a round is all tenants' next month.

mod bounds;
mod order;
mod partition;

use std::collections::BTreeMap;

use exact::{Column, Columns, Expr, Function, Result};
use serde::{Deserialize, Serialize};

pub use self::bounds::Rounds;
use crate::{Fresh, JoinKind, Plan, SortKey, Source, prune};

/// What the step reads of the round before.
pub const LAST_ROUND: Source = Source::Round(0);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recursion {
    pub columns: Vec<Column>,
    /// For each input, the columns that make up its rows. The first input is the seed, and the step reads the `n`th other as `Round(n)`.
    pub rows: Vec<Vec<Column>>,
    /// Its columns match the operator's [stepped](Recursion::stepped) ones by position.
    pub step: Plan,
    /// Whether a row that has come before is left out, as by `UNION`.
    pub is_distinct: bool,
    /// The places of the columns in which each row has the value of the one row that it was made from.
    pub partition: Vec<usize>,
    /// The place of one in which it has that value and a constant more.
    pub order: Option<usize>,
    /// The order in which PostgreSQL gives the rows, [if that shows](Recursion::give_order). The first key is the number of the round, which is
    /// the last column. The others are the seed's, or a row's number in its round.
    pub keys: Vec<SortKey>,
}

fn reads(plan: &Plan, wanted: &Source) -> bool {
    plan.contains(&|node| matches!(node, Plan::Scan { source, .. } if source == wanted))
}

/// Whether a part of a step has no row unless the last round has.
fn needs_last_round(part: &Plan) -> bool {
    match part {
        Plan::Scan { source, .. } => *source == LAST_ROUND,
        Plan::Values { rows, .. } => rows.is_empty(),
        Plan::Aggregate { input, keys, .. } => !keys.is_empty() && needs_last_round(input),
        Plan::Filter { input, .. }
        | Plan::Extend { input, .. }
        | Plan::Keep { input, .. }
        | Plan::Window { input, .. }
        | Plan::Series { input, .. }
        | Plan::Sort { input, .. }
        | Plan::Limit { input, .. }
        | Plan::Vary { input, .. } => needs_last_round(input),
        Plan::Join { kind, left, right, .. } => match kind {
            JoinKind::Inner | JoinKind::Semi => needs_last_round(left) || needs_last_round(right),
            JoinKind::Left | JoinKind::Anti | JoinKind::Mark(_) => needs_last_round(left),
            JoinKind::Full => needs_last_round(left) && needs_last_round(right),
        },
        Plan::Union { inputs, .. } => inputs.iter().all(needs_last_round),
        Plan::Recursion { inputs, recursion } => recursion.needs_a_seed() && needs_last_round(&inputs[0]),
    }
}

impl Plan {
    /// The seed's rows and all that the step makes of them. It finds the last round's as `previous`, and may read any other source, parameter
    /// or outer column.
    pub fn recursion(seed: Plan, step: Plan, previous: &Source, is_distinct: bool, fresh: &mut Fresh) -> Result<Plan> {
        let mut step = prune(step);
        let (mut own, mut inputs) = (Columns::new(), vec![seed]);
        step.walk(&mut |node| own.extend(node.defines()));
        take_inputs(&mut step, &mut inputs, &|part| !reads(part, previous) && !is_left_to_the_optimiser(part));
        step = step.rewrite(&mut |mut node| {
            if let Plan::Scan { source, .. } = &mut node
                && source == previous
            {
                *source = LAST_ROUND;
            }
            without_open_values(node, &own, &mut inputs, fresh)
        })?;
        let columns = inputs[0].columns().iter().map(|column| fresh.column(column.ty)).collect();
        let step = step.renumbered(&mut Fresh::default());
        let (partition, order) = partition::carried(&step);
        let rows = inputs.iter().map(Plan::columns).collect();
        Ok(Plan::Recursion {
            inputs,
            recursion: Box::new(Recursion { columns, rows, step, is_distinct, partition, order, keys: vec![] }),
        })
    }

    /// Calls `visit` on the step of each recursion, at any depth.
    pub fn each_step_mut(&mut self, visit: &mut impl FnMut(&mut Plan)) {
        self.walk_mut(&mut |node| {
            if let Plan::Recursion { recursion, .. } = node {
                visit(&mut recursion.step);
            }
        });
    }

    /// The step, if the operator is a recursion.
    pub fn step(&self) -> Option<&Plan> {
        if let Plan::Recursion { recursion, .. } = self { Some(&recursion.step) } else { None }
    }
}

/// Whether a part that is the same in each round had still better stay in the step. A join may be a product whose conditions are further up,
/// and what can fail may be meant only for the rows that find a partner.
fn is_left_to_the_optimiser(part: &Plan) -> bool {
    match part {
        Plan::Filter { input, .. } | Plan::Extend { input, .. } | Plan::Keep { input, .. } => {
            part.operator_can_fail(&Expr::can_fail) || is_left_to_the_optimiser(input)
        }
        _ => matches!(part, Plan::Join { kind: JoinKind::Inner, .. }) || *part == Plan::unit(),
    }
}

/// Moves the largest parts that `go` from a step to the inputs, and has it scan them instead.
pub(crate) fn take_inputs(step: &mut Plan, inputs: &mut Vec<Plan>, go: &dyn Fn(&Plan) -> bool) {
    if !go(step) {
        return step.each_input_mut().for_each(|part| take_inputs(part, inputs, go));
    }
    let scan = Plan::Scan {
        source: Source::Round(inputs.len() as u32),
        columns: step.columns().into_iter().enumerate().collect(),
    };
    inputs.push(std::mem::replace(step, scan));
}

/// Has an operator of a step find its parameters and outer columns in a further input of one row.
fn without_open_values(mut node: Plan, own: &Columns, inputs: &mut Vec<Plan>, fresh: &mut Fresh) -> Result<Plan> {
    let (columns, mut open) = (node.columns(), Vec::<(Expr, Column)>::new());
    for expr in node.exprs_mut() {
        expr.replace(&mut |part| {
            (matches!(part, Expr::Parameter(..)) || matches!(part, Expr::Column(it) if !own.contains(it)))
                .then_some(())?;
            if !open.iter().any(|(known, _)| known == part) {
                open.push((part.clone(), fresh.column(part.ty())));
            }
            open.iter().find(|(known, _)| known == part).map(|(_, column)| (*column).into())
        });
    }
    if open.is_empty() {
        return Ok(node);
    } else if matches!(node, Plan::Limit { .. } | Plan::Window { .. } | Plan::Join { kind: JoinKind::Full, .. }) {
        return Err(exact::Error::unsupported("a parameter or an outer column in a recursive term's LIMIT or window"));
    }
    let (values, names): (Vec<_>, Vec<_>) = open.into_iter().unzip();
    let mut row = Plan::Values { columns: names, rows: vec![values] };
    take_inputs(&mut row, inputs, &|_| true);
    let input = node.inputs_mut().remove(0);
    *input = input.take().join(JoinKind::Inner, row, vec![]);
    Ok(node.keep(columns))
}

impl Recursion {
    /// The step as an ordinary plan over these inputs, in which the last round is `previous`.
    pub fn opened(&self, inputs: &[Plan], previous: &Source, fresh: &mut Fresh) -> Plan {
        let mut step = self.with_inputs(self.step.renumbered(fresh), inputs, fresh);
        step.walk_mut(&mut |node| match node {
            Plan::Scan { source, .. } if *source == LAST_ROUND => *source = previous.clone(),
            _ => {}
        });
        step
    }

    /// A part of the step, with a copy of each input that it scans.
    pub(crate) fn with_inputs(&self, mut part: Plan, inputs: &[Plan], fresh: &mut Fresh) -> Plan {
        part.walk_mut(&mut |node| {
            if let Plan::Scan { source: Source::Round(place @ 1..), columns } = node {
                let rows = inputs[*place as usize].clone().keep(self.rows[*place as usize].clone());
                *node = rows.in_place_of(columns, fresh);
            }
        });
        part
    }

    /// The same for the seed.
    pub fn seed(&self, inputs: &[Plan]) -> Plan {
        inputs[0].clone().keep(self.rows[0].clone())
    }

    /// The conditions on the operator's rows as ones on the seed's, where they take whole partitions. The others are left.
    pub fn on_seed(&self, conditions: &mut Vec<Expr>) -> Vec<Expr> {
        let names =
            BTreeMap::from_iter(self.partition.iter().map(|place| (self.columns[*place], self.rows[0][*place])));
        let is_on_keys = |it: &mut Expr| !it.can_fail() && it.columns().iter().all(|column| names.contains_key(column));
        let mut moved = Vec::from_iter(conditions.extract_if(.., is_on_keys));
        let mut name = |part: &Expr| if let Expr::Column(column) = part { Some(names[column].into()) } else { None };
        moved.iter_mut().for_each(|condition| condition.replace(&mut name));
        moved
    }

    /// Whether the step makes no row of an empty round. Otherwise it runs once even after an empty seed, as in PostgreSQL.
    pub fn needs_a_seed(&self) -> bool {
        needs_last_round(&self.step)
    }

    /// The values by which rows are the same to `UNION`.
    pub fn identity(&self) -> Vec<Expr> {
        let canonical = |column: &Column| match column.ty.has_synonyms() {
            true => Expr::Call { function: Function::Canonical, args: vec![(*column).into()], ty: column.ty },
            false => Expr::from(*column),
        };
        self.written().iter().map(canonical).collect()
    }
}

impl Plan {
    /// A copy of the rows that can stand for a scan of these of their columns.
    pub fn in_place_of(&self, scanned: &[(usize, Column)], fresh: &mut Fresh) -> Plan {
        let copy = self.renumbered(fresh);
        let own = copy.columns();
        let named = scanned.iter().fold(copy, |rows, (position, column)| rows.extend(*column, own[*position].into()));
        named.keep(scanned.iter().map(|(_, column)| *column).collect())
    }
}
