//! The queries and scenarios of a history, and their SQL.
//!
//! They are few and plain, since only their names are under test. Each name has room for what it meant when it was
//! bound, so a stored query is its text and its meaning at once.

use std::fmt::{self, Display, Formatter};

use itertools::Itertools;

/// Of a relation or a table's column. None is used twice.
pub type Id = u32;
/// Every number is a count of tenths, so that an integer column rounds what a decimal one keeps.
pub type Tenths = i64;

/// The names of all columns. A select list has the first three, so that a view can stand in for a table.
pub const COLUMNS: [&str; 5] = ["a", "b", "c", "d", "e"];

#[derive(Clone, Debug, PartialEq)]
pub struct Name {
    pub text: String,
    /// The columns of views and captures have none, and go by name.
    pub id: Option<Id>,
    /// The text, with the schema in which a relation was found.
    pub whole: String,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Select {
    /// `*` if there are none.
    pub items: Vec<Reference>,
    pub sums: bool,
    pub from: Vec<Source>,
    /// Keeps the rows in which this is even.
    pub filter: Option<Reference>,
    /// Once it is bound: each item, or each column of the `*`, with its name in the answer.
    pub outputs: Vec<(String, Reference)>,
}

/// A column of one of a query's sources.
#[derive(Clone, Debug, PartialEq)]
pub struct Reference {
    pub source: usize,
    pub is_qualified: bool,
    pub column: Name,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Source {
    Relation(Name),
    Under { scenario: String, capture: Name },
    WhatIf { capture: Name, lines: Vec<Line> },
    Question(Question),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Question {
    pub lines: Vec<Line>,
    pub select: Select,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Line {
    Change(Box<Change>),
    Scenario(String),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub table: Name,
    pub action: Action,
    /// The rows in which this is even, or else has the remainder of a row of the other column.
    pub filter: Option<(Name, Option<Foreign>)>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Update {
        column: Name,
        value: Value,
        plus: Tenths,
    },
    Delete,
    /// Unless they are listed, the columns are the table's first when this is bound.
    Insert {
        columns: Vec<Name>,
        are_listed: bool,
        values: Vec<Tenths>,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Column(Name),
    Greatest(Foreign),
}

/// The column that a subquery reads.
#[derive(Clone, Debug, PartialEq)]
pub struct Foreign {
    pub relation: Name,
    pub column: Name,
    pub form: Form,
}

/// How a filter's subquery is written.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Form {
    Apart,
    /// It names the statement's own column, which no column of its relation must capture.
    Correlated,
    /// The same, but one may have done so when it was bound.
    Hiding,
}

impl Name {
    /// Frees it from the search path.
    pub fn qualify(&mut self) {
        self.text.clone_from(&self.whole);
    }

    pub fn new(text: impl Into<String>) -> Name {
        let text = text.into();
        Name { whole: text.clone(), text, id: None }
    }
}

impl Select {
    pub fn all_of(source: Source) -> Select {
        Select { items: vec![], sums: false, from: vec![source], filter: None, outputs: vec![] }
    }
}

impl Change {
    /// Its table, the columns that it names of that, and its subqueries.
    pub fn names(&mut self) -> (&mut Name, Vec<&mut Name>, Vec<&mut Foreign>) {
        let (mut own, mut foreign) = match &mut self.action {
            Action::Update { column, value: Value::Column(value), .. } => (vec![column, value], vec![]),
            Action::Update { column, value: Value::Greatest(value), .. } => (vec![column], vec![value]),
            Action::Delete => (vec![], vec![]),
            Action::Insert { columns, .. } => (columns.iter_mut().collect(), vec![]),
        };
        if let Some((column, other)) = &mut self.filter {
            own.push(column);
            foreign.extend(other);
        }
        (&mut self.table, own, foreign)
    }

    /// Its own table, and those of its subqueries.
    pub fn relations(&mut self) -> impl Iterator<Item = &mut Name> {
        let (table, _, foreign) = self.names();
        foreign.into_iter().map(|it| &mut it.relation).chain([table])
    }
}

pub fn changes(lines: &mut [Line]) -> impl Iterator<Item = &mut Change> {
    lines.iter_mut().filter_map(|line| if let Line::Change(it) = line { Some(&mut **it) } else { None })
}

pub fn bare(name: &str) -> &str {
    name.split_once('.').map_or(name, |(_, bare)| bare)
}

pub fn number(tenths: Tenths) -> String {
    if tenths % 10 == 0 { (tenths / 10).to_string() } else { format!("{}.{}", tenths / 10, tenths % 10) }
}

/// What goes before a query to put it under these lines.
pub fn what_if(lines: &[Line]) -> String {
    if lines.is_empty() { String::new() } else { format!("WHAT IF ({}) ", lines.iter().format("; ")) }
}

impl Display for Name {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

impl Display for Select {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        // A lone relation has no alias, so that its own name qualifies its columns.
        let lone = if let [Source::Relation(name)] = &self.from[..] { Some(name) } else { None };
        let column = |it: &Reference| match (it.is_qualified, lone) {
            (false, _) => it.column.to_string(),
            (true, Some(name)) => format!("{}.{}", bare(&name.text), it.column),
            (true, None) => format!("x{}.{}", it.source, it.column),
        };
        let item = |(it, name)| match self.sums {
            true => format!("sum({})::numeric(18,1) AS {name}", column(it)),
            false => format!("{}::numeric(18,1) AS {name}", column(it)),
        };
        let items =
            if self.items.is_empty() { "*".into() } else { self.items.iter().zip(COLUMNS).map(item).join(", ") };
        let aliased = || self.from.iter().enumerate().map(|(place, source)| format!("{source} x{place}")).join(", ");
        write!(f, "SELECT {items} FROM {}", lone.map_or_else(aliased, Name::to_string))?;
        self.filter.iter().try_for_each(|it| write!(f, " WHERE {} % 2 < 1", column(it)))
    }
}

impl Display for Source {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Source::Relation(name) => write!(f, "{name}"),
            Source::Under { scenario, capture } => write!(f, "{scenario}.{capture}"),
            Source::WhatIf { capture, lines } => write!(f, "what_if('{capture}', '{}')", lines.iter().format("; ")),
            Source::Question(question) => write!(f, "({question})"),
        }
    }
}

impl Display for Question {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", what_if(&self.lines), self.select)
    }
}

impl Display for Line {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Line::Change(change) => write!(f, "{change}"),
            Line::Scenario(name) => write!(f, "SCENARIO {name}"),
        }
    }
}

impl Display for Change {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let table = &self.table;
        match &self.action {
            Action::Update { column, value, plus } => {
                let value = match value {
                    Value::Column(name) => name.to_string(),
                    Value::Greatest(Foreign { relation, column, .. }) => {
                        format!("(SELECT max({column}) FROM {relation})")
                    }
                };
                write!(f, "UPDATE {table} SET {column} = {value} + {}", number(*plus))?;
            }
            Action::Delete => write!(f, "DELETE FROM {table}")?,
            Action::Insert { columns, are_listed, values } => {
                let list = if *are_listed { format!(" ({})", columns.iter().format(", ")) } else { String::new() };
                write!(f, "INSERT INTO {table}{list} VALUES ({})", values.iter().copied().map(number).format(", "))?;
            }
        }
        match &self.filter {
            None => Ok(()),
            Some((own, None)) => write!(f, " WHERE {own} % 2 < 1"),
            Some((own, Some(Foreign { relation, column, form: Form::Correlated | Form::Hiding }))) => {
                write!(f, " WHERE EXISTS (SELECT FROM {relation} WHERE {column} % 5 = {own} % 5)")
            }
            Some((own, Some(Foreign { relation, column, form: Form::Apart }))) => {
                write!(f, " WHERE {own} % 5 IN (SELECT {column} % 5 FROM {relation})")
            }
        }
    }
}
