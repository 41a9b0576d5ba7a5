//! Finding the columns of the questions in a view or a named scenario, for its [record](tables::Calls).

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
            columns_of(resolver, item).await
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
    // It may read the inputs of a sweep around it, whose types are not known. The columns' names do not depend on them.
    let is_name = |it: char| it.is_alphanumeric() || it == '_';
    let inputs = Vec::from_iter(item.split('$').skip(1).filter_map(|rest| rest.split(|it| !is_name(it)).next()));
    let types = [Type::Text, Type::Int4, Type::Numeric, Type::Date];
    for ty in types.into_iter().take(if inputs.is_empty() { 1 } else { types.len() }) {
        let reading = if ty == Type::Text { Reading::Untyped } else { Reading::Pending };
        let input = |name: &&str| Coordinate { name: name.to_ascii_lowercase(), value: Value::Null, ty, reading };
        let point = Vec::from_iter(inputs.iter().map(input));
        match describe_at(resolver, &statement, &point, 0).await {
            Ok((description, _)) => return Ok(description.fields),
            Err(error) => _ = Calls::undescribed(error)?,
        }
    }
    Ok(None)
}
