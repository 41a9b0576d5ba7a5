//! Views over a `COMPARE` without `BY`. Format 1's programs gave three columns for a key that is a number, and later ones give one.
//!
//! `calls` records the columns that it had. Only if its question cannot be described, as when its capture is gone, does the text decide.

use exact::{Code, Error};
use language::tokens::{has_star, is_word, raw_tokens};
use language::{Command, Statement};
use sqlparser::tokenizer::Token;

use super::by_position::has_numbered_keys;

pub(crate) fn refusal(view: &str) -> Error {
    let message = format!("an earlier version made view \"{view}\", and did not record the columns of its question");
    let hint = "See that its query, which pg_views has, still takes the right ones. Then make it again.";
    Error::new(Code::new(b"55000"), message).with_hint(hint)
}

pub(crate) fn picks_by_place(query: &str) -> bool {
    let mut tokens = raw_tokens(&query.to_ascii_lowercase()).unwrap_or_default();
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let starts_a_query =
        |token: &Token| *token == Token::LParen || ["select", "table", "with"].iter().any(|word| is_word(token, word));
    let has_list = |it: Statement| matches!(it.command, Command::Select { select, .. } if select.has_column_list());
    let is_natural = tokens.iter().any(|it| is_word(&it.token, "natural"));
    let shows_all = tokens.get(1).is_some_and(|it| it.token == Token::Mul);
    let numbers_a_star = !shows_all
        && has_star(query) == Ok(true)
        && has_numbered_keys(tokens.iter().map(|it| it.token.clone()).collect());
    tokens.windows(2).any(|pair| is_word(&pair[0].token, "compare") && starts_a_query(&pair[1].token))
        && (is_natural || numbers_a_star || Statement::parse(query).is_ok_and(has_list))
}
