//! Accounts, which live in the catalog.

use cluster::Cluster;
use engine::{Role, User};
use exact::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::verifier::Verifier;

/// The user that every cluster has.
pub const ADMINISTRATOR: &str = "whatif";
const KEY_PREFIX: &str = "user/";

#[derive(Serialize, Deserialize)]
pub struct Account {
    pub is_administrator: bool,
    pub verifier: Verifier,
}

impl Account {
    pub fn user(&self, name: &str) -> User {
        User { name: name.to_owned(), role: if self.is_administrator { Role::Administrator } else { Role::Analyst } }
    }
}

pub fn administrator() -> User {
    User { name: ADMINISTRATOR.to_owned(), role: Role::Administrator }
}

pub async fn find(cluster: &Cluster, name: &str) -> Result<Option<Account>> {
    let stored = cluster.value(&format!("{KEY_PREFIX}{name}")).await.map_err(engine::from_cluster)?;
    stored.map(|bytes| postcard::from_bytes(&bytes).map_err(Error::internal)).transpose()
}
