//! Committing a capture or a named scenario: one merge, by parts, with what its name stands for at that moment.
//!
//! A statement may run for hours, and others go on meanwhile. So it brings only the part that it changes, and every other
//! comes from the entry at the commit. The outcome is then that of the statement's having come last.
//!
//! | Part | Changed by | If another has changed it meanwhile |
//! |---|---|---|
//! | content | `CREATE OR REPLACE` | it is replaced all the same, unless that would take it back to older rows |
//! | content | `REFRESH`, `ALTER … ALLOW`, `ACCEPT`, a clone of itself | `40001`, and the session runs it again |
//! | schedule | `REFRESH EVERY`, `MANUALLY` | the later holds |
//! | owner, grants and comments | transactions (`tables::commit`) | `40001` |
//!
//! What must hold between the parts is checked on the merged entry: that the user still owns it, and that nobody gets rows
//! by it which its owner may not read.

use std::sync::Arc;

use cluster::{Decision, Names, Write, WriteId};
use exact::{Code, Error, Result};
use futures::future::BoxFuture;
use language::{PUBLIC, Privilege};
use statement::{Call, Role, User};
use tables::{
    Annotations, Body, CONFLICT, Entry, Found, Grounds, Kind, Origin, PinnedTable, Publication, Publishing, RoleRef,
    Transaction, Turn, Upkeep, from_cluster, to_cluster,
};

use crate::build::Occasion;

/// What a statement means to do to a name.
#[derive(Clone)]
pub(crate) enum Intent {
    /// To give it content that owes nothing to what it has. `annotations` are for an entry that starts afresh.
    /// It was prepared to take the place of the `old` entry.
    Create { or_replace: bool, annotations: Annotations, from: Making, old: Option<Arc<Entry>> },
    /// To make the `old` capture again, from the tables of today.
    Refresh { old: Arc<Entry>, occasion: Occasion },
    /// To give the `old` capture more classes, or the `old` scenario's names their meanings of today.
    Revise { old: Arc<Entry> },
}

/// What new content is made of.
#[derive(Clone)]
pub(crate) enum Making {
    Query,
    Clone { source: Arc<Entry> },
    Statements,
}

/// Whose an entry is to be, and who else may use it.
struct Holders {
    owner: RoleRef,
    annotations: Annotations,
    grounds: Grounds,
    /// The grantees who lose it, since no owner answers for them.
    shut_out: Vec<String>,
}

impl Intent {
    /// Fails before any work if the commit would, for a capture of these tables.
    pub async fn check(&self, call: &Call, current: Option<&Entry>, tables: &[PinnedTable]) -> Result<()> {
        let Holders { owner, shut_out, .. } = self.holders(call, current, [tables, &[]]).await?;
        if !shut_out.is_empty() {
            let shut_out = shut_out.join(", ");
            call.notice(format!(
                "its owner {owner} has been dropped, so it is revoked from those who may not read its tables: {shut_out}"
            ));
        }
        Ok(())
    }

    async fn merge(&self, call: &Call, ours: &mut Entry, current: Option<&Entry>) -> Result<Grounds> {
        let pinned = ours.origin().map_or([&[][..]; 2], |origin| [&origin.tables, &origin.constraints.linked]);
        let Holders { owner, annotations, grounds, .. } = self.holders(call, current, pinned).await?;
        (ours.id, ours.owner, ours.annotations) = (current.map_or(ours.id, |it| it.id), owner, annotations);
        if let Body::Capture(origin, _) = &mut ours.body {
            self.merge_origin(call, origin, current).await?;
        }
        Ok(grounds)
    }

    async fn merge_origin(&self, call: &Call, ours: &mut Origin, current: Option<&Entry>) -> Result<()> {
        let theirs = current.and_then(Entry::origin);
        let upkeep = theirs.map_or(&Upkeep::ByHand, |theirs| &theirs.upkeep);
        ours.upkeep = match self {
            Intent::Create { from: Making::Query, .. } | Intent::Refresh { .. } => upkeep.after_making(),
            Intent::Create { .. } => Upkeep::Clone,
            Intent::Revise { .. } => upkeep.clone(),
        };
        // Stored scenarios go along with the capture that is in fact replaced.
        if let Intent::Create { from: Making::Query, old, .. } = self
            && !old.as_deref().zip(current).is_some_and(|(old, current)| current.has_content_of(old))
        {
            ours.superseded = match theirs {
                Some(theirs) => Transaction::reading(&call.dataflow.cluster).superseded(theirs, &ours.tables).await?,
                None => vec![],
            };
        }
        Ok(())
    }

    /// `pinned` has the capture's own tables, and then those that a foreign key joins to them.
    async fn holders(&self, call: &Call, current: Option<&Entry>, pinned: [&[PinnedTable]; 2]) -> Result<Holders> {
        let [tables, _] = pinned;
        let (owner, annotations) = match self {
            Intent::Create { or_replace, annotations, from, old } => {
                check_may_create(call, from, *or_replace, current)?;
                // A clone of itself has worked from the content that it replaces.
                if let (Making::Clone { source }, Some(old)) = (from, old)
                    && source.id == old.id
                {
                    still(old, current)?;
                }
                if let Some(current) = current.filter(|current| has_passed(current, old.as_deref(), &pinned.concat())) {
                    return Err(overtaken(current, "made from later rows"));
                }
                match current {
                    Some(current) if call.keeps_owner(&current.owner).await? => (&current.owner, &current.annotations),
                    _ => (&call.user.reference(), annotations),
                }
            }
            Intent::Refresh { old, occasion: Occasion::Schedule, .. } => {
                let current = still(old, current)?;
                let terms = |entry: &Entry| (entry.owner.clone(), entry.origin().and_then(|it| it.upkeep.period()));
                if terms(current) != terms(old) {
                    return Err(overtaken(old, "given another schedule or owner"));
                }
                (&current.owner, &current.annotations)
            }
            Intent::Refresh { old, .. } | Intent::Revise { old } => {
                let current = still_owned(call, old, current)?;
                (&current.owner, &current.annotations)
            }
        };
        let (owner, annotations) = (owner.clone(), annotations.clone());
        let mut holders = Holders { owner, annotations, grounds: Grounds::default(), shut_out: vec![] };
        if !matches!(self, Intent::Create { from: Making::Statements, .. })
            && current.is_none_or(|current| current.kind() == Kind::Capture)
        {
            self.check_readers(call, &mut holders, tables).await?;
        }
        Ok(holders)
    }

    /// A capture's owner answers for those who are granted it. So each of them must have the right, if it has no owner.
    async fn check_readers(&self, call: &Call, holders: &mut Holders, tables: &[PinnedTable]) -> Result<()> {
        let name = &holders.owner.name;
        if let Some(owner) = call.authority.now(&holders.owner).await? {
            let hinted = |error: Error| as_its_owners(error, name);
            holders.grounds = call.check_role_reads(&owner, tables).await.map_err(hinted)?;
            if let Intent::Create { from: Making::Clone { source }, .. } = self
                && !call.user.is(&holders.owner)
            {
                owner.check(Some(Privilege::Select), source).map_err(hinted)?;
                call.asking_for(owner).check_shows_all_rows(source).await.map_err(hinted)?;
            }
            return Ok(());
        }
        let grants = &mut holders.annotations.grants;
        for grantee in Vec::from_iter(grants.0.iter().map(|grant| grant.grantee.clone())) {
            let reader = role_of(call, grantee.as_ref()).await?;
            let Some(reader) = reader.filter(|reader| !holders.shut_out.contains(&reader.name)) else { continue };
            match call.check_role_reads(&reader, tables).await {
                Ok(grounds) => holders.grounds.extend(grounds),
                Err(error) if error.code != Code::NOT_PERMITTED => return Err(error),
                // Erasure waits for nobody.
                Err(_) if matches!(self, Intent::Refresh { occasion: Occasion::Purge, .. }) => {
                    grants.forget(grantee.as_ref());
                    holders.shut_out.push(reader.name);
                }
                Err(error) => {
                    return Err(error.with_hint(format!(
                        "The capture's owner {name} has been dropped, and it is granted to {}, who may not read that. \
                         Give it an owner: REASSIGN OWNED BY pg_dropped TO ….",
                        reader.name
                    )));
                }
            }
        }
        Ok(())
    }
}

/// The roles that need the rights to what a capture is made of: its owner or, if that has been dropped, its grantees.
pub(crate) async fn answering_for(call: &Call, capture: &Entry) -> Result<Vec<User>> {
    let mut roles = Vec::from_iter(call.authority.now(&capture.owner).await?);
    if roles.is_empty() {
        for grant in &capture.annotations.grants.0 {
            roles.extend(role_of(call, grant.grantee.as_ref()).await?);
        }
    }
    Ok(roles)
}

/// Absent if it has been dropped.
async fn role_of(call: &Call, grantee: Option<&RoleRef>) -> Result<Option<User>> {
    match grantee {
        Some(role) => call.authority.now(role).await,
        None => Ok(Some(User::new(PUBLIC, Role::Analyst))),
    }
}

/// A refusal, with the hint that it is the rights of this owner which count.
pub(crate) fn as_its_owners(error: Error, owner: &str) -> Error {
    let hint = format!("A capture is made with the rights of its owner, {owner}. Grant them, or change the owner.");
    if error.code == Code::NOT_PERMITTED { error.with_hint(hint) } else { error }
}

fn check_may_create(call: &Call, from: &Making, or_replace: bool, current: Option<&Entry>) -> Result<()> {
    let kind = if matches!(from, Making::Statements) { Kind::Scenario } else { Kind::Capture };
    match current {
        Some(current) if or_replace => call.user.check_may_remove(current, kind),
        Some(current) if kind == Kind::Scenario => Err(current.already_exists()),
        Some(current) => Err(current.already_exists().with_hint("CREATE OR REPLACE CAPTURE replaces a capture.")),
        None => Ok(()),
    }
}

/// Whether a capture may, since it was the `old` one, have got later rows than these tables give.
fn has_passed(current: &Entry, old: Option<&Entry>, tables: &[PinnedTable]) -> bool {
    let (Some(now), before) = (current.origin(), old.and_then(Entry::origin)) else { return false };
    // Views have no versions to compare.
    let words = |origin: &Origin| language::without_seals(&origin.over_tables);
    let has_other_views = now.over_tables != now.definition
        && before.is_none_or(|before| before.captured_at != now.captured_at && words(before) != words(now));
    let reaches = |a: &PinnedTable, b: &PinnedTable| a.id == b.id && a.in_lake == b.in_lake && a.number >= b.number;
    let is_later = |theirs: &PinnedTable| {
        tables.iter().any(|ours| ours.id == theirs.id || ours.name == theirs.name)
            && !before.iter().flat_map(|before| before.pinned()).chain(tables).any(|known| reaches(known, theirs))
    };
    has_other_views || now.pinned().any(is_later)
}

/// The current entry, if it has the content from which the statement has worked.
fn still<'a>(old: &Entry, current: Option<&'a Entry>) -> Result<&'a Entry> {
    current
        .filter(|current| current.has_content_of(old))
        .ok_or_else(|| overtaken(old, "refreshed, replaced or dropped"))
}

fn still_owned<'a>(call: &Call, old: &Entry, current: Option<&'a Entry>) -> Result<&'a Entry> {
    let current = still(old, current)?;
    call.user.check(None, current).map(|()| current)
}

fn overtaken(old: &Entry, how: &str) -> Error {
    let message = format!("{} \"{}\" was {how} meanwhile", old.kind(), old.table.name);
    Error::new(CONFLICT, message).with_hint("This statement changed nothing.")
}

/// Commits them all or none. Of each entry only the content counts.
pub(crate) async fn publish(call: &Call, write: Write, all: Vec<(Publication, Intent)>) -> Result<()> {
    let (all, intents) = all.into_iter().unzip();
    tables::publish(&call.dataflow.cluster, write, all, &Commit { call, intents, turn: call.turn() }).await
}

struct Commit<'a> {
    call: &'a Call,
    intents: Vec<Intent>,
    turn: Turn,
}

impl Publishing for Commit<'_> {
    fn is_administrators(&self) -> bool {
        self.call.user.is_administrator()
    }

    fn begin_attempt<'f>(&'f self, write: WriteId, names: &'f [&'f str]) -> BoxFuture<'f, ()> {
        Box::pin(async move {
            // Any attempt before has certainly failed.
            self.call.interrupt.return_from_commit();
            self.turn.take(write, names).await;
        })
    }

    fn merge<'f>(
        &'f self,
        place: usize,
        ours: &'f mut Entry,
        current: Option<&'f Entry>,
    ) -> BoxFuture<'f, Result<Grounds>> {
        Box::pin(async move { self.intents[place].merge(self.call, ours, current).await })
    }

    fn let_through(&self) -> BoxFuture<'_, Result<Grounds>> {
        Box::pin(async move {
            self.call.transaction.check_history().await?;
            self.call.check_rights_again().await
        })
    }

    fn pass_point_of_no_return(&self) -> Result<()> {
        self.call.interrupt.pass_point_of_no_return()
    }
}

/// Commits a change to a capture that keeps its files and its pins. `change` is given the entry as it is at the commit,
/// which has the content of the `old`.
pub(crate) async fn amend(call: &Call, old: &Entry, change: impl Fn(&mut Entry) -> Result<()> + Sync) -> Result<()> {
    let name = &old.table.name;
    let decide = async |names: Names| {
        let current = Found::among(&names, name).await?;
        let mut entry = still_owned(call, old, current.as_ref().map(|it| &*it.entry))?.clone();
        change(&mut entry)?;
        let mut decision = Decision::of(name, entry.manifest(&current)?);
        call.transaction.check_history().await?;
        call.check_rights_again().await?.add_to(&mut decision);
        Ok(decision)
    };
    // Nothing is captured, so `whatif.captures` is not to list the write.
    let write = call.begin(Kind::Table, name).await?;
    let refuse = || call.interrupt.pass_point_of_no_return().map_err(to_cluster);
    write
        .commit_unless(vec![], async |names| decide(names).await.map_err(to_cluster), &refuse)
        .await
        .map_err(from_cluster)
}
