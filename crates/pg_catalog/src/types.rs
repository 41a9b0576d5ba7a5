//! PostgreSQL's built-in types, as far as queries on the catalog need them.
//!
//! Their values are the engine's own. An object id is an integer, whatever else the engine lacks is text, and an array is one of those.

use std::sync::LazyLock;

use exact::{Code, Error, Result, Type, Value};
use sqlparser::ast::DataType;

use crate::limits;

/// The rows of `postgres/types.tsv`, in the order of their object ids.
static BUILT_IN: LazyLock<Vec<BuiltIn>> = LazyLock::new(|| {
    let read = |line: &'static str| {
        let fields: Vec<_> = line.split('\t').collect();
        let number = |place: usize| fields[place].parse().expect("it is an object id");
        BuiltIn { oid: number(0), name: fields[1], sql_name: fields[2], member: number(3), array: number(4), fields }
    };
    include_str!("../postgres/types.tsv").lines().map(read).collect()
});

const ALIASES: [(&str, &str); 8] = [
    ("sql_identifier", "name"),
    ("character_data", "varchar"),
    ("yes_or_no", "varchar"),
    ("cardinal_number", "int4"),
    ("int", "int4"),
    ("decimal", "numeric"),
    ("float", "float8"),
    ("dec", "numeric"),
];
/// Each holds an object id, and shows as that object's name.
const NAMED_IDS: [&str; 4] = ["regclass", "regnamespace", "regrole", "regtype"];

struct BuiltIn {
    oid: u32,
    name: &'static str,
    sql_name: &'static str,
    member: u32,
    array: u32,
    fields: Vec<&'static str>,
}

/// One of them.
#[derive(Clone, Copy)]
pub struct PgType(&'static BuiltIn);

impl PartialEq for PgType {
    fn eq(&self, other: &PgType) -> bool {
        self.oid() == other.oid()
    }
}

impl PgType {
    /// The fields of every line of `postgres/types.tsv`.
    pub fn all() -> impl Iterator<Item = &'static [&'static str]> {
        BUILT_IN.iter().map(|built_in| &built_in.fields[..])
    }

    /// One that is known to exist, by its name in `pg_type`.
    pub fn named(name: &str) -> PgType {
        PgType(BUILT_IN.iter().find(|built_in| built_in.name == name).unwrap_or_else(|| panic!("no type is {name}")))
    }

    /// The one with this object id.
    pub fn with_oid(oid: u32) -> Option<PgType> {
        BUILT_IN.binary_search_by_key(&oid, |built_in| built_in.oid).ok().map(|place| PgType(&BUILT_IN[place]))
    }

    /// What clients are told of one of the engine's.
    pub fn of(ty: Type) -> PgType {
        PgType::with_oid(ty.oid_and_size().0).expect("the engine has only PostgreSQL's types")
    }

    /// By any of its spellings. A length or a precision is ignored.
    pub fn spelled(spelling: &str) -> Option<PgType> {
        let lower = spelling.trim().to_lowercase().replace('"', "");
        if let Some(member) = lower.strip_suffix("[]") {
            return PgType::spelled(member).map(PgType::array);
        }
        let bare: String = lower.split(['(', ')']).step_by(2).collect();
        let bare = bare.trim_start_matches("pg_catalog.").trim_start_matches("information_schema.").trim();
        let name = ALIASES.iter().find(|(alias, _)| *alias == bare).map_or(bare, |(_, name)| name);
        BUILT_IN.iter().find(|built_in| built_in.name == name || built_in.sql_name == name).map(PgType)
    }

    /// The target of a cast.
    pub fn declared(written: &DataType) -> Result<PgType> {
        let unknown = || Error::new(Code::UNKNOWN_OBJECT, format!("type \"{written}\" does not exist"));
        PgType::spelled(&written.to_string()).ok_or_else(unknown)
    }

    /// Its object id.
    pub fn oid(self) -> u32 {
        self.0.oid
    }

    /// Its name in `pg_type`.
    pub fn name(self) -> &'static str {
        self.0.name
    }

    /// Whether it is that of a quoted literal, which takes whatever type is wanted.
    pub fn is_unknown(self) -> bool {
        self.name() == "unknown"
    }

    /// Whether it is `regclass` or the like.
    pub fn is_named_id(self) -> bool {
        NAMED_IDS.contains(&self.name())
    }

    /// Whether it is `text`, `name` or the like.
    pub fn is_string(self) -> bool {
        matches!(self.name(), "text" | "varchar" | "name" | "char")
    }

    /// Whether it is an array that counts from 0, and is written with spaces and without braces.
    pub fn is_vector(self) -> bool {
        matches!(self.name(), "int2vector" | "oidvector")
    }

    /// The type of its members, if it is an array's.
    pub fn member(self) -> Option<PgType> {
        PgType::with_oid(self.0.member).filter(|_| self.0.fields[5] == "A")
    }

    /// The type of arrays of it, or else of texts.
    pub fn array(self) -> PgType {
        PgType::with_oid(self.0.array).unwrap_or_else(|| PgType::named("_text"))
    }

    /// The bytes that each value takes in PostgreSQL, or -1 if that varies.
    pub fn size(self) -> i16 {
        self.0.fields[7].parse().expect("it is a length")
    }

    /// Whether its values are held so that their text and their binary form are PostgreSQL's. Any other is sent as text.
    pub fn can_be_sent(self) -> bool {
        match self.member() {
            Some(member) => member.can_be_sent() && member.array() == self,
            None => self.is_string() || (self.held_as() != Type::Text && !self.is_named_id()),
        }
    }

    /// The engine's type for its values.
    pub fn held_as(self) -> Type {
        match self.name() {
            "bool" => Type::Bool,
            "int2" => Type::Int2,
            "int4" | "oid" | "xid" => Type::Int4,
            _ if self.is_named_id() => Type::Int4,
            "int8" => Type::Int8,
            "numeric" => Type::Numeric,
            "float4" => Type::Float4,
            "float8" => Type::Float8,
            "date" => Type::Date,
            "timestamp" => Type::Timestamp,
            "timestamptz" => Type::Timestamptz,
            "interval" => Type::Interval,
            "time" => Type::Time,
            "uuid" => Type::Uuid,
            "json" => Type::Json,
            "jsonb" => Type::Jsonb,
            "bpchar" => Type::BPCHAR,
            name if let Some(range) = Type::ranges().find(|ty| ty.name() == name) => range,
            _ if let Some(member) = self.member().filter(|_| !self.is_vector()) => member.held_as().declared_array(),
            _ => Type::Text,
        }
    }

    /// The members of a value of this array type. NULL has none.
    pub fn members_of(self, array: &Value) -> Result<Vec<Value>> {
        let Value::Text(text) = array else { return Ok(vec![]) };
        let ty = self.member().map_or(Type::Text, PgType::held_as);
        if self.is_vector() {
            return text.split_whitespace().map(|member| Value::parse(member, ty)).collect();
        }
        Ok(if self.member().is_some() { array.clone() } else { Value::parse(text, ty.declared_array())? }.members(ty))
    }
}

/// The array of these members.
pub fn array_of(members: &[Value], ty: Type) -> Result<Value> {
    limits::bounded(match ty.member() {
        // One of arrays has their texts.
        Some(_) => Value::array(members.iter().map(|member| member.to_text(ty).map_or(Value::Null, text)), Type::Text),
        None => Value::array(members.iter().cloned(), ty),
    })
}

/// Fails before the text gets too long.
pub fn joined(parts: impl IntoIterator<Item = impl AsRef<str>>, separator: &str) -> Result<Value> {
    let mut whole = String::new();
    for (place, part) in parts.into_iter().enumerate() {
        whole.extend([if place == 0 { "" } else { separator }, part.as_ref()]);
        limits::check_length(whole.len())?;
    }
    Ok(text(whole))
}

/// Empty unless it is held as text.
pub fn as_str(value: &Value) -> &str {
    if let Value::Text(text) = value { text } else { "" }
}

/// Zero unless it is held as an integer.
pub fn as_integer(value: &Value) -> i64 {
    if let Value::Int(number) = value { *number } else { 0 }
}

/// A value of any type that is held as text.
pub fn text(text: impl AsRef<str>) -> Value {
    Value::Text(text.as_ref().into())
}

/// The length, or the precision and scale, of a type that is declared with them, as PostgreSQL encodes those. It is -1 for any other.
pub fn modifier_of(ty: Type) -> i32 {
    match ty.innermost() {
        Type::Decimal { precision: Some(digits), scale } => (i32::from(digits) << 16 | i32::from(scale)) + 4,
        Type::Character(chars @ 1..) => i32::from(chars) + 4,
        _ => -1,
    }
}
