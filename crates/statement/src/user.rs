//! Who sends a statement, and what they may do.

use exact::{Code, Error, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, ok};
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

/// Tells a session what roles users have at this moment.
pub trait Authority: Send + Sync {
    /// That of the session's user. It fails if the user has been dropped.
    fn own_role(&self) -> BoxFuture<'_, Result<Role>>;

    /// The key of the catalog's value that holds that role. Absent if the role cannot change.
    fn own_key(&self) -> Option<String>;

    /// False too if there is no such user.
    fn is_administrator<'a>(&'a self, user: &'a str) -> BoxFuture<'a, Result<bool>>;
}

/// Where there are no accounts, a user keeps her role, and knows nobody else's.
impl Authority for User {
    fn own_role(&self) -> BoxFuture<'_, Result<Role>> {
        ok(self.role).boxed()
    }

    fn own_key(&self) -> Option<String> {
        None
    }

    fn is_administrator<'a>(&'a self, user: &'a str) -> BoxFuture<'a, Result<bool>> {
        ok(user == self.name && self.role == Role::Administrator).boxed()
    }
}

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
