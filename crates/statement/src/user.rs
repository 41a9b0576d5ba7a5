//! Who sends a statement, and what they may do.
//!
//! As in PostgreSQL, users and groups are both roles, and a role has the privileges of those that it is a member of.

use exact::{Code, Error, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, ok};
use language::{Name, Privilege, is_temporary, quote, quote_relation};
use tables::{Entry, Kind, RoleRef};

/// Its members may read every relation, and use every schema and scenario.
pub(crate) const READ_ALL_DATA: &str = "pg_read_all_data";
/// Its members may change the rows of every table.
const WRITE_ALL_DATA: &str = "pg_write_all_data";
/// Its members may make captures in every schema.
pub(crate) const CAPTURE_ANYWHERE: &str = "pg_capture_anywhere";
/// The groups that have no account, and always exist.
pub const PREDEFINED_ROLES: [&str; 3] = [READ_ALL_DATA, WRITE_ALL_DATA, CAPTURE_ANYWHERE];

/// A user or a group, with all that it has by membership.
#[derive(Clone, Debug, PartialEq)]
pub struct User {
    pub name: String,
    /// As in its [`RoleRef`].
    pub id: u64,
    pub role: Role,
    /// Those that it is a member of, at any remove. None is an administrator.
    pub groups: Vec<RoleRef>,
}

/// Whether a user needs grants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// May do what has been granted, and have captures, scenarios and temporary tables.
    Analyst,
    /// May do everything.
    Administrator,
}

/// Tells a session what roles there are at this moment.
pub trait Authority: Send + Sync {
    /// The role that has this name. Usually no I/O.
    fn find<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<User>>>;

    /// The key of the catalog's value that holds that role. Absent if it cannot change.
    fn key_of(&self, _name: &str) -> Option<String> {
        None
    }
}

impl dyn Authority + '_ {
    /// The role that a statement names.
    pub async fn get(&self, name: &Name) -> Result<User> {
        self.find(&name.text).await?.ok_or_else(|| unknown_role(&name.text).at(name.position))
    }

    /// Absent if it has been dropped.
    pub async fn now(&self, role: &RoleRef) -> Result<Option<User>> {
        Ok(self.find(&role.name).await?.filter(|user| user.id == role.id))
    }

    /// The keys of the catalog's values on which a user's rights rest.
    pub fn keys_of(&self, user: &User) -> Vec<String> {
        let names = user.groups.iter().map(|group| &group.name).chain([&user.name]);
        names.filter_map(|name| self.key_of(name)).collect()
    }

    /// Whether what an owner has made may decide what the user's statements mean.
    pub async fn is_trusted_by(&self, user: &User, owner: &RoleRef) -> Result<bool> {
        Ok(user.has(owner) || self.now(owner).await?.is_some_and(|owner| owner.is_administrator()))
    }

    /// An owner as lists show it, which is never as its namesake.
    pub async fn shown(&self, owner: &RoleRef) -> Result<String> {
        Ok(shown_owner(owner, self.find(&owner.name).await?.as_ref()))
    }
}

/// An owner as lists show it, given the role that has its name now.
pub fn shown_owner(owner: &RoleRef, namesake: Option<&User>) -> String {
    if namesake.is_some_and(|it| it.id != owner.id) { format!("{owner} (dropped)") } else { owner.name.clone() }
}

/// Where there are no accounts, a user keeps her rights, and knows nobody else.
impl Authority for User {
    fn find<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<User>>> {
        ok((name == self.name).then(|| self.clone())).boxed()
    }
}

impl User {
    /// The [first](RoleRef::first) of this name, who is a member of nothing.
    pub fn new(name: &str, role: Role) -> User {
        User { name: name.to_owned(), id: 0, role, groups: vec![] }
    }

    /// As an owner or a grantee.
    pub fn reference(&self) -> RoleRef {
        RoleRef { id: self.id, name: self.name.clone() }
    }

    pub fn is_administrator(&self) -> bool {
        self.role == Role::Administrator
    }

    /// Whether they are this very role.
    pub fn is(&self, role: &RoleRef) -> bool {
        self.id == role.id && self.name == role.name
    }

    /// Whether they are this role, or a member of it.
    pub fn has(&self, role: &RoleRef) -> bool {
        self.is(role) || self.groups.contains(role)
    }

    pub(crate) fn has_predefined(&self, name: &str) -> bool {
        self.name == name || self.groups.iter().any(|group| group.name == name)
    }

    /// Whether they may do whatever this role may.
    pub fn can_act_as(&self, role: &RoleRef) -> bool {
        self.is_administrator() || self.has(role)
    }

    /// Whether no row is kept from them.
    pub fn reads_all(&self) -> bool {
        self.may_anywhere(Privilege::Select, Kind::Table)
    }

    /// Whether they have the privilege on everything of this kind, whatever its owner and grants.
    pub fn may_anywhere(&self, privilege: Privilege, kind: Kind) -> bool {
        self.is_administrator()
            || match privilege {
                Privilege::Usage if kind == Kind::Schema && self.has_predefined(WRITE_ALL_DATA) => true,
                Privilege::Select | Privilege::Usage => self.has_predefined(READ_ALL_DATA),
                Privilege::Insert | Privilege::Update | Privilege::Delete => self.has_predefined(WRITE_ALL_DATA),
                Privilege::Truncate | Privilege::Create | Privilege::Execute => false,
            }
    }

    /// What is temporary is its session's, whichever role that has taken.
    pub fn owns(&self, entry: &Entry) -> bool {
        self.can_act_as(&entry.owner) || is_temporary(&entry.table.name)
    }

    /// Whether they have the privilege: as owner, by a grant, or through a predefined role.
    pub fn may(&self, privilege: Privilege, entry: &Entry) -> bool {
        let mut granted = entry.annotations.grants.0.iter().filter(|grant| grant.privilege == privilege);
        self.may_anywhere(privilege, entry.kind())
            || self.owns(entry)
            || granted.any(|grant| grant.grantee.as_ref().is_none_or(|grantee| self.has(grantee)))
    }

    /// Whether they have any privilege on it. Lists of what there is show them only such entries.
    pub fn may_see(&self, entry: &Entry) -> bool {
        Privilege::all_on(entry.kind()).iter().any(|privilege| self.may(*privilege, entry))
    }

    /// Fails unless they have the privilege or, without one, own the entry.
    pub fn check(&self, privilege: Option<Privilege>, entry: &Entry) -> Result<()> {
        let (kind, name, owner) = (entry.kind(), entry.table.name.trim_end_matches('.'), &entry.owner);
        match privilege {
            Some(privilege) if !self.may(privilege, entry) => {
                let (own, types) =
                    name.split_at(entry.signature().map_or(name, |_| language::function_name(name)).len());
                let object = format!("{} {}{types}", kind.to_string().to_uppercase(), quote_relation(own));
                let grant = format!("GRANT {privilege} ON {object} TO {}", quote(&self.name));
                Err(Error::new(Code::NOT_PERMITTED, format!("permission denied for {kind} {name}"))
                    .with_hint(format!("Its owner or an administrator can allow it: {grant}")))
            }
            None if !self.owns(entry) => {
                Err(Error::new(Code::NOT_PERMITTED, format!("must be owner of {kind} {name}"))
                    .with_hint(format!("Ask {owner} or an administrator.")))
            }
            _ => Ok(()),
        }
    }

    /// Whether they may drop or replace the entry as a `kind`.
    pub fn check_may_remove(&self, entry: &Entry, kind: Kind) -> Result<()> {
        entry.expect(kind)?;
        self.check(None, entry)
    }
}

/// The error for a name that no role has.
pub fn unknown_role(name: &str) -> Error {
    Error::new(Code::UNKNOWN_OBJECT, format!("role \"{name}\" does not exist"))
}
