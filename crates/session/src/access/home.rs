//! An analyst's own schema. It has their name, so it is first in the usual search path, and is made when it is first needed.

use exact::Result;
use language::{Command, Mention, Privilege, Role, Statement};
use statement::{CAPTURE_ANYWHERE, Call};
use tables::{Entry, schema_entry};

/// Adds the user's schema to the transaction, if the statement makes a relation that belongs there and it does not exist.
pub(crate) async fn provide(call: &Call, statement: &Statement) -> Result<()> {
    let user = &call.user;
    let is_capture = matches!(&statement.command, Command::CreateCapture(create) if !create.explain);
    let is_relation = is_capture
        || matches!(statement.command, Command::CreateTable(_) | Command::CreateTableAs(_) | Command::CreateView(_));
    if user.is_administrator || !is_relation || user.name.contains('.') {
        return Ok(());
    }
    let mentions = Mention::all_in(&statement.text)?;
    let Some(created) = mentions.iter().find(|mention| mention.role == Role::Created) else { return Ok(()) };
    call.transaction.open_fresh().await?;
    let belongs_there = match created.is_bare {
        false => created.name.starts_with(&schema_entry(&user.name)),
        true if is_capture && user.has_role(CAPTURE_ANYWHERE) => false,
        true => has_no_other_place(call).await?,
    };
    if belongs_there && call.transaction.check_no_schema(&user.name).await.is_ok() {
        call.transaction.check_free_for_schema(&user.name).await?;
        call.transaction.put(Entry::new_schema(user.name.clone(), &user.name), vec![]);
    }
    Ok(())
}

/// Whether the search path begins with the user's schema, and they may not create in the next one that exists.
async fn has_no_other_place(call: &Call) -> Result<bool> {
    let path = call.settings.search_path(&call.user.name);
    if path.first() != Some(&call.user.name) {
        return Ok(false);
    }
    for schema in &path[1..] {
        if let Some(schema) = call.transaction.schema_of(&schema_entry(schema)).await? {
            return Ok(!call.user.may(Privilege::Create, &schema));
        }
    }
    Ok(true)
}
