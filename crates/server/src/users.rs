//! Accounts, which live in the catalog, and the statements that change them.

use std::collections::BTreeMap;

use bytes::Bytes;
use cluster::{Cluster, Decision, Names};
use exact::{Code, Error, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{Name, PUBLIC, UserAction, UserChange};
use pg_catalog::ListedRole;
use serde::{Deserialize, Serialize};
pub use session::ADMINISTRATOR;
use session::{Authority, PREDEFINED_ROLES, Quotas, Role, RoleRef, User, from_cluster, to_cluster, unknown_role};

use crate::limits;
use crate::memberships::{self, Membership};
use crate::verifier::Verifier;

const KEY_PREFIX: &str = "user/";
const NAME_BYTES_MAX: usize = 63;
/// An account must stay a small value.
const MEMBERSHIPS_MAX: usize = 100;

/// What the catalog has on a user or a group.
#[derive(Serialize, Deserialize)]
pub struct Account {
    /// Tells it from an earlier account of the same name.
    id: u64,
    is_administrator: bool,
    pub can_sign_in: bool,
    pub verifier: Verifier,
    quotas: Quotas,
    /// Some may be of roles that have been dropped.
    pub member_of: Vec<Membership>,
}

/// Who has signed in, and what they may do.
#[derive(Clone, PartialEq)]
pub struct Identity {
    pub user: User,
    pub quotas: Quotas,
    /// Whether it came in without a password while its node could not tell that the administrator has none.
    pub is_unconfirmed: bool,
}

impl Account {
    /// One that has never existed before.
    pub fn new(is_administrator: bool, verifier: Verifier) -> Account {
        let id = rand::random_range(1..=u64::MAX);
        Account { id, is_administrator, can_sign_in: true, verifier, quotas: Quotas::default(), member_of: vec![] }
    }

    /// What signing in to it under this name gives. The groups come when it is [renewed](Identity::renewed).
    pub fn identity(&self, name: &str) -> Identity {
        let role = if self.is_administrator { Role::Administrator } else { Role::Analyst };
        let user = built_in(name).unwrap_or_else(|| User { id: self.id, ..User::new(name, role) });
        Identity { user, quotas: self.quotas.clone(), is_unconfirmed: false }
    }

    fn decode(name: &str, bytes: &[u8]) -> Result<Account> {
        let mut account: Account = format::decode(bytes).map_err(Error::internal)?;
        // Format 1 reserved no names. Whoever signed in under this one would be that role.
        account.can_sign_in &= !PREDEFINED_ROLES.contains(&name);
        Ok(account)
    }

    fn encoded(&self) -> Result<Bytes> {
        if self.member_of.len() > MEMBERSHIPS_MAX {
            return Err(limits::exceeded(format!("a role can be a direct member of {MEMBERSHIPS_MAX} others")));
        }
        Ok(format::encode(self))
    }

    /// Its user, with all groups.
    async fn user(&self, cluster: &Cluster, name: &str) -> Result<User> {
        let mut user = self.identity(name).user;
        let mut pending = Vec::from_iter(self.member_of.iter().map(|membership| membership.role.clone()));
        while let Some(role) = pending.pop() {
            if user.has(&role) {
                continue;
            } else if built_in(&role.name).is_none() {
                // A member of an administrator could read everything through a view of that one's.
                let is_it = |group: &Account| group.id == role.id && !group.is_administrator;
                let Some(group) = find(cluster, &role.name).boxed().await?.filter(is_it) else { continue };
                pending.extend(group.member_of.into_iter().map(|membership| membership.role));
            }
            user.groups.push(role);
        }
        Ok(user)
    }
}

impl Identity {
    /// That of the user that every cluster has.
    pub fn administrator() -> Identity {
        Identity { user: administrator(), quotas: Quotas::default(), is_unconfirmed: false }
    }

    /// The same user's, as the catalog has it now; or nothing if the user may no longer sign in. Usually no I/O.
    pub async fn renewed(&self, cluster: &Cluster) -> Result<Option<Identity>> {
        let name = &self.user.name;
        if self.is_unconfirmed {
            return Ok(find(cluster, name).await?.is_none().then(Identity::administrator));
        } else if name == ADMINISTRATOR {
            return Ok(Some(self.clone()));
        }
        let account = find(cluster, name).await?.filter(|account| account.id == self.user.id && account.can_sign_in);
        let Some(account) = account else { return Ok(None) };
        Ok(Some(Identity { user: account.user(cluster, name).await?, quotas: account.quotas, is_unconfirmed: false }))
    }
}

/// The catalog's accounts, as a session asks them.
pub struct Accounts(pub Cluster);

impl Authority for Accounts {
    fn find<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<User>>> {
        let finding = async move {
            if let Some(user) = built_in(name) {
                return Ok(Some(user));
            }
            let Some(account) = find(&self.0, name).await? else { return Ok(None) };
            account.user(&self.0, name).await.map(Some)
        };
        finding.boxed()
    }

    fn key_of(&self, name: &str) -> Option<String> {
        key_of(name)
    }
}

/// Where the catalog has a role's rights, unless those cannot change.
fn key_of(name: &str) -> Option<String> {
    built_in(name).is_none().then(|| format!("{KEY_PREFIX}{name}"))
}

/// The user that every cluster has, who can be neither dropped nor limited.
pub fn administrator() -> User {
    User::new(ADMINISTRATOR, Role::Administrator)
}

/// The role of this name, if every cluster has it.
pub fn built_in(name: &str) -> Option<User> {
    let predefined = || PREDEFINED_ROLES.contains(&name).then(|| User::new(name, Role::Analyst));
    (name == ADMINISTRATOR).then(administrator).or_else(predefined)
}

/// The account of this name.
pub async fn find(cluster: &Cluster, name: &str) -> Result<Option<Account>> {
    let stored = cluster.value(&format!("{KEY_PREFIX}{name}")).await.map_err(from_cluster)?;
    stored.map(|bytes| Account::decode(name, &bytes)).transpose()
}

/// Whether this node has heard of an account of this name. No I/O.
pub fn is_known(cluster: &Cluster, name: &str) -> bool {
    cluster.known_value(&format!("{KEY_PREFIX}{name}")).is_some()
}

/// Gives the administrator a password, on nobody's rights.
pub async fn reset_administrator(cluster: &Cluster, verifier: Verifier) -> Result<()> {
    let account = Account::new(true, verifier).encoded()?;
    let key = format!("{KEY_PREFIX}{ADMINISTRATOR}");
    cluster.update_value(&key, None, |_, _| Ok(Some(account.clone()))).await.map_err(from_cluster)
}

/// Every role but the predefined ones.
pub async fn list(cluster: &Cluster) -> Result<Vec<ListedRole>> {
    let mut roles = vec![ListedRole { user: administrator(), can_sign_in: true, member_of: vec![] }];
    for (key, bytes) in cluster.values(KEY_PREFIX).await.map_err(from_cluster)? {
        let name = key.strip_prefix(KEY_PREFIX).unwrap_or(&key);
        match Account::decode(name, &bytes) {
            Ok(_) if name == ADMINISTRATOR => {}
            Ok(account) => {
                let user = account.user(cluster, name).await?;
                let lasting = account.member_of.into_iter().filter(|membership| user.has(&membership.role));
                let member_of = lasting.map(|membership| (membership.role.name, membership.has_admin_option)).collect();
                roles.push(ListedRole { user, can_sign_in: account.can_sign_in, member_of });
            }
            Err(error) => tracing::warn!(user = name, %error, "an account cannot be read"),
        }
    }
    Ok(roles)
}

/// The names of the users to whom a change may yet take effect. It asks the catalog.
pub async fn pending(cluster: &Cluster) -> Result<Vec<String>> {
    let keys = cluster.pending().await.map_err(from_cluster)?.values;
    Ok(keys.iter().filter_map(|key| key.strip_prefix(KEY_PREFIX)).map(str::to_owned).collect())
}

/// The command tag.
pub fn tag(action: UserAction) -> &'static str {
    match action {
        UserAction::Create => "CREATE USER",
        UserAction::Alter => "ALTER USER",
        UserAction::Drop { .. } => "DROP USER",
    }
}

/// All accounts at one instant, by name.
pub struct Stored<'a>(BTreeMap<&'a str, &'a Bytes>);

impl Stored<'_> {
    /// The account of this name.
    pub fn account(&self, name: &str) -> Result<Option<Account>> {
        self.0.get(name).map(|bytes| format::decode(bytes).map_err(Error::internal)).transpose()
    }

    /// Whether the role is sure to be gone.
    pub fn has_dropped(&self, role: &RoleRef) -> bool {
        built_in(&role.name).is_none() && self.account(&role.name).is_ok_and(|it| it.is_none_or(|it| it.id != role.id))
    }
}

/// Whoever changes an account.
pub struct Actor {
    pub signed_in: RoleRef,
    /// False if `SET ROLE` has put an administrator's rights aside.
    pub may_administer: bool,
    /// False if `SET ROLE` has named another.
    pub has_own_role: bool,
}

/// An actor's rights, by the account that the change relies on.
pub struct Standing {
    pub user: User,
    pub member_of: Vec<Membership>,
    has_own_role: bool,
}

impl Actor {
    /// Or a statement that was under way could undo its own user's demotion, or make her another account.
    fn standing(&self, own: Option<&Bytes>) -> Result<Standing> {
        let name = &self.signed_in.name;
        let own = own.and_then(|bytes| format::decode::<Account>(bytes).ok()).filter(|own| own.id == self.signed_in.id);
        let (user, member_of) = match own {
            _ if name == ADMINISTRATOR => (administrator(), vec![]),
            Some(own) if own.can_sign_in => (own.identity(name).user, own.member_of),
            _ => return Err(Error::new(Code::NOT_PERMITTED, format!("user \"{name}\" has been dropped"))),
        };
        let user = if self.may_administer { user } else { User { role: Role::Analyst, ..user } };
        Ok(Standing { user, member_of, has_own_role: self.has_own_role })
    }

    /// Stores what `decide` makes of an account. It is asked again if a change to that or to the actor's comes between.
    pub async fn update(
        &self,
        cluster: &Cluster,
        name: &str,
        decide: impl Fn(Option<&Bytes>, &Standing) -> Result<Option<Account>> + Send + Sync,
    ) -> Result<()> {
        scheduler::Account::current().begin_commit()?;
        let decide = |stored: Option<&Bytes>, own: Option<&Bytes>| {
            decide(stored, &self.standing(own)?)?.map(|account| account.encoded()).transpose()
        };
        let (key, own_key) = (format!("{KEY_PREFIX}{name}"), key_of(&self.signed_in.name));
        let decide = |stored: Option<&Bytes>, own: Option<&Bytes>| decide(stored, own).map_err(to_cluster);
        cluster.update_value(&key, own_key.as_deref(), decide).await.map_err(from_cluster)
    }

    /// The same for several accounts, all or none. `decide` gives them by name, and nothing for one that is dropped.
    pub async fn update_all(
        &self,
        cluster: &Cluster,
        decide: impl Fn(&Stored, &Standing) -> Result<BTreeMap<String, Option<Account>>> + Send + Sync,
    ) -> Result<()> {
        let decide = |now: &Names| {
            let stored =
                Stored(now.values().filter_map(|(key, it)| Some((key.strip_prefix(KEY_PREFIX)?, it))).collect());
            let by = self.standing(stored.0.get(self.signed_in.name.as_str()).copied())?;
            let mut decision =
                Decision { relied_on: Vec::from_iter(key_of(&self.signed_in.name)), ..Decision::default() };
            for (name, account) in decide(&stored, &by)? {
                let key = format!("{KEY_PREFIX}{name}");
                match account {
                    Some(account) => _ = decision.values.insert(key, account.encoded()?),
                    None => decision.removed_values.push(key),
                }
            }
            Result::<_>::Ok(decision)
        };
        // What is refused, or changes nothing, needs no more voters than a read.
        let now = cluster.fresh_names(|_| false).await.map_err(from_cluster)?;
        let Decision { values, removed_values, .. } = decide(&now)?;
        let (old, pending) = (BTreeMap::from_iter(now.values()), cluster.pending().await.map_err(from_cluster)?.values);
        let is_unchanged = |key: &String| values.get(key) == old.get(key.as_str()).copied() && !pending.contains(key);
        if values.keys().chain(&removed_values).all(is_unchanged) {
            return Ok(());
        }
        drop(now);
        scheduler::Account::current().begin_commit()?;
        let write = cluster.begin("", Bytes::new()).await.map_err(from_cluster)?;
        write.commit(vec![], async |now| decide(&now).map_err(to_cluster)).await.map_err(from_cluster)
    }
}

/// Carries out `CREATE USER`, `ALTER USER` or `DROP USER`.
pub async fn change(cluster: &Cluster, by: &Actor, change: &UserChange) -> Result<()> {
    if !change.others.is_empty() {
        let drop_all = |stored: &Stored, by: &Standing| {
            let drop = |name: &Name| {
                let own = UserChange {
                    name: name.clone(),
                    others: vec![],
                    password: None,
                    in_roles: vec![],
                    quota: None,
                    ..*change
                };
                Ok((name.text.clone(), decide(stored.0.get(name.text.as_str()).copied(), by, &own, &[])?))
            };
            [&change.name].into_iter().chain(&change.others).map(drop).collect()
        };
        return by.update_all(cluster, drop_all).await;
    }
    let member_of = memberships::of_roles(cluster, &change.in_roles, false).await?;
    by.update(cluster, &change.name.text, |stored, by| decide(stored, by, change, &member_of)).await
}

/// What is to be stored in the place of `stored`.
fn decide(
    stored: Option<&Bytes>,
    by: &Standing,
    change: &UserChange,
    member_of: &[Membership],
) -> Result<Option<Account>> {
    let name = &change.name.text;
    permit(by, change)?;
    // An account that cannot be read can still be dropped, or given a new password.
    let current: Option<Account> = stored.and_then(|bytes| format::decode(bytes).ok());
    match (change.action, stored.is_some() || name == ADMINISTRATOR) {
        (UserAction::Create, true) => Err(Error::new(Code::new(b"42710"), format!("role \"{name}\" already exists"))),
        (UserAction::Create, false) | (UserAction::Alter, true) => {
            let mut account = changed(current, change)?;
            account.member_of.extend_from_slice(member_of);
            Ok(Some(account))
        }
        (UserAction::Drop { .. }, true) | (UserAction::Drop { if_exists: true }, false) => Ok(None),
        (_, false) => Err(unknown_role(name)),
    }
}

fn permit(Standing { user: by, has_own_role, .. }: &Standing, change: &UserChange) -> Result<()> {
    let name = &change.name.text;
    let keeps_rights = change.is_administrator.is_none() && change.can_sign_in.is_none() && change.quota.is_none();
    let is_own_password = change.action == UserAction::Alter && *name == by.name && *has_own_role && keeps_rights;
    let removes_rights = matches!(change.action, UserAction::Drop { .. })
        || change.is_administrator == Some(false)
        || (change.action == UserAction::Alter && change.can_sign_in == Some(false))
        || change.quota.is_some();
    let is_reserved =
        name.starts_with("pg_") || [PUBLIC, "none", "current_user", "current_role"].contains(&name.as_str());
    if by.role != Role::Administrator && !is_own_password {
        Err(Error::new(Code::NOT_PERMITTED, "only an administrator can create, change or drop a user")
            .with_hint("Anyone can change their own password, under their own role."))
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
    let mut account = match (current, change.password.as_deref()) {
        (None, None) if change.can_sign_in == Some(false) => {
            Account::new(false, Verifier::decoy(&rand::random(), &change.name.text))
        }
        (_, Some("")) | (None, None) => {
            return Err(Error::new(Code::BAD_ARGUMENT, "a user needs a password").with_hint("Add PASSWORD '…'."));
        }
        (None, Some(password)) => Account::new(change.name.text == ADMINISTRATOR, Verifier::from_statement(password)?),
        (Some(current), Some(password)) => Account { verifier: Verifier::from_statement(password)?, ..current },
        (Some(current), None) => current,
    };
    account.is_administrator = change.is_administrator.unwrap_or(account.is_administrator);
    account.can_sign_in = change.can_sign_in.unwrap_or(account.can_sign_in);
    if let Some((setting, value)) = &change.quota {
        account.quotas.set(setting, value.as_deref())?;
    }
    Ok(account)
}

#[cfg(test)]
mod tests {
    use language::{Command, Statement};

    use super::*;

    #[test]
    fn nobody_signs_in_under_the_name_of_a_predefined_role() {
        let stored = format::encode(&Account::new(false, Verifier::new("x")));
        let can_sign_in = |name| Account::decode(name, &stored).unwrap().can_sign_in;
        assert_eq!(["pg_write_all_data", "pg_other", ADMINISTRATOR].map(can_sign_in), [false, true, true]);
    }

    #[test]
    fn a_change_to_another_user_needs_the_rights_of_its_commit() {
        let statement = Statement::parse("CREATE USER spare PASSWORD 'x' ADMINISTRATOR").unwrap();
        let Command::User(change) = &statement.command else { unreachable!() };
        let mut account = Account::new(true, Verifier::new("x"));
        let eve =
            Actor { signed_in: account.identity("eve").user.reference(), may_administer: true, has_own_role: true };
        let refusal = |own: Option<&Account>| {
            eve.standing(own.map(format::encode).as_ref())
                .and_then(|by| decide(None, &by, change, &[]))
                .err()
                .map(|error| error.code)
        };
        assert_eq!(refusal(Some(&account)), None);
        account.is_administrator = false;
        for own in [Some(&account), None, Some(&Account::new(true, Verifier::new("x")))] {
            assert_eq!(refusal(own), Some(Code::NOT_PERMITTED));
        }
    }
}
