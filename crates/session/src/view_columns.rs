//! Finding the columns of the questions in a view or a named scenario, for its [record](tables::Calls).

use std::collections::BTreeSet;

use cluster::Cluster;
use exact::{Error, Result, Type, Value};
use futures::FutureExt;
use language::{Coordinate, Field, Reading, Statement};
use statement::{Role, User};
use tables::{ADMINISTRATOR, Calls, Describe, Transaction};

use crate::dispatch::describe_at;
use crate::names::Resolver;

/// As the statement that stores the text sees them.
pub(crate) fn describer(resolver: Resolver<'_>) -> Box<Describe<'_>> {
    Box::new(move |item| columns_of(resolver, item).boxed())
}

/// As an administrator sees them in what is committed. It needs no engine, so a migration can use it.
pub fn committed_columns(cluster: &Cluster) -> Box<Describe<'_>> {
    Box::new(move |item| {
        let cluster = cluster.clone();
        let describing = async move {
            let user = User::new(ADMINISTRATOR, Role::Administrator);
            let resolver = Resolver {
                cluster: &cluster,
                lakes: &lake::Lakes::new(Default::default(), 0),
                transaction: &Transaction::reading(&cluster),
                user: &user,
                authority: &user,
                arguments: &[],
                date_order: exact::DateOrder::MonthFirst,
                search_path: &["public".to_owned()],
                user_schema: None,
                scenario: None,
            };
            resolver.transaction.open_fresh().await?;
            // The strings of a call follow its asker's search path.
            let mut described = vec![columns_of(resolver, item.clone()).await?];
            let entries = resolver.transaction.entries().await?;
            for schema in entries.iter().filter_map(|entry| entry.table.name.strip_suffix('.')) {
                let path = [schema.to_owned(), "public".to_owned()];
                for search_path in [&path[..1], &path] {
                    described.push(columns_of(Resolver { search_path, ..resolver }, item.clone()).await?);
                }
            }
            Ok(agreed(described))
        };
        // The binder needs a worker's stack.
        let task = tokio::spawn(scheduler::fail_on_panic(describing.boxed()));
        task.map(|described| described.unwrap_or_else(|_| Err(Error::crashed()))).boxed()
    })
}

async fn columns_of(resolver: Resolver<'_>, item: String) -> Result<Option<Vec<Field>>> {
    let Ok(statement) = Statement::parse(&format!("SELECT * FROM {item} AS input")) else { return Ok(None) };
    // A copy, which cannot move the statement's snapshot.
    let seen = resolver.transaction.frozen().await?;
    let resolver = Resolver { transaction: &seen, scenario: None, arguments: &[], ..resolver };
    let mut described = vec![];
    for point in points_for(&item) {
        let fields = describe_at(resolver, &statement, &point, 0).await.map(|(description, _)| description.fields);
        described.push(fields.or_else(Calls::undescribed)?);
    }
    Ok(agreed(described))
}

/// It may read the inputs of a sweep around it, whose types are not known. These give each in turn another type, and then all.
fn points_for(item: &str) -> Vec<Vec<Coordinate>> {
    let is_name = |it: char| it.is_alphanumeric() || it == '_';
    let words = item.split('$').skip(1).filter_map(|rest| rest.split(|it| !is_name(it)).next());
    let inputs = BTreeSet::from_iter(words.filter(|word| !word.is_empty()).map(str::to_ascii_lowercase));
    let input = |name: &String, ty| {
        let reading = if ty == Type::Text { Reading::Untyped } else { Reading::Pending };
        Coordinate { name: name.clone(), value: Value::Null, ty, reading }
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

/// The columns that an item has under each guess that fits it. Absent if those differ.
fn agreed(described: Vec<Option<Vec<Field>>>) -> Option<Vec<Field>> {
    let mut all = described.into_iter().flatten();
    let first = all.next()?;
    all.all(|other| other.iter().map(|it| &it.name).eq(first.iter().map(|it| &it.name))).then_some(first)
}
