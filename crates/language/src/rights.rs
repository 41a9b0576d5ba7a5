//! The statements about who may do what, and `COMMENT ON`, which like them changes nothing but an object's description.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Kind, Name};

/// The grantee that stands for every user.
pub const PUBLIC: &str = "public";

/// What can be granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Privilege {
    Select,
    Insert,
    Update,
    Delete,
    Truncate,
    /// Of a schema or a named scenario.
    Usage,
    /// In a schema.
    Create,
    Execute,
}

impl Privilege {
    /// Those that mean something for this kind of object.
    pub fn all_on(kind: Kind) -> &'static [Privilege] {
        use Privilege::*;
        match kind {
            Kind::Table => &[Select, Insert, Update, Delete, Truncate],
            Kind::View | Kind::Capture => &[Select],
            Kind::Scenario => &[Usage],
            Kind::Schema => &[Usage, Create],
            Kind::Function => &[Execute],
        }
    }
}

impl fmt::Display for Privilege {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_uppercase())
    }
}

/// Something that has a name. As in PostgreSQL, `TABLE` will do for a view or a capture.
#[derive(Clone, Debug)]
pub struct Object {
    pub kind: Kind,
    pub name: Name,
}

/// A statement that changes an object's owner, grants or comments.
#[derive(Clone, Debug)]
pub enum Annotate {
    Privileges(PrivilegeChange),
    /// `ALTER kind name OWNER TO role`
    Owner {
        object: Object,
        to: Name,
    },
    /// `REASSIGN OWNED BY role, … TO role`
    Reassign {
        from: Vec<Name>,
        to: Name,
    },
    /// `COMMENT ON kind name IS '…'`
    Comment {
        object: Object,
        column: Option<Name>,
        text: Option<String>,
    },
}

/// `GRANT privilege, … ON objects TO role, …`, or `REVOKE`.
#[derive(Clone, Debug)]
pub struct PrivilegeChange {
    pub is_revoke: bool,
    /// Empty for `ALL`.
    pub privileges: Vec<Privilege>,
    pub on: Granted,
    pub grantees: Vec<Name>,
    /// `WITH GRANT OPTION`, or `REVOKE GRANT OPTION FOR`.
    pub grant_option: bool,
    /// Whether what the grantees have passed on is revoked too.
    pub cascade: bool,
}

/// The objects of a [`PrivilegeChange`].
#[derive(Clone, Debug)]
pub enum Granted {
    Objects(Vec<Object>),
    /// `ALL TABLES IN SCHEMA …`, which includes views and captures, or `ALL CAPTURES IN SCHEMA …`.
    AllIn {
        kind: Kind,
        schemas: Vec<Name>,
    },
    /// `ALTER DEFAULT PRIVILEGES [FOR ROLE creator] IN SCHEMA …`: the relations that are yet to be made.
    FutureIn {
        creator: Option<Name>,
        schemas: Vec<Name>,
    },
}

/// `GRANT role, … TO member, …`, or `REVOKE`.
#[derive(Clone, Debug)]
pub struct MembershipChange {
    pub is_revoke: bool,
    pub roles: Vec<Name>,
    pub members: Vec<Name>,
    /// `WITH ADMIN OPTION`, or `REVOKE ADMIN OPTION FOR`.
    pub admin_option: bool,
}
