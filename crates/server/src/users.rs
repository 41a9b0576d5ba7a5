//! Accounts, which live in the catalog, and the statements that change them.

use cluster::Cluster;
use exact::{Code, Error, Result};
use language::{UserAction, UserChange};
use serde::{Deserialize, Serialize};
use session::{Role, User, from_cluster};

use crate::limits;
use crate::verifier::Verifier;

/// The user that every cluster has.
pub const ADMINISTRATOR: &str = "whatif";
const KEY_PREFIX: &str = "user/";
const NAME_BYTES_MAX: usize = 63;

#[derive(Serialize, Deserialize)]
pub struct Account {
    pub is_administrator: bool,
    pub verifier: Verifier,
}

impl Account {
    pub fn user(&self, name: &str) -> User {
        User { name: name.to_owned(), role: if self.is_administrator { Role::Administrator } else { Role::Analyst } }
    }
}

pub fn administrator() -> User {
    User { name: ADMINISTRATOR.to_owned(), role: Role::Administrator }
}

pub async fn find(cluster: &Cluster, name: &str) -> Result<Option<Account>> {
    let stored = cluster.value(&format!("{KEY_PREFIX}{name}")).await.map_err(from_cluster)?;
    stored.map(|bytes| format::decode(&bytes).map_err(Error::internal)).transpose()
}

pub async fn list(cluster: &Cluster) -> Result<Vec<User>> {
    let mut users = vec![administrator()];
    for (key, bytes) in cluster.values(KEY_PREFIX).await.map_err(from_cluster)? {
        let name = key.strip_prefix(KEY_PREFIX).unwrap_or(&key);
        match format::decode::<Account>(&bytes) {
            Ok(account) => users.extend((name != ADMINISTRATOR).then(|| account.user(name))),
            Err(error) => tracing::warn!(user = name, %error, "an account cannot be read"),
        }
    }
    Ok(users)
}

pub fn tag(action: UserAction) -> &'static str {
    match action {
        UserAction::Create => "CREATE USER",
        UserAction::Alter => "ALTER USER",
        UserAction::Drop { .. } => "DROP USER",
    }
}

pub async fn change(cluster: &Cluster, by: &User, change: &UserChange) -> Result<()> {
    permit(by, change)?;
    let name = &change.name.text;
    let stored = cluster.value(&format!("{KEY_PREFIX}{name}")).await.map_err(from_cluster)?;
    // An account that cannot be read can still be dropped, or be given a new password.
    let current = stored.as_ref().and_then(|bytes| format::decode(bytes).ok());
    let account = match (change.action, stored.is_some() || name == ADMINISTRATOR) {
        (UserAction::Create, true) => {
            return Err(Error::new(Code::new(b"42710"), format!("user \"{name}\" already exists")));
        }
        (UserAction::Create, false) | (UserAction::Alter, true) => Some(changed(current, change)?),
        (UserAction::Drop { .. }, true) => None,
        (UserAction::Drop { if_exists: true }, false) => return Ok(()),
        (_, false) => return Err(Error::new(Code::UNKNOWN_OBJECT, format!("user \"{name}\" does not exist"))),
    };
    let bytes = account.map(|account| format::encode(&account));
    cluster.set_value(&format!("{KEY_PREFIX}{name}"), bytes).await.map_err(from_cluster)
}

fn permit(by: &User, change: &UserChange) -> Result<()> {
    let name = &change.name.text;
    let is_own_password = change.action == UserAction::Alter && *name == by.name && change.is_administrator.is_none();
    let removes_rights = matches!(change.action, UserAction::Drop { .. }) || change.is_administrator == Some(false);
    if by.role != Role::Administrator && !is_own_password {
        Err(Error::new(Code::NOT_PERMITTED, "only an administrator can create, change or drop a user")
            .with_hint("Anyone can change their own password."))
    } else if name == ADMINISTRATOR && removes_rights {
        Err(Error::new(Code::NOT_PERMITTED, format!("\"{ADMINISTRATOR}\" is always an administrator")))
    } else if name.len() > NAME_BYTES_MAX {
        Err(limits::exceeded(format!("a user's name can have at most {NAME_BYTES_MAX} bytes")))
    } else {
        Ok(())
    }
}

fn changed(current: Option<Account>, change: &UserChange) -> Result<Account> {
    let was_administrator =
        current.as_ref().map_or(change.name.text == ADMINISTRATOR, |account| account.is_administrator);
    let verifier = match change.password.as_deref() {
        None => current.map(|account| account.verifier),
        Some("") => None,
        Some(password) => Some(Verifier::from_statement(password)?),
    };
    let needed = || Error::new(Code::BAD_ARGUMENT, "a user needs a password").with_hint("Add PASSWORD '…'.");
    Ok(Account {
        is_administrator: change.is_administrator.unwrap_or(was_administrator),
        verifier: verifier.ok_or_else(needed)?,
    })
}
