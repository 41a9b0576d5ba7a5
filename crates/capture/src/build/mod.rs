//! Making captures.
//!
//! [`provenance`] decides which term queries to run. All those that read the tables are run as one plan with several
//! outputs. The coarser levels follow one at a time, since each choice depends on what the last one gave. Their results
//! are staged under one write, and the capture appears when that commits.

mod accept;
mod artefacts;
mod explain;
mod refresh;
mod share;
mod sink;
mod why_not;

use dataflow::statistics;
use exact::{Error, Result, Value, ZoneRules};
use language::{CreateCapture, Definition, Table};
use statement::{Call, Rows, Scope};
use tables::{Body, Encoded, Entry, Format, Found, Kind, Origin, PinnedTable, Relation};

use self::artefacts::Artefacts;
use crate::doubts::Doubts;
use crate::stored::Capture;
pub use accept::accept;
pub use explain::size_fields;
pub use refresh::{Occasion, alter, refresh};
pub(crate) use refresh::{cost_of_allowing, in_definition, is_still};
pub(crate) use sink::output;
pub(crate) use why_not::switches;

/// Makes the capture, or with `EXPLAIN` gives its estimated sizes. `written` is the statement as the user gave it;
/// in `create`, views are replaced by their definitions.
pub async fn create(
    call: &Call,
    scope: &Scope,
    create: &CreateCapture,
    written: &CreateCapture,
) -> Result<Option<Rows>> {
    if create.explain {
        return explain::sizes(call, &bind(call, scope, create, &now(call))?, &statistics(&scope.inputs())).map(Some);
    }
    call.transaction.check_schema_of(Kind::Capture, &create.name.text).await?;
    let may_replace = |current: Option<&Found>| match current {
        Some(found) if create.or_replace => call.user.check_may_remove(&found.entry, Kind::Capture),
        Some(found) => Err(found.entry.already_exists().with_hint("CREATE OR REPLACE CAPTURE replaces a capture.")),
        None => Ok(()),
    };
    let made = Made { by: call.user.name.clone(), at: now(call), definition: written.definition() };
    make(call, scope, create, made, may_replace).await.map(|()| None)
}

/// Whose a capture is, the time that it stands for, and how to make it again.
struct Made {
    by: String,
    at: Value,
    definition: String,
}

fn now(call: &Call) -> Value {
    Value::Timestamp(call.transaction.began_at)
}

fn bind(call: &Call, scope: &Scope, create: &CreateCapture, at: &Value) -> Result<Definition> {
    let captures = scope.stored.keys().filter(|name| scope.is_capture(name));
    if let Some(name) = scope.views.keys().chain(scope.answers.keys()).chain(captures).next() {
        return Err(Error::unsupported(format_args!("capturing a query over \"{name}\""))
            .with_hint("A capture reads only tables. To build on another, ask both in one SELECT."));
    }
    call.binder(scope).at_time(at.digits().expect("it is a timestamp") as i64).capture(create)
}

/// If the query fails, perhaps in a subquery that no row asks for, it gets gates and is tried again. The result fits
/// the user's [`share`].
async fn build_or_gate(
    call: &Call,
    scope: &Scope,
    write: &cluster::Write,
    name: &str,
    definition: &mut Definition,
    tables: &algebra::Sources,
) -> Result<Artefacts> {
    let share_bytes = Box::pin(share::bytes_max(call, name)).await?;
    let built = match artefacts::build(call, scope, write, definition, tables, share_bytes).await {
        Err(error) if error.code.may_depend_on_rows() && definition.query.plan.has_failing_subquery() => {
            definition.query.plan = definition.query.plan.take().gated()?;
            if let Some(relaxable) = &mut definition.why_not {
                relaxable.plan = relaxable.plan.take().gated()?;
            }
            Box::pin(artefacts::build(call, scope, write, definition, tables, share_bytes)).await?
        }
        built => built?,
    };
    let terms = built.stored.iter().map(|stored| &stored.relation).filter(|relation| relation.format == Format::Terms);
    let staged_bytes = Relation::bytes_of(terms);
    Box::pin(share::check(call, name, staged_bytes)).await?;
    Ok(built)
}

/// Captures the tables of `scope`, and commits. `may_replace` is asked about what the name stands for: once before the
/// work, and again at the commit.
async fn make(
    call: &Call,
    scope: &Scope,
    create: &CreateCapture,
    made: Made,
    may_replace: impl Fn(Option<&Found>) -> Result<()> + Send + Sync,
) -> Result<()> {
    let (definition, consulted) = ZoneRules::consulted_by(|| bind(call, scope, create, &made.at));
    let mut definition = definition?;
    let zones = definition.query.plan.zone_rules(consulted);
    let tables = statistics(&scope.inputs());
    let name = &create.name.text;
    let current = call.transaction.find(name).await?;
    may_replace(current.as_ref())?;
    let pinned: Vec<_> = scope.stored.values().filter_map(|found| PinnedTable::of(&found.entry)).collect();
    let superseded = match current.as_ref().and_then(|found| found.entry.origin()) {
        Some(old) => call.transaction.superseded(old, &pinned).await?,
        None => vec![],
    };
    let id = current.map(|found| found.entry.id);
    // No other name is looked up from here on, so what is dropped during a long capture can give its space back.
    call.transaction.narrow_to(name);

    let write = call.begin(Kind::Capture, name).await?;
    let Artefacts { polynomials, variables, why_not, stored } =
        match build_or_gate(call, scope, &write, name, &mut definition, &tables).await {
            Ok(made) => made,
            Err(error) => {
                write.fail(error.without_values()).await;
                return Err(error);
            }
        };
    for (live, terms) in polynomials.content.levels() {
        call.notice(format!("{terms} terms for {}", live.text(&definition.declaration)));
    }
    match &why_not {
        Some(why_not) => why_not.announce(call),
        None if definition.why_not.is_some() => {
            call.notice("no terms for WHY NOT, since a relaxed query fails on some row; it is answered by reruns");
        }
        None => {}
    }
    let Definition { query, declared, declaration, .. } = definition;
    let query_text = create.query_text.clone();
    let capture = Capture {
        query_text,
        plan: query.plan,
        fields: query.fields,
        declared,
        declaration,
        polynomials,
        variables,
        why_not,
        doubts: Doubts { zones, ..Doubts::default() },
    };
    let (relations, staged): (Vec<_>, Vec<_>) =
        stored.into_iter().map(|stored| (stored.relation, stored.staged)).unzip();
    let table = Table::of_fields(name, &capture.fields);
    let versions: Vec<_> = scope.stored.values().cloned().collect();
    let origin = Origin {
        definition: made.definition,
        over_tables: create.definition(),
        arguments: call.arguments.clone(),
        captured_at: made.at,
        tables: pinned,
        superseded,
    };
    let mut entry = Entry::new(made.by, table, relations, Body::Capture(origin, Encoded::new(&capture)));
    entry.id = id.unwrap_or(entry.id);
    call.publish(write, &entry, staged.concat(), &versions, may_replace).await?;
    crate::ask::prepare_later(call, name);
    call.notice(match call.dataflow.cluster.losses_survived() {
        0 => "committed and synced; with so few nodes it does not survive the loss of one".to_owned(),
        1 => "committed; with so few nodes it survives the loss of one, not of two".to_owned(),
        _ => "committed in three copies; it survives the loss of any two nodes".to_owned(),
    });
    Ok(())
}
