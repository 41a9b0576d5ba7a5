//! Views over a `COMPARE` without `BY`. Format 1's programs gave three columns for a key that is a number, and later ones give one.
//!
//! A view that hands all those columns on is found out when it is read, by its own. One that picks some by their places is not.

use exact::{Code, Error, Result};
use language::tokens::{is_word, raw_tokens};
use language::{Command, Statement};
use sqlparser::tokenizer::Token;

use crate::v1::{Body, Entry, Old};

pub(super) fn refuse_by_place(entry: &mut Entry, _: &Old) -> Result<()> {
    if let Body::View(view) = &mut entry.body
        && view.refusal.is_none()
        && picks_by_place(tables::View::as_written(&view.query))
    {
        let message = format!(
            "an earlier version made view \"{}\", and did not record the columns of its COMPARE",
            entry.table.name
        );
        let hint = "See that the lists of columns in its query, which pg_views has, still fit. Then make it again.";
        view.refusal = Some(Error::new(Code::new(b"55000"), message).with_hint(hint));
    }
    Ok(())
}

fn picks_by_place(query: &str) -> bool {
    let mut tokens = raw_tokens(&query.to_ascii_lowercase()).unwrap_or_default();
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let starts_a_query =
        |token: &Token| *token == Token::LParen || ["select", "table", "with"].iter().any(|word| is_word(token, word));
    let has_list = |it: Statement| matches!(it.command, Command::Select { select, .. } if select.has_column_list());
    tokens.windows(2).any(|pair| is_word(&pair[0].token, "compare") && starts_a_query(&pair[1].token))
        && Statement::parse(query).is_ok_and(has_list)
}
