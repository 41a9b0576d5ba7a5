//! The names of types, and casts to them.

use exact::{Code, Error, Expr, Function, Result, Type};
use sqlparser::ast::{self, DataType, ExactNumberInfo, TimezoneInfo};

use super::nested::array_of;
use super::typing::{Operand, Typing};
use crate::TableColumn;

/// The digits after the point that a timestamp always has.
const TIMESTAMP_PLACES: u64 = 6;
/// The bits of a `real`'s mantissa: `float(p)` is a `real` up to here.
const REAL_BITS: u64 = 24;

/// A type, and the `n` of `varchar(n)`.
pub fn declared(name: &DataType) -> Result<(Type, Option<u32>)> {
    let ty = match name {
        DataType::Bool | DataType::Boolean => Type::Bool,
        DataType::SmallInt(None) | DataType::Int2(None) => Type::Int2,
        DataType::Int(None) | DataType::Integer(None) | DataType::Int4(None) => Type::Int4,
        DataType::BigInt(None) | DataType::Int8(None) => Type::Int8,
        DataType::Numeric(digits) | DataType::Decimal(digits) | DataType::Dec(digits) => match *digits {
            ExactNumberInfo::None => Type::Numeric,
            ExactNumberInfo::Precision(precision) => Type::declared_numeric(precision as i64, 0)?,
            ExactNumberInfo::PrecisionAndScale(precision, scale) => Type::declared_numeric(precision as i64, scale)?,
        },
        DataType::Text => Type::Text,
        DataType::Varchar(length) | DataType::CharacterVarying(length) | DataType::CharVarying(length) => {
            return Ok((Type::Text, length.as_ref().map(max_chars).transpose()?));
        }
        DataType::Date => Type::Date,
        DataType::Timestamp(None | Some(TIMESTAMP_PLACES), zone) => match zone {
            TimezoneInfo::None | TimezoneInfo::WithoutTimeZone => Type::Timestamp,
            TimezoneInfo::WithTimeZone | TimezoneInfo::Tz => Type::Timestamptz,
        },
        DataType::Time(None | Some(TIMESTAMP_PLACES), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Type::Time,
        DataType::Uuid => Type::Uuid,
        DataType::JSON => Type::Json,
        DataType::JSONB => Type::Jsonb,
        DataType::Array(ast::ArrayElemTypeDef::SquareBracket(..)) => {
            // Any number of brackets means the same.
            let mut member = name;
            while let DataType::Array(ast::ArrayElemTypeDef::SquareBracket(inner, _)) = member {
                member = inner;
            }
            return declared(member).and_then(declared_array);
        }
        DataType::Interval { fields: None, precision: None } => Type::Interval,
        DataType::Real | DataType::Float4 | DataType::Float(ExactNumberInfo::Precision(..=REAL_BITS)) => Type::Float4,
        DataType::DoublePrecision | DataType::Float8 | DataType::Float(_) => Type::Float8,
        DataType::Char(length) | DataType::Character(length) => character(length.as_ref().map_or(Ok(1), max_chars)?)?,
        DataType::Custom(name, modifiers) if let Some(ty) = named(&crate::Name::of_relation(name).text, modifiers) => {
            ty?
        }
        other => {
            let known = !matches!(other, DataType::Custom(..));
            let name = other.to_string().to_lowercase();
            let error = match known {
                true => Error::unsupported(format_args!("type {name}")),
                false => Error::new(Code::UNKNOWN_OBJECT, format!("type \"{name}\" does not exist")),
            };
            return Err(error.with_hint(
                "The types are smallint, integer, bigint, numeric, text, varchar, char, uuid, boolean, date, time, \
                 timestamp, json and jsonb, arrays of those, and ranges.",
            ));
        }
    };
    Ok((ty, None))
}

/// The types for which SQL has no keyword.
fn named(name: &str, modifiers: &[String]) -> Option<Result<Type>> {
    match (name.strip_prefix("pg_catalog.").unwrap_or(name), modifiers) {
        ("bpchar", []) => Some(Ok(Type::BPCHAR)),
        ("bpchar", [length]) => length.parse().ok().filter(|length| *length > 0).map(character),
        (name, []) => Type::ranges().find(|ty| ty.name() == name).map(Ok),
        _ => None,
    }
}

fn character(chars: u32) -> Result<Type> {
    let refusal = |_| Error::unsupported(format_args!("a character of more than {} characters", u16::MAX));
    chars.try_into().map(Type::Character).map_err(refusal)
}

/// What [`declared`] gives for an array of a type for which it has given this.
pub(super) fn declared_array((member, max_chars): (Type, Option<u32>)) -> Result<(Type, Option<u32>)> {
    match member {
        Type::Character(1..) => {
            Err(Error::unsupported("an array of character(n)").with_hint("Write bpchar[] or varchar(n)[]."))
        }
        Type::Range(_) => array_of(member).map(|ty| (ty, None)),
        _ => Ok((member.declared_array(), max_chars)),
    }
}

pub(crate) fn is_varchar(name: &DataType) -> bool {
    matches!(name, DataType::Varchar(_) | DataType::CharacterVarying(_) | DataType::CharVarying(_))
}

fn max_chars(length: &ast::CharacterLength) -> Result<u32> {
    /// As in PostgreSQL.
    const MAX_VARCHAR_CHARS: u64 = 10 << 20;
    match *length {
        ast::CharacterLength::IntegerLength { length: length @ 1..=MAX_VARCHAR_CHARS, .. } => Ok(length as u32),
        _ => Err(Error::new(
            Code::BAD_ARGUMENT,
            format!("length for type varchar must be from 1 to {MAX_VARCHAR_CHARS}"),
        )),
    }
}

pub(crate) fn stored_column(name: String, ty: &DataType) -> Result<TableColumn> {
    let is_varchar = match ty {
        DataType::Array(ast::ArrayElemTypeDef::SquareBracket(member, _)) => is_varchar(member),
        ty => is_varchar(ty),
    };
    let (ty, max_chars) = declared(ty)?;
    if ty == Type::Interval {
        let hint = "Store a number of days or seconds, and multiply: n * INTERVAL '1 day'.";
        return Err(Error::unsupported("a column of type interval").with_hint(hint));
    }
    Ok(TableColumn {
        max_chars,
        is_varchar: (ty.innermost() == Type::Text).then_some(is_varchar),
        ..TableColumn::new(name, ty)
    })
}

impl Typing<'_> {
    pub(super) fn cast(&mut self, operand: Operand, (ty, max_chars): (Type, Option<u32>)) -> Result<Expr> {
        let mut value = self.typed(operand, ty)?;
        // Unlike an assignment, it cuts off what is too long.
        if let Type::Character(chars @ 1..) = ty
            && value.ty() != ty
        {
            value = Expr::call(Function::Left, vec![self.dates.cast(value, Type::Text)?, Expr::integer(chars.into())])?;
        }
        // Plain `numeric` keeps a value's digits, so the scale that is known stays known.
        let ty = if ty == Type::Numeric && value.ty().is_number() { value.ty().as_numeric() } else { ty };
        let value = self.dates.cast(value, ty)?;
        match max_chars {
            Some(chars) => Expr::call(Function::Varchar { chars, cut: true }, vec![value]),
            None => Ok(value),
        }
    }

    /// The operand as a value of the column's type, with the checks of an assignment but for `NOT NULL`.
    pub(super) fn assign(&mut self, operand: Operand, column: &TableColumn) -> Result<Expr> {
        let mut value = self.typed(operand, column.ty)?.assign(column.ty, &column.name, self.dates)?;
        if let Some(chars) = column.max_chars {
            value = Expr::call(Function::Varchar { chars, cut: false }, vec![value])?;
        }
        Ok(value)
    }
}
