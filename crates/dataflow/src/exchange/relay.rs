//! The middle of two hops. A relay keeps what its group has for its column, until the plan's exchanges are over.

use arrow::array::AsArray;
use arrow::datatypes::Int32Type;
use async_trait::async_trait;
use cluster::Shard;
use exact::{Result, Type, Vector};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use table_executor::{Addressed, AddressedRows};
use term_executor::{Batch, Terms};

use super::{Arrival, Exchange};
use crate::node::Dataflow;
use crate::pools::Priority;
use crate::scratch::{ExchangeId, Slot};
use crate::wire::{from_arrow, to_arrow};

/// A row is kept with one more column, its shard.
const SHARD_TYPE: Type = Type::Int4;

/// Receives in the first hop, and sends in the second.
pub(crate) struct Relay;

#[derive(Serialize, Deserialize)]
pub(crate) struct Keeping {
    pub group: u32,
    pub types: Vec<Type>,
    pub priority: Priority,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Forwarding {
    pub exchange: ExchangeId,
    /// Of the column.
    pub first_shard: Shard,
    pub priority: Priority,
}

#[async_trait]
impl Exchange for Relay {
    const KIND: &'static str = "relay";
    const SENDING_MAX: usize = 1;
    const IS_DURABLE: bool = false;
    type Worker = Dataflow;
    type Sending = Forwarding;
    type Receiving = Keeping;
    type Report = ();

    async fn send(dataflow: Dataflow, forwarding: Forwarding, group: u32) -> Result<AddressedRows> {
        let Forwarding { exchange, first_shard, priority } = forwarding;
        let kept = dataflow.node.scratch.get(exchange, Slot::Relayed { group, first_shard })?;
        let batches = |terms: Terms| stream::iter(terms.decode(&Vec::from_iter(0..terms.types().len())));
        let rows = stream::iter(kept.segments()).map_ok(batches).try_flatten().map_ok(addressed);
        Ok(dataflow.node.pools.of(priority).stream_without_permit(rows.boxed()))
    }

    async fn receive(dataflow: Dataflow, Keeping { group, types, priority }: Keeping, arrival: Arrival) -> Result<()> {
        let Arrival { mut rows, shards, origin } = arrival;
        let scratch = dataflow.node.scratch.clone();
        let keeping = async move {
            let mut writer = scratch.writer(&[&types[..], &[SHARD_TYPE]].concat());
            while let Some((batch, shards)) = rows.try_next().await? {
                let mut batch = from_arrow(&batch, &types);
                batch.columns.push(Vector::narrow(shards.into_iter().map(i64::from).collect(), SHARD_TYPE, None));
                writer.push(&batch)?;
                // The senders may never keep it waiting, and other work shares this thread.
                tokio::task::yield_now().await;
            }
            writer.keep(origin, Slot::Relayed { group, first_shard: shards[0] }).map(drop)
        };
        dataflow.node.pools.of(priority).spawn(keeping).await
    }
}

fn addressed(mut batch: Batch) -> Addressed {
    let shards = batch.columns.pop().expect("a row is kept with its shard").to_arrow();
    let shards = shards.as_primitive::<Int32Type>().values().iter().map(|shard| *shard as Shard);
    (to_arrow(&batch), shards.collect())
}
