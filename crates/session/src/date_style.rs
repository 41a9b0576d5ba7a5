//! Statements under `DateStyle = DMY`.
//!
//! Views, scenarios and captures are kept as SQL, which must mean the same to every session, and so has the month first.
//! A statement that neither keeps nor reads such SQL has its own dates read with the day first. Any other is refused if
//! its own text has a date whose order matters.

use exact::{DateOrder, Error, Result};
use language::{Argument, Command, Dates, Statement, casts_to_date, ordered_date_in_statement, ordered_date_in_string};

use crate::names::{Names, Resolver};
use crate::resolve::Resolved;

/// For a statement that a client has sent, and for all that stand in its `FROM`.
pub(crate) fn dates(resolver: &Resolver, written: &Statement, resolved: &Resolved, names: &Names) -> Result<Dates> {
    use Command::*;
    if resolver.date_order != DateOrder::DayFirst || matches!(written.command, CopyFrom(_)) {
        return Ok(Dates::default());
    }
    let Names { scope, what_if, inner, .. } = names;
    let is_all_its_own =
        matches!(written.command, Select { .. } | Insert(_) | Change(_) | CreateTableAs(_) | CopyTo(_))
            && resolved.statement().text == resolved.qualified.text
            && what_if.is_empty()
            && inner.is_empty()
            && scope.answers.is_empty()
            && !scope.stored.keys().any(|name| scope.is_capture(name));
    if is_all_its_own {
        return Ok(Dates { has_day_first: true, refuses_casts: true });
    }
    let texts = || resolver.arguments.iter().filter_map(text_of);
    if let Some(date) = ordered_date_in_statement(&written.text).or_else(|| texts().find_map(ordered_date_in_string)) {
        let what =
            format!("under DateStyle DMY, \"{date}\" in a definition, or beside a view, a scenario or a capture,");
        return Err(Error::unsupported(what)
            .with_hint("Write a date as 2026-04-01. If it is no date, RESET DateStyle for this statement."));
    }
    // An argument may be the statements of a `what_if`, or the condition of a question.
    let refuses_casts = casts_to_date(&written.text) || texts().any(casts_to_date);
    // The expressions of these are not bound by the statement's binder.
    if refuses_casts && matches!(written.command, CreateTable(_) | AlterTable(_) | CreateScenario(_) | AlterCapture(_))
    {
        return Err(Dates::refusal_of_cast());
    }
    Ok(Dates { has_day_first: false, refuses_casts })
}

fn text_of(argument: &Argument) -> Option<&str> {
    match argument {
        Argument::Untyped(Some(text)) | Argument::Array(Some(text), _) | Argument::Character(text) => Some(text),
        Argument::Typed(exact::Value::Text(text), _) => Some(text),
        _ => None,
    }
}
