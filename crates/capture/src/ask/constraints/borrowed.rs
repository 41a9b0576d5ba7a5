//! A foreign key between the tables of two captures.
//!
//! ```sql
//! WHAT IF (UPDATE plans SET …; UPDATE customers SET plan = 3) SELECT … FROM fees JOIN usage USING (plan)
//! ```
//!
//! Each statement goes to the database of the capture that has its table, and neither has the other's. The key is checked where the
//! statement that may break it is, so that database borrows the earlier edits of the key's other table.

use std::collections::BTreeMap;
use std::sync::Arc;

use exact::{Code, Error, Result};
use futures::FutureExt;
use language::{Edit, WhatIf};
use tables::{Constrained, Constraint, Found, Id};

use super::{Suspect, captured_as, captured_constraints};
use crate::ask::database::{Database, Subqueries, needed_statements};
use crate::ask::naming::is_for;
use crate::stored::Capture;

/// What a check gets of the statements that it has passed over, for one table.
#[derive(Clone)]
pub(super) enum Borrowed {
    /// Nothing. The capture that has the table has taken the suspect in too and knows the same keys, so the check is that one's.
    CheckedThere,
    /// Those before the suspect, of this version.
    Edits(Arc<Constrained>, Vec<Edit>),
}

impl<'a> Database<'a> {
    /// Gives its suspects what they lack, from the databases of the other captures that are `asked`, or else from new ones.
    pub(in crate::ask) async fn borrow_changes(
        &mut self,
        what_if: &WhatIf,
        asked: &[&Database<'a>],
        subqueries: &impl Subqueries,
    ) -> Result<()> {
        let mut made = BTreeMap::<Id, Database<'a>>::new();
        let is_of = |database: &Database, capture: &Found| {
            database.captured.is_some_and(|it| it.0.entry.id == capture.entry.id)
        };
        for at in 0..self.suspects.len() {
            let Suspect { place, table, passed_over, .. } = self.suspects[at].clone();
            let linked = Vec::from_iter(table.constrained().constraints.links().map(|link| link.id));
            let scope = self.scope;
            let mut lenders = vec![];
            for name in &passed_over {
                lenders.extend(captured_as(scope, name).filter(|(_, id)| linked.contains(id)));
            }
            lenders.sort_by_key(|(found, _)| !asked.iter().any(|database| is_of(database, found)));
            for (found, id) in lenders {
                if self.suspects[at].borrowed.contains_key(&id) {
                    continue;
                }
                let borrowed = match asked.iter().find(|database| is_of(database, found)) {
                    Some(lender) if self.is_checked_by(lender, &self.suspects[at], id) => Borrowed::CheckedThere,
                    Some(lender) => lender.lend(id, place).await?,
                    None => {
                        if let std::collections::btree_map::Entry::Vacant(unmade) = made.entry(found.entry.id) {
                            unmade.insert(self.of_capture(found, what_if, subqueries).boxed().await?);
                        }
                        made[&found.entry.id].lend(id, place).await?
                    }
                };
                self.suspects[at].borrowed.insert(id, borrowed);
            }
        }
        Ok(())
    }

    /// Whether the lender checks the suspect too, against each foreign key that this database has between its table and the `other`.
    fn is_checked_by(&self, lender: &Database, suspect: &Suspect, other: Id) -> bool {
        let lenders = lender.suspects.iter().find(|it| it.place == suspect.place).zip(lender.as_captured(other));
        let Some((its_suspect, its_other)) = lenders else { return false };
        let today = || self.scope.stored.values().find(|it| it.entry.id == other).map(|it| it.entry.constrained());
        let own_other = self.as_captured(other).map(|version| version.constrained()).or_else(today);
        let known = keys_between(&its_suspect.table.constrained(), Some(&its_other.constrained()), other);
        keys_between(&suspect.table.constrained(), own_other.as_deref(), other).iter().all(|key| known.contains(key))
    }

    /// Whether a suspect has passed over any statement.
    pub(in crate::ask) fn may_have_to_borrow(&self) -> bool {
        self.suspects.iter().any(|suspect| !suspect.passed_over.is_empty())
    }

    /// That of another capture, up to this one's last suspect.
    async fn of_capture(
        &self,
        found: &'a Found,
        what_if: &WhatIf,
        subqueries: &impl Subqueries,
    ) -> Result<Database<'a>> {
        let captured = (found, Capture::of(&found.entry)?.expect("it pins tables"));
        let earlier = what_if.first(self.suspects.last().map_or(0, |last| last.place));
        let places = needed_statements(self.scope, &earlier, |_, step| is_for(self.scope, captured, step));
        let mut database = Database::new(self.call, self.scope, Some(captured));
        database.apply(&earlier, &places, subqueries).await?;
        Ok(database)
    }

    /// The edits of one of the capture's tables that come before this place in the scenario.
    async fn lend(&self, table: Id, place: usize) -> Result<Borrowed> {
        let (found, capture) = self.captured.expect("it is a capture's");
        // A violation would tell which rows they pick.
        crate::exposure::check(self.call, &found.entry, capture, &self.scenario.changes).await?;
        let name = &self.own_table(table).expect("the capture has it").name;
        let version = match captured_constraints(found).of_table(table) {
            Some(version) => version.clone(),
            // The key is newer than the capture.
            None => {
                let pin = self.call.transaction.pinned_by_id(&found.entry, table).await?;
                let gone =
                    || Error::new(Code::UNDECLARED, format!("a constraint needs a version of \"{name}\" that is gone"));
                pin.ok_or_else(gone)?.entry.constrained()
            }
        };
        let earlier = self.scenario.changes.iter().take(self.places_of_changes.partition_point(|own| *own < place));
        let edits = earlier.filter(|change| change.table == *name).map(|change| change.edit.clone());
        Ok(Borrowed::Edits(version, edits.collect()))
    }
}

/// The enforced foreign keys from a table to the one with this `id`, and back if that is known. Their names do not count.
fn keys_between(table: &Constrained, other: Option<&Constrained>, id: Id) -> Vec<Constraint> {
    let directions = [(table, id)].into_iter().chain(other.map(|other| (other, table.id)));
    let keys = directions.flat_map(|(child, parent)| {
        child.constraints.enforced().filter(move |key| key.parent().is_some_and(|link| link.id == parent))
    });
    keys.map(|key| Constraint { name: String::new(), ..key.clone() }).collect()
}
