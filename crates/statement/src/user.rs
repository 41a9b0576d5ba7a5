//! Who sends a statement, and what they may do.

use std::sync::Arc;

use exact::{Code, Error, Result};
use futures::future::BoxFuture;
use tables::{Entry, Kind};

/// Someone who has signed in.
#[derive(Clone, Debug, PartialEq)]
pub struct User {
    pub name: String,
    pub role: Role,
}

/// What a user may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// May ask, capture, and replace or drop their own captures.
    Analyst,
    /// May also create, load and drop tables, and replace or drop any capture.
    Administrator,
}

/// Tells the role that a session's user has at this moment. It fails if the user has been dropped.
pub type Authority = Arc<dyn Fn() -> BoxFuture<'static, Result<Role>> + Send + Sync>;

impl User {
    /// Whether they may drop or replace the entry as a `kind`.
    pub fn check_may_remove(&self, entry: &Entry, kind: Kind) -> Result<()> {
        entry.expect(kind)?;
        if self.role == Role::Administrator || entry.owner == self.name {
            return Ok(());
        }
        Err(Error::new(Code::NOT_PERMITTED, format!("must be owner of {kind} {}", entry.table.name))
            .with_hint(format!("Ask {} or an administrator.", entry.owner)))
    }
}
