//! How far a stopped etcd's log reaches. etcd can tell that only once it runs, and then it also votes.
//!
//! The log is a series of files of frames: eight bytes that give a length and a padding, then a protobuf
//! record, whose checksum continues that of the one before. Checking those is left to etcd, which refuses to start on
//! a damaged log.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use prost::Message;

use crate::catalog::mark::LogEnd;
use crate::disk::folder::replace_file;
use crate::voters::membership::{LastChange, MemberId};

const METADATA: i64 = 1;
const ENTRY: i64 = 2;
const STATE: i64 = 3;
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;
const FIRST_FILE: &str = "0000000000000000-0000000000000000.wal";
/// What etcd allocates for each file.
pub(super) const FILE_BYTES: u64 = 64_000_000;
/// etcd ends a file only once entries have gone past that. This is room for more than two of the largest.
const OVERRUN_BYTES: u64 = 4 << 20;
/// The names that etcd gives in turn to the file that it allocates ahead. It takes over one that is there.
const NEXT_FILES: [&str; 2] = ["0.tmp", "1.tmp"];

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
    /// All kinds but 0 change the members.
    #[prost(uint64, tag = "1")]
    kind: u64,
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

/// Whose log this is and where it ends. `None` if there is none, or it is damaged.
pub(super) fn read_end(folder: &Path) -> io::Result<Option<(MemberId, LogEnd)>> {
    let mut files = files(folder, "wal")?;
    let (mut id, mut last_entry, mut snapshot) = (None, None, LogEnd::default());
    // The newest file may have been begun just before the end.
    while last_entry.is_none()
        && let Some(file) = files.pop()
    {
        for (Record { kind, data, .. }, _) in records(&fs::read(file)?) {
            match (kind, Numbers::decode(&data[..]), Entry::decode(&data[..])) {
                (METADATA, Ok(metadata), _) => id = Some(metadata.first),
                // An entry replaces those from its index on, so the last one written is the last.
                (ENTRY, _, Ok(Entry { term, index, .. })) => last_entry = Some(LogEnd { term, index }),
                (SNAPSHOT, Ok(at), _) => snapshot = snapshot.max(LogEnd { term: at.second, index: at.first }),
                _ => {}
            }
        }
    }
    Ok(id.map(|id| (id, last_entry.unwrap_or_default().max(snapshot))))
}

/// The index after which the entries of a term begin, if the newest file shows that.
pub(super) fn term_began_after(folder: &Path, term: u64) -> io::Result<Option<u64>> {
    let file = newest_file(folder)?;
    Ok(decoded::<Entry>(&file, ENTRY).find(|entry| entry.term == term).and_then(|it| it.index.checked_sub(1)))
}

/// The last change of members in the newest file.
pub(super) fn last_change(folder: &Path) -> io::Result<LastChange> {
    let file = newest_file(folder)?;
    let index = decoded::<Entry>(&file, ENTRY).filter(|entry| entry.kind != 0).last().map_or(0, |entry| entry.index);
    let committed = decoded::<HardState>(&file, STATE).last().map_or(0, |state| state.commit);
    Ok(LastChange { index, is_open: index > committed })
}

fn newest_file(folder: &Path) -> io::Result<Vec<u8>> {
    Ok(files(folder, "wal")?.pop().map(fs::read).transpose()?.unwrap_or_default())
}

fn decoded<T: Message + Default>(file: &[u8], kind: i64) -> impl Iterator<Item = T> {
    let records = records(file).filter(move |(record, _)| record.kind == kind);
    records.filter_map(|(record, _)| T::decode(&record.data[..]).ok())
}

/// Writes the empty log of a new member. Left to do that itself, etcd would first call on every other member, and wait
/// long for each that is silent. Those would have to be removed before their successors could start.
pub(super) fn create(folder: &Path, member: MemberId, etcd_cluster: u64) -> io::Result<()> {
    let metadata = Numbers { first: member, second: etcd_cluster }.encode_to_vec();
    let (mut content, mut checksum) = (Vec::new(), 0);
    // The snapshot is that of index 0 and term 0, which etcd spells out.
    for (kind, data) in [(CHECKSUM, Vec::new()), (METADATA, metadata), (SNAPSHOT, vec![8, 0, 16, 0])] {
        checksum = crc32c(checksum, &data);
        content.extend(framed(&Record { kind, checksum, data }));
    }
    fs::create_dir_all(folder)?;
    let mut file = File::create(folder.join(FIRST_FILE))?;
    file.write_all(&content)?;
    store::allocate(&file, FILE_BYTES)?;
    file.sync_all()?;
    File::open(folder)?.sync_all()
}

/// Marks all of a stopped etcd's log as committed, which it is about to be if that becomes the only member. Tells whose it is,
/// and where it ends.
///
/// Otherwise etcd would cut off the entries that it had not yet noted as committed, though its database may have them. The
/// members that join it replay the log, and would then have another database than it.
pub(super) fn commit_all(folder: &Path) -> io::Result<(MemberId, LogEnd)> {
    let unreadable = || io::Error::other("the voter's log cannot be read");
    let path = files(folder, "wal")?.pop().ok_or_else(unreadable)?;
    let content = fs::read(&path)?;
    let mut records = Vec::from_iter(records(&content));
    let is_torn =
        |before: &Record, last: &Record| last.kind != CHECKSUM && crc32c(before.checksum, &last.data) != last.checksum;
    if matches!(&records[..], [.., (before, _), (last, _)] if is_torn(before, last)) {
        records.pop();
    }
    let (last, end) = records.last().ok_or_else(unreadable)?;
    // A record that cannot be read need not be the last, so what follows is kept. etcd looks at no file of that name.
    if let Some(last_written) = content[*end as usize..].iter().rposition(|byte| *byte != 0) {
        replace_file(&path.with_extension(format!("from-{end}")), &content[*end as usize..][..=last_written])?;
    }
    let file = File::options().write(true).open(path)?;
    file.set_len(*end)?;

    let (id, LogEnd { term, index }) = read_end(folder)?.ok_or_else(unreadable)?;
    let state = records.iter().rfind(|(record, _)| record.kind == STATE);
    let state = state.map(|(record, _)| HardState::decode(&record.data[..])).transpose()?.unwrap_or_default();
    let data = HardState { term: state.term.max(term), vote: state.vote, commit: index }.encode_to_vec();
    file.write_all_at(&framed(&Record { kind: STATE, checksum: crc32c(last.checksum, &data), data }), *end)?;
    file.sync_all().map(|()| (id, LogEnd { term, index }))
}

/// Takes every block that a running etcd needs when the newest file ends: for the entries that go past its end, and for the
/// file after the next. etcd tries only once to allocate that, and exits when it comes to need it.
///
/// No file's length or content changes, so it does not matter what etcd does meanwhile.
pub(super) fn allocate_ahead(folder: &Path) -> io::Result<()> {
    let Some(newest) = files(folder, "wal")?.pop() else { return Ok(()) };
    let next = NEXT_FILES.map(|name| folder.join(name));
    for path in &next {
        File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    }
    next.iter().chain([&newest]).try_for_each(|path| store::allocate_up_to(path, FILE_BYTES + OVERRUN_BYTES))
}

/// Gives back the room that etcd has allocated ahead for a log.
pub(super) fn shrink(folder: &Path) -> io::Result<()> {
    files(folder, "tmp")?.into_iter().try_for_each(fs::remove_file)?;
    let Some(path) = files(folder, "wal")?.pop() else { return Ok(()) };
    let content = fs::read(&path)?;
    // What follows a damaged record is kept too.
    let written = content.iter().rposition(|byte| *byte != 0).map_or(0, |last| last as u64 + 1);
    let readable = records(&content).last().map_or(0, |(_, end)| end);
    File::options().write(true).open(path)?.set_len(written.max(readable))
}

/// Oldest first. The log is in those that end in `wal`, and those that end in `tmp` are room for the next.
pub(super) fn files(folder: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let mut files = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
    };
    files.retain(|path| path.extension().is_some_and(|it| it == extension));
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

fn framed(record: &Record) -> Vec<u8> {
    let record = record.encode_to_vec();
    let padding = record.len().next_multiple_of(8) - record.len();
    let frame = record.len() as u64 | if padding > 0 { (0x80 | padding as u64) << 56 } else { 0 };
    [&frame.to_le_bytes()[..], &record, &[0; 8][..padding]].concat()
}

/// Continues a Castagnoli checksum.
fn crc32c(before: u32, data: &[u8]) -> u32 {
    let shift = |sum: u32, _| sum >> 1 ^ if sum & 1 == 1 { 0x82f6_3b78 } else { 0 };
    !data.iter().fold(!before, |sum, byte| (0..8).fold(sum ^ u32::from(*byte), shift))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn room_for_the_end_of_a_file_is_taken_without_a_change_to_the_log_and_given_back() {
        use std::os::unix::fs::MetadataExt;

        let folder = tempfile::tempdir().unwrap();
        create(folder.path(), 1, 7).unwrap();
        allocate_ahead(folder.path()).unwrap();
        for (name, length) in [(FIRST_FILE, FILE_BYTES), ("0.tmp", 0), ("1.tmp", 0)] {
            let file = fs::metadata(folder.path().join(name)).unwrap();
            assert!(file.len() == length && file.blocks() * 512 >= FILE_BYTES + OVERRUN_BYTES, "{name}");
        }
        shrink(folder.path()).unwrap();
        assert!(files(folder.path(), "tmp").unwrap().is_empty());
        assert_eq!(read_end(folder.path()).unwrap(), Some((1, LogEnd::default())));
    }

    #[test]
    fn what_follows_a_damaged_record_outlives_a_recovery() {
        let folder = tempfile::tempdir().unwrap();
        create(folder.path(), 1, 7).unwrap();
        let path = folder.path().join(FIRST_FILE);
        let end = records(&fs::read(&path).unwrap()).last().unwrap().1;
        let rest = b"\xff\xff\xff\xff\xff\xff\xff\xff and later entries";
        File::options().write(true).open(&path).unwrap().write_all_at(rest, end).unwrap();
        assert_eq!(commit_all(folder.path()).unwrap().0, 1);
        assert_eq!(fs::read(path.with_extension(format!("from-{end}"))).unwrap(), rest);
    }

    #[test]
    fn a_change_of_members_is_open_until_the_log_has_noted_its_commit() {
        let folder = tempfile::tempdir().unwrap();
        for (commit, is_open) in [(8, true), (9, false)] {
            let change = (ENTRY, Entry { kind: 1, term: 2, index: 9 }.encode_to_vec());
            let state = (STATE, HardState { term: 2, vote: 1, commit }.encode_to_vec());
            let content = [change, state].map(|(kind, data)| framed(&Record { kind, checksum: 0, data }));
            fs::write(folder.path().join(FIRST_FILE), content.concat()).unwrap();
            assert_eq!(last_change(folder.path()).unwrap(), LastChange { index: 9, is_open });
        }
    }
}
