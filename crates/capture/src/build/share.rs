//! How much room an analyst's captures may take together: as much as they leave, so that nobody fills the disks with them.

use exact::{Code, Error, Result};
use statement::{Call, Role};
use tables::{Format, Kind, Relation, Transaction, from_cluster};

/// So much is allowed however little is left.
const SMALL_BYTES: u64 = 16 << 20;

/// The most that the user's capture of this name may take, of which `staged_bytes` are on the disks already.
pub(super) async fn bytes_max(call: &Call, name: &str, staged_bytes: u64) -> Result<u64> {
    if call.user.role == Role::Administrator {
        return Ok(u64::MAX);
    }
    let cluster = &call.dataflow.cluster;
    let entries = Transaction::reading(cluster).for_listing().await?.entries().await?;
    let (mut kept_bytes, mut replaced_bytes) = (0_u64, 0_u64);
    for entry in entries.iter().filter(|entry| entry.kind() == Kind::Capture && entry.owner == call.user.name) {
        let count = if entry.table.name == name { &mut replaced_bytes } else { &mut kept_bytes };
        *count += Relation::bytes_of(entry.relations.iter().filter(|relation| relation.format == Format::Terms));
    }
    let room_bytes = cluster.available_bytes().await.map_err(from_cluster)? + staged_bytes + replaced_bytes;
    Ok(kept_bytes.midpoint(room_bytes).max(SMALL_BYTES).saturating_sub(kept_bytes))
}

/// Fails if a capture that is staged takes too much. Several that are made at once have each begun with the whole share.
pub(super) async fn check(call: &Call, name: &str, staged_bytes: u64) -> Result<()> {
    if staged_bytes > bytes_max(call, name, staged_bytes).await? { Err(exceeded()) } else { Ok(()) }
}

pub(super) fn exceeded() -> Error {
    Error::new(Code::LIMIT_EXCEEDED, "this user's captures would take more room on the disks than they leave")
        .with_hint("Drop some of them, or have an administrator make this one. whatif.captures has their sizes.")
}
