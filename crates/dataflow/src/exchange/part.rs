//! One node's part in one attempt: it sends, relays and receives, all at once.
//!
//! Senders wait for relays, and relays for receivers, which wait for nobody. So there is no circle.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use algebra::Thresholds;
use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, SchemaBuilder};
use cluster::{Shard, StatementId};
use exact::{Result, Type};
use futures::future::{OptionFuture, try_join3};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use super::grid::Grid;
use super::inbox::{AttemptId, Inboxes, Incoming, given_up};
use super::outbox::{Outbox, Post, pieces};
use crate::pools::{Priority, Spawned};

/// Rows, each batch with its shard. Those that one sender has for one shard keep their order.
pub type Arriving = BoxStream<'static, Result<(Shard, RecordBatch)>>;

#[derive(Clone)]
pub(super) struct Part {
    pub attempt: AttemptId,
    pub grid: Arc<Grid>,
    pub node: usize,
    pub thresholds: Thresholds,
    pub inboxes: Arc<Inboxes>,
    pub post: Arc<dyn Post>,
}

impl Part {
    /// What the two ends give, each with its count of rows.
    pub async fn run<T, S, R>(
        &self,
        types: &[Type],
        send: impl FnOnce(Arc<Outbox>) -> S,
        receive: impl FnOnce(Arriving) -> R,
    ) -> Result<[(T, u64); 2]>
    where
        S: Future<Output = Result<T>>,
        R: Future<Output = Result<T>>,
    {
        let mut schema = SchemaBuilder::from(table_executor::schema(types.iter().copied()).fields());
        schema.push(Field::new("shard", DataType::UInt32, false));
        let schema = Arc::new(schema.finish());
        let sources = (0..self.grid.hops()).map(|hop| self.grid.sources(self.node, hop)).collect();
        let (open, mut hops) = self.inboxes.open(self.attempt, sources)?;

        let rows_received = Arc::new(AtomicU64::new(0));
        let receiving = receive(self.by_shard(hops.pop().expect("there is a hop"), rows_received.clone()));
        let relaying = hops.pop().map(|incoming| in_background(relay(incoming, Outbox::new(self, 1, schema.clone()))));
        let outbox = Arc::new(Outbox::new(self, 0, schema));
        let sending = async {
            let sent = send(outbox.clone()).await?;
            Ok((sent, in_background(async move { outbox.finish().await }).await?))
        };
        let all = try_join3(receiving, OptionFuture::from(relaying).map(Option::transpose), sending);
        let (received, _, sent) = open.superseded.run_until_cancelled(all).await.ok_or_else(given_up)??;
        open.succeed();
        Ok([sent, (received, rows_received.load(Relaxed))])
    }

    fn by_shard(&self, incoming: Incoming, count: Arc<AtomicU64>) -> Arriving {
        let own = Vec::from_iter(self.grid.shards().filter(|shard| self.grid.node_of(*shard) == self.node));
        let bins = Vec::from_iter(self.grid.shards().map(|shard| own.binary_search(&shard).ok().map(|bin| bin as u32)));
        let split = move |rows: Result<RecordBatch>| {
            let addressed = |(bin, mut rows): (usize, RecordBatch)| {
                rows.remove_column(rows.num_columns() - 1);
                (own[bin], rows)
            };
            let pieces = Vec::from_iter(pieces(&rows?, &bins, own.len())?.map(|piece| piece.map(addressed)));
            Result::<_>::Ok(stream::iter(pieces))
        };
        let note = move |(_, rows): &(_, RecordBatch)| _ = count.fetch_add(rows.num_rows() as u64, Relaxed);
        incoming.map(split).try_flatten().inspect_ok(note).boxed()
    }
}

async fn relay(mut incoming: Incoming, outbox: Outbox) -> Result<u64> {
    while let Some(rows) = incoming.try_next().await? {
        fail::fail_point!("exchange::relay", |_| std::process::abort());
        outbox.pass_on(&rows).await?;
    }
    outbox.finish().await
}

/// It needs no permit, since its lanes bound what it holds.
fn in_background(work: impl Future<Output = Result<u64>> + Send + 'static) -> Spawned<u64> {
    scheduler::spawn(Priority::Bulk, StatementId::inherit(work))
}

#[cfg(test)]
mod tests;
