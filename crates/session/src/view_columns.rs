//! Finding the columns of the questions in a view or a named scenario, for its [record](tables::Calls).

use std::collections::BTreeSet;
use std::sync::Arc;

use cluster::Cluster;
use exact::{Dates, Error, Result, Type, Value};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{Answer, Command, Coordinate, Reading, Statement, WhatIf};
use statement::{KeyRule, Role, User};
use tables::{ADMINISTRATOR, Calls, Describe, Described, Entry, Kind, Transaction};

use crate::dispatch::describe_at;
use crate::names::Resolver;
use crate::questions::deeper;

type Columns = Vec<(String, Type)>;

/// As the statement that stores the text sees them.
pub(crate) fn describer(resolver: Resolver<'_>) -> Box<Describe<'_>> {
    Box::new(move |item| {
        let describing = async move {
            let Guesses { columns, tables } = Guesses::of(resolver, &item, &[resolver.search_path.to_vec()]).await?;
            Ok(agreed(&columns).map(|columns| Described { columns, tables, has_moved_inside: false }))
        };
        describing.boxed()
    })
}

/// As an administrator would see them in what is committed, with a program of this `format`. It needs no engine, so a migration can use it.
pub(crate) fn committed_columns(cluster: &Cluster, format: u8) -> Box<Describe<'_>> {
    Box::new(move |item| {
        let cluster = cluster.clone();
        let describing = async move {
            let committed = Committed::of(cluster).await?;
            let today = committed.resolver();
            // The strings of a call follow its asker's search path.
            let mut paths = vec![vec!["public".to_owned()]];
            let entries = today.transaction.entries().await?;
            for schema in entries.iter().filter_map(|entry| entry.table.name.strip_suffix('.')) {
                paths.extend([vec![schema.to_owned()], vec![schema.to_owned(), "public".to_owned()]]);
            }
            let key_rule = if format == 1 { KeyRule::Format1 } else { KeyRule::Format2 };
            let Guesses { columns, tables } = Guesses::of(Resolver { key_rule, ..today }, &item, &paths).await?;
            let columns = match agreed(&columns) {
                None if Guesses::of(today, &item, &paths).await?.columns != columns => Some(merged(&columns)),
                agreed => agreed,
            };
            let mut has_moved_inside = false;
            for search_path in &paths {
                let found = moved_inside(Resolver { key_rule, search_path, ..today }, &item).await;
                has_moved_inside |= found.map(Some).or_else(Calls::undescribed)? == Some(true);
            }
            Ok(columns.map(|columns| Described { columns, tables, has_moved_inside }))
        };
        on_a_worker(describing.boxed())
    })
}

/// The binder needs a worker's stack.
pub(crate) fn on_a_worker<T: Send + 'static>(binding: BoxFuture<'static, Result<T>>) -> BoxFuture<'static, Result<T>> {
    tokio::spawn(scheduler::fail_on_panic(binding)).map(|bound| bound.unwrap_or_else(|_| Err(Error::crashed()))).boxed()
}

/// What is committed, as an administrator sees it.
pub(crate) struct Committed {
    cluster: Cluster,
    lakes: lake::Lakes,
    transaction: Transaction,
    user: User,
}

impl Committed {
    pub async fn of(cluster: Cluster) -> Result<Committed> {
        let (transaction, user) = (Transaction::reading(&cluster), User::new(ADMINISTRATOR, Role::Administrator));
        transaction.open_fresh().await?;
        Ok(Committed { cluster, lakes: lake::Lakes::new(Default::default(), 0), transaction, user })
    }

    pub fn resolver(&self) -> Resolver<'_> {
        Resolver {
            cluster: &self.cluster,
            lakes: &self.lakes,
            transaction: &self.transaction,
            user: &self.user,
            authority: &self.user,
            arguments: &[],
            dates: Dates::default(),
            search_path: &[],
            user_schema: None,
            scenario: None,
            key_rule: KeyRule::Today,
            captured_by: None,
            asked_for: &[],
            described_in: None,
            is_for_client: false,
            choices: None,
        }
    }
}

/// An item under each search path and each type of its inputs that fit it.
#[derive(Default)]
struct Guesses {
    columns: Vec<Columns>,
    tables: Vec<Arc<Entry>>,
}

impl Guesses {
    async fn of(resolver: Resolver<'_>, item: &str, paths: &[Vec<String>]) -> Result<Guesses> {
        let mut all = Guesses::default();
        let Ok(statement) = Statement::parse(&format!("SELECT * FROM {item} AS input")) else { return Ok(all) };
        for search_path in paths {
            // A copy, which cannot move the statement's snapshot.
            let seen = resolver.transaction.frozen().await?;
            let resolver = Resolver {
                transaction: &seen,
                scenario: None,
                arguments: &[],
                search_path,
                dates: Dates::default(),
                is_for_client: false,
                ..resolver
            };
            for point in points_for(item) {
                let fields =
                    describe_at(resolver, &statement, &point, 0).await.map(|(description, _)| description.fields);
                let fields = fields.or_else(Calls::undescribed)?;
                all.columns.extend(fields.map(|fields| fields.into_iter().map(|it| (it.name, it.ty)).collect()));
            }
            let tables = tables_read(resolver, &statement).await.map(Some).or_else(Calls::undescribed)?;
            all.tables.extend(tables.into_iter().flatten());
        }
        all.tables.sort_by_key(|table| table.id);
        all.tables.dedup_by_key(|table| table.id);
        Ok(all)
    }
}

/// Those that a statement's questions read, and those of the captures whose `sources()` it reads.
async fn tables_read(resolver: Resolver<'_>, statement: &Statement) -> Result<Vec<Arc<Entry>>> {
    let (_, names) = resolver.resolve(statement, 0).await?;
    let (mut within, mut tables) = (resolver.names_within(&names).await.unwrap_or_default(), vec![]);
    within.push(names);
    for scope in within.iter().map(|names| &names.scope).collect::<Vec<_>>() {
        tables.extend(scope.stored.values().filter(|found| found.entry.kind() == Kind::Table).cloned());
        for (_, call) in scope.answers.values() {
            let Answer::Sources { capture, .. } = call else { continue };
            let Some(origin) = scope.stored[&capture.text].entry.origin() else { continue };
            for table in &origin.tables {
                tables.extend(resolver.transaction.find_by_id(table.id, &table.name).await?);
            }
        }
    }
    Ok(tables.into_iter().map(|found| found.entry).collect())
}

/// See [`Described::has_moved_inside`]. `then` has the earlier rule for keys.
async fn moved_inside(then: Resolver<'_>, item: &str) -> Result<bool> {
    let mut pending = vec![(Statement::parse(&format!("SELECT * FROM {item} AS input"))?, 0, false)];
    while let Some((statement, depth, is_taken_by_places)) = pending.pop() {
        if is_taken_by_places {
            let mut names = vec![];
            for key_rule in [then.key_rule, KeyRule::Today] {
                let fields = describe_at(Resolver { key_rule, ..then }, &statement, &[], depth).await?.0.fields;
                names.push(Vec::from_iter(fields.into_iter().flatten().map(|field| field.name)));
            }
            if names[0] != names[1] {
                return Ok(true);
            }
        }
        let (resolved, names) = then.resolve(&statement, depth).await?;
        let has_list = matches!(&resolved.statement().command, Command::Select { select, .. } | Command::Explore { select, .. } if select.has_column_list());
        for question in &names.inner {
            let by_places = question.step.as_ref().map_or(has_list, |step| step.goes_by_places());
            pending.push((question.under(&WhatIf::default(), &[]), deeper(depth)?, by_places));
        }
    }
    Ok(false)
}

/// It may read the inputs of a sweep around it, whose types are not known. These give each in turn another type, and then all.
fn points_for(item: &str) -> Vec<Vec<Coordinate>> {
    let is_name = |it: char| it.is_alphanumeric() || it == '_';
    let words = item.split('$').skip(1).filter_map(|rest| rest.split(|it| !is_name(it)).next());
    let inputs = BTreeSet::from_iter(words.filter(|word| !word.is_empty()).map(str::to_ascii_lowercase));
    let input = |name: &String, ty| {
        let reading = if ty == Type::Text { Reading::Untyped } else { Reading::Pending };
        Coordinate { name: name.clone(), value: Value::Null, ty, reading, dates: None }
    };
    let mut points = vec![Vec::from_iter(inputs.iter().map(|name| input(name, Type::Text)))];
    for ty in [Type::Int4, Type::Numeric, Type::Date] {
        for typed in &inputs {
            points.push(inputs.iter().map(|name| input(name, if name == typed { ty } else { Type::Text })).collect());
        }
        points.push(inputs.iter().map(|name| input(name, ty)).collect());
    }
    points.dedup();
    points
}

/// The columns that an item has under each guess. Absent if those differ.
fn agreed(guesses: &[Columns]) -> Option<Columns> {
    let first = guesses.first()?;
    guesses.iter().all(|other| other.iter().map(|it| &it.0).eq(first.iter().map(|it| &it.0))).then(|| first.clone())
}

/// Columns that serve under all the guesses. Each can be taken by its name, and a place where they differ has one that no item has.
fn merged(guesses: &[Columns]) -> Columns {
    let mut all = guesses.iter().max_by_key(|columns| columns.len()).cloned().unwrap_or_default();
    for (place, (name, _)) in all.iter_mut().enumerate() {
        if guesses.iter().filter_map(|columns| columns.get(place)).any(|other| other.0 != *name) {
            *name = format!("number {}", place + 1);
        }
    }
    for column in guesses.iter().flatten() {
        if !all.iter().any(|known| known.0 == column.0) {
            all.push(column.clone());
        }
    }
    all
}
