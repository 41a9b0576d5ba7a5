//! Captures that refresh themselves.
//!
//! The schedule is in the capture's entry, and what is due follows from that and from its tables. So there is nothing to
//! hand over: each name has one node that [answers for](Cluster::answers_for) it, and when that is lost the next one looks.
//! Should two refresh at once, the second to commit fails.
//!
//! A node reads only the entries of the names that it answers for, and only when they have changed. While a capture waits
//! it holds no snapshot, and compares a few manifests' names in memory.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use capture::build::{self, Occasion};
use cluster::{Cluster, Segment};
use exact::{Code, Error, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{Name, quote};
use statement::{Role, Scope, User};
use tables::{CONFLICT, Entry, Found, Transaction, Upkeep, from_cluster, is_pin};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::engine::Engine;
use crate::session::Session;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// That one node coordinates.
const REFRESHES_AT_ONCE: usize = 2;
const FIRST_PAUSE: Duration = Duration::from_secs(1);
/// After a failure that is the cluster's, and after one that is the capture's own.
const PAUSES_MAX: [Duration; 2] = [Duration::from_secs(8), Duration::from_secs(600)];
/// Nobody tells us of a write to a lake, so a capture that is old enough has it asked this often.
const LAKE_LOOKS_A_PERIOD: u32 = 10;
const LAKE_GAP_MAX: Duration = Duration::from_secs(30);

/// Gives a session of an entry's owner, with the rights and quotas of today.
pub type SignIn = Box<dyn Fn(Arc<Entry>) -> BoxFuture<'static, Result<Session>> + Send + Sync>;

struct Keeper {
    engine: Engine,
    sign_in: SignIn,
    turns: Semaphore,
}

/// What a capture waits for: a time, or a write to one of some names.
#[derive(Default)]
struct Wait {
    until: Option<Instant>,
    manifests: Vec<(String, Option<Segment>)>,
}

impl Engine {
    /// Refreshes the captures that this node answers for, until the future is dropped.
    pub async fn keep_refreshing(self, sign_in: SignIn) {
        let keeper = Arc::new(Keeper { engine: self, sign_in, turns: Semaphore::new(REFRESHES_AT_ONCE) });
        let cluster = keeper.engine.cluster();
        // A capture is followed for as long as its token is held here.
        let mut known = HashMap::<String, (Segment, Option<Arc<()>>)>::new();
        let mut heard = None;
        loop {
            sleep(LOOK_EVERY).await;
            let changes = cluster.changes_heard();
            if heard.replace(changes) == Some(changes) {
                continue;
            }
            let mut before = std::mem::take(&mut known);
            for (name, manifest) in cluster.known_manifests() {
                if is_pin(&name) || !cluster.answers_for(&name) {
                    continue;
                }
                let (seen, token) = before.remove(&name).unzip();
                let mut token = token.flatten();
                if seen != Some(manifest) {
                    let Ok(snapshot) = cluster.snapshot(manifest).await else {
                        heard = None;
                        continue;
                    };
                    let is_scheduled = Entry::of(&snapshot).is_ok_and(|entry| is_scheduled(&entry));
                    token = is_scheduled.then(|| token.unwrap_or_else(|| keeper.clone().start(name.clone())));
                }
                known.insert(name, (manifest, token));
            }
        }
    }
}

fn is_scheduled(entry: &Entry) -> bool {
    entry.origin().is_some_and(|origin| matches!(origin.upkeep, Upkeep::Every { .. }))
}

/// Whether a failure says nothing about the capture.
fn is_passing(error: &Error) -> bool {
    [Code::UNREACHABLE, Code::OUTCOME_UNKNOWN, Code::OVERLOADED, CONFLICT].contains(&error.code)
}

impl Keeper {
    fn start(self: Arc<Self>, name: String) -> Arc<()> {
        let token = Arc::new(());
        let held = Arc::downgrade(&token);
        scheduler::spawn_detached(async move {
            let mut pauses = [FIRST_PAUSE; 2];
            while held.strong_count() > 0 {
                let mut wait = Wait::default();
                match scheduler::fail_on_panic(self.look(&name, &mut wait).boxed()).await {
                    Ok(()) => pauses = [FIRST_PAUSE; 2],
                    Err(error) => {
                        tracing::warn!(capture = name, error = error.without_values(), "a capture was not refreshed");
                        let kind = usize::from(!is_passing(&error));
                        // Writes to its tables do not cut the pause short, but its owner's statements do.
                        wait = Wait { until: Some(Instant::now() + pauses[kind]), manifests: vec![] };
                        wait.watch(self.engine.cluster(), &name);
                        pauses[kind] = PAUSES_MAX[kind].min(2 * pauses[kind]);
                    }
                }
                sleep(LOOK_EVERY).await;
                while held.strong_count() > 0 && !wait.is_over(self.engine.cluster()) {
                    sleep(LOOK_EVERY).await;
                }
            }
        });
        token
    }

    /// Refreshes the capture if that is due, and notes when to look again.
    async fn look(&self, name: &str, wait: &mut Wait) -> Result<()> {
        let _turn = self.turns.acquire().await;
        let cluster = self.engine.cluster();
        let now = Transaction::reading(cluster);
        now.open(&[name.to_owned()].into()).await?;
        let capture = now.find(name).await?;
        wait.note(name, capture.as_ref());
        let Some((capture, origin)) = capture.as_ref().and_then(|it| Some((it, it.entry.origin()?))) else {
            return Ok(());
        };
        let Upkeep::Every { period, error, .. } = &origin.upkeep else { return Ok(()) };
        let is_in_doubt = origin.doubt.is_some();
        if let Some(left) =
            Duration::from_micros(period.span() as u64).checked_sub(origin.age()).filter(|_| !is_in_doubt)
        {
            wait.until = Some(Instant::now() + left);
            return Ok(());
        }
        let mut is_due = error.is_some() || is_in_doubt;
        for pinned in &origin.tables {
            wait.note(&pinned.name, now.find(&pinned.name).await?.as_ref());
            let table = now.find_by_id(pinned.id, &pinned.name).await?;
            table.iter().for_each(|table| wait.note(&table.entry.table.name, Some(table)));
            let mut in_lake = None;
            if let Some(external) = table.as_ref().and_then(|table| table.entry.external()) {
                let gap = (Duration::from_micros(period.span() as u64) / LAKE_LOOKS_A_PERIOD)
                    .clamp(FIRST_PAUSE, LAKE_GAP_MAX);
                wait.until = Some(Instant::now() + gap);
                // If the lake fails, so will the refresh, and that is recorded.
                in_lake = self.engine.lakes().fingerprint(&external.location).boxed().await.ok();
            }
            is_due |= table.is_none_or(|table| !pinned.is_with(&table.entry, in_lake));
        }
        let checked = build::check_names_mean_the_same(&now, origin).await;
        drop(now);
        let outcome = if checked.is_ok() && is_due { self.refresh(capture, wait).await } else { checked };
        if let Some(error) = outcome.as_ref().err().filter(|error| !is_passing(error)) {
            // Not as its owner, who may be gone.
            let call = self.engine.session(User::new(tables::ADMINISTRATOR, Role::Administrator)).silent_call();
            call.interrupt.guard(build::note_failure(&call, capture, error).boxed()).await?;
        }
        outcome
    }

    async fn refresh(&self, capture: &Found, wait: &mut Wait) -> Result<()> {
        let name = &capture.entry.table.name;
        wait.until = Some(Instant::now() + FIRST_PAUSE);
        // Whoever is writing to it would fail if this committed first.
        if self.engine.cluster().pending().await.map_err(from_cluster)?.names.contains(name) {
            return Ok(());
        }
        let call = (self.sign_in)(capture.entry.clone()).await?.silent_call();
        let refreshing = async {
            call.transaction.open_fresh().await?;
            call.rest_on_user();
            let scope = Scope { stored: [(name.clone(), capture.clone())].into(), ..Scope::default() };
            build::refresh(&call, &scope, &[Name { text: name.clone(), position: 1 }], Occasion::Schedule).await
        };
        let refreshed = call.interrupt.guard(refreshing.boxed()).await;
        let sqlstate = refreshed.as_ref().err().map_or("00000", |error| error.code.as_str());
        tracing::info!(target: "audit", user = call.user.name, sqlstate, relations = %quote(name), "a capture refreshes itself");
        refreshed
    }
}

impl Wait {
    /// Has it end when the name stands for anything else.
    fn note(&mut self, name: &str, found: Option<&Found>) {
        self.manifests.push((name.to_owned(), found.and_then(|found| Some(found.snapshot.as_ref()?.id()))));
    }

    /// Has it end at the next write to the name.
    fn watch(&mut self, cluster: &Cluster, name: &str) {
        self.manifests.push((name.to_owned(), cluster.known_manifest(name)));
    }

    fn is_over(&self, cluster: &Cluster) -> bool {
        self.until.is_some_and(|until| Instant::now() >= until)
            || self.manifests.iter().any(|(name, manifest)| cluster.known_manifest(name) != *manifest)
    }
}
