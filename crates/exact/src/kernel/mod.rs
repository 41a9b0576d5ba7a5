//! Shortcuts that compute a function for a whole vector at once.
//!
//! A kernel never raises an error. It returns `None` when it meets anything hard: a value beyond 128 bits, a zero
//! divisor, a result out of its type's range. The rows then go through [`crate::scalar`], which decides.

mod bucket;
pub(crate) mod compress;
mod digits;
mod divide;
mod duration;
pub mod lanes;
mod nested;
mod number;
mod runs;
pub(crate) mod text;

use arrow::buffer::{BooleanBuffer, NullBuffer};

pub(crate) use self::digits::Digits;
pub(crate) use self::divide::{FLOAT_EXACT, float, whole};
pub(crate) use self::duration::Duration;
pub use self::number::MAX_KERNEL_SCALE;
pub(crate) use self::number::Number;
pub(crate) use self::runs::{fold_interleaved, fold_runs, sum_groups};
use self::text::Texts;
use crate::calendar::{DAY, MINUTE, Unit};
use crate::nested::code;
use crate::numeric::Rounding;
use crate::scalar::like::{Pattern, matches_plainly};
use crate::{Builder, Data, Function, Type, Value, Vector, draw};

/// A function that needs all its arguments, of which there is at least one.
pub(crate) fn apply(function: &Function, args: &[Vector], ty: Type) -> Option<Vector> {
    use Function::*;
    let len = args[0].len;
    match (function, args) {
        (IsNull, [arg]) => Some(Vector::booleans(!&arg.present(), None)),
        (NotNull(_) | Presumed(_), [arg]) => arg.validity().is_none().then(|| arg.clone()),
        (Canonical, [arg]) if !ty.has_synonyms() => Some(arg.clone()),
        (OnlyRow, [count, value]) => (Number::of(count)?.digits.range().1 <= 1).then(|| value.clone()),
        (Same, [a, b]) => {
            let (a_present, b_present) = (a.present(), b.present());
            let both = &a_present & &b_present;
            let equal = if both.count_set_bits() == 0 { both } else { &both & &compare(function, a, b)? };
            Some(Vector::booleans(&equal | &!&(&a_present | &b_present), None))
        }
        (NullIf, [a, b]) => {
            let equal = apply(&Equal, &[a.clone(), b.clone()], Type::Bool)?.truths();
            Some(Vector::select(&equal, &Vector::constant(Value::Null, ty, len), a))
        }
        (Greatest | Least, [first, rest @ ..]) => {
            rest.iter().try_fold(first.clone(), |best, next| extreme(function, &best, next))
        }
        (Hash, [arg]) if arg.ty.is_integer() && arg.validity().is_none() => {
            Some(Vector::narrow(lanes::map(&arg.hashes(), |hash| i64::MIN.wrapping_add_unsigned(hash)), ty, None))
        }
        (Lookup(mapping), key) => Some(mapping.get_all(key)),
        (Concat, _) => Some(Vector { ty, len, data: Data::Text(text::written(args)?), nulls: None }),
        _ if !function.is_strict() => None,
        _ if args.iter().any(Vector::is_all_null) => Some(Vector::constant(Value::Null, ty, len)),
        _ => strict(function, args, ty, nulls_of(args)),
    }
}

fn nulls_of(args: &[Vector]) -> Option<NullBuffer> {
    args.iter().fold(None, |nulls, arg| NullBuffer::union(nulls.as_ref(), arg.validity().as_ref()))
}

fn strict(function: &Function, args: &[Vector], ty: Type, nulls: Option<NullBuffer>) -> Option<Vector> {
    use Function::*;
    let len = args[0].len;
    if (args[0].ty.is_nested() || (args[0].ty.is_coded() && *function == Canonical))
        && let Some(values) = nested::apply(function, args, ty, nulls.as_ref())
    {
        return Some(values);
    }
    let bits = match (function, args) {
        (Not, [arg]) => !&arg.bits()?,
        (_, [a, b]) if function.is_comparison() => compare(function, a, b)?,
        (In(members), [arg]) => {
            let found = members.find(arg)?;
            let unknown = members.has_null().then(|| NullBuffer::new(found.clone()));
            return Some(Vector::booleans(found, NullBuffer::union(nulls.as_ref(), unknown.as_ref())));
        }
        (Like, [text, patterns @ Vector { data: Data::Text(_), .. }]) => {
            let (texts, patterns) = (Texts::of(text)?, Texts::of(patterns)?);
            (0..len).map(|row| matches_plainly(texts.at(row), patterns.at(row))).collect::<Option<_>>()?
        }
        (Like | ILike, [text, pattern, escape @ ..]) => {
            let escape = escape.first().map_or(Some("\\"), constant_text)?;
            let (texts, pattern) =
                (Texts::of(text)?, Pattern::new(constant_text(pattern)?, escape, *function == ILike).ok()?);
            BooleanBuffer::collect_bool(len, |row| pattern.matches(texts.at(row)))
        }
        // A `character` of a fixed length is held as its cast to `text`.
        (Cast, [arg]) if ty == Type::Text && arg.ty.is_character() => {
            return (!arg.ty.has_synonyms()).then(|| Vector { ty, ..arg.clone() });
        }
        (Cast | Padded, [arg]) if ty == Type::Text && arg.ty.is_coded() => {
            return Some(Vector { ty, len, data: Data::Text(text::written(args)?), nulls });
        }
        _ if args.iter().any(|arg| arg.ty.is_nested() || arg.ty.is_coded()) => return None,
        (WidthBucket, _) => return bucket::width_bucket(args, nulls),
        (Varchar { chars, .. }, [arg @ Vector { data: Data::Text(texts), .. }]) => {
            return texts.lengths().all(|bytes| bytes <= *chars).then(|| arg.clone());
        }
        (Cast, [arg]) if ty == Type::Text && arg.ty.is_held_as_text() => return Some(Vector { ty, ..arg.clone() }),
        (Cast, [arg]) if ty == Type::Time && arg.ty.is_moment() => {
            let day = Digits::Constant(DAY.into());
            let since_midnight = micros(arg)?.remainder(&day)?.plus(&day)?.remainder(&day)?;
            return finish(Number::fixed(since_midnight, 0), ty, len, nulls, false);
        }
        (Cast, [Vector { data: Data::Text(texts), .. }]) => return Builder::parse_all(texts, nulls, ty).ok(),
        // A boolean's cast spells out what its output function abbreviates.
        (Append | Cast, _) if ty == Type::Text && args[0].ty != Type::Bool => {
            return Some(Vector { ty, len, data: Data::Text(text::written(args)?), nulls });
        }
        _ if args.iter().any(|arg| arg.ty == Type::Time) => return None,
        _ if ty.is_number() || ty.is_moment() => {
            let number = arithmetic(function, args, ty, nulls.as_ref())?;
            // An operation on decimals cannot leave its type, whose precision was worked out for it.
            return finish(number, ty, len, nulls, *function == Cast || !ty.is_numeric());
        }
        _ => return None,
    };
    Some(Vector::booleans(bits, nulls))
}

fn finish(mut number: Number, ty: Type, len: usize, nulls: Option<NullBuffer>, check_range: bool) -> Option<Vector> {
    if let Some(range) = ty.digit_range().filter(|_| check_range) {
        number.digits = number.digits.fit(&range, nulls.as_ref())?;
    }
    Some(number.into_vector(ty, len, nulls))
}

fn constant_text(vector: &Vector) -> Option<&str> {
    if let Data::Constant(Value::Text(text)) = &vector.data { Some(text) } else { None }
}

fn constant_places(args: &[Vector]) -> Option<i128> {
    match args {
        [] => Some(0),
        [Vector { data: Data::Constant(places), nulls: None, .. }] => places.digits(),
        _ => None,
    }
}

fn compare(function: &Function, a: &Vector, b: &Vector) -> Option<BooleanBuffer> {
    match a.ty {
        ty if ty.is_coded() && ty.has_synonyms() => {
            let (len, a, b) = (a.len, Texts::of(a)?, Texts::of(b)?);
            Some(BooleanBuffer::collect_bool(len, |row| function.holds(code::compare(a.at(row), b.at(row)))))
        }
        ty if ty.is_held_as_text() => Some(Texts::of(a)?.compare(function, &Texts::of(b)?, a.len)),
        Type::Bool => {
            let integers =
                |vector: &Vector| Some(Digits::select(&vector.bits()?, &Digits::Constant(1), &Digits::Constant(0)));
            Some(integers(a)?.compare(function, &integers(b)?, a.len))
        }
        _ if (a.ty == Type::Date) != (b.ty == Type::Date) => Some(micros(a)?.compare(function, &micros(b)?, a.len)),
        _ => Number::of(a)?.compare(function, &Number::of(b)?, a.len),
    }
}

/// `greatest` or `least` of two. NULL loses, and so does the second of equals.
fn extreme(function: &Function, best: &Vector, next: &Vector) -> Option<Vector> {
    let greatest = *function == Function::Greatest;
    if best.is_all_null() || next.is_all_null() {
        return Some(if best.is_all_null() { next.clone() } else { best.clone() });
    }
    if let (Some(a), Some(b), None, None) = (Number::of(best), Number::of(next), &best.nulls, &next.nulls)
        && best.ty != Type::Numeric
    {
        let number = a.aligned(&b, if greatest { Digits::greatest } else { Digits::least })?;
        return Some(number.into_vector(best.ty, best.len, None));
    }
    let better = compare(if greatest { &Function::Greater } else { &Function::Less }, next, best)?;
    Some(Vector::select(&(&(&better | &!&best.present()) & &next.present()), next, best))
}

fn arithmetic(function: &Function, args: &[Vector], ty: Type, nulls: Option<&NullBuffer>) -> Option<Number> {
    use Function::*;
    if matches!(function, DateTrunc | Extract) || (*function == Cast && ty.is_moment()) {
        return temporal(function, args, ty);
    }
    if let (Add | Subtract, [moments, Vector { data: Data::Constant(Value::Interval(span)), .. }]) = (function, args) {
        // Without months an interval has a fixed length, since days do in UTC.
        let step = if *function == Add { Digits::plus } else { Digits::minus };
        let days = Digits::Constant(crate::calendar::midnight(span.days.into()));
        let moved = step(&micros(moments).filter(|_| span.months == 0)?, &days)?.fit(&ty.digit_range()?, nulls)?;
        return Some(Number::fixed(step(&moved, &Digits::Constant(span.micros.into()))?, 0));
    }
    let (a, len) = (Number::of(&args[0])?, args[0].len);
    let b = || Number::of(&args[1]);
    let divisor = || b().map(|b| Number { digits: b.digits.or_under_nulls(1, args[1].nulls.as_ref().and(nulls)), ..b });
    match function {
        Add => a.aligned(&b()?, Digits::plus),
        Subtract => a.aligned(&b()?, Digits::minus),
        Multiply => a.times(&b()?),
        Divide if ty == Type::Numeric => a.over(&divisor()?, len),
        Divide | Quotient => a.quotient(&divisor()?, 0, Rounding::Truncate),
        Modulo => a.aligned(&divisor()?, Digits::remainder),
        Negate => Some(Number { digits: a.digits.negated()?, ..a }),
        Abs => Some(Number { digits: a.digits.greatest(&a.digits.negated()?)?.within((0, i128::MAX)), ..a }),
        Sign => Some(Number::fixed(a.digits.least(&Digits::Constant(1))?.greatest(&Digits::Constant(-1))?, 0)),
        Draw => {
            let words = |digits: Digits| match digits {
                Digits::Narrow { values, .. } => values,
                other => (0..len).map(|row| other.at(row) as i64).collect(),
            };
            let values = lanes::map_pairs(&words(a.digits), &words(b()?.digits), draw::digits);
            Some(Number::fixed(Digits::Narrow { values, min: 0, max: draw::DIGITS_MAX }, draw::PLACES))
        }
        Scale => Some(Number::fixed(a.places, 0)),
        Cast if ty == Type::Numeric => Some(a),
        Cast => a.round(ty.scale().into(), Rounding::Nearest),
        Canonical => Some(a.normalized(len)),
        _ => a.round(constant_places(&args[1..])?, function.rounding()?),
    }
}

/// A rounding or a cast of `dividend / divisor`, without the 16 or more digits in between. `places` are the
/// rounding's further arguments.
///
/// PostgreSQL rounds twice, but its first rounding moves the quotient n/d by at most n/d × 10^-16 / 2. For a small n
/// that is less than the distance to a whole number or a half, so the second rounding cannot tell.
pub(crate) fn rounded_quotient(
    function: &Function,
    operands: &[Vector],
    places: &[Vector],
    ty: Type,
) -> Option<Vector> {
    let (places, rounding) = match function {
        Function::Cast => (ty.scale().into(), Rounding::Nearest),
        _ => (constant_places(places)?, function.rounding()?),
    };
    let (dividend, divisor) = (Number::of(&operands[0])?, Number::of(&operands[1])?);
    let divisor = Number { digits: divisor.digits.or_under_nulls(1, operands[1].nulls.as_ref()), ..divisor };
    let (above, below) = dividend.fraction(&divisor, places).filter(|_| places >= 0)?;
    let number = Number::fixed(above.small()?.divide(&below, rounding)?, places.try_into().ok()?);
    finish(number, ty, operands[0].len, nulls_of(operands), *function == Function::Cast)
}

fn micros(moments: &Vector) -> Option<Digits> {
    Number::of(moments)?.digits.times(&Digits::Constant(if moments.ty == Type::Date { DAY.into() } else { 1 }))
}

fn days(moments: &Vector) -> Option<Digits> {
    let digits = Number::of(moments)?.digits;
    if moments.ty == Type::Date {
        digits.fit(&Type::Date.digit_range()?, moments.nulls.as_ref())
    } else {
        floor(&digits, DAY)
    }
}

/// Microseconds since 1970 are too large to divide as floats, but not once the unit's factors of two are shifted out.
fn floor(micros: &Digits, unit: i64) -> Option<Digits> {
    let twos = unit.trailing_zeros();
    match micros {
        Digits::Narrow { values, min, max } => {
            let values = lanes::map(values, move |micros| micros >> twos);
            Digits::Narrow { values, min: min >> twos, max: max >> twos }
                .divide(&Digits::Constant((unit >> twos).into()), Rounding::Floor)
        }
        _ => micros.divide(&Digits::Constant(unit.into()), Rounding::Floor),
    }
}

fn temporal(function: &Function, args: &[Vector], ty: Type) -> Option<Number> {
    let digits = match (function, args) {
        (Function::Cast, [source]) if ty == Type::Date => days(source)?,
        (Function::Cast, [source]) => micros(source)?,
        (Function::DateTrunc, [unit, source]) => {
            let unit = Unit::to_truncate(constant_text(unit)?, ty).ok()?;
            let starts = match unit.micros() {
                Some(length) => floor(&micros(source)?, length)?,
                None if unit == Unit::Day => days(source)?,
                None => days(source)?.tabulate(|day| unit.first_day(day))?,
            };
            starts.times(&Digits::Constant(unit.micros().unwrap_or(DAY).into()))?
        }
        (Function::Extract, [unit, source]) => {
            let unit = Unit::to_extract(constant_text(unit)?, source.ty).ok()?;
            let digits = match unit {
                Unit::Epoch if source.ty != Type::Date => micros(source)?,
                Unit::Hour | Unit::Minute => floor(&micros(source)?, MINUTE)?
                    .tabulate(|minute| unit.of_timestamp(minute.wrapping_mul(MINUTE)))?,
                _ if unit < Unit::Day => micros(source)?.tabulate(|micros| unit.of_timestamp(micros))?,
                _ => days(source)?.tabulate(|day| unit.of_day(day))?,
            };
            return Some(Number::fixed(digits, unit.scale(source.ty)));
        }
        _ => return None,
    };
    Some(Number::fixed(digits, 0))
}
