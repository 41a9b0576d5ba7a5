//! PostgreSQL's forms that `sqlparser` cannot read. They are refused by name, and not called mistakes.
//!
//! They are looked for only in a text that has failed to parse, so no statement that works can be taken for one.

use exact::Error;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::regroup::Paired;
use crate::syntax::start;

/// The refusal of the first such form among the tokens, if there is one.
pub(super) fn refusal(tokens: &[TokenWithSpan]) -> Option<Error> {
    let paired = Paired::if_any(tokens, &["using", "group", "substring", "recursive"])?;
    tokens.iter().enumerate().find_map(|(at, token)| {
        governor::checkpoint();
        let (form, hint) = form_at(&paired, at)?;
        Some(Error::unsupported(form).with_hint(hint).at(start(token.span)))
    })
}

/// The name of the form that begins here, and what to write in its place.
fn form_at(paired: &Paired, at: usize) -> Option<(&'static str, &'static str)> {
    let has = |at: usize, words: &[&str]| words.iter().zip(at..).all(|(word, at)| paired.is_any(at, &[word]));
    let is_name = |(first, last): (usize, usize)| first == last && matches!(paired.token(first), Token::Word(_));
    Some(if has(at, &["using"]) && matches!(paired.token(at + 1), Token::Lt | Token::Gt) {
        ("ORDER BY … USING", "Write ASC for <, and DESC for >.")
    } else if has(at, &["using"])
        && let Some(close) = paired.closer(at + 1)
        && has(close + 1, &["as"])
        && paired.items(at + 1, close).into_iter().all(is_name)
    {
        ("an alias after USING (…)", "Refer to the merged columns by their names alone.")
    } else if has(at, &["search", "depth", "first"]) || has(at, &["search", "breadth", "first"]) {
        ("SEARCH in a recursive query", "Carry a depth or a path in a column, and sort by that.")
    } else if has(at, &["cycle"]) && at > 0 && *paired.token(at - 1) == Token::RParen {
        ("CYCLE in a recursive query", "Write UNION in place of UNION ALL, or carry a path and test that.")
    } else if has(at, &["group", "by", "all"]) {
        ("GROUP BY ALL", "Leave out ALL, and list the keys.")
    } else if has(at, &["group", "by", "distinct"]) {
        ("GROUP BY DISTINCT", "List each set once, in GROUPING SETS.")
    } else if has(at, &["grouping", "sets"])
        && let Some(close) = paired.closer(at + 2)
        && paired.items(at + 2, close).into_iter().any(|(first, _)| has(first, &["grouping", "sets"]))
    {
        ("GROUPING SETS inside GROUPING SETS", "Move the inner sets to the outer list.")
    } else if has(at, &["substring"])
        && let Some(close) = paired.closer(at + 1)
    {
        let mut outermost = paired.outermost(at + 1, close);
        match outermost.find(|at| paired.is_any(*at, &["for", "similar"]) && !has(at + 1, &["to"]))? {
            at if has(at, &["similar"]) => ("substring(… SIMILAR …)", "Give a regular expression after FROM."),
            _ if outermost.any(|at| has(at, &["from"])) => ("substring(… FOR … FROM …)", "Write FROM before FOR."),
            _ => return None,
        }
    } else {
        return None;
    })
}
