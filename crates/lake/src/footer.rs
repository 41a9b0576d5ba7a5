//! Matching a Parquet file's columns to a table's, which may have been renamed, added or widened since it was written.

use std::collections::BTreeMap;

use arrow::array::Array;
use arrow::datatypes::{DataType, Field};
use exact::{Bounds, Code, Error, Result, Type, Value, Vector};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::file::metadata::RowGroupMetaData;

use crate::object::{Object, ParquetFile};
use crate::snapshot::{Column, DataFile, exactly};
use crate::statistics::spanning;

/// A longer text is no bound. A snapshot holds every file's.
const BOUND_BYTES_MAX: usize = 64;

/// Where a file has one of the table's columns.
pub(crate) enum Place {
    /// In the field with this number.
    Stored(usize),
    Constant(Value),
}

/// The type of ours that holds a file's values, if one does.
pub(crate) fn type_of(stored: &DataType) -> Option<Type> {
    use DataType::*;
    Some(match *stored {
        Boolean => Type::Bool,
        Int8 | UInt8 | Int16 => Type::Int2,
        UInt16 | Int32 => Type::Int4,
        UInt32 | Int64 => Type::Int8,
        UInt64 => Type::Decimal { precision: Some(20), scale: 0 },
        Float16 | Float32 => Type::Float4,
        Float64 => Type::Float8,
        Decimal32(precision, scale @ 0..) | Decimal64(precision, scale @ 0..) | Decimal128(precision, scale @ 0..) => {
            Type::Decimal { precision: Some(precision), scale: scale as u16 }
        }
        Decimal256(precision, scale @ 0..) => {
            Type::Decimal { precision: (precision <= 38).then_some(precision), scale: scale as u16 }
        }
        Utf8 | LargeUtf8 | Utf8View => Type::Text,
        Date32 | Date64 => Type::Date,
        Timestamp(_, None) => Type::Timestamp,
        Timestamp(_, Some(_)) => Type::Timestamptz,
        Time32(_) | Time64(_) => Type::Time,
        FixedSizeBinary(16) => Type::Uuid,
        _ => return None,
    })
}

/// Whether a cast from one type to the other keeps each value, or else fails.
pub(crate) fn is_lossless(from: Type, to: Type) -> bool {
    match (from, to) {
        (Type::Decimal { scale: from, .. }, Type::Decimal { scale: to, .. }) => from <= to,
        (Type::Float4 | Type::Int2 | Type::Int4, Type::Float8) => true,
        (_, Type::Timestamp | Type::Timestamptz) => from.is_moment(),
        _ => from == to || (from.is_integer() && (to.is_integer() || to.is_numeric())),
    }
}

/// The first value of another program's array, if it is one of this type.
pub(crate) fn value_of(array: &dyn Array, ty: Type) -> Option<Value> {
    let fits = array.data_type().is_null() || is_lossless(type_of(array.data_type())?, ty);
    Some(Vector::from_foreign(array, ty).ok().filter(|_| fits)?.value(0))
}

/// Bounds from what a writer noted. Writers pass over a float's NaN, which SQL counts as the greatest.
pub(crate) fn noted_bounds(least: Option<Value>, greatest: Option<Value>, nulls: Option<u64>) -> Bounds {
    let usable = |value: Option<Value>| match value {
        Some(Value::Text(text)) if text.len() > BOUND_BYTES_MAX => Value::Null,
        Some(Value::Float(_)) | None => Value::Null,
        Some(value) => value,
    };
    let mut bounds = Bounds::between(usable(least), usable(greatest), nulls != Some(0));
    bounds.range.take_if(|(least, greatest)| least.compare(greatest).is_gt());
    bounds
}

impl ParquetFile {
    pub(crate) fn row_groups(&self) -> &[RowGroupMetaData] {
        self.footer.metadata().row_groups()
    }

    pub(crate) fn row_count(&self) -> u64 {
        self.row_groups().iter().map(|group| group.num_rows().max(0) as u64).sum()
    }

    /// What its footer says of it, as one of a table's files.
    pub(crate) fn describe(
        &self,
        object: Object,
        columns: &[Column],
        constants: BTreeMap<usize, Value>,
    ) -> Result<DataFile> {
        let bounds = |position| {
            let place = self.place_of(&object, columns, position, &constants)?;
            Ok(spanning(&self.bounds(&place, columns[position].ty)))
        };
        let bounds = (0..columns.len()).map(bounds).collect::<Result<_>>()?;
        Ok(DataFile::new(object, self.row_count(), constants, bounds))
    }

    /// Where it has the column at this position. `constants` are its partition's values.
    pub(crate) fn place_of(
        &self,
        object: &Object,
        columns: &[Column],
        position: usize,
        constants: &BTreeMap<usize, Value>,
    ) -> Result<Place> {
        if let Some(value) = constants.get(&position) {
            return Ok(Place::Constant(value.clone()));
        }
        let column = &columns[position];
        let refusal = |reason: String| {
            let message = format!("column \"{}\" cannot be read from file \"{}\"", column.name, object.address);
            Error::new(Code::UNSUPPORTED, format!("{message}: {reason}"))
        };
        let fields = self.footer.schema().fields();
        let matching =
            |is_it: &dyn Fn(&Field) -> bool| Vec::from_iter((0..fields.len()).filter(|at| is_it(&fields[*at])));
        let id_of = |field: &Field| field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse::<i32>().ok();
        let found = if column.field_id.is_some() && fields.iter().any(|field| id_of(field).is_some()) {
            matching(&|field| id_of(field) == column.field_id)
        } else if columns.iter().all(|column| column.stored_names.is_empty()) {
            return Err(refusal("the file has no field ids, and the table has no name mapping".into()));
        } else {
            // Delta's writers may spell a name in another case than the table does.
            let is_claimed = |field: &Field| columns.iter().any(|other| other.stored_names.contains(field.name()));
            let is_alike =
                |field: &Field| column.stored_names.iter().any(|name| name.eq_ignore_ascii_case(field.name()));
            let exact = matching(&|field| column.stored_names.contains(field.name()));
            let may_differ = exact.is_empty() && column.field_id.is_none();
            if may_differ { matching(&|field| is_alike(field) && !is_claimed(field)) } else { exact }
        };
        match found[..] {
            [] if column.not_null && column.default.is_null() => Err(refusal("it is missing, and required".into())),
            [] => Ok(Place::Constant(column.default.clone())),
            [field] => match fields[field].data_type() {
                DataType::Null => Ok(Place::Constant(Value::Null)),
                stored if type_of(stored).is_some_and(|ty| is_lossless(ty, column.ty)) => Ok(Place::Stored(field)),
                // Old writers did not mark their text as such.
                DataType::Binary if column.ty == Type::Text => Ok(Place::Stored(field)),
                stored => Err(refusal(format!("it has the type {stored} there, and {} in the table", column.ty))),
            },
            _ => Err(refusal("the file has it twice".into())),
        }
    }

    /// For each row group, what is certain of a column.
    pub(crate) fn bounds(&self, place: &Place, ty: Type) -> Vec<Bounds> {
        let groups = self.row_groups();
        match place {
            Place::Constant(value) => vec![exactly(value); groups.len()],
            Place::Stored(field) => self.noted(*field, ty).unwrap_or_else(|| vec![Bounds::ANY; groups.len()]),
        }
    }

    fn noted(&self, field: usize, ty: Type) -> Option<Vec<Bounds>> {
        let (groups, stored) = (self.row_groups(), self.footer.parquet_schema());
        let leaf = (0..stored.num_columns()).find(|leaf| stored.get_column_root_idx(*leaf) == field)?;
        let converter = StatisticsConverter::from_column_index(leaf, self.footer.schema().field(field), stored).ok()?;
        let least = converter.row_group_mins(groups).ok()?;
        let greatest = converter.row_group_maxes(groups).ok()?;
        let bounds = |(number, group): (usize, &RowGroupMetaData)| {
            let Some(noted) = group.column(leaf).statistics() else { return Bounds::ANY };
            // Old writers compared all bytes as signed, whatever they stood for.
            let is_ordered = !noted.is_min_max_deprecated();
            let end = |ends: &dyn Array| value_of(&ends.slice(number, 1), ty).filter(|_| is_ordered);
            noted_bounds(end(&least), end(&greatest), noted.null_count_opt())
        };
        Some(groups.iter().enumerate().map(bounds).collect())
    }
}
