//! Reading a table's Parquet files, with DataFusion's scan.
//!
//! The quickest row is one that is never decoded. What the operators above will demand of the rows reaches the scan as
//! [`RowTest`]s: the conditions of filters, and the keys that joins have found on their other sides. They serve twice:
//!
//! 1. A row group is skipped if its statistics show that no row can pass. `exact` decides that, as it does for files.
//! 2. Tests that few rows pass become the reader's row filter. Their columns are decoded first, and the others only for
//!    the rows that are left.
//!
//! Neither is needed for a right answer, since the filters and joins still see every row that the scan lets through.

mod file;
mod row_filter;
mod row_groups;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::Field;
use datafusion::common::ScalarValue;
use datafusion::datasource::listing::PartitionedFile;
use datafusion::datasource::object_store::ObjectStoreUrl;
use datafusion::datasource::physical_plan::parquet::ParquetAccessPlan;
use datafusion::datasource::physical_plan::{FileGroup, FileScanConfigBuilder, ParquetSource};
use datafusion::datasource::source::DataSourceExec;
use datafusion::datasource::table_schema::TableSchema;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::union::UnionExec;
use exact::{Column, Result, Vector};
use futures::{StreamExt, TryStreamExt, stream};
use parquet::arrow::{RowNumber, parquet_to_arrow_schema};

pub use self::file::{File, TableFile};
use self::file::{OpenFile, Readers};
pub(crate) use self::row_filter::{RowTest, RowTests};
use crate::failure::ours;
use crate::step::Operator;

/// How many files' footers are read at once.
const FOOTERS_AT_ONCE: usize = 8;
/// Of one file. Each lists all the file's row groups, so one for each of those would take their number squared.
const MORSELS_MAX: usize = 64;

/// Some columns of some files.
pub(crate) struct TableScan<'a> {
    pub files: &'a [TableFile],
    /// Each with its position in the table. The positions ascend.
    pub columns: &'a [(usize, Column)],
    pub tests: &'a RowTests,
    /// Those of the tests that are worth a row filter, in the order in which to apply them.
    pub row_filter: Vec<RowTest>,
    pub partitions: usize,
}

impl TableScan<'_> {
    /// An operator with the scan's columns, unless no row group can have a row that passes.
    pub async fn operator(&self, context: &TaskContext) -> Result<Option<Operator>> {
        let opening: Vec<_> = self.files.iter().map(|file| OpenFile::new(file, context)).collect();
        let files: Vec<OpenFile> = stream::iter(opening).buffered(FOOTERS_AT_ONCE).try_collect().await?;

        // One scan of DataFusion's takes files of one schema, but those written before a column was added lack it.
        let mut by_width = BTreeMap::<usize, Vec<PartitionedFile>>::new();
        for file in files {
            let morsels = self.morsels(file.clone())?;
            if !morsels.is_empty() {
                by_width.entry(file.stored_columns()).or_default().extend(morsels);
            }
        }
        let scans = by_width.into_values().map(|morsels| self.scan_of(morsels)).collect::<Result<Vec<_>>>()?;
        if scans.is_empty() { Ok(None) } else { UnionExec::try_new(scans).map(Some).map_err(ours) }
    }

    /// The file's share of the work, in units that the partitions take from one queue.
    fn morsels(&self, file: OpenFile) -> Result<Vec<PartitionedFile>> {
        let mut row_groups = row_groups::that_may_pass(&file, self.columns, self.tests)?;
        let live = file.live_rows();
        row_groups.retain(|row_group| live[*row_group].should_scan());
        let constant = |(position, column): &(usize, Column)| {
            let array = Vector::constant(file.constant(*position)?.clone(), column.ty, 1).to_arrow();
            Some(ScalarValue::try_from_array(&array, 0).map_err(ours))
        };
        let constants: Vec<ScalarValue> = self.columns.iter().filter_map(constant).collect::<Result<_>>()?;
        let morsel = |row_groups: &[usize]| {
            let mut access = ParquetAccessPlan::new_none(file.footer.num_row_groups());
            row_groups.iter().for_each(|row_group| access.set(*row_group, live[*row_group].clone()));
            file.partitioned().with_extension(access).with_partition_values(constants.clone())
        };
        let row_groups_a_morsel =
            if self.partitions == 1 { usize::MAX } else { row_groups.len().div_ceil(MORSELS_MAX).max(1) };
        Ok(row_groups.chunks(row_groups_a_morsel).map(morsel).collect())
    }

    /// DataFusion calls a column that is the same throughout a file a partition column, and puts it last.
    fn scan_of(&self, morsels: Vec<PartitionedFile>) -> Result<Operator> {
        let footer = OpenFile::of(&morsels[0]).footer.file_metadata();
        let stored = parquet_to_arrow_schema(footer.schema_descr(), footer.key_value_metadata()).map_err(ours)?;
        let width = stored.fields().len();
        let (read, constant) = self.columns.split_at(self.columns.partition_point(|(position, _)| *position < width));
        let field = |(position, column): &(usize, Column)| Field::new(format!("c{position}"), column.ty.arrow(), true);
        let (constant, places): (Vec<_>, Vec<_>) =
            constant.iter().partition(|(position, _)| OpenFile::of(&morsels[0]).constant(*position).is_some());
        let constant_fields: Vec<_> = constant.into_iter().map(field).map(Arc::new).collect();
        let place_field = |column| Arc::new(field(column).with_nullable(false).with_extension_type(RowNumber));
        let place_fields = Vec::from_iter(places.into_iter().map(place_field));
        let projection: Vec<usize> =
            read.iter().map(|(position, _)| *position).chain(width..).take(self.columns.len()).collect();

        let stored = Arc::new(stored);
        let schema = TableSchema::builder(stored.clone())
            .with_table_partition_cols(constant_fields)
            .with_virtual_columns(place_fields)
            .build();
        let reference = |wanted: Column| -> Arc<dyn PhysicalExpr> {
            let place = self.columns.iter().position(|(_, column)| *column == wanted).expect("the scan has the column");
            let name = schema.table_schema().field(projection[place]).name();
            Arc::new(datafusion::physical_expr::expressions::Column::new(name, projection[place]))
        };
        let predicate = row_filter::predicate(&self.row_filter, reference);
        let mut source = ParquetSource::new(schema)
            .with_parquet_file_reader_factory(Arc::new(Readers))
            .with_enable_page_index(false)
            .with_bloom_filter_on_read(false)
            .with_pushdown_filters(true)
            .with_reorder_filters(false);
        if let Some(predicate) = predicate {
            source = source.with_predicate(predicate);
        }

        let morsels = morsels.into_iter().map(|morsel| morsel.with_arrow_schema(stored.clone()));
        let config = FileScanConfigBuilder::new(ObjectStoreUrl::local_filesystem(), Arc::new(source))
            .with_projection_indices(Some(projection))
            .map_err(ours)?
            .with_file_groups(deal(morsels, self.partitions))
            .build();
        Ok(DataSourceExec::from_data_source(config))
    }
}

/// Into at most so many groups, none of them empty.
fn deal(morsels: impl ExactSizeIterator<Item = PartitionedFile>, partitions: usize) -> Vec<FileGroup> {
    let mut groups = vec![FileGroup::default(); partitions.min(morsels.len())];
    for (morsel, group) in morsels.zip((0..groups.len()).cycle()) {
        groups[group].push(morsel);
    }
    groups
}
