//! Holds one outcome of whatif to PostgreSQL's.

use anyhow::Result;

use super::case::{Case, Request};
use super::plans;
use super::reference::{Admission, Expected, Reference};
use crate::connection::SILENCE;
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
    RightlyOutsideClasses,
    /// Not what PostgreSQL gave, but what another of its plans, or another order of the rows, could give.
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
        // A panic or a crash is one whatever PostgreSQL makes of the statement.
        (Err(ours), _) if ours.is_a_fault() && !ours.message.starts_with(SILENCE) => {
            difference(&format!("error {}", ours.code))
        }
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
        (Err(ours), Err(theirs)) if ours.code == theirs.code => Verdict::SameError,
        (_, Err(_)) if let Some(failed) = expected.failed_statement => match got {
            Err(ours) if reference.errors_of_single_rows(request, failed)?.contains(&ours.code) => {
                Verdict::PlanDependent("the statement fails so on another row")
            }
            Err(ours) => difference(&format!("error {}, which is not the first failing statement's", ours.code)),
            Ok(_) => difference("a statement's error was missed"),
        },
        (Err(ours), _) => only_we_failed(reference, case, request, ours)?,
        (Ok(ours), Err(_)) => {
            let reruns = reference.with_stand_ins(case, request)?;
            if reruns.iter().all(|rerun| gives(&rerun.outcome, ours, case.is_ordered(request))) {
                if ours.names == reference.names(case, request)? {
                    Verdict::PlanDependent("PostgreSQL failed on a value that the answer does not need")
                } else {
                    difference("other column names")
                }
            } else if (reference.with_other_join_orders(case, request)?.iter().flatten())
                .any(|theirs| theirs.equals(ours, case.is_ordered(request)))
            {
                Verdict::PlanDependent("PostgreSQL does not fail with its joins in another order")
            } else if reruns.iter().any(|rerun| rerun.outcome.as_ref().is_err_and(|f| f.code == TIMED_OUT)) {
                Verdict::Unjudged("too slow for PostgreSQL")
            } else {
                difference("an error was missed")
            }
        }
        (Ok(ours), Ok(theirs)) => match ours.compare(theirs, case.is_ordered(request)) {
            Agreement::Identical if ours.rows.is_empty() => Verdict::SameEmptyAnswer,
            Agreement::Identical => Verdict::SameRows,
            Agreement::EqualByValue => other_trailing_zeros(reference, case, request, ours, theirs)?,
            Agreement::Different if ours.names != theirs.names => difference("other column names"),
            Agreement::Different if !ours.has_types_of(theirs) => difference("other column types"),
            Agreement::Different => {
                let reruns = reference.with_other_plans(case, request, 0)?;
                if reruns.iter().any(|rerun| gives(rerun, ours, case.is_ordered(request))) {
                    Verdict::PlanDependent("another plan, or another order of the rows, gives our rows")
                } else {
                    difference("other rows")
                }
            }
        },
    };
    Ok((verdict, expected))
}

/// Holds a table after an alteration to PostgreSQL's, to the digit.
pub fn judge_alteration(got: &Outcome, expected: &Outcome) -> Verdict {
    match (got, expected) {
        (Err(ours), _) if ours.is_a_fault() => Verdict::Difference(format!("error {}", ours.code)),
        (_, Err(theirs)) if !theirs.is_about_data() => Verdict::Unjudged("not valid in PostgreSQL"),
        (Err(ours), Err(theirs)) if ours.code == theirs.code => Verdict::SameError,
        (Err(ours), _) if ours.code == UNSUPPORTED => Verdict::Unsupported(ours.message.clone()),
        (Err(ours), _) => Verdict::Difference(format!("error {}", ours.code)),
        (Ok(_), Err(_)) => Verdict::Difference("an error was missed".into()),
        (Ok(ours), Ok(theirs)) if ours.compare(theirs, false) == Agreement::Identical => Verdict::SameRows,
        (Ok(_), Ok(_)) => Verdict::Difference("a table has other rows".into()),
    }
}

/// Of equal values, `min`, `max`, `GROUP BY` and `DISTINCT` keep whichever they meet first or last. So our digits may
/// differ only in a column in which PostgreSQL's own change with its plan or with the order of the rows.
fn other_trailing_zeros(
    reference: &mut Reference,
    case: &Case,
    request: &Request,
    ours: &Answer,
    theirs: &Answer,
) -> Result<Verdict> {
    if ours.compare(theirs, false) == Agreement::Identical {
        // Rows that are equal in every column tie in any order.
        return Ok(Verdict::SameRows);
    }
    let columns = ours.columns_spelled_otherwise(theirs).into_iter();
    let mut unexplained = Vec::from_iter(columns.map(|column| (column, ours.spellings(column))));
    // A spelling that only one row of a large group has comes first in few orders. So more are tried, but those count
    // only where they give our very digits.
    const ROUNDS: usize = 12;
    for round in 0..ROUNDS {
        for other in reference.with_other_plans(case, request, round)?.iter().flatten() {
            let varied = other.columns_spelled_otherwise(theirs);
            for (column, cells) in unexplained.iter_mut().filter(|(column, _)| varied.contains(column)) {
                let given = [other.spellings(*column), theirs.spellings(*column)].concat();
                cells.retain(|cell| round > 0 && !given.contains(cell));
            }
        }
        if unexplained.iter().all(|(_, cells)| cells.is_empty()) {
            return Ok(Verdict::PlanDependent("we kept another of several equal numbers"));
        }
    }
    Ok(Verdict::Difference("other trailing zeros".into()))
}

fn only_we_failed(reference: &mut Reference, case: &Case, request: &Request, ours: &Failure) -> Result<Verdict> {
    let mut reachable = reference.reachable_errors(case, request, "")?;
    for preparation in plans::other_plans(&case.tables) {
        if reachable.is_empty() || reachable.contains(&ours.code) || reachable.contains(TIMED_OUT) {
            break;
        }
        reachable.extend(reference.reachable_errors(case, request, &preparation)?);
    }
    Ok(if reachable.contains(&ours.code) {
        Verdict::PlanDependent("we failed where another plan would")
    } else if reachable.contains(TIMED_OUT) {
        Verdict::Unjudged("too slow for PostgreSQL")
    } else {
        Verdict::Difference(format!("error {} that no plan raises", ours.code))
    })
}

fn gives(rerun: &Outcome, answer: &Answer, ordered: bool) -> bool {
    // A stand-in changes the name of a column that has no alias, so names are compared apart.
    let renamed = |theirs: &Answer| Answer { names: answer.names.clone(), ..theirs.clone() };
    rerun.as_ref().is_ok_and(|theirs| renamed(theirs).equals(answer, ordered))
}
