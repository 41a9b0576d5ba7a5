//! What an entry has besides its content: who has been granted what, and comments.
//!
//! They are part of the entry, so they follow it when it is renamed, go when it is dropped, commit with their transaction,
//! and are at hand wherever it is. Roles are known by id, so dropping one writes to no entry, and its namesake gets nothing.

use std::fmt;

use language::Privilege;
use serde::{Deserialize, Serialize};

use crate::entry::Entry;
use crate::records::Id;

/// The user that every cluster has.
pub const ADMINISTRATOR: &str = "whatif";

/// One user or group, and no other that has had its name or will have it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleRef {
    pub id: u64,
    pub name: String,
}

impl RoleRef {
    /// A role that has had its name from the start: a built-in one, or one from before roles had ids.
    pub fn first(name: &str) -> RoleRef {
        RoleRef { id: 0, name: name.to_owned() }
    }
}

impl fmt::Display for RoleRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

/// An entry's grants and comments.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Annotations {
    /// Its owner has every privilege without them.
    pub grants: Grants,
    /// Of a schema: the grants that its new relations start with, by the role that makes them.
    pub default_grants: Vec<(RoleRef, Grants)>,
    /// Grows with each statement that sets these or the owner, so that one which found nothing to do in an old snapshot still conflicts.
    pub revision: u64,
    pub comment: Option<String>,
    column_comments: Vec<(Commented, String)>,
}

/// A table's column goes by its id. Any other has only its name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Commented {
    Id(Id),
    Name(String),
}

impl Entry {
    /// That on the column at this position.
    pub fn column_comment(&self, position: usize) -> Option<&str> {
        let mut comments = self.annotations.column_comments.iter();
        comments.find(|(column, _)| *column == self.commented(position)).map(|(_, text)| text.as_str())
    }

    /// Sets or removes it.
    pub fn comment_on_column(&mut self, position: usize, text: Option<String>) {
        let column = self.commented(position);
        self.annotations.column_comments.retain(|(other, _)| *other != column);
        self.annotations.column_comments.extend(text.map(|text| (column, text)));
    }

    fn commented(&self, position: usize) -> Commented {
        match self.version() {
            Some(version) => Commented::Id(version.columns[position]),
            None => Commented::Name(self.table.columns[position].name.clone()),
        }
    }

    /// The same entry with another owner. As in PostgreSQL, what was granted to the old one passes to the new.
    pub fn given_to(mut self, owner: RoleRef) -> Entry {
        let grants = &mut self.annotations.grants;
        grants.absorb_into_owner(&self.owner);
        let of_old_owner = grants.0.iter_mut().filter(|grant| grant.grantee.as_ref() == Some(&self.owner));
        of_old_owner.for_each(|grant| grant.grantee = Some(owner.clone()));
        grants.absorb_into_owner(&owner);
        Entry { owner, ..self }
    }

    /// Whether both have the same owner and annotations.
    pub fn is_annotated_as(&self, other: &Entry) -> bool {
        self.owner == other.owner && self.annotations == other.annotations
    }

    /// The same content, with the id, the owner and the annotations of another entry.
    pub fn succeeding(self, other: &Entry) -> Entry {
        Entry { id: other.id, owner: other.owner.clone(), annotations: other.annotations.clone(), ..self }
    }
}

/// An access control list, in the order in which its grants were made.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grants(pub Vec<Grant>);

/// One privilege of one role.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// Absent for `PUBLIC`.
    pub grantee: Option<RoleRef>,
    pub privilege: Privilege,
    /// The role that passed it on. Absent if it comes from the owner, whoever that is.
    pub grantor: Option<RoleRef>,
    /// Whether the grantee may pass it on.
    pub is_grantable: bool,
}

impl Grant {
    fn is_same(&self, other: &Grant) -> bool {
        self.grantee == other.grantee && self.privilege == other.privilege && self.grantor == other.grantor
    }
}

impl Grants {
    /// Granting again never takes a grant option away.
    pub fn add(&mut self, new: Grant) {
        match self.0.iter_mut().find(|grant| grant.is_same(&new)) {
            Some(grant) => grant.is_grantable |= new.is_grantable,
            None => self.0.push(new),
        }
    }

    /// Takes a grant away or, if `revoked` is grantable, only its grant option.
    pub fn revoke(&mut self, revoked: &Grant) {
        self.0.iter_mut().filter(|grant| grant.is_same(revoked)).for_each(|grant| grant.is_grantable = false);
        self.0.retain(|grant| revoked.is_grantable || !grant.is_same(revoked));
    }

    /// Takes out a grantee. What it has passed on is then from the owner, who can revoke it.
    pub fn forget(&mut self, grantee: Option<&RoleRef>) {
        for grant in std::mem::take(&mut self.0).into_iter().filter(|grant| grant.grantee.as_ref() != grantee) {
            self.add(Grant { grantor: grant.grantor.filter(|grantor| Some(grantor) != grantee), ..grant });
        }
    }

    /// Makes what the owner has passed on as a grantee the owner's grants, which are the ones that an owner revokes. The owner's
    /// own privileges need no grant.
    pub fn absorb_into_owner(&mut self, owner: &RoleRef) {
        for grant in std::mem::take(&mut self.0) {
            let grantor = grant.grantor.filter(|grantor| grantor != owner);
            if grantor.is_some() || grant.grantee.as_ref() != Some(owner) {
                self.add(Grant { grantor, ..grant });
            }
        }
    }

    /// Takes away the grants to which no chain of grant options leads from the owner. Says whether there were any.
    pub fn remove_abandoned(&mut self) -> bool {
        let mut doubtful = std::mem::take(&mut self.0);
        loop {
            let is_backed = |grant: &mut Grant| {
                let backs =
                    |it: &Grant| it.is_grantable && it.privilege == grant.privilege && it.grantee == grant.grantor;
                grant.grantor.is_none() || self.0.iter().any(backs)
            };
            let backed: Vec<_> = doubtful.extract_if(.., is_backed).collect();
            if backed.is_empty() {
                return !doubtful.is_empty();
            }
            self.0.extend(backed);
        }
    }
}
