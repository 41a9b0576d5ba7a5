//! What becomes of the captures of formats 2 to 4, and of their pins. Their records are read as they are, but their terms may be
//! wrong. No I/O.
//!
//! Each is bound again. A mistake in binding then shows as another plan than the stored one, which needs no list of mistakes. Those that were
//! made after binding are known by their marks: see `v2`, `v4` and `nanoseconds`. A capture that shows neither loses nothing.

use std::collections::BTreeSet;

use algebra::Plan;
use capture::meaning::{is_kept_form, plain_form};
use capture::{Capture, Rerun, binder_of};
use exact::{Error, Result};
use language::{Binder, CreateCapture};
use tables::{Body, Encoded, Entry, Origin, decode};

use crate::steps::contained;
use crate::{nanoseconds, v2, v4};

/// The last in which a lake's nanoseconds went to the nearest microsecond.
const FORMAT_OF_0_5: u8 = 3;

/// Whether [`converted`] has work to do on the entry that was decoded from this body.
pub(crate) fn is_due(body: &[u8], entry: &Entry) -> bool {
    match &entry.body {
        // A capture's own record outlasts a rename, a grant or a clone.
        Body::Capture(_, encoded) => (v2::FORMAT..format::VERSION).contains(&format::version_of(encoded.bytes())),
        _ => {
            v2::may_be_misread(body, entry)
                || (format::version_of(body) <= FORMAT_OF_0_5 && nanoseconds::may_have_rounded_bounds(entry))
        }
    }
}

/// The columns whose units a lake has to tell before the entry is [`converted`].
pub(crate) fn times_to_ask_about(entry: &Entry) -> BTreeSet<(String, usize)> {
    match &entry.body {
        // Format 2's captures of lakes are all in doubt.
        Body::Capture(origin, encoded)
            if format::version_of(encoded.bytes()) == FORMAT_OF_0_5
                && origin.tables.iter().any(|table| table.in_lake.is_some()) =>
        {
            contained(|| Ok(nanoseconds::times_read(&decode(encoded.bytes())?, origin))).unwrap_or_default()
        }
        _ => BTreeSet::new(),
    }
}

/// Absent if the entry is to stay as it is. So does a capture that cannot be read, which keeps its files.
pub(crate) fn converted(body: &[u8], entry: &Entry, of_its_lakes: Option<&'static str>) -> Option<Entry> {
    if !is_due(body, entry) {
        return None;
    }
    let Body::Capture(origin, encoded) = &entry.body else {
        let pin = entry.clone().with_lower_bounds(nanoseconds::lower);
        return Some(if v2::may_be_misread(body, entry) { pin.maybe_misread() } else { pin });
    };
    let name = &entry.table.name;
    let review = || {
        let mut capture: Capture = decode(encoded.bytes())?;
        let is_of_format_2 = format::version_of(encoded.bytes()) == v2::FORMAT;
        let by_marks = if is_of_format_2 { v2::review(&mut capture, origin) } else { of_its_lakes };
        let doubt = bind_again(&mut capture, origin).or(by_marks).or_else(|| v4::doubt(&capture, origin));
        for class in &mut capture.declaration.classes {
            class.text = language::without_definitions(std::mem::take(&mut class.text));
        }
        capture.doubts.why_not_may_be_wrong |= v4::doubts_why_not(&capture, origin);
        Ok(with_doubt(with_lines_as_written(origin.clone()), capture, name, doubt))
    };
    match contained(review) {
        Ok(body) => Some(Entry { body, ..entry.clone() }),
        Err(cause) => {
            tracing::error!(name, cause = cause.message, "an entry cannot be migrated, and is kept as it was");
            None
        }
    }
}

/// In format 4, a line that `ALTER CAPTURE` added has the definitions of its functions in it, which no refresh would renew.
fn with_lines_as_written(origin: Origin) -> Origin {
    let has_definitions = language::without_definitions(origin.definition.clone()) != origin.definition;
    match has_definitions.then(|| CreateCapture::parse(&origin.definition)) {
        Some(Ok(create)) => Origin { definition: create.definition_with_plain_lines(), ..origin },
        _ => origin,
    }
}

/// A capture with the doubts that it has, and this new one.
pub(crate) fn with_doubt(origin: Origin, mut capture: Capture, name: &str, doubt: Option<&str>) -> Body {
    if let Some(doubt) = doubt {
        tracing::warn!(name, doubt, "a capture is in doubt");
        let doubts = &mut capture.doubts;
        // Its owner has not accepted this doubt.
        (doubts.may_be_wrong, doubts.why_not_may_be_wrong, doubts.accepted_under) = (true, true, None);
    }
    let doubt = doubt.map(str::to_owned).or(origin.doubt.clone());
    let doubt = doubt.or_else(|| Some(capture.doubts.check_all().err()?.message));
    Body::Capture(Origin { doubt, ..origin }, Encoded::new(&capture))
}

/// Gives a doubt unless this version binds the capture's query as the last one did. It is then rerun as it is bound now.
fn bind_again(capture: &mut Capture, origin: &Origin) -> Option<&'static str> {
    let last = match &capture.doubts.rerun {
        // Under other rules for its time zones it has other constants, and is bound again whenever it is read.
        _ if capture.doubts.zones.difference().is_some() => return None,
        Rerun::AsStored => &capture.plan,
        Rerun::Rebound(plan) => plan,
        Rerun::OfOtherTypes | Rerun::Refused(_) => return None,
    };
    let bound = |adjust: for<'b> fn(Binder<'b>) -> Binder<'b>| -> Result<Plan> {
        let mut binder = adjust(binder_of(origin, &capture.declaration.tables));
        Ok(binder.capture(&CreateCapture::parse(&origin.over_tables)?)?.query.plan)
    };
    let fenced = || bound(|binder| binder.with_all_fences());
    let types = |plan: &Plan| Vec::from_iter(plan.columns().iter().map(|column| column.ty));
    capture.doubts.rerun = match bound(|binder| binder) {
        Err(refusal) if language::refuses_a_misreading(&refusal) => Rerun::Refused(Error { position: None, ..refusal }),
        // A text that is refused for another reason keeps the meaning that it had.
        Err(_) => return None,
        Ok(plan) if is_kept_form(last, &plan) => return carry_over(capture, plan),
        Ok(_) if let Some(plan) = fenced().ok().filter(|plan| is_kept_form(last, plan)) => {
            return carry_over(capture, plan);
        }
        Ok(plan) if types(&plan) == types(&capture.plan) => Rerun::Rebound(Box::new(plan)),
        Ok(_) => Rerun::OfOtherTypes,
    };
    Some("an earlier version planned its query otherwise")
}

/// Gives a sound capture the plan that its query has today. Where a first try of that computes otherwise than its terms did, only reruns take it, and
/// the next refresh starts afresh. Terms that lack one of its side checks may give a figure where it fails.
fn carry_over(capture: &mut Capture, bound: Plan) -> Option<&'static str> {
    capture.doubts.may_miss_an_error |= capture.plan.side_checks_of_first_try() < bound.side_checks_of_first_try();
    let as_run = |plan: &Plan| plain_form(plan.clone().as_first_tried());
    if matches!(capture.doubts.rerun, Rerun::AsStored) && as_run(&capture.plan) == as_run(&bound) {
        capture.plan = bound;
    } else {
        capture.doubts.rerun = Rerun::Rebound(Box::new(bound));
    }
    None
}
