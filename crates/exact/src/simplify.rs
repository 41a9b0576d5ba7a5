//! Constant folding, in the order of PostgreSQL's `eval_const_expressions`, since that decides which errors are seen.

use crate::{Expr, Function, Result, Type, Value};

impl Expr {
    /// Computes its constant parts, and drops the branches that they decide. A part that fails is an error, as it is
    /// in PostgreSQL's planner, whether or not a row would reach it.
    pub fn simplify(self) -> Result<Expr> {
        let Expr::Call { function, args, ty } = self else { return Ok(self) };
        match function {
            Function::And | Function::Or => connective(function, args),
            Function::Case => case(args, ty),
            Function::Coalesce => coalesce(args, ty),
            _ => call(function, args.into_iter().map(Expr::simplify).collect::<Result<_>>()?, ty),
        }
    }
}

fn call(function: Function, mut args: Vec<Expr>, ty: Type) -> Result<Expr> {
    if function == Function::NullIf && args.iter().any(|arg| arg.literal() == Some(&Value::Null)) {
        return args.swap_remove(0).cast(ty);
    }
    if function.is_strict() && args.iter().any(|arg| arg.literal() == Some(&Value::Null)) {
        return Ok(Expr::null(ty));
    }
    // These two stand for checks that PostgreSQL makes on rows, so without a row they raise nothing.
    let checks_rows = matches!(function, Function::NotNull(_) | Function::Presumed(_) | Function::OnlyRow);
    let constant = args.iter().all(|arg| arg.literal().is_some()) && !is_stable(&function, &args, ty);
    let call = Expr::Call { function, args, ty };
    match constant.then(|| call.evaluate_row(&|_| Value::Null)) {
        Some(Ok(value)) => Ok(Expr::Literal(value, ty)),
        Some(Err(error)) if !checks_rows => Err(error),
        _ => Ok(call),
    }
}

/// Whether the call depends on settings in PostgreSQL, whose planner then folds neither it nor what is around it.
pub(crate) fn is_stable(function: &Function, args: &[Expr], ty: Type) -> bool {
    let prints_a_time = || args.iter().any(|arg| matches!(arg.ty(), Type::Date | Type::Timestamp | Type::Timestamptz));
    match function {
        Function::ToChar | Function::ToDate | Function::Concat | Function::ConcatWith => true,
        Function::ToTimestamp => args.len() == 2,
        Function::Cast => ty == Type::Text && prints_a_time(),
        Function::DateTrunc => ty == Type::Timestamptz,
        _ => false,
    }
}

fn connective(function: Function, args: Vec<Expr>) -> Result<Expr> {
    let decisive = function == Function::Or;
    let mut kept = Vec::with_capacity(args.len());
    for arg in args {
        match arg.simplify()? {
            Expr::Literal(Value::Bool(truth), _) if truth == decisive => return Ok(truth.into()),
            Expr::Literal(Value::Bool(_), _) => {}
            null @ Expr::Literal(..) if kept.contains(&null) => {}
            Expr::Call { function: inner, args, .. } if inner == function => kept.extend(args),
            other => kept.push(other),
        }
    }
    Ok(if decisive { Expr::any(kept) } else { Expr::all(kept) })
}

fn case(args: Vec<Expr>, ty: Type) -> Result<Expr> {
    let (mut kept, mut args) = (Vec::with_capacity(args.len()), args.into_iter());
    let otherwise = loop {
        let first = args.next().expect("a CASE ends with its ELSE").simplify()?;
        let Some(then) = args.next() else { break first };
        match first {
            Expr::Literal(Value::Bool(true), _) => break then.simplify()?,
            Expr::Literal(..) => {}
            when => kept.extend([when, then.simplify()?]),
        }
    };
    if kept.is_empty() {
        return Ok(otherwise);
    }
    kept.push(otherwise);
    Ok(Expr::Call { function: Function::Case, args: kept, ty })
}

fn coalesce(args: Vec<Expr>, ty: Type) -> Result<Expr> {
    let mut kept = Vec::with_capacity(args.len());
    for arg in args {
        match arg.simplify()? {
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
