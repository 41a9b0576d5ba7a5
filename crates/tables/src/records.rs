//! What the entries of tables, captures and views record about themselves.

use std::sync::Arc;

use exact::{Expr, Value};
use language::Argument;
use serde::{Deserialize, Serialize};
use term_executor::Summary;

/// Tells a table from all others that have had, or will have, its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableId(pub u64);

/// Which state of which table an entry is.
#[derive(Clone, Serialize, Deserialize)]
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
#[derive(Clone, Serialize, Deserialize)]
pub struct ColumnRename {
    /// The number of the version that made it.
    pub made_in: u64,
    pub from: String,
    pub to: String,
}

/// What a capture was made from.
#[derive(Clone, Serialize, Deserialize)]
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
#[derive(Clone, Serialize, Deserialize)]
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
#[derive(Clone, Serialize, Deserialize)]
pub struct Purge {
    /// The versions that its commit makes.
    pub tables: Vec<PinnedTable>,
    /// Those of its session's settings that are not the defaults.
    pub settings: Vec<(String, String)>,
    /// How often a node has taken it over from another.
    pub takeovers: u32,
}

/// A query that has a name.
#[derive(Clone, Serialize, Deserialize)]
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
    /// What reading it gives, if a migration could not tell what it meant.
    pub refusal: Option<exact::Error>,
}

/// A relation that a view reads. The view goes on reading it as it was, whatever is renamed or added.
#[derive(Clone, Serialize, Deserialize)]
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
