//! The rights on which a statement rests, and whether they still hold.
//!
//! Whatever finds that a right is needed records it in the call's one [`Clearance`], which the questions in its `FROM` share.
//! A right is first judged on the entry that the statement has found. But a block's snapshot may be older than a `REVOKE`,
//! and so may a running statement or a commit. Each of those judges the whole record again, on the roles and entries as they
//! are now. What has been dropped is judged as it was last.

use std::sync::Arc;

use cluster::{Cluster, Names};
use exact::{Code, Error, Result};
use language::{Privilege, is_temporary};
use tables::{Entry, Found, Grounds, Kind, Need, Needs, Right};

use crate::call::Call;
use crate::user::User;

/// The rights that one statement has been found to need, and to have. It keeps no snapshot, and its clones are the same record.
pub type Clearance = Arc<Needs>;

/// What becomes of the last grants on something that has been dropped.
#[derive(Clone, Copy, PartialEq)]
enum IfDropped {
    /// For work that has begun.
    Stay,
    /// For a new statement in an old snapshot.
    Lapse,
}

impl Call {
    /// Fails unless the role has the privilege or, without one, owns the entry.
    pub async fn require(&self, role: &User, privilege: Option<Privilege>, entry: &Arc<Entry>) -> Result<()> {
        role.check(privilege, entry)?;
        if !is_temporary(&entry.table.name) && !self.user.is_administrator() {
            let right = self.transaction.right_on(privilege, entry).await?;
            self.clearance.add(Need { role: role.reference(), right });
        }
        Ok(())
    }

    /// The same for the user and what they have named, for which they need its schema too.
    pub async fn require_named(&self, privilege: Option<Privilege>, entry: &Arc<Entry>) -> Result<()> {
        self.require_schema_of(entry).await?;
        self.require(&self.user, privilege, entry).await
    }

    /// Fails unless the user may name the entry.
    pub async fn require_schema_of(&self, entry: &Entry) -> Result<()> {
        if !matches!(entry.kind(), Kind::Schema | Kind::Scenario)
            && !self.user.is_administrator()
            && let Some(schema) = self.transaction.schema_of(&entry.table.name).await?
        {
            self.require(&self.user, Some(Privilege::Usage), &schema).await?;
            if !self.is_autocommit {
                Box::pin(self.check_present_schema(entry, &schema)).await?;
            }
        }
        Ok(())
    }

    /// A block's snapshot may have the entry in a schema that it has left.
    async fn check_present_schema(&self, entry: &Entry, seen_in: &Entry) -> Result<()> {
        let names = self.dataflow.cluster.names(|_| false).await.map_err(tables::from_cluster)?;
        let Some(now) = Found::successor(&names, entry.id, &entry.table.name).await? else { return Ok(()) };
        let schema = Found::schema_among(&names, &now.table.name).await?.filter(|schema| schema.id != seen_in.id);
        schema.map_or(Ok(()), |schema| self.user.check(Some(Privilege::Usage), &schema))
    }

    /// Has the statement depend on the user's being what they are now: an administrator, or at least a role.
    pub fn rest_on_user(&self) {
        let role = self.user.reference();
        let right = if self.user.is_administrator() { Right::Administer } else { Right::ActAs(role.clone()) };
        self.clearance.add(Need { role, right });
    }

    /// For a statement in a block: fails if a right that it has in the block's snapshot has been lost since.
    pub async fn check_rights_are_current(&self) -> Result<()> {
        if self.is_autocommit {
            return Ok(());
        }
        Box::pin(self.confirm(&self.clearance.all(), vec![self.user.clone()], IfDropped::Lapse)).await.map(drop)
    }

    /// For a statement that is running: fails unless it still has its rights.
    pub async fn check_rights_last(&self) -> Result<()> {
        Box::pin(self.confirm(&self.clearance.all(), vec![], IfDropped::Stay)).await.map(drop)
    }

    /// To be called in each attempt to commit: fails unless all the rights still hold that its changes were made with.
    pub async fn check_rights_again(&self) -> Result<Grounds> {
        if self.is_autocommit {
            self.rest_on_user();
        }
        self.transaction.needs.add_all(&self.clearance);
        let confirmed = Box::pin(self.confirm(&self.transaction.needs.all(), vec![], IfDropped::Stay)).await;
        confirmed.map_err(|error| match error.code {
            Code::NOT_PERMITTED => error.with_hint("The right was taken away before the commit. Nothing was changed."),
            _ => error,
        })
    }

    /// Fails unless all still hold. The roles that are `known` have just been looked up.
    async fn confirm(&self, needs: &[Need], mut known: Vec<Arc<User>>, if_dropped: IfDropped) -> Result<Grounds> {
        let cluster = &self.dataflow.cluster;
        let (mut grounds, mut names) = (Grounds::default(), None);
        for Need { role, right } in needs {
            if !known.iter().any(|user| user.is(role)) {
                let dropped = || Error::new(Code::NOT_PERMITTED, format!("role \"{role}\" has been dropped"));
                let user = self.authority.now(role).await?.ok_or_else(dropped)?;
                grounds.values.extend(self.authority.keys_of(&user));
                known.push(Arc::new(user));
            }
            let user = known.iter().find(|user| user.is(role)).expect("it has been added");
            let refusal = match right {
                Right::Administer if user.is_administrator() => continue,
                Right::Administer => "the work was begun as an administrator, which its user no longer is".into(),
                Right::ActAs(other) if user.can_act_as(other) => continue,
                Right::ActAs(other) => format!("the work was begun as \"{other}\", which its user no longer may"),
                Right::On { privilege: Some(it), seen, .. } if user.may_anywhere(*it, seen.kind()) => continue,
                Right::On { privilege, seen, committed } => {
                    let names = match &mut names {
                        Some(names) => names,
                        none => none.insert(cluster.names(|_| false).await.map_err(tables::from_cluster)?),
                    };
                    let now =
                        check_now(cluster, names, user, *privilege, seen, committed.as_deref(), if_dropped).await?;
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
    cluster: &Cluster,
    names: &Names,
    user: &User,
    privilege: Option<Privilege>,
    seen: &Entry,
    committed: Option<&Entry>,
    if_dropped: IfDropped,
) -> Result<Option<Arc<Entry>>> {
    let Some(then) = committed else { return user.check(privilege, seen).map(|()| None) };
    let now = Found::successor(names, then.id, &then.table.name).await?;
    let last = match &now {
        Some(now) => now.clone(),
        None if user.is_administrator() => return Ok(None),
        None => Arc::new(then.with_last_rights(cluster).await?.ok_or_else(|| lapsed(seen))?),
    };
    let judged = if last.is_annotated_as(then) { seen } else { &last };
    if now.is_none() && if_dropped == IfDropped::Lapse && !user.owns(judged) {
        return Err(lapsed(seen));
    }
    user.check(privilege, judged).map(|()| now)
}

/// The error for what a block still sees, though it has been dropped.
pub(crate) fn lapsed(seen: &Entry) -> Error {
    let message = format!("permission denied for {} {}", seen.kind(), seen.table.name.trim_end_matches('.'));
    Error::new(Code::NOT_PERMITTED, message)
        .with_hint("It has been dropped since this transaction began, and its grants with it.")
}
