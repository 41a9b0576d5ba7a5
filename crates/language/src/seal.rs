//! The seal on a view's query, where that stands in the place of the view's name.
//!
//! A subquery sees the columns of the queries around it, and any column goes before a whole row. So a reader with a column `s` could
//! change what `to_jsonb(s)` means in a view. The seal is a comment after the opening parenthesis, and the binder binds a sealed query with
//! no outer column or parameter in sight:
//!
//! ```text
//! SELECT * FROM sales_pay
//! SELECT * FROM (/*whatif:view*/SELECT name FROM public.salaries s WHERE to_jsonb(s) @> …) AS sales_pay
//! ```
//!
//! A user may type a seal, so a seal must grant nothing. That is why a seal does not hide an outer `WITH`: the name would pass to a table,
//! for which no right has been checked. A view's tables are written with their schemas, which no `WITH` query has.
//!
//! In a tree the seal is a mark on the span of the query's first token, so a printed tree has none.

use sqlparser::ast::{self, SetExpr};
use sqlparser::tokenizer::{Token, TokenWithSpan, Whitespace};

use crate::parse::tokens::{Positions, raw_tokens};
use crate::syntax::start;

const COMMENT: &str = "whatif:view";
/// Positions are columns of line 1, so a span's line is free to carry the mark.
const MARKED_LINE: u64 = 2;

/// A query as an item of `FROM` that sees nothing around it.
pub fn sealed(query: &str) -> String {
    format!("(/*{COMMENT}*/{query})")
}

/// A text as it is shown or compared. Captures of version 0.6 and earlier have no seals.
pub fn without_seals(text: &str) -> String {
    let tokens = if text.contains(COMMENT) { raw_tokens(text).unwrap_or_default() } else { vec![] };
    let (positions, mut plain, mut next) = (Positions::of(text), String::new(), 1);
    for seal in tokens.windows(2).filter(|pair| is_seal(pair)).map(|pair| pair[1].span) {
        plain += positions.slice(next, start(seal));
        next = seal.end.column as u32;
    }
    plain + positions.slice(next, u32::MAX)
}

fn is_seal(pair: &[TokenWithSpan]) -> bool {
    pair[0].token == Token::LParen
        && matches!(&pair[1].token, Token::Whitespace(Whitespace::MultiLineComment(comment)) if comment == COMMENT)
}

/// Marks the tokens after each seal, up to the first that a tree keeps. They still have their comments.
pub(crate) fn mark_sealed_queries(tokens: &mut [TokenWithSpan]) {
    let mut is_after_seal = false;
    for at in 1..tokens.len() {
        if is_seal(&tokens[at - 1..]) {
            is_after_seal = true;
        } else if is_after_seal {
            tokens[at].span.start.line = MARKED_LINE;
            is_after_seal = match &tokens[at].token {
                Token::Whitespace(_) | Token::LParen => true,
                Token::Word(word) => word.keyword == sqlparser::keywords::Keyword::VALUES,
                _ => false,
            };
        }
    }
}

/// Whether a subquery in `FROM` has a seal.
pub(crate) fn is_sealed(query: &ast::Query) -> bool {
    let mut body = &*query.body;
    let first = loop {
        body = match (&query.with, body) {
            (Some(with), _) => break &with.with_token,
            (_, SetExpr::Select(select)) => break &select.select_token,
            (_, SetExpr::Values(values)) if let Some(row) = values.rows.first() => break &row.opening_token,
            (_, SetExpr::Query(inner)) => return is_sealed(inner),
            (_, SetExpr::SetOperation { left, .. }) => left,
            _ => return false,
        };
    };
    first.0.span.start.line == MARKED_LINE
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_is_on_its_own_query_however_that_starts() {
        let queries = [
            "SELECT 1",
            "TABLE t",
            "VALUES (1) UNION SELECT 2",
            "WITH w AS (SELECT 1) TABLE w",
            "((SELECT 1) UNION SELECT 2) ORDER BY 1",
            "(WITH w AS (SELECT 1) TABLE w) LIMIT 1",
            "/* a remark */\n SELECT",
        ];
        for query in queries {
            for (item, expected) in [(sealed(query), true), (format!("({query})"), false)] {
                let text = format!("SELECT 'é/*{COMMENT}*/' FROM{item} v");
                let tree = crate::parse::query(&text).unwrap();
                let ast::TableFactor::Derived { subquery, .. } = &tree.body.as_select().unwrap().from[0].relation
                else {
                    panic!("{text} has no subquery")
                };
                assert_eq!((is_sealed(&tree), is_sealed(subquery)), (false, expected), "{text}");
                assert_eq!(without_seals(&text), format!("SELECT 'é/*{COMMENT}*/' FROM({query}) v"));
            }
        }
    }
}
