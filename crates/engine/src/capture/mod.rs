//! Making captures.

use serde::{Deserialize, Serialize};

/// What a capture's manifest holds besides its relations.
#[derive(Serialize, Deserialize)]
pub(crate) struct Capture {}
