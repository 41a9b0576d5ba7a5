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
//!
//! The string is a user's, and must never become SQL. So its tag is one that it lacks, and the result is read again to prove that.

use exact::{DateOrder, Dates, Error, MemberType, Result, TimeZone, Type};
use sqlparser::ast;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::parse::SqlStrings;
use crate::parse::tokens::{join_continued_strings, raw_tokens};
use crate::syntax::start;
use crate::{Rewritten, string_literal};

const HEAD: &str = "stored_";
/// Lengthens a tag, after its order of dates.
const PADDING: char = 'x';

/// A statement that was written under some settings, as it has to be written for a reader with others. So too the statements of a
/// scenario, as a string of `what_if` has them.
pub fn with_literals_as_stored(text: &str, written: Dates, reader: Dates) -> Result<String> {
    let reader = reader.unambiguous();
    if written == reader {
        return Ok(text.to_owned());
    }
    let differs = |string: &str| {
        let mut parts = exact::array_members(string).into_iter().flatten().flatten().chain([string.to_owned()]);
        let types = [Type::Timestamptz, Type::Range(MemberType::Timestamptz)];
        parts.any(|part| types.iter().any(|&ty| written.read(&part, ty).ok() != reader.read(&part, ty).ok()))
    };
    let mut tokens = tokens_of(text);
    let (sql, mut replacements) = (SqlStrings::of(text, &tokens), vec![]);
    for TokenWithSpan { token, span } in &mut tokens {
        let string = match token {
            Token::SingleQuotedString(it) | Token::EscapedStringLiteral(it) | Token::UnicodeStringLiteral(it) => it,
            Token::DollarQuotedString(it) if dates_in(it).is_none() => &mut it.value,
            _ => continue,
        };
        let span = start(*span)..span.end.column as u32;
        if sql.has(span.start) {
            let inner = with_literals_as_stored(string, written, reader)?;
            if inner != *string {
                replacements.push((span, string_literal(&inner)));
                *token = Token::SingleQuotedString(inner);
            }
        } else if differs(string) {
            let tag = tag_for(string, written);
            replacements.push((span, format!("${tag}${string}${tag}$")));
            *token =
                Token::DollarQuotedString(ast::DollarQuotedString { value: std::mem::take(string), tag: Some(tag) });
        }
    }
    if replacements.is_empty() {
        return Ok(text.to_owned());
    }
    let tagged = Rewritten::of_spans(text, replacements).text;
    match tokens_of(&tagged).iter().map(|it| &it.token).eq(tokens.iter().map(|it| &it.token)) {
        true => Ok(tagged),
        false => Err(Error::internal("a stored text would change if its literals were given their time zone")),
    }
}

/// The text as it is shown: without seals and definitions, and with plain strings in the place of the tagged ones.
pub(crate) fn with_plain_literals(text: String) -> String {
    let text = crate::without_definitions(crate::without_seals(&text));
    if !text.contains(HEAD) {
        return text;
    }
    let plain = |TokenWithSpan { token, span }| match token {
        Token::DollarQuotedString(it) if dates_in(&it).is_some() => {
            Some((start(span)..span.end.column as u32, string_literal(&it.value)))
        }
        _ => None,
    };
    Rewritten::of_spans(&text, tokens_of(&text).into_iter().filter_map(plain).collect()).text
}

/// The settings under which a literal was written, if it tells them.
pub(crate) fn dates_of(literal: &ast::Value) -> Option<Dates> {
    if let ast::Value::DollarQuotedString(string) = literal { dates_in(string) } else { None }
}

/// A tag that tells these settings, and is nowhere in the string.
fn tag_for(string: &str, Dates { order, zone }: Dates) -> String {
    let spelled = |c: char| if c.is_ascii_alphanumeric() { c.to_string() } else { format!("_{:02x}", c as u32) };
    let order = if order == DateOrder::MonthFirst { 'm' } else { 'u' };
    let mut tag = format!("{HEAD}{order}_{}", String::from_iter(zone.to_string().chars().map(spelled)));
    while string.contains(&tag) {
        tag.insert(HEAD.len() + 1, PADDING);
    }
    tag
}

fn dates_in(string: &ast::DollarQuotedString) -> Option<Dates> {
    let mut parts = string.tag.as_ref()?.strip_prefix(HEAD)?.split('_');
    let order = match parts.next()?.trim_end_matches(PADDING) {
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

/// Without white space. A text that cannot be read has none, and stays to be refused by whoever parses it.
fn tokens_of(text: &str) -> Vec<TokenWithSpan> {
    let tokens = raw_tokens(text).and_then(|mut tokens| join_continued_strings(&mut tokens).map(|()| tokens));
    tokens.into_iter().flatten().filter(|it| !matches!(it.token, Token::Whitespace(_))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_would_be_read_otherwise_is_tagged() {
        let written = Dates::from(TimeZone::parse("America/Port-au-Prince").unwrap());
        let text = "SELECT 'é', '2026-02-01 10:00+01' WHERE at IN ('2026-02-01', '{2026-02-02}')";
        let tagged = with_literals_as_stored(text, written, Dates::default()).unwrap();
        let tags = raw_tokens(&tagged).unwrap().into_iter().filter_map(|it| match it.token {
            Token::DollarQuotedString(string) => dates_in(&string),
            _ => None,
        });
        assert_eq!(Vec::from_iter(tags), [written; 2]);
        assert_eq!(with_plain_literals(tagged), text);
        assert_eq!(with_literals_as_stored(text, written, written).unwrap(), text);
    }
}
