//! What an entry has besides its content: who has been granted what, comments, and when it is to be refreshed.
//!
//! They are part of the entry, so they follow it when it is renamed, go when it is dropped, are committed with their
//! transaction, and are at hand wherever it is. A program that knows nothing of them can only lose grants.

use std::collections::BTreeMap;
use std::time::Duration;

use language::{PUBLIC, Privilege};
use serde::{Deserialize, Serialize};

/// An entry's grants and comments.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Annotations {
    /// Its owner has every privilege without them.
    pub grants: Grants,
    /// Of a schema: the grants that its new relations start with, by the role that makes them.
    pub default_grants: BTreeMap<String, Grants>,
    pub comment: Option<String>,
    /// By the column's name.
    pub column_comments: BTreeMap<String, String>,
    /// Of a capture that refreshes itself: the least time from one refresh to the next.
    #[serde(default)]
    pub refresh_period: Option<Duration>,
}

/// An access control list.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grants {
    /// Drawn with the first grant. It tells an object from a later one of the same name.
    id: u64,
    list: Vec<Grant>,
}

/// One privilege of one role.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// A role, or [`PUBLIC`].
    pub grantee: String,
    pub privilege: Privilege,
    /// The role that passed it on. Absent if it comes from the owner, whoever that is.
    pub grantor: Option<String>,
    /// Whether the grantee may pass it on.
    pub is_grantable: bool,
}

impl Grant {
    /// The owner's grant of a privilege to everybody.
    pub fn to_public(privilege: Privilege) -> Grant {
        Grant { grantee: PUBLIC.to_owned(), privilege, grantor: None, is_grantable: false }
    }

    fn is_same(&self, other: &Grant) -> bool {
        self.grantee == other.grantee && self.privilege == other.privilege && self.grantor == other.grantor
    }
}

impl Grants {
    /// In the order in which they were made.
    pub fn iter(&self) -> impl Iterator<Item = &Grant> {
        self.list.iter()
    }

    /// Whether these are those of the same object as some earlier ones, as far as that can be told.
    pub fn continues(&self, earlier: &Grants) -> bool {
        self.id == earlier.id || earlier.id == 0
    }

    /// Granting again never takes a grant option away.
    pub fn add(&mut self, new: Grant) {
        if self.id == 0 {
            self.id = rand::random();
        }
        match self.list.iter_mut().find(|grant| grant.is_same(&new)) {
            Some(grant) => grant.is_grantable |= new.is_grantable,
            None => self.list.push(new),
        }
    }

    /// Takes a grant away or, if `revoked` is grantable, only its grant option.
    pub fn revoke(&mut self, revoked: &Grant) {
        self.list.iter_mut().filter(|grant| grant.is_same(revoked)).for_each(|grant| grant.is_grantable = false);
        self.list.retain(|grant| revoked.is_grantable || !grant.is_same(revoked));
    }

    /// Takes away all that a role has been granted, and all that rests on that.
    pub fn forget(&mut self, role: &str) {
        self.list.retain(|grant| grant.grantee != role);
        self.remove_abandoned();
    }

    /// Takes away the grants to which no chain of grant options leads from the owner. Says whether there were any.
    pub fn remove_abandoned(&mut self) -> bool {
        let mut doubtful = std::mem::take(&mut self.list);
        loop {
            let is_backed = |grant: &mut Grant| {
                let backs = |earlier: &Grant| earlier.is_grantable && earlier.privilege == grant.privilege;
                let mut backers = self.list.iter().filter(|earlier| backs(earlier)).map(|earlier| &earlier.grantee);
                grant.grantor.as_ref().is_none_or(|grantor| backers.any(|backer| backer == grantor))
            };
            let backed: Vec<_> = doubtful.extract_if(.., is_backed).collect();
            if backed.is_empty() {
                return !doubtful.is_empty();
            }
            self.list.extend(backed);
        }
    }
}

impl FromIterator<Grant> for Grants {
    fn from_iter<I: IntoIterator<Item = Grant>>(grants: I) -> Grants {
        Grants { id: rand::random(), list: grants.into_iter().collect() }
    }
}
