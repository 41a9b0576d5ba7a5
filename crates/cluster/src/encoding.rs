//! Records as bytes, with this crate's errors.

pub(crate) use format::encode;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    format::decode(bytes).map_err(|error| Error::Io(format!("a record cannot be read: {error}")))
}
