//! How a view's query may depend on the order of a relation's columns. This goes by its tokens, and errs towards more.

use exact::Result;
use language::Mention;
use language::tokens::{has_star, is_reserved, raw_tokens, start};
use sqlparser::tokenizer::Token;

/// What a query may do with a relation's columns by their positions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ByPosition {
    /// It takes each by its name.
    Never,
    /// A `*` hands them on, under their names.
    Shown,
    /// Besides, a set operator, a comparison of rows or an `INSERT` pairs them with others, or a key is a number.
    Matched,
    /// A list of aliases gives them other names.
    Renamed,
}

impl ByPosition {
    /// For a mention in a view's query. If that is in a question, `in_question` tells whether the question has a `*`.
    pub fn of(mention: &Mention, query: &str, in_question: Option<bool>) -> Result<ByPosition> {
        let has_star = in_question.map_or_else(|| has_star(tables::View::as_written(query)), Ok)?;

        let mut spanned = raw_tokens(query)?;
        spanned.retain(|token| !matches!(token.token, Token::Whitespace(_)));
        let after = spanned.iter().take_while(|token| start(token.span) < mention.end()).count();
        let tokens = Tokens(spanned.into_iter().map(|token| token.token).collect());
        let mut places = 0..tokens.0.len();
        Ok(if tokens.starts_aliases(after + usize::from(tokens.is_among(after, "as"))) {
            ByPosition::Renamed
        } else if !has_star {
            ByPosition::Never
        } else if places.clone().any(|at| tokens.starts_aliases(at) || tokens.ends_aliases_of_with(at)) {
            ByPosition::Renamed
        } else if places.any(|at| tokens.pairs_columns(at) || tokens.starts_numbered_keys(at)) {
            ByPosition::Matched
        } else {
            ByPosition::Shown
        })
    }
}

/// Whether a query with these tokens may group or sort by a column's number.
pub fn has_numbered_keys(tokens: Vec<Token>) -> bool {
    let tokens = Tokens(tokens);
    (0..tokens.0.len()).any(|at| tokens.starts_numbered_keys(at))
}

struct Tokens(Vec<Token>);

impl Tokens {
    fn at(&self, at: usize) -> &Token {
        self.0.get(at).unwrap_or(&Token::EOF)
    }

    fn is_among(&self, at: usize, words: &str) -> bool {
        matches!(self.at(at), Token::Word(word)
            if word.quote_style.is_none() && words.split(' ').any(|other| word.value.eq_ignore_ascii_case(other)))
    }

    fn is_name(&self, at: usize) -> bool {
        matches!(self.at(at), Token::Word(word) if word.quote_style.is_some() || !is_reserved(&word.value.to_lowercase()))
            && !self.is_among(at, "by between filter over if")
    }

    /// Whether `q (a, b)` starts here, after an item of `FROM`.
    fn starts_aliases(&self, at: usize) -> bool {
        let before = at.wrapping_sub(1);
        (*self.at(before) == Token::RParen || self.is_name(before) || self.is_among(before, "as"))
            && self.is_name(at)
            && *self.at(at + 1) == Token::LParen
            && self.is_name(at + 2)
    }

    /// Whether the list of `WITH q (a, b) AS (…)` ends here.
    fn ends_aliases_of_with(&self, at: usize) -> bool {
        *self.at(at) == Token::RParen
            && self.is_among(at + 1, "as")
            && (*self.at(at + 2) == Token::LParen || self.is_among(at + 2, "materialized not"))
    }

    fn pairs_columns(&self, at: usize) -> bool {
        use Token::{Eq, Gt, GtEq, Lt, LtEq, Neq};
        let compares = self.is_among(at, "in any some all") || matches!(self.at(at), Eq | Neq | Lt | LtEq | Gt | GtEq);
        let inside = (at + 1..).take_while(|at| compares && *self.at(*at) == Token::LParen).count() + at + 1;
        self.is_among(at, "union intersect except insert")
            || (inside > at + 1
                && self.is_among(inside, "select table with")
                && (self.may_list_all(inside) || self.0.windows(2).any(|pair| pair == [Token::Period, Token::Mul])))
    }

    /// Whether the query that this token belongs to may have a `*` among its own columns.
    fn may_list_all(&self, at: usize) -> bool {
        let nesting = |at: usize| i32::from(*self.at(at) == Token::LParen) - i32::from(*self.at(at) == Token::RParen);
        let mut depth = 0;
        let select = (0..=at).rev().find(|at| {
            depth += nesting(*at);
            depth > 0 || (depth == 0 && self.is_among(*at, "select table"))
        });
        let Some(select) = select.filter(|at| self.is_among(*at, "select")) else { return true };
        let mut list = (select + 1..self.0.len()).take_while(|at| {
            depth += nesting(*at);
            depth > 0 || (depth == 0 && (!self.is_among(*at, "from") || self.is_among(at - 1, "distinct")))
        });
        list.any(|at| {
            let ends_item = *self.at(at + 1) == Token::Comma || self.is_among(at + 1, "from");
            *self.at(at) == Token::Mul && (ends_item || *self.at(at - 1) == Token::Period)
        })
    }

    /// Whether the keys of an `ORDER BY`, a `GROUP BY` or a `DISTINCT ON` follow, and one may be a position.
    fn starts_numbered_keys(&self, at: usize) -> bool {
        let is_number = |at: usize| {
            matches!(self.at(at), Token::Number(..))
                && (matches!(self.at(at - 1), Token::Comma | Token::LParen) || self.is_among(at - 1, "by"))
        };
        (self.is_among(at, "by") || (self.is_among(at, "distinct") && self.is_among(at + 1, "on")))
            && (at + 1..self.0.len()).take_while(|at| !self.is_among(*at, "select from by")).any(is_number)
            && self.may_list_all(at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_counts_only_in_a_query_with_a_star_of_its_own() {
        for (query, expected) in [
            ("SELECT a, count(*), b * 2 FROM (SELECT * FROM s.r) q GROUP BY 1", ByPosition::Shown),
            ("SELECT a FROM (SELECT * FROM s.r) q WHERE b = (SELECT max(b) FROM s.r)", ByPosition::Shown),
            ("SELECT a FROM (SELECT * FROM s.r ORDER BY 1 LIMIT 1) q", ByPosition::Matched),
            ("SELECT a IS DISTINCT FROM b, q.* FROM s.r q ORDER BY 2", ByPosition::Matched),
            ("SELECT DISTINCT ON (1) * FROM s.r", ByPosition::Matched),
            ("(SELECT * FROM s.r) ORDER BY 1", ByPosition::Matched),
            ("SELECT 1 WHERE (1, 2) IN (SELECT * FROM s.r)", ByPosition::Matched),
            ("SELECT 1 WHERE (1, 2) IN ((SELECT * FROM s.r))", ByPosition::Matched),
        ] {
            let mention = &Mention::all_in(query).unwrap()[0];
            assert_eq!(ByPosition::of(mention, query, None).unwrap(), expected, "{query}");
        }
    }
}
