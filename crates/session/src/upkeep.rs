//! What captures need done for them while nobody asks: refreshing those that refresh themselves, and letting go of the
//! files of a dropped table.
//!
//! A capture's name hashes to a shard, and that shard's first holder sees to it. The other holders watch, and step in if
//! something has been due for a while and no write to the name is running. So nothing is elected, and a lost node only
//! delays the work. If two nodes do the same, that is waste and no more: each commit expects the capture that it began from.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use exact::{Result, Value};
use futures::FutureExt;
use futures::future::join_all;
use language::quote_relation;
use statement::{Notices, Role, User};
use tables::{Entry, Kind, Transaction, from_cluster, shard_of};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::engine::Engine;

/// One load may make all captures stale at once, and this work is under no client's limits. The longest due go first.
const DUTIES_AT_ONCE: usize = 2;
/// A table is often dropped to be made again, and its captures are then refreshed.
const RELEASE_DELAY: Duration = Duration::from_secs(5);
const PASS_GAP: Duration = Duration::from_secs(1);
/// Each further holder lets a duty be due for this much longer.
const STAND_IN_DELAY: Duration = Duration::from_secs(5);
/// A capture's tables are looked at this many times in its period, since that may take a request to a lake.
const LOOKS_A_PERIOD: u32 = 10;
const LOOK_GAP_MAX: Duration = Duration::from_secs(30);
/// The wait after a failure doubles from the first of these to the second.
const RETRY_GAPS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(600)];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Duty {
    Refresh,
    ReleaseFiles,
}

/// What this node remembers of a capture, for as long as that is neither refreshed nor replaced.
struct Watch {
    captured_at: Value,
    next_look: Instant,
    due_since: Option<Instant>,
    failures: u32,
    running: Option<JoinHandle<Result<()>>>,
}

/// Returns when the cluster is closed.
pub(crate) async fn keep_up(engine: Engine) {
    let mut watches = HashMap::new();
    let permits = Arc::new(Semaphore::new(DUTIES_AT_ONCE));
    let passes = async {
        loop {
            tokio::time::sleep(PASS_GAP).await;
            if let Err(error) = pass(&engine, &mut watches, &permits).await {
                tracing::debug!(%error, "the captures could not be looked after");
            }
        }
    };
    tokio::select! {
        () = passes => {}
        () = engine.cluster().closed() => {}
    }
}

async fn pass(engine: &Engine, watches: &mut HashMap<String, Watch>, permits: &Arc<Semaphore>) -> Result<()> {
    let cluster = engine.cluster();
    let (now, held) = (Transaction::reading(cluster), HashMap::<_, _>::from_iter(cluster.held_shards()));
    let mut captures = now.entries().await?;
    captures.retain(|entry| entry.kind() == Kind::Capture);
    watches.retain(|name, watch| {
        let is_same = |entry: &&Arc<Entry>| entry.origin().is_some_and(|it| it.captured_at == watch.captured_at);
        captures.iter().filter(is_same).any(|entry| entry.table.name == *name)
    });
    let mut ours = HashMap::new();
    for capture in &captures {
        let name = &capture.table.name;
        let shard = shard_of(Value::Text(name.as_str().into()).stable_hash(), cluster.shard_count());
        if let Some(rank) = held.get(&shard) {
            watches.entry(name.clone()).or_insert_with(|| Watch::new(capture));
            ours.insert(name, (capture, STAND_IN_DELAY * *rank as u32));
        }
    }
    let looking = watches.iter_mut().filter_map(|(name, watch)| Some((*ours.get(name)?, watch))).map(
        async |((capture, delay), watch)| watch.duty(&now, capture, delay).await.map(|duty| (capture, duty, watch)),
    );
    let mut due = Vec::from_iter(join_all(Vec::from_iter(looking)).await.into_iter().flatten());
    if due.is_empty() {
        return Ok(());
    }
    let writes = cluster.writes().await.map_err(from_cluster)?;
    due.retain(|(capture, ..)| !writes.iter().any(|write| write.name == capture.table.name && write.failure.is_none()));
    due.sort_by_key(|(.., watch)| watch.due_since);
    for (capture, duty, watch) in due {
        let Ok(permit) = permits.clone().try_acquire_owned() else { break };
        let work = carry_out(engine.clone(), capture.clone(), duty).inspect(move |_| drop(permit));
        watch.running = Some(tokio::spawn(work));
    }
    Ok(())
}

impl Watch {
    fn new(capture: &Entry) -> Watch {
        let captured_at = capture.origin().expect("it is a capture").captured_at.clone();
        Watch { captured_at, next_look: Instant::now(), due_since: None, failures: 0, running: None }
    }

    /// What has been due for at least this long, unless it is being done here or has just failed.
    async fn duty(&mut self, now: &Transaction, capture: &Entry, delay: Duration) -> Option<Duty> {
        if let Some(finished) = self.running.take_if(|running| running.is_finished())
            && !matches!(finished.await, Ok(Ok(())))
        {
            self.back_off();
        }
        if self.running.is_some() || Instant::now() < self.next_look {
            return None;
        }
        let duty = self.look(now, capture).await.unwrap_or_else(|error| {
            tracing::warn!(capture = capture.table.name, code = error.code.as_str(), "failed to look at a capture");
            self.back_off();
            None
        });
        self.due_since = duty.and(self.due_since.or_else(|| Some(Instant::now())));
        let delay = if duty? == Duty::ReleaseFiles { delay + RELEASE_DELAY } else { delay };
        duty.filter(|_| self.due_since.is_some_and(|since| since.elapsed() >= delay))
    }

    fn back_off(&mut self) {
        let [first, longest] = RETRY_GAPS;
        self.next_look = Instant::now() + first.saturating_mul(2_u32.saturating_pow(self.failures)).min(longest);
        self.failures += 1;
        metrics::counter!("whatif_upkeep_failures_total").increment(1);
    }

    async fn look(&mut self, now: &Transaction, capture: &Entry) -> Result<Option<Duty>> {
        let has_files = capture::build::has_files_to_release(now, capture).await?;
        let period = capture.annotations.refresh_period.filter(|period| age(capture) >= *period);
        // A refresh lets go of the files too, if there is a new table of that name. So the two take turns while they fail.
        let Some(period) = period.filter(|_| !has_files || self.failures.is_multiple_of(2)) else {
            return Ok(has_files.then_some(Duty::ReleaseFiles));
        };
        let is_stale = now.is_stale(capture.origin().expect("it is a capture")).await?;
        if !is_stale {
            self.next_look = Instant::now() + (period / LOOKS_A_PERIOD).min(LOOK_GAP_MAX);
        }
        Ok(is_stale.then_some(Duty::Refresh))
    }
}

/// Does it as the capture's owner would, within their quotas.
async fn carry_out(engine: Engine, capture: Arc<Entry>, duty: Duty) -> Result<()> {
    let name = &capture.table.name;
    let done = async {
        if let Duty::ReleaseFiles = duty {
            return engine.session(User::administrator()).release_files(name).await;
        }
        let owner = User::get(engine.cluster(), &capture.owner).await?;
        let quotas = <Role>::find(engine.cluster(), &owner.name).await?.map(|role| role.quotas).unwrap_or_default();
        let mut session = engine.session(owner.clone());
        session.set_rights(owner, quotas);
        session.configure("search_path", "public")?;
        let statement = language::parse(&format!("REFRESH CAPTURE {}", quote_relation(name)))?.remove(0);
        session.execute(&statement, &[], &(Arc::new(drop) as Notices)).await.map(drop)
    };
    let done = Box::pin(done).await;
    let sqlstate = done.as_ref().map_or_else(|error| error.code.as_str(), |()| "00000");
    let tables = capture.origin().into_iter().flat_map(|origin| &origin.tables).map(|table| table.name.as_str());
    let read = Vec::from_iter(tables).join(", ");
    tracing::info!(target: "audit", user = capture.owner, capture = name, ?duty, read, sqlstate, "looked after a capture");
    // Nobody gets the error, and a missing table or right shows before there is a write to be listed as failed.
    if let Err(error) = &done
        && error.code.as_str().starts_with("42")
    {
        tables::begin(engine.cluster(), Kind::Capture, name, &capture.owner).await?.fail(&error.message).await;
    }
    done
}

/// How long ago a capture was made or last refreshed.
fn age(capture: &Entry) -> Duration {
    let captured_us = capture.origin().and_then(|origin| origin.captured_at.digits()).unwrap_or(0) as u64;
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(Duration::from_micros(captured_us))
}

/// How far a capture is behind its tables.
pub struct Lag {
    pub capture: String,
    /// Zero unless it is stale, and then its age. The changes that it lacks are no older.
    pub time: Duration,
    /// The rows added to its tables and removed from them, with all others of rewritten files. None if that is not known.
    pub rows: Option<u64>,
}

impl Lag {
    pub(crate) async fn of(now: &Transaction, capture: &Entry) -> Result<Lag> {
        let mut lag = Lag { capture: capture.table.name.clone(), time: Duration::ZERO, rows: Some(0) };
        if now.is_stale(capture.origin().expect("it is a capture")).await? {
            lag.time = age(capture).max(Duration::from_micros(1));
            lag.rows = now.rows_changed_since(capture).await?;
        }
        Ok(lag)
    }
}

impl Engine {
    /// Of each capture that the user can see, unless its tables cannot be looked up.
    pub async fn lags(&self, user: &User) -> Result<Vec<Lag>> {
        let now = Transaction::reading(self.cluster());
        let mut captures = now.entries().await?;
        captures.retain(|entry| entry.kind() == Kind::Capture && user.may_see(entry));
        let lags = join_all(captures.iter().map(|capture| Lag::of(&now, capture))).await;
        Ok(lags.into_iter().flatten().collect())
    }
}
