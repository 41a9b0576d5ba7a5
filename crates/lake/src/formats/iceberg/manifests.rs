//! The files that an Iceberg snapshot lists.

use std::collections::{BTreeMap, HashMap};

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use exact::Result;
use iceberg::spec::{
    DataContentType, DataFileFormat, Datum, Manifest, ManifestEntry, ManifestFile, ManifestList, ManifestMetadata,
    TableMetadata, Transform,
};
use itertools::Itertools;
use roaring::RoaringTreemap;

use super::decoded;
use super::values::{literal, value};
use crate::columns::{Columns, LakeColumn};
use crate::files::{File, Stores};
use crate::formats::{Location, bucket_named, several_at_once};
use crate::parquet_file::{malformed, noted_bounds};
use crate::snapshot::{DataFile, Object};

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
    let list =
        decoded(stores, &object, |bytes| ManifestList::parse_with_version(bytes, metadata.format_version())).await?;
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
    let (entries, metadata) = decoded(stores, &object, Manifest::parse_avro).await?.into_parts();
    let mut files = vec![];
    for entry in entries.iter().filter(|entry| entry.is_alive()) {
        check_is_supported(location, entry)?;
        files.push(Listed {
            file: describe(location, entry, &metadata, columns)?,
            path: entry.file_path().to_owned(),
            is_deletion: entry.content_type() != DataContentType::Data,
            sequence_number: entry.sequence_number().unwrap_or(manifest.sequence_number),
        });
    }
    if files.len() < counted_in(manifest) {
        return Err(object.blame(malformed("it has fewer files than its snapshot counts")));
    }
    Ok(files)
}

fn check_is_supported(location: &Location, entry: &ManifestEntry) -> Result<()> {
    let reason = match entry.file_format() {
        _ if entry.content_type() == DataContentType::EqualityDeletes => "deletes rows by equality".into(),
        DataFileFormat::Puffin => "holds deletion vectors".into(),
        DataFileFormat::Parquet if entry.data_file().key_metadata().is_some() => "is encrypted".into(),
        DataFileFormat::Parquet => return Ok(()),
        other => format!("is in the format {other}"),
    };
    let hint = "Have the table's files rewritten as plain Parquet, as compacting it does.";
    Err(location.refusal(format_args!("its file \"{}\" {reason}", entry.file_path())).with_hint(hint))
}

/// Iceberg's paths look like URLs, and have nothing encoded.
fn object_at(location: &Location, path: &str, bytes: u64) -> Result<Object> {
    let (scheme, rest) = if path.starts_with('/') { None } else { path.split_once(':') }.unwrap_or(("file", path));
    let (host, key) = rest.strip_prefix("//").and_then(|rest| rest.split_once('/')).unwrap_or(("", rest));
    let file = File::of_any_version(key.trim_start_matches('/').to_owned(), bytes);
    Ok(Object { bucket: bucket_named(location, scheme, host)?, file })
}

/// `written` has the schema and the partitioning as they were when the entry's manifest was written.
fn describe(
    location: &Location,
    entry: &ManifestEntry,
    written: &ManifestMetadata,
    columns: &Columns,
) -> Result<DataFile> {
    let (file, mut constants) = (entry.data_file(), BTreeMap::new());
    for (field, value) in written.partition_spec.fields().iter().zip(file.partition().iter()) {
        let position = columns.all.iter().position(|column| column.field_id == Some(field.source_id));
        if let Some(position) = position.filter(|_| field.transform == Transform::Identity) {
            let unknown =
                || location.refusal(format_args!("the partition of \"{}\" is not understood", file.file_path()));
            let own = written.schema.field_by_id(field.source_id).and_then(|it| it.field_type.as_primitive_type());
            let value = own.and_then(|own| literal(value, own, columns.all[position].ty));
            constants.insert(position, value.ok_or_else(unknown)?);
        }
    }
    let bounds = |column: &LakeColumn| {
        let id = column.field_id.expect("each column has one");
        let end =
            |ends: &HashMap<i32, Datum>| ends.get(&id).and_then(|it| value(it.literal(), it.data_type(), column.ty));
        noted_bounds(
            [file.lower_bounds(), file.upper_bounds()].map(end),
            file.null_value_counts().get(&id).copied(),
            column.ty,
        )
    };
    let object = object_at(location, file.file_path(), file.file_size_in_bytes())?;
    Ok(DataFile::new(object, file.record_count(), constants, columns.all.iter().map(bounds).collect()))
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
