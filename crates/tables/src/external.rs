//! Tables whose rows lie in a lake.
//!
//! The name of such a table stands only for its *definition*: where it is, and where its captures' terms go. Its
//! versions are the lake's snapshots, and nobody tells us of a new one. So a transaction asks the lake when it first reads
//! the table, and makes an entry for that snapshot, which has no manifest. Reading therefore writes nothing to the catalog.
//!
//! Only a capture's pin stores such an entry. It lists the lake's files and cannot keep them, so it holds until the lake
//! lets them go. The number of such a version is the snapshot's fingerprint, and says nothing of which came first.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use algebra::{Distribution, Statistics};
use cluster::Cluster;
use exact::{Code, Error, Result};
use lake::{Lakes, Location, Snapshot, State};
use language::Table;
use serde::{Deserialize, Serialize};

use crate::entry::{Body, Entry, Found};
use crate::records::{PinnedTable, Version};
use crate::relation::Relation;
use crate::transaction::Transaction;

/// A view of all captures waits no longer for one lake.
const STALENESS_TIMEOUT: Duration = Duration::from_secs(3);

/// Where an external table's rows are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct External {
    pub location: Location,
    /// Absent in the definition.
    snapshot: Option<Arc<Snapshot>>,
    /// Among how many shards the statement that reads it deals its files.
    pub shard_count: u32,
    /// Whether it is read for a capture's sake, as it was then.
    is_pinned: bool,
    /// When the snapshot was the current one, in microseconds since 1970.
    seen_at: i64,
}

/// This node's access to lakes.
pub fn lakes(cluster: &Cluster) -> Lakes {
    cluster.extension().expect("an engine has given its cluster one")
}

impl External {
    /// The rows to read.
    pub fn snapshot(&self) -> Result<&Arc<Snapshot>> {
        self.snapshot.as_ref().ok_or_else(|| Error::internal("an external table is read without a snapshot"))
    }

    /// Absent unless it is read for a capture's sake.
    pub fn pinned_at(&self) -> Option<i64> {
        self.is_pinned.then_some(self.seen_at)
    }

    /// An error in reading it, as the client is to get it.
    pub fn blame(&self, error: Error) -> Error {
        if !self.is_pinned || error.code != lake::NO_SUCH_FILE {
            return error;
        }
        let message = format!("the snapshot of {} that was captured is gone: {}", self.location, error.message);
        Error::new(Code::UNDECLARED, message).with_hint(
            "The capture still answers the scenarios that it declares. REFRESH CAPTURE makes it from the tables of today.",
        )
    }

    fn relation(self, snapshot: Arc<Snapshot>, distribution: Distribution) -> Relation {
        let types = snapshot.columns().iter().map(|column| column.ty).collect();
        let statistics = Statistics { rows: snapshot.rows(), distribution, columns: snapshot.statistics() };
        Relation::of_external(types, statistics, External { snapshot: Some(snapshot), ..self })
    }
}

impl Entry {
    /// The definition of an external table, whose columns are these for now.
    pub fn new_external(owner: String, table: Table, distribution: Distribution, location: Location) -> Entry {
        let empty = Entry::new_table(owner, table, distribution, None);
        let Relation { types, statistics, .. } = Relation::clone(&empty.relations[0]);
        let external = External { location, snapshot: None, shard_count: 0, is_pinned: false, seen_at: 0 };
        empty.with_relation(Relation::of_external(types, statistics, external))
    }

    /// Absent unless it is an external table's.
    pub fn external(&self) -> Option<&External> {
        self.version().and(self.relations.first())?.external.as_ref()
    }

    /// Fails if it is an external table's.
    pub fn expect_writable(&self) -> Result<()> {
        let Some(External { location, .. }) = self.external() else { return Ok(()) };
        Err(Error::new(Code::new(b"42809"), format!("\"{}\" is an external table, and is only read", self.table.name))
            .with_hint(format!("Change {location} with its own tools, or ask WHAT IF.")))
    }

    fn with_relation(&self, relation: Relation) -> Entry {
        Entry { relations: vec![Arc::new(relation)], ..self.clone() }
    }

    /// The version of this definition that a snapshot is.
    fn at(&self, external: External, snapshot: Arc<Snapshot>) -> Result<Entry> {
        let table = Table { name: self.table.name.clone(), columns: snapshot.columns() };
        let mut distribution = self.relations[0].statistics.distribution.clone();
        if let Distribution::Scattered { home } = &mut distribution {
            let key = &self.table.columns[*home].name;
            let is_key = |column: &language::TableColumn| column.name == *key && !column.ty.is_float();
            *home = table.columns.iter().position(is_key).ok_or_else(|| {
                let message =
                    format!("\"{}\" is distributed by \"{key}\", which {} has no more", table.name, external.location);
                Error::new(Code::UNKNOWN_COLUMN, message).with_hint("Drop the table, and create it again.")
            })?;
        }
        let version = Version { number: snapshot.fingerprint, rewritten_in: u64::MAX, ..self.table_version().clone() };
        Ok(Entry { table, body: Body::Table(version), ..self.with_relation(external.relation(snapshot, distribution)) })
    }
}

impl Relation {
    /// The rows that an external table has gained since an older version, and those that it has lost. Absent for other
    /// tables, and if the columns have changed.
    pub fn external_changes_since(&self, older: &Relation) -> Option<(Relation, Relation)> {
        let (now, then) = (self.external.as_ref()?, older.external.as_ref()?);
        let (gained, lost) = now.snapshot.as_ref()?.changes_since(then.snapshot.as_ref()?)?;
        let part = |whole: &Relation, external: &External, rows: Snapshot| {
            let mut part = external.clone().relation(Arc::new(rows), self.statistics.distribution.clone());
            for (column, of_whole) in part.statistics.columns.iter_mut().zip(&whole.statistics.columns) {
                column.distinct = column.distinct.min(of_whole.distinct);
            }
            part
        };
        Some((part(self, now, gained), part(older, then, lost)))
    }
}

impl Transaction {
    /// What was found, with its rows: for an external table's definition, the version that this transaction sees.
    pub async fn with_rows(&self, found: Found) -> Result<Found> {
        let Some(external) = found.entry.external() else { return Ok(found) };
        let location = &external.location;
        let seen = self.state.lock().lake_snapshots.iter().find(|(known, _)| known == location).cloned();
        let snapshot = match seen {
            Some((_, snapshot)) => snapshot,
            None => {
                let snapshot = Box::pin(lakes(&self.cluster).snapshot(location)).await?;
                self.state.lock().lake_snapshots.push((location.clone(), snapshot.clone()));
                snapshot
            }
        };
        let seen_at = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
        let external = External { shard_count: self.cluster.shard_count(), seen_at, ..external.clone() };
        Ok(Found { entry: Arc::new(found.entry.at(external, snapshot)?), snapshot: None })
    }

    /// The same version. If it is an external table's, the values in the columns at these positions are counted in a sample.
    pub async fn sampled(&self, found: Found, positions: BTreeSet<usize>) -> Result<Found> {
        let Some(external) = found.entry.external() else { return Ok(found) };
        let (positions, mut relation) = (Vec::from_iter(positions), Relation::clone(&found.entry.relations[0]));
        let columns = &mut relation.statistics.columns;
        let sampling = external.snapshot()?.clone().sample(lakes(&self.cluster), &positions, columns);
        let counts = Box::pin(sampling).await.map_err(|error| external.blame(error))?;
        positions.iter().zip(counts).for_each(|(position, count)| columns[*position].distinct = count);
        Ok(Found { entry: Arc::new(found.entry.with_relation(relation)), snapshot: None })
    }

    /// A pinned version of an external table, for this transaction to read.
    pub(crate) async fn unless_expired(&self, pinned: &Entry) -> Result<Option<Found>> {
        let mut relation = Relation::clone(&pinned.relations[0]);
        let external = relation.external.as_mut().expect("the table is external");
        external.is_pinned = true;
        external.shard_count = self.cluster.shard_count();
        let has_expired = Box::pin(external.snapshot()?.has_expired(&lakes(&self.cluster), &external.location)).await;
        let has_expired = has_expired.map_err(|error| external.blame(error))?;
        Ok((!has_expired).then(|| Found { entry: Arc::new(pinned.with_relation(relation)), snapshot: None }))
    }

    /// Whether a pinned version is known to be the current one of the table with this definition.
    pub(crate) async fn is_current_in_lake(&self, pinned: &PinnedTable, definition: &Entry) -> bool {
        let location = &definition.external().expect("the table is external").location;
        definition.table_version().table == pinned.id && self.fingerprint_of(location).await == Some(pinned.number)
    }

    async fn fingerprint_of(&self, location: &Location) -> Option<u64> {
        if let Some((_, known)) = self.state.lock().lake_fingerprints.iter().find(|(known, _)| known == location) {
            return *known;
        }
        let lakes = lakes(&self.cluster);
        let state = tokio::time::timeout(STALENESS_TIMEOUT, Box::pin(State::of(&lakes, location))).await;
        let fingerprint = state.ok().and_then(Result::ok).map(|state| state.fingerprint());
        self.state.lock().lake_fingerprints.push((location.clone(), fingerprint));
        fingerprint
    }
}
