//! The marks of the mistakes that version 0.4 could make after it had bound a query. No I/O.
//!
//! A mended program does not mend stored terms, and an incremental refresh would keep them. So every capture of format 2 or before loses its
//! basis, and its next refresh starts afresh. Until then, one that a known mistake can have reached is in doubt.

use capture::Capture;
use exact::Value;
use language::StoredAs;
use tables::{Entry, Origin};

pub(crate) const FORMAT: u8 = 2;
/// What [`Origin::refreshed`] said. A clone has its source's, and whatever makes the terms afresh has it say otherwise.
const INCREMENTALLY: &str = "incrementally";

/// Whether the entry of this body is a pin over which a rerun could be as wrong as the terms.
pub(crate) fn may_be_misread(body: &[u8], pin: &Entry) -> bool {
    let external = pin.external().filter(|_| format::version_of(body) == FORMAT);
    let Some((external, Ok(snapshot))) = external.map(|it| (it, it.snapshot())) else { return false };
    let mut partitions = snapshot.partition_values();
    match external.location.stored_as {
        // Folders such as `1.1` and `1.10` became one number, and a time slot an instant.
        StoredAs::Parquet => partitions.any(|value| matches!(value, Value::Numeric(_) | Value::Timestamp(_))),
        // A folder's highest metadata was taken for its current one, and a partition that was not found for NULL.
        StoredAs::Iceberg => !external.location.path.ends_with(".metadata.json") || partitions.any(Value::is_null),
        // A file's bounds could be those of a dropped column with a like name, of which no trace is left.
        StoredAs::Delta => true,
    }
}

/// Takes a capture's basis, and gives the doubt that its terms deserve.
pub(crate) fn review(capture: &mut Capture, origin: &Origin) -> Option<&'static str> {
    capture.basis = None;
    if origin.tables.iter().any(|table| table.in_lake.is_some()) {
        Some("it reads a lake, whose columns or snapshot may have been misread")
    } else if origin.refreshed.as_deref() == Some(INCREMENTALLY) {
        // Which keys were heavy in the versions that it followed is recorded nowhere.
        Some("it was refreshed incrementally, which may have counted rows twice")
    } else if has_unrecorded_zones(capture) {
        Some("a line of its ALLOW uses time zones whose rules were not recorded")
    } else {
        None
    }
}

fn has_unrecorded_zones(capture: &Capture) -> bool {
    let mut needed = capture.doubts.zones.clone();
    capture.declaration.classes.iter().flat_map(|class| &class.scope).for_each(|scope| needed.include(scope));
    needed != capture.doubts.zones
}
