//! The files of a folder that Databricks has committed.
//!
//! A job writes `_started_7`, then files with `-tid-7-` in their names, then `_committed_7`. That lists the files which
//! it added, and those which it replaced. The files of failed jobs and tasks, and the replaced ones, stay for days.

use std::collections::{BTreeMap, BTreeSet};

use exact::{Code, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::selection::some_names;
use super::{File, Stores};

const STARTED: &str = "_started_";
const COMMITTED: &str = "_committed_";
/// Room for the names of all the files that a path can name, twice.
const MAX_MARKER_BYTES: u64 = 32 << 20;
const MARKERS_AT_ONCE: usize = 8;

pub(super) fn is_marker(name: &str) -> bool {
    name.starts_with(STARTED) || name.starts_with(COMMITTED)
}

fn job_of(file: &File) -> Option<&str> {
    Some(file.name().split_once("tid-")?.1.split_once('-')?.0)
}

/// Leaves out the files that the markers disown, and gives the notice of that.
pub(super) async fn keep_committed(
    stores: &Stores,
    bucket: Option<&str>,
    files: &mut Vec<File>,
    markers: &[File],
) -> Result<Option<String>> {
    // Whether each has a job's files.
    let mut folders = BTreeMap::<&str, bool>::new();
    for file in files.iter() {
        *folders.entry(file.folder()).or_default() |= job_of(file).is_some();
    }
    let commits =
        markers.iter().filter(|marker| marker.name().starts_with(COMMITTED) && folders.contains_key(marker.folder()));
    let mut commits =
        stream::iter(commits.map(|marker| read(stores, bucket, marker)).collect_vec()).buffered(MARKERS_AT_ONCE);
    let (mut added, mut removed) = (BTreeSet::new(), BTreeSet::new());
    while let Some((marker, commit)) = commits.try_next().await? {
        match commit {
            Some([its_added, its_removed]) => {
                added.extend(its_added);
                removed.extend(its_removed);
            }
            None if folders[marker.folder()] => {
                let message =
                    format!("\"/{}\" cannot be read, so it is not known which files were committed", marker.key);
                return Err(Error::new(Code::BAD_COPY, message).with_hint("Load the folder once its job has finished."));
            }
            None => {}
        }
    }
    drop(commits);
    let jobs: BTreeSet<_> = markers.iter().map(|marker| (marker.folder(), marker.name().rsplit('_').next())).collect();
    let is_disowned = |file: &mut File| {
        removed.contains(&file.key) || (jobs.contains(&(file.folder(), job_of(file))) && !added.contains(&file.key))
    };
    let disowned = files.extract_if(.., is_disowned).collect_vec();
    let names = some_names(disowned.iter().map(File::name), disowned.len());
    Ok(names.map(|names| format!("never committed by their job, or since replaced, and not loaded: {names}")))
}

/// The keys of the added files and of the removed ones, if the marker has such lists.
async fn read<'a>(
    stores: &Stores,
    bucket: Option<&str>,
    marker: &'a File,
) -> Result<(&'a File, Option<[Vec<String>; 2]>)> {
    if marker.bytes > MAX_MARKER_BYTES {
        return Ok((marker, None));
    }
    let pieces: Vec<_> = stores.open(bucket, marker).await?.stream().try_collect().await?;
    let commit: serde_json::Value = serde_json::from_slice(&pieces.concat()).unwrap_or_default();
    let keys = |list: &str| -> Option<Vec<String>> {
        commit[list].as_array()?.iter().map(|name| Some(format!("{}{}", marker.folder(), name.as_str()?))).collect()
    };
    Ok((marker, keys("added").map(|added| [added, keys("removed").unwrap_or_default()])))
}
