//! `character(n)`: texts whose trailing spaces show, and count in no comparison.
//!
//! A value is held without them. In a `character(n)` the type tells how many there are, as a decimal's tells its scale. So its values
//! have no synonyms, and are keys, hashes and bounds just as texts are. Where lengths are mixed, the count is [hidden](crate::nested)
//! after the text, as a number's further zeros are:
//!
//! ```text
//! 'ab'::char(5)      ab            'ab   '::bpchar      ab␀3
//! ```

use crate::nested::code;
use crate::{Code, Error, Result, Type, Value};

/// PostgreSQL's input function for one of so many characters, or with 0 of any.
pub fn parse(text: &str, chars: u16) -> Result<Value> {
    let mut held = text.trim_end_matches(' ').to_owned();
    match (chars, text.len() - held.len()) {
        (0, 0) => {}
        (0, spaces) => code::push_hidden(itoa::Buffer::new().format(spaces), &mut held),
        _ if held.chars().nth(chars.into()).is_some() => {
            return Err(Error::new(Code::TEXT_TOO_LONG, format!("value too long for type character({chars})")));
        }
        _ => {}
    }
    Ok(Value::Text(held.into()))
}

/// The text that is held, with its spaces.
pub fn padded(held: &str, chars: u16) -> String {
    let text = code::canonical(held);
    let spaces = match chars {
        0 => held[text.len()..].replace('\0', "").parse().unwrap_or(0),
        _ => usize::from(chars).saturating_sub(text.chars().count()),
    };
    text.into_owned() + &" ".repeat(spaces)
}

/// What a cast to a type that is no `character` reads. Only `text` itself does without the spaces.
pub fn as_read_by(held: &str, chars: u16, to: Type) -> Value {
    Value::Text(if to == Type::Text { code::canonical(held).into() } else { padded(held, chars).into() })
}
