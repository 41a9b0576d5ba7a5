//! One node's access to lakes, and what it remembers of them.

use std::sync::Arc;

use exact::Result;
use parking_lot::Mutex;

use crate::files::Stores;
use crate::formats::{Location, Outlines, State};
use crate::snapshot::Snapshot;

/// For how many tables a node remembers the last snapshot.
const REMEMBERED_MAX: usize = 1024;
/// How often a table's metadata is read, if it changes each time.
const ATTEMPTS_MAX: usize = 8;

/// What all statements on a node share.
pub struct Lakes {
    pub stores: Arc<Stores>,
    remembered_bytes_max: usize,
    /// The one that was used last comes last.
    remembered: Mutex<Vec<Remembered>>,
}

struct Remembered {
    location: Location,
    /// Held while the next is read, so that statements which come together read it once.
    last: Arc<tokio::sync::Mutex<Option<Arc<Reading>>>>,
    bytes: usize,
}

/// What has come of reading a table's metadata.
pub struct Reading {
    pub snapshot: Snapshot,
    /// Of the files and the columns that are left out.
    pub notices: Vec<String>,
    pub caveat: Option<Caveat>,
    pub(crate) outlines: Outlines,
    /// How many of the last columns only folders' names give.
    pub(crate) folder_columns: usize,
    /// The columns that are left out for having several types, each with its refusal.
    pub(crate) mixed: Vec<(String, exact::Error)>,
}

/// Why a snapshot may not be what its reader takes it for. It can come at any time, so each statement tells of it.
#[derive(Clone, PartialEq)]
pub enum Caveat {
    /// The name of an Iceberg table's metadata file, which may not have been committed.
    Guess(String),
    /// The path of a file in a folder that is not taken for data, and may be.
    LeftOut(String),
}

impl Lakes {
    pub fn new(stores: Stores, remembered_bytes_max: usize) -> Lakes {
        Lakes { stores: Arc::new(stores), remembered_bytes_max, remembered: Mutex::default() }
    }

    /// That of the table's current snapshot. It is much cheaper to learn than what that holds.
    pub async fn fingerprint(&self, location: &Location) -> Result<u64> {
        Ok(State::of(&self.stores, location).await?.fingerprint())
    }

    /// The table as it is now.
    ///
    /// A writer may touch or clear away what has just been listed. So a failure counts only if the table has stood still.
    pub async fn read(&self, location: &Location) -> Result<Arc<Reading>> {
        let mut state = State::of(&self.stores, location).await?;
        for _ in 1..ATTEMPTS_MAX {
            let listed = state.fingerprint();
            let error = match self.read_in(state, location).await {
                Err(error) => error,
                reading => return reading,
            };
            state =
                State::of(&self.stores, location).await.ok().filter(|it| it.fingerprint() != listed).ok_or(error)?;
        }
        self.read_in(state, location).await
    }

    async fn read_in(&self, state: State, location: &Location) -> Result<Arc<Reading>> {
        let last = self.note_use(location, None);
        let mut last = last.lock().await;
        let now = (state.fingerprint(), state.caveat());
        if let Some(last) = last.as_ref().filter(|last| (last.snapshot.fingerprint, last.caveat.clone()) == now) {
            return Ok(last.clone());
        }
        let reading = Arc::new(state.read(&self.stores, location, last.as_deref()).await?);
        // A folder's outlines take as much again.
        self.note_use(location, Some(reading.snapshot.size_bytes() * if reading.outlines.is_empty() { 1 } else { 2 }));
        Ok(last.insert(reading).clone())
    }

    fn note_use(&self, location: &Location, bytes: Option<usize>) -> Arc<tokio::sync::Mutex<Option<Arc<Reading>>>> {
        let mut remembered = self.remembered.lock();
        let known = remembered.iter().position(|it| it.location == *location).map(|place| remembered.remove(place));
        let (last, known_bytes): (Arc<_>, _) = known.map(|it| (it.last, it.bytes)).unwrap_or_default();
        let bytes = bytes.unwrap_or(known_bytes);
        if bytes <= self.remembered_bytes_max {
            remembered.push(Remembered { location: location.clone(), last: last.clone(), bytes });
        }
        let mut all_bytes: usize = remembered.iter().map(|it| it.bytes).sum();
        while remembered.len() > REMEMBERED_MAX || all_bytes > self.remembered_bytes_max {
            all_bytes -= remembered.remove(0).bytes;
        }
        last
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const COMMIT: &str = r#"{"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
{"metaData":{"id":"t","format":{"provider":"parquet","options":{}},"partitionColumns":[],"configuration":{},"schemaString":"{\"type\":\"struct\",\"fields\":[{\"name\":\"a\",\"type\":\"long\",\"nullable\":true,\"metadata\":{}}]}"}}"#;

    #[tokio::test]
    async fn a_commit_that_is_nested_deep_is_an_error() {
        let deep = "[".repeat(300_000) + &"]".repeat(300_000);
        let add = |time: &str| {
            format!(
                r#"{{"add":{{"path":"a","partitionValues":{{}},"size":9,"modificationTime":{time},"dataChange":true}}}}"#
            )
        };
        for (action, is_refused) in [(add(&deep), true), (format!(r#"{{"commitInfo":{{"note":"\"{deep}"}}}}"#), false)]
        {
            let folder = tempfile::tempdir().unwrap();
            let root = folder.path();
            fs::create_dir(root.join("_delta_log")).unwrap();
            fs::write(root.join(format!("_delta_log/{:020}.json", 0)), format!("{COMMIT}\n{action}")).unwrap();
            let lakes = Lakes::new(Stores::new(vec![root.into()], Default::default()), usize::MAX);
            let path = root.to_str().unwrap().into();
            let error =
                lakes.read(&Location { stored_as: language::StoredAs::Delta, path, in_catalog: None }).await.err();
            assert_eq!(error.map(|error| error.message.contains("nested")), is_refused.then_some(true));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_commit_that_loses_its_first_name_after_the_listing_is_read() {
        let folder = tempfile::tempdir().unwrap();
        let (root, first_name) = (folder.path(), folder.path().join("commit#1"));
        fs::create_dir(root.join("_delta_log")).unwrap();
        fs::write(&first_name, COMMIT).unwrap();
        fs::hard_link(&first_name, root.join(format!("_delta_log/{:020}.json", 0))).unwrap();
        let lakes = Lakes::new(Stores::new(vec![root.into()], Default::default()), usize::MAX);
        let location =
            Location { stored_as: language::StoredAs::Delta, path: root.to_str().unwrap().into(), in_catalog: None };
        let turn = lakes.note_use(&location, None).lock_owned().await;
        let writer = async {
            // The paused clock moves only once the reader has listed the log, and waits for its turn.
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            // A file's times are coarse.
            std::thread::sleep(std::time::Duration::from_millis(20));
            fs::remove_file(&first_name).unwrap();
            drop(turn);
        };
        assert_eq!(tokio::join!(lakes.read(&location), writer).0.err(), None);
    }
}
