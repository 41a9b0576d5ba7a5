//! The columns that `INFER` makes of objects' keys.

use std::collections::HashMap;

use exact::{Code, Error, Result, Type};
use futures::TryStreamExt;
use lake::{Shape, places_of};
use language::{CopyOptions, Name};

use super::objects::chunks;
use super::{or_null, string_of};
use crate::delimited::Pieces;
use crate::files::{Notation, Typing};

/// As many as a table can have.
const MAX_KEYS: usize = 1600;
/// Of each key. Versions and codes are few, and amounts many.
const SPELLINGS_MAX: usize = 1000;

/// Each key so far.
pub(crate) struct Keys {
    all: Vec<(String, Values)>,
    are_listed: bool,
}

impl Keys {
    /// With no names listed, every key gets a column.
    pub fn new(listed: &[Name]) -> Keys {
        Keys {
            all: listed.iter().map(|name| (name.text.clone(), Values::new())).collect(),
            are_listed: !listed.is_empty(),
        }
    }

    pub async fn read(&mut self, bytes: Pieces, options: &CopyOptions) -> Result<()> {
        let mut chunks = chunks(bytes, options).await?;
        while let Some(chunk) = chunks.try_next().await? {
            for object in 0..chunk.len() {
                let on_line = |error: Error| Error {
                    message: format!("line {}: {}", chunk.line(object), error.message),
                    ..error
                };
                for (key, json) in chunk.pairs(object).map_err(on_line)? {
                    self.see(&key, or_null(json, options.null.as_deref())).map_err(on_line)?;
                }
            }
        }
        Ok(())
    }

    fn see(&mut self, key: &str, json: &str) -> Result<()> {
        let alike = || self.all.iter().position(|(name, _)| !places_of(name, &[key]).is_empty());
        let place = match self.all.iter().position(|(name, _)| name == key).or_else(alike) {
            Some(place) => place,
            None if self.are_listed => return Ok(()),
            None if self.all.len() == MAX_KEYS => {
                return Err(Error::new(Code::LIMIT_EXCEEDED, format!("the objects have more than {MAX_KEYS} keys")));
            }
            None => {
                self.all.push((key.to_owned(), Values::new()));
                self.all.len() - 1
            }
        };
        self.all[place].1.see(json);
        Ok(())
    }

    /// Each with the notice that is due.
    pub fn columns(self) -> impl Iterator<Item = Result<(String, Type, Option<String>)>> {
        self.all.into_iter().map(|(name, values)| values.settle(&name).map(|(ty, notice)| (name, ty, notice)))
    }
}

/// What a key's values have been so far.
struct Values {
    /// Of the numbers and the strings.
    typing: Typing,
    /// For the first numbers in strings, without their last zeros, how long each was with them.
    spellings: HashMap<String, usize>,
    /// Whether two strings spell one number, as the versions `"1.1"` and `"1.10"` do. Programs write a zero amount either way.
    has_twins: bool,
    has_numbers: bool,
    has_strings: bool,
    has_booleans: bool,
    has_documents: bool,
}

impl Values {
    fn new() -> Values {
        let typing = Typing::new(Notation::Json);
        Values {
            typing,
            spellings: HashMap::new(),
            has_twins: false,
            has_numbers: false,
            has_strings: false,
            has_booleans: false,
            has_documents: false,
        }
    }

    fn see(&mut self, json: &str) {
        match json.as_bytes()[0] {
            b'n' => {}
            b't' | b'f' => self.has_booleans = true,
            b'[' | b'{' => self.has_documents = true,
            b'"' => {
                self.has_strings = true;
                let text = string_of(json).unwrap_or_default();
                self.typing.see(&text);
                if self.spellings.len() < SPELLINGS_MAX
                    && !self.typing.is_settled()
                    && Shape::of(&text).ty().is_number()
                {
                    let number =
                        if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { &text };
                    self.has_twins |=
                        number != "0" && *self.spellings.entry(number.to_owned()).or_insert(text.len()) != text.len();
                }
            }
            _ => {
                self.has_numbers = true;
                let ty = Some(Shape::of(json).ty()).filter(|ty| ty.is_integer()).unwrap_or(Type::Numeric);
                self.typing.see_as(json, ty);
            }
        }
    }

    fn settle(&self, column: &str) -> Result<(Type, Option<String>)> {
        if self.has_documents || self.has_booleans {
            let is_mixed = self.has_documents || self.has_numbers || self.has_strings;
            return Ok((if is_mixed { Type::Jsonb } else { Type::Bool }, None));
        }
        // Programs write amounts and dates as strings. A string of mere digits is a code, or it would have been a number.
        if !self.has_numbers && !self.typing.has_amounts_or_dates() {
            return Ok((Type::Text, None));
        } else if !self.has_numbers && self.has_twins {
            return Ok((
                Type::Text,
                Some(format!("column \"{column}\" is text, since it spells one number in two ways, as versions do")),
            ));
        }
        let (ty, notice) = self.typing.settle(column)?;
        Ok((if ty == Type::Text && self.has_numbers { Type::Jsonb } else { ty }, notice))
    }
}
