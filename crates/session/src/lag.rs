//! How far captures are behind their tables, and behind each other.

use std::collections::BTreeMap;
use std::time::Duration;

use exact::Result;
use tables::{Entry, Origin, Transaction, UNREADABLE, is_pin};

use crate::engine::Engine;

/// How far a capture is behind its tables. It is all zero unless the capture is stale.
#[derive(Default)]
pub struct Lag {
    /// Since it was made.
    pub time: Duration,
    /// The writes that it lacks.
    pub versions: u64,
    /// By how many rows its tables have grown or shrunk.
    pub rows: u64,
}

impl Lag {
    /// A table or a version that is gone counts for no rows, and so does an external table or one that only a foreign key joins.
    pub(crate) async fn of(transaction: &Transaction, capture: &Entry, origin: &Origin) -> Result<Lag> {
        let mut lag = Lag::default();
        if !capture::build::is_stale(transaction, origin).await? {
            return Ok(lag);
        }
        lag.time = origin.age();
        for pinned in origin.pinned() {
            let now = transaction.find_by_id(pinned.id, &pinned.name).await?;
            let Some(now) = now.filter(|now| pinned.in_lake.is_none() && !pinned.is(&now.entry)) else { continue };
            lag.versions += now.entry.version().map_or(0, |version| version.number.abs_diff(pinned.number));
            if let Ok(then) = transaction.pinned_unchecked(capture, &pinned.name).await {
                lag.rows += now.entry.relations[0].statistics.rows.abs_diff(then.entry.relations[0].statistics.rows);
            }
        }
        Ok(lag)
    }
}

impl Engine {
    /// Those of the captures that the user may see and this node answers for, so that all nodes together report each once.
    pub async fn lags(&self, user: &statement::User) -> Result<Vec<(String, Lag)>> {
        let cluster = self.cluster();
        let now = Transaction::reading(cluster).for_listing().await?;
        Box::pin(now.ask_lakes(self.lakes())).await?;
        let mut lags = vec![];
        for (name, _) in cluster.known_manifests() {
            if is_pin(&name) || !cluster.answers_for(&name) {
                continue;
            }
            let found =
                now.find(&name).await.or_else(|error| if error.code == UNREADABLE { Ok(None) } else { Err(error) })?;
            let found = found.filter(|found| user.may_see(&found.entry));
            if let Some((entry, origin)) = found.as_ref().and_then(|it| Some((&it.entry, it.entry.origin()?))) {
                lags.push((name, Lag::of(&now, entry, origin).await?));
            }
        }
        Ok(lags)
    }
}

/// What to tell of a statement that reads these entries, if two are captures of different versions of one table.
pub(crate) fn notice_of_different_ages<'a>(read: impl Iterator<Item = &'a Entry>) -> Option<String> {
    let mut seen = BTreeMap::new();
    for (capture, origin) in read.filter_map(|entry| Some((&entry.table.name, entry.origin()?))) {
        for ours in &origin.tables {
            // A reload keeps a table's name, and a rename its id.
            for key in [Ok(ours.id), Err(&ours.name)] {
                let (other, theirs) = *seen.entry(key).or_insert((capture, ours));
                if (theirs.id, theirs.number, theirs.in_lake) != (ours.id, ours.number, ours.in_lake) {
                    return Some(format!(
                        "captures \"{other}\" and \"{capture}\" were made from different versions of \"{}\"; \
                         one REFRESH CAPTURE that names both would bring them to the same",
                        ours.name
                    ));
                }
            }
        }
    }
    None
}
