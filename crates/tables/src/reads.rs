//! What a transaction has read, all of which must be unchanged for it to commit under `SERIALIZABLE`.
//!
//! To look a name up is to read its definition, or that it stands for nothing. To list names is to read that of all names.

use std::collections::{BTreeMap, BTreeSet};

use cluster::Names;
use exact::Result;
use language::{Kind, is_temporary};

use crate::commit::conflict;
use crate::entry::Found;
use crate::pins::is_pin;
use crate::records::PinnedTable;

/// Past these, a name that was only looked up counts as a listing.
const NAMES_MAX: usize = 1024;
const NAME_BYTES_MAX: usize = 256;
/// The catalog takes only so many names in a commit. With more that were only looked up, the commit keeps all names.
const DEFINITIONS_KEPT_MAX: usize = 8;

/// How much of what a name stands for was read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Aspect {
    /// All but the rows of a table or a capture.
    Definition,
    Contents,
}

#[derive(Default)]
pub(crate) struct Reads {
    names: BTreeMap<String, Aspect>,
    /// The names of the functions that were looked for, each with its opening parenthesis. A call depends on which overloads there are.
    overloads: BTreeSet<String>,
    /// What was read of all names.
    listed: Option<Aspect>,
    /// The tables whose rows have decided whether a write keeps a constraint, each with the number of the last such check.
    checked: BTreeMap<String, u64>,
    /// How many checks there have been.
    pub checks: u64,
}

impl Reads {
    pub fn note(&mut self, name: &str, aspect: Aspect) {
        if let Some(noted) = self.names.get_mut(name) {
            *noted = aspect.max(*noted);
        } else if aspect == Aspect::Definition && (self.names.len() >= NAMES_MAX || name.len() > NAME_BYTES_MAX) {
            self.note_listing(aspect);
        } else if !is_temporary(name) && !is_pin(name) {
            self.names.insert(name.to_owned(), aspect);
        }
    }

    /// The commit checks a write's constraints again, so that writes to one table need not conflict. These rows therefore count as
    /// read only if the write is undone.
    pub fn note_checked(&mut self, table: &str) {
        self.checks += 1;
        self.checked.insert(table.to_owned(), self.checks);
    }

    /// The writes since the first so many `checks` have been undone, but the client has learnt whether they would succeed.
    pub fn note_undone(&mut self, checks: u64) {
        for (table, _) in Vec::from_iter(self.checked.extract_if(.., |_, last| *last > checks)) {
            self.note(&table, Aspect::Contents);
        }
    }

    /// Notes that the names with this prefix were listed, which is a function's name and a parenthesis.
    pub fn note_overloads(&mut self, prefix: &str) {
        if self.overloads.len() >= NAMES_MAX || prefix.len() > NAME_BYTES_MAX {
            self.note_listing(Aspect::Definition);
        } else if !self.overloads.contains(prefix) {
            self.overloads.insert(prefix.to_owned());
        }
    }

    pub fn note_listing(&mut self, aspect: Aspect) {
        self.listed = self.listed.max(Some(aspect));
    }

    pub fn has_contents_of(&self, name: &str) -> bool {
        self.names.get(name) == Some(&Aspect::Contents)
    }

    /// Whether anything was read of this name.
    pub fn has(&self, name: &str) -> bool {
        let is_overload = |(at, _): (usize, &str)| self.overloads.contains(&name[..=at]);
        self.listed.is_some()
            || self.names.contains_key(name)
            || name.rmatch_indices('(').next().is_some_and(is_overload)
    }

    /// The names that must stay as they are until the commit is made, beside those that it writes. Absent if all must.
    pub fn to_keep(&self, is_written: impl Fn(&str) -> bool) -> Option<Vec<String>> {
        let others = self.names.iter().filter(|(name, _)| !is_written(name));
        let definitions = others.clone().filter(|(_, aspect)| **aspect == Aspect::Definition).count();
        (self.listed.is_none() && self.overloads.is_empty() && definitions <= DEFINITIONS_KEPT_MAX)
            .then(|| others.map(|(name, _)| name.clone()).collect())
    }

    /// Fails with `40001` unless all that was read in `base` is the same `now`.
    pub async fn check(&self, base: &Names, now: &Names) -> Result<()> {
        for (name, aspect) in &self.names {
            check_unchanged(base, now, name, *aspect).await?;
        }
        for name in Vec::from_iter(self.overloads.iter().flat_map(|prefix| now.starting_with(prefix))) {
            check_unchanged(base, now, name, Aspect::Definition).await?;
        }
        let Some(aspect) = self.listed else { return Ok(()) };
        let all: BTreeSet<_> =
            base.starting_with("").chain(now.starting_with("")).filter(|name| !is_pin(name)).collect();
        for name in all {
            check_unchanged(base, now, name, aspect).await?;
        }
        Ok(())
    }
}

async fn check_unchanged(base: &Names, now: &Names, name: &str, aspect: Aspect) -> Result<()> {
    let is_unchanged = base.agrees_on(name, now)
        || match (Found::among(base, name).await?, Found::among(now, name).await?) {
            (Some(base), Some(now)) => is_same(&base, &now, aspect),
            (base, now) => base.is_none() && now.is_none(),
        };
    if is_unchanged { Ok(()) } else { Err(conflict(name.trim_end_matches('.'), "changed")) }
}

fn is_same(base: &Found, now: &Found, aspect: Aspect) -> bool {
    let [old, new] = [base, now].map(|found| &*found.entry);
    match aspect {
        _ if base.is(now) => true,
        _ if !old.is_annotated_as(new) => false,
        // Its files may have been merged.
        Aspect::Contents => PinnedTable::of(old).is_some_and(|version| version.is(new)),
        Aspect::Definition => {
            matches!(old.kind(), Kind::Table | Kind::Capture)
                && (old.kind(), &old.table, old.constraints()) == (new.kind(), &new.table, new.constraints())
        }
    }
}
