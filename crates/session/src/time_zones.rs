//! How the nodes come to agree on the rules of time zones.
//!
//! The catalog notes the latest edition that any node has brought. A node with an earlier one refuses the zones that have
//! changed, until it is restarted with the latest. No answer mixes two editions even before it has heard, since each
//! stage says which rules it takes. A restore brings the edition of its backup.

use std::time::Duration;

use bytes::Bytes;
use cluster::Cluster;
use exact::{Result, ZoneEdition};
use tables::{TIME_ZONES as KEY, decode, encode, from_cluster, heed_time_zones, to_cluster};

/// No node has an earlier edition, so the catalog need not note this one.
const FIRST_VERSION: &str = "2026f";
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Nodes that bring a new edition together spread their writes over this much time for each node. The first spares the rest.
const SPREAD_PER_NODE: Duration = Duration::from_millis(500);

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
    heed_time_zones(cluster);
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

fn is_earlier_than_ours(noted: Option<&Bytes>) -> Result<bool> {
    let noted = noted.map(|bytes| decode::<ZoneEdition>(bytes)).transpose()?;
    Ok(noted.as_ref().map_or(FIRST_VERSION, |edition| &edition.version) < ZoneEdition::our_version())
}
