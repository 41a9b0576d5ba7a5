//! PostgreSQL's built-in types, as far as queries on the catalog need them.
//!
//! Their values are the engine's own. An object id is an integer, and whatever else the engine lacks is text, so an array is
//! the text `{a,b}`.

use std::sync::LazyLock;

use exact::{Code, Error, Result, Type, Value};
use sqlparser::ast::DataType;

/// The rows of `postgres/types.tsv`.
static BUILT_IN: LazyLock<Vec<BuiltIn>> = LazyLock::new(|| {
    let read = |line: &'static str| {
        let fields: Vec<_> = line.split('\t').collect();
        let number = |place: usize| fields[place].parse().expect("it is an object id");
        BuiltIn { oid: number(0), name: fields[1], sql_name: fields[2], member: number(3), array: number(4), fields }
    };
    include_str!("postgres/types.tsv").lines().map(read).collect()
});

const ALIASES: [(&str, &str); 4] = [("int", "int4"), ("decimal", "numeric"), ("float", "float8"), ("dec", "numeric")];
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
        BUILT_IN.iter().find(|built_in| built_in.oid == oid).map(PgType)
    }

    /// What clients are told of one of the engine's.
    pub fn of(ty: Type) -> PgType {
        PgType::with_oid(ty.oid_and_size().0).expect("the engine has only PostgreSQL's types")
    }

    /// By any of its spellings. A length or a precision is ignored.
    pub fn spelled(spelling: &str) -> Option<PgType> {
        let lower = spelling.trim().to_lowercase().replace('"', "");
        if let Some(member) = lower.strip_suffix("[]") {
            return PgType::spelled(member)?.array();
        }
        let bare: String = lower.split(['(', ')']).step_by(2).collect();
        let bare = bare.trim_start_matches("pg_catalog.").trim();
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
        matches!(self.name(), "text" | "varchar" | "bpchar" | "name" | "char")
    }

    /// The type of its members, if it is an array's.
    pub fn member(self) -> Option<PgType> {
        PgType::with_oid(self.0.member).filter(|_| self.0.fields[5] == "A")
    }

    /// The type of arrays of it.
    pub fn array(self) -> Option<PgType> {
        PgType::with_oid(self.0.array)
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
            "bpchar" => Type::Bpchar,
            _ => Type::Text,
        }
    }

    /// The members of a value of this array type. NULL has none.
    pub fn members_of(self, array: &Value) -> Result<Vec<Value>> {
        let Value::Text(text) = array else { return Ok(vec![]) };
        let ty = self.member().map_or(Type::Text, PgType::held_as);
        let malformed = || Error::new(Code::BAD_TEXT, format!("malformed array literal: \"{text}\""));
        let members = language::array_members(text).ok_or_else(malformed)?.into_iter();
        members.map(|member| member.map_or(Ok(Value::Null), |member| Value::parse(&member, ty))).collect()
    }
}

/// The array of these members.
pub fn array_of(members: &[Value], ty: Type) -> Value {
    let written = |member: &Value| match member.to_text(ty) {
        None => "NULL".to_owned(),
        Some(text) if needs_quotes(&text) => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")),
        Some(text) => text,
    };
    text(format!("{{{}}}", members.iter().map(written).collect::<Vec<_>>().join(",")))
}

fn needs_quotes(member: &str) -> bool {
    let is_special = |character: char| character.is_whitespace() || "{},\"\\".contains(character);
    member.is_empty() || member.eq_ignore_ascii_case("null") || member.contains(is_special)
}

/// A value of any type that is held as text.
pub fn text(text: impl AsRef<str>) -> Value {
    Value::Text(text.as_ref().into())
}
