//! Whether a scenario breaks a constraint tells of the values that this compares. So the asker has to be one who may know them: she may
//! read their table, or a line of `ALLOW` names their columns. A line that names a change to a foreign key gives the parent's keys too,
//! if the capture's owner may read those.

use constraints::{Dependence, Touch};
use exact::{Code, Error, Result};
use language::{Privilege, quote};
use tables::{Constrained, Link};

use super::Supposed;
use crate::exposure::{first_without_by, names_change};

impl Supposed<'_> {
    pub(super) async fn check_may_learn(&self, on: Dependence<'_>) -> Result<()> {
        let (call, table) = (self.database.call, on.table);
        if call.user.is_administrator() {
            return Ok(());
        }
        let Some(column) = self.first_unnamed(&on)? else { return Ok(()) };
        let denied = match self.check_reads(table).await {
            Err(denied) if denied.code == Code::NOT_PERMITTED => denied,
            outcome => return outcome,
        };
        if on.are_parents && self.gives_parents(&on).await? {
            return Ok(());
        }
        let message =
            format!("{}, whose \"{column}\" constraint \"{}\" depends on", denied.message, on.constraint.name);
        let mut hint =
            "Whether the statement fails would tell of those values, so it takes SELECT on that table.".to_owned();
        if self.own_name(table.id).is_some() {
            hint += &format!(" Or the capture's owner can add BY ({}).", quote(column));
        }
        Err(Error::new(denied.code, message).with_hint(hint))
    }

    /// The first of the columns that no line gives. One that the statement sets is given, since it has been admitted.
    fn first_unnamed<'c>(&self, on: &Dependence<'c>) -> Result<Option<&'c str>> {
        let is_changed = self.suspect.table.constrained().id == on.table.id;
        for at in on.table.positions(on.columns) {
            let is_named = match self.database.captured.zip(self.own_name(on.table.id)) {
                _ if is_changed && matches!(&self.suspect.touch, Touch::Sets(set) if set.contains(&at)) => true,
                Some(((found, capture), name)) => {
                    first_without_by(&capture.declaration, name, vec![at]).is_none()
                        || names_change(&found.entry, &capture.declaration, name, Some(at))?
                }
                None => false,
            };
            if !is_named {
                return Ok(Some(&on.table.table.columns[at].name));
            }
        }
        Ok(None)
    }

    /// Fails unless the asker may read the table. The statement then rests on that right.
    async fn check_reads(&self, table: &Constrained) -> Result<()> {
        let call = self.database.call;
        if let Some(((capture, _), name)) = self.database.captured.zip(self.own_name(table.id)) {
            return call.check_shows_rows(&capture.entry, name).await;
        }
        let today = call.transaction.linked(&link_to(table)).await?.ok_or_else(|| self.lost(table, "is gone"))?;
        call.require_named(Some(Privilege::Select), &today.entry).await?;
        call.check_rights_are_current().await
    }

    async fn gives_parents(&self, on: &Dependence<'_>) -> Result<bool> {
        let (call, child) = (self.database.call, self.suspect.table.constrained());
        let Some(((found, capture), name)) = self.database.captured.zip(self.own_name(child.id)) else {
            return Ok(false);
        };
        let changes = match &self.suspect.touch {
            Touch::Sets(set) => {
                let key = child.positions(&on.constraint.columns);
                Vec::from_iter(set.iter().copied().filter(|at| key.contains(at)).map(Some))
            }
            _ => vec![None],
        };
        // Whoever may not read the child is within the limits of lines that name the change, or would not have been admitted.
        if call.may_tell_of_rows(&found.entry, name).await {
            for set in changes {
                if !names_change(&found.entry, &capture.declaration, name, set)? {
                    return Ok(false);
                }
            }
        }
        // Otherwise anybody could give herself the keys, by a capture of the child, or keep them after a `REVOKE`.
        let Some(owner) = call.authority.now(&found.entry.owner).await? else { return Ok(false) };
        let owners = call.asking_for(owner);
        if let Some(name) = self.own_name(on.table.id) {
            return Ok(owners.may_tell_of_rows(&found.entry, name).await);
        }
        let Some(parent) = call.transaction.linked(&link_to(on.table)).await? else { return Ok(false) };
        Ok(owners.may_read_now(&parent.entry).await)
    }
}

fn link_to(table: &Constrained) -> Link {
    Link { id: table.id, likely_name: table.table.name.clone() }
}
