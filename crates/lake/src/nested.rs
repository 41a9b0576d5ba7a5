//! Columns with parts: lists, structs and maps.
//!
//! A list of plain values is an array, and anything else a `jsonb`. A struct's fields can be renamed, added and dropped as a table's
//! columns can, so a table's format says what they are called today.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, NullArray, StructArray, make_array};
use arrow::datatypes::{DataType, Field, FieldRef, TimestampMicrosecondType};
use exact::{Error, Result, Type};
use itertools::Itertools;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use serde::{Deserialize, Serialize};

use crate::parquet_file::malformed;
use crate::scan::converted;

/// What a column's values are made of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Layout {
    Plain(Type),
    List(Box<Layout>),
    /// Its keys and its values.
    Map(Box<[Layout; 2]>),
    Struct(Vec<InnerField>),
}

/// A field of a struct, and how to find it in a file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct InnerField {
    pub name: String,
    /// Decides in any file that has ids.
    pub id: Option<i32>,
    pub stored_names: Vec<String>,
    pub layout: Layout,
}

/// The type of a list, given that of its members.
pub(crate) fn type_of_list(member: Type) -> Type {
    member.array().filter(|_| !member.is_nested()).unwrap_or(Type::Jsonb)
}

impl Layout {
    pub fn ty(&self) -> Type {
        match self {
            Layout::Plain(ty) => *ty,
            Layout::List(member) => type_of_list(member.ty()),
            Layout::Map(_) | Layout::Struct(_) => Type::Jsonb,
        }
    }

    /// A file's values, with the fields and the types that their structs have today.
    pub fn as_today(&self, array: &ArrayRef) -> Result<ArrayRef> {
        use DataType::{FixedSizeList, LargeList, List, Map, Null, Struct};
        match (self, array.data_type()) {
            (_, Null) => Ok(array.clone()),
            (Layout::Plain(ty), own) if !own.is_nested() => widened(array, *ty),
            (Layout::List(member), List(_) | LargeList(_) | FixedSizeList(..)) => {
                with_parts(array, &mut |_, members| member.as_today(members))
            }
            (Layout::Map(both), Map(..)) => {
                with_parts(array, &mut |_, entries| with_parts(entries, &mut |place, part| both[place].as_today(part)))
            }
            (Layout::Struct(fields), Struct(stored)) => {
                let id_of = |field: &FieldRef| field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse::<i32>().ok();
                let has_ids = stored.iter().any(|field| id_of(field).is_some());
                let part = |field: &InnerField| {
                    let place = match field.id.filter(|_| has_ids) {
                        Some(id) => stored.iter().position(|own| id_of(own) == Some(id)),
                        None if fields.iter().all(|field| field.stored_names.is_empty()) => {
                            return Err(malformed(
                                "the fields of a struct have no ids, and the table has no names for them",
                            ));
                        }
                        None => stored.iter().position(|own| field.stored_names.contains(own.name())).or_else(|| {
                            // Delta's names have no case.
                            let is_alike = |own: &FieldRef| {
                                field.stored_names.iter().any(|name| name.to_lowercase() == own.name().to_lowercase())
                            };
                            stored.iter().position(is_alike).filter(|_| field.id.is_none())
                        }),
                    };
                    let values = place.map(|place| field.layout.as_today(array.as_struct().column(place)));
                    let values = values.unwrap_or_else(|| Ok(Arc::new(NullArray::new(array.len()))))?;
                    Ok((Field::new(&field.name, values.data_type().clone(), true), values))
                };
                let (fields, parts): (Vec<_>, Vec<_>) =
                    fields.iter().map(part).process_results(|parts| parts.unzip())?;
                let whole = StructArray::try_new_with_length(fields.into(), parts, array.nulls().cloned(), array.len());
                Ok(Arc::new(whole.map_err(Error::internal)?))
            }
            (_, other) => Err(malformed(format_args!("the file has the type {other} where the table has another"))),
        }
    }
}

/// A leaf as a column of this type would have it, though still as a file's array. The other types spell a value alike in every width.
fn widened(leaf: &ArrayRef, ty: Type) -> Result<ArrayRef> {
    Ok(match ty {
        Type::Float8 | Type::Timestamp | Type::Decimal { precision: Some(_), .. } => converted(leaf, ty)?,
        Type::Timestamptz => {
            Arc::new(converted(leaf, ty)?.as_primitive::<TimestampMicrosecondType>().clone().with_timezone_utc())
        }
        _ => leaf.clone(),
    })
}

/// The fields that a type is made of. A map has one, which is a struct of a key and a value.
pub(crate) fn parts_of(ty: &DataType) -> &[FieldRef] {
    use DataType::*;
    match ty {
        List(part) | LargeList(part) | FixedSizeList(part, _) | Map(part, _) => std::slice::from_ref(part),
        Struct(parts) => parts,
        _ => &[],
    }
}

/// The same type, with these in the place of its parts'.
pub(crate) fn with_types(ty: &DataType, types: impl Iterator<Item = DataType>) -> DataType {
    use DataType::*;
    let mut parts = parts_of(ty).iter().zip(types).map(|(part, ty)| Arc::new(Field::clone(part).with_data_type(ty)));
    let mut only = || parts.next().expect("it has a part");
    match ty {
        List(_) => List(only()),
        LargeList(_) => LargeList(only()),
        FixedSizeList(_, length) => FixedSizeList(only(), *length),
        Map(_, is_sorted) => Map(only(), *is_sorted),
        Struct(_) => Struct(parts.collect()),
        _ => ty.clone(),
    }
}

/// The same array, with what `change` makes of each of its parts.
pub(crate) fn with_parts(
    array: &ArrayRef,
    change: &mut dyn FnMut(usize, &ArrayRef) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    let data = array.to_data();
    let changed =
        |(place, part): (usize, &arrow::array::ArrayData)| Ok(change(place, &make_array(part.clone()))?.to_data());
    let parts = data.child_data().iter().enumerate().map(changed).collect::<Result<Vec<_>>>()?;
    let ty = with_types(array.data_type(), parts.iter().map(|part| part.data_type().clone()));
    Ok(make_array(data.into_builder().data_type(ty).child_data(parts).build().map_err(malformed)?))
}
