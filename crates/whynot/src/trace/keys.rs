//! The keys of joins and groups, by which a question reaches rows that the query has lost.

use algebra::Plan;
use exact::{Aggregate, Column, Expr, Fold, Function, Value};
use provenance::across;

use super::wanted::{Wanted, is_over, renaming, substitute};

/// Moves each condition that only lists values of a key on one side of a join to the other side.
pub(super) fn carry_keys(wanted: &mut Wanted, side: &Plan, on: &[Expr]) {
    let is_only_a_list =
        |condition: &Expr| !condition.contains(&|it| matches!(it, Expr::Call { function: Function::And, .. }));
    for condition in wanted.conditions.iter_mut().filter(|condition| is_only_a_list(condition)) {
        if let Some(carried) = across(std::slice::from_ref(condition), side, on).into_iter().next() {
            *condition = carried;
        } else if let Some(key) = listed_key(condition).filter(|key| side.columns().contains(key)) {
            if condition.tells_synonyms_apart(&key.into()) {
                continue;
            }
            let partners = on.iter().filter_map(|link| match link {
                Expr::Call { function: Function::Equal, args, .. } => {
                    Some([plain_column(&args[0])?, plain_column(&args[1])?])
                }
                _ => None,
            });
            let is_its =
                |[own, other]: &[Column; 2]| *own == key && other.ty == key.ty && !side.columns().contains(other);
            if let Some([_, other]) = partners.flat_map(|[a, b]| [[a, b], [b, a]]).find(is_its) {
                substitute(condition, &renaming(&[key], &[other]));
            }
        }
    }
}

/// The column for which a condition names values, also behind a cast or the mask of a grouping set.
fn listed_key(condition: &Expr) -> Option<Column> {
    fn key(value: &Expr) -> Option<Column> {
        match value {
            Expr::Call { function: Function::Cast, args, .. } if !value.can_fail() => key(&args[0]),
            Expr::Call { function: Function::Case, args, .. }
                if let [_, kept, Expr::Literal(Value::Null, _)] = &args[..] =>
            {
                key(kept)
            }
            _ => plain_column(value),
        }
    }
    let Expr::Call { function, args, .. } = condition else { return None };
    match (function, &args[..]) {
        (Function::In(_), [value]) => key(value),
        (Function::Equal, [value, constant] | [constant, value]) if constant.columns().is_empty() => key(value),
        (Function::Or, [first, rest @ ..]) => {
            listed_key(first).filter(|key| rest.iter().all(|it| listed_key(it) == Some(*key)))
        }
        _ => None,
    }
}

/// The column that the value is, but for its spelling.
fn plain_column(value: &Expr) -> Option<Column> {
    match value {
        Expr::Column(column) => Some(*column),
        Expr::Call { function: Function::Canonical, args, .. } => plain_column(&args[0]),
        _ => None,
    }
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
/// dropped by the join, and still belongs where its partner does. A filter stays with the links if either could fail without the other.
pub(super) fn links_and_filters(on: &[Expr], sides: [&Plan; 2]) -> (Vec<Expr>, Vec<Expr>) {
    let is_link = |conjunct: &Expr| !sides.iter().any(|side| is_over(conjunct, &side.columns()));
    let all = Vec::from_iter(on.iter().cloned().flat_map(conjuncts));
    if all.iter().any(Expr::can_fail) || all.iter().all(is_link) || !all.iter().any(is_link) {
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
