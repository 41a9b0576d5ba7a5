//! Who sends a statement, and what they may do.
//!
//! As in PostgreSQL, users and groups are both *roles*, and a role has the privileges of those that it is a member of. Each
//! is a small value in the catalog, which every node caches, so finding a user's roles takes no message.

use std::collections::BTreeSet;

use cluster::Cluster;
use exact::{Code, Error, Result};
use language::{PUBLIC, Privilege, quote, quote_relation};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use tables::{ADMINISTRATOR, Entry, Kind, decode, from_cluster};

use crate::settings::Quotas;

/// Its members may read every relation, and use every schema and scenario.
pub const READ_ALL_DATA: &str = "pg_read_all_data";
/// Its members may change the rows of every table.
pub const WRITE_ALL_DATA: &str = "pg_write_all_data";
/// Its members may make captures in every schema.
pub const CAPTURE_ANYWHERE: &str = "pg_capture_anywhere";
/// The roles that have no record, and always exist.
pub const PREDEFINED_ROLES: [&str; 3] = [READ_ALL_DATA, WRITE_ALL_DATA, CAPTURE_ANYWHERE];
/// Of the catalog's keys for roles.
pub const ROLE_KEY_PREFIX: &str = "user/";

/// What the catalog has on a role. Only whoever signs users in knows what a `Verifier` is.
#[derive(Serialize, Deserialize)]
pub struct Role<Verifier = IgnoredAny> {
    /// Tells it from an earlier role of the same name.
    pub id: u64,
    pub is_administrator: bool,
    pub verifier: Verifier,
    pub quotas: Quotas,
    #[serde(default)]
    pub cannot_sign_in: bool,
    #[serde(default = "Membership::of_version_0_2")]
    pub member_of: Vec<Membership>,
}

/// That a role has another's privileges.
#[derive(Clone, Serialize, Deserialize)]
pub struct Membership {
    pub role: String,
    /// [`Role::id`], so that it lapses when the role is dropped.
    pub role_id: u64,
    /// Whether the member may add and remove others.
    pub has_admin_option: bool,
}

impl Membership {
    /// Before there were grants, every user could read and capture everything. Those users still can.
    pub fn of_version_0_2() -> Vec<Membership> {
        let membership = |role: &str| Membership { role: role.to_owned(), role_id: 0, has_admin_option: false };
        [READ_ALL_DATA, CAPTURE_ANYWHERE].map(membership).into()
    }
}

impl<Verifier: DeserializeOwned> Role<Verifier> {
    /// The record of this name. Usually no I/O.
    pub async fn find(cluster: &Cluster, name: &str) -> Result<Option<Role<Verifier>>> {
        let stored = cluster.value(&format!("{ROLE_KEY_PREFIX}{name}")).await.map_err(from_cluster)?;
        stored.map(|bytes| decode(&bytes)).transpose()
    }
}

/// A role, with all that it has by membership.
#[derive(Clone, Debug, PartialEq)]
pub struct User {
    pub name: String,
    /// An administrator needs no grants. Nobody is a member of one.
    pub is_administrator: bool,
    /// Those that it is a member of, at any remove.
    pub roles: BTreeSet<String>,
    /// Those of them whose members it may add and remove.
    pub administered_roles: BTreeSet<String>,
}

impl User {
    /// The user that every cluster has, who can be neither dropped nor limited.
    pub fn administrator() -> User {
        User { is_administrator: true, ..User::named(ADMINISTRATOR) }
    }

    /// An analyst who is a member of nothing.
    pub fn named(name: &str) -> User {
        let none = BTreeSet::new;
        User { name: name.to_owned(), is_administrator: false, roles: none(), administered_roles: none() }
    }

    /// The role of this name, as it is now.
    pub async fn find(cluster: &Cluster, name: &str) -> Result<Option<User>> {
        if name == ADMINISTRATOR {
            return Ok(Some(User::administrator()));
        } else if PREDEFINED_ROLES.contains(&name) {
            return Ok(Some(User::named(name)));
        }
        let Some(role) = <Role>::find(cluster, name).await? else { return Ok(None) };
        User::of(cluster, name, &role).await.map(Some)
    }

    /// The same, or else an error.
    pub async fn get(cluster: &Cluster, name: &str) -> Result<User> {
        User::find(cluster, name).await?.ok_or_else(|| unknown_role(name))
    }

    /// Follows the memberships of a role whose record is at hand.
    pub async fn of<Verifier>(cluster: &Cluster, name: &str, role: &Role<Verifier>) -> Result<User> {
        let mut user = User { is_administrator: role.is_administrator, ..User::named(name) };
        let mut pending = role.member_of.clone();
        while let Some(Membership { role, role_id, has_admin_option }) = pending.pop() {
            if !PREDEFINED_ROLES.contains(&role.as_str()) {
                // Or a member could read everything through one of its views.
                let group = <Role>::find(cluster, &role).await?.filter(|group| !group.is_administrator);
                let Some(group) = group.filter(|group| group.id == role_id) else {
                    continue;
                };
                if !user.roles.contains(&role) {
                    pending.extend(group.member_of);
                }
            }
            user.administered_roles.extend(has_admin_option.then(|| role.clone()));
            user.roles.insert(role);
        }
        Ok(user)
    }

    /// Whether they are this role, or a member of it.
    pub fn has_role(&self, role: &str) -> bool {
        self.name == role || self.roles.contains(role)
    }

    /// Whether they may do whatever this role may.
    pub fn can_act_as(&self, role: &str) -> bool {
        self.is_administrator || self.has_role(role)
    }

    /// Whether they have the privilege: as owner, by a grant, or through a predefined role.
    pub fn may(&self, privilege: Privilege, entry: &Entry) -> bool {
        let is_predefined = match privilege {
            Privilege::Usage if entry.kind() == Kind::Schema && self.has_role(WRITE_ALL_DATA) => true,
            Privilege::Select | Privilege::Usage => self.has_role(READ_ALL_DATA),
            Privilege::Insert | Privilege::Update | Privilege::Delete => self.has_role(WRITE_ALL_DATA),
            Privilege::Truncate | Privilege::Create => false,
        };
        let mut granted = entry.annotations.grants.iter().filter(|grant| grant.privilege == privilege);
        is_predefined
            || self.can_act_as(&entry.owner)
            || granted.any(|grant| grant.grantee == PUBLIC || self.has_role(&grant.grantee))
    }

    /// Whether they have any privilege on it. Lists of what there is show them only such entries.
    pub fn may_see(&self, entry: &Entry) -> bool {
        Privilege::all_on(entry.kind()).iter().any(|privilege| self.may(*privilege, entry))
    }

    /// Fails unless they have the privilege.
    pub fn check(&self, privilege: Privilege, entry: &Entry) -> Result<()> {
        if self.may(privilege, entry) {
            return Ok(());
        }
        let kind = entry.kind();
        let name = entry.shown_name();
        let object = format!("{} {}", kind.to_string().to_uppercase(), quote_relation(name));
        Err(Error::new(Code::NOT_PERMITTED, format!("permission denied for {kind} {name}")).with_hint(format!(
            "{} or an administrator can allow it: GRANT {privilege} ON {object} TO {}",
            entry.owner,
            quote(&self.name)
        )))
    }

    /// Fails unless the entry is a `kind`, and they may change, replace or drop it.
    pub fn check_owns(&self, entry: &Entry, kind: Kind) -> Result<()> {
        entry.expect(kind)?;
        if self.can_act_as(&entry.owner) {
            return Ok(());
        }
        Err(Error::new(Code::NOT_PERMITTED, format!("must be owner of {kind} {}", entry.shown_name()))
            .with_hint(format!("Ask {} or an administrator.", entry.owner)))
    }
}

/// The error for a name that no role has.
pub fn unknown_role(name: &str) -> Error {
    Error::new(Code::UNKNOWN_OBJECT, format!("role \"{name}\" does not exist"))
}
