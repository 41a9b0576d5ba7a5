//! `GRANT role TO member`, and `REVOKE`. A membership is kept in the member's account.

use bytes::Bytes;
use cluster::Cluster;
use exact::{Code, Error, Result};
use language::{MembershipChange, Name};
use serde::{Deserialize, Serialize};
use session::{Authority, RoleRef, unknown_role};

use crate::users::{self, Account, Accounts, Actor, Standing};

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

/// All is checked first, and then each member is changed by itself.
pub async fn change(cluster: &Cluster, by: &Actor, change: &MembershipChange) -> Result<()> {
    let accounts: &dyn Authority = &Accounts(cluster.clone());
    let memberships = of_roles(cluster, &change.roles, change.admin_option).await?;
    let mut members = vec![];
    for name in &change.members {
        let member = accounts.get(name).await?;
        if users::built_in(&name.text).is_some() {
            return Err(Error::unsupported(format_args!("a membership of \"{}\"", name.text)).at(name.position));
        }
        for role in &change.roles {
            if !change.is_revoke && accounts.get(role).await?.has(&member.reference()) {
                let message = format!("role \"{}\" is a member of role \"{}\"", role.text, name.text);
                return Err(Error::new(Code::new(b"0LP01"), message));
            }
        }
        let mut dropped = vec![];
        for Membership { role, .. } in users::find(cluster, &name.text).await?.map_or(vec![], |it| it.member_of) {
            dropped.extend(accounts.now(&role).await?.is_none().then_some(role));
        }
        members.push((&name.text, dropped));
    }
    for (place, (member, dropped)) in members.iter().enumerate() {
        let decide = |stored: Option<&Bytes>, by: &Standing| {
            memberships.iter().try_for_each(|membership| permit(by, &membership.role))?;
            let mut account: Account =
                format::decode(stored.ok_or_else(|| unknown_role(member))?).map_err(Error::internal)?;
            account.member_of.retain(|membership| !dropped.contains(&membership.role));
            memberships.iter().for_each(|membership| apply(&mut account.member_of, membership, change.is_revoke));
            Ok(Some(account))
        };
        let in_part = |error: Error| {
            Error::new(Code::OUTCOME_UNKNOWN, format!("only some members were changed: {}", error.message))
                .with_hint("It is safe to send the statement again.")
        };
        by.update(cluster, member, decide).await.map_err(|error| if place > 0 { in_part(error) } else { error })?;
    }
    Ok(())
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
