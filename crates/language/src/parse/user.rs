//! `CREATE USER`, `ALTER USER` and `DROP USER`.

use exact::Result;

use super::Reader;
use crate::{Command, UserAction, UserChange};

impl Reader<'_> {
    /// Nothing, and nothing taken, if the statement is about something else.
    pub(super) fn user_command(&mut self) -> Result<Option<Command>> {
        let action = if self.words(&["create", "user"]) {
            UserAction::Create
        } else if self.words(&["alter", "user"]) {
            UserAction::Alter
        } else if self.words(&["drop", "user"]) {
            UserAction::Drop { if_exists: self.words(&["if", "exists"]) }
        } else {
            return Ok(None);
        };
        let mut change = UserChange { action, name: self.name()?, password: None, is_administrator: None, quota: None };
        if action == UserAction::Alter && self.word("reset") {
            change.quota = Some((self.setting()?, None));
        } else if action == UserAction::Alter && self.word("set") {
            let Command::Set { name, value, local: false } = self.set()? else {
                return Err(self.unexpected("a setting"));
            };
            change.quota = Some((name, value));
        } else if !matches!(action, UserAction::Drop { .. }) {
            self.word("with");
            while !self.at_end() {
                match self.one_of(&["password", "administrator", "superuser", "analyst", "nosuperuser"]) {
                    Some("password") => change.password = Some(self.string()?),
                    Some(role) => change.is_administrator = Some(["administrator", "superuser"].contains(&role)),
                    None => return Err(self.unexpected("PASSWORD, ADMINISTRATOR or ANALYST")),
                }
            }
        }
        Ok(Some(Command::User(change)))
    }
}
