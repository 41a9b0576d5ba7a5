//! Functions of text. Positions count characters from 1, and only ASCII has case, as in the C locale.

use super::like::Pattern;
use super::mistyped;
use crate::{Code, Error, Function, Result, Type, Value};

/// The longest text that a function makes. PostgreSQL's limit is a gigabyte, which a node could not spare.
pub(crate) const MAX_TEXT_BYTES: usize = 1 << 24;

pub(super) fn apply(function: &Function, args: &[Value]) -> Result<Value> {
    use Function::*;
    use Value::{Bool, Int, Text};
    let optional = |rest: &'_ [Value], default: &str| match rest {
        [Text(given)] => given.to_string(),
        _ => default.to_string(),
    };
    let made: String = match (function, args) {
        (Like | ILike, [Text(text), Text(pattern), escape @ ..]) => {
            return Pattern::test(text, pattern, &optional(escape, "\\"), *function == ILike).map(Bool);
        }
        (StartsWith, [Text(text), Text(prefix)]) => return Ok(Bool(text.starts_with(&**prefix))),
        (Length, [Text(text)]) => return Ok(Int(length(text))),
        (OctetLength, [Text(text)]) => return Ok(Int(text.len() as i64)),
        (Ascii, [Text(text)]) => return Ok(Int(text.chars().next().map_or(0, |first| first as i64))),
        (Position, [Text(text), Text(part)]) => {
            return Ok(Int(text.find(&**part).map_or(0, |at| length(&text[..at]) + 1)));
        }
        (Append, [Text(a), Text(b)]) => {
            allowed(1, a.len() + b.len())?;
            [&**a, b].concat()
        }
        (Lower, [Text(text)]) => text.to_ascii_lowercase(),
        (Upper, [Text(text)]) => text.to_ascii_uppercase(),
        (InitCap, [Text(text)]) => capitalize(text),
        (Md5, [Text(text)]) => format!("{:x}", md5::compute(text.as_bytes())),
        (Reverse, [Text(text)]) => text.chars().rev().collect(),
        (Substring, [Text(_), Int(_), Int(..0)]) => {
            return Err(Error::new(Code::new(b"22011"), "negative substring length not allowed"));
        }
        (Substring, [Text(text), Int(from), Int(count)]) => slice(text, from - 1, from - 1 + count).into(),
        (Substring, [Text(text), Int(from)]) => slice(text, from - 1, i64::MAX).into(),
        (Left, [Text(text), Int(count)]) => {
            slice(text, 0, if *count < 0 { length(text) + count } else { *count }).into()
        }
        (Right, [Text(text), Int(count)]) => {
            slice(text, if *count < 0 { -count } else { length(text) - count }, i64::MAX).into()
        }
        (Trim | TrimLeft | TrimRight, [Text(text), unwanted @ ..]) => {
            let unwanted = optional(unwanted, " ");
            let is_unwanted = |c| {
                governor::checkpoint();
                unwanted.contains(c)
            };
            let text = if *function == TrimRight { text } else { text.trim_start_matches(is_unwanted) };
            (if *function == TrimLeft { text } else { text.trim_end_matches(is_unwanted) }).into()
        }
        (Replace, [Text(text), Text(from), _]) if from.is_empty() => text.to_string(),
        (Replace, [Text(text), Text(from), Text(to)]) => joined(text.split(&**from), to)?,
        (Translate, [Text(text), Text(from), Text(to)]) => translate(text, from, to)?,
        (SplitPart, [Text(text), Text(delimiter), Int(place)]) => split_part(text, delimiter, *place)?.into(),
        (PadLeft | PadRight, [Text(text), Int(width), fill @ ..]) => {
            let (text, missing) = (slice(text, 0, *width), allowed(width - length(text), 1)?);
            let padding: String = optional(fill, " ").chars().cycle().take(missing).collect();
            if *function == PadLeft { padding + text } else { text.to_string() + &padding }
        }
        (Repeat, [Text(text), Int(count)]) => text.repeat(allowed(*count, text.len())?),
        (Chr, [Int(code)]) => character(*code)?.into(),
        (Unpadded, [Text(text)]) if text.ends_with(' ') => {
            let hint = "Cast it to varchar if its spaces are to be ignored, or to text if they are to count.";
            return Err(Error::unsupported("a text with trailing spaces beside a character").with_hint(hint));
        }
        (Unpadded, [Text(text)]) => text.to_string(),
        (Varchar { chars, cut }, [Text(text)]) => {
            let kept = slice(text, 0, (*chars).into());
            if !cut && text[kept.len()..].bytes().any(|byte| byte != b' ') {
                return Err(Error::new(
                    Code::TEXT_TOO_LONG,
                    format!("value too long for type character varying({chars})"),
                ));
            }
            kept.into()
        }
        _ => return Err(mistyped(function, args)),
    };
    Ok(Text(made.into()))
}

/// The texts of the values that are not NULL, with a separator between them.
pub(super) fn join(values: &[Value], types: &[Type], separator: &str) -> Result<String> {
    joined(values.iter().zip(types).filter_map(|(value, ty)| value.to_text(*ty)), separator)
}

fn joined(parts: impl Iterator<Item = impl AsRef<str>>, separator: &str) -> Result<String> {
    let mut whole = String::new();
    for (place, part) in parts.enumerate() {
        governor::checkpoint();
        if place > 0 {
            whole.push_str(separator);
        }
        whole.push_str(part.as_ref());
        allowed(1, whole.len())?;
    }
    Ok(whole)
}

fn translate(text: &str, from: &str, to: &str) -> Result<String> {
    let translated = text.chars().filter_map(|c| {
        governor::checkpoint();
        from.find(c).map_or(Some(c), |at| to.chars().nth(from[..at].chars().count()))
    });
    let translated: String = translated.collect();
    allowed(1, translated.len()).map(|_| translated)
}

fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// The characters from `start` up to `end`, counted from 0, as far as there are any.
fn slice(text: &str, start: i64, end: i64) -> &str {
    let offset = |place: i64| text.char_indices().nth(place.max(0) as usize).map_or(text.len(), |(offset, _)| offset);
    &text[offset(start)..offset(end.max(start))]
}

/// A count of repetitions, if they are not too long together.
pub(super) fn allowed(count: i64, each_bytes: usize) -> Result<usize> {
    let count = count.max(0) as usize;
    if count * each_bytes > MAX_TEXT_BYTES {
        Err(Error::new(Code::new(b"54000"), "requested length too large"))
    } else {
        Ok(count)
    }
}

fn capitalize(text: &str) -> String {
    let mut in_word = false;
    let recase = |c: char| {
        let continues = std::mem::replace(&mut in_word, c.is_ascii_alphanumeric());
        if continues { c.to_ascii_lowercase() } else { c.to_ascii_uppercase() }
    };
    text.chars().map(recase).collect()
}

fn split_part<'a>(text: &'a str, delimiter: &str, place: i64) -> Result<&'a str> {
    let parts: Vec<&str> = if delimiter.is_empty() {
        vec![text]
    } else {
        text.split(delimiter).inspect(|_| governor::checkpoint()).collect()
    };
    let index = match place {
        0 => return Err(Error::new(Code::BAD_ARGUMENT, "field position must not be zero")),
        1.. => place - 1,
        _ => parts.len() as i64 + place,
    };
    Ok(usize::try_from(index).ok().and_then(|index| parts.get(index)).unwrap_or(&""))
}

fn character(code: i64) -> Result<char> {
    if code < 0 {
        return Err(Error::new(Code::BAD_ARGUMENT, "character number must be positive"));
    }
    (char::from_u32(code as u32).filter(|_| code > 0))
        .ok_or_else(|| Error::new(Code::new(b"54000"), format!("requested character not valid for encoding: {code}")))
}
