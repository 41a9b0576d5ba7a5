//! An Iceberg table. The `iceberg` crate decodes its metadata and its lists of manifests.
//!
//! Rows that are deleted by position are honoured. Deleting by equality would take a join for each scan, and such a table is
//! refused until it has been compacted.

mod avro;
mod avro_bounds;
mod current;
mod manifests;
mod values;

use std::collections::{BTreeMap, HashMap};
use std::io::Read;

use exact::{Error, Result};
use futures::{FutureExt, TryStreamExt};
use iceberg::spec::{NameMapping, NestedField, TableMetadata, TableProperties};
use roaring::RoaringTreemap;
use serde::Deserialize;
use serde_json::Value as Json;
use serde_json::value::{RawValue, to_raw_value};

use self::values::{layout_of, literal};
use super::{Contents, Location, several_at_once};
use crate::columns::LakeColumn;
use crate::files::Stores;
use crate::parquet_file::{malformed, unless_it_panics};
use crate::rest_catalog;
use crate::snapshot::Object;

/// A file of metadata is read whole.
const METADATA_BYTES_MAX: u64 = 256 << 20;

/// Those of a table's current schema.
#[derive(Default)]
struct Fields {
    known: Vec<NestedField>,
    /// The name and the type of each column whose type the library lacks.
    unknown: Vec<(String, String)>,
}

pub(crate) struct State {
    /// A path, also for a table in a catalog.
    location: Location,
    metadata: TableMetadata,
    fields: Fields,
    /// The name of its file, if that is only guessed to be current.
    pub(super) guess: Option<String>,
}

impl State {
    pub(super) async fn of(stores: &Stores, location: &Location) -> Result<State> {
        let (location, current::Metadata { table, fields, .. }, guess) = match &location.in_catalog {
            Some(table) => {
                let path = rest_catalog::metadata_location(stores, &location.path, table).boxed().await?;
                let (location, metadata) = current::named_by_catalog(stores, &path).await?;
                (location, metadata, None)
            }
            None => {
                let (metadata, guess) = current::find(stores, location).await?;
                (location.clone(), metadata, guess)
            }
        };
        Ok(State { location, metadata: table, fields, guess })
    }

    /// Ids do not tell: a table that is set back draws them again, and one that is moved keeps them.
    pub(super) fn identity(&self) -> String {
        let Fields { known, unknown } = &self.fields;
        let snapshot = self.metadata.current_snapshot().map(|it| (it.snapshot_id(), it.manifest_list()));
        serde_json::json!([self.metadata.uuid().to_string(), snapshot, known, unknown, self.name_mapping()]).to_string()
    }

    /// The names of the columns in files that were written without field ids, as JSON.
    fn name_mapping(&self) -> Option<&str> {
        self.metadata.properties().get(TableProperties::PROPERTY_DEFAULT_NAME_MAPPING).map(String::as_str)
    }

    pub(super) async fn read(self, stores: &Stores) -> Result<Contents> {
        let location = &self.location;
        let mut contents = self.columns(location)?;
        let listed = manifests::files(stores, location, &self.metadata, &contents.columns).await?;
        let (deletions, data): (Vec<_>, Vec<_>) = listed.into_iter().partition(|listed| listed.is_deletion);
        let positions = several_at_once(deletions.iter().map(|listed| listed.deleted_rows(stores)).collect()).await?;
        let mut deleted_in = HashMap::<_, Vec<_>>::new();
        for (deletion, by_file) in deletions.iter().zip(positions) {
            for (file, rows) in by_file {
                deleted_in.entry(file).or_default().push((deletion.sequence_number, rows));
            }
        }
        for listed in data {
            let deletions = deleted_in.get(&listed.path).into_iter().flatten();
            let holding = deletions.filter(|(sequence_number, _)| *sequence_number >= listed.sequence_number);
            let deleted = holding.fold(RoaringTreemap::new(), |all, (_, rows)| all | rows);
            contents.files.push(listed.file.without(&deleted)?);
        }
        Ok(contents)
    }

    /// The current columns, and as yet no files.
    fn columns(&self, location: &Location) -> Result<Contents> {
        let mapping = serde_json::from_str::<NameMapping>(self.name_mapping().unwrap_or("[]"));
        let mapping = mapping.map_err(|cause| location.refusal(format_args!("its name mapping is wrong: {cause}")))?;
        let mut contents = Contents::default();
        contents.columns.table = self.metadata.uuid().to_string();
        self.fields.unknown.iter().for_each(|(name, ty)| contents.leave_out(name, ty));
        for field in &self.fields.known {
            let mapped = mapping.fields().iter().filter(|mapped| mapped.field_id() == Some(field.id));
            let Some(layout) = layout_of(&field.field_type, mapped.clone().next().map_or(&[], |it| it.fields())) else {
                contents.leave_out(&field.name, &field.field_type);
                continue;
            };
            let default = match field.field_type.as_primitive_type() {
                Some(own) => literal(field.initial_default.as_ref(), own, layout.ty()),
                None => field.initial_default.is_none().then_some(exact::Value::Null),
            };
            contents.columns.all.push(LakeColumn {
                field_id: Some(field.id),
                stored_names: mapped.flat_map(|mapped| mapped.names()).cloned().collect(),
                default: default.ok_or_else(|| {
                    location.refusal(format_args!("the default of \"{}\" is not understood", field.name))
                })?,
                ..LakeColumn::laid_out(&field.name, layout)
            });
        }
        Ok(contents)
    }
}

/// What a library makes of a whole file.
async fn decoded<T, E: std::fmt::Display>(
    stores: &Stores,
    object: &Object,
    decode: impl FnOnce(&[u8]) -> Result<T, E>,
) -> Result<T> {
    let decoding = async {
        if object.file.bytes > METADATA_BYTES_MAX {
            return Err(Error::unsupported(format_args!("metadata of more than {} MiB", METADATA_BYTES_MAX >> 20)));
        }
        let pieces: Vec<_> = stores.open(object.bucket.as_deref(), &object.file).await?.stream().try_collect().await?;
        let decoded = unless_it_panics(|| decode(&pieces.concat()));
        decoded.ok_or_else(|| malformed("the file is damaged"))?.map_err(malformed)
    };
    decoding.await.map_err(|error| object.blame(error))
}

/// Without its partitionings and orders. Each manifest has its own, and the library holds a table's to the rules for making
/// new ones, which a field that has been dropped does not meet. So it does its schemas, which PyIceberg's defaults do not meet.
fn metadata_in(stored: &[u8]) -> std::io::Result<(TableMetadata, Fields)> {
    const PLAIN: &str = r#"{"partition-spec": [], "partition-specs": [{"spec-id": 0, "fields": []}], "default-spec-id": 0,
        "sort-orders": [{"order-id": 0, "fields": []}], "default-sort-order-id": 0}"#;
    let mut json = vec![];
    if stored.starts_with(&[0x1f, 0x8b]) {
        flate2::read::GzDecoder::new(stored).take(METADATA_BYTES_MAX).read_to_end(&mut json)?;
    }
    let mut parts: BTreeMap<String, &RawValue> = serde_json::from_slice(if json.is_empty() { stored } else { &json })?;
    parts.append(&mut serde_json::from_str(PLAIN)?);
    let part = |name: &str| parts.get(name).map_or(Ok(Json::Null), |part| serde_json::from_str(part.get()));
    let (mut only, mut all, current) = (part("schema")?, part("schemas")?, part("current-schema-id")?);
    let listed = all.as_array_mut().into_iter().flatten().map(|schema| (schema["schema-id"] == current, schema));
    let mut fields = Fields::default();
    for (is_current, schema) in [(true, &mut only)].into_iter().chain(listed).filter(|it| it.1.is_object()) {
        if is_current {
            let unknown = take_unknown_columns(schema);
            fields = Fields { known: Vec::deserialize(&schema["fields"])?, unknown };
        }
        for part in ["fields", "identifier-field-ids"] {
            schema[part] = Json::Array(vec![]);
        }
    }
    let [only, all] = [to_raw_value(&only)?, to_raw_value(&all)?];
    for (name, schemas) in [("schema", &only), ("schemas", &all)] {
        parts.entry(name.to_owned()).and_modify(|part| *part = schemas);
    }
    Ok((serde_json::from_slice(&serde_json::to_vec(&parts)?)?, fields))
}

/// Leaves a schema with only the columns whose types the library has, since it refuses the whole for any other.
fn take_unknown_columns(schema: &mut Json) -> Vec<(String, String)> {
    let Some(Json::Array(fields)) = schema.get_mut("fields") else { return vec![] };
    let unknown = fields.extract_if(.., |field| iceberg::spec::Type::deserialize(&field["type"]).is_err());
    let shown = |value: &Json| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    unknown.map(|field| (shown(&field["name"]), shown(&field["type"]))).collect()
}
