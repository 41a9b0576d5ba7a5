//! Arithmetic on numbers that are known only to within a radius.

use std::collections::HashMap;

use exact::{Column, Expr, Function, Numeric, Type, Value};

use super::{call, roundings};
use crate::build::{is_true, not, only_if};

/// Of a value that is only near, and of its radius. Each rule copies operands.
const NODES_MAX: usize = 4000;

/// For each column that is only near its true value, that of its radius.
#[derive(Default)]
pub(super) struct Radii(pub HashMap<Column, Column>);

/// A value, which is NULL just where the true one is. Elsewhere its radius is not NULL either.
pub(super) struct Near {
    pub value: Expr,
    /// None if it is the true value, to its very places.
    pub radius: Option<Expr>,
}

impl Near {
    pub fn radius_or_zero(&self) -> Expr {
        self.radius.clone().unwrap_or_else(zero)
    }
}

impl Radii {
    pub fn has_any(&self, columns: impl IntoIterator<Item = Column>) -> bool {
        columns.into_iter().any(|column| self.0.contains_key(&column))
    }

    /// None if it does something to such a column for which there is no rule, or too much.
    pub fn of(&self, expr: &Expr) -> Option<Near> {
        use Function::*;
        let Expr::Call { function, args, ty } = expr else {
            let radius = if let Expr::Column(column) = expr { self.0.get(column).copied() } else { None };
            return Some(Near { value: expr.clone(), radius: radius.map(Expr::from) });
        };
        let near: Vec<Near> = args.iter().map(|arg| self.of(arg)).collect::<Option<_>>()?;
        let (args, radii): (Vec<_>, Vec<_>) = near.iter().map(|own| (own.value.clone(), own.radius_or_zero())).unzip();
        let with = |args: Vec<Expr>| Expr::Call { function: function.clone(), args, ty: *ty };
        let is_exact = |place: usize| near[place].radius.is_none();
        let both = || call(Add, [&radii[0], &radii[1]]);
        let may_be_equal = || may_be_zero(&call(Subtract, [&args[0], &args[1]])?, &both()?);
        let (doubt, radius) = match function {
            _ if (0..args.len()).all(is_exact) => (None, None),
            IsNull => (None, None),
            Cast | Negate | Abs if *ty == Type::Numeric => (None, Some(radii[0].clone())),
            Cast | Round | Truncate | Ceil | Floor if ty.is_number() => {
                let at = |side| Some(with([&[call(side, [&args[0], &radii[0]])?], &args[1..]].concat()));
                (Some(call(NotEqual, [&at(Subtract)?, &at(Add)?])?), None)
            }
            Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual => (Some(may_be_equal()?), None),
            NullIf => (Some(may_be_equal()?), near[0].radius.clone()),
            Add | Subtract => (None, Some(both()?)),
            Multiply if is_exact(0) || is_exact(1) => {
                let factor = usize::from(is_exact(1));
                (None, Some(call(Multiply, [&call(Abs, [&args[factor]])?, &radii[1 - factor]])?))
            }
            Multiply => {
                let largest = call(Add, [&call(Abs, [&args[0]])?, &radii[0]])?;
                let own = call(Multiply, [&call(Abs, [&args[1]])?, &radii[0]])?;
                (None, Some(call(Add, [&call(Multiply, [&largest, &radii[1]])?, &own])?))
            }
            // The true divisor is at least half of this one. Both quotients are rounded, and so is the radius.
            Divide => {
                let [size, divisor] = [call(Abs, [&with(args.clone())])?, call(Abs, [&args[1]])?];
                let moved = call(Add, [&radii[0], &call(Multiply, [&size, &radii[1]])?])?;
                let moved = call(Divide, [&call(Multiply, [&moved, &Expr::integer(3)])?, &divisor])?;
                let doubt = may_be_zero(&args[1], &call(Multiply, [&radii[1], &Expr::integer(2)])?)?;
                let radius = call(Add, [&moved, &call(Multiply, [&size, &roundings(2)])?])?;
                ((!is_exact(1)).then_some(doubt), Some(radius))
            }
            Coalesce | Greatest | Least => (None, Some(Expr::call(Greatest, radii).ok()?)),
            Case => {
                let own = |(arg, radius): (&Expr, Expr)| if arg.ty() == Type::Bool { arg.clone() } else { radius };
                (None, Some(Expr::call(Case, args.iter().zip(radii).map(own).collect()).ok()?))
            }
            _ => return None,
        };
        radius.as_ref().is_none_or(|radius| [radius.ty(), *ty] == [Type::Numeric; 2]).then_some(())?;
        let is_sure = doubt.map_or(true.into(), |doubt| Expr::Call {
            function: Presumed("a sum of quotients is too near to where it is rounded or compared".into()),
            args: vec![only_if(not(is_true(doubt)), true.into())],
            ty: Type::Bool,
        });
        let is_changed = !(0..args.len()).all(is_exact);
        let value = only_if(is_sure, with(args));
        let fits = !is_changed || radius.iter().chain([&value]).all(|expr| expr.fits(NODES_MAX));
        fits.then_some(Near { value, radius })
    }
}

/// Whether the true value may lie on the other side of zero, or on it.
fn may_be_zero(value: &Expr, radius: &Expr) -> Option<Expr> {
    let is_within = call(Function::LessOrEqual, [&call(Function::Abs, [value])?, radius])?;
    Some(Expr::all([is_within, call(Function::Greater, [radius, &zero()])?]))
}

fn zero() -> Expr {
    Expr::Literal(Value::Numeric(Numeric::new(0, 0)), Type::Numeric)
}
