//! Changing one of the small values. That is a write like any other, but it has nothing to stage.

use std::sync::Arc;

use bytes::Bytes;

use super::committer::{Committer, SWAPS_MAX, check_size, contended};
use super::write::{Sent, Write};
use crate::Result;
use crate::catalog::record::{self, WriteState};
use crate::catalog::{Outcome, Read, Transaction};

/// Says what is to become of a value, on seeing the present one and the one that the change relies on.
type Decide<'a> = &'a (dyn Fn(Option<&Bytes>, Option<&Bytes>) -> Result<Option<Bytes>> + Send + Sync);

impl Committer {
    /// Sets or removes a value, while the one that is relied on is still as `decide` saw it.
    pub async fn update_value(self: &Arc<Self>, key: &str, relied_on: Option<&str>, decide: Decide<'_>) -> Result<()> {
        let key = format!("{}{key}", record::VALUES);
        let relied_on = relied_on.map(|key| format!("{}{key}", record::VALUES));
        check_size(&key, &[])?;
        // What changes nothing needs no more voters than a read.
        let old = self.catalog.fresh_binding(&key).await?.map(|binding| binding.value);
        let other = match &relied_on {
            Some(other) => self.catalog.fresh_binding(other).await?.map(|binding| binding.value),
            None => None,
        };
        if decide(old.as_ref(), other.as_ref())? == old {
            return Ok(());
        }
        self.catalog.await_margin().await?;
        let mut write = self.register("", Bytes::new(), vec![key.clone()]).await?;
        let mut sent = Sent::default();
        let published = Box::pin(self.publish_value(&mut write, &key, relied_on.as_deref(), decide, &mut sent)).await;
        Box::pin(write.conclude(published, sent)).await
    }

    /// Returns a transaction that found the write committed.
    async fn publish_value(
        &self,
        write: &mut Write,
        key: &str,
        relied_on: Option<&str>,
        decide: Decide<'_>,
        sent: &mut Sent,
    ) -> Result<Outcome> {
        let keys = Vec::from_iter([key].into_iter().chain(relied_on.filter(|other| *other != key)));
        let look = keys.iter().fold(Transaction::default(), |look, key| look.read(Read::Key, key));
        for swaps in 0..SWAPS_MAX {
            let found = self.catalog.transact(&look).await?;
            let old = found.found.get(key).map(|stored| &stored.value);
            let new = decide(old, relied_on.and_then(|other| found.found.get(other)).map(|stored| &stored.value))?;
            check_size(key, new.as_deref().unwrap_or_default())?;
            let leave = write.leave_running(WriteState::Committed);
            let mut swap = keys.iter().fold(leave, |swap, key| swap.expect(key, found.stamp(key)));
            if new.is_none() {
                swap = swap.set(&record::removal_key(key), Some(Bytes::new()));
            }
            self.catalog.await_margin().await?;
            sent.keys = vec![key.to_owned()];
            if let Some(outcome) = write.swap(swap.bind(key, old, new), swaps).await? {
                return Ok(outcome);
            }
        }
        Err(contended(key))
    }
}
