//! Accounts, which live in the catalog, and the statements that change them.

use bytes::Bytes;
use cluster::Cluster;
use exact::{Code, Error, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{UserAction, UserChange};
use serde::{Deserialize, Serialize};
use session::{Authority, Quotas, Role, User, from_cluster, to_cluster};

use crate::verifier::Verifier;
use crate::{backend, limits};

/// The user that every cluster has.
pub const ADMINISTRATOR: &str = "whatif";
const KEY_PREFIX: &str = "user/";
const NAME_BYTES_MAX: usize = 63;

/// What the catalog has on a user.
#[derive(Serialize, Deserialize)]
pub struct Account {
    /// Tells it from an earlier account of the same name.
    id: u64,
    is_administrator: bool,
    pub verifier: Verifier,
    quotas: Quotas,
}

/// Who has signed in, and what they may do.
#[derive(Clone, PartialEq)]
pub struct Identity {
    pub user: User,
    pub quotas: Quotas,
    account_id: u64,
}

impl Account {
    /// One that has never existed before.
    pub fn new(is_administrator: bool, verifier: Verifier) -> Account {
        Account { id: rand::random(), is_administrator, verifier, quotas: Quotas::default() }
    }

    /// What signing in to it under this name gives.
    pub fn identity(&self, name: &str) -> Identity {
        let role = if self.is_administrator { Role::Administrator } else { Role::Analyst };
        Identity { user: User { name: name.to_owned(), role }, quotas: self.quotas.clone(), account_id: self.id }
    }
}

impl Identity {
    /// That of the user that every cluster has.
    pub fn administrator() -> Identity {
        Identity { user: administrator(), quotas: Quotas::default(), account_id: 0 }
    }

    /// The same user's, as the catalog has it now; or nothing if the user has been dropped. Usually no I/O.
    pub async fn renewed(&self, cluster: &Cluster) -> Result<Option<Identity>> {
        let name = &self.user.name;
        if name == ADMINISTRATOR {
            return Ok(Some(self.clone()));
        }
        let account = find(cluster, name).await?.filter(|account| account.id == self.account_id);
        Ok(account.map(|account| account.identity(name)))
    }

    /// Where the catalog has the user's rights, unless those cannot change.
    fn key(&self) -> Option<String> {
        (self.user.name != ADMINISTRATOR).then(|| format!("{KEY_PREFIX}{}", self.user.name))
    }
}

/// The catalog's accounts, as a session asks them.
pub struct Accounts {
    pub cluster: Cluster,
    pub own: Identity,
}

impl Authority for Accounts {
    fn own_role(&self) -> BoxFuture<'_, Result<Role>> {
        async { Ok(self.own.renewed(&self.cluster).await?.ok_or_else(backend::terminated)?.user.role) }.boxed()
    }

    fn own_key(&self) -> Option<String> {
        self.own.key()
    }

    fn is_administrator<'a>(&'a self, user: &'a str) -> BoxFuture<'a, Result<bool>> {
        let is_so = |account: Account| account.is_administrator;
        async move { Ok(user == ADMINISTRATOR || find(&self.cluster, user).await?.is_some_and(is_so)) }.boxed()
    }
}

/// The user that every cluster has, who can be neither dropped nor limited.
pub fn administrator() -> User {
    User { name: ADMINISTRATOR.to_owned(), role: Role::Administrator }
}

/// The account of this name.
pub async fn find(cluster: &Cluster, name: &str) -> Result<Option<Account>> {
    let stored = cluster.value(&format!("{KEY_PREFIX}{name}")).await.map_err(from_cluster)?;
    stored.map(|bytes| format::decode(&bytes).map_err(Error::internal)).transpose()
}

/// Every user.
pub async fn list(cluster: &Cluster) -> Result<Vec<User>> {
    let mut users = vec![administrator()];
    for (key, bytes) in cluster.values(KEY_PREFIX).await.map_err(from_cluster)? {
        let name = key.strip_prefix(KEY_PREFIX).unwrap_or(&key);
        match format::decode::<Account>(&bytes) {
            Ok(account) => users.extend((name != ADMINISTRATOR).then(|| account.identity(name).user)),
            Err(error) => tracing::warn!(user = name, %error, "an account cannot be read"),
        }
    }
    Ok(users)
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

/// Carries out `CREATE USER`, `ALTER USER` or `DROP USER`.
pub async fn change(cluster: &Cluster, by: &Identity, change: &UserChange) -> Result<()> {
    permit(&by.user, change)?;
    // A dropped user's name stays on what they made. That must not pass to whoever is given the name next, nor to an
    // administrator, whose captures others' bare names would trust.
    let name = &change.name.text;
    if change.action == UserAction::Create && name != ADMINISTRATOR && matches!(find(cluster, name).await, Ok(None)) {
        session::reassign(cluster, name, &format!("{name} (dropped)")).await?;
    }
    scheduler::Account::current().begin_commit()?;
    let decide = |stored: Option<&Bytes>, own: Option<&Bytes>| decide(stored, own, by, change).map_err(to_cluster);
    cluster.update_value(&format!("{KEY_PREFIX}{name}"), by.key().as_deref(), decide).await.map_err(from_cluster)
}

/// What is to be stored in the place of `stored`. `own` is the account of whoever asks. It is asked again if a change to
/// either comes between.
fn decide(stored: Option<&Bytes>, own: Option<&Bytes>, by: &Identity, change: &UserChange) -> Result<Option<Bytes>> {
    let name = &change.name.text;
    // An account that cannot be read can still be dropped, or given a new password.
    let current: Option<Account> = stored.and_then(|bytes| format::decode(bytes).ok());
    let own_name = &by.user.name;
    if own_name != ADMINISTRATOR {
        // Or a statement that was under way could undo its own user's demotion, or make her another account.
        let own = own.and_then(|bytes| format::decode::<Account>(bytes).ok()).filter(|own| own.id == by.account_id);
        let dropped = || Error::new(Code::NOT_PERMITTED, format!("user \"{own_name}\" has been dropped"));
        permit(&own.ok_or_else(dropped)?.identity(own_name).user, change)?;
    }
    match (change.action, stored.is_some() || name == ADMINISTRATOR) {
        (UserAction::Create, true) => Err(Error::new(Code::new(b"42710"), format!("user \"{name}\" already exists"))),
        (UserAction::Create, false) | (UserAction::Alter, true) => Ok(Some(format::encode(&changed(current, change)?))),
        (UserAction::Drop { .. }, true) | (UserAction::Drop { if_exists: true }, false) => Ok(None),
        (_, false) => Err(Error::new(Code::UNKNOWN_OBJECT, format!("user \"{name}\" does not exist"))),
    }
}

fn permit(by: &User, change: &UserChange) -> Result<()> {
    let name = &change.name.text;
    let keeps_rights = change.is_administrator.is_none() && change.quota.is_none();
    let is_own_password = change.action == UserAction::Alter && *name == by.name && keeps_rights;
    let removes_rights = matches!(change.action, UserAction::Drop { .. })
        || change.is_administrator == Some(false)
        || change.quota.is_some();
    if by.role != Role::Administrator && !is_own_password {
        Err(Error::new(Code::NOT_PERMITTED, "only an administrator can create, change or drop a user")
            .with_hint("Anyone can change their own password."))
    } else if name == ADMINISTRATOR && removes_rights {
        Err(Error::new(Code::NOT_PERMITTED, format!("\"{ADMINISTRATOR}\" is always an administrator, without quotas")))
    } else if name.len() > NAME_BYTES_MAX {
        Err(limits::exceeded(format!("a user's name can have at most {NAME_BYTES_MAX} bytes")))
    } else {
        Ok(())
    }
}

fn changed(current: Option<Account>, change: &UserChange) -> Result<Account> {
    let mut account = match (current, change.password.as_deref()) {
        (_, Some("")) | (None, None) => {
            return Err(Error::new(Code::BAD_ARGUMENT, "a user needs a password").with_hint("Add PASSWORD '…'."));
        }
        (None, Some(password)) => Account::new(change.name.text == ADMINISTRATOR, Verifier::from_statement(password)?),
        (Some(current), Some(password)) => Account { verifier: Verifier::from_statement(password)?, ..current },
        (Some(current), None) => current,
    };
    account.is_administrator = change.is_administrator.unwrap_or(account.is_administrator);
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
    fn a_change_to_another_user_needs_the_rights_of_its_commit() {
        let statement = Statement::parse("CREATE USER spare PASSWORD 'x' ADMINISTRATOR").unwrap();
        let Command::User(change) = &statement.command else { unreachable!() };
        let mut account = Account::new(true, Verifier::new("x"));
        let eve = account.identity("eve");
        let refusal = |own: Option<&Account>| {
            decide(None, own.map(format::encode).as_ref(), &eve, change).err().map(|error| error.code)
        };
        assert_eq!(refusal(Some(&account)), None);
        account.is_administrator = false;
        for own in [Some(&account), None, Some(&Account::new(true, Verifier::new("x")))] {
            assert_eq!(refusal(own), Some(Code::NOT_PERMITTED));
        }
    }
}
