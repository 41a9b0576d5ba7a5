//! Dropping whatever has a name, and what depends on it.

use std::sync::Arc;

use exact::{Code, Error, Result};
use language::DropNames;
use statement::{Call, Role};
use tables::{Entry, Id, Kind, Transaction, UNREADABLE, schema_entry, unknown};

use crate::outcome::Outcome;

pub(crate) async fn drop(call: &Call, drop: &DropNames) -> Result<Outcome> {
    let kind = drop.kind;
    let mut dropped = vec![];
    for name in &drop.names {
        let key = match kind {
            Kind::Schema => schema_entry(&name.text),
            Kind::Function => call.transaction.function_meant(name).await?,
            _ => name.text.clone(),
        };
        match call.transaction.find(&key).await {
            _ if kind == Kind::Schema && name.text == "public" => {
                return Err(Error::unsupported("dropping the schema public"));
            }
            Ok(Some(found)) => {
                call.user.check_may_remove(&found.entry, kind).map_err(|error| error.at(name.position))?;
                dropped.push((key, Some(found.entry.id)));
            }
            Ok(None) if drop.if_exists => {
                call.notice(format!("{kind} \"{}\" does not exist, skipping", name.text));
                call.transaction.remove(&key);
            }
            Ok(None) => return Err(unknown(kind, name)),
            // Nobody can tell what it is, or whose.
            Err(error) if error.code == UNREADABLE && call.user.role == Role::Administrator => {
                dropped.push((key, None))
            }
            Err(error) => return Err(error),
        }
    }
    let before = &call.transaction.frozen().await?;
    dropped.iter().for_each(|(key, _)| call.transaction.remove(key));
    let mut gone = vec![];
    while let Some((name, id)) = dropped.pop() {
        for dependent in dependents(call, &name, id).await? {
            if let Some(function) = id.filter(|_| language::is_identity(&name))
                && !Box::pin(is_called_by(call, before, (&name, function), &dependent)).await?
            {
                continue;
            }
            let described = format!("{} {}", dependent.kind(), dependent.table.name);
            if !drop.cascade {
                let message =
                    format!("cannot drop {kind} {} because {described} depends on it", name.trim_end_matches('.'));
                return Err(Error::new(Code::new(b"2BP01"), message).with_hint("Add CASCADE to drop that too."));
            }
            call.user.check_may_remove(&dependent, dependent.kind())?;
            call.notice(format!("drop cascades to {described}"));
            call.transaction.remove(&dependent.table.name);
            dropped.push((dependent.table.name.clone(), Some(dependent.id)));
        }
        gone.push((name, id));
    }
    if matches!(kind, Kind::Table | Kind::Schema) {
        crate::constraints::forget_tables(call, &gone, drop.cascade).await?;
    }
    Ok(Outcome::Done(format!("DROP {}", kind.to_string().to_uppercase())))
}

/// Whether a view or a function that depends on a function which is being dropped needs just that overload. Fails if nobody can tell.
async fn is_called_by(call: &Call, before: &Transaction, (name, id): (&str, Id), dependent: &Entry) -> Result<bool> {
    if before.find(name).await?.is_none_or(|found| found.entry.kind() != Kind::Function) {
        return Ok(true);
    }
    let text = &dependent.view().expect("it is a view or a function").query;
    let callees = before.callees(text, Some(dependent)).await?;
    let calls = Vec::from_iter(callees.that_may_mean(id));
    for candidates in &calls {
        let mut has_another = false;
        for other in *candidates {
            has_another |= call.transaction.find(&other.table.name).await?.is_some();
        }
        if !has_another {
            return Ok(true);
        }
    }
    if calls.is_empty() {
        return Ok(false);
    }
    let (kind, dependent) = (dependent.kind(), &dependent.table.name);
    Err(Error::new(
        Code::new(b"2BP01"),
        format!("cannot drop function {name} because {kind} {dependent} may depend on it"),
    )
    .with_hint(format!("One of its calls can mean several overloads. Drop the {kind} first, or them all together.")))
}

/// What a schema holds, or the views over a relation. A capture depends on nothing: it answers without its tables.
/// The `id` of what cannot be read is unknown, so the views over that are told by its name.
async fn dependents(call: &Call, name: &str, id: Option<Id>) -> Result<Vec<Arc<Entry>>> {
    let mut entries = call.transaction.entries().await?;
    entries.retain(|entry| {
        let mut inputs = entry.view().into_iter().flat_map(|view| &view.inputs);
        (name.ends_with('.') && entry.table.name.starts_with(name))
            || inputs.any(|input| id.map_or(input.name == name, |id| input.id == id))
    });
    Ok(entries)
}
