//! Pruning to the declaration.
//!
//! With `seconds >= $min` and `$min BETWEEN 1 AND 30`, no scenario lets in a call of 0 seconds, so it is not stored;
//! and none tells 31 seconds from 3,000, so those are one term. Nor can a live date tell the
//! hours of one day apart.
//!
//! A domain admits every value that is equal to a listed one: 30 days for 1 month, and 1.50 for 1.5. So the listed
//! values stand for all that a scenario can set only in an expression that does not tell such synonyms apart.

use algebra::Vary;
use exact::{Column, Expr, Function, Interval, Result, Type, Value};
use language::{Action as Allowed, Declaration, Domain};

use super::Splitter;
use super::region::{Action, Region, Step};
use crate::build::{choose, substituted};
use crate::lift::PRESENT;

/// The most cases into which a condition is unfolded to see whether any scenario can meet it.
const MAX_CASES: usize = 32;

/// The values that an expression over parameters can take.
enum Reach {
    /// In ascending order.
    List(Vec<Expr>),
    Between(Expr, Expr),
}

impl Region {
    /// Follows each condition that scenarios can change by one that holds wherever any of them could make it hold.
    pub fn add_pruning(&mut self, declaration: &Declaration) {
        let varies: Vec<&Vary> = self
            .steps
            .iter()
            .filter_map(|step| if let Action::Vary(vary) = &step.action { Some(vary) } else { None })
            .collect();
        let mut pruning = vec![];
        for step in &self.steps {
            if let Action::Filter(condition) = &step.action
                && let Some(Ok(possible)) = possibly(condition, &varies, declaration).map(Expr::simplify)
                && possible != *condition
                && !possible.can_fail()
                && !possible.columns().is_empty()
            {
                pruning.push(Step { action: Action::Prune(possible), below: step.below.clone() });
            }
        }
        self.steps.extend(pruning);
    }

    /// A comparison of a fixed value with parameters or dates, as one whose fixed side takes only values that can differ in
    /// their outcome.
    pub fn narrowed(&self, expr: &Expr, splitter: &Splitter) -> Option<Expr> {
        let is_fixed_time = |side: &Expr| side.ty() == Type::Timestamp && self.home_of(side, splitter).is_some();
        let (function, fixed, bound) = comparison(expr).or_else(|| comparison_of(expr, is_fixed_time))?;
        self.home_of(fixed, splitter)?;
        if let Some(Ok(whole)) = in_whole_units(&function, fixed, bound) {
            return Some(self.narrowed(&whole, splitter).unwrap_or(whole));
        }
        let sides = match reach(bound, splitter.cut.declaration)? {
            Reach::List(values) => vec![rank(fixed, &values, &function).ok()?, rank(bound, &values, &function).ok()?],
            // A large float has no neighbour at a distance of 1, which could stand for all beyond it.
            Reach::Between(low, _) if low.ty().is_float() || fixed.ty().is_float() => return None,
            Reach::Between(low, high) => vec![clamp(fixed, low, high).ok()?, bound.clone()],
        };
        Expr::call(function, sides).ok()
    }
}

/// A comparison of a timestamp with a date, or of a decimal with an integer, as one that reads only whole days or units.
fn in_whole_units(function: &Function, value: &Expr, bound: &Expr) -> Option<Result<Expr>> {
    let uncast = match bound {
        Expr::Call { function: Function::Cast, args, .. } if !matches!(bound.ty(), Type::Decimal { scale: 0, .. }) => {
            &args[0]
        }
        _ => bound,
    };
    let floor = match (value, value.ty(), uncast.ty()) {
        (Expr::Call { function: Function::DateTrunc | Function::Floor | Function::Cast, .. }, ..) => return None,
        (_, Type::Timestamp, Type::Date) if bound.ty().is_moment() => {
            Expr::call(Function::DateTrunc, vec![Expr::Literal(Value::Text("day".into()), Type::Text), value.clone()])
        }
        (_, Type::Decimal { scale: 1.., .. }, whole) if whole.is_integer() && bound.ty().is_number() => {
            Expr::call(Function::Floor, vec![value.clone()])
        }
        _ => return None,
    };
    let floor = floor.ok()?;
    let compare = |function| Expr::call(function, vec![floor.clone(), bound.clone()]);
    // What holds of the floor where the value lies above it.
    let if_above = match function {
        Function::Less | Function::GreaterOrEqual => return Some(compare(function.clone())),
        Function::Greater => Function::GreaterOrEqual,
        Function::LessOrEqual => Function::Less,
        _ => return None,
    };
    let is_whole = Expr::call(Function::Equal, vec![value.clone(), floor.clone()]).ok()?;
    Some(compare(function.clone()).and_then(|if_whole| Ok(choose(is_whole, if_whole, compare(if_above)?))))
}

/// A comparison of something that reads columns with something that reads none, turned so that they are in this order.
fn comparison(expr: &Expr) -> Option<(Function, &Expr, &Expr)> {
    comparison_of(expr, |side| !side.columns().is_empty())
}

/// A comparison of which just one side is `wanted`, turned so that that comes first.
fn comparison_of(expr: &Expr, wanted: impl Fn(&Expr) -> bool) -> Option<(Function, &Expr, &Expr)> {
    let Expr::Call { function, args, .. } = expr else { return None };
    let turned = match function {
        Function::Equal | Function::NotEqual => function.clone(),
        Function::Less => Function::Greater,
        Function::Greater => Function::Less,
        Function::LessOrEqual => Function::GreaterOrEqual,
        Function::GreaterOrEqual => Function::LessOrEqual,
        _ => return None,
    };
    match (!wanted(&args[0]), !wanted(&args[1])) {
        (false, true) => Some((function.clone(), &args[0], &args[1])),
        (true, false) => Some((turned, &args[1], &args[0])),
        _ => None,
    }
}

fn reach(bound: &Expr, declaration: &Declaration) -> Option<Reach> {
    let parameter = first_parameter(bound).filter(|parameter| !bound.tells_synonyms_apart(parameter))?;
    let Expr::Parameter(index, ty) = parameter else { return None };
    let at = |value: &Value| match substituted(bound, parameter, &Expr::Literal(value.clone(), *ty)).simplify() {
        Ok(Expr::Literal(value, ty)) if value != Value::Null => Some((value, ty)),
        _ => None,
    };
    let literal = |(value, ty)| Expr::Literal(value, ty);
    match &declaration.parameters[*index].domain {
        Domain::List(values) if values.len() <= MAX_CASES => {
            let mut values: Vec<_> = values.iter().map(at).collect::<Option<_>>()?;
            values.sort_by(|(a, _), (b, _)| a.compare(b));
            Some(Reach::List(values.into_iter().map(literal).collect()))
        }
        Domain::Between(low, high) if is_monotonic(bound) => {
            let mut ends = [at(low)?, at(high)?];
            ends.sort_by(|(a, _), (b, _)| a.compare(b));
            let [low, high] = ends.map(literal);
            Some(Reach::Between(low, high))
        }
        _ => None,
    }
}

fn first_parameter(expr: &Expr) -> Option<&Expr> {
    if let Expr::Parameter(..) = expr { Some(expr) } else { expr.args().iter().find_map(first_parameter) }
}

/// Whether it reads one parameter, and only ever rises or only ever falls with it.
fn is_monotonic(expr: &Expr) -> bool {
    let Expr::Call { function, args, ty } = expr else { return matches!(expr, Expr::Parameter(..)) };
    match (function, &args[..]) {
        (Function::Cast, [arg]) => {
            (arg.ty().is_number() && ty.is_number() || arg.ty().is_moment() && ty.is_moment()) && is_monotonic(arg)
        }
        (Function::Negate, [arg]) => ty.is_number() && is_monotonic(arg),
        // Intervals are left out: a month later, the evening of the 30th can come after the morning of the 31st.
        (
            Function::Add | Function::Subtract | Function::Multiply,
            [Expr::Literal(..), arg] | [arg, Expr::Literal(..)],
        ) => args.iter().all(|arg| arg.ty().is_number() || arg.ty() == Type::Date) && is_monotonic(arg),
        _ => false,
    }
}

/// The place of a value among ascending `values`, counted so that `function` gives on ranks what it gives on values.
fn rank(value: &Expr, values: &[Expr], function: &Function) -> Result<Expr> {
    let tests: &[Function] = match function {
        Function::Less | Function::GreaterOrEqual => &[Function::Less],
        Function::Greater | Function::LessOrEqual => &[Function::LessOrEqual],
        _ => &[Function::Less, Function::Equal],
    };
    let mut arms = vec![Expr::call(Function::IsNull, vec![value.clone()])?, Expr::null(Type::Int4)];
    let mut place = 0;
    for (threshold, test) in values.iter().flat_map(|threshold| tests.iter().map(move |test| (threshold, test))) {
        arms.extend([Expr::call(test.clone(), vec![value.clone(), threshold.clone()])?, Expr::integer(place)]);
        place += 1;
    }
    arms.push(Expr::integer(place));
    Expr::call(Function::Case, arms)
}

/// The value, but one and the same for all below `low`, and for all above `high`.
fn clamp(value: &Expr, low: Expr, high: Expr) -> Result<Expr> {
    let step = match low.ty() {
        Type::Timestamp | Type::Timestamptz => {
            Expr::Literal(Value::Interval(Interval { months: 0, days: 1, micros: 0 }), Type::Interval)
        }
        _ => Expr::integer(1),
    };
    let arm = |beyond, toward, end: Expr| -> Result<[Expr; 2]> {
        let outside = Expr::call(toward, vec![end.clone(), step.clone()])?.simplify()?;
        Ok([Expr::call(beyond, vec![value.clone(), end])?, outside])
    };
    let arms = [arm(Function::Less, Function::Subtract, low)?, arm(Function::Greater, Function::Add, high)?];
    Expr::call(Function::Case, arms.into_iter().flatten().chain([value.clone()]).collect())
}

/// A condition on captured values that holds wherever some scenario makes `condition` hold. None, if none is known.
fn possibly(condition: &Expr, varies: &[&Vary], declaration: &Declaration) -> Option<Expr> {
    if let Expr::Call { function: function @ (Function::And | Function::Or), args, .. } = condition {
        let args = args.iter().map(|arg| possibly(arg, varies, declaration));
        return Some(match function {
            Function::And => Expr::all(args.flatten()),
            _ => Expr::any(args.collect::<Option<Vec<_>>>()?),
        });
    }
    if let Some((function, value, bound)) = comparison(condition)
        && let Some(Reach::Between(low, high)) = reach(bound, declaration)
    {
        let compare =
            |function, end| possibly(&Expr::call(function, vec![value.clone(), end]).ok()?, varies, declaration);
        return match function {
            Function::Greater | Function::GreaterOrEqual => compare(function, low),
            Function::Less | Function::LessOrEqual => compare(function, high),
            Function::Equal => {
                Some(Expr::all([compare(Function::GreaterOrEqual, low)?, compare(Function::LessOrEqual, high)?]))
            }
            _ => None,
        };
    }
    let mut unknowns = vec![];
    condition.walk(&mut |part| {
        if matches!(part, Expr::Parameter(..) | Expr::Column(_)) && !unknowns.contains(&part) {
            unknowns.push(part);
        }
    });
    let (mut cases, mut unbounded) = (vec![condition.clone()], vec![]);
    for unknown in unknowns {
        let values = match unknown {
            Expr::Column(column) => values_of(*column, varies, declaration, &mut unbounded)?,
            _ => match reach(unknown, declaration)? {
                Reach::List(values) => values,
                Reach::Between(..) => return None,
            },
        };
        let is_listed = values.iter().any(|value| value.literal().is_some());
        if cases.len() * values.len() > MAX_CASES || (is_listed && condition.tells_synonyms_apart(unknown)) {
            return None;
        }
        cases = cases.iter().flat_map(|case| values.iter().map(|value| substituted(case, unknown, value))).collect();
    }
    Some(Expr::any(unbounded.into_iter().chain(cases)))
}

/// The values that a scenario can leave in a column. In rows that meet a condition in `unbounded` it can leave any.
fn values_of(
    column: Column,
    varies: &[&Vary],
    declaration: &Declaration,
    unbounded: &mut Vec<Expr>,
) -> Option<Vec<Expr>> {
    let position_in =
        |vary: &Vary| vary.after.iter().find(|(_, after)| *after == column).map(|(position, _)| *position);
    let Some((vary, position)) = varies.iter().find_map(|vary| Some((vary, position_in(vary)?))) else {
        return Some(vec![column.into()]);
    };
    if position == PRESENT {
        return None;
    }
    let mut values = vec![vary.before.iter().find(|(at, _)| *at == position)?.1.into()];
    for (class, scope) in &vary.classes {
        let Allowed::Update(set) = &declaration.classes[*class].action else { continue };
        match set.iter().find(|(at, _)| *at == position) {
            Some((_, Domain::List(list))) => {
                values.extend(list.iter().map(|value| Expr::Literal(value.clone(), column.ty)))
            }
            Some(_) => unbounded.push((*scope)?.into()),
            None => {}
        }
    }
    Some(values)
}
