//! Rows as Arrow has them, for DataFusion, for Parquet and for other nodes.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Schema};
use arrow::ipc::CompressionType;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use exact::{Error, Result, Type, Vector};
use serde::{Deserialize, Serialize};
use term_executor::Batch;

use crate::budget::Held;

/// A large result is megabytes from every node, and pings queue behind it. An answer is not.
const COMPRESSED_ROWS_MIN: usize = 10_000;

pub fn to_arrow(batch: &Batch) -> RecordBatch {
    assemble(batch, Vector::to_arrow)
}

fn assemble(batch: &Batch, array: impl Fn(&Vector) -> ArrayRef) -> RecordBatch {
    let schema = table_executor::schema(batch.columns.iter().map(|column| column.ty));
    let options = RecordBatchOptions::new().with_row_count(Some(batch.rows));
    RecordBatch::try_new_with_options(schema, batch.columns.iter().map(array).collect(), &options)
        .expect("a batch's columns are of one length")
}

pub fn from_arrow(batch: &RecordBatch, types: &[Type]) -> Batch {
    let columns = batch.columns().iter().zip(types).map(|(array, ty)| Vector::from_arrow(array, *ty)).collect();
    Batch { rows: batch.num_rows(), columns }
}

/// A view keeps all the buffers that it was cut from. This keeps only what it shows.
pub(crate) fn compacted(array: &ArrayRef) -> ArrayRef {
    match array.data_type() {
        DataType::Utf8View => Arc::new(array.as_string_view().gc()),
        DataType::BinaryView => Arc::new(array.as_binary_view().gc()),
        _ => array.clone(),
    }
}

/// The same for each column.
pub fn compacted_rows(rows: &RecordBatch) -> RecordBatch {
    RecordBatch::try_new(rows.schema(), rows.columns().iter().map(compacted).collect()).expect("the rows are the same")
}

/// As a stream of Arrow's.
pub(crate) fn encode_rows(
    schema: &Schema,
    batches: impl IntoIterator<Item = RecordBatch>,
    is_compressed: bool,
) -> Result<Bytes> {
    let options = IpcWriteOptions::default().try_with_compression(is_compressed.then_some(CompressionType::LZ4_FRAME));
    let writer = options.and_then(|options| StreamWriter::try_new_with_options(vec![], schema, options));
    let mut writer = writer.map_err(Error::internal)?;
    batches.into_iter().try_for_each(|batch| writer.write(&batch)).map_err(Error::internal)?;
    Ok(writer.into_inner().map_err(Error::internal)?.into())
}

/// Rows on their way to another node.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Packed {
    types: Vec<Type>,
    ipc: Bytes,
    segments: Vec<Bytes>,
}

impl Packed {
    pub fn new(held: &Held) -> Result<Packed> {
        let (batches, segments) = held.contents();
        let types: Vec<_> = batches.iter().take(1).flat_map(|batch| &batch.columns).map(|column| column.ty).collect();
        let is_large = batches.iter().map(|batch| batch.rows).sum::<usize>() >= COMPRESSED_ROWS_MIN;
        let batches = batches.iter().map(|batch| assemble(batch, |column| compacted(&column.to_arrow())));
        Ok(Packed { ipc: encode_rows(&table_executor::schema(types.clone()), batches, is_large)?, types, segments })
    }

    pub fn unpack(&self, mut into: Held) -> Result<Held> {
        for batch in StreamReader::try_new(&self.ipc[..], None).map_err(Error::internal)? {
            into.push(from_arrow(&batch.map_err(Error::internal)?, &self.types))?;
        }
        self.segments.iter().try_for_each(|segment| into.push_segment(segment.clone()))?;
        Ok(into)
    }
}
