//! A Delta table. `delta_kernel` replays its log, decodes its deletion vectors, and refuses the features that it lacks.
//!
//! The bounds in the log are cut short or rounded to floats, so those of the files' footers are taken in their place.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, LazyLock};

use delta_kernel::scan::state::ScanFile;
use delta_kernel::schema::{DataType, PrimitiveType};
use delta_kernel::table_features::ColumnMappingMode;
use delta_kernel::{Engine, KernelError, KernelResult, SnapshotRef};
use delta_kernel_default_engine::DefaultEngineBuilder;
use delta_kernel_default_engine::executor::tokio::TokioBackgroundExecutor;
use exact::{Error, Result, Type, Value};
use futures::FutureExt;
use roaring::RoaringTreemap;
use tokio::sync::{Semaphore, oneshot};

use super::several_at_once;
use crate::address::Address;
use crate::footer::value_of;
use crate::lakes::Lakes;
use crate::object::{NO_SUCH_FILE, Object, ParquetFile, unreadable};
use crate::snapshot::{Column, DataFile, Location, Snapshot};

/// The kernel blocks, while this thread reads for it. It never ends, since others go on to use the connections that it opens.
static READING: LazyLock<Arc<TokioBackgroundExecutor>> = LazyLock::new(Arc::default);
/// How many threads may be in the kernel at once.
static IN_KERNEL: Semaphore = Semaphore::const_new(16);

#[derive(Clone)]
pub(super) struct State {
    engine: Arc<dyn Engine>,
    snapshot: SnapshotRef,
}

/// A partition column.
struct Partitioning {
    position: usize,
    /// What the log calls it.
    name: String,
    own: PrimitiveType,
}

impl State {
    pub async fn of(lakes: &Lakes, location: &Location) -> Result<State> {
        let root = lakes.locate(&location.path)?;
        let engine = DefaultEngineBuilder::new(lakes.store(&root)?).with_task_executor(READING.clone());
        let (engine, url): (Arc<dyn Engine>, _) = (Arc::new(engine.build()), root.folder_url()?);
        let opening = move || Ok(State { snapshot: delta_kernel::Snapshot::builder_for(url).build(&*engine)?, engine });
        in_kernel(location, opening).await
    }

    pub fn identity(&self) -> String {
        format!("{} {}", self.snapshot.table_configuration().metadata().id(), self.snapshot.version())
    }

    pub async fn read(self, lakes: &Lakes, location: &Location, earlier: Option<&Snapshot>) -> Result<Snapshot> {
        let (snapshot, partitionings) = self.columns();
        let (root, columns) = (self.snapshot.table_root().clone(), &snapshot.columns);
        let earlier = earlier.filter(|earlier| earlier.columns == *columns).into_iter().flat_map(|it| &it.files);
        let known: HashMap<_, _> = earlier.map(|file| (&file.object, &**file)).collect();
        let describe = async |(file, deleted): (ScanFile, RoaringTreemap)| {
            let address = Address::of_url(&root.join(&file.path).map_err(unreadable)?)?;
            let object = Object { address, bytes: file.size as u64, tag: None };
            let unknown = || location.refusal(format_args!("the partition of \"{}\" is not understood", file.path));
            let constant = |it: &Partitioning| Some((it.position, it.value_in(&file, columns[it.position].ty)?));
            let constants =
                partitionings.iter().map(constant).collect::<Option<BTreeMap<_, _>>>().ok_or_else(unknown)?;
            let described = match known.get(&object).filter(|known| known.constants == constants) {
                Some(known) => DataFile::clone(known),
                None => ParquetFile::open(lakes, &object).await?.describe(object, columns, constants)?,
            };
            if file.stats.is_some_and(|stats| stats.num_records != described.rows) {
                return Err(described.object.changed());
            }
            described.without(&deleted).map(Arc::new)
        };
        let files = in_kernel(location, move || self.files()).await?;
        let files = several_at_once(files.into_iter().map(describe).collect()).await?;
        Ok(Snapshot { files, ..snapshot })
    }

    /// A snapshot with the current columns, and as yet no files.
    fn columns(&self) -> (Snapshot, Vec<Partitioning>) {
        let configuration = self.snapshot.table_configuration();
        let mode = configuration.column_mapping_mode();
        let (mut snapshot, mut partitionings) = (Snapshot::default(), vec![]);
        for field in self.snapshot.schema().fields() {
            let own = if let DataType::Primitive(own) = field.data_type() { Some(own) } else { None };
            let Some((own, ty)) = own.and_then(|own| Some((own, type_of(own)?))) else {
                snapshot.left_out.push((field.name.clone(), field.data_type().to_string()));
                continue;
            };
            let name = field.physical_name(mode).to_owned();
            if configuration.logical_partition_columns().contains(&field.name) {
                partitionings.push(Partitioning {
                    position: snapshot.columns.len(),
                    name: name.clone(),
                    own: own.clone(),
                });
            }
            let is_by_id = mode == ColumnMappingMode::Id;
            snapshot.columns.push(Column {
                not_null: !field.nullable,
                field_id: field.column_mapping_id().filter(|_| is_by_id).map(|id| id as i32),
                stored_names: if is_by_id { vec![] } else { vec![name] },
                ..Column::named(&field.name, ty)
            });
        }
        (snapshot, partitionings)
    }

    /// Each with its deleted rows.
    fn files(&self) -> KernelResult<Vec<(ScanFile, RoaringTreemap)>> {
        let mut files = vec![];
        for batch in self.snapshot.clone().scan_builder().build()?.scan_metadata(&*self.engine)? {
            files = batch?.visit_scan_files(files, Vec::push)?;
        }
        let with_deleted = |file: ScanFile| {
            let deleted = file.dv_info.get_row_indexes(&*self.engine, self.snapshot.table_root())?;
            Ok((file, deleted.into_iter().flatten().collect()))
        };
        files.into_iter().map(with_deleted).collect()
    }
}

impl Partitioning {
    fn value_in(&self, file: &ScanFile, ty: Type) -> Option<Value> {
        let Some(text) = file.partition_values.get(&self.name) else { return Some(Value::Null) };
        value_of(&self.own.parse_scalar(text).ok()?.to_array(1).ok()?, ty)
    }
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
        _ = done.send(scheduler::contain_panics(async { work() }).now_or_never().flatten());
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
                KernelError::ObjectStore(_) | KernelError::IOError(_) => unreadable(refusal.message),
                _ => refusal,
            }
        }),
    }
}
