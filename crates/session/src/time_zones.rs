//! How the nodes come to agree on the rules of time zones.
//!
//! The catalog notes the latest edition that any node has brought. A node with an earlier one refuses the zones that have
//! changed, until it is restarted with the latest. No answer mixes two editions even before it has heard, since each
//! stage says which rules it takes.

use std::time::Duration;

use bytes::Bytes;
use cluster::Cluster;
use exact::{Result, ZoneEdition};
use tables::{decode, encode, from_cluster, to_cluster};

const KEY: &str = "time_zones";
/// No node has an earlier edition, so the catalog need not note this one.
const FIRST_VERSION: &str = "2026f";
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Nodes that bring a new edition together spread their writes over this much time for each node. The first spares the rest.
const SPREAD_PER_NODE: Duration = Duration::from_millis(500);

pub(crate) async fn keep_agreeing(cluster: Cluster) {
    let agree = async {
        let mut enforced = None;
        loop {
            if let Err(error) = look(&cluster, &mut enforced).await {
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

async fn look(cluster: &Cluster, enforced: &mut Option<Bytes>) -> Result<()> {
    let noted = cluster.known_value(KEY);
    if noted.is_some() && noted == *enforced {
        return Ok(());
    }
    if is_earlier_than_ours(noted.as_ref())? {
        let others = cluster.node_count().saturating_sub(1) as f64;
        tokio::time::sleep(SPREAD_PER_NODE.mul_f64(others * rand::random::<f64>())).await;
        let ours = encode(&ZoneEdition::ours());
        let later = |noted: Option<&Bytes>, _: Option<&Bytes>| {
            Ok(if is_earlier_than_ours(noted).map_err(to_cluster)? { Some(ours.clone()) } else { noted.cloned() })
        };
        return cluster.update_value(KEY, None, later).await.map_err(from_cluster);
    }
    if let Some(bytes) = &noted {
        let edition: ZoneEdition = decode(bytes)?;
        let zones = edition.enforce();
        if !zones.is_empty() {
            let (ours, latest) = (ZoneEdition::our_version(), edition.version);
            tracing::warn!(
                ?zones,
                ours,
                latest,
                "this node refuses these time zones until --time-zones has the latest"
            );
        }
    }
    *enforced = noted;
    Ok(())
}

fn is_earlier_than_ours(noted: Option<&Bytes>) -> Result<bool> {
    let noted = noted.map(|bytes| decode::<ZoneEdition>(bytes)).transpose()?;
    Ok(noted.as_ref().map_or(FIRST_VERSION, |edition| &edition.version) < ZoneEdition::our_version())
}
