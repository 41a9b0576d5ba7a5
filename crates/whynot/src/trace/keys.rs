//! The keys of joins and groups, by which a question reaches rows that the query has lost.

use algebra::Plan;
use exact::{Aggregate, Column, Expr, Fold, Function, Type, Value};
use provenance::across;

use super::Care;
use super::wanted::{Wanted, is_over};

/// Moves each condition that only lists values of a key on one side of a join to the other side.
pub(super) fn carry_keys(wanted: &mut Wanted, side: &Plan, on: &[Expr], care: Care) {
    let (columns, mut equal) = (side.columns(), vec![]);
    for link in on.iter().cloned().flat_map(conjuncts) {
        if let Expr::Call { function: Function::Equal, args, .. } = link {
            equal.extend([[0, 1], [1, 0]].map(|pair| pair.map(|at| bare(&args[at]).clone())));
        }
    }
    equal.retain(|[key, other]| {
        let reads = |value: &Expr, is_own| {
            !value.columns().is_empty() && value.columns().iter().all(|it| columns.contains(it) == is_own)
        };
        reads(key, true) && reads(other, false) && (care < Care::KeepsGuards || !other.can_fail())
    });
    for condition in &mut wanted.conditions {
        // Of a conjunction, `across` would keep only one part.
        if !condition.contains(&|it| matches!(it, Expr::Call { function: Function::And, .. }))
            && let Some(carried) = across(std::slice::from_ref(condition), side, on).into_iter().next()
        {
            *condition = carried;
        }
        for [key, other] in &equal {
            if !condition.tells_synonyms_apart(key)
                && let Some(carried) = listed_for(condition, key, other)
            {
                *condition = carried;
            }
        }
    }
}

/// If a condition names values for the key, the same for an `other` value that is equal to it.
fn listed_for(condition: &Expr, key: &Expr, other: &Expr) -> Option<Expr> {
    let Expr::Call { function, args, ty } = condition else { return None };
    let equal = |value: Expr, constant: Expr| Expr::call(Function::Equal, vec![value, constant]).ok();
    match (function, &args[..]) {
        (Function::In(members), [value]) => match moved(value, key, other)? {
            own if own.ty() == value.ty() => Some(Expr::Call { function: function.clone(), args: vec![own], ty: *ty }),
            own => {
                let each = members.iter().map(|member| equal(own.clone(), Expr::Literal(member.clone(), value.ty())));
                each.collect::<Option<Vec<_>>>().map(Expr::any)
            }
        },
        (Function::Equal, [value, constant] | [constant, value]) if constant.columns().is_empty() => {
            equal(moved(value, key, other)?, constant.clone())
        }
        (Function::And, _) => {
            let parts = Vec::from_iter(args.iter().map(|it| listed_for(it, key, other).unwrap_or_else(|| it.clone())));
            (parts != *args).then(|| Expr::all(parts))
        }
        (Function::Or, _) => {
            args.iter().map(|it| listed_for(it, key, other)).collect::<Option<Vec<_>>>().map(Expr::any)
        }
        _ => None,
    }
}

/// If the value is the key, also behind a cast or the mask of a grouping set, the same of the `other`.
fn moved(value: &Expr, key: &Expr, other: &Expr) -> Option<Expr> {
    match bare(value) {
        own if own == key => Some(other.clone()),
        Expr::Call { function: Function::Cast, args, ty } if !value.can_fail() && key.ty() == other.ty() => {
            moved(&args[0], key, other)?.cast(*ty).ok()
        }
        Expr::Call { function: Function::Case, args, .. }
            if let [test, kept, Expr::Literal(Value::Null, _)] = &args[..] =>
        {
            let kept = moved(kept, key, other)?;
            Expr::call(Function::Case, vec![test.clone(), kept.clone(), Expr::null(kept.ty())]).ok()
        }
        _ => None,
    }
}

/// The value without what changes only its spelling, or widens its type.
fn bare(value: &Expr) -> &Expr {
    match value {
        Expr::Call { function: Function::Canonical, args, .. } => bare(&args[0]),
        Expr::Call { function: Function::Cast, args, ty } if only_widens(args[0].ty(), *ty) => bare(&args[0]),
        _ => value,
    }
}

fn only_widens(from: Type, to: Type) -> bool {
    let rounds = to.is_float() && !matches!((from, to), (Type::Int2, _) | (Type::Int4 | Type::Float4, Type::Float8));
    from.common(to) == Some(to) && !rounds
}

/// Equal values may be spelled differently, so an aggregate groups by their canonical form and shows the `min` of its spellings.
/// Gives each such column with its key.
pub(super) fn spelled_keys(plan: &Plan) -> Vec<(Column, Column)> {
    let Plan::Aggregate { input, keys, aggregates, .. } = plan else { return vec![] };
    let mut spelled = vec![];
    input.walk(&mut |node| {
        if let Plan::Extend { column: key, value: Expr::Call { function: Function::Canonical, args, .. }, .. } = node
            && keys.contains(key)
        {
            let shows_it = |(shown, own): &&(Column, Aggregate)| {
                own.fold == Fold::Min && own.argument == args[0] && shown.ty == key.ty
            };
            spelled.extend(aggregates.iter().filter(shows_it).map(|(shown, _)| (*shown, *key)));
        }
    });
    spelled
}

/// The conjuncts of an inner join that tell a row's partners, and those that only filter one side. A row that fails one of those is
/// dropped by the join, and still belongs where its partner does. With care, a filter stays with the links if either could fail without the other.
pub(super) fn links_and_filters(on: &[Expr], sides: [&Plan; 2], care: Care) -> (Vec<Expr>, Vec<Expr>) {
    let is_link = |conjunct: &Expr| !sides.iter().any(|side| is_over(conjunct, &side.columns()));
    let all = Vec::from_iter(on.iter().cloned().flat_map(conjuncts));
    if (care >= Care::KeepsGuards && all.iter().any(Expr::can_fail))
        || all.iter().all(is_link)
        || !all.iter().any(is_link)
    {
        return (on.to_vec(), vec![]);
    }
    all.into_iter().partition(is_link)
}

pub(super) fn conjuncts(condition: Expr) -> Vec<Expr> {
    match condition {
        Expr::Call { function: Function::And, args, .. } => args.into_iter().flat_map(conjuncts).collect(),
        single => Vec::from_iter((single != true.into()).then_some(single)),
    }
}
