//! The steps of a history, and their SQL.

use std::fmt::{self, Display, Formatter};

use itertools::Itertools;

use super::query::{Change, Line, Name, Question, Select, Tenths, number, what_if};
use super::world::{Column, Rows};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Table,
    View,
    Capture,
}

#[derive(Clone, Debug)]
pub enum Statement {
    Ask(Question),
    /// Its answer is taken to be one row if the verdict is `present`, and otherwise none.
    WhyNot {
        lines: Vec<Line>,
        capture: Name,
        column: String,
        value: Tenths,
    },
    Sources {
        lines: Vec<Line>,
        capture: Name,
        table: Name,
    },
    Write(Box<Change>),
    CreateTable {
        name: String,
        is_temporary: bool,
        is_replicated: bool,
        rows: Rows,
    },
    CreateView {
        name: String,
        select: Select,
    },
    CreateCapture {
        name: String,
        select: Select,
        classes: Vec<Class>,
    },
    CreateScenario {
        name: String,
        lines: Vec<Line>,
    },
    CreateSchema(String),
    Alter(Kind, String, Alteration),
    Allow(String, Class),
    RefreshCapture(String),
    RefreshScenario(String),
    Purge(String),
    Drop {
        kind: Kind,
        name: String,
        cascades: bool,
    },
    DropScenario(String),
    DropSchema(String),
    SetPath(Vec<String>),
    Begin,
    Commit,
    Rollback,
}

#[derive(Clone, Debug)]
pub enum Alteration {
    Rename(String),
    SetSchema(String),
    RenameColumn(String, String),
    AddColumn(Column),
    DropColumn(String),
    Retype { column: String, is_decimal: bool },
}

/// A line of `ALLOW`.
#[derive(Clone, Debug)]
pub enum Class {
    Update(Name, Vec<Name>),
    Delete(Name),
    Insert(Name),
    WhyNot,
}

impl Statement {
    pub fn is_question(&self) -> bool {
        matches!(self, Statement::Ask(_) | Statement::WhyNot { .. } | Statement::Sources { .. })
    }
}

fn type_name(is_decimal: bool) -> &'static str {
    if is_decimal { "numeric(18,1)" } else { "bigint" }
}

impl Display for Statement {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let word = |is_there: bool, word| if is_there { word } else { "" };
        match self {
            Statement::Ask(question) => write!(f, "{question}"),
            Statement::WhyNot { lines, capture, column, value } => {
                write!(f, "{}WHY NOT {capture} WHERE {column} = {}", what_if(lines), number(*value))
            }
            Statement::Sources { lines, capture, table } => {
                write!(f, "SELECT * FROM sources('{capture}', '{table}', 'true', '{}')", lines.iter().format("; "))
            }
            Statement::Write(change) => write!(f, "{change}"),
            Statement::CreateTable { name, is_temporary, is_replicated, rows } => {
                let (temporary, columns) = (word(*is_temporary, "TEMPORARY "), rows.columns.iter().format(", "));
                let distribution = word(*is_replicated, " DISTRIBUTED REPLICATED");
                let values = rows.cells.iter().map(|row| row.iter().flatten().copied().map(number).join(", "));
                write!(f, "CREATE {temporary}TABLE {name} ({columns}){distribution}; ")?;
                write!(f, "INSERT INTO {name} VALUES ({})", values.format("), ("))
            }
            Statement::CreateView { name, select } => write!(f, "CREATE OR REPLACE VIEW {name} AS {select}"),
            Statement::CreateCapture { name, select, classes } => {
                write!(f, "CREATE OR REPLACE CAPTURE {name} AS {select}")?;
                if classes.is_empty() { Ok(()) } else { write!(f, " ALLOW ({})", classes.iter().format("; ")) }
            }
            Statement::CreateScenario { name, lines } => {
                write!(f, "CREATE OR REPLACE SCENARIO {name} AS ({})", lines.iter().format("; "))
            }
            Statement::CreateSchema(name) => write!(f, "CREATE SCHEMA {name}"),
            Statement::Alter(kind, name, alteration) => write!(f, "ALTER {kind} {name} {alteration}"),
            Statement::Allow(name, class) => write!(f, "ALTER CAPTURE {name} ALLOW ({class})"),
            Statement::RefreshCapture(name) => write!(f, "REFRESH CAPTURE {name}"),
            Statement::RefreshScenario(name) => write!(f, "REFRESH SCENARIO {name}"),
            Statement::Purge(name) => write!(f, "PURGE TABLE {name}"),
            Statement::Drop { kind, name, cascades } => write!(f, "DROP {kind} {name}{}", word(*cascades, " CASCADE")),
            Statement::DropScenario(name) => write!(f, "DROP SCENARIO {name}"),
            Statement::DropSchema(name) => write!(f, "DROP SCHEMA {name} CASCADE"),
            Statement::SetPath(schemas) => write!(f, "SET search_path = {}", schemas.join(", ")),
            Statement::Begin => f.write_str("BEGIN"),
            Statement::Commit => f.write_str("COMMIT"),
            Statement::Rollback => f.write_str("ROLLBACK"),
        }
    }
}

impl Display for Kind {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_uppercase())
    }
}

impl Display for Column {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.name, type_name(self.is_decimal))?;
        self.default.iter().try_for_each(|value| write!(f, " DEFAULT {}", number(*value)))
    }
}

impl Display for Alteration {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Alteration::Rename(to) => write!(f, "RENAME TO {to}"),
            Alteration::SetSchema(to) => write!(f, "SET SCHEMA {to}"),
            Alteration::RenameColumn(from, to) => write!(f, "RENAME {from} TO {to}"),
            Alteration::AddColumn(column) => write!(f, "ADD {column}"),
            Alteration::DropColumn(column) => write!(f, "DROP {column}"),
            Alteration::Retype { column, is_decimal } => write!(f, "ALTER {column} TYPE {}", type_name(*is_decimal)),
        }
    }
}

impl Display for Class {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Class::Update(table, columns) => write!(f, "UPDATE {table} SET {}", columns.iter().format(", ")),
            Class::Delete(table) => write!(f, "DELETE FROM {table}"),
            Class::Insert(table) => write!(f, "INSERT INTO {table}"),
            Class::WhyNot => f.write_str("WHY NOT"),
        }
    }
}
