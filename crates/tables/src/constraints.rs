//! What a table's versions record of its constraints, and a capture of its tables'. The crate `constraints` enforces them.
//!
//! A foreign key is kept by its own table, the *child*. The *parent* only lists its children, so that a write to it finds them, and
//! one to a table that has none looks for nothing. To add or drop a foreign key therefore alters both.

use std::sync::Arc;

use exact::{Dates, Expr, Result};
use language::{KeyKind, ReferenceOptions, Table};
use serde::{Deserialize, Serialize};

use crate::entry::{Body, Entry, Found};
use crate::pins::pin_name;
use crate::records::{Id, PinnedTable};
use crate::transaction::Transaction;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Constraints {
    /// In the order in which they were made.
    pub own: Vec<Constraint>,
    /// The other tables that have a foreign key to this one.
    pub children: Vec<Link>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Constraint {
    pub name: String,
    /// Of a key, in order. Of a `CHECK`, those that it names.
    pub columns: Vec<Id>,
    pub rule: Rule,
    pub is_enforced: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rule {
    Key {
        kind: KeyKind,
        are_nulls_distinct: bool,
    },
    /// The `text` has the columns' names of this version, and the `condition` their positions.
    Check {
        text: String,
        condition: Expr,
        /// The settings under which the text is always bound.
        dates: Dates,
    },
    References {
        parent: Link,
        key: Vec<Id>,
        options: ReferenceOptions,
    },
}

/// The other table of a foreign key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    pub id: Id,
    /// The one that it had when the key was made.
    pub likely_name: String,
}

/// All of a table's version that its constraints need, but for its rows.
#[derive(Clone, Serialize, Deserialize)]
pub struct Constrained {
    pub id: Id,
    pub table: Table,
    pub columns: Vec<Id>,
    pub constraints: Arc<Constraints>,
}

/// The constraints that a capture's scenarios have to keep.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CapturedConstraints {
    /// Those of its own tables that have any, and the `linked` ones.
    pub tables: Vec<Arc<Constrained>>,
    /// The tables that it does not read, and pins since a foreign key joins them to its own.
    pub linked: Vec<PinnedTable>,
}

impl Constraints {
    pub fn is_empty(&self) -> bool {
        self.own.is_empty() && self.children.is_empty()
    }

    pub fn enforced(&self) -> impl Iterator<Item = &Constraint> {
        self.own.iter().filter(|constraint| constraint.is_enforced)
    }

    /// The tables that its enforced foreign keys refer to.
    pub fn parents(&self) -> impl Iterator<Item = &Link> {
        self.enforced().filter_map(Constraint::parent)
    }

    /// Those, and the tables that may have such a key to it.
    pub fn links(&self) -> impl Iterator<Item = &Link> {
        let has_key = self.enforced().any(|constraint| matches!(constraint.rule, Rule::Key { .. }));
        self.parents().chain(self.children.iter().filter(move |_| has_key))
    }

    /// Whether an enforced foreign key refers to this table.
    pub fn refer_to(&self, parent: Id) -> bool {
        self.parents().any(|link| link.id == parent)
    }
}

impl Constraint {
    /// Absent unless it is a foreign key.
    pub fn parent(&self) -> Option<&Link> {
        if let Rule::References { parent, .. } = &self.rule { Some(parent) } else { None }
    }

    /// Absent unless it is a unique key.
    pub fn key_kind(&self) -> Option<KeyKind> {
        if let Rule::Key { kind, .. } = self.rule { Some(kind) } else { None }
    }
}

impl Constrained {
    /// Where these of its columns are.
    pub fn positions(&self, columns: &[Id]) -> Vec<usize> {
        let position =
            |id: &Id| self.columns.iter().position(|own| own == id).expect("a constraint goes with its column");
        columns.iter().map(position).collect()
    }

    /// A version may lack the columns that a foreign key of another time refers to.
    pub fn has_all(&self, columns: &[Id]) -> bool {
        columns.iter().all(|id| self.columns.contains(id))
    }

    /// Whether both have the same columns, in the same places and types.
    pub fn has_columns_of(&self, other: &Constrained) -> bool {
        let types = |it: &Constrained| Vec::from_iter(it.table.columns.iter().map(|column| column.ty));
        self.columns == other.columns && types(self) == types(other)
    }
}

impl CapturedConstraints {
    /// For a capture of these tables. Also gives the linked versions, which it has to pin.
    pub async fn of(transaction: &Transaction, own: &[&Found]) -> Result<(CapturedConstraints, Vec<Found>)> {
        let (mut linked, mut tables) = (Vec::<Found>::new(), vec![]);
        for Found { entry, .. } in own {
            let Some(constraints) = entry.constraints() else { continue };
            tables.push(entry.constrained());
            for link in constraints.links() {
                if own.iter().copied().chain(&linked).all(|known| known.entry.id != link.id)
                    && let Some(other) = transaction.linked(link).await?
                    && (constraints.refer_to(link.id)
                        || other.entry.constraints().is_some_and(|it| it.refer_to(entry.id)))
                {
                    linked.push(other);
                }
            }
        }
        tables.extend(linked.iter().map(|found| found.entry.constrained()));
        let pinned = linked.iter().filter_map(|found| PinnedTable::of(&found.entry)).collect();
        Ok((CapturedConstraints { tables, linked: pinned }, linked))
    }

    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn of_table(&self, id: Id) -> Option<&Arc<Constrained>> {
        self.tables.iter().find(|table| table.id == id)
    }
}

impl Entry {
    /// Absent unless it is a table's that has some, or is a parent.
    pub fn constraints(&self) -> Option<&Arc<Constraints>> {
        self.version()?.constraints.as_ref()
    }

    /// It must be a table's.
    pub fn constrained(&self) -> Arc<Constrained> {
        let (columns, constraints) = (self.table_version().columns.clone(), self.constraints().cloned());
        Arc::new(Constrained {
            id: self.id,
            table: self.table.clone(),
            columns,
            constraints: constraints.unwrap_or_default(),
        })
    }

    /// By which another table finds it.
    pub fn link(&self) -> Link {
        Link { id: self.id, likely_name: self.table.name.clone() }
    }

    /// The next version, with other constraints. The same one, if they stay as they are.
    pub fn with_constraints(&self, change: impl FnOnce(&mut Constraints)) -> Entry {
        let mut constraints = self.constraints().map(|old| Constraints::clone(old)).unwrap_or_default();
        change(&mut constraints);
        let constraints = (!constraints.is_empty()).then(|| Arc::new(constraints));
        if constraints.as_ref() == self.constraints() {
            return self.clone();
        }
        Entry { body: Body::Table(crate::Version { constraints, ..self.next_alteration() }), ..self.clone() }
    }
}

impl Transaction {
    /// Absent only if it cannot be read.
    pub async fn linked(&self, link: &Link) -> Result<Option<Found>> {
        self.find_by_id(link.id, &link.likely_name).await
    }

    /// The version of a table that a capture pins, unless that is gone. Nothing of its rows may be told without a right to them.
    pub async fn pinned_by_id(&self, capture: &Entry, table: Id) -> Result<Option<Found>> {
        Found::among(&self.snapshot().await?, &pin_name(table, &capture.table.name)).await
    }

    /// Those of a capture's [linked](CapturedConstraints::linked) versions that are still there.
    pub async fn linked_versions(&self, capture: &Entry) -> Result<Vec<Found>> {
        let mut versions = vec![];
        for table in capture.origin().into_iter().flat_map(|origin| &origin.constraints.linked) {
            versions.extend(self.pinned_by_id(capture, table.id).await?);
        }
        Ok(versions)
    }
}
