//! `WHAT IF (…)`, and the `INSERT` that it shares with loading.

use std::sync::Arc;

use exact::{Code, Error, Result};
use sqlparser::ast;
use sqlparser::tokenizer::Token;

use super::Reader;
use crate::syntax::{Step, Verb};
use crate::{Insert, Name, WhatIf};

impl Reader<'_> {
    pub(super) fn what_if(&mut self) -> Result<Option<WhatIf>> {
        self.words(&["what", "if"]).then(|| self.steps()).transpose()
    }

    pub(super) fn steps(&mut self) -> Result<WhatIf> {
        Ok(WhatIf(self.lines(Self::step)?.into_iter().map(Arc::new).collect()))
    }

    pub(super) fn step(&mut self) -> Result<Step> {
        let position = self.position();
        let (target, alias, verb) = if self.word("update") {
            let (table, alias) = self.target()?;
            self.expect_word("set")?;
            let set = self.list(Self::assignment)?.into_iter().flatten().collect();
            self.refuse_in_scenario("from")?;
            (table, alias, Verb::Update { set, condition: self.condition()? })
        } else if self.words(&["delete", "from"]) {
            let (table, alias) = self.target()?;
            self.refuse_in_scenario("using")?;
            (table, alias, Verb::Delete { condition: self.condition()? })
        } else if self.words(&["insert", "into"]) {
            let undeclarable = |error: Error| match error.code {
                Code::UNSUPPORTED => Error { code: Code::UNDECLARED, ..error },
                _ => error,
            };
            let insert = self.insert().map_err(undeclarable)?;
            (insert.table.clone(), None, Verb::Insert(insert))
        } else if self.word("set") {
            let parameter = self.parameter()?;
            if !self.word("to") {
                self.expect(Token::Eq)?;
            }
            (parameter, None, Verb::Set(self.value()?))
        } else if self.word("scenario") {
            (self.relation()?, None, Verb::Scenario)
        } else {
            for verb in ["with", "merge", "truncate"] {
                self.refuse_in_scenario(verb)?;
            }
            return Err(self.unexpected("UPDATE, DELETE FROM, INSERT INTO, SET or SCENARIO"));
        };
        self.refuse_in_scenario("returning")?;
        Ok(Step { text: self.text_since(position).to_owned(), position, target, alias, verb, scenario: None })
    }

    fn refuse_in_scenario(&self, word: &str) -> Result<()> {
        if !self.at_word(word) {
            return Ok(());
        }
        Err(Error::new(Code::UNDECLARED, format!("a scenario's statement cannot use {}", word.to_uppercase()))
            .with_hint("No line of ALLOW admits it. Write an UPDATE, DELETE or INSERT … VALUES on a single table.")
            .at(self.position()))
    }

    fn target(&mut self) -> Result<(Name, Option<Name>)> {
        self.word("only");
        let table = self.relation()?;
        let aliased = self.word("as")
            || matches!(self.peek(), Token::Word(_))
                && !["set", "where", "using", "returning"].iter().any(|word| self.at_word(word));
        Ok((table, aliased.then(|| self.name()).transpose()?))
    }

    /// `a = x`, or `(a, b) = (x, y)`.
    fn assignment(&mut self) -> Result<Vec<(Name, Option<ast::Expr>)>> {
        if *self.peek() != Token::LParen {
            let column = self.name()?;
            self.expect(Token::Eq)?;
            return Ok(vec![(column, self.value()?)]);
        }
        let columns = self.enclosed(Self::name)?;
        self.expect(Token::Eq)?;
        self.word("row");
        let position = self.position();
        let values = self.enclosed(|reader| reader.refuse_in_scenario("select").and_then(|()| reader.value()))?;
        if values.len() != columns.len() {
            return Err(Error::new(Code::SYNTAX, "number of columns does not match number of values").at(position));
        }
        Ok(columns.into_iter().zip(values).collect())
    }

    fn value(&mut self) -> Result<Option<ast::Expr>> {
        if self.word("default") { Ok(None) } else { self.expr().map(Some) }
    }

    pub(super) fn insert(&mut self) -> Result<Insert> {
        let table = self.relation()?;
        let listed =
            *self.peek() == Token::LParen && !super::is_word(&self.parser.peek_nth_token_ref(1).token, "select");
        let columns = if listed { self.enclosed(Self::name)? } else { Vec::new() };
        let rows = if self.words(&["default", "values"]) {
            vec![Vec::new()]
        } else if self.word("values") {
            self.list(|reader| reader.enclosed(Self::value))?
        } else if self.at_query() {
            return Err(Error::unsupported("INSERT … SELECT").with_hint("Use INSERT … VALUES.").at(self.position()));
        } else {
            return Err(self.unexpected("VALUES"));
        };
        for (word, clause) in [("on", "ON CONFLICT"), ("returning", "RETURNING")] {
            if self.at_word(word) {
                return Err(Error::unsupported(clause).at(self.position()));
            }
        }
        Ok(Insert { table, columns, rows: Arc::new(rows) })
    }

    pub(super) fn change_outside_what_if(&mut self) -> Error {
        let position = self.position();
        let verb = if self.at_word("update") { "UPDATE" } else { "DELETE" };
        while !self.at_end() {
            self.parser.advance_token();
        }
        let hint = format!("To see its effect, ask: WHAT IF ({}) SELECT * FROM <capture>", self.text_since(position));
        Error::new(Code::UNSUPPORTED, format!("tables only grow, so {verb} is allowed only inside WHAT IF"))
            .with_hint(hint)
            .at(position)
    }
}
