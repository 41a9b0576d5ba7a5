//! How much room an analyst's captures may take together: as much as they leave, so that nobody fills the disks with them.
//!
//! One that is dropped or replaced counts until it is collected, which an open transaction can put off for ever.

use std::time::Duration;

use exact::{Code, Error, Result};
use statement::{Call, Role};
use tables::{Entry, Format, Found, Kind, Relation, Transaction, from_cluster};
use tokio::time::{Instant, sleep};

/// So much is allowed however little is left.
const SMALL_BYTES: u64 = 16 << 20;
/// What nothing keeps is released after a few heartbeats.
const RELEASE_WAIT_MAX: Duration = Duration::from_secs(8);
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// The most that one capture may take.
struct Share {
    now_bytes: u64,
    /// Once the user's dropped captures count no more.
    later_bytes: u64,
}

/// The most that the user's capture of this name can hope to be allowed.
pub(super) async fn bytes_max(call: &Call, name: &str) -> Result<u64> {
    Ok(share(call, name, 0).await?.later_bytes)
}

/// That of the user's capture of this name, of which `staged_bytes` are on the disks already.
async fn share(call: &Call, name: &str, staged_bytes: u64) -> Result<Share> {
    if call.user.role == Role::Administrator {
        return Ok(Share { now_bytes: u64::MAX, later_bytes: u64::MAX });
    }
    let cluster = &call.dataflow.cluster;
    let entries = Transaction::reading(cluster).for_listing().await?.entries().await?;
    let own_bytes = |entry: &Entry| match entry.kind() == Kind::Capture && call.user.is(&entry.owner) {
        true => Relation::bytes_of(entry.relations.iter().filter(|relation| relation.format == Format::Terms)),
        false => 0,
    };
    let superseded = cluster.superseded().await.into_iter().flat_map(Found::new);
    let dropped_bytes: u64 = superseded.map(|found| own_bytes(&found.entry)).sum();
    let mut kept_bytes = 0;
    let mut replaced_bytes = 0;
    for entry in &entries {
        let count = if entry.table.name == name { &mut replaced_bytes } else { &mut kept_bytes };
        *count += own_bytes(entry);
    }
    let room_bytes = cluster.available_bytes().await.map_err(from_cluster)? + staged_bytes + replaced_bytes;
    let beside = |kept_bytes: u64| kept_bytes.midpoint(room_bytes).max(SMALL_BYTES).saturating_sub(kept_bytes);
    Ok(Share { now_bytes: beside(kept_bytes + dropped_bytes), later_bytes: beside(kept_bytes) })
}

/// Fails if a capture that is staged takes too much. Several that are made at once have each begun with the whole share.
pub(super) async fn check(call: &Call, name: &str, staged_bytes: u64) -> Result<()> {
    await_fit(staged_bytes, || share(call, name, staged_bytes)).await
}

/// If only dropped captures are in the way, they are given time to go.
async fn await_fit<F: Future<Output = Result<Share>>>(bytes: u64, look: impl Fn() -> F) -> Result<()> {
    let deadline = Instant::now() + RELEASE_WAIT_MAX;
    loop {
        let share = look().await?;
        if bytes <= share.now_bytes {
            return Ok(());
        } else if bytes > share.later_bytes || Instant::now() >= deadline {
            return Err(exceeded());
        }
        sleep(LOOK_EVERY).await;
    }
}

pub(super) fn exceeded() -> Error {
    Error::new(Code::LIMIT_EXCEEDED, "this user's captures would take more room on the disks than they leave")
        .with_hint(
            "Drop some and end your open transactions, or ask an administrator. whatif.captures has their sizes.",
        )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_capture_waits_for_dropped_ones_unless_they_are_kept() {
        for (bytes, released_after_s, outcome) in [(9, 3, Ok(())), (9, 60, Err(exceeded())), (11, 3, Err(exceeded()))] {
            let released_at = Instant::now() + Duration::from_secs(released_after_s);
            let look = || async {
                Ok(Share { now_bytes: if Instant::now() < released_at { 0 } else { 10 }, later_bytes: 10 })
            };
            assert_eq!(await_fit(bytes, look).await, outcome);
        }
    }
}
