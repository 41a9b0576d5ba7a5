//! `PRIMARY KEY`, `UNIQUE`, `CHECK` and `REFERENCES`, as they are written. `tables::Constraint` is what is kept of them.

use std::ops::ControlFlow;

use exact::{Dates, Error, Expr, Result};
use serde::{Deserialize, Serialize};
use sqlparser::ast;

use crate::{Binder, Name, Rewritten, Table, quote};

#[derive(Clone, Debug, PartialEq)]
pub struct WrittenConstraint {
    /// Absent if it is to get PostgreSQL's default name.
    pub name: Option<String>,
    pub rule: WrittenRule,
    pub is_enforced: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum WrittenRule {
    Key {
        kind: KeyKind,
        columns: Vec<Name>,
        are_nulls_distinct: bool,
    },
    Check(CheckText),
    /// An empty `key` stands for the parent's primary key.
    References {
        columns: Vec<Name>,
        parent: Name,
        key: Vec<Name>,
        options: ReferenceOptions,
    },
}

/// How a unique key was declared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyKind {
    Primary,
    Unique,
    /// By `CREATE UNIQUE INDEX`.
    Index,
}

/// What may follow `REFERENCES table (…)`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReferenceOptions {
    /// `MATCH FULL`: its columns are all NULL, or none is.
    pub is_full: bool,
    /// `ON UPDATE RESTRICT`: a key that is in use may not change, even if another row takes it over.
    pub restricts_update: bool,
    pub restricts_delete: bool,
}

/// The condition of a `CHECK`.
#[derive(Clone, Debug, PartialEq)]
pub struct CheckText {
    pub text: String,
    /// Where it starts in the client's statement, unless it was stored.
    pub position: Option<u32>,
    /// If it was stored: the settings of the session that wrote it.
    pub dates: Option<Dates>,
}

impl CheckText {
    pub fn stored(text: &str, dates: Dates) -> CheckText {
        CheckText { text: text.to_owned(), position: None, dates: Some(dates) }
    }

    /// As an expression over one row of the table. It is not simplified, and so has every column that the text names.
    /// One that `is_enforced` has to hold for ever, and so cannot read the clock.
    pub fn bind(&self, mut binder: Binder, table: &Table, is_enforced: bool) -> Result<Expr> {
        let written = crate::parse::expression(&self.text);
        let bound = written.and_then(|written| binder.check_of_row(&written, table, !is_enforced));
        bound.map_err(|error| Error { position: self.position.zip(error.position).map(|(a, b)| a + b - 1), ..error })
    }

    /// The same condition as PostgreSQL would bind it again, once the table's columns at these positions have other types.
    pub fn before_retyping(&self, mut binder: Binder, table: &Table, retyped: &[usize]) -> Result<CheckText> {
        Ok(CheckText { text: binder.with_implicit_casts(&self.text, table, retyped)?, ..self.clone() })
    }

    /// The same condition with each column under the name that is given for it, and without the table's name.
    pub fn with_columns_named(&self, name_of: impl Fn(&str) -> String) -> Result<String> {
        let mut replacements = vec![];
        _ = ast::visit_expressions(&crate::parse::expression(&self.text)?, |part| {
            let (first, last) = match part {
                ast::Expr::Identifier(only) => (only, only),
                ast::Expr::CompoundIdentifier(parts) => (&parts[0], &parts[parts.len() - 1]),
                _ => return ControlFlow::<()>::Continue(()),
            };
            let (span, name) = (first.span.start.column as u32..last.span.end.column as u32, name_of(&last.value));
            if !span.is_empty() && (name != last.value || !std::ptr::eq(first, last)) {
                replacements.push((span, quote(&name)));
            }
            ControlFlow::Continue(())
        });
        replacements.sort_by_key(|(span, _)| span.start);
        replacements.dedup();
        Ok(Rewritten::of_spans(&self.text, replacements).text)
    }
}

/// `DROP INDEX [IF EXISTS] name, … [CASCADE]`
#[derive(Clone, Debug)]
pub struct DropIndex {
    /// Each with its schema, if it was written with one.
    pub names: Vec<(Option<String>, String)>,
    pub cascade: bool,
}
