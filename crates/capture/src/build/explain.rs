//! What a capture would cost.

use algebra::{Plan, Sources};
use exact::{Error, Result, Type, Value};
use language::{Declaration, Definition, Field, OperatorKind};
use provenance::{Classes, Subject};
use statement::{Call, Rows};

use super::subject;
use super::why_not::Relaxed;

/// What a term's column takes on average, as a dictionary code or a narrow number.
const BYTES_A_VALUE: u64 = 2;
/// By how much pinning a filter must cut the rows that a capture works on, to be suggested.
const DEAR_FILTER_GAIN: f64 = 2.2;

pub fn size_fields() -> Vec<Field> {
    let fields = [("class", Type::Text), ("terms", Type::Int8), ("bytes", Type::Int8)];
    fields.into_iter().map(|(name, ty)| Field { name: name.into(), ty }).collect()
}

/// An estimate for a line of `ALLOW`.
struct Estimate {
    class: String,
    terms: u64,
    values: u64,
}

/// Estimates for each class if it were the only one, and for all of them. `WHY NOT` comes on top of that.
pub(super) fn sizes(call: &Call, definition: &Definition, tables: &Sources) -> Result<Rows> {
    let mut estimates = estimates(definition, tables)?;
    if let Some(relaxed) = Relaxed::of(definition, tables, whynot::Purpose::Scenarios) {
        estimates.push(why_not(&relaxed.plan, &relaxed, tables, "WHY NOT".into())?);
        estimates.extend(pins(call, definition, &relaxed, tables)?);
    }
    let count = |count: u64| Value::Int(count.min(i64::MAX as u64) as i64);
    let rows = estimates.into_iter().map(|Estimate { class, terms, values }| {
        vec![Value::Text(class.into()), count(terms), count(values.saturating_mul(BYTES_A_VALUE))]
    });
    Ok(Rows { tag: Some("EXPLAIN"), ..Rows::of_values(size_fields(), &rows.collect::<Vec<_>>()) })
}

/// The last is for all classes.
fn estimates(definition: &Definition, tables: &Sources) -> Result<Vec<Estimate>> {
    let estimates = subject(definition, tables, &Classes::new()).estimate()?.into_iter().map(|size| {
        let class = size.line.map_or("all together".into(), |line| line.text(&definition.declaration));
        Estimate { class, terms: size.terms, values: size.values }
    });
    Ok(estimates.collect())
}

fn why_not(plan: &Plan, relaxed: &Relaxed, tables: &Sources, class: String) -> Result<Estimate> {
    let size = Subject { plan, ..relaxed.subject(tables) }.estimate()?.pop().expect("the last is for all classes");
    Ok(Estimate { class, terms: size.terms, values: size.values })
}

/// Suggests pinning the filters that let far more rows into the capture when they may be relaxed.
fn pins(call: &Call, definition: &Definition, relaxed: &Relaxed, tables: &Sources) -> Result<Option<Estimate>> {
    let relaxations = &relaxed.relaxations;
    let work = |plan: &Plan| {
        let mut rows = 1.0;
        algebra::optimize(relaxations.relax(plan, relaxations.all())?, tables)?.walk(&mut |node| {
            if matches!(node, Plan::Join { .. } | Plan::Aggregate { .. }) {
                rows += node.inputs().into_iter().map(|input| algebra::estimate_rows(input, tables)).sum::<f64>();
            }
        });
        Result::<f64>::Ok(rows)
    };
    // Without its clues, whose columns hide the conditions from the estimates.
    let mut bare = definition.why_not.as_ref().expect("WHY NOT is declared").plan.clone();
    let (mut pinned, mut names, unpinned_work) = (relaxed.plan.clone(), Vec::new(), work(&bare)?);
    let filters = relaxations.operators().iter().enumerate().filter(|(_, each)| each.kind == OperatorKind::Where);
    // Twice over, since one end of a range may show its worth only once the other is pinned.
    for (at, operator) in filters.clone().chain(filters) {
        let narrower = relaxations.pin(&bare, at)?;
        if work(&bare)? >= DEAR_FILTER_GAIN * work(&narrower)? {
            (bare, pinned) = (narrower, relaxations.pin(&pinned, at)?);
            names.push(operator.name.as_str());
        }
    }
    if names.is_empty() {
        return Ok(None);
    }
    let (line, share) = (format!("WHY NOT EXCEPT ({})", names.join("; ")), 1.0 - work(&bare)? / unpinned_work);
    call.notice(format!("{line} would spare the capture about {:.0}% of its rows", 100.0 * share));
    why_not(&pinned, relaxed, tables, line).map(Some)
}

/// The error, with the class that costs most named in it, if it is about the budget.
pub(super) fn over_budget(definition: &Definition, tables: &Sources, error: Error, in_why_not: bool) -> Error {
    if error.code != exact::Code::OVER_BUDGET {
        return error;
    }
    let mut estimates = estimates(definition, tables).unwrap_or_default();
    estimates.pop();
    let dearest = estimates.into_iter().max_by_key(|estimate| estimate.values);
    let (cause, remedy) = match dearest {
        _ if in_why_not => ("\"WHY NOT\"".into(), "Pin its widest conditions with EXCEPT"),
        Some(dearest) => (format!("\"{}\"", dearest.class), "Narrow that class with BY, WHERE or IN"),
        None => ("the query's own result".into(), "Narrow the query"),
    };
    Error::new(error.code, format!("the capture would pass its size budget, most of all through {cause}"))
        .with_hint(format!("{remedy}, or raise capture_budget. EXPLAIN CREATE CAPTURE estimates each class."))
}

/// The classes that are live in a level, for a person.
pub(crate) fn classes(live: &Classes, declaration: &Declaration) -> String {
    let lines: Vec<String> = live.iter().map(|line| line.text(declaration)).collect();
    if lines.is_empty() { "the baseline".into() } else { lines.join("; ") }
}
