//! The timestamps of Spark, Hive and Impala have nanoseconds, and are read in microseconds.

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Schema, TimeUnit, TimestampMicrosecondType, TimestampNanosecondType};
use exact::{Error, Result};
use futures::TryStreamExt;
use itertools::Itertools;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::{ParquetRecordBatchStreamBuilder, ProjectionMask};

use super::conventions::is_int96;
use super::{ParquetFile, contain};

impl ParquetFile {
    /// Fails if such a field loses digits as it is read. Only a second reading, in nanoseconds, tells.
    pub async fn check_nanoseconds(&self, field: usize) -> Result<()> {
        let stored = self.footer.parquet_schema();
        if !stored.root_schema().get_fields().get(field).is_some_and(|field| is_int96(field)) {
            return Ok(());
        }
        let read_in = |unit: TimeUnit| {
            let mut fields = self.footer.schema().fields().iter().map(|field| field.as_ref().clone()).collect_vec();
            fields[field].set_data_type(DataType::Timestamp(unit, None));
            let options = ArrowReaderOptions::new().with_schema(Schema::new(fields).into());
            let footer = ArrowReaderMetadata::try_new(self.footer.metadata().clone(), options)?;
            ParquetRecordBatchStreamBuilder::new_with_metadata(self.ranges.of(self.row_groups()), footer)
                .with_projection(ProjectionMask::roots(stored, [field]))
                .build()
        };
        let comparing = async {
            let (mut coarse, mut fine) = (read_in(TimeUnit::Microsecond)?, read_in(TimeUnit::Nanosecond)?);
            while let Some((coarse, fine)) = coarse.try_next().await?.zip(fine.try_next().await?) {
                // Past 2262 nanoseconds wrap around, and so does the product.
                let kept = coarse.column(0).as_primitive::<TimestampMicrosecondType>().iter();
                let kept = kept.map(|micros| micros.map(|micros| micros.wrapping_mul(1000)));
                if kept.ne(fine.column(0).as_primitive::<TimestampNanosecondType>()) {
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
