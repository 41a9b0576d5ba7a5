//! Statements under `DateStyle = DMY`.
//!
//! A statement that reads only tables has its own dates read with the day first. Any other may keep its words, or hand them to SQL that
//! others have written, so it is refused a date whose order matters.

use exact::Dates;
use language::{Command, Statement};

use crate::names::Names;
use crate::resolve::Resolved;

/// How to bind a statement of a session with these settings, if it is inside `depth` others.
pub(crate) fn dates(of_session: Dates, resolved: &Resolved<'_>, names: &Names, depth: usize) -> Dates {
    use Command::*;
    let Names { scope, what_if, inner, .. } = names;
    let Statement { command, text, .. } = resolved.statement();
    let reads_only_tables = || {
        *text == resolved.qualified.text
            && what_if.is_empty()
            && inner.is_empty()
            && scope.answers.is_empty()
            && !scope.stored.keys().any(|name| scope.is_capture(name))
    };
    match command {
        _ if !of_session.is_day_first() => of_session,
        Select { .. } | Insert(_) | Change(_) | CreateTableAs(_) | CopyTo(_) if depth == 0 && reads_only_tables() => {
            of_session
        }
        _ => of_session.unambiguous(),
    }
}
