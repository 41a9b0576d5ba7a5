//! Schemas, and the search path by which a bare name finds its own.
//!
//! A relation's name holds its schema, as in `sales.calls`, unless that is `public`. The schema itself is an entry named
//! `sales.`, so a table can be called `sales` too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use cluster::Names;
use exact::{Code, Error, Result};
use language::{Kind, Mention, Name, Privilege, Role, TEMPORARY_SCHEMA, Table, in_schema, is_temporary};
use parking_lot::Mutex;

use crate::annotations::{ADMINISTRATOR, Grant, RoleRef};
use crate::entry::{Body, Entry, Found, unknown};
use crate::errors::from_cluster;
use crate::reads::{Aspect, Reads};
use crate::records::Id;
use crate::transaction::Transaction;

const PUBLIC: &str = "public";
const PUBLIC_ENTRY: &str = "public.";

/// The name of a schema's entry, with which the names of all its relations start.
pub fn schema_entry(schema: &str) -> String {
    format!("{schema}.")
}

/// Whether nobody can create this schema, or anything in it.
fn is_reserved(schema: &str) -> bool {
    schema.starts_with("pg_") || matches!(schema, "whatif" | "information_schema")
}

/// That of the schema in which a relation is.
pub fn schema_entry_of(relation: &str) -> &str {
    relation.find('.').map_or(PUBLIC_ENTRY, |dot| &relation[..=dot])
}

/// The schema `public` is stored only once it differs from this.
static FIRST_PUBLIC: LazyLock<Arc<Entry>> = LazyLock::new(|| {
    let mut entry = Entry { id: Id(1), ..Entry::new_schema(RoleRef::first(ADMINISTRATOR), PUBLIC) };
    entry.annotations.grants.add(Grant {
        grantee: None,
        privilege: Privilege::Usage,
        grantor: None,
        is_grantable: false,
    });
    Arc::new(entry)
});

fn or_first_public(found: Option<Found>, name: &str) -> Option<Arc<Entry>> {
    found.map(|found| found.entry).or_else(|| (name == PUBLIC_ENTRY).then(Entry::first_public))
}

impl Found {
    /// What has become among these of the entry that had this id and this name.
    pub async fn successor(names: &Names, id: Id, name: &str) -> Result<Option<Arc<Entry>>> {
        match name {
            PUBLIC_ENTRY => Found::schema_among(names, name).await,
            _ => Ok(Found::with_id_among(names, id, name).await?.map(|found| found.entry)),
        }
    }

    /// As [`Transaction::schema_of`].
    pub async fn schema_among(names: &Names, relation: &str) -> Result<Option<Arc<Entry>>> {
        let name = schema_entry_of(relation);
        Ok(or_first_public(Found::among(names, name).await?, name))
    }
}

impl Entry {
    /// That of the schema `public`, unless one is stored.
    pub fn first_public() -> Arc<Entry> {
        FIRST_PUBLIC.clone()
    }

    /// A schema's entry.
    pub fn new_schema(owner: RoleRef, schema: &str) -> Entry {
        Entry::new(owner, Table::of_fields(&schema_entry(schema), &[]), vec![], Body::Schema)
    }
}

impl Transaction {
    /// The schema that a relation's name has, or that a [`schema_entry`] stands for.
    pub async fn schema_of(&self, relation: &str) -> Result<Option<Arc<Entry>>> {
        let name = schema_entry_of(relation);
        Ok(or_first_public(self.find(name).await?, name))
    }

    /// Fails unless a relation of this kind can be in the schema that the name has.
    pub async fn check_schema_of(&self, kind: Kind, name: &str) -> Result<()> {
        self.check_no_identity(kind, name).await?;
        let Some((schema, _)) = name.rsplit_once('.') else { return Ok(()) };
        if schema == TEMPORARY_SCHEMA && kind != Kind::Capture {
            Ok(())
        } else if is_reserved(schema) {
            Err(Error::new(Code::NOT_PERMITTED, format!("permission denied for schema {schema}")))
        } else if self.find(&schema_entry(schema)).await?.is_none() {
            Err(Error { position: None, ..unknown(Kind::Schema, &Name { text: schema.into(), position: 1 }) })
        } else {
            Ok(())
        }
    }

    /// Fails if anything but a function is to take a free name that a function's entry would have. `sales (date)` is not taken for one.
    pub async fn check_no_identity(&self, kind: Kind, name: &str) -> Result<()> {
        let is_reserved =
            kind != Kind::Function && language::is_identity(name) && !language::function_name(name).ends_with(' ');
        if !is_reserved || self.find(name).await?.is_some() {
            return Ok(());
        }
        Err(Error::new(Code::new(b"42939"), format!("the name \"{name}\" is reserved"))
            .with_hint("It is that of a function with the types of its parameters."))
    }

    /// Fails if a schema has this name, or if nobody may give it to one. A named scenario shows as a schema too.
    pub async fn check_no_schema(&self, schema: &str) -> Result<()> {
        if is_reserved(schema) {
            Err(Error::new(Code::new(b"42939"), format!("the name \"{schema}\" is reserved")))
        } else if schema == PUBLIC || self.find(&schema_entry(schema)).await?.is_some() {
            Err(Error::new(Code::new(b"42P06"), format!("schema \"{schema}\" already exists")))
        } else {
            Ok(())
        }
    }

    /// How bare names are to be looked up among these schemas. Absent if each means just what it does in `public`.
    pub async fn search_path(&self, listed: &[String]) -> Result<Option<SearchPath>> {
        let mut own: BTreeMap<_, _> = self.temporary.entries.lock().keys().map(|name| (name.clone(), true)).collect();
        own.extend(self.state.lock().changes.iter().map(|(name, entry)| (name.clone(), entry.is_some())));
        let has_temporary = own.keys().any(|name| is_temporary(name));
        let mut schemas: Vec<_> =
            listed.iter().filter(|schema| *schema == TEMPORARY_SCHEMA || !is_reserved(schema)).cloned().collect();
        if schemas == [PUBLIC] && !has_temporary {
            return Ok(None);
        }
        let committed = match self.has_snapshot() {
            true => self.snapshot().await?,
            false => {
                let names = self.cluster.names(|_| false).await.map_err(from_cluster)?;
                self.foreseen.lock().insert(names).clone()
            }
        };
        let read = self.read.clone();
        let path = SearchPath {
            schemas: vec![],
            committed,
            own,
            contested: Mutex::default(),
            settled: BTreeMap::new(),
            has_choice: AtomicBool::new(false),
            closed: None,
            is_function: Mutex::default(),
            read,
        };
        schemas.retain(|schema| schema == PUBLIC || schema == TEMPORARY_SCHEMA || path.exists(&schema_entry(schema)));
        Ok((schemas != [PUBLIC] || has_temporary).then_some(SearchPath { schemas, ..path }))
    }

    /// Whether the last search path was made before the snapshot was taken, and from other names than that has.
    pub async fn has_outdated_search_path(&self) -> Result<bool> {
        let foreseen = self.foreseen.lock().take().filter(|_| self.has_snapshot());
        let Some(foreseen) = foreseen else { return Ok(false) };
        Ok(!self.snapshot().await?.has_names_of(&foreseen))
    }
}

/// The schemas in which a bare name is looked for. The session's own comes first, unless it is listed.
pub struct SearchPath {
    /// Those that exist, in order.
    schemas: Vec<String>,
    committed: Names,
    /// Whether each name stands for anything, where the session knows better.
    own: BTreeMap<String, bool>,
    /// The bare names that were found in several schemas, and are not yet settled.
    contested: Mutex<BTreeSet<String>>,
    /// What such names stand for.
    settled: BTreeMap<String, String>,
    /// Whether any name could have meant something in more than one schema.
    has_choice: AtomicBool,
    /// The schemas that the user may not use. Absent until that is settled.
    closed: Option<BTreeSet<String>>,
    /// For each committed name that was taken for a function's, whether it is. Absent until that is settled.
    is_function: Mutex<BTreeMap<String, Option<bool>>>,
    /// The transaction's, which depends on the names that were passed over too.
    read: Arc<Mutex<Reads>>,
}

impl SearchPath {
    /// The whole name that a mention stands for, unless it is as written.
    pub fn qualify(&self, mention: &Mention) -> Result<Option<String>> {
        let is_new = matches!(mention.role, Role::Created | Role::Captured)
            || (mention.role == Role::Inferred && !self.has(&mention.name));
        let whole = match mention.name.split_once('.') {
            _ if mention.is_bare && is_new => {
                // A capture cannot be temporary.
                let schemas =
                    self.schemas.iter().filter(|it| mention.role != Role::Captured || *it != TEMPORARY_SCHEMA);
                let schema = self.usable(schemas.map(String::as_str).collect()).first().copied();
                let none = || Error::new(Code::new(b"3F000"), "no schema has been selected to create in");
                in_schema(schema.ok_or_else(none)?, &mention.name)
            }
            _ if mention.role == Role::Called => {
                // Only the binder can choose among the functions of several schemas, so the name gets them all.
                let mut schemas: Vec<&str> = vec![];
                for schema in self.schemas.iter().filter(|_| mention.is_bare) {
                    if !schemas.contains(&schema.as_str()) && self.has_function(&in_schema(schema, &mention.name)) {
                        schemas.push(schema);
                    }
                }
                if schemas.is_empty() {
                    return Ok(None);
                }
                in_schema(&self.usable(schemas).join("."), &mention.name)
            }
            _ if mention.is_bare => self.find(&mention.name),
            // In a named scenario's schema, a capture is found as it would be without.
            Some((scenario, capture))
                if self.exists(scenario) && !self.exists(&schema_entry(scenario)) && !is_reserved(scenario) =>
            {
                in_schema(scenario, &if capture.contains('.') { capture.to_owned() } else { self.find(capture) })
            }
            _ => return Ok(None),
        };
        Ok((whole != mention.name).then_some(whole))
    }

    /// Whether the bare name stands for anything.
    pub fn has(&self, bare: &str) -> bool {
        !self.candidates(bare).is_empty()
    }

    /// As in PostgreSQL, a schema that the user may not use is passed over. If all of these are such, they stay, and the error names the right that she lacks.
    fn usable<'s>(&self, mut schemas: Vec<&'s str>) -> Vec<&'s str> {
        self.has_choice.fetch_or(schemas.len() > 1, Relaxed);
        let is_open = |schema: &&str| self.closed.as_ref().is_none_or(|closed| !closed.contains(*schema));
        if schemas.iter().any(is_open) {
            schemas.retain(is_open);
        }
        schemas
    }

    /// Settles the bare names that were found in several schemas. True if one now means something else than it did.
    ///
    /// Any analyst can make a capture or a scenario in `public`, and must not decide by that what others' statements read.
    /// So what an owner who is not trusted has made comes after all else.
    pub async fn settle<Trust: Future<Output = Result<bool>>>(
        &mut self,
        may_use: impl Fn(&Entry) -> bool,
        is_trusted: impl Fn(RoleRef) -> Trust,
    ) -> Result<bool> {
        let mut is_changed = false;
        if self.closed.is_none() && *self.has_choice.get_mut() {
            let mut closed = BTreeSet::new();
            for schema in self.schemas.iter().filter(|schema| !self.own.contains_key(&schema_entry(schema))) {
                let found = Found::readable_among(&self.committed, &schema_entry(schema)).await?;
                closed.extend(found.filter(|found| !may_use(&found.entry)).map(|_| schema.clone()));
            }
            is_changed = !closed.is_empty();
            self.closed = Some(closed);
        }
        for (name, is_function) in self.is_function.get_mut().iter_mut().filter(|(_, known)| known.is_none()) {
            let found = Found::readable_among(&self.committed, name).await?;
            *is_function = Some(found.is_none_or(|found| found.entry.kind() == Kind::Function));
            is_changed |= *is_function == Some(false);
        }
        for bare in std::mem::take(self.contested.get_mut()) {
            let candidates = self.candidates(&bare);
            let mut doubted = vec![];
            for name in &candidates {
                match self.owner_of_capture(name).await? {
                    Some(owner) if !is_trusted(owner.clone()).await? => doubted.push(owner),
                    _ => break,
                }
            }
            let chosen = match candidates.get(doubted.len()) {
                Some(trusted) => trusted,
                None if doubted.iter().all(|owner| *owner == doubted[0]) => &candidates[0],
                None => {
                    let message = format!("several analysts have made something of the name \"{bare}\"");
                    return Err(Error::new(Code::new(b"42P09"), message).with_hint("Write the name with its schema."));
                }
            };
            is_changed |= *chosen != candidates[0];
            self.settled.insert(bare, chosen.clone());
        }
        Ok(is_changed)
    }

    /// Or of the scenario, if the name stands for one. These are all that an analyst can make for others to see, without a grant.
    async fn owner_of_capture(&self, name: &str) -> Result<Option<RoleRef>> {
        if self.own.contains_key(name) {
            return Ok(None);
        }
        let entry = Found::readable_among(&self.committed, name).await?.map(|found| found.entry);
        Ok(entry.filter(|entry| matches!(entry.kind(), Kind::Capture | Kind::Scenario)).map(|it| it.owner.clone()))
    }

    /// A name that stands for nothing may still be that of a table which a capture knows.
    fn find(&self, bare: &str) -> String {
        if let Some(settled) = self.settled.get(bare) {
            return settled.clone();
        }
        let candidates = self.candidates(bare);
        self.contested.lock().extend((candidates.len() > 1).then(|| bare.to_owned()));
        let found = candidates.into_iter().next();
        let lasting = self.schemas.iter().find(|schema| *schema != TEMPORARY_SCHEMA);
        found.unwrap_or_else(|| in_schema(lasting.map_or(TEMPORARY_SCHEMA, String::as_str), bare))
    }

    /// All that a bare name could stand for, in the path's order.
    fn candidates(&self, bare: &str) -> Vec<String> {
        let implied = self.schemas.iter().all(|schema| schema != TEMPORARY_SCHEMA).then_some(TEMPORARY_SCHEMA);
        let schemas = implied.into_iter().chain(self.schemas.iter().map(String::as_str));
        let with_it = schemas.filter(|schema| self.exists(&in_schema(schema, bare))).collect();
        self.usable(with_it).into_iter().map(|schema| in_schema(schema, bare)).collect()
    }

    fn has_function(&self, name: &str) -> bool {
        let prefix = format!("{name}(");
        self.read.lock().note_overloads(&prefix);
        let mut all = self.committed.starting_with(&prefix).chain(self.own.keys().map(String::as_str));
        // Only an entry tells its kind, and reading one may take I/O.
        let may_be_one = |identity: &str| match self.own.contains_key(identity) {
            true => language::is_identity(identity),
            false => *self.is_function.lock().entry(identity.to_owned()).or_default() != Some(false),
        };
        all.any(|identity| {
            identity.starts_with(&prefix)
                && language::function_name(identity) == name
                && self.exists(identity)
                && may_be_one(identity)
        })
    }

    fn exists(&self, name: &str) -> bool {
        self.read.lock().note(name, Aspect::Definition);
        self.own.get(name).copied().unwrap_or_else(|| self.committed.contains(name))
    }
}
