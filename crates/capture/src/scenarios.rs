//! Named scenarios. One is an entry in the catalog like a capture, and so as durable, but holds only its text.
//!
//! A name is looked up each time it is used, so replacing a scenario changes those that are stacked on it. It is written
//! out before a statement is bound; nothing after that knows of names.

use std::borrow::Cow;

use exact::{Code, Error, Result};
use language::{CreateScenario, Name, Statement, WhatIf};
use statement::{Call, Scope};
use tables::{Body, Entry, Found, Kind, Transaction, unknown};

use crate::stored::Capture;

/// Scenarios that use each other twice over grow exponentially, and ones that use each other in a ring never end.
const USES_MAX: usize = 256;
const TEXT_BYTES_MAX: usize = 256 << 10;

/// `CREATE SCENARIO`
pub async fn create(call: &Call, create: &CreateScenario) -> Result<()> {
    let name = &create.name.text;
    tables::check_name(name)?;
    let entries = call.transaction.entries().await?;
    let declarations: Vec<_> =
        entries.iter().filter_map(|entry| Some(&Capture::of(entry).ok()??.declaration)).collect();
    create.what_if.check_known(&declarations)?;
    write_out(&call.transaction, create.what_if.clone(), Some(create)).await?;

    let (owner, table) = (call.user.name.clone(), language::Table::of_fields(name, &[]));
    let entry = Entry { owner, table, relations: vec![], body: Body::Scenario(create.text.clone()) };
    let may_replace = |current: Option<&Found>| match current {
        Some(found) if !create.or_replace => Err(found.entry.already_exists()),
        Some(found) => call.user.check_may_remove(&found.entry, Kind::Scenario),
        None => Ok(()),
    };
    call.publish(call.begin(Kind::Scenario, name).await?, &entry, vec![], &[], may_replace).await
}

/// The statement with its named scenarios written out, after the session's own if it asks a capture.
pub async fn with_scenarios<'a>(
    transaction: &Transaction,
    statement: &'a Statement,
    scope: &Scope,
    selected: Option<&str>,
) -> Result<Cow<'a, Statement>> {
    let Some(written) = statement.command.what_if() else { return Ok(Cow::Borrowed(statement)) };
    let what_if = match (selected.filter(|_| scope.has_capture()), written) {
        (Some(name), written) => written.clone().unwrap_or_default().after(Name { text: name.into(), position: 1 }),
        (None, Some(written)) if written.first_use().is_some() => written.clone(),
        (None, _) => return Ok(Cow::Borrowed(statement)),
    };
    let mut statement = statement.clone();
    statement.command.set_what_if(write_out(transaction, what_if, None).await?);
    Ok(Cow::Owned(statement))
}

async fn write_out(
    transaction: &Transaction,
    mut what_if: WhatIf,
    creating: Option<&CreateScenario>,
) -> Result<WhatIf> {
    let (mut uses, mut bytes) = (0, creating.map_or(0, |create| create.text.len()));
    loop {
        if uses > USES_MAX || bytes > TEXT_BYTES_MAX {
            let limit = format!("{USES_MAX} uses of a name, or {} KiB", TEXT_BYTES_MAX >> 10);
            return Err(Error::new(Code::LIMIT_EXCEEDED, format!("the named scenarios come to more than {limit}")));
        }
        let Some(name) = what_if.first_use() else { return Ok(what_if) };
        if creating.is_some_and(|create| create.name.text == name.text) {
            let message = format!("scenario \"{}\" would be stacked on itself", name.text);
            return Err(Error::new(Code::new(b"42P19"), message).at(name.position));
        }
        let found = transaction.find(&name.text).await?.ok_or_else(|| unknown(Kind::Scenario, name))?;
        found.entry.expect(Kind::Scenario).map_err(|error| error.at(name.position))?;
        let text = found.entry.scenario_text().expect("it is a scenario");
        (uses, bytes) = (uses + 1, bytes + text.len());
        what_if = what_if.with_first_use_written_out(text)?;
    }
}
