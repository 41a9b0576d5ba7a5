//! What names stand for. Tables, captures and scenarios share one space of names.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use cluster::{Cluster, Snapshot, WriteId};
use exact::{Code, Error, Result};
use language::{Name, Table};
use serde::{Deserialize, Serialize};
use term_executor::Summary;

use crate::encoded::Encoded;
use crate::errors::{decode, encode, from_cluster};
use crate::relation::Relation;

/// Every node keeps every manifest in memory, outside any statement's account and at several times its encoded size. So
/// one may have this much, besides an allowance for each file that it lists.
const MANIFEST_BYTES_MAX: usize = 4 << 20;
const MANIFEST_BYTES_A_FILE: usize = 512;

/// The body of a manifest.
#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub owner: String,
    /// Its name and columns, as a `SELECT` sees them.
    pub table: Table,
    /// A table has one. A capture's are its `Source::Terms`, by number.
    pub relations: Vec<Arc<Relation>>,
    pub body: Body,
}

#[derive(Serialize, Deserialize)]
pub enum Body {
    Table {
        /// Tells it from an earlier table of the same name.
        created: WriteId,
        summary: Summary,
    },
    Capture(Encoded),
    /// Its statements, as written.
    Scenario(String),
}

/// What is noted in the catalog about a write while it runs.
#[derive(Serialize, Deserialize)]
pub struct Note {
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
        let hint =
            "whatif.unreadable lists it. Use the version of whatif that wrote it, or have an administrator drop it.";
        snapshot.parsed(|snapshot| decode(snapshot.body()).map_err(|error| error.with_hint(hint)))
    }

    pub fn of_table(owner: String, table: Table, created: WriteId, relation: Relation, summary: Summary) -> Entry {
        Entry { owner, table, relations: vec![Arc::new(relation)], body: Body::Table { created, summary } }
    }

    pub fn encode(&self) -> Bytes {
        encode(self)
    }

    /// Fails if an encoding of this many bytes is too large for every node to keep.
    pub fn check_size(&self, encoded_bytes: usize) -> Result<()> {
        let files: usize = self.relations.iter().map(|relation| relation.pieces().len()).sum();
        if encoded_bytes <= MANIFEST_BYTES_MAX + files * MANIFEST_BYTES_A_FILE {
            return Ok(());
        }
        let Entry { table, .. } = self;
        let limit_mib = MANIFEST_BYTES_MAX >> 20;
        let message = format!("the definition of {} \"{}\" takes more than {limit_mib} MiB", self.kind(), table.name);
        Err(Error::new(Code::LIMIT_EXCEEDED, message)
            .with_hint("Put long constants and lists into a table, and join it."))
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

    /// A named scenario's statements, as written.
    pub fn scenario_text(&self) -> Option<&str> {
        if let Body::Scenario(text) = &self.body { Some(text) } else { None }
    }

    /// The error for an attempt to create its name again.
    pub fn already_exists(&self) -> Error {
        Error::new(Code::DUPLICATE_RELATION, format!("{} \"{}\" already exists", self.kind(), self.table.name))
    }
}

pub fn unknown(kind: Kind, name: &Name) -> Error {
    Error::new(Code::UNKNOWN_RELATION, format!("{kind} \"{}\" does not exist", name.text))
        .with_hint(format!("SELECT name FROM whatif.{kind}s lists those that do."))
        .at(name.position)
}

/// An entry whose segments stay readable while this is held.
#[derive(Clone)]
pub struct Found {
    pub entry: Arc<Entry>,
    pub snapshot: Snapshot,
}

impl Found {
    pub fn new(snapshot: Snapshot) -> Result<Found> {
        Ok(Found { entry: Entry::of(&snapshot)?, snapshot })
    }
}

/// What the name stands for now.
pub async fn find(cluster: &Cluster, name: &str) -> Result<Option<Found>> {
    cluster.lookup(name).await.map_err(from_cluster)?.map(Found::new).transpose()
}

/// Everything that is committed, by name, but for what is [`unreadable`].
pub async fn entries(cluster: &Cluster) -> Result<Vec<Arc<Entry>>> {
    let snapshots = cluster.list().await.map_err(from_cluster)?;
    Ok(snapshots.iter().filter_map(|(_, snapshot)| Entry::of(snapshot).ok()).collect())
}

/// The names whose entries this program does not understand, and why.
pub async fn unreadable(cluster: &Cluster) -> Result<Vec<(String, Error)>> {
    let snapshots = cluster.list().await.map_err(from_cluster)?;
    Ok(snapshots.into_iter().filter_map(|(name, snapshot)| Some((name, Entry::of(&snapshot).err()?))).collect())
}

/// Whether a table or a capture may be given this name.
pub fn check_name(name: &str) -> Result<()> {
    match name.split_once('.') {
        Some((schema @ ("whatif" | "pg_catalog" | "information_schema"), _)) => {
            Err(Error::new(Code::NOT_PERMITTED, format!("permission denied for schema {schema}")))
        }
        _ => Ok(()),
    }
}
