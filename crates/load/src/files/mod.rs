//! Files to load, which [`lake::files`] lists and opens.

mod inference;
mod parquet_file;
mod repeats;
pub(crate) mod sent;
pub(crate) mod shelf;
mod typing;
mod writing;

use std::sync::Arc;

use dataflow::Batches;
use exact::{Code, Error, Result};
use futures::{StreamExt, TryStreamExt};
use lake::files::{Content, File, bucket_of, is_never_empty, path_of};
use language::{CopyOptions, Format, Header};
use serde::{Deserialize, Serialize};

pub use self::inference::infer;
pub(crate) use self::typing::{Notation, Typing};
pub use self::writing::write_file;
use crate::delimited::{self, Headings};
use crate::loader::Loader;
use crate::target::Target;

/// How much of the files each node reads in one round, if they are many. A node that is lost costs a round.
const ROUND_BYTES_A_NODE: u64 = 512 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Files {
    /// Absent for local files. Credentials are not sent: each node has its own.
    bucket: Option<String>,
    options: CopyOptions,
    /// By name.
    pub files: Vec<File>,
    /// The header that they must all have.
    headings: Option<Headings>,
}

impl Files {
    /// One file, or those that are under a folder or match a pattern. Also gives the notices that are due.
    pub async fn list(loader: &Loader, path: &str, options: &CopyOptions) -> Result<(Files, Vec<String>)> {
        let (files, notices) = loader.stores().list(path, options.format == Format::Parquet).await?;
        let bucket = bucket_of(path)?.map(str::to_owned);
        Ok((Files { bucket, options: options.clone(), files, headings: None }, notices))
    }

    /// Holds all files to one header, if that is taken by place: to that of one that the table has loaded `before`, or else to
    /// the first one's.
    pub async fn agree_on_header(&mut self, loader: &Loader, before: Option<File>, target: &Target) -> Result<()> {
        let has_others = self.files.len() > usize::from(before.is_none());
        if self.options.header != Header::Present || self.options.format == Format::Parquet || !has_others {
            return Ok(());
        }
        for file in before.iter().chain(&self.files) {
            let reading = async {
                let bytes = self.open(loader, file).await?.stream();
                delimited::headings(bytes, &file.paths(), &self.options, target).await
            };
            let by_position = match reading.await {
                // It may have been loaded with other options, or put away since.
                Err(_) if Some(file) == before.as_ref() => continue,
                read => read.map_err(|error| self.blame(file, error))?,
            };
            if !by_position.is_empty() {
                self.headings = Some(Headings { origin: self.origin(file), by_position });
                break;
            }
        }
        Ok(())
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
            rounds.push(self.with(round.to_vec()));
            rest = later;
        }
        rounds
    }

    /// Others in the same place.
    pub fn with(&self, files: Vec<File>) -> Files {
        Files { bucket: self.bucket.clone(), options: self.options.clone(), files, headings: self.headings.clone() }
    }

    /// The rows of the files at these positions, one after the other.
    pub fn read_all(self: Arc<Self>, loader: Loader, positions: Vec<usize>, target: Arc<Target>) -> Batches {
        let read = move |position: usize| {
            let (files, loader, target) = (self.clone(), loader.clone(), target.clone());
            async move { files.read(&loader, &files.files[position], target).await }
        };
        futures::stream::iter(positions).then(read).try_flatten().boxed()
    }

    /// Fails unless this node may read the file, and sees the same one as the node that listed it.
    pub async fn check(&self, loader: &Loader, file: &File) -> Result<()> {
        if self.bucket.is_none() {
            self.open(loader, file).await?;
        }
        Ok(())
    }

    /// How errors name the file.
    fn origin(&self, file: &File) -> String {
        format!("file {}", path_of(self.bucket.as_deref(), &file.key))
    }

    fn blame(&self, file: &File, error: Error) -> Error {
        Error { message: format!("{}: {}", self.origin(file), error.message), ..error }
    }

    async fn open(&self, loader: &Loader, file: &File) -> Result<Arc<dyn Content>> {
        if self.options.format == Format::Parquet {
            file.check_written(self.bucket.as_deref())?;
        }
        loader.stores().open(self.bucket.as_deref(), file).await
    }

    pub async fn read(&self, loader: &Loader, file: &File, target: Arc<Target>) -> Result<Batches> {
        let rows = self.rows_of(loader, file, target.clone()).await?;
        Ok(crate::totals::watched(rows, self.options.format, target, self.origin(file)))
    }

    async fn rows_of(&self, loader: &Loader, file: &File, target: Arc<Target>) -> Result<Batches> {
        let content = self.open(loader, file).await?;
        let origin = self.origin(file);
        if self.options.format == Format::Parquet {
            return parquet_file::read(content, file, target, origin).await;
        }
        if file.bytes == 0 && is_never_empty(&file.key) {
            return Err(Error::new(Code::BAD_COPY, format!("{origin} is empty, and so cannot be decompressed")));
        }
        let (options, headings) = (self.options.clone(), self.headings.clone());
        let batches = match options.format {
            Format::Json => crate::json::read(loader, content.stream(), file.paths(), options, target),
            _ => delimited::read(loader, content.stream(), file.paths(), options, headings, target),
        };
        Ok(batches.map_err(move |error| Error { message: format!("{origin}: {}", error.message), ..error }).boxed())
    }
}
