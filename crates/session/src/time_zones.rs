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
use statement::Call;
use tables::{decode, encode, from_cluster, to_cluster};

/// No node has an earlier edition, so the catalog need not note this one.
const FIRST_VERSION: &str = "2026f";
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Nodes that bring a new edition together spread their writes over this much time for each node. The first spares the rest.
const SPREAD_PER_NODE: Duration = Duration::from_millis(500);

/// Has this node heed [`adopt_restored`].
pub(crate) fn serve(cluster: &Cluster) {
    cluster.on_broadcast(KEY, |edition| {
        enforce(&decode(edition).ok().filter(|it: &ZoneEdition| *it.version > *ZoneEdition::our_version())?);
        None
    });
}

/// To be called before a backup is committed. The nodes are told at once, or its schedules might be refreshed before they look.
pub(crate) async fn adopt_restored(call: &Call, edition: Option<&Bytes>) -> Result<()> {
    let (Some(edition), cluster) = (edition, &call.dataflow.cluster) else { return Ok(()) };
    note_if_later(cluster, edition).await?;
    cluster.broadcast(KEY, cluster.value(KEY).await.map_err(from_cluster)?.unwrap_or_default()).await;
    let version = version_of(Some(edition))?;
    if *version > *ZoneEdition::our_version() {
        call.notice(format!(
            "the backup goes by the time zones of {version}, so those that have changed are refused until --time-zones has them"
        ));
    }
    Ok(())
}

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
    if *version_of(noted.as_ref())? < *ZoneEdition::our_version() {
        let others = cluster.node_count().saturating_sub(1) as f64;
        tokio::time::sleep(SPREAD_PER_NODE.mul_f64(others * rand::random::<f64>())).await;
        return note_if_later(cluster, &encode(&ZoneEdition::ours())).await;
    }
    if let Some(bytes) = &noted {
        enforce(&decode(bytes)?);
    }
    *enforced = noted;
    Ok(())
}

fn enforce(edition: &ZoneEdition) {
    let zones = edition.enforce();
    if !zones.is_empty() {
        let (ours, latest) = (ZoneEdition::our_version(), &edition.version);
        tracing::warn!(?zones, ours, latest, "this node refuses these time zones until --time-zones has the latest");
    }
}

async fn note_if_later(cluster: &Cluster, edition: &Bytes) -> Result<()> {
    let version = version_of(Some(edition))?;
    let later = |noted: Option<&Bytes>, _: Option<&Bytes>| {
        Ok(if version_of(noted).map_err(to_cluster)? < version { Some(edition) } else { noted }.cloned())
    };
    cluster.update_value(KEY, None, later).await.map_err(from_cluster)
}

fn version_of(noted: Option<&Bytes>) -> Result<String> {
    noted.map_or(Ok(FIRST_VERSION.into()), |bytes| Ok(decode::<ZoneEdition>(bytes)?.version))
}
