//! Keeping the files of a transaction's own versions, for a cursor that outlasts it.
//!
//! Such a version has no manifest. Its files are those of the version before it, and those that the commit will name.

use std::sync::Arc;

use cluster::{Names, Snapshot};
use exact::Result;
use parking_lot::Mutex;

use crate::errors::from_cluster;
use crate::transaction::Transaction;

/// Keeps what some names stood for before a transaction, and after its commit.
pub struct Hold {
    names: Vec<String>,
    snapshots: Mutex<Vec<Snapshot>>,
}

impl Hold {
    async fn add(&self, among: &Names) -> Result<()> {
        for name in &self.names {
            let snapshot = among.get(name).await.map_err(from_cluster)?;
            self.snapshots.lock().extend(snapshot);
        }
        Ok(())
    }
}

impl Transaction {
    /// For these names, which it has changed.
    pub async fn hold(&self, names: Vec<String>) -> Result<Arc<Hold>> {
        let hold = Arc::new(Hold { names, snapshots: Mutex::default() });
        hold.add(&self.snapshot().await?).await?;
        let mut holds = self.holds.lock();
        holds.retain(|hold| hold.strong_count() > 0);
        holds.push(Arc::downgrade(&hold));
        Ok(hold)
    }

    /// To be called once it has committed.
    pub(crate) async fn complete_holds(&self) -> Result<()> {
        let holds = Vec::from_iter(self.holds.lock().drain(..).filter_map(|hold| hold.upgrade()));
        for hold in holds {
            let now = self.cluster.fresh_names(|name| hold.names.iter().any(|held| held == name)).await;
            hold.add(&now.map_err(from_cluster)?).await?;
        }
        Ok(())
    }
}
