//! Where rows are sorted into lanes, and leave as parcels.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use arrow::datatypes::{SchemaRef, UInt32Type};
use async_trait::async_trait;
use bytes::Bytes;
use cluster::{Backoff, Shard};
use exact::{Error, Result};
use futures::future::try_join_all;
use tokio::sync::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::broken;
use super::inbox::{Cargo, Label};
use super::part::Part;
use crate::wire::{compacted_rows, encode_rows};

/// What all the lanes of one hop collect, before their parcels leave.
const OUTBOX_BYTES: usize = 8 << 20;
const PARCEL_BYTES_MAX: usize = 512 << 10;
/// Among many nodes, some connection is always just failing. So a parcel is sent again for this long.
const RESENT_FOR: Duration = Duration::from_secs(2);

/// Carries parcels to other nodes.
#[async_trait]
pub(super) trait Post: Send + Sync + 'static {
    /// The outer error is the network's, after which the parcel may or may not have been taken.
    async fn carry(&self, address: &str, label: Label, cargo: Bytes) -> Result<Result<()>>;
}

/// One node's lanes in one hop.
pub struct Outbox {
    part: Part,
    hop: usize,
    schema: SchemaRef,
    lane_of_shard: Vec<Option<u32>>,
    lanes: Vec<Mutex<Lane>>,
    parcel_bytes: usize,
}

#[derive(Default)]
struct Lane {
    target: usize,
    pieces: Vec<RecordBatch>,
    bytes: usize,
    parcels_sent: u64,
    rows_sent: u64,
    under_way: Option<AbortOnDropHandle<Result<()>>>,
}

impl Outbox {
    pub(super) fn new(part: &Part, hop: usize, schema: SchemaRef) -> Outbox {
        let targets = part.grid.targets(part.node, hop);
        Outbox {
            part: part.clone(),
            hop,
            schema,
            lane_of_shard: part.grid.lanes(part.node, hop),
            parcel_bytes: part.thresholds.shrink(PARCEL_BYTES_MAX.min(OUTBOX_BYTES / targets.len())),
            lanes: targets.into_iter().map(|target| Mutex::new(Lane { target, ..Lane::default() })).collect(),
        }
    }

    /// Sends each row to its shard, and waits while the receivers are behind. For use where a thread may be kept busy.
    pub async fn push(&self, rows: &RecordBatch, shards: Vec<Shard>) -> Result<()> {
        let columns = [rows.columns(), &[Arc::new(UInt32Array::from(shards)) as ArrayRef]].concat();
        self.pass_on(&RecordBatch::try_new(self.schema.clone(), columns).map_err(Error::internal)?).await
    }

    /// The same for rows that have their shards in a last column.
    pub(super) async fn pass_on(&self, rows: &RecordBatch) -> Result<()> {
        for piece in pieces(rows, &self.lane_of_shard, self.lanes.len())? {
            let (lane, piece) = piece?;
            let mut lane = self.lanes[lane].lock().await;
            lane.bytes += piece.get_array_memory_size();
            lane.pieces.push(piece);
            if lane.bytes >= self.parcel_bytes {
                self.dispatch(&mut lane, false).await?;
            }
        }
        Ok(())
    }

    /// Says along each lane that no more will come. Gives the count of all rows, once they have been taken.
    pub(super) async fn finish(&self) -> Result<u64> {
        let finish = async |lane: usize| {
            let mut lane = self.lanes[lane].lock().await;
            self.dispatch(&mut lane, true).await?;
            lane.await_delivery().await.map(|()| lane.rows_sent)
        };
        Ok(try_join_all((0..self.lanes.len()).map(finish)).await?.into_iter().sum())
    }

    async fn dispatch(&self, lane: &mut Lane, is_last: bool) -> Result<()> {
        let Part { attempt, node, grid, inboxes, post, .. } = self.part.clone();
        let label = Label { attempt, hop: self.hop, from: node, number: lane.parcels_sent, is_last };
        // Counted first, so that a parcel which does not leave is missed.
        (lane.parcels_sent, lane.bytes) = (lane.parcels_sent + 1, 0);
        let rows = concat_batches(&self.schema, &std::mem::take(&mut lane.pieces)).map_err(Error::internal)?;
        lane.rows_sent += rows.num_rows() as u64;
        let cargo = match rows.num_rows() {
            _ if lane.target == node => Cargo::Rows(rows),
            0 => Cargo::Encoded(Bytes::new()),
            _ => Cargo::Encoded(encode_rows(&self.schema, [rows], true)?),
        };
        lane.await_delivery().await?;
        let target = lane.target;
        lane.under_way = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            match cargo {
                Cargo::Encoded(cargo) => carry(&*post, &grid.nodes()[target], label, cargo).await,
                cargo => inboxes.deliver(label, cargo).await,
            }
        })));
        Ok(())
    }
}

impl Lane {
    async fn await_delivery(&mut self) -> Result<()> {
        let Some(parcel) = self.under_way.take() else { return Ok(()) };
        parcel.await.map_err(Error::internal)?
    }
}

async fn carry(post: &dyn Post, address: &str, label: Label, cargo: Bytes) -> Result<()> {
    let (mut backoff, mut deadline) = (Backoff::random(), None);
    loop {
        metrics::counter!("whatif_exchange_parcels_total").increment(1);
        match post.carry(address, label, cargo.clone()).await {
            Ok(answer) => return answer,
            Err(_) if backoff.pause_until(*deadline.get_or_insert_with(|| Instant::now() + RESENT_FOR)).await => {}
            Err(error) => return Err(broken(error.message)),
        }
    }
}

/// The rows of each of so many bins that has any, in their order. A piece keeps nothing else alive.
pub(super) fn pieces<'a>(
    rows: &'a RecordBatch,
    bin_of_shard: &[Option<u32>],
    bins: usize,
) -> Result<impl Iterator<Item = Result<(usize, RecordBatch)>> + use<'a>> {
    let mut places = vec![vec![]; bins];
    for (shard, place) in rows.column(rows.num_columns() - 1).as_primitive::<UInt32Type>().values().iter().zip(0..) {
        let bin = bin_of_shard[*shard as usize].ok_or_else(|| broken("some came to the wrong node"))?;
        places[bin as usize].push(place);
    }
    Ok(places.into_iter().enumerate().filter(|(_, places)| !places.is_empty()).map(|(bin, places): (_, Vec<u32>)| {
        Ok((bin, compacted_rows(&take_record_batch(rows, &UInt32Array::from(places)).map_err(Error::internal)?)))
    }))
}
