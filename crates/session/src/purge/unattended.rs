//! Finishing a purge whose client has been told that its outcome is unknown, or whose node has died.
//!
//! Before its commit, a purge *announces* the captures that it is to refresh: it begins a write to each, which is never
//! committed, and whose note describes the purge. It withdraws those writes when it ends, whether it has succeeded, failed or
//! been cancelled. If its node dies instead, they stay in the catalog as interrupted, and the controller's node takes over.
//! A node whose disk refuses the refreshes, or stalls, leaves them in the same way, and each further takeover falls to a node by lot.
//! A restore announces the purges that its backup fell into, also before its commit.
//!
//! A capture is refreshed here only if the commit was made and it is still `unpurged`, so it does no harm to finish a purge
//! twice, or one that was never committed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cluster::{InterruptedWrite, Names, Write};
use exact::{Code, Error, Result};
use futures::future::{join_all, try_join_all};
use language::{is_temporary, quote};
use parking_lot::Mutex;
use statement::{Authority, Call, Canceller, Interrupt, Role, Settings, User};
use tables::{
    ADMINISTRATOR, CONFLICT, Entry, Kind, Note, PinnedTable, Purge, UNFINISHED_RESTORE, decode, encode, from_cluster,
};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::{afresh, begin_second_half, captures_from_before, is_from_before, refresh};
use crate::engine::Engine;
use crate::session::Session;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// For each capture.
const REFRESH_TRIES_MAX: u32 = 20;
/// A refresh that brings its node down must not go round the cluster for ever.
const TAKEOVERS_MAX: u32 = 8;
/// After so many takeovers it is not one node's disk that is at fault, and the purge waits where it is.
const HANDOVERS_MAX: u32 = 5;
const PAUSE_MIN: Duration = Duration::from_secs(30);
/// A try may take all the room that is left, so a purge that waits leaves that to others for so many times as long.
const PAUSE_IN_TRIES: u32 = 3;
/// These say nothing about the capture.
const PASSING_ERRORS: [Code; 5] =
    [Code::UNREACHABLE, Code::OUTCOME_UNKNOWN, CONFLICT, Code::OVERLOADED, Code::OUT_OF_MEMORY];

/// The writes that announce a purge. Dropping it withdraws them.
pub(super) struct Announcement {
    writes: Vec<Write>,
    note: Bytes,
    takeovers: u32,
}

async fn announce(call: &Call, names: &[String], note: &Bytes) -> Result<Vec<Write>> {
    try_join_all(names.iter().map(|name| call.dataflow.cluster.begin(name, note.clone()))).await.map_err(from_cluster)
}

impl Announcement {
    pub async fn make(call: &Call, purged: &[PinnedTable], takeovers: u32) -> Result<Announcement> {
        Announcement::of(captures_from_before(&call.transaction, purged).await?, call, purged, takeovers).await
    }

    async fn of(mut names: Vec<String>, call: &Call, purged: &[PinnedTable], takeovers: u32) -> Result<Announcement> {
        // A capture may yet come before the commit, so even a purge without any leaves its note, under no name.
        if names.is_empty() && purged.iter().any(|next| !is_temporary(&next.name)) {
            names.push(String::new());
        }
        let defaults = Settings::default();
        let changed = call.settings.all().filter(|(name, value)| defaults.get(name) != Ok(value));
        let settings = changed.map(|(name, value)| (name.to_owned(), value.to_owned())).collect();
        // A note has little room, and a purge goes by its tables' ids and versions alone.
        let tables = purged.iter().map(|next| PinnedTable { columns: vec![], ..next.clone() }).collect();
        let purge = Some(Purge { tables, settings, takeovers });
        let note = encode(&Note { purge, ..Note::new(Kind::Table, &call.user.name) });
        Ok(Announcement { writes: announce(call, &names, &note).await?, note, takeovers })
    }

    /// Tells whether it is sure that no node takes the purge over.
    pub async fn withdraw(mut self) -> bool {
        !join_all(std::mem::take(&mut self.writes).into_iter().map(Write::discard_unseen)).await.contains(&false)
    }

    /// Returns at once. From now on the writes outlast a node that stops, since no client would learn of that.
    pub fn finish_unattended(mut self, call: &Call, sent_by: String, purged: Vec<PinnedTable>) {
        let (writes, note) = (Arc::new(Mutex::new(std::mem::take(&mut self.writes))), self.note.clone());
        let replace = |writes: &Mutex<Vec<Write>>, new| std::mem::replace(&mut *writes.lock(), new);
        let (call, may_hand_over) = (Call { notices: Arc::new(drop), ..afresh(call) }, self.takeovers < HANDOVERS_MAX);
        let (running, ended) = oneshot::channel::<()>();
        if self.takeovers < TAKEOVERS_MAX {
            // Apart from the refreshes, since the disk may block their thread.
            let (cluster, writes) = (call.dataflow.cluster.clone(), writes.clone());
            tokio::spawn(async move {
                tokio::select! {
                    () = cluster.disk_stalls() => abandon(replace(&writes, vec![])).await,
                    _ = ended => {}
                }
            });
        }
        scheduler::spawn_detached(async move {
            let _running = running;
            loop {
                let began = Instant::now();
                let left = finish(call.clone(), &sent_by, &purged).await;
                let announced = writes.lock().len();
                if left.is_empty() || announced == 0 {
                    break;
                } else if may_hand_over {
                    return abandon(replace(&writes, vec![])).await;
                }
                // A schedule gives way to what is announced.
                if left.len() < announced
                    && let Ok(fewer) = announce(&call, &left, &note).await
                {
                    discard(replace(&writes, fewer)).await;
                }
                sleep(PAUSE_MIN.max(PAUSE_IN_TRIES * began.elapsed())).await;
            }
            discard(replace(&writes, vec![])).await;
        });
    }
}

impl Drop for Announcement {
    fn drop(&mut self) {
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(discard(std::mem::take(&mut self.writes)));
        }
    }
}

async fn discard(writes: Vec<Write>) {
    join_all(writes.into_iter().map(Write::discard)).await;
}

async fn abandon(writes: Vec<Write>) {
    join_all(writes.into_iter().map(Write::abandon)).await;
}

/// A purge that its node has left behind.
struct Orphan {
    user: String,
    purge: Purge,
    writes: Vec<InterruptedWrite>,
}

fn orphans(interrupted: Vec<InterruptedWrite>) -> impl Iterator<Item = Orphan> {
    let mut by_note = BTreeMap::<Bytes, Vec<InterruptedWrite>>::new();
    for write in interrupted {
        by_note.entry(write.note.clone()).or_default().push(write);
    }
    by_note.into_iter().filter_map(|(note, writes)| {
        let note: Note = decode(&note).ok()?;
        Some(Orphan { user: note.owner, purge: note.purge?, writes })
    })
}

/// The captures of the purges that wait for a node to take them over.
pub(crate) fn orphaned_captures(interrupted: Vec<InterruptedWrite>) -> impl Iterator<Item = String> {
    orphans(interrupted).flat_map(|orphan| orphan.writes).map(|write| write.name).filter(|name| !name.is_empty())
}

impl Engine {
    /// Has it take over the purges that nodes leave behind, whenever it is this node's turn.
    pub fn take_over_purges(&self, accounts: Arc<dyn Authority>) {
        tokio::spawn(keep_taking_over(self.clone(), accounts));
    }
}

async fn keep_taking_over(engine: Engine, accounts: Arc<dyn Authority>) {
    let cluster = engine.cluster();
    let watching = async {
        loop {
            sleep(LOOK_AGAIN_AFTER).await;
            let is_ours = |orphan: &Orphan| match orphan.purge.takeovers {
                0 => cluster.controller().as_deref() == Some(cluster.address()),
                takeovers => cluster.answers_for(&format!("takeover {takeovers}")),
            };
            if cluster.has_stalled_disk() || !orphans(cluster.interrupted_writes()).any(|orphan| is_ours(&orphan)) {
                continue;
            }
            // Another node may have had the turn since this one last looked.
            let Ok((_, interrupted)) = cluster.pending_and_interrupted().await else { continue };
            for orphan in Vec::from_iter(orphans(interrupted).filter(is_ours)) {
                if let Err(error) = take_over(&engine, accounts.clone(), orphan).await {
                    tracing::warn!(%error, "a purge that was interrupted could not be taken over yet");
                }
            }
        }
    };
    tokio::select! {
        () = watching => {}
        () = cluster.closed() => {}
    }
}

/// The commit has checked the user's rights, and what it has begun is finished whatever has become of them. Those of the
/// captures' owners still count.
async fn take_over(
    engine: &Engine,
    accounts: Arc<dyn Authority>,
    Orphan { user, purge, writes }: Orphan,
) -> Result<()> {
    let forget = async || engine.cluster().forget_writes(&writes).await.map_err(from_cluster);
    if purge.takeovers >= TAKEOVERS_MAX {
        tracing::error!(user, "a purge keeps being interrupted, so its captures stay unpurged");
        return forget().await;
    }
    let call = with_settings_of(&purge, &engine.session(User::new(&user, Role::Administrator)).silent_call());
    let announcement = Announcement::make(&call, &purge.tables, purge.takeovers + 1).await?;
    // Even if this fails, the old writes may be gone.
    let forgotten = forget().await;
    let call = Call { user: Arc::new(User::new(ADMINISTRATOR, Role::Administrator)), authority: accounts, ..call };
    announcement.finish_unattended(&call, user, purge.tables);
    forgotten
}

fn with_settings_of(purge: &Purge, call: &Call) -> Call {
    let mut settings = Settings::default();
    for (name, value) in &purge.settings {
        // Another version may know others.
        _ = settings.set(name, value);
    }
    afresh(&Call {
        dataflow: Session::dataflow_under(&settings, &call.dataflow),
        settings: settings.into(),
        ..call.clone()
    })
}

/// Takes over the purges that were under way when a backup was taken. Its entries are about to be committed.
pub(crate) async fn take_over_restored(call: &Call, purges: &[(String, Purge)], entries: &[Entry]) -> Result<()> {
    let administrators = Call { user: Arc::new(User::new(ADMINISTRATOR, Role::Administrator)), ..call.clone() };
    for (sent_by, purge) in purges {
        let own = with_settings_of(purge, &administrators);
        let captures = entries.iter().filter(|entry| is_from_before(entry, &purge.tables));
        let captures = Vec::from_iter(captures.map(|entry| entry.table.name.clone()));
        let announcement = Announcement::of(captures, &own, &purge.tables, 0).await?;
        call.notice("the backup was taken during a PURGE, whose captures are in whatif.pending until it is finished");
        announcement.finish_unattended(&own, sent_by.clone(), purge.tables.clone());
    }
    Ok(())
}

/// Does the second half of a purge once its commit is settled. A capture that cannot be refreshed stays `unpurged`.
/// Gives those that wait for the cluster, and are to be tried again.
async fn finish(mut call: Call, sent_by: &str, purged: &[PinnedTable]) -> Vec<String> {
    let unattended = || Interrupt::new(&Canceller::default(), None);
    call.interrupt = unattended();
    let captures = loop {
        if is_settled(&call, purged).await == Ok(true)
            && let Ok(made) = made_of(&call, purged).await
            && let Ok(second_half) = begin_second_half(&call, &made).await
        {
            break second_half.captures;
        }
        sleep(LOOK_AGAIN_AFTER).await;
    };
    let mut left = vec![];
    for name in captures {
        for tries in 1.. {
            call.interrupt = unattended();
            let refreshed = call.interrupt.guard(Box::pin(refresh_if_unpurged(&call, sent_by, &name, purged))).await;
            let Err(error) = refreshed else { break };
            if !PASSING_ERRORS.contains(&error.code) || tries == REFRESH_TRIES_MAX {
                left.extend(is_the_clusters(&call.settings, &error).then_some(name));
                break;
            }
            sleep(LOOK_AGAIN_AFTER).await;
            while !call.dataflow.cluster.can_change_names() {
                sleep(LOOK_AGAIN_AFTER).await;
            }
        }
    }
    left
}

/// Whether a failure ends when the cluster has room again, or is well.
fn is_the_clusters(settings: &Settings, error: &Error) -> bool {
    match error.code {
        // Without a budget of its own, a capture has what the disks can spare.
        Code::OVER_BUDGET => settings.capture_budget().is_none(),
        Code::OUT_OF_MEMORY => error.is_crowded_out(),
        code => [Code::DISK_FULL, Code::IO].contains(&code) || PASSING_ERRORS.contains(&code),
    }
}

/// Whether the commit, or that of its restore, has been made or never will be. Other writes may keep a table pending, but they move it on too.
async fn is_settled(call: &Call, purged: &[PinnedTable]) -> Result<bool> {
    let pending = call.dataflow.cluster.pending().await.map_err(from_cluster)?;
    let is_between_lots = call.dataflow.cluster.known_manifest(UNFINISHED_RESTORE).is_some();
    if is_between_lots || pending.names.contains(UNFINISHED_RESTORE) || pending.values.contains(Names::LAST_RESTORE) {
        return Ok(false);
    }
    let now = afresh(call).transaction;
    for next in purged.iter().filter(|next| pending.names.contains(&next.name)) {
        let version = now.find(&next.name).await?.and_then(|found| PinnedTable::of(&found.entry));
        if version.is_some_and(|version| version.id == next.id && version.number < next.number) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Those of the versions that were made, by this purge or by a later one.
async fn made_of(call: &Call, purged: &[PinnedTable]) -> Result<Vec<PinnedTable>> {
    let entries = afresh(call).transaction.entries().await?;
    let versions = || entries.iter().filter_map(|entry| Some((entry.id, entry.version()?)));
    let is_made = |next: &&PinnedTable| versions().any(|(id, now)| id == next.id && now.purged_in >= next.number);
    Ok(purged.iter().filter(is_made).cloned().collect())
}

async fn refresh_if_unpurged(call: &Call, sent_by: &str, name: &str, purged: &[PinnedTable]) -> Result<()> {
    let now = afresh(call).transaction;
    let found = now.find(name).await?;
    let Some(origin) = found.as_ref().and_then(|found| found.entry.origin()) else { return Ok(()) };
    if !now.is_unpurged(origin).await? {
        return Ok(());
    }
    fail::fail_point!("purge::unattended", |_| Err(Error::new(Code::DISK_FULL, "a failpoint was reached")));
    fail::fail_point!("purge::large", name == "large", |_| Err(Error::new(
        Code::OVER_BUDGET,
        "a failpoint was reached"
    )));
    let refreshed = refresh(call, name, purged).await;
    tracing::info!(
        target: "audit",
        user = sent_by,
        sqlstate = refreshed.as_ref().err().map_or("00000", |error| error.code.as_str()),
        relations = %quote(name),
        "a purge refreshes a capture without its client"
    );
    refreshed
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_purge_waits_for_memory_that_others_hold_but_not_for_more_than_there_is() {
        let errors = [Error::crowded_out(), Error::new(Code::OUT_OF_MEMORY, "the plan is too large")];
        assert_eq!(errors.map(|error| is_the_clusters(&Settings::default(), &error)), [true, false]);
    }
}
