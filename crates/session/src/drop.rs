//! Dropping whatever has a name, and what depends on it.

use std::sync::Arc;

use capture::scenarios;
use exact::{Code, Error, Result};
use language::{DropNames, Name};
use statement::{Call, Role};
use tables::{Entry, Kind, UNREADABLE, schema_entry, unknown};

use crate::outcome::Outcome;

pub(crate) async fn drop(call: &Call, drop: &DropNames) -> Result<Outcome> {
    let kind = drop.kind;
    let key = |name: &Name| if kind == Kind::Schema { schema_entry(&name.text) } else { name.text.clone() };
    for name in &drop.names {
        match call.transaction.find(&key(name)).await {
            Ok(Some(found)) => {
                call.user.check_may_remove(&found.entry, kind).map_err(|error| error.at(name.position))?;
                scenarios::note_drop(&call.transaction, &found.entry).await?;
            }
            Ok(None) if kind == Kind::Schema && name.text == "public" => {
                return Err(Error::unsupported("dropping the schema public"));
            }
            Ok(None) if drop.if_exists => call.notice(format!("{kind} \"{}\" does not exist, skipping", name.text)),
            Ok(None) => return Err(unknown(kind, name)),
            // Nobody can tell what it is, or whose.
            Err(error) if error.code == UNREADABLE && call.user.role == Role::Administrator => {}
            Err(error) => return Err(error),
        }
    }
    let mut dropped: Vec<_> = drop.names.iter().map(key).collect();
    dropped.iter().for_each(|name| call.transaction.remove(name));
    while let Some(name) = dropped.pop() {
        for dependent in dependents(call, &name).await? {
            let described = format!("{} {}", dependent.kind(), dependent.table.name);
            if !drop.cascade {
                let message =
                    format!("cannot drop {kind} {} because {described} depends on it", name.trim_end_matches('.'));
                return Err(Error::new(Code::new(b"2BP01"), message).with_hint("Add CASCADE to drop that too."));
            }
            call.user.check_may_remove(&dependent, dependent.kind())?;
            call.notice(format!("drop cascades to {described}"));
            scenarios::note_drop(&call.transaction, &dependent).await?;
            call.transaction.remove(&dependent.table.name);
            dropped.push(dependent.table.name.clone());
        }
    }
    Ok(Outcome::Done(format!("DROP {}", kind.to_string().to_uppercase())))
}

/// What a schema holds, or the views over a relation. A capture depends on nothing: it answers without its tables.
async fn dependents(call: &Call, name: &str) -> Result<Vec<Arc<Entry>>> {
    if !name.ends_with('.') {
        return call.transaction.views_over(name).await;
    }
    let mut entries = call.transaction.entries().await?;
    entries.retain(|entry| entry.table.name.starts_with(name));
    Ok(entries)
}
