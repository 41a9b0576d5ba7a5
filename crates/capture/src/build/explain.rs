//! What a capture would cost.

use algebra::{Plan, Source, Sources};
use dataflow::{Inputs, statistics};
use exact::{Code, Error, Result, Type, Value};
use language::{Definition, Field, OperatorKind};
use provenance::{Draft, Subject, VariablesDraft};
use statement::{Call, Rows};

use super::artefacts::subject;
use super::sample;
use super::why_not::Relaxed;

/// A capture is refused before it begins if the terms that it is sure to have would pass its budget this many times.
const HOPELESS_EXCESS: u64 = 10;
/// By how much pinning a filter must cut the rows that a capture works on, to be suggested.
const DEAR_FILTER_GAIN: f64 = 2.2;

pub fn size_fields() -> Vec<Field> {
    let fields = [("class", Type::Text), ("terms", Type::Int8), ("bytes", Type::Int8)];
    fields.into_iter().map(|(name, ty)| Field::new(name, ty)).collect()
}

/// Estimates for each class if it were the only one, and for all of them. `WHY NOT` comes on top of that.
pub(super) async fn sizes(call: &Call, definition: &Definition, inputs: &Inputs) -> Result<Rows> {
    let tables = &statistics(inputs);
    let query = subject(call, definition, tables);
    let (draft, mut sizes) = (query.likely_draft()?, vec![]);
    for (line, alone) in draft.by_class()? {
        sizes.push((line.text(query.declaration), sample::size(call, inputs, alone).await?));
    }
    let variables = VariablesDraft::new(&draft, &Default::default(), &mut |_, table| {
        tables.get(&Source::Named(table.into())).cloned()
    })?;
    let mut together = sample::size(call, inputs, draft).await?;
    together.bytes = together.bytes.saturating_add(variables.expected_bytes());
    sizes.push(("all together".into(), together));

    if let Some(relaxed) = Relaxed::both(definition, query)?.into_iter().flatten().next() {
        sizes.push(("WHY NOT".into(), sample::size(call, inputs, relaxed.subject(query).likely_draft()?).await?));
        if let Some((line, plan)) = pins(call, definition, &relaxed, tables)? {
            let draft = Subject { plan: &plan, ..relaxed.subject(query) }.likely_draft()?;
            sizes.push((line, sample::size(call, inputs, draft).await?));
        }
    }
    let count = |count: u64| Value::Int(count.min(i64::MAX as u64) as i64);
    let rows =
        sizes.into_iter().map(|(class, size)| vec![Value::Text(class.into()), count(size.terms), count(size.bytes)]);
    Ok(Rows { tag: Some("EXPLAIN"), ..Rows::of_values(size_fields(), &rows.collect::<Vec<_>>()) })
}

/// Suggests pinning the filters that let far more rows into the capture when they may be relaxed.
fn pins(call: &Call, definition: &Definition, relaxed: &Relaxed, tables: &Sources) -> Result<Option<(String, Plan)>> {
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
    Ok(Some((line, pinned)))
}

/// Refuses a capture that would surely pass its budget, before any work is done.
pub(super) fn refuse_if_hopeless(draft: &Draft, budget_bytes: u64) -> Result<()> {
    dataflow::check_budget(draft.certain_bytes() / HOPELESS_EXCESS, budget_bytes)
}

/// The error, with the class that costs most named in it, if it is about the budget.
pub(super) fn over_budget(query: Subject, error: Error, in_why_not: bool) -> Error {
    if error.code != Code::OVER_BUDGET {
        return error;
    }
    let sizes = query.likely_draft().and_then(|draft| draft.by_class()).unwrap_or_default();
    let (cause, remedy) = match sizes.into_iter().max_by_key(|(_, alone)| alone.size().bytes) {
        _ if in_why_not => ("\"WHY NOT\"".into(), "Pin its widest conditions with EXCEPT"),
        Some((line, _)) => (format!("\"{}\"", line.text(query.declaration)), "Narrow that class with BY, WHERE or IN"),
        None => ("the query's own result".into(), "Narrow the query"),
    };
    Error::new(error.code, format!("the capture would pass its size budget, most of all through {cause}"))
        .with_hint(format!("{remedy}, or raise capture_budget. EXPLAIN CREATE CAPTURE estimates each class."))
}
