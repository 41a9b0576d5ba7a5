//! The catalog's values, which are the users' accounts.

use bytes::Bytes;
use cluster::{Cluster, Result};

use crate::stop_here;

pub(crate) async fn migrate(cluster: &Cluster) -> Result<()> {
    for (key, _) in cluster.values("").await? {
        cluster.update_value(&key, None, |value, _| Ok(value.map(converted))).await?;
        stop_here("migrate::value");
    }
    Ok(())
}

/// An account has the same fields in both formats.
fn converted(value: &Bytes) -> Bytes {
    match &value[..] {
        [mark, format::PREVIOUS, fields @ ..] => [&[*mark, format::VERSION], fields].concat().into(),
        _ => value.clone(),
    }
}
