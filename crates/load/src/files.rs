//! Files to load: on S3, or under a folder that the node was told it may read.

use std::ops::Range;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use arrow::datatypes::Schema;
use bytes::Bytes;
use dataflow::Batches;
use exact::{Code, Error, Result, Type};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use parquet::arrow::ParquetRecordBatchStreamBuilder;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::async_reader::AsyncFileReader;
use parquet::basic::Type as PhysicalType;
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};
use parquet::schema::types::TypePtr;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::delimited::{self, Dialect};
use crate::lake;
use crate::loader::Loader;
use crate::paths::{Glob, decompressed, with_folder_values};
use crate::target::Target;

const MAX_FILES: usize = 100_000;
/// How much of the files each node reads in one round, if they are many. A node that is lost costs a round.
const ROUND_BYTES_A_NODE: u64 = 512 << 20;
const BATCH_BYTES: i64 = 1 << 20;
const MAX_BATCH_ROWS: i64 = 16 << 10;
/// A row group is fetched whole.
const MAX_ROW_GROUP_BYTES: i64 = 512 << 20;
const NO_SUCH_FILE: Code = Code::new(b"58P01");

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Files {
    /// Absent for local files. Credentials are not sent: each node has its own.
    bucket: Option<String>,
    /// Absent for Parquet.
    dialect: Option<Dialect>,
    /// By name.
    pub files: Vec<File>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct File {
    key: String,
    bytes: u64,
    modified_us: i64,
}

impl File {
    fn new(found: &ObjectMeta) -> File {
        File { key: found.location.to_string(), bytes: found.size, modified_us: found.last_modified.timestamp_micros() }
    }

    fn key(&self) -> Result<Key> {
        Key::parse(&self.key).map_err(unreadable)
    }
}

impl Files {
    /// One file, or all that are under a folder or match a pattern, but those that programs leave beside their data, such as `_SUCCESS`.
    pub async fn list(loader: &Loader, path: &str, dialect: Option<Dialect>) -> Result<Files> {
        let (folder, glob) = Glob::split(path)?;
        let (bucket, key) = match Url::parse(folder) {
            Ok(url) if url.scheme() == "s3" => {
                (Some(url.host_str().unwrap_or_default().to_owned()), Key::from_url_path(url.path()))
            }
            Ok(url) => {
                let hint = "COPY reads STDIN, s3://bucket/prefix, or an absolute path on the server.";
                return Err(Error::unsupported(format_args!("loading from {}://", url.scheme())).with_hint(hint));
            }
            Err(_) => (None, Key::from_absolute_path(allowed(loader, Path::new(folder))?)),
        };
        let key = key.map_err(unreadable)?;
        let mut listed = Files { bucket, dialect, files: vec![] };
        let store = listed.store(loader)?;
        match if key.as_ref().is_empty() || glob.is_some() { None } else { Some(store.head(&key).await) } {
            Some(Ok(found)) => listed.files.push(File::new(&found)),
            None | Some(Err(object_store::Error::NotFound { .. })) => {
                lake::refuse_within(&*store, &key).await?;
                let mut under = store.list(Some(&key));
                while let Some(found) = under.try_next().await.map_err(unreadable)? {
                    lake::refuse_metadata(&found.location)?;
                    let names: Vec<_> = found.location.prefix_match(&key).into_iter().flatten().collect();
                    let is_hidden = names.iter().any(|name| name.as_ref().starts_with(['.', '_']));
                    if found.size > 0 && !is_hidden && glob.as_ref().is_none_or(|glob| glob.covers(&names)) {
                        listed.files.push(File::new(&found));
                    }
                    if listed.files.len() > MAX_FILES {
                        let message = format!("\"{path}\" holds more than {MAX_FILES} files");
                        return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("Load its folders one by one."));
                    }
                }
            }
            Some(Err(cause)) => return Err(unreadable(cause)),
        }
        if listed.files.is_empty() {
            return Err(Error::new(NO_SUCH_FILE, format!("there are no files at \"{path}\"")));
        }
        listed.files.sort_by(|a, b| a.key.cmp(&b.key));
        Ok(listed)
    }

    /// The size of them all.
    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.bytes).sum()
    }

    /// The files in runs, of which each but the last has one for every shard, and enough for every node to read.
    pub fn rounds(&self, nodes: usize, shards: u32) -> Vec<Files> {
        let mut rounds = vec![];
        let mut rest = &self.files[..];
        while !rest.is_empty() {
            let mut bytes = 0;
            let fitting = rest.iter().take_while(|file| {
                bytes += file.bytes;
                bytes <= ROUND_BYTES_A_NODE * nodes as u64
            });
            let (round, later) = rest.split_at(fitting.count().max(shards as usize).min(rest.len()));
            rounds.push(Files { bucket: self.bucket.clone(), dialect: self.dialect.clone(), files: round.to_vec() });
            rest = later;
        }
        rounds
    }

    /// The rows of the files at these positions, one after the other.
    pub fn read_all(self: Arc<Self>, loader: Loader, positions: Vec<usize>, target: Arc<Target>) -> Batches {
        let read = move |position: usize| {
            let (files, loader, target) = (self.clone(), loader.clone(), target.clone());
            async move { files.read(&loader, &files.files[position], target).await }
        };
        futures::stream::iter(positions).then(read).try_flatten().boxed()
    }

    fn store(&self, loader: &Loader) -> Result<Arc<dyn ObjectStore>> {
        Ok(match &self.bucket {
            Some(bucket) => {
                Arc::new(loader.loads.origins.s3.clone().with_bucket_name(bucket).build().map_err(unreadable)?)
            }
            None => Arc::new(LocalFileSystem::new()),
        })
    }

    /// Fails unless this node may read the file, and sees the same one as the node that listed it.
    pub async fn check(&self, loader: &Loader, file: &File) -> Result<()> {
        if self.bucket.is_none() {
            let (store, key) = (LocalFileSystem::new(), file.key()?);
            allowed(loader, &store.path_to_filesystem(&key).map_err(unreadable)?)?;
            if File::new(&store.head(&key).await.map_err(unreadable)?) != *file {
                return Err(Error::new(NO_SUCH_FILE, format!("\"/{}\" changed while it was loaded", file.key)));
            }
        }
        Ok(())
    }

    pub async fn read(&self, loader: &Loader, file: &File, target: Arc<Target>) -> Result<Batches> {
        let (store, key) = (self.store(loader)?, file.key()?);
        let origin = format!("file {}", key.filename().unwrap_or_default());
        if let Some(dialect) = self.dialect.clone() {
            let bytes = store.get(&key).await.map_err(unreadable)?.into_stream().map_err(unreadable).boxed();
            let target = Arc::new(with_folder_values(&target, &file.key, |_| true)?);
            let batches = delimited::read(loader, decompressed(&file.key, bytes), dialect, target);
            return Ok(batches
                .map_err(move |error| Error { message: format!("{origin}: {}", error.message), ..error })
                .boxed());
        }
        let malformed = {
            let (target, origin) = (target.clone(), origin.clone());
            move |cause| target.refusal(Error::new(Code::BAD_COPY, format!("{cause}")), &origin)
        };
        let builder = contain(Ranges { store, key, bytes: file.bytes }.open()).await.map_err(&malformed)?;
        let is_in_file =
            |name: &str| builder.schema().fields().iter().any(|field| field.name().eq_ignore_ascii_case(name));
        let target = with_folder_values(&target, &file.key, is_in_file)?;
        target.places_in(builder.schema(), &origin)?;
        let groups = builder.metadata().row_groups();
        if groups.iter().any(|group| group.compressed_size() > MAX_ROW_GROUP_BYTES) {
            let message = format!("{origin} has a row group of more than {} MiB", MAX_ROW_GROUP_BYTES >> 20);
            return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("Write it with smaller row groups."));
        }
        let row_bytes = groups.iter().map(|group| group.total_byte_size() / group.num_rows().max(1)).max();
        let batch_rows = (BATCH_BYTES / row_bytes.unwrap_or(1).max(1)).clamp(1, MAX_BATCH_ROWS);
        let batches = builder.with_batch_size(batch_rows as usize).build().map_err(&malformed)?;
        let batches = futures::stream::try_unfold(batches, |mut batches| async {
            Ok(contain(batches.try_next()).await?.map(|batch| (batch, batches)))
        });
        let mut rows = 0;
        let adopt = move |foreign: Result<arrow::array::RecordBatch>| {
            target.adopt(&foreign?, &origin, rows).inspect(|batch| rows += batch.rows as u64)
        };
        Ok(batches.map_err(malformed).map(adopt).boxed())
    }
}

/// A Parquet file, read a range at a time.
struct Ranges {
    store: Arc<dyn ObjectStore>,
    key: Key,
    bytes: u64,
}

impl Ranges {
    /// Spark's `INT96` timestamps are read in microseconds. In nanoseconds, those after 2262 would wrap around.
    async fn open(mut self) -> ParquetResult<ParquetRecordBatchStreamBuilder<Ranges>> {
        let mut footer = ArrowReaderMetadata::load_async(&mut self, ArrowReaderOptions::new()).await?;
        let stored = footer.parquet_schema().root_schema().get_fields();
        let is_int96 = |column: &TypePtr| column.is_primitive() && column.get_physical_type() == PhysicalType::INT96;
        if stored.iter().any(is_int96) {
            let retyped = footer.schema().fields().iter().zip(stored).map(|(field, column)| match is_int96(column) {
                true => Arc::new(field.as_ref().clone().with_data_type(Type::Timestamp.arrow())),
                false => field.clone(),
            });
            let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(retyped.collect::<Vec<_>>())));
            footer = ArrowReaderMetadata::try_new(footer.metadata().clone(), options)?;
        }
        Ok(ParquetRecordBatchStreamBuilder::new_with_metadata(self, footer))
    }
}

impl AsyncFileReader for Ranges {
    fn get_bytes(&mut self, range: Range<u64>) -> BoxFuture<'_, ParquetResult<Bytes>> {
        self.get_byte_ranges(vec![range]).map(|ranges| Ok(ranges?.remove(0))).boxed()
    }

    fn get_byte_ranges(&mut self, ranges: Vec<Range<u64>>) -> BoxFuture<'_, ParquetResult<Vec<Bytes>>> {
        async move {
            // The file itself gives the ranges, and the store allocates what they ask for.
            let asked = ranges.iter().fold(0, |sum: u64, range| sum.saturating_add(range.end - range.start));
            if ranges.iter().any(|range| range.end > self.bytes) || asked > MAX_ROW_GROUP_BYTES as u64 {
                return Err(ParquetError::EOF("its footer points outside it".into()));
            }
            self.store.get_ranges(&self.key, &ranges).await.map_err(|cause| ParquetError::External(cause.into()))
        }
        .boxed()
    }

    fn get_metadata<'a>(
        &'a mut self,
        _: Option<&'a ArrowReaderOptions>,
    ) -> BoxFuture<'a, ParquetResult<Arc<ParquetMetaData>>> {
        let bytes = self.bytes;
        ParquetMetaDataReader::new().load_and_finish(self, bytes).map(|metadata| metadata.map(Arc::new)).boxed()
    }
}

/// The path with its links followed, if that lies under an allowed folder. Whether one outside exists is not told.
fn allowed(loader: &Loader, path: &Path) -> Result<PathBuf> {
    let folders = &loader.loads.origins.import_folders;
    let real_folders = || folders.iter().filter_map(|folder| folder.canonicalize().ok());
    let is_plain = path.is_absolute() && !path.components().any(|part| part == Component::ParentDir);
    match path.canonicalize() {
        Ok(real) if path.is_absolute() && real_folders().any(|folder| real.starts_with(folder)) => Ok(real),
        Err(cause) if is_plain && real_folders().chain(folders.clone()).any(|folder| path.starts_with(folder)) => {
            Err(Error::new(NO_SUCH_FILE, format!("could not open \"{}\": {cause}", path.display())))
        }
        _ => Err(Error::new(
            Code::NOT_PERMITTED,
            format!("\"{}\" is not under a folder that loads may read", path.display()),
        )
        .with_hint("Give an absolute path under a folder named by the node's --import-folder, or use psql's \\copy.")),
    }
}

/// Not an I/O error of ours: no other node would do better.
pub(super) fn unreadable(cause: impl std::fmt::Display) -> Error {
    Error::new(NO_SUCH_FILE, format!("could not read the files to load: {cause}"))
}

/// The Parquet reader panics on some damaged files, and those are only bad input. What it has touched must be dropped after an error.
async fn contain<T>(reading: impl Future<Output = parquet::errors::Result<T>>) -> parquet::errors::Result<T> {
    let damaged = || Err(parquet::errors::ParquetError::General("the file is damaged".into()));
    scheduler::contain_panics(reading).await.unwrap_or_else(damaged)
}
