//! The two operators of a shuffle.
//!
//! A row in transit has two more columns in front: the ticket of its receiver, and a [`Label`].

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{
    ArrayRef, AsArray, BooleanArray, LargeBinaryArray, RecordBatch, UInt32Array, UInt64Array, new_null_array,
};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt32Type};
use bytes::Bytes;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::Partitioning;
use datafusion::physical_plan::metrics::Time;
use datafusion::physical_plan::repartition::BatchPartitioner;
use datafusion_distributed::DistributedTaskContext;
use exact::{Error, Result, Type};
use futures::channel::oneshot;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::ledger::{Label, Ledger};
use super::{Addressed, Ends, Received, Shuffle, Task};
use crate::bounds::shown_bytes;
use crate::failure::ours;
use crate::transform::{Operator, Transform, TransformExec};
use crate::{Batches, batch, schema};

/// So many tries for each task find a ticket for every one, all but surely.
const TICKET_TRIES: u32 = 64;
/// What a receiver should get in one message, and the most that a sender collects for them all to that end.
const MESSAGE_BYTES: usize = 512 << 10;
const COLLECTED_BYTES_MAX: usize = 16 << 20;
/// What a node queues for all its receivers together, before it waits for them.
const QUEUED_BYTES_MAX: usize = 32 << 20;
const QUEUES_CHECKED_EVERY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Role {
    Send,
    Receive,
}

/// All that travels to a node about one end.
#[derive(Serialize, Deserialize)]
pub(super) struct End {
    role: Role,
    request: Bytes,
    types: Vec<Type>,
    /// Those of each sender.
    sources: Vec<Vec<u32>>,
    /// Those of each receiver.
    shards: Vec<Vec<u32>>,
    producing_max: usize,
    wants_digests: bool,
}

pub(super) struct EndStep {
    pub end: End,
    ends: Arc<dyn Ends>,
    schema: SchemaRef,
}

impl End {
    pub fn new(role: Role, shuffle: &Shuffle) -> End {
        let parts = |tasks: &[Task]| tasks.iter().map(|task| task.parts.clone()).collect();
        End {
            role,
            request: match role {
                Role::Send => shuffle.produce.clone(),
                Role::Receive => shuffle.consume.clone(),
            },
            types: shuffle.types.clone(),
            sources: parts(&shuffle.senders),
            shards: parts(&shuffle.receivers),
            producing_max: shuffle.producing_max,
            wants_digests: shuffle.wants_digests,
        }
    }

    pub fn operator(self, ends: Arc<dyn Ends>, inputs: Vec<Operator>) -> Operator {
        let fields = match self.role {
            Role::Receive => vec![Field::new("report", DataType::LargeBinary, false).into()],
            Role::Send => {
                let control = [ticket_field().into(), Field::new("label", DataType::UInt64, false).into()];
                [&control[..], schema(self.types.clone()).fields()].concat()
            }
        };
        let schema = Arc::new(Schema::new(fields));
        TransformExec::operator(Arc::new(EndStep { end: self, ends, schema: schema.clone() }), inputs, schema)
    }
}

impl fmt::Debug for EndStep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.end.role.fmt(f)
    }
}

impl Transform for EndStep {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, context: Arc<TaskContext>) -> Result<Batches> {
        let task = DistributedTaskContext::from_ctx(&context).task_index;
        match self.end.role {
            Role::Receive => Ok(stream::once(self.receive(task, inputs.remove(0))).boxed()),
            Role::Send => {
                let routes = Arc::new(Routes::to(&self.end.shards)?);
                let own = stream::iter(self.end.sources[task].clone());
                let producing_max = self.end.producing_max;
                let collected_bytes = (MESSAGE_BYTES * self.end.shards.len()).min(COLLECTED_BYTES_MAX);
                let send = move |source| stream::once(self.clone().send(source, routes.clone())).try_flatten().boxed();
                let rows = own.map(send).flatten_unordered(producing_max).boxed();
                Ok(throttled(collected(rows, collected_bytes), context))
            }
        }
    }
}

/// The way to each shard.
struct Routes {
    receiver_of_shard: Vec<Option<usize>>,
    tickets: Vec<u32>,
}

impl Routes {
    fn to(receivers: &[Vec<u32>]) -> Result<Routes> {
        let mut receiver_of_shard = vec![None; receivers.iter().flatten().max().map_or(0, |last| *last as usize + 1)];
        for (receiver, shards) in receivers.iter().enumerate() {
            shards.iter().for_each(|shard| receiver_of_shard[*shard as usize] = Some(receiver));
        }
        Ok(Routes { receiver_of_shard, tickets: tickets(receivers.len())? })
    }

    fn receiver(&self, shard: u32) -> Option<usize> {
        self.receiver_of_shard.get(shard as usize).copied().flatten()
    }
}

impl EndStep {
    /// One source's rows, and then its receipts.
    async fn send(self: Arc<Self>, source: u32, routes: Arc<Routes>) -> Result<Batches> {
        let rows = self.ends.produce(self.end.request.clone(), source).await?;
        let counts = vec![0_u64; routes.tickets.len()];
        let batches = stream::try_unfold((Some(rows), counts), move |(rows, mut counts)| {
            let (step, routes) = (self.clone(), routes.clone());
            async move {
                let Some(mut rows) = rows else { return Ok(None) };
                Ok(Some(match rows.try_next().await? {
                    Some(next) => (step.labelled(next, &routes, &mut counts)?, (Some(rows), counts)),
                    None => (step.receipts(source, &routes, &counts)?, (None, counts)),
                }))
            }
        });
        Ok(batches.boxed())
    }

    /// Those of the rows that have a receiver, counted for it.
    fn labelled(&self, (mut rows, mut shards): Addressed, routes: &Routes, counts: &mut [u64]) -> Result<RecordBatch> {
        let is_wanted = |shard: &u32| routes.receiver(*shard).is_some();
        if !shards.iter().all(is_wanted) {
            let wanted = BooleanArray::from(Vec::from_iter(shards.iter().map(is_wanted)));
            rows = filter_record_batch(&rows, &wanted).map_err(ours)?;
            shards.retain(is_wanted);
        }
        let ticket = |shard: &u32| {
            let receiver = routes.receiver(*shard).expect("it is wanted");
            counts[receiver] += 1;
            routes.tickets[receiver]
        };
        let control: [ArrayRef; 2] = [
            Arc::new(UInt32Array::from_iter_values(shards.iter().map(ticket))),
            Arc::new(UInt64Array::from_iter_values(shards.iter().map(|shard| Label::Row { shard: *shard }.into()))),
        ];
        batch(&self.schema, [&control, rows.columns()].concat(), shards.len())
    }

    /// Rows that have nothing but their labels.
    fn receipts(&self, source: u32, routes: &Routes, counts: &[u64]) -> Result<RecordBatch> {
        let labels =
            UInt64Array::from_iter_values(counts.iter().map(|rows| Label::Receipt { source, rows: *rows }.into()));
        let control: [ArrayRef; 2] = [Arc::new(UInt32Array::from(routes.tickets.clone())), Arc::new(labels)];
        let blanks = self.end.types.iter().map(|ty| new_null_array(&ty.arrow(), counts.len()));
        batch(&self.schema, control.into_iter().chain(blanks).collect(), counts.len())
    }

    async fn receive(self: Arc<Self>, receiver: usize, arriving: Batches) -> Result<RecordBatch> {
        let shards = self.end.shards[receiver].clone();
        let ledger = Ledger::new(self.end.sources.iter().flatten().copied(), self.end.wants_digests);
        let (close, closed) = oneshot::channel();
        let rows = stream::try_unfold((arriving, ledger, close), |(mut arriving, mut ledger, close)| async {
            match arriving.try_next().await? {
                Some(next) => Ok(Some((ledger.enter(&next)?, (arriving, ledger, close)))),
                None => ledger.balance().map(|()| close.send(ledger).ok().and(None)),
            }
        });
        let report = self.ends.consume(self.end.request.clone(), shards.clone(), rows.boxed()).await?;
        let ledger = closed.await.map_err(|_| Error::internal("a receiver has not read all its rows"))?;
        let received = Received { receiver, rows: ledger.rows(), digests: ledger.digests(&shards), report };
        batch(&self.schema, vec![Arc::new(LargeBinaryArray::from_iter_values([format::encode(&received)]))], 1)
    }
}

/// The same rows in batches of about so many bytes. Each batch becomes a message to every receiver.
fn collected(batches: Batches, bytes: usize) -> Batches {
    let joined = stream::try_unfold(batches.fuse(), move |mut batches| async move {
        let (mut held, mut held_bytes) = (vec![], 0);
        while held_bytes < bytes
            && let Some(next) = batches.try_next().await?
        {
            held_bytes += shown_bytes(&next);
            held.push(next);
        }
        let Some(first) = held.first() else { return Ok(None) };
        Ok(Some((concat_batches(&first.schema(), &held).map_err(ours)?, batches)))
    });
    joined.boxed()
}

/// Holds each batch back until the task's queues, which are all that its pool counts, have room.
fn throttled(batches: Batches, context: Arc<TaskContext>) -> Batches {
    let await_room = move |batch| {
        let pool = context.memory_pool().clone();
        async move {
            while pool.reserved() > QUEUED_BYTES_MAX {
                tokio::time::sleep(QUEUES_CHECKED_EVERY).await;
            }
            Ok(batch)
        }
    };
    batches.and_then(await_room).boxed()
}

fn ticket_field() -> Field {
    Field::new("ticket", DataType::UInt32, false)
}

pub(super) fn by_ticket(partitions: usize) -> Partitioning {
    Partitioning::Hash(vec![Arc::new(Column::new("ticket", 0))], partitions)
}

/// For each task, a value that DataFusion's hash sends to it. The shuffle can route by nothing but that hash, and a
/// row must reach the node that holds its shard.
fn tickets(tasks: usize) -> Result<Vec<u32>> {
    let tries = UInt32Array::from_iter_values(0..TICKET_TRIES * tasks as u32);
    let tries =
        RecordBatch::try_new(Arc::new(Schema::new(vec![ticket_field()])), vec![Arc::new(tries)]).map_err(ours)?;
    let mut tickets = vec![None; tasks];
    let mut partitioner = BatchPartitioner::try_new(by_ticket(tasks), Time::new(), 0, 1).map_err(ours)?;
    let note = |task: usize, share: RecordBatch| {
        tickets[task] = share.column(0).as_primitive::<UInt32Type>().values().first().copied();
        Ok(())
    };
    partitioner.partition(tries, note).map_err(ours)?;
    tickets.into_iter().collect::<Option<_>>().ok_or_else(|| Error::internal("no ticket leads to one of the tasks"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clusters_of_any_size_have_tickets() {
        (1..300).chain([1000, 4096]).for_each(|tasks| assert_eq!(tickets(tasks).unwrap().len(), tasks));
    }
}
