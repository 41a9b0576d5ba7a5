//! `ON CONFLICT` and `RETURNING`.

use std::sync::Arc;

use exact::{Code, Error, Result};
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::Reader;
use crate::syntax::{ConflictTarget, OnConflict, Tail, Verb};

impl Reader<'_> {
    pub(super) fn tail(&mut self, verb: &Verb) -> Result<Tail> {
        let mut tail = Tail::default();
        if matches!(verb, Verb::Insert(_)) && self.words(&["on", "conflict"]) {
            tail.on_conflict = Some(Arc::new(self.on_conflict()?));
        }
        if self.word("returning") {
            tail.returning = self.list(|reader| reader.read(Parser::parse_select_item))?;
        }
        Ok(tail)
    }

    fn on_conflict(&mut self) -> Result<OnConflict> {
        let position = self.position();
        let target = match self.words(&["on", "constraint"]) {
            true => ConflictTarget::Constraint(self.name()?),
            false if *self.peek() == Token::LParen => ConflictTarget::Columns(self.enclosed(Self::name)?),
            false => ConflictTarget::AnyKey,
        };
        if self.at_word("where") {
            return Err(Error::unsupported("a condition on the key of ON CONFLICT").at(self.position()));
        }
        self.expect_word("do")?;
        if self.word("nothing") {
            return Ok(OnConflict { target, update: None });
        } else if matches!(target, ConflictTarget::AnyKey) && self.at_word("update") {
            let message = "ON CONFLICT DO UPDATE requires inference specification or constraint name";
            return Err(Error::new(Code::SYNTAX, message)
                .with_hint("For example, ON CONFLICT (column_name).")
                .at(position));
        }
        self.expect_word("update").and_then(|()| self.expect_word("set"))?;
        let set = self.list(Self::assignment)?.into_iter().flatten().collect();
        Ok(OnConflict { target, update: Some(Verb::Update { set, from: vec![], condition: self.condition()? }) })
    }
}
