//! Taking a condition down to the scans, where the executor finds its terms without reading the others.

use algebra::{JoinKind, Plan};
use exact::{Column, Expr, Function, Type, Value, Vector};
use itertools::Itertools;
use keys::numbering::Keys;

use crate::build::{is_null, is_true, not, substituted};
use crate::passing::across;

/// A column's definition is written into a condition only while that has no more nodes than this.
const CONDITION_NODES_MAX: usize = 60;

/// The plan's rows that meet all conditions. It may fail on rows that the plan would have dropped.
pub(crate) fn restricted(mut plan: Plan, mut conditions: Vec<Expr>) -> Plan {
    if conditions.is_empty() {
        return plan;
    }
    let mut taking = |columns: &[Column]| {
        Vec::from_iter(conditions.extract_if(.., |own| own.columns().iter().all(|column| columns.contains(column))))
    };
    let below = match &mut plan {
        Plan::Filter { input, conditions: own } => {
            return match restricted(input.take(), conditions) {
                Plan::Filter { input, conditions } => {
                    input.filter(conditions.into_iter().chain(own.drain(..)).unique().collect())
                }
                input => input.filter(std::mem::take(own)),
            };
        }
        Plan::Extend { column, value, .. } => {
            let mut below = vec![];
            conditions.retain(|condition| {
                let written_out = written_out(condition, *column, value);
                written_out.map(|condition| below.push(condition)).is_none()
            });
            vec![below]
        }
        Plan::Union { inputs, columns } => {
            let conditions = std::mem::take(&mut conditions);
            let of_input = |input: &Plan| {
                let own = input.columns();
                let name = |part: &Expr| Some(own[columns.iter().position(|column| *part == (*column).into())?].into());
                conditions.iter().cloned().update(|condition| condition.replace(&mut |part| name(part))).collect()
            };
            inputs.iter().map(of_input).collect()
        }
        Plan::Keep { .. } | Plan::Sort { .. } => vec![std::mem::take(&mut conditions)],
        Plan::Recursion { recursion, .. } => vec![recursion.on_seed(&mut conditions)],
        Plan::Series { input, .. } => vec![taking(&input.columns())],
        Plan::Aggregate { keys, .. } if !keys.is_empty() => vec![taking(keys)],
        Plan::Window { window, .. } => vec![taking(&window.partition)],
        Plan::Join { kind, left, right, on } if *kind != JoinKind::Full => {
            let ours = taking(&left.columns());
            let theirs = if *kind == JoinKind::Inner { taking(&right.columns()) } else { vec![] };
            let [to_right, to_left] = [(&ours, &**left), (&theirs, &**right)].map(|(own, side)| across(own, side, on));
            vec![[ours, to_left].concat(), [theirs, to_right].concat()]
        }
        _ => vec![],
    };
    for (input, conditions) in plan.inputs_mut().into_iter().zip(below) {
        *input = restricted(input.take(), conditions);
    }
    plan.filter(conditions.into_iter().unique().collect())
}

/// The plan's other rows.
pub(crate) fn outside(plan: Plan, conditions: &[Expr]) -> Plan {
    restricted(plan, vec![not(is_true(Expr::all(conditions.to_vec())))])
}

/// The condition as one on the rows below the column's definition.
fn written_out(condition: &Expr, column: Column, value: &Expr) -> Option<Expr> {
    let written = substituted(condition, &column.into(), value);
    if matches!(value, Expr::Column(_)) || written == *condition {
        return Some(written);
    }
    let mut nodes = 0;
    written.walk(&mut |_| nodes += 1);
    (nodes <= CONDITION_NODES_MAX && !value.can_fail()).then_some(written)
}

/// Each different value once.
fn distinct(values: &Vector) -> Vector {
    let mut keys = Keys::new(values.len);
    keys.push_vector(values);
    values.take(&keys.number().firsts)
}

/// The values that some rows have for a key.
pub(crate) struct Listed {
    members: exact::Members,
    has_null: bool,
}

impl Listed {
    /// NULL is listed only if it `matches_null`.
    pub fn of(values: &Vector, matches_null: bool) -> Listed {
        let (nulls, members): (Vec<_>, Vec<_>) = distinct(values).values().partition(Value::is_null);
        Listed { members: members.into(), has_null: matches_null && !nulls.is_empty() }
    }

    pub fn count(&self) -> usize {
        self.members.len() + usize::from(self.has_null)
    }

    /// True where the key has one of them.
    pub fn has(&self, key: &Expr) -> Expr {
        let key = match key {
            Expr::Call { function: Function::Cast, args, ty } if ty.is_integer() && args[0].ty().is_integer() => {
                &args[0]
            }
            _ => key,
        };
        let list = Expr::Call { function: Function::In(self.members.clone()), args: vec![key.clone()], ty: Type::Bool };
        let list = (!self.members.is_empty()).then_some(list);
        Expr::any(list.into_iter().chain(self.has_null.then(|| is_null(key.clone()))))
    }
}
