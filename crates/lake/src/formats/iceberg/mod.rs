//! An Iceberg table. The `iceberg` crate decodes its metadata and manifests.
//!
//! No catalog is asked. The current metadata is the file with the highest number in the table's `metadata` folder, as
//! every catalog numbers them. Rows that are deleted by position are honoured. Deleting by equality would take a join for
//! each scan, and such a table is refused until it has been compacted.

mod values;

use std::collections::{BTreeMap, HashMap};
use std::io::Read;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use exact::{Error, Result};
use futures::TryStreamExt;
use iceberg::spec::{
    self, DataContentType, DataFileFormat, Datum, Manifest, ManifestEntryRef, ManifestFile, ManifestList, NameMapping,
    TableMetadata, TableProperties, Transform,
};
use object_store::ObjectMeta;
use parquet::arrow::ProjectionMask;
use parquet::errors::ParquetError;
use roaring::RoaringTreemap;

use self::values::{literal, type_of, value};
use super::several_at_once;
use crate::address::Address;
use crate::footer::noted_bounds;
use crate::lakes::Lakes;
use crate::object::{NO_SUCH_FILE, Object, ParquetFile, contain_panics, damaged, unreadable};
use crate::snapshot::{Column, DataFile, Location, Snapshot};

const METADATA_SUFFIX: &str = ".metadata.json";

pub(super) struct State {
    metadata: TableMetadata,
}

/// A file that a snapshot lists.
struct Listed {
    entry: ManifestEntryRef,
    /// A deletion holds only for files that are no later than it.
    sequence_number: i64,
    /// As they were when its manifest was written.
    schema: spec::SchemaRef,
    partition_spec: Arc<spec::PartitionSpec>,
}

impl State {
    pub async fn of(lakes: &Lakes, location: &Location) -> Result<State> {
        let root = lakes.locate(&location.path)?;
        if root.key.contains(METADATA_SUFFIX) {
            return State::in_file(lakes, &root).await;
        }
        let folder = root.child("metadata");
        let listing = lakes.store(&root)?.list(Some(&folder.store_key()?));
        let files: Vec<ObjectMeta> = listing.try_collect().await.map_err(unreadable)?;
        let mut numbered = Vec::from_iter(files.iter().filter_map(|file| Some((number_of(file)?, file))));
        numbered.sort_by_key(|(number, _)| std::cmp::Reverse(*number));
        let in_doubt = |a: &ObjectMeta, b: &ObjectMeta| {
            location
                .refusal(format_args!(
                    "either of \"{}\" and \"{}\" may be its current metadata",
                    a.location, b.location
                ))
                .with_hint("Remove the one that its catalog does not know, or give the other as the LOCATION.")
        };
        let highest = match numbered[..] {
            [] => return Err(Error::new(NO_SUCH_FILE, format!("{location} has no metadata in \"{folder}\""))),
            // Two writers have raced, and only the catalog knows which has won.
            [(a, first), (b, second), ..] if a == b => return Err(in_doubt(first, second)),
            [(_, highest), ..] => highest,
        };
        let state = State::in_file(lakes, &root.with_key(highest.location.clone())).await?;
        // A table that was dropped and made again in the same place starts its numbers anew.
        let newest = numbered.iter().map(|(_, file)| *file).max_by_key(|file| file.last_modified).unwrap_or(highest);
        if newest.last_modified > highest.last_modified {
            let other = State::in_file(lakes, &root.with_key(newest.location.clone())).await?;
            if other.metadata.uuid() != state.metadata.uuid() {
                return Err(in_doubt(highest, newest));
            }
        }
        Ok(state)
    }

    async fn in_file(lakes: &Lakes, file: &Address) -> Result<State> {
        let mut json = Vec::from(lakes.read_whole(file).await?);
        if json.starts_with(&[0x1f, 0x8b]) {
            let compressed = std::mem::take(&mut json);
            flate2::read::GzDecoder::new(&compressed[..])
                .read_to_end(&mut json)
                .map_err(|cause| damaged(file, cause))?;
        }
        Ok(State { metadata: decoded(file, || serde_json::from_slice(&json)).await? })
    }

    pub fn identity(&self) -> String {
        let metadata = &self.metadata;
        let (snapshot, mapping) =
            (metadata.current_snapshot_id().unwrap_or(-1), self.name_mapping().unwrap_or_default());
        format!("{} {snapshot} {} {mapping}", metadata.uuid(), metadata.current_schema_id())
    }

    pub fn has_snapshot(&self, id: i64) -> bool {
        self.metadata.snapshot_by_id(id).is_some()
    }

    /// The names of the columns in files that were written without field ids, as JSON.
    fn name_mapping(&self) -> Option<&str> {
        self.metadata.properties().get(TableProperties::PROPERTY_DEFAULT_NAME_MAPPING).map(String::as_str)
    }

    pub async fn read(self, lakes: &Lakes, location: &Location) -> Result<Snapshot> {
        let mut snapshot = Snapshot { iceberg_id: self.metadata.current_snapshot_id(), ..self.columns(location)? };
        let listed = self.files(lakes).await?;
        for file in listed.iter().map(|listed| listed.entry.data_file()) {
            let (kind, path) = (file.content_type(), file.file_path());
            let reason = match file.file_format() {
                _ if kind == DataContentType::EqualityDeletes => "deletes rows by equality".into(),
                DataFileFormat::Puffin => "holds deletion vectors".into(),
                DataFileFormat::Parquet if file.key_metadata().is_some() => "is encrypted".into(),
                DataFileFormat::Parquet => continue,
                other => format!("is in the format {other}"),
            };
            let hint = "Have the table's files rewritten as plain Parquet, as compacting it does.";
            return Err(location.refusal(format_args!("its file \"{path}\" {reason}")).with_hint(hint));
        }
        let (data, deletions): (Vec<_>, Vec<_>) =
            listed.iter().partition(|listed| listed.entry.content_type() == DataContentType::Data);
        let positions = several_at_once(deletions.iter().map(|listed| listed.deleted_rows(lakes)).collect()).await?;
        let mut deleted_in = HashMap::<_, Vec<_>>::new();
        for (deletion, by_file) in deletions.iter().zip(positions) {
            for (file, rows) in by_file {
                deleted_in.entry(file).or_default().push((deletion.sequence_number, rows));
            }
        }
        for listed in data {
            let deletions = deleted_in.get(listed.entry.file_path()).into_iter().flatten();
            let holding = deletions.filter(|(sequence_number, _)| *sequence_number >= listed.sequence_number);
            let deleted = holding.fold(RoaringTreemap::new(), |all, (_, rows)| all | rows);
            snapshot.files.push(Arc::new(listed.describe(location, &snapshot.columns)?.without(&deleted)?));
        }
        Ok(snapshot)
    }

    /// A snapshot with the current columns, and as yet no files.
    fn columns(&self, location: &Location) -> Result<Snapshot> {
        let mapping = serde_json::from_str::<NameMapping>(self.name_mapping().unwrap_or("[]"));
        let mapping = mapping.map_err(|cause| location.refusal(format_args!("its name mapping is wrong: {cause}")))?;
        let mut snapshot = Snapshot::default();
        for field in self.metadata.current_schema().as_struct().fields() {
            let Some((own, ty)) = field.field_type.as_primitive_type().and_then(|own| Some((own, type_of(own)?)))
            else {
                snapshot.left_out.push((field.name.clone(), field.field_type.to_string()));
                continue;
            };
            let default = literal(field.initial_default.as_ref(), own, ty);
            let mapped = mapping.fields().iter().filter(|mapped| mapped.field_id() == Some(field.id));
            snapshot.columns.push(Column {
                not_null: field.required,
                field_id: Some(field.id),
                stored_names: mapped.flat_map(|mapped| mapped.names()).cloned().collect(),
                default: default.ok_or_else(|| {
                    location.refusal(format_args!("the default of \"{}\" is not understood", field.name))
                })?,
                ..Column::named(&field.name, ty)
            });
        }
        Ok(snapshot)
    }

    /// Those of the current snapshot.
    async fn files(&self, lakes: &Lakes) -> Result<Vec<Listed>> {
        let Some(snapshot) = self.metadata.current_snapshot() else { return Ok(vec![]) };
        let address = Address::of_literal(snapshot.manifest_list())?;
        let bytes = lakes.read_whole(&address).await?;
        let list =
            decoded(&address, || ManifestList::parse_with_version(&bytes, self.metadata.format_version())).await?;
        let manifests = several_at_once(list.entries().iter().map(|it| files_in(lakes, it)).collect()).await?;
        let files = Vec::from_iter(manifests.into_iter().flatten());
        // Avro that is cut short at the end of a block is still valid.
        let count = |what: &str| snapshot.summary().additional_properties.get(what)?.parse::<usize>().ok();
        if count("total-data-files").unwrap_or(0) + count("total-delete-files").unwrap_or(0) > files.len() {
            return Err(damaged(&address, "it leads to fewer files than its snapshot counts"));
        }
        Ok(files)
    }
}

async fn files_in(lakes: &Lakes, manifest: &ManifestFile) -> Result<Vec<Listed>> {
    let address = Address::of_literal(&manifest.manifest_path)?;
    let bytes = lakes.read_whole(&address).await?;
    let (entries, metadata) = decoded(&address, || Manifest::parse_avro(&bytes)).await?.into_parts();
    let (schema, partition_spec) = (metadata.schema, Arc::new(metadata.partition_spec));
    let listed = |entry: ManifestEntryRef| {
        let sequence_number = entry.sequence_number().unwrap_or(manifest.sequence_number);
        Listed { entry, sequence_number, schema: schema.clone(), partition_spec: partition_spec.clone() }
    };
    let files: Vec<_> = entries.into_iter().filter(|entry| entry.is_alive()).map(listed).collect();
    let counted = manifest.added_files_count.unwrap_or(0) + manifest.existing_files_count.unwrap_or(0);
    if files.len() < counted as usize {
        return Err(damaged(&address, "it has fewer files than its snapshot counts"));
    }
    Ok(files)
}

async fn decoded<T, E: std::fmt::Display>(file: &Address, decode: impl FnOnce() -> Result<T, E>) -> Result<T> {
    contain_panics(file, async { decode().map_err(|cause| ParquetError::External(damaged(file, cause).into())) }).await
}

/// Of `00012-….metadata.json` or `v12.metadata.json`.
fn number_of(file: &ObjectMeta) -> Option<u64> {
    let name = file.location.filename().filter(|name| name.trim_end_matches(".gz").ends_with(METADATA_SUFFIX))?;
    name.trim_start_matches('v').split(['-', '.']).next()?.parse().ok()
}

impl Listed {
    fn object(&self) -> Result<Object> {
        Ok(Object {
            address: Address::of_literal(self.entry.file_path())?,
            bytes: self.entry.file_size_in_bytes(),
            tag: None,
        })
    }

    fn describe(&self, location: &Location, columns: &[Column]) -> Result<DataFile> {
        let file = self.entry.data_file();
        let mut constants = BTreeMap::new();
        for (field, value) in self.partition_spec.fields().iter().zip(file.partition().iter()) {
            let position = columns.iter().position(|column| column.field_id == Some(field.source_id));
            if let Some(position) = position.filter(|_| field.transform == Transform::Identity) {
                let unknown =
                    || location.refusal(format_args!("the partition of \"{}\" is not understood", file.file_path()));
                let own = self.schema.field_by_id(field.source_id).and_then(|it| it.field_type.as_primitive_type());
                let value = own.and_then(|own| literal(value, own, columns[position].ty));
                constants.insert(position, value.ok_or_else(unknown)?);
            }
        }
        let bounds = |column: &Column| {
            let id = column.field_id.expect("each column has one");
            let end = |ends: &HashMap<i32, Datum>| {
                ends.get(&id).and_then(|it| value(it.literal(), it.data_type(), column.ty))
            };
            noted_bounds(end(file.lower_bounds()), end(file.upper_bounds()), file.null_value_counts().get(&id).copied())
        };
        Ok(DataFile::new(self.object()?, file.record_count(), constants, columns.iter().map(bounds).collect()))
    }

    /// The rows that a file of deletions names, by the path of their file.
    async fn deleted_rows(&self, lakes: &Lakes) -> Result<HashMap<String, RoaringTreemap>> {
        let object = self.object()?;
        let parquet = ParquetFile::open(lakes, &object).await?;
        if parquet.row_count() != self.entry.record_count() {
            return Err(object.changed());
        }
        let fields = ProjectionMask::columns(parquet.footer.parquet_schema(), ["file_path", "pos"]);
        let reading = async {
            let mut batches = parquet.rows().with_projection(fields).build()?;
            let mut deleted = HashMap::<String, RoaringTreemap>::new();
            let malformed = || ParquetError::General("it does not list deleted rows".into());
            while let Some(batch) = batches.try_next().await? {
                let paths = batch.column_by_name("file_path").and_then(|paths| paths.as_string_view_opt());
                let rows = batch.column_by_name("pos").and_then(|rows| rows.as_primitive_opt::<Int64Type>());
                for (path, row) in paths.ok_or_else(malformed)?.iter().zip(rows.ok_or_else(malformed)?) {
                    let (path, row) = path.zip(row).ok_or_else(malformed)?;
                    deleted.entry(path.to_owned()).or_default().insert(row as u64);
                }
            }
            Ok(deleted)
        };
        contain_panics(&object.address, reading).await
    }
}
