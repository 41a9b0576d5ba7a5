//! Making captures.
//!
//! [`provenance`] decides which term queries to run. All those that read the tables are run as one plan with several
//! outputs. The coarser levels follow one at a time, since each choice depends on what the last one gave. Their results
//! are staged under one write, and the capture appears when that commits. A refresh tries first to follow what has
//! changed (`incremental`).

mod artefacts;
mod explain;
mod incremental;
mod refresh;
mod release;
mod sample;
mod sink;
mod why_not;

use cluster::Write;
use dataflow::statistics;
use exact::{Error, Result, Value};
use futures::FutureExt;
use language::{CreateCapture, Definition, Table};
use statement::{Call, Rows, Scope};
use tables::{Annotations, Body, CaptureOrigin, Encoded, Entry, Found, Kind, PinnedTable};

use self::artefacts::Artefacts;
use self::incremental::Previous;
use crate::stored::Capture;
pub use explain::size_fields;
pub(crate) use incremental::PlannedFor;
pub(crate) use refresh::cost_of_allowing;
pub use refresh::{alter, follow_rekeyed, refresh};
pub use release::{has_files_to_release, release_files};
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
        let definition = bind(call, scope, create, &now(call))?;
        let scope = sample::of_external_tables(call, scope, &definition).await?;
        return explain::sizes(call, &scope, &definition, &statistics(&scope.inputs())).map(Some);
    }
    call.check_view_owners_read(written.relations()).await?;
    let annotations = match call.transaction.find(&create.name.text).await? {
        Some(old) if create.or_replace => {
            call.check_owner_reads(&old.entry, scope).await.map(|()| Default::default())?
        }
        Some(_) => Annotations::default(),
        None => call.admit_new(Kind::Capture, &create.name.text).await?,
    };
    let may_replace = |current: Option<&Found>| match current {
        Some(found) if create.or_replace => call.user.check_owns(&found.entry, Kind::Capture),
        Some(found) => Err(found.entry.already_exists().with_hint("CREATE OR REPLACE CAPTURE replaces a capture.")),
        None => Ok(()),
    };
    let made = Made {
        by: call.user.name.clone(),
        at: now(call),
        definition: written.definition(),
        annotations,
        listed_as: Kind::Capture,
    };
    make(call, scope, create, made, None, may_replace).await.map(|()| None)
}

/// Whose a capture is, the time that it stands for, and how to make it again.
struct Made {
    by: String,
    at: Value,
    definition: String,
    /// Those of a capture that replaces none.
    annotations: Annotations,
    /// What the write is listed as. Only a capture's shows in `whatif.captures`, also once it has failed.
    listed_as: Kind,
}

impl Made {
    fn again(old: &Found, at: Value, definition: String) -> Made {
        Made {
            by: old.entry.owner.clone(),
            at,
            definition,
            annotations: Annotations::default(),
            listed_as: Kind::Capture,
        }
    }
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

/// Captures the tables of `scope`, and commits. `may_replace` is asked about what the name stands for: once before the
/// work, and again at the commit.
async fn make(
    call: &Call,
    scope: &Scope,
    create: &CreateCapture,
    made: Made,
    previous: Option<Previous<'_>>,
    may_replace: impl Fn(Option<&Found>) -> Result<()> + Send + Sync,
) -> Result<()> {
    let definition = bind(call, scope, create, &made.at)?;
    let name = &create.name.text;
    may_replace(call.transaction.find(name).await?.as_ref())?;
    // No other name is looked up from here on, so what is dropped during a long capture can give its space back.
    call.transaction.narrow_to(name);

    let write = call.begin(made.listed_as, name).await?;
    let (Artefacts { polynomials, variables, why_not, stored }, planned_for) =
        match compute(call, scope, &write, &definition, previous).await {
            Ok(made) => made,
            Err(error) => {
                write.fail(&error.message).await;
                return Err(error);
            }
        };
    for (live, terms) in polynomials.content.levels() {
        call.notice(format!("{terms} terms for {}", live.text(&definition.declaration)));
    }
    why_not.iter().for_each(|why_not| why_not.announce(call));
    let Definition { query, declaration, .. } = definition;
    let query_text = create.query_text.clone();
    let (plan, fields, planned_for) = (query.plan, query.fields, Some(planned_for));
    let capture = Capture { query_text, plan, fields, declaration, polynomials, variables, why_not, planned_for };
    let (relations, staged): (Vec<_>, Vec<_>) =
        stored.into_iter().map(|stored| (stored.relation, stored.staged)).unzip();
    let table = Table::of_fields(name, &capture.fields);
    let versions: Vec<_> = scope.stored.values().cloned().collect();
    let tables = versions.iter().filter_map(|found| PinnedTable::of(&found.entry)).collect();
    let origin = CaptureOrigin {
        definition: made.definition,
        over_tables: create.definition(),
        arguments: call.arguments.clone(),
        captured_at: made.at,
        tables,
    };
    let body = Body::Capture(origin, Encoded::new(&capture));
    let entry = Entry { owner: made.by, table, relations, body, annotations: made.annotations };
    call.publish(write, &entry, staged.concat(), &versions, may_replace).await?;
    call.notice(match call.dataflow.cluster.losses_survived() {
        0 => "committed and synced; with so few nodes it does not survive the loss of one".to_owned(),
        1 => "committed; with so few nodes it survives the loss of one, not of two".to_owned(),
        _ => "committed in three copies; it survives the loss of any two nodes".to_owned(),
    });
    Ok(())
}

/// The artefacts: from what has changed since a `previous` capture if that pays, and otherwise from the tables.
async fn compute(
    call: &Call,
    scope: &Scope,
    write: &Write,
    definition: &Definition,
    previous: Option<Previous<'_>>,
) -> Result<(Artefacts, PlannedFor)> {
    if let Some(previous) = previous {
        let refreshed = incremental::refresh(call, scope, write, definition, &previous).boxed().await?;
        let way = if refreshed.is_ok() { "incremental" } else { "afresh" };
        metrics::counter!("whatif_refreshes_total", "way" => way).increment(1);
        match refreshed {
            Ok(refreshed) => return Ok(refreshed),
            Err(reason) => call.notice(format!("capturing afresh: {reason}")),
        }
    }
    let scope = &sample::of_external_tables(call, scope, definition).boxed().await?;
    let artefacts = artefacts::build(call, scope, write, definition, &statistics(&scope.inputs())).boxed().await?;
    let planned_for = PlannedFor::new(scope, &artefacts.stored);
    Ok((artefacts, planned_for))
}
