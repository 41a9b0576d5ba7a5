//! How the nodes come to agree on the rules of time zones.
//!
//! The catalog notes the latest edition that any node has brought. A node with an earlier one refuses the zones that have
//! changed, until it is restarted with the latest. No answer mixes two editions even before it has heard, since each
//! stage says which rules it takes. A restore brings the edition of its backup.

use std::time::Duration;

use bytes::Bytes;
use cluster::Cluster;
use exact::{Result, ZoneEdition};
use load::backup::TIME_ZONES as KEY;
use parking_lot::Mutex;
use tables::{decode, encode, from_cluster, to_cluster};

/// No node has an earlier edition, so the catalog need not note this one.
const FIRST_VERSION: &str = "2026f";
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Nodes that bring a new edition together spread their writes over this much time for each node. The first spares the rest.
const SPREAD_PER_NODE: Duration = Duration::from_millis(500);

/// The edition that this process has last been held to.
static HEEDED: Mutex<Option<Bytes>> = Mutex::new(None);

pub(crate) async fn keep_agreeing(cluster: Cluster) {
    let agree = async {
        loop {
            if let Err(error) = look(&cluster).await {
                tracing::warn!(%error, "the nodes cannot agree on their time zones yet");
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    };
    tokio::select! {
        _ = agree => {}
        () = cluster.closed() => {}
    }
}

async fn look(cluster: &Cluster) -> Result<()> {
    heed(cluster);
    if !is_earlier_than_ours(cluster.known_value(KEY).as_ref())? {
        return Ok(());
    }
    let others = cluster.node_count().saturating_sub(1) as f64;
    tokio::time::sleep(SPREAD_PER_NODE.mul_f64(others * rand::random::<f64>())).await;
    let ours = encode(&ZoneEdition::ours());
    let later = |noted: Option<&Bytes>, _: Option<&Bytes>| {
        Ok(if is_earlier_than_ours(noted).map_err(to_cluster)? { Some(ours.clone()) } else { noted.cloned() })
    };
    cluster.update_value(KEY, None, later).await.map_err(from_cluster)
}

/// Holds this node to the edition that it has heard of. Each statement does that too, since a restore brings an edition together
/// with what depends on it. No I/O.
pub(crate) fn heed(cluster: &Cluster) {
    let Some(noted) = cluster.known_value(KEY) else { return };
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

fn is_earlier_than_ours(noted: Option<&Bytes>) -> Result<bool> {
    let noted = noted.map(|bytes| decode::<ZoneEdition>(bytes)).transpose()?;
    Ok(noted.as_ref().map_or(FIRST_VERSION, |edition| &edition.version) < ZoneEdition::our_version())
}
