//! What capturing an external table needs beyond any other.

use algebra::Source;
use exact::Result;
use language::{Action, Definition};
use statement::{Call, Scope};

/// The same tables, of which the external ones have their rows, in files of known versions.
pub(super) async fn to_be_pinned(call: &Call, mut scope: Scope) -> Result<Scope> {
    call.ask_lakes(&mut scope, &[]).await?;
    for found in scope.stored.values_mut() {
        *found = found.clone().to_be_pinned(&call.dataflow.node.lakes).await?;
    }
    Ok(scope)
}

/// The same tables, of which the external ones have had a sample taken of the columns that the capture reads.
pub(super) async fn sampled(call: &Call, scope: &Scope, definition: &Definition) -> Result<Scope> {
    let mut scope = scope.clone();
    for (name, found) in scope.stored.iter_mut().filter(|(_, found)| found.entry.external().is_some()) {
        *found = found.clone().sampled(&call.dataflow.node.lakes, &positions_read(definition, name)).await?;
    }
    Ok(scope)
}

fn positions_read(definition: &Definition, table: &str) -> Vec<usize> {
    let plan = algebra::prune(definition.query.plan.clone());
    let mut positions = dataflow::positions_read(&plan, &Source::Named(table.into()));
    for class in definition.declaration.classes.iter().filter(|class| class.table == table) {
        match &class.action {
            Action::Update(set) => positions.extend(set.iter().map(|(position, _)| position).chain(&class.by)),
            Action::Delete => positions.extend(&class.by),
            Action::Insert => {}
        }
    }
    Vec::from_iter(positions)
}
