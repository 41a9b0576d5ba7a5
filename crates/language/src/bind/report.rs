//! What a query takes from each stored relation.
//!
//! Only the binder can tell: a whole row names no column, and a word may be an alias or another table's column. The report is filled where
//! names are looked up, so it also has the columns that the finished plan does without.

use std::collections::{BTreeMap, BTreeSet};

use exact::{Code, Column, Error, Expr, Result};
use sqlparser::ast;

use super::Binder;
use super::scope::{Columns, Scope, Scopes};
use crate::function::{DEFINITION, with_definitions_replaced};
use crate::syntax::mentions_in;
use crate::{CreateCapture, Name, Select, Signature};

#[derive(Debug, Default)]
pub struct Report {
    relations: BTreeMap<String, Taken>,
    /// The bare names of those that are called.
    pub functions: BTreeSet<String>,
    /// Whether a name means an outer query's column, where it could have meant the row of a relation further in.
    pub has_hidden_row: bool,
    /// The definitions that read a relation, by their positions. Each has what can stand in its place, unless a call has chosen it.
    overloads: BTreeMap<u32, Option<String>>,
}

/// What is taken from one relation, in all places that read it.
#[derive(Debug, Default)]
pub struct Taken {
    /// Those that are named.
    columns: BTreeSet<String>,
    /// Whether its columns are also taken without being named: by `*`, `NATURAL`, an alias's list or a whole row.
    pub is_whole: bool,
}

impl Report {
    /// Those from which anything is taken.
    pub fn relations(&self) -> impl Iterator<Item = &str> {
        self.relations.keys().map(String::as_str)
    }

    pub fn taken_from(&self, relation: &str) -> &Taken {
        static NOTHING: Taken = Taken { columns: BTreeSet::new(), is_whole: false };
        self.relations.get(relation).unwrap_or(&NOTHING)
    }
}

impl Taken {
    pub fn includes(&self, column: &str) -> bool {
        self.is_whole || self.columns.contains(column)
    }
}

/// Does nothing unless a report has been asked for.
#[derive(Default)]
pub(super) struct Reporter {
    report: Option<Report>,
    /// The relation and the name of each column that has been scanned.
    scanned: BTreeMap<Column, (String, String)>,
}

impl Reporter {
    /// Gives what [`Relation::stored`](super::scope::Relation::stored) is to be for the scan.
    pub fn note_scan(&mut self, relation: &str, columns: &Columns) -> Vec<String> {
        if self.report.is_none() {
            return Vec::new();
        }
        for (name, value) in columns {
            self.scanned
                .extend(value.columns().into_iter().map(|column| (column, (relation.to_owned(), name.clone()))));
        }
        vec![relation.to_owned()]
    }

    pub fn note_whole(&mut self, relations: &[String]) {
        let Some(report) = &mut self.report else { return };
        relations.iter().for_each(|name| report.relations.entry(name.clone()).or_default().is_whole = true);
    }

    /// Notes that a name has been found to mean this value.
    pub fn note_name(&mut self, path: &[ast::Ident], value: &Expr, scopes: &Scopes) {
        if let (Some(_), [name]) = (&self.report, path)
            && scopes.relation(path).is_ok_and(|relation| relation.is_scalar)
        {
            self.note_possible_row(name, scopes);
        }
        self.note_value(value);
    }

    /// Notes a name that stands where a relation's row could.
    pub fn note_possible_row(&mut self, name: &ast::Ident, scopes: &Scopes) {
        self.report.iter_mut().for_each(|report| report.has_hidden_row |= scopes.hides_a_row(&name.value));
    }

    /// Notes one side of a join that merges the columns of these names.
    pub fn note_merged(&mut self, side: &Scope, names: &[Name], is_natural: bool) {
        side.relations.iter().filter(|_| is_natural).for_each(|relation| self.note_whole(&relation.stored));
        let merged = side.columns.iter().filter(|(own, _)| names.iter().any(|name| name.text == *own));
        merged.for_each(|(_, value)| self.note_value(value));
    }

    /// Notes a definition that a call has been given, by the argument that carries it.
    pub fn note_offered(&mut self, carrier: &ast::Function, name: &str, signature: &Signature) {
        let Some(report) = self.report.as_mut().filter(|_| !mentions_in(carrier).is_empty()) else { return };
        let message = format!("the capture was made with another function than {}", signature.identity(name));
        let error = Error::new(Code::new(b"55000"), message).with_hint("REFRESH CAPTURE chooses anew.");
        report
            .overloads
            .entry(Name::of_relation(&carrier.name).position)
            .or_insert(Some(signature.withheld(name, &error)));
    }

    pub fn note_chosen(&mut self, carrier: &ast::Function, name: &str) {
        let Some(report) = &mut self.report else { return };
        report.overloads.insert(Name::of_relation(&carrier.name).position, None);
        report.functions.insert(name.to_owned());
    }

    fn note_value(&mut self, value: &Expr) {
        let Some(report) = &mut self.report else { return };
        for (relation, column) in value.columns().iter().filter_map(|column| self.scanned.get(column)) {
            report.relations.entry(relation.clone()).or_default().columns.insert(column.clone());
        }
    }
}

impl Binder<'_> {
    /// Binds a capture's definition only to tell what its query takes.
    pub fn report(mut self, create: &CreateCapture) -> Result<Report> {
        self.reporter.report = Some(Report::default());
        self.capture(create)?;
        Ok(self.reporter.report.unwrap_or_default())
    }

    /// The same for any query.
    pub fn report_of(mut self, select: &Select) -> Result<Report> {
        self.reporter.report = Some(Report::default());
        self.query(select)?;
        Ok(self.reporter.report.unwrap_or_default())
    }

    /// The capture with only the headings of those overloads that read a relation and that no call means. Absent if it has none, or is faulty.
    pub fn without_other_overloads(self, create: &CreateCapture) -> Option<CreateCapture> {
        create.query_text.matches(DEFINITION).nth(1)?;
        let text = create.definition();
        let mut own = CreateCapture::parse(&text).ok()?;
        // That would bind the query again from a text of its own, with other positions.
        std::sync::Arc::get_mut(&mut own.allow)?.why_not = None;
        let others = self.report(&own).ok()?.overloads.into_iter().filter_map(|(at, other)| Some((at, other?)));
        let others = Some(BTreeMap::from_iter(others)).filter(|others| !others.is_empty())?;
        let CreateCapture { select, query_text, .. } =
            CreateCapture::parse(&with_definitions_replaced(&text, &others).ok()?).ok()?;
        Some(CreateCapture { select, query_text, ..create.clone() })
    }
}
