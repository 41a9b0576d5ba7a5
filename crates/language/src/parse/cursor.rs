//! `DECLARE`, `FETCH`, `MOVE` and `CLOSE`.

use exact::{Error, Result};
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::Reader;
use crate::{Command, CursorCommand};

impl Reader<'_> {
    /// Nothing, and nothing taken, if the statement is about something else.
    pub(super) fn cursor_command(&mut self) -> Result<Option<CursorCommand>> {
        Ok(Some(match self.one_of(&["declare", "fetch", "move", "close"]) {
            None => return Ok(None),
            Some("declare") => self.declare()?,
            Some("close") => CursorCommand::Close(if self.word("all") { None } else { Some(self.cursor_name()?) }),
            Some(verb) => {
                let count = self.fetch_count()?;
                self.one_of(&["from", "in"]);
                CursorCommand::Fetch { name: self.cursor_name()?, count, is_move: verb == "move" }
            }
        }))
    }

    fn declare(&mut self) -> Result<CursorCommand> {
        let name = self.cursor_name()?;
        let is_binary = self.word("binary");
        self.one_of(&["asensitive", "insensitive"]);
        if !self.words(&["no", "scroll"]) && self.at_word("scroll") {
            return Err(only_forwards().at(self.position()));
        }
        self.expect_word("cursor")?;
        let is_held = !self.words(&["without", "hold"]) && self.words(&["with", "hold"]);
        self.expect_word("for")?;
        let first_token = self.parser.index();
        let position = self.position();
        let is_declare = self.at_word("declare");
        let command = if is_declare { None } else { Some(self.command()?) };
        let Some(command @ (Command::Select { .. } | Command::Explore { .. } | Command::WhyNot { .. })) = command
        else {
            return Err(Error::unsupported("a cursor for this statement").at(position));
        };
        let query = self.statement_since(first_token, position, command)?;
        Ok(CursorCommand::Declare { name, is_binary, is_held, query: Box::new(query) })
    }

    fn cursor_name(&mut self) -> Result<String> {
        self.name().map(|name| crate::truncated(&name.text).to_owned())
    }

    /// Absent for `ALL`.
    fn fetch_count(&mut self) -> Result<Option<u64>> {
        let position = self.position();
        self.one_of(&["forward", "next"]);
        if self.one_of(&["backward", "prior", "first", "last", "absolute", "relative"]).is_some()
            || self.take(Token::Minus)
        {
            return Err(only_forwards().at(position));
        }
        let count = match self.peek() {
            Token::Number(..) => Some(self.read(Parser::parse_literal_uint)?),
            _ => (!self.word("all")).then_some(1),
        };
        if count == Some(0) { Err(only_forwards().at(position)) } else { Ok(count) }
    }
}

fn only_forwards() -> Error {
    Error::unsupported("fetching a row that has been passed")
        .with_hint("A cursor goes only forwards. Close it, and declare it again.")
}
