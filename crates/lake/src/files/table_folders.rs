//! Telling a lake table's folder from a folder of plain files.
//!
//! Such a folder keeps the files of older versions beside the current ones, and only the table's metadata says which
//! rows count. Loading all its files would bring deleted rows back, so it is refused.

use exact::{Error, Result};
use itertools::Itertools;

/// How many files of a folder are looked at, if it only has the name of a table's metadata.
pub(super) const MAX_PROBED_FILES: usize = 1000;

struct LakeFormat {
    name: &'static str,
    /// Directly under the table's root.
    metadata_folder: &'static str,
    /// Tells by the path below that folder.
    is_metadata: fn(path: &str) -> bool,
}

const FORMATS: [LakeFormat; 5] = [
    LakeFormat { name: "Delta", metadata_folder: "_delta_log", is_metadata: |_| true },
    LakeFormat { name: "Hudi", metadata_folder: ".hoodie", is_metadata: |_| true },
    LakeFormat {
        name: "Iceberg",
        metadata_folder: "metadata",
        is_metadata: |path| {
            let is_manifest = path.ends_with(".avro") && (path.starts_with("snap-") || path.contains("-m"));
            !path.contains('/') && (path.contains(".metadata.json") || is_manifest)
        },
    },
    LakeFormat { name: "Spark streaming", metadata_folder: "_spark_metadata", is_metadata: |_| true },
    LakeFormat { name: "Paimon", metadata_folder: "snapshot", is_metadata: |path| path == "LATEST" },
];

/// If the file is a lake table's metadata: the table's root with its last slash, and the refusal of its files.
pub(super) fn table_of(key: &str) -> Option<(String, Error)> {
    for (slash, _) in key.match_indices('/') {
        let (root, folder) = key[..slash].rsplit_once('/').unwrap_or(("", &key[..slash]));
        let is_its = |format: &&LakeFormat| format.metadata_folder == folder && (format.is_metadata)(&key[slash + 1..]);
        let format = FORMATS.iter().find(is_its).map(|format| format.name);
        if let Some(format) = format.or(is_of_hive_transaction(folder).then_some("transactional Hive")) {
            let hint = "They may hold rows that were deleted. Export the table's current rows, and load those. \
                        CREATE EXTERNAL TABLE … STORED AS iceberg, or delta, reads such a table where it lies.";
            let what = format!("loading the files of the {format} table at \"/{root}\"");
            return Some((key[..slash - folder.len()].to_owned(), Error::unsupported(what).with_hint(hint)));
        }
    }
    None
}

/// Whether it is a lake table's metadata, or has the name of the folder of that.
pub(super) fn may_be_metadata(key: &str) -> bool {
    table_of(key).is_some() || FORMATS.iter().any(|format| key.rsplit('/').next() == Some(format.metadata_folder))
}

/// `base_0000005` or `delta_0000001_0000005` takes the place of the folders before it, and
/// `delete_delta_0000006_0000006` takes rows from them.
fn is_of_hive_transaction(folder: &str) -> bool {
    let rest = ["base_", "delta_", "delete_delta_"].iter().find_map(|kind| folder.strip_prefix(kind));
    rest.and_then(|rest| rest.split('_').next())
        .is_some_and(|id| id.len() == 7 && id.bytes().all(|byte| byte.is_ascii_digit()))
}

/// Where the metadata would be if the folder lay inside a lake table, as a partition or Iceberg's `data` does.
pub(super) fn metadata_folders_above(folder: &str) -> Vec<String> {
    let names: Vec<_> = folder.split('/').filter(|name| !name.is_empty()).collect();
    let places = (0..names.len()).cartesian_product(&FORMATS);
    places.map(|(depth, format)| names[..depth].iter().chain([&format.metadata_folder]).join("/")).collect()
}

/// Judges one of those folders by its first files, which are `None` if we may not list it. Gives a notice if they do not tell.
pub(super) fn judge(metadata_folder: &str, files: Option<Vec<String>>) -> Result<Option<String>> {
    if let Some((_, refusal)) = files.iter().flatten().find_map(|key| table_of(key)) {
        return Err(refusal);
    }
    let is_unknown = files.is_none_or(|files| files.len() >= MAX_PROBED_FILES);
    Ok(is_unknown.then(|| {
        format!(
            "\"/{metadata_folder}\" could not be searched, so it is not known whether these files belong to a lake table; \
             if they do, they may hold rows that were deleted"
        )
    }))
}
