//! One snapshot of all names, and the changes that a client has made to it.
//!
//! Every statement runs in a transaction, if only in one of its own. The snapshot is taken when the first name is looked
//! up. Changes are entries that lie over it, in this node's memory; their files are staged like any load's, under one
//! write for the whole transaction. Nobody else can see either until `commit` swaps all the names at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use cluster::{Cluster, Names, Staged, WriteId};
use exact::Result;
use futures::TryFutureExt;
use futures::future::join_all;
use language::{Kind, is_temporary};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::entry::{Entry, Found};
use crate::errors::{UNREADABLE, from_cluster};
use crate::pins::{capture_of, is_pin};
use crate::reads::{Aspect, Reads};
use crate::temporary::{LazyWrite, Temporary, TemporaryWrite};

/// What each name is to stand for, if anything.
pub(crate) type Changes = BTreeMap<String, Option<Arc<Entry>>>;

/// Dropped before it commits, it leaves nothing behind.
pub struct Transaction {
    pub(crate) cluster: Cluster,
    pub user: String,
    /// In microseconds since 1970, by this node's clock.
    pub began_at: i64,
    /// Whether it may have more than one statement.
    is_block: bool,
    snapshot: OnceCell<Mutex<Names>>,
    pub(crate) write: Arc<LazyWrite>,
    pub temporary: Arc<Temporary>,
    pub(crate) temporary_write: tokio::sync::Mutex<Option<TemporaryWrite>>,
    pub(crate) state: Mutex<State>,
    pub(crate) read: Arc<Mutex<Reads>>,
    pub(crate) lakes: Arc<Mutex<crate::external::LakesSeen>>,
    pub(crate) holds: Arc<Mutex<Vec<std::sync::Weak<crate::holds::Hold>>>>,
    /// See [`Transaction::names_at_stake`].
    pub(crate) at_stake: Mutex<Vec<String>>,
    /// The rights on which its commit depends.
    pub needs: crate::Needs,
    /// See [`Transaction::note_free_keys`].
    has_found_keys_free: std::sync::atomic::AtomicBool,
    /// Those of the statement that is running.
    named: Mutex<Named>,
    /// What a search path was made from, before there was a snapshot.
    pub(crate) foreseen: Mutex<Option<Names>>,
    /// Keeps the temporary tables' files where they are.
    _is_open: Arc<()>,
}

/// The whole names of all that a statement has found, made or dropped, for the audit log. Its clones are the same set.
pub type Named = Arc<Mutex<BTreeSet<String>>>;

#[derive(Default)]
pub(crate) struct State {
    pub changes: Changes,
    /// Some may belong to no entry any more.
    pub staged: Vec<Staged>,
    pub removed: Removed,
    /// The tables for which it has looked for new files.
    pub searched: BTreeSet<crate::Id>,
}

/// The entries that a transaction has changed and then taken off their names, as it had left them.
pub(crate) type Removed = BTreeMap<crate::Id, Arc<Entry>>;

/// The changes that a transaction had made at some time, and the count of its checks of constraints.
#[derive(Clone, Default)]
pub struct Savepoint(Changes, Removed, u64);

impl Savepoint {
    /// About what it takes, without its entries.
    pub fn size_bytes(&self) -> usize {
        self.0.keys().map(String::len).sum::<usize>() + 2 * size_of::<String>() * (self.0.len() + self.1.len())
    }
}

fn of_another_history(snapshot: &Names) -> exact::Error {
    let restored = "could not serialize access: the cluster was restored since the transaction began";
    let recovered = "could not serialize access: the cluster was recovered since the transaction began";
    let conflict = |message| exact::Error::new(crate::CONFLICT, message);
    if snapshot.precede_a_recovery() {
        conflict(recovered).because(exact::Cause::Interrupted)
    } else {
        conflict(restored)
    }
    .with_hint("Nothing was changed. It is safe to try again.")
}

impl Transaction {
    /// Costs nothing until it is used.
    pub fn new(cluster: Cluster, user: &str, temporary: Arc<Temporary>) -> Transaction {
        Transaction {
            cluster,
            user: user.to_owned(),
            began_at: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64,
            is_block: false,
            snapshot: OnceCell::new(),
            write: Arc::default(),
            _is_open: Arc::clone(&temporary.transactions.lock()),
            temporary: temporary.clone(),
            temporary_write: Default::default(),
            state: Mutex::default(),
            read: Arc::default(),
            lakes: Arc::default(),
            holds: Arc::default(),
            at_stake: Mutex::default(),
            needs: Default::default(),
            has_found_keys_free: Default::default(),
            named: Mutex::default(),
            foreseen: Mutex::default(),
        }
    }

    /// The same transaction, for any number of statements.
    pub fn for_block(self) -> Transaction {
        Transaction { is_block: true, ..self }
    }

    /// One for reading, that goes on seeing what this one sees now. What it reads counts as read by this one.
    pub async fn frozen(&self) -> Result<Transaction> {
        let snapshot = OnceCell::from(Mutex::new(self.snapshot().await?));
        let state = Mutex::new(State { changes: self.state.lock().changes.clone(), ..State::default() });
        let new = Transaction::new(self.cluster.clone(), &self.user, self.temporary.clone());
        Ok(Transaction {
            began_at: self.began_at,
            snapshot,
            state,
            read: self.read.clone(),
            lakes: self.lakes.clone(),
            holds: self.holds.clone(),
            write: self.write.clone(),
            ..new
        })
    }

    /// Has it note there what is named from now on.
    pub fn note_names_in(&self, named: &Named) {
        *self.named.lock() = named.clone();
    }

    /// For a name that the statement uses without finding, putting or removing it.
    pub fn note_named(&self, name: &str) {
        self.named.lock().lock().insert(name.to_owned());
    }

    /// One that is only for looking at what is committed now.
    pub fn reading(cluster: &Cluster) -> Transaction {
        Transaction::new(cluster.clone(), "", Arc::default())
    }

    /// Takes the snapshot, unless that is done, for a statement that reads these names. No I/O in the usual case.
    /// For the names that these bring, it has to [catch up](Transaction::catch_up).
    pub async fn open(&self, wanted: &BTreeSet<String>) -> Result<()> {
        let is_wanted = |name: &str| wanted.contains(capture_of(name).unwrap_or(name));
        let take = async || {
            let names = self.cluster.names(is_wanted).await?;
            // An unknown name goes to the catalog, so that none is denied which exists.
            let is_known = wanted.iter().all(|name| names.contains(name) || is_temporary(name));
            // A block's later statements may read anything.
            if is_known && !(self.is_block && names.may_lag()) {
                return Ok(Mutex::new(names));
            }
            Box::pin(self.cluster.fresh_names(is_wanted)).await.map(Mutex::new)
        };
        self.snapshot.get_or_try_init(take).await.map(drop).map_err(from_cluster)
    }

    /// The same for a statement that writes, and had better not start from what is known to be old.
    pub async fn open_fresh(&self) -> Result<()> {
        self.snapshot
            .get_or_try_init(|| self.cluster.fresh_names(|_| true).map_ok(Mutex::new))
            .await
            .map(drop)
            .map_err(from_cluster)
    }

    /// The same for a statement that lists the writes that are pending, and waits for none of them.
    pub async fn open_for_pending(&self) -> Result<()> {
        let take = || self.cluster.fresh_names(|_| false).map_ok(Mutex::new);
        self.snapshot.get_or_try_init(take).await.map(drop).map_err(from_cluster)
    }

    /// Whether another node may have shown a later state of some name than the snapshot has.
    pub fn may_lag(&self) -> bool {
        self.snapshot.get().is_some_and(|snapshot| snapshot.lock().may_lag())
    }

    /// Takes the snapshot anew, from the catalog, if another node may have shown a later state of a name that has been
    /// looked up, or of any name if the statement `reads_more`. True if it did: all must then be looked up again.
    ///
    /// A table that `is_behind_a_capture` was looked up for its name, and not for its rows. While it is only written to,
    /// the statement does not wait for the catalog, and so for no election.
    pub async fn catch_up(&self, reads_more: bool, is_behind_a_capture: impl Fn(&str) -> bool) -> Result<bool> {
        let Some(snapshot) = self.snapshot.get() else { return Ok(false) };
        let is_behind = {
            let (names, read) = (snapshot.lock(), self.read.lock());
            let keeps_names = names.lagging().all(|(name, remains)| is_pin(name) || (remains && names.contains(name)));
            let matters = |name: &str| reads_more || (read.has(name) && !(keeps_names && is_behind_a_capture(name)));
            names.lagging().any(|(name, _)| matters(capture_of(name).unwrap_or(name)))
        };
        if is_behind {
            let fresh = Box::pin(self.cluster.fresh_names(|_| false)).await.map_err(from_cluster)?;
            *snapshot.lock() = fresh;
        }
        Ok(is_behind)
    }

    /// What this transaction sees, for a listing. That does not wait for a name that an outage has left in doubt, unless
    /// there are enough nodes to settle it, but shows it as it was before the change that is pending.
    pub async fn for_listing(&self) -> Result<Transaction> {
        let mut listing = self.frozen().await?;
        if let Some(names) = listing.snapshot.get_mut().filter(|_| !self.cluster.can_change_names()) {
            *names = Mutex::new(names.get_mut().without_doubts());
        }
        Ok(listing)
    }

    /// Whether a write to the name may yet take effect, as one may whose client got `40003`.
    pub async fn is_pending(&self, name: &str) -> Result<bool> {
        Ok(!is_temporary(name) && self.snapshot().await?.is_pending(name))
    }

    /// The entries that such writes would give to names that stand for nothing.
    pub async fn pending_creations(&self) -> Result<Vec<Arc<Entry>>> {
        let names = self.snapshot().await?;
        let created =
            names.pending_creations().await.map_err(from_cluster)?.into_iter().filter(|(name, _)| !is_pin(name));
        Ok(created.filter_map(|(_, snapshot)| Some(Found::new(snapshot).ok()?.entry)).collect())
    }

    /// The entries that others have made under new names since a block took its snapshot.
    pub async fn later_creations(&self) -> Result<Vec<Arc<Entry>>> {
        if !self.is_block {
            return Ok(vec![]);
        }
        let then = self.snapshot().await?;
        let now = self.cluster.names(|_| false).await.map_err(from_cluster)?.without_doubts();
        let new: Vec<_> = now.starting_with("").filter(|name| !is_pin(name) && !then.contains(name)).collect();
        let mut entries = vec![];
        for name in new {
            entries.extend(Found::readable_among(&now, name).await?.map(|found| found.entry));
        }
        Ok(entries)
    }

    /// Whether the snapshot has been taken.
    pub fn has_snapshot(&self) -> bool {
        self.snapshot.initialized()
    }

    pub(crate) async fn snapshot(&self) -> Result<Names> {
        let take = async || {
            let names = self.cluster.names(|_| false).await?;
            if names.may_lag() { Box::pin(self.cluster.fresh_names(|_| false)).await } else { Ok(names) }
        };
        let snapshot = self.snapshot.get_or_try_init(|| take().map_ok(Mutex::new)).await;
        let snapshot = snapshot.map_err(from_cluster)?.lock().clone();
        if self.is_block && snapshot.precede_a_recovery() { Err(of_another_history(&snapshot)) } else { Ok(snapshot) }
    }

    /// To be called in each attempt to commit what was made from the snapshot. A merge takes that for the ancestor of what there is.
    pub async fn check_history(&self) -> Result<()> {
        let Some(snapshot) = self.snapshot.get() else { return Ok(()) };
        let now = self.cluster.names(|_| false).await.map_err(from_cluster)?;
        let snapshot = snapshot.lock();
        if now.descend_from(&snapshot) { Ok(()) } else { Err(of_another_history(&snapshot)) }
    }

    /// For a long statement that is the transaction's last, and will look up no other names than these. Without it, nothing
    /// that is dropped while the statement runs would give its space back.
    pub fn narrow_to(&self, names: &[&str]) {
        if let Some(snapshot) = self.snapshot.get() {
            let mut snapshot = snapshot.lock();
            *snapshot = snapshot.only(names);
        }
    }

    /// The same for one that commits the transaction, and so may have to check that all which was looked up is unchanged.
    pub fn narrow_to_names_looked_up(&self) {
        let Some(mut names) = self.read.lock().to_keep(|_| false) else { return };
        names.extend(self.state.lock().changes.keys().cloned());
        self.narrow_to(&Vec::from_iter(names.iter().map(String::as_str)));
    }

    /// What a name stands for.
    pub async fn find(&self, name: &str) -> Result<Option<Found>> {
        self.note_looked_up(name);
        let found = self.look_up(name).await?;
        if found.as_ref().is_some_and(|found| found.entry.kind() != Kind::Schema) {
            self.note_named(name);
        }
        Ok(found)
    }

    async fn look_up(&self, name: &str) -> Result<Option<Found>> {
        if let Some(changed) = self.state.lock().changes.get(name) {
            return Ok(changed.clone().map(|entry| Found { entry, snapshot: None }));
        }
        if is_temporary(name) {
            return Ok(self
                .temporary
                .entries
                .lock()
                .get(name)
                .map(|entry| Found { entry: entry.clone(), snapshot: None }));
        }
        let found = if is_pin(name) { None } else { Found::among(&self.snapshot().await?, name).await? };
        crate::heed_time_zones(&self.cluster);
        Ok(found)
    }

    /// Notes that the transaction's outcome depends on the rows or the text that a name stands for.
    pub fn note_read(&self, name: &str) {
        self.read.lock().note(name, Aspect::Contents);
    }

    /// Notes that this table's rows decide whether one of its writes keeps a constraint.
    pub fn note_checked(&self, table: &str) {
        self.read.lock().note_checked(table);
    }

    /// Notes that it inserts rows only because it has found their keys free, as `ON CONFLICT` does.
    pub fn note_free_keys(&self) {
        self.has_found_keys_free.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    /// What its commit is to say of a constraint that it breaks only together with another transaction. A key that was free and has
    /// been taken is a conflict, after which the statement may well succeed.
    pub fn at_commit(&self, breach: exact::Error) -> exact::Error {
        match breach.code == exact::Code::NOT_UNIQUE
            && self.has_found_keys_free.load(std::sync::atomic::Ordering::Relaxed)
        {
            true => exact::Error::new(
                crate::CONFLICT,
                "could not serialize access due to a concurrent insert of the same key",
            ),
            false => breach,
        }
    }

    /// Notes that it depends on the definition that a name stands for, or on there being none.
    pub fn note_looked_up(&self, name: &str) {
        self.read.lock().note(name, Aspect::Definition);
    }

    /// Notes that it depends on which names there are, and on this much of each. To be called before they are listed.
    pub async fn note_listing(&self, aspect: Aspect) -> Result<()> {
        self.read.lock().note_listing(aspect);
        self.snapshot().await.map(drop)
    }

    /// Every entry, by name, but for those that are [`unreadable`](crate::unreadable).
    pub async fn entries(&self) -> Result<Vec<Arc<Entry>>> {
        let snapshot = self.snapshot().await?;
        let mut names: BTreeSet<_> = snapshot.starting_with("").chain(snapshot.in_doubt()).map(str::to_owned).collect();
        names.extend(self.temporary.entries.lock().keys().cloned());
        names.extend(self.state.lock().changes.keys().cloned());
        let mut entries = vec![];
        for found in join_all(names.iter().map(|name| self.look_up(name))).await {
            match found {
                Err(error) if error.code == UNREADABLE => {}
                found => entries.extend(found?.map(|found| found.entry)),
            }
        }
        Ok(entries)
    }

    /// The write under which a table's new files are to be staged.
    pub async fn write_id(&self, table: &str) -> Result<WriteId> {
        if !is_temporary(table) {
            return self.write.id(&self.cluster, table, &self.user).await;
        }
        let mut write = self.temporary_write.lock().await;
        match &*write {
            Some(write) => Ok(write.id),
            None => {
                Ok(write.insert(TemporaryWrite::begin(&self.temporary, &self.cluster, table, &self.user).await?).id)
            }
        }
    }

    /// Removes all of the session's own tables and views.
    pub fn remove_temporary(&self) {
        let mut changes = std::mem::take(&mut self.state.lock().changes);
        changes.retain(|name, _| !is_temporary(name));
        changes.extend(self.temporary.entries.lock().keys().map(|name| (name.clone(), None)));
        self.state.lock().changes = changes;
    }

    /// Gives the entry its name. `staged` are the files that it is the first to list.
    pub fn put(&self, entry: Entry, staged: Vec<Staged>) {
        self.note_named(&entry.table.name);
        self.note_rewritten(&entry.table.name, Some(&entry));
        let entry = Arc::new(entry);
        self.temporary.note_made(&entry);
        let mut state = self.state.lock();
        state.staged.extend(staged);
        state.changes.insert(entry.table.name.clone(), Some(entry));
    }

    /// Has the name stand for nothing.
    pub fn remove(&self, name: &str) {
        if !is_pin(name) {
            self.note_named(name);
            self.note_rewritten(name, None);
            let mut state = self.state.lock();
            let own = state.changes.insert(name.to_owned(), None).flatten().filter(|_| !is_temporary(name));
            state.removed.extend(own.map(|entry| (entry.id, entry)));
        }
    }

    /// A second write to a table may undo the first, and the commit checks only what is left of both. Two that only add rows cannot.
    fn note_rewritten(&self, name: &str, next: Option<&Entry>) {
        let rows = |entry: &Entry| entry.version().map(|_| entry.relations[0].statistics.rows);
        let earlier = self.state.lock().changes.get(name).and_then(|entry| rows(entry.as_ref()?));
        let mut read = self.read.lock();
        if earlier.is_some() && !is_temporary(name) && (read.has_contents_of(name) || next.and_then(rows) < earlier) {
            read.note_undone(0);
        }
    }

    /// Whether there is anything to commit.
    pub fn has_changes(&self) -> bool {
        !self.state.lock().changes.is_empty()
    }

    /// Whether it gives a temporary name an entry.
    pub fn has_temporary_changes(&self) -> bool {
        self.state.lock().changes.iter().any(|(name, entry)| is_temporary(name) && entry.is_some())
    }

    /// The changes so far.
    pub fn savepoint(&self) -> Savepoint {
        let checks = self.read.lock().checks;
        let state = self.state.lock();
        Savepoint(state.changes.clone(), state.removed.clone(), checks)
    }

    /// Forgets the changes since.
    pub fn roll_back_to(&self, savepoint: &Savepoint) {
        self.read.lock().note_undone(savepoint.2);
        let state = &mut *self.state.lock();
        Savepoint(state.changes, state.removed, _) = savepoint.clone();
    }
}
