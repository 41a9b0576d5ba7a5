//! Constant folding, in the order of PostgreSQL's `eval_const_expressions`, since that decides which errors are seen.
//!
//! PostgreSQL's planner leaves a call that is *stable*, which may depend on a setting, and all that is around it. A
//! call has its settings written into it, so we fold most of those too. Only if that fails are they left, to fail once there is a row.

use crate::{Expr, Function, Result, Type, Value};

/// What becomes of a stable call whose arguments are constants.
#[derive(Clone, Copy, PartialEq)]
enum Stable {
    Folded,
    Left,
}

impl Expr {
    /// Computes its constant parts, and drops the branches that they decide. A part that fails is an error, as it is
    /// in PostgreSQL's planner, whether or not a row would reach it.
    pub fn simplify(self) -> Result<Expr> {
        match self.contains(&Expr::is_stable_call) {
            true => self.clone().fold(Stable::Folded).or_else(|_| self.fold(Stable::Left)),
            false => self.fold(Stable::Folded),
        }
    }

    /// As [`Expr::simplify`], for a condition or a count from which PostgreSQL estimates rows. To do so it computes the
    /// stable parts too, if they are the whole or one side of a test.
    pub fn simplify_estimated(self) -> Result<Expr> {
        let simple = self.simplify()?;
        if simple.contains(&Expr::is_stable_call) {
            simple.estimate()?;
        }
        Ok(simple)
    }

    /// Folds no more than PostgreSQL's planner does.
    pub fn simplify_as_planned(self) -> Result<Expr> {
        self.fold(Stable::Left)
    }

    /// Whether the outermost call is stable, whatever its arguments are. A cast to its own type marks a value that is.
    pub fn is_stable_call(&self) -> bool {
        use Function::*;
        let Expr::Call { function, args, ty } = self else { return false };
        let has_zone = |arg: &Expr| arg.ty() == Type::Timestamptz;
        match function {
            Cast => args[0].ty() == *ty || args[0].ty().has_stable_cast_to(*ty),
            Local(..) => true,
            _ if function.shows_values() => true,
            Add | Subtract => *ty == Type::Timestamptz,
            DateTrunc | Extract | DatePart => args.iter().any(has_zone),
            _ if function.is_comparison() || matches!(function, Same | NullIf) => {
                has_zone(&args[0]) != has_zone(&args[1])
            }
            _ => is_never_folded(function, args, *ty),
        }
    }

    fn fold(self, stable: Stable) -> Result<Expr> {
        let Expr::Call { function, args, ty } = self else { return Ok(self) };
        match function {
            Function::And | Function::Or => connective(function, args, stable),
            Function::Case => case(args, ty, stable),
            Function::Coalesce => coalesce(args, ty, stable),
            _ => call(function, args.into_iter().map(|arg| arg.fold(stable)).collect::<Result<_>>()?, ty, stable),
        }
    }

    fn estimate(&self) -> Result<()> {
        let is_constant = |expr: &&Expr| expr.columns().is_empty();
        let compute = |expr: &Expr| expr.clone().fold(Stable::Folded).map(drop);
        match self {
            _ if is_constant(&self) => compute(self),
            Expr::Call { function: Function::And | Function::Or | Function::Not, args, .. } => {
                args.iter().try_for_each(Expr::estimate)
            }
            // `IS TRUE` and `IS FALSE`.
            Expr::Call { function: Function::Same, args, .. }
                if matches!(args[1], Expr::Literal(Value::Bool(_), _)) =>
            {
                args[0].estimate()
            }
            Expr::Call { function: Function::Case | Function::Coalesce, .. } => Ok(()),
            _ => self.args().iter().filter(is_constant).try_for_each(compute),
        }
    }
}

impl Type {
    /// Whether a cast to that type is stable.
    pub fn has_stable_cast_to(self, to: Type) -> bool {
        let has_styles = |ty: Type| ty.is_moment() || ty == Type::Interval;
        let is_stable = |(one, other): (Type, Type)| {
            (one == Type::Timestamptz && other != one) || (one.is_string() && has_styles(other))
        };
        let (from, to) = (self.innermost(), to.innermost());
        [(from, to), (to, from)].into_iter().any(is_stable)
    }
}

fn call(function: Function, mut args: Vec<Expr>, ty: Type, stable: Stable) -> Result<Expr> {
    if function == Function::NullIf && args.iter().any(|arg| arg.literal() == Some(&Value::Null)) {
        return args.swap_remove(0).cast(ty);
    }
    if function.is_strict() && args.iter().any(|arg| arg.literal() == Some(&Value::Null)) {
        return Ok(Expr::null(ty));
    }
    // These two stand for checks that PostgreSQL makes on rows, so without a row they raise nothing.
    let checks_rows = matches!(function, Function::NotNull(_) | Function::Presumed(_) | Function::OnlyRow);
    let is_left = is_never_folded(&function, &args, ty) || matches!(function, Function::Among(_));
    let constant = args.iter().all(|arg| arg.literal().is_some()) && !is_left;
    let call = Expr::Call { function, args, ty };
    let is_folded = constant && (stable == Stable::Folded || !call.is_stable_call());
    match is_folded.then(|| call.evaluate_row(&|_| Value::Null)) {
        Some(Ok(value)) => Ok(Expr::Literal(value, ty)),
        Some(Err(error)) if !checks_rows => Err(error),
        _ => Ok(call),
    }
}

/// The stable calls that are left even where they could be folded. Stored plans are compared, so these stay as they are.
pub(crate) fn is_never_folded(function: &Function, args: &[Expr], ty: Type) -> bool {
    let prints_a_time = || args.iter().any(|arg| matches!(arg.ty(), Type::Date | Type::Timestamp | Type::Timestamptz));
    match function {
        Function::ToChar | Function::ToDate | Function::Concat | Function::ConcatWith => true,
        Function::ToTimestamp => args.len() == 2,
        Function::Cast => ty == Type::Text && prints_a_time(),
        Function::DateTrunc => ty == Type::Timestamptz,
        _ => false,
    }
}

fn connective(function: Function, args: Vec<Expr>, stable: Stable) -> Result<Expr> {
    let decisive = function == Function::Or;
    let mut kept = Vec::with_capacity(args.len());
    for arg in args {
        match arg.fold(stable)? {
            Expr::Literal(Value::Bool(truth), _) if truth == decisive => return Ok(truth.into()),
            Expr::Literal(Value::Bool(_), _) => {}
            null @ Expr::Literal(..) if kept.contains(&null) => {}
            Expr::Call { function: inner, args, .. } if inner == function => kept.extend(args),
            other => kept.push(other),
        }
    }
    Ok(if decisive { Expr::any(kept) } else { Expr::all(kept) })
}

fn case(args: Vec<Expr>, ty: Type, stable: Stable) -> Result<Expr> {
    let (mut kept, mut args) = (Vec::with_capacity(args.len()), args.into_iter());
    let otherwise = loop {
        let first = args.next().expect("a CASE ends with its ELSE").fold(stable)?;
        let Some(then) = args.next() else { break first };
        match first {
            Expr::Literal(Value::Bool(true), _) => break then.fold(stable)?,
            Expr::Literal(..) => {}
            when => kept.extend([when, then.fold(stable)?]),
        }
    };
    if kept.is_empty() {
        return Ok(otherwise);
    }
    kept.push(otherwise);
    Ok(Expr::Call { function: Function::Case, args: kept, ty })
}

fn coalesce(args: Vec<Expr>, ty: Type, stable: Stable) -> Result<Expr> {
    let mut kept = Vec::with_capacity(args.len());
    for arg in args {
        match arg.fold(stable)? {
            Expr::Literal(Value::Null, _) => {}
            last @ Expr::Literal(..) => {
                kept.push(last);
                break;
            }
            other => kept.push(other),
        }
    }
    Ok(match kept.len() {
        0 | 1 => kept.pop().unwrap_or(Expr::null(ty)),
        _ => Expr::Call { function: Function::Coalesce, args: kept, ty },
    })
}
