//! One state of a table in a lake, in the same terms for every format.

use std::collections::{BTreeMap, HashMap};
use std::fmt::{self, Display};
use std::sync::Arc;

use bytes::Bytes;
use exact::{Bounds, Code, Error, Result, Type, Value};
use language::{StoredAs, TableColumn};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::formats::Outline;
use crate::object::Object;

/// `STORED AS … LOCATION '…'`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Location {
    pub stored_as: StoredAs,
    pub path: String,
}

/// Which rows a table had at some time. It stays readable for as long as the lake keeps its files.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Snapshot {
    /// Equal for the same state of the same table.
    pub fingerprint: u64,
    /// Iceberg's name for it, by which it expires.
    pub(crate) iceberg_id: Option<i64>,
    pub(crate) columns: Vec<Column>,
    /// The columns for which we have no type, each with its own.
    pub(crate) left_out: Vec<(String, String)>,
    pub(crate) files: Vec<Arc<DataFile>>,
    /// Of a folder: its files' footers, which the next snapshot need not read again.
    #[serde(skip)]
    pub(crate) outlines: HashMap<Object, Arc<Outline>>,
}

/// A column of the table, and how to find it in a file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Column {
    pub name: String,
    pub ty: Type,
    pub not_null: bool,
    /// Decides in any file that has ids.
    pub field_id: Option<i32>,
    /// What other files may call it.
    pub stored_names: Vec<String>,
    /// Its value in a file that lacks it.
    pub default: Value,
}

/// A Parquet file, and what is known of its rows without reading it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DataFile {
    pub object: Object,
    /// Deleted ones included.
    pub rows: u64,
    /// The numbers of the rows that are deleted, as a Roaring bitmap.
    pub deleted: Option<Bytes>,
    pub deleted_rows: u64,
    /// The values of the partition columns, by position.
    pub constants: BTreeMap<usize, Value>,
    /// For each column.
    pub bounds: Vec<Bounds>,
}

impl Location {
    /// The error for a table that we would read wrongly.
    pub(crate) fn refusal(&self, reason: impl Display) -> Error {
        Error::new(Code::UNSUPPORTED, format!("{self} cannot be read: {reason}"))
    }
}

impl Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the {} table at \"{}\"", self.stored_as, self.path)
    }
}

impl Column {
    /// One that files have under its own name, if at all.
    pub fn named(name: &str, ty: Type) -> Column {
        let stored_names = vec![name.to_owned()];
        Column { name: name.to_owned(), ty, not_null: false, field_id: None, stored_names, default: Value::Null }
    }
}

impl DataFile {
    /// One that has no deleted rows.
    pub fn new(object: Object, rows: u64, constants: BTreeMap<usize, Value>, mut bounds: Vec<Bounds>) -> DataFile {
        constants.iter().for_each(|(position, value)| bounds[*position] = exactly(value));
        DataFile { object, rows, deleted: None, deleted_rows: 0, constants, bounds }
    }

    /// The same file, with these rows deleted and no others.
    pub fn without(self, deleted: &RoaringTreemap) -> Result<DataFile> {
        if deleted.max().is_some_and(|last| last >= self.rows) {
            return Err(self.object.changed());
        }
        let mut bitmap = vec![];
        deleted.serialize_into(&mut bitmap).map_err(Error::internal)?;
        Ok(DataFile { deleted: (!deleted.is_empty()).then(|| bitmap.into()), deleted_rows: deleted.len(), ..self })
    }

    pub fn deleted(&self) -> Result<RoaringTreemap> {
        let decode = |bitmap: &Bytes| RoaringTreemap::deserialize_from(&bitmap[..]).map_err(Error::internal);
        self.deleted.as_ref().map_or(Ok(RoaringTreemap::new()), decode)
    }
}

/// The bounds of a column that has one value.
pub(crate) fn exactly(value: &Value) -> Bounds {
    if matches!(value, Value::Float(_)) {
        return Bounds::ANY;
    }
    Bounds::between(value.clone(), value.clone(), value.is_null())
}

impl Snapshot {
    /// As SQL sees them.
    pub fn columns(&self) -> Vec<TableColumn> {
        let column = |it: &Column| TableColumn { not_null: it.not_null, ..TableColumn::new(it.name.clone(), it.ty) };
        self.columns.iter().map(column).collect()
    }

    /// What a user should be told of the columns that are left out.
    pub fn notices(&self) -> impl Iterator<Item = String> {
        self.left_out
            .iter()
            .map(|(name, ty)| format!("column \"{name}\" is left out, since its type {ty} is not supported"))
    }

    /// How many rows it has.
    pub fn rows(&self) -> u64 {
        self.files.iter().map(|file| file.rows - file.deleted_rows).sum()
    }

    /// The rows that it has gained since an older snapshot, and those that it has lost, unless its columns have changed.
    /// A file in which more rows were deleted counts as lost and gained again.
    pub fn changes_since(&self, older: &Snapshot) -> Option<(Snapshot, Snapshot)> {
        (self.columns == older.columns).then(|| (self.without_files_of(older), older.without_files_of(self)))
    }

    fn without_files_of(&self, other: &Snapshot) -> Snapshot {
        // A table may list a file twice, and then has its rows twice.
        let mut theirs = HashMap::<_, usize>::new();
        other.files.iter().for_each(|file| *theirs.entry(identity(file)).or_default() += 1);
        let mut is_theirs = |file| theirs.get_mut(&identity(file)).filter(|count| **count > 0).map(|count| *count -= 1);
        let files = self.files.iter().filter(|file| is_theirs(file).is_none()).cloned().collect();
        Snapshot { files, columns: self.columns.clone(), ..Snapshot::default() }
    }
}

/// What decides a file's rows.
fn identity(file: &DataFile) -> (&Object, &Option<Bytes>, &BTreeMap<usize, Value>) {
    (&file.object, &file.deleted, &file.constants)
}
