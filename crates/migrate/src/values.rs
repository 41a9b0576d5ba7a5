//! The catalog's values, which are the users' accounts.

use std::collections::BTreeMap;

use bytes::Bytes;
use cluster::{Cluster, Result};
use serde::{Deserialize, Serialize};
use tables::RoleRef;

use crate::{stop_here, v1};

pub(crate) async fn migrate(cluster: &Cluster) -> Result<()> {
    let values = cluster.values("").await?;
    for (key, _) in values.into_iter().filter(|(_, value)| format::version_of(value) == v1::FORMAT) {
        cluster.update_value(&key, None, |value, _| Ok(value.map(converted))).await?;
        stop_here("migrate::value");
    }
    Ok(())
}

/// What format 1 lacks is not read.
#[derive(Serialize, Deserialize)]
struct Account {
    id: u64,
    is_administrator: bool,
    verifier: Verifier,
    quotas: BTreeMap<String, String>,
    #[serde(skip_deserializing)]
    can_sign_in: bool,
    #[serde(skip_deserializing)]
    member_of: Vec<Membership>,
}

#[derive(Serialize, Deserialize)]
struct Verifier {
    salt: Vec<u8>,
    iterations: usize,
    stored_key: Vec<u8>,
    server_key: Vec<u8>,
}

#[derive(Serialize)]
struct Membership {
    role: RoleRef,
    has_admin_option: bool,
}

/// Every user could read everything, and still can. Entries knew their owners by name, so each account becomes the
/// [first](RoleRef::first) of its name, as those do. One that cannot be read stays as it is.
fn converted(value: &Bytes) -> Bytes {
    let Ok(old) = format::decode_as::<Account>(v1::FORMAT, value) else { return value.clone() };
    let role = RoleRef::first("pg_read_all_data");
    format::encode(&Account {
        id: role.id,
        can_sign_in: true,
        member_of: vec![Membership { role, has_admin_option: false }],
        ..old
    })
}
