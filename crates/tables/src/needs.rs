//! The rights on which a transaction's changes rest. They are judged by `statement`, and again at the commit.

use std::sync::Arc;

use cluster::{Change, Decision};
use exact::Result;
use language::Privilege;
use parking_lot::Mutex;

use crate::annotations::RoleRef;
use crate::entry::{Entry, Found};
use crate::transaction::Transaction;

/// That a role has a right.
#[derive(Clone)]
pub struct Need {
    pub role: RoleRef,
    pub right: Right,
}

/// What a role may have.
#[derive(Clone)]
pub enum Right {
    Administer,
    /// As `SET ROLE` does.
    ActAs(RoleRef),
    /// A privilege or, without one, ownership.
    On {
        privilege: Option<Privilege>,
        /// As the statement saw it.
        seen: Arc<Entry>,
        /// As the snapshot had it, without the transaction's own changes.
        committed: Option<Arc<Entry>>,
    },
}

impl Need {
    fn is(&self, other: &Need) -> bool {
        self.role == other.role
            && match (&self.right, &other.right) {
                (Right::Administer, Right::Administer) => true,
                (Right::ActAs(ours), Right::ActAs(theirs)) => ours == theirs,
                (Right::On { privilege, seen, .. }, Right::On { privilege: theirs, seen: other, .. }) => {
                    privilege == theirs && seen.id == other.id
                }
                _ => false,
            }
    }
}

/// What a check of rights has read, and a commit's swap must find unchanged.
#[derive(Default)]
pub struct Grounds {
    /// The keys of roles.
    pub values: Vec<String>,
    pub names: Vec<String>,
}

impl Grounds {
    /// Adds those of another check.
    pub fn extend(&mut self, other: Grounds) {
        self.values.extend(other.values);
        self.names.extend(other.names);
    }

    /// Has the decision made again if one of them changes.
    pub fn add_to(self, decision: &mut Decision) {
        decision.relied_on.extend(self.values);
        decision.relied_on.sort();
        decision.relied_on.dedup();
        for name in self.names {
            decision.changes.entry(name).or_insert(Change::Keep);
        }
    }
}

/// Some needs, each once.
#[derive(Default)]
pub struct Needs(Mutex<Vec<Need>>);

impl Needs {
    /// Of two that are the same, the first stays.
    pub fn add(&self, need: Need) {
        let mut needs = self.0.lock();
        if !needs.iter().any(|known| known.is(&need)) {
            needs.push(need);
        }
    }

    /// Adds each of the others.
    pub fn add_all(&self, others: &Needs) {
        others.all().into_iter().for_each(|need| self.add(need));
    }

    /// In the order in which they were added.
    pub fn all(&self) -> Vec<Need> {
        self.0.lock().clone()
    }
}

impl Transaction {
    /// A right on an entry that it has found.
    pub async fn right_on(&self, privilege: Option<Privilege>, entry: &Arc<Entry>) -> Result<Right> {
        let name = &entry.table.name;
        let is_changed = self.state.lock().changes.contains_key(name);
        let committed = match is_changed {
            true => Box::pin(Found::successor(&self.snapshot().await?, entry.id, name)).await?,
            false => Some(entry.clone()),
        };
        Ok(Right::On { privilege, seen: entry.clone(), committed })
    }
}
