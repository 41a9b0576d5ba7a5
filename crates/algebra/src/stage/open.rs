//! Staging a plan that is still [open](crate::Edits), once for all scenarios.
//!
//! A `Vary` moves no row, and inserted rows are a replicated source, so the planner needs no rule for them. But a column that statements
//! *may* set is no key of the shards, and nearly no scenario sets a distribution key. So such a column can be presumed to stay as it is.

use std::collections::{BTreeSet, HashMap};

use exact::{Columns, Result};

use super::part::{Key, Part};
use super::{Goal, Planner, Staged, home};
use crate::{Edit, Edits, Fresh, Plan, Source, Sources, Thresholds, Vary};

/// Classes, each with a position in its table.
pub(super) type Settable = BTreeSet<(usize, usize)>;

/// An open plan as stages, and what is left above the last.
#[derive(Clone, Debug)]
pub struct OpenStages {
    /// The last one's rows may stay in their shards, and are in no order.
    pub staged: Staged,
    /// Picks, computes and sorts the plan's columns, from a scan of the last stage.
    pub head: Plan,
    presumed_fixed: Settable,
}

/// With `fixes_keys`, the stages [serve](OpenStages::serve) only scenarios that set no key of the shards.
pub fn stage_open(
    mut head: Plan,
    sources: &Sources,
    fixes_keys: bool,
    gather_rows_max: u64,
    nodes: usize,
    thresholds: Thresholds,
) -> Result<OpenStages> {
    let result = head.columns();
    let mut wanted = Columns::from_iter(result.iter().copied());
    let place = under_head(&mut head, &mut wanted);
    let mut body = place.take();
    let keys = body.order().to_vec();
    if !keys.is_empty() {
        wanted.extend(keys.iter().map(|key| key.column));
        hand_on_sort_keys(&mut body);
    }
    let columns = Vec::from_iter(Columns::from_iter(body.columns()).into_iter().filter(|own| wanted.contains(own)));
    let mut planner = Planner::new(sources, gather_rows_max, nodes, thresholds);
    planner.is_open = true;
    planner.presumed_fixed = fixes_keys.then(Settable::new);
    let staged = planner.stage(&home::Homes::new(), body.keep(columns.clone()), Goal::Table)?;
    let source = Source::Stage(staged.stages.len() as u32 - 1);
    let rows = Plan::Scan { source, columns: columns.into_iter().enumerate().collect() };
    *place = if keys.is_empty() { rows } else { Plan::Sort { input: Box::new(rows), keys } };
    Ok(OpenStages { staged, head: head.keep(result), presumed_fixed: planner.presumed_fixed.unwrap_or_default() })
}

/// Adds what the head reads to the `wanted`.
fn under_head<'a>(plan: &'a mut Plan, wanted: &mut Columns) -> &'a mut Plan {
    if !matches!(plan, Plan::Keep { .. } | Plan::Extend { .. } | Plan::Sort { .. }) {
        return plan;
    }
    plan.add_reads(wanted);
    under_head(plan.inputs_mut().remove(0), wanted)
}

fn hand_on_sort_keys(plan: &mut Plan) {
    match plan {
        Plan::Keep { input, .. } => {
            *plan = input.take();
            hand_on_sort_keys(plan)
        }
        Plan::Extend { input, .. } | Plan::Limit { input, .. } => hand_on_sort_keys(input),
        _ => {}
    }
}

impl OpenStages {
    /// Whether every row is then where the stages expect it.
    pub fn serve(&self, edits: &Edits) -> bool {
        edits.statements.iter().all(|(class, edit)| match edit {
            Edit::Update { set, .. } => set.iter().all(|(at, _)| !self.presumed_fixed.contains(&(*class, *at))),
            _ => true,
        })
    }

    /// The head with the last stage's plan in the place of its rows.
    pub fn head_with_last_stage(&self) -> Plan {
        let last = &self.staged.stages.last().expect("a plan has a last stage").plan;
        let mut whole = self.head.renumbered(&mut Fresh::after([last]));
        let mut names = HashMap::new();
        whole.walk_mut(&mut |operator| {
            if let Plan::Scan { .. } = operator {
                names.extend(operator.columns().into_iter().zip(last.columns()));
                *operator = last.clone();
            }
        });
        whole.rename(&names);
        whole
    }
}

impl Planner<'_> {
    pub(super) fn vary(&mut self, mut part: Part, vary: &Vary) -> Part {
        for (position, after) in &vary.after {
            if let Some(presumed_fixed) = &mut self.presumed_fixed
                && let Some((_, before)) = vary.before.iter().find(|(own, _)| own == position)
                && let Some(split) = part.key(&(*before).into()).map(|key| key.split.clone())
            {
                presumed_fixed.extend(vary.classes.iter().map(|(class, _)| (*class, *position)));
                part.keys.get_or_insert_default().push(Key { column: *after, split });
            }
        }
        part.map(|input| Plan::Vary { input: Box::new(input), vary: vary.clone() })
    }
}
