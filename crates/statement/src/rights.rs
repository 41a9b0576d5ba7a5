//! The rights that a statement's names do not tell: to the rows behind a capture, and to make something new.
//!
//! A capture can be granted without its tables. So whatever reads a version that it pins, or shows what it keeps of the
//! rows, asks here first. A table goes by its id and its grants of now: a pinned version has those of its day, and its name
//! may be another's.

use std::sync::Arc;

use exact::{Error, Result};
use language::Privilege;
use tables::{
    Annotations, Entry, Found, Grounds, Kind, Need, PinnedTable, Right, RoleRef, from_cluster, schema_entry,
    schema_entry_of,
};

use crate::call::Call;
use crate::clearance::{Clearance, lapsed};
use crate::scope::Scope;
use crate::user::{CAPTURE_ANYWHERE, READ_ALL_DATA, User};

impl Call {
    /// The version of a table that a capture stands for, if the user may read it. `WI001` if it is gone.
    pub async fn pinned(&self, capture: &Entry, table: &str) -> Result<Found> {
        self.transaction.note_named(table);
        self.check_shows_rows(capture, table).await?;
        let version = self.transaction.pinned_unchecked(capture, table).await?;
        // A pin goes with its table, but the snapshot may still have both.
        if !self.user.reads_all()
            && Box::pin(self.to_read(source(capture, table)?)).await?.is_none()
            && let Some(seen) = self.transaction.find_by_id(version.entry.id, table).await?
            && !seen.entry.with_last_rights(&self.dataflow.cluster).await?.is_some_and(|last| self.user.owns(&last))
        {
            return Err(lapsed(&seen.entry));
        }
        Ok(version)
    }

    /// Fails unless anything may be told of the rows of the table that the capture knows by this name. The statement then
    /// rests on that right.
    pub async fn check_shows_rows(&self, capture: &Entry, table: &str) -> Result<()> {
        if !self.user.is_administrator() {
            for right in Box::pin(self.rights_to_rows(capture, table)).await? {
                self.clearance.add(Need { role: self.user.reference(), right });
            }
        }
        Ok(())
    }

    /// The same for a notice, which is given at once and is no part of the answer.
    pub async fn may_tell_of_rows(&self, capture: &Entry, table: &str) -> bool {
        self.user.reads_all() || Box::pin(self.rights_to_rows(capture, table)).await.is_ok()
    }

    /// Whether the user may read a table, both as the statement has found it and by the grants of now.
    pub async fn may_read_now(&self, table: &Entry) -> bool {
        let Some(version) = PinnedTable::of(table).filter(|_| !self.user.reads_all()) else {
            return self.user.reads_all();
        };
        let has_all = |needed: Vec<(Privilege, Arc<Entry>)>| needed.iter().all(|(it, entry)| self.user.may(*it, entry));
        self.user.may(Privilege::Select, table) && self.to_read(&version).await.is_ok_and(|it| it.is_none_or(has_all))
    }

    /// Fails unless the user has them.
    async fn rights_to_rows(&self, capture: &Entry, table: &str) -> Result<Vec<Right>> {
        let needed = match self.to_read(source(capture, table)?).await? {
            Some(needed) => Vec::from_iter(needed.into_iter().map(|(privilege, entry)| (Some(privilege), entry))),
            None if self.user.reads_all() => return Ok(vec![Right::ActAs(RoleRef::first(READ_ALL_DATA))]),
            // What the capture keeps of a table that has been dropped is for its owner.
            None => {
                let names = self.dataflow.cluster.names(|_| false).await.map_err(from_cluster)?;
                let now = Found::successor(&names, capture.id, &capture.table.name).await?;
                let last = match now {
                    None => capture.with_last_rights(&self.dataflow.cluster).await?.map(Arc::new),
                    now => now,
                };
                vec![(None, last.ok_or_else(|| lapsed(capture))?)]
            }
        };
        let right = |(privilege, now): (Option<Privilege>, Arc<Entry>)| {
            self.user.check(privilege, &now)?;
            Ok(Right::On { privilege, seen: now.clone(), committed: Some(now) })
        };
        needed.into_iter().map(right).collect()
    }

    /// Fails unless the user may read the tables and captures of the scope that have these names, whatever else the statement
    /// has them in its scope for. The statement then rests on those rights.
    pub async fn check_reads(&self, scope: &Scope, names: &[&str]) -> Result<()> {
        if self.user.is_administrator() {
            return Ok(());
        }
        let read = Vec::from_iter(names.iter().filter_map(|name| scope.stored.get(scope.name_now(name))));
        for found in &read {
            Box::pin(self.require_named(Some(Privilege::Select), &found.entry)).await?;
        }
        if read.is_empty() { Ok(()) } else { self.check_rights_are_current().await }
    }

    /// The same for all of the capture's tables.
    pub async fn check_shows_all_rows(&self, capture: &Entry) -> Result<()> {
        for source in sources(capture) {
            self.check_shows_rows(capture, &source.name).await?;
        }
        Ok(())
    }

    /// What it takes to read a table now. Absent if it has been dropped.
    async fn to_read(&self, table: &PinnedTable) -> Result<Option<Vec<(Privilege, Arc<Entry>)>>> {
        let names = self.dataflow.cluster.names(|_| false).await.map_err(from_cluster)?;
        let Some(now) = Found::successor(&names, table.id, &table.name).await? else { return Ok(None) };
        let schema = Found::schema_among(&names, &now.table.name).await?;
        Ok(Some(schema.map(|it| (Privilege::Usage, it)).into_iter().chain([(Privilege::Select, now)]).collect()))
    }

    /// Fails unless the role may now read those of these tables that still exist.
    pub async fn check_role_reads(&self, role: &User, tables: &[PinnedTable]) -> Result<Grounds> {
        let mut grounds = Grounds { values: self.authority.keys_of(role), names: vec![] };
        for table in if role.reads_all() { &[] } else { tables } {
            for (privilege, entry) in self.to_read(table).await?.unwrap_or_default() {
                role.check(Some(privilege), &entry)?;
                grounds.names.push(entry.table.name.clone());
            }
        }
        Ok(grounds)
    }

    /// The same call for another role, to learn what that may do.
    pub fn asking_for(&self, role: User) -> Call {
        Call { user: Arc::new(role), clearance: Clearance::default(), ..self.clone() }
    }

    /// Fails unless the user may make a relation of this name. Gives the annotations that it starts with.
    pub async fn admit_new(&self, kind: Kind, name: &str) -> Result<Annotations> {
        self.transaction.check_schema_of(kind, name).await?;
        let mut annotations = Annotations::default();
        let Some(schema) = self.transaction.schema_of(name).await? else { return Ok(annotations) };
        // Elsewhere a capture could take the place of a table that comes later in somebody's search path.
        let is_open_to_captures =
            ["public", &self.user.name].iter().any(|it| schema_entry(it) == schema_entry_of(name))
                || self.user.has_predefined(CAPTURE_ANYWHERE);
        let privilege = if kind == Kind::Capture && is_open_to_captures { Privilege::Usage } else { Privilege::Create };
        self.require(&self.user, Some(privilege), &schema).await?;
        let defaults = schema.annotations.default_grants.iter().filter(|(creator, _)| self.user.is(creator));
        let grants = defaults.flat_map(|(_, grants)| &grants.0);
        annotations.grants.0.extend(grants.filter(|grant| Privilege::all_on(kind).contains(&grant.privilege)).cloned());
        Ok(annotations)
    }

    /// Whether a capture or a scenario that the user replaces keeps this owner, and so its grants. Anybody can take a free name and
    /// give it to a group, and must gain nothing when an administrator uses it. So for an administrator no membership counts.
    pub async fn keeps_owner(&self, owner: &RoleRef) -> Result<bool> {
        if self.user.is(owner) || !self.user.is_administrator() {
            return Ok(self.user.has(owner));
        }
        Ok(self.authority.now(owner).await?.is_some_and(|owner| owner.is_administrator()))
    }
}

fn sources(capture: &Entry) -> &[PinnedTable] {
    capture.origin().map_or(&[], |origin| &origin.tables)
}

fn source<'a>(capture: &'a Entry, table: &str) -> Result<&'a PinnedTable> {
    let source = sources(capture).iter().find(|source| source.name == table);
    source.ok_or_else(|| Error::internal(format!("{table} has no pin")))
}
