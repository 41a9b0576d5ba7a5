//! Making captures.
//!
//! [`provenance`] decides which term queries to run. All those that read the tables are run as one plan with several
//! outputs. The coarser levels follow one at a time, since each choice depends on what the last one gave. Their results
//! are staged under one write, and the capture appears when that commits.

mod accept;
mod artefacts;
mod clone;
mod explain;
mod external;
mod incremental;
mod own_tables;
mod refresh;
mod sample;
mod schedule;
mod share;
mod sink;
mod why_not;

use std::collections::BTreeSet;
use std::time::Instant;

use algebra::Plan;
use dataflow::{Executor, Stored, statistics};
use exact::{Error, Result, Value, ZoneRules};
use fallback::Fallback;
use futures::TryStreamExt;
use futures::future::{OptionFuture, join, join_all, try_join_all};
use language::{CreateCapture, Declaration, Definition, Table};
use statement::{Call, Rows, Scope};
use tables::{
    Body, CapturedConstraints, Encoded, Entry, Format, Found, Kind, Origin, PinnedTable, Publication, Relation, Upkeep,
};

use self::artefacts::Artefacts;
pub use self::incremental::Basis;
pub(crate) use self::incremental::Patching;
use self::incremental::{Followed, Previous};
use crate::commit::{self, Intent, Making};
use crate::doubts::Doubts;
use crate::levels::Progress;
use crate::stored::Capture;
pub use accept::accept;
pub use clone::clone;
pub use explain::size_fields;
pub(crate) use own_tables::OwnTables;
pub use refresh::{Occasion, alter, refresh};
pub(crate) use refresh::{cost_of_allowing, in_definition};
pub use schedule::{check_names_mean_the_same, is_stale, note_failure, schedule};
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
    if let Some((create, scope)) = without_other_overloads(binder_at(call, scope, &now(call)), create, scope) {
        return Box::pin(self::create(call, &scope, &create, written)).await;
    } else if !create.scenarios().is_empty() {
        // As it was sent, for the positions of its errors.
        let declaration = bind(call, scope, create, &now(call))?.declaration;
        let reads = |table: &Entry| scope.stored.contains_key(&table.table.name);
        let lines =
            crate::scenarios::lines_needed(call, create.scenarios(), (create.clone(), declaration), reads, &[]).await?;
        return Box::pin(self::create(call, scope, &create.allowing(&lines)?, &written.allowing(&lines)?)).await;
    } else if let unread = create.unread_tables()
        && !unread.is_empty()
    {
        bind(call, scope, create, &now(call))?;
        let (mut scope, mut create, mut written) = (scope.clone(), create.clone(), written.clone());
        leave_out(call, &unread, &mut scope, [&mut create, &mut written])?;
        return Box::pin(self::create(call, &scope, &create, &written)).await;
    } else if create.explain {
        let definition = bind(call, scope, create, &now(call))?;
        let scope = Box::pin(external::sampled(call, scope, &definition)).await?;
        return Box::pin(explain::sizes(call, &definition, &scope.inputs())).await.map(Some);
    }
    let annotations = call.admit_new(Kind::Capture, &create.name.text).await?;
    let old = call.transaction.find(&create.name.text).await?.map(|found| found.entry);
    let intent = Intent::Create { or_replace: create.or_replace, annotations, from: Making::Query, old };
    let made = Made { intent, at: now(call), definition: written.definition() };
    let bound = prepare(call.clone(), scope.clone(), create.clone(), made).await?;
    make(call, vec![bound]).await.map(|()| None)
}

/// The capture and its tables without what only the overloads read that its calls do not mean. Absent if they read nothing.
fn without_other_overloads(
    binder: language::Binder,
    create: &CreateCapture,
    scope: &Scope,
) -> Option<(CreateCapture, Scope)> {
    let (create, mut scope) = (binder.without_other_overloads(create)?, scope.clone());
    let read = create.relations();
    scope.stored.retain(|name, _| read.contains(name));
    scope.views.retain(|name, _| read.contains(name));
    scope.answers.retain(|name, _| read.contains(name));
    Some((create, scope))
}

/// Drops the classes on tables that the query does not read. They would pin those, which scenarios are to see as they are now.
fn leave_out(call: &Call, unread: &BTreeSet<String>, scope: &mut Scope, forms: [&mut CreateCapture; 2]) -> Result<()> {
    for table in unread {
        scope.stored.remove(table);
        call.notice(format!(
            "the query does not read \"{table}\", so the lines on it are not needed, and are left out"
        ));
    }
    for form in forms.into_iter().filter(|_| !unread.is_empty()) {
        *form = form.without_classes_on(unread)?;
        assert!(form.unread_tables().is_disjoint(unread), "each class has a line");
    }
    Ok(())
}

/// What a capture is made for, the time that it stands for, and how to make it again.
struct Made {
    intent: Intent,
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
    binder_at(call, scope, at).capture(create)
}

fn binder_at<'a>(call: &'a Call, scope: &'a Scope, at: &Value) -> language::Binder<'a> {
    call.binder(scope).at_time(at.digits().expect("it is a timestamp") as i64)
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
        Err(error) if definition.query.plan.has_failing_subquery() && Fallback::Gates.follows(&error) => {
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

/// A capture that is bound, and has looked up all the names that it needs.
struct Bound {
    /// With the capture's own arguments.
    call: Call,
    scope: Scope,
    create: CreateCapture,
    definition: Definition,
    zones: ZoneRules,
    intent: Intent,
    origin: Origin,
    /// The versions that it pins for the sake of foreign keys.
    linked: Vec<Found>,
    /// Present if it may be made from that one's terms.
    previous: Option<Previous>,
}

/// Prepares to capture the tables of `scope`.
async fn prepare(call: Call, scope: Scope, create: CreateCapture, made: Made) -> Result<Bound> {
    let versions = |scope: &Scope| Vec::from_iter(scope.stored.values().filter_map(|it| PinnedTable::of(&it.entry)));
    let current = call.transaction.find(&create.name.text).await?.map(|found| found.entry);
    Box::pin(made.intent.check(&call, current.as_deref(), &versions(&scope))).await?;
    let (definition, consulted) = ZoneRules::consulted_by(|| bind(&call, &scope, &create, &made.at));
    let definition = definition?;
    let zones = definition.zone_rules(consulted);
    let scope = Box::pin(external::to_be_pinned(&call, scope)).await?;
    let pinned = versions(&scope);
    let superseded = match current.as_deref().and_then(Entry::origin) {
        Some(old) => call.transaction.superseded(old, &pinned).await?,
        None => vec![],
    };
    let (constraints, linked) = match &made.intent {
        Intent::Revise { old } => {
            (old.origin().expect("it is a capture").constraints.clone(), call.transaction.linked_versions(old).await?)
        }
        _ => CapturedConstraints::of(&call.transaction, &Vec::from_iter(scope.stored.values())).await?,
    };
    let origin = Origin {
        definition: made.definition,
        over_tables: create.definition(),
        arguments: call.arguments.clone(),
        captured_at: made.at,
        tables: pinned,
        superseded,
        refreshed: None,
        doubt: None,
        upkeep: Upkeep::default(),
        dates: call.dates,
        constraints,
    };
    Ok(Bound { call, scope, create, definition, zones, intent: made.intent, origin, linked, previous: None })
}

/// Stages a capture's terms under the write, and gives its entry. It can look up no name but its own.
async fn build(bound: Bound, write: &cluster::Write) -> Result<(Publication, Intent)> {
    let Bound { ref call, ref scope, create, definition, zones, intent, mut origin, linked, previous } = bound;
    let name = &create.name.text;
    let following =
        previous.as_ref().map(|previous| Box::pin(previous.follow(call, scope, write, &definition, &zones)));
    let followed = OptionFuture::from(following).await.transpose()?;
    let source = previous.filter(|_| matches!(followed, Some(Ok(_)))).map(|previous| previous.found);
    origin.refreshed = followed.as_ref().map(|followed| {
        // Not everyone who sees the capture may know how many rows its tables have.
        let (how, counts) = match followed {
            Ok(Followed { summary, .. }) => (tables::Origin::INCREMENTALLY.into(), format!(": {summary}")),
            Err(reason) => (format!("afresh: {reason}"), String::new()),
        };
        call.notice(format!("refreshing {how}{counts}"));
        how
    });
    let (capture, stored) = match followed {
        Some(Ok(Followed { capture, stored, .. })) => (capture, stored),
        _ => {
            let fenced = binder_at(call, scope, &origin.captured_at).with_all_fences().capture(&create);
            let fenced = fenced.ok().filter(|fenced| fenced.query.plan != definition.query.plan);
            let unfenced = async {
                // What fails may be left to the residual, and then making the terms does not show it.
                if fenced.is_some() {
                    Box::pin(try_query(call, scope, definition.query.plan.clone(), &definition.declaration)).await?;
                }
                afresh(call, scope, write, &create, definition, zones.clone()).await
            };
            match Box::pin(unfenced).await {
                // It may be that of a row which a `WITH` query leaves out.
                Err(error) if error.code.may_depend_on_rows() => {
                    Box::pin(afresh(call, scope, write, &create, fenced.ok_or(error)?, zones)).await?
                }
                made => made?,
            }
        }
    };
    let (relations, staged): (Vec<_>, Vec<_>) =
        stored.into_iter().map(|stored| (stored.relation, stored.staged)).unzip();
    let table = Table::of_fields(name, &capture.fields);
    let entry = Entry::new(call.user.reference(), table, relations, Body::Capture(origin, Encoded::new(&capture)));
    let tables = scope.stored.values().cloned().chain(linked).collect();
    Ok((Publication { entry, staged: staged.concat(), tables, source }, intent))
}

/// Runs a capture's query at its baseline, only for the errors of its rows.
async fn try_query(call: &Call, scope: &Scope, query: Plan, declaration: &Declaration) -> Result<()> {
    let running = async {
        let defaults = Vec::from_iter(declaration.parameters.iter().map(|it| it.default.clone()));
        let inputs = scope.inputs();
        let plan = algebra::optimize(crate::ask::with_parameters(query, &defaults)?, &statistics(&inputs))?;
        let mut batches = call.dataflow.run(plan, inputs, Executor::Tables).await?.batches;
        while batches.try_next().await?.is_some() {}
        Result::<()>::Ok(())
    };
    running.await.or_else(|error| if error.code.may_depend_on_rows() { Err(error) } else { Ok(()) })
}

/// A capture that is made from its tables alone, and its relations.
async fn afresh(
    call: &Call,
    scope: &Scope,
    write: &cluster::Write,
    create: &CreateCapture,
    mut definition: Definition,
    zones: ZoneRules,
) -> Result<(Capture, Vec<Stored>)> {
    let scope = &Box::pin(external::sampled(call, scope, &definition)).await?;
    let tables = statistics(&scope.inputs());
    let name = &create.name.text;
    let Artefacts { polynomials, variables, why_not, stored } =
        build_or_gate(call, scope, write, name, &mut definition, &tables).await?;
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
        basis: Some(Basis::new(scope, &stored)),
    };
    Ok((capture, stored))
}

/// Builds the captures in turn, and commits them together.
async fn make(call: &Call, all: Vec<Bound>) -> Result<()> {
    let names = Vec::from_iter(all.iter().map(|bound| bound.create.name.text.clone()));
    let tables = all.iter().flat_map(|bound| bound.scope.stored.values());
    let (began, rows) =
        (Instant::now(), tables.filter_map(|it| it.entry.relations.first()).map(|it| it.statistics.rows).sum());
    // No other name is looked up from here on, so what is dropped during a long capture can give its space back.
    call.transaction.narrow_to(&Vec::from_iter(names.iter().map(String::as_str)));

    // All is staged under the first one's write. Those of the others only list them as running, or as failed.
    let mut writes = vec![call.begin(Kind::Capture, &names[0]).await?];
    writes.extend(try_join_all(names[1..].iter().map(|name| call.begin(Kind::Capture, name))).await?);
    let mut built = vec![];
    for (bound, name) in all.into_iter().zip(&names) {
        if names.len() > 1 {
            call.notice(format!("refreshing capture \"{name}\""));
        }
        match Box::pin(build(bound, &writes[0])).await {
            Ok(publication) => built.push(publication),
            Err(error) => {
                let own = writes.remove(built.len());
                join(own.fail(error.without_values()), join_all(writes.into_iter().map(cluster::Write::discard))).await;
                return Err(error);
            }
        }
    }
    // Before the commit, or a crash just after it would have them listed as failed.
    join_all(writes.drain(1..).map(cluster::Write::discard)).await;
    let is_due = |it: &&Publication| incremental::is_any_due(it.entry.relations.iter(), call.dataflow.thresholds);
    let unmerged = Vec::from_iter(built.iter().map(|it| &it.0).filter(is_due).map(|it| it.entry.table.name.clone()));
    commit::publish(call, writes.remove(0), built).await?;
    unmerged.iter().for_each(|name| incremental::merge_later(call, name));
    let (progress, took) = (announce(call, &names), began.elapsed());
    join_all(progress.iter().map(|own| own.await_first_needs(&call.dataflow, took, rows))).await;
    Ok(())
}

/// For captures that have just been committed.
fn announce(call: &Call, names: &[String]) -> Vec<Progress> {
    let progress =
        names.iter().map(|name| crate::levels::build_later(call.dataflow.detached(), name.clone())).collect();
    names.iter().for_each(|name| crate::levels::make_ahead(call, name));
    call.notice(match call.dataflow.cluster.losses_survived() {
        0 => "committed and synced; with so few nodes it does not survive the loss of one".to_owned(),
        1 => "committed; with so few nodes it survives the loss of one, not of two".to_owned(),
        _ => "committed in three copies; it survives the loss of any two nodes".to_owned(),
    });
    progress
}
