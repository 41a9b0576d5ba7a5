//! Captures that refresh themselves.
//!
//! The schedule is in the capture's entry, and what is due follows from that and from its tables. So there is nothing to
//! hand over, and should two nodes refresh at once, the second to commit fails. Three rules keep a schedule going:
//!
//! - **What one node leaves undone, the next does.** A few nodes stand [in line](Cluster::place_in_line_for) for each name. The
//!   first refreshes what is due, and each other one what has stayed due for a while, whatever the reason.
//! - **A store that is out holds up only the captures that read it.** They take turns among themselves, and looking takes no turn.
//! - **A failure that lasts is recorded,** whosever it is.
//!
//! A node reads only the entries of the names that it is in line for, and only when they have changed. While a capture waits
//! it holds no snapshot, and compares a few manifests' names in memory.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use capture::build::{self, Occasion};
use cluster::{Cluster, Segment};
use exact::{Code, Error, Result, Value};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{Name, quote};
use parking_lot::Mutex;
use statement::{Role, Scope, User};
use tables::{CONFLICT, Entry, Found, Transaction, Upkeep, from_cluster, is_pin};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use crate::engine::Engine;
use crate::session::Session;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// That one node coordinates, of captures that read the same stores.
const REFRESHES_AT_ONCE: usize = 2;
/// How long a node leaves a capture that is due to each node before it.
const STANDS_IN_AFTER: Duration = Duration::from_secs(15);
/// So many failures in a row are recorded even if each could pass by itself.
const FAILURES_THAT_LAST: u32 = 4;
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
    turns: Mutex<HashMap<Stores, Arc<Semaphore>>>,
}

/// The outside stores that a capture reads.
type Stores = BTreeSet<String>;

/// What a node remembers of a capture between two looks.
#[derive(Default)]
struct Watch {
    failures_in_a_row: u32,
    /// When it first found the capture due, and the time that the capture stood for then.
    due_since: Option<(Instant, Value)>,
}

/// How a look at a capture has ended, if not with a failure.
enum Look {
    /// It is not due, or no longer.
    Settled,
    LeftToAnother,
}

/// What a capture waits for: a time, or a write to one of some names.
#[derive(Default)]
struct Wait {
    until: Option<Instant>,
    manifests: Vec<(String, Option<Segment>)>,
}

impl Engine {
    /// Refreshes the captures that this node is in line for, until the future is dropped.
    pub async fn keep_refreshing(self, sign_in: SignIn) {
        let keeper = Arc::new(Keeper { engine: self, sign_in, turns: Mutex::default() });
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
                if is_pin(&name) || cluster.place_in_line_for(&name).is_none() {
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

/// The bucket of a location. All folders count as one store.
fn store_of(location: &str) -> String {
    location.split_once("://").and_then(|(_, path)| path.split('/').next()).unwrap_or_default().to_owned()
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
            let (mut pauses, mut watch) = ([FIRST_PAUSE; 2], Watch::default());
            while held.strong_count() > 0 {
                let mut wait = Wait::default();
                let place = self.engine.cluster().place_in_line_for(&name);
                match scheduler::fail_on_panic(self.look(&name, &mut watch, &mut wait).boxed()).await {
                    Ok(Look::Settled) => (pauses, watch) = ([FIRST_PAUSE; 2], Watch::default()),
                    Ok(Look::LeftToAnother) => {}
                    Err(error) => {
                        watch.failures_in_a_row += 1;
                        tracing::warn!(capture = name, error = error.without_values(), "a capture was not refreshed");
                        let kind = usize::from(!is_passing(&error));
                        // Writes to its tables do not cut the pause short, but its owner's statements do.
                        wait = Wait { until: Some(Instant::now() + pauses[kind]), manifests: vec![] };
                        wait.watch(self.engine.cluster(), &name);
                        pauses[kind] = PAUSES_MAX[kind].min(2 * pauses[kind]);
                    }
                }
                sleep(LOOK_EVERY).await;
                while held.strong_count() > 0
                    && !wait.is_over(self.engine.cluster())
                    && self.engine.cluster().place_in_line_for(&name) == place
                {
                    sleep(LOOK_EVERY).await;
                }
            }
        });
        token
    }

    /// Refreshes the capture if that is due, and notes when to look again.
    async fn look(&self, name: &str, watch: &mut Watch, wait: &mut Wait) -> Result<Look> {
        let cluster = self.engine.cluster();
        let now = Transaction::reading(cluster);
        now.open(&[name.to_owned()].into()).await?;
        let capture = now.find(name).await?;
        wait.note(name, capture.as_ref());
        let Some(capture) = capture.filter(|it| is_scheduled(&it.entry)) else { return Ok(Look::Settled) };
        let outcome = self.refresh_if_due(now, &capture, watch, wait).await;
        let has_error =
            matches!(capture.entry.origin().map(|it| &it.upkeep), Some(Upkeep::Every { error: Some(_), .. }));
        if let Err(error) = &outcome
            && (!is_passing(error) || (watch.failures_in_a_row + 1 >= FAILURES_THAT_LAST && !has_error))
            // Or nodes that fail in different ways would keep waking each other.
            && (!has_error || cluster.answers_for(name))
        {
            // Not as its owner, who may be gone.
            let call = self.engine.session(User::new(tables::ADMINISTRATOR, Role::Administrator)).silent_call();
            call.interrupt.guard(build::note_failure(&call, &capture, error).boxed()).await?;
        }
        outcome
    }

    async fn refresh_if_due(
        &self,
        now: Transaction,
        capture: &Found,
        watch: &mut Watch,
        wait: &mut Wait,
    ) -> Result<Look> {
        let origin = capture.entry.origin().expect("it is a capture");
        let Upkeep::Every { period, error, .. } = &origin.upkeep else { unreachable!("it is scheduled") };
        let (period, is_in_doubt) = (Duration::from_micros(period.span() as u64), origin.doubt.is_some());
        if let Some(left) = period.checked_sub(origin.age()).filter(|_| !is_in_doubt) {
            wait.until = Some(Instant::now() + left);
            return Ok(Look::Settled);
        }
        let (mut is_due, mut lakes) = (error.is_some() || is_in_doubt, vec![]);
        for pinned in origin.pinned() {
            let named = now.find(&pinned.name).await?;
            wait.note(&pinned.name, named.as_ref());
            is_due |= named.is_some_and(|named| named.entry.id != pinned.id);
            let table = now.find_by_id(pinned.id, &pinned.name).await?;
            table.iter().for_each(|table| wait.note(&table.entry.table.name, Some(table)));
            match table.map(|table| table.entry) {
                Some(table) if table.external().is_some() => lakes.push((pinned, table)),
                table => is_due |= table.is_none_or(|table| !pinned.is_with(&table, None)),
            }
        }
        build::check_names_mean_the_same(&now, origin).await?;
        drop(now);
        let Some(place) = self.engine.cluster().place_in_line_for(&capture.entry.table.name) else {
            return Ok(Look::LeftToAnother);
        };
        let (patience, mut stores) = (STANDS_IN_AFTER * place as u32, Stores::new());
        for (pinned, table) in lakes {
            let location = &table.external().expect("it is a lake's").location;
            stores.insert(store_of(&location.path));
            // A lake that is out has kept us for minutes, and a refresh would only do so again.
            is_due = is_due || !pinned.is_with(&table, Some(self.engine.lakes().fingerprint(location).boxed().await?));
            let gap = (period / LAKE_LOOKS_A_PERIOD).clamp(FIRST_PAUSE, LAKE_GAP_MAX);
            wait.until = Some(Instant::now() + gap + patience);
        }
        if !is_due {
            return Ok(Look::Settled);
        }
        watch.due_since.take_if(|(_, captured_at)| *captured_at != origin.captured_at);
        let ours_at = watch.due_since.get_or_insert_with(|| (Instant::now(), origin.captured_at.clone())).0 + patience;
        if Instant::now() < ours_at {
            *wait = Wait { until: Some(ours_at), manifests: vec![] };
            return Ok(Look::LeftToAnother);
        }
        let _turn = self.turn(stores).await;
        wait.until = Some(Instant::now() + FIRST_PAUSE + patience);
        let (cluster, name) = (self.engine.cluster(), &capture.entry.table.name);
        // Whoever is writing to it would fail if this committed first. And one may have done so while this waited.
        if cluster.is_being_written(name).await.map_err(from_cluster)?
            || cluster.known_manifest(name) != capture.snapshot.as_ref().map(|it| it.id())
        {
            return Ok(Look::LeftToAnother);
        }
        self.refresh(capture).await.map(|()| Look::Settled)
    }

    async fn turn(&self, stores: Stores) -> OwnedSemaphorePermit {
        let turns = {
            let mut all = self.turns.lock();
            all.retain(|_, turns| Arc::strong_count(turns) > 1);
            all.entry(stores).or_insert_with(|| Arc::new(Semaphore::new(REFRESHES_AT_ONCE))).clone()
        };
        turns.acquire_owned().await.expect("it is never closed")
    }

    async fn refresh(&self, capture: &Found) -> Result<()> {
        let name = &capture.entry.table.name;
        fail::fail_point!("upkeep::unreachable", |_| Err(Error::new(Code::UNREACHABLE, "a failpoint was reached")));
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
