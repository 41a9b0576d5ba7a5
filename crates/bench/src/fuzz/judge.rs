//! Holds one outcome of whatif to PostgreSQL's.

use anyhow::Result;

use super::case::{Case, Request};
use super::reference::{Admission, Expected, Reference};
use crate::{Agreement, Answer, Failure, Outcome};

pub const OUTSIDE_CLASSES: &str = "WI001";
const UNSUPPORTED: &str = "0A000";
const TIMED_OUT: &str = "57014";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    SameRows,
    /// Kept apart from [`Verdict::SameRows`] because it proves less.
    SameEmptyAnswer,
    SameError,
    /// A statement fails in PostgreSQL, and we report another error of the same scenario.
    AnotherOfSeveralErrors,
    RightlyOutsideClasses,
    EqualButForTrailingZeros,
    /// Not what PostgreSQL gave, but what another of its plans could give.
    PlanDependent(&'static str),
    /// Refused by name, as SQL that whatif cannot compute exactly.
    Unsupported(String),
    /// PostgreSQL has no answer to compare with.
    Unjudged(&'static str),
    Difference(String),
}

pub fn judge(reference: &mut Reference, case: &Case, request: &Request, got: &Outcome) -> Result<(Verdict, Expected)> {
    let expected = reference.expect(case, request)?;
    let difference = |what: &str| Verdict::Difference(what.into());
    let verdict = match (got, &expected.outcome) {
        (_, Err(failure)) if failure.code == TIMED_OUT => Verdict::Unjudged("too slow for PostgreSQL"),
        (_, Err(failure)) if !failure.is_about_data() => Verdict::Unjudged("not valid in PostgreSQL"),
        (Err(ours), _) if ours.code == OUTSIDE_CLASSES => match expected.admission {
            Admission::Admitted => difference("a declared scenario was refused"),
            _ if ours.hint.is_none() => difference("WI001 came without a hint"),
            _ => Verdict::RightlyOutsideClasses,
        },
        (Err(ours), _) if ours.code == UNSUPPORTED => Verdict::Unsupported(ours.message.clone()),
        (Err(ours), _) if !ours.is_about_data() => difference(&format!("error {}", ours.code)),
        (Ok(_), _) if expected.admission == Admission::Refused => difference("an undeclared scenario was answered"),
        (Err(ours), Err(theirs)) if ours.class() == theirs.class() => Verdict::SameError,
        (Err(ours), _) => only_we_failed(reference, case, request, ours, &expected)?,
        (Ok(ours), Err(_)) => {
            let reruns = reference.with_stand_ins(case, request)?;
            if reruns.iter().all(|rerun| gives(rerun, ours, case.is_ordered(request))) {
                if ours.names == reference.names(case, request)? {
                    Verdict::PlanDependent("PostgreSQL failed on a value that the answer does not need")
                } else {
                    difference("other column names")
                }
            } else if reruns.iter().any(|rerun| rerun.outcome.as_ref().is_err_and(|f| f.code == TIMED_OUT)) {
                Verdict::Unjudged("too slow for PostgreSQL")
            } else {
                difference("an error was missed")
            }
        }
        (Ok(ours), Ok(theirs)) => match ours.compare(theirs, case.is_ordered(request)) {
            Agreement::Identical if ours.rows.is_empty() => Verdict::SameEmptyAnswer,
            Agreement::Identical => Verdict::SameRows,
            Agreement::EqualByValue => Verdict::EqualButForTrailingZeros,
            Agreement::Different if ours.names != theirs.names => difference("other column names"),
            Agreement::Different if !ours.has_types_of(theirs) => difference("other column types"),
            Agreement::Different => {
                let reruns = reference.with_other_plans(case, request)?;
                if reruns.iter().any(|rerun| gives(rerun, ours, case.is_ordered(request))) {
                    Verdict::PlanDependent("another plan gives our rows")
                } else {
                    difference("other rows")
                }
            }
        },
    };
    Ok((verdict, expected))
}

fn only_we_failed(
    reference: &mut Reference,
    case: &Case,
    request: &Request,
    ours: &Failure,
    expected: &Expected,
) -> Result<Verdict> {
    let reachable = reference.reachable_errors(case, request)?;
    let bad_value = |failure: &Failure| matches!(failure.class(), "22" | "23");
    let is_reachable = reachable.iter().any(|code| code.starts_with(ours.class()));
    // Within one statement, the order of the rows decides between a value out of range and a forbidden NULL.
    let same_statement = bad_value(ours) && expected.outcome.as_ref().is_err_and(bad_value);
    Ok(if expected.statement_failed && (is_reachable || same_statement) {
        Verdict::AnotherOfSeveralErrors
    } else if is_reachable {
        Verdict::PlanDependent("we failed where another plan would")
    } else if reachable.contains(TIMED_OUT) {
        Verdict::Unjudged("too slow for PostgreSQL")
    } else {
        Verdict::Difference(format!("error {} that no plan raises", ours.code))
    })
}

fn gives(rerun: &Expected, answer: &Answer, ordered: bool) -> bool {
    // A stand-in changes the name of a column that has no alias, so names are compared apart.
    let renamed = |theirs: &Answer| Answer { names: answer.names.clone(), ..theirs.clone() };
    rerun.outcome.as_ref().is_ok_and(|theirs| renamed(theirs).equals(answer, ordered))
}
