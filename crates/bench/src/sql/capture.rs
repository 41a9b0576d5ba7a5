//! Captures, their classes, and the statements of scenarios.

use std::fmt;

use itertools::Itertools;

use super::query::clause;
use super::{Expr, Form, Query, Type};

#[derive(Clone, Debug)]
pub struct Capture {
    pub name: String,
    pub query: Query,
    pub classes: Vec<Class>,
    /// Whether it says `ALL` in the place of its classes, which then only steer the scenarios.
    pub allows_all: bool,
    pub parameters: Vec<Parameter>,
}

#[derive(Clone, Debug)]
pub struct Class {
    pub table: String,
    pub action: Action,
    pub by: Option<Vec<String>>,
    pub scope: Option<Expr>,
}

#[derive(Clone, Debug)]
pub enum Action {
    /// Each column, and the literals of its `IN` if it has one.
    Update(Vec<(String, Option<Vec<String>>)>),
    Delete,
    Insert,
}

#[derive(Clone, Debug)]
pub struct Parameter {
    pub name: String,
    pub ty: Type,
    pub default: String,
    /// `IN (…)` or `BETWEEN a AND b`.
    pub domain: Option<String>,
    /// Literals to set it to, most of them in the domain.
    pub samples: Vec<String>,
}

#[derive(Clone, Debug)]
pub enum Statement {
    /// `joined` is what follows `FROM`.
    Update {
        table: String,
        set: Vec<(String, Expr)>,
        joined: Option<String>,
        filter: Vec<Expr>,
    },
    /// `joined` is what follows `USING`.
    Delete {
        table: String,
        joined: Option<String>,
        filter: Vec<Expr>,
    },
    /// With `selected`, which is what follows `FROM`, the one row is a select list.
    Insert {
        table: String,
        columns: Option<Vec<String>>,
        rows: Vec<Vec<String>>,
        selected: Option<String>,
    },
    Set {
        parameter: String,
        value: String,
    },
}

impl Capture {
    /// The lines of `ALLOW`.
    pub fn allow(&self) -> Vec<String> {
        let lines =
            if self.allows_all { vec!["ALL".into()] } else { self.classes.iter().map(Class::to_string).collect() };
        lines.into_iter().chain(self.parameters.iter().map(Parameter::to_string)).collect()
    }

    /// What a class allows together with the others of its table and its scope.
    pub fn combined(&self, class: &Class) -> Class {
        let scope = |class: &Class| class.scope.as_ref().map(Expr::to_string);
        let (mut set, mut by) = (Vec::<(String, Option<Vec<String>>)>::new(), Some(vec![]));
        for other in self.classes.iter().filter(|other| other.table == class.table && scope(other) == scope(class)) {
            let columns = match &other.action {
                Action::Update(columns) => &columns[..],
                Action::Delete => &[],
                Action::Insert => continue,
            };
            for (name, domain) in columns {
                match set.iter_mut().find(|(known, _)| known == name) {
                    Some((_, known)) => *known = known.take().zip(domain.clone()).map(|(a, b)| [a, b].concat()),
                    None => set.push((name.clone(), domain.clone())),
                }
            }
            let names = columns.iter().map(|(name, _)| name.clone()).collect();
            by = by.zip(other.by.clone()).map(|(known, own)| [known, own, names].concat());
        }
        let action = if let Action::Update(_) = class.action { Action::Update(set) } else { class.action.clone() };
        Class { action, by, ..class.clone() }
    }

    pub fn create(&self) -> String {
        let allow = self.allow().join("; ");
        let allow = if allow.is_empty() { allow } else { format!("\nALLOW ({allow})") };
        format!("CREATE CAPTURE {} AS {}{allow}", self.name, self.query)
    }

    /// Replaces each parameter in `query` by the value that it has after `statements`.
    pub fn fill_parameters(&self, query: &mut Query, statements: &[Statement]) {
        query.rewrite(&mut |expr| {
            let Form::Parameter(name) = &expr.form else { return };
            let Some(declared) = self.parameters.iter().find(|declared| declared.name == *name) else { return };
            let set = statements.iter().rev().find_map(|statement| match statement {
                Statement::Set { parameter, value } if parameter == name => Some(value),
                _ => None,
            });
            expr.form = Form::Literal(format!("CAST({} AS {})", set.unwrap_or(&declared.default), declared.ty));
        });
    }
}

impl Statement {
    pub fn table(&self) -> Option<&str> {
        match self {
            Statement::Update { table, .. } | Statement::Delete { table, .. } | Statement::Insert { table, .. } => {
                Some(table)
            }
            Statement::Set { .. } => None,
        }
    }

    /// The conjuncts of its `WHERE`.
    pub fn filter(&self) -> &[Expr] {
        match self {
            Statement::Update { filter, .. } | Statement::Delete { filter, .. } => filter,
            _ => &[],
        }
    }

    pub fn filter_mut(&mut self) -> Option<&mut Vec<Expr>> {
        match self {
            Statement::Update { filter, .. } | Statement::Delete { filter, .. } => Some(filter),
            _ => None,
        }
    }

    pub fn assignments(&self) -> &[(String, Expr)] {
        if let Statement::Update { set, .. } = self { set } else { &[] }
    }
}

impl fmt::Display for Class {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.action {
            Action::Update(columns) => {
                let columns = columns.iter().map(|(name, domain)| match domain {
                    Some(values) => format!("{name} IN ({})", values.join(", ")),
                    None => name.clone(),
                });
                write!(f, "UPDATE {} SET {}", self.table, columns.format(", "))?;
            }
            Action::Delete => write!(f, "DELETE FROM {}", self.table)?,
            Action::Insert => write!(f, "INSERT INTO {}", self.table)?,
        }
        clause(f, "BY", self.by.as_ref().map(|by| format!("({})", by.join(", "))), "")?;
        clause(f, "WHERE", &self.scope, "")
    }
}

impl fmt::Display for Parameter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SET ${} {} DEFAULT {}", self.name, self.ty, self.default)?;
        self.domain.iter().try_for_each(|domain| write!(f, " {domain}"))
    }
}

impl fmt::Display for Statement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Statement::Update { table, set, joined, .. } => {
                write!(f, "UPDATE {table} SET {}", set.iter().map(|(c, value)| format!("{c} = {value}")).format(", "))?;
                clause(f, "FROM", joined, "")?;
            }
            Statement::Delete { table, joined, .. } => {
                write!(f, "DELETE FROM {table}")?;
                clause(f, "USING", joined, "")?;
            }
            Statement::Insert { table, columns, rows, selected } => {
                let columns = columns.as_ref().map(|columns| format!(" ({})", columns.join(", "))).unwrap_or_default();
                if let Some(from) = selected {
                    return write!(f, "INSERT INTO {table}{columns} SELECT {} FROM {from}", rows[0].join(", "));
                }
                let rows = rows.iter().map(|row| format!("({})", row.join(", ")));
                write!(f, "INSERT INTO {table}{columns} VALUES {}", rows.format(", "))?;
            }
            Statement::Set { parameter, value } => write!(f, "SET ${parameter} = {value}")?,
        }
        clause(f, "WHERE", self.filter(), " AND ")
    }
}
