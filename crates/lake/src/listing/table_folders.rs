//! Telling a lake table's folder from a folder of plain files.
//!
//! Such a folder keeps the files of older versions beside the current ones, and only the table's metadata says which
//! rows count. Reading all its files would bring deleted rows back, so it is refused.

use exact::{Error, Result};
use futures::StreamExt;
use futures::future::try_join_all;
use itertools::Itertools;
use object_store::ObjectStore;
use object_store::path::Path as Key;

use crate::object::unreadable;

/// How many files of a folder are looked at, if it only has the name of a table's metadata.
const MAX_PROBED_FILES: usize = 1000;

const HINT: &str =
    "They may hold rows that were deleted. CREATE EXTERNAL TABLE … STORED AS iceberg or delta reads the table itself.";

struct LakeFormat {
    name: &'static str,
    /// Directly under the table's root.
    metadata_folder: &'static str,
    is_metadata: fn(file_name: &str) -> bool,
}

const FORMATS: [LakeFormat; 5] = [
    LakeFormat { name: "Delta", metadata_folder: "_delta_log", is_metadata: |_| true },
    LakeFormat { name: "Hudi", metadata_folder: ".hoodie", is_metadata: |_| true },
    LakeFormat {
        name: "Iceberg",
        metadata_folder: "metadata",
        is_metadata: |name| {
            name.contains(".metadata.json")
                || (name.ends_with(".avro") && (name.starts_with("snap-") || name.contains("-m")))
        },
    },
    LakeFormat { name: "Spark streaming", metadata_folder: "_spark_metadata", is_metadata: |_| true },
    LakeFormat { name: "Paimon", metadata_folder: "snapshot", is_metadata: |name| name == "LATEST" },
];

/// Fails if the file is a lake table's metadata.
pub(super) fn refuse_metadata(file: &Key) -> Result<()> {
    let Some((folder, name)) = file.as_ref().rsplit_once('/') else { return Ok(()) };
    let (root, folder) = folder.rsplit_once('/').unwrap_or(("", folder));
    match FORMATS.iter().find(|format| format.metadata_folder == folder && (format.is_metadata)(name)) {
        None => Ok(()),
        Some(format) => {
            Err(Error::unsupported(format_args!("reading the files of the {} table at \"/{root}\"", format.name))
                .with_hint(HINT))
        }
    }
}

/// Fails if the folder lies inside a lake table, as a partition or Iceberg's `data` does. What we may not list cannot
/// tell us, and is passed over.
pub(super) async fn refuse_within(store: &dyn ObjectStore, folder: &Key) -> Result<()> {
    let probes = (0..folder.parts().count()).cartesian_product(&FORMATS).map(|(depth, format)| {
        probe(store, folder.parts().take(depth).chain([format.metadata_folder.into()]).collect())
    });
    try_join_all(probes.collect::<Vec<_>>()).await.map(drop)
}

async fn probe(store: &dyn ObjectStore, metadata_folder: Key) -> Result<()> {
    let mut files = store.list(Some(&metadata_folder)).take(MAX_PROBED_FILES);
    while let Some(file) = files.next().await {
        match file {
            Ok(file) => refuse_metadata(&file.location)?,
            Err(cause) if is_closed_to_us(&cause) => break,
            Err(cause) => return Err(unreadable(cause)),
        }
    }
    Ok(())
}

/// A failed listing, of S3 or of a local folder, has its cause only in its text.
fn is_closed_to_us(error: &object_store::Error) -> bool {
    use object_store::Error::{NotFound, PermissionDenied};
    let text = error.to_string();
    matches!(error, NotFound { .. } | PermissionDenied { .. })
        || ["403 Forbidden", "Permission denied", "Not a directory"].iter().any(|cause| text.contains(cause))
}
