//! Statements that stand in the `FROM` of another.
//!
//! A question is asked where it is read: at the point that the sweeps around it have got to, and under the statements that come before
//! it there. Those take their inputs' values along ([`WhatIf::at`]), so the question's own inputs mean nothing to them.
//!
//! ```text
//! WHAT IF (a $f; b FROM (q1)) SWEEP $f IN (1, 2) SELECT … FROM (q2)      q1 under a 1, q2 under a 1; b, and the same for 2
//! ```
//!
//! One in a statement is asked by each database that takes that statement in, and so for each capture over its own tables.
//! [`statement::Place`] has what the asker tells.
//!
//! The statement around it knows it by its columns and their [`ResultShape`]. A sweep also needs its [`Reach`], to choose the points.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::{Fresh, Plan, SortKey, Source};
use capture::{ask, explore, grain};
use dataflow::{Dataflow, Input};
use exact::{Code, Column, Error, Expr, Result, Type, Vector};
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use language::{
    Answer, Binder, Command, Coordinate, Declaration, Exploration, Field, Relations, Select, Statement, Step, Table,
    WhatIf,
};
use load::Loader;
use statement::{Answered, Ask, Call, Place, Reach, ResultShape, Rows, Scope};
use tables::Kind;

use crate::dispatch::{describe_at, run_inside};
use crate::names::{Names, Resolver};
use crate::outcome::Outcome;
use crate::resolve::without_position;

/// How many statements may stand in each other's `FROM`. Through named scenarios they could go on for ever.
const DEPTH_MAX: usize = 8;
/// Follows the columns of a question's rows, and keeps their order.
const ROW_NUMBER: Column = Column { id: 0, ty: Type::Int8 };

/// A statement in `FROM`, at one of the places where it is read. The `depth` that its methods take is that of the statement around it.
pub(crate) struct Question {
    /// It spells out the text, so others may have it too.
    pub name: String,
    /// With only its own scenario.
    statement: Arc<Statement>,
    /// The statements that come before its own, if none is left out.
    pub around: WhatIf,
    /// The statement that reads it, if one does: one of the scenario, or of a call such as `what_if()`.
    pub step: Option<Arc<Step>>,
}

impl Question {
    /// Those of these `statements` that the calls' scenarios read, then the statement's own scenario, and then its `mentioned` names.
    pub fn at_each_place(
        statements: &BTreeMap<String, Arc<Statement>>,
        scope: &Scope,
        what_if: &WhatIf,
        mentioned: &BTreeSet<String>,
    ) -> Vec<Question> {
        if statements.is_empty() {
            return vec![];
        }
        let placed = |name: &String, around: WhatIf, step: Option<&Arc<Step>>| {
            let around = if Answer::is_question(name) { around } else { WhatIf::default() };
            Some(Question { name: name.clone(), statement: statements.get(name)?.clone(), around, step: step.cloned() })
        };
        let mut all = vec![];
        for what_if in scope.answers.values().filter_map(|(_, call)| call.what_if()).chain([what_if]) {
            for (place, step) in what_if.steps().iter().enumerate() {
                all.extend(step.relations().iter().filter_map(|name| {
                    placed(name, what_if.first(place).before_a_statement(false, |_| false), Some(step))
                }));
            }
        }
        all.extend(mentioned.iter().filter_map(|name| placed(name, what_if.clone(), None)));
        all
    }

    fn is_in(&self, what_if: &WhatIf) -> bool {
        self.step.as_ref().is_some_and(|own| what_if.has(own))
    }

    /// Whether the statement around it asks it under each of several scenarios.
    fn is_repeated(&self, around: &Statement, scope: &Scope) -> bool {
        matches!(around.command, Command::Explore { .. }) && scope.is_asked_at_each_point(&self.name)
    }

    /// With these statements before its own, which are read at this point. `why_not()` and `trace()` take only their own.
    pub fn under(&self, around: &WhatIf, point: &[Coordinate]) -> Statement {
        let mut statement = Statement::clone(&self.statement);
        if Answer::is_question(&self.name) {
            statement.command.put_under(&around.at(point).around_a_question());
        }
        statement
    }

    async fn ask(&self, call: &Call, loader: &Loader, place: &Place, depth: usize) -> Result<Answered> {
        let dataflow = Dataflow { is_part_of_attempt: true, ..call.dataflow.clone() };
        let part = Call { dataflow, point: point_in(place.step.as_deref(), &call.point).into(), ..call.clone() };
        let statement = self.under(&place.earlier, &call.point);
        let holding = || {
            async { hold(&part, &self.name, run_inside(&part, loader, &statement, None, deeper(depth)?).await?).await }
                .boxed()
        };
        call.dataflow.as_a_whole(holding).await.map_err(without_position)
    }

    async fn describe(
        &self,
        resolver: Resolver<'_>,
        around: &WhatIf,
        point: &[Coordinate],
        depth: usize,
    ) -> Result<(Vec<Field>, ResultShape)> {
        // A statement's question may be asked for another capture.
        let captured_by = resolver.captured_by.filter(|_| self.step.is_none());
        let (resolver, statement) = (Resolver { scenario: None, captured_by, ..resolver }, self.under(around, point));
        let described = describe_at(resolver, &statement, &point_in(self.step.as_deref(), point), deeper(depth)?).await;
        let (description, shape) = described.map_err(without_position)?;
        Ok((description.fields.expect("only a statement with rows can stand in FROM"), shape))
    }

    /// Gives the scope its columns, and no rows.
    fn declare(&self, scope: &mut Scope, (fields, shape): (Vec<Field>, ResultShape)) {
        scope.views.insert(self.name.clone(), (Table::of_fields(&self.name, &fields), no_rows(&fields)));
        scope.results.insert(self.name.clone(), shape);
    }

    /// What it reads, and which of these inputs.
    pub fn reach<'a>(
        &'a self,
        resolver: Resolver<'a>,
        inputs: &'a [&'a str],
        depth: usize,
    ) -> BoxFuture<'a, Result<Reach>> {
        let looking = async move {
            let (resolver, depth) = (Resolver { scenario: None, ..resolver }, deeper(depth)?);
            let statement = self.under(&self.around, &[]);
            let (_, Names { scope, what_if, inner, .. }) = resolver.resolve(&statement, depth).await?;
            let own = what_if.only(|place| place >= self.around.steps().len());
            let (mut read, axes, queries) = match &statement.command {
                Command::Explore { how, select, .. } => (select.relations(), how.axes(), Vec::from_iter(how.queries())),
                _ => (statement.relations(), &[][..], vec![]),
            };
            read.extend(own.steps().iter().flat_map(|step| step.relations()));
            let mut reach = Reach {
                declarations: declarations(&scope, &read)?,
                captures: scope.captures_read(&read),
                ..Reach::default()
            };
            reach
                .open_parameters
                .extend(reach.declarations.iter().flat_map(|it| &it.parameters).map(|it| it.name.clone()));

            // Its own inputs hide those of the same names, except from the queries that give its points and its target.
            let is_hidden = |input: &&str| axes.iter().any(|axis| axis.name.text == *input);
            let free = Vec::from_iter(inputs.iter().copied().filter(|input| !is_hidden(input)));
            let in_queries = scope.through_calls(queries.iter().flat_map(|query| query.relations()).collect());
            for input in inputs {
                if !is_hidden(input) && reads_input(&statement.command, &own, &scope, input) {
                    let scale = own.scale_assigned(input, &Vec::from_iter(&reach.declarations), &scope);
                    reach.inputs.insert((*input).to_owned(), scale);
                } else if queries.iter().any(|query| query.reads_input(input))
                    || explore::calls_read_input(&scope, &in_queries, input)
                {
                    reach.inputs.insert((*input).to_owned(), None);
                }
            }
            for question in inner.iter().filter(|question| !question.is_in(&self.around)) {
                let is_in_a_query = in_queries.contains(&question.name);
                let within = question.reach(resolver, if is_in_a_query { inputs } else { &free }, depth).await?;
                if Answer::is_question(&question.name) && read.contains(&question.name) {
                    reach.declarations.extend(within.declarations);
                    reach.captures.extend(within.captures);
                    reach.open_parameters.extend(within.open_parameters);
                }
                for (input, scale) in within.inputs {
                    let known = reach.inputs.entry(input).or_default();
                    *known = known.or(scale);
                }
            }
            // An attribution also asks without each of its own statements.
            if !matches!(
                statement.command,
                Command::Explore { how: Exploration::Compare { attribution: Some(_), .. }, .. }
            ) {
                let reads_only_tables =
                    |step: &&Arc<Step>| step.relations().iter().all(|name| scope.input(name).is_some());
                for parameter in own.steps().iter().take_while(reads_only_tables).filter_map(|step| step.parameter()) {
                    reach.open_parameters.remove(parameter);
                }
            }
            Ok(reach)
        };
        looking.map(|reach| reach.map_err(without_position)).boxed()
    }
}

/// The inputs as a question reads them that stands in this statement of a scenario, or in none, at this point.
fn point_in(step: Option<&Step>, around: &[Coordinate]) -> Vec<Coordinate> {
    step.map_or_else(|| around.to_vec(), |step| step.point(around))
}

/// Those of the captures among these names, and one for each table.
fn declarations(scope: &Scope, names: &BTreeSet<String>) -> Result<Vec<Declaration>> {
    let tables = names.iter().filter_map(|name| scope.stored.get(scope.name_now(name)));
    let tables = tables.filter(|found| found.entry.kind() == Kind::Table).map(|found| &found.entry.table);
    let alone =
        |table: &Table| Declaration { tables: [(table.name.clone(), table.clone())].into(), ..Declaration::default() };
    Ok(ask::declarations(scope, names)?.into_iter().cloned().chain(tables.map(alone)).collect())
}

/// Whether `$input` is written in what a command asks, in its `own` statements, or in the strings of its calls in `FROM`.
fn reads_input(command: &Command, own: &WhatIf, scope: &Scope, input: &str) -> bool {
    let is_asked = match command {
        Command::Select { select, .. } | Command::Explore { select, .. } => select.reads_input(input),
        Command::WhyNot { condition, .. } => condition.reads_input(input),
        _ => false,
    };
    is_asked
        || own.steps().iter().any(|step| step.reads_input(input))
        || explore::calls_read_input(scope, &scope.answers.keys().cloned().collect(), input)
}

/// Refuses a `SET` that no capture knows: neither one of the `mentioned`, nor one that a statement or a question reads.
pub(crate) async fn check_parameters(
    resolver: Resolver<'_>,
    (scope, what_if, inner): (&Scope, &WhatIf, &[Question]),
    mentioned: &BTreeSet<String>,
    depth: usize,
) -> Result<()> {
    let of_calls = scope.answers.values().filter_map(|(_, call)| match call {
        Answer::WhatIf { capture, what_if } | Answer::Sources { capture, what_if, .. } => {
            Some((what_if, [capture.text.clone()].into()))
        }
        Answer::Statement(_) => None,
    });
    for (what_if, asked) in Vec::from_iter(of_calls.chain([(what_if, mentioned.clone())])) {
        if !what_if.steps().iter().any(|step| step.needs_its_parameter()) {
            continue;
        }
        let read = what_if.names_read(asked);
        let mut known = declarations(scope, &read)?;
        for question in inner.iter().filter(|it| Answer::is_question(&it.name) && read.contains(&it.name)) {
            known.extend(question.reach(resolver, &[], depth).await?.declarations);
        }
        what_if.check_parameters(&Vec::from_iter(&known))?;
    }
    Ok(())
}

/// Leaves a statement on a table that is gone to a later statement's question, if that reads a capture which still has the table.
pub(crate) async fn leave_dropped_tables(resolver: Resolver<'_>, names: &mut Names, depth: usize) -> Result<()> {
    let Names { scope, what_if, inner, .. } = names;
    let (known, mut left) = (ask::declarations(scope, &scope.stored.keys().cloned().collect())?, vec![]);
    for question in Vec::from_iter(inner.iter().filter(|question| question.step.is_some())) {
        let is_unknown = |step: &&Arc<Step>| {
            step.table().is_some_and(|table| scope.relation(&table.text).is_none())
                && !known.iter().any(|declaration| step.is_known_to(declaration))
        };
        let mut unknown = Vec::from_iter(question.around.steps().iter().filter(is_unknown));
        unknown.retain(|step| !what_if.steps().iter().any(|own| own.id == step.id && own.is_optional()));
        if !unknown.is_empty() {
            let reach = question.reach(resolver, &[], depth).await?;
            unknown.retain(|step| reach.declarations.iter().any(|declaration| step.is_known_to(declaration)));
            left.extend(unknown.iter().map(|step| step.id));
        }
    }
    if !left.is_empty() {
        *what_if = what_if.leaving(&left);
        for (_, call) in scope.answers.values_mut() {
            if let Answer::WhatIf { what_if, .. } | Answer::Sources { what_if, .. } = call {
                *what_if = what_if.leaving(&left);
            }
        }
    }
    Ok(())
}

/// Gives the scope the columns of the questions in a statement, which is at this point, and in its scenario.
pub(crate) async fn describe(
    resolver: Resolver<'_>,
    statement: &Statement,
    names: &mut Names,
    point: &[Coordinate],
    depth: usize,
) -> Result<()> {
    if !names.inner.is_empty() {
        leave_dropped_tables(resolver, names, depth).await?;
    }
    let Names { scope, what_if, inner, .. } = names;
    note_reaches(resolver, statement, scope, inner, depth).await?;
    let unchecked = what_if.unchecked();
    let described = inner.iter().filter(|question| question.step.is_none() || question.is_in(&unchecked));
    let described = Vec::from_iter(described);
    for question in &described {
        if !question.is_repeated(statement, scope) {
            question.declare(scope, question.describe(resolver, &question.around, point, depth).await?);
        }
    }
    describe_repeated(resolver, statement, (scope, what_if, &described), point, depth).await
}

/// Gives the scope a way to ask its questions, and the rows of those that the statement itself reads, and only once.
pub(crate) async fn prepare(
    (call, loader, resolver): (&Call, &Loader, Resolver<'_>),
    statement: &Statement,
    (scope, what_if, inner): (&mut Scope, &WhatIf, Vec<Question>),
    depth: usize,
) -> Result<()> {
    note_reaches(resolver, statement, scope, &inner, depth).await?;
    if matches!(statement.command, Command::CreateView(_)) {
        // Nothing asks those of its calls until the view is read.
        for question in inner.iter().filter(|question| question.step.is_some()) {
            question.describe(resolver, &question.around, &call.point, depth).await?;
        }
    }
    let inner = Arc::new(inner);
    scope.ask = Some(asker(call, loader, inner.clone(), depth));
    let in_from = Vec::from_iter(inner.iter().filter(|question| question.step.is_none()));
    for Question { name, around, .. } in Vec::from_iter(in_from.iter().filter(|it| !it.is_repeated(statement, scope))) {
        let place = Place { name: name.clone(), earlier: around.clone(), step: None };
        let Answered { table, rows, shape } = scope.ask(call, place).await?;
        scope.results.insert(name.clone(), shape);
        scope.views.insert(name.clone(), (table, rows));
    }
    describe_repeated(resolver, statement, (scope, what_if, &in_from), &call.point, depth).await
}

/// Tells a sweep what its questions read. A call of `why_not` or `trace` counts only if it reads an input.
async fn note_reaches(
    resolver: Resolver<'_>,
    statement: &Statement,
    scope: &mut Scope,
    inner: &[Question],
    depth: usize,
) -> Result<()> {
    let Command::Explore { how, .. } = &statement.command else { return Ok(()) };
    let inputs = Vec::from_iter(how.axes().iter().map(|axis| axis.name.text.as_str()));
    for question in inner.iter().filter(|_| !inputs.is_empty()) {
        let reach = question.reach(resolver, &inputs, depth).await?;
        if Answer::is_question(&question.name) || !reach.inputs.is_empty() {
            scope.reaches.insert(question.name.clone(), Arc::new(reach));
        }
    }
    Ok(())
}

/// Gives the scope the columns of those questions that the statement, which is at this point, repeats. It has the others.
async fn describe_repeated(
    resolver: Resolver<'_>,
    statement: &Statement,
    (scope, what_if, inner): (&mut Scope, &WhatIf, &[&Question]),
    point: &[Coordinate],
    depth: usize,
) -> Result<()> {
    let Command::Explore { how, select, .. } = &statement.command else { return Ok(()) };
    let at_baseline = BTreeSet::from_iter(how.queries().flat_map(Select::relations));
    for question in inner.iter().filter(|it| how.queries().next().is_some() && !Answer::is_question(&it.name)) {
        if let Command::WhyNot { capture, .. } = &question.statement.command
            && let Some(found) = resolver.transaction.find(&capture.text).await?
        {
            scope.explained.insert(question.name.clone(), found);
        }
    }
    let mut at_points = vec![];
    for question in Vec::from_iter(inner.iter().filter(|question| question.is_repeated(statement, scope))) {
        let is_at_baseline = question.step.is_none() && at_baseline.contains(&question.name);
        if is_at_baseline {
            question.declare(scope, question.describe(resolver, &WhatIf::default(), point, depth).await?);
        }
        if !is_at_baseline || select.relations().contains(&question.name) {
            at_points.push(question);
        }
    }
    if at_points.iter().any(|question| at_baseline.contains(&question.name)) {
        scope.at_baseline = Some(Arc::new(scope.clone()));
    }
    if at_points.is_empty() {
        return Ok(());
    }
    let points = explore::points_of_each_type(&mut resolver.binder(scope, point), scope, what_if, how.axes(), select)?;
    for question in at_points {
        let varies = scope.reaches.get(&question.name).is_some_and(|reach| !reach.inputs.is_empty());
        let (mut fields, mut shape) = (vec![], ResultShape::default());
        for own in &points[..if varies { points.len() } else { 1 }] {
            let described = question.describe(resolver, &question.around, &[own, point].concat(), depth).await;
            let there;
            (there, shape) = described.map_err(|error| explore::blame_at(own, error))?;
            explore::widen(&mut fields, own, there)?;
        }
        if varies {
            // A column's places may depend on an input's value, as those of `round(x, $n)` do.
            let computed =
                fields.iter_mut().filter(|field| field.ty.is_numeric() && field.declared_type() == Type::Numeric);
            computed.for_each(|field| (field.ty, field.declared) = (Type::Numeric, None));
            shape = ResultShape { order: shape.order, ..in_order(&fields) };
        }
        question.declare(scope, (fields, shape));
    }
    Ok(())
}

/// For a statement that is inside `depth` others.
pub(crate) fn asker(call: &Call, loader: &Loader, questions: Arc<Vec<Question>>, depth: usize) -> Ask {
    let (loader, settings) = (loader.clone(), call.settings.clone());
    Arc::new(move |mut call, place| {
        let (loader, settings, questions) = (loader.clone(), settings.clone(), questions.clone());
        let asking = async move {
            let question = questions.iter().find(|question| question.name == place.name).expect("it was looked up");
            if place.step.is_some() {
                // `SHAPLEY` refuses reruns, and a statement's question may need one though the statement is declared.
                call.settings = settings;
            }
            question.ask(&call, &loader, &place, depth).await
        };
        asking.boxed()
    })
}

pub(crate) fn deeper(depth: usize) -> Result<usize> {
    if depth < DEPTH_MAX {
        return Ok(depth + 1);
    }
    Err(Error::new(Code::LIMIT_EXCEEDED, format!("more than {DEPTH_MAX} statements stand in each other's FROM")))
}

/// What any question but a `SELECT` hands on beside its columns, which are these.
pub(crate) fn in_order(fields: &[Field]) -> ResultShape {
    let declared = fields.iter().map(|field| field.declared).collect();
    ResultShape { order: vec![SortKey::ascending(ROW_NUMBER)], declared, ..ResultShape::default() }
}

/// What a `SELECT` hands on, whose plan this binder has just made.
pub(crate) fn shape_of(plan: Plan, binder: &mut Binder, scope: &Scope) -> Result<ResultShape> {
    let is_sorted = match &plan {
        Plan::Scan { source: Source::Named(name), .. } => !scope.order(name).is_empty(),
        _ => !plan.order().is_empty(),
    };
    let declared = plan.columns().into_iter().map(|column| binder.declared(column)).collect();
    let plan = grain::through_captures(plan, scope)?;
    let number = Fresh::after([&plan]).column(ROW_NUMBER.ty);
    let query = Some(Arc::new(plan.extend(number, Expr::null(number.ty))));
    Ok(ResultShape { order: if is_sorted { in_order(&[]).order } else { vec![] }, declared, query })
}

fn no_rows(fields: &[Field]) -> Input {
    Input::of_values(&fields.iter().map(|field| field.ty).chain([ROW_NUMBER.ty]).collect::<Vec<_>>(), &[])
}

/// A question's rows, in memory, each with its [`ROW_NUMBER`].
async fn hold(call: &Call, name: &str, (outcome, shape): (Outcome, Option<ResultShape>)) -> Result<Answered> {
    let Outcome::Rows(Rows { fields, mut batches, .. }) = outcome else {
        unreachable!("only a statement with rows can stand in FROM")
    };
    let mut held = call.dataflow.node.transit.hold();
    while let Some(mut batch) = batches.try_next().await? {
        let numbers = (held.rows() as i64..).take(batch.rows).collect();
        batch.columns.push(Vector::narrow(numbers, ROW_NUMBER.ty, None));
        held.push(batch)?;
    }
    let rows = if held.rows() == 0 { no_rows(&fields) } else { Input::Rows(Arc::new(held)) };
    Ok(Answered { table: Table::of_fields(name, &fields), rows, shape: shape.unwrap_or_else(|| in_order(&fields)) })
}
