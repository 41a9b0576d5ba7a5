//! What a file's footer tells of its values.

use arrow::array::Array;
use exact::{Bounds, Type, Value, Vector};
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::file::metadata::RowGroupMetaData;

use super::conventions::is_int96;
use super::{ParquetFile, unless_it_panics};

/// A longer text is no bound. A snapshot holds every file's.
const BOUND_BYTES_MAX: usize = 64;

/// The first value of another program's array, if a column of this type can hold it.
pub(crate) fn value_of(array: &dyn Array, ty: Type) -> Option<Value> {
    Some(Vector::from_foreign(array, ty).ok()?.value(0))
}

/// Bounds from what a writer noted. Writers pass over a float's NaN, which SQL counts as the greatest, and differ on the
/// order of UUIDs.
pub(crate) fn noted_bounds(ends: [Option<Value>; 2], nulls: Option<u64>, ty: Type) -> Bounds {
    // What is noted of a list or a struct is of its parts, and the texts of any coded type sort otherwise than its values.
    if ty.is_nested() || ty.is_coded() {
        return Bounds::ANY;
    }
    let is_long = |value: &Value| matches!(value, Value::Text(text) if text.len() > BOUND_BYTES_MAX);
    let is_usable = |value: &Value| !ty.is_float() && ty != Type::Uuid && !is_long(value);
    let [least, greatest] = ends.map(|end| end.filter(is_usable).unwrap_or(Value::Null));
    let mut bounds = Bounds::between(least, greatest, nulls != Some(0));
    bounds.range.take_if(|(least, greatest)| least.compare(greatest).is_gt());
    bounds
}

impl ParquetFile {
    /// For each row group, what is certain of a field once it has this type.
    pub(crate) fn bounds(&self, field: usize, ty: Type) -> Vec<Bounds> {
        let noted = unless_it_panics(|| self.noted(field, ty)).flatten();
        noted.unwrap_or_else(|| vec![Bounds::ANY; self.row_groups().len()])
    }

    fn noted(&self, field: usize, ty: Type) -> Option<Vec<Bounds>> {
        let (groups, stored, read) =
            (self.row_groups(), self.footer.parquet_schema(), self.footer.schema().fields().get(field)?);
        let leaf = (0..stored.num_columns()).find(|leaf| stored.get_column_root_idx(*leaf) == field)?;
        let converter = StatisticsConverter::from_column_index(leaf, read, stored).ok()?;
        let ends = [converter.row_group_mins(groups).ok()?, converter.row_group_maxes(groups).ok()?];
        // Before Arrow 4, its writer misordered decimals.
        let writer = self.footer.metadata().file_metadata().created_by().unwrap_or_default();
        let is_misordered = (ty.is_numeric() && writer.starts_with("parquet-cpp version"))
            || (ty.is_moment() && !self.conventions[field].keeps_order())
            || !self.conventions[field].is_literal()
            || read.data_type().is_floating()
            || is_int96(stored.get_column_root(leaf));
        let bounds = |(number, group): (usize, &RowGroupMetaData)| {
            let Some(noted) = group.column(leaf).statistics() else { return Bounds::ANY };
            // Old writers compared all bytes as signed, whatever they stood for.
            let is_ordered = !is_misordered && !noted.is_min_max_deprecated();
            let ends = ends.each_ref().map(|ends| is_ordered.then(|| value_of(&ends.slice(number, 1), ty)).flatten());
            noted_bounds(ends, noted.null_count_opt(), ty)
        };
        Some(groups.iter().enumerate().map(bounds).collect())
    }
}
