//! What can be said of an expression without looking at rows: its range, and whether it can be NULL or fail.
//!
//! Most functions are monotonic in each argument, so their extremes lie at the corners of their arguments' ranges.
//! Computing the corners gives the result's range, and if none of them fails, no row between them can.

use std::cmp::Ordering;

use arrow::buffer::BooleanBuffer;

use crate::calendar::Unit;
use crate::kernel::Number;
use crate::nested::code;
use crate::numeric::Rounding;
use crate::scalar::apply;
use crate::{Column, Data, Expr, Function, Numeric, Type, Value, Vector};

type Range = (Value, Value);

/// What is known of the values of an expression over some rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Bounds {
    /// The least and the greatest that a value other than NULL can be, if known.
    pub range: Option<(Value, Value)>,
    pub nullable: bool,
    pub can_fail: bool,
}

impl Bounds {
    pub const ANY: Bounds = Bounds { range: None, nullable: true, can_fail: false };

    pub fn between(min: Value, max: Value, nullable: bool) -> Bounds {
        Bounds { range: (!min.is_null() && !max.is_null()).then_some((min, max)), nullable, can_fail: false }
    }

    /// For a condition: whether it is true in every row, or in none. Undecided if a row could raise an error.
    pub fn decided(&self) -> Option<bool> {
        match self {
            _ if self.can_fail => None,
            _ if self.always(true) => Some(true),
            _ => (!self.can_be(true)).then_some(false),
        }
    }

    fn can_be(&self, truth: bool) -> bool {
        self.range.as_ref().is_none_or(|(min, max)| [min, max].contains(&&Value::Bool(truth)))
    }

    fn always(&self, truth: bool) -> bool {
        !self.nullable && !self.can_be(!truth)
    }
}

impl Vector {
    /// Bounds on its values, which need not be tight.
    pub fn bounds(&self) -> Bounds {
        let nullable = self.validity().is_some();
        let range = match Number::of(self).filter(|_| self.ty != Type::Numeric) {
            Some(number) => {
                let (min, max) = number.digits.range();
                // Values under NULLs may lie outside the type.
                let legal = self.ty.digit_range().unwrap_or(min..=max);
                let value = |digits: i128| Value::from_digits(digits.clamp(*legal.start(), *legal.end()), self.ty);
                Some((value(min), value(max)))
            }
            None if let Data::Scaled(scaled) = &self.data => {
                scaled.fixed.bounds().range.map(|(min, max)| (min.canonical(), max.canonical()))
            }
            None if let Data::Text(texts) = &self.data => {
                let texts = || (0..self.len).filter(|row| !self.is_null(*row)).map(|row| texts.value(row));
                let order = |a: &&str, b: &&str| if self.ty.is_coded() { code::compare(a, b) } else { a.cmp(b) };
                let ends = texts().min_by(order).zip(texts().max_by(order));
                ends.map(|(min, max)| (Value::Text(min.into()), Value::Text(max.into())))
            }
            None if let Data::Bool(truths) = &self.data => {
                let count = truths.count_set_bits();
                (self.len > 0).then_some((Value::Bool(count == self.len), Value::Bool(count > 0)))
            }
            None => (0..self.len)
                .map(|row| self.value(row))
                .filter(|value| !value.is_null())
                .map(|value| (value.clone(), value))
                .reduce(hull),
        };
        Bounds { range, nullable, can_fail: false }
    }

    /// Its least and greatest value other than NULL. [`Vector::bounds`] may be those of rows that it was cut from, or of what
    /// lies under a NULL, so only these may be stored or shown.
    pub fn extremes(&self) -> Option<Range> {
        let present = self.present();
        if present.count_set_bits() == 0 {
            return None;
        }
        let ends = |(min, max): (i128, i128)| (Value::from_digits(min, self.ty), Value::from_digits(max, self.ty));
        match &self.data {
            Data::Constant(value) => Some((value.clone(), value.clone())),
            Data::Narrow { values, .. } => {
                let (min, max) = extremes_among(values, &present);
                Some(ends((min.into(), max.into())))
            }
            Data::Wide(values) => Some(ends(extremes_among(values, &present))),
            Data::Scaled(scaled) => {
                let (min, max) = Vector { nulls: self.nulls.clone(), ..scaled.fixed.clone() }.extremes()?;
                Some((min.canonical(), max.canonical()))
            }
            Data::Bool(truths) => {
                let count = (truths & &present).count_set_bits();
                Some((Value::Bool(count == present.count_set_bits()), Value::Bool(count > 0)))
            }
            Data::Text(_) | Data::Values(_) => self.bounds().range,
        }
    }
}

/// Some row must be present.
pub(crate) fn extremes_among<T: Copy + Ord>(values: &[T], present: &BooleanBuffer) -> (T, T) {
    let widen = |(min, max): (T, T), value: &T| (min.min(*value), max.max(*value));
    let first = values[present.set_indices().next().expect("a row is present")];
    present.set_slices().fold((first, first), |ends, (start, end)| values[start..end].iter().fold(ends, widen))
}

impl Expr {
    /// What can be said of its values, given what can be said of its columns'.
    pub fn bounds(&self, input: &dyn Fn(Column) -> Bounds) -> Bounds {
        let mut bounds = match self {
            Expr::Column(column) => input(*column),
            // Any range is true of no values, and this one decides a condition.
            Expr::Literal(Value::Null, Type::Bool) => Bounds { range: truths(true, false), ..Bounds::ANY },
            Expr::Literal(value, _) => Bounds::between(value.clone(), value.clone(), value.is_null()),
            Expr::Parameter(..) => Bounds::ANY,
            Expr::Call { function: Function::Case, args, .. } => case(args, input),
            Expr::Call { function: function @ (Function::And | Function::Or), args, .. } => {
                connective(*function == Function::Or, args, input)
            }
            Expr::Call { function, args, .. } => {
                self.call_bounds(function, &args.iter().map(|arg| arg.bounds(input)).collect::<Vec<_>>())
            }
        };
        let ty = self.ty();
        let whole_type = |range: std::ops::RangeInclusive<i128>| {
            (Value::from_digits(*range.start(), ty), Value::from_digits(*range.end(), ty))
        };
        bounds.range = bounds.range.or_else(|| ty.digit_range().map(whole_type));
        bounds
    }

    fn call_bounds(&self, function: &Function, args: &[Bounds]) -> Bounds {
        use Function::*;
        let ranges: Option<Vec<&Range>> = args.iter().map(|arg| arg.range.as_ref()).collect();
        let (range, safe) = match (function, ranges.as_deref()) {
            (IsNull, _) => (truths(true, args[0].nullable), true),
            (NotNull(_) | Presumed(_), _) => (args[0].range.clone(), !args[0].nullable),
            (Lookup(mapping), _) => (mapping.bounds().range, true),
            (NullIf | Canonical, _) => (args[0].range.clone(), true),
            (Not, _) => (truths(args[0].can_be(true), args[0].can_be(false)), true),
            (Same, _) if args.iter().any(|arg| arg.nullable) => (None, true),
            (_, Some([a, b])) if function.is_comparison() || *function == Same => (comparison(function, a, b), true),
            (In(members), Some([(min, max)])) => {
                (truths(min.compare(max).is_ne() || !members.has(min), members.any_between(min, max)), true)
            }
            (Greatest | Least, Some(ranges)) if args.iter().all(|arg| !arg.nullable) => (self.corners(ranges), true),
            (Coalesce | Greatest | Least, Some(ranges)) => (ranges.iter().copied().cloned().reduce(hull), true),
            (_, Some(ranges)) => {
                self.arithmetic_range(function, ranges).map_or((None, false), |range| (Some(range), true))
            }
            _ => (None, false),
        };
        let nullable = function.can_be_null(args.iter().map(|arg| arg.nullable));
        Bounds { range, nullable, can_fail: args.iter().any(|arg| arg.can_fail) || (!safe && self.call_can_fail()) }
    }

    /// A range, only if no row in these ranges can fail.
    fn arithmetic_range(&self, function: &Function, ranges: &[&Range]) -> Option<Range> {
        use Function::*;
        let (ty, first) = (self.ty(), self.args().first()?.ty());
        let ordered = self.args().iter().all(|arg| arg.ty().is_number() || arg.ty().is_moment());
        let fixed = |index: usize| ranges.get(index).is_none_or(|(min, max)| min == max);
        let sign = |value: &Value| value.compare(&Value::Int(0));
        let one_sign = |(min, max): &Range| sign(min).is_gt() || sign(max).is_lt();
        let zero = || Value::Int(0).cast(Type::Int4, ty).ok();
        match function {
            Add | Subtract | Multiply | Negate | Sign if ordered => self.corners(ranges),
            // Months would not keep the order, since a day that a month lacks becomes its last.
            Add | Subtract
                if first.is_moment()
                    && matches!(self.args()[1].literal(), Some(Value::Interval(span)) if span.months == 0) =>
            {
                self.corners(ranges)
            }
            Round | Truncate | Floor | Ceil if fixed(1) => self.corners(ranges),
            Cast if (first.is_number() && ty.is_number()) || (first.is_moment() && ty.is_moment()) => {
                self.corners(ranges)
            }
            Cast if first.is_held_as_text() && !first.is_coded() && ty == Type::Text => Some(ranges[0].clone()),
            Cast if first.is_character() && ty == Type::Text => {
                Some((ranges[0].0.canonical(), ranges[0].1.canonical()))
            }
            DateTrunc if fixed(0) => self.corners(ranges),
            Extract
                if self.args()[1].ty().is_moment() && Unit::named(self.args()[0].literal_text()?)? == Unit::Year =>
            {
                self.corners(ranges)
            }
            Abs => Some(hull(self.corners(ranges)?, (zero()?, zero()?))),
            Divide if ty == Type::Numeric && one_sign(ranges[1]) => {
                // Quotients are rounded to differing places, so they are not quite monotonic.
                let (min, max) = self.corners(ranges)?;
                let beyond = |value: Value, step: i32, rounding| {
                    Some(Value::Numeric(value.to_numeric()?.plus(&Numeric::new(step, 1)).round(0, rounding)))
                };
                let min = if sign(&ranges[0].0).is_ge() && sign(&ranges[1].0).is_gt() {
                    zero()
                } else {
                    beyond(min, -1, Rounding::Floor)
                };
                min.zip(beyond(max, 1, Rounding::Ceil))
            }
            Divide | Quotient if ordered && one_sign(ranges[1]) => self.corners(ranges),
            Modulo if ty.is_integer() && one_sign(ranges[1]) => {
                let most = ranges[1].0.digits()?.abs().max(ranges[1].1.digits()?.abs()) - 1;
                let (min, max) = (ranges[0].0.digits()?.clamp(-most, 0), ranges[0].1.digits()?.clamp(0, most));
                Some((Value::Int(min as i64), Value::Int(max as i64)))
            }
            _ => None,
        }
    }

    /// The range of the call's results at the corners, unless one fails.
    fn corners(&self, ranges: &[&Range]) -> Option<Range> {
        let Expr::Call { function, args, ty } = self else { return None };
        let types: Vec<Type> = args.iter().map(Expr::ty).collect();
        // Only functions that rise with every argument take more than two, so mixed corners matter for two alone.
        let count = if ranges.len() == 2 { 4 } else { 2 };
        let corner = |corner: usize| {
            let end = |(place, (min, max)): (usize, &&Range)| {
                if corner >> (if count == 4 { place } else { 0 }) & 1 == 0 { min.clone() } else { max.clone() }
            };
            let value = apply(function, &ranges.iter().enumerate().map(end).collect::<Vec<_>>(), &types, *ty).ok()?;
            Some((value.clone(), value))
        };
        (1..count).try_fold(corner(0)?, |range, next| Some(hull(range, corner(next)?)))
    }
}

fn hull(a: Range, b: Range) -> Range {
    (std::cmp::min_by(a.0, b.0, Value::compare), std::cmp::max_by(a.1, b.1, Value::compare))
}

fn truths(can_be_false: bool, can_be_true: bool) -> Option<Range> {
    Some((Value::Bool(!can_be_false && can_be_true), Value::Bool(can_be_true)))
}

fn comparison(function: &Function, a: &Range, b: &Range) -> Option<Range> {
    let possible = a.0.compare(&b.1)..=a.1.compare(&b.0);
    let orders = [Ordering::Less, Ordering::Equal, Ordering::Greater];
    let can_be = |truth| orders.iter().any(|order| possible.contains(order) && function.holds(*order) == truth);
    truths(can_be(false), can_be(true))
}

fn connective(decisive: bool, args: &[Expr], input: &dyn Fn(Column) -> Bounds) -> Bounds {
    let (mut can_decide, mut can_pass, mut nullable, mut can_fail) = (false, true, false, false);
    for arg in args.iter().map(|arg| arg.bounds(input)) {
        can_decide |= arg.can_be(decisive);
        can_pass &= arg.can_be(!decisive);
        can_fail |= arg.can_fail;
        if arg.always(decisive) {
            nullable = false;
            break;
        }
        nullable |= arg.nullable;
    }
    let range = if decisive { truths(can_pass, can_decide) } else { truths(can_decide, can_pass) };
    Bounds { range, nullable, can_fail }
}

fn case(args: &[Expr], input: &dyn Fn(Column) -> Bounds) -> Bounds {
    let (mut ranges, mut nullable, mut can_fail) = (Vec::new(), false, false);
    for branch in args.chunks(2) {
        let when = if branch.len() == 2 { branch[0].bounds(input) } else { Expr::from(true).bounds(input) };
        can_fail |= when.can_fail;
        if when.can_be(true) {
            let result = &branch[branch.len() - 1];
            let then = result.bounds(input);
            nullable |= then.nullable;
            can_fail |= then.can_fail;
            if result.literal() != Some(&Value::Null) {
                ranges.push(then.range);
            }
        }
        if when.always(true) {
            break;
        }
    }
    let range = ranges.into_iter().reduce(|a, b| a.zip(b).map(|(a, b)| hull(a, b))).flatten();
    Bounds { range, nullable, can_fail }
}
