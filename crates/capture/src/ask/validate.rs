//! Running a scenario's validation queries on a capture's variables.

use dataflow::Executor;
use exact::{Error, Result};
use futures::future::try_join_all;
use provenance::{Admission, Valuation};
use statement::Call;
use tables::Found;

use super::database::values;
use crate::stored::Capture;

/// The valuation, if the scenario stays within its classes and none of its statements fails.
pub(super) async fn validate<'a>(call: &Call, found: &Found, admission: &Admission<'a>) -> Result<Valuation<'a>> {
    let variables = &Capture::of(&found.entry)?.expect("it is a capture").variables;
    let outcomes = admission.validations().map(async |plan| {
        let rows = values(call, variables.run(call, found, plan.clone(), Executor::Terms).await?).await?;
        rows.into_iter().next().ok_or_else(|| Error::internal("a validation query gave no row"))
    });
    admission.conclude(&try_join_all(outcomes.collect::<Vec<_>>()).await?)
}
