//! Small expressions and plans whose types are known to fit.

use exact::{Batch, Column, Expr, Function, KeyIndex, Mapping, Series, Type, Value, Vector};

use crate::{Fresh, JoinKind, Plan};

/// More rows are not written into a plan as an expression for each value.
const SPELLED_ROWS_MAX: usize = 4096;

fn test(function: Function, args: Vec<Expr>) -> Expr {
    Expr::Call { function, args, ty: Type::Bool }
}

pub fn not(condition: Expr) -> Expr {
    test(Function::Not, vec![condition])
}

pub fn is_null(value: Expr) -> Expr {
    test(Function::IsNull, vec![value])
}

/// The condition, but false where it is NULL.
pub fn is_true(condition: Expr) -> Expr {
    test(Function::Coalesce, vec![condition, false.into()])
}

/// `IS NOT DISTINCT FROM`, for two values of one type.
pub fn same(a: Expr, b: Expr) -> Expr {
    test(Function::Same, vec![a, b])
}

/// A `CASE` of two values of one type.
pub fn choose(condition: Expr, then: Expr, otherwise: Expr) -> Expr {
    debug_assert_eq!(then.ty(), otherwise.ty());
    Expr::Call { function: Function::Case, ty: then.ty(), args: vec![condition, then, otherwise] }
}

/// The value where the condition holds, and NULL elsewhere.
pub fn only_if(condition: Expr, value: Expr) -> Expr {
    if condition == true.into() {
        return value;
    }
    let null = Expr::null(value.ty());
    choose(condition, value, null)
}

/// Whether computing the value raises an error.
pub fn fails(value: Expr) -> Expr {
    test(Function::Fails, vec![value])
}

/// The value, but NULL where it would fail.
pub fn unless_failing(value: Expr) -> Expr {
    choose(fails(value.clone()), Expr::null(value.ty()), value)
}

/// A sort key that tells the column's equal values apart, such as 3 and 3.00. Absent if its type has none.
pub fn spelling_key(column: Column) -> Option<Expr> {
    let text = || Expr::from(column).spelling().ok();
    match column.ty {
        ty if !ty.has_synonyms() => None,
        Type::Numeric => Expr::call(Function::Scale, vec![column.into()]).ok(),
        ty if ty.is_float() => {
            Some(only_if(test(Function::Equal, vec![column.into(), Expr::Literal(Value::float(0.0), ty)]), text()?))
        }
        _ => text(),
    }
}

/// The conditions that are all true exactly where this one is.
pub fn conjuncts(condition: Expr) -> Vec<Expr> {
    match condition {
        Expr::Call { function: Function::And, args, .. } => args.into_iter().flat_map(conjuncts).collect(),
        condition => vec![condition],
    }
}

/// A copy of the expression with `with` in the place of `part`.
pub fn substituted(expr: &Expr, part: &Expr, with: &Expr) -> Expr {
    let mut expr = expr.clone();
    expr.replace(&mut |found| (found == part).then(|| with.clone()));
    expr
}

/// Gives the value a column in the plan, unless it is one already.
pub fn name(plan: &mut Plan, value: Expr, fresh: &mut Fresh) -> Column {
    if let Expr::Column(column) = value {
        return column;
    }
    let column = fresh.column(value.ty());
    *plan = plan.take().extend(column, value);
    column
}

/// The plan's rows under other column numbers.
pub fn renamed(plan: Plan, columns: &[Column]) -> Plan {
    let pairs: Vec<_> = columns.iter().zip(plan.columns()).collect();
    pairs.into_iter().fold(plan, |plan, (new, old)| plan.extend(*new, old.into())).keep(columns.to_vec())
}

/// These rows, in their order.
///
/// A plan is copied, pruned and walked many times on its way. So many rows stay vectors, which all copies share: the plan is a series
/// of the rows' places, and a lookup for each column.
pub fn listed(columns: &[Column], rows: &[Vec<Value>], fresh: &mut Fresh) -> Plan {
    if rows.len() <= SPELLED_ROWS_MAX {
        let literal = |(value, column): (&Value, &Column)| Expr::Literal(value.clone(), column.ty);
        let rows = rows.iter().map(|row| row.iter().zip(columns).map(literal).collect()).collect();
        return Plan::Values { columns: columns.to_vec(), rows };
    }
    let (place, count) = (fresh.column(Type::Int8), rows.len() as i64);
    let places = KeyIndex::new(vec![Vector::narrow((1..=count).collect(), place.ty, None)], rows.len());
    let [one, last] = [1, count].map(|number| Expr::Literal(Value::Int(number), place.ty));
    let look_up = |plan: Plan, (column, values): (&Column, &Vector)| {
        let function = Function::Lookup(Mapping::new(places.clone(), values, column.ty));
        plan.extend(*column, Expr::Call { function, args: vec![place.into()], ty: column.ty })
    };
    let batch = Batch::from_rows(rows, columns.iter().map(|column| column.ty));
    let series = Plan::unit().series(place, Series::new(one.clone(), last, one));
    columns.iter().zip(&batch.columns).fold(series, look_up).keep(columns.to_vec())
}

/// Whether the plan plainly has no rows, as those for inserted rows mostly do.
pub fn is_empty(plan: &Plan) -> bool {
    match plan {
        Plan::Values { rows, .. } => rows.is_empty(),
        Plan::Filter { input, .. } | Plan::Extend { input, .. } | Plan::Keep { input, .. } => is_empty(input),
        Plan::Join { kind: JoinKind::Inner, left, right, .. } if is_empty(right) && !left.can_fail() => true,
        Plan::Join { kind, left, .. } => *kind != JoinKind::Full && is_empty(left),
        Plan::Aggregate { input, keys, .. } => !keys.is_empty() && is_empty(input),
        _ => false,
    }
}

/// A union without the branches that are empty.
pub fn union(mut inputs: Vec<Plan>, columns: Vec<Column>) -> Plan {
    inputs.retain(|input| !is_empty(input));
    match inputs.len() {
        0 => Plan::Values { columns, rows: vec![] },
        1 => renamed(inputs.remove(0), &columns),
        _ => Plan::Union { inputs, columns },
    }
}
