//! The types of arrays and of ranges.

use serde::{Deserialize, Serialize};

use crate::Type;

/// The type of an array's members, or of a range's bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberType {
    Bool,
    Int2,
    Int4,
    Int8,
    Numeric,
    Text,
    Date,
    Timestamp,
    Timestamptz,
    Interval,
    Float4,
    Float8,
    Jsonb,
    Time,
    Uuid,
    Json,
    /// With the precision and the scale that a column or a cast declares. Whatever is computed from it is a `numeric[]`.
    Decimal(u8, u8),
    Character,
}

/// Each with its type, and its array's object id and name.
const PLAIN: [(MemberType, Type, u32, &str); 17] = [
    (MemberType::Bool, Type::Bool, 1000, "boolean[]"),
    (MemberType::Int2, Type::Int2, 1005, "smallint[]"),
    (MemberType::Int4, Type::Int4, 1007, "integer[]"),
    (MemberType::Int8, Type::Int8, 1016, "bigint[]"),
    (MemberType::Numeric, Type::Numeric, 1231, "numeric[]"),
    (MemberType::Text, Type::Text, 1009, "text[]"),
    (MemberType::Date, Type::Date, 1182, "date[]"),
    (MemberType::Timestamp, Type::Timestamp, 1115, "timestamp without time zone[]"),
    (MemberType::Timestamptz, Type::Timestamptz, 1185, "timestamp with time zone[]"),
    (MemberType::Interval, Type::Interval, 1187, "interval[]"),
    (MemberType::Float4, Type::Float4, 1021, "real[]"),
    (MemberType::Float8, Type::Float8, 1022, "double precision[]"),
    (MemberType::Jsonb, Type::Jsonb, 3807, "jsonb[]"),
    (MemberType::Time, Type::Time, 1183, "time without time zone[]"),
    (MemberType::Uuid, Type::Uuid, 2951, "uuid[]"),
    (MemberType::Json, Type::Json, 199, "json[]"),
    (MemberType::Character, Type::BPCHAR, 1014, "character[]"),
];

/// Those that have ranges, each with its range's object id and name.
const RANGES: [(MemberType, u32, &str); 6] = [
    (MemberType::Int4, 3904, "int4range"),
    (MemberType::Int8, 3926, "int8range"),
    (MemberType::Numeric, 3906, "numrange"),
    (MemberType::Date, 3912, "daterange"),
    (MemberType::Timestamp, 3908, "tsrange"),
    (MemberType::Timestamptz, 3910, "tstzrange"),
];

impl MemberType {
    fn row(self) -> (MemberType, Type, u32, &'static str) {
        let plain = if let MemberType::Decimal(..) = self { MemberType::Numeric } else { self };
        PLAIN.into_iter().find(|row| row.0 == plain).expect("each has a row")
    }

    pub(crate) fn ty(self) -> Type {
        match self {
            MemberType::Decimal(precision, scale) => Type::Decimal { precision: Some(precision), scale: scale.into() },
            _ => self.row().1,
        }
    }

    pub(crate) fn oid_of_array(self) -> u32 {
        self.row().2
    }

    pub(crate) fn name_of_array(self) -> &'static str {
        self.row().3
    }

    pub(crate) fn range(self) -> (MemberType, u32, &'static str) {
        RANGES.into_iter().find(|row| row.0 == self).expect("only these have ranges")
    }
}

impl Type {
    /// The type of its members, if it is an array's.
    #[inline]
    pub fn member(self) -> Option<Type> {
        if let Type::Array(member) = self { Some(member.ty()) } else { None }
    }

    /// The type of its bounds, if it is a range's.
    pub fn bound(self) -> Option<Type> {
        if let Type::Range(of) = self { Some(of.ty()) } else { None }
    }

    /// That of its members or its bounds, or else itself.
    pub fn innermost(self) -> Type {
        self.member().or(self.bound()).unwrap_or(self)
    }

    /// All types of ranges.
    pub fn ranges() -> impl Iterator<Item = Type> {
        RANGES.iter().map(|row| Type::Range(row.0))
    }

    /// The type of the arrays that are computed from its values, unless it is an array's or a range's.
    pub fn array(self) -> Option<Type> {
        PLAIN.iter().find(|row| row.1 == self.undeclared()).map(|row| Type::Array(row.0))
    }

    /// The type that a declaration means by writing `[]` after this one. PostgreSQL takes any number of those for one.
    pub fn declared_array(self) -> Type {
        match self {
            Type::Decimal { precision: Some(precision), scale } => {
                Type::Array(MemberType::Decimal(precision, scale as u8))
            }
            _ => self.array().unwrap_or(self),
        }
    }

    /// The type that holds the values which PostgreSQL gives this object id.
    pub fn with_oid(oid: u32) -> Option<Type> {
        const VARCHAR_NAME_AND_CHAR: [(u32, u32); 3] = [(1043, 1015), (19, 1003), (18, 1002)];
        let own = PLAIN.iter().map(|row| (row.1, (row.1.oid_and_size().0, row.2)));
        let ranges = RANGES.map(|row| (Type::Range(row.0), (row.1, row.1)));
        own.chain(ranges).chain(VARCHAR_NAME_AND_CHAR.map(|oids| (Type::Text, oids))).find_map(
            |(ty, (own, of_array))| {
                if oid == own { Some(ty) } else { ty.array().filter(|_| oid == of_array) }
            },
        )
    }
}
