//! What must have a row for PostgreSQL to be sure to read one input of some joins.
//!
//! It may join the others first, and stop if that gives nothing. It may also find that the conditions contradict each other.

use exact::{Column, Columns, Expr, Function, Type, Value};

use crate::{JoinKind, Plan};

/// The conjuncts of a condition as PostgreSQL's planner sees them, with each denial carried inwards.
pub(super) fn conjuncts(condition: Expr) -> Vec<Expr> {
    crate::optimize::conjuncts(affirmed(condition, true))
}

/// A condition that is true just where this one has that truth.
fn affirmed(condition: Expr, truth: bool) -> Expr {
    use Function::{And, Equal, Not, NotEqual, Or};
    let boolean = |function, args| Expr::Call { function, args, ty: Type::Bool };
    match condition {
        Expr::Literal(value, _) => (value == Value::Bool(truth)).into(),
        Expr::Call { function: Not, mut args, .. } => affirmed(args.remove(0), !truth),
        Expr::Call { function: function @ (And | Or), args, .. } => {
            let args = args.into_iter().map(|arg| affirmed(arg, truth));
            let connected = if (function == And) == truth { Expr::all(args) } else { Expr::any(args) };
            connected.clone().simplify().unwrap_or(connected)
        }
        Expr::Call { function: function @ (Equal | NotEqual), mut args, .. } => {
            let are_equal = (function == Equal) == truth;
            match args.iter().position(|arg| matches!(arg.literal(), Some(Value::Bool(_)))) {
                Some(place) => {
                    let is_true = args.remove(place) == true.into();
                    affirmed(args.remove(0), is_true == are_equal)
                }
                None => boolean(if are_equal { Equal } else { NotEqual }, args),
            }
        }
        other if truth => other,
        other => boolean(Not, vec![other]),
    }
}

/// Conditions, with what follows from their equalities.
pub(super) struct Conditions {
    others: Vec<Expr>,
    /// The values in each are all equal.
    classes: Vec<Vec<Expr>>,
}

impl Conditions {
    pub fn of(all: &[Expr]) -> Conditions {
        let (mut others, mut classes) = (vec![], Vec::<Vec<Expr>>::new());
        for condition in all {
            let Expr::Call { function: Function::Equal, args: sides, .. } = condition else {
                others.push(condition.clone());
                continue;
            };
            let mut class =
                Vec::from_iter(classes.extract_if(.., |class| sides.iter().any(|it| class.contains(it))).flatten());
            class.extend(Vec::from_iter(sides.iter().filter(|side| !class.contains(side)).cloned()));
            classes.push(class);
        }
        Conditions { others, classes }
    }

    /// Whether an equality leaves the column only one value.
    pub fn fix(&self, column: Column) -> bool {
        let has_constant = |class: &&Vec<Expr>| class.iter().any(|value| value.columns().is_empty());
        self.classes.iter().filter(has_constant).flatten().any(|value| value.columns().contains(&column))
    }

    /// Whether an equality ties the column to any other value.
    pub fn tie(&self, column: Column) -> bool {
        self.classes.iter().flatten().any(|value| value.columns().contains(&column))
    }

    /// Whether one can be tested on these columns alone, and so may be pushed to where they come from.
    pub fn narrow(&self, columns: &Columns) -> bool {
        let is_on_them = |it: &Expr| !it.columns().is_empty() && it.columns().is_subset(columns);
        self.others.iter().any(is_on_them) || columns.iter().any(|column| self.fix(*column))
    }

    /// Whether a condition on these columns alone may follow from them, by way of their equalities too.
    pub fn may_narrow(&self, columns: &[Column]) -> bool {
        let reads = |value: &Expr, columns: &[Column]| columns.iter().any(|column| value.columns().contains(column));
        let classes = self.classes.iter().filter(|class| class.iter().any(|value| reads(value, columns)));
        let tied = Vec::from_iter(classes.flatten().flat_map(Expr::columns).chain(columns.iter().copied()));
        self.others.iter().any(|condition| reads(condition, &tied)) || columns.iter().any(|column| self.fix(*column))
    }

    /// Those that read no other columns. A key that is NULL finds no partner, so the first of a class is to equal itself too.
    pub fn on(&self, known: &Columns) -> Vec<Expr> {
        let is_known = |it: &&Expr| it.columns().is_subset(known);
        let mut conditions = Vec::from_iter(self.others.iter().filter(is_known).cloned());
        for class in &self.classes {
            let mut values = Vec::from_iter(class.iter().filter(is_known));
            // Each is compared with a constant, if there is one.
            values.sort_by_key(|value| value.columns().len());
            let Some(first) = values.first() else { continue };
            let rest = if values.len() == 1 && !first.columns().is_empty() { &values[..] } else { &values[1..] };
            let equals = |value: &&Expr| Expr::call(Function::Equal, vec![(*first).clone(), (*value).clone()]).ok();
            conditions.extend(rest.iter().filter_map(equals));
        }
        conditions.sort_by_key(Expr::can_fail);
        conditions
    }

    /// Plans that all have a row if the join of these `inputs` has one. Absent if to learn that could raise an error of its own.
    pub fn needs(&self, inputs: &[&Plan]) -> Option<Vec<Plan>> {
        let own = |plan: &Plan| Columns::from_iter(plan.columns());
        let mut joined = Vec::from_iter(inputs.iter().map(|input| (own(input), (*input).clone())));
        let mut constants = vec![];
        let conditions = self.on(&joined.iter().flat_map(|(columns, _)| columns.iter().copied()).collect());
        for condition in conditions {
            let read = condition.columns();
            if condition.can_fail() && inputs.iter().filter(|input| !own(input).is_disjoint(&read)).count() > 1 {
                return None;
            }
            // Inputs that no condition links are asked apart, since their product may be vast.
            let linked = joined
                .extract_if(.., |(columns, _)| !columns.is_disjoint(&read))
                .reduce(|left, right| (&left.0 | &right.0, left.1.join(JoinKind::Inner, right.1, vec![])));
            match linked {
                Some((columns, rows)) => joined.push((columns, rows.filter(vec![condition]))),
                None => constants.push(condition),
            }
        }
        let constants = (!constants.is_empty()).then(|| Plan::unit().filter(constants));
        Some(constants.into_iter().chain(joined.into_iter().map(|(_, rows)| rows)).collect())
    }
}
