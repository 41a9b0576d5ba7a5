//! Telling the client how many rows a scenario's statements change, and above all that one changes none.
//!
//! To count takes a scan, and is done only on request. But the distinct values of a small table are few, and those of a
//! capture's variables are cached, so every statement is tried on them ([`Edits::misses`]).
//!
//! Of a large table only the words are checked: the conjuncts on text columns with few values. Its first rows nearly
//! always have a word that is spelled right, so only a word that they lack costs a scan.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use algebra::{Plan, Source};
use dataflow::{Executor, Input, Inputs, Key};
use edits::{Block, Edits, Miss};
use exact::{Column, Columns, Expr, Function, Result, Type, Value};
use futures::{FutureExt, TryStreamExt};
use itertools::Itertools;
use language::{Change, Edit, Relations};
use statement::Call;

use super::database::Database;

/// A table, or a table of variables, with no more rows is small.
const SMALL_ROWS_MAX: u64 = 100_000;
/// A text column with no more values holds words.
const WORDS_MAX: u64 = 1000;
const FIRST_ROWS: i64 = 8192;
/// A notice is not worth a longer wait for shards, which the answer may not need. Nor is it tried again at once.
const PATIENCE: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_secs(60);

/// When the shards last took too long, as the cache has it.
struct GivenUp(Instant);

/// Where the values of some of a table's columns are stored.
pub(super) struct Stored {
    pub source: Source,
    pub input: Input,
    /// The place of each column there.
    pub places: BTreeMap<Column, usize>,
    /// The capture's, if they are its variables.
    pub manifest: Option<cluster::Segment>,
}

impl Database<'_> {
    /// Gives the notices for all changes to some tables, with the `counts` of their rows that are known.
    /// The changes at the `quiet` places get none.
    pub async fn tell_changed_rows(
        &self,
        changes: &[Change],
        counts: impl IntoIterator<Item = Option<i64>>,
        quiet: &[usize],
    ) {
        let mut told = Vec::from_iter(counts.into_iter().map(|count| (count, None)));
        let picks_by_value = |change: &Change| change.edit.condition().is_some_and(|it| it.literal().is_none());
        let doubted = changes.iter().zip(&told).filter(|(change, told)| told.0 <= Some(0) && picks_by_value(change));
        for table in BTreeSet::from_iter(doubted.map(|(change, _)| &change.table)) {
            let own = Vec::from_iter(changes.iter().positions(|change| change.table == *table));
            // Whatever keeps a notice from being given is no reason to withhold the answer.
            for Miss { place, nearest } in self.misses(table, &changes[own[0]].edit).boxed().await.unwrap_or_default() {
                told[own[place]] = (Some(0), nearest);
            }
        }
        quiet.iter().for_each(|place| told[*place] = (None, None));
        for (change, (count, nearest)) in changes.iter().zip(told) {
            let rows = match (count, nearest) {
                (Some(0), Some(nearest)) => format!("no row; {nearest}"),
                (Some(0), None) => "no row".into(),
                (Some(count), _) if self.call.settings.counts_changes() => {
                    format!("{count} row{}", if count == 1 { "" } else { "s" })
                }
                _ => continue,
            };
            if self.hides_table_of(change).await {
                continue;
            }
            let verb = match change.edit {
                Edit::Update { .. } => "UPDATE",
                Edit::Delete { .. } => "DELETE FROM",
                Edit::Insert { .. } => "INSERT INTO",
            };
            self.call.notice(format!("{verb} {} changes {rows}", self.scope.name_now(&change.table)));
        }
    }

    /// Among the edits of a table, of which this is the `first`.
    async fn misses(&self, table: &str, first: &Edit) -> Option<Vec<Miss>> {
        // After a rename, the name of another table may be what a capture calls one of its own.
        let edits = Edits { table: self.relation(table)?, edits: self.edits_to(table) };
        if !edits.edits.first().is_some_and(|own| std::ptr::eq(*own, first)) {
            return None;
        }
        let mut stored = self.stored(table, &edits.deciding(0)).await.ok()??;
        if stored.input.rows() <= SMALL_ROWS_MAX {
            return edits.misses(stored.values(self.call, None).await?).ok();
        }
        let statistics = &stored.input.relation()?.statistics.columns;
        stored.places.retain(|column, place| column.ty == Type::Text && statistics[*place].distinct <= WORDS_MAX);
        let tests = tests_of_words(&edits, &stored.places.keys().copied().collect());
        let tests = Edits { edits: tests.iter().collect(), ..edits };
        let tested = tests.deciding(0);
        stored.places.retain(|column, _| tested.contains(column));
        let combinations = stored.places.values().map(|place| statistics[*place].distinct).fold(1, u64::saturating_mul);
        if combinations > SMALL_ROWS_MAX
            || tests.misses(stored.values(self.call, Some(FIRST_ROWS)).await?).ok()?.is_empty()
        {
            return None;
        }
        tests.misses(stored.values(self.call, None).await?).ok()
    }
}

/// For each edit, up to one that may bring new words, an edit that changes nothing and has only its conjuncts on `words`.
fn tests_of_words(edits: &Edits, words: &Columns) -> Vec<Edit> {
    let keeps_words = |edit: &&&Edit| match edit {
        Edit::Update { set, .. } => set.iter().all(|(position, _)| !words.contains(&edits.table.column(*position))),
        Edit::Delete { .. } => true,
        Edit::Insert { .. } => false,
    };
    let test = |edit: &&Edit| {
        let conjuncts = edit.condition().into_iter().flat_map(|condition| match condition {
            Expr::Call { function: Function::And, args, .. } => &args[..],
            single => std::slice::from_ref(single),
        });
        let condition = Expr::all(conjuncts.filter(|conjunct| conjunct.columns().is_subset(words)).cloned());
        Edit::Update { set: vec![], condition }
    };
    edits.edits.iter().take_while_inclusive(keeps_words).map(test).collect()
}

impl Stored {
    /// The combinations of values in so many `first` rows, or in all. None if they cannot be had, or not soon.
    async fn values(&self, call: &Call, first: Option<i64>) -> Option<Vec<Block>> {
        let reading = async { self.read(call, first).boxed().await };
        let (false, Some(manifest)) = (self.places.is_empty(), self.manifest) else {
            return if self.places.is_empty() { None } else { Some(reading.await.ok()?.0) };
        };
        let (cache, key) = (&call.dataflow.node.cache, Key::new(manifest, &(&self.source, &self.places, first)));
        if let Some(blocks) = cache.get::<Vec<Block>>(&key) {
            return Some(blocks.to_vec());
        } else if cache.get::<GivenUp>(&key).is_some_and(|last| last.0.elapsed() < PAUSE) {
            return None;
        }
        let patience = if self.input.relation()?.is_replicated() { Duration::MAX } else { PATIENCE };
        let Ok(blocks) = tokio::time::timeout(patience, cache.get_or_make(key, reading)).await else {
            cache.insert(key, GivenUp(Instant::now()).into(), 0);
            return None;
        };
        Some(blocks.ok()?.to_vec())
    }

    /// Also gives their bytes.
    async fn read(&self, call: &Call, first: Option<i64>) -> Result<(Vec<Block>, usize)> {
        let columns = self.places.iter().map(|(column, place)| (*place, *column)).collect();
        let mut plan = Plan::Scan { source: self.source.clone(), columns };
        if let Some(first) = first {
            let (offset, count) = (Expr::null(Type::Int8), Expr::Literal(Value::Int(first), Type::Int8));
            plan = Plan::Limit { input: Box::new(plan), offset, count };
        }
        let (keys, inputs) = (plan.columns(), Inputs::from([(self.source.clone(), self.input.clone())]));
        let executor = if self.manifest.is_some() { Executor::Terms } else { Executor::Tables };
        let flow = call.dataflow.run_or_gather(plan.aggregate(keys.clone(), vec![]), inputs, executor).await?;
        let batches: Vec<_> = flow.batches.try_collect().await?;
        let bytes = batches.iter().map(|batch| batch.size_bytes()).sum();
        let blocks = batches
            .into_iter()
            .map(|batch| Block { rows: batch.rows, columns: keys.iter().copied().zip(batch.columns).collect() });
        Ok((blocks.collect(), bytes))
    }
}
