//! Reading a file that its owner may delete or replace at any time.

use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use bytes::Bytes;
use exact::{Code, Error, Result, Type};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use object_store::{GetOptions, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::async_reader::AsyncFileReader;
use parquet::arrow::{ParquetRecordBatchStreamBuilder, ProjectionMask};
use parquet::basic::Type as PhysicalType;
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};
use serde::{Deserialize, Serialize};

use crate::address::Address;
use crate::lakes::Lakes;

/// A file is missing, or is not the one that was listed.
pub const NO_SUCH_FILE: Code = Code::new(b"58P01");
/// Not an I/O error of ours: no other node would do better.
const STORE_FAILED: Code = Code::new(b"58000");

/// What is read of a row group is fetched whole.
const FETCH_BYTES_MAX: u64 = 512 << 20;
/// So much of a Parquet file's end is read at first, which mostly holds its metadata.
const FOOTER_GUESS_BYTES: usize = 16 << 10;
/// Ranges that are closer than this are fetched in one request.
const GAP_BYTES_MAX: u64 = 4 << 10;

/// A file, as it was when it was listed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Object {
    pub address: Address,
    pub bytes: u64,
    /// Changes when the file is written again: S3's entity tag, or the time in microseconds at which a local file was
    /// last modified. A table format's list of files has none.
    pub tag: Option<String>,
}

impl Object {
    /// One that was found in the same bucket as `folder`.
    pub(crate) fn listed(folder: &Address, found: &ObjectMeta) -> Object {
        let tag = match folder.bucket {
            Some(_) => found.e_tag.as_ref().map(|tag| tag.trim_matches('"').to_owned()),
            // A local file's entity tag has its inode, on which nodes need not agree.
            None => Some(found.last_modified.timestamp_micros().to_string()),
        };
        Object { address: folder.with_key(found.location.clone()), bytes: found.size, tag }
    }

    /// Stands for its address. It is the same in every version of this program, and so may be stored.
    pub fn address_hash(&self) -> u64 {
        stable_hash(&self.address.to_string())
    }

    /// Likewise for its length and tag.
    pub fn state_hash(&self) -> u64 {
        stable_hash(&format!("{} {}", self.bytes, self.tag.as_deref().unwrap_or_default()))
    }

    /// The error for a file that is not what it was.
    pub(crate) fn changed(&self) -> Error {
        Error::new(NO_SUCH_FILE, format!("file \"{}\" has changed since it was listed", self.address))
    }
}

pub(crate) fn stable_hash(text: &str) -> u64 {
    u64::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Reads one [`Object`], and fails as soon as the store has another in its place. Cheap to clone.
#[derive(Clone)]
struct Reader {
    store: Arc<dyn ObjectStore>,
    /// Has a tag from the first read on.
    object: Arc<Mutex<Object>>,
    /// A file without a tag has changed if it was written later than this. In microseconds since 1970.
    written_by: i64,
}

impl Reader {
    fn new(lakes: &Lakes, object: &Object) -> Result<Reader> {
        Ok(Reader {
            store: lakes.store(&object.address)?,
            object: Arc::new(Mutex::new(object.clone())),
            written_by: i64::MAX,
        })
    }

    fn check(&self, found: &ObjectMeta) -> Result<()> {
        let mut object = self.object.lock();
        if object.tag.is_none() && found.last_modified.timestamp_micros() > self.written_by {
            return Err(object.changed());
        }
        let found = Object::listed(&object.address, found);
        object.tag = object.tag.take().or(found.tag.clone());
        if (found.bytes, &found.tag) == (object.bytes, &object.tag) { Ok(()) } else { Err(object.changed()) }
    }

    async fn get(&self, range: Option<Range<u64>>) -> Result<GetResult> {
        let address = self.object.lock().address.clone();
        let key = address.store_key()?;
        match self.store.get_opts(&key, GetOptions::new().with_range(range)).await {
            Ok(got) => self.check(&got.meta).map(|()| got),
            Err(cause @ object_store::Error::NotFound { .. }) => Err(failure(&address, cause)),
            Err(cause) => {
                // The range may lie past the end of a file that has shrunk.
                self.store.head(&key).await.map_or(Ok(()), |found| self.check(&found))?;
                Err(failure(&address, cause))
            }
        }
    }

    async fn range(&self, range: Range<u64>) -> Result<Bytes> {
        let bytes = self.get(Some(range.clone())).await?.bytes().await.map_err(unreadable)?;
        if bytes.len() as u64 == range.end - range.start { Ok(bytes) } else { Err(self.object.lock().changed()) }
    }
}

impl Lakes {
    /// All of a file, as it comes.
    pub async fn stream(&self, object: &Object) -> Result<BoxStream<'static, Result<Bytes>>> {
        Ok(Reader::new(self, object)?.get(None).await?.into_stream().map_err(unreadable).boxed())
    }

    /// Fails unless this node may read the file, and sees the one that was listed.
    pub async fn check(&self, object: &Object) -> Result<()> {
        let reader = Reader::new(self, object)?;
        let found = reader.store.head(&object.address.store_key()?).await;
        reader.check(&found.map_err(|cause| failure(&object.address, cause))?)
    }

    /// All of a small file that is never written twice.
    pub(crate) async fn read_whole(&self, address: &Address) -> Result<Bytes> {
        let (store, key) = (self.store(address)?, address.store_key()?);
        store.get(&key).and_then(GetResult::bytes).await.map_err(|cause| failure(address, cause))
    }
}

impl AsyncFileReader for Reader {
    fn get_bytes(&mut self, range: Range<u64>) -> BoxFuture<'_, ParquetResult<Bytes>> {
        self.get_byte_ranges(vec![range]).map(|ranges| Ok(ranges?.remove(0))).boxed()
    }

    fn get_byte_ranges(&mut self, ranges: Vec<Range<u64>>) -> BoxFuture<'_, ParquetResult<Vec<Bytes>>> {
        async move {
            // The file itself gives the ranges, and the store allocates what they ask for.
            let bytes = self.object.lock().bytes;
            if ranges.iter().any(|range| range.start > range.end || range.end > bytes) {
                return Err(ParquetError::EOF("its footer points outside it".into()));
            } else if ranges.iter().map(|range| range.end - range.start).sum::<u64>() > FETCH_BYTES_MAX {
                let address = &self.object.lock().address;
                let message = format!("file \"{address}\" has a row group of more than {} MiB", FETCH_BYTES_MAX >> 20);
                let error = Error::new(Code::LIMIT_EXCEEDED, message).with_hint("Write it with smaller row groups.");
                return Err(ParquetError::External(error.into()));
            }
            let fetched = object_store::coalesce_ranges(&ranges, |range| self.range(range), GAP_BYTES_MAX).await;
            fetched.map_err(|error| ParquetError::External(error.into()))
        }
        .boxed()
    }

    fn get_metadata<'a>(
        &'a mut self,
        _: Option<&'a ArrowReaderOptions>,
    ) -> BoxFuture<'a, ParquetResult<Arc<ParquetMetaData>>> {
        let bytes = self.object.lock().bytes;
        let reader = ParquetMetaDataReader::new().with_prefetch_hint(Some(FOOTER_GUESS_BYTES));
        reader.load_and_finish(self, bytes).map_ok(Arc::new).boxed()
    }
}

/// A Parquet file whose footer has been read. Cheap to clone.
#[derive(Clone)]
pub struct ParquetFile {
    reader: Reader,
    pub footer: ArrowReaderMetadata,
}

impl ParquetFile {
    /// Its columns get the Arrow types that are nearest to ours, whatever the writer's were.
    pub async fn open(lakes: &Lakes, object: &Object) -> Result<ParquetFile> {
        ParquetFile::open_as_of(lakes, object, i64::MAX).await
    }

    /// The same, for a file that was there at this time, in microseconds since 1970.
    pub(crate) async fn open_as_of(lakes: &Lakes, object: &Object, written_by: i64) -> Result<ParquetFile> {
        let mut reader = Reader { written_by, ..Reader::new(lakes, object)? };
        let opening = async {
            let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
            let footer = ArrowReaderMetadata::load_async(&mut reader, options.clone()).await?;
            let stored = footer.parquet_schema().root_schema().get_fields();
            let fields = footer.schema().fields().iter().zip(stored).map(|(field, stored)| {
                let ty = match *field.data_type() {
                    DataType::Utf8 => DataType::Utf8View,
                    // Spark's timestamps. In nanoseconds, those after 2262 would wrap around.
                    _ if stored.is_primitive() && stored.get_physical_type() == PhysicalType::INT96 => {
                        Type::Timestamp.arrow()
                    }
                    _ => field.data_type().clone(),
                };
                field.as_ref().clone().with_data_type(ty)
            });
            let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
            ArrowReaderMetadata::try_new(footer.metadata().clone(), options.with_schema(schema))
        };
        let footer = contain_panics(&object.address, opening).await?;
        Ok(ParquetFile { reader, footer })
    }

    /// Narrows a reader to the fields with these numbers.
    pub fn only(&self, fields: impl IntoIterator<Item = usize>) -> ProjectionMask {
        ProjectionMask::roots(self.footer.parquet_schema(), fields)
    }

    /// A reader of all its rows, which is yet to be narrowed. It is to be polled under [`contain_panics`].
    pub fn rows(&self) -> ParquetRecordBatchStreamBuilder<impl AsyncFileReader + Unpin + use<>> {
        ParquetRecordBatchStreamBuilder::new_with_metadata(self.reader.clone(), self.footer.clone())
    }
}

/// Decoders panic on some damaged files, and those are only bad input. What they have touched must be dropped after an error.
pub async fn contain_panics<T>(file: &Address, reading: impl Future<Output = ParquetResult<T>>) -> Result<T> {
    match scheduler::contain_panics(reading).await {
        Some(Ok(read)) => Ok(read),
        Some(Err(ParquetError::External(cause))) => {
            Err(cause.downcast().map_or_else(|cause| damaged(file, cause), |ours| *ours))
        }
        Some(Err(cause)) => Err(damaged(file, cause)),
        None => Err(damaged(file, "it is damaged")),
    }
}

/// The error for a file that is there, and makes no sense.
pub(crate) fn damaged(file: &Address, cause: impl Display) -> Error {
    Error::new(Code::BAD_COPY, format!("could not read file \"{file}\": {cause}"))
}

fn failure(file: &Address, cause: object_store::Error) -> Error {
    match cause {
        object_store::Error::NotFound { .. } => Error::new(NO_SUCH_FILE, format!("file \"{file}\" has vanished")),
        cause => Error::new(STORE_FAILED, format!("could not read file \"{file}\": {cause}")),
    }
}

/// The error for a store that does not answer as it should.
pub fn unreadable(cause: impl Display) -> Error {
    Error::new(STORE_FAILED, format!("could not read the files: {cause}"))
}
