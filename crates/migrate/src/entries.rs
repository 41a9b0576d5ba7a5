//! Giving names their new manifests, by ordinary commits.
//!
//! What becomes of an entry of format 1 may depend on all the others as they were, and one commit cannot change all names. So
//! each commit but the last keeps the manifests that it replaces, under second names:
//!
//! ```text
//! calls                  → converted
//! whatif.format1.calls   → format 1
//! revenue                → format 1, not converted yet
//! ```
//!
//! Whoever resumes finds all the old entries, under one name or the other. The second names go once no first one needs them.

use std::collections::BTreeMap;
use std::future::ready;

use bytes::Bytes;
use cluster::{Change, Cluster, Decision, Draft, Error, Names, Result, Snapshot, Write};
use futures::{FutureExt, StreamExt, stream};
use lake::files::Stores;
use tables::{Entry, Kind, Note, Transaction, decode, encode, to_cluster};

use crate::identities::Others;
use crate::nanoseconds::Units;
use crate::{Means, callees, calls, captures, steps, stop_here, v1};

const KEPT: &str = "whatif.format1.";
/// So many fit in one proposal, however long they are.
const NAMES_A_COMMIT: usize = 48;
const READS_AT_ONCE: usize = 16;

pub(crate) async fn migrate(cluster: &Cluster, means: &Means) -> Result<()> {
    from_format_1(cluster).await?;
    complete(cluster, means).await
}

/// What is left to do once no entry is of format 1.
pub(crate) async fn complete(cluster: &Cluster, means: &Means) -> Result<()> {
    review_captures(cluster, &means.stores).await?;
    fail::fail_point!("migrate::calls", |_| Err(Error::Unreachable("a failpoint was reached".into())));
    for step in [Step::Questions, Step::Candidates, Step::Choices] {
        record_in_texts(cluster, means, step).await?;
    }
    Ok(())
}

/// What is recorded in stored texts. Each step needs the one before to have been taken for all of them.
#[derive(Clone, Copy)]
enum Step {
    Questions,
    Candidates,
    Choices,
}

async fn record_in_texts(cluster: &Cluster, means: &Means, step: Step) -> Result<()> {
    let (names, transaction) = (cluster.fresh_names(|_| true).await?, Transaction::reading(cluster));
    transaction.open_fresh().await.map_err(to_cluster)?;
    let manifests = manifests(&names).await?;
    let entries = Vec::from_iter(manifests.iter().filter_map(|(name, old)| Some((name, old, Entry::of(old).ok()?))));
    let mut changes = vec![];
    for (name, old, entry) in &entries {
        let recorded = match step {
            Step::Questions if let Some((statement, format)) = calls::unrecorded(entry) => {
                calls::recorded(cluster, entry, &statement, format, &*(means.describer)(cluster, format)).await
            }
            Step::Candidates if callees::lacks_candidates(entry) => callees::with_candidates(&transaction, entry).await,
            Step::Choices if callees::is_unsettled(entry) => {
                callees::settled(cluster, &transaction, entry, means.settler).await
            }
            _ => continue,
        };
        match recorded {
            Ok(entry) => changes.push(((*name).clone(), over_the_same_files(encode(&entry), old))),
            Err(cause) if cause.is_crash() || cause.code == tables::UNREADABLE => {
                tracing::error!(name, "an entry cannot be migrated, and is kept as it was")
            }
            Err(cause) => return Err(to_cluster(cause)),
        }
    }
    for batch in changes.chunks(NAMES_A_COMMIT) {
        commit(begin(cluster).await?, &names, batch.iter().cloned().collect()).await?;
    }
    Ok(())
}

/// Each entry is converted by itself.
async fn review_captures(cluster: &Cluster, stores: &Stores) -> Result<()> {
    let names = cluster.fresh_names(|_| true).await?;
    let due = Vec::from_iter(manifests(&names).await?.into_iter().filter(|(_, old)| is_due_for_review(old)));
    if !due.is_empty() {
        tracing::info!(entries = due.len(), "migrating");
    }
    let mut units = Units::new(cluster, stores);
    for due in due.chunks(NAMES_A_COMMIT) {
        let mut batch = vec![];
        for (name, old) in due {
            let entry = Entry::of(old).map_err(to_cluster)?;
            batch.push((name.clone(), old.clone(), units.doubt(&entry, &captures::times_to_ask_about(&entry)).await));
        }
        let convert = |(name, old, doubt): (String, Snapshot, _)| {
            let entry = captures::converted(old.body(), &*Entry::of(&old).ok()?, doubt)?;
            Some((name, over_the_same_files(encode(&entry), &old)))
        };
        let converting =
            tokio::task::spawn_blocking(move || BTreeMap::from_iter(batch.into_iter().filter_map(convert)));
        let changes = converting.await.map_err(|error| Error::Invalid(error.to_string()))?;
        if !changes.is_empty() {
            commit(begin(cluster).await?, &names, changes).await?;
            stop_here("migrate::entries");
        }
    }
    Ok(())
}

async fn from_format_1(cluster: &Cluster) -> Result<()> {
    let names = cluster.fresh_names(|_| true).await?;
    let (old, new): (BTreeMap<_, _>, BTreeMap<_, _>) =
        manifests(&names).await?.into_iter().partition(|(_, it)| is_of_format_1(it));
    let all = || old.iter().map(|(name, old)| (name.strip_prefix(KEPT).unwrap_or(name).to_owned(), old));
    let bodies = BTreeMap::from_iter(all().map(|(name, old)| (name, old.body().clone())));
    let writes = BTreeMap::from_iter(all().map(|(name, old)| (name, old.id().write())));
    let mut due = Vec::from_iter(old.iter().filter(|(name, _)| !name.starts_with(KEPT)));
    if !due.is_empty() {
        tracing::info!(entries = due.len(), "migrating");
        let are_all = new.keys().all(|name| bodies.contains_key(name));
        let earlier = new.iter().filter(|(name, _)| !bodies.contains_key(*name) && !tables::is_pin(name));
        let lost = names.starting_with("").filter(|name| !old.contains_key(*name) && !new.contains_key(*name));
        let others = Others {
            converted: earlier.filter_map(|(_, it)| Some(Entry::clone(&*Entry::of(it).ok()?))).collect(),
            lost: lost.map(str::to_owned).collect(),
        };
        let converting = tokio::task::spawn_blocking(move || steps::convert_all(&bodies, &writes, are_all, &others));
        let bodies = converting.await.map_err(|error| Error::Invalid(error.to_string()))?;
        // Names of one manifest share the new one if one commit has them. The longest may have no room for a second name.
        due.sort_by_key(|(name, old)| (name.len() > u8::MAX.into(), old.id()));
        let mut batches = due.chunks(NAMES_A_COMMIT).peekable();
        while let Some(batch) = batches.next() {
            let (write, mut changes) = (begin(cluster).await?, BTreeMap::new());
            for &(name, old) in batch {
                changes.insert(name.clone(), manifest(cluster, &write, bodies[name].clone(), old).await?);
                changes.extend(batches.peek().map(|_| (format!("{KEPT}{name}"), Change::Alias(old.clone()))));
            }
            stop_here("migrate::listed");
            commit(write, &names, changes).await?;
            stop_here("migrate::entries");
        }
    }
    let names = cluster.fresh_names(|_| true).await?;
    for batch in Vec::from_iter(names.starting_with(KEPT)).chunks(NAMES_A_COMMIT) {
        commit(begin(cluster).await?, &names, batch.iter().map(|name| (name.to_string(), Change::Remove)).collect())
            .await?;
        stop_here("migrate::released");
    }
    Ok(())
}

/// No I/O in the usual case.
pub(crate) async fn are_any_old(cluster: &Cluster) -> Result<bool> {
    let manifests = manifests(&cluster.names(|_| false).await?.without_doubts()).await?;
    let is_due =
        |it: &Entry| calls::unrecorded(it).is_some() || callees::lacks_candidates(it) || callees::is_unsettled(it);
    let lacks_calls = |manifest| Entry::of(manifest).is_ok_and(|entry| is_due(&entry));
    Ok(manifests.values().any(|it| is_of_format_1(it) || is_due_for_review(it) || lacks_calls(it)))
}

fn is_of_format_1(manifest: &Snapshot) -> bool {
    format::version_of(manifest.body()) == v1::FORMAT
}

fn is_due_for_review(manifest: &Snapshot) -> bool {
    Entry::of(manifest).is_ok_and(|entry| captures::is_due(manifest.body(), &entry))
}

/// By name. One that is lost is left out, and `whatif.unreadable` lists it.
async fn manifests(names: &Names) -> Result<BTreeMap<String, Snapshot>> {
    let reads =
        Vec::from_iter(names.starting_with("").map(|name| async move { (name, names.get(name).await) }.boxed()));
    let mut reads = stream::iter(reads).buffer_unordered(READS_AT_ONCE);
    let mut found = BTreeMap::new();
    while let Some((name, read)) = reads.next().await {
        match read {
            Ok(snapshot) => found.extend(snapshot.map(|snapshot| (name.to_owned(), snapshot))),
            Err(Error::Lost(_)) => {}
            Err(cause) => return Err(Error::Unreachable(format!("\"{name}\" cannot be read: {cause}"))),
        }
    }
    Ok(found)
}

/// A manifest of format 1 has all its files loose. If they are many, they go into lists, unless the entry could not be converted.
async fn manifest(cluster: &Cluster, write: &Write, body: Bytes, old: &Snapshot) -> Result<Change> {
    match decode::<Entry>(&body) {
        Ok(entry) => Ok(entry.listing(cluster, write.id()).await.map_err(to_cluster)?.in_place_of(old)),
        Err(_) => Ok(over_the_same_files(body, old)),
    }
}

fn over_the_same_files(body: Bytes, old: &Snapshot) -> Change {
    let trees = old.trees().iter().copied().map(Draft::sharing).collect();
    Change::Put { body, segments: old.segments().to_vec(), trees, sources: vec![old.clone()] }
}

async fn begin(cluster: &Cluster) -> Result<Write> {
    cluster.begin("", encode(&Note::new(Kind::Schema, ""))).await
}

/// Fails if one of the names is no longer as it was `read`.
async fn commit(write: Write, read: &Names, changes: BTreeMap<String, Change>) -> Result<()> {
    let decide = |now: Names| {
        ready(if changes.keys().all(|name| now.agrees_on(name, read)) {
            Ok(Decision { changes: changes.clone(), promises_only_new: true, ..Decision::default() })
        } else {
            Err(Error::Aborted("another node is migrating too".into()))
        })
    };
    write.commit(vec![], decide).await
}
