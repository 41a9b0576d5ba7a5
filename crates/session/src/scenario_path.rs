//! A named scenario in the search path.
//!
//! It shows as a schema that has every capture, so under `search_path = spring, public` a bare `takings` is
//! `spring.takings`. That name takes no further scenario. A statement that would give it one is refused, since either
//! that scenario or the path's would be passed over.
//!
//! A path may list a schema that does not exist, and any analyst can give that name to a scenario. Nobody can tell whether
//! the path meant it, so another analyst's scenario is refused there too.

use std::collections::BTreeSet;

use exact::{Code, Error, Result};
use language::{Command, Mention, Role, in_schema, quote};
use tables::{Kind, Transaction};

use crate::names::Resolver;

/// The first named scenario of a search path.
pub(crate) struct PathScenario {
    name: String,
    /// Whether it is the user's own, or an administrator's.
    is_trusted: bool,
    /// The captures that no schema before it has.
    captures: BTreeSet<String>,
}

/// What a statement does with the captures that it names.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Use {
    /// It reads them under no scenario.
    Reads,
    /// It may put them under a scenario.
    Asks,
    /// It does not read their rows.
    Manages,
}

impl Use {
    pub fn of(command: &Command, has_session_scenario: bool) -> Use {
        match command {
            Command::Explore { .. } | Command::WhyNot { .. } | Command::CreateScenario(_) => Use::Asks,
            Command::CreateView(_) => Use::Reads,
            _ if command.what_if().is_none() && !matches!(command, Command::Change(_)) => Use::Manages,
            _ if has_session_scenario || command.what_if().is_some_and(Option::is_some) => Use::Asks,
            _ => Use::Reads,
        }
    }
}

impl PathScenario {
    /// Anyone may name a scenario after a user, so `"$user"` never stands for one.
    pub async fn of(resolver: &Resolver<'_>) -> Result<Option<PathScenario>> {
        for (place, name) in resolver.search_path.iter().enumerate() {
            if name == "public" || resolver.user_schema == Some(name) {
                continue;
            }
            resolver.transaction.note_looked_up(name);
            let reading = Transaction::reading(resolver.cluster);
            if let Some(found) = reading.find(name).await?.filter(|found| found.entry.kind() == Kind::Scenario) {
                let is_trusted = resolver.trusts(&found.entry.owner).await?;
                let is_hidden = |capture: &String| {
                    let schema = capture.rsplit_once('.').map_or("public", |(schema, _)| schema);
                    !resolver.search_path[..place].iter().any(|earlier| earlier == schema)
                };
                let entries = reading.entries().await?;
                let captures = entries.iter().filter(|entry| entry.kind() == Kind::Capture);
                let captures = captures.map(|entry| entry.table.name.clone()).filter(is_hidden).collect();
                return Ok(Some(PathScenario { name: name.clone(), is_trusted, captures }));
            }
        }
        Ok(None)
    }

    /// The name to write for a mention, if the scenario has what the ordinary schemas have `found` for it.
    pub fn qualify(&self, mention: &Mention, found: &str, used: Use) -> Result<Option<String>> {
        if !mention.is_bare
            || !self.captures.contains(found)
            || used == Use::Manages
            || matches!(mention.role, Role::Created | Role::Inferred | Role::Captured)
        {
            return Ok(None);
        }
        let name = quote(&self.name);
        if !self.is_trusted {
            let message = format!("{name} in the search path is a scenario that an analyst other than you has made");
            return Err(Error::new(Code::new(b"42P09"), message)
                .with_hint(format!("Take it out of the path. If you do mean that scenario, SET scenario = {name}.")));
        } else if used == Use::Reads && mention.role != Role::Named {
            return Ok(Some(in_schema(&self.name, found)));
        }
        Err(Error::unsupported(format_args!(
            "asking \"{found}\" in this way while scenario {name} is in the search path"
        ))
        .with_hint(format!("Write the capture's own schema, or leave the path as it was and SET scenario = {name}.")))
    }
}
