//! Tables with their rows.

use std::fmt;

use itertools::Itertools;

use super::{Expr, Kind};

/// Keeps a statement under whatif's limit on its length.
const MAX_ROWS_AN_INSERT: usize = 5_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Type {
    Boolean,
    Smallint,
    Integer,
    Bigint,
    Numeric {
        precision: usize,
        scale: usize,
    },
    /// `numeric` without a scale, which tells 1.5 from 1.50.
    AnyNumeric,
    Real,
    Float8,
    Text,
    Varchar(usize),
    Date,
    Timestamp,
    Timestamptz,
    /// For parameters only.
    Interval,
    Jsonb,
    /// `integer[]`.
    Integers,
}

#[derive(Clone, Debug)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    pub not_null: bool,
    /// Literals of the kind that the column holds, so that comparisons and assignments meet the data.
    pub samples: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct Table {
    pub name: String,
    pub columns: Vec<Column>,
    /// The distribution key, or none for a replicated table.
    pub key: Option<String>,
    /// Each cell is a literal.
    pub rows: Vec<Vec<String>>,
    /// How many `INSERT`s load the rows.
    pub loads: usize,
}

/// Statements that define or redefine a table and then write to it, so that its definition shows in its rows.
#[derive(Clone, Debug)]
pub struct Alteration {
    pub sql: String,
    /// The table to read afterwards.
    pub table: String,
}

impl Type {
    pub fn kind(self) -> Kind {
        match self {
            Type::Boolean => Kind::Boolean,
            Type::Smallint | Type::Integer | Type::Bigint => Kind::Integer,
            Type::Numeric { .. } | Type::AnyNumeric => Kind::Number,
            Type::Real | Type::Float8 => Kind::Float,
            Type::Timestamptz => Kind::Zoned,
            Type::Text | Type::Varchar(_) => Kind::Text,
            Type::Date => Kind::Date,
            Type::Timestamp => Kind::Timestamp,
            Type::Interval => Kind::Interval,
            Type::Jsonb => Kind::Json,
            Type::Integers => Kind::Array,
        }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Type::Numeric { precision, scale } => write!(f, "numeric({precision},{scale})"),
            Type::AnyNumeric => f.write_str("numeric"),
            Type::Integers => f.write_str("integer[]"),
            Type::Varchar(chars) => write!(f, "varchar({chars})"),
            other => f.write_str(&format!("{other:?}").to_lowercase()),
        }
    }
}

impl Column {
    /// The column as a statement on its table names it.
    pub fn unqualified(&self) -> Expr {
        Expr::column(self.ty.kind(), "", &self.name)
    }
}

impl Table {
    /// The schema that its name has, if any.
    pub fn schema(&self) -> Option<&str> {
        self.name.split_once('.').map(|(schema, _)| schema)
    }

    /// `CREATE TABLE` for whatif.
    pub fn create(&self) -> String {
        let placement = self.key.as_ref().map_or("REPLICATED".into(), |key| format!("BY ({key})"));
        format!("CREATE TABLE {} DISTRIBUTED {placement}", self.definition())
    }

    /// `name (column type, …)`.
    pub fn definition(&self) -> String {
        let column = |c: &Column| format!("{} {}{}", c.name, c.ty, if c.not_null { " NOT NULL" } else { "" });
        format!("{} ({})", self.name, self.columns.iter().map(column).format(", "))
    }

    pub fn inserts(&self) -> impl Iterator<Item = String> {
        self.rows.chunks(self.rows.len().div_ceil(self.loads).clamp(1, MAX_ROWS_AN_INSERT)).map(|rows| {
            let rows = rows.iter().map(|row| format!("({})", row.join(", ")));
            format!("INSERT INTO {} VALUES {}", self.name, rows.format(", "))
        })
    }
}
