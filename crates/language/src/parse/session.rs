//! The statements about the connection that drivers send.

use exact::{Code, Error, Interval, Result, Type, Value};
use sqlparser::tokenizer::Token;

use super::Reader;
use crate::{Command, Transaction, TransactionMode, quote};

impl Reader<'_> {
    pub(super) fn session_command(&mut self) -> Result<Option<Command>> {
        if let Some(transaction) = self.transaction()? {
            return Ok(Some(Command::Transaction(transaction)));
        }
        Ok(Some(if self.word("set") {
            self.set()?
        } else if self.word("show") {
            Command::Show(self.all_or(Self::setting)?)
        } else if self.word("reset") {
            Command::Reset(self.all_or(Self::setting)?)
        } else if self.word("deallocate") {
            self.word("prepare");
            Command::Deallocate(self.all_or(|reader| Ok(reader.name()?.text))?)
        } else if self.word("discard") {
            let what = self.one_of(&["all", "plans", "sequences", "temp", "temporary"]);
            let what = what.ok_or_else(|| self.unexpected("ALL"))?;
            Command::Discard { all: what == "all", temporary: !matches!(what, "plans" | "sequences") }
        } else {
            return Ok(None);
        }))
    }

    fn transaction(&mut self) -> Result<Option<Transaction>> {
        let Some(verb) = self.one_of(&["begin", "start", "commit", "end", "rollback", "abort", "savepoint", "release"])
        else {
            return Ok(None);
        };
        self.one_of(&["transaction", "work"]);
        Ok(Some(match verb {
            "begin" | "start" => Transaction::Begin(self.transaction_modes()?),
            "savepoint" => Transaction::Savepoint(self.name()?.text),
            "release" => Transaction::Release(self.savepoint()?),
            "rollback" | "abort" if self.word("to") => Transaction::RollbackTo(self.savepoint()?),
            _ => {
                let commit = matches!(verb, "commit" | "end");
                match !self.words(&["and", "no", "chain"]) && self.words(&["and", "chain"]) {
                    true => Transaction::Chain { commit },
                    false if commit => Transaction::Commit,
                    false => Transaction::Rollback,
                }
            }
        }))
    }

    fn savepoint(&mut self) -> Result<String> {
        self.word("savepoint");
        Ok(self.name()?.text)
    }

    fn transaction_modes(&mut self) -> Result<Vec<TransactionMode>> {
        const MODES: [(&[&str], &str, &str); 8] = [
            (&["isolation", "level", "serializable"], "transaction_isolation", "serializable"),
            (&["isolation", "level", "repeatable", "read"], "transaction_isolation", "repeatable read"),
            (&["isolation", "level", "read", "committed"], "transaction_isolation", "read committed"),
            (&["isolation", "level", "read", "uncommitted"], "transaction_isolation", "read uncommitted"),
            (&["read", "only"], "transaction_read_only", "on"),
            (&["read", "write"], "transaction_read_only", "off"),
            (&["deferrable"], "transaction_deferrable", "on"),
            (&["not", "deferrable"], "transaction_deferrable", "off"),
        ];
        let mut modes = Vec::new();
        while !self.at_end() {
            let mode = MODES.iter().find(|(words, ..)| self.words(words));
            let &(_, setting, value) = mode.ok_or_else(|| self.unexpected("a transaction mode"))?;
            modes.push(TransactionMode { setting, value });
            self.take(Token::Comma);
        }
        Ok(modes)
    }

    pub(super) fn set(&mut self) -> Result<Command> {
        let for_session = self.words(&["session", "characteristics", "as", "transaction"]);
        if for_session || self.word("transaction") {
            return Ok(Command::SetTransaction { modes: self.transaction_modes()?, for_session });
        }
        let local = self.one_of(&["local", "session"]) == Some("local");
        if matches!(self.peek(), Token::Placeholder(_)) {
            let hint = "A capture's parameter is set in a scenario: WHAT IF (SET $name = …) SELECT * FROM <capture>";
            return Err(self.unexpected("a setting").with_hint(hint));
        }
        let worded = ["time", "names", "schema", "role"].iter().any(|word| self.at_word(word));
        let name = self.setting()?;
        if !self.take(Token::Eq) && !self.word("to") && !worded {
            return Err(self.unexpected("= or TO"));
        }
        let is_default = self.word("default") || (name == "timezone" && self.word("local"));
        let mut values = match is_default {
            true => None,
            false if name == "timezone" && self.word("interval") => Some(vec![self.hours_of_interval()?]),
            false => Some(self.list(Self::setting_value)?),
        };
        // Each is one schema's name, even a string that has a comma, and has to be read back as that.
        if name == "search_path" {
            values.iter_mut().flatten().for_each(|schema| *schema = quote(schema));
        }
        let value = values.map(|values| values.join(", "));
        Ok(Command::Set { name, value, local })
    }

    pub(super) fn setting(&mut self) -> Result<String> {
        const WORDED: [(&[&str], &str); 5] = [
            (&["time", "zone"], "timezone"),
            (&["transaction", "isolation", "level"], "transaction_isolation"),
            (&["session", "authorization"], "session_authorization"),
            (&["names"], "client_encoding"),
            (&["schema"], "search_path"),
        ];
        match WORDED.iter().find(|(words, _)| self.words(words)) {
            Some((_, name)) => Ok((*name).to_owned()),
            None => Ok(self.relation()?.text.to_lowercase()),
        }
    }

    /// What follows `SET TIME ZONE INTERVAL`.
    fn hours_of_interval(&mut self) -> Result<String> {
        let text = self.string()?;
        let unit = if !self.words(&["hour", "to", "minute"]) && self.word("hour") { " hours" } else { "" };
        match Value::parse(&format!("{text}{unit}"), Type::Interval)? {
            Value::Interval(Interval { months: 0, days: 0, micros }) => Ok((micros as f64 / 3.6e9).to_string()),
            _ => Err(Error::new(Code::BAD_ARGUMENT, "a time zone's interval cannot include months or days")),
        }
    }

    fn setting_value(&mut self) -> Result<String> {
        let sign = if !self.take(Token::Plus) && self.take(Token::Minus) { "-" } else { "" };
        match self.peek().clone() {
            Token::Number(digits, _) => {
                self.parser.advance_token();
                Ok(format!("{sign}{digits}"))
            }
            Token::Word(_) => Ok(self.name()?.text),
            _ => self.string(),
        }
    }

    fn all_or(&mut self, name: impl FnOnce(&mut Self) -> Result<String>) -> Result<Option<String>> {
        if self.word("all") { Ok(None) } else { name(self).map(Some) }
    }
}
