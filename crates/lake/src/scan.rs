//! Reading some columns of a shard's share of a snapshot.
//!
//! A lake's rows lie anywhere, so any node may read any of them, and all that matters is that each is read once. The files
//! are laid end to end and cut into *stripes*, which are dealt to the shards in turn. A row group belongs to the stripe
//! that its middle lies in. A small file goes whole by its own middle, so that only one shard has to open it.
//!
//! ```text
//! files     |  a  | b |          c          | d |
//! stripes   | shard 0   | shard 1   | shard 2   |     a, b → 0;  c's row groups → 0, 1, 2;  d → 2
//! ```

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema};
use exact::{Bounds, Code, Error, Result, Type, Vector};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, RowSelection};
use parquet::errors::ParquetError;
use roaring::RoaringTreemap;
use tokio_util::task::AbortOnDropHandle;

use crate::footer::Place;
use crate::lakes::Lakes;
use crate::object::{ParquetFile, contain_panics, damaged};
use crate::snapshot::{DataFile, Snapshot};

/// A query of a few days should keep many shards busy, so a long table has many stripes for each.
const STRIPE_BYTES_MAX: u64 = 128 << 20;
const SMALL_FILE_BYTES: u64 = 4 << 20;
/// How many footers and row groups are on their way while one is decoded. Row groups take memory.
const FOOTERS_AHEAD: usize = 8;
const ROW_GROUPS_AHEAD: usize = 2;
const BATCH_ROWS_MAX: u64 = 8192;
const BATCH_BYTES: u64 = 1 << 20;

/// Whether rows are wanted whose column at each position has these bounds.
pub type RowGroupTest = Arc<dyn Fn(&dyn Fn(usize) -> Bounds) -> bool + Send + Sync>;

/// The rows of some shards.
#[derive(Clone)]
pub struct Share {
    pub shards: Vec<u32>,
    /// Among how many the rows are dealt.
    pub shard_count: u32,
}

/// Deals the files of one snapshot.
#[derive(Clone, Copy)]
struct Stripes {
    bytes: u64,
    shard_count: u64,
}

impl Stripes {
    fn new(snapshot: &Snapshot, shard_count: u32) -> Stripes {
        let shard_count = u64::from(shard_count);
        let all_bytes = snapshot.files.iter().map(|file| file.object.bytes).sum::<u64>().max(1);
        let turns = all_bytes.div_ceil(shard_count * STRIPE_BYTES_MAX);
        Stripes { bytes: all_bytes.div_ceil(shard_count * turns), shard_count }
    }

    /// The shard of a row group whose middle is so far into a file.
    fn shard_at(self, file: &Range<u64>, offset: u64) -> u32 {
        let length = file.end - file.start;
        let offset = if length <= SMALL_FILE_BYTES { length / 2 } else { offset.min(length - 1) };
        ((file.start + offset) / self.bytes % self.shard_count) as u32
    }

    /// The shards that may have some of a file.
    fn shards_of(self, file: &Range<u64>) -> impl Iterator<Item = u32> {
        let length = file.end - file.start;
        let offsets = (0..length).step_by(self.bytes as usize).take(self.shard_count as usize);
        offsets.chain([length]).map(move |offset| self.shard_at(file, offset))
    }
}

impl Snapshot {
    /// The files that pass, each with its place when all are laid end to end.
    fn laid_out(&self, test: &RowGroupTest) -> impl Iterator<Item = (&Arc<DataFile>, Range<u64>)> {
        let mut end = 0;
        let laid_out = self.files.iter().map(move |file| {
            end += file.object.bytes;
            (file, end - file.object.bytes..end)
        });
        laid_out.filter(|(file, _)| test(&|position| file.bounds[position].clone()))
    }

    /// The shards that may have rows which pass, some of them more than once.
    pub fn shards_with(&self, test: &RowGroupTest, shard_count: u32) -> Vec<u32> {
        let stripes = Stripes::new(self, shard_count);
        self.laid_out(test).flat_map(|(_, extent)| Vec::from_iter(stripes.shards_of(&extent))).collect()
    }

    /// The columns at these positions, in the types [`Type::arrow`], of at least those of the share's rows that pass.
    /// If the snapshot was pinned, a file that was written after that time counts as changed.
    pub fn scan(
        self: Arc<Self>,
        lakes: Lakes,
        share: Share,
        positions: &[usize],
        test: RowGroupTest,
        pinned_at: Option<i64>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let stripes = Stripes::new(&self, share.shard_count);
        let is_ours = |extent: &Range<u64>| stripes.shards_of(extent).any(|shard| share.shards.contains(&shard));
        let files = self.laid_out(&test).filter(|(_, extent)| is_ours(extent));
        let files: Vec<_> = files.map(|(file, extent)| (file.clone(), extent)).collect();
        let scan = Arc::new(Scan { snapshot: self, lakes, positions: positions.to_vec(), pinned_at });
        let open = move |(file, extent): (Arc<DataFile>, Range<u64>)| {
            let (opening, shards, test) = (ahead(scan.clone().open(file)), share.shards.clone(), test.clone());
            async move {
                let mut groups = opening.await?.row_groups(&test)?;
                groups.retain(|group| shards.contains(&stripes.shard_at(&extent, group.middle)));
                Result::<_>::Ok(stream::iter(groups.into_iter().map(Ok)))
            }
        };
        let groups = stream::iter(files).map(open).buffered(FOOTERS_AHEAD).try_flatten();
        let fetched = groups.map_ok(|group: RowGroup| ahead(group.fetch())).try_buffered(ROW_GROUPS_AHEAD);
        fetched.map_ok(Decoder::batches).try_flatten().boxed()
    }
}

/// Moves bytes on the network's threads, while the caller decodes those that have come.
fn ahead<T: Send + 'static>(
    fetching: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> {
    let task = AbortOnDropHandle::new(tokio::spawn(fetching));
    async { task.await.map_err(Error::internal)? }
}

/// Some columns of a snapshot.
pub(crate) struct Scan {
    pub snapshot: Arc<Snapshot>,
    pub lakes: Lakes,
    pub positions: Vec<usize>,
    pub pinned_at: Option<i64>,
}

/// One of a scan's files.
pub(crate) struct OpenFile {
    scan: Arc<Scan>,
    file: Arc<DataFile>,
    parquet: ParquetFile,
    /// For each of the scan's columns.
    places: Vec<Place>,
    /// The fields that are read, ascending.
    fields: Vec<usize>,
    deleted: RoaringTreemap,
}

pub(crate) struct RowGroup {
    file: Arc<OpenFile>,
    number: usize,
    /// Counted from the file's first.
    rows: Range<u64>,
    /// In bytes from the file's start.
    middle: u64,
}

impl Scan {
    pub async fn open(self: Arc<Self>, file: Arc<DataFile>) -> Result<Arc<OpenFile>> {
        let parquet = ParquetFile::open_as_of(&self.lakes, &file.object, self.pinned_at.unwrap_or(i64::MAX)).await?;
        if parquet.row_count() != file.rows {
            return Err(file.object.changed());
        }
        let place =
            |position: &usize| parquet.place_of(&file.object, &self.snapshot.columns, *position, &file.constants);
        let places = self.positions.iter().map(place).collect::<Result<Vec<_>>>()?;
        let stored = |place: &Place| if let Place::Stored(field) = place { Some(*field) } else { None };
        let mut fields: Vec<_> = places.iter().filter_map(stored).collect();
        fields.sort_unstable();
        fields.dedup();
        Ok(Arc::new(OpenFile { deleted: file.deleted()?, scan: self, file, parquet, places, fields }))
    }
}

impl OpenFile {
    /// Those that pass.
    pub fn row_groups(self: Arc<Self>, test: &RowGroupTest) -> Result<Vec<RowGroup>> {
        let Scan { snapshot, positions, .. } = &*self.scan;
        let bounds: Vec<_> = positions.iter().map(|_| std::cell::OnceCell::new()).collect();
        let (mut groups, mut first_row, mut first_byte) = (vec![], 0, 0u64);
        for (number, group) in self.parquet.row_groups().iter().enumerate() {
            let of_column = |position: usize| {
                let Some(at) = positions.iter().position(|read| *read == position) else { return Bounds::ANY };
                let read = || self.parquet.bounds(&self.places[at], snapshot.columns[position].ty);
                bounds[at].get_or_init(read)[number].clone()
            };
            let rows = first_row..first_row + group.num_rows().max(0) as u64;
            let bytes = group.compressed_size().max(0) as u64;
            let middle = first_byte.saturating_add(bytes / 2);
            (first_row, first_byte) = (rows.end, first_byte.saturating_add(bytes));
            if test(&of_column) {
                groups.push(RowGroup { file: self.clone(), number, rows, middle });
            }
        }
        Ok(groups)
    }

    /// The scan's columns, from so many rows of the file's fields.
    fn adopt(&self, stored: &[ArrayRef], rows: usize) -> Result<RecordBatch> {
        let Scan { snapshot, positions, .. } = &*self.scan;
        let column = |(place, position): (&Place, &usize)| {
            let column = &snapshot.columns[*position];
            let array = match place {
                Place::Constant(value) => Ok(Vector::constant(value.clone(), column.ty, rows).to_arrow()),
                Place::Stored(field) => converted(&stored[self.fields.partition_point(|at| at < field)], column.ty),
            };
            let array = array.and_then(|array| match column.not_null && array.null_count() > 0 {
                true => Err(Error::new(Code::NOT_NULL, "a required value is NULL")),
                false => Ok(array),
            });
            let address = &self.file.object.address;
            array.map_err(|error| damaged(address, format_args!("{}, in column \"{}\"", error.message, column.name)))
        };
        let arrays = self.places.iter().zip(positions).map(column).collect::<Result<Vec<_>>>()?;
        let fields = arrays.iter().map(|array| Field::new("", array.data_type().clone(), true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        RecordBatch::try_new_with_options(schema, arrays, &options).map_err(Error::internal)
    }
}

fn converted(array: &ArrayRef, ty: Type) -> Result<ArrayRef> {
    if *array.data_type() == ty.arrow() && (ty.is_integer() || ty == Type::Bool) {
        return Ok(array.clone());
    }
    Ok(Vector::from_foreign(array, ty)?.to_arrow())
}

impl RowGroup {
    pub async fn fetch(self) -> Result<Decoder> {
        let RowGroup { file, number, rows, .. } = self;
        let all_rows = (rows.end - rows.start) as usize;
        let kept = kept_ranges(&file.deleted, rows);
        let rows_left = kept.iter().map(Range::len).sum();
        let group = &file.parquet.row_groups()[number];
        let fields = file.parquet.only(file.fields.iter().copied());
        let read = group.columns().iter().enumerate().filter(|(leaf, _)| fields.leaf_included(*leaf));
        // With dictionaries, a few bytes in the file may stand for much text.
        let bytes = read.map(|(_, chunk)| chunk.unencoded_byte_array_data_bytes().unwrap_or(chunk.uncompressed_size()));
        let row_bytes = bytes.fold(0, i64::saturating_add).max(0) as u64 / all_rows.max(1) as u64;
        let batch_rows = (BATCH_BYTES / row_bytes.max(1)).clamp(1, BATCH_ROWS_MAX) as usize;
        if file.fields.is_empty() || rows_left == 0 {
            return Ok(Decoder { file, reader: None, rows_left, batch_rows });
        }
        let mut builder = file.parquet.rows().with_row_groups(vec![number]).with_projection(fields);
        if rows_left < all_rows {
            builder = builder.with_row_selection(RowSelection::from_consecutive_ranges(kept.into_iter(), all_rows));
        }
        let fetching = async { builder.with_batch_size(batch_rows).build()?.next_row_group().await };
        let reader = contain_panics(&file.file.object.address, fetching).await?;
        Ok(Decoder { file, reader, rows_left, batch_rows })
    }
}

/// The runs of these rows that are not deleted, counted from the first.
fn kept_ranges(deleted: &RoaringTreemap, rows: Range<u64>) -> Vec<Range<usize>> {
    let mut deleted = deleted.iter();
    deleted.advance_to(rows.start);
    let (mut kept, mut start) = (vec![], rows.start);
    for end in deleted.take_while(|row| *row < rows.end).chain([rows.end]) {
        kept.extend((start < end).then(|| (start - rows.start) as usize..(end - rows.start) as usize));
        start = end + 1;
    }
    kept
}

/// A row group whose bytes are at hand.
pub(crate) struct Decoder {
    file: Arc<OpenFile>,
    /// Absent if no field is read.
    reader: Option<ParquetRecordBatchReader>,
    rows_left: usize,
    batch_rows: usize,
}

impl Decoder {
    pub fn batches(self) -> BoxStream<'static, Result<RecordBatch>> {
        stream::try_unfold(self, |mut decoder| async { Ok(decoder.next().await?.map(|batch| (batch, decoder))) })
            .boxed()
    }

    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        let Decoder { file, reader, rows_left, batch_rows } = self;
        if *rows_left == 0 {
            return Ok(None);
        }
        let (stored, rows) = if file.fields.is_empty() {
            (vec![], *batch_rows.min(rows_left))
        } else {
            let address = &file.file.object.address;
            let decoding = async { reader.as_mut().and_then(Iterator::next).transpose().map_err(ParquetError::from) };
            let batch = contain_panics(address, decoding).await?.filter(|batch| batch.num_rows() <= *rows_left);
            let batch = batch.ok_or_else(|| damaged(address, "it has not the rows that its footer counts"))?;
            (batch.columns().to_vec(), batch.num_rows())
        };
        *rows_left -= rows;
        file.adopt(&stored, rows).map(Some)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shard_of_any_row_group_opens_its_file() {
        for (stripe_bytes, shard_count) in [(1 << 20, 3), (5 << 20, 7), (100 << 20, 2), (1 << 20, 200)] {
            let stripes = Stripes { bytes: stripe_bytes + 13, shard_count };
            for file in [0..100, 777..(4 << 20) + 777, 3 << 20..40 << 20, 99 << 20..104 << 20] {
                let opening = Vec::from_iter(stripes.shards_of(&file));
                let offsets = (0..file.end - file.start + 5000).step_by(4999);
                assert!(offsets.map(|offset| stripes.shard_at(&file, offset)).all(|shard| opening.contains(&shard)));
            }
        }
    }

    #[test]
    fn deleted_rows_are_counted_from_the_start_of_the_file() {
        let deleted = RoaringTreemap::from_iter([1, 10, 13, 14, 19, 20]);
        assert_eq!(kept_ranges(&deleted, 10..20), [1..3, 5..9]);
        assert!(kept_ranges(&deleted, 13..15).is_empty());
        assert_eq!(kept_ranges(&deleted, 21..25), vec![0..4; 1]);
    }
}
