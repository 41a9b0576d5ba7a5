//! `CREATE USER`, `ALTER USER` and `DROP USER`. As in PostgreSQL, a user is a role that may sign in.

use exact::Result;
use sqlparser::tokenizer::Token;

use super::Reader;
use super::tokens::is_word;
use crate::{Command, UserAction, UserChange};

/// These say what holds for every role anyway.
const NEEDLESS_OPTIONS: [&str; 6] =
    ["encrypted", "inherit", "nobypassrls", "nocreatedb", "nocreaterole", "noreplication"];

impl Reader<'_> {
    /// Nothing, and nothing taken, if the statement is about something else.
    pub(super) fn user_command(&mut self) -> Result<Option<Command>> {
        let second = &self.parser.peek_nth_token_ref(1).token;
        let is_role = is_word(second, "role") || is_word(second, "group");
        if !is_role && !is_word(second, "user") {
            return Ok(None);
        }
        let Some(verb) = self.one_of(&["create", "alter", "drop"]) else { return Ok(None) };
        self.parser.advance_token();
        let action = match verb {
            "create" => UserAction::Create,
            "alter" => UserAction::Alter,
            _ => UserAction::Drop { if_exists: self.words(&["if", "exists"]) },
        };
        let mut change = UserChange {
            action,
            name: self.name()?,
            others: vec![],
            password: None,
            is_administrator: None,
            can_sign_in: (action == UserAction::Create).then_some(!is_role),
            in_roles: vec![],
            quota: None,
        };
        if action == UserAction::Alter && self.word("reset") {
            change.quota = Some((self.setting()?, None));
        } else if action == UserAction::Alter && self.word("set") {
            let Command::Set { name, value, local: false } = self.set()? else {
                return Err(self.unexpected("a setting"));
            };
            change.quota = Some((name, value));
        } else if let UserAction::Drop { .. } = action {
            if self.take(Token::Comma) {
                change.others = self.list(Self::name)?;
            }
        } else {
            self.word("with");
            while !self.at_end() {
                self.user_option(&mut change)?;
            }
        }
        Ok(Some(Command::User(change)))
    }

    fn user_option(&mut self, change: &mut UserChange) -> Result<()> {
        if self.word("password") {
            change.password = Some(self.string()?);
        } else if let Some(word) = self.one_of(&["administrator", "superuser", "analyst", "nosuperuser"]) {
            change.is_administrator = Some(["administrator", "superuser"].contains(&word));
        } else if let Some(word) = self.one_of(&["login", "nologin"]) {
            change.can_sign_in = Some(word == "login");
        } else if change.action == UserAction::Create && self.words(&["in", "role"]) {
            change.in_roles = self.list(Self::name)?;
        } else if self.one_of(&NEEDLESS_OPTIONS).is_none() {
            return Err(self.unexpected("PASSWORD, ADMINISTRATOR, ANALYST, LOGIN, NOLOGIN or IN ROLE"));
        }
        Ok(())
    }
}
