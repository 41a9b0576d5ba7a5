//! What becomes of the entries of format 2. All their records are read as they are, but a capture's terms may be wrong.
//! No I/O.
//!
//! A mended program does not mend stored terms, and an incremental refresh would keep them. So every capture loses its
//! basis, and its next refresh starts afresh. Until then, one that a known mistake can have reached is in doubt.

use capture::Capture;
use exact::Value;
use language::StoredAs;
use tables::{Body, Encoded, Entry, Origin, decode};

use crate::steps::contained;

pub(crate) const FORMAT: u8 = 2;
/// What [`Origin::refreshed`] said. A clone has its source's, and whatever makes the terms afresh has it say otherwise.
const INCREMENTALLY: &str = "incrementally";

/// Whether [`converted`] has work to do on the entry that was decoded from this body.
pub(crate) fn is_due(body: &[u8], entry: &Entry) -> bool {
    match &entry.body {
        // A capture's own record outlasts a rename, a grant or a clone.
        Body::Capture(_, encoded) => format::version_of(encoded.bytes()) == FORMAT,
        _ => format::version_of(body) == FORMAT && may_be_misread(entry),
    }
}

/// Absent if the entry is to stay as it is. So does a capture that cannot be read, which keeps its files.
pub(crate) fn converted(body: &[u8], entry: &Entry) -> Option<Entry> {
    if !is_due(body, entry) {
        return None;
    }
    let Body::Capture(origin, encoded) = &entry.body else { return Some(entry.clone().maybe_misread()) };
    let name = &entry.table.name;
    match contained(|| Ok(reviewed(origin.clone(), decode(encoded.bytes())?, name))) {
        Ok(body) => Some(Entry { body, ..entry.clone() }),
        Err(cause) => {
            tracing::error!(name, cause = cause.message, "an entry cannot be migrated, and is kept as it was");
            None
        }
    }
}

/// Whether it is a pin over which a rerun could be as wrong as the terms.
fn may_be_misread(pin: &Entry) -> bool {
    let Some((external, Ok(snapshot))) = pin.external().map(|it| (it, it.snapshot())) else { return false };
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

/// A capture with the doubts that its terms deserve, if a program of format 2 or before made them.
pub(crate) fn reviewed(origin: Origin, mut capture: Capture, name: &str) -> Body {
    capture.basis = None;
    let doubt = doubt(&capture, &origin).inspect(|doubt| {
        tracing::warn!(name, doubt, "a capture is in doubt");
        let doubts = &mut capture.doubts;
        // Its owner has not accepted this doubt.
        (doubts.may_be_wrong, doubts.why_not_may_be_wrong, doubts.accepted_under) = (true, true, None);
    });
    let doubt = doubt.map(str::to_owned).or_else(|| Some(capture.doubts.check_all().err()?.message));
    Body::Capture(Origin { doubt, ..origin }, Encoded::new(&capture))
}

fn doubt(capture: &Capture, origin: &Origin) -> Option<&'static str> {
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
