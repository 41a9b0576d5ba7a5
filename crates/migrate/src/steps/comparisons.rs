//! Views over a `COMPARE` without `BY`. Format 1's programs gave three columns for a key that is a number, and later ones give one.
//!
//! A view that hands all those columns on is found out later, by its own (`calls`). One that picks some by their places is not.

use exact::{Code, Error, Result};
use language::tokens::{has_star, is_reserved, is_word, raw_tokens};
use language::{Command, Statement};
use sqlparser::tokenizer::Token;

use super::by_position::has_numbered_keys;
use crate::v1::{Body, Entry, Old};

pub(super) fn refuse_by_place(entry: &mut Entry, _: &Old) -> Result<()> {
    if let Body::View(view) = &mut entry.body
        && view.refusal.is_none()
        && picks_by_place(tables::View::as_written(&view.query))
    {
        view.refusal = Some(refusal(&entry.table.name));
    }
    Ok(())
}

pub(crate) fn refusal(view: &str) -> Error {
    let message = format!("an earlier version made view \"{view}\", and did not record the columns of its question");
    let hint = "See that its query, which pg_views has, still takes the right ones. Then make it again.";
    Error::new(Code::new(b"55000"), message).with_hint(hint)
}

fn picks_by_place(query: &str) -> bool {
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

/// Whether any statement may take columns by their places, also inside its questions in parentheses.
pub(crate) fn may_go_by_place(statement: &str) -> bool {
    let all = raw_tokens(&statement.to_ascii_lowercase()).unwrap_or_default().into_iter().map(|it| it.token);
    let tokens = Vec::from_iter(all.filter(|token| !matches!(token, Token::Whitespace(_))));
    let is_alias = |token: &Token| {
        matches!(token, Token::Word(word) if word.quote_style.is_some() || !is_reserved(&word.value))
            && !["compare", "filter", "over", "values", "set"].iter().any(|word| is_word(token, word))
    };
    let has_list = (0..tokens.len()).any(|at| match &tokens[at..] {
        [Token::RParen, alias, Token::LParen, ..] => is_alias(alias) || is_word(alias, "as"),
        [Token::RParen, word, alias, Token::LParen, ..] => is_word(word, "as") && is_alias(alias),
        _ => false,
    });
    let numbers_a_star = tokens.get(1) != Some(&Token::Mul) && has_star(statement) == Ok(true);
    has_list
        || picks_by_place(statement)
        || tokens.iter().any(|token| is_word(token, "natural"))
        || (numbers_a_star && has_numbered_keys(tokens))
}
