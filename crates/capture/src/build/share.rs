//! How much room an analyst's captures may take together: as much as they leave, so that nobody fills the disks with them.
//!
//! One that is dropped or replaced counts until it is collected, which an open transaction can put off for ever.

use exact::{Code, Error, Result};
use statement::{Call, Role};
use tables::{Entry, Format, Found, Kind, Relation, Transaction, from_cluster};

/// So much is allowed however little is left.
const SMALL_BYTES: u64 = 16 << 20;

/// The most that the user's capture of this name may take, of which `staged_bytes` are on the disks already.
pub(super) async fn bytes_max(call: &Call, name: &str, staged_bytes: u64) -> Result<u64> {
    if call.user.role == Role::Administrator {
        return Ok(u64::MAX);
    }
    let cluster = &call.dataflow.cluster;
    let entries = Transaction::reading(cluster).for_listing().await?.entries().await?;
    let own_bytes = |entry: &Entry| match entry.kind() == Kind::Capture && entry.owner == call.user.name {
        true => Relation::bytes_of(entry.relations.iter().filter(|relation| relation.format == Format::Terms)),
        false => 0,
    };
    let superseded = cluster.superseded().await.into_iter().flat_map(Found::new);
    let mut kept_bytes: u64 = superseded.map(|found| own_bytes(&found.entry)).sum();
    let mut replaced_bytes = 0;
    for entry in &entries {
        let count = if entry.table.name == name { &mut replaced_bytes } else { &mut kept_bytes };
        *count += own_bytes(entry);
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
        .with_hint(
            "Drop some and end your open transactions, or ask an administrator. whatif.captures has their sizes.",
        )
}
