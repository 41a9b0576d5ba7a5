//! A folder of Parquet files. Its state is its listing, and its columns are all that any file or folder name has.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use exact::{Bounds, Result, Type, Value};
use itertools::Itertools;

use super::several_at_once;
use crate::footer::{Place, is_lossless, type_of};
use crate::lakes::Lakes;
use crate::listing::{folder_values, type_of_folders};
use crate::object::{Object, ParquetFile};
use crate::snapshot::{Column, DataFile, Location, Snapshot};
use crate::statistics::spanning;

pub(super) struct State {
    files: Vec<Object>,
    /// Where the part of a key starts that lies below the location.
    root_length: usize,
}

/// What a footer says, before the table's columns are known.
#[derive(Debug)]
pub(crate) struct Outline {
    rows: u64,
    fields: Vec<(FieldRef, Bounds)>,
}

impl State {
    pub async fn of(lakes: &Lakes, location: &Location) -> Result<State> {
        let root_length = lakes.locate_pattern(&location.path)?.0.key.len();
        Ok(State { files: lakes.list(&location.path).await?.files, root_length })
    }

    pub fn identity(&self) -> String {
        let line =
            |file: &Object| format!("{} {} {}", file.address, file.bytes, file.tag.as_deref().unwrap_or_default());
        self.files.iter().map(line).join("\n")
    }

    pub async fn read(self, lakes: &Lakes, location: &Location, earlier: Option<&Snapshot>) -> Result<Snapshot> {
        let outline = async |file| match earlier.and_then(|earlier| earlier.outlines.get(file)) {
            Some(known) => Ok(known.clone()),
            None => ParquetFile::open(lakes, file).await.map(|parquet| Arc::new(Outline::of(&parquet))),
        };
        let outlines = several_at_once(self.files.iter().map(outline).collect()).await?;
        let mut snapshot = Snapshot::default();
        let fields = Vec::from_iter(outlines.iter().flat_map(|it| &it.fields).map(|(field, _)| field).unique());
        for name in fields.iter().map(|field| field.name()).unique() {
            let types = Vec::from_iter(fields.iter().filter(|it| it.name() == name).map(|it| it.data_type()).unique());
            match common_type(&types) {
                Some(ty) => snapshot.columns.push(Column::named(name, ty)),
                None if types.iter().all(|ty| type_of(ty).is_none()) => {
                    snapshot.left_out.push((name.clone(), types[0].to_string()));
                }
                None => {
                    let types = types.iter().join(" and ");
                    return Err(location.refusal(format_args!("column \"{name}\" has the types {types} in its files")));
                }
            }
        }
        let folders =
            Vec::from_iter(self.files.iter().map(|file| folder_values(&file.address.key[self.root_length..])));
        for name in folders.iter().flatten().map(|(name, _)| name).unique() {
            if snapshot.columns.iter().all(|column| column.name != *name) {
                let texts = folders.iter().flatten().filter(|(other, _)| other == name);
                let texts = texts.filter_map(|(_, text)| text.as_deref()).unique();
                snapshot.columns.push(Column::named(name, type_of_folders(&texts.collect::<Vec<_>>())));
            }
        }
        for ((file, folders), outline) in self.files.iter().zip(&folders).zip(&outlines) {
            let mut constants = BTreeMap::new();
            for (name, text) in folders.iter().filter(|(name, _)| outline.field(name).is_none()) {
                let (position, column) =
                    snapshot.columns.iter().find_position(|it| it.name == *name).expect("it has one");
                let value = text.as_ref().map_or(Ok(Value::Null), |text| Value::parse(text, column.ty));
                constants.insert(position, value.map_err(|error| location.refusal(error.message))?);
            }
            let bounds = snapshot.columns.iter().map(|column| outline.bounds(column)).collect();
            snapshot.files.push(Arc::new(DataFile::new(file.clone(), outline.rows, constants, bounds)));
        }
        Ok(Snapshot { outlines: HashMap::from_iter(self.files.iter().cloned().zip(outlines)), ..snapshot })
    }
}

impl Outline {
    fn of(parquet: &ParquetFile) -> Outline {
        let field = |(number, field): (usize, &FieldRef)| {
            let bounds = type_of(field.data_type()).map(|ty| spanning(&parquet.bounds(&Place::Stored(number), ty)));
            (field.clone(), bounds.unwrap_or(Bounds::ANY))
        };
        Outline {
            rows: parquet.row_count(),
            fields: parquet.footer.schema().fields().iter().enumerate().map(field).collect(),
        }
    }

    fn field(&self, name: &str) -> Option<&(FieldRef, Bounds)> {
        self.fields.iter().find(|(field, _)| field.name() == name)
    }

    fn bounds(&self, column: &Column) -> Bounds {
        let Some((field, bounds)) = self.field(&column.name) else { return Bounds::ANY };
        let is_alike = |ty: Type| ty == column.ty || (ty.is_integer() && column.ty.is_integer());
        if type_of(field.data_type()).is_some_and(is_alike) { bounds.clone() } else { Bounds::ANY }
    }
}

/// The type that holds the values of all these. A writer that saw only NULLs in a column may have given it no type.
fn common_type(stored: &[&DataType]) -> Option<Type> {
    let types: Vec<_> = stored.iter().filter(|ty| !ty.is_null()).map(|ty| type_of(ty)).collect::<Option<_>>()?;
    let Some(first) = types.first() else { return Some(Type::Text) };
    let common = types.iter().try_fold(*first, |common, ty| common.common(*ty))?;
    types.iter().all(|ty| is_lossless(*ty, common)).then_some(common)
}
