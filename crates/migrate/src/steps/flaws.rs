//! The marks of the mistakes that earlier versions could make in a capture's terms.
//!
//! Stored terms are otherwise trusted. Each test here errs towards doubt, which costs a rerun and no wrong answer.

use std::collections::BTreeMap;

use algebra::{JoinKind, Plan, SafeColumns, Source, Vary};
use exact::{Column, Columns, Expr, Fold, Function, Type, Value};
use language::{Action, Declaration};
use provenance::Polynomials;

/// The position at which a `Vary` has the column that tells whether a left join found a row.
const PRESENT: usize = usize::MAX;
/// From here on, a `real` may be equal to itself plus 1.
const FLOAT_WITHOUT_NEIGHBOURS: f64 = (1u64 << f32::MANTISSA_DIGITS) as f64;

/// Whether version 0.2 may have made these terms so that any answer is wrong.
pub(super) fn may_be_flawed(terms: &Polynomials) -> bool {
    terms.term_queries().any(|(definition, rows)| {
        let is_flawed = |part: &Expr| clamps_to_the_end(part) || converts_otherwise(part);
        definition.contains(&|node| node.exprs().into_iter().any(|expr| expr.contains(&is_flawed)))
            || may_lack_a_total(definition, rows)
    })
}

/// Whether a version up to 0.2.2 may have made these terms of the `query` so that a sum or a count misses the error of
/// one operand, in a row where another is NULL. Only the calls that `can_fail` are looked for.
pub(super) fn may_skip_an_operand(terms: &Polynomials, query: &Plan, can_fail: fn(&Expr) -> bool) -> bool {
    let definitions = terms.term_queries().map(|(definition, _)| definition);
    let mut plans = definitions.chain(terms.residuals());
    let adds_up = |node: &Plan| {
        matches!(node, Plan::Aggregate { aggregates, .. }
                if aggregates.iter().any(|(_, aggregate)| matches!(aggregate.fold, Fold::Sum | Fold::Count)))
    };
    query.contains(&adds_up)
        && (fails_beside_a_null_branch(query, can_fail) || plans.any(|plan| stops_at_a_null(plan, can_fail)))
}

/// The tables that version 0.2 may have taken for having a unique key in a left join of this `query`, since it mixed
/// up the answers about several. Only a `DELETE` relies on that (see `lift`).
pub(super) fn doubtfully_unique(terms: &Polynomials, query: &Plan, declaration: &Declaration) -> Vec<String> {
    let is_deletable = |table: &String| {
        declaration.classes.iter().any(|class| class.table == *table && class.action == Action::Delete)
    };
    let (mut outer_joins, mut deletable_scans) = (0, 0);
    query.walk(&mut |node| match node {
        Plan::Join { kind: JoinKind::Left | JoinKind::Full, .. } => outer_joins += 1,
        Plan::Scan { source: Source::Named(table), .. } if is_deletable(table) => deletable_scans += 1,
        _ => {}
    });
    let mut tables = vec![];
    terms.residuals().next().expect("there is a finest level").walk(&mut |node| {
        if let Plan::Vary { vary: Vary { table, before, .. }, .. } = node
            && outer_joins.min(deletable_scans) > 1
            && is_deletable(table)
            && before.iter().any(|(position, _)| *position == PRESENT)
        {
            tables.push(table.clone());
        }
    });
    tables
}

/// Whether a sum or a count of this query may miss the error of a column that was taken to be safe. Version 0.2.3 looked
/// only at how an `Extend` computed one, and earlier versions at nothing.
pub(super) fn may_skip_a_column(query: &Plan, is_of_0_2_3: bool) -> bool {
    use Function::{Add, Case, Multiply, Negate, Subtract};
    query.contains(&|node| {
        let Plan::Aggregate { input, aggregates, .. } = node else { return false };
        let (safe, computed) = (SafeColumns::of(input), computed(input));
        let was_known_to_fail = with_columns(&computed, Expr::call_can_fail);
        let is_missed = |part: &Expr| {
            matches!(part, Expr::Column(_)) && safe.can_fail(part) && !(is_of_0_2_3 && was_known_to_fail(part))
        };
        let has_missed = with_columns(&computed, is_missed);
        let has_missed_operand = with_columns(&computed, |part: &Expr| {
            matches!(part, Expr::Call { function: Add | Subtract | Multiply | Negate | Case, .. }) && has_missed(part)
        });
        aggregates.iter().any(|(_, it)| matches!(it.fold, Fold::Sum | Fold::Count) && has_missed_operand(&it.argument))
    })
}

/// The columns that a plan computes, with their values.
fn computed(plan: &Plan) -> BTreeMap<Column, Expr> {
    let mut computed = BTreeMap::new();
    plan.walk(&mut |node| {
        if let Plan::Extend { column, value, .. } = node {
            computed.insert(*column, value.clone());
        }
    });
    computed
}

fn has_part(plan: &Plan, test: &impl Fn(&Expr) -> bool) -> bool {
    plan.contains(&|node| node.exprs().into_iter().any(|expr| expr.contains(test)))
}

/// Whether a `CASE` tests pieces for NULL in turn, and something that can fail is computed only after the first test.
fn stops_at_a_null(plan: &Plan, can_fail: fn(&Expr) -> bool) -> bool {
    let computed = computed(plan);
    has_part(plan, &|part| {
        let Expr::Call { function: Function::Case, args, .. } = part else { return false };
        args.chunks_exact(2).any(|arm| {
            let Some(pieces) = pieces_tested(&arm[0], &computed) else { return false };
            let is_skipped = |part: &Expr| can_fail(part) && !pieces[0].contains(&|first| first == part);
            pieces[1..].iter().chain([&&arm[1]]).any(|later| later.contains(&is_skipped))
        })
    })
}

/// The values that a condition tests for NULL, in order, if it does nothing else.
fn pieces_tested<'a>(condition: &'a Expr, computed: &'a BTreeMap<Column, Expr>) -> Option<Vec<&'a Expr>> {
    match condition {
        Expr::Call { function: Function::IsNull, args, .. } => Some(vec![&args[0]]),
        Expr::Call { function: Function::Not | Function::And | Function::Or, args, .. } => {
            args.iter().map(|arg| pieces_tested(arg, computed)).collect::<Option<Vec<_>>>().map(|all| all.concat())
        }
        Expr::Column(column) => pieces_tested(computed.get(column).filter(|value| !value.args().is_empty())?, computed),
        _ => None,
    }
}

/// Whether one operand of a sum or a product has a `CASE` with a branch that is NULL, and the other can fail. That one was
/// folded away in the branch, and left no mark.
fn fails_beside_a_null_branch(query: &Plan, can_fail: fn(&Expr) -> bool) -> bool {
    let has_null_branch = |part: &Expr| {
        matches!(part, Expr::Call { function: Function::Case, args, .. }
            if args.iter().any(|arg| arg.literal().is_some_and(Value::is_null)))
    };
    let computed = computed(query);
    let is_null_at_times = with_columns(&computed, has_null_branch);
    let can_fail = with_columns(&computed, can_fail);
    has_part(query, &|part| match part {
        Expr::Call { function: Function::Add | Function::Subtract | Function::Multiply, args, .. } => {
            [(0, 1), (1, 0)].into_iter().any(|(one, other)| is_null_at_times(&args[one]) && can_fail(&args[other]))
        }
        _ => false,
    })
}

/// Tells whether an expression has a part that passes the test, also by way of the columns that it reads.
fn with_columns<T: Fn(&Expr) -> bool>(computed: &BTreeMap<Column, Expr>, test: T) -> impl Fn(&Expr) -> bool + use<T> {
    let has = move |expr: &Expr, columns: &Columns| expr.contains(&test) || !expr.columns().is_disjoint(columns);
    let mut columns = Columns::new();
    loop {
        let known = columns.len();
        for (column, value) in computed {
            if has(value, &columns) {
                columns.insert(*column);
            }
        }
        if columns.len() == known {
            return move |expr: &Expr| has(expr, &columns);
        }
    }
}

/// Whether it stores the floats beyond a parameter's range as a value that is the range's own end.
fn clamps_to_the_end(expr: &Expr) -> bool {
    let Expr::Call { function: Function::Case, args, .. } = expr else { return false };
    let is_large =
        |value: &Expr| matches!(value, Expr::Literal(Value::Float(bits), _) if is_large(f64::from_bits(*bits)));
    args.chunks_exact(2).any(|arm| match &arm[0] {
        Expr::Call { function: Function::Less | Function::Greater, args, .. } => {
            is_large(&arm[1]) && args.iter().any(|end| end.literal() == arm[1].literal())
        }
        _ => false,
    })
}

fn is_large(float: f64) -> bool {
    float.is_nan() || float.abs() >= FLOAT_WITHOUT_NEIGHBOURS
}

/// Whether it prints a float or reads a time of day. For a few values, version 0.2 got those wrong.
fn converts_otherwise(expr: &Expr) -> bool {
    match expr {
        Expr::Call { function: Function::Cast, args, ty: Type::Timestamp | Type::Timestamptz } => {
            args[0].ty() == Type::Text
        }
        Expr::Call { args, ty: Type::Text, function: Function::Cast | Function::Concat | Function::ConcatWith } => {
            args.iter().any(|arg| arg.ty().is_float())
        }
        _ => false,
    }
}

/// Whether terms that were made from other terms, and have so many `rows`, may lack the row of a total over no groups.
fn may_lack_a_total(definition: &Plan, rows: u64) -> bool {
    let is_total_of_groups = |node: &Plan| match node {
        Plan::Aggregate { input, keys, .. } => {
            keys.is_empty() && input.contains(&|below| matches!(below, Plan::Aggregate { .. } | Plan::Window { .. }))
        }
        _ => false,
    };
    let has_rows_without_it = |node: &Plan| match node {
        Plan::Join { kind: JoinKind::Inner | JoinKind::Semi, .. } => false,
        Plan::Join { .. } | Plan::Union { .. } => node.contains(&is_total_of_groups),
        _ => false,
    };
    definition.sources().iter().any(|source| matches!(source, Source::Terms(_)))
        && definition.contains(&is_total_of_groups)
        && (rows == 0 || definition.contains(&has_rows_without_it))
}
