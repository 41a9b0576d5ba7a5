//! Telling a first match in a plan.

use algebra::{JoinKind, Plan, SortKey, Window};
use exact::{Aggregate, Column, Columns, Expr, Fold, Function, Type, Value, WindowFunction};

/// A join, of whose rows only the first of each partition is wanted.
pub struct Shape<'p> {
    pub kind: JoinKind,
    pub left: &'p Plan,
    /// Further columns of the left side.
    pub before: Vec<Plan>,
    /// With those of its own.
    pub right: Plan,
    pub on: Vec<Expr>,
    /// Without calls. Its partition is of the left side, and each key of its order of one side.
    pub window: Window,
    /// What is done to each winner, in order. Like those `before`, they are operators over nothing.
    pub after: Vec<Plan>,
    /// All that the operators which it stands for read.
    pub read: Columns,
}

fn extension(column: Column, value: &Expr) -> Plan {
    Plan::unit().extend(column, value.clone())
}

/// Whether no greater rank than 1 passes.
fn takes_only_the_first(condition: &Expr, rank: Column) -> bool {
    let Expr::Call { function, args, .. } = condition else { return false };
    match (function, &args[..]) {
        (Function::LessOrEqual | Function::Equal, [value, Expr::Literal(Value::Int(1), _)])
        | (Function::Less, [value, Expr::Literal(Value::Int(2), _)]) => *value == rank.into(),
        _ => false,
    }
}

/// Whether it is NULL where all its columns are, as in a row without a partner.
fn is_strict(value: &Expr) -> bool {
    let mut padded = value.clone();
    padded.replace(&mut |part| matches!(part, Expr::Column(_)).then(|| Expr::null(part.ty())));
    padded.simplify().is_ok_and(|padded| padded.literal() == Some(&Value::Null))
}

impl<'p> Shape<'p> {
    pub fn of(plan: &'p Plan) -> Option<Shape<'p>> {
        match plan {
            Plan::Filter { input, conditions } => Shape::ranked(input, conditions),
            Plan::Aggregate { input, keys, aggregates, .. } => {
                let [(column, Aggregate { fold: fold @ (Fold::Min | Fold::Max), argument, .. })] = &aggregates[..]
                else {
                    return None;
                };
                let is_plain = |column: &Column| !column.ty.has_synonyms();
                (keys.iter().all(is_plain) && is_plain(column) && column.ty == argument.ty()).then_some(())?;
                let order = vec![SortKey { column: *column, descending: *fold == Fold::Max, nulls_first: false }];
                let window = Window { partition: keys.clone(), order, ..Window::default() };
                Shape::over(input, window, vec![extension(*column, argument)], vec![])
            }
            _ => None,
        }
    }

    fn ranked(mut rows: &'p Plan, conditions: &[Expr]) -> Option<Shape<'p>> {
        let mut after = vec![];
        while let Plan::Keep { input, .. } | Plan::Extend { input, .. } = rows {
            if let Plan::Extend { column, value, .. } = rows {
                after.insert(0, extension(*column, Some(value).filter(|value| !value.can_fail())?));
            }
            rows = input;
        }
        let Plan::Window { input, window } = rows else { return None };
        let [(rank, call)] = &window.calls[..] else { return None };
        // What comes before that test would see the losers too.
        let is_safe = |condition: &&Expr| !condition.can_fail();
        let is_first = conditions.iter().take_while(is_safe).any(|condition| takes_only_the_first(condition, *rank));
        (is_first && call.function == WindowFunction::RowNumber).then_some(())?;
        after.insert(0, extension(*rank, &Expr::Literal(Value::Int(1), Type::Int8)));
        after.push(Plan::unit().filter(conditions.to_vec()));
        Shape::over(input, Window { calls: vec![], ..window.clone() }, vec![], after)
    }

    /// `between` has the operators from the window down, so far.
    fn over(mut rows: &'p Plan, window: Window, mut between: Vec<Plan>, after: Vec<Plan>) -> Option<Shape<'p>> {
        while let Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Filter { input, .. } = rows {
            match rows {
                Plan::Extend { column, value, .. } => between.push(extension(*column, value)),
                Plan::Filter { conditions, .. } => between.push(Plan::unit().filter(conditions.clone())),
                _ => {}
            }
            rows = input;
        }
        let Plan::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left), left, right, on } = rows else { return None };
        let ranking = Plan::unit().window(window.clone());
        let read: Columns = between.iter().chain(&after).chain([rows, &ranking]).flat_map(Plan::reads).collect();
        let sides = [(left, right), (right, left)].into_iter().take(if *kind == JoinKind::Inner { 2 } else { 1 });
        sides.into_iter().find_map(|(left, right)| {
            let (right, on, window, read) = ((**right).clone(), on.clone(), window.clone(), read.clone());
            Shape { kind: *kind, left, before: vec![], right, on, window, after: vec![], read }.with(&between, &after)
        })
    }

    /// Hands each of the operators between the join and the window to a side, to the join, or to the winners.
    fn with(mut self, between: &[Plan], after: &[Plan]) -> Option<Shape<'p>> {
        let [mut left, mut right] = [self.left, &self.right].map(|side| Columns::from_iter(side.columns()));
        for operator in between.iter().rev() {
            let reads = operator.reads();
            match operator {
                Plan::Filter { conditions, .. }
                    if self.kind == JoinKind::Inner && reads.is_subset(&(&left | &right)) =>
                {
                    // A join tests its keys first, and makes one of any equality.
                    conditions.iter().all(|it| !it.can_fail() || !is_equality(it)).then_some(())?;
                    self.on.extend(conditions.iter().cloned());
                }
                Plan::Extend { column, value, .. } if !value.can_fail() => {
                    if reads.is_subset(&left) {
                        left.insert(*column);
                        self.before.push(operator.clone());
                    } else if reads.is_subset(&right) && (self.kind == JoinKind::Inner || is_strict(value)) {
                        right.insert(*column);
                        self.right = self.right.take().extend(*column, value.clone());
                    } else {
                        self.after.push(operator.clone());
                    }
                }
                _ => return None,
            }
        }
        self.after.extend_from_slice(after);
        let is_of_a_side = |key: &SortKey| left.contains(&key.column) || right.contains(&key.column);
        let Window { partition, .. } = &self.window;
        let is_by_left_row = !partition.is_empty() && partition.iter().all(|key| left.contains(key));
        (is_by_left_row && self.window.sort_keys().iter().all(is_of_a_side)).then_some(self)
    }
}

fn is_equality(condition: &Expr) -> bool {
    matches!(condition, Expr::Call { function: Function::Equal | Function::Same, .. })
}
