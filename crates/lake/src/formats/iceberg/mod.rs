//! An Iceberg table. The `iceberg` crate decodes its metadata and manifests.
//!
//! No catalog is asked. The current metadata is the file with the highest number in the table's `metadata` folder, as
//! every catalog numbers them. Rows that are deleted by position are honoured. Deleting by equality would take a join for
//! each scan, and such a table is refused until it has been compacted.

mod manifests;
mod values;

use std::collections::HashMap;
use std::io::Read;

use exact::{Error, Result};
use futures::TryStreamExt;
use iceberg::spec::{NameMapping, TableMetadata, TableProperties};
use roaring::RoaringTreemap;

use self::values::{literal, type_of};
use super::{Contents, Location, child, several_at_once};
use crate::columns::LakeColumn;
use crate::files::{File, NO_SUCH_FILE, Stores};
use crate::parquet_file::{malformed, unless_it_panics};
use crate::snapshot::Object;

const METADATA_SUFFIX: &str = ".metadata.json";
/// A file of metadata is read whole.
const METADATA_BYTES_MAX: u64 = 256 << 20;

pub(crate) struct State {
    metadata: TableMetadata,
}

impl State {
    pub(super) async fn of(stores: &Stores, location: &Location) -> Result<State> {
        let (bucket, root) = location.root()?;
        let in_file =
            |file: &File| State::in_file(stores, Object { bucket: bucket.map(str::to_owned), file: file.clone() });
        if is_metadata(root) {
            return in_file(&stores.find(bucket, root).await?).await;
        }
        let files = stores.files_in(bucket, &child(root, "metadata"), |name| number_of(name).is_some()).await?;
        let mut numbered = Vec::from_iter(files.iter().map(|file| (number_of(file.name()), file)));
        numbered.sort_by_key(|(number, _)| std::cmp::Reverse(*number));
        let in_doubt = |a: &File, b: &File| {
            location
                .refusal(format_args!("either of \"{}\" and \"{}\" may be its current metadata", a.name(), b.name()))
                .with_hint("Remove the one that its catalog does not know, or give the other as the LOCATION.")
        };
        let highest = match numbered[..] {
            [] => return Err(Error::new(NO_SUCH_FILE, format!("{location} has no metadata"))),
            // Two writers have raced, and only the catalog knows which has won.
            [(a, first), (b, second), ..] if a == b => return Err(in_doubt(first, second)),
            [(_, highest), ..] => highest,
        };
        let state = in_file(highest).await?;
        // A table that was dropped and made again in the same place starts its numbers anew.
        let newest = files.iter().max_by_key(|file| file.modified_us).unwrap_or(highest);
        if newest.modified_us > highest.modified_us && in_file(newest).await?.metadata.uuid() != state.metadata.uuid() {
            return Err(in_doubt(highest, newest));
        }
        Ok(state)
    }

    async fn in_file(stores: &Stores, file: Object) -> Result<State> {
        let decode = |stored: &[u8]| {
            let mut json = vec![];
            if stored.starts_with(&[0x1f, 0x8b]) {
                flate2::read::GzDecoder::new(stored).take(METADATA_BYTES_MAX).read_to_end(&mut json)?;
            }
            std::io::Result::Ok(serde_json::from_slice(if json.is_empty() { stored } else { &json })?)
        };
        Ok(State { metadata: decoded(stores, &file, decode).await? })
    }

    pub(super) fn identity(&self) -> String {
        let metadata = &self.metadata;
        let (snapshot, mapping) =
            (metadata.current_snapshot_id().unwrap_or(-1), self.name_mapping().unwrap_or_default());
        format!("{} {snapshot} {} {mapping}", metadata.uuid(), metadata.current_schema_id())
    }

    /// The names of the columns in files that were written without field ids, as JSON.
    fn name_mapping(&self) -> Option<&str> {
        self.metadata.properties().get(TableProperties::PROPERTY_DEFAULT_NAME_MAPPING).map(String::as_str)
    }

    pub(super) async fn read(self, stores: &Stores, location: &Location) -> Result<Contents> {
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
        for field in self.metadata.current_schema().as_struct().fields() {
            let Some((own, ty)) = field.field_type.as_primitive_type().and_then(|own| Some((own, type_of(own)?)))
            else {
                contents.leave_out(&field.name, &field.field_type);
                continue;
            };
            let default = literal(field.initial_default.as_ref(), own, ty);
            let mapped = mapping.fields().iter().filter(|mapped| mapped.field_id() == Some(field.id));
            contents.columns.all.push(LakeColumn {
                field_id: Some(field.id),
                stored_names: mapped.flat_map(|mapped| mapped.names()).cloned().collect(),
                default: default.ok_or_else(|| {
                    location.refusal(format_args!("the default of \"{}\" is not understood", field.name))
                })?,
                ..LakeColumn::named(&field.name, ty)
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

fn is_metadata(name: &str) -> bool {
    name.trim_end_matches(".gz").ends_with(METADATA_SUFFIX)
}

/// Of `00012-<uuid>.metadata.json` or `v12.metadata.json`. Hadoop's catalog writes the latter as `<uuid>.metadata.json` first.
fn number_of(name: &str) -> Option<u64> {
    let stem = name.split('.').next().filter(|stem| is_metadata(name) && uuid::Uuid::try_parse(stem).is_err())?;
    stem.trim_start_matches('v').split('-').next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn metadata_that_is_not_yet_renamed_has_no_number() {
        assert_eq!(number_of("00012-12345678-677c-4bbd-a479-3f349cb785e7.gz.metadata.json"), Some(12));
        assert_eq!(number_of("v12.metadata.json"), Some(12));
        assert_eq!(number_of("12345678-677c-4bbd-a479-3f349cb785e7.metadata.json"), None);
    }
}
