//! Holding a node to the edition of the time zones that the catalog notes.

use bytes::Bytes;
use cluster::Cluster;
use exact::ZoneEdition;
use parking_lot::Mutex;

use crate::errors::decode;

/// The value that has the latest edition of the time zones' rules.
pub const TIME_ZONES: &str = "time_zones";

/// The edition that this process has last been held to.
static HEEDED: Mutex<Option<Bytes>> = Mutex::new(None);

/// Holds this node to the edition that it has heard of. Each statement does that when it begins, and after it has looked a name up:
/// that may be its first news of a restore, which brings an edition together with what depends on it. No I/O.
pub fn heed_time_zones(cluster: &Cluster) {
    let Some(noted) = cluster.known_value(TIME_ZONES) else { return };
    let mut heeded = HEEDED.lock();
    if heeded.replace(noted.clone()).is_some_and(|before| before == noted) {
        return;
    }
    let ours = ZoneEdition::our_version();
    let Some(edition) = decode::<ZoneEdition>(&noted).ok().filter(|it| *it.version >= *ours) else { return };
    let (zones, latest) = (edition.enforce(), edition.version);
    if !zones.is_empty() {
        tracing::warn!(?zones, ours, latest, "this node refuses these time zones until --time-zones has the latest");
    }
}

#[cfg(test)]
mod tests {
    use cluster::{Cluster, Config};
    use exact::{Type, Value};

    use crate::{Transaction, encode};

    #[derive(serde::Serialize)]
    struct Edition {
        version: &'static str,
        fingerprints: Vec<u64>,
    }

    /// It leaves every zone refused in this process.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_transaction_is_held_to_the_edition_that_its_snapshot_brings() {
        let folder = tempfile::tempdir().unwrap();
        let cluster = Cluster::open(Config::alone(folder.path().join("data"))).await.unwrap();
        let read = || Value::parse("2026-11-30 00:00 Europe/Paris", Type::Timestamptz);
        let transaction = Transaction::reading(&cluster);
        read().unwrap();
        let later = encode(&Edition { version: "2999a", fingerprints: vec![] });
        cluster.update_value(super::TIME_ZONES, None, |_, _| Ok(Some(later.clone()))).await.unwrap();
        transaction.find("t").await.unwrap();
        assert_eq!(read().unwrap_err().code.as_str(), "55000");
    }
}
