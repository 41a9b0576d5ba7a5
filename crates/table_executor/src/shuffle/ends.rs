//! The two operators of a shuffle, and the receipts between them.
//!
//! A row in transit has two more columns in front: a ticket, and a receipt that is NULL. A receipt is a row that has
//! nothing else.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Array, ArrayRef, AsArray, LargeBinaryArray, RecordBatch, UInt32Array, UInt64Array, new_null_array};
use arrow::compute::{filter_record_batch, is_null};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt32Type, UInt64Type};
use bytes::Bytes;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::Partitioning;
use datafusion::physical_plan::metrics::Time;
use datafusion::physical_plan::repartition::BatchPartitioner;
use datafusion_distributed::DistributedTaskContext;
use exact::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::{Assignment, Ends, broken};
use crate::failure::ours;
use crate::step::{Operator, Step, StepExec};
use crate::{Batches, batch, schema};

/// A receipt is a shard's number above this many bits of a count of rows.
const COUNT_BITS: u32 = 44;

/// So many tries for each task find a ticket for every one, all but surely.
const TICKET_TRIES: u32 = 64;

const CONTROL_COLUMNS: usize = 2;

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
    pub role: Role,
    pub request: Bytes,
    pub assignment: Assignment,
}

pub(super) struct EndStep {
    pub end: End,
    ends: Arc<dyn Ends>,
    schema: SchemaRef,
}

impl End {
    pub fn operator(self, ends: Arc<dyn Ends>, inputs: Vec<Operator>) -> Operator {
        let fields = match self.role {
            Role::Receive => vec![Field::new("report", DataType::LargeBinary, false).into()],
            Role::Send => {
                let control = [ticket_field().into(), Field::new("receipt", DataType::UInt64, true).into()];
                [&control[..], schema(self.assignment.types.clone()).fields()].concat()
            }
        };
        let schema = Arc::new(Schema::new(fields));
        StepExec::operator(Arc::new(EndStep { end: self, ends, schema: schema.clone() }), inputs, schema)
    }
}

impl fmt::Debug for EndStep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.end.role.fmt(f)
    }
}

impl Step for EndStep {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, context: Arc<TaskContext>) -> Result<Batches> {
        match self.end.role {
            Role::Receive => Ok(stream::once(self.receive(inputs.remove(0))).boxed()),
            Role::Send => {
                let task = DistributedTaskContext::from_ctx(&context);
                let tickets: Arc<[u32]> = tickets(task.task_count)?.into();
                let tasks = self.end.assignment.task_of_shard.iter().zip(0..);
                let own = tasks.filter(|(owner, _)| **owner as usize == task.task_index).map(|(_, shard)| shard);
                let own = stream::iter(own.collect::<Vec<u32>>());
                let producing_max = self.end.assignment.producing_max;
                let send = move |shard| stream::once(self.clone().send(shard, tickets.clone())).try_flatten().boxed();
                Ok(throttled(own.map(send).flatten_unordered(producing_max).boxed(), context))
            }
        }
    }
}

impl EndStep {
    /// One shard's rows, and then its receipts.
    async fn send(self: Arc<Self>, shard: u32, tickets: Arc<[u32]>) -> Result<Batches> {
        let rows = self.ends.produce(self.end.request.clone(), shard).await?;
        let counts = vec![0_u64; tickets.len()];
        let batches = stream::try_unfold((Some(rows), counts), move |(rows, mut counts)| {
            let (step, tickets) = (self.clone(), tickets.clone());
            async move {
                let Some(mut rows) = rows else { return Ok(None) };
                let Some((next, shards)) = rows.try_next().await? else {
                    return Ok(Some((step.receipts(shard, &tickets, &counts)?, (None, counts))));
                };
                let tasks = shards.iter().map(|shard| step.end.assignment.task_of_shard[*shard as usize] as usize);
                let ticket =
                    UInt32Array::from_iter_values(tasks.inspect(|task| counts[*task] += 1).map(|t| tickets[t]));
                let control = [Arc::new(ticket) as ArrayRef, new_null_array(&DataType::UInt64, next.num_rows())];
                let next = batch(&step.schema, [&control, next.columns()].concat(), next.num_rows())?;
                Ok(Some((next, (Some(rows), counts))))
            }
        });
        Ok(batches.boxed())
    }

    fn receipts(&self, shard: u32, tickets: &[u32], counts: &[u64]) -> Result<RecordBatch> {
        let receipts = UInt64Array::from_iter_values(counts.iter().map(|count| u64::from(shard) << COUNT_BITS | count));
        let control: [ArrayRef; CONTROL_COLUMNS] = [Arc::new(UInt32Array::from(tickets.to_vec())), Arc::new(receipts)];
        let blanks = self.end.assignment.types.iter().map(|ty| new_null_array(&ty.arrow(), tickets.len()));
        batch(&self.schema, control.into_iter().chain(blanks).collect(), tickets.len())
    }

    async fn receive(self: Arc<Self>, arriving: Batches) -> Result<RecordBatch> {
        let ledger = Ledger::new(self.end.assignment.task_of_shard.len());
        let rows = stream::try_unfold((arriving, ledger), |(mut arriving, mut ledger)| async {
            match arriving.try_next().await? {
                Some(next) => Ok(Some((ledger.enter(&next)?, (arriving, ledger)))),
                None => ledger.balance().map(|()| None),
            }
        });
        let report = self.ends.consume(self.end.request.clone(), rows.boxed()).await?;
        batch(&self.schema, vec![Arc::new(LargeBinaryArray::from_iter_values([report]))], 1)
    }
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

/// What a node has received, against what the receipts say was sent to it.
struct Ledger {
    receipts_of_shard: Vec<u32>,
    rows_sent: u64,
    rows_received: u64,
}

impl Ledger {
    fn new(shards: usize) -> Ledger {
        Ledger { receipts_of_shard: vec![0; shards], rows_sent: 0, rows_received: 0 }
    }

    /// Takes the receipts out of a batch, and gives its rows.
    fn enter(&mut self, arrived: &RecordBatch) -> Result<RecordBatch> {
        let receipts = arrived.column(1).as_primitive::<UInt64Type>();
        let mut rows = arrived.project(&Vec::from_iter(CONTROL_COLUMNS..arrived.num_columns())).map_err(ours)?;
        if receipts.null_count() < receipts.len() {
            for receipt in receipts.iter().flatten() {
                self.receipts_of_shard[(receipt >> COUNT_BITS) as usize] += 1;
                self.rows_sent += receipt & ((1 << COUNT_BITS) - 1);
            }
            rows = filter_record_batch(&rows, &is_null(receipts).map_err(ours)?).map_err(ours)?;
        }
        self.rows_received += rows.num_rows() as u64;
        Ok(rows)
    }

    fn balance(&self) -> Result<()> {
        match self.receipts_of_shard.iter().enumerate().find(|(_, receipts)| **receipts != 1) {
            Some((shard, receipts)) => Err(broken(format_args!("a node has {receipts} receipts for shard {shard}"))),
            None if self.rows_sent == self.rows_received => Ok(()),
            None => Err(broken(format_args!("a node has {} of {} rows", self.rows_received, self.rows_sent))),
        }
    }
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

    /// The ledger of two shards after these arrivals: receipts as a shard and a count, and `None` for a row.
    fn balance(arrivals: &[Option<(u64, u64)>]) -> Result<()> {
        let receipts: UInt64Array = arrivals.iter().map(|arrival| arrival.map(|(s, n)| s << COUNT_BITS | n)).collect();
        let receipts = Arc::new(receipts) as ArrayRef;
        let mut ledger = Ledger::new(2);
        ledger.enter(&RecordBatch::try_from_iter([("ticket", receipts.clone()), ("receipt", receipts)]).unwrap())?;
        ledger.balance()
    }

    #[test]
    fn only_one_receipt_for_each_shard_and_all_their_rows_balance() {
        assert!(balance(&[None, Some((0, 1)), Some((1, 0))]).is_ok());
        assert!(balance(&[None, Some((0, 1))]).is_err(), "a shard is left out");
        assert!(balance(&[None, Some((0, 1)), None, Some((0, 1)), Some((1, 0))]).is_err(), "a shard counts twice");
        assert!(balance(&[None, Some((0, 2)), Some((1, 0))]).is_err(), "a row is lost");
    }

    #[test]
    fn clusters_of_any_size_have_tickets() {
        (1..300).chain([1000, 4096]).for_each(|tasks| assert_eq!(tickets(tasks).unwrap().len(), tasks));
    }
}
