//! Records as bytes, with this crate's errors.

pub(crate) use format::encode;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

/// This crate's own records are read in all earlier formats too. A node needs them to find its voters and its files before
/// anything can be migrated, so a field that is added to a stored one needs a default.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let version = if is_of_earlier_format(bytes) { format::version_of(bytes) } else { format::VERSION };
    format::decode_as(version, bytes).map_err(|error| Error::Io(format!("a record cannot be read: {error}")))
}

pub(crate) fn is_of_earlier_format(bytes: &[u8]) -> bool {
    format::EARLIER.contains(&format::version_of(bytes))
}
