//! Tables whose rows lie in a lake.
//!
//! The name of such a table stands only for its *definition*: where it is, and the columns that it had when it was attached.
//! Those have ids like any table's, so statements are bound and rights checked without the lake.
//!
//! Its rows are the lake's snapshots, and nobody tells us of a new one. So a transaction asks the lake when it first reads the
//! table, and makes an entry for that snapshot, which has no manifest. Reading therefore writes nothing to the catalog.
//!
//! Only a capture's pin stores such an entry. It lists the lake's files and cannot keep them, so it holds until the lake
//! lets them go.

use std::sync::Arc;
use std::time::Duration;

use algebra::{Distribution, Statistics};
use cluster::Shard;
use exact::{Code, Error, Result};
use futures::future::join_all;
use lake::files::NO_SUCH_FILE;
use lake::{Columns, Lakes, Location, Reading, Share, Snapshot};
use language::{Table, TableColumn, quote_relation};
use serde::{Deserialize, Serialize};

use crate::difference::Difference;
use crate::entry::{Body, Entry, Found};
use crate::records::{Id, Version};
use crate::relation::Relation;
use crate::transaction::Transaction;

/// A view of all captures waits no longer for the lakes.
pub const STALENESS_TIMEOUT: Duration = Duration::from_secs(3);
/// Any node may hold a pin in memory. So it does without its files' bounds past the first size, and may take this share of
/// a node's limit.
const PIN_WITH_BOUNDS_BYTES_MAX: usize = 2 << 20;
const PIN_ONE_IN: usize = 64;

/// Where an external table's rows are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct External {
    pub location: Location,
    /// The table's, as the lake knew them.
    pub columns: Arc<Columns>,
    /// `DISTRIBUTED BY`. What is stored of the rows belongs in the shard that their value at this position hashes to.
    pub home: Option<usize>,
    /// Absent in the definition.
    snapshot: Option<Arc<Snapshot>>,
    /// Among how many shards its files are dealt.
    pub shard_count: u32,
    /// Whether it is read for a capture's sake, as it was then.
    is_pinned: bool,
    /// Set by a migration, for a pin whose snapshot may not be what the lake had.
    #[serde(default)]
    pub(crate) may_be_misread: bool,
}

/// What a transaction has learnt of lakes.
#[derive(Default)]
pub(crate) struct LakesSeen {
    /// It goes on seeing these.
    readings: Vec<(Location, Arc<Reading>)>,
    /// By the table's id.
    fingerprints: Vec<(Id, u64)>,
}

impl External {
    /// The rows to read.
    pub fn snapshot(&self) -> Result<&Arc<Snapshot>> {
        self.snapshot.as_ref().ok_or_else(|| Error::internal("an external table is read without a snapshot"))
    }

    pub(crate) fn has_rows(&self) -> bool {
        self.snapshot.is_some()
    }

    /// An error in reading it, as the client is to get it.
    pub fn blame(&self, error: Error) -> Error {
        if !self.is_pinned || error.code != NO_SUCH_FILE {
            return error;
        }
        let message = format!("the snapshot of {} that was captured cannot be had: {}", self.location, error.message);
        Error::new(Code::UNDECLARED, message).with_hint(
            "The capture still answers the scenarios that it declares. REFRESH CAPTURE makes it from the tables of today.",
        )
    }

    pub(crate) fn narrowed(&self, shards: impl IntoIterator<Item = Shard>) -> External {
        let share = Share { shards: Vec::from_iter(shards), shard_count: self.shard_count };
        External { snapshot: self.snapshot.as_ref().map(|all| Arc::new(all.narrowed(&share))), ..self.clone() }
    }
}

impl Relation {
    /// The same external table, with these rows.
    fn with_snapshot(&self, snapshot: Snapshot, statistics: Statistics) -> Relation {
        let mut relation = self.clone();
        relation.statistics = Statistics { rows: snapshot.rows(), ..statistics };
        relation.statistics.columns.iter_mut().for_each(|it| it.distinct = it.distinct.min(relation.statistics.rows));
        relation.external_mut().snapshot = Some(Arc::new(snapshot));
        relation
    }

    fn external_mut(&mut self) -> &mut External {
        Arc::make_mut(self.external.as_mut().expect("the table is external"))
    }
}

impl Entry {
    /// The definition of an external table. `table` has these `columns` of the lake.
    pub fn new_external(
        owner: crate::RoleRef,
        table: Table,
        columns: Arc<Columns>,
        mut distribution: Distribution,
        location: Location,
    ) -> Entry {
        let home = if let Distribution::Sharded { key, .. } = &mut distribution { key.take() } else { None };
        let mut entry = Entry::new_table(owner, table, distribution, None);
        let external = External {
            location,
            columns,
            home,
            snapshot: None,
            shard_count: 0,
            is_pinned: false,
            may_be_misread: false,
        };
        Arc::make_mut(&mut entry.relations[0]).external = Some(Arc::new(external));
        entry
    }

    /// Absent unless it is an external table's.
    pub fn external(&self) -> Option<&External> {
        self.version().and(self.relations.first())?.external.as_deref()
    }

    /// Absent unless it is an external table's, and has its rows.
    pub(crate) fn lake_fingerprint(&self) -> Option<u64> {
        Some(self.external()?.snapshot.as_ref()?.fingerprint)
    }

    /// The same pin of an external table, which is to be read no more.
    pub fn maybe_misread(mut self) -> Entry {
        Arc::make_mut(&mut self.relations[0]).external_mut().may_be_misread = true;
        self
    }

    /// The same pin of an external table, with each lower bound as `lowered` gives it.
    pub fn with_lower_bounds(mut self, lowered: fn(&mut exact::Value)) -> Entry {
        let relation = Arc::make_mut(&mut self.relations[0]);
        relation.statistics.columns.iter_mut().flat_map(|it| &mut it.range).for_each(|range| lowered(&mut range.0));
        let snapshot = &mut relation.external_mut().snapshot;
        *snapshot = snapshot.as_ref().map(|snapshot| Arc::new(snapshot.with_lower_bounds(lowered)));
        self
    }

    /// Fails if it is an external table's.
    pub fn expect_writable(&self) -> Result<()> {
        if self.external().is_none() {
            return Ok(());
        }
        Err(Error::new(Code::new(b"42809"), format!("\"{}\" is an external table, and is only read", self.table.name))
            .with_hint("Change it with its lake's own tools, or ask WHAT IF."))
    }

    /// For each column of an external table, where it is among these of its lake.
    pub fn places_among(&self, columns: &Columns) -> Vec<Option<usize>> {
        self.external().expect("the table is external").columns.places_among(columns)
    }

    /// The next version of an external table. `table` has these `columns` of the lake, and those that it had keep their ids.
    pub fn with_lake_columns(&self, table: Table, columns: Arc<Columns>) -> Entry {
        let (External { location, home, .. }, places) =
            (self.external().expect("it is one"), self.places_among(&columns));
        let mut version = self.next_alteration();
        let stays = |(at, place): (usize, &Option<usize>)| {
            *place == Some(at) && table.columns[at].ty == self.table.columns[at].ty
        };
        if !places.iter().enumerate().all(stays) {
            version.restructured_in = version.number;
        }
        let id =
            |at| places.iter().position(|place| *place == Some(at)).map_or_else(Id::fresh, |old| version.columns[old]);
        let version = Version { columns: (0..table.columns.len()).map(id).collect(), ..version };
        let mut distribution = self.relations[0].statistics.distribution.clone();
        if let Distribution::Sharded { key, .. } = &mut distribution {
            *key = home.and_then(|home| places[home]);
        }
        let next = Entry::new_external(self.owner.clone(), table, columns, distribution, location.clone());
        Entry { body: Body::Table(version), ..next }.succeeding(self)
    }

    /// The next version of an external table, which lies here.
    pub fn with_location(&self, location: Location) -> Entry {
        let mut next = Entry { body: Body::Table(self.next_alteration()), ..self.clone() };
        Arc::make_mut(&mut next.relations[0]).external_mut().location = location;
        next
    }

    /// As a capture's pin keeps an external table.
    pub(crate) fn as_pin(&self) -> Entry {
        let mut pin = self.clone();
        Arc::make_mut(&mut pin.relations[0]).external_mut().is_pinned = true;
        pin
    }

    /// Where each column is among these of the lake, or the error for reading one that is not as it was.
    fn unchanged_among(&self, columns: &Columns) -> Vec<Result<usize>> {
        let (name, now) = (&self.table.name, Vec::from_iter(columns.of_table()));
        let unchanged = |(ours, place): (TableColumn, Option<usize>)| {
            let change = match place.map(|place| (place, &now[place])) {
                None => "been dropped",
                Some((_, now)) if !now.name.eq_ignore_ascii_case(&ours.name) => "been renamed",
                Some((_, now)) if now.ty != ours.ty => "another type",
                Some((place, _)) => return Ok(place),
            };
            let hint =
                format!("ALTER TABLE {} REFRESH COLUMNS takes the lake's columns of today.", quote_relation(name));
            let message = format!("column \"{}\" of \"{name}\" has {change} in its lake", ours.name);
            Err(Error::new(Code::new(b"55000"), message).with_hint(hint))
        };
        // Not the table's own names, which a capture replaces with those that it was made with.
        let ours = self.external().expect("the table is external").columns.of_table();
        ours.zip(self.places_among(columns)).map(unchanged).collect()
    }
}

impl Found {
    fn with_relation(&self, relation: Relation) -> Found {
        Found {
            entry: Arc::new(Entry { relations: vec![Arc::new(relation)], ..Entry::clone(&self.entry) }),
            snapshot: None,
        }
    }

    /// The same rows, fit to be pinned. An external table's are held to the versions that its files have now.
    pub async fn to_be_pinned(self, lakes: &Lakes) -> Result<Found> {
        let Some(external) = self.entry.external().filter(|external| !external.is_pinned) else { return Ok(self) };
        let mut snapshot = external.snapshot()?.settled(&lakes.stores).await?.without_deleted_values();
        let relation = &self.entry.relations[0];
        let mut statistics = relation.statistics.clone();
        statistics.columns.iter_mut().zip(snapshot.statistics()).for_each(|(column, left)| column.range = left.range);
        if snapshot.size_bytes() > PIN_WITH_BOUNDS_BYTES_MAX {
            snapshot = snapshot.without_bounds();
        }
        if snapshot.size_bytes() > scheduler::memory_limit() / PIN_ONE_IN {
            let message = format!("\"{}\" has too many files or deleted rows to be captured", self.entry.table.name);
            return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("Compact it, or raise --memory-mib."));
        }
        Ok(self.with_relation(relation.with_snapshot(snapshot, statistics)))
    }

    /// The same rows. If they are an external table's, the values in the columns at these positions are counted in a sample.
    pub async fn sampled(self, lakes: &Arc<Lakes>, positions: &[usize]) -> Result<Found> {
        let Some(external) = self.entry.external() else { return Ok(self) };
        let mut relation = Relation::clone(&self.entry.relations[0]);
        let columns = &mut relation.statistics.columns;
        let counts = external.snapshot()?.clone().sample(lakes.clone(), positions, columns).await;
        let counts = counts.map_err(|error| external.blame(error))?;
        positions.iter().zip(counts).for_each(|(position, count)| columns[*position].distinct = count);
        Ok(self.with_relation(relation))
    }
}

impl Difference {
    /// Between an external table as it was pinned, and as it is to be.
    pub fn of_external(before: &Arc<Relation>, now: &Relation) -> Result<Difference> {
        let [older, newer] = [&**before, now].map(|it| it.external.as_ref().expect("the table is external").snapshot());
        let changes = newer?.changes_since(older?)?;
        let [kept, removed, added] = changes.ok_or_else(|| Error::new(Code::DECLINED, "a lake has other columns"))?;
        let [kept, removed, added] = [(now, kept), (before, removed), (now, added)]
            .map(|(whole, rows)| Arc::new(whole.with_snapshot(rows, whole.statistics.clone())));
        Ok(Difference { before: before.clone(), kept, removed, added })
    }
}

impl Transaction {
    /// What it has found at a location, or else what is there now.
    pub async fn lake_at(&self, lakes: &Lakes, location: &Location) -> Result<Arc<Reading>> {
        let among = |seen: &LakesSeen| seen.readings.iter().find(|it| it.0 == *location).map(|it| it.1.clone());
        if let Some(reading) = among(&self.lakes.lock()) {
            return Ok(reading);
        }
        let reading = Box::pin(lakes.read(location)).await?;
        // Of two parts of a statement that have asked at once, the first counts.
        let mut seen = self.lakes.lock();
        seen.readings.push((location.clone(), reading));
        Ok(among(&seen).expect("it was just added"))
    }

    /// What was found, with its rows: for an external table's definition, the snapshot that this transaction sees. Also gives
    /// the names of the lake's columns that the table lacks.
    pub async fn with_rows(&self, lakes: &Lakes, found: Found) -> Result<(Found, Vec<String>)> {
        let Some(external) = found.entry.external().filter(|it| it.snapshot.is_none()) else {
            return Ok((found, vec![]));
        };
        let reading = self.lake_at(lakes, &external.location).await?;
        reading.check_types(Some(&external.columns))?;
        let whole = reading.snapshot_for(&external.columns);
        let snapshot = whole.showing(found.entry.unchanged_among(&whole.columns));
        let definition = &found.entry.relations[0];
        let statistics = Statistics { columns: snapshot.statistics(), ..definition.statistics.clone() };
        let mut relation = definition.with_snapshot(snapshot, statistics);
        relation.external_mut().shard_count = self.cluster.shard_count();
        let theirs = whole.columns.of_table().zip(whole.columns.places_among(&external.columns));
        let lacked = theirs.filter(|(_, place)| place.is_none()).map(|(column, _)| column.name).collect();
        Ok((found.with_relation(relation), lacked))
    }

    /// Asks the lakes of all captured tables for their states, which [`Transaction::has_changed_tables`] goes by.
    pub async fn ask_lakes(&self, lakes: &Lakes) -> Result<()> {
        let entries = self.entries().await?;
        let pinned = || entries.iter().filter_map(|entry| entry.origin()).flat_map(|origin| &origin.tables);
        let mut asking = vec![];
        for entry in &entries {
            if let Some(external) = entry.external().filter(|_| pinned().any(|table| table.id == entry.id)) {
                let answer = tokio::time::timeout(STALENESS_TIMEOUT, Box::pin(lakes.fingerprint(&external.location)));
                asking.push(async { Some((entry.id, answer.await.ok()?.ok()?)) });
            }
        }
        let fingerprints = join_all(asking).await;
        self.lakes.lock().fingerprints = fingerprints.into_iter().flatten().collect();
        Ok(())
    }

    /// Absent unless the table is external, and its lake has been asked and has answered.
    pub(crate) fn lake_fingerprint(&self, table: Id) -> Option<u64> {
        self.lakes.lock().fingerprints.iter().find(|it| it.0 == table).map(|it| it.1)
    }
}
