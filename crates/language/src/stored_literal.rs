//! The literals of a view or a named scenario, for a reader whose settings would make other dates of them.
//!
//! PostgreSQL reads a view's literals when the view is made. We keep its text, and the [`Dates`] that it was written under. Only the
//! binder knows whether a string is a date, so one that the reader would take for another is written out with those as its tag:
//!
//! ```text
//! started >= '2026-02-01'        started >= $stored_m_Europe_2fParis$2026-02-01$stored_m_Europe_2fParis$
//! ```
//!
//! That is the same string to SQL, and of no type yet. Where the two agree, the text stays as it is.

use exact::{DateOrder, Dates, MemberType, TimeZone, Type};
use sqlparser::ast;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::parse::tokens::{join_continued_strings, raw_tokens};
use crate::syntax::{ANSWER_FUNCTIONS, start};
use crate::{Rewritten, string_literal};

const HEAD: &str = "stored_";

/// A text that was written under some settings, as it has to be written for a reader with others.
pub fn with_literals_as_stored(text: &str, written: Dates, reader: Dates) -> String {
    let reader = reader.unambiguous();
    if written == reader {
        return text.to_owned();
    }
    let differs = |string: &str| {
        let mut parts = exact::array_members(string).into_iter().flatten().flatten().chain([string.to_owned()]);
        let types = [Type::Timestamptz, Type::Range(MemberType::Timestamptz)];
        parts.any(|part| types.iter().any(|&ty| written.read(&part, ty).ok() != reader.read(&part, ty).ok()))
    };
    // For each open parenthesis, whether it has the arguments of `what_if` or its kin, which are SQL themselves.
    let (mut open, mut is_after_call) = (vec![], false);
    replace_tokens(text, |token| {
        let is_call = matches!(token, Token::Word(word) if ANSWER_FUNCTIONS.contains(&&*word.value.to_lowercase()));
        let follows_call = std::mem::replace(&mut is_after_call, is_call);
        let string = match token {
            Token::LParen => return (open.push(follows_call), None).1,
            Token::RParen => return (open.pop(), None).1,
            Token::SingleQuotedString(it) | Token::EscapedStringLiteral(it) | Token::UnicodeStringLiteral(it) => it,
            Token::DollarQuotedString(it) if dates_in(it).is_none() => &it.value,
            _ => return None,
        };
        if open.last() == Some(&true) {
            let inner = with_literals_as_stored(string, written, reader);
            return (inner != *string).then(|| string_literal(&inner));
        }
        differs(string).then(|| format!("${0}${string}${0}$", tag(written)))
    })
}

/// The text as it is shown: with plain strings in the place of the tagged ones.
pub(crate) fn with_plain_literals(text: String) -> String {
    let text = crate::without_definitions(text);
    if !text.contains(HEAD) {
        return text;
    }
    replace_tokens(&text, |token| match token {
        Token::DollarQuotedString(it) => dates_in(it).map(|_| string_literal(&it.value)),
        _ => None,
    })
}

/// The settings under which a literal was written, if it tells them.
pub(crate) fn dates_of(literal: &ast::Value) -> Option<Dates> {
    if let ast::Value::DollarQuotedString(string) = literal { dates_in(string) } else { None }
}

fn tag(Dates { order, zone }: Dates) -> String {
    let spelled = |c: char| if c.is_ascii_alphanumeric() { c.to_string() } else { format!("_{:02x}", c as u32) };
    let order = if order == DateOrder::MonthFirst { 'm' } else { 'u' };
    format!("{HEAD}{order}_{}", String::from_iter(zone.to_string().chars().map(spelled)))
}

fn dates_in(string: &ast::DollarQuotedString) -> Option<Dates> {
    let mut parts = string.tag.as_ref()?.strip_prefix(HEAD)?.split('_');
    let order = match parts.next()? {
        "m" => DateOrder::MonthFirst,
        "u" => DateOrder::Unambiguous,
        _ => return None,
    };
    let mut zone = parts.next()?.to_owned();
    for part in parts {
        let (code, rest) = part.split_at_checked(2)?;
        zone.push(u8::from_str_radix(code, 16).ok()?.into());
        zone.push_str(rest);
    }
    Some(Dates { order, zone: TimeZone::parse(&zone).ok()? })
}

/// A text that has no tokens stays, to be refused by whoever parses it.
fn replace_tokens(text: &str, mut replacement: impl FnMut(&Token) -> Option<String>) -> String {
    let tokens = raw_tokens(text).and_then(|mut tokens| join_continued_strings(&mut tokens).map(|()| tokens));
    let tokens = tokens.into_iter().flatten().filter(|it| !matches!(it.token, Token::Whitespace(_)));
    let replaced = |TokenWithSpan { token, span }| Some((start(span)..span.end.column as u32, replacement(&token)?));
    Rewritten::of_spans(text, tokens.filter_map(replaced).collect()).text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_would_be_read_otherwise_is_tagged() {
        let written = Dates::from(TimeZone::parse("America/Port-au-Prince").unwrap());
        let text = "SELECT 'é', '2026-02-01 10:00+01' WHERE at IN ('2026-02-01', '{2026-02-02}')";
        let tagged = with_literals_as_stored(text, written, Dates::default());
        let tags = raw_tokens(&tagged).unwrap().into_iter().filter_map(|it| match it.token {
            Token::DollarQuotedString(string) => dates_in(&string),
            _ => None,
        });
        assert_eq!(Vec::from_iter(tags), [written; 2]);
        assert_eq!(with_plain_literals(tagged), text);
        assert_eq!(with_literals_as_stored(text, written, written), text);
    }
}
