//! Accounts, which live in the catalog, and the statements that change them.

use bytes::Bytes;
use cluster::Cluster;
use exact::{Code, Error, Result};
use language::{MembershipChange, Name, PUBLIC, UserAction, UserChange};
pub use session::ADMINISTRATOR;
use session::{Membership, PREDEFINED_ROLES, Quotas, ROLE_KEY_PREFIX, Role, Session, User};
use session::{from_cluster, require_upgrade, to_cluster, unknown_role};

use crate::limits;
use crate::verifier::Verifier;

const NAME_BYTES_MAX: usize = 63;
/// An account must stay a small value.
const MEMBERSHIPS_MAX: usize = 100;

/// A role, with what its password is checked against.
pub type Account = Role<Verifier>;

/// Who has signed in, and what they may do.
#[derive(Clone, PartialEq)]
pub struct Identity {
    pub user: User,
    pub quotas: Quotas,
    account_id: u64,
    /// Those from which it was made, if they are known. While they stay the same, nothing has to be decoded again.
    records: Vec<Option<Bytes>>,
}

/// One that has never existed before.
pub fn new_account(is_administrator: bool, verifier: Verifier) -> Account {
    let quotas = Quotas::default();
    Account { id: rand::random(), is_administrator, verifier, quotas, cannot_sign_in: false, member_of: vec![] }
}

impl Identity {
    /// That of the user that every cluster has.
    pub fn administrator() -> Identity {
        Identity { user: User::administrator(), quotas: Quotas::default(), account_id: 0, records: vec![] }
    }

    /// What signing in to an account under this name gives.
    pub async fn of<V>(cluster: &Cluster, name: &str, account: &Role<V>) -> Result<Identity> {
        let user = User::of(cluster, name, account).await?;
        Ok(Identity { user, quotas: account.quotas.clone(), account_id: account.id, records: vec![] })
    }

    /// The same user's, as the catalog has it now; or nothing if the user may no longer sign in. Usually no I/O.
    pub async fn renewed(&self, cluster: &Cluster) -> Result<Option<Identity>> {
        let name = &self.user.name;
        if name == ADMINISTRATOR {
            return Ok(Some(self.clone()));
        }
        let records = records_of(cluster, &self.user).await?;
        if records == self.records {
            return Ok(Some(self.clone()));
        }
        match <Role>::find(cluster, name).await? {
            Some(role) if role.id == self.account_id && !role.cannot_sign_in => {
                let now = Identity::of(cluster, name, &role).await?;
                let records = if records_of(cluster, &now.user).await? == records { records } else { vec![] };
                Ok(Some(Identity { records, ..now }))
            }
            _ => Ok(None),
        }
    }
}

/// The user's own, and those of their roles.
async fn records_of(cluster: &Cluster, user: &User) -> Result<Vec<Option<Bytes>>> {
    let mut records = vec![];
    for role in [&user.name].into_iter().chain(&user.roles) {
        records.push(cluster.value(&format!("{ROLE_KEY_PREFIX}{role}")).await.map_err(from_cluster)?);
    }
    Ok(records)
}

/// A role, as `pg_catalog` shows it.
pub struct ListedRole {
    pub user: User,
    pub can_sign_in: bool,
    /// Only directly.
    pub member_of: Vec<Membership>,
}

/// Every role that has a record, and the administrator.
pub async fn list(cluster: &Cluster) -> Result<Vec<ListedRole>> {
    let mut users = vec![ListedRole { user: User::administrator(), can_sign_in: true, member_of: vec![] }];
    for (key, bytes) in cluster.values(ROLE_KEY_PREFIX).await.map_err(from_cluster)? {
        let name = key.strip_prefix(ROLE_KEY_PREFIX).unwrap_or(&key);
        match format::decode::<Role>(&bytes) {
            Ok(_) if name == ADMINISTRATOR => {}
            Ok(mut role) => {
                let user = User::of(cluster, name, &role).await?;
                role.member_of.retain(|membership| user.has_role(&membership.role));
                users.push(ListedRole { user, can_sign_in: !role.cannot_sign_in, member_of: role.member_of });
            }
            Err(error) => tracing::warn!(user = name, %error, "an account cannot be read"),
        }
    }
    Ok(users)
}

/// The command tag.
pub fn tag(action: UserAction) -> &'static str {
    match action {
        UserAction::Create => "CREATE USER",
        UserAction::Alter => "ALTER USER",
        UserAction::Drop { .. } => "DROP USER",
    }
}

/// Carries out `CREATE USER`, `ALTER USER` or `DROP USER`.
///
/// Grants go by name. They are removed after their role, so that nothing can hold that up, and again before a role is
/// made, in case that did not finish.
pub async fn change(
    cluster: &Cluster,
    session: &Session,
    by: &Identity,
    acting_as: &User,
    change: &UserChange,
) -> Result<()> {
    let name = &change.name.text;
    permit(acting_as, change)?;
    let is_storage_quota = change.quota.as_ref().is_some_and(|(name, _)| name == "storage_quota");
    if change.can_sign_in == Some(false) || !change.in_roles.is_empty() || is_storage_quota {
        require_upgrade(cluster, "a role, a membership or a storage quota")?;
    }
    // While a node of version 0.2 lets every user read everything, a new one is openly one of its kind.
    let is_of_version_0_2 = change.action == UserAction::Create && !cluster.is_upgraded();
    let mut memberships = if is_of_version_0_2 { Membership::of_version_0_2() } else { vec![] };
    for role in &change.in_roles {
        memberships.push(membership(cluster, role, false).await?);
    }
    if change.action == UserAction::Create && matches!(User::find(cluster, name).await, Ok(None)) {
        session.forget_role(name).await?;
    }
    update(cluster, name, |stored| decide(stored, by, change, &memberships)).await?;
    if matches!(change.action, UserAction::Drop { .. })
        && let Err(error) = session.forget_role(name).await
    {
        tracing::warn!(user = name, %error, "a dropped role is still named in grants");
    }
    Ok(())
}

async fn update(
    cluster: &Cluster,
    name: &str,
    decide: impl Fn(Option<&Bytes>) -> Result<Option<Bytes>> + Send + Sync,
) -> Result<()> {
    scheduler::Account::current().begin_commit()?;
    let key = format!("{ROLE_KEY_PREFIX}{name}");
    cluster.update_value(&key, |stored| decide(stored).map_err(to_cluster)).await.map_err(from_cluster)
}

/// What is to be stored in the place of `stored`. It is asked again if another change comes between.
fn decide(
    stored: Option<&Bytes>,
    by: &Identity,
    change: &UserChange,
    member_of: &[Membership],
) -> Result<Option<Bytes>> {
    let name = &change.name.text;
    // An account that cannot be read can still be dropped, or given a new password.
    let current: Option<Account> = stored.and_then(|bytes| format::decode(bytes).ok());
    if *name == by.user.name && name != ADMINISTRATOR {
        // Or a statement that was under way could undo its own user's demotion.
        let own = current.as_ref().filter(|account| account.id == by.account_id && !account.cannot_sign_in);
        let dropped = || Error::new(Code::NOT_PERMITTED, format!("user \"{name}\" has been dropped"));
        permit(&User { is_administrator: own.ok_or_else(dropped)?.is_administrator, ..User::named(name) }, change)?;
    }
    match (change.action, stored.is_some() || name == ADMINISTRATOR) {
        (UserAction::Create, true) => Err(Error::new(Code::new(b"42710"), format!("role \"{name}\" already exists"))),
        (UserAction::Create, false) | (UserAction::Alter, true) => {
            let mut account = changed(current, change)?;
            account.member_of.extend_from_slice(member_of);
            encode(&account).map(Some)
        }
        (UserAction::Drop { .. }, true) | (UserAction::Drop { if_exists: true }, false) => Ok(None),
        (_, false) => Err(unknown_role(name)),
    }
}

fn encode(account: &Account) -> Result<Bytes> {
    if account.member_of.len() > MEMBERSHIPS_MAX {
        return Err(limits::exceeded(format!("a role can be a direct member of {MEMBERSHIPS_MAX} others")));
    }
    Ok(format::encode(account))
}

fn permit(by: &User, change: &UserChange) -> Result<()> {
    let name = &change.name.text;
    let keeps_rights = change.is_administrator.is_none() && change.can_sign_in.is_none() && change.quota.is_none();
    let is_own_password = change.action == UserAction::Alter && *name == by.name && keeps_rights;
    let removes_rights = matches!(change.action, UserAction::Drop { .. })
        || change.is_administrator == Some(false)
        || (change.action == UserAction::Alter && change.can_sign_in == Some(false))
        || change.quota.is_some();
    let is_reserved =
        name.starts_with("pg_") || [PUBLIC, "none", "current_user", "current_role"].contains(&name.as_str());
    if !by.is_administrator && !is_own_password {
        Err(Error::new(Code::NOT_PERMITTED, "only an administrator can create, change or drop a user")
            .with_hint("Anyone can change their own password."))
    } else if name == ADMINISTRATOR && removes_rights {
        Err(Error::new(Code::NOT_PERMITTED, format!("\"{ADMINISTRATOR}\" is always an administrator, without quotas")))
    } else if change.action == UserAction::Create && is_reserved {
        Err(Error::new(Code::new(b"42939"), format!("role name \"{name}\" is reserved")))
    } else if name.len() > NAME_BYTES_MAX {
        Err(limits::exceeded(format!("a user's name can have at most {NAME_BYTES_MAX} bytes")))
    } else {
        Ok(())
    }
}

fn changed(current: Option<Account>, change: &UserChange) -> Result<Account> {
    let name = &change.name.text;
    let mut account = match (current, change.password.as_deref()) {
        (None, None) if change.can_sign_in == Some(false) => new_account(false, Verifier::decoy(&rand::random(), name)),
        (_, Some("")) | (None, None) => {
            return Err(Error::new(Code::BAD_ARGUMENT, "a user needs a password").with_hint("Add PASSWORD '…'."));
        }
        (None, Some(password)) => new_account(name == ADMINISTRATOR, Verifier::from_statement(password)?),
        (Some(current), Some(password)) => Account { verifier: Verifier::from_statement(password)?, ..current },
        (Some(current), None) => current,
    };
    account.is_administrator = change.is_administrator.unwrap_or(account.is_administrator);
    account.cannot_sign_in = change.can_sign_in.map_or(account.cannot_sign_in, |can| !can);
    if let Some((setting, value)) = &change.quota {
        account.quotas.set(setting, value.as_deref())?;
    }
    Ok(account)
}

/// Carries out `GRANT role TO member`, or `REVOKE`. All is checked first, and then each member is changed by itself.
pub async fn change_memberships(cluster: &Cluster, by: &User, change: &MembershipChange) -> Result<()> {
    require_upgrade(cluster, "a membership")?;
    let mut memberships = vec![];
    for role in &change.roles {
        memberships.push(membership(cluster, role, change.admin_option).await?);
        if !by.is_administrator && !by.administered_roles.contains(&role.text) {
            let message = format!("must have admin option on role \"{}\"", role.text);
            return Err(Error::new(Code::NOT_PERMITTED, message));
        }
        for Name { text: member, position } in &change.members {
            if member == ADMINISTRATOR || PREDEFINED_ROLES.contains(&member.as_str()) {
                return Err(Error::unsupported(format_args!("a membership of \"{member}\"")).at(*position));
            }
            User::get(cluster, member).await.map_err(|error| error.at(*position))?;
            if !change.is_revoke && User::get(cluster, &role.text).await?.has_role(member) {
                let message = format!("role \"{}\" is a member of role \"{member}\"", role.text);
                return Err(Error::new(Code::new(b"0LP01"), message));
            }
        }
    }
    for (place, member) in change.members.iter().enumerate() {
        let decide = |stored: Option<&Bytes>| {
            let stored = stored.ok_or_else(|| unknown_role(&member.text))?;
            let mut account: Account = format::decode(stored).map_err(Error::internal)?;
            memberships.iter().for_each(|membership| apply(&mut account.member_of, membership, change.is_revoke));
            encode(&account).map(Some)
        };
        let in_part =
            |error: Error| Error::new(Code::OUTCOME_UNKNOWN, format!("only some members were changed: {error}"));
        update(cluster, &member.text, decide).await.map_err(|error| if place > 0 { in_part(error) } else { error })?;
    }
    Ok(())
}

/// Revoking a membership with the admin option takes only that away.
fn apply(member_of: &mut Vec<Membership>, changed: &Membership, is_revoke: bool) {
    let old = member_of.iter().position(|old| old.role == changed.role).map(|place| member_of.remove(place));
    let old = old.filter(|old| old.role_id == changed.role_id);
    member_of.extend(if is_revoke {
        old.filter(|_| changed.has_admin_option).map(|old| Membership { has_admin_option: false, ..old })
    } else {
        old.filter(|old| old.has_admin_option).or_else(|| Some(changed.clone()))
    });
}

async fn membership(cluster: &Cluster, role: &Name, has_admin_option: bool) -> Result<Membership> {
    if User::get(cluster, &role.text).await.map_err(|error| error.at(role.position))?.is_administrator {
        return Err(Error::unsupported("membership in an administrator").at(role.position));
    }
    let role_id = <Role>::find(cluster, &role.text).await?.map_or(0, |role| role.id);
    Ok(Membership { role: role.text.clone(), role_id, has_admin_option })
}
