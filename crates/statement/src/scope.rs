//! The names in one statement.

use std::collections::BTreeMap;

use algebra::Source;
use dataflow::{Input, Inputs};
use exact::Result;
use language::{Name, Table};
use tables::{Found, Kind, unknown};

/// What the names in one statement stand for. Names that stand for nothing are left for the binder to report.
#[derive(Default)]
pub struct Scope {
    pub stored: BTreeMap<String, Found>,
    pub views: BTreeMap<String, (Table, Input)>,
}

impl Scope {
    /// Whether any of the names is a capture's.
    pub fn has_capture(&self) -> bool {
        self.stored.values().any(|found| found.entry.kind() == Kind::Capture)
    }

    /// What the name stands for, which must be of this kind.
    pub fn get(&self, kind: Kind, name: &Name) -> Result<&Found> {
        let found = self.stored.get(&name.text).ok_or_else(|| unknown(kind, name))?;
        found.entry.expect(kind).map(|()| found).map_err(|error| error.at(name.position))
    }

    /// The tables and views, each as the `Source::Named` that the binder makes of it.
    pub fn inputs(&self) -> Inputs {
        let tables = self.stored.iter().filter(|(_, found)| found.entry.kind() == Kind::Table);
        let tables = tables.map(|(name, found)| (name, Input::Committed(found.clone(), 0)));
        let views = self.views.iter().map(|(name, (_, rows))| (name, rows.clone()));
        tables.chain(views).map(|(name, input)| (Source::Named(name.clone()), input)).collect()
    }
}

impl language::Relations for Scope {
    fn relation(&self, name: &str) -> Option<&Table> {
        self.stored.get(name).map(|found| &found.entry.table).or_else(|| self.views.get(name).map(|(table, _)| table))
    }
}
