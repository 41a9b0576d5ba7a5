//! Making captures.
//!
//! [`provenance`] decides which term queries to run, and asks for them one at a time, since each choice depends on what
//! the last one gave. Their results are staged under one write, and the capture appears when that commits.

mod explain;
mod keeper;
mod refresh;
mod why_not;

use std::time::SystemTime;

use algebra::Sources;
use cluster::Write;
use dataflow::{Stored, statistics};
use exact::{Error, Result, Value};
use futures::FutureExt;
use futures::future::{join, try_join};
use language::{CreateCapture, Definition, Table};
use provenance::{Classes, Polynomials, Subject, TermSink, Variables};
use statement::{Call, Rows, Scope};
use tables::{Body, Encoded, Entry, Found, Kind, Origin, PinnedTable, from_cluster};
use whynot::Purpose;

use crate::stored::{Capture, WhyNot};
pub(crate) use explain::classes;
pub use explain::size_fields;
pub(crate) use keeper::{Ahead, Provision, Shelves};
pub use refresh::{alter, refresh};
pub(crate) use why_not::switches;

/// Makes the capture, or with `EXPLAIN` gives its estimated sizes.
pub async fn create(call: &Call, scope: &Scope, create: &CreateCapture) -> Result<Option<Rows>> {
    if create.explain {
        return explain::sizes(call, &bind(call, scope, create)?, &statistics(&scope.inputs())).map(Some);
    }
    tables::check_name(&create.name.text)?;
    let may_replace = |current: Option<&Found>| match current {
        Some(found) if create.or_replace => call.user.check_may_remove(&found.entry, Kind::Capture),
        Some(found) => Err(found.entry.already_exists().with_hint("CREATE OR REPLACE CAPTURE replaces a capture.")),
        None => Ok(()),
    };
    let made = Made { by: call.user.name.clone(), at: now() };
    make(call, scope, create, made, may_replace).await.map(|()| None)
}

/// Whose a capture is, and the time that it stands for.
struct Made {
    by: String,
    at: Value,
}

fn now() -> Value {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Value::Timestamp(since_1970.as_micros() as i64)
}

fn bind(call: &Call, scope: &Scope, create: &CreateCapture) -> Result<Definition> {
    let captures = scope.stored.keys().filter(|name| scope.is_capture(name));
    if let Some(name) = scope.views.keys().chain(scope.answers.keys()).chain(captures).next() {
        return Err(Error::unsupported(format_args!("capturing a query over \"{name}\""))
            .with_hint("A capture reads only tables. To build on another, ask both in one SELECT."));
    }
    call.binder(scope).capture(create)
}

/// Captures the tables of `scope`, and commits. `may_replace` is asked about the name's present holder before both.
async fn make(
    call: &Call,
    scope: &Scope,
    create: &CreateCapture,
    made: Made,
    may_replace: impl Fn(Option<&Found>) -> Result<()> + Send + Sync,
) -> Result<()> {
    let definition = bind(call, scope, create)?;
    let tables = statistics(&scope.inputs());
    let name = &create.name.text;
    may_replace(call.transaction.find(name).await?.as_ref())?;

    let write = call.begin(Kind::Capture, name).await?;
    let (capture, kept) = match provision(call, scope, &write, create, &definition, &tables).await {
        Ok(made) => made,
        Err(error) => {
            write.fail(&error.message).await;
            return Err(error);
        }
    };
    let (relations, staged): (Vec<_>, Vec<_>) = kept.into_iter().map(|stored| (stored.relation, stored.staged)).unzip();
    let table = Table::of_fields(name, &capture.fields);
    let versions: Vec<_> = scope.stored.values().cloned().collect();
    let tables = versions.iter().filter_map(|found| PinnedTable::of(&found.entry)).collect();
    let origin =
        Origin { definition: create.definition(), arguments: call.arguments.clone(), captured_at: made.at, tables };
    let entry = Entry { owner: made.by, table, relations, body: Body::Capture(origin, Encoded::new(&capture)) };
    call.publish(write, &entry, staged.concat(), &versions, may_replace).await?;
    call.notice(match call.dataflow.cluster.losses_survived() {
        0 => "committed and synced; with so few nodes it does not survive the loss of one".to_owned(),
        1 => "committed; with so few nodes it survives the loss of one, not of two".to_owned(),
        _ => "committed in three copies; it survives the loss of any two nodes".to_owned(),
    });
    Ok(())
}

fn subject<'a>(definition: &'a Definition, tables: &'a Sources, always: &'a Classes) -> Subject<'a> {
    Subject { plan: &definition.query.plan, declaration: &definition.declaration, tables, always }
}

async fn provision<'a>(
    call: &'a Call,
    scope: &Scope,
    write: &'a Write,
    create: &CreateCapture,
    definition: &Definition,
    tables: &Sources,
) -> Result<(Capture, Vec<Stored>)> {
    let budget_bytes = match call.settings.capture_budget() {
        Some(bytes) => bytes,
        None => call.dataflow.cluster.available_bytes().await.map_err(from_cluster)?,
    };
    let (provision, declaration) = (Provision::new(call, write, scope.inputs(), budget_bytes), &definition.declaration);
    let blame = |in_why_not| move |error| explain::over_budget(definition, tables, error, in_why_not);

    let mut shelves = provision.begin("terms", if definition.why_not.is_some() { 0.55 } else { 0.85 });
    let limit_terms = shelves.merge_limit_terms();
    let mut wider = WhyNot::first_orders(definition, tables, Purpose::Scenarios, limit_terms);
    let clues = WhyNot::first_orders(definition, tables, Purpose::Baseline, limit_terms);
    let (unfolded, mut riders) = Variables::first_orders(declaration, tables, limit_terms)?;
    // Only those of a large table are worth joining.
    wider.extend(unfolded.into_iter().filter(|wider| !wider.order.whole));
    riders.extend(clues.into_iter().map(|wider| wider.order));
    // One with many terms would add its memory to that of the pass.
    riders.retain(|order| order.whole);
    let ahead = shelves.expect(wider, &riders).map(Result::unwrap_or_default).shared();
    let polynomials = async {
        let polynomials = Polynomials::capture(subject(definition, tables, &Classes::new()), &mut shelves).await?;
        shelves.close(polynomials.tables(), polynomials)
    };
    let variables = async {
        let mut shelves = provision.begin("variables", 0.15).with_ahead(ahead.clone().await);
        let variables = Variables::capture(declaration, tables, &mut shelves).await?;
        shelves.close(variables.tables(), variables)
    };
    // An error of the query itself comes first, whichever is met first.
    let others = join(WhyNot::capture(definition, tables, &provision, ahead.clone()), variables).map(Ok);
    let (polynomials, (why_not, variables)) = try_join(polynomials, others).await.map_err(blame(false))?;
    let (why_not, variables) = (why_not.map_err(blame(true))?, variables.map_err(blame(false))?);

    for (live, terms) in polynomials.content.levels() {
        call.notice(format!("{terms} terms for {}", explain::classes(live, declaration)));
    }
    why_not.iter().for_each(|why_not| why_not.announce(call));
    let (query_text, fields) = (create.query_text.clone(), definition.query.fields.clone());
    Ok((
        Capture {
            query_text,
            plan: definition.query.plan.clone(),
            fields,
            declaration: declaration.clone(),
            polynomials,
            variables,
            why_not,
        },
        provision.into_kept(),
    ))
}
