//! What a text's tokens tell of its dates, for a statement that is stored before it is bound.

use exact::DateOrder;
use itertools::Itertools;
use sqlparser::tokenizer::Token;

use super::tokens::raw_tokens;

/// Of SQL in strings.
const MAX_DEPTH: usize = 16;

fn is_word(token: &Token, wanted: &str) -> bool {
    matches!(token, Token::Word(word) if word.value.eq_ignore_ascii_case(wanted))
}

fn is_type(token: &Token) -> bool {
    ["date", "timestamp", "timestamptz"].iter().any(|name| is_word(token, name))
}

fn tokens(text: &str) -> Vec<Token> {
    let tokens = raw_tokens(text).into_iter().flatten().map(|it| it.token);
    let continued = |first: Token, next: Token| match string_of(&first).zip(string_of(&next)) {
        Some((start, rest)) => Ok(Token::SingleQuotedString([start, rest].concat())),
        None => Err((first, next)),
    };
    tokens.filter(|token| !matches!(token, Token::Whitespace(_))).coalesce(continued).collect()
}

fn string_of(token: &Token) -> Option<&str> {
    match token {
        Token::SingleQuotedString(text)
        | Token::EscapedStringLiteral(text)
        | Token::UnicodeStringLiteral(text)
        | Token::NationalStringLiteral(text) => Some(text),
        Token::DollarQuotedString(text) => Some(&text.value),
        _ => None,
    }
}

/// A date such as 01/04/2026 in a string, which may be an array, or SQL with strings of its own.
pub fn ordered_date_in_string(string: &str) -> Option<String> {
    in_string(string, MAX_DEPTH)
}

/// Such a date in one of a statement's strings, unless it is given to a function that takes a format.
pub fn ordered_date_in_statement(text: &str) -> Option<String> {
    in_statement(text, MAX_DEPTH)
}

fn in_string(string: &str, depth_left: usize) -> Option<String> {
    let unescaped = string.replace('\\', "");
    let mut parts = unescaped.split('"').chain(unescaped.split(['\'', '"', '$', '{', '}', ',']));
    let date = parts.find(|part| DateOrder::matters_to(part)).map(str::to_owned);
    date.or_else(|| in_statement(string, depth_left.checked_sub(1)?))
}

fn in_statement(text: &str, depth_left: usize) -> Option<String> {
    let tokens = tokens(&format!(";{text}"));
    let casts_to_text = |it: &&Token| matches!(it, Token::DoubleColon | Token::Word(_)) && !is_type(it);
    tokens.windows(3).enumerate().find_map(|(at, three)| {
        let next = || tokens[at + 3..].iter().find(|it| !casts_to_text(it));
        let has_format = three[1] == Token::LParen
            && ["to_date", "to_timestamp"].iter().any(|name| is_word(&three[0], name))
            && matches!(next(), Some(Token::Comma | Token::StringConcat | Token::LParen));
        in_string(string_of(&three[2]).filter(|_| !has_format)?, depth_left)
    })
}

/// Whether a statement, or SQL in one of its strings, casts anything but a literal to a date or a timestamp.
pub fn casts_to_date(text: &str) -> bool {
    let mut texts = vec![text.to_owned()];
    (0..MAX_DEPTH).any(|_| {
        let mut tokens: Vec<_> = texts.iter().flat_map(|text| tokens(&format!(";{text}"))).collect();
        tokens.retain(|token| *token != Token::Period && !is_word(token, "pg_catalog"));
        texts = tokens.iter().filter_map(string_of).map(str::to_owned).collect();
        tokens.windows(4).any(|four| match four {
            [_, Token::LParen, Token::Number(..), Token::RParen] => false,
            [ty, Token::LParen, ..] => is_type(ty),
            [_, value, Token::DoubleColon, ty] => is_type(ty) && string_of(value).is_none(),
            [before, value, cast, ty] => {
                // `AS` takes all that stands before it, which may only end in a string. An interval or a zone ends no text.
                let is_whole = matches!(before, Token::LParen | Token::Comma)
                    || ["select", "interval", "zone"].iter().any(|word| is_word(before, word));
                is_type(ty) && is_word(cast, "as") && !(is_whole && string_of(value).is_some())
            }
            _ => false,
        })
    })
}
