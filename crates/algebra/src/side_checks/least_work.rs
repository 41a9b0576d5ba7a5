//! The check of one part: the least work that raises its errors.

use std::collections::HashMap;

use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value};

use crate::fallible::can_overflow;
use crate::{Fresh, Plan, SafeColumns, prune};

/// A plan without rows that fails where these values of these rows do. Absent if they cannot.
pub(super) fn check_of(rows: &Plan, values: &[Column]) -> Result<Option<Plan>> {
    let (rows, values) =
        Risks::of(rows).beneath_what_is_safe(rows, values.iter().map(|column| Expr::from(*column)).collect());
    let mut fresh = Fresh::after([rows]);
    let counts = values.into_iter().flat_map(with_few_dividends).map(|value| Aggregate::new(Fold::Count, value, false));
    let mut counts = counts.collect::<Result<Vec<_>>>()?;
    counts.extend(counts.is_empty().then(Aggregate::count_rows));
    let counts = Vec::from_iter(counts.into_iter().map(|count| (fresh.column(Type::Int8), count)));
    let is_negative = |(count, _): &(Column, _)| Expr::call(Function::Less, vec![(*count).into(), Expr::integer(0)]);
    // As one disjunction, no count spares another.
    let never = Expr::any(counts.iter().map(is_negative).collect::<Result<Vec<_>>>()?);
    let check = prune(rows.clone().aggregate(vec![], counts).filter(vec![never]).keep(vec![]));
    Ok((check.can_fail() || check.can_overflow()).then(|| check.renumbered(&mut Fresh::default())))
}

/// What the counts of a check that is known to be due are compared with. None is below it either.
pub(super) fn due() -> Expr {
    Expr::Literal(Value::Int(i64::MIN + 1), Type::Int8)
}

/// The same check, which says that it is due.
pub(super) fn as_due(mut check: Plan) -> Plan {
    let mut top = &mut check;
    while let Plan::Keep { input, .. } = top {
        top = input;
    }
    for condition in top.exprs_mut() {
        condition.replace(&mut |part| part.literal().map(|_| due()));
    }
    check
}

/// Values that fail where this one does. A quotient fails by its divisor, so a capture need not keep a term for each dividend.
fn with_few_dividends(value: Expr) -> Vec<Expr> {
    use Function::{Abs, Canonical, Case, Divide, Equal, IsNull, Modulo, Negate, Round, Truncate};
    let Expr::Call { function, args, ty } = &value else { return vec![value] };
    let apart = |args: &[Expr]| {
        args.iter().filter(|arg| !arg.columns().is_empty()).cloned().flat_map(with_few_dividends).collect()
    };
    match function {
        Abs | Canonical | Negate | Round | Truncate if !value.call_can_fail() => apart(args),
        Divide | Modulo if ty.is_number() && args[0].ty().is_number() && !args[0].columns().is_empty() => {
            let (dividend, own) = (&args[0], args[0].ty());
            let test = |function, args| Expr::Call { function, args, ty: Type::Bool };
            let mut branches = vec![];
            // The least integer also fails by -1.
            let least = match own {
                Type::Int2 => Some(i16::MIN.into()),
                Type::Int4 => Some(i32::MIN.into()),
                Type::Int8 => Some(i64::MIN),
                _ => None,
            };
            if let Some(least) = least.map(|least| Expr::Literal(Value::Int(least), own)) {
                branches.extend([test(Equal, vec![dividend.clone(), least.clone()]), least]);
            }
            let Ok(zero) = Expr::integer(0).cast(own).and_then(Expr::simplify) else { return vec![value.clone()] };
            branches.extend([test(IsNull, vec![dividend.clone()]), Expr::null(own), zero]);
            let dividend = Expr::Call { function: Case, args: branches, ty: own };
            vec![Expr::Call { function: function.clone(), args: vec![dividend, args[1].clone()], ty: *ty }]
        }
        _ => vec![value.clone()],
    }
}

struct Risks<'a> {
    safe: SafeColumns,
    /// Each aggregate, and whether it is of groups, which have a row each.
    aggregates: HashMap<Column, (&'a Aggregate, bool)>,
}

impl<'a> Risks<'a> {
    fn of(plan: &'a Plan) -> Risks<'a> {
        let mut all = HashMap::new();
        plan.walk(&mut |node| {
            if let Plan::Aggregate { keys, aggregates, .. } = node {
                all.extend(aggregates.iter().map(|(column, aggregate)| (*column, (aggregate, !keys.is_empty()))));
            }
        });
        Risks { safe: SafeColumns::of(plan), aggregates: all }
    }

    fn fails(&self, value: &Expr) -> bool {
        value.contains(&|part| part.call_can_fail() && !self.is_mean(part))
    }

    fn overflows(&self, value: &Expr) -> bool {
        matches!(value, Expr::Column(column) if self.aggregates.get(column).is_some_and(|(it, _)| can_overflow(it)))
    }

    /// Whether it divides by a count that is not 0 unless the dividend is NULL, as `avg` does.
    fn is_mean(&self, value: &Expr) -> bool {
        let Expr::Call { function: Function::Divide, args, .. } = value else { return false };
        let aggregate = |mut side: &Expr| {
            while let Expr::Call { function: Function::Cast, args, .. } = side {
                side = &args[0];
            }
            if let Expr::Column(column) = side { self.aggregates.get(column).copied() } else { None }
        };
        aggregate(&args[1]).is_some_and(|(count, is_of_groups)| {
            let is_its_sum = |(sum, _): (&Aggregate, _)| sum.fold == Fold::Sum && sum.argument == count.argument;
            count.fold == Fold::Count
                && ((is_of_groups && *count == Aggregate::count_rows()) || aggregate(&args[0]).is_some_and(is_its_sum))
        })
    }

    /// The same errors for less work: without the sorts, groups and values on top that raise none of their own.
    fn beneath_what_is_safe<'p>(&self, rows: &'p Plan, given: Vec<Expr>) -> (&'p Plan, Vec<Expr>) {
        let mut values = vec![];
        for value in given {
            let parts =
                if self.fails(&value) { vec![value] } else { value.columns().into_iter().map(Expr::from).collect() };
            for part in parts {
                if self.safe.can_fail(&part) && !values.contains(&part) {
                    values.push(part);
                }
            }
        }
        let is_inside = |column: &Column| values.iter().any(|it| it.can_fail() && it.columns().contains(column));
        let replaced =
            |by: &dyn Fn(&Expr) -> Option<Expr>| values.iter().map(|it| by(it).unwrap_or(it.clone())).collect();
        let (input, below): (&Plan, Vec<Expr>) = match rows {
            Plan::Keep { input, .. } => (input, values.clone()),
            Plan::Limit { input, .. } if rows.is_fence() => (input, values.clone()),
            Plan::Sort { input, keys } => {
                (input, values.iter().cloned().chain(keys.iter().map(|it| it.column.into())).collect())
            }
            Plan::Extend { input, column, value } if !is_inside(column) => {
                (input, replaced(&|it| (*it == Expr::from(*column)).then(|| value.clone())))
            }
            Plan::Aggregate { input, keys, aggregates, .. }
                if !values.iter().any(|it| it.can_fail() || self.overflows(it)) =>
            {
                let argument =
                    |it: &Expr| aggregates.iter().find(|own| *it == own.0.into()).map(|own| own.1.argument.clone());
                let arguments: Vec<_> = replaced(&argument);
                (input, arguments.into_iter().chain(keys.iter().map(|key| Expr::from(*key))).collect())
            }
            _ => return (rows, values),
        };
        self.beneath_what_is_safe(input, below)
    }
}
