//! One state of a table in a lake, in the same terms for every format.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::datatypes::DataType::Timestamp;
use arrow::datatypes::TimeUnit;
use bytes::Bytes;
use exact::{Bounds, Code, Error, Result, Value};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::columns::{Columns, Place};
use crate::files::{File, NO_SUCH_FILE, Stores, path_of};
use crate::formats::several_at_once;
use crate::parquet_file::ParquetFile;

/// Which rows a table had at some time. It stays readable for as long as the lake keeps its files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Snapshot {
    /// Equal for the same state of the same table.
    pub fingerprint: u64,
    pub columns: Arc<Columns>,
    /// Where those are among the `columns` that scans and statistics know by their positions, or why one cannot be read.
    pub(crate) shown: Vec<Result<usize>>,
    /// Each with where it starts, when all are laid end to end.
    pub(crate) files: Vec<(u64, Arc<DataFile>)>,
    /// Where they end. It stays when some are left out for a node that does not read them.
    pub(crate) end: u64,
}

/// A Parquet file, and what is known of its rows without reading it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DataFile {
    pub object: Object,
    /// Deleted ones included.
    pub rows: u64,
    /// The numbers of the rows that are deleted, as a Roaring bitmap.
    deleted: Option<Bytes>,
    deleted_rows: u64,
    /// The values of the partition columns, by position.
    pub constants: BTreeMap<usize, Value>,
    /// For each column, or for none: its range, and whether it may have a NULL.
    bounds: Vec<(Option<(Value, Value)>, bool)>,
}

/// A file, wherever it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Object {
    /// Absent for a local file.
    pub bucket: Option<String>,
    pub file: File,
}

impl Object {
    pub fn path(&self) -> String {
        path_of(self.bucket.as_deref(), &self.file.key)
    }

    /// Has an error in reading it name it.
    pub fn blame(&self, error: Error) -> Error {
        let is_its_own = error.code.may_depend_on_rows() || error.code == NO_SUCH_FILE;
        if !is_its_own || error.message.contains(&self.file.key) {
            return error;
        }
        // A path may have a partition's values. A stored message is cut off at its first quote, but not that of a limit.
        let code = if error.code == Code::LIMIT_EXCEEDED { Code::UNSUPPORTED } else { error.code };
        Error { code, message: format!("could not read the file \"{}\": {}", self.path(), error.message), ..error }
    }

    /// The same path, with the version that it has now.
    pub async fn as_it_is(&self, stores: &Stores) -> Result<Object> {
        Ok(Object { bucket: self.bucket.clone(), file: stores.find(self.bucket.as_deref(), &self.file.key).await? })
    }

    /// As a file of the table that has these columns.
    pub async fn open_for(&self, stores: &Stores, columns: &Columns) -> Result<Arc<ParquetFile>> {
        let mut parquet = self.open(stores).await?;
        if !columns.table.is_empty() {
            Arc::get_mut(&mut parquet).expect("it was just opened").ignore_extensions();
        }
        Ok(parquet)
    }

    pub async fn open(&self, stores: &Stores) -> Result<Arc<ParquetFile>> {
        let opening =
            async { ParquetFile::open(stores.open(self.bucket.as_deref(), &self.file).await?, self.file.bytes).await };
        opening.await.map_err(|error| self.blame(error))
    }
}

impl DataFile {
    /// One that has no deleted rows.
    pub fn new(object: Object, rows: u64, constants: BTreeMap<usize, Value>, bounds: Vec<Bounds>) -> DataFile {
        let bounds = bounds.into_iter().map(|bounds| (bounds.range, bounds.nullable)).collect();
        DataFile { object, rows, constants, bounds, ..DataFile::default() }
    }

    /// The same file, with these rows deleted and no others.
    pub fn without(self, deleted: &RoaringTreemap) -> Result<DataFile> {
        if deleted.max().is_some_and(|last| last >= self.rows) {
            return Err(self.object.file.changed());
        }
        let mut bitmap = vec![];
        deleted.serialize_into(&mut bitmap).map_err(Error::internal)?;
        Ok(DataFile { deleted: (!deleted.is_empty()).then(|| bitmap.into()), deleted_rows: deleted.len(), ..self })
    }

    pub fn deleted(&self) -> Result<RoaringTreemap> {
        let decode = |bitmap: &Bytes| RoaringTreemap::deserialize_from(&bitmap[..]).map_err(Error::internal);
        self.deleted.as_ref().map_or(Ok(RoaringTreemap::new()), decode)
    }

    pub fn bounds(&self, position: usize) -> Bounds {
        match (self.constants.get(&position), self.bounds.get(position)) {
            (Some(value), _) => exactly(value),
            (_, Some((range, nullable))) => Bounds { range: range.clone(), nullable: *nullable, can_fail: false },
            _ => Bounds::ANY,
        }
    }

    pub fn place_of(&self, columns: &Columns, position: usize, parquet: &ParquetFile) -> Result<Place> {
        match self.constants.get(&position) {
            Some(value) => Ok(Place::Constant(value.clone())),
            None => columns.place_in(position, parquet.fields()).map_err(|error| self.object.blame(error)),
        }
    }

    /// Its rows that are deleted in the `other`, which is the same file.
    fn only_deleted_in(&self, other: &DataFile) -> Result<DataFile> {
        let mut others = RoaringTreemap::new();
        others.insert_range(0..self.rows);
        self.clone().without(&((others - other.deleted()?) | self.deleted()?))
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
    /// What its files have for the partition columns.
    pub fn partition_values(&self) -> impl Iterator<Item = &Value> {
        self.files.iter().flat_map(|(_, file)| file.constants.values())
    }

    pub(crate) fn new(fingerprint: u64, columns: Columns, mut files: Vec<DataFile>) -> Snapshot {
        files.sort_by(|a, b| a.object.file.key.cmp(&b.object.file.key));
        let shown = (0..columns.all.len()).map(Ok).collect();
        Snapshot { fingerprint, columns: columns.into(), shown, ..Snapshot::default() }.with_files(files)
    }

    /// Files without rows are left out.
    fn with_files(&self, files: impl IntoIterator<Item: Into<Arc<DataFile>>>) -> Snapshot {
        let mut end = 0_u64;
        let placed = |file: Arc<DataFile>| {
            let start = end;
            end = end.saturating_add(file.object.file.bytes);
            (start, file)
        };
        let files =
            files.into_iter().map(Into::into).filter(|file| file.rows > file.deleted_rows).map(placed).collect();
        Snapshot { fingerprint: self.fingerprint, columns: self.columns.clone(), shown: self.shown.clone(), files, end }
    }

    pub(crate) fn data_files(&self) -> impl Iterator<Item = &Arc<DataFile>> {
        self.files.iter().map(|(_, file)| file)
    }

    /// The same rows, with just the columns at these places.
    pub fn showing(&self, places: Vec<Result<usize>>) -> Snapshot {
        Snapshot { shown: places, ..self.clone() }
    }

    pub fn file_count(&self) -> usize {
        self.files.len()
    }

    /// How many rows it has.
    pub fn rows(&self) -> u64 {
        self.data_files().map(|file| file.rows - file.deleted_rows).fold(0, u64::saturating_add)
    }

    /// About what it takes in memory.
    pub fn size_bytes(&self) -> usize {
        let of_file = |file: &Arc<DataFile>| {
            let values = 2 * file.bounds.len() + file.constants.len();
            let deleted = file.deleted.as_ref().map_or(0, Bytes::len);
            size_of::<DataFile>() + file.object.file.key.len() + values * size_of::<Value>() + deleted
        };
        self.data_files().map(of_file).sum()
    }

    /// The same rows. A scan then has to open each file to learn whether it can pass over it.
    pub fn without_bounds(&self) -> Snapshot {
        self.with_files(self.data_files().map(|file| DataFile { bounds: vec![], ..DataFile::clone(file) }))
    }

    /// The same rows, with each lower bound as `lowered` gives it.
    pub fn with_lower_bounds(&self, lowered: fn(&mut Value)) -> Snapshot {
        self.with_files(self.data_files().cloned().map(|mut file| {
            Arc::make_mut(&mut file)
                .bounds
                .iter_mut()
                .flat_map(|(range, _)| range)
                .for_each(|range| lowered(&mut range.0));
            file
        }))
    }

    /// For each column that it shows, whether some file has that in nanoseconds. It reads every footer.
    pub async fn has_nanoseconds(&self, stores: &Stores) -> Result<Vec<bool>> {
        let of_file = |file: Arc<DataFile>| async move {
            let parquet = file.object.open_for(stores, &self.columns).await?;
            let is_so = |field: usize| matches!(parquet.fields()[field].read_as, Timestamp(TimeUnit::Nanosecond, _));
            let has = |place: &usize| self.columns.candidates(*place, parquet.fields()).into_iter().any(is_so);
            Ok(Vec::from_iter(self.shown.iter().map(|place| place.as_ref().is_ok_and(has))))
        };
        let files = several_at_once(self.data_files().cloned().map(of_file).collect()).await?;
        Ok(Vec::from_iter((0..self.shown.len()).map(|column| files.iter().any(|file| file[column]))))
    }

    /// The same rows, with no bound that may be the value of a deleted one.
    pub fn without_deleted_values(&self) -> Snapshot {
        self.with_files(self.data_files().cloned().map(|mut file| {
            if file.deleted.is_some() {
                Arc::make_mut(&mut file).bounds.iter_mut().for_each(|(range, _)| *range = None);
            }
            file
        }))
    }

    /// The same, held for good to the versions that its files have now. A table's metadata names none.
    pub async fn settled(&self, stores: &Stores) -> Result<Snapshot> {
        let settled = |file: Arc<DataFile>| async move {
            let listed = &file.object.file;
            if listed.version.is_some() {
                return Ok(file);
            }
            let object = file.object.as_it_is(stores).await?;
            listed.settled_by(&object.file).expect(&object.file)?;
            Ok(Arc::new(DataFile { object, ..DataFile::clone(&file) }))
        };
        Ok(self.with_files(several_at_once(self.data_files().cloned().map(settled).collect()).await?))
    }

    /// The rows that it has kept of an older snapshot, those that it has lost, and those that it has gained. Both must be
    /// [settled](Snapshot::settled). Absent if their columns differ.
    pub fn changes_since(&self, older: &Snapshot) -> Result<Option<[Snapshot; 3]>> {
        let [ours, theirs] = [self, older]
            .map(|it| it.shown.iter().map(|place| place.as_ref().ok().map(|place| (place, &it.columns.all[*place]))));
        if ours.ne(theirs) {
            return Ok(None);
        }
        // A table may list a file twice, and then has its rows twice.
        let mut unpaired = HashMap::<_, Vec<usize>>::new();
        older.data_files().enumerate().for_each(|(at, file)| unpaired.entry(&file.object).or_default().push(at));
        let mut lost = Vec::from_iter(older.data_files().cloned().map(Some));
        let (mut kept, mut gained) = (vec![], vec![]);
        for new in self.data_files() {
            let is_alike = |at: &mut usize| older.files[*at].1.constants == new.constants;
            let Some(at) = unpaired.get_mut(&new.object).and_then(|places| places.pop_if(is_alike)) else {
                gained.push(new.clone());
                continue;
            };
            let old = lost[at].take().expect("each is paired once");
            if old.deleted == new.deleted {
                kept.push(new.clone());
            } else {
                kept.push(Arc::new(DataFile::clone(new).without(&(old.deleted()? | new.deleted()?))?));
                gained.push(Arc::new(new.only_deleted_in(&old)?));
                lost[at] = Some(Arc::new(old.only_deleted_in(new)?));
            }
        }
        Ok(Some([self.with_files(kept), older.with_files(lost.into_iter().flatten()), self.with_files(gained)]))
    }
}
