//! Columns whose values an operator only passes on.

use algebra::{JoinKind, Plan, join_keys};
use exact::{Column, Expr, Function, Type};

/// The inputs, by their places, from which an operator passes a column on unchanged, and the column in each. Its rows with
/// one value there depend on those inputs' rows with that value, and on no others of theirs.
pub(crate) fn sources_of(plan: &Plan, column: Column) -> Option<Vec<(usize, Column)>> {
    Some(match plan {
        Plan::Extend { column: own, value: Expr::Column(same), .. } if *own == column => vec![(0, *same)],
        Plan::Union { inputs, columns } => {
            let position = columns.iter().position(|own| *own == column)?;
            inputs.iter().map(|input| input.columns()[position]).enumerate().collect()
        }
        _ if plan.defines().contains(&column) => return None,
        Plan::Filter { .. } | Plan::Extend { .. } | Plan::Keep { .. } | Plan::Vary { .. } => vec![(0, column)],
        Plan::Aggregate { .. } | Plan::Series { .. } => vec![(0, column)],
        Plan::Window { window, .. } if window.partition.contains(&column) => vec![(0, column)],
        Plan::Join { kind: JoinKind::Full, .. } => return None,
        Plan::Join { left, .. } if left.columns().contains(&column) => vec![(0, column)],
        Plan::Join { kind: JoinKind::Inner, .. } => vec![(1, column)],
        _ => return None,
    })
}

/// The columns of one side that a join's conditions set equal to the other side's, each with that one.
pub(crate) fn equal_columns(side: &Plan, on: &[Expr]) -> Vec<(Column, Column)> {
    let (keys, _) = join_keys(on, &side.columns());
    let plain = |key: &Expr| match (key, key.args()) {
        (Expr::Column(column), _) => Some(*column),
        (Expr::Call { function: Function::Cast, ty, .. }, [Expr::Column(column)]) => {
            (column.ty.is_integer() && ty.is_integer() && column.ty <= *ty).then_some(*column)
        }
        _ => None,
    };
    keys.iter().filter_map(|key| plain(&key.left).zip(plain(&key.right))).collect()
}

/// Those of some conditions on one side of a join that list the values of a key, as conditions on its partners.
pub fn across(conditions: &[Expr], side: &Plan, on: &[Expr]) -> Vec<Expr> {
    let pairs = if conditions.is_empty() { vec![] } else { equal_columns(side, on) };
    pairs
        .into_iter()
        .flat_map(|(ours, theirs)| conditions.iter().filter_map(move |own| listing(own, ours, theirs)))
        .collect()
}

/// If a condition lists the values of one column, the same list for an equal one.
pub(crate) fn listing(condition: &Expr, ours: Column, theirs: Column) -> Option<Expr> {
    let Expr::Call { function, args, ty } = condition else { return None };
    let mut of_each = args.iter().map(|arg| listing(arg, ours, theirs));
    let function = match (function, &args[..]) {
        (Function::Or, _) => return of_each.collect::<Option<Vec<_>>>().map(Expr::any),
        (Function::And, _) => return of_each.find_map(|list| list),
        (Function::In(_) | Function::Among(_), [key]) if *key == ours.into() => function.clone(),
        (Function::Equal, [key, Expr::Literal(value, ty)]) if *key == ours.into() && are_alike(*ty, theirs.ty) => {
            Function::In(vec![value.clone()].into())
        }
        _ => return None,
    };
    are_alike(ours.ty, theirs.ty).then(|| Expr::Call { function, args: vec![theirs.into()], ty: *ty })
}

fn are_alike(a: Type, b: Type) -> bool {
    a == b || (a.is_integer() && b.is_integer())
}
