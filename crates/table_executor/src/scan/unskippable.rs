//! Files in which the Parquet reader cannot skip rows.
//!
//! Integers are stored as differences, which wrap around. Where all of a block's are equal, the reader skips by
//! multiplying, and for 32 bits it refuses a product that does not fit, though the file is sound. The values on either
//! side of such a skip, or of a wrap within it, are over `i32::MAX` apart. So a row group's statistics tell where that can
//! happen. There all rows are decoded, and the deleted ones dropped afterwards.

use std::fmt::{self, Debug, Formatter};
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{filter_record_batch, max, min};
use arrow::datatypes::{Int64Type, UInt64Type};
use datafusion::execution::TaskContext;
use exact::{Column, Result};
use futures::StreamExt;
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::statistics::Statistics;

use super::{File, TableFile};
use crate::Batches;
use crate::failure::ours;
use crate::step::{Operator, Step, StepExec};

/// Whether any rows of these columns can be skipped. Our files have the statistics of every column.
pub(super) fn can_skip(row_group: &RowGroupMetaData, columns: &[(usize, Column)]) -> bool {
    let mut stored = columns.iter().filter_map(|(position, _)| row_group.columns().get(*position));
    stored.all(|column| match column.statistics() {
        Some(Statistics::Int32(values)) => values
            .min_opt()
            .zip(values.max_opt())
            .is_none_or(|(least, greatest)| greatest.checked_sub(*least).is_some()),
        _ => true,
    })
}

/// Drops the deleted rows from a scan whose last two columns are each row's file, by its number, and its place there.
pub(super) struct LiveRows {
    files: Vec<Arc<dyn File>>,
    /// The columns that it gives.
    kept: Vec<usize>,
}

impl LiveRows {
    /// With so many of the scan's columns, among which the file's number is not.
    pub fn after(scan: Operator, files: &[TableFile], columns: usize) -> Result<Operator> {
        let width = scan.schema().fields().len();
        let kept: Vec<_> = (0..width - 2).chain([width - 1]).take(columns).collect();
        let schema = Arc::new(scan.schema().project(&kept).map_err(ours)?);
        let files = files.iter().map(|it| it.file.clone()).collect();
        Ok(StepExec::operator(Arc::new(LiveRows { files, kept }), vec![scan], schema))
    }

    /// A scan's batch is of one file.
    fn of(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let [.., files, places] = batch.columns() else { unreachable!("the scan has both") };
        let (files, places) = (files.as_primitive::<UInt64Type>(), places.as_primitive::<Int64Type>());
        let rows = batch.project(&self.kept).map_err(ours)?;
        let Some((first, last)) = min(places).zip(max(places)) else { return Ok(rows) };
        let (first, end) = (first as usize, last as usize + 1);
        let mut is_live = BooleanBufferBuilder::new(end - first);
        for live in self.files[files.value(0) as usize].live_rows(first..end) {
            is_live.append_n(live.start - first - is_live.len(), false);
            is_live.append_n(live.len(), true);
        }
        is_live.resize(end - first);
        let keeps =
            BooleanBuffer::collect_bool(places.len(), |row| is_live.get_bit(places.value(row) as usize - first));
        filter_record_batch(&rows, &BooleanArray::new(keeps, None)).map_err(ours)
    }
}

impl Step for LiveRows {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, _: Arc<TaskContext>) -> Result<Batches> {
        Ok(inputs.remove(0).map(move |batch| self.of(&batch?)).boxed())
    }
}

impl Debug for LiveRows {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        f.write_str("LiveRows")
    }
}
