//! `WHAT IF (…)`, whose statements can also be sent by themselves.

use std::sync::Arc;

use exact::{Code, Error, Result};
use sqlparser::ast;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::Reader;
use crate::syntax::{Inserted, Step, Tail, Verb};
use crate::{Command, Insert, Name, WhatIf};

impl Reader<'_> {
    pub(super) fn what_if(&mut self) -> Result<Option<WhatIf>> {
        self.words(&["what", "if"]).then(|| self.steps()).transpose()
    }

    pub(super) fn steps(&mut self) -> Result<WhatIf> {
        Ok(WhatIf(self.lines(Self::step)?.into_iter().map(Arc::new).collect()))
    }

    /// One of a scenario's.
    pub(super) fn step(&mut self) -> Result<Step> {
        let first_mention = self.mentions.as_ref().map_or(0, Vec::len);
        let step = self.step_with(|reader, _| {
            if reader.at_word("on") {
                let hint = "Write an UPDATE, and an INSERT … SELECT of the rows for which NOT EXISTS holds.";
                return Err(Error::unsupported("ON CONFLICT in a scenario").with_hint(hint).at(reader.position()));
            }
            reader.refuse_word("returning").map(|()| Tail::default())
        })?;
        self.mentions.iter_mut().flatten().skip(first_mention).for_each(|mention| mention.is_in_scenario = true);
        Ok(step)
    }

    /// One that ends in what `tail` reads.
    pub(super) fn step_with(&mut self, tail: impl FnOnce(&mut Self, &Verb) -> Result<Tail>) -> Result<Step> {
        let (position, first_mention) = (self.position(), self.mentions.as_ref().map_or(0, Vec::len));
        let (target, alias, verb) = if self.word("update") {
            let (table, alias) = self.target()?;
            self.expect_word("set")?;
            let set = self.list(Self::assignment)?.into_iter().flatten().collect();
            let from = self.joined_tables("from")?;
            (table, alias, Verb::Update { set, from, condition: self.condition()? })
        } else if self.words(&["delete", "from"]) {
            let (table, alias) = self.target()?;
            let using = self.joined_tables("using")?;
            (table, alias, Verb::Delete { using, condition: self.condition()? })
        } else if self.words(&["insert", "into"]) {
            let (insert, alias) = self.insert()?;
            (insert.table.clone(), alias, Verb::Insert(insert))
        } else if self.word("set") {
            let parameter = self.parameter()?;
            if !self.word("to") {
                self.expect(Token::Eq)?;
            }
            (parameter, None, Verb::Set(self.value()?))
        } else if self.word("scenario") {
            (self.name()?, None, Verb::Scenario)
        } else {
            for verb in ["with", "merge", "truncate"] {
                self.refuse_word(verb)?;
            }
            return Err(self.unexpected("UPDATE, DELETE FROM, INSERT INTO, SET or SCENARIO"));
        };
        let tail = tail(self, &verb)?;
        let step = Step { tail, ..Step::new(self.text_since(position).to_owned(), position, target, alias, verb) };
        if let Some(target) = self.mentions.iter_mut().flatten().nth(first_mention).filter(|_| step.is_insert()) {
            target.columns_taken = step.columns_taken();
        }
        Ok(step)
    }

    /// The tables after `FROM` or `USING`, if that word comes.
    fn joined_tables(&mut self, word: &str) -> Result<Vec<ast::TableWithJoins>> {
        if self.word(word) { self.list(|reader| reader.read(Parser::parse_table_and_joins)) } else { Ok(Vec::new()) }
    }

    pub(super) fn refuse_word(&self, word: &str) -> Result<()> {
        if !self.at_word(word) {
            return Ok(());
        }
        Err(Error::unsupported(format_args!("{} at this place in a change", word.to_uppercase()))
            .with_hint("Write a plain UPDATE, DELETE or INSERT. It may have FROM, USING and subqueries.")
            .at(self.position()))
    }

    pub(super) fn target(&mut self) -> Result<(Name, Option<Name>)> {
        self.word("only");
        let table = self.relation()?;
        let aliased = self.word("as")
            || matches!(self.peek(), Token::Word(_))
                && !["set", "where", "using", "returning"].iter().any(|word| self.at_word(word));
        if let Some(mention) = self.mentions.as_mut().and_then(|mentions| mentions.last_mut()) {
            mention.is_plain_target = !aliased;
        }
        Ok((table, aliased.then(|| self.name()).transpose()?))
    }

    /// `a = x`, or `(a, b) = (x, y)`.
    pub(super) fn assignment(&mut self) -> Result<Vec<(Name, Option<ast::Expr>)>> {
        if *self.peek() != Token::LParen {
            let column = self.name()?;
            self.expect(Token::Eq)?;
            return Ok(vec![(column, self.value()?)]);
        }
        let columns = self.enclosed(Self::name)?;
        self.expect(Token::Eq)?;
        self.word("row");
        let position = self.position();
        let values = self.enclosed(|reader| reader.refuse_word("select").and_then(|()| reader.value()))?;
        if values.len() != columns.len() {
            return Err(Error::new(Code::SYNTAX, "number of columns does not match number of values").at(position));
        }
        Ok(columns.into_iter().zip(values).collect())
    }

    pub(super) fn value(&mut self) -> Result<Option<ast::Expr>> {
        if self.word("default") { Ok(None) } else { self.expr().map(Some) }
    }

    /// Also gives the table's alias.
    fn insert(&mut self) -> Result<(Insert, Option<Name>)> {
        let table = self.relation()?;
        let alias = self.word("as").then(|| self.name()).transpose()?;
        let [_, second, third] = self.parser.peek_tokens_ref().map(|next| &next.token);
        let opens_query = ["select", "with"].iter().any(|word| super::is_word(second, word))
            || *second == Token::LParen
            || (super::is_word(second, "values") && *third == Token::LParen);
        let listed = *self.peek() == Token::LParen && !opens_query;
        let columns = if listed { self.enclosed(Self::name)? } else { Vec::new() };
        if self.at_word("overriding") {
            return Err(Error::unsupported("OVERRIDING").at(self.position()));
        }
        let rows = if self.words(&["default", "values"]) {
            Inserted::Values(Arc::new(vec![Vec::new()]))
        } else if let Some(parentheses) = self.parentheses_around_rows() {
            (0..=parentheses).for_each(|_| self.parser.advance_token());
            let rows = self.list(|reader| reader.enclosed(Self::value))?;
            (0..parentheses).try_for_each(|_| self.expect(Token::RParen))?;
            Inserted::Values(Arc::new(rows))
        } else if self.at_query() {
            let query = self.tree()?;
            // Each value of a bare list is cast by itself, and not to a type that it shares with the others.
            match bare_values(&query) {
                Some(values) if super::is_shallow(values) => Inserted::Values(Arc::new(
                    values.rows.iter().map(|row| row.content.iter().cloned().map(Some).collect()).collect(),
                )),
                _ => Inserted::Query(query.into()),
            }
        } else {
            return Err(self.unexpected("VALUES or SELECT"));
        };
        Ok((Insert { table, is_list_implied: columns.is_empty(), columns, rows }, alias))
    }

    /// How many parentheses open before `VALUES`, unless what comes is to be read as a query. No query has `DEFAULT`.
    fn parentheses_around_rows(&self) -> Option<usize> {
        const QUERY_CLAUSES: [&str; 7] = ["order", "limit", "offset", "fetch", "union", "intersect", "except"];
        let ahead = || (self.parser.index()..).map(|at| &self.parser.token_at(at).token);
        let parentheses = ahead().take_while(|token| **token == Token::LParen).count();
        let mut rest = ahead().skip(parentheses).take_while(|token| !matches!(token, Token::SemiColon | Token::EOF));
        rest.next().filter(|token| super::is_word(token, "values"))?;
        let mut before = &Token::EOF;
        let mut is_default = |token| {
            matches!(std::mem::replace(&mut before, token), Token::LParen | Token::Comma)
                && super::is_word(token, "default")
        };
        let mut depth = 0;
        let continues_query = |token: &Token| {
            depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
            let is_clause = || QUERY_CLAUSES.iter().any(|word| super::is_word(token, word));
            match token {
                Token::Word(_) if depth == 0 => Some(is_clause()),
                _ => (depth < 0).then_some(false),
            }
        };
        let is_query = parentheses > 0 || rest.clone().find_map(continues_query) == Some(true);
        (!is_query || rest.any(&mut is_default)).then_some(parentheses)
    }

    /// An `UPDATE`, a `DELETE` or an `INSERT` that is meant to be stored.
    pub(super) fn change(&mut self) -> Result<Command> {
        Ok(match self.step_with(Self::tail)? {
            step if step.conflict_target().is_some() || step.returns_rows() => Command::Change(Arc::new(step)),
            Step { verb: Verb::Insert(insert), is_joined: false, .. } => Command::Insert(insert),
            step => Command::Change(Arc::new(step)),
        })
    }
}

/// The list, if the query is only `VALUES` in parentheses.
fn bare_values(query: &ast::Query) -> Option<&ast::Values> {
    let has_clauses =
        query.with.is_some() || query.order_by.is_some() || query.limit_clause.is_some() || query.fetch.is_some();
    match &*query.body {
        _ if has_clauses || !query.locks.is_empty() => None,
        ast::SetExpr::Query(inner) => bare_values(inner),
        ast::SetExpr::Values(values) => Some(values),
        _ => None,
    }
}
