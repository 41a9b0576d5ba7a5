//! From a plan with open parameters to one that has its rows at every point of a sweep.
//!
//! The largest subplans that no parameter touches are paired with the table of points. Above them each row carries its
//! point, parameters become columns, and groups and joins stay within a point:
//!
//! ```text
//! SELECT sum(k * round(rate * $f, 6)) FROM terms
//! SELECT p.f, sum(k * round(rate * p.f, 6)) FROM terms, points p GROUP BY p.number, p.f
//! ```

use std::collections::BTreeSet;

use algebra::{Fresh, JoinKey, JoinKind, Plan, SortKey, Source, join_keys};
use exact::{Column, Expr, Fold, Function, Type, Value};

pub(super) struct Lifter {
    /// The table of points: each one's number, and then its coordinates.
    pub points: Source,
    pub types: Vec<Type>,
    /// The parameter that stands for the first coordinate.
    pub first_parameter: usize,
    pub fresh: Fresh,
}

/// A plan, and which of its columns tell the point.
type Lifted = (Plan, Vec<Column>);

impl Lifter {
    /// The coordinates and then the plan's columns, point after point. Nothing if an operator cannot be lifted.
    pub fn by_point(&mut self, plan: Plan) -> Option<Plan> {
        let (columns, is_sorted) = (plan.columns(), is_sorted(&plan));
        let (mut plan, point) = self.lift(plan)?;
        if !is_sorted {
            plan = Plan::Sort { input: Box::new(plan), keys: vec![ascending(point[0])] };
        }
        Some(plan.keep([&point[1..], &columns].concat()))
    }

    /// An aggregate without keys, taken over the rows of all points together.
    pub fn over_all_points(&mut self, mut aggregate: Plan) -> Option<Plan> {
        let Plan::Aggregate { input, .. } = &mut aggregate else { return None };
        let (rows, point) = self.lift(input.take())?;
        **input = rows;
        self.fill(&mut aggregate, &point);
        Some(aggregate)
    }

    fn lift(&mut self, mut plan: Plan) -> Option<Lifted> {
        if is_same_at_all_points(&plan) {
            let (points, point) = self.scan_points();
            return Some((plan.join(JoinKind::Inner, points, vec![]), point));
        }
        // A frame's offsets are the same for all rows.
        if matches!(plan, Plan::Window { .. }) && has_parameter(&plan) {
            return None;
        }
        let point = match &mut plan {
            Plan::Union { inputs, columns } => return self.union(std::mem::take(inputs), columns),
            Plan::Join { kind: JoinKind::Full, .. } | Plan::Limit { .. } | Plan::Values { .. } => return None,
            Plan::Join { kind, left, right, on }
                if is_same_at_all_points(left)
                    && right.contains(&has_parameter)
                    && let Some(partners) = as_partners(*kind, left, right, on) =>
            {
                let (rows, point) = self.lift(partners)?;
                let mut join = left.take().join(JoinKind::Inner, rows, std::mem::take(on));
                self.fill(&mut join, &point);
                return Some((join, point));
            }
            other => {
                let input = other.inputs_mut().remove(0);
                let point;
                (*input, point) = self.lift(input.take())?;
                point
            }
        };
        self.fill(&mut plan, &point);
        match &mut plan {
            Plan::Keep { columns, .. } => columns.extend(&point),
            Plan::Sort { keys, .. } => keys.insert(0, ascending(point[0])),
            Plan::Join { right, on, .. } if right.contains(&has_parameter) => {
                let (rows, own) = self.lift(right.take())?;
                **right = rows;
                on.insert(0, same_point(&point, &own));
            }
            Plan::Aggregate { keys, .. } if keys.is_empty() => return Some(self.ungrouped(plan, point)),
            Plan::Aggregate { keys, .. } => keys.extend(&point),
            Plan::Window { window, .. } => window.partition.push(point[0]),
            _ => {}
        }
        Some((plan, point))
    }

    /// It has its one row also at a point where its input has none.
    fn ungrouped(&mut self, plan: Plan, inner: Vec<Column>) -> Lifted {
        let Plan::Aggregate { input, mut aggregates, .. } = plan else { unreachable!("it is an aggregate") };
        let mut counts = vec![];
        for (column, _) in aggregates.iter_mut().filter(|(_, aggregate)| aggregate.fold == Fold::Count) {
            let padded = self.fresh.column(column.ty);
            counts.push((std::mem::replace(column, padded), padded));
        }
        let (points, point) = self.scan_points();
        let on = vec![same_point(&point, &inner)];
        let rows = points.join(JoinKind::Left, input.aggregate(inner, aggregates), on);
        let counted = counts.into_iter().fold(rows, |rows, (column, padded)| {
            let args = vec![padded.into(), Expr::Literal(Value::Int(0), column.ty)];
            rows.extend(column, Expr::Call { function: Function::Coalesce, args, ty: column.ty })
        });
        (counted, point)
    }

    fn union(&mut self, inputs: Vec<Plan>, columns: &[Column]) -> Option<Lifted> {
        let branch = |input: Plan| {
            let own = input.columns();
            self.lift(input).map(|(rows, point)| rows.keep([own, point].concat()))
        };
        let inputs = inputs.into_iter().map(branch).collect::<Option<_>>()?;
        let (_, point) = self.scan_points();
        Some((Plan::Union { inputs, columns: [columns, &point].concat() }, point))
    }

    fn scan_points(&mut self) -> Lifted {
        let point: Vec<_> = self.types.iter().map(|ty| self.fresh.column(*ty)).collect();
        (Plan::Scan { source: self.points.clone(), columns: point.iter().copied().enumerate().collect() }, point)
    }

    fn fill(&self, operator: &mut Plan, point: &[Column]) {
        for expr in operator.exprs_mut() {
            expr.replace(&mut |part| match part {
                Expr::Parameter(index, _) => Some(point[1 + index - self.first_parameter].into()),
                _ => None,
            });
        }
    }
}

fn is_same_at_all_points(plan: &Plan) -> bool {
    !plan.contains(&|node| has_parameter(node) || matches!(node, Plan::Sort { .. }))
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
            let columns: BTreeSet<Column> = keys.iter().map(column).collect::<Option<_>>()?;
            Some(right.clone().aggregate(columns.into_iter().collect(), vec![]))
        }
        _ => None,
    }
}

fn has_parameter(operator: &Plan) -> bool {
    operator.exprs().iter().any(|expr| expr.contains(&|part| matches!(part, Expr::Parameter(..))))
}

fn is_sorted(plan: &Plan) -> bool {
    match plan {
        Plan::Extend { input, .. } | Plan::Keep { input, .. } => is_sorted(input),
        other => matches!(other, Plan::Sort { .. }),
    }
}

fn same_point(a: &[Column], b: &[Column]) -> Expr {
    Expr::Call { function: Function::Equal, args: vec![a[0].into(), b[0].into()], ty: Type::Bool }
}

fn ascending(column: Column) -> SortKey {
    SortKey { column, descending: false, nulls_first: false }
}
