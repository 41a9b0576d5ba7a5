//! Looking up the names in a statement.

use std::collections::BTreeSet;

use cluster::Cluster;
use exact::Result;
use statement::Scope;
use tables::Transaction;

use crate::views::Views;

/// What these names stand for.
pub(crate) async fn scope(cluster: &Cluster, transaction: &Transaction, names: BTreeSet<String>) -> Result<Scope> {
    let mut scope = Scope::default();
    for name in &names {
        if let Some(view) = (Views { cluster, transaction }).view(name).await? {
            scope.views.insert(name.clone(), view);
        }
    }
    scope.add(transaction, names).await?;
    Ok(scope)
}
