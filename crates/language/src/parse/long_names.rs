//! Names of over 63 bytes, which PostgreSQL truncates.
//!
//! Earlier versions kept them whole, and what they stored must stay in reach. So the parser truncates nothing. A client's
//! statement is written out first, when it is known which of its long names are stored, and the others are cut there.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::ops::Range;

use sqlparser::ast::DollarQuotedString;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::call_sites::{SqlStrings, may_be_answer_function};
use super::tokens::raw_tokens;
use crate::syntax::start;
use crate::{Rewritten, quote, string_literal};

const NAME_BYTES_MAX: usize = 63;
/// How deep in each other's strings the calls of `what_if` and its kin are looked for.
const STRING_DEPTH_MAX: usize = 8;

/// As much of a name as PostgreSQL keeps.
pub fn truncated(name: &str) -> &str {
    &name[..name.floor_char_boundary(NAME_BYTES_MAX)]
}

/// PostgreSQL's words for it.
pub fn notice_of_truncation(name: &str) -> String {
    format!("identifier \"{name}\" will be truncated to \"{}\"", truncated(name))
}

/// The long names in a text, and in the strings that it gives to `what_if` and its kin.
pub fn long_names(text: &str) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    replacements(text, STRING_DEPTH_MAX, &mut |name| {
        names.insert(name.to_owned());
        false
    });
    names
}

/// The text with these of its long names truncated.
pub fn with_names_truncated(text: &str, names: &BTreeSet<String>) -> Rewritten {
    Rewritten::of_spans(text, replacements(text, STRING_DEPTH_MAX, &mut |name| names.contains(name)))
}

/// Whether a statement of these tokens may have a long name.
pub(super) fn may_have_one<'t>(mut tokens: impl Iterator<Item = &'t Token>) -> bool {
    let mut has_call = false;
    tokens.any(|token| {
        has_call |= may_be_answer_function(token);
        let text = if let Token::Word(word) = token { Some(&*word.value) } else { string(token).filter(|_| has_call) };
        text.is_some_and(|text| text.len() > NAME_BYTES_MAX)
    })
}

fn replacements(text: &str, depth: usize, is_cut: &mut dyn FnMut(&str) -> bool) -> Vec<(Range<u32>, String)> {
    let tokens = raw_tokens(text).unwrap_or_default();
    // Most strings have no long name, and then the text is not parsed.
    let sql = LazyCell::new(|| SqlStrings::of(text, &tokens));
    let has_one = |inner: &&str| {
        depth > 0 && inner.len() > NAME_BYTES_MAX && !replacements(inner, depth - 1, &mut |_| true).is_empty()
    };
    let mut replaced = Vec::new();
    for TokenWithSpan { token, span } in &tokens {
        governor::checkpoint();
        let span = start(*span)..span.end.column as u32;
        match token {
            Token::Word(word) if word.value.len() > NAME_BYTES_MAX => {
                let name =
                    if word.quote_style.is_some() { word.value.clone() } else { word.value.to_ascii_lowercase() };
                replaced.extend(is_cut(&name).then(|| (span, quote(truncated(&name)))));
            }
            _ if let Some(inner) = string(token).filter(has_one).filter(|_| sql.has(span.start)) => {
                let inner = Rewritten::of_spans(inner, replacements(inner, depth - 1, is_cut));
                replaced.extend(inner.is_changed().then(|| (span, format!(" {}", string_literal(&inner.text)))));
            }
            _ => {}
        }
    }
    replaced
}

pub(super) fn string(token: &Token) -> Option<&str> {
    match token {
        Token::SingleQuotedString(text)
        | Token::EscapedStringLiteral(text)
        | Token::DollarQuotedString(DollarQuotedString { value: text, .. }) => Some(text),
        _ => None,
    }
}
