//! How far a stopped etcd's log reaches. etcd can tell that only once it runs, and then it also votes.
//!
//! The log is a series of files of frames: eight bytes that give a length and a padding, then a protobuf
//! record. The checksums are left to etcd, which refuses to start on a damaged log.

use std::path::Path;

use prost::Message;
use serde::{Deserialize, Serialize};

/// etcd's number for a member. A node that is added again gets a new one.
pub(super) type MemberId = u64;

const METADATA: i64 = 1;
const ENTRY: i64 = 2;
const SNAPSHOT: i64 = 5;

/// Ordered as Raft orders logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct LogEnd {
    pub term: u64,
    pub index: u64,
}

#[derive(Message)]
struct Record {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(bytes, tag = "3")]
    data: Vec<u8>,
}

/// The first fields of the three kinds of record that matter, which are all numbers.
#[derive(Message)]
struct Numbers {
    #[prost(uint64, tag = "1")]
    first: u64,
    #[prost(uint64, tag = "2")]
    second: u64,
}

#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
}

/// Whose log this is and where it ends, if it can be read at all.
pub(super) fn read_end(folder: &Path) -> Option<(MemberId, LogEnd)> {
    let files = std::fs::read_dir(folder).ok()?.filter_map(|entry| Some(entry.ok()?.path()));
    let mut files: Vec<_> = files.filter(|path| path.extension().is_some_and(|it| it == "wal")).collect();
    files.sort();
    let (mut id, mut last_entry, mut snapshot) = (None, None, LogEnd::default());
    // The newest file may have been begun just before the end.
    while last_entry.is_none()
        && let Some(file) = files.pop()
    {
        for Record { kind, data } in records(&std::fs::read(file).ok()?) {
            match (kind, Numbers::decode(&data[..]), Entry::decode(&data[..])) {
                (METADATA, Ok(metadata), _) => id = Some(metadata.first),
                // An entry replaces those from its index on, so the last one written is the last.
                (ENTRY, _, Ok(Entry { term, index })) => last_entry = Some(LogEnd { term, index }),
                (SNAPSHOT, Ok(at), _) => snapshot = snapshot.max(LogEnd { term: at.second, index: at.first }),
                _ => {}
            }
        }
    }
    Some((id?, last_entry.unwrap_or_default().max(snapshot)))
}

/// Ends at the zeros that the file was allocated with, or at a record that a power cut tore.
fn records(mut bytes: &[u8]) -> impl Iterator<Item = Record> {
    std::iter::from_fn(move || {
        let (frame, rest) = bytes.split_first_chunk()?;
        let frame = u64::from_le_bytes(*frame);
        let (length, padding) = ((frame << 8 >> 8) as usize, (frame >> 56 & 7) as usize);
        bytes = rest.get(length + padding..).filter(|_| length > 0)?;
        Record::decode(&rest[..length]).ok()
    })
}
