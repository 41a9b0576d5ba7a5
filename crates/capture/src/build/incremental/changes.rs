//! What a source has gained and lost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::{Distribution, Plan, Source};
use dataflow::{Input, Inputs};
use exact::{Column, Result, Value};
use futures::future::{try_join, try_join_all};
use provenance::{Change, consolidated};
use statement::Scope;
use tables::{File, Found, Relation};

use super::runner::Runner;
use super::{Previous, declined};

/// Rows that are both added and removed are looked for only if neither part is more than this many times the other.
const LOPSIDED: u64 = 4;
/// The keys of no more changed rows than this are listed.
const LISTED_ROWS_MAX: u64 = 10_000;
/// Of all the tables' rows, no more than this share may have changed.
const CHANGED_SHARE_MAX: f64 = 0.5;

/// A source as it is now, and how it came to be so.
#[derive(Clone)]
pub(super) struct Current {
    pub rows: Input,
    pub change: Option<Change<Input>>,
    /// If the change lies in few shards: the position of the key that they go by, and its values in the change.
    pub keys: Option<(usize, Vec<Value>)>,
}

impl Current {
    pub fn unchanged(rows: Input) -> Current {
        Current { rows, change: None, keys: None }
    }

    /// From its rows as they were and as they are, and those added and removed.
    pub async fn new(runner: &Runner<'_>, before: Input, rows: Input, parts: [Relation; 2]) -> Result<Current> {
        let keys = listed_keys(runner, &parts).await?;
        let [added, removed] = parts.map(|part| (part.statistics.rows > 0).then(|| Input::Staged(Arc::new(part))));
        let change = (added.is_some() || removed.is_some()).then_some(Change { before, added, removed });
        Ok(Current { rows, change, keys })
    }
}

/// Each table of the capture. `read` gives the positions of the columns that matter in one.
pub(super) async fn of_tables(
    runner: &Runner<'_>,
    scope: &Scope,
    previous: &Previous<'_>,
    read: impl Fn(&Source) -> BTreeSet<usize>,
) -> Result<BTreeMap<Source, Current>> {
    let mut tables = vec![];
    for (name, now) in &scope.stored {
        let Some(before) = previous.tables.get(name) else {
            return declined(format!("the version of \"{name}\" that it was made from is gone"));
        };
        tables.push((Source::Named(name.clone()), before, now, changed_files(name, before, now)?));
    }
    let rows = |relation: &Relation| relation.statistics.rows as f64;
    let changed: f64 = tables.iter().map(|(.., [added, removed])| rows(added).max(rows(removed))).sum();
    let all: f64 = tables.iter().map(|(_, _, now, _)| rows(&now.entry.relations[0])).sum();
    if changed * runner.leniency() > CHANGED_SHARE_MAX * all {
        return declined("most of its tables' rows were added, removed or rewritten");
    }
    let current = async |(source, before, now, parts): (Source, &Found, &Found, _)| {
        let parts = net(runner, parts, read(&source)).await?;
        let [before, now] = [before, now].map(|found| Input::Committed(found.clone(), 0));
        Ok((source, Current::new(runner, before, now, parts).await?))
    };
    try_join_all(tables.into_iter().map(current)).await.map(BTreeMap::from_iter)
}

/// The files that were added and those that were removed, if plans for the one version hold for the other.
fn changed_files(name: &str, before: &Found, now: &Found) -> Result<[Relation; 2]> {
    let Some(parts) = now.entry.changes_since(&before.entry) else {
        return declined(format!("\"{name}\" was altered, purged or replaced"));
    };
    let [old, new] = [before, now].map(|found| &found.entry.relations[0].statistics.columns);
    if let Some(position) = old.iter().zip(new).position(|(old, new)| new.nullable && !old.nullable) {
        return declined(format!("\"{name}\".\"{}\" has its first NULL", now.entry.table.columns[position].name));
    }
    Ok(parts)
}

/// See [`Current::keys`].
async fn listed_keys(runner: &Runner<'_>, parts: &[Relation; 2]) -> Result<Option<(usize, Vec<Value>)>> {
    let Distribution::Sharded { key: Some(key), .. } = parts[0].statistics.distribution else { return Ok(None) };
    let shards = BTreeSet::from_iter(parts.iter().flat_map(Relation::files).map(File::shard));
    let rows: u64 = parts.iter().map(|part| part.statistics.rows).sum();
    if rows == 0 || rows > LISTED_ROWS_MAX || shards.len() > runner.shard_count() as usize / 2 {
        return Ok(None);
    }
    let mut keys = vec![];
    for part in parts.iter().filter(|part| part.statistics.rows > 0) {
        let column = Column { id: 0, ty: part.types[key] };
        let plan =
            Plan::Scan { source: Source::Terms(0), columns: vec![(key, column)] }.aggregate(vec![column], vec![]);
        let inputs = Inputs::from([(Source::Terms(0), Input::Staged(Arc::new(part.clone())))]);
        keys.extend(runner.rows(plan, &inputs, rows as usize).await?.expect("no more keys than rows").concat());
    }
    Ok(Some((key, keys)))
}

/// The rows added and removed, without those that are the same in the columns that are `read`, if there may be many such.
pub(super) async fn net(runner: &Runner<'_>, parts: [Relation; 2], mut read: BTreeSet<usize>) -> Result<[Relation; 2]> {
    let [added, removed] = [0, 1].map(|side| parts[side].statistics.rows);
    if added.min(removed) == 0 || added.max(removed) > LOPSIDED * added.min(removed) {
        return Ok(parts);
    }
    // With their key, equal rows meet in their shard, and what is left of them stays there.
    if let Distribution::Sharded { key, .. } = &parts[0].statistics.distribution {
        read.extend(key);
    }
    let [added, removed, net] = [0, 1, 2].map(Source::Terms);
    let (counts, [gained, lost]) =
        consolidated([added.clone(), removed.clone()], net.clone(), &parts[0].types, &Vec::from_iter(read))?;
    let inputs = [added, removed].into_iter().zip(parts.map(|part| Input::Staged(Arc::new(part)))).collect();
    let inputs = Inputs::from([(net, Input::Staged(Arc::new(runner.store(counts, &inputs).await?)))]);
    try_join(runner.store(gained, &inputs), runner.store(lost, &inputs)).await.map(Into::into)
}
