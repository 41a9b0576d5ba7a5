//! The columns that `INFER` makes of objects' keys.

use exact::{Code, Dates, Error, Result, Type};
use futures::TryStreamExt;
use lake::{Shape, places_of};
use language::{CopyOptions, Name};

use super::objects::chunks;
use crate::delimited::Pieces;

/// As many as a table can have.
const MAX_KEYS: usize = 1600;

/// Each key so far, with the type that holds its values unless all are null.
pub(crate) struct Keys {
    all: Vec<(String, Option<Type>)>,
    are_listed: bool,
}

impl Keys {
    /// With no names listed, every key gets a column.
    pub fn new(listed: &[Name]) -> Keys {
        Keys { all: listed.iter().map(|name| (name.text.clone(), None)).collect(), are_listed: !listed.is_empty() }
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
                    self.see(&key, json).map_err(on_line)?;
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
                self.all.push((key.to_owned(), None));
                self.all.len() - 1
            }
        };
        let own = match json.as_bytes()[0] {
            b'n' => return Ok(()),
            b't' | b'f' => Type::Bool,
            b'[' | b'{' => Type::Jsonb,
            b'"' => {
                let text = Dates::default().read_json(json, Type::Text)?.to_text(Type::Text).unwrap_or_default();
                Some(Shape::of(&text).ty()).filter(|ty| ty.is_moment()).unwrap_or(Type::Text)
            }
            _ => Some(Shape::of(json).ty()).filter(|ty| ty.is_integer()).unwrap_or(Type::Numeric),
        };
        let so_far = self.all[place].1.get_or_insert(own);
        let are_strings = [*so_far, own].iter().all(|ty| ty.is_moment() || *ty == Type::Text);
        *so_far = so_far.common(own).unwrap_or(if are_strings { Type::Text } else { Type::Jsonb });
        Ok(())
    }

    pub fn columns(self) -> impl Iterator<Item = (String, Type)> {
        self.all.into_iter().map(|(name, ty)| (name, ty.unwrap_or(Type::Text)))
    }
}
