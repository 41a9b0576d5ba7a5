//! A record that is sent to many holds its large part only once.

use bytes::Bytes;

#[test]
fn a_shared_part_is_not_copied_and_the_bytes_are_the_same() {
    let shared = Bytes::from(vec![7; 100_000]);
    let record = ("before", shared.clone(), 42);
    let pieces = format::encode_around(&record, &shared);
    assert_eq!(pieces.concat(), format::encode(&record));
    assert_eq!(pieces[1].as_ptr(), shared.as_ptr());
}
