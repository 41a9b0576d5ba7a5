//! What an archive holds.
//!
//! ```text
//! backups/7          the names and the users of one instant, after a checksum; it is written last
//! entries/HASH       what a name stood for
//! shards/12/HASH     the files and lists that had their copies in shard 12, byte for byte
//! running/ID         there while a backup runs, so that a node can tell that it sees the same archive, undeleted
//! ```
//!
//! All but the first and the last are named by their BLAKE3 hash. So backups share them, nothing is ever overwritten with
//! other bytes, and all that a restore reads is checked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Segment, Shard};
use exact::{Code, Error, Result};
use serde::{Deserialize, Serialize};
use tables::{Purge, UNREADABLE, encode};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::transfer::{Copied, each};
use crate::files::shelf::Shelf;
use crate::loader::Loader;

/// How many other backups may take a number while one tries to.
const NUMBERS_TRIED_MAX: u64 = 16;
/// A request is overdue after this, and the time that its bytes take at the lowest rate.
const REQUEST_DELAY_MAX: Duration = Duration::from_secs(20);
const REQUEST_BYTES_PER_S_MIN: u64 = 256 << 10;

/// What the catalog had at one instant.
#[derive(Serialize, Deserialize)]
pub(super) struct Backup {
    /// The id of the one that made it.
    pub cluster: u64,
    /// The archive's highest number when it began. Numbers are given at the end, so one between may be of a later instant.
    pub follows: u64,
    /// In microseconds since 1970.
    pub taken_at: i64,
    pub shard_count: u32,
    /// Of all that it needs of the archive.
    pub bytes: u64,
    pub names: BTreeMap<String, Content>,
    pub values: BTreeMap<String, Bytes>,
    /// Those that may have had captures left to refresh, each with who sent it.
    #[serde(default)]
    pub purges: Vec<(String, Purge)>,
    /// The edition of the time zones' rules that its cluster had noted.
    #[serde(default)]
    pub time_zones: Option<Bytes>,
}

/// Names some bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Content {
    /// Absent for an entry.
    home: Option<Shard>,
    hash: [u8; 32],
    pub bytes: u64,
}

impl Content {
    pub fn of_entry(body: &[u8]) -> Content {
        Content { home: None, hash: blake3::hash(body).into(), bytes: body.len() as u64 }
    }

    pub fn of(segment: Segment, shard_count: u32) -> Content {
        Content { home: Some(segment.home(shard_count)), hash: segment.checksum(), bytes: segment.bytes() }
    }

    fn name(&self) -> String {
        blake3::Hash::from(self.hash).to_string()
    }

    fn key(&self) -> String {
        format!("{}/{}", folder_of(self.home), self.name())
    }
}

fn folder_of(home: Option<Shard>) -> String {
    home.map_or("entries".into(), |shard| format!("shards/{shard}"))
}

/// For an error over a file that is no backup yet, so that the statement has failed whatever became of it.
pub(super) fn before_any_backup(error: Error) -> Error {
    if error.code == Code::OUTCOME_UNKNOWN { Error::new(Code::new(b"58000"), error.message) } else { error }
}

pub(super) struct Archive {
    path: String,
    pub shelf: Shelf,
    /// Is told of each request that is overdue.
    pub overdue: Arc<Notify>,
}

impl Archive {
    pub fn at(loader: &Loader, path: &str) -> Result<Archive> {
        Ok(Archive {
            path: path.trim_end_matches('/').to_owned(),
            shelf: Shelf::at(loader, path)?,
            overdue: Arc::default(),
        })
    }

    /// Writes those contents of one folder that it lacks, each of which comes with a way to read it. If it `verifies`, it
    /// lacks the damaged ones too.
    pub async fn complete<F: Future<Output = Result<Bytes>>>(
        &self,
        contents: Vec<(Content, F)>,
        verifies: bool,
    ) -> Result<Copied> {
        let mut copied = Copied::default();
        let Some(folder) = contents.first().map(|(first, _)| folder_of(first.home)) else { return Ok(copied) };
        let (sizes, mut work) = (self.watched(0, self.shelf.sizes_in(&folder)).await?, vec![]);
        for (content, read) in contents {
            copied.bytes += content.bytes;
            let is_listed = sizes.get(&content.name()) == Some(&content.bytes);
            work.push((content.bytes, async move {
                if is_listed && (!verifies || Box::pin(self.get(&content)).await.is_ok()) {
                    return Ok(0);
                }
                Box::pin(self.put(&content.key(), read.await?)).await.map(|()| content.bytes)
            }));
        }
        copied.new_bytes = each(work).await?.iter().sum();
        Ok(copied)
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        self.watched(bytes.len() as u64, self.shelf.put(key, bytes, true)).await.map(drop)
    }

    /// Awaits a request that moves so many bytes, and tells if it is overdue.
    fn watched<T>(&self, bytes: u64, request: impl Future<Output = Result<T>>) -> impl Future<Output = Result<T>> {
        let mut request = Box::pin(request);
        async move {
            let allowed = REQUEST_DELAY_MAX + Duration::from_secs(bytes / REQUEST_BYTES_PER_S_MIN);
            if let Ok(outcome) = timeout(allowed, &mut request).await {
                return outcome.map_err(self.blame());
            } else if self.shelf.is_on_s3() {
                self.overdue.notify_one();
            }
            request.await.map_err(self.blame())
        }
    }

    /// Verified.
    pub async fn get(&self, content: &Content) -> Result<Bytes> {
        let key = content.key();
        let bytes =
            self.watched(content.bytes, self.shelf.get(&key)).await?.ok_or_else(|| self.damage(&key, "is missing"))?;
        if blake3::hash(&bytes) == content.hash { Ok(bytes) } else { Err(self.damage(&key, "fails its checksum")) }
    }

    /// Those of its backups, in order.
    async fn numbers(&self) -> Result<Vec<u64>> {
        let names = self.shelf.sizes_in("backups").await.map_err(self.blame())?.into_keys();
        let mut numbers = Vec::from_iter(names.filter_map(|name| name.parse::<u32>().ok().map(u64::from)));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Zero if it has none.
    pub async fn highest_number(&self) -> Result<u64> {
        Ok(self.numbers().await?.pop().unwrap_or(0))
    }

    /// All its backups, without their names and values. One that is damaged has its error.
    pub async fn outlines(&self) -> Result<Vec<(u64, Result<Backup>)>> {
        let outline = async |number| match self.backup(number).await {
            Err(error) if error.code != UNREADABLE => Err(error),
            read => Ok((number, read.map(|it| Backup { names: BTreeMap::new(), values: BTreeMap::new(), ..it }))),
        };
        let reading = Vec::from_iter(self.numbers().await?.into_iter().map(|number| (0, outline(number))));
        each(reading).await
    }

    /// The number of its latest backup. There is none among several clusters': the last may be a rehearsal's, or an empty one's.
    pub async fn latest(&self) -> Result<u64> {
        let outlines = self.outlines().await?;
        let (_, last) = outlines.last().ok_or_else(|| self.lacks("backup"))?;
        let cluster = last.as_ref().map_err(Clone::clone)?.cluster;
        let intact = || outlines.iter().filter_map(|(number, backup)| Some((*number, backup.as_ref().ok()?)));
        if intact().any(|(_, backup)| backup.cluster != cluster) {
            return Err(Error::new(Code::new(b"55000"), format!("\"{}\" has backups of several clusters", self.path))
                .with_hint("Choose one from SHOW BACKUPS IN 'path', and send RESTORE BACKUP number FROM 'path'."));
        }
        Ok(intact().max_by_key(|(_, backup)| (backup.follows, backup.taken_at)).expect("the last is intact").0)
    }

    pub async fn backup(&self, number: u64) -> Result<Backup> {
        let key = Archive::key_of_backup(number);
        let bytes = self.shelf.get(&key).await.map_err(self.blame())?;
        let bytes = bytes.ok_or_else(|| self.lacks(&format!("backup {number}")))?;
        let intact = bytes.split_first_chunk::<32>().filter(|(hash, record)| blake3::hash(record) == **hash);
        format::decode(intact.ok_or_else(|| self.damage(&key, "fails its checksum"))?.1).map_err(|cause| {
            Error::new(UNREADABLE, format!("\"{}/{key}\" cannot be read: {cause}", self.path))
                .with_hint("Restore it with the version of whatif that made it, or a later one.")
        })
    }

    /// Makes a backup exist, and gives its number, if the archive is still the one that has this mark.
    pub async fn add(&self, backup: &Backup, mark: &str) -> Result<u64> {
        let record = encode(backup);
        let bytes = Bytes::from([blake3::hash(&record).as_bytes(), &record[..]].concat());
        let first = self.highest_number().await? + 1;
        for number in first..first + NUMBERS_TRIED_MAX {
            let key = Archive::key_of_backup(number);
            // A request that is sent again, since its reply was lost, finds its own record there.
            if self.shelf.put(&key, bytes.clone(), false).await.map_err(self.blame())?
                || self.shelf.get(&key).await.is_ok_and(|there| there.as_ref() == Some(&bytes))
            {
                // It had the mark a moment ago, and a store that fails now has deleted nothing.
                if self.lists(mark).await.unwrap_or(true) {
                    return Ok(number);
                }
                // The record may have outlived its files. It stays, since the number may be another backup's by now.
                return Err(Error { code: Code::OUTCOME_UNKNOWN, ..self.deleted() });
            }
        }
        Err(Error::new(tables::CONFLICT, format!("too many others are making backups at \"{}\"", self.path)))
    }

    pub fn key_of_backup(number: u64) -> String {
        format!("backups/{number}")
    }

    /// Leaves a file that no other archive has, and gives its key.
    pub async fn mark(&self) -> Result<String> {
        let key = format!("running/{:016x}", rand::random::<u64>());
        self.put(&key, Bytes::from_static(b"\n")).await.map(|()| key)
    }

    pub async fn has(&self, key: &str) -> bool {
        matches!(self.shelf.get(key).await, Ok(Some(_)))
    }

    /// A backup needs no right to read.
    async fn lists(&self, key: &str) -> Result<bool> {
        let (folder, name) = key.rsplit_once('/').expect("each file is in a folder");
        Ok(self.shelf.sizes_in(folder).await.map_err(self.blame())?.contains_key(name))
    }

    pub async fn check_mark(&self, key: &str) -> Result<()> {
        if self.lists(key).await? { Ok(()) } else { Err(self.deleted()) }
    }

    pub fn deleted(&self) -> Error {
        Error::new(Code::new(b"58P01"), format!("files were deleted from \"{}\" during the backup", self.path))
            .with_hint("Send BACKUP again once nothing deletes there.")
    }

    pub async fn unmark(&self, key: &str) {
        self.shelf.try_to_remove(key).await;
    }

    pub fn lacks(&self, what: &str) -> Error {
        Error::new(Code::new(b"58P01"), format!("there is no {what} at \"{}\"", self.path))
            .with_hint("Give the path that BACKUP TO was given. SHOW BACKUPS IN 'path' lists what is there.")
    }

    fn damage(&self, key: &str, what: &str) -> Error {
        Error::new(UNREADABLE, format!("the archive is damaged: \"{}/{key}\" {what}", self.path)).with_hint(
            "Put the file back from a copy, or have the old cluster send BACKUP TO 'path'. Another backup may do without it.",
        )
    }

    fn blame(&self) -> impl Fn(Error) -> Error {
        |error| Error { message: format!("the archive \"{}\" cannot be used: {}", self.path, error.message), ..error }
    }
}
