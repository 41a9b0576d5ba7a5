//! The store on a real disk.

use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use proptest::prelude::*;
use store::{SegmentId, Store};

fn put(store: &Store, content: &[u8]) -> SegmentId {
    let mut writer = store.writer().unwrap();
    writer.write_all(content).unwrap();
    writer.finish(7, u32::MAX).unwrap()
}

fn file(folder: &Path, id: &SegmentId) -> PathBuf {
    folder.join("segments").join(id.to_string())
}

fn counting(bytes: usize) -> Vec<u8> {
    (0_u32..).flat_map(u32::to_le_bytes).take(bytes).collect()
}

#[test]
fn only_finished_segments_outlive_the_process() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    let contents = [vec![], vec![1; 100], vec![2; 1 << 20]];
    let ids = contents.each_ref().map(|content| put(&store, content));
    std::mem::forget(store.writer().unwrap());

    let store = Store::open(folder.path()).unwrap();
    assert_eq!(store.list().unwrap(), ids);
    assert_eq!(fs::read_dir(folder.path().join("unfinished")).unwrap().count(), 0);
    for (id, content) in ids.iter().zip(contents) {
        assert_eq!(*id, SegmentId::of(7, u32::MAX, &content));
        let read = store.read(id).unwrap().unwrap();
        store.remove(id).unwrap();
        assert_eq!(read, content);
        assert!(read.is_empty() || read.as_ptr().align_offset(64) == 0);
        assert_eq!(store.read(id).unwrap(), None);
    }
}

#[test]
fn a_copy_with_other_content_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    let mut writer = store.writer().unwrap();
    writer.write_all(b"this").unwrap();
    assert!(writer.finish_as(&SegmentId::of(1, 2, b"that")).is_err());
    assert_eq!(store.list().unwrap(), []);
}

#[test]
fn what_has_been_read_is_beyond_the_reach_of_damage() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    let content = counting(1 << 20);
    let id = put(&store, &content);
    let read = store.read(&id).unwrap().unwrap();
    fs::File::options().write(true).open(file(folder.path(), &id)).unwrap().write_at(b"rot", 1000).unwrap();
    assert!(read == content);
    assert_eq!(store.read(&id).unwrap(), None);
}

#[test]
fn damaged_checksums_are_not_believed_but_made_again() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    let id = put(&store, &counting(1 << 20));
    let file = folder.path().join("checks").join(id.to_string());
    let checksums = fs::read(&file).unwrap();
    for damaged in [&[][..], &checksums[32..], &[&[!checksums[0]], &checksums[1..]].concat()] {
        fs::write(&file, damaged).unwrap();
        assert_eq!(store.reader(&id).unwrap().unwrap().read(0..8).unwrap().unwrap(), counting(8));
        assert_eq!(fs::read(&file).unwrap(), checksums);
    }
    let reader = store.reader(&id).unwrap().unwrap();
    store.remove(&id).unwrap();
    assert!(!file.try_exists().unwrap());
    assert_eq!(reader.read(0..8).unwrap().unwrap(), counting(8));
    assert!(reader.read(0..id.bytes + 1).is_err());
}

#[test]
fn a_file_that_cannot_be_read_is_missing_but_stays_until_it_is_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    let id = put(&store, b"rows");
    // A folder can be opened, and gives an error when it is read.
    let path = file(folder.path(), &id);
    fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink(folder.path(), &path)).unwrap();
    assert_eq!(store.read(&id).unwrap(), None);
    assert!(store.has_file(&id) && !store.is_verified(&id));
    assert_eq!(store.read(&put(&store, b"rows")).unwrap().unwrap(), &b"rows"[..]);
}

#[test]
fn files_leave_quarantine_only_when_they_read_well_or_are_replaced_or_removed() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    let quarantine = folder.path().join("quarantine");
    let ids = Vec::from_iter((0..20).map(|number| put(&store, &[number])));
    for id in &ids {
        fs::write(file(folder.path(), id), "?").unwrap();
        assert_eq!(store.read(id).unwrap(), None);
    }
    assert_eq!(fs::read_dir(&quarantine).unwrap().count(), 20);

    fs::write(quarantine.join(ids[0].to_string()), [0]).unwrap();
    assert_eq!(store.read(&ids[0]).unwrap().unwrap(), &[0][..]);
    (2..20).for_each(|number| _ = put(&store, &[number]));
    assert_eq!(fs::read_dir(&quarantine).unwrap().count(), 8 + 1);
    assert!(quarantine.join(ids[1].to_string()).try_exists().unwrap());
    ids.iter().for_each(|id| store.remove(id).unwrap());
    assert_eq!(fs::read_dir(&quarantine).unwrap().count(), 0);
}

#[test]
fn a_quarantine_that_was_deleted_is_empty_and_is_made_again() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    let id = put(&store, b"rows");
    fs::remove_dir(folder.path().join("quarantine")).unwrap();
    assert_eq!(store.list_quarantined().unwrap(), []);
    fs::write(file(folder.path(), &id), "?").unwrap();
    assert_eq!(store.read(&id).unwrap(), None);
    assert_eq!(store.list_quarantined().unwrap(), [id]);
}

#[test]
fn a_disk_that_fails_its_probe_must_prove_its_files_again() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    let id = put(&store, b"rows");
    assert!(store.probe().is_ok() && store.is_verified(&id));
    fs::remove_dir(folder.path().join("unfinished")).unwrap();
    assert!(store.probe().is_err() && !store.is_verified(&id));
    assert!(store.scrub(&id).unwrap());
    assert!(store.probe().is_err() && store.is_verified(&id));
}

#[test]
fn a_file_counts_only_within_the_period_since_it_was_scrubbed() {
    const PERIOD: std::time::Duration = std::time::Duration::from_secs(2);
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open_trusting(folder.path(), PERIOD).unwrap();
    let id = put(&store, b"rows");
    std::thread::sleep(PERIOD);
    assert!(store.read(&id).unwrap().is_some() && !store.is_verified(&id));
    assert!(store.scrub(&id).unwrap());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn the_name_is_the_hash_however_it_is_written(blocks in 0..20_usize, more in 0..3_usize, piece in 1..200_000_usize) {
        let folder = tempfile::tempdir().unwrap();
        let content = counting(((blocks << 16) + more).saturating_sub(1));
        let mut writer = Store::open(folder.path()).unwrap().writer().unwrap();
        content.chunks(piece).for_each(|piece| writer.write_all(piece).unwrap());
        prop_assert_eq!(writer.finish(1, 2).unwrap(), SegmentId::of(1, 2, &content));
    }

    #[test]
    fn only_intact_blocks_are_read(bytes in 1_usize << 20..2 << 20, at: usize, start: usize, len in 1..300_000_usize) {
        let folder = tempfile::tempdir().unwrap();
        let (store, content) = (Store::open(folder.path()).unwrap(), counting(bytes));
        let (id, at, wanted) = (put(&store, &content), at % bytes, start % bytes..bytes.min(start % bytes + len));
        let reader = store.reader(&id).unwrap().unwrap();
        let read = || reader.read(wanted.start as u64..wanted.end as u64).unwrap();
        prop_assert!(read().as_deref() == Some(&content[wanted.clone()]));

        let file = fs::File::options().write(true).open(file(folder.path(), &id)).unwrap();
        file.write_at(&[content[at] ^ 1], at as u64).unwrap();
        let is_spared = !(wanted.start >> 16..=(wanted.end - 1) >> 16).contains(&(at >> 16));
        prop_assert!(read().as_deref() == is_spared.then(|| &content[wanted.clone()]));
        prop_assert_eq!(store.has_file(&id), is_spared);
    }

    #[test]
    fn damage_is_never_read(content in prop::collection::vec(any::<u8>(), 1..300), at: usize, cut: bool) {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path()).unwrap();
        let id = put(&store, &content);
        let (mut damaged, at) = (content.clone(), at % content.len());
        if cut { damaged.truncate(at) } else { damaged[at] ^= 1 }
        fs::write(file(folder.path(), &id), damaged).unwrap();

        let store = Store::open(folder.path()).unwrap();
        prop_assert_eq!(store.read(&id).unwrap(), None);
        prop_assert_eq!(fs::read_dir(folder.path().join("quarantine")).unwrap().count(), 1);
        prop_assert_eq!(store.read(&put(&store, &content)).unwrap().unwrap(), content);
    }
}

#[test]
fn each_arrival_is_told_once() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    let ids = [1, 2, 3, 4].map(|byte| put(&store, &[byte; 100]));
    assert_eq!((store.take_arrivals(), store.take_arrivals()), (ids.to_vec(), vec![]));
}

#[test]
fn a_segment_that_cannot_be_looked_at_keeps_its_checksums_and_stops_no_start() {
    let folder = tempfile::tempdir().unwrap();
    Store::open(folder.path()).unwrap();
    let [segment, checksums] = ["segments/a", "checks/a"].map(|name| folder.path().join(name));
    std::os::unix::fs::symlink(&segment, &segment).unwrap();
    std::fs::write(&checksums, "kept").unwrap();
    Store::open(folder.path()).unwrap();
    assert!(checksums.try_exists().unwrap());
}
