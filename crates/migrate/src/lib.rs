//! The migration to this format from format 1 (versions 0.2 to 0.2.3), format 2 (0.4), format 3 (0.5) and format 4
//! (0.6). It runs when a node starts, and on what a backup [restores](restored).
//!
//! | Stage | What happens | Where | After a kill |
//! |---|---|---|---|
//! | Folder | Its claim is raised, so that earlier programs refuse it | `cluster` | it is raised, or untouched |
//! | Keys | One transaction converts the catalog's own keys, and notes that a migration runs | `keys` | all of it, or none |
//! | Entries | The controller gives each name that needs it a new manifest, over the same files | `entries` | the same is computed again |
//! | Values | It does the same for each account of format 1 | `values` | those that are left are converted |
//! | End | The note is removed. Only now do nodes serve, or collect a file | here | |
//!
//! What becomes of the entries of format 1 is a pure function of all of them. They are read as the frozen records of
//! [`v1`], pass through the list of `steps`, and `convert` makes the records of today. Those of later formats are read as they
//! are, and `captures` reviews their captures. Lastly `calls` records the columns of the questions in views and named scenarios,
//! and `callees` the functions of all stored texts.
//!
//! **To change a stored record** in a way that `format` does not read by itself, freeze its earlier copies as [`v1`] does, and
//! have those make the new one. **To bind a query otherwise** and keep its meaning, have `captures` carry the stored plan over.

mod callees;
mod calls;
mod captures;
mod convert;
mod entries;
mod identities;
mod keys;
mod nanoseconds;
mod steps;
pub mod v1;
mod v2;
mod v4;
mod values;

use std::sync::Arc;
use std::time::Duration;

use cluster::{Cluster, Config, Names, Result};
use futures::future::BoxFuture;
use tables::{Callees, Describe, Entry, UNFINISHED_RESTORE};
use tokio::time::{Instant, sleep};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const REMIND_EVERY: Duration = Duration::from_secs(10);
const SEARCH_EVERY: Duration = Duration::from_secs(60);

/// Describes what is committed in a cluster, with the columns that a program of this format gave.
pub type Describer = for<'a> fn(&'a Cluster, u8) -> Box<Describe<'a>>;

/// Has the binder choose the functions of a committed view or function.
pub type Settler = fn(Cluster, Entry) -> BoxFuture<'static, exact::Result<Callees>>;

/// What a migration needs of the crates above it, and of the node's settings.
#[derive(Clone)]
pub struct Means {
    pub describer: Describer,
    pub settler: Settler,
    /// Where lakes are read.
    pub stores: Arc<lake::files::Stores>,
}

/// Joins the cluster, and returns once all that it stores is of this format, however long that takes.
pub async fn open(config: Config, means: Means) -> Result<Cluster> {
    let cluster = Cluster::open_migrating(config, keys::convert).await?;
    tokio::select! {
        () = finish(&cluster, &means) => {}
        failure = cluster.failed() => {
            cluster.close().await;
            return Err(failure);
        }
    }
    tokio::spawn(keep_watch(cluster.clone(), means));
    Ok(cluster)
}

/// The entry that a backup has in these bytes. A capture that a lake must be asked about is left for [`finish_restored`].
pub fn restored(body: &[u8]) -> exact::Result<Entry> {
    let entry = tables::decode(body)?;
    let is_ready = captures::times_to_ask_about(&entry).is_empty();
    Ok(is_ready.then(|| captures::converted(body, &entry, None)).flatten().unwrap_or(entry))
}

/// Does for a backup's entries what needs all of them to be there. If that fails, the controller does it. No client can
/// use those entries meanwhile.
pub async fn finish_restored(cluster: &Cluster, means: &Means) {
    let recorded = loop {
        match entries::complete(cluster, means).await {
            // The controller has done some.
            Err(cluster::Error::Aborted(_)) => sleep(LOOK_EVERY).await,
            recorded => break recorded,
        }
    };
    if let Err(cause) = recorded {
        tracing::warn!(%cause, "restored entries could not be migrated yet");
    }
}

/// A catalog of an earlier format may be restored under running nodes, a manifest that was lost may turn up, and the node
/// that has restored a backup may die.
async fn keep_watch(cluster: Cluster, means: Means) {
    let for_a_catalog = async {
        loop {
            sleep(RETRY_AFTER).await;
            finish(&cluster, &means).await;
        }
    };
    let for_manifests = async {
        let mut searched: Option<(Instant, _)> = None;
        loop {
            let restore = cluster.known_value(Names::LAST_RESTORE);
            searched.take_if(|(at, after)| at.elapsed() > SEARCH_EVERY || *after != restore);
            let is_restoring = cluster.known_manifest(UNFINISHED_RESTORE).is_some();
            if searched.is_none() && is_controller(&cluster) && !cluster.is_migrating() && !is_restoring {
                match migrate_stragglers(&cluster, &means).await {
                    Ok(()) => searched = Some((Instant::now(), restore)),
                    Err(cause) => {
                        tracing::warn!(%cause, "entries that have turned up could not be migrated yet");
                        sleep(REMIND_EVERY).await;
                    }
                }
            }
            sleep(RETRY_AFTER).await;
        }
    };
    tokio::select! {
        () = for_a_catalog => {}
        () = for_manifests => {}
        () = cluster.closed() => {}
    }
}

async fn migrate_stragglers(cluster: &Cluster, means: &Means) -> Result<()> {
    if entries::are_any_old(cluster).await? { entries::migrate(cluster, means).await } else { Ok(()) }
}

/// Any node could migrate, and two at once do no harm. It is left to the controller so that the work is done once.
async fn finish(cluster: &Cluster, means: &Means) {
    let mut reminded = Instant::now();
    while cluster.is_migrating() {
        // Nobody can drop a table meanwhile, nor go back to the previous program to do so.
        cluster.lend_reserve(true);
        if is_controller(cluster) {
            if let Err(cause) = migrate(cluster, means).await {
                tracing::warn!(%cause, "the migration waits");
                sleep(RETRY_AFTER).await;
            }
            continue;
        }
        if reminded.elapsed() > REMIND_EVERY {
            reminded = Instant::now();
            tracing::info!(
                controller = cluster.controller(),
                "the migration waits for the controller, whose log tells more"
            );
        }
        sleep(LOOK_EVERY).await;
    }
    cluster.lend_reserve(false);
}

fn is_controller(cluster: &Cluster) -> bool {
    cluster.controller().as_deref() == Some(cluster.address())
}

async fn migrate(cluster: &Cluster, means: &Means) -> Result<()> {
    // What the previous program proposed is as good as committed.
    cluster.enact_proposals().await?;
    entries::migrate(cluster, means).await?;
    values::migrate(cluster).await?;
    stop_here("migrate::converted");
    cluster.end_migration().await?;
    stop_here("migrate::ended");
    tracing::info!(format = format::VERSION, "the migration has ended");
    Ok(())
}

/// Where the tests of crashes stop the process.
fn stop_here(name: &str) {
    fail::fail_point!(name, |_| std::process::abort());
}
