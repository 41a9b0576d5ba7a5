//! Expressions as PostgreSQL's planner leaves them, which is when it looks for the keys of grouping sets.
//!
//! It has by then folded the constants, moved each `NOT` inwards, made `b` of `b = true`, and merged nested `AND`s and
//! `OR`s. So `k + (1 + 1)` is the key `k + 2`, and `NOT k = 1` is the key `k <> 1`. These forms are only compared.

use exact::{Expr, Function, Type, Value};

use super::spelling::{is_marked, mark, unmark_placeholders};

#[derive(Clone, PartialEq)]
pub(super) enum Planned {
    /// By its text, so that 2.0 and 2.00 differ.
    Constant(Option<String>, Type),
    /// A column, a parameter, or a spelling of `now()`.
    Variable(Expr),
    /// Around what has no opposite.
    Not(Box<Planned>),
    Connected(Connective, Vec<Planned>),
    /// A test that has an opposite, as `=` has `<>`.
    Test {
        function: Function,
        is_opposite: bool,
        args: Vec<Planned>,
    },
    Cast(Box<Planned>, Type),
    Call(Function, Vec<Planned>),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Connective {
    And,
    Or,
}

impl Connective {
    pub fn of(function: &Function) -> Option<Connective> {
        match function {
            Function::And => Some(Connective::And),
            Function::Or => Some(Connective::Or),
            _ => None,
        }
    }

    pub fn denied_if(self, is_denied: bool) -> Connective {
        if (self == Connective::And) == is_denied { Connective::Or } else { Connective::And }
    }
}

impl Planned {
    pub fn of(expr: &Expr) -> Planned {
        let mut expr = expr.clone();
        unmark_placeholders(&mut expr);
        keep_apart(&mut expr);
        Planned::of_folded(&expr.clone().simplify_as_planned().unwrap_or(expr))
    }

    pub fn is_constant(&self) -> bool {
        matches!(self, Planned::Constant(..))
    }

    pub fn connective(&self) -> Option<Connective> {
        if let Planned::Connected(connective, _) = self { Some(*connective) } else { None }
    }

    /// What `negate_clause` makes of it.
    pub fn denied(self) -> Planned {
        match self {
            Planned::Constant(None, _) => self,
            Planned::Not(inner) => *inner,
            Planned::Connected(connective, operands) => {
                Planned::Connected(connective.denied_if(true), operands.into_iter().map(Planned::denied).collect())
            }
            Planned::Test { function, is_opposite, args } => {
                Planned::Test { function, is_opposite: !is_opposite, args }
            }
            other => Planned::Not(Box::new(other)),
        }
    }

    /// What `canonicalize_qual` makes of a condition: an `AND` with a NULL is NULL, an `OR` loses its NULLs, and what all
    /// its operands have in common is taken out of it.
    pub fn factored(self) -> Planned {
        use Connective::{And, Or};
        governor::checkpoint();
        let Planned::Connected(connective, operands) = self else { return self };
        let (mut constants, tests): (Vec<_>, Vec<_>) =
            operands.into_iter().map(Planned::factored).partition(Planned::is_constant);
        if (connective == And || tests.is_empty())
            && let Some(null) = constants.pop()
        {
            return null;
        } else if connective == And {
            return joined(And, tests);
        }
        let whole = joined(Or, tests);
        let arms: Vec<_> = whole.operands(Or).iter().map(|arm| arm.operands(And)).collect();
        let mut common = Vec::new();
        for test in arms.iter().copied().min_by_key(|arm| arm.len()).unwrap_or_default() {
            governor::checkpoint();
            if !common.contains(test) && arms.iter().all(|arm| arm.contains(test)) {
                common.push(test.clone());
            }
        }
        let rests: Vec<Vec<_>> =
            arms.iter().map(|arm| arm.iter().filter(|test| !common.contains(test)).cloned().collect()).collect();
        if !rests.iter().any(Vec::is_empty) {
            common.push(joined(Or, rests.into_iter().map(|rest| joined(And, rest)).collect()));
        }
        joined(And, common)
    }

    /// Whether one of the conjuncts of this condition is the key, or has it among its `AND`s and `OR`s.
    pub fn connects(&self, key: &Planned) -> bool {
        fn has(part: &Planned, key: &Planned) -> bool {
            part == key || matches!(part, Planned::Connected(_, inner) if inner.iter().any(|own| has(own, key)))
        }
        self.operands(Connective::And).iter().any(|conjunct| has(conjunct, key))
    }

    fn operands(&self, connective: Connective) -> &[Planned] {
        match self {
            Planned::Connected(own, operands) if *own == connective => operands,
            _ => std::slice::from_ref(self),
        }
    }

    fn of_folded(expr: &Expr) -> Planned {
        use Function::*;
        governor::checkpoint();
        let (function, args, ty) = match expr {
            Expr::Call { function, args, ty } => (function, args, *ty),
            Expr::Literal(value, ty) => {
                return Planned::Constant(value.to_text(*ty), if ty.is_numeric() { Type::Numeric } else { *ty });
            }
            _ => return Planned::Variable(expr.clone()),
        };
        let mut planned: Vec<_> = args.iter().map(Planned::of_folded).collect();
        cast_integers(function, args, ty, &mut planned);
        let truth = args.iter().enumerate().find_map(|(place, arg)| match arg {
            Expr::Literal(Value::Bool(truth), _) => Some((place, *truth)),
            _ => None,
        });
        let test =
            |function: &Function, is_opposite, args| Planned::Test { function: function.clone(), is_opposite, args };
        match (function, truth) {
            _ if let Some(connective) = Connective::of(function) => connected(connective, planned),
            (Not, _) => planned.remove(0).denied(),
            (Equal | NotEqual, Some((place, truth))) => {
                let other = planned.remove(1 - place);
                if truth == (*function == Equal) { other } else { other.denied() }
            }
            (NotEqual, _) => test(&Equal, true, planned),
            (GreaterOrEqual, _) => test(&Less, true, planned),
            (LessOrEqual, _) => test(&Greater, true, planned),
            (Equal | Less | Greater | IsNull | Like | ILike | In(_), _) => test(function, false, planned),
            // The operator `~`, and `IS TRUE`.
            (RegexLike, _) if !args.iter().any(is_marked) => test(function, false, planned),
            (Same, Some(_)) if is_marked(&args[0]) => test(function, false, planned),
            // `IS NOT DISTINCT FROM` is a `NOT` around `IS DISTINCT FROM`.
            (Same, _) => Planned::Call(Same, planned).denied(),
            (Cast, _) if ty != args[0].ty() && is_marked(&args[0]) && ty.is_moment() => {
                let zone = Planned::Constant(Some("UTC".to_owned()), Type::Text);
                Planned::Call(TimeZone, vec![zone, Planned::of_folded(&args[0].args()[0])])
            }
            (Cast, _) => Planned::Cast(Box::new(planned.remove(0)), ty),
            _ => Planned::Call(function.clone(), planned),
        }
    }
}

/// As [`connected`], but a single operand stands for itself.
fn joined(connective: Connective, mut operands: Vec<Planned>) -> Planned {
    if operands.len() == 1 { operands.remove(0) } else { connected(connective, operands) }
}

fn connected(connective: Connective, operands: Vec<Planned>) -> Planned {
    let mut merged = Vec::new();
    for operand in operands {
        match operand {
            Planned::Connected(own, inner) if own == connective => merged.extend(inner),
            other => merged.push(other),
        }
    }
    // A NULL goes to the end.
    merged.sort_by_key(Planned::is_constant);
    Planned::Connected(connective, merged)
}

/// Casts the integer constants among an operator's arguments where PostgreSQL has no operator for the two types.
fn cast_integers(function: &Function, args: &[Expr], ty: Type, planned: &mut [Planned]) {
    let wanted = match function {
        _ if function.operator().is_some() && args.iter().any(|arg| arg.ty().is_numeric()) => Type::Numeric,
        Function::Modulo => ty,
        _ => return,
    };
    for arg in planned {
        match arg {
            Planned::Constant(_, own) if own.is_integer() => *own = wanted,
            _ => {}
        }
    }
}

/// Keeps our folding from making one of what PostgreSQL tells apart: the spellings of `now()`, `coalesce(NULL, k)` and `k`,
/// and a constant operand that has been cast to a numeric with limits and one that has not.
fn keep_apart(expr: &mut Expr) {
    governor::checkpoint();
    let is_constant = expr.args().iter().all(|arg| arg.literal().is_some());
    let Expr::Call { function, args, ty } = expr else { return };
    if let (Function::Cast, [Expr::Call { function: Function::Coalesce, args: marks, ty: own }]) =
        (&*function, &args[..])
        && own == ty
        && marks.iter().all(|mark| mark.literal().is_some())
    {
        *expr = placeholder(marks.len(), *ty);
        return;
    }
    if *function == Function::Coalesce && !is_constant {
        args.push(placeholder(0, *ty));
    }
    for arg in args {
        unmark_placeholders(arg);
        keep_apart(arg);
        if function.operator().is_some() && !is_constant && has_limits(arg) {
            mark(arg);
        }
    }
}

/// A value that is not folded, and equals no other.
fn placeholder(number: usize, ty: Type) -> Expr {
    Expr::Parameter(usize::MAX - number, ty)
}

fn has_limits(expr: &Expr) -> bool {
    let Expr::Literal(value, ty) = expr else { return false };
    let is_plain =
        [Type::Numeric, Type::Int2.as_numeric(), Type::Int4.as_numeric(), Type::Int8.as_numeric()].contains(ty);
    let is_as_written =
        || value.to_text(*ty).is_none_or(|text| Expr::quoted(&text, Type::Numeric).is_ok_and(|own| own.ty() == *ty));
    ty.is_numeric() && !is_plain && !is_as_written()
}
