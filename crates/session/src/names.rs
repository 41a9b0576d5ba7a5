//! Looking up the names in a statement.

use cluster::Cluster;
use exact::{Code, Error, Result};
use statement::Scope;
use tables::Kind;

use crate::views::Views;

/// What these names stand for now.
pub(crate) async fn scope(cluster: &Cluster, names: impl IntoIterator<Item = String>) -> Result<Scope> {
    let mut scope = Scope::default();
    for name in names {
        if let Some(view) = (Views { cluster }).view(&name).await? {
            scope.views.insert(name, view);
        } else if let Some(found) = tables::find(cluster, &name).await? {
            if found.entry.kind() == Kind::Scenario {
                let hint = format!("Ask a capture under it: WHAT IF (SCENARIO {}) SELECT …", language::quote(&name));
                return Err(Error::new(Code::new(b"42809"), format!("\"{name}\" is a scenario, and has no rows"))
                    .with_hint(hint));
            }
            scope.stored.insert(name, found);
        }
    }
    Ok(scope)
}
