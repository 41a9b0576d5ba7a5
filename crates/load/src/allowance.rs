//! How much room a user's temporary tables may take, so that nobody fills the disks with what others cannot see or drop.

use std::sync::Arc;

use cluster::Cluster;
use exact::{Code, Error, Result};
use statement::{Call, Role};
use tables::{Temporary, from_cluster};

/// Up to here an analyst's files are not worth asking the nodes how much room they have.
const SMALL_BYTES: u64 = 16 << 20;

/// That of a load into a temporary table.
#[derive(Clone)]
pub(crate) struct Allowance {
    temporary: Arc<Temporary>,
    quota_bytes: Option<u64>,
    role: Role,
}

impl Allowance {
    pub fn of(call: &Call) -> Allowance {
        let temporary = call.transaction.temporary.clone();
        Allowance { temporary, quota_bytes: call.settings.quotas.bytes(), role: call.user.role }
    }

    /// Counts a file, or refuses it. Whatever their quota, an analyst leaves at least as much room as they take.
    pub async fn charge(&self, cluster: &Cluster, bytes: u64) -> Result<()> {
        let taken = self.temporary.users_bytes();
        let mut bytes_max = self.quota_bytes.unwrap_or(u64::MAX);
        if self.role == Role::Analyst && taken + bytes > SMALL_BYTES {
            bytes_max = bytes_max.min(taken.midpoint(cluster.available_bytes().await.map_err(from_cluster)?));
        }
        if self.temporary.charge(bytes, bytes_max) {
            return Ok(());
        }
        let message = format!("this user's temporary tables would take more than {} kB", bytes_max >> 10);
        Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("DISCARD TEMP gives a session's space back."))
    }
}
