//! What the entries of tables, captures and views record about themselves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use exact::{Expr, Value};
use language::Argument;
use serde::{Deserialize, Serialize};
use term_executor::Summary;

use crate::upkeep::Upkeep;

/// Tells an entry or a column from all others that have had, or will have, its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Id(pub u64);

impl Id {
    /// Nothing has it. It is that of a column which goes by its name, and of a name whose meaning was never recorded.
    pub const UNKNOWN: Id = Id(0);

    pub(crate) fn fresh() -> Id {
        Id(rand::random_range(1..=u64::MAX))
    }
}

/// Which state of its table an entry is.
#[derive(Clone, Serialize, Deserialize)]
pub struct Version {
    /// Those of its columns, in order.
    pub columns: Vec<Id>,
    /// Grows whenever the rows or the columns change.
    pub number: u64,
    /// The number of the last version that did more than append.
    pub rewritten_in: u64,
    /// The numbers of two versions between which rows were only masked and appended.
    #[serde(default)]
    pub only_masked: (u64, u64),
    /// The number of the last version that changed the columns.
    pub altered_in: u64,
    /// The number of the last version that took a column out, or gave one another type.
    pub restructured_in: u64,
    /// The number of the last version that was made to be rid of all before it.
    pub purged_in: u64,
    /// `PARTITION BY`. Rows that differ in it never share a file.
    pub partition_by: Option<Expr>,
    #[serde(default)]
    pub loaded: crate::LoadedFiles,
    #[serde(default)]
    pub loaded_changes: crate::LoadedChanges,
    /// Absent while it has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub constraints: Option<Arc<crate::Constraints>>,
    /// Has seen all of its rows, and perhaps some that have been deleted since.
    pub summary: Summary,
}

/// What a capture was made from.
#[derive(Clone, Serialize, Deserialize)]
pub struct Origin {
    /// The `CREATE CAPTURE` statement that would make it again.
    pub definition: String,
    /// The same with the views that it reads written out, as they were then.
    pub over_tables: String,
    /// The values that were bound to its `$1`, `$2` and so on.
    pub arguments: Arc<[Argument]>,
    /// When it was made or last refreshed, as a timestamp.
    pub captured_at: Value,
    pub tables: Vec<PinnedTable>,
    /// The tables and columns that its names meant before it was refreshed or replaced, as far as stored scenarios have
    /// them. Such a scenario goes along with the capture.
    pub superseded: Vec<(String, Id)>,
    /// How it was last refreshed, in words for the user.
    pub refreshed: Option<String>,
    /// Why a migration has put its terms in doubt, until they are accepted or made again.
    #[serde(default)]
    pub doubt: Option<String>,
    #[serde(default)]
    pub upkeep: Upkeep,
    /// The settings of the session that made it, under which its definition is always bound.
    #[serde(default)]
    pub dates: exact::Dates,
    #[serde(default, skip_serializing_if = "crate::CapturedConstraints::is_empty")]
    pub constraints: crate::CapturedConstraints,
}

impl Origin {
    /// What [`Origin::refreshed`] says of a refresh that has kept the plans and most terms.
    pub const INCREMENTALLY: &str = "incrementally";

    pub fn is_incremental(&self) -> bool {
        self.refreshed.as_deref() == Some(Origin::INCREMENTALLY)
    }

    /// All the versions that it stands for: those of its own tables, and of those that a foreign key joins to them.
    pub fn pinned(&self) -> impl Iterator<Item = &PinnedTable> {
        self.tables.iter().chain(&self.constraints.linked)
    }

    /// How far its instant is from now, in either direction: one that a wrong clock has put in the future is not young.
    pub fn age(&self) -> Duration {
        let made_at = Duration::from_micros(self.captured_at.digits().expect("it is a timestamp") as u64);
        (SystemTime::UNIX_EPOCH + made_at).elapsed().unwrap_or_else(|ahead| ahead.duration())
    }
}

/// The version of a table that a capture stands for.
#[derive(Clone, Serialize, Deserialize)]
pub struct PinnedTable {
    /// As the capture knows it.
    pub name: String,
    pub id: Id,
    pub number: u64,
    /// For an external table, the fingerprint of its snapshot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_lake: Option<u64>,
    /// In order, by the names that the capture has for them.
    pub columns: Vec<(String, Id)>,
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
    /// The tables, views and captures that it reads, and that cannot be dropped without it.
    pub inputs: Vec<Binding>,
    /// What its questions in parentheses name, and the captures that it names under a scenario. These can.
    pub asked: Vec<Binding>,
    /// What reading it gives, if a migration could not tell what it meant.
    pub refusal: Option<exact::Error>,
    /// Whether its entry has its columns' declared types, and those hold while the ones of the views that it reads do. Not so if it
    /// reads a capture or a question, whose types may change under it.
    #[serde(default)]
    pub has_lasting_types: bool,
    /// Absent until one of an earlier format has been migrated.
    #[serde(default)]
    pub calls: Option<Calls>,
    /// The settings under which its literals are read.
    #[serde(default)]
    pub dates: exact::Dates,
    /// Whether the transaction that holds it has written its query, though perhaps the same as before.
    #[serde(skip)]
    pub is_written: bool,
}

/// Statements that have a name.
#[derive(Clone, Serialize, Deserialize)]
pub struct NamedScenario {
    /// As written, in their parentheses, but that a bare name is one of the schema `public`.
    pub text: String,
    pub names: Vec<Binding>,
    /// Those that its calls mean, each by its name with its types.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub functions: Vec<String>,
    /// Absent until one of an earlier format has been migrated.
    #[serde(default)]
    pub calls: Option<Calls>,
    /// The settings under which its literals are read.
    #[serde(default)]
    pub dates: exact::Dates,
}

/// What the questions in a stored text gave when that was stored, and its calls of `what_if()` and its kin.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Calls {
    /// Of each, in the order written. Absent if it could not be described, as when a scenario reads what is yet to be made.
    pub columns: Vec<Option<Vec<(String, exact::Type)>>>,
    /// For each, the tables that its strings name, after whose columns its own may be called.
    #[serde(default)]
    pub tables: Vec<Vec<Binding>>,
    /// Whether the text is of format 1, and its migration has yet to record them.
    #[serde(default)]
    pub is_of_format_1: bool,
    /// For each bare name and each call of it in turn, the identity of the function that the call means. It has several if the binder could
    /// not choose yet, and none if it is looked up at each use. Absent until a text of an earlier format has been migrated.
    #[serde(default)]
    pub functions: Option<BTreeMap<String, Vec<Vec<String>>>>,
    /// In the same way, all that each call in a scenario or a question had to choose from. It chooses among those again if a column is retyped.
    #[serde(default)]
    pub overloads: BTreeMap<String, Vec<Vec<String>>>,
    /// Those of all these functions whose identities do not tell a `varchar` from a `text`.
    #[serde(default)]
    pub untold: Vec<(String, Id)>,
    /// Whether the text is of format 4 or earlier, and so keeps the rules of that time for its calls.
    #[serde(default)]
    pub is_of_format_4: bool,
    /// The captures and scenarios that the text reached when it was stored. Absent until a text of an earlier format has been migrated.
    #[serde(default)]
    pub makers: Option<Vec<Maker>>,
}

/// A capture or a scenario that a stored text has been given by its author, and who has made that.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Maker {
    pub name: String,
    pub id: Id,
    pub owner: crate::RoleRef,
}

/// What a name in a stored text meant when that was stored.
#[derive(Clone, Serialize, Deserialize)]
pub struct Binding {
    /// As the text has it.
    pub name: String,
    pub id: Id,
    /// All that the relation had, in order.
    pub columns: Vec<BoundColumn>,
}

/// A column as a stored text knows it.
#[derive(Clone, Serialize, Deserialize)]
pub struct BoundColumn {
    pub name: String,
    pub id: Id,
    /// False if the text is sure not to name it, nor to take it by its place or a `*`. A whole row may have it even so.
    pub is_used: bool,
    /// Only in a temporary view, which cannot keep another session from retyping the column.
    #[serde(skip)]
    pub ty: Option<exact::Type>,
}
