//! An entry knows its owner only by name, and a name can be given to a new user.

use cluster::{Cluster, Decision, Names};
use exact::Result;
use language::Kind;

use crate::entry::{Entry, Found, begin};
use crate::errors::{from_cluster, to_cluster};
use crate::transaction::Transaction;

/// Gives another owner to each of a user's captures and scenarios, which are all that ownership gives rights over.
pub async fn reassign(cluster: &Cluster, from: &str, to: &str) -> Result<()> {
    let is_theirs = |entry: &Entry| entry.owner == from && matches!(entry.kind(), Kind::Capture | Kind::Scenario);
    let now = Transaction::reading(cluster);
    now.open_fresh().await?;
    for entry in now.entries().await?.iter().filter(|entry| is_theirs(entry)) {
        let name = &entry.table.name;
        let decide = async |names: Names| {
            let change = match Found::among(&names, name).await?.filter(|found| is_theirs(&found.entry)) {
                Some(found) => Entry { owner: to.to_owned(), ..Entry::clone(&found.entry) }.manifest([&found])?,
                None => cluster::Change::Keep,
            };
            Ok(Decision::of(name, change))
        };
        let write = begin(cluster, Kind::Table, name, to).await?;
        write.commit(vec![], async |names| decide(names).await.map_err(to_cluster)).await.map_err(from_cluster)?;
    }
    Ok(())
}
