//! A finding as a script: for psql, and as a sqllogictest record of what PostgreSQL says.

use itertools::Itertools;

use super::case::Case;
use super::judge::OUTSIDE_CLASSES;
use super::reference::Admission;
use super::trial::{Check, Step};
use crate::Outcome;

pub fn for_psql(case: &Case, check: &Check) -> String {
    let show = |outcome: &Outcome| outcome.as_ref().map_or_else(ToString::to_string, ToString::to_string);
    let (got, expected) = (show(&check.got), show(&check.expected.outcome));
    let summary = format!(
        "{:?}: {:?}\nwhatif:\n{got}\nPostgreSQL ({:?}):\n{expected}",
        check.step, check.verdict, check.expected.admission
    );
    let statements = setup(case, check).chain([case.sql(&check.request)]).map(|sql| sql + ";");
    summary.lines().map(|line| format!("-- {line}")).chain(statements).join("\n") + "\n"
}

pub fn for_sqllogictest(case: &Case, check: &Check) -> String {
    let sql = case.sql(&check.request);
    let last = match &check.expected.outcome {
        _ if check.expected.admission == Admission::Refused => format!("statement error {OUTSIDE_CLASSES}\n{sql}"),
        Err(failure) => format!("statement error {}\n{sql}", failure.code),
        Ok(answer) => {
            let mut rows = answer.golden_rows();
            let sort = if case.is_ordered(&check.request) { "" } else { " rowsort" };
            if !sort.is_empty() {
                rows.sort();
            }
            let rows = rows.iter().map(|row| format!("\n{}", row.join(" "))).format("");
            format!("query {}{sort}\n{sql}\n----{rows}", "?".repeat(answer.names.len()))
        }
    };
    setup(case, check).map(|sql| format!("statement ok\n{sql}")).chain([last]).join("\n\n") + "\n"
}

fn setup(case: &Case, check: &Check) -> impl Iterator<Item = String> {
    let captures = !matches!(check.step, Step::Load | Step::PlainQuery);
    let (before, after) = case.renamings();
    let capture = [before, vec![case.create_capture(case.why_not)], after].concat();
    case.settings
        .iter()
        .map(ToString::to_string)
        .chain(case.load())
        .chain(capture.into_iter().filter(move |_| captures))
        .chain(check.history.clone())
}
