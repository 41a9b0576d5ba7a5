//! What names stand for. Tables, captures and scenarios share one space of names.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use cluster::{Snapshot, WriteId};
use evaluate::Summary;
use exact::{Code, Error, Result};
use language::{Name, Table};
use serde::{Deserialize, Serialize};

use crate::capture::Capture;
use crate::dataflow::Input;
use crate::errors::{decode, encode, from_cluster};
use crate::relation::Relation;
use crate::{Engine, Role, User};

/// Starts every manifest's body, and changes whenever the encoding of [`Entry`] does.
const FORMAT_VERSION: u8 = 1;

/// The body of a manifest.
#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    pub owner: String,
    /// Its name and columns, as a `SELECT` sees them.
    pub table: Table,
    /// A table has one. A capture's are its `Source::Terms`, by number.
    pub relations: Vec<Arc<Relation>>,
    pub body: Body,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Body {
    Table {
        /// Tells it from an earlier table of the same name.
        created: WriteId,
        summary: Summary,
    },
    Capture(Box<Capture>),
    /// Its statements, as written.
    Scenario(String),
}

/// What is noted in the catalog about a write while it runs.
#[derive(Serialize, Deserialize)]
pub(crate) struct Note {
    pub kind: Kind,
    pub owner: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Table,
    Capture,
    Scenario,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Kind::Table => "table",
            Kind::Capture => "capture",
            Kind::Scenario => "scenario",
        })
    }
}

impl Entry {
    /// Decoded once for each manifest.
    pub fn of(snapshot: &Snapshot) -> Result<Arc<Entry>> {
        snapshot.parsed(|snapshot| match snapshot.body().split_first() {
            Some((&FORMAT_VERSION, body)) => decode(body),
            _ => Err(Error::unsupported("a table or capture that another version of whatif wrote")),
        })
    }

    pub fn of_table(owner: String, table: Table, created: WriteId, relation: Relation, summary: Summary) -> Entry {
        Entry { owner, table, relations: vec![Arc::new(relation)], body: Body::Table { created, summary } }
    }

    pub fn encode(&self) -> Bytes {
        encode(&(FORMAT_VERSION, self))
    }

    pub fn kind(&self) -> Kind {
        match self.body {
            Body::Table { .. } => Kind::Table,
            Body::Capture(_) => Kind::Capture,
            Body::Scenario(_) => Kind::Scenario,
        }
    }

    pub fn expect(&self, kind: Kind) -> Result<()> {
        if self.kind() == kind {
            return Ok(());
        }
        let message = format!("\"{}\" is a {}, not a {kind}", self.table.name, self.kind());
        Err(Error::new(Code::new(b"42809"), message))
    }

    /// Whether `user` may drop or replace it as a `kind`.
    pub fn check_removable(&self, kind: Kind, user: &User) -> Result<()> {
        self.expect(kind)?;
        if user.role == Role::Administrator || (kind != Kind::Table && self.owner == user.name) {
            return Ok(());
        }
        Err(Error::new(Code::NOT_PERMITTED, format!("must be owner of {kind} {}", self.table.name))
            .with_hint(format!("Ask {} or an administrator.", self.owner)))
    }

    /// The error for an attempt to create its name again.
    pub fn already_exists(&self) -> Error {
        Error::new(Code::DUPLICATE_RELATION, format!("{} \"{}\" already exists", self.kind(), self.table.name))
    }
}

pub(crate) fn unknown(kind: Kind, name: &Name) -> Error {
    Error::new(Code::UNKNOWN_RELATION, format!("{kind} \"{}\" does not exist", name.text))
        .with_hint(format!("SELECT name FROM whatif.{kind}s lists those that do."))
        .at(name.position)
}

/// An entry whose segments stay readable while this is held.
#[derive(Clone)]
pub(crate) struct Found {
    pub entry: Arc<Entry>,
    pub snapshot: Snapshot,
}

impl Found {
    pub fn new(snapshot: Snapshot) -> Result<Found> {
        Ok(Found { entry: Entry::of(&snapshot)?, snapshot })
    }

    /// The relation at this place in the entry, for a plan to read.
    pub fn input(&self, place: usize) -> Input {
        Input::Committed(self.clone(), place)
    }
}

/// What the names in one statement stand for. Names that stand for nothing are left for the binder to report.
#[derive(Default)]
pub(crate) struct Scope {
    pub stored: BTreeMap<String, Found>,
    pub views: BTreeMap<String, (Table, Input)>,
}

impl Scope {
    pub fn has_capture(&self) -> bool {
        self.stored.values().any(|found| found.entry.kind() == Kind::Capture)
    }

    pub fn get(&self, kind: Kind, name: &Name) -> Result<&Found> {
        let found = self.stored.get(&name.text).ok_or_else(|| unknown(kind, name))?;
        found.entry.expect(kind).map(|()| found).map_err(|error| error.at(name.position))
    }

    /// The tables and views, each as the `Source::Named` that the binder makes of it.
    pub fn inputs(&self) -> crate::dataflow::Inputs {
        let tables = self.stored.iter().filter(|(_, found)| found.entry.kind() == Kind::Table);
        let tables = tables.map(|(name, found)| (name, found.input(0)));
        let views = self.views.iter().map(|(name, (_, rows))| (name, rows.clone()));
        tables.chain(views).map(|(name, input)| (algebra::Source::Named(name.clone()), input)).collect()
    }
}

impl language::Relations for Scope {
    fn relation(&self, name: &str) -> Option<&Table> {
        self.stored.get(name).map(|found| &found.entry.table).or_else(|| self.views.get(name).map(|(table, _)| table))
    }
}

impl Engine {
    pub(crate) async fn find(&self, name: &str) -> Result<Option<Found>> {
        self.cluster.lookup(name).await.map_err(from_cluster)?.map(Found::new).transpose()
    }

    pub(crate) async fn scope(&self, names: impl IntoIterator<Item = String>) -> Result<Scope> {
        let mut scope = Scope::default();
        for name in names {
            if let Some(view) = self.view(&name).await? {
                scope.views.insert(name, view);
            } else if let Some(found) = self.find(&name).await? {
                if found.entry.kind() == Kind::Scenario {
                    let hint =
                        format!("Ask a capture under it: WHAT IF (SCENARIO {}) SELECT …", language::quote(&name));
                    return Err(Error::new(Code::new(b"42809"), format!("\"{name}\" is a scenario, and has no rows"))
                        .with_hint(hint));
                }
                scope.stored.insert(name, found);
            }
        }
        Ok(scope)
    }

    /// Everything that is committed, by name.
    pub(crate) async fn entries(&self) -> Result<Vec<Arc<Entry>>> {
        self.cluster.list().await.map_err(from_cluster)?.iter().map(|(_, snapshot)| Entry::of(snapshot)).collect()
    }
}
