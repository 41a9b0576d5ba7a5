//! The privileges on which a running statement rests, and the rows that it works on and must not show.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cluster::Cluster;
use dataflow::Batches;
use exact::{Code, Error, Result};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use language::{Privilege, is_temporary};
use statement::{Call, Reads, Rows, Scope, User};
use tables::{Annotations, Entry, Kind, Transaction};

use crate::outcome::Outcome;

/// How long a statement goes on giving rows before its rights are checked again.
const LIFE: Duration = Duration::from_millis(500);

/// That an analyst's statement may run.
pub(crate) struct Clearance {
    call: Call,
    needs: Vec<Need>,
    began_at: Instant,
    /// Those that it reads, whose sources the user may not be allowed to.
    captures: Vec<Arc<Entry>>,
    /// Whether it works on a table that the user may not read.
    has_unseen_table: bool,
}

/// What is made of a need for something that has been dropped or renamed. Whether it was revoked first, nobody can tell.
#[derive(Clone, Copy)]
pub(super) enum IfGone {
    /// For a statement that is being computed.
    Keep,
    /// For a client that comes back to a transaction or a cursor. Only owners and predefined roles may go on.
    Lapse,
}

struct Need {
    /// The owner of a view. Absent for the user.
    role: Option<String>,
    privilege: Privilege,
    entry: Arc<Entry>,
}

impl Clearance {
    /// As yet for nothing.
    pub(super) fn new(call: &Call, scope: &Scope) -> Clearance {
        let entries = scope.stored.values().map(|found| &found.entry);
        let captures = entries.filter(|entry| entry.kind() == Kind::Capture).cloned().collect();
        Clearance { call: call.clone(), needs: vec![], began_at: Instant::now(), captures, has_unseen_table: false }
    }

    /// Fails unless the role, or else the user, has the privilege.
    pub(super) fn require(&mut self, role: Option<User>, privilege: Privilege, entry: &Arc<Entry>) -> Result<()> {
        role.as_ref().unwrap_or(&self.call.user).check(privilege, entry)?;
        self.needs.push(Need { role: role.map(|role| role.name), privilege, entry: entry.clone() });
        Ok(())
    }

    /// The same for a relation that the user has named, for which they need its schema too.
    pub(super) async fn require_by_name(&mut self, privilege: Privilege, entry: &Arc<Entry>) -> Result<()> {
        if let Some(schema) = self.call.transaction.schema_of(&entry.table.name).await? {
            self.require(None, Privilege::Usage, &schema)?;
        }
        self.require(None, privilege, entry)
    }

    /// Notes that the statement works on the rows of this entry, which the user perhaps may not read.
    pub(super) fn note_unseen(&mut self, entry: &Entry) {
        self.has_unseen_table |= !self.call.user.may(Privilege::Select, entry);
    }

    /// A role as it is now. One that has been dropped is a member of nothing.
    pub(super) async fn role(&self, name: &str) -> Result<User> {
        self.call.role_or_nobody(name).await
    }

    /// Checks all needs against the catalog as it is now.
    pub(super) async fn renew(&self, if_gone: IfGone) -> Result<()> {
        let cluster = &self.call.dataflow.cluster;
        let user = self.role(&self.call.user.name).await?;
        for Need { role, privilege, entry } in &self.needs {
            let owner = match role {
                Some(role) => Some(self.role(role).await?),
                None => None,
            };
            let role = owner.as_ref().unwrap_or(&user);
            match (successor(cluster, entry).await?, if_gone) {
                (Some(now), _) => role.check(*privilege, &now)?,
                (None, IfGone::Keep) => role.check(*privilege, entry)?,
                (None, IfGone::Lapse) => {
                    let bare = Entry { annotations: Annotations::default(), ..Entry::clone(entry) };
                    let hint = "It has been dropped or renamed since this transaction began, and its grants with it.";
                    role.check(*privilege, &bare).map_err(|error| error.with_hint(hint))?;
                }
            }
        }
        Ok(())
    }

    /// Lets the outcome of the statement through for as long as its rights last.
    pub async fn guard(self: Box<Self>, outcome: Outcome) -> Result<Outcome> {
        Ok(match outcome {
            Outcome::Rows(rows) => Outcome::Rows(self.guard_rows(rows)),
            Outcome::CopyOut(rows, options) => Outcome::CopyOut(self.guard_rows(rows), options),
            // It may have copied rows into a table of the user's own, which is not yet committed.
            Outcome::Done(_) if self.call.transaction.has_changes() && self.began_at.elapsed() > LIFE => {
                self.renew(IfGone::Keep).boxed().await.map(|()| outcome)?
            }
            Outcome::Done(_) | Outcome::CopyIn(_) => outcome,
        })
    }

    fn guard_rows(mut self: Box<Self>, rows: Rows) -> Rows {
        // A client may read slowly, and its snapshot would keep whatever is dropped meanwhile.
        self.call.transaction = Arc::new(Transaction::reading(&self.call.dataflow.cluster));
        let reads: Reads = std::mem::take(&mut self.call.reads);
        let clearance: Arc<Clearance> = self.into();
        let resumed = clearance.clone();
        reads.rest_on(Arc::new(move || {
            let resumed = resumed.clone();
            async move { resumed.renew(IfGone::Lapse).await }.boxed()
        }));
        let start = (clearance.began_at, clearance, rows.batches);
        let next = |(mut checked_at, clearance, mut batches): (Instant, Arc<Clearance>, Batches)| async move {
            let batch = match batches.try_next().await {
                Ok(None) => return Ok(None),
                Ok(Some(batch)) => batch,
                Err(error) => return Err(clearance.censor(error).boxed().await),
            };
            if checked_at.elapsed() > LIFE {
                checked_at = Instant::now();
                clearance.renew(IfGone::Keep).boxed().await?;
            }
            Ok(Some((batch, (checked_at, clearance, batches))))
        };
        Rows { batches: stream::try_unfold(start, next).boxed(), ..rows }
    }

    /// The error without its text, if that might quote a row which the user may not read.
    pub async fn censor(&self, error: Error) -> Error {
        if !can_quote_data(error.code) || self.sees_all().await {
            return error;
        }
        let message = match error.code {
            Code::DIVISION_BY_ZERO => "division by zero",
            Code::OUT_OF_RANGE | Code::DATETIME_OVERFLOW => "a value is out of range",
            Code::TEXT_TOO_LONG => "a value is too long for its column",
            Code::BAD_TEXT | Code::BAD_DATETIME => "a value has invalid input syntax",
            Code::NOT_NULL => "a null value violates a not-null constraint",
            Code::CARDINALITY => "more than one row returned by a subquery used as an expression",
            Code::UNSUPPORTED => "some part of the statement, or some value, is not supported",
            _ => "the statement fails on some value",
        };
        let hint = "The details are withheld, since they could show a row of a table that you may not read.";
        Error { position: error.position, ..Error::new(error.code, message).with_hint(hint) }
    }

    async fn sees_all(&self) -> bool {
        for capture in &self.captures {
            if !self.call.may_read_sources(capture).await {
                return false;
            }
        }
        !self.has_unseen_table
    }
}

/// All errors can but those about names, rights, limits, transactions and the state of the service.
fn can_quote_data(code: Code) -> bool {
    !["08", "25", "2B", "3F", "40", "42", "53", "57", "WI"].iter().any(|class| code.as_str().starts_with(class))
}

/// What has become of an entry.
async fn successor(cluster: &Cluster, entry: &Entry) -> Result<Option<Arc<Entry>>> {
    let now = Transaction::reading(cluster);
    let name = &entry.table.name;
    let is_same =
        |now: &Arc<Entry>| now.kind() == entry.kind() && now.annotations.grants.continues(&entry.annotations.grants);
    Ok(match entry.version() {
        _ if is_temporary(name) => None,
        Some(version) => now.find_table(name, version.table).await?.map(|found| found.entry),
        None if name == "public." => now.schema_of(name).await?,
        None => now.find(name).await?.map(|found| found.entry).filter(is_same),
    })
}
