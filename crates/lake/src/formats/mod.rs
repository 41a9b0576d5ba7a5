//! From each format's own account of a table to a [`Snapshot`].

mod delta;
mod folder;
mod iceberg;

use std::fmt::{self, Display};
use std::sync::Arc;

use exact::{Code, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use language::{CatalogTable, StoredAs, Whereabouts, string_literal};
use serde::{Deserialize, Serialize};

pub(crate) use self::folder::Outlines;
use crate::columns::Columns;
use crate::files::{File, MAX_FILES, Stores};
use crate::lakes::{Caveat, Reading};
use crate::snapshot::{DataFile, Snapshot};

/// How many manifests or footers are read at once.
const READ_AT_ONCE: usize = 32;

/// `STORED AS …`, with a `LOCATION` or a `CATALOG`. It holds no credentials: each node has its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Location {
    pub stored_as: StoredAs,
    /// Of the files, or else the catalog's address.
    pub path: String,
    pub in_catalog: Option<CatalogTable>,
}

impl Location {
    /// The one that a statement gives.
    pub fn new(stored_as: StoredAs, Whereabouts { path, in_catalog }: &Whereabouts) -> Result<Location> {
        if in_catalog.is_some() && stored_as != StoredAs::Iceberg {
            return Err(
                Error::unsupported(format_args!("a {stored_as} table in a catalog")).with_hint("Give its LOCATION.")
            );
        }
        Ok(Location { stored_as, path: path.clone(), in_catalog: in_catalog.clone() })
    }

    /// Its path, or the clause that names it in its catalog.
    pub fn shown(&self) -> String {
        let Some(CatalogTable { name, warehouse }) = &self.in_catalog else { return self.path.clone() };
        let warehouse = String::from_iter(warehouse.iter().map(|it| format!(" WAREHOUSE {}", string_literal(it))));
        format!("CATALOG {} TABLE {}{warehouse}", string_literal(&self.path), string_literal(name))
    }

    /// The error for a table that we would read wrongly.
    fn refusal(&self, reason: impl Display) -> Error {
        Error::new(Code::UNSUPPORTED, format!("{self} cannot be read: {reason}"))
    }

    fn check_file_count(&self, files: usize) -> Result<()> {
        if files <= MAX_FILES {
            return Ok(());
        }
        Err(Error::new(Code::LIMIT_EXCEEDED, format!("the {} table has more than {MAX_FILES} files", self.stored_as))
            .with_hint("Compact it."))
    }

    /// Its bucket, and its key without a slash at either end.
    fn root(&self) -> Result<(Option<&str>, &str)> {
        match crate::files::on_s3(&self.path)? {
            Some((bucket, key)) => Ok((Some(bucket), key.trim_end_matches('/'))),
            None if self.path.starts_with('/') => Ok((None, self.path.trim_matches('/'))),
            None => Err(Error::new(Code::NOT_PERMITTED, format!("\"{}\" is not an absolute path", self.path))),
        }
    }
}

impl Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.in_catalog {
            None => write!(f, "the {} table at \"{}\"", self.stored_as, self.path),
            Some(table) => write!(f, "the table \"{}\" of the Iceberg catalog at \"{}\"", table.name, self.path),
        }
    }
}

/// Which snapshot is a table's current one.
pub(crate) enum State {
    Folder(folder::State),
    Iceberg(Box<iceberg::State>),
    Delta(delta::State),
}

/// What a format tells of it.
#[derive(Default)]
struct Contents {
    columns: Columns,
    files: Vec<DataFile>,
    notices: Vec<String>,
    outlines: Outlines,
    /// How many of the last columns only folders' names give.
    folder_columns: usize,
    mixed: Vec<(String, exact::Error)>,
}

impl Contents {
    fn leave_out(&mut self, column: &str, ty: impl Display) {
        self.notices.push(format!("column \"{column}\" is left out, since its type {ty} is not supported"));
    }
}

impl State {
    /// As of now.
    pub async fn of(stores: &Stores, location: &Location) -> Result<State> {
        Ok(match location.stored_as {
            StoredAs::Parquet => State::Folder(folder::State::of(stores, location).await?),
            StoredAs::Iceberg => State::Iceberg(Box::new(iceberg::State::of(stores, location).await?)),
            StoredAs::Delta => State::Delta(delta::State::of(stores, location).await?),
        })
    }

    /// That of its snapshot. Captures store it, and would all be stale if the way to it changed.
    pub fn fingerprint(&self) -> u64 {
        let identity = match self {
            State::Folder(state) => state.identity(),
            State::Iceberg(state) => state.identity(),
            State::Delta(state) => state.identity(),
        };
        u64::from_le_bytes(*blake3::hash(identity.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    pub fn caveat(&self) -> Option<Caveat> {
        match self {
            State::Folder(state) => state.passed_over.clone().map(Caveat::LeftOut),
            State::Iceberg(state) => state.guess.clone().map(Caveat::Guess),
            State::Delta(_) => None,
        }
    }

    /// What an `earlier` reading knows of a file is not read again.
    pub async fn read(self, stores: &Arc<Stores>, location: &Location, earlier: Option<&Reading>) -> Result<Reading> {
        let (fingerprint, caveat) = (self.fingerprint(), self.caveat());
        let Contents { columns, files, notices, outlines, folder_columns, mixed } = match self {
            State::Folder(state) => state.read(stores, location, earlier).await?,
            State::Iceberg(state) => state.read(stores).await?,
            State::Delta(state) => state.read(stores, location, earlier).await?,
        };
        if columns.all.is_empty() {
            return Err(mixed
                .first()
                .map_or_else(|| location.refusal("it has no column of a type that we have"), |it| it.1.clone()));
        }
        Ok(Reading {
            snapshot: Snapshot::new(fingerprint, columns, files),
            notices,
            caveat,
            outlines,
            folder_columns,
            mixed,
        })
    }
}

fn identity_of(file: &File) -> String {
    format!("{} {} {}", file.key, file.bytes, file.version.clone().unwrap_or(file.modified_us.to_string()))
}

/// The key of what has this name in a folder.
fn child(folder: &str, name: &str) -> String {
    if folder.is_empty() { name.to_owned() } else { format!("{folder}/{name}") }
}

/// The bucket of a file that a table's metadata names. Whoever may write to a bucket must not get at a node's own files.
fn bucket_named(location: &Location, scheme: &str, host: &str) -> Result<Option<String>> {
    match scheme {
        "s3" | "s3a" | "s3n" if !host.contains(['@', ':']) => Ok(Some(host.to_owned())),
        "file" if ["", "localhost"].contains(&host) && location.root()?.0.is_none() => Ok(None),
        _ => Err(location.refusal(format_args!("it names a file in another store, at {scheme}://…"))),
    }
}

pub(crate) async fn several_at_once<T>(reads: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(reads).buffered(READ_AT_ONCE).try_collect().await
}
