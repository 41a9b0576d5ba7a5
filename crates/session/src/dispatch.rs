//! Handing a statement that reads or writes what is stored to the crate that carries it out.

use std::collections::BTreeSet;
use std::sync::Arc;

use capture::grain::Grain;
use capture::{ask, build, explore, scenarios, why_not};
use exact::{Code, Dates, Error, Result, Value, ZoneRules};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt};
use language::{Argument, Binder, Command, Coordinate, CopyTo, Field, Statement, WhatIf};
use load::{Copying, Loader, backup};
use statement::{Call, ResultShape, Rows, Scope};
use tables::Kind;

use crate::access::{self, Writes};
use crate::names::{Names, Resolver};
use crate::outcome::{Description, Outcome};
use crate::resolve::Resolved;
use crate::trial::settler;
use crate::view_columns::describer;
use crate::{alter, change, date_style, definition, drop, external, purge, query, questions};

/// Checks a statement without running it. It is inside `depth` others.
pub(crate) fn describe<'a>(
    resolver: Resolver<'a>,
    statement: &'a Statement,
    depth: usize,
) -> BoxFuture<'a, Result<Description>> {
    describe_at(resolver, statement, &[], depth).map_ok(|(description, _)| description).boxed()
}

/// The same where the sweeps around it are at this point. Also gives what it hands on if it stands in `FROM`.
pub(crate) fn describe_at<'a>(
    resolver: Resolver<'a>,
    statement: &'a Statement,
    point: &'a [Coordinate],
    depth: usize,
) -> BoxFuture<'a, Result<(Description, ResultShape)>> {
    let describing = async move {
        let (resolved, names) = resolver.resolve(statement, depth).await?;
        let allowed = access::check_definitions(resolver, &resolved.statement().command, &names).await;
        allowed.map_err(|error| resolved.blame(error))?;
        let dates = date_style::dates(resolver.dates, &resolved, &names, depth);
        // A scenario's subqueries and questions are described over the tables of today, and run over each capture's.
        let renamed = names.scope.renamed.keys().filter(|_| resolver.asked_for.is_empty());
        let asked_for = &Vec::from_iter(renamed.filter_map(|capture| names.scope.stored.get(capture)).cloned());
        match describe_resolved(Resolver { dates, ..resolver }, resolved.statement(), names, point, depth).await {
            Err(_) if !asked_for.is_empty() => {
                describe_at(Resolver { asked_for, ..resolver }, statement, point, depth).await
            }
            described => described.map_err(|error| resolved.blame(error)),
        }
    };
    describing.boxed()
}

pub(crate) async fn describe_resolved(
    resolver: Resolver<'_>,
    statement: &Statement,
    mut names: Names,
    point: &[Coordinate],
    depth: usize,
) -> Result<(Description, ResultShape)> {
    if let Some(call) = resolver.captured_by {
        let mut scope = names.scope.clone();
        // What keeps it from those tables is told when it is run, and its rights have been checked.
        if turn_to_pinned(call, &mut scope, &names.mentioned, &names.what_if).boxed().await.is_ok() {
            names.scope = scope;
        }
    }
    names.scope.add_former_names(resolver.asked_for);
    questions::describe(resolver, statement, &mut names, point, depth).boxed().await?;
    let Names { scope, mentioned, what_if, .. } = names;
    let mut binder = resolver.binder(&scope, point);
    let (fields, shape) = match &statement.command {
        Command::Select { explain: None, select, .. } if depth > 0 => {
            let query = binder.query(select)?;
            (Some(query.fields), questions::shape_of(query.plan, &mut binder, &scope)?)
        }
        _ => {
            let fields = fields(&mut binder, &scope, &what_if, statement)?;
            let shape = questions::in_order(fields.as_deref().unwrap_or_default());
            (fields, shape)
        }
    };
    if !scope.pinned.is_empty() {
        // Only a database can bind statements to those versions.
        return Ok((Description { fields, ..Description::default() }, shape));
    }
    // The binder is now at a point of the sweep, if the statement is one.
    ask::check_scenario(&mut binder, &scope, &mentioned, &what_if)?;
    let mut description = Description { fields, ..Description::of_parameters(&binder) };
    if let Command::Explore { how, select, .. } = &statement.command
        && !description.inferred.is_empty()
    {
        let mut first_uses = None;
        for own in
            explore::points_of_each_type(&mut resolver.binder(&scope, point), &scope, &what_if, how.axes(), select)?
        {
            let mut there = resolver.binder(&scope, point);
            // A use in an axis or the target is the first.
            how.queries().try_for_each(|query| there.query_of_baseline(query).map(|_| ()))?;
            there.move_to([&own, point].concat());
            // What fails at only some points does so when it is run, and then names the point.
            if there.query(select).and_then(|_| ask::check_scenario(&mut there, &scope, &mentioned, &what_if)).is_ok() {
                description.widen_parameters(&Description::of_parameters(&there));
                let uses = there.integer_uses();
                let first = first_uses.get_or_insert_with(|| uses.to_vec());
                description.widened.extend((0..uses.len()).filter(|at| uses[*at] != first[*at]));
            }
        }
    }
    Ok((description, shape))
}

/// Fails if a statement of a scenario that is to be named has a wrong column, type or date. It may read what is yet to be
/// made, and the inputs of a sweep.
async fn check_statements(resolver: Resolver<'_>, what_if: &WhatIf) -> Result<()> {
    const HEAD: &str = "WHAT IF (";
    const FAULTS: [Code; 4] =
        [Code::UNKNOWN_COLUMN, Code::AMBIGUOUS_COLUMN, Code::UNKNOWN_FUNCTION, Code::TYPE_MISMATCH];
    for step in what_if.steps().iter().filter(|step| step.table().is_some()) {
        let alone = Statement::parse(&format!("{HEAD}{}\n) SELECT 1", step.text))?;
        if let Err(error) = describe(Resolver { scenario: None, ..resolver }, &alone, 0).await
            && (FAULTS.contains(&error.code) || Dates::is_refusal(&error))
        {
            let within = error.position.map_or(0, |position| position.saturating_sub(HEAD.len() as u32 + 1));
            return Err(Error { position: Some(step.position + within), ..error });
        }
    }
    Ok(())
}

/// The grain of the statement's rows, if it is a `SELECT`.
pub(crate) async fn grain(resolver: Resolver<'_>, statement: &Statement) -> Result<Option<Grain>> {
    let (resolved, mut names) = resolver.resolve(statement, 0).await?;
    let Command::Select { explain: None, select, .. } = &resolved.statement().command else { return Ok(None) };
    access::check_definitions(resolver, &resolved.statement().command, &names).await?;
    questions::describe(resolver, resolved.statement(), &mut names, &[], 0).boxed().await?;
    Grain::of(resolver.binder(&names.scope, &[]).query(select)?.plan, &names.scope).map(Some)
}

fn fields(binder: &mut Binder, scope: &Scope, what_if: &WhatIf, statement: &Statement) -> Result<Option<Vec<Field>>> {
    Ok(match &statement.command {
        Command::Select { explain, select, .. } => {
            let query = binder.query(select)?;
            Some(if explain.is_some() { Rows::explanation(vec![]).fields } else { query.fields })
        }
        Command::CreateCapture(create) => {
            if statement.placeholders > 0 {
                binder.capture(create)?;
            }
            create.explain.then(build::size_fields)
        }
        Command::ShowPolynomial { capture, condition, .. } => {
            ask::polynomial::condition(binder, scope, capture, condition.as_ref())?;
            Some(ask::polynomial::fields())
        }
        Command::WhyNot { capture, condition, is_trace, .. } => {
            why_not::Question::bind(binder, scope, capture, condition)?;
            Some(if *is_trace { whynot::trace::fields() } else { whynot::fields() })
        }
        Command::Explore { how, select, .. } => Some(explore::describe(binder, scope, what_if, how, select)?),
        Command::Backup { .. } => Some(backup::made_fields()),
        Command::ShowBackups(_) => Some(backup::listed_fields()),
        Command::DescribeCapture(_) => Some(ask::describe::fields()),
        Command::CopyTo(copy) => binder.query(&copy.select).map(|_| None)?,
        Command::CreateTableAs(create) => binder.query(&create.select).map(|_| None)?,
        Command::Change(step) => {
            let table = &scope.get(Kind::Table, &step.target)?.entry.table;
            let bound = binder.write(step, table, &language::UniqueKey::default())?;
            bound.fields().filter(|_| step.copied_as().is_none()).map(<[Field]>::to_vec)
        }
        Command::Insert(insert) => binder.insert(insert).map(|_| None)?,
        _ => None,
    })
}

/// Runs a statement. `selected` is the session's scenario.
pub(crate) async fn run(
    call: &Call,
    loader: &Loader,
    statement: &Statement,
    selected: Option<&str>,
) -> Result<Outcome> {
    Ok(run_inside(call, loader, statement, selected, 0).await?.0)
}

/// The same inside `depth` others. There a `SELECT` also gives what it hands on.
pub(crate) fn run_inside<'a>(
    call: &'a Call,
    loader: &'a Loader,
    statement: &'a Statement,
    selected: Option<&'a str>,
    depth: usize,
) -> BoxFuture<'a, Result<(Outcome, Option<ResultShape>)>> {
    let running = async move {
        if Writes::of(&statement.command) != Writes::Nothing {
            call.transaction.open_fresh().await?;
        }
        let search_path = call.settings.search_path(&call.user.name);
        let resolver = Resolver {
            cluster: &call.dataflow.cluster,
            lakes: &call.dataflow.node.lakes,
            transaction: &call.transaction,
            user: &call.user,
            authority: &*call.authority,
            arguments: &call.arguments,
            dates: if depth == 0 { call.settings.dates() } else { call.dates },
            search_path: &search_path,
            user_schema: call.settings.user_schema(&call.user.name),
            scenario: selected,
            key_rule: Default::default(),
            captured_by: call.has_captured_types.then_some(call),
            asked_for: &[],
            is_for_client: true,
            described_in: Some(call),
            choices: None,
        };
        let has_untyped = || call.arguments.iter().any(|argument| matches!(argument, Argument::Untyped(_)));
        let as_described = match statement.command {
            Command::Explore { .. } if depth == 0 && has_untyped() => {
                Some(with_described_types(call, resolver, statement).boxed().await?)
            }
            _ => None,
        };
        let call = as_described.as_deref().unwrap_or(call);
        let resolver = Resolver { arguments: &call.arguments, ..resolver };
        let (mut resolved, mut names) = resolver.resolve(statement, depth).await?;
        // Only now is it known whether an `INSERT` reads: a function may have brought a subquery.
        if matches!((&statement.command, &resolved.statement().command), (Command::Insert(_), Command::Change(_)))
            && loader.end_run_of_inserts(call).boxed().await?
        {
            (resolved, names) = resolver.resolve(statement, depth).boxed().await?;
        }
        let command = &resolved.statement().command;
        if call.settings.is_read_only() {
            access::check_read_only(command)?;
        }
        let guard = access::clear(call, resolved.statement(), &names).await.map_err(|error| resolved.blame(error))?;
        let dates = date_style::dates(resolver.dates, &resolved, &names, depth);
        let resolver = Resolver { dates, ..resolver };
        let with_dates = (dates != call.dates).then(|| Box::new(Call { dates, ..call.clone() }));
        let call = with_dates.as_deref().unwrap_or(call);
        for name in &resolved.truncated {
            (call.notices)(language::notice_of_truncation(name));
        }
        let outcome = run_resolved(call, loader, resolver, &resolved, names, depth).await;
        match (outcome.map_err(|error| resolved.blame(error)), guard) {
            (outcome, None) => outcome,
            (Ok((outcome, shape)), Some(guard)) => Ok((guard.over(outcome), shape)),
            (Err(error), Some(guard)) => {
                let Some(censored) = guard.censored(&error).boxed().await else { return Err(error) };
                // What fails without reading a row is the statement's own mistake, and is told in full.
                let mistake = describe_at(resolver, statement, &call.point, depth).await.err();
                Err(mistake.filter(|mistake| mistake.code == error.code).unwrap_or(censored))
            }
        }
    };
    running.boxed()
}

/// Gives each argument that the points of a sweep would read as different types the one that it is described with. It has that
/// at all of them, whether or not the client has asked for the description.
async fn with_described_types(call: &Call, resolver: Resolver<'_>, statement: &Statement) -> Result<Box<Call>> {
    let pending =
        |given: &Argument| if let Argument::Untyped(_) = given { Argument::Pending(None) } else { given.clone() };
    let pending = Vec::from_iter(call.arguments.iter().map(pending));
    // A mistake is told by running it, once the rights have been checked.
    let described = match describe(Resolver { arguments: &pending, ..resolver }, statement, 0).await {
        Err(mistake)
            if mistake.code.may_depend_on_rows()
                || mistake.code.as_str().starts_with("42")
                || mistake.code == Code::UNDECLARED =>
        {
            Description::default()
        }
        described => described?,
    };
    let (mut arguments, mut zones_of_values) = (call.arguments.to_vec(), call.zones_of_values.clone());
    for &place in &described.widened {
        let Argument::Untyped(text) = &arguments[place] else { continue };
        let ty = *described.shared.get(&place).unwrap_or(&described.parameters[place]);
        let (value, zones) = ZoneRules::consulted_by(|| match text {
            Some(text) => call.dates.read(text, ty).map(|value| Argument::Typed(value, ty)),
            None => Ok(Argument::Typed(Value::Null, ty)),
        });
        (arguments[place], zones_of_values) = (value?, zones_of_values.with(&zones));
    }
    Ok(Box::new(Call { arguments: arguments.into(), zones_of_values, ..call.clone() }))
}

async fn run_resolved(
    call: &Call,
    loader: &Loader,
    resolver: Resolver<'_>,
    resolved: &Resolved<'_>,
    mut names: Names,
    depth: usize,
) -> Result<(Outcome, Option<ResultShape>)> {
    let statement = resolved.statement();
    fail::fail_point!("statement::bind");
    if depth == 0 && !matches!(statement.command, Command::RefreshCapture(_)) {
        tell_of_different_ages(call, resolver, &names).await;
    }
    if !names.inner.is_empty() {
        questions::leave_dropped_tables(resolver, &mut names, depth).boxed().await?;
    }
    let Names { mut scope, mentioned, what_if, inner, of_scenarios, uses } = names;
    if !matches!(statement.command, Command::Insert(_)) {
        scope.stored.keys().for_each(|name| loader.assert_no_rows_wait_for(name));
    }
    if call.settings.is_serializable() {
        let read = scope.stored.keys().filter(|name| !access::only_appends_to(&statement.command, &of_scenarios, name));
        read.for_each(|name| call.transaction.note_read(name));
    }
    if !call.is_autocommit && scope.views.is_empty() {
        // A block's snapshot dates from its first query, even one that reads nothing.
        call.transaction.open(&BTreeSet::new()).await?;
    }
    if scope.stored.values().any(|found| found.entry.external().is_some()) {
        external::prepare(call, &mut scope, &mentioned, &statement.command).boxed().await?;
    }
    if !call.captures_around.is_empty() {
        turn_to_pinned(call, &mut scope, &mentioned, &what_if).boxed().await?;
    }
    if let Some(count) = call.only_checks {
        let asked =
            if let Command::Explore { select, .. } = &statement.command { select.relations() } else { mentioned };
        scope.ask = Some(questions::asker(call, loader, inner.into(), depth));
        ask::run_statements(call, &scope, asked, &what_if.first(count)).boxed().await?;
        return Ok((Outcome::Rows(Rows::explanation(vec![])), None));
    }
    if !inner.is_empty() {
        questions::check_parameters(resolver, (&scope, &what_if, &inner), &mentioned, depth).boxed().await?;
        questions::prepare((call, loader, resolver), statement, (&mut scope, &what_if, inner), depth).boxed().await?;
    }
    if let Command::CreateScenario(create) = &statement.command {
        check_statements(resolver, &create.what_if).boxed().await?;
    }
    debug_assert!(
        depth > 0 || resolved.has_a_use_for_all(call, &scope, &uses),
        "something is read or called without a use"
    );
    scope.is_in_from = depth > 0;
    let hold = match call.is_held {
        true => Some(call.transaction.hold(scope.stored.values_mut().collect()).boxed().await?),
        false => None,
    };
    let scope = Arc::new(scope);
    if let Command::Explore { how, select, .. } = &statement.command {
        // It asks its scenarios as its rows are read, and until then keeps the snapshot of all names.
        let describing = async { describe_at(resolver, &resolved.qualified, &call.point, depth).await.map(|_| ()) };
        let rows = explore::answer(call, &scope, &what_if, how, select, describing).boxed().await?;
        let is_held = call.is_held && depth == 0;
        return Ok((Outcome::Rows(if is_held { rows.at_hand(&call.dataflow).boxed().await? } else { rows }), None));
    }
    let outcome = match carry_out(call, loader, resolver, &scope, &what_if, resolved).await? {
        Outcome::Rows(rows) if call.is_held => Outcome::Rows(keeping_own_files(hold, rows)),
        outcome => outcome,
    };
    let shape = match &statement.command {
        Command::Select { explain: None, select, .. } if depth > 0 => {
            let mut binder = call.binder(&*scope);
            binder.query(select).and_then(|query| questions::shape_of(query.plan, &mut binder, &scope)).ok()
        }
        _ => None,
    };
    Ok((outcome, shape))
}

/// Has a question read the tables of the captures around it as those were captured.
async fn turn_to_pinned(call: &Call, scope: &mut Scope, mentioned: &BTreeSet<String>, what_if: &WhatIf) -> Result<()> {
    let read = ask::read_beside_captures(scope, mentioned, what_if)?;
    call.turn_to_pinned(scope, &read).await
}

/// The same rows, which can still be read after the commit of a transaction whose tables have no manifest.
fn keeping_own_files(hold: Option<Arc<tables::Hold>>, rows: Rows) -> Rows {
    let with_hold = move |batch| {
        let _kept = &hold;
        batch
    };
    Rows { batches: rows.batches.map(with_hold).boxed(), ..rows }
}

async fn tell_of_different_ages(call: &Call, resolver: Resolver<'_>, names: &Names) {
    let within = match names.inner.is_empty() {
        true if names.scope.stored.len() < 2 => return,
        true => None,
        false => resolver.names_within(names).boxed().await,
    };
    let read = within.iter().flatten().chain([names]).flat_map(|names| names.scope.stored.values());
    crate::lag::notice_of_different_ages(read.map(|found| &*found.entry)).into_iter().for_each(|it| call.notice(it));
}

async fn carry_out(
    call: &Call,
    loader: &Loader,
    resolver: Resolver<'_>,
    scope: &Arc<Scope>,
    what_if: &WhatIf,
    resolved: &Resolved<'_>,
) -> Result<Outcome> {
    match &resolved.statement().command {
        Command::CreateTable(create) => {
            definition::create_table(call, create).await.map(|_| Outcome::Done("CREATE TABLE".into()))
        }
        Command::CreateExternalTable(create) => external::create(call, create).boxed().await,
        Command::CreateTableAs(create) => change::create_table_as(call, loader, scope, what_if, create).boxed().await,
        Command::AlterTable(table) => alter::alter(call, loader, resolver, table).boxed().await,
        Command::Change(step) => change::change(call, loader, scope, what_if, step).boxed().await,
        Command::CreateView(create) => {
            let Command::CreateView(written) = &resolved.qualified.command else { unreachable!("the command stays") };
            let query = resolved.kept_text.clone().expect("it is a view's statement");
            // What we cannot compute is refused now. A value that fails is an error only for whoever reads the view.
            let fields = match call.binder(&**scope).query(&create.select) {
                Err(error) if error.code.is_about_data() => call.binder(&**scope).fields(&create.select)?,
                bound => bound?.fields,
            };
            definition::create_view(call, resolver, scope, &fields, written, query).boxed().await
        }
        Command::CreateFunction(create) => crate::function::create(call, resolver, create).boxed().await,
        Command::CreateSchema { name, if_not_exists, owner } => {
            definition::create_schema(call, name, *if_not_exists, owner.as_ref()).await
        }
        Command::Annotate(annotate) => access::annotate(call, annotate).boxed().await,
        Command::Drop(drop) => drop::drop(call, drop).boxed().await,
        Command::Purge(names) => purge::purge(call, loader, scope, names).boxed().await,
        Command::Backup { path } => backup::back_up(call, loader, path).boxed().await.map(Outcome::Rows),
        Command::ShowBackups(path) => backup::list(call, loader, path).boxed().await.map(Outcome::Rows),
        Command::Restore { path, number } => {
            let restore = backup::Restore::stage(call, loader, path, *number, migrate::restored).boxed().await?;
            purge::take_over_restored(call, restore.purges(), &restore.captures).boxed().await?;
            restore.commit(call).boxed().await?;
            let means = crate::trial::means(resolver.lakes.stores.clone());
            migrate::finish_restored(resolver.cluster, &means).boxed().await;
            Ok(Outcome::Done("RESTORE".into()))
        }
        Command::Truncate { names, cascade } => definition::truncate(call, scope, names, *cascade).boxed().await,
        Command::DropIndex(drop) => {
            let dropped = crate::constraints::drop_index(call, resolver.search_path, drop).boxed().await;
            dropped.map(|()| Outcome::Done("DROP INDEX".into()))
        }
        Command::CloneCapture(clone) => {
            build::clone(call, scope, clone).boxed().await.map(|()| Outcome::Done("CREATE CAPTURE".into()))
        }
        Command::RefreshCapture(names) => {
            let refreshed = build::refresh(call, scope, names, build::Occasion::Asked).boxed().await;
            refreshed.map(|()| Outcome::Done("REFRESH CAPTURE".into()))
        }
        Command::ScheduleCapture { name, period } => {
            build::schedule(call, scope, name, *period).boxed().await.map(|()| Outcome::Done("ALTER CAPTURE".into()))
        }
        Command::AlterCapture(alter) if alter.accepts => {
            build::accept(call, scope, &alter.name).boxed().await.map(|()| Outcome::Done("ALTER CAPTURE".into()))
        }
        Command::AlterCapture(_) => {
            let Command::AlterCapture(written) = &resolved.qualified.command else { unreachable!("the command stays") };
            build::alter(call, scope, written).boxed().await.map(|()| Outcome::Done("ALTER CAPTURE".into()))
        }
        Command::CreateScenario(create) => {
            let text = resolved.kept_text.clone().expect("it is a scenario's statement");
            scenarios::create(call, create, text, (&*describer(resolver), &*settler(resolver)))
                .boxed()
                .await
                .map(|()| Outcome::Done("CREATE SCENARIO".into()))
        }
        Command::RefreshScenario(name) => scenarios::refresh(call, name, (&*describer(resolver), &*settler(resolver)))
            .boxed()
            .await
            .map(|()| Outcome::Done("REFRESH SCENARIO".into())),
        Command::Insert(insert) => {
            Ok(Outcome::Done(format!("INSERT 0 {}", load::insert(call, loader, scope, insert).await?)))
        }
        Command::CopyFrom(copy) => Ok(match crate::copy::from(call, loader, scope, copy).boxed().await? {
            Copying::Done(rows) => Outcome::Done(format!("COPY {rows}")),
            Copying::FromClient(copy) => Outcome::CopyIn(copy),
        }),
        Command::CopyTo(CopyTo { select, options, path: Some(path), overwrites, .. }) => {
            let rows = query::rows(call, scope, what_if, select, None).await?;
            crate::copy::to_file(call, loader, rows, path, options, *overwrites).boxed().await
        }
        Command::CopyTo(CopyTo { select, options, .. }) => {
            query::copy_out(query::rows(call, scope, what_if, select, None).await?, options, call.dates)
                .map(Outcome::CopyOut)
        }
        Command::Select { explain, select, .. } => {
            query::rows(call, scope, what_if, select, *explain).await.map(Outcome::Rows)
        }
        Command::CreateCapture(create) => {
            let Command::CreateCapture(written) = &resolved.qualified.command else {
                unreachable!("the command stays")
            };
            let sizes = build::create(call, scope, create, written).boxed().await?;
            Ok(sizes.map_or_else(|| Outcome::Done("CREATE CAPTURE".into()), Outcome::Rows))
        }
        Command::ShowPolynomial { capture, condition, limit } => {
            let rows = ask::polynomial::show(call, scope, capture, condition.as_ref(), *limit).await?;
            Ok(Outcome::Rows(Rows { batches: call.interrupt.clone().guard_stream(rows.batches), ..rows }))
        }
        Command::WhyNot { capture, condition, is_trace, .. } => {
            let question = why_not::Question::bind(&mut call.binder(&**scope), scope, capture, condition)?;
            why_not::answer(call, scope, capture, what_if, question, *is_trace).boxed().await.map(Outcome::Rows)
        }
        Command::DescribeCapture(name) => ask::describe::capture(call, scope, name).boxed().await.map(Outcome::Rows),
        _ => Err(Error::unsupported("this statement")),
    }
}
