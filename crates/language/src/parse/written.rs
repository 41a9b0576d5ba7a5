//! Finding an expression's text again.
//!
//! `sqlparser`'s spans leave out parentheses, keywords and signs at either end. But the parser itself knows where an
//! expression ends, so we try starts further and further before its first name until the same tree comes out.

use exact::{Error, Result};
use sqlparser::ast;
use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use sqlparser::tokenizer::Token;

use super::parenthesis::merge_clauses;
use super::{Reader, with_reader};
use crate::bind::naming::position;
use crate::syntax::start;

/// The text of each of these conjuncts of the query `text`.
pub(crate) fn as_written(text: &str, conjuncts: &[ast::Expr]) -> Result<Vec<String>> {
    with_reader(text, |reader| {
        let lost = |conjunct| Error::internal(format!("{conjunct} is not in its query"));
        conjuncts.iter().map(|conjunct| reader.find(conjunct).ok_or_else(|| lost(conjunct))).collect()
    })
}

/// The name of a join `USING` these columns.
pub(crate) fn using(names: &[String]) -> String {
    format!("USING ({})", names.iter().map(|name| crate::quote(name)).collect::<Vec<_>>().join(", "))
}

/// The name of a join without keys to the item of this name.
pub(crate) fn join_to(item: Option<&str>) -> String {
    item.map_or("JOIN".to_owned(), |name| format!("JOIN {}", crate::quote(name.rsplit('.').next().unwrap_or(name))))
}

impl Reader<'_> {
    fn find(&mut self, conjunct: &ast::Expr) -> Option<String> {
        let inside = position(conjunct)?;
        let tokens = (0..).map(|at| self.parser.token_at(at)).take_while(|token| token.token != Token::EOF);
        let latest = tokens.take_while(|token| start(token.span) <= inside).count();
        let until = match conjunct {
            ast::Expr::BinaryOp { op: ast::BinaryOperator::Or, .. } => 0,
            _ => PostgreSqlDialect {}.prec_value(Precedence::And),
        };
        (0..latest).rev().find_map(|first| {
            self.seek(first);
            let from = self.position();
            let same = self
                .parser
                .parse_subexpr(until)
                .is_ok_and(|mut found| merge_clauses(&mut found).is_ok() && found == *conjunct);
            (same && self.parser.index() >= latest).then(|| self.text_since(from).to_owned())
        })
    }

    pub(super) fn seek(&mut self, token_index: usize) {
        while self.parser.index() > token_index {
            self.parser.prev_token();
        }
        while self.parser.index() < token_index {
            self.parser.advance_token();
        }
    }
}
