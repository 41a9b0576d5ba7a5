//! The files that an Iceberg snapshot lists.

use std::collections::{BTreeMap, HashMap};

use apache_avro::types::Value as Avro;
use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use exact::{Result, Value};
use iceberg::spec::{Datum, ManifestFile, ManifestList, PrimitiveType, Schema, TableMetadata};
use itertools::Itertools;
use roaring::RoaringTreemap;
use serde::Deserialize;

use super::avro::{AvroFile, by_id, checked, field, number, partition_field, text};
use super::values::{partition_value, value};
use super::{decoded, take_unknown_columns};
use crate::columns::{Columns, LakeColumn};
use crate::files::{File, Stores};
use crate::formats::{Location, bucket_named, several_at_once};
use crate::parquet_file::{malformed, noted_bounds};
use crate::snapshot::{DataFile, Object};

/// The `status` of an entry whose file is no longer the table's.
const DELETED: i64 = 2;
/// Of an entry's `content`.
const ROWS: i64 = 0;
const DELETIONS_BY_POSITION: i64 = 1;
/// Format 1 may give a partition's fields no ids. They then count from this.
const FIRST_PARTITION_ID: i64 = 1000;

/// A file of rows, or of the positions of deleted rows.
pub(super) struct Listed {
    pub file: DataFile,
    /// As it is written, which is how deletions name it.
    pub path: String,
    pub is_deletion: bool,
    /// A deletion holds only for files that are no later than it.
    pub sequence_number: i64,
}

/// Those of the current snapshot.
pub(super) async fn files(
    stores: &Stores,
    location: &Location,
    metadata: &TableMetadata,
    columns: &Columns,
) -> Result<Vec<Listed>> {
    let Some(snapshot) = metadata.current_snapshot() else { return Ok(vec![]) };
    let object = object_at(location, snapshot.manifest_list(), 0)?.as_it_is(stores).await?;
    let decode = |bytes: &[u8]| {
        let (header, rest) = checked(bytes).map_err(|error| error.message)?;
        ManifestList::parse_with_version(&[&header, rest].concat(), metadata.format_version())
            .map_err(|it| it.to_string())
    };
    let list = decoded(stores, &object, decode).await?;
    location.check_file_count(list.entries().iter().map(counted_in).sum())?;
    let reading = list.entries().iter().map(|manifest| files_in(stores, location, manifest, columns));
    let files = Vec::from_iter(several_at_once(reading.collect()).await?.into_iter().flatten());
    // Avro that is cut short at the end of a block is still valid.
    let count = |what: &str| snapshot.summary().additional_properties.get(what)?.parse::<u32>().ok();
    if ["total-data-files", "total-delete-files"].map(|what| count(what).unwrap_or(0) as usize).iter().sum::<usize>()
        > files.len()
    {
        return Err(object.blame(malformed("it leads to fewer files than its snapshot counts")));
    }
    Ok(files)
}

fn counted_in(manifest: &ManifestFile) -> usize {
    manifest.added_files_count.unwrap_or(0) as usize + manifest.existing_files_count.unwrap_or(0) as usize
}

async fn files_in(
    stores: &Stores,
    location: &Location,
    manifest: &ManifestFile,
    columns: &Columns,
) -> Result<Vec<Listed>> {
    // Tools that move a table rewrite its manifests, and leave their lengths as they were.
    let object = object_at(location, &manifest.manifest_path, 0)?.as_it_is(stores).await?;
    let files = decoded(stores, &object, |bytes| Result::<_>::Ok(entries(bytes, location, manifest, columns))).await?;
    let files = files.map_err(|error| object.blame(error))?;
    if files.len() < counted_in(manifest) {
        return Err(object.blame(malformed("it has fewer files than its snapshot counts")));
    }
    Ok(files)
}

/// Those that are alive.
fn entries(bytes: &[u8], location: &Location, manifest: &ManifestFile, columns: &Columns) -> Result<Vec<Listed>> {
    let AvroFile { notes, records } = AvroFile::open(bytes)?;
    let written = Written::in_notes(&notes)?;
    let incomplete = || malformed("one of its entries is incomplete");
    let mut files = vec![];
    for entry in records {
        let entry = entry?;
        if number(&entry, "status").ok_or_else(incomplete)? == DELETED {
            continue;
        }
        let file = field(&entry, "data_file").ok_or_else(incomplete)?;
        let (path, format) = text(file, "file_path").zip(text(file, "file_format")).ok_or_else(incomplete)?;
        let count = |name| number(file, name).and_then(|count| u64::try_from(count).ok()).ok_or_else(incomplete);
        let content = number(file, "content").unwrap_or(ROWS);
        check_is_supported(location, file, path, format, content)?;
        let object = object_at(location, path, count("file_size_in_bytes")?)?;
        let unknown = || location.refusal(format_args!("the partition of \"{path}\" is not understood"));
        let constants = written.constants(file, columns).ok_or_else(unknown)?;
        files.push(Listed {
            file: DataFile::new(object, count("record_count")?, constants, written.bounds(file, columns)),
            path: path.to_owned(),
            is_deletion: content != ROWS,
            sequence_number: number(&entry, "sequence_number").unwrap_or(manifest.sequence_number),
        });
    }
    Ok(files)
}

fn check_is_supported(location: &Location, file: &Avro, path: &str, format: &str, content: i64) -> Result<()> {
    let reason = match format.to_lowercase().as_str() {
        _ if ![ROWS, DELETIONS_BY_POSITION].contains(&content) => "deletes rows by equality".into(),
        "puffin" => "holds deletion vectors".into(),
        "parquet" if field(file, "key_metadata").is_some_and(|key| *key != Avro::Null) => "is encrypted".into(),
        "parquet" => return Ok(()),
        other => format!("is in the format {other}"),
    };
    let hint = "Have the table's files rewritten as plain Parquet, as compacting it does.";
    Err(location.refusal(format_args!("its file \"{path}\" {reason}")).with_hint(hint))
}

/// Iceberg's paths look like URLs, and have nothing encoded.
pub(super) fn object_at(location: &Location, path: &str, bytes: u64) -> Result<Object> {
    let (scheme, rest) = if path.starts_with('/') { None } else { path.split_once(':') }.unwrap_or(("file", path));
    let (host, key) = rest.strip_prefix("//").and_then(|rest| rest.split_once('/')).unwrap_or(("", rest));
    let file = File::of_any_version(key.trim_start_matches('/').to_owned(), bytes);
    Ok(Object { bucket: bucket_named(location, scheme, host)?, file })
}

/// The schema and the partitioning, as they were when a manifest was written.
struct Written {
    schema: Schema,
    partitioning: Vec<PartitionField>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct PartitionField {
    /// A transform of several columns has none.
    source_id: Option<i32>,
    field_id: Option<i64>,
    transform: String,
}

impl Written {
    fn in_notes(notes: &HashMap<String, Vec<u8>>) -> Result<Written> {
        let note = |name: &str| notes.get(name).ok_or_else(|| malformed(format_args!("it has no {name}")));
        let mut schema = serde_json::from_slice(note("schema")?).map_err(malformed)?;
        take_unknown_columns(&mut schema);
        Ok(Written {
            schema: serde_json::from_value(schema).map_err(malformed)?,
            partitioning: serde_json::from_slice(note("partition-spec")?).map_err(malformed)?,
        })
    }

    fn type_of(&self, id: i32) -> Option<&PrimitiveType> {
        self.schema.field_by_id(id)?.field_type.as_primitive_type()
    }

    /// The values that a file's partition gives to columns, by position. Absent if one is not found or not understood.
    fn constants(&self, file: &Avro, columns: &Columns) -> Option<BTreeMap<usize, Value>> {
        let mut constants = BTreeMap::new();
        for (own, id) in self.partitioning.iter().zip(FIRST_PARTITION_ID..).filter(|(it, _)| it.transform == "identity")
        {
            let source = own.source_id?;
            if let Some(position) = columns.all.iter().position(|column| column.field_id == Some(source)) {
                let stored = field(field(file, "partition")?, &partition_field(own.field_id.unwrap_or(id)))?;
                constants.insert(position, partition_value(stored, self.type_of(source)?, columns.all[position].ty)?);
            }
        }
        Some(constants)
    }

    /// For each column.
    fn bounds(&self, file: &Avro, columns: &Columns) -> Vec<exact::Bounds> {
        let [least, greatest, nulls] =
            ["lower_bounds", "upper_bounds", "null_value_counts"].map(|name| by_id(file, name));
        let bounds = |column: &LakeColumn| {
            let id = column.field_id.expect("each column has one");
            let end = |ends: &HashMap<i64, &Avro>| {
                let Avro::Bytes(bytes) = field(ends.get(&id.into())?, "value")? else { return None };
                let end = Datum::try_from_bytes(bytes, self.type_of(id)?.clone()).ok()?;
                value(end.literal(), end.data_type(), column.ty)
            };
            let nulls = nulls.get(&id.into()).and_then(|pair| number(pair, "value")?.try_into().ok());
            noted_bounds([&least, &greatest].map(end), nulls, column.ty)
        };
        columns.all.iter().map(bounds).collect()
    }
}

impl Listed {
    /// The rows that a file of deletions names, by the path of their file.
    pub async fn deleted_rows(&self, stores: &Stores) -> Result<HashMap<String, RoaringTreemap>> {
        let DataFile { object, rows, .. } = &self.file;
        let parquet = object.open(stores).await?;
        if parquet.rows() != *rows {
            return Err(object.file.changed());
        }
        let no_list = || malformed("it does not list deleted rows");
        let reading = async {
            let place = |name| parquet.fields().iter().position(|field| field.name == name).ok_or_else(no_list);
            let fields = [place("file_path")?, place("pos")?].into_iter().sorted().collect_vec();
            let mut deleted = HashMap::<String, RoaringTreemap>::new();
            for group in 0..parquet.row_groups().len() {
                for batch in parquet.clone().fetch(group, fields.clone()).await? {
                    let batch = batch?;
                    let (paths, rows) = batch
                        .column(0)
                        .as_string_view_opt()
                        .zip(batch.column(1).as_primitive_opt::<Int64Type>())
                        .ok_or_else(no_list)?;
                    for (path, row) in paths.iter().zip(rows) {
                        let (path, row) = path.zip(row).ok_or_else(no_list)?;
                        deleted.entry(path.to_owned()).or_default().insert(row as u64);
                    }
                }
            }
            Ok(deleted)
        };
        reading.await.map_err(|error| object.blame(error))
    }
}
