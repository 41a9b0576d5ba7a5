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
//!
//! The reader also skips the rows that have been deleted, but for the few files in which it [cannot skip](unskippable).

mod file;
mod row_filter;
mod row_groups;
mod unskippable;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::ScalarValue;
use datafusion::datasource::listing::PartitionedFile;
use datafusion::datasource::object_store::ObjectStoreUrl;
use datafusion::datasource::physical_plan::parquet::{ParquetAccessPlan, RowGroupAccess};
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
use self::unskippable::LiveRows;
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

/// What the reader does with the rows of a file that are deleted, or fail the row filter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Unwanted {
    Skipped,
    /// Each row then comes with its file's number and its place there, for [`LiveRows`].
    Decoded,
}

impl TableScan<'_> {
    /// An operator with the scan's columns, unless no row group can have a row that passes.
    pub async fn operator(&self, context: &TaskContext) -> Result<Option<Operator>> {
        let opening: Vec<_> = self.files.iter().map(|file| OpenFile::new(file, context)).collect();
        let files: Vec<OpenFile> = stream::iter(opening).buffered(FOOTERS_AT_ONCE).try_collect().await?;

        // One scan of DataFusion's takes files of one schema, but those written before a column was added lack it.
        let mut by_kind = BTreeMap::<(usize, Unwanted), Vec<PartitionedFile>>::new();
        for (number, file) in files.iter().enumerate() {
            let (unwanted, morsels) = self.morsels(number, file)?;
            if !morsels.is_empty() {
                by_kind.entry((file.stored_columns(), unwanted)).or_default().extend(morsels);
            }
        }
        let scans = by_kind.into_iter().map(|((_, unwanted), morsels)| self.scan_of(morsels, unwanted));
        let scans = scans.collect::<Result<Vec<_>>>()?;
        if scans.is_empty() { Ok(None) } else { UnionExec::try_new(scans).map(Some).map_err(ours) }
    }

    /// The file's share of the work, in units that the partitions take from one queue.
    fn morsels(&self, number: usize, file: &OpenFile) -> Result<(Unwanted, Vec<PartitionedFile>)> {
        let mut row_groups = row_groups::that_may_pass(file, self.columns, self.tests)?;
        let mut live = file.live_rows();
        row_groups.retain(|row_group| live[*row_group].should_scan());
        let constant = |(position, column): &(usize, Column)| {
            let array = Vector::constant(file.constant(*position)?.clone(), column.ty, 1).to_arrow();
            Some(ScalarValue::try_from_array(&array, 0).map_err(ours))
        };
        let mut constants: Vec<ScalarValue> = self.columns.iter().filter_map(constant).collect::<Result<_>>()?;
        let would_fail = |row_group: &usize| {
            (!self.row_filter.is_empty() || live[*row_group] != RowGroupAccess::Scan)
                && !unskippable::can_skip(file.footer.row_group(*row_group), self.columns)
        };
        let unwanted = if row_groups.iter().any(would_fail) { Unwanted::Decoded } else { Unwanted::Skipped };
        if unwanted == Unwanted::Decoded {
            live.fill(RowGroupAccess::Scan);
            constants.push((number as u64).into());
        }
        let morsel = |row_groups: &[usize]| {
            let mut access = ParquetAccessPlan::new_none(file.footer.num_row_groups());
            row_groups.iter().for_each(|row_group| access.set(*row_group, live[*row_group].clone()));
            file.partitioned().with_extension(access).with_partition_values(constants.clone())
        };
        let row_groups_a_morsel =
            if self.partitions == 1 { usize::MAX } else { row_groups.len().div_ceil(MORSELS_MAX).max(1) };
        Ok((unwanted, row_groups.chunks(row_groups_a_morsel).map(morsel).collect()))
    }

    /// DataFusion calls a column that is the same throughout a file a partition column, and puts it last.
    fn scan_of(&self, morsels: Vec<PartitionedFile>, unwanted: Unwanted) -> Result<Operator> {
        let footer = OpenFile::of(&morsels[0]).footer.file_metadata();
        let stored = parquet_to_arrow_schema(footer.schema_descr(), footer.key_value_metadata()).map_err(ours)?;
        let width = stored.fields().len();
        let (read, constant) = self.columns.split_at(self.columns.partition_point(|(position, _)| *position < width));
        let field = |(position, column): &(usize, Column)| Field::new(format!("c{position}"), column.ty.arrow(), true);
        let (constant, places): (Vec<_>, Vec<_>) =
            constant.iter().partition(|(position, _)| OpenFile::of(&morsels[0]).constant(*position).is_some());
        let mut constant_fields: Vec<_> = constant.into_iter().map(field).map(Arc::new).collect();
        let place_field = |field: Field| Arc::new(field.with_nullable(false).with_extension_type(RowNumber));
        let mut place_fields = Vec::from_iter(places.into_iter().map(field).map(place_field));
        if unwanted == Unwanted::Decoded {
            constant_fields.push(Arc::new(Field::new("file", DataType::UInt64, false)));
            if place_fields.is_empty() {
                place_fields.push(place_field(Field::new("place", DataType::Int64, false)));
            }
        }
        let made_up = width..width + constant_fields.len() + place_fields.len();
        let projection: Vec<usize> = read.iter().map(|(position, _)| *position).chain(made_up).collect();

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
        let row_filter = if unwanted == Unwanted::Skipped { &self.row_filter[..] } else { &[] };
        let predicate = row_filter::predicate(row_filter, reference);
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
        let scan = DataSourceExec::from_data_source(config);
        match unwanted {
            Unwanted::Skipped => Ok(scan),
            Unwanted::Decoded => LiveRows::after(scan, self.files, self.columns.len()),
        }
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
