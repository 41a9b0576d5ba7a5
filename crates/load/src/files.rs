//! Files to load: on S3, or under a folder that the node was told it may read.

use std::sync::Arc;

use dataflow::Batches;
use exact::{Error, Result};
use futures::{StreamExt, TryStreamExt};
use lake::{Address, Object, ParquetFile, contain_panics};
use serde::{Deserialize, Serialize};

use crate::delimited::{self, Dialect};
use crate::loader::Loader;
use crate::paths::{decompressed, with_folder_values};
use crate::target::Target;

/// How much of the files each node reads in one round, if they are many. A node that is lost costs a round.
const ROUND_BYTES_A_NODE: u64 = 512 << 20;
const BATCH_BYTES: i64 = 1 << 20;
const MAX_BATCH_ROWS: i64 = 16 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Files {
    /// Absent for local files. Credentials are not sent: each node has its own.
    bucket: Option<String>,
    /// Absent for Parquet.
    dialect: Option<Dialect>,
    /// By name.
    pub files: Vec<File>,
}

/// An [`Object`] among [`Files`].
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct File {
    key: String,
    bytes: u64,
    /// The tag of a local file.
    modified_us: i64,
    /// That of one on S3.
    entity_tag: Option<String>,
}

impl Files {
    /// The objects must be those of one listing.
    pub fn new(objects: &[Object], dialect: Option<Dialect>) -> Files {
        let bucket = objects.first().and_then(|object| object.address.bucket.clone());
        let file = |Object { address, bytes, tag }: &Object| File {
            key: address.key.clone(),
            bytes: *bytes,
            modified_us: tag.as_ref().and_then(|tag| tag.parse().ok()).unwrap_or(0),
            entity_tag: bucket.as_ref().and(tag.clone()),
        };
        Files { files: objects.iter().map(file).collect(), bucket, dialect }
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

    fn object(&self, file: &File) -> Object {
        let tag = if self.bucket.is_some() { file.entity_tag.clone() } else { Some(file.modified_us.to_string()) };
        Object { address: Address { bucket: self.bucket.clone(), key: file.key.clone() }, bytes: file.bytes, tag }
    }

    /// Fails unless this node may read the file, and sees the same one as the node that listed it.
    pub async fn check(&self, loader: &Loader, file: &File) -> Result<()> {
        if self.bucket.is_some() { Ok(()) } else { loader.lakes().check(&self.object(file)).await }
    }

    pub async fn read(&self, loader: &Loader, file: &File, target: Arc<Target>) -> Result<Batches> {
        let object = self.object(file);
        let origin = format!("file \"{}\"", object.address);
        if let Some(dialect) = self.dialect.clone() {
            let text = decompressed(&file.key, loader.lakes().stream(&object).await?);
            let target = Arc::new(with_folder_values(&target, &file.key, |_| true)?);
            let in_file = move |error: Error| Error { message: format!("{origin}: {}", error.message), ..error };
            return Ok(delimited::read(loader, text, dialect, target).map_err(in_file).boxed());
        }
        let parquet = ParquetFile::open(&loader.lakes(), &object).await?;
        let schema = parquet.footer.schema();
        let is_in_file = |name: &str| schema.fields().iter().any(|field| field.name().eq_ignore_ascii_case(name));
        let target = with_folder_values(&target, &file.key, is_in_file)?;
        let fields = parquet.only(target.places_in(schema, &origin)?);
        let groups = parquet.footer.metadata().row_groups();
        let row_bytes = groups.iter().map(|group| group.total_byte_size() / group.num_rows().max(1)).max();
        let batch_rows = (BATCH_BYTES / row_bytes.unwrap_or(1).max(1)).clamp(1, MAX_BATCH_ROWS);
        let builder = parquet.rows().with_projection(fields).with_batch_size(batch_rows as usize);
        let batches = contain_panics(&object.address, async { builder.build() }).await?;
        let batches = futures::stream::try_unfold((batches, object.address), |(mut batches, address)| async {
            Ok(contain_panics(&address, batches.try_next()).await?.map(|batch| (batch, (batches, address))))
        });
        let mut rows = 0;
        let adopt = move |foreign: Result<arrow::array::RecordBatch>| {
            target.adopt(&foreign?, &origin, rows).inspect(|batch| rows += batch.rows as u64)
        };
        Ok(batches.map(adopt).boxed())
    }
}
