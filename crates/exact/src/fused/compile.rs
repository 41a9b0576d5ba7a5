//! From an expression to a program, by PostgreSQL's rules for scales and NULLs. None, wherever a rule gives up.

use std::collections::BTreeMap;

use super::bounded::Bounded;
use super::emit::{Emitter, FloatColumn};
use super::input::Definition;
use super::operation::Operation;
use super::replaced::Replaced;
use super::set::Set;
use crate::calendar::DAY;
use crate::{Column, Expr, Function, Members, Rounding, Type, Value, draw};

/// Far below the scale at which PostgreSQL begins to round products, or stops adding places to quotients.
const SCALE_MAX: u32 = 60;

/// Longer programs are not compiled, which bounds the time and the tiles that one takes.
const STEPS_MAX: usize = 2048;
/// Columns that are defined by each other nest no deeper than this, with the calls between them.
const DEPTH_MAX: usize = 200;

pub(super) struct Compiler<'a> {
    pub define: &'a mut dyn FnMut(Column) -> Option<Definition>,
    pub columns: BTreeMap<Column, Number>,
    pub emitter: Emitter,
    /// Whether quotients are worked out to their last digit, which only a sum of them needs.
    pub wants_whole_quotients: bool,
    pub replacements: Vec<Replaced>,
    /// The steps that a sieve reads to tell [groups](super::Kernel::groups) apart, if it has any.
    pub groups: Vec<usize>,
    depth: usize,
}

/// A value in each row: `digits` × 10^-`scale`. Truths and moments have a scale of zero.
#[derive(Clone, Copy)]
pub(super) struct Number {
    pub digits: FloatColumn,
    pub scale: i32,
    /// How many places it shows, if that is known. A quotient may show more than the scale.
    pub places: Option<FloatColumn>,
    /// If it is exact in some rows only, the place of its [`Replaced`].
    pub replaced: Option<usize>,
}

/// Whether the outermost part is one that can be compiled, if its ranges allow.
pub(super) fn knows(expr: &Expr) -> bool {
    use Function::*;
    let has_digits = |ty: Type| ty.is_number() || ty.is_moment() || ty == Type::Bool;
    match expr {
        Expr::Call { function, args, ty } if has_digits(*ty) => match function {
            And | Or | Not | IsNull | Case | Coalesce | NullIf | Greatest | Least | Same | In(_) => true,
            Add | Subtract | Multiply | Divide | Modulo | Quotient | Negate | Abs | Floor | Ceil | Scale => true,
            Round | Truncate => args[1..].iter().all(|places| matches!(places.literal(), Some(Value::Int(0..)))),
            Draw => true,
            Cast => ty.is_number() && args[0].ty().is_number(),
            _ => function.is_comparison(),
        },
        Expr::Column(_) | Expr::Literal(..) => has_digits(expr.ty()),
        _ => false,
    }
}

impl Number {
    pub fn fixed(digits: FloatColumn, scale: i32) -> Number {
        Number { digits, scale, places: Some(FloatColumn::integer(scale.into())), replaced: None }
    }
}

impl<'a> Compiler<'a> {
    pub fn new(define: &'a mut dyn FnMut(Column) -> Option<Definition>) -> Compiler<'a> {
        let (columns, emitter) = (BTreeMap::new(), Emitter::new());
        Compiler {
            define,
            columns,
            emitter,
            wants_whole_quotients: false,
            replacements: vec![],
            groups: vec![],
            depth: 0,
        }
    }

    pub fn number(&mut self, expr: &Expr) -> Option<Number> {
        (self.depth < DEPTH_MAX && self.emitter.steps.len() < STEPS_MAX).then_some(())?;
        let reached = self.emitter.reached;
        self.depth += 1;
        let number = self.known_number(expr);
        self.depth -= 1;
        self.emitter.reached = reached;
        number
    }

    fn known_number(&mut self, expr: &Expr) -> Option<Number> {
        let number = match expr {
            _ if !knows(expr) => self.temporal(expr)?,
            Expr::Column(column) => self.column(*column)?,
            Expr::Literal(Value::Null, ty) => Number::fixed(FloatColumn::NULL, ty.scale().into()),
            Expr::Literal(Value::Bool(truth), _) => Number::fixed(FloatColumn::integer((*truth).into()), 0),
            Expr::Literal(value @ Value::Numeric(number), _) => {
                Number::fixed(FloatColumn::integer(value.digits()?), number.scale.into())
            }
            Expr::Literal(value, _) => Number::fixed(FloatColumn::integer(value.digits()?), 0),
            Expr::Call { function, args, ty } => {
                let number = self.call(function, args, *ty)?;
                // An operation on decimals cannot leave its type, whose precision was worked out for it.
                match ty.digit_range().filter(|_| *function == Function::Cast || !ty.is_numeric()) {
                    Some(legal) => Number { digits: self.emitter.within(number.digits, legal)?, ..number },
                    None => number,
                }
            }
            Expr::Parameter(..) => return None,
        };
        let has_its_scale = expr.ty() == Type::Numeric || number.scale == i32::from(expr.ty().scale());
        (has_its_scale && number.scale.unsigned_abs() <= SCALE_MAX && number.digits.is_sound()).then_some(number)
    }

    fn call(&mut self, function: &Function, args: &[Expr], ty: Type) -> Option<Number> {
        use Function::*;
        if *function == Cast && ty != Type::Numeric {
            return self.round(&args[0], ty.scale().into(), Rounding::Nearest);
        }
        if let Some(rounding) = function.rounding() {
            let places = args.get(1).map_or(Some(0), |places| places.literal()?.digits()?.try_into().ok())?;
            return self.round(&args[0], places, rounding);
        }
        if *function == Case {
            return self.case(args);
        }
        let mut numbers = args.iter().map(|arg| self.number(arg)).collect::<Option<Vec<_>>>()?;
        if let [a, b] = args
            && a.ty().is_moment()
            && b.ty().is_moment()
            && (a.ty() == Type::Date) != (b.ty() == Type::Date)
        {
            (function.is_comparison() || *function == Same).then_some(())?;
            let days = &mut numbers[usize::from(b.ty() == Type::Date)].digits;
            *days = self.emitter.times(*days, FloatColumn::integer(DAY.into()));
        }
        match (function, &numbers[..]) {
            (In(members), &[a]) => Some(Number::fixed(self.member(a, args[0].ty(), members)?, 0)),
            (Coalesce, [first, rest @ ..]) => rest.iter().try_fold(*first, |a, b| self.coalesce(a, *b)),
            (Greatest | Least, [first, rest @ ..]) => {
                rest.iter().try_fold(*first, |a, b| self.extreme(*function == Greatest, a, *b))
            }
            _ => {
                let result = self.apply(function, &numbers, ty)?;
                Some(self.with_replaced(result, function, &numbers, ty))
            }
        }
    }

    /// A function that computes its result, and does not choose it.
    pub fn apply(&mut self, function: &Function, numbers: &[Number], ty: Type) -> Option<Number> {
        use Function::*;
        let truth = |digits| Number::fixed(digits, 0);
        let emitter = &mut self.emitter;
        Some(match (function, numbers) {
            (Cast, &[a]) => a,
            (Negate, &[a]) => Number { digits: emitter.negated(a.digits), ..a },
            (Abs, &[a]) => Number { digits: emitter.abs(a.digits), ..a },
            (Scale, &[a]) => {
                let is_null = emitter.is_null(a.digits);
                Number::fixed(emitter.choose(is_null, FloatColumn::NULL, a.places?), 0)
            }
            (Draw, &[seed, key]) => Number::fixed(emitter.draw(seed.digits, key.digits)?, draw::PLACES.into()),
            (Not, &[a]) => truth(emitter.not(a.digits)),
            (IsNull, &[a]) => truth(emitter.is_null(a.digits)),
            (And | Or, _) => truth(emitter.connect(*function == Or, numbers.iter().map(|number| number.digits))?),
            (Add, &[a, b]) => self.aligned(a, b, |emitter, a, b| Some(emitter.plus(a, b)))?,
            (Subtract, &[a, b]) => self.aligned(a, b, |emitter, a, b| {
                let b = emitter.negated(b);
                Some(emitter.plus(a, b))
            })?,
            (Modulo, &[a, b]) => self.aligned(a, b, Emitter::remainder)?,
            (Multiply, &[a, b]) => Number {
                digits: emitter.times(a.digits, b.digits),
                scale: a.scale + b.scale,
                places: a.places.zip(b.places).map(|(a, b)| emitter.plus(a, b)),
                replaced: None,
            },
            (Divide, &[a, b]) if ty == Type::Numeric => self.over(a, b)?,
            (Divide | Quotient, &[a, b]) => self.quotient(a, b, 0, Rounding::Truncate)?,
            (_, &[a, b]) if function.is_comparison() => truth(self.compare(function, a, b)?),
            (NullIf, &[a, b]) => {
                let equal = self.compare(&Equal, a, b)?;
                Number { digits: self.emitter.choose(equal, FloatColumn::NULL, a.digits), ..a }
            }
            (Same, &[a, b]) => {
                let nulls = [emitter.is_null(a.digits), emitter.is_null(b.digits)];
                let (both_null, equal) = (emitter.times(nulls[0], nulls[1]), self.compare(&Equal, a, b)?);
                truth(self.emitter.coalesce(equal, both_null))
            }
            _ => return None,
        })
    }

    fn case(&mut self, args: &[Expr]) -> Option<Number> {
        let (branches, [otherwise]) = args.as_chunks::<2>() else { return None };
        let (mut chosen, no) = (vec![], FloatColumn::integer(0));
        for [when, then] in branches {
            let (open, when) = (self.emitter.reached, self.number(when)?.digits);
            self.emitter.reached = self.emitter.choose(when, open, no);
            chosen.push((when, self.number(then)?));
            self.emitter.reached = self.emitter.choose(when, no, open);
        }
        let otherwise = self.number(otherwise)?;
        chosen.into_iter().try_rfold(otherwise, |no, (when, yes)| self.choose(when, yes, no))
    }

    fn member(&mut self, value: Number, ty: Type, members: &Members) -> Option<FloatColumn> {
        value.digits.bounded.is_exact().then_some(())?;
        let (set, emitter) = (Set::of(members, ty, value.scale.try_into().ok()?)?, &mut self.emitter);
        let found = if let Some(few) = set.few() {
            let equal =
                |member: &i64| emitter.compare(&Function::Equal, value.digits, FloatColumn::integer((*member).into()));
            let truths = Vec::from_iter(few.iter().map(equal));
            emitter.connect(true, truths.into_iter())?
        } else {
            let operation = Operation::Member(emitter.steps.sets.len());
            emitter.steps.sets.push(set);
            emitter.emit(operation, &[value.digits], Bounded::truth(value.digits.bounded.nullable))
        };
        Some(if members.has_null() { self.emitter.choose(found, found, FloatColumn::NULL) } else { found })
    }

    /// The digits at another scale.
    fn rescaled(&mut self, number: Number, scale: i32) -> Option<FloatColumn> {
        let power = FloatColumn::power_of_ten(scale.abs_diff(number.scale));
        if scale >= number.scale {
            Some(self.emitter.times(number.digits, power))
        } else {
            self.emitter.over(number.digits, power)
        }
    }

    /// The digits of both at the larger scale, and that scale.
    pub fn align(&mut self, a: Number, b: Number) -> Option<(FloatColumn, FloatColumn, i32)> {
        let scale = a.scale.max(b.scale);
        Some((self.rescaled(a, scale)?, self.rescaled(b, scale)?, scale))
    }

    /// An operation on aligned digits, whose result shows as many places as either operand.
    fn aligned(
        &mut self,
        a: Number,
        b: Number,
        f: fn(&mut Emitter, FloatColumn, FloatColumn) -> Option<FloatColumn>,
    ) -> Option<Number> {
        let (left, right, scale) = self.align(a, b)?;
        let places = a.places.zip(b.places).map(|(a, b)| self.emitter.extreme(true, a, b));
        Some(Number { digits: f(&mut self.emitter, left, right)?, scale, places, replaced: None })
    }

    fn compare(&mut self, function: &Function, a: Number, b: Number) -> Option<FloatColumn> {
        let compare = |compiler: &mut Self, [a, b]: [Number; 2]| {
            let (a, b, _) = compiler.align(a, b)?;
            Some(Number::fixed(compiler.emitter.compare(function, a, b), 0))
        };
        Some(self.decided([a, b], compare)?.digits)
    }

    fn choose(&mut self, when: FloatColumn, yes: Number, no: Number) -> Option<Number> {
        let (a, b, scale) = self.align(yes, no)?;
        let places = yes.places.zip(no.places).map(|(a, b)| self.emitter.choose(when, a, b));
        let chosen = Number { digits: self.emitter.choose(when, a, b), scale, places, replaced: None };
        Some(self.with_replaced_choice(chosen, when, [yes, no]))
    }

    fn coalesce(&mut self, first: Number, second: Number) -> Option<Number> {
        let (a, b, _) = self.align(first, second)?;
        let is_null = self.emitter.is_null(a);
        Some(Number { digits: self.emitter.coalesce(a, b), ..self.choose(is_null, second, first)? })
    }

    /// Of equal values the first is kept, with its places.
    fn extreme(&mut self, greatest: bool, first: Number, second: Number) -> Option<Number> {
        let (a, b, _) = self.align(first, second)?;
        let digits = self.emitter.extreme(greatest, a, b);
        let is_better = self.emitter.compare(if greatest { &Function::Greater } else { &Function::Less }, b, a);
        let is_null = self.emitter.is_null(a);
        let is_second = self.emitter.coalesce(is_better, is_null);
        let chosen = self.choose(is_second, second, first)?;
        let mut number = Number { digits, ..chosen };
        number.digits.low = chosen.digits.low;
        Some(self.with_replaced_extreme(number, greatest, [first, second]))
    }

    /// The exact quotient, rounded once.
    fn quotient(&mut self, a: Number, b: Number, places: i32, rounding: Rounding) -> Option<Number> {
        let shift = places + b.scale - a.scale;
        let dividend = self.rescaled(a, a.scale + shift.max(0))?;
        let divisor = self.rescaled(b, b.scale - shift.min(0))?;
        Some(Number::fixed(self.emitter.quotient(dividend, divisor, rounding)?, places))
    }

    fn round(&mut self, argument: &Expr, places: i32, rounding: Rounding) -> Option<Number> {
        (places.unsigned_abs() <= SCALE_MAX).then_some(())?;
        let number = match argument {
            // Small integers' quotient rounds as PostgreSQL's does (`rounded_quotient`), and even its ties are sure.
            Expr::Call { function: Function::Divide, args, ty: Type::Numeric } => {
                let dividend = self.number(&args[0])?;
                let divisor = self.number(&args[1])?;
                if let Some(exact) = self.quotient(dividend, divisor, places, rounding) {
                    return Some(exact);
                }
                let near = self.over(dividend, divisor)?;
                self.with_replaced(near, &Function::Divide, &[dividend, divisor], Type::Numeric)
            }
            _ => self.number(argument)?,
        };
        let is_whole = number.digits.bounded.is_exact() || number.digits.low.is_some();
        if is_whole && places >= number.scale {
            return Some(Number::fixed(self.rescaled(number, places)?, places));
        }
        // A value that stands in for another is seldom a half, and it is not worth the steps until many rows were.
        let is_followed = rounding != Rounding::Nearest || self.emitter.settles_ties;
        let number = Number { replaced: number.replaced.filter(|_| is_followed), ..number };
        self.decided([number], |compiler, [number]| compiler.rounded(number, places, rounding))
    }

    fn rounded(&mut self, number: Number, places: i32, rounding: Rounding) -> Option<Number> {
        if number.digits.bounded.is_exact() && places >= number.scale {
            return Some(Number::fixed(self.rescaled(number, places)?, places));
        }
        let exact = self.quotient(number, Number::fixed(FloatColumn::integer(1), 0), places, rounding);
        let dropped = u32::try_from(number.scale - places).ok().filter(|dropped| *dropped > 0);
        exact
            .or_else(|| Some(Number::fixed(self.emitter.round_whole(number.digits, dropped?, rounding)?, places)))
            .or_else(|| {
                let digits = self.rescaled(number, places)?;
                Some(Number::fixed(self.emitter.round(digits, rounding)?, places))
            })
    }
}
