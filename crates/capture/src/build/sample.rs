//! Learning enough of external tables to choose a capture's terms.

use std::collections::BTreeSet;

use algebra::{Plan, Source};
use exact::Result;
use language::{Action, Definition};
use statement::{Call, Scope};

/// The same tables, of which the external ones have had a sample taken of the columns that the capture reads.
pub(super) async fn of_external_tables(call: &Call, scope: &Scope, definition: &Definition) -> Result<Scope> {
    let mut sampled = Scope::default();
    for (name, found) in &scope.stored {
        let positions = found.entry.external().map(|_| positions_read(definition, name)).unwrap_or_default();
        sampled.stored.insert(name.clone(), call.transaction.sampled(found.clone(), positions).await?);
    }
    Ok(sampled)
}

fn positions_read(definition: &Definition, table: &str) -> BTreeSet<usize> {
    let mut positions = BTreeSet::new();
    algebra::prune(definition.query.plan.clone()).walk(&mut |plan| match plan {
        Plan::Scan { source: Source::Named(name), columns } if name == table => {
            positions.extend(columns.iter().map(|(position, _)| *position));
        }
        _ => {}
    });
    for class in definition.declaration.classes.iter().filter(|class| class.table == table) {
        match &class.action {
            Action::Update(set) => positions.extend(set.iter().map(|(position, _)| position).chain(&class.by)),
            Action::Delete => positions.extend(&class.by),
            Action::Insert => {}
        }
    }
    positions
}
