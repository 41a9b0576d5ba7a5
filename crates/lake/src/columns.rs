//! Matching a Parquet file's columns to a table's, which may have been renamed, added or widened since it was written.

use arrow::datatypes::DataType;
use exact::{Code, Error, Result, Type, Value};
use itertools::Itertools;
use language::TableColumn;
use serde::{Deserialize, Serialize};

use crate::names::places_of;
use crate::nested::Layout;
use crate::parquet_file::StoredField;

/// Those of a lake's table for which we have a type.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Columns {
    /// Tells the table from an earlier one in its place, whose field ids meant other columns. A plain folder has none.
    pub(crate) table: String,
    pub(crate) all: Vec<LakeColumn>,
}

/// A column of the table, and how to find it in a file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LakeColumn {
    pub name: String,
    pub ty: Type,
    /// Decides in any file that has ids.
    pub field_id: Option<i32>,
    /// What other files may call it.
    pub stored_names: Vec<String>,
    /// Its value in a file that lacks it.
    pub default: Value,
    /// Present if it has parts, and the table's format says which.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub layout: Option<Layout>,
}

impl LakeColumn {
    /// One that files have under its own name, if at all.
    pub fn named(name: &str, ty: Type) -> LakeColumn {
        let (stored_names, name) = (vec![name.to_owned()], language::truncated(name).to_owned());
        LakeColumn { name, ty, field_id: None, stored_names, default: Value::Null, layout: None }
    }

    /// The same, for one of a table's format.
    pub fn laid_out(name: &str, layout: Layout) -> LakeColumn {
        let ty = layout.ty();
        LakeColumn { layout: ty.is_nested().then_some(layout), ..LakeColumn::named(name, ty) }
    }
}

/// Whether a cast from one type to the other keeps each value, or else fails.
pub(crate) fn is_lossless(from: Type, to: Type) -> bool {
    match (from, to) {
        (Type::Array(_), Type::Array(_)) => is_lossless(from.innermost(), to.innermost()),
        (Type::Decimal { scale: from, .. }, Type::Decimal { scale: to, .. }) => from <= to,
        (Type::Float4 | Type::Int2 | Type::Int4, Type::Float8) | (Type::Decimal { .. }, Type::Numeric) => true,
        // A file's float becomes the shortest decimal that stands for it.
        (Type::Float4 | Type::Float8, Type::Numeric) => true,
        (_, Type::Timestamp | Type::Timestamptz) => from.is_moment(),
        _ => from == to || (from.is_integer() && to.is_number()),
    }
}

/// The type that holds the values of a column which has these two in different files.
pub fn common_type(one: Type, other: Type) -> Option<Type> {
    if one == other {
        return Some(one);
    }
    if let Some((one, other)) = one.member().zip(other.member()) {
        return common_type(one, other)?.array();
    }
    let in_sql = one.common(other).map(|ty| if ty.is_numeric() { Type::Numeric } else { ty })?;
    [in_sql, Type::Float8, Type::Numeric].into_iter().find(|ty| is_lossless(one, *ty) && is_lossless(other, *ty))
}

impl Columns {
    /// As SQL sees them.
    pub fn of_table(&self) -> impl Iterator<Item = TableColumn> {
        self.all.iter().map(|column| TableColumn::new(column.name.clone(), column.ty))
    }

    /// For each, where it is among the columns of another time, under whatever name and type.
    pub fn places_among(&self, other: &Columns) -> Vec<Option<usize>> {
        let is_same = |ours: &LakeColumn, theirs: &LakeColumn| match (ours.field_id, theirs.field_id) {
            _ if self.table != other.table => ours.name == theirs.name,
            (None, None) => ours.stored_names == theirs.stored_names,
            (id, same) => id == same,
        };
        // A folder's column is spelled as its first file has it, and another file may come first.
        let is_respelled = |ours: &LakeColumn, theirs: &LakeColumn| {
            self.table.is_empty()
                && ours.name.eq_ignore_ascii_case(&theirs.name)
                && self.all.iter().all(|it| it.name != theirs.name)
        };
        let place = |ours| {
            let same = other.all.iter().position(|theirs| is_same(ours, theirs));
            same.or_else(|| other.all.iter().position(|theirs| is_respelled(ours, theirs)))
        };
        self.all.iter().map(place).collect()
    }

    /// The fields that may be the column at this position, whatever their types.
    pub(crate) fn candidates(&self, position: usize, fields: &[StoredField]) -> Vec<usize> {
        let column = &self.all[position];
        if column.field_id.is_some() && fields.iter().any(|field| field.id.is_some()) {
            return fields.iter().positions(|field| field.id == column.field_id).collect();
        }
        if !self.table.is_empty() {
            // Its format says what each column is called, and a name that is merely alike may be a dropped column's.
            let named = |is_named: &dyn Fn(&String, &String) -> bool| {
                let is_it = |field: &StoredField| column.stored_names.iter().any(|name| is_named(name, &field.name));
                fields.iter().positions(|field| field.is_stored && is_it(field)).collect_vec()
            };
            let exact = named(&|name, stored| name == stored);
            // Delta's names have no case.
            let has_case = !exact.is_empty() || column.field_id.is_some();
            return if has_case { exact } else { named(&|name, stored| name.to_lowercase() == stored.to_lowercase()) };
        }
        let exact = fields.iter().positions(|field| column.stored_names.contains(&field.name)).collect_vec();
        if !exact.is_empty() {
            return exact;
        }
        let names = fields.iter().map(|field| &field.name).collect_vec();
        let is_free = |field: &usize| self.all.iter().all(|other| !other.stored_names.contains(names[*field]));
        column.stored_names.iter().flat_map(|name| places_of(name, &names)).filter(is_free).collect()
    }

    /// Where a file with these fields has the column at this position.
    pub(crate) fn place_in(&self, position: usize, fields: &[StoredField]) -> Result<Place> {
        let LakeColumn { name, ty, default, .. } = &self.all[position];
        let refuse = |reason: &str| Err(Error::new(Code::UNSUPPORTED, format!("column \"{name}\" {reason}")));
        if self.all.iter().all(|it| it.stored_names.is_empty()) && fields.iter().all(|field| field.id.is_none()) {
            return refuse("cannot be found, since the file has no field ids and the table no name mapping");
        }
        let drops_zone = |stored| self.table.is_empty() && (stored, *ty) == (Type::Timestamptz, Type::Timestamp);
        match self.candidates(position, fields)[..] {
            [] => Ok(Place::Constant(default.clone())),
            [field] => match (&fields[field].ty, &fields[field].read_as) {
                (Ok(None), _) => Ok(Place::Constant(Value::Null)),
                (Ok(Some(stored)), _) if is_lossless(*stored, *ty) && !drops_zone(*stored) => Ok(Place::Stored(field)),
                // Not every writer marks them.
                (_, DataType::FixedSizeBinary(16)) if *ty == Type::Uuid => Ok(Place::Stored(field)),
                // A folder's types are taken from its files, so these were pinned by a program that read them otherwise.
                _ if self.table.is_empty() => {
                    let message = format!("an earlier version took column \"{name}\" for {ty}, which it is not");
                    Err(Error::new(Code::UNDECLARED, message)
                        .with_hint("Use ALTER TABLE … REFRESH COLUMNS, and then REFRESH CAPTURE."))
                }
                (_, stored) => refuse(&format!("has the type {stored} in the file, and {ty} in the table")),
            },
            _ => refuse("is in the file twice"),
        }
    }
}

/// Where a file has one of the table's columns.
pub(crate) enum Place {
    /// In the field with this number.
    Stored(usize),
    Constant(Value),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_column_that_was_pinned_with_another_type_has_a_remedy() {
        for (taken_for, stored) in [(Type::Int8, Type::Text), (Type::Timestamp, Type::Timestamptz)] {
            let pinned = Columns { table: String::new(), all: vec![LakeColumn::named("month", taken_for)] };
            let (ty, read_as) = (Ok(Some(stored)), DataType::Int64);
            let field = StoredField { name: "month".into(), id: None, ty, read_as, is_stored: true };
            assert!(pinned.place_in(0, &[field]).is_err_and(|it| it.code == Code::UNDECLARED && it.hint.is_some()));
        }
    }
}
