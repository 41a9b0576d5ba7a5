//! The rights on which a statement rests, and whether they still hold.
//!
//! A right is first judged on the entry that the statement has found. But a block's snapshot may be older than a `REVOKE`,
//! and so may a running statement or a commit. Each of those judges it again, on the roles and entries as they are now.

use std::sync::Arc;

use cluster::{Cluster, Names};
use exact::{Code, Error, Result};
use language::{Privilege, is_temporary};
use tables::{Entry, Found, Grounds, Kind, Need, Right};

use crate::call::Call;
use crate::user::{Authority, User};

/// The rights that one statement has been found to have. It keeps no snapshot.
pub struct Clearance {
    cluster: Cluster,
    authority: Arc<dyn Authority>,
    needs: Vec<Need>,
}

/// What becomes of the grants on something that has been dropped. Whether they were revoked first, nobody can tell.
#[derive(Clone, Copy, PartialEq)]
pub enum IfDropped {
    /// For work that has begun.
    Stay,
    /// For a new statement in an old snapshot.
    Lapse,
}

impl Clearance {
    /// As yet for nothing.
    pub fn new(call: &Call) -> Clearance {
        Clearance { cluster: call.dataflow.cluster.clone(), authority: call.authority.clone(), needs: vec![] }
    }

    /// Whether nothing can take it away.
    pub fn is_empty(&self) -> bool {
        self.needs.is_empty()
    }

    /// Fails unless the role has the privilege or, without one, owns the entry.
    pub async fn require(
        &mut self,
        call: &Call,
        role: &User,
        privilege: Option<Privilege>,
        entry: &Arc<Entry>,
    ) -> Result<()> {
        role.check(privilege, entry)?;
        if !is_temporary(&entry.table.name) && !call.user.is_administrator() {
            self.needs.push(Need { role: role.reference(), right: call.transaction.right_on(privilege, entry).await? });
        }
        Ok(())
    }

    /// The same for the user and what they have named, for which they need its schema too.
    pub async fn require_named(&mut self, call: &Call, privilege: Option<Privilege>, entry: &Arc<Entry>) -> Result<()> {
        if !matches!(entry.kind(), Kind::Schema | Kind::Scenario)
            && !call.user.may_anywhere(Privilege::Usage, Kind::Schema)
            && let Some(schema) = call.transaction.schema_of(&entry.table.name).await?
        {
            self.require(call, &call.user, Some(Privilege::Usage), &schema).await?;
        }
        self.require(call, &call.user, privilege, entry).await
    }

    /// Has the call's commit check them again.
    pub fn hand_to_commit(&self, call: &Call) {
        self.needs.iter().for_each(|need| call.transaction.rest_on(need.clone()));
    }

    /// Fails unless all still hold. The roles that are `known` have just been looked up.
    pub async fn confirm(&self, mut known: Vec<Arc<User>>, if_dropped: IfDropped) -> Result<Grounds> {
        let (mut grounds, mut names) = (Grounds::default(), None);
        for Need { role, right } in &self.needs {
            if !known.iter().any(|user| user.is(role)) {
                let dropped = || Error::new(Code::NOT_PERMITTED, format!("role \"{role}\" has been dropped"));
                let user = self.authority.now(role).await?.ok_or_else(dropped)?;
                grounds.values.extend(self.authority.keys_of(&user));
                known.push(Arc::new(user));
            }
            let user = known.iter().find(|user| user.is(role)).expect("it has been added");
            let refusal = match right {
                Right::Administer if user.is_administrator() => continue,
                Right::Administer => "the transaction wrote as an administrator, which its user no longer is".into(),
                Right::ActAs(other) if user.can_act_as(other) => continue,
                Right::ActAs(other) => format!("the transaction wrote as \"{other}\", which its user no longer may"),
                Right::On { privilege: Some(it), seen, .. } if user.may_anywhere(*it, seen.kind()) => continue,
                Right::On { privilege, seen, committed } => {
                    let names = match &mut names {
                        Some(names) => names,
                        none => none.insert(self.cluster.names(|_| false).await.map_err(tables::from_cluster)?),
                    };
                    let now = check_now(names, user, *privilege, seen, committed.as_deref(), if_dropped).await?;
                    grounds.names.extend(now.map(|entry| entry.table.name.clone()));
                    continue;
                }
            };
            return Err(Error::new(Code::NOT_PERMITTED, refusal));
        }
        Ok(grounds)
    }
}

/// Gives the entry as it is now. A transaction's own grants count, unless another has changed them meanwhile.
async fn check_now(
    names: &Names,
    user: &User,
    privilege: Option<Privilege>,
    seen: &Entry,
    committed: Option<&Entry>,
    if_dropped: IfDropped,
) -> Result<Option<Arc<Entry>>> {
    let Some(then) = committed else { return user.check(privilege, seen).map(|()| None) };
    let now = Found::successor(names, then.id, &then.table.name).await?;
    match &now {
        Some(now) if !now.is_annotated_as(then) => user.check(privilege, now)?,
        None if if_dropped == IfDropped::Lapse && !user.owns(seen) => {
            let message = format!("permission denied for {} {}", seen.kind(), seen.table.name.trim_end_matches('.'));
            return Err(Error::new(Code::NOT_PERMITTED, message)
                .with_hint("It has been dropped since this transaction began, and its grants with it."));
        }
        _ => user.check(privilege, seen)?,
    }
    Ok(now)
}

impl Call {
    /// Has the commit depend on the user's being what they are now: an administrator, or at least a role.
    pub fn rest_on_user(&self) {
        let role = self.user.reference();
        let right = if self.user.is_administrator() { Right::Administer } else { Right::ActAs(role.clone()) };
        self.transaction.rest_on(Need { role, right });
    }

    /// To be called in each attempt to commit: fails unless all the rights still hold that its changes were made with.
    pub async fn check_rights_again(&self) -> Result<Grounds> {
        if self.is_autocommit {
            self.rest_on_user();
        }
        let clearance = Clearance { needs: self.transaction.needs(), ..Clearance::new(self) };
        Box::pin(clearance.confirm(vec![], IfDropped::Stay)).await.map_err(|error| match error.code {
            Code::NOT_PERMITTED => error.with_hint("The right was taken away before the commit. Nothing was changed."),
            _ => error,
        })
    }
}
