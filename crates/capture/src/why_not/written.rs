//! Checking relaxed SQL before it is returned.

use exact::{Error, Result};
use itertools::Itertools;
use language::{Binder, Command, Field, OperatorKind, Statement};
use whynot::Relaxations;

use crate::stored::Capture;

/// Whether each limit has a position of its own, as it may not in a capture of version 0.2.
pub(super) fn tells_limits_apart(relaxations: &Relaxations) -> bool {
    let limits = relaxations.operators().iter().filter(|operator| operator.kind == OperatorKind::Limit);
    limits.map(|limit| limit.position).all_unique()
}

/// Fails unless relaxed SQL is a query over the capture's tables that has the capture's columns.
pub(super) fn check(sql: &str, capture: &Capture) -> Result<()> {
    let fields = Statement::parse(sql).and_then(|statement| match statement.command {
        Command::Select { select, .. } => Ok(Binder::new(&capture.declaration.tables, &[]).query(&select)?.fields),
        _ => Err(Error::internal("it is no query")),
    });
    let described = |fields: &[Field]| fields.iter().map(|field| (field.name.clone(), field.ty.name())).collect_vec();
    let fault = match fields {
        Ok(fields) if described(&fields) == described(&capture.fields) => return Ok(()),
        Ok(_) => "it has other columns".to_owned(),
        // Whether a constant is computed depends on the plan, and the search has run one that gives the row.
        Err(error) if error.code.is_about_data() => return Ok(()),
        Err(error) if error.code.as_str().starts_with(['0', '4']) => error.message,
        Err(trouble) => return Err(Error { position: None, ..trouble }),
    };
    Err(Error::unsupported("explaining a row whose relaxed query cannot be written")
        .with_hint(format!("It would be this, but {fault}: {sql}")))
}
