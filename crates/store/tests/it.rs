//! The store on a real disk.

use std::fs;
use std::io::Write;

use proptest::prelude::*;
use store::{SegmentId, Store};

fn put(store: &Store, content: &[u8]) -> SegmentId {
    let mut writer = store.writer().unwrap();
    writer.write_all(content).unwrap();
    writer.finish(7, u32::MAX).unwrap()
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
fn a_seal_tells_damage_from_removal() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path()).unwrap();
    let [damaged, removed] = [b"this", b"that"].map(|content| put(&store, content));
    let seals = [&damaged, &removed].map(|id| store.seal(id));
    assert!(seals.iter().all(|seal| seal.is_intact()));

    fs::write(store.path(&damaged).unwrap().unwrap(), "thi").unwrap();
    store.remove(&removed).unwrap();
    assert!(!seals[0].is_intact() && seals[1].is_intact());
    assert!(!store.scrub(&damaged).unwrap());
    assert!(!seals[0].is_intact());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn damage_is_never_read(content in prop::collection::vec(any::<u8>(), 1..300), at: usize, cut: bool) {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path()).unwrap();
        let id = put(&store, &content);
        let (mut damaged, at) = (content.clone(), at % content.len());
        if cut { damaged.truncate(at) } else { damaged[at] ^= 1 }
        fs::write(store.path(&id).unwrap().unwrap(), damaged).unwrap();

        let store = Store::open(folder.path()).unwrap();
        prop_assert_eq!(store.read(&id).unwrap(), None);
        prop_assert_eq!(fs::read_dir(folder.path().join("quarantine")).unwrap().count(), 1);
        prop_assert_eq!(store.read(&put(&store, &content)).unwrap().unwrap(), content);
    }
}
