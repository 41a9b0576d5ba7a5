//! From each format's own account of a table to a [`Snapshot`].

mod delta;
mod folder;
mod iceberg;

use exact::Result;
use futures::{StreamExt, TryStreamExt, stream};
use language::StoredAs;

pub(crate) use self::folder::Outline;
use crate::lakes::Lakes;
use crate::object::stable_hash;
use crate::snapshot::{Location, Snapshot};

/// How many manifests or footers are read at once.
const READ_AT_ONCE: usize = 32;

/// Which snapshot is a table's current one. That is much cheaper to learn than what it holds.
pub struct State(Formats);

enum Formats {
    Folder(folder::State),
    Iceberg(Box<iceberg::State>),
    Delta(delta::State),
}

impl State {
    /// As of now.
    pub async fn of(lakes: &Lakes, location: &Location) -> Result<State> {
        Ok(State(match location.stored_as {
            StoredAs::Parquet => Formats::Folder(folder::State::of(lakes, location).await?),
            StoredAs::Iceberg => Formats::Iceberg(Box::new(iceberg::State::of(lakes, location).await?)),
            StoredAs::Delta => Formats::Delta(delta::State::of(lakes, location).await?),
        }))
    }

    /// That of its snapshot.
    pub fn fingerprint(&self) -> u64 {
        let identity = match &self.0 {
            Formats::Folder(state) => state.identity(),
            Formats::Iceberg(state) => state.identity(),
            Formats::Delta(state) => state.identity(),
        };
        stable_hash(&identity)
    }

    /// What an `earlier` snapshot knows of a file is not read again.
    pub(crate) async fn read(self, lakes: &Lakes, location: &Location, earlier: Option<&Snapshot>) -> Result<Snapshot> {
        let fingerprint = self.fingerprint();
        let mut snapshot = match self.0 {
            Formats::Folder(state) => state.read(lakes, location, earlier).await?,
            Formats::Iceberg(state) => state.read(lakes, location).await?,
            Formats::Delta(state) => state.read(lakes, location, earlier).await?,
        };
        if snapshot.columns.is_empty() {
            return Err(location.refusal("it has no column of a type that we have"));
        }
        snapshot.files.sort_by(|a, b| a.object.address.cmp(&b.object.address));
        Ok(Snapshot { fingerprint, ..snapshot })
    }
}

impl Snapshot {
    /// Whether its table has given it up. Only Iceberg says so. In the other formats, its files just vanish.
    pub async fn has_expired(&self, lakes: &Lakes, location: &Location) -> Result<bool> {
        let Some(id) = self.iceberg_id else { return Ok(false) };
        Ok(!iceberg::State::of(lakes, location).await?.has_snapshot(id))
    }
}

async fn several_at_once<T>(reads: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(reads).buffered(READ_AT_ONCE).try_collect().await
}
