//! Schemas, and the search path by which a bare name finds its own.
//!
//! A relation's name holds its schema, as in `sales.calls`, unless that is `public`. The schema itself is an entry named
//! `sales.`, so a table can be called `sales` too.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use cluster::{Change, Decision, Names};
use exact::{Code, Error, Result};
use language::{Kind, Mention, Name, Privilege, Role, TEMPORARY_SCHEMA, Table, in_schema, is_temporary};

use crate::annotations::Grant;
use crate::commit::conflict;
use crate::entry::{ADMINISTRATOR, Body, Entry, unknown};
use crate::errors::from_cluster;
use crate::transaction::Transaction;

const PUBLIC: &str = "public";

/// What `public` is until something is granted or revoked on it: as in PostgreSQL, all may use it and none create in it.
static DEFAULT_PUBLIC: LazyLock<Arc<Entry>> = LazyLock::new(|| {
    let mut public = Entry::new_schema(ADMINISTRATOR.to_owned(), PUBLIC);
    public.annotations.grants.add(Grant::to_public(Privilege::Usage));
    Arc::new(public)
});

/// The name of a schema's entry, with which the names of all its relations start.
pub fn schema_entry(schema: &str) -> String {
    format!("{schema}.")
}

/// Makes a commit that creates a name fail if its schema is gone, and makes one that drops the schema learn of it.
pub(crate) fn depend_on_schema(decision: &mut Decision, now: &Names, name: &str) -> Result<()> {
    let Some((schema, _)) = name.split_once('.').filter(|(_, own)| !own.is_empty()) else { return Ok(()) };
    let entry = schema_entry(schema);
    if decision.changes.contains_key(&entry) {
        return Ok(());
    } else if !now.contains(&entry) {
        return Err(conflict(schema, "dropped"));
    }
    decision.changes.insert(entry, Change::Keep);
    Ok(())
}

/// Whether nobody can create this schema, or anything in it.
fn is_reserved(schema: &str) -> bool {
    schema.starts_with("pg_") || matches!(schema, "whatif" | "information_schema")
}

impl Entry {
    /// A schema's entry.
    pub fn new_schema(owner: String, schema: &str) -> Entry {
        Entry::new(owner, Table::of_fields(&schema_entry(schema), &[]), vec![], Body::Schema)
    }
}

impl Transaction {
    /// The entry of the schema that a name is in. The temporary schema and the system's have none.
    pub async fn schema_of(&self, name: &str) -> Result<Option<Arc<Entry>>> {
        let schema = name.split_once('.').map_or(PUBLIC, |(schema, _)| schema);
        let found = self.find(&schema_entry(schema)).await?.map(|found| found.entry);
        Ok(found.or_else(|| (schema == PUBLIC).then(|| DEFAULT_PUBLIC.clone())))
    }

    /// Fails unless a new schema can have this name.
    pub async fn check_free_for_schema(&self, schema: &str) -> Result<()> {
        match self.find(schema).await?.filter(|found| found.entry.kind() == Kind::Scenario) {
            Some(found) => Err(found.entry.already_exists().with_hint("A named scenario shows as a schema.")),
            None => self.check_no_schema(schema).await,
        }
    }

    /// Fails unless a relation of this kind can be in the schema that the name has.
    pub async fn check_schema_of(&self, kind: Kind, name: &str) -> Result<()> {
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
        let mut schemas: Vec<_> = listed.iter().filter(|schema| !is_reserved(schema)).cloned().collect();
        if schemas == [PUBLIC] && !has_temporary {
            return Ok(None);
        }
        let committed = match self.has_snapshot() {
            true => self.snapshot().await?,
            false => self.cluster.names(|_| false).await.map_err(from_cluster)?,
        };
        let path = SearchPath { schemas: vec![], committed, own };
        schemas.retain(|schema| schema == PUBLIC || path.exists(&schema_entry(schema)));
        Ok((schemas != [PUBLIC] || has_temporary).then_some(SearchPath { schemas, ..path }))
    }
}

/// The schemas in which a bare name is looked for, after the session's own.
pub struct SearchPath {
    /// Those that exist, in order.
    schemas: Vec<String>,
    committed: Names,
    /// Whether each name stands for anything, where the session knows better.
    own: BTreeMap<String, bool>,
}

impl SearchPath {
    /// The whole name that a mention stands for, unless it is as written.
    pub fn qualify(&self, mention: &Mention) -> Result<Option<String>> {
        let whole = match mention.name.split_once('.') {
            _ if mention.is_bare && mention.role == Role::Created => {
                let schema = self.schemas.first();
                let none = || Error::new(Code::new(b"3F000"), "no schema has been selected to create in");
                in_schema(schema.ok_or_else(none)?, &mention.name)
            }
            _ if mention.is_bare => self.find(&mention.name),
            // In a named scenario's schema, a capture is found as it would be without.
            Some((scenario, capture))
                if self.exists(scenario) && !self.exists(&schema_entry(scenario)) && !is_reserved(scenario) =>
            {
                // Or else in `public`, for tools such as postgres_fdw, which empty the path.
                let found = Some(self.find(capture)).filter(|found| !capture.contains('.') && self.exists(found));
                in_schema(scenario, found.as_deref().unwrap_or(capture))
            }
            _ => return Ok(None),
        };
        Ok((whole != mention.name).then_some(whole))
    }

    /// A name that stands for nothing may still be that of a table which a capture knows.
    fn find(&self, bare: &str) -> String {
        let schemas = [TEMPORARY_SCHEMA].into_iter().chain(self.schemas.iter().map(String::as_str));
        let found = schemas.map(|schema| in_schema(schema, bare)).find(|name| self.exists(name));
        found.unwrap_or_else(|| in_schema(self.schemas.first().map_or(TEMPORARY_SCHEMA, String::as_str), bare))
    }

    fn exists(&self, name: &str) -> bool {
        self.own.get(name).copied().unwrap_or_else(|| self.committed.contains(name))
    }
}
