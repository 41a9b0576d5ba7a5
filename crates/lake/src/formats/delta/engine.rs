//! What `delta_kernel` may read: files of the table's own store, through [`Stores`].
//!
//! Left to itself, it would open any local path and fetch any signed URL that the log names as a sidecar or a deletion vector.

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use async_trait::async_trait;
use bytes::Bytes;
use delta_kernel::schema::SchemaRef;
use delta_kernel::{
    Engine, EngineData, EvaluationHandler, FileDataReadResultIterator, FileMeta, FileSize, FileSlice,
    FilteredEngineData, JsonHandler, KernelError, KernelResult, KernelResultIterator, KernelResultIteratorStatic,
    ParquetFooter, ParquetHandler, PredicateRef, StorageHandler,
};
use delta_kernel_default_engine::DefaultEngineBuilder;
use delta_kernel_default_engine::executor::TaskExecutor;
use delta_kernel_default_engine::executor::tokio::TokioBackgroundExecutor;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path as Key;
use object_store::{
    CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result as StoreResult,
};
use url::Url;

use super::unknown_types::disguised;
use crate::files::{File, Stores};
use crate::parquet_file::ParquetFile;
use crate::snapshot::Object;

/// The kernel blocks, while this thread reads for it. It never ends, since others go on to use the connections that it opens.
static READING: LazyLock<Arc<TokioBackgroundExecutor>> = LazyLock::new(Arc::default);

/// For the table at `root`, whose log has just these files.
pub(super) fn over(stores: Arc<Stores>, root: &Url, log: Vec<File>) -> impl Engine + use<> {
    let store = Arc::new(LogStore { stores, bucket: root.host_str().map(str::to_owned), log });
    let engine = DefaultEngineBuilder::new(store.clone()).with_task_executor(READING.clone()).build();
    Confined { engine: Arc::new(engine), store, root: root.clone() }
}

#[derive(Clone)]
struct Confined {
    engine: Arc<dyn Engine>,
    store: Arc<LogStore>,
    root: Url,
}

impl Confined {
    fn admit(&self, url: &Url) -> KernelResult<()> {
        match url.scheme().starts_with(self.root.scheme()) && url.authority() == self.root.authority() {
            true => Ok(()),
            false => Err(KernelError::unsupported("its log has a part, or a deletion vector, in another store")),
        }
    }

    /// The kernel decodes a checkpoint's footer by itself, so that is first read as any Parquet file's is.
    fn admit_parquet(&self, url: &Url) -> KernelResult<()> {
        self.admit(url)?;
        let (store, key) = (self.store.clone(), Key::from_url_path(url.path())?);
        Ok(READING.block_on(async move { store.parquet(&key).await.map(drop) })?)
    }
}

fn only_reads<T>() -> KernelResult<T> {
    Err(KernelError::unsupported("writing"))
}

impl Engine for Confined {
    fn evaluation_handler(&self) -> Arc<dyn EvaluationHandler> {
        self.engine.evaluation_handler()
    }

    fn storage_handler(&self) -> Arc<dyn StorageHandler> {
        Arc::new(self.clone())
    }

    fn json_handler(&self) -> Arc<dyn JsonHandler> {
        Arc::new(self.clone())
    }

    fn parquet_handler(&self) -> Arc<dyn ParquetHandler> {
        Arc::new(self.clone())
    }
}

impl StorageHandler for Confined {
    fn list_from(&self, path: &Url) -> KernelResult<KernelResultIteratorStatic<FileMeta>> {
        self.engine.storage_handler().list_from(path)
    }

    fn read_files(&self, files: Vec<FileSlice>) -> KernelResult<KernelResultIteratorStatic<Bytes>> {
        files.iter().try_for_each(|(url, _)| self.admit(url))?;
        self.engine.storage_handler().read_files(files)
    }

    fn head(&self, path: &Url) -> KernelResult<FileMeta> {
        self.admit(path).and_then(|()| self.engine.storage_handler().head(path))
    }

    fn copy_atomic(&self, _: &Url, _: &Url) -> KernelResult<()> {
        only_reads()
    }

    fn put(&self, _: &Url, _: Bytes, _: bool) -> KernelResult<()> {
        only_reads()
    }

    fn delete(&self, _: &Url) -> KernelResult<()> {
        only_reads()
    }
}

impl JsonHandler for Confined {
    fn parse_json(&self, texts: Box<dyn EngineData>, schema: SchemaRef) -> KernelResult<Box<dyn EngineData>> {
        self.engine.json_handler().parse_json(texts, schema)
    }

    fn read_json_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        predicate: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        // The kernel would take it for a commit that changes nothing.
        if let Some(empty) = files.iter().find(|file| file.size < "{}\r\n".len() as u64) {
            let name = empty.location.path().rsplit('/').next().unwrap_or_default();
            return Err(KernelError::file_not_found(format!("its commit {name} is empty")));
        }
        self.engine.json_handler().read_json_files(files, schema, predicate).map(disguised)
    }

    fn write_json_file(
        &self,
        _: &Url,
        _: KernelResultIterator<'_, FilteredEngineData>,
        _: bool,
    ) -> KernelResult<FileSize> {
        only_reads()
    }
}

impl ParquetHandler for Confined {
    fn read_parquet_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        predicate: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        files.iter().try_for_each(|file| self.admit_parquet(&file.location))?;
        self.engine.parquet_handler().read_parquet_files(files, schema, predicate).map(disguised)
    }

    fn read_parquet_footer(&self, file: &FileMeta) -> KernelResult<ParquetFooter> {
        self.admit_parquet(&file.location).and_then(|()| self.engine.parquet_handler().read_parquet_footer(file))
    }

    fn write_parquet_file(&self, _: Url, _: KernelResultIteratorStatic<Box<dyn EngineData>>) -> KernelResult<FileSize> {
        only_reads()
    }
}

/// Lists nothing but the log, as it was listed before.
struct LogStore {
    stores: Arc<Stores>,
    bucket: Option<String>,
    /// By name.
    log: Vec<File>,
}

fn failure(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> object_store::Error {
    object_store::Error::Generic { store: "lake", source: cause.into() }
}

/// How deep a commit's JSON is, so far. The kernel's parser recurses without a limit when it quotes a value in an error.
#[derive(Default)]
struct Nesting {
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
}

impl Nesting {
    const DEPTH_MAX: usize = 256;

    fn read(&mut self, piece: &[u8]) -> StoreResult<()> {
        for byte in piece {
            match (byte, self.is_in_string) {
                _ if std::mem::take(&mut self.is_escaped) => {}
                (b'\\', true) => self.is_escaped = true,
                (b'"', _) => self.is_in_string = !self.is_in_string,
                (b'[' | b'{', false) if self.depth == Self::DEPTH_MAX => {
                    return Err(failure(format!("a commit is nested more than {} deep", Self::DEPTH_MAX)));
                }
                (b'[' | b'{', false) => self.depth += 1,
                (b']' | b'}', false) => self.depth = self.depth.saturating_sub(1),
                _ => {}
            }
        }
        Ok(())
    }
}

fn meta_of(file: &File) -> StoreResult<ObjectMeta> {
    let location = Key::parse(&file.key)?;
    Ok(ObjectMeta { location, last_modified: Default::default(), size: file.bytes, e_tag: None, version: None })
}

impl LogStore {
    async fn find(&self, key: &Key) -> StoreResult<File> {
        match self.log.binary_search_by_key(&key.as_ref(), |file| &file.key) {
            Ok(place) => Ok(self.log[place].clone()),
            // It only spares a part of the listing, and may be ahead of ours.
            Err(_) if key.filename() == Some("_last_checkpoint") => {
                Err(object_store::Error::NotFound { path: key.to_string(), source: "it is not read".into() })
            }
            Err(_) => self.stores.find(self.bucket.as_deref(), key.as_ref()).await.map_err(failure),
        }
    }

    async fn parquet(&self, key: &Key) -> StoreResult<(Object, Arc<ParquetFile>)> {
        let object = Object { bucket: self.bucket.clone(), file: self.find(key).await? };
        let parquet = object.open(&self.stores).await.map_err(failure)?;
        Ok((object, parquet))
    }
}

#[async_trait]
impl ObjectStore for LogStore {
    async fn get_opts(&self, key: &Key, options: GetOptions) -> StoreResult<GetResult> {
        let file = self.find(key).await?;
        let content = self.stores.open(self.bucket.as_deref(), &file).await.map_err(failure)?;
        let range = options.range.map(|range| range.as_range(file.bytes)).transpose().map_err(failure)?;
        let pieces = match range.clone() {
            Some(range) => stream::iter(content.ranges(vec![range]).await.map_err(failure)?).map(Ok).boxed(),
            None => content.stream().map_err(failure).boxed(),
        };
        let mut nesting = (key.extension() == Some("json")).then(Nesting::default);
        let pieces = pieces
            .map(move |piece| {
                piece.and_then(|piece| nesting.iter_mut().try_for_each(|it| it.read(&piece)).map(|()| piece))
            })
            .boxed();
        let (payload, range) = (GetResultPayload::Stream(pieces), range.unwrap_or(0..file.bytes));
        Ok(GetResult { payload, meta: meta_of(&file)?, range, attributes: Default::default() })
    }

    /// Only the columns of a checkpoint are read so.
    async fn get_ranges(&self, key: &Key, ranges: &[Range<u64>]) -> StoreResult<Vec<Bytes>> {
        let (object, parquet) = self.parquet(key).await?;
        parquet.checked(ranges.to_vec()).await.map_err(|error| failure(object.blame(error)))
    }

    fn list(&self, _: Option<&Key>) -> BoxStream<'static, StoreResult<ObjectMeta>> {
        self.list_with_offset(None, &Key::default())
    }

    /// The kernel makes a URL of each key without encoding it, and then decodes that.
    fn list_with_offset(&self, _: Option<&Key>, offset: &Key) -> BoxStream<'static, StoreResult<ObjectMeta>> {
        let later = self.log.iter().filter(|file| file.key.as_str() > offset.as_ref());
        let encoded = later.map(|file| meta_of(&File { key: file.key.replace('%', "%25"), ..file.clone() }));
        stream::iter(Vec::from_iter(encoded)).boxed()
    }

    async fn list_with_delimiter(&self, _: Option<&Key>) -> StoreResult<ListResult> {
        only_reads().map_err(failure)
    }

    async fn put_opts(&self, _: &Key, _: PutPayload, _: PutOptions) -> StoreResult<PutResult> {
        only_reads().map_err(failure)
    }

    async fn put_multipart_opts(&self, _: &Key, _: PutMultipartOptions) -> StoreResult<Box<dyn MultipartUpload>> {
        only_reads().map_err(failure)
    }

    async fn copy_opts(&self, _: &Key, _: &Key, _: CopyOptions) -> StoreResult<()> {
        only_reads().map_err(failure)
    }

    fn delete_stream(&self, keys: BoxStream<'static, StoreResult<Key>>) -> BoxStream<'static, StoreResult<Key>> {
        keys.map(|_| only_reads().map_err(failure)).boxed()
    }
}

impl fmt::Debug for LogStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a Delta table's store")
    }
}

impl fmt::Display for LogStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}
