//! `MERGE`, as PostgreSQL 15 has it.

use std::sync::Arc;

use exact::{Code, Error, Result};
use sqlparser::ast;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Location, Span, Token};

use super::{Reader, is_shallow, select_from};
use crate::limits::{MAX_PARSER_DEPTH, too_complex};
use crate::syntax::{Inserted, Merge, Step, Verb, When};
use crate::{Command, Insert, Name};

impl Reader<'_> {
    pub(super) fn merge(&mut self) -> Result<Command> {
        let position = self.position();
        self.expect_word("merge").and_then(|()| self.expect_word("into"))?;
        let (table, alias) = self.target()?;
        self.expect_word("using")?;
        let source = self.read(Parser::parse_table_and_joins)?;
        self.expect_word("on")?;
        let on = self.expr()?;
        if !is_shallow(&on) {
            return Err(too_complex("levels of nesting", MAX_PARSER_DEPTH).at(position));
        }
        let is_unmatched = lacks_row(&table, alias.as_ref(), &on);
        let mut merge = Merge { source, on, is_unmatched, matched: vec![], unmatched: vec![] };
        while self.at_word("when") || merge.matched.len() + merge.unmatched.len() == 0 {
            self.when(&table, &mut merge)?;
        }
        self.refuse_word("returning")?;
        let text = self.text_since(position).to_owned();
        Ok(Command::Change(Arc::new(Step::new(text, position, table, alias, Verb::Merge(Box::new(merge))))))
    }

    fn when(&mut self, table: &Name, merge: &mut Merge) -> Result<()> {
        let position = self.position();
        self.expect_word("when")?;
        let is_matched = !self.word("not");
        self.expect_word("matched")?;
        let condition = self.word("and").then(|| self.expr()).transpose()?;
        self.expect_word("then")?;
        let action = if self.words(&["do", "nothing"]) {
            None
        } else if is_matched && self.words(&["update", "set"]) {
            let set = self.list(Self::assignment)?.into_iter().flatten().collect();
            Some(Verb::Update { set, from: vec![], condition: None })
        } else if is_matched && self.word("delete") {
            Some(Verb::Delete { using: vec![], condition: None })
        } else if !is_matched && self.word("insert") {
            Some(Verb::Insert(self.merged_insert(table)?))
        } else {
            return Err(self.unexpected(if is_matched {
                "UPDATE SET, DELETE or DO NOTHING"
            } else {
                "INSERT or DO NOTHING"
            }));
        };
        let earlier = if is_matched { &mut merge.matched } else { &mut merge.unmatched };
        if earlier.iter().any(|when| when.condition.is_none()) {
            let message = "unreachable WHEN clause specified after unconditional WHEN clause";
            return Err(Error::new(Code::SYNTAX, message).at(position));
        }
        earlier.push(When { position, condition, action });
        Ok(())
    }

    fn merged_insert(&mut self, table: &Name) -> Result<Insert> {
        let columns = if *self.peek() == Token::LParen { self.enclosed(Self::name)? } else { vec![] };
        let row = match columns.is_empty() && self.words(&["default", "values"]) {
            true => vec![],
            false => self.expect_word("values").and_then(|()| self.enclosed(Self::value))?,
        };
        let rows = Inserted::Values(Arc::new(vec![row]));
        Ok(Insert { table: table.clone(), is_list_implied: columns.is_empty(), columns, rows })
    }
}

/// `NOT EXISTS (SELECT * FROM table AS alias WHERE condition)`
fn lacks_row(table: &Name, alias: Option<&Name>, condition: &ast::Expr) -> ast::Expr {
    let at = Location::new(1, table.position.into());
    let ident = |text: &str| ast::Ident::with_quote_and_span('"', Span::new(at, at), text);
    let mut subquery = select_from(&Vec::from_iter(table.text.splitn(2, '.').map(ident)).into(), &[]);
    let ast::SetExpr::Select(select) = subquery.body.as_mut() else { unreachable!("it is a SELECT") };
    select.selection = Some(condition.clone());
    if let ast::TableFactor::Table { alias: own, .. } = &mut select.from[0].relation {
        *own =
            alias.map(|alias| ast::TableAlias { explicit: true, name: ident(&alias.text), columns: vec![], at: None });
    }
    ast::Expr::Exists { subquery, negated: true }
}
