//! The inputs that `SWEEP` and `SEEK` vary: `$f FROM 0.7 TO 0.9 STEP 0.01`, `$plan IN (3, 7)`, or
//! `($plan, $rate) IN (SELECT …)`.
//!
//! A statement reads an input as it would read that value written as a literal. So a value's type is its own, and what
//! a sweep gives at one point does not depend on which other points it has. A query's value has its column's type.

use std::sync::Arc;

use exact::{Code, Dates, Error, Numeric, Result, Type, Value, ZoneRules};
use itertools::Itertools;
use sqlparser::ast;

use crate::bind::naming::unparenthesized;
use crate::{Name, Select};

#[derive(Clone, Debug)]
pub struct Axis {
    /// Without the `$`.
    pub name: Name,
    pub(crate) extent: Extent,
    /// The time zones that its constants were computed in.
    pub zones: ZoneRules,
}

/// Values, each with its own type unless it is a quoted literal or NULL.
type Listed = Vec<(Value, Option<Type>)>;

#[derive(Clone, Debug)]
pub(crate) enum Extent {
    /// The members are as the default settings have them, and all fit the type.
    List { written: Arc<[ast::Expr]>, members: Listed, ty: Type },
    /// Whole numbers if all three are written as integers.
    Range { from: Numeric, to: Numeric, step: Option<Numeric>, is_whole: bool },
    /// The query's column at this place. The axes of its other columns are the neighbours of this one.
    Column(Arc<Select>, usize),
}

/// An input's value at one point. A statement reads it as `$name`, as it would read a literal.
#[derive(Clone, Debug, PartialEq)]
pub struct Coordinate {
    pub name: String,
    pub value: Value,
    pub ty: Type,
    pub reading: Reading,
    /// The settings under which its list was written, if that is in stored SQL and they are not the reader's.
    pub dates: Option<Dates>,
}

/// How a statement reads a coordinate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Reading {
    Typed,
    /// A quoted literal or NULL, which is text only where its place gives it no other type.
    Untyped,
    /// Only its type is known yet, so nothing can be computed.
    Pending,
    /// As the parameter with this number, which stands for its values at all points.
    Open(usize),
}

impl Coordinate {
    /// The same inputs as parameters, numbered from `first`.
    pub fn left_open(point: &[Coordinate], first: usize) -> Vec<Coordinate> {
        let open = |(input, number): (&Coordinate, _)| Coordinate { reading: Reading::Open(number), ..input.clone() };
        point.iter().zip(first..).map(open).collect()
    }
}

/// An axis's values. A range may have far too many to list.
#[derive(Clone, Debug)]
pub struct Ticks {
    pub name: String,
    /// Of the column in which the values are shown.
    pub ty: Type,
    pub count: u64,
    /// Whether it moves in step with the axis before it, as the columns of one query do.
    pub is_tied: bool,
    values: Spacing,
    /// As [`Coordinate::dates`].
    dates: Option<Dates>,
}

#[derive(Clone, Debug)]
enum Spacing {
    /// Of a query that has not been run.
    Pending,
    Listed(Vec<(Value, Option<Type>)>),
    /// In units of the type's last place.
    Even {
        first: i128,
        step: i128,
    },
}

impl Axis {
    /// The query that gives its values, and the place of its column there.
    pub fn query(&self) -> Option<(&Select, usize)> {
        if let Extent::Column(query, place) = &self.extent { Some((query, *place)) } else { None }
    }

    /// Those of a query's column, whose `values` are known once that has run.
    pub fn ticks_of_column(&self, ty: Type, values: Option<Vec<Value>>) -> Ticks {
        let listed = |values: Vec<Value>| Spacing::Listed(values.into_iter().map(|value| (value, Some(ty))).collect());
        Ticks {
            name: self.name.text.clone(),
            ty,
            count: values.as_ref().map_or(1, |values| values.len() as u64),
            is_tied: self.query().is_some_and(|(_, place)| place > 0),
            values: values.map_or(Spacing::Pending, listed),
            dates: None,
        }
    }

    /// Those of a list or a range.
    ///
    /// A range without a `STEP` goes in units of `column_scale` places, or else of the last place that it is written with.
    pub fn ticks(&self, column_scale: Option<u16>, dates: Dates) -> Result<Ticks> {
        let name = self.name.text.clone();
        let (from, to, step, is_whole) = match &self.extent {
            Extent::List { written, members, ty } => {
                let (values, ty) =
                    if dates.is_default() { (members.clone(), *ty) } else { listed(&self.name, written, dates)? };
                return Ok(Ticks {
                    name,
                    ty,
                    count: values.len() as u64,
                    is_tied: false,
                    values: Spacing::Listed(values),
                    dates: written.iter().find_map(|member| match unparenthesized(member) {
                        ast::Expr::Value(literal) => crate::stored_literal::dates_of(&literal.value),
                        _ => None,
                    }),
                });
            }
            Extent::Column(..) => return Err(Error::internal("only its query knows an axis's values")),
            Extent::Range { from, to, step, is_whole } => (from, to, step, *is_whole),
        };
        let step = step.clone().unwrap_or_else(|| Numeric::new(1, column_scale.unwrap_or(from.scale.max(to.scale))));
        let scale = from.scale.max(to.scale).max(step.scale);
        let invalid =
            |why: &str| Error::new(Code::BAD_ARGUMENT, format!("the range of ${name} {why}")).at(self.name.position);
        let digits = |number: &Numeric| {
            let digits = i64::try_from(number.plus(&Numeric::new(0, scale)).digits);
            digits.map(i128::from).map_err(|_| invalid("has too many digits"))
        };
        let (first, last, step) = (digits(from)?, digits(to)?, digits(&step)?);
        if step <= 0 || last < first {
            return Err(invalid("is empty").with_hint("Go from the lesser value to the greater, by a positive step."));
        }
        let count = u64::try_from((last - first) / step + 1).map_err(|_| invalid("has too many values"))?;
        let largest = first.abs().max(last.abs()).max(1);
        let ty = match scale {
            0 if is_whole && largest <= i32::MAX.into() => Type::Int4,
            0 if is_whole => Type::Int8,
            _ => Type::decimal(Some((largest.ilog10() + 1).max(scale.into())), scale),
        };
        Ok(Ticks { name, ty, count, is_tied: false, values: Spacing::Even { first, step }, dates: None })
    }
}

impl Ticks {
    pub fn at(&self, index: u64) -> Coordinate {
        let (value, ty) = match &self.values {
            Spacing::Pending => (Value::Null, Some(self.ty)),
            Spacing::Listed(values) => values[index as usize].clone(),
            Spacing::Even { first, step } => match first + step * i128::from(index) {
                digits if !self.ty.is_integer() => {
                    (Value::Numeric(Numeric::new(digits, self.ty.scale())), Some(self.ty))
                }
                digits if i32::try_from(digits).is_ok() => (Value::Int(digits as i64), Some(Type::Int4)),
                digits => (Value::Int(digits as i64), Some(Type::Int8)),
            },
        };
        // Numerics of any precision compute alike, and points of one type can share a plan.
        Coordinate {
            name: self.name.clone(),
            dates: self.dates,
            value,
            ty: ty.map_or(Type::Text, |ty| if ty.is_numeric() && self.ty.is_numeric() { self.ty } else { ty }),
            reading: match (&self.values, ty) {
                (Spacing::Pending, _) => Reading::Pending,
                (_, None) => Reading::Untyped,
                _ => Reading::Typed,
            },
        }
    }

    /// One value of each type that its values have, and lastly one that has none.
    pub fn one_of_each_type(&self) -> Vec<Coordinate> {
        let indexes = match &self.values {
            Spacing::Pending | Spacing::Listed(_) => (0..self.count).collect(),
            // Between two `bigint`s there may be `integer`s, but they give no wider a result.
            Spacing::Even { .. } => vec![0, self.count - 1],
        };
        let values = indexes.into_iter().map(|index| self.at(index)).unique_by(|value| (value.ty, value.reading));
        values.sorted_by_key(|value| value.reading).collect()
    }

    /// Whether integers are listed beside fractions, which divide differently.
    pub fn mixes_integers_and_fractions(&self) -> bool {
        let has_integer = matches!(&self.values, Spacing::Listed(values) if values.iter().any(|(_, ty)| ty.is_some_and(Type::is_integer)));
        has_integer && !self.ty.is_integer()
    }
}

/// The values of a list, and the type that they all fit.
pub(crate) fn listed(name: &Name, written: &[ast::Expr], dates: Dates) -> Result<(Listed, Type)> {
    let members = written.iter().map(|it| crate::bind::free_constant(it, dates)).collect::<Result<Listed>>()?;
    let differ =
        || Error::new(Code::TYPE_MISMATCH, format!("the values of ${} differ in type", name.text)).at(name.position);
    type_of_list(&members).ok_or_else(differ).map(|ty| (members, ty))
}

/// The type in which all of an input's values can be shown.
fn type_of_list(members: &[(Value, Option<Type>)]) -> Option<Type> {
    let mut types = members.iter().filter_map(|(_, ty)| *ty);
    let first = types.next().unwrap_or(Type::Text);
    let ty = types.try_fold(first, Type::common)?;
    let has_a_time = |member: &(Value, Option<Type>)| {
        let (Value::Text(text), None) = member else { return false };
        let shown = Value::parse(text, Type::Timestamp).ok().and_then(|it| it.to_text(Type::Timestamp));
        shown.is_some_and(|shown| shown.contains(':') && !shown.trim_end_matches(" BC").ends_with(" 00:00:00"))
    };
    if ty == Type::Date && members.iter().any(has_a_time) {
        return Some(Type::Timestamp);
    }
    // A quoted number keeps the places that it is written with.
    let has_quoted = members.iter().any(|(value, ty)| ty.is_none() && !value.is_null());
    Some(if has_quoted && ty.is_number() { Type::Numeric } else { ty })
}
