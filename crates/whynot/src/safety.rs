//! Whether a plan is sure to run, going by the ranges of what it reads.
//!
//! A set of operators explains a row only if its whole query runs. If no row can fail, only those in question need be read.

use std::cmp::Ordering;
use std::collections::HashMap;

use algebra::{Fresh, Plan, Sources};
use exact::{Aggregate, Bounds, Column, Expr, Fold, Function, Type, Value};

use crate::Relaxations;

/// One column of a scan less another, such as the days of a month. Its range may be far narrower than theirs can show.
pub struct Difference {
    value: Expr,
    /// Gives its least and its greatest value. It is the same plan wherever the same columns are subtracted.
    pub extremes: Plan,
}

impl Difference {
    /// Those in a plan that has no aliases.
    pub fn all_in(plan: &Plan) -> Vec<Difference> {
        let (mut scans, mut all) = (vec![], Vec::<Difference>::new());
        plan.walk(&mut |operator| scans.extend(matches!(operator, Plan::Scan { .. }).then_some(operator)));
        let mut note = |value: &Expr| {
            if let Expr::Call { function: Function::Subtract, args, .. } = value
                && let [Expr::Column(first), Expr::Column(second)] = args[..]
                && let Some(scan) =
                    scans.iter().find(|scan| [first, second].iter().all(|it| scan.columns().contains(it)))
                && all.iter().all(|known| known.value != *value)
            {
                all.extend(extremes(scan, value).map(|extremes| Difference { value: value.clone(), extremes }));
            }
        };
        plan.walk(&mut |operator| operator.exprs().into_iter().for_each(|expr| expr.walk(&mut note)));
        all
    }
}

fn extremes(scan: &Plan, value: &Expr) -> Option<Plan> {
    let mut fresh = Fresh::after([scan]);
    let ends = [Fold::Min, Fold::Max]
        .map(|fold| Some((fresh.column(value.ty()), Aggregate::new(fold, value.clone(), false).ok()?)));
    let plan = scan.clone().aggregate(vec![], ends.into_iter().collect::<Option<_>>()?);
    Some(algebra::prune(plan).renumbered(&mut Fresh::default()))
}

impl Relaxations {
    /// Whether a relaxed plan, without its clues, and a question about its rows can fail on none. It errs towards no.
    /// The statistics must hold of the very rows that are read, and so must the ranges that were `measured`.
    pub fn is_sure_to_run(
        &self,
        plan: Plan,
        question: &Expr,
        sources: &Sources,
        measured: &[(Difference, (Value, Value))],
    ) -> bool {
        let own = plan.columns()[..self.width].to_vec();
        let mut plan = algebra::prune(self.judged(plan.keep(own), std::slice::from_ref(question)));
        let (mut fresh, mut known) = (Fresh::after([&plan]), HashMap::new());
        for (Difference { value, .. }, range) in measured {
            let name = fresh.column(value.ty());
            known.insert(name, range.clone());
            plan.walk_mut(&mut |operator| {
                for expr in operator.exprs_mut() {
                    expr.replace(&mut |part| (part == value).then(|| name.into()));
                }
            });
        }
        Ranges { sources, known }.most_rows(&plan).is_some()
    }
}

struct Ranges<'a> {
    sources: &'a Sources,
    known: HashMap<Column, (Value, Value)>,
}

impl Ranges<'_> {
    /// Any column may be NULL, since an outer join may have padded it.
    fn bounds(&self, expr: &Expr) -> Bounds {
        expr.bounds(&|column| Bounds { range: self.known.get(&column).cloned(), ..Bounds::ANY })
    }

    /// Learns the ranges of the plan's columns, and gives a bound on its rows. None if it may fail.
    fn most_rows(&mut self, plan: &Plan) -> Option<i64> {
        let inputs = plan.inputs().into_iter().map(|input| self.most_rows(input)).collect::<Option<Vec<_>>>()?;
        // With room for padded rows, for a union, and for the one row of an aggregate over none.
        let mut rows = inputs.into_iter().fold(1_i64, |all, own| all.saturating_mul(own.saturating_add(1)));
        if plan.operator_can_fail(&|expr| expr.can_fail() && self.bounds(expr).can_fail) {
            return None;
        }
        let ranges: Vec<_> = match plan {
            Plan::Scan { source, columns } => {
                let statistics = self.sources.get(source)?;
                rows = statistics.rows.try_into().ok()?;
                columns.iter().map(|(position, _)| statistics.columns.get(*position)?.range.clone()).collect()
            }
            Plan::Extend { value, .. } => vec![self.bounds(value).range],
            Plan::Aggregate { aggregates, .. } => {
                if aggregates.iter().any(|(_, it)| it.fold == Fold::Sum && !it.ty.is_number()) {
                    return None;
                }
                aggregates.iter().map(|(_, aggregate)| self.range_of(aggregate, rows)).collect()
            }
            Plan::Union { inputs, columns } => {
                let either = |(place, column): (usize, &Column)| {
                    let args = inputs.iter().map(|input| input.columns()[place].into()).collect();
                    self.bounds(&Expr::Call { function: Function::Coalesce, args, ty: column.ty }).range
                };
                columns.iter().enumerate().map(either).collect()
            }
            // A parameter's value may be one that they reject.
            Plan::Limit { offset, count, .. } => {
                let is_sound = |number: &Expr| matches!(number.literal(), Some(Value::Null | Value::Int(0..)));
                return (is_sound(offset) && is_sound(count)).then_some(rows);
            }
            Plan::Series { .. } | Plan::Recursion { .. } => return None,
            Plan::Values { rows, .. } => return rows.len().try_into().ok(),
            _ => vec![],
        };
        self.known.extend(plan.defines().into_iter().zip(ranges).filter_map(|(column, range)| Some((column, range?))));
        Some(rows)
    }

    fn range_of(&self, aggregate: &Aggregate, rows: i64) -> Option<(Value, Value)> {
        match (aggregate.fold, self.bounds(&aggregate.argument).range) {
            (Fold::Count, _) => Some((Value::Int(0), Value::Int(rows))),
            (Fold::Min | Fold::Max, range) => range,
            (Fold::Sum, Some((Value::Int(low), Value::Int(high)))) if aggregate.ty == Type::Int8 => {
                Some((Value::Int(low.min(low.saturating_mul(rows))), Value::Int(high.max(high.saturating_mul(rows)))))
            }
            (Fold::Sum, Some((low, high))) if aggregate.ty.is_numeric() => {
                let end = |value: Value, is_further: fn(Ordering) -> bool| {
                    let times = if is_further(value.compare(&Value::Int(0))) { rows } else { 1 };
                    let value = Expr::Literal(value, aggregate.argument.ty()).cast(Type::Numeric)?;
                    let sum =
                        Expr::call(Function::Multiply, vec![value, Expr::Literal(Value::Int(times), Type::Int8)])?;
                    sum.cast(aggregate.ty)?.simplify()
                };
                let [low, high] = [end(low, Ordering::is_lt).ok()?, end(high, Ordering::is_gt).ok()?];
                low.literal().cloned().zip(high.literal().cloned())
            }
            (Fold::Sum, _) => None,
        }
    }
}
