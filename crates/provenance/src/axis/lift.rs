//! From a plan with open parameters to one that has its rows at every point.
//!
//! Its fixed parts are paired with the table of points. Above them each row carries its
//! point, parameters become columns, and groups and joins stay within a point:
//!
//! ```text
//! SELECT sum(k * round(rate * $f, 6)) FROM terms
//! SELECT p.number, sum(k * round(rate * p.f, 6)) FROM terms, points p GROUP BY p.number
//! ```

use algebra::{Fresh, JoinKey, JoinKind, Plan, SortKey, Source, join_keys};
use exact::{Column, Columns, Expr, Fold, Function, Type};

use super::outcomes::or_zero;
use super::{Points, is_fixed, is_fixed_part, varies};

pub(super) struct Lifter<'a> {
    points: &'a Points,
    fresh: Fresh,
}

/// A plan, and its columns that tell the point: all of the points' own, or only their number.
type Lifted = (Plan, Vec<Column>);

impl<'a> Lifter<'a> {
    pub fn new(points: &'a Points, plan: &Plan) -> Lifter<'a> {
        Lifter { points, fresh: Fresh::after([plan]) }
    }

    /// The point's number and then the plan's columns, point after point. Nothing if an operator cannot be lifted.
    pub fn by_point(&mut self, plan: Plan) -> Option<Plan> {
        let (columns, is_sorted) = (plan.columns(), !plan.order().is_empty());
        let (mut plan, point) = self.lift(plan)?;
        if !is_sorted {
            plan = Plan::Sort { input: Box::new(plan), keys: vec![SortKey::ascending(point[0])] };
        }
        Some(plan.keep([&point[..1], &columns].concat()))
    }

    /// An aggregate without keys, taken over the rows of all points together.
    pub fn over_all_points(&mut self, mut aggregate: Plan) -> Option<Plan> {
        let Plan::Aggregate { input, .. } = &mut aggregate else { return None };
        let point;
        (**input, point) = self.lift(input.take()).map(|rows| self.with_values(rows))?;
        fill(&mut aggregate, self.points, &point);
        Some(algebra::prune(aggregate))
    }

    fn lift(&mut self, mut plan: Plan) -> Option<Lifted> {
        if is_fixed_part(&plan) {
            let (points, point) = self.scan_points();
            return Some((plan.join(JoinKind::Inner, points, vec![]), point));
        }
        // A join for the values would lose the order.
        let needs_values = varies(&plan) || matches!(plan, Plan::Sort { .. });
        let mut point = match &mut plan {
            Plan::Union { inputs, columns } => return self.union(std::mem::take(inputs), columns),
            Plan::Join { kind: JoinKind::Full, .. }
            | Plan::Limit { .. }
            | Plan::Values { .. }
            | Plan::Recursion { .. } => return None,
            // A frame's offsets are the same for all rows.
            Plan::Window { .. } if needs_values => return None,
            Plan::Join { kind, left, right, on }
                if is_fixed(left)
                    && !is_fixed(right)
                    && let Some(partners) = as_partners(*kind, left, right, on) =>
            {
                let (rows, point) =
                    self.lift(partners).map(|rows| if needs_values { self.with_values(rows) } else { rows })?;
                let mut join = left.take().join(JoinKind::Inner, rows, std::mem::take(on));
                fill(&mut join, self.points, &point);
                return Some((join, point));
            }
            other => {
                let input = other.inputs_mut().remove(0);
                let point;
                (*input, point) =
                    self.lift(input.take()).map(|rows| if needs_values { self.with_values(rows) } else { rows })?;
                point
            }
        };
        fill(&mut plan, self.points, &point);
        match &mut plan {
            Plan::Keep { columns, .. } => columns.extend(&point),
            Plan::Sort { keys, .. } => keys.insert(0, SortKey::ascending(point[0])),
            Plan::Join { right, on, .. } if !is_fixed(right) => {
                let (rows, own) = self.lift(right.take())?;
                **right = rows;
                on.insert(0, same_point(&point, &own));
            }
            Plan::Aggregate { keys, .. } if keys.is_empty() => return Some(self.ungrouped(plan, point[0])),
            Plan::Aggregate { keys, .. } => {
                point.truncate(1);
                keys.push(point[0]);
            }
            Plan::Window { window, .. } => window.partition.push(point[0]),
            _ => {}
        }
        Some((plan, point))
    }

    fn with_values(&mut self, (rows, own): Lifted) -> Lifted {
        if own.len() == self.points.rows.columns.len() {
            return (rows, own);
        }
        let (points, point) = self.scan_points();
        (rows.join(JoinKind::Inner, points, vec![same_point(&own, &point)]), point)
    }

    /// It has its one row also at a point where its input has none.
    fn ungrouped(&mut self, plan: Plan, inner: Column) -> Lifted {
        let Plan::Aggregate { input, mut aggregates, .. } = plan else { unreachable!("it is an aggregate") };
        let mut counts = vec![];
        for (column, _) in aggregates.iter_mut().filter(|(_, aggregate)| aggregate.fold == Fold::Count) {
            let padded = self.fresh.column(column.ty);
            counts.push((std::mem::replace(column, padded), or_zero(padded)));
        }
        let (points, point) = self.scan_points();
        let on = vec![same_point(&point, &[inner])];
        let rows = points.join(JoinKind::Left, input.aggregate(vec![inner], aggregates), on);
        (counts.into_iter().fold(rows, |rows, (column, count)| rows.extend(column, count)), point)
    }

    fn union(&mut self, inputs: Vec<Plan>, columns: &[Column]) -> Option<Lifted> {
        let branch = |input: Plan| {
            let own = input.columns();
            self.lift(input).map(|(rows, point)| rows.keep([&own, &point[..1]].concat()))
        };
        let inputs = inputs.into_iter().map(branch).collect::<Option<_>>()?;
        let point = self.scan_points().1[..1].to_vec();
        Some((Plan::Union { inputs, columns: [columns, &point].concat() }, point))
    }

    fn scan_points(&mut self) -> Lifted {
        let point: Vec<_> = self.points.types().map(|ty| self.fresh.column(ty)).collect();
        (Plan::Scan { source: Source::points(), columns: point.iter().copied().enumerate().collect() }, point)
    }
}

/// Has an operator read the open parameters from these columns.
pub(super) fn fill(operator: &mut Plan, points: &Points, point: &[Column]) {
    for expr in operator.exprs_mut() {
        expr.replace(&mut |part| match part {
            Expr::Parameter(index, _) => Some(point[index - points.first_parameter].into()),
            _ => None,
        });
    }
}

/// A right side with which an inner join gives the same rows. Left rows then learn their points from their partners, and
/// need not be paired with all.
fn as_partners(kind: JoinKind, left: &Plan, right: &Plan, on: &[Expr]) -> Option<Plan> {
    let (keys, rest) = join_keys(on, &left.columns());
    let column = |key: &JoinKey| match key.right {
        Expr::Column(column) if !column.ty.has_synonyms() => Some(column),
        _ => None,
    };
    match kind {
        JoinKind::Inner => Some(right.clone()),
        JoinKind::Semi if rest.is_empty() && !keys.is_empty() => {
            let columns: Columns = keys.iter().map(column).collect::<Option<_>>()?;
            Some(right.clone().aggregate(columns.into_iter().collect(), vec![]))
        }
        _ => None,
    }
}

fn same_point(a: &[Column], b: &[Column]) -> Expr {
    Expr::Call { function: Function::Equal, args: vec![a[0].into(), b[0].into()], ty: Type::Bool }
}
