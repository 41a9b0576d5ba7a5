//! How far a stopped etcd's log reaches. etcd can tell that only once it runs, and then it also votes.
//!
//! The log is a series of files of frames: eight bytes that give a length and a padding, then a protobuf
//! record, whose checksum continues that of the one before. Checking those is left to etcd, which refuses to start on a damaged log.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use prost::Message;
use serde::{Deserialize, Serialize};

/// etcd's number for a member. A node that is added again gets a new one.
pub(super) type MemberId = u64;

const METADATA: i64 = 1;
const ENTRY: i64 = 2;
const STATE: i64 = 3;
const CHECKSUM: i64 = 4;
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
    #[prost(uint32, tag = "2")]
    checksum: u32,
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

/// What a member has promised, and how far it knows its log to be committed.
#[derive(Message)]
struct HardState {
    #[prost(uint64, tag = "1")]
    term: u64,
    #[prost(uint64, tag = "2")]
    vote: u64,
    #[prost(uint64, tag = "3")]
    commit: u64,
}

/// Whose log this is and where it ends, if it can be read at all.
pub(super) fn read_end(folder: &Path) -> Option<(MemberId, LogEnd)> {
    let mut files = files(folder).ok()?;
    let (mut id, mut last_entry, mut snapshot) = (None, None, LogEnd::default());
    // The newest file may have been begun just before the end.
    while last_entry.is_none()
        && let Some(file) = files.pop()
    {
        for (Record { kind, data, .. }, _) in records(&std::fs::read(file).ok()?) {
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

/// Marks all of a stopped etcd's log as committed, which it is about to be if that becomes the only member.
///
/// Otherwise etcd would cut off the entries that it had not yet noted as committed, though its database may have them. The
/// members that join it replay the log, and would then have another database than it.
pub(super) fn commit_all(folder: &Path) -> io::Result<()> {
    let unreadable = || io::Error::other("the voter's log cannot be read");
    let path = files(folder)?.pop().ok_or_else(unreadable)?;
    let content = std::fs::read(&path)?;
    let mut records = Vec::from_iter(records(&content));
    let is_torn =
        |before: &Record, last: &Record| last.kind != CHECKSUM && crc32c(before.checksum, &last.data) != last.checksum;
    if matches!(&records[..], [.., (before, _), (last, _)] if is_torn(before, last)) {
        records.pop();
    }
    let (last, end) = records.last().ok_or_else(unreadable)?;
    let file = File::options().write(true).open(path)?;
    file.set_len(*end)?;

    let (_, LogEnd { term, index }) = read_end(folder).ok_or_else(unreadable)?;
    let state =
        records.iter().rfind(|(record, _)| record.kind == STATE).map(|(record, _)| HardState::decode(&record.data[..]));
    let state = state.transpose()?.unwrap_or_default();
    let data = HardState { term: state.term.max(term), vote: state.vote, commit: index }.encode_to_vec();
    let record = Record { kind: STATE, checksum: crc32c(last.checksum, &data), data }.encode_to_vec();
    let padding = record.len().next_multiple_of(8) - record.len();
    let frame = record.len() as u64 | if padding > 0 { (0x80 | padding as u64) << 56 } else { 0 };
    file.write_all_at(&[&frame.to_le_bytes()[..], &record, &[0; 8][..padding]].concat(), *end)?;
    file.sync_all()
}

/// Oldest first.
fn files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let files = std::fs::read_dir(folder)?.filter_map(|entry| Some(entry.ok()?.path()));
    let mut files: Vec<_> = files.filter(|path| path.extension().is_some_and(|it| it == "wal")).collect();
    files.sort();
    Ok(files)
}

/// Each with the offset after it. Ends at the zeros that the file was allocated with, or at a record that a power cut tore.
fn records(file: &[u8]) -> impl Iterator<Item = (Record, u64)> {
    let mut bytes = file;
    std::iter::from_fn(move || {
        let (frame, rest) = bytes.split_first_chunk()?;
        let frame = u64::from_le_bytes(*frame);
        let (length, padding) = ((frame << 8 >> 8) as usize, (frame >> 56 & 7) as usize);
        bytes = rest.get(length + padding..).filter(|_| length > 0)?;
        Some((Record::decode(&rest[..length]).ok()?, (file.len() - bytes.len()) as u64))
    })
}

/// Continues a Castagnoli checksum.
fn crc32c(before: u32, data: &[u8]) -> u32 {
    let shift = |sum: u32, _| sum >> 1 ^ if sum & 1 == 1 { 0x82f6_3b78 } else { 0 };
    !data.iter().fold(!before, |sum, byte| (0..8).fold(sum ^ u32::from(*byte), shift))
}
