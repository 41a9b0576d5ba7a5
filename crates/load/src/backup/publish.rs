//! Committing a restore, so that clients see all of it or nothing.
//!
//! Nearly always that is one commit, of all the names and users. If they are more than the catalog can change at once, they
//! go in lots:
//!
//! ```text
//! first    UNFINISHED_RESTORE gets a manifest with every file; from now on no name can be looked up
//! then     each lot of names takes its files from that manifest
//! last     the users come, and UNFINISHED_RESTORE goes
//! ```
//!
//! If that is interrupted, the cluster goes on refusing, and the next restore first clears what there is.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cluster::{Change, Cluster, Decision, Draft, Names, Snapshot, Staged, Weight, Write, WriteId};
use exact::{Code, Error, Result};
use language::Table;
use statement::Call;
use tables::{Body, CONFLICT, Entry, Kind, UNFINISHED_RESTORE, encode, from_cluster, spoken_name, to_cluster};

use super::{OWN_VALUES, TIME_ZONES, edition_version, time_zones_of};

/// Every cluster has this schema, so an entry for it may be replaced.
const PUBLIC: &str = "public.";

type Values = BTreeMap<String, Bytes>;

/// Fails unless the cluster has no names, and no users but some of the backup's, just as that has them. So nothing that is
/// restored can pass to a namesake.
pub(super) fn check_empty(now: &Names, restored: &Values) -> Result<()> {
    let name = now.starting_with("").find(|name| *name != PUBLIC).map(|name| format!("\"{}\"", spoken_name(name)));
    let is_foreign = |(key, value): &(&str, &Bytes)| !OWN_VALUES.contains(key) && restored.get(*key) != Some(value);
    let value = now.values().find(is_foreign).map(|(key, _)| spoken_key(key));
    let Some(found) = name.or(value) else { return Ok(()) };
    Err(Error::new(Code::new(b"55000"), format!("a restore needs an empty cluster, and this has {found}"))
        .with_hint("Start a new cluster, or drop all that there is, with every user but whatif."))
}

/// A value's key is its kind and its name, as in `user/ann`.
fn spoken_key(key: &str) -> String {
    key.split_once('/').map_or(key.into(), |(kind, name)| format!("the {kind} \"{name}\""))
}

pub(super) async fn publish(
    call: &Call,
    write: Write,
    staged: Vec<Staged>,
    mut changes: BTreeMap<String, Change>,
    values: &Values,
    time_zones: Option<&Bytes>,
) -> Result<()> {
    changes.entry(PUBLIC.into()).or_insert(Change::Remove);
    let stamp = Values::from([(Names::LAST_RESTORE.to_owned(), encode(&write.id()))]);
    let values = &Values::from_iter(values.clone().into_iter().chain(stamp.clone()));
    let first = |changes: &BTreeMap<String, Change>, set: &Values, now: &Names| {
        check_empty(now, values)?;
        let mut set = set.clone();
        if edition_version(time_zones)? > edition_version(time_zones_of(now))? {
            set.extend(time_zones.map(|edition| (TIME_ZONES.to_owned(), edition.clone())));
        }
        Ok(Decision { changes: changes.clone(), values: set, keeps_all: true, ..Decision::default() })
    };
    let names = changes.keys().map(|name| (name, None));
    let all = names.chain(values.iter().map(|(key, value)| (key, Some(value))));
    let lots = lots(&call.dataflow.cluster, all, |(key, value)| match value {
        None => Weight::of_new_name(key),
        Some(value) => Weight::of_value(key, value),
    });
    if lots.len() == 1 {
        return commit(call, write, staged, None, |now, _| first(&changes, values, now)).await;
    }

    let (own, marking) = (write.id(), [(UNFINISHED_RESTORE.to_owned(), holding_all(call, &changes))].into());
    commit(call, write, staged, None, |now, _| first(&marking, &stamp, now)).await?;
    let mut lots = Vec::from_iter(lots.iter().map(|lot| {
        let names =
            lot.iter().filter(|(_, value)| value.is_none()).map(|&(name, _)| (name.clone(), changes[name].clone()));
        let values = lot.iter().filter_map(|&(key, value)| Some((key.clone(), value?.clone())));
        (BTreeMap::from_iter(names), Values::from_iter(values))
    }));
    lots.last_mut().expect("there are names").0.insert(UNFINISHED_RESTORE.into(), Change::Remove);
    for (changes, values) in &lots {
        let decide = |now: &Names, all: Option<Snapshot>| {
            if let Some((key, _)) = now.values().find(|(key, value)| values.get(*key).is_some_and(|ours| ours != value))
            {
                return Err(Error::new(CONFLICT, format!("{} was created during the restore", spoken_key(key))));
            }
            let changes = changes.iter().map(|(name, change)| (name.clone(), taken_from(all.clone(), change)));
            Ok(Decision { changes: changes.collect(), values: values.clone(), ..Decision::default() })
        };
        go_on(call, own, decide).await.map_err(|error| match error.code {
            Code::OUTCOME_UNKNOWN => error,
            _ => error.with_hint("Nothing can be read until a restore has finished. Send RESTORE again."),
        })?;
        fail::fail_point!("restore::lot", |_| Err(Error::new(Code::UNREACHABLE, "a failpoint was reached")));
    }
    Ok(())
}

/// Removes the names that an interrupted restore has left. One that still runs then fails.
pub(super) async fn clear_unfinished(call: &Call) -> Result<()> {
    let cluster = &call.dataflow.cluster;
    loop {
        let now = cluster.fresh_names(|_| true).await.map_err(from_cluster)?;
        let Some(all) = now.get(UNFINISHED_RESTORE).await.map_err(from_cluster)? else { return Ok(()) };
        let decide = |now: &Names, _| {
            let names = now.starting_with("").filter(|name| *name != UNFINISHED_RESTORE);
            let names = lots(cluster, names, |name| Weight::of_removal(name)).into_iter().take(1).flatten();
            let mut changes = BTreeMap::from_iter(names.map(|name| (name.to_owned(), Change::Remove)));
            let mark = if changes.is_empty() { Change::Remove } else { holding_all(call, &changes) };
            changes.insert(UNFINISHED_RESTORE.into(), mark);
            Ok(Decision { changes, ..Decision::default() })
        };
        go_on(call, all.id().write(), decide).await?;
        call.interrupt.return_from_commit();
    }
}

fn lots<T: Clone>(cluster: &Cluster, changes: impl Iterator<Item = T>, weigh: impl Fn(&T) -> Weight) -> Vec<Vec<T>> {
    let changes = Vec::from_iter(changes);
    fail::fail_point!("restore::lot_size", |size| {
        let size = size.and_then(|size| size.parse().ok()).unwrap_or(1);
        changes.chunks(size).map(<[T]>::to_vec).collect()
    });
    cluster.lots(changes, weigh)
}

/// A manifest with all the files of these.
fn holding_all(call: &Call, changes: &BTreeMap<String, Change>) -> Change {
    let (mut loose, mut drafts) = (BTreeSet::new(), BTreeMap::new());
    for change in changes.values() {
        if let Change::Put { segments, trees, .. } = change {
            loose.extend(segments.iter().copied());
            drafts.extend(trees.iter().map(|draft| (draft.tree(), draft.clone())));
        }
    }
    let entry = Entry::new(call.user.reference(), Table::of_fields(UNFINISHED_RESTORE, &[]), vec![], Body::Schema);
    let (segments, trees) = (Vec::from_iter(loose), drafts.into_values().collect());
    Change::Put { body: encode(&entry), segments, trees, sources: vec![] }
}

/// The same change for a later write, which finds its files in that manifest.
fn taken_from(all: Option<Snapshot>, change: &Change) -> Change {
    let Change::Put { body, segments, trees, .. } = change else { return change.clone() };
    let trees = trees.iter().map(|draft| Draft::sharing(draft.tree())).collect();
    Change::Put { body: body.clone(), segments: segments.clone(), trees, sources: Vec::from_iter(all) }
}

/// One more commit of the restore that began with this write.
async fn go_on(
    call: &Call,
    own: WriteId,
    decide: impl Fn(&Names, Option<Snapshot>) -> Result<Decision> + Send + Sync,
) -> Result<()> {
    commit(call, call.begin(Kind::Schema, UNFINISHED_RESTORE).await?, vec![], Some(own), decide).await
}

/// `own` is the write that made [`UNFINISHED_RESTORE`], if one has. `decide` is given its manifest.
async fn commit(
    call: &Call,
    write: Write,
    staged: Vec<Staged>,
    own: Option<WriteId>,
    decide: impl Fn(&Names, Option<Snapshot>) -> Result<Decision> + Send + Sync,
) -> Result<()> {
    let decide = async |now: Names| {
        let all = now.get(UNFINISHED_RESTORE).await.map_err(from_cluster)?;
        if all.as_ref().map(|all| all.id().write()) != own {
            return Err(Error::new(CONFLICT, "another restore has begun"));
        }
        let mut decision = decide(&now, all)?;
        if own.is_some() {
            decision.changes.entry(UNFINISHED_RESTORE.into()).or_insert(Change::Keep);
        }
        call.check_rights_again().await?.add_to(&mut decision);
        Ok(decision)
    };
    let refuse = || call.interrupt.pass_point_of_no_return().map_err(to_cluster);
    Box::pin(write.commit_unless(staged, async |now| decide(now).await.map_err(to_cluster), &refuse))
        .await
        .map_err(from_cluster)
}
