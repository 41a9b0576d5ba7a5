//! Skipping row groups by the least and greatest values that a file's footer gives for them.

use std::collections::BTreeMap;

use exact::{Bounds, Column, Result, Type, Vector};
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;

use super::RowTests;
use super::file::OpenFile;
use crate::failure::ours;

/// The numbers of the row groups that may have a row that passes all tests. Those read only these `columns`.
pub(super) fn that_may_pass(file: &OpenFile, columns: &[(usize, Column)], tests: &RowTests) -> Result<Vec<usize>> {
    let mut bounds = BTreeMap::new();
    for (position, column) in columns.iter().filter(|(_, column)| tests.reads(*column)) {
        bounds.insert(*column, bounds_of_each(file, *position, column.ty)?);
    }
    let may_pass = |row_group: &usize| tests.may_pass(&|column| bounds[&column][*row_group].clone());
    Ok((0..file.footer.num_row_groups()).filter(may_pass).collect())
}

/// For each row group, what is certain of the column at this position.
fn bounds_of_each(file: &OpenFile, position: usize, ty: Type) -> Result<Vec<Bounds>> {
    let row_groups = file.footer.row_groups();
    if let Some(value) = file.constant(position) {
        return Ok(vec![Bounds::between(value.clone(), value.clone(), value.is_null()); row_groups.len()]);
    }
    if !has_statistics(ty) || position >= file.stored_columns() {
        return Ok(vec![Bounds::ANY; row_groups.len()]);
    }
    let stored = file.footer.file_metadata().schema_descr();
    let schema = arrow::datatypes::Schema::new(vec![arrow::datatypes::Field::new(
        stored.column(position).name(),
        ty.arrow(),
        true,
    )]);
    let statistics = StatisticsConverter::from_column_index(position, schema.field(0), stored).map_err(ours)?;
    let least = Vector::from_arrow(&statistics.row_group_mins(row_groups).map_err(ours)?, ty);
    let greatest = Vector::from_arrow(&statistics.row_group_maxes(row_groups).map_err(ours)?, ty);
    let bounds = |(number, row_group): (usize, &parquet::file::metadata::RowGroupMetaData)| {
        let nulls = row_group.column(position).statistics().and_then(|statistics| statistics.null_count_opt());
        Bounds::between(least.value(number), greatest.value(number), nulls != Some(0))
    };
    Ok(row_groups.iter().enumerate().map(bounds).collect())
}

/// Whether Parquet orders the type as SQL does. It passes over a float's NaN, and cuts long numerics short.
fn has_statistics(ty: Type) -> bool {
    ty.is_integer()
        || ty.is_moment()
        || (ty.is_held_as_text() && !ty.is_nested() && !ty.has_synonyms())
        || matches!(ty, Type::Bool | Type::Decimal { precision: Some(_), .. })
}
