//! The names in one statement.

use std::collections::{BTreeMap, BTreeSet};

use algebra::Source;
use dataflow::{Input, Inputs};
use exact::{Code, Error, Result};
use language::{Answer, Name, Privilege, Table};
use tables::{Found, Kind, Transaction, unknown};

use crate::user::User;

/// What the names in one statement stand for. Names that stand for nothing are left for the binder to report.
#[derive(Default)]
pub struct Scope {
    pub stored: BTreeMap<String, Found>,
    /// System views, and other rows that are at hand.
    pub views: BTreeMap<String, (Table, Input)>,
    /// The names that turned out to be those of users' views. These have to be written out before anything is bound.
    pub to_write_out: BTreeSet<String>,
    /// Calls of `what_if` and `sources`, and captures under a named scenario's schema, each with its columns.
    pub answers: BTreeMap<String, (Table, Answer)>,
}

impl Scope {
    /// Looks up those of these tables and captures that it lacks.
    pub async fn add(&mut self, transaction: &Transaction, names: impl IntoIterator<Item = String>) -> Result<()> {
        let names: BTreeSet<_> = names.into_iter().filter(|name| !self.stored.contains_key(name)).collect();
        self.add_entries(transaction, names.clone()).await?;
        for (_, found) in self.stored.iter_mut().filter(|(name, _)| names.contains(*name)).collect::<Vec<_>>() {
            *found = transaction.with_rows(found.clone()).await?;
        }
        Ok(())
    }

    /// Asks each external table's lake what it holds. Its errors name paths, which only those who may read the table see.
    pub async fn ask_lakes(&mut self, transaction: &Transaction, user: &User) -> Result<()> {
        for (name, found) in &mut self.stored {
            if found.entry.external().is_some() {
                let may_read = user.may(Privilege::Select, &found.entry);
                let withheld =
                    |error: Error| Error::new(error.code, format!("external table \"{name}\" cannot be read"));
                let asked = Box::pin(transaction.with_rows(found.clone())).await;
                *found = asked.map_err(|error| if may_read { error } else { withheld(error) })?;
            }
        }
        Ok(())
    }

    /// As [`Scope::add`], but leaves [`Scope::ask_lakes`] until the user's rights have been checked.
    pub async fn add_entries(
        &mut self,
        transaction: &Transaction,
        names: impl IntoIterator<Item = String>,
    ) -> Result<()> {
        let is_new = |name: &String| !self.stored.contains_key(name) && !self.views.contains_key(name);
        let names: BTreeSet<_> = names.into_iter().filter(is_new).collect();
        if !names.is_empty() {
            transaction.open(&names).await?;
        }
        for name in names {
            let Some(found) = transaction.find(&name).await? else { continue };
            if found.entry.kind() == Kind::Scenario {
                let hint = format!("Ask a capture under it: SELECT * FROM {}.<capture>", language::quote(&name));
                let message = format!("\"{name}\" is a scenario, and has no rows");
                return Err(Error::new(Code::new(b"42809"), message).with_hint(hint));
            }
            match found.entry.kind() {
                Kind::View => _ = self.to_write_out.insert(name),
                Kind::Schema => {}
                _ => _ = self.stored.insert(name, found),
            }
        }
        Ok(())
    }

    /// Whether the name is a capture's.
    pub fn is_capture(&self, name: &str) -> bool {
        self.stored.get(name).is_some_and(|found| found.entry.kind() == Kind::Capture)
    }

    /// What the name stands for, which must be of this kind.
    pub fn get(&self, kind: Kind, name: &Name) -> Result<&Found> {
        let found = self.stored.get(&name.text).ok_or_else(|| unknown(kind, name))?;
        found.entry.expect(kind).map(|()| found).map_err(|error| error.at(name.position))
    }

    /// The rows of a table or a view.
    pub fn input(&self, name: &str) -> Option<Input> {
        let table = self.stored.get(name).filter(|found| found.entry.kind() == Kind::Table);
        table.map(|found| Input::Committed(found.clone(), 0)).or_else(|| Some(self.views.get(name)?.1.clone()))
    }

    /// The tables and views, each as the `Source::Named` that the binder makes of it.
    pub fn inputs(&self) -> Inputs {
        let names = self.stored.keys().chain(self.views.keys());
        names.filter_map(|name| Some((Source::Named(name.clone()), self.input(name)?))).collect()
    }
}

impl language::Relations for Scope {
    fn relation(&self, name: &str) -> Option<&Table> {
        let stored = self.stored.get(name).map(|found| &found.entry.table);
        stored.or_else(|| Some(&self.views.get(name)?.0)).or_else(|| Some(&self.answers.get(name)?.0))
    }
}
