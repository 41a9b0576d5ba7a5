//! `BACKUP`, `SHOW BACKUPS` and `RESTORE`.
//!
//! Files never change, so a backup holds a snapshot like any reader, and copies at leisure. A restore is a write like any
//! load: it stages the same bytes, and then commits the names and the users. Ids are copied with the entries that have them.
//!
//! | To learn how | Read |
//! |---|---|
//! | an archive is laid out, and checked | `archive` |
//! | the nodes share the copying | `transfer` |
//! | rows find their shards, if the cluster has another number | `reshard` |
//! | all appears at once | `publish` |

mod archive;
mod publish;
mod reshard;
mod transfer;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use cluster::{Change, Cluster, Link, List, Move, Names, Staged, Tree, Write, WriteId};
use exact::{Error, Result, Type, Value, ZoneEdition};
use language::Field;
use statement::{Call, Rows};
use tables::{
    Entry, Found, Kind, Listing, Note, Purge, TIME_ZONES, UNFINISHED_RESTORE, decode, encode, from_cluster, spoken_name,
};

use self::archive::{Archive, Backup, Content, before_any_backup};
pub(crate) use self::reshard::Reshard;
pub(crate) use self::transfer::Transfer;
use self::transfer::each;
use crate::loader::Loader;

/// The value that has the instant of the latest backup.
const LAST_BACKUP: &str = "last_backup";
/// The values that each cluster has for itself. With the first, whoever restores can still sign in.
const OWN_VALUES: [&str; 4] = ["user/whatif", TIME_ZONES, LAST_BACKUP, Names::LAST_RESTORE];
/// How often a backup goes over its files, of which the last time must find them all.
const PASSES_MAX: usize = 4;
/// By how much `taken_at` may be early.
const SNAPSHOT_WITHIN: Duration = Duration::from_millis(20);

/// Decodes an entry, which an earlier program may have stored.
pub type Migrate = fn(&[u8]) -> Result<Entry>;

/// The columns of `BACKUP`.
pub fn made_fields() -> Vec<Field> {
    ["backup", "bytes", "copied_bytes"].map(|name| Field::new(name, Type::Int8)).into()
}

/// The columns of `SHOW BACKUPS`.
pub fn listed_fields() -> Vec<Field> {
    let fields = [
        ("backup", Type::Int8),
        ("taken_at", Type::Timestamptz),
        ("shards", Type::Int4),
        ("bytes", Type::Int8),
        ("cluster", Type::Text),
    ];
    fields.map(|(name, ty)| Field::new(name, ty)).into()
}

/// The instant that the cluster's latest backup stands for, in microseconds since 1970. No I/O.
pub fn last_taken_at(cluster: &Cluster) -> Option<i64> {
    decode(&cluster.known_value(LAST_BACKUP)?).ok()
}

/// Adds a backup of all that is committed to the archive at this path.
pub async fn back_up(call: &Call, loader: &Loader, path: &str) -> Result<Rows> {
    let cluster = &call.dataflow.cluster;
    let archive = Archive::at(loader, path)?;
    let mark = archive.mark().await.map_err(before_any_backup)?;
    let adding = async {
        let (backup, new_bytes) = save(call, loader, &archive, path, &mark).await.map_err(before_any_backup)?;
        call.check_rights_again().await?;
        call.interrupt.pass_point_of_no_return()?;
        Ok::<_, Error>((archive.add(&backup, &mark).await?, backup, new_bytes))
    };
    let added = adding.await;
    archive.unmark(&mark).await;
    let (number, backup, new_bytes) = added?;
    let noting = cluster.update_value(LAST_BACKUP, None, |noted, _| {
        let noted = noted.and_then(|noted| decode(&noted[..]).ok());
        Ok(Some(encode(&latest(noted, backup.taken_at, now_in_microseconds()))))
    });
    if let Err(error) = noting.await {
        call.notice(format!("the backup is whole, but the metrics may not show it: {error}"));
    }
    let row = [number, backup.bytes, new_bytes].map(|count| Value::Int(count as i64));
    Ok(Rows { tag: Some("BACKUP"), ..Rows::of_values(made_fields(), &[row.into()]) })
}

/// That of a value of [`TIME_ZONES`]. Later editions sort later.
fn edition_version(value: Option<&Bytes>) -> Result<String> {
    value.map_or(Ok(String::new()), |value| Ok(decode::<ZoneEdition>(value)?.version))
}

fn time_zones_of(names: &Names) -> Option<&Bytes> {
    names.values().find_map(|(key, value)| (key == TIME_ZONES).then_some(value))
}

fn now_in_microseconds() -> i64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

/// A later backup may have ended first. An instant in the future is from a clock that was wrong, and must not stay.
fn latest(noted: Option<i64>, taken_at: i64, now: i64) -> i64 {
    noted.filter(|noted| (taken_at..=now).contains(noted)).unwrap_or(taken_at)
}

/// Gives the archive all that a backup needs. Also tells how many bytes it lacked.
async fn save(call: &Call, loader: &Loader, archive: &Archive, path: &str, mark: &str) -> Result<(Backup, u64)> {
    let cluster = &loader.dataflow.cluster;
    let shard_count = cluster.shard_count();
    let follows = archive.highest_number().await?;
    // That settles any change to a user which an outage has left in doubt.
    cluster.values("").await.map_err(from_cluster)?;
    // While this is held, nothing that it lists is collected.
    let (snapshot, notes, taken_at) = timed_snapshot(cluster).await?;
    let mut transfer = Transfer::new(path, mark.to_owned(), None);
    let (mut names, mut bodies, mut trees) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
    for name in Vec::from_iter(snapshot.starting_with("").chain(snapshot.in_doubt())) {
        let blame = |error: Error| Error { message: format!("{}: {}", spoken_name(name), error.message), ..error };
        let found = Found::among(&snapshot, name).await.map_err(blame)?;
        let Some(Found { entry, snapshot: Some(manifest) }) = found else { continue };
        if !tables::is_pin(name) {
            call.transaction.note_named(name);
        }
        let content = Content::of_entry(manifest.body());
        names.insert(name.to_owned(), content);
        bodies.insert(content, std::future::ready(Ok(manifest.body().clone())));
        transfer.add_loose(entry.segments(), shard_count);
        trees.extend(entry.trees());
    }
    for tree in trees {
        transfer.add_loose([tree.index()], shard_count);
        transfer.add_beneath(tree, &cluster.heads(tree).await.map_err(from_cluster)?);
    }
    // The first pass reads what it finds. The next only look for what has been deleted meanwhile.
    let mut new_bytes = 0;
    let mut passes = 0..PASSES_MAX;
    let bytes = loop {
        let verifies = passes.next().ok_or_else(|| archive.deleted())? == 0;
        transfer.verifies = verifies;
        let files = transfer.clone().spread(loader).await?;
        let entries = archive.complete(Vec::from_iter(bodies.clone()), verifies).await?;
        archive.check_mark(mark).await?;
        let lacked_bytes = files.new_bytes + entries.new_bytes;
        new_bytes += lacked_bytes;
        if !verifies && lacked_bytes == 0 {
            break files.bytes + entries.bytes;
        }
    };
    let values = snapshot.values().filter(|(key, _)| !OWN_VALUES.contains(key));
    let values = values.map(|(key, value)| (key.to_owned(), value.clone())).collect();
    Ok((
        Backup {
            cluster: cluster.id(),
            follows,
            taken_at,
            shard_count,
            bytes,
            names,
            values,
            time_zones: time_zones_of(&snapshot).cloned(),
            purges: notes
                .iter()
                .filter_map(|note| decode::<Note>(note).ok())
                .filter_map(|it| Some((it.owner, it.purge?)))
                .collect(),
        },
        new_bytes,
    ))
}

/// All names, values and notes of writes, and an instant just before they were so. A read may wait at either end, so a slow
/// one is made again.
async fn timed_snapshot(cluster: &Cluster) -> Result<(Names, BTreeSet<Bytes>, i64)> {
    let mut allowed = SNAPSHOT_WITHIN;
    loop {
        let (began, taken_at) = (Instant::now(), now_in_microseconds());
        let (snapshot, notes) = cluster.fresh_names_and_notes().await.map_err(from_cluster)?;
        if began.elapsed() <= allowed {
            return Ok((snapshot, notes, taken_at));
        }
        // A catalog that is always slow must not prevent a backup.
        allowed *= 2;
    }
}

/// The backups in the archive at this path.
pub async fn list(call: &Call, loader: &Loader, path: &str) -> Result<Rows> {
    let mut rows = vec![];
    for (number, backup) in Archive::at(loader, path)?.outlines().await? {
        let mut row = vec![Value::Int(number as i64)];
        match backup {
            Ok(it) => row.extend([
                Value::Timestamp(it.taken_at),
                Value::Int(it.shard_count.into()),
                Value::Int(it.bytes as i64),
                Value::Text(format!("{:016x}", it.cluster).into()),
            ]),
            Err(damage) => call.notice(damage.message),
        }
        row.resize(listed_fields().len(), Value::Null);
        rows.push(row);
    }
    Ok(Rows { tag: Some("SHOW"), ..Rows::of_values(listed_fields(), &rows) })
}

/// A backup whose files an empty cluster has staged.
pub struct Restore {
    number: u64,
    backup: Backup,
    write: Write,
    staged: Vec<Staged>,
    changes: BTreeMap<String, Change>,
    /// As the backup has them.
    pub captures: Vec<Entry>,
}

impl Restore {
    /// By default it takes the latest backup.
    pub async fn stage(
        call: &Call,
        loader: &Loader,
        path: &str,
        number: Option<u64>,
        migrate: Migrate,
    ) -> Result<Restore> {
        let cluster = &call.dataflow.cluster;
        let archive = Archive::at(loader, path)?;
        let number = match number {
            Some(number) => number,
            None => archive.latest().await?,
        };
        let backup = archive.backup(number).await?;
        publish::clear_unfinished(call).await?;
        publish::check_empty(&cluster.fresh_names(|_| true).await.map_err(from_cluster)?, &backup.values)?;

        let write = call.begin(Kind::Schema, UNFINISHED_RESTORE).await?;
        match stage(call, loader, (path, number), &backup, write.id(), migrate).await {
            Ok((changes, staged, captures)) => Ok(Restore { number, backup, write, staged, changes, captures }),
            Err(error) => {
                write.discard().await;
                Err(error)
            }
        }
    }

    /// Those that the caller is to finish, each with who sent it.
    pub fn purges(&self) -> &[(String, Purge)] {
        &self.backup.purges
    }

    /// Gives the cluster all that the backup holds.
    pub async fn commit(self, call: &Call) -> Result<()> {
        let (Restore { number, backup, write, staged, changes, .. }, cluster) = (self, &call.dataflow.cluster);
        changes.keys().filter(|name| !tables::is_pin(name)).for_each(|name| call.transaction.note_named(name));
        publish::publish(call, write, staged, changes, &backup.values, backup.time_zones.as_ref()).await?;
        let version = edition_version(backup.time_zones.as_ref())?;
        if *version > *ZoneEdition::our_version() {
            call.notice(format!(
                "the backup goes by the time zones of {version}, so those that have changed are refused until --time-zones has them"
            ));
        }
        let taken_at = Value::Timestamp(backup.taken_at).to_text(Type::Timestamp).unwrap_or_default();
        call.notice(format!("restored backup {number}, of {taken_at} UTC"));
        if backup.shard_count != cluster.shard_count() {
            call.notice(
            "the backup had another number of shards, so captures of sharded tables are stale; they answer as before, \
             but some more slowly, and keep a second copy of their tables until they are refreshed",
        );
        }
        Ok(())
    }
}

/// Stages all the files of a backup, and gives what each name is to stand for, and the captures.
async fn stage(
    call: &Call,
    loader: &Loader,
    (path, number): (&str, u64),
    backup: &Backup,
    write: WriteId,
    migrate: Migrate,
) -> Result<(BTreeMap<String, Change>, Vec<Staged>, Vec<Entry>)> {
    let (cluster, archive) = (&loader.dataflow.cluster, &Archive::at(loader, path)?);
    let moving = Move { write, shards_then: backup.shard_count, shards_now: cluster.shard_count() };
    let read = |content: Content| (0, async move { Ok((content, migrate(&archive.get(&content).await?)?)) });
    let reading = Vec::from_iter(BTreeSet::from_iter(backup.names.values().copied()).into_iter().map(read));
    let entries = each(reading).await?;

    let mut transfer = Transfer::new(path, Archive::key_of_backup(number), Some(moving));
    transfer.add_loose(entries.iter().flat_map(|(_, entry)| entry.segments()), moving.shards_then);
    let mut heads = BTreeMap::<Tree, Vec<Link>>::new();
    let read =
        |tree: Tree| (0, async move { Ok((tree, archive.get(&Content::of(tree.index(), moving.shards_then)).await?)) });
    let reading =
        Vec::from_iter(BTreeSet::from_iter(entries.iter().flat_map(|(_, entry)| entry.trees())).into_iter().map(read));
    for (tree, index) in each(reading).await? {
        transfer.add_beneath(tree, &List::decode(tree.index(), &index).map_err(from_cluster)?.links);
        heads.insert(tree, vec![]);
    }
    let copied = transfer.spread(loader).await?;
    let (mut staged, mut trees, mut drafts) = (copied.staged, BTreeMap::new(), BTreeMap::new());
    copied.heads.into_iter().for_each(|(tree, head)| heads.entry(tree).or_default().push(head));
    let plant = |(old, heads): (Tree, Vec<Link>)| {
        (0, async move { Ok((old, cluster.tree_over(write, heads).await.map_err(from_cluster)?)) })
    };
    for (old, (draft, index)) in each(heads.into_iter().map(plant).collect()).await? {
        trees.insert(old, draft.tree());
        drafts.insert(draft.tree(), draft);
        staged.push(index);
    }

    let (entries, mut changes) = (BTreeMap::from_iter(entries), BTreeMap::new());
    for (name, content) in &backup.names {
        let entry = entries[content].clone().moved(moving, &trees);
        // A version that a capture pins keeps its files, which it may share with the capture and with other versions.
        let is_misplaced = moving.shards_then != moving.shards_now && !tables::is_pin(name);
        let listing = match is_misplaced.then(|| entries[content].to_be_placed_anew()).flatten() {
            None => Listing::over(entry, &drafts),
            Some(table) => {
                call.notice(format!("placing the rows of \"{name}\" in {} shards", moving.shards_now));
                let new = reshard::reshard(loader, moving, entry.relations[0].clone(), &table).await?;
                let listing = Box::pin(table.appended(&new).listing(cluster, write)).await?;
                staged.extend(new.staged);
                listing
            }
        };
        changes.insert(name.clone(), listing.manifest([])?);
    }
    Ok((changes, staged, entries.into_values().filter(|entry| entry.kind() == Kind::Capture).collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_backup_leaves_a_later_ones_instant_but_none_in_the_future() {
        assert_eq!([None, Some(5), Some(15), Some(99)].map(|noted| latest(noted, 10, 20)), [10, 10, 15, 10]);
    }
}
