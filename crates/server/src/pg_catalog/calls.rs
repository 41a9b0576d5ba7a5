//! Calls of the server's functions, in a query that reads no relation.
//!
//! DataFusion is asked only for their values. With those written in their places, the query is an ordinary one:
//!
//! ```text
//! SELECT current_user, 0.1 + 0.2
//! SELECT (SELECT CAST('ada' AS text) AS "current_user"), 0.1 + 0.2
//! ```

use std::ops::Range;

use exact::Value;
use language::{Field, string_literal};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};

use super::{KEYWORD_FUNCTIONS, QUERY_BYTES_MAX, is_servers_function};

/// The outermost calls in a text.
pub struct Calls<'a> {
    text: &'a str,
    /// Each function's name, and the bytes of its call.
    found: Vec<(String, Range<usize>)>,
}

impl Calls<'_> {
    /// A word in a string or a comment is no call, nor is an alias.
    pub fn in_text(text: &str) -> Calls<'_> {
        let mut calls = Calls { text, found: vec![] };
        let mut words = text.split(|c: char| !c.is_alphanumeric() && c != '_');
        if text.len() > QUERY_BYTES_MAX || !words.any(|word| is_servers_function(&word.to_ascii_lowercase())) {
            return calls;
        }
        let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location().unwrap_or_default();
        tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
        let mut rest = &tokens[..];
        while let [before, after @ ..] = rest {
            let is_alias = matches!(&before.token, Token::Word(word) if word.keyword == Keyword::AS);
            rest = after;
            if let Some((name, length)) = call_at_start(after).filter(|_| !is_alias && before.token != Token::Period) {
                calls.found.push((name, offset(text, after[0].span.start)..offset(text, after[length - 1].span.end)));
                rest = &after[length..];
            }
        }
        calls
    }

    pub fn is_empty(&self) -> bool {
        self.found.is_empty()
    }

    /// The query whose one row has their values. Absent if one gives an array, which only DataFusion can go on with.
    pub fn query(&self) -> Option<String> {
        let items = self.found.iter().zip(1..).map(|((name, span), number)| {
            (name != "current_schemas").then(|| format!("{} AS call{number}", &self.text[span.clone()]))
        });
        Some(format!("SELECT {}", items.collect::<Option<Vec<_>>>()?.join(", ")))
    }

    /// The text with that row's values in their places. A subquery keeps the name that a call gives to its column.
    pub fn replaced_by(&self, fields: &[Field], values: &[Value]) -> String {
        let mut text = self.text.to_owned();
        for ((name, span), (field, value)) in self.found.iter().zip(fields.iter().zip(values)).rev() {
            let literal = value.to_text(field.ty).as_deref().map_or("NULL".to_owned(), string_literal);
            text.replace_range(span.clone(), &format!("(SELECT CAST({literal} AS {}) AS \"{name}\")", field.ty.name()));
        }
        text
    }
}

/// The name of the function that these tokens begin to call, and how many of them the call takes.
fn call_at_start(tokens: &[TokenWithSpan]) -> Option<(String, usize)> {
    let token = |at: usize| tokens.get(at).map(|token| &token.token);
    let word = |at| match token(at)? {
        Token::Word(word) if word.quote_style.is_none() => Some(word.value.to_ascii_lowercase()),
        _ => None,
    };
    let at = if word(0)? == "pg_catalog" && token(1) == Some(&Token::Period) { 2 } else { 0 };
    let name = word(at).filter(|name| is_servers_function(name))?;
    if token(at + 1) != Some(&Token::LParen) {
        return KEYWORD_FUNCTIONS.contains(&name.as_str()).then_some((name, at + 1));
    }
    let mut depth = 0;
    let closes = |place: &usize| {
        depth += i32::from(token(*place) == Some(&Token::LParen)) - i32::from(token(*place) == Some(&Token::RParen));
        depth == 0
    };
    Some((name, (at + 1..tokens.len()).find(closes)? + 1))
}

/// In bytes. A location counts lines and characters from 1.
fn offset(text: &str, Location { line, column }: Location) -> usize {
    let start: usize = text.split_inclusive('\n').take(line as usize - 1).map(str::len).sum();
    start + text[start..].chars().take(column as usize - 1).map(char::len_utf8).sum::<usize>()
}
