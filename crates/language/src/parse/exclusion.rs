//! A frame's `EXCLUDE`, which `sqlparser` has no place for.
//!
//! Its tokens are taken out, and their words are carried in the name of the window that the definition builds on:
//! `(w ROWS 2 PRECEDING EXCLUDE TIES)` is parsed as `(w␀ties ROWS 2 PRECEDING)`. No name that is written has a NUL.

use exact::Exclusion;
use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan, Word};

use super::tokens::is_word;

const SEPARATOR: char = '\0';

const EXCLUSIONS: [(&str, Exclusion); 4] = [
    ("current row", Exclusion::CurrentRow),
    ("group", Exclusion::Group),
    ("ties", Exclusion::Ties),
    ("no others", Exclusion::NoOthers),
];

/// Moves each `EXCLUDE` into the name at the start of its parentheses.
pub(super) fn carry_in_names(tokens: &mut Vec<TokenWithSpan>) {
    if !tokens.iter().any(|token| is_word(&token.token, "exclude")) {
        return;
    }
    let mut open = Vec::new();
    for token in std::mem::take(tokens) {
        match token.token {
            Token::LParen => open.push(tokens.len()),
            Token::RParen
                if let Some(start) = open.pop()
                    && let Some(words) = take_exclusion(tokens) =>
            {
                let first = start + 1;
                if !matches!(&tokens[first].token, Token::Word(word) if word.keyword == Keyword::NoKeyword) {
                    let nameless = Word { value: String::new(), quote_style: None, keyword: Keyword::NoKeyword };
                    tokens.insert(first, TokenWithSpan::new(Token::Word(nameless), tokens[first].span));
                }
                if let Token::Word(name) = &mut tokens[first].token {
                    name.value = format!("{}{SEPARATOR}{words}", name.value);
                }
            }
            _ => {}
        }
        tokens.push(token);
    }
}

/// Takes off the `EXCLUDE` that the tokens end with, if they end with a frame that has one. Gives its other words.
fn take_exclusion(tokens: &mut Vec<TokenWithSpan>) -> Option<&'static str> {
    let (words, start) = EXCLUSIONS.iter().find_map(|(words, _)| {
        let start = tokens.len().checked_sub(words.split(' ').count() + 1)?;
        let ends_frame =
            ["preceding", "following", "row"].iter().any(|last| start > 0 && is_word(&tokens[start - 1].token, last));
        let mut expected = std::iter::once("exclude").chain(words.split(' '));
        (ends_frame
            && tokens[start..].iter().all(|token| expected.next().is_some_and(|word| is_word(&token.token, word))))
        .then_some((*words, start))
    })?;
    tokens.truncate(start);
    Some(words)
}

/// The window that a definition builds on, if any, and what its frame excludes.
pub(crate) fn base_and_exclusion(spec: &ast::WindowSpec) -> (Option<ast::Ident>, Exclusion) {
    let Some(name) = &spec.window_name else { return (None, Exclusion::NoOthers) };
    let (base, words) = name.value.split_once(SEPARATOR).unwrap_or((&name.value, "no others"));
    let exclusion =
        EXCLUSIONS.iter().find(|(known, _)| *known == words).map_or(Exclusion::NoOthers, |(_, found)| *found);
    ((!base.is_empty()).then(|| ast::Ident { value: base.to_owned(), ..name.clone() }), exclusion)
}

/// For a definition that has an `EXCLUDE`: its text, as a name that is printed just as it is.
pub(crate) fn with_exclusion_written(spec: &ast::WindowSpec) -> Option<ast::Ident> {
    let (_, words) = spec.window_name.as_ref()?.value.split_once(SEPARATOR)?;
    let plain = ast::WindowSpec { window_name: base_and_exclusion(spec).0, ..spec.clone() };
    Some(ast::Ident::new(format!("({plain} EXCLUDE {})", words.to_uppercase())))
}

/// The definition without the name of the window that it builds on. It keeps its `EXCLUDE`.
pub(crate) fn without_base(spec: &ast::WindowSpec) -> ast::WindowSpec {
    let carried = spec.window_name.as_ref().and_then(|name| Some(&name.value[name.value.find(SEPARATOR)?..]));
    ast::WindowSpec { window_name: carried.map(ast::Ident::new), ..spec.clone() }
}
