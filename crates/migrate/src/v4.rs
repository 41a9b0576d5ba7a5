//! The mistakes of 0.6 and earlier versions that binding a capture's query again does not show. No I/O.

use capture::{Capture, binder_of};
use exact::{Type, ZoneRules};
use language::CreateCapture;
use tables::Origin;

use crate::nanoseconds::read_from_lakes;

/// Whether a mistake can have reached a capture's terms.
type Mark = fn(&Capture, &Origin) -> bool;

/// Each with the doubt that it gives.
const MARKS: &[(Mark, &str)] = &[
    (reads_a_lakes_structs, "it reads a lake's JSON, in which a widened field kept its old type"),
    (may_lack_a_seal, "one of its columns may have been taken for a row in a view"),
    (may_have_skipped_a_step, "a recursion's step may not have been run after an empty seed"),
    (lacks_its_zones, "it reads instants out of JSON, by time zones whose rules were not recorded"),
];

pub(crate) fn doubt(capture: &Capture, origin: &Origin) -> Option<&'static str> {
    MARKS.iter().find(|(has_mark, _)| has_mark(capture, origin)).map(|(_, doubt)| *doubt)
}

/// Whether only the terms for `WHY NOT` may be wrong: they took a row that a relaxed comma pads for one of NULLs.
pub(crate) fn doubts_why_not(capture: &Capture, origin: &Origin) -> bool {
    let bound = || binder_of(origin, &capture.declaration.tables).capture(&CreateCapture::parse(&origin.over_tables)?);
    capture.why_not.is_some()
        && bound().is_ok_and(|it| it.why_not.is_some_and(|relaxable| relaxable.source.takes_a_row_after_a_comma()))
}

/// The rounds of a recursion that no class reaches are in the terms.
fn may_have_skipped_a_step(capture: &Capture, _: &Origin) -> bool {
    capture
        .plan
        .contains(&|node| matches!(node, algebra::Plan::Recursion { recursion, .. } if !recursion.needs_a_seed()))
}

/// No record tells which files were written before a field was widened.
fn reads_a_lakes_structs(capture: &Capture, origin: &Origin) -> bool {
    !read_from_lakes(capture, origin, |ty| ty == Type::Jsonb).is_empty()
}

/// Its views were written out without seals, so its text still binds as it did.
fn may_lack_a_seal(capture: &Capture, origin: &Origin) -> bool {
    let report = |create| binder_of(origin, &capture.declaration.tables).report(&create);
    origin.over_tables != origin.definition
        && CreateCapture::parse(&origin.over_tables).and_then(report).is_ok_and(|report| report.has_hidden_row)
}

fn lacks_its_zones(capture: &Capture, _: &Origin) -> bool {
    let needed = capture.declaration.zone_rules(capture.plan.zone_rules(ZoneRules::default()));
    needed.are_all() && !capture.doubts.zones.are_all()
}
