//! What a capture would cost.

use exact::{Error, Result, Type, Value};
use language::{Declaration, Field};
use provenance::{Classes, Subject};

use crate::Rows;

/// What a term's column takes on average, as a dictionary code or a narrow number.
const BYTES_A_VALUE: u64 = 2;

pub(crate) fn size_fields() -> Vec<Field> {
    let fields = [("class", Type::Text), ("terms", Type::Int8), ("bytes", Type::Int8)];
    fields.into_iter().map(|(name, ty)| Field { name: name.into(), ty }).collect()
}

/// Estimates for each class if it were the only one, and for all of them.
pub(super) fn sizes(subject: Subject) -> Result<Rows> {
    let count = |count: u64| Value::Int(count.min(i64::MAX as u64) as i64);
    let rows = subject.estimate()?.into_iter().map(|size| {
        let class = size.line.map_or("all together".into(), |line| line.text(subject.declaration));
        vec![Value::Text(class.into()), count(size.terms), count(size.values.saturating_mul(BYTES_A_VALUE))]
    });
    Ok(Rows { tag: Some("EXPLAIN"), ..Rows::of_values(size_fields(), &rows.collect::<Vec<_>>()) })
}

/// The error, with the class that costs most named in it.
pub(super) fn over_budget(subject: Subject, error: Error) -> Error {
    let sizes = subject.estimate().unwrap_or_default();
    let dearest = sizes.iter().filter_map(|size| Some((size.values, size.line?))).max();
    let cause =
        dearest.map_or("the query's own result".into(), |(_, line)| format!("\"{}\"", line.text(subject.declaration)));
    Error::new(error.code, format!("the capture would pass its size budget, most of all through {cause}")).with_hint(
        "Narrow that class with BY, WHERE or IN, or raise capture_budget. EXPLAIN CREATE CAPTURE estimates each class.",
    )
}

/// The classes that are live in a level, for a person.
pub(crate) fn classes(live: &Classes, declaration: &Declaration) -> String {
    let lines: Vec<String> = live.iter().map(|line| line.text(declaration)).collect();
    if lines.is_empty() { "the baseline".into() } else { lines.join("; ") }
}
