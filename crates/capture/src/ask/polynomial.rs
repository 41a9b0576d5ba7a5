//! `SHOW POLYNOMIAL`.

use dataflow::Executor;
use exact::{Expr, Result, Type};
use language::{Binder, Condition, Field, Name};
use statement::{Call, Rows, Scope};

use crate::stored::Capture;

/// How many terms are printed unless the statement says.
const TERMS_PRINTED: u64 = 100;

/// The columns of its result.
pub fn fields() -> Vec<Field> {
    ["cell", "term"].into_iter().map(|name| Field::new(name, Type::Text)).collect()
}

/// Its condition on the capture's rows.
pub fn condition(binder: &mut Binder, scope: &Scope, name: &Name, written: Option<&Condition>) -> Result<Expr> {
    let (_, capture) = Capture::named(scope, name)?;
    written.map_or(Ok(true.into()), |written| binder.condition(written, &name.text, &capture.fields))
}

/// Some terms of the cells that meet the condition, as text.
pub async fn show(
    call: &Call,
    scope: &Scope,
    name: &Name,
    written: Option<&Condition>,
    limit: Option<u64>,
) -> Result<Rows> {
    let (found, capture) = Capture::named(scope, name)?;
    let condition = condition(&mut call.binder(scope), scope, name, written)?;
    call.check_shows_all_rows(&found.entry).await?;
    capture.doubts.zones.check_are_latest()?;
    capture.doubts.check_all()?;
    let polynomials = &capture.polynomials;
    let plan = polynomials.content.spelled(
        &capture.declaration,
        &capture.fields,
        &condition,
        limit.unwrap_or(TERMS_PRINTED),
    )?;
    let batches = polynomials.run(call, found, algebra::prune(plan), Executor::Tables).await?;
    Ok(Rows { fields: fields(), batches, tag: None })
}
