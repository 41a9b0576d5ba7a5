//! The records of format 1 that later formats have otherwise, frozen. A field with a default is one that 0.2 did not write.
//!
//! The types that are imported are still stored as they were. Before one of them changes, its copy comes here.

use std::collections::BTreeMap;
use std::sync::Arc;

use algebra::Plan;
use bytes::Bytes;
use capture::{Artefact, Doubts, WhyNot};
use cluster::WriteId;
use exact::{Error, Expr, Result, Value};
use language::{Argument, Declaration, Declared, Field, Kind, Table};
use provenance::{Polynomials, Variables};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tables::Relation;
use term_executor::Summary;

/// Its number.
pub const FORMAT: u8 = 1;

/// Every entry by its name, pins too.
pub type Old = BTreeMap<String, Entry>;

/// The record of format 1 in these bytes.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    format::decode_as(FORMAT, bytes).map_err(|cause| Error::new(tables::UNREADABLE, cause.to_string()))
}

#[cfg(test)]
pub(crate) fn encode(record: &impl serde::Serialize) -> Bytes {
    let mut bytes = format::encode(record).to_vec();
    bytes[1] = FORMAT;
    bytes.into()
}

/// Whether the name is `whatif.pins.TABLE_ID.CAPTURE`, by which a capture keeps a version of a table.
pub fn is_pin(name: &str) -> bool {
    name.starts_with("whatif.pins.")
}

/// The body of a manifest.
#[derive(Clone, Deserialize)]
pub struct Entry {
    pub owner: String,
    /// Its name and columns, as a `SELECT` sees them.
    pub table: Table,
    /// A table has one. A capture's are its `Source::Terms`, by number.
    pub relations: Vec<Arc<Relation>>,
    pub body: Body,
    /// Whether its texts are known to mean what they say to the parser. Those of 0.2 may not.
    #[serde(default)]
    pub is_spelled_anew: bool,
    /// For a named scenario: the tables that had lost one of its names to another when it was made, each after that name.
    #[serde(default)]
    pub not_meant: Vec<(String, TableId)>,
    /// For a named scenario: the tables that its names stood for when it was made, or when those were dropped.
    #[serde(default)]
    pub meant: Vec<(String, TableId)>,
    /// For a named scenario: the tables that had renamed columns when it was made, with the numbers of their versions.
    #[serde(default)]
    pub versions_seen: Vec<(TableId, u64)>,
    /// Whether its version followed renames in scenarios, recorded all that a view reads, and kept the errors of all
    /// operands in a capture's terms. What an earlier version made is looked at more closely.
    #[serde(default)]
    pub is_complete: bool,
    /// The write that stored it, which its manifest's name tells. Later ones have greater ids.
    #[serde(skip)]
    pub stored_by: Option<WriteId>,
}

/// What only one kind of entry has.
#[derive(Clone, Deserialize)]
pub enum Body {
    Table(Version),
    /// What it was made from, and its polynomials.
    Capture(Origin, Box<Encoded>),
    /// Its statements, as written.
    Scenario(String),
    View(View),
    Schema,
}

/// What is noted in the catalog about a write while it runs.
#[derive(Deserialize)]
pub struct Note {
    pub kind: Kind,
    pub owner: String,
    /// Present if the write only announces that this purge is to refresh the name. It is never committed.
    #[serde(default)]
    pub purge: Option<Purge>,
}

impl Entry {
    pub fn kind(&self) -> Kind {
        match self.body {
            Body::Table(_) => Kind::Table,
            Body::Capture(..) => Kind::Capture,
            Body::Scenario(_) => Kind::Scenario,
            Body::View(_) => Kind::View,
            Body::Schema => Kind::Schema,
        }
    }

    /// Absent unless it is a table's.
    pub fn version(&self) -> Option<&Version> {
        if let Body::Table(version) = &self.body { Some(version) } else { None }
    }

    /// Absent unless it is a capture's.
    pub fn origin(&self) -> Option<&Origin> {
        if let Body::Capture(origin, _) = &self.body { Some(origin) } else { None }
    }
}

/// A [`Capture`], which is decoded only while it is looked at, so that they need not all fit in memory.
#[derive(Clone, Deserialize)]
pub struct Encoded {
    bytes: Bytes,
    /// Set by the steps.
    #[serde(skip)]
    pub doubts: Doubts,
}

impl Encoded {
    pub fn capture(&self) -> Result<Capture> {
        decode(&self.bytes)
    }
}

/// What a capture's manifest holds besides its relations.
#[derive(Deserialize)]
pub struct Capture {
    pub query_text: String,
    pub plan: Plan,
    pub fields: Vec<Field>,
    #[serde(default)]
    pub declared: Vec<Option<Declared>>,
    pub declaration: Declaration,
    pub polynomials: Artefact<Polynomials>,
    pub variables: Artefact<Variables>,
    pub why_not: Option<WhyNot>,
}

impl Capture {
    pub fn is_of_version_0_2(&self) -> bool {
        self.declared.is_empty()
    }
}

/// Tells a table from all others that have had, or will have, its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct TableId(pub u64);

/// Which state of which table an entry is.
#[derive(Clone, Deserialize)]
pub struct Version {
    pub table: TableId,
    /// Grows whenever the rows or the columns change.
    pub number: u64,
    /// The number of the last version that did more than append.
    pub rewritten_in: u64,
    /// The number of the last version that changed the columns.
    pub altered_in: u64,
    /// The number of the last version that took a column out, or gave one another type.
    pub restructured_in: u64,
    /// The number of the last version that was made to be rid of all before it.
    pub purged_in: u64,
    /// The renames of its columns, the earliest first, by which a capture finds what its own are called now.
    #[serde(default)]
    pub renames: Vec<ColumnRename>,
    /// The latest names that the table had before, which named scenarios may still have.
    #[serde(default)]
    pub former_names: Vec<String>,
    /// `PARTITION BY`. Rows that differ in it never share a file.
    pub partition_by: Option<Expr>,
    /// Has seen all of its rows, and perhaps some that have been deleted since.
    pub summary: Summary,
}

/// A column's change of name.
#[derive(Clone, Deserialize)]
pub struct ColumnRename {
    /// The number of the version that made it.
    pub made_in: u64,
    pub from: String,
    pub to: String,
}

/// What a capture was made from.
#[derive(Clone, Deserialize)]
pub struct Origin {
    /// The `CREATE CAPTURE` statement that would make it again.
    pub definition: String,
    /// The same with the views that it reads written out, as they were then.
    pub over_tables: String,
    /// The queries and inputs of those views, by which a purge tells that they are the same. An earlier version noted none.
    #[serde(default)]
    pub views: Vec<String>,
    /// The values that were bound to its `$1`, `$2` and so on.
    pub arguments: Arc<[Argument]>,
    /// When it was made or last refreshed, as a timestamp.
    pub captured_at: Value,
    pub tables: Vec<PinnedTable>,
}

/// The version of a table that a capture stands for.
#[derive(Clone, Deserialize)]
pub struct PinnedTable {
    /// As the capture knows it.
    pub name: String,
    pub id: TableId,
    pub number: u64,
    /// Its [`Version::former_names`], for when it has been dropped.
    #[serde(default)]
    pub former_names: Vec<String>,
    /// Those of them that nothing else had, so that scenarios could change the capture by them.
    #[serde(default)]
    pub free_names: Vec<String>,
}

/// What another node needs to finish a `PURGE`.
#[derive(Clone, Deserialize)]
pub struct Purge {
    /// The versions that its commit makes.
    pub tables: Vec<PinnedTable>,
    /// Those of its session's settings that are not the defaults.
    pub settings: Vec<(String, String)>,
    /// How often a node has taken it over from another.
    pub takeovers: u32,
}

/// A query that has a name.
#[derive(Clone, Deserialize)]
pub struct View {
    /// As written, but that a bare name is one of the schema `public`.
    pub query: String,
    /// The tables, views and captures that it names.
    pub inputs: Vec<ViewInput>,
    /// The captures that it names under a scenario, as `spring.takings`. They may be dropped without it.
    #[serde(default)]
    pub under_scenarios: Vec<ViewInput>,
    /// What its questions in parentheses read or change. These may be dropped without it too, and are then known by their
    /// names alone. A table among them keeps the name that it had, and is followed by its id.
    #[serde(default)]
    pub in_questions: Vec<ViewInput>,
    /// Set by a step that cannot tell what it meant.
    #[serde(skip)]
    pub refusal: Option<Error>,
}

/// A relation that a view reads. The view goes on reading it as it was, whatever is renamed or added.
#[derive(Clone, Deserialize)]
pub struct ViewInput {
    /// Its name in the view's query.
    pub written: String,
    /// Its name now.
    pub name: String,
    /// If it is a table: which, and [`Version::restructured_in`]. While these stay, so do the places of its columns.
    pub structure: Option<(TableId, u64)>,
    /// The names of its columns when the view was made.
    pub columns: Vec<String>,
}
