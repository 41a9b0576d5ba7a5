//! The timestamps of Spark, Hive and Impala have nanoseconds, and are read in microseconds.

use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, Schema, TimeUnit, TimestampMicrosecondType, TimestampNanosecondType};
use exact::{Error, Result, Vector};
use futures::TryStreamExt;
use itertools::Itertools;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::{ParquetRecordBatchStreamBuilder, ProjectionMask};

use super::conventions::{is_int96, leaves};
use super::{ParquetFile, contain};
use crate::nested::{parts_of, with_types};

impl ParquetFile {
    /// Fails if such a field loses digits as it is read. Only a second reading, in nanoseconds, tells.
    pub async fn check_nanoseconds(&self, field: usize) -> Result<()> {
        let stored = self.footer.parquet_schema();
        let leaves = stored.root_schema().get_fields().get(field).map_or(vec![], |field| leaves(field));
        let are_int96 = leaves.into_iter().map(is_int96).collect_vec();
        if !are_int96.contains(&true) {
            return Ok(());
        }
        let read_in = |unit: TimeUnit| {
            let mut fields = self.footer.schema().fields().iter().map(|field| field.as_ref().clone()).collect_vec();
            let ty = in_unit(fields[field].data_type(), unit, &mut are_int96.iter());
            fields[field].set_data_type(ty);
            let options = ArrowReaderOptions::new().with_schema(Schema::new(fields).into());
            let footer = ArrowReaderMetadata::try_new(self.footer.metadata().clone(), options)?;
            ParquetRecordBatchStreamBuilder::new_with_metadata(self.ranges.of(self.row_groups()), footer)
                .with_projection(ProjectionMask::roots(stored, [field]))
                .build()
        };
        let comparing = async {
            let (mut coarse, mut fine) = (read_in(TimeUnit::Microsecond)?, read_in(TimeUnit::Nanosecond)?);
            while let Some((coarse, fine)) = coarse.try_next().await?.zip(fine.try_next().await?) {
                if !are_alike(coarse.column(0), fine.column(0)) {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        if contain(comparing).await? {
            return Ok(());
        }
        let error = crate::kept::nanoseconds_refusal();
        Err(Error { message: format!("{}, in column \"{}\"", error.message, self.fields[field].name), ..error })
    }
}

/// The same type, with this unit for those of its leaves that `are_int96`.
fn in_unit(ty: &DataType, unit: TimeUnit, are_int96: &mut std::slice::Iter<bool>) -> DataType {
    if ty.is_nested() {
        let parts = parts_of(ty).iter().map(|part| in_unit(part.data_type(), unit, are_int96)).collect_vec();
        return with_types(ty, parts.into_iter());
    }
    if are_int96.next() == Some(&true) { DataType::Timestamp(unit, None) } else { ty.clone() }
}

/// Whether the two readings of a field have the same instants.
fn are_alike(coarse: &dyn Array, fine: &dyn Array) -> bool {
    let times = coarse.as_primitive_opt::<TimestampMicrosecondType>();
    if let Some((coarse, fine)) = times.zip(fine.as_primitive_opt::<TimestampNanosecondType>()) {
        // Past 2262 nanoseconds wrap around, and so does the product.
        return coarse.iter().map(|micros| micros.map(|micros| micros.wrapping_mul(1000))).eq(fine);
    }
    let [coarse, fine] = [coarse, fine].map(|array| Vector::foreign_parts(array).unwrap_or_default());
    coarse.iter().zip(&fine).all(|(coarse, fine)| are_alike(coarse, fine))
}
