//! What is certain of a plan's rows before it has run, and how that spares a refresh from reading most of its sources.
//!
//! Changes are mostly narrow in some column: a day's calls have one month, and new customers have new numbers. Where
//! such rows are joined, their range also holds for the other side. As a filter on its scans, it skips whole files.
//! If they are so few that their keys can be listed, it also skips shards.

use std::collections::{BTreeMap, HashMap};

use algebra::{Estimate, JoinKind, Plan, Source, Sources};
use exact::{Bounds, Column, Expr, Function, Result, Type, Value};

use super::runs::{equal_columns, sources_of};
use crate::build::is_null;

/// A range is worth testing if it should let no more than this share of the rows pass.
const PASSING_SHARE_MAX: f64 = 0.5;

/// Bounds on the columns of a plan that may have rows.
#[derive(Default)]
pub(super) struct RowBounds(HashMap<Column, Bounds>);

impl RowBounds {
    /// None if the plan surely has no rows. The statistics must be true of what it will read.
    pub fn of(plan: &Plan, sources: &Sources) -> Option<RowBounds> {
        let of = |plan| RowBounds::of(plan, sources);
        let mut known = RowBounds::default();
        match plan {
            Plan::Scan { source, columns } => {
                let Some(statistics) = sources.get(source) else { return Some(known) };
                (statistics.rows > 0).then_some(())?;
                for (position, column) in columns {
                    let own = &statistics.columns[*position];
                    known.0.insert(*column, Bounds { range: own.range.clone(), nullable: own.nullable, ..Bounds::ANY });
                }
            }
            Plan::Values { rows, .. } => (!rows.is_empty()).then_some(())?,
            Plan::Filter { input, conditions } => {
                known = of(input)?;
                conditions.iter().all(|condition| known.expr(condition).decided() != Some(false)).then_some(())?;
            }
            Plan::Extend { input, column, value } => {
                known = of(input)?;
                known.0.insert(*column, Bounds { can_fail: false, ..known.expr(value) });
            }
            Plan::Join { kind: JoinKind::Full, .. } => {}
            Plan::Join { kind: JoinKind::Inner | JoinKind::Semi, left, right, .. } => {
                known = of(left)?;
                known.0.extend(of(right)?.0);
            }
            Plan::Union { inputs, columns } => {
                let branches = Vec::from_iter(inputs.iter().filter_map(|input| Some((of(input)?, input.columns()))));
                for (position, column) in columns.iter().enumerate() {
                    let each = branches.iter().map(|(branch, own)| branch.expr(&own[position].into()));
                    known.0.insert(*column, each.reduce(either)?);
                }
                (!branches.is_empty()).then_some(())?;
            }
            Plan::Aggregate { keys, .. } if keys.is_empty() => {}
            _ => known = of(plan.inputs()[0])?,
        }
        Some(known)
    }

    pub fn expr(&self, expr: &Expr) -> Bounds {
        expr.bounds(&|column| self.0.get(&column).cloned().unwrap_or(Bounds::ANY))
    }
}

fn either(a: Bounds, b: Bounds) -> Bounds {
    let hull = |(a, b): ((Value, Value), (Value, Value))| {
        (std::cmp::min_by(a.0, b.0, Value::compare), std::cmp::max_by(a.1, b.1, Value::compare))
    };
    Bounds { range: a.range.zip(b.range).map(hull), nullable: a.nullable || b.nullable, can_fail: false }
}

/// All the values that some sources have at some position.
pub(super) type Listed = BTreeMap<(Source, usize), Vec<Value>>;

/// Filters each side of a join by what is known of its keys on the other side.
pub(super) struct RangePassing<'a> {
    pub sources: &'a Sources,
    pub listed: &'a Listed,
    /// Whether a side is likely to have few of the keys.
    pub is_narrow: &'a dyn Fn(&Plan) -> bool,
}

impl RangePassing<'_> {
    pub fn apply(&self, plan: &mut Plan) -> Result<()> {
        plan.inputs_mut().into_iter().try_for_each(|input| self.apply(input))?;
        let Plan::Join { kind, left, right, on } = plan else { return Ok(()) };
        if *kind != JoinKind::Full && (self.is_narrow)(left) {
            self.pass(left, right, on)?;
        }
        if matches!(kind, JoinKind::Inner | JoinKind::Semi) && (self.is_narrow)(right) {
            self.pass(right, left, on)?;
        }
        Ok(())
    }

    fn pass(&self, from: &Plan, to: &mut Plan, on: &[Expr]) -> Result<()> {
        let Some(known) = RowBounds::of(from, self.sources) else { return Ok(()) };
        for (ours, theirs) in equal_columns(from, on) {
            if let Some(keys) = self.values(from, ours).filter(|_| ours.ty == theirs.ty) {
                push_down(to, theirs, &|value| Ok(vec![is_among(value, &keys)]))?;
                continue;
            }
            let Bounds { range: Some((least, greatest)), nullable, .. } = known.expr(&ours.into()) else { continue };
            let test = |value: Expr| {
                let compare = |function, end: &Value| {
                    Expr::call(function, vec![value.clone(), Expr::Literal(end.clone(), ours.ty)])
                };
                let ends = vec![compare(Function::GreaterOrEqual, &least)?, compare(Function::LessOrEqual, &greatest)?];
                Ok(if nullable { vec![Expr::any([Expr::all(ends), is_null(value)])] } else { ends })
            };
            if Estimate::of(to, self.sources).share(&Expr::all(test(theirs.into())?)) <= PASSING_SHARE_MAX {
                push_down(to, theirs, &test)?;
            }
        }
        Ok(())
    }

    /// Values among which are all of a column's, if it comes unchanged from sources that have theirs listed.
    fn values(&self, plan: &Plan, column: Column) -> Option<Vec<Value>> {
        if let Plan::Scan { source, columns } = plan {
            let (position, _) = columns.iter().find(|(_, own)| *own == column)?;
            return self.listed.get(&(source.clone(), *position)).cloned();
        }
        let inputs = sources_of(plan, column)?.into_iter();
        Some(inputs.map(|(index, own)| self.values(plan.inputs()[index], own)).collect::<Option<Vec<_>>>()?.concat())
    }
}

/// True where the key is one of these values, which may include NULL.
pub(super) fn is_among(key: Expr, values: &[Value]) -> Expr {
    let members = Vec::from_iter(values.iter().filter(|value| !value.is_null()).cloned());
    let has_null = members.len() < values.len();
    let is_listed = (!members.is_empty()).then(|| Expr::Call {
        function: Function::In(members.into()),
        args: vec![key.clone()],
        ty: Type::Bool,
    });
    Expr::any(is_listed.into_iter().chain(has_null.then(|| is_null(key))))
}

/// Leaves of the plan the rows whose value in a column passes a test, which is made as near to the scans as it can be.
pub(super) fn push_down(plan: &mut Plan, column: Column, test: &dyn Fn(Expr) -> Result<Vec<Expr>>) -> Result<()> {
    let Some(mut inputs) = sources_of(plan, column) else {
        match plan {
            Plan::Extend { input, column: own, value } if *own == column => {
                **input = input.take().filter(test(value.clone())?);
            }
            _ => *plan = plan.take().filter(test(column.into())?),
        }
        return Ok(());
    };
    if let (Plan::Join { on, .. }, &[(own, _)]) = (&*plan, &inputs[..]) {
        let twins = equal_columns(plan.inputs()[own], on).into_iter().filter(|(ours, _)| *ours == column);
        inputs.extend(twins.filter(|(_, twin)| twin.ty == column.ty).map(|(_, twin)| (1 - own, twin)));
    }
    inputs.into_iter().try_for_each(|(index, column)| push_down(plan.inputs_mut().remove(index), column, test))
}
