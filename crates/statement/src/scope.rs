//! The names in one statement.

use std::collections::{BTreeMap, BTreeSet};

use algebra::Source;
use dataflow::{Input, Inputs};
use exact::{Code, Error, Result};
use language::{Name, Table};
use tables::{Found, Kind, Transaction, unknown};

/// What the names in one statement stand for. Names that stand for nothing are left for the binder to report.
#[derive(Default)]
pub struct Scope {
    pub stored: BTreeMap<String, Found>,
    pub views: BTreeMap<String, (Table, Input)>,
}

impl Scope {
    /// Looks up those of these tables and captures that it lacks.
    pub async fn add(&mut self, transaction: &Transaction, names: impl IntoIterator<Item = String>) -> Result<()> {
        let is_new = |name: &String| !self.stored.contains_key(name) && !self.views.contains_key(name);
        let names: BTreeSet<_> = names.into_iter().filter(is_new).collect();
        if !names.is_empty() {
            transaction.open(&names).await?;
        }
        for name in names {
            let Some(found) = transaction.find(&name).await? else { continue };
            if found.entry.kind() == Kind::Scenario {
                let hint = format!("Ask a capture under it: WHAT IF (SCENARIO {}) SELECT …", language::quote(&name));
                let message = format!("\"{name}\" is a scenario, and has no rows");
                return Err(Error::new(Code::new(b"42809"), message).with_hint(hint));
            }
            self.stored.insert(name, found);
        }
        Ok(())
    }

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
