//! A Delta table. `delta_kernel` replays its log, decodes its deletion vectors, and refuses the features that it lacks.
//!
//! The bounds in the log are cut short or rounded to floats, so those of the files' footers are taken in their place.

mod engine;
mod unknown_types;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::StringArray;
use delta_kernel::scan::state::ScanFile;
use delta_kernel::schema::{DataType, PrimitiveType};
use delta_kernel::table_features::ColumnMappingMode;
use delta_kernel::{Engine, KernelError, KernelResult, SnapshotRef};
use exact::{Error, Result, Type, Value};
use itertools::Itertools;
use percent_encoding::percent_decode_str;
use roaring::RoaringTreemap;
use tokio::sync::{Semaphore, oneshot};
use url::Url;

use super::{Contents, Location, bucket_named, child, identity_of, several_at_once};
use crate::columns::{Columns, LakeColumn, Place};
use crate::files::{File, MAX_FILES, NO_SUCH_FILE, Stores, unreadable};
use crate::lakes::Reading;
use crate::nested::{InnerField, Layout};
use crate::parquet_file::{unless_it_panics, value_of};
use crate::snapshot::{DataFile, Object, exactly};
use crate::statistics::spanning;

/// How many threads may be in the kernel at once.
static IN_KERNEL: Semaphore = Semaphore::const_new(16);

/// How many of a log's last checkpoints may be broken. Any other fault costs as many tries.
const BROKEN_CHECKPOINTS_MAX: usize = 8;

pub(crate) struct State {
    /// The commits and the checkpoints.
    log: Vec<File>,
    last: File,
}

/// A partition column.
struct Partitioning {
    position: usize,
    /// What the log calls it.
    name: String,
    own: PrimitiveType,
}

impl State {
    pub(super) async fn of(stores: &Stores, location: &Location) -> Result<State> {
        let (bucket, root) = location.root()?;
        let log = stores.files_in(bucket, &child(root, "_delta_log"), |name| version_of(name).is_some()).await?;
        // A checkpoint that is written later makes no other state.
        let last =
            log.iter().max_by_key(|file| (version_of(file.name()), file.name().split('.').count() == 2)).cloned();
        Ok(State { last: last.ok_or_else(|| Error::new(NO_SUCH_FILE, format!("{location} has no log")))?, log })
    }

    pub(super) fn identity(&self) -> String {
        identity_of(&self.last)
    }

    pub(super) async fn read(
        self,
        stores: &Arc<Stores>,
        location: &Location,
        earlier: Option<&Reading>,
    ) -> Result<Contents> {
        let (root, version) = (url_of(location)?, version_of(self.last.name()).expect("it was listed for that"));
        let replay = |log: Vec<File>| {
            let has_first_commit =
                log.iter().any(|file| version_of(file.name()) == Some(0) && checkpoint_of(file).is_none());
            let (engine, url) = (engine::over(stores.clone(), &root, log), root.clone());
            in_kernel(location, move || {
                let snapshot = delta_kernel::Snapshot::builder_for(url).at_version(version).build(&engine)?;
                // The kernel passes over a checkpoint that lacks a part.
                if snapshot.log_segment().checkpoint_version.is_none() && !has_first_commit {
                    return Err(KernelError::generic("its log has neither its first commit nor a whole checkpoint"));
                }
                Ok((columns(&snapshot), files(&snapshot, &engine)?))
            })
        };
        let (mut replayed, mut log) = (replay(self.log.clone()).await, self.log);
        // A checkpoint's writer may be at work, or may have died.
        for _ in 0..BROKEN_CHECKPOINTS_MAX {
            let Some(shorter) = replayed.is_err().then(|| without_last_checkpoint(&log, version)).flatten() else {
                break;
            };
            log = shorter;
            replayed = replay(log.clone()).await.or(replayed);
        }
        let ((contents, partitionings), files) = replayed?;
        location.check_file_count(files.len())?;
        let columns = &contents.columns;
        let earlier = earlier.map(|earlier| &earlier.snapshot).filter(|earlier| *earlier.columns == *columns);
        let known: HashMap<_, _> =
            earlier.iter().flat_map(|it| it.data_files()).map(|it| (&it.object, &**it)).collect();
        let describe = async |(file, deleted): (ScanFile, RoaringTreemap)| {
            let url = root.join(&file.path).map_err(unreadable)?;
            let key = percent_decode_str(url.path().trim_start_matches('/')).decode_utf8().map_err(unreadable)?;
            let bucket = bucket_named(location, url.scheme(), url.host_str().unwrap_or_default())?;
            let object = Object { bucket, file: File::of_any_version(key.into_owned(), file.size.max(0) as u64) };
            let unknown = || location.refusal(format_args!("the partition of \"{}\" is not understood", file.path));
            let constant = |it: &Partitioning| Some((it.position, it.value_in(&file, columns.all[it.position].ty)?));
            let constants =
                partitionings.iter().map(constant).collect::<Option<BTreeMap<_, _>>>().ok_or_else(unknown)?;
            let described = match known.get(&object).filter(|known| known.constants == constants) {
                Some(known) => DataFile::clone(known),
                None => by_its_footer(stores, object, columns, constants).await?,
            };
            if file.stats.is_some_and(|stats| stats.num_records != described.rows) {
                return Err(described.object.file.changed());
            }
            described.without(&deleted)
        };
        let files = several_at_once(files.into_iter().map(describe).collect()).await?;
        Ok(Contents { files, ..contents })
    }
}

/// Absent unless the rest has every commit that the checkpoint stands for.
fn without_last_checkpoint(log: &[File], version: u64) -> Option<Vec<File>> {
    let last = log.iter().filter_map(checkpoint_of).max()?;
    let rest = log.iter().filter(|file| checkpoint_of(file) != Some(last)).cloned().collect_vec();
    let first = rest.iter().filter_map(checkpoint_of).max().map_or(0, |earlier| earlier + 1);
    let commits = rest.iter().filter(|file| checkpoint_of(file).is_none() && version_of(file.name()) >= Some(first));
    (commits.count() as u64 > version - first).then_some(rest)
}

/// The version, if the file is a checkpoint or a part of one.
fn checkpoint_of(file: &File) -> Option<u64> {
    version_of(file.name()).filter(|_| file.name().contains(".checkpoint."))
}

/// Of `00000000000000000012.json`, or of a checkpoint.
fn version_of(name: &str) -> Option<u64> {
    let (digits, rest) = name.split_once('.')?;
    digits.parse().ok().filter(|_| digits.len() == 20 && (rest == "json" || rest.starts_with("checkpoint.")))
}

fn url_of(location: &Location) -> Result<Url> {
    let (bucket, root) = location.root()?;
    let mut url =
        Url::parse(&bucket.map_or("file:///".into(), |bucket| format!("s3://{bucket}/"))).map_err(unreadable)?;
    let names = root.split('/').filter(|name| !name.is_empty());
    url.path_segments_mut().expect("it has a path").pop_if_empty().extend(names).push("");
    Ok(url)
}

async fn by_its_footer(
    stores: &Stores,
    object: Object,
    columns: &Columns,
    constants: BTreeMap<usize, Value>,
) -> Result<DataFile> {
    let parquet = object.open_for(stores, columns).await?;
    let file = DataFile::new(object, parquet.rows(), constants, vec![]);
    let bounds = |(position, column): (usize, &LakeColumn)| {
        file.place_of(columns, position, &parquet).map(|place| match place {
            Place::Constant(value) => exactly(&value),
            Place::Stored(field) => spanning(parquet.bounds(field, column.ty)),
        })
    };
    let bounds = columns.all.iter().enumerate().map(bounds).try_collect()?;
    Ok(DataFile::new(file.object, file.rows, file.constants, bounds))
}

/// The current columns, and as yet no files.
fn columns(snapshot: &SnapshotRef) -> (Contents, Vec<Partitioning>) {
    let configuration = snapshot.table_configuration();
    let mode = configuration.column_mapping_mode();
    let (mut contents, mut partitionings) = (Contents::default(), vec![]);
    contents.columns.table = configuration.metadata().id().to_owned();
    for field in snapshot.schema().fields() {
        let Some(layout) = layout_of(field.data_type(), mode) else {
            contents.leave_out(&field.name, unknown_types::as_written(field));
            continue;
        };
        let name = field.physical_name(mode).to_owned();
        if let DataType::Primitive(own) = field.data_type()
            && configuration.logical_partition_columns().contains(&field.name)
        {
            partitionings.push(Partitioning {
                position: contents.columns.all.len(),
                name: name.clone(),
                own: own.clone(),
            });
        }
        let is_by_id = mode == ColumnMappingMode::Id;
        contents.columns.all.push(LakeColumn {
            field_id: field.column_mapping_id().filter(|_| is_by_id).map(|id| id as i32),
            stored_names: if is_by_id { vec![] } else { vec![name] },
            ..LakeColumn::laid_out(&field.name, layout)
        });
    }
    (contents, partitionings)
}

/// Each with its deleted rows. It stops once they are too many.
fn files(snapshot: &SnapshotRef, engine: &dyn Engine) -> KernelResult<Vec<(ScanFile, RoaringTreemap)>> {
    let mut files = vec![];
    for batch in snapshot.clone().scan_builder().without_row_transforms().build()?.scan_metadata(engine)? {
        files = batch?.visit_scan_files(files, Vec::push)?;
        if files.len() > MAX_FILES {
            break;
        }
    }
    let with_deleted = |file: ScanFile| {
        let deleted = file.dv_info.get_row_indexes(engine, snapshot.table_root())?;
        Ok((file, deleted.into_iter().flatten().collect()))
    };
    files.into_iter().map(with_deleted).collect()
}

impl Partitioning {
    fn value_in(&self, file: &ScanFile, ty: Type) -> Option<Value> {
        let Some(text) = file.partition_values.get(&self.name) else { return Some(Value::Null) };
        // The log keeps a value as it was written, also once the column has been widened.
        let read_as = |ty| value_of(&StringArray::from(vec![text.as_str()]), ty);
        let is_unchanged = |value: &Value| match ty {
            Type::Decimal { .. } => read_as(Type::Numeric).is_some_and(|whole| whole.compare(value).is_eq()),
            Type::Timestamp => PrimitiveType::Date.parse_scalar(text).is_ok(),
            _ => false,
        };
        match self.own.parse_scalar(text) {
            Ok(value) => value_of(&value.to_array(1).ok()?, ty),
            Err(_) => read_as(ty).filter(is_unchanged),
        }
    }
}

/// None, if we lack the type of some part.
fn layout_of(own: &DataType, mode: ColumnMappingMode) -> Option<Layout> {
    Some(match own {
        DataType::Primitive(own) => Layout::Plain(type_of(own)?),
        DataType::Array(list) => Layout::List(layout_of(list.element_type(), mode)?.into()),
        DataType::Map(map) => {
            Layout::Map([layout_of(map.key_type(), mode)?, layout_of(map.value_type(), mode)?].into())
        }
        DataType::Struct(fields) => {
            let is_by_id = mode == ColumnMappingMode::Id;
            let inner = |field: &delta_kernel::schema::StructField| {
                Some(InnerField {
                    name: field.name.clone(),
                    id: field.column_mapping_id().filter(|_| is_by_id).map(|id| id as i32),
                    stored_names: if is_by_id { vec![] } else { vec![field.physical_name(mode).to_owned()] },
                    layout: layout_of(field.data_type(), mode)?,
                })
            };
            Layout::Struct(fields.fields().map(inner).collect::<Option<_>>()?)
        }
        _ => return None,
    })
}

fn type_of(own: &PrimitiveType) -> Option<Type> {
    use PrimitiveType::*;
    Some(match own {
        Boolean => Type::Bool,
        Byte | Short => Type::Int2,
        Integer => Type::Int4,
        Long => Type::Int8,
        Float => Type::Float4,
        Double => Type::Float8,
        Decimal(decimal) => Type::Decimal { precision: Some(decimal.precision()), scale: decimal.scale().into() },
        Date => Type::Date,
        Timestamp => Type::Timestamptz,
        TimestampNtz => Type::Timestamp,
        String => Type::Text,
        _ => return None,
    })
}

/// On a thread of its own. Tokio's are for our disk, and a store that does not answer would use them up.
async fn in_kernel<T: Send + 'static>(
    location: &Location,
    work: impl FnOnce() -> KernelResult<T> + Send + 'static,
) -> Result<T> {
    let (permit, (done, outcome)) = (IN_KERNEL.acquire().await.map_err(Error::internal)?, oneshot::channel());
    let contained = move || {
        _ = done.send(unless_it_panics(work));
        drop(permit);
    };
    std::thread::Builder::new().name("delta".into()).spawn(contained).map_err(unreadable)?;
    match outcome.await.map_err(Error::internal)? {
        None => Err(location.refusal("its log is damaged")),
        Some(outcome) => outcome.map_err(|cause| {
            let cause = if let KernelError::Backtraced { source, .. } = cause { *source } else { cause };
            let refusal = location.refusal(&cause);
            match cause {
                KernelError::EmptyLog | KernelError::FileNotFound(_) => Error { code: NO_SUCH_FILE, ..refusal },
                KernelError::ObjectStore(_) | KernelError::IOError(_) => Error { code: NO_SUCH_FILE, ..refusal },
                _ => refusal,
            }
        }),
    }
}
