//! Bringing the rows of each of a window's partitions together, and putting them in order.
//!
//! Rows are held for as long as the pool grants them memory. If they do not all fit, they are [scattered](crate::scatter) over some files by
//! their partition, and each file is then taken in the same way. Partitions need no order among themselves, so nothing is ever merged, and
//! only the largest partition has to fit.
//!
//! What is sorted is a short entry for each row: its partition's number, and the first bytes of its keys. The rows themselves are compared
//! only where those are equal, and copied only as they are handed on.

use std::sync::Arc;

use algebra::Thresholds;
use arrow::array::{Array, ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::{LexicographicalComparator, SortColumn, SortOptions, concat, take_arrays};
use arrow::datatypes::SchemaRef;
use arrow::row::{RowConverter, SortField};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use exact::{Result, Type, Vector};
use futures::{StreamExt, TryStreamExt, stream};

use crate::bounds::long_bytes;
use crate::failure::ours;
use crate::group::Numbering;
use crate::pool::WINDOW;
use crate::scatter::Scatter;
use crate::{BATCH_ROWS, Batches, batch, compact};

/// What a row needs besides its values: its entry, and later its frames, partial folds and results.
const WORKING_BYTES_A_ROW: usize = 64;
/// More rows are scattered even if the pool has room, since several small sorts are quicker than a large one.
const HELD_BYTES_MAX: usize = 1 << 30;
/// Fewer are not scattered for want of memory, so that every round makes headway.
const SCATTERED_BYTES_MIN: usize = 1 << 20;
/// The long values of the partitions that are handed on together, unless one alone has more.
const HANDED_BYTES_MAX: usize = 1 << 20;

/// How rows are to be arranged.
#[derive(Debug)]
pub(crate) struct Arrangement {
    /// The rows' first columns are the partition's keys, which have these types.
    pub partition: Vec<Type>,
    /// The places of the keys to sort by, whose bytes sort as their values do.
    pub order: Vec<(usize, SortOptions)>,
    pub schema: SchemaRef,
    pub thresholds: Thresholds,
}

impl Arrangement {
    /// The same rows, in batches of whole and sorted partitions. They have been through so many files.
    pub fn arrange(self: Arc<Self>, rows: Batches, spills: u64, context: Arc<TaskContext>) -> Batches {
        stream::once(self.take_all(rows, spills, context)).try_flatten().boxed()
    }

    async fn take_all(self: Arc<Self>, mut rows: Batches, spills: u64, context: Arc<TaskContext>) -> Result<Batches> {
        let mut held = Held::new(&self, &context);
        while let Some(next) = rows.try_next().await? {
            if held.push(&self, next, spills)? {
                continue;
            }
            let mut files = Scatter::new(self.schema.clone(), self.partition.len(), spills, &context);
            let mut all = stream::iter(std::mem::take(&mut held.batches)).map(Ok).chain(rows);
            drop(held);
            while let Some(next) = all.try_next().await? {
                files.write(&next)?;
                tokio::task::yield_now().await;
            }
            let each = std::iter::from_fn(move || files.take_file().transpose());
            let arranged =
                stream::iter(each).map_ok(move |rows| self.clone().arrange(rows, spills + 1, context.clone()));
            return Ok(arranged.try_flatten().boxed());
        }
        Ok(stream::iter(held.sorted(self)?).boxed())
    }

    /// For each row, bytes that are in the order of its keys wherever they differ.
    fn prefixes(&self, rows: &RecordBatch) -> Result<Vec<u128>> {
        let (mut fields, mut keys, mut bytes) = (vec![], vec![], 0);
        for (place, options) in &self.order {
            let key = rows.column(*place);
            if bytes >= size_of::<u128>() {
                break;
            }
            bytes += key.data_type().primitive_width().map_or(size_of::<u128>(), |width| width + 1);
            fields.push(SortField::new_with_options(key.data_type().clone(), *options));
            keys.push(key.clone());
        }
        if keys.is_empty() {
            return Ok(vec![0; rows.num_rows()]);
        }
        let encoded = RowConverter::new(fields).and_then(|converter| converter.convert_columns(&keys)).map_err(ours)?;
        let prefix = |row: &[u8]| {
            let mut first = [0; size_of::<u128>()];
            first.iter_mut().zip(row).for_each(|(own, byte)| *own = *byte);
            u128::from_be_bytes(first)
        };
        Ok(encoded.iter().map(|row| prefix(row.data())).collect())
    }
}

#[derive(Clone, Copy)]
struct Entry {
    /// The partition's number and the prefix, of which the lowest bytes have to give way.
    key: u128,
    row: u32,
}

impl Entry {
    const PREFIX_BITS: u32 = u128::BITS - u32::BITS;

    fn partition(self) -> u128 {
        self.key >> Entry::PREFIX_BITS
    }
}

/// Rows in memory.
struct Held {
    batches: Vec<RecordBatch>,
    entries: Vec<Entry>,
    partitions: Numbering,
    value_bytes: usize,
    long_bytes: usize,
    /// For as long as they could still be scattered.
    memory: MemoryReservation,
    /// For a single partition, which cannot be, and for rows that are being handed on.
    memory_of_one: MemoryReservation,
}

impl Held {
    fn new(arrangement: &Arrangement, context: &TaskContext) -> Held {
        Held {
            batches: vec![],
            entries: vec![],
            partitions: Numbering::new(arrangement.partition.iter().copied()),
            value_bytes: 0,
            long_bytes: 0,
            memory: MemoryConsumer::new("partitions").with_can_spill(true).register(context.memory_pool()),
            memory_of_one: MemoryConsumer::new(WINDOW).register(context.memory_pool()),
        }
    }

    /// Tells whether there is room to go on.
    fn push(&mut self, arrangement: &Arrangement, rows: RecordBatch, spills: u64) -> Result<bool> {
        let rows = batch(&arrangement.schema, rows.columns().iter().map(compact).collect(), rows.num_rows())?;
        let keys = arrangement.partition.iter().zip(rows.columns()).map(|(ty, key)| Vector::from_arrow(key, *ty));
        let numbers = self.partitions.number(&Vec::from_iter(keys), rows.num_rows());
        let keys = numbers.iter().zip(arrangement.prefixes(&rows)?);
        let keys = keys.map(|(number, prefix)| u128::from(*number) << Entry::PREFIX_BITS | prefix >> u32::BITS);
        self.entries.extend(keys.zip(self.entries.len() as u32..).map(|(key, row)| Entry { key, row }));
        // A slice reports the whole buffer that it is cut from, so rows are counted by the width of their values.
        self.value_bytes += rows.num_rows() * (size_of::<u128>() * rows.num_columns() + WORKING_BYTES_A_ROW);
        self.long_bytes += rows.columns().iter().map(long_bytes).sum::<usize>();
        self.batches.push(rows);

        let bytes = self.value_bytes + self.long_bytes + self.partitions.size_bytes();
        let bytes_max = if spills == 0 { arrangement.thresholds.shrink(HELD_BYTES_MAX) } else { HELD_BYTES_MAX };
        if bytes <= bytes_max && (self.memory.try_resize(bytes).is_ok() || bytes < SCATTERED_BYTES_MIN) {
            self.memory_of_one.free();
            return Ok(true);
        } else if self.partitions.len() > 1 {
            return Ok(false);
        }
        self.memory.free();
        self.memory_of_one.try_resize(self.value_bytes).map_err(ours).map(|()| true)
    }

    fn sorted(self, arrangement: Arc<Arrangement>) -> Result<impl Iterator<Item = Result<RecordBatch>> + Send> {
        let Held { batches, mut entries, long_bytes, memory, memory_of_one, .. } = self;
        // They can no longer spill, so they take no share from an operator above that can.
        memory_of_one.grow(memory.free());
        drop(memory);
        let whole = |place: usize| concat(&Vec::from_iter(batches.iter().map(|rows| rows.column(place).as_ref())));
        let width = if batches.is_empty() { 0 } else { arrangement.schema.fields().len() };
        let columns: Vec<ArrayRef> = (0..width).map(whole).collect::<Result<_, _>>().map_err(ours)?;
        drop(batches);

        governor::checkpoint();
        entries.sort_unstable_by_key(|entry| entry.key);
        if !entries.is_empty() && !arrangement.order.is_empty() {
            let key =
                |(place, options): &(usize, _)| SortColumn { values: columns[*place].clone(), options: Some(*options) };
            let keys =
                LexicographicalComparator::try_new(&Vec::from_iter(arrangement.order.iter().map(key))).map_err(ours)?;
            for ties in entries.chunk_by_mut(|a, b| a.key == b.key).filter(|ties| ties.len() > 1) {
                ties.sort_unstable_by(|a, b| {
                    governor::checkpoint();
                    keys.compare(a.row as usize, b.row as usize)
                });
            }
        }
        let rows_max = (HANDED_BYTES_MAX * entries.len() / long_bytes.max(1)).clamp(1, BATCH_ROWS);
        let mut start = 0;
        Ok(std::iter::from_fn(move || {
            _ = &memory_of_one;
            let rest = entries.get(start..).filter(|rest| !rest.is_empty())?;
            let last = rest[rows_max.min(rest.len()) - 1].partition();
            let count = rest.partition_point(|entry| entry.partition() <= last);
            let places = UInt32Array::from_iter_values(rest[..count].iter().map(|entry| entry.row));
            start += count;
            let arrays = take_arrays(&columns, &places, None).map_err(ours);
            Some(
                arrays
                    .and_then(|arrays| batch(&arrangement.schema, arrays.iter().map(compact).collect(), places.len())),
            )
        }))
    }
}
