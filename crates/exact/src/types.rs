//! The types of columns and expressions.

use std::ops::RangeInclusive;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use serde::{Deserialize, Serialize};

use crate::calendar::{DATES, DAY, TIMESTAMPS};
use crate::numeric::TENS;
use crate::{Code, Error, MemberType, Result};

/// The most digits that always fit 128 bits.
pub(crate) const MAX_PRECISION: u32 = 38;
pub(crate) const TEXTS: Type = Type::Array(MemberType::Text);
pub(crate) const INTEGERS: Type = Type::Array(MemberType::Int4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Type {
    Bool,
    Int2,
    Int4,
    Int8,
    /// A `numeric` whose values all show `scale` places. A precision, where there is one, is at most 38 and is a
    /// proven bound on the digits; without one the values may be of any size.
    Decimal {
        precision: Option<u8>,
        scale: u16,
    },
    /// A `numeric` in which each value has its own scale, as quotients do.
    Numeric,
    Text,
    Date,
    Timestamp,
    /// An instant. It is read and shown in UTC, unless [`crate::Dates`] say otherwise.
    Timestamptz,
    Interval,
    Float4,
    Float8,
    /// Its values, like an array's, are texts in a code: see `nested`.
    #[serde(rename = "Json")]
    Jsonb,
    /// A time of day, without a zone.
    Time,
    Uuid,
    /// JSON as it was written. SQL cannot compare it, and plans compare its bytes.
    #[serde(rename = "JsonText")]
    Json,
    Array(MemberType),
    /// `character(n)`, whose values all show so many characters. With 0 it is `bpchar`, in which each has its own spaces: see `character`.
    Character(u16),
    /// Of an integer, a bigint, a numeric, a date or a timestamp. Its values are texts in a code: see `range`.
    Range(MemberType),
}

impl Type {
    /// A `character` of any length.
    pub const BPCHAR: Type = Type::Character(0);

    /// How values of this type travel in Arrow. Equal bytes mean identical values, and byte order is SQL's order
    /// (for intervals, floats, `jsonb` and arrays, once they are canonical).
    pub fn arrow(self) -> DataType {
        match self {
            Type::Bool => DataType::Boolean,
            Type::Int2 => DataType::Int16,
            Type::Int4 => DataType::Int32,
            Type::Int8 => DataType::Int64,
            Type::Decimal { precision: Some(..=18), scale } => DataType::Decimal64(18, scale as i8),
            Type::Decimal { precision: Some(_), scale } => DataType::Decimal128(38, scale as i8),
            Type::Decimal { precision: None, .. } | Type::Numeric => DataType::BinaryView,
            Type::Text | Type::Jsonb | Type::Uuid | Type::Json | Type::Array(_) => DataType::Utf8View,
            Type::Character(_) | Type::Range(_) => DataType::Utf8View,
            Type::Time => DataType::Time64(TimeUnit::Microsecond),
            Type::Date => DataType::Date32,
            Type::Timestamp | Type::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, None),
            // The nanoseconds' field holds microseconds, or long intervals would not fit.
            Type::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Type::Float4 => DataType::Float32,
            Type::Float8 => DataType::Float64,
        }
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Type::Int2 | Type::Int4 | Type::Int8)
    }

    pub fn is_numeric(self) -> bool {
        matches!(self, Type::Decimal { .. } | Type::Numeric)
    }

    /// Whether values can be equal without being identical, as 1.0 and 1.00 are, or 0 and -0.
    /// See [`crate::Function::Canonical`].
    pub fn has_synonyms(self) -> bool {
        use Type::*;
        matches!(self.innermost(), Numeric | Interval | Jsonb | Float4 | Float8 | Type::BPCHAR)
    }

    /// Whether its values are [`crate::Value::Text`], which compare as their bytes do unless it has synonyms.
    pub fn is_held_as_text(self) -> bool {
        matches!(self, Type::Text | Type::Uuid | Type::Json) || self.is_coded()
    }

    /// Whether it is `json`, `jsonb` or an array.
    pub fn is_nested(self) -> bool {
        matches!(self, Type::Json | Type::Jsonb | Type::Array(_))
    }

    /// Whether the text that holds a value is not the one that shows it.
    pub fn is_coded(self) -> bool {
        matches!(self, Type::Jsonb | Type::Array(_) | Type::Character(_) | Type::Range(_))
    }

    pub fn is_character(self) -> bool {
        matches!(self, Type::Character(_))
    }

    /// A text or a `character`.
    pub fn is_string(self) -> bool {
        self == Type::Text || self.is_character()
    }

    /// Whether SQL can compare, group and sort its values.
    pub fn is_comparable(self) -> bool {
        self.innermost() != Type::Json
    }

    /// Whether vectors hold its values as integers, where they fit.
    pub fn is_held_as_digits(self) -> bool {
        self.is_number() || self.is_moment() || self == Type::Time
    }

    /// The type that PostgreSQL gives to `CASE`, `UNION` and the like over these two, if there is one.
    pub fn common(self, other: Type) -> Option<Type> {
        match (self, other) {
            _ if self == other => Some(self),
            // Each can be cast to the other, so the first stays.
            _ if self.is_string() && other.is_string() => Some(self.undeclared()),
            (Type::Array(a), Type::Array(b)) => a.ty().common(b.ty())?.array(),
            _ if self.is_integer() && other.is_integer() => Some(self.max(other)),
            _ if self.is_number() && other.is_number() => Some(match (self.as_numeric(), other.as_numeric()) {
                (Type::Decimal { precision: a, scale }, Type::Decimal { precision: b, scale: same })
                    if scale == same =>
                {
                    Type::Decimal { precision: a.zip(b).map(|(a, b)| a.max(b)), scale }
                }
                _ => Type::Numeric,
            }),
            _ if self.is_moment() && other.is_moment() => Some(self.max(other)),
            _ if self.is_float() && (other.is_float() || other.is_number()) => Some(self.max(other)),
            _ if other.is_float() && self.is_number() => Some(other),
            _ => None,
        }
    }

    /// Where PostgreSQL lets a value of this type become one of `to`, if anywhere.
    pub fn coercion(self, to: Type) -> Option<Coercion> {
        let real = |ty: Type| ty.is_number() || ty.is_float();
        match (self, to) {
            _ if self == to || (self.is_numeric() && to.is_numeric()) => Some(Coercion::Implicit),
            _ if self.is_string() && to.is_string() => Some(Coercion::Implicit),
            // Both families are declared from the narrowest to the widest.
            _ if (real(self) && real(to)) || (self.is_moment() && to.is_moment()) => {
                Some(if self < to { Coercion::Implicit } else { Coercion::Assignment })
            }
            (Type::Array(from), Type::Array(to)) => from.ty().coercion(to.ty()),
            (Type::Json, Type::Jsonb) | (Type::Jsonb, Type::Json) => Some(Coercion::Assignment),
            (Type::Jsonb, _) if real(to) || to == Type::Bool => Some(Coercion::Explicit),
            (Type::Time, Type::Interval) => Some(Coercion::Implicit),
            (Type::Timestamp | Type::Timestamptz | Type::Interval, Type::Time) => Some(Coercion::Assignment),
            (_, Type::Text | Type::Character(_)) => Some(Coercion::Assignment),
            (Type::Text | Type::Character(_), _) | (Type::Int4, Type::Bool) | (Type::Bool, Type::Int4) => {
                Some(Coercion::Explicit)
            }
            _ => None,
        }
    }

    /// A decimal of at most `digits` digits, `scale` of them after the point.
    pub fn decimal(digits: Option<u32>, scale: u16) -> Type {
        let digits = digits.map(|digits| digits.max(scale.into()).max(1));
        Type::Decimal { precision: digits.filter(|digits| *digits <= MAX_PRECISION).map(|digits| digits as u8), scale }
    }

    /// The type that a declaration calls `numeric(precision, scale)`.
    pub fn declared_numeric(precision: i64, scale: i64) -> Result<Type> {
        if !(1..=1000).contains(&precision) {
            let message = format!("NUMERIC precision {precision} must be between 1 and 1000");
            return Err(Error::new(Code::BAD_ARGUMENT, message));
        }
        if precision > MAX_PRECISION.into() || !(0..=precision).contains(&scale) {
            return Err(Error::unsupported(format_args!("numeric({precision},{scale})"))
                .with_hint("A declared precision is at most 38, and the scale lies between 0 and the precision."));
        }
        Ok(Type::Decimal { precision: Some(precision as u8), scale: scale as u16 })
    }

    /// For an integer type, the decimal that holds all its values. Otherwise itself.
    pub fn as_numeric(self) -> Type {
        match self {
            Type::Int2 => Type::decimal(Some(5), 0),
            Type::Int4 => Type::decimal(Some(10), 0),
            Type::Int8 => Type::decimal(Some(19), 0),
            _ => self,
        }
    }

    /// Without a length, a precision or a scale, be it of its members.
    pub fn undeclared(self) -> Type {
        match self {
            Type::Decimal { .. } => Type::Numeric,
            Type::Character(_) => Type::BPCHAR,
            Type::Array(MemberType::Decimal(..)) => Type::Array(MemberType::Numeric),
            _ => self,
        }
    }

    /// An integer or a numeric.
    pub fn is_number(self) -> bool {
        self.is_integer() || self.is_numeric()
    }

    pub fn is_float(self) -> bool {
        matches!(self, Type::Float4 | Type::Float8)
    }

    /// A date or a timestamp.
    pub fn is_moment(self) -> bool {
        matches!(self, Type::Date | Type::Timestamp | Type::Timestamptz)
    }

    /// The places of a decimal; 0 for any other type.
    pub fn scale(self) -> u16 {
        if let Type::Decimal { scale, .. } = self { scale } else { 0 }
    }

    /// For a bounded type that vectors hold as integers, those that stand for its values.
    pub fn digit_range(self) -> Option<RangeInclusive<i128>> {
        let widen = |range: RangeInclusive<i64>| Some((*range.start()).into()..=(*range.end()).into());
        match self {
            Type::Int2 => widen(i16::MIN.into()..=i16::MAX.into()),
            Type::Int4 => widen(i32::MIN.into()..=i32::MAX.into()),
            Type::Int8 => widen(i64::MIN..=i64::MAX),
            Type::Decimal { precision: Some(digits), .. } => {
                Some(1 - TENS[digits as usize]..=TENS[digits as usize] - 1)
            }
            Type::Date => widen(DATES),
            Type::Timestamp | Type::Timestamptz => widen(TIMESTAMPS),
            Type::Time => widen(0..=DAY),
            _ => None,
        }
    }

    /// PostgreSQL's identifier for the type, and the size of its values, which is -1 if it varies.
    pub fn oid_and_size(self) -> (u32, i16) {
        match self {
            Type::Bool => (16, 1),
            Type::Int2 => (21, 2),
            Type::Int4 => (23, 4),
            Type::Int8 => (20, 8),
            Type::Decimal { .. } | Type::Numeric => (1700, -1),
            Type::Text => (25, -1),
            Type::Date => (1082, 4),
            Type::Timestamp => (1114, 8),
            Type::Timestamptz => (1184, 8),
            Type::Interval => (1186, 16),
            Type::Float4 => (700, 4),
            Type::Float8 => (701, 8),
            Type::Jsonb => (3802, -1),
            Type::Json => (114, -1),
            Type::Array(member) => (member.oid_of_array(), -1),
            Type::Time => (1083, 8),
            Type::Uuid => (2950, 16),
            Type::Character(_) => (1042, -1),
            Type::Range(of) => (of.range().1, -1),
        }
    }

    /// PostgreSQL's name for the type, without precision or scale.
    pub fn name(self) -> &'static str {
        match self {
            Type::Bool => "boolean",
            Type::Int2 => "smallint",
            Type::Int4 => "integer",
            Type::Int8 => "bigint",
            Type::Decimal { .. } | Type::Numeric => "numeric",
            Type::Text => "text",
            Type::Date => "date",
            Type::Timestamp => "timestamp without time zone",
            Type::Timestamptz => "timestamp with time zone",
            Type::Interval => "interval",
            Type::Float4 => "real",
            Type::Float8 => "double precision",
            Type::Jsonb => "jsonb",
            Type::Json => "json",
            Type::Array(member) => member.name_of_array(),
            Type::Time => "time without time zone",
            Type::Uuid => "uuid",
            Type::Character(_) => "character",
            Type::Range(of) => of.range().2,
        }
    }
}

/// PostgreSQL's name for the type.
impl std::fmt::Display for Type {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Type::Decimal { precision: Some(precision), scale } => write!(f, "numeric({precision},{scale})"),
            // In SQL, `character` alone has a length of 1.
            &Type::BPCHAR => f.write_str("bpchar"),
            Type::Character(chars) => write!(f, "character({chars})"),
            Type::Array(member) => write!(f, "{}[]", member.ty()),
            _ => f.write_str(self.name()),
        }
    }
}

/// How much has to be said for a cast to happen. Each allows those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}
