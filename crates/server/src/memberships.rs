//! `GRANT role TO member`, and `REVOKE`. A membership is kept in the member's account.

use std::collections::BTreeMap;

use cluster::Cluster;
use exact::{Code, Error, Result};
use language::{MembershipChange, Name};
use serde::{Deserialize, Serialize};
use session::{Authority, RoleRef, unknown_role};

use crate::users::{self, Account, Accounts, Actor, Standing, Stored};

/// That a role has another's privileges. It lapses when that one is dropped.
#[derive(Clone, Serialize, Deserialize)]
pub struct Membership {
    pub role: RoleRef,
    /// Whether the member may add and remove others.
    pub has_admin_option: bool,
}

/// Memberships of the roles that have these names.
pub async fn of_roles(cluster: &Cluster, names: &[Name], has_admin_option: bool) -> Result<Vec<Membership>> {
    let (accounts, mut memberships): (&dyn Authority, _) = (&Accounts(cluster.clone()), vec![]);
    for name in names {
        let role = accounts.get(name).await?;
        if role.is_administrator() {
            return Err(Error::unsupported("membership in an administrator").at(name.position));
        }
        memberships.push(Membership { role: role.reference(), has_admin_option });
    }
    Ok(memberships)
}

/// Changes all the members' accounts in one commit.
pub async fn change(cluster: &Cluster, by: &Actor, change: &MembershipChange) -> Result<()> {
    let memberships = of_roles(cluster, &change.roles, change.admin_option).await?;
    let decide = |stored: &Stored, by: &Standing| {
        let mut changed = BTreeMap::new();
        let above = if change.is_revoke { BTreeMap::new() } else { at_or_above(stored, &memberships)? };
        for name in &change.members {
            if users::built_in(&name.text).is_some() {
                return Err(Error::unsupported(format_args!("a membership of \"{}\"", name.text)).at(name.position));
            }
            let mut account = stored.account(&name.text)?.ok_or_else(|| unknown_role(&name.text).at(name.position))?;
            if let Some((role, _)) = above.get(&name.text) {
                let message = format!("role \"{role}\" is a member of role \"{}\"", name.text);
                return Err(Error::new(Code::new(b"0LP01"), message));
            }
            account.member_of.retain(|membership| !stored.has_dropped(&membership.role));
            memberships.iter().for_each(|membership| apply(&mut account.member_of, membership, change.is_revoke));
            changed.insert(name.text.clone(), Some(account));
        }
        memberships.iter().try_for_each(|membership| permit(by, &membership.role))?;
        // They are written as they are, so that of two grants which would make a cycle, one is decided again.
        changed.extend(above.into_iter().map(|(name, (_, account))| (name, Some(account))));
        Ok(changed)
    };
    by.update_all(cluster, decide).await
}

/// The accounts of these memberships' roles, and of all that those are members of. Each has the role from which it is reached.
fn at_or_above(stored: &Stored, memberships: &[Membership]) -> Result<BTreeMap<String, (RoleRef, Account)>> {
    let mut pending = Vec::from_iter(memberships.iter().map(|it| (it.role.clone(), it.role.clone())));
    let mut found = BTreeMap::new();
    while let Some((first, role)) = pending.pop() {
        if !found.contains_key(&role.name)
            && !stored.has_dropped(&role)
            && let Some(account) = stored.account(&role.name)?
        {
            pending.extend(account.member_of.iter().map(|membership| (first.clone(), membership.role.clone())));
            found.insert(role.name, (first, account));
        }
    }
    Ok(found)
}

fn permit(by: &Standing, role: &RoleRef) -> Result<()> {
    if by.user.is_administrator() || by.member_of.iter().any(|own| own.role == *role && own.has_admin_option) {
        return Ok(());
    }
    Err(Error::new(Code::NOT_PERMITTED, format!("must have admin option on role \"{role}\"")))
}

/// Revoking a membership with the admin option takes only that away.
fn apply(member_of: &mut Vec<Membership>, changed: &Membership, is_revoke: bool) {
    let old = member_of.extract_if(.., |old| old.role == changed.role).last();
    member_of.extend(if is_revoke {
        old.filter(|_| changed.has_admin_option).map(|old| Membership { has_admin_option: false, ..old })
    } else {
        old.filter(|old| old.has_admin_option).or_else(|| Some(changed.clone()))
    });
}
