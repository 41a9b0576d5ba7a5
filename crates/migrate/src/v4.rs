//! The mistakes of 0.6 and earlier versions that binding a capture's query again does not show. No I/O.

use capture::Capture;
use exact::Type;
use tables::Origin;

use crate::nanoseconds::read_from_lakes;

/// Whether a mistake can have reached a capture's terms.
type Mark = fn(&Capture, &Origin) -> bool;

/// Each with the doubt that it gives.
const MARKS: &[(Mark, &str)] =
    &[(reads_a_lakes_structs, "it reads a lake's JSON, in which a widened field kept its old type")];

pub(crate) fn doubt(capture: &Capture, origin: &Origin) -> Option<&'static str> {
    MARKS.iter().find(|(has_mark, _)| has_mark(capture, origin)).map(|(_, doubt)| *doubt)
}

/// No record tells which files were written before a field was widened.
fn reads_a_lakes_structs(capture: &Capture, origin: &Origin) -> bool {
    !read_from_lakes(capture, origin, |ty| ty == Type::Jsonb).is_empty()
}
