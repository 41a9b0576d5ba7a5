//! Up to format 3, a lake's nanoseconds went to the nearest microsecond. Now they are rounded down.
//!
//! No record tells a column's unit, so this is the one step that asks a lake. It reads the footers of the files that a capture pins.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use algebra::{Plan, Source};
use capture::Capture;
use cluster::Cluster;
use exact::{Type, Value};
use lake::files::Stores;
use tables::{Entry, Id, Origin, Transaction};

/// No node serves meanwhile. A lake that takes longer leaves its captures in doubt.
const FOOTERS_TIMEOUT: Duration = Duration::from_secs(30);

fn is_time(ty: Type) -> bool {
    matches!(ty, Type::Timestamp | Type::Timestamptz)
}

/// Whether it is a pin whose bounds may have been rounded up.
pub(crate) fn may_have_rounded_bounds(pin: &Entry) -> bool {
    pin.external().is_some_and(|it| it.snapshot().is_ok()) && pin.table.columns.iter().any(|it| is_time(it.ty))
}

/// A lower bound that holds however it was rounded.
pub(crate) fn lower(bound: &mut Value) {
    if let Value::Timestamp(micros) = bound
        && micros.checked_mul(1000).is_some()
    {
        *micros -= 1;
    }
}

/// The timestamps of lakes that can have reached a capture's terms.
pub(crate) fn times_read(capture: &Capture, origin: &Origin) -> BTreeSet<(String, usize)> {
    read_from_lakes(capture, origin, is_time)
}

/// The columns of lakes, of some types, that can have reached a capture's terms, by their tables and positions.
pub(crate) fn read_from_lakes(
    capture: &Capture,
    origin: &Origin,
    is_wanted: fn(Type) -> bool,
) -> BTreeSet<(String, usize)> {
    let mut read = BTreeSet::new();
    algebra::prune(capture.plan.clone()).walk(&mut |node| {
        if let Plan::Scan { source: Source::Named(table), columns } = node {
            read.extend(columns.iter().map(|(position, _)| (table.clone(), *position)));
        }
    });
    for class in &capture.declaration.classes {
        let scope = class.scope.iter().flat_map(|scope| scope.columns()).map(|column| column.id as usize);
        read.extend(class.readable().into_iter().chain(scope).map(|position| (class.table.clone(), position)));
    }
    read.retain(|(table, position)| {
        origin.tables.iter().any(|pinned| pinned.name == *table && pinned.in_lake.is_some())
            && is_wanted(capture.declaration.tables[table].columns[*position].ty)
    });
    read
}

/// Asks each lake once for each of its snapshots.
pub(crate) struct Units<'a> {
    cluster: &'a Cluster,
    stores: &'a Stores,
    /// For each column, whether it has nanoseconds. Absent if the lake did not tell.
    known: BTreeMap<(Id, u64, Option<u64>), Option<Vec<bool>>>,
}

impl<'a> Units<'a> {
    pub fn new(cluster: &'a Cluster, stores: &'a Stores) -> Units<'a> {
        Units { cluster, stores, known: BTreeMap::new() }
    }

    /// Why these [`times_read`] put the capture of this entry in doubt, if they do.
    pub async fn doubt(&mut self, entry: &Entry, times: &BTreeSet<(String, usize)>) -> Option<&'static str> {
        for (table, position) in times {
            let pinned = entry.origin()?.tables.iter().find(|pinned| pinned.name == *table)?;
            let version = (pinned.id, pinned.number, pinned.in_lake);
            if !self.known.contains_key(&version) {
                let asking = async {
                    let pin = Transaction::reading(self.cluster).pinned_unchecked(entry, table).await.ok()?;
                    pin.entry.external()?.snapshot().ok()?.has_nanoseconds(self.stores).await.ok()
                };
                let told = tokio::time::timeout(FOOTERS_TIMEOUT, asking).await.ok().flatten();
                self.known.insert(version, told);
            }
            match self.known[&version].as_ref().and_then(|columns| columns.get(*position)) {
                Some(false) => {}
                Some(true) => {
                    return Some(
                        "it reads a lake's nanoseconds, which were rounded up where they are now rounded down",
                    );
                }
                None => {
                    return Some(
                        "it reads a lake's timestamps, and their files did not tell whether they have nanoseconds",
                    );
                }
            }
        }
        None
    }
}
