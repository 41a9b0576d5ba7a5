//! JSON as it is written. The library tells whether a text is JSON, and reads its strings. What is here finds the parts of one that is.

use std::borrow::Cow;

use serde::de::IgnoredAny;

use super::code::Kind;
use super::{MAX_DEPTH, check_size, too_deep};
use crate::{Code, Error, Result, Value};

fn invalid(cause: serde_json::Error) -> Error {
    Error::new(Code::BAD_TEXT, "invalid input syntax for type json").with_hint(format!("The cause: {cause}."))
}

/// Fails unless it is JSON, and within the limit on depth.
pub fn check(text: &str) -> Result<()> {
    governor::checkpoint();
    serde_json::from_str::<IgnoredAny>(text).map_err(invalid)?;
    if text.len() <= 2 * MAX_DEPTH {
        return Ok(());
    }
    let mut depth = 0_usize;
    let is_too_deep = |token: &str| {
        depth = depth.wrapping_add_signed(step(token));
        depth > MAX_DEPTH
    };
    if Tokens(text).any(is_too_deep) { Err(too_deep()) } else { Ok(()) }
}

/// The `json` that has this text.
pub fn value(text: &str) -> Result<Value> {
    check_size(text.len())?;
    check(text).map(|()| Value::Text(text.into()))
}

/// Fails if it has a string that is no text. PostgreSQL takes such a `json`, but will not look into it.
pub fn check_strings(text: &str) -> Result<()> {
    if !text.contains("\\u") {
        return Ok(());
    }
    Tokens(text).filter(|token| token.starts_with('"')).try_for_each(|token| string(token).map(drop))
}

/// The text of a string's token.
pub fn string(token: &str) -> Result<Cow<'_, str>> {
    if !token.contains('\\') {
        return Ok(token[1..token.len() - 1].into());
    }
    let text: String = serde_json::from_str(token).map_err(invalid)?;
    if text.contains('\0') {
        let error = Error::new(Code::new(b"22P05"), "unsupported Unicode escape sequence");
        return Err(error.with_hint("\\u0000 cannot be converted to text."));
    }
    Ok(text.into())
}

/// That of the value with which it begins.
pub fn kind(text: &str) -> Kind {
    match text.as_bytes().first() {
        Some(b'"') => Kind::String,
        Some(b'[') => Kind::List,
        Some(b'{') => Kind::Object,
        Some(b't' | b'f') => Kind::Bool,
        Some(b'n') | None => Kind::Null,
        _ => Kind::Number,
    }
}

/// How much deeper it is after this token.
fn step(token: &str) -> isize {
    match token.as_bytes()[0] {
        b'[' | b'{' => 1,
        b']' | b'}' => -1,
        _ => 0,
    }
}

/// The brackets and scalars of a text that is JSON.
pub struct Tokens<'a>(pub &'a str);

impl<'a> Iterator for Tokens<'a> {
    type Item = &'a str;

    #[inline]
    fn next(&mut self) -> Option<&'a str> {
        self.skip_separators();
        let bytes = self.0.as_bytes();
        let end = match bytes.first()? {
            b'[' | b'{' | b']' | b'}' => 1,
            b'"' => {
                let mut at = 1;
                loop {
                    at += memchr::memchr2(b'"', b'\\', &bytes[at..]).expect("a string ends");
                    if bytes[at] == b'"' {
                        break at + 1;
                    }
                    at += 2;
                }
            }
            _ => bytes.iter().position(|byte| matches!(byte, 0..=b' ' | b',' | b']' | b'}')).unwrap_or(bytes.len()),
        };
        let token;
        (token, self.0) = self.0.split_at(end);
        Some(token)
    }
}

impl<'a> Tokens<'a> {
    #[inline]
    fn skip_separators(&mut self) {
        self.0 = &self.0[self.0.bytes().take_while(|byte| matches!(byte, 0..=b' ' | b',' | b':')).count()..];
    }

    /// Whether the list or object ends here. Its bracket is then passed.
    pub fn closes(&mut self) -> bool {
        self.skip_separators();
        self.0.starts_with([']', '}']) && self.next().is_some()
    }

    fn whole_value(&mut self) -> &'a str {
        self.skip_separators();
        let (from, mut depth) = (self.0, 0);
        self.find(|token| {
            depth += step(token);
            depth == 0
        });
        &from[..from.len() - self.0.len()]
    }
}

/// The elements of a list, or the keys and values of an object by turns.
pub fn parts(container: &str) -> impl Iterator<Item = &str> {
    let mut tokens = Tokens(&container[1..]);
    std::iter::from_fn(move || (!tokens.closes()).then(|| tokens.whole_value())).fuse()
}

type Pair<'a> = (Cow<'a, str>, &'a str);

/// Each key of the object that a text has, with its value as it is written. None, if the text has some other JSON.
pub fn json_pairs(text: &str) -> Result<Option<Vec<Pair<'_>>>> {
    check(text)?;
    let text = text.trim_ascii();
    let pairs = || itertools::Itertools::tuples(parts(text)).map(|(key, value)| Ok((string(key)?, value))).collect();
    (kind(text) == Kind::Object).then(pairs).transpose()
}
