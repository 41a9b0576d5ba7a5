//! The order in which PostgreSQL tests the conjuncts of a statement's `WHERE`.
//!
//! It tests the cheapest first, and stops at one that is not true. So `WHERE a / b > 1 AND b <> 0` never divides by
//! zero there, under any plan, and a scenario with that condition must not either.

use std::collections::HashMap;

use exact::{Expr, Function, Type, Value};

use crate::build::expr::{boolean_call, not, split_conjuncts};

/// The cost of calling a function. Each member of an `IN` list counts for half of that.
const CALL: usize = 2;

/// A list this long is hashed, for the price of two calls.
const MIN_HASHED_MEMBERS: usize = 9;

pub(super) fn in_order_of_cost(condition: Expr, written: &WrittenCosts) -> Expr {
    let mut conjuncts = Vec::new();
    split_conjuncts(with_denials_apart(condition, written), &mut conjuncts);
    let is_equality = |conjunct: &Expr| matches!(conjunct, Expr::Call { function: Function::Equal, .. });
    if conjuncts.iter().any(Expr::can_fail) {
        let if_factored = |conjunct: Expr| {
            let plain = with_denials_inside(&conjunct, false, written);
            Some(factors(plain.clone(), written)).filter(|parts| *parts != [plain]).unwrap_or_else(|| vec![conjunct])
        };
        conjuncts = conjuncts.into_iter().flat_map(if_factored).collect();
        // The planner sets equalities aside to reason about them, and puts them back last.
        conjuncts.sort_by_cached_key(|conjunct| (cost(conjunct, written), is_equality(conjunct)));
    }
    // `AND` goes on after a NULL, so each guard is made false instead.
    let guards = conjuncts.iter().rposition(Expr::can_fail).unwrap_or(0);
    for guard in &mut conjuncts[..guards] {
        *guard = boolean_call(Function::Coalesce, vec![std::mem::replace(guard, false.into()), false.into()]);
    }
    Expr::all(conjuncts)
}

/// The conjuncts, with what the branches of an `OR` share taken out of it. PostgreSQL does that before it counts their costs.
/// What can fail stays if the first branch has a guard before it, which may be shared to PostgreSQL and not to us.
fn factors(condition: Expr, written: &WrittenCosts) -> Vec<Expr> {
    let each = || condition.args().iter().map(|arg| factors(arg.clone(), written));
    match &condition {
        Expr::Call { function: Function::And, .. } => each().flatten().collect(),
        Expr::Call { function: Function::Or, .. } if !written.forms.contains_key(&condition) => {
            let branches = Vec::from_iter(each());
            let is_shared = |part: &&Expr| branches.iter().all(|branch| branch.contains(part));
            let unguarded = Vec::from_iter(branches[0].iter().take_while(is_shared).cloned());
            algebra::factored(branches, |part| !part.can_fail() || unguarded.contains(part))
                .unwrap_or_else(|| vec![condition])
        }
        _ => vec![condition],
    }
}

/// The condition, or its denial, as PostgreSQL compares it with others: `NOT (a < 1 AND b)` is `a >= 1 OR NOT b`.
fn with_denials_inside(condition: &Expr, is_denied: bool, written: &WrittenCosts) -> Expr {
    use Function::{And, Equal, Greater, GreaterOrEqual, Less, LessOrEqual, Not, NotEqual, Or};
    let whole = || if is_denied { not(condition.clone()) } else { condition.clone() };
    let Expr::Call { function, args, .. } = condition else { return whole() };
    let opposites = [[Equal, NotEqual], [Less, GreaterOrEqual], [Greater, LessOrEqual]];
    let opposite = opposites.iter().filter(|pair| pair.contains(function)).flatten().find(|other| *other != function);
    match (function, opposite) {
        _ if written.forms.contains_key(condition) || (*function == Or && is_list_with_null(args)) => whole(),
        (Not, _) => with_denials_inside(&args[0], !is_denied, written),
        (And | Or, _) => {
            let parts = args.iter().map(|arg| with_denials_inside(arg, is_denied, written));
            if (*function == And) == is_denied { Expr::any(parts) } else { Expr::all(parts) }
        }
        (_, Some(opposite)) if is_denied => boolean_call(opposite.clone(), args.clone()),
        _ => whole(),
    }
}

/// Writes each conjunct `NOT (a OR b)`, which `NOT IN` is too, as `NOT a AND NOT b`. The comparisons with the members of
/// an array stay together.
fn with_denials_apart(condition: Expr, written: &WrittenCosts) -> Expr {
    let apart = |condition| with_denials_apart(condition, written);
    match condition {
        Expr::Call { function: Function::And, args, .. } => Expr::all(args.into_iter().map(apart)),
        Expr::Call { function: Function::Not, ref args, .. }
            if let Expr::Call { function: Function::Or, args: denied, .. } = &args[0]
                && !is_list_with_null(denied)
                && !written.forms.contains_key(&args[0]) =>
        {
            Expr::all(denied.iter().cloned().map(not).map(apart))
        }
        other => other,
    }
}

/// We keep a list's NULL beside it. In PostgreSQL it is a member, and so cannot spare the value from being computed.
fn is_list_with_null(alternatives: &[Expr]) -> bool {
    matches!(alternatives[0], Expr::Call { function: Function::In(_), .. })
        && alternatives.iter().any(|alternative| alternative.literal() == Some(&Value::Null))
}

/// What PostgreSQL counts for the parts of a statement whose cost no longer shows once they are bound.
#[derive(Default)]
pub(super) struct WrittenCosts {
    /// The casts that are written out, each with its calls. One that is only implied looks the same, and may cost less.
    casts: HashMap<Expr, usize>,
    /// The whole cost of each form that is bound as other operators.
    forms: HashMap<Expr, usize>,
    /// The operands of the unary pluses, which are bound as nothing at all, until a condition is charged for them.
    pub pluses: Vec<Expr>,
}

impl WrittenCosts {
    /// Notes a bound cast, if it is one, and the type that it was written with.
    pub(super) fn note_cast(&mut self, cast: &Expr, to: Type) {
        let Expr::Call { function: Function::Cast, args, .. } = cast else { return };
        // A numeric is limited once it has been made, unless it is a column's that only gains whole digits.
        let from = args[0].ty();
        let only_widens = matches!((&args[0], from, to), (Expr::Column(_), Type::Decimal { .. }, Type::Decimal { .. }))
            && from.common(to) == Some(to);
        let is_limited = matches!(to, Type::Decimal { .. }) && !only_widens;
        if !args[0].columns().is_empty()
            && let Ok(cast) = cast.clone().simplify()
        {
            self.casts.entry(cast).or_insert(calls_in_cast(from, to) + usize::from(is_limited));
        }
    }

    /// Notes a form that computes each of these `parts` once, and costs `own` besides.
    fn note<'e>(&mut self, form: &Expr, own: usize, parts: impl IntoIterator<Item = &'e Expr>) {
        let whole = own + parts.into_iter().map(|part| self.of(part)).sum::<usize>();
        if let Ok(form) = form.clone().simplify() {
            self.forms.insert(form, whole);
        }
    }

    /// The cost of an expression whose constants are not yet folded.
    fn of(&self, expr: &Expr) -> usize {
        expr.clone().simplify().map_or(0, |expr| cost(&expr, self))
    }

    /// Charges a condition for the pluses in it.
    pub(super) fn note_pluses(&mut self, condition: &Expr) {
        let operands = std::mem::take(&mut self.pluses);
        if !operands.is_empty() {
            self.charge(condition, &operands);
        }
    }

    /// `BETWEEN` and `IN` are several comparisons, each with its own copy of an operand.
    fn charge(&mut self, condition: &Expr, operands: &[Expr]) {
        match condition {
            Expr::Call { function: Function::And | Function::Or | Function::Not, args, .. }
                if !self.is_noted(condition) =>
            {
                args.iter().for_each(|arg| self.charge(arg, operands));
            }
            _ => {
                let own = operands.iter().filter(|operand| condition.contains(&|part| part == *operand));
                self.note(condition, CALL * own.count(), [condition]);
            }
        }
    }

    fn is_noted(&self, form: &Expr) -> bool {
        form.clone().simplify().is_ok_and(|form| self.forms.contains_key(&form))
    }

    /// Notes one call of a function with these arguments.
    pub(super) fn note_call(&mut self, form: &Expr, arguments: &[Expr]) {
        self.note(form, CALL, arguments);
    }

    /// Notes a comparison of rows, which makes each of these once. None is folded, even if it is constant.
    pub(super) fn note_rows(&mut self, form: &Expr, pairs: &[Expr]) {
        self.note(form, CALL * pairs.iter().filter(|pair| pair.columns().is_empty()).count(), pairs);
    }

    /// Notes a `CASE` that computes its subject once, and not for each of its comparisons.
    pub(super) fn note_case(&mut self, form: &Expr, subject: &Expr) {
        let Ok(folded @ Expr::Call { function: Function::Case, .. }) = form.clone().simplify() else { return };
        let comparisons = folded.args().chunks_exact(2).count();
        let repeated = self.of(subject) * comparisons.saturating_sub(1);
        self.note(form, cost(&folded, self).saturating_sub(repeated), []);
    }

    /// Notes these `comparisons` of one value with each member of an array, of which PostgreSQL expects to make half.
    /// So many further members are `listed` constants.
    pub(super) fn note_array(&mut self, form: &Expr, comparisons: &[Expr], listed: usize) {
        let [first, rest @ ..] = comparisons else { return };
        let is_hashed = matches!(first, Expr::Call { function: Function::Equal, .. })
            && comparisons.iter().all(|comparison| member(comparison).columns().is_empty());
        if is_hashed && listed > 0 {
            // It is bound as the list that it is.
            return;
        }
        let own = if is_hashed { cost_of_list(comparisons.len()) } else { comparisons.len() + listed };
        let members: usize = rest.iter().map(|comparison| self.of(member(comparison))).sum();
        self.note(form, (own + members + self.of(first)).saturating_sub(CALL), []);
    }
}

/// What a comparison compares its value with.
fn member(comparison: &Expr) -> &Expr {
    comparison.args().last().unwrap_or(comparison)
}

fn cost_of_list(members: usize) -> usize {
    if members < MIN_HASHED_MEMBERS { members } else { 2 * CALL }
}

/// In halves of a [`CALL`].
fn cost(expr: &Expr, written: &WrittenCosts) -> usize {
    let Expr::Call { function, args, ty } = expr else { return 0 };
    if let Some(whole) = written.forms.get(expr) {
        return *whole;
    }
    let own = match function {
        Function::Or if is_list_with_null(args) => 1,
        Function::And | Function::Or | Function::Not | Function::IsNull | Function::Case | Function::Coalesce => 0,
        Function::Same if matches!(args[1], Expr::Literal(Value::Bool(_), _)) => 0,
        Function::In(members) => cost_of_list(members.len()),
        Function::Cast => CALL * written.casts.get(expr).copied().unwrap_or_else(|| calls_in_cast(args[0].ty(), *ty)),
        _ => CALL,
    };
    let needs_cast = |arg: &&Expr| arg.literal().is_none() && is_cast_only_there(function, args, arg.ty());
    let is_spared = |arg: &&Expr| is_cast_only_here(expr, arg) && !written.casts.contains_key(arg);
    let of_arguments: usize = args.iter().map(|arg| cost(arg, written)).sum();
    own + of_arguments + CALL * args.iter().filter(needs_cast).count() - CALL * args.iter().filter(is_spared).count()
}

/// Whether PostgreSQL casts an argument of this type that our kernels take as it is.
fn is_cast_only_there(function: &Function, args: &[Expr], ty: Type) -> bool {
    let has = |test: &dyn Fn(Type) -> bool| args.iter().any(|arg| test(arg.ty()));
    if matches!(function, Function::Multiply | Function::Divide) && has(&|other| other == Type::Interval) {
        return ty != Type::Interval && ty != Type::Float8;
    }
    ty.is_integer()
        && match function {
            Function::Cast | Function::Concat | Function::ConcatWith => false,
            // The places stay an `integer`.
            Function::Round | Function::Truncate => ty == Type::Int2 || !has(&|other| other.is_numeric()),
            Function::WidthBucket => ty == Type::Int2,
            Function::Quotient => true,
            Function::Add | Function::Subtract if has(&|other| other == Type::Date) => ty == Type::Int2,
            Function::Modulo => has(&|other| other.is_numeric() || other > ty),
            _ => has(&|other| other.is_numeric()),
        }
}

/// Whether the argument is a cast that PostgreSQL does without, since it has operators for mixed widths and for dates.
fn is_cast_only_here(call: &Expr, arg: &Expr) -> bool {
    let Expr::Call { function, .. } = call else { return false };
    let Expr::Call { function: Function::Cast, args, ty } = arg else { return false };
    match function {
        Function::In(_) => {
            (args[0].ty().is_integer() && ty.is_integer()) || (args[0].ty().is_moment() && ty.is_moment())
        }
        Function::Add | Function::Subtract if args[0].ty() == Type::Date => {
            *ty == Type::Timestamp && call.ty() != Type::Interval
        }
        _ => function.operator().is_some() && (args[0].ty(), *ty) == (Type::Float4, Type::Float8),
    }
}

/// PostgreSQL has one type for all numerics, and casts from and to text by an output and an input function.
fn calls_in_cast(from: Type, to: Type) -> usize {
    let is_through_text = (from == Type::Text) != (to == Type::Text) && from != Type::Bool;
    usize::from(!(from.is_numeric() && to.is_numeric())) + usize::from(is_through_text)
}
