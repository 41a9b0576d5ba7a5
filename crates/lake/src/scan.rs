//! Reading some columns of a shard's share of a snapshot.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch, StringViewArray};
use arrow::datatypes::DataType;
use exact::{Bounds, Error, Result, Type, Vector};
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parquet::file::metadata::ColumnChunkMetaData;
use roaring::RoaringTreemap;

use crate::columns::Place;
use crate::lakes::Lakes;
use crate::parquet_file::{ParquetFile, batch_of, malformed, uuids_as_text};
use crate::snapshot::{DataFile, Snapshot, exactly};
use crate::stripes::{Share, Stripes};

/// How many footers and row groups are on their way while one is decoded.
const FOOTERS_AHEAD: usize = 8;
const ROW_GROUPS_AHEAD: usize = 4;
/// A larger row group is fetched only when it is needed, so that a scan holds little more than one.
const AHEAD_BYTES_MAX: u64 = 16 << 20;

/// Whether rows are wanted whose column at each position has these bounds.
pub type RowGroupTest = Arc<dyn Fn(&dyn Fn(usize) -> Bounds) -> bool + Send + Sync>;

impl Snapshot {
    /// The columns at these positions, in the types [`Type::arrow`], of at least those of the share's rows that pass.
    pub fn scan(
        self: Arc<Self>,
        lakes: Arc<Lakes>,
        share: Share,
        positions: &[usize],
        test: RowGroupTest,
    ) -> Result<BoxStream<'static, Result<RecordBatch>>> {
        let (stripes, files) = (Stripes::new(&self, share.shard_count), self.files_of(&share, &test));
        let scan = Scan::new(self, lakes, positions)?;
        let open = move |(extent, file): (Range<u64>, Arc<DataFile>)| {
            let (opening, shards, test) =
                (scheduler::adopt(scan.clone().open(file)), share.shards.clone(), test.clone());
            async move {
                let mut groups = opening.await??.row_groups(&test);
                groups.retain(|group| shards.contains(&stripes.shard_at(&extent, group.middle)));
                Result::<_>::Ok(stream::iter(groups.into_iter().map(Ok)))
            }
        };
        let fetch = |group: RowGroup| match group.bytes() <= AHEAD_BYTES_MAX {
            true => scheduler::adopt(group.fetch()).map(Result::flatten).left_future(),
            false => group.fetch().right_future(),
        };
        let groups = stream::iter(files).map(open).buffered(FOOTERS_AHEAD).try_flatten();
        Ok(groups.map_ok(fetch).try_buffered(ROW_GROUPS_AHEAD).try_flatten().boxed())
    }
}

/// Some columns of a snapshot.
pub(crate) struct Scan {
    snapshot: Arc<Snapshot>,
    lakes: Arc<Lakes>,
    positions: Vec<usize>,
    /// Where each is among the lake's columns.
    pub columns: Vec<usize>,
}

/// One of a scan's files.
pub(crate) struct OpenFile {
    scan: Arc<Scan>,
    file: Arc<DataFile>,
    parquet: Arc<ParquetFile>,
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
    first_row: u64,
    /// In bytes from the file's start.
    middle: u64,
}

impl Scan {
    pub fn new(snapshot: Arc<Snapshot>, lakes: Arc<Lakes>, positions: &[usize]) -> Result<Arc<Scan>> {
        let columns = positions.iter().map(|position| snapshot.shown[*position].clone()).try_collect()?;
        Ok(Arc::new(Scan { snapshot, lakes, positions: positions.to_vec(), columns }))
    }

    pub async fn open(self: Arc<Self>, file: Arc<DataFile>) -> Result<Arc<OpenFile>> {
        let parquet = file.object.open_for(&self.lakes.stores, &self.snapshot.columns).await?;
        if parquet.rows() != file.rows {
            return Err(file.object.file.changed());
        }
        let places: Vec<_> =
            self.columns.iter().map(|at| file.place_of(&self.snapshot.columns, *at, &parquet)).try_collect()?;
        let stored = |place: &Place| if let Place::Stored(field) = place { Some(*field) } else { None };
        let fields = places.iter().filter_map(stored).sorted().dedup().collect();
        Ok(Arc::new(OpenFile { deleted: file.deleted()?, scan: self, file, parquet, places, fields }))
    }

    /// Of the column at this place among its own.
    pub fn type_at(&self, at: usize) -> Type {
        self.snapshot.columns.all[self.columns[at]].ty
    }
}

impl OpenFile {
    /// Those that pass.
    pub fn row_groups(self: Arc<Self>, test: &RowGroupTest) -> Vec<RowGroup> {
        let noted = vec![OnceCell::new(); self.places.len()];
        let (mut groups, mut first_row, mut first_byte) = (vec![], 0, 0_u64);
        for (number, group) in self.parquet.row_groups().iter().enumerate() {
            let of_column = |position: usize| {
                let Some(at) = self.scan.positions.iter().position(|read| *read == position) else {
                    return Bounds::ANY;
                };
                match &self.places[at] {
                    Place::Constant(value) => exactly(value),
                    Place::Stored(field) => {
                        noted[at].get_or_init(|| self.parquet.bounds(*field, self.scan.type_at(at)))[number].clone()
                    }
                }
            };
            let bytes = group.compressed_size().max(0) as u64;
            if test(&of_column) {
                groups.push(RowGroup {
                    file: self.clone(),
                    number,
                    first_row,
                    middle: first_byte.saturating_add(bytes / 2),
                });
            }
            (first_row, first_byte) = (first_row + group.num_rows() as u64, first_byte.saturating_add(bytes));
        }
        groups
    }

    /// Those of a batch's rows that are not deleted. It starts at this row of the file.
    fn undeleted(&self, stored: RecordBatch, first_row: u64) -> Result<RecordBatch> {
        let mut deleted = self.deleted.iter();
        deleted.advance_to(first_row);
        let mut deleted =
            deleted.map(|row| (row - first_row) as usize).take_while(|row| *row < stored.num_rows()).peekable();
        if deleted.peek().is_none() {
            return Ok(stored);
        }
        let mut kept = BooleanBufferBuilder::new(stored.num_rows());
        kept.append_n(stored.num_rows(), true);
        deleted.for_each(|row| kept.set_bit(row, false));
        arrow::compute::filter_record_batch(&stored, &BooleanArray::new(kept.finish(), None)).map_err(Error::internal)
    }

    /// The scan's columns, from the file's fields.
    fn adopt(&self, stored: &RecordBatch) -> Result<RecordBatch> {
        let Scan { snapshot, columns, .. } = &*self.scan;
        let column = |(place, &position): (&Place, &usize)| {
            let column = &snapshot.columns.all[position];
            let array = match place {
                Place::Constant(value) => Ok(Vector::constant(value.clone(), column.ty, stored.num_rows()).to_arrow()),
                Place::Stored(field) => {
                    let array = stored.column(self.fields.partition_point(|at| at < field));
                    match &column.layout {
                        Some(layout) => layout.as_today(array).and_then(|array| converted(&array, column.ty)),
                        None => converted(array, column.ty),
                    }
                }
            };
            let array = array.and_then(|array| match array.null_count() > 0 && !self.file.bounds(position).nullable {
                true => Err(malformed("there is a NULL, and the statistics count none")),
                false => Ok(array),
            });
            array.map_err(|error| Error {
                message: format!("{}, in column \"{}\"", error.message, column.name),
                ..error
            })
        };
        batch_of(self.places.iter().zip(columns).map(column).try_collect()?, stored.num_rows())
    }
}

pub(crate) fn converted(array: &ArrayRef, ty: Type) -> Result<ArrayRef> {
    match array.data_type() {
        same if *same == ty.arrow() && (ty.is_integer() || ty == Type::Bool) => Ok(array.clone()),
        DataType::Utf8View if ty == Type::Text && !may_have_nul(array.as_string_view()) => Ok(array.clone()),
        DataType::FixedSizeBinary(16) => converted(&uuids_as_text(array), ty),
        _ => Ok(Vector::from_foreign(array, ty)?.to_arrow()),
    }
}

/// Short texts lie in their views, where all their bytes are tested at once.
fn may_have_nul(texts: &StringViewArray) -> bool {
    const ONES: u128 = u128::MAX / 0xff;
    texts.views().iter().enumerate().any(|(row, view)| match *view as u32 {
        bytes @ ..=12 => {
            let padded = view >> 32 | ONES << (8 * bytes);
            padded.wrapping_sub(ONES) & !padded & ONES << 7 != 0
        }
        _ => memchr::memchr(0, texts.value(row).as_bytes()).is_some(),
    })
}

impl RowGroup {
    fn bytes(&self) -> u64 {
        self.file.parquet.bytes_of(self.number, &self.file.fields, ColumnChunkMetaData::compressed_size)
    }

    pub async fn fetch(self) -> Result<impl Stream<Item = Result<RecordBatch>> + Send> {
        let RowGroup { file, number, mut first_row, .. } = self;
        let fetching = file.parquet.clone().fetch(number, file.fields.clone());
        let batches = fetching.await.map_err(|error| file.file.object.blame(error))?;
        Ok(stream::iter(batches.map(move |stored| {
            let adopted = stored.and_then(|stored| {
                let (start, rows) = (first_row, stored.num_rows() as u64);
                first_row += rows;
                file.adopt(&file.undeleted(stored, start)?)
            });
            adopted.map_err(|error| file.file.object.blame(error))
        })))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nul_is_found_at_any_place_of_any_text() {
        for bytes in 0..20 {
            let text = "\u{1}".repeat(bytes);
            assert!(!may_have_nul(&StringViewArray::from(vec![text.as_str(), "é"])));
            for at in 0..=bytes {
                assert!(may_have_nul(&StringViewArray::from(vec![format!("{}\0{}", &text[..at], &text[at..])])));
            }
        }
    }
}
