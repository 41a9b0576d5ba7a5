//! The rights that can be checked only while a statement is carried out. The session checks all others before.
//!
//! A user may ask a capture without being allowed to read its *sources*, the tables that it was made from. A declared
//! scenario reads none of them, and so needs no check. Whatever does read one, or shows what the capture keeps of its
//! rows, asks here first.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::Result;
use futures::future::BoxFuture;
use language::Privilege;
use parking_lot::Mutex;
use tables::{Annotations, Entry, Found, Kind, Transaction};

use crate::call::Call;
use crate::scope::Scope;
use crate::space::Allowance;
use crate::user::{CAPTURE_ANYWHERE, READ_ALL_DATA, User};

/// What a statement has read or tried to, and by what right. Its clones are the same.
#[derive(Clone, Default)]
pub struct Reads(Arc<Mutex<Noted>>);

/// Fails if a statement has lost a right that it needs.
pub type RightsCheck = Arc<dyn Fn() -> BoxFuture<'static, Result<()>> + Send + Sync>;

#[derive(Default)]
struct Noted {
    /// For the audit log.
    names: BTreeSet<String>,
    check: Option<RightsCheck>,
}

impl Reads {
    /// Adds to them.
    pub fn note<'a>(&self, names: impl IntoIterator<Item = &'a str>) {
        self.0.lock().names.extend(names.into_iter().map(str::to_owned));
    }

    /// Those so far.
    pub fn take(&self) -> BTreeSet<String> {
        std::mem::take(&mut self.0.lock().names)
    }

    /// Notes how the statement's rights can be checked again.
    pub fn rest_on(&self, check: RightsCheck) {
        self.0.lock().check = Some(check);
    }

    /// To be called when a client asks for more rows, which may have been computed long ago.
    pub async fn check_rights(&self) -> Result<()> {
        let check = self.0.lock().check.clone();
        if let Some(check) = check { check().await } else { Ok(()) }
    }
}

impl Call {
    /// The version of a source that a capture stands for, if the user may read it.
    pub async fn pinned(&self, capture: &Entry, table: &str) -> Result<Found> {
        self.reads.note([table]);
        self.check_reads_sources(capture, |source| source == table).await?;
        self.transaction.pinned(capture, table).await
    }

    /// Fails unless the user may read those of a capture's sources that are `wanted`. It goes by their grants as they are
    /// now, and not as they were when captured. A source that has been dropped is for the capture's owner to read.
    pub async fn check_reads_sources(&self, capture: &Entry, wanted: impl Fn(&str) -> bool) -> Result<()> {
        if self.user.is_administrator {
            return Ok(());
        }
        let now = Transaction::reading(&self.dataflow.cluster);
        let sources = capture.origin().into_iter().flat_map(|origin| &origin.tables);
        for source in sources.filter(|source| wanted(&source.name)).collect::<Vec<_>>() {
            match now.find_table(&source.name, source.id).await? {
                Some(table) => check_reads(&self.user, &now, &table.entry).await?,
                None if self.user.has_role(READ_ALL_DATA) => {}
                None => self.user.check_owns(capture, Kind::Capture)?,
            }
        }
        Ok(())
    }

    /// Whether the user may read this source of the capture.
    pub async fn may_read_source(&self, capture: &Entry, table: &str) -> bool {
        self.check_reads_sources(capture, |source| source == table).await.is_ok()
    }

    /// Whether the user may read them all.
    pub async fn may_read_sources(&self, capture: &Entry) -> bool {
        self.check_reads_sources(capture, |_| true).await.is_ok()
    }

    /// Fails unless a capture's owner may read these tables, from which it is about to be made again.
    pub async fn check_owner_reads(&self, capture: &Entry, tables: &Scope) -> Result<()> {
        let owner = &self.role_or_nobody(&capture.owner).await?;
        let now = Transaction::reading(&self.dataflow.cluster);
        for Found { entry, .. } in tables.stored.values().filter(|_| !owner.is_administrator).collect::<Vec<_>>() {
            let Some(version) = entry.version() else { continue };
            let current = now.find_table(&entry.table.name, version.table).await?;
            let hint = "A capture is made with its owner's rights. Grant them, or give it another owner, or drop it.";
            let table = current.as_ref().map_or(entry, |found| &found.entry);
            check_reads(owner, &now, table).await.map_err(|error| error.with_hint(hint))?;
        }
        Ok(())
    }

    /// Fails unless the owner of each view among these names, and of each view that those read, may read what it does.
    pub async fn check_view_owners_read(&self, names: BTreeSet<String>) -> Result<()> {
        let mut unchecked = Vec::from_iter(names.iter().cloned());
        let mut seen = names;
        while let Some(name) = unchecked.pop() {
            let Some(Found { entry, .. }) = self.transaction.find(&name).await? else { continue };
            let Some(view) = entry.view() else { continue };
            let owner = self.role_or_nobody(&entry.owner).await?;
            for input in &view.inputs {
                if let Some(read) = self.transaction.find(&input.name).await? {
                    owner.check(Privilege::Select, &read.entry)?;
                }
                unchecked.extend(seen.insert(input.name.clone()).then(|| input.name.clone()));
            }
        }
        Ok(())
    }

    /// A role as it is now. One that has been dropped is a member of nothing.
    pub async fn role_or_nobody(&self, name: &str) -> Result<User> {
        Ok(User::find(&self.dataflow.cluster, name).await?.unwrap_or_else(|| User::named(name)))
    }

    /// Fails unless the user may make a relation of this name. Gives the grants that it starts with.
    pub async fn admit_new(&self, kind: Kind, name: &str) -> Result<Annotations> {
        self.transaction.check_schema_of(kind, name).await?;
        Allowance::check_has_room(self, &self.user.name, 0).await?;
        let Some(schema) = self.transaction.schema_of(name).await? else { return Ok(Annotations::default()) };
        if kind != Kind::Capture || !self.user.has_role(CAPTURE_ANYWHERE) {
            self.check_may_create_in(&schema).await?;
        }
        let defaults = schema.annotations.default_grants.get(&self.user.name).into_iter().flat_map(|it| it.iter());
        let grants = defaults.filter(|grant| Privilege::all_on(kind).contains(&grant.privilege));
        Ok(Annotations { grants: grants.cloned().collect(), ..Annotations::default() })
    }

    async fn check_may_create_in(&self, schema: &Entry) -> Result<()> {
        if self.user.is_administrator {
            return Ok(());
        }
        self.user.check(Privilege::Create, schema)?;
        // A block's snapshot may be older than a `REVOKE`.
        if let Some(now) = Transaction::reading(&self.dataflow.cluster).schema_of(&schema.table.name).await? {
            self.user.check(Privilege::Create, &now)?;
        }
        Ok(())
    }
}

async fn check_reads(user: &User, now: &Transaction, table: &Entry) -> Result<()> {
    if let Some(schema) = now.schema_of(&table.table.name).await? {
        user.check(Privilege::Usage, &schema)?;
    }
    user.check(Privilege::Select, table)
}
