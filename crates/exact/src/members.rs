//! The constants of an `IN` list.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Value;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Members(Arc<[Value]>);

impl std::ops::Deref for Members {
    type Target = [Value];
    fn deref(&self) -> &[Value] {
        &self.0
    }
}
impl From<Vec<Value>> for Members {
    fn from(values: Vec<Value>) -> Members {
        Members(values.into())
    }
}
impl FromIterator<Value> for Members {
    fn from_iter<I: IntoIterator<Item = Value>>(values: I) -> Members {
        Members(values.into_iter().collect())
    }
}
