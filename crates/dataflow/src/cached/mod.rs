//! Tables of terms that are computed from a capture's own, and kept only in the nodes' [caches](crate::Cache).
//!
//! Such a table is named by the digest of its plan and inputs, so nodes that want the same table find each other's work
//! without a word in the catalog. It has no copies and no commit:
//!
//! | It is | Made by | If a node lacks it |
//! |---|---|---|
//! | `merged` | its owner, once; the others fetch it through their groups | It cannot: a reader holds the rows, and sends them with its stages. |
//! | `sharded` | the node that its owner asks for each shard | The stage fails with [`Code::LOST`], and its caller does without the table. |
//!
//! Either is made by a gather, and so only from a full set of receipts. Pieces that were made at different times are read
//! together, so **the plan must give the same rows each time**. Like terms are added up in full, within
//! each piece, so that even their number follows from the key.

mod declined;
mod merged;
mod owned;
mod sharded;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use algebra::{Distribution, Goal, Plan, Statistics};
use bytes::Bytes;
use cluster::{Segment, Shard};
use exact::{Code, Error, Result};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tables::{Format, Relation};
use term_executor::{Answer, Encoder, Layout, Part, Summary, Terms};

pub(crate) use self::declined::Declined;
pub(crate) use self::merged::Merge;
pub(crate) use self::owned::OwnedRequest;
pub(crate) use self::sharded::{FillRequest, Spread};
use crate::cache::{Cache, Key};
use crate::input::{Input, Inputs};
use crate::node::Dataflow;
use crate::outputs::Output;
use crate::step::{Started, Step};
use crate::store::{check_rows, executor_for};

/// What so many terms come to shows whether the whole table would be too large.
const SAMPLE_TERMS_MIN: u64 = 200_000;

/// How far to go for a cached table that takes a scan of the shards.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Effort {
    /// Unless its owner has it or is making it for an analyst, fail at once with [`Code::NOT_MADE`], and otherwise after a second.
    Fetch,
    Make,
}

/// What a reader holds of a cached table.
pub struct CachedTable {
    pub(crate) key: Key,
    /// It lists no files.
    pub(crate) relation: Arc<Relation>,
    /// Absent if its rows stay beside their shards.
    merged: Option<Arc<Piece>>,
}

/// The rows of one shard, or of a merged table.
#[derive(Deserialize)]
#[serde(try_from = "Encoded")]
pub(crate) struct Piece {
    encoded: Encoded,
    terms: Vec<Terms>,
    digest: OnceLock<[u8; 32]>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Encoded {
    segments: Vec<Bytes>,
    summary: Summary,
}

/// A piece, or why its plan will never give one. That is kept too, or every node would have it tried.
type Made = Result<Arc<Piece>>;

/// How a table's pieces are made. On its way to another node, it has a [`StepRequest`].
#[derive(Clone, Serialize, Deserialize)]
struct Recipe<S = Step> {
    key: Key,
    step: S,
    layout: Layout,
    rows_max: u64,
}

/// What one node has made of a table so far, which lets it give up early.
#[derive(Default)]
struct Tally {
    rows: AtomicU64,
    bytes: AtomicUsize,
}

impl Dataflow {
    /// The output's rows as a cached table, found or made with this effort. The inputs are relations of this
    /// manifest, and other cached tables. One that would be too large ends in `Code::DECLINED`. The work has the lowest
    /// priority, unless this dataflow `is_awaited`.
    pub async fn cached(
        &self,
        manifest: Segment,
        output: &Output,
        inputs: &Inputs,
        effort: Effort,
    ) -> Result<CachedTable> {
        let Output { mut plan, layout, replicated, rows_max, .. } = output.clone();
        add_up_fully(&mut plan, true);
        let executor = executor_for(&plan, inputs);
        let step = Step::new(Dataflow { fills_cache: true, ..self.clone() }, plan, inputs, executor);
        let step = if self.is_awaited { step } else { step.in_background() };
        let names: Option<Vec<_>> = step.inputs.values().map(Input::identity).collect();
        let names =
            names.ok_or_else(|| Error::internal("a cached table is made only from committed and cached ones"))?;
        let key = Key::new(manifest, &(&step.plan, names, &layout, rows_max, self.thresholds));
        let recipe = Recipe { key, step, layout, rows_max };
        if replicated {
            return recipe.merged(effort).await;
        }
        match self.stage((*recipe.step.plan).clone(), inputs, Goal::Store)? {
            staged if staged.distribution == Distribution::Replicated => recipe.merged(effort).await,
            staged => recipe.sharded(staged, effort).await,
        }
    }
}

impl CachedTable {
    pub fn statistics(&self) -> &Statistics {
        &self.relation.statistics
    }

    pub fn is_merged(&self) -> bool {
        self.merged.is_some()
    }

    /// The memory that its reader holds.
    pub fn held_bytes(&self) -> usize {
        self.merged.as_ref().map_or(0, |piece| piece.bytes())
    }

    /// What goes with each stage that reads it on another node.
    pub fn sent_bytes(&self) -> usize {
        self.merged.as_ref().map_or(0, |piece| piece.encoded.bytes())
    }

    /// What a run for these shards reads.
    pub(crate) fn pieces(&self, cache: &Cache, shards: &[Shard]) -> Result<Vec<Arc<Piece>>> {
        let of_shard = |shard: &Shard| match cache.get::<Made>(&self.key.part(shard)).as_deref() {
            Some(Ok(piece)) => Ok(piece.clone()),
            _ => Err(Error::new(Code::LOST, format!("the cached terms of shard {shard} are gone"))),
        };
        match &self.merged {
            Some(piece) => Ok(vec![piece.clone()]),
            None => shards.iter().map(of_shard).collect(),
        }
    }

    pub(crate) fn sent(&self) -> SentTable {
        let merged = self.merged.as_ref().map(|piece| piece.encoded.clone());
        SentTable { key: self.key, relation: self.relation.clone(), merged }
    }
}

/// A [`CachedTable`] on its way to another node.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SentTable {
    key: Key,
    relation: Arc<Relation>,
    merged: Option<Encoded>,
}

impl SentTable {
    pub fn resolve(self) -> Result<CachedTable> {
        Ok(CachedTable { key: self.key, relation: self.relation, merged: self.merged.map(Piece::open).transpose()? })
    }
}

impl Encoded {
    fn bytes(&self) -> usize {
        self.segments.iter().map(Bytes::len).sum()
    }
}

impl TryFrom<Encoded> for Piece {
    type Error = Error;

    fn try_from(encoded: Encoded) -> Result<Piece> {
        let terms = encoded.segments.iter().cloned().map(Terms::open).collect::<Result<_>>()?;
        Ok(Piece { encoded, terms, digest: OnceLock::new() })
    }
}

impl Serialize for Piece {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.encoded.serialize(serializer)
    }
}

impl Piece {
    pub fn parts(pieces: &[Arc<Piece>]) -> Vec<Part> {
        pieces.iter().flat_map(|piece| &piece.terms).cloned().map(Part::Terms).collect()
    }

    /// Of its segments' bytes.
    pub fn digest(&self) -> [u8; 32] {
        *self.digest.get_or_init(|| {
            let mut hasher = blake3::Hasher::new();
            self.encoded.segments.iter().for_each(|segment| _ = hasher.update(segment));
            hasher.finalize().into()
        })
    }

    fn open(encoded: Encoded) -> Made {
        encoded.try_into().map(Arc::new)
    }

    fn bytes(&self) -> usize {
        let summary_bytes = tables::encode(&self.encoded.summary).len();
        self.encoded.bytes() + summary_bytes + self.terms.iter().map(Terms::size_bytes).sum::<usize>()
    }
}

/// Has every aggregate merge its like groups. With `spares_top`, the one that gives the plan's rows may leave them in
/// their shards.
fn add_up_fully(plan: &mut Plan, spares_top: bool) {
    let spares_below = spares_top && matches!(plan, Plan::Keep { .. } | Plan::Extend { .. });
    if let Plan::Aggregate { additive, .. } = plan {
        *additive &= spares_top;
    }
    plan.inputs_mut().into_iter().for_each(|input| add_up_fully(input, spares_below));
}

/// What the cache is to keep of an attempt, with its bytes. An error that may pass is not kept.
fn to_keep<T>(made: Result<Arc<T>>, bytes: fn(&T) -> usize) -> Result<(Result<Arc<T>>, usize)> {
    match made {
        Ok(value) => Ok((Ok(value.clone()), bytes(&value))),
        Err(error) if error.code.may_depend_on_rows() || error.code == Code::DECLINED => {
            Ok((Err(Error::new(error.code, error.without_values())), 0))
        }
        Err(error) => Err(error),
    }
}

impl<S> Recipe<S> {
    fn with_step<T>(&self, step: T) -> Recipe<T> {
        Recipe { key: self.key, step, layout: self.layout.clone(), rows_max: self.rows_max }
    }
}

impl Recipe {
    fn cache(&self) -> &Cache {
        &self.step.dataflow.node.cache
    }

    fn table(&self, distribution: Distribution, summary: &Summary, merged: Option<Arc<Piece>>) -> CachedTable {
        let mut relation = Relation::new(self.step.types(), Format::Terms, distribution, vec![], &Summary::default());
        relation.statistics.rows = summary.rows;
        relation.statistics.columns.iter_mut().zip(summary.columns()).for_each(|(column, seen)| *column = seen);
        CachedTable { key: self.key, relation: Arc::new(relation), merged }
    }

    /// Runs its step, which is a last stage, and encodes the rows.
    async fn piece(&self, shards: &[Shard], tally: Arc<Tally>) -> Made {
        let Recipe { step, layout, rows_max, .. } = self.clone();
        let bytes_max = self.cache().value_bytes_max();
        let all_terms: u64 = step.inputs.values().map(Input::rows).sum();
        let count = move |rows: u64, bytes: usize| {
            check_rows(tally.rows.fetch_add(rows, Relaxed) + rows, rows_max)?;
            let fits = tally.bytes.fetch_add(bytes, Relaxed) + bytes <= bytes_max;
            fits.then_some(()).ok_or_else(|| Error::new(Code::DECLINED, "the terms would not fit the cache"))
        };
        let permit = step.pool().permit(step.waits_for_others()).await?;
        count(0, 0)?;
        let started = step.start(shards, Some(&permit)).await?;
        let (mut rows, terms) = match &started {
            Started::Terms(Answer { batch, trace }) => (batch.rows as u64, trace.terms_read + trace.terms_skipped),
            Started::Remainder(_, trace) => (0, trace.terms_read + trace.terms_skipped),
            Started::Tables(_) => (0, 0),
        };
        // A tenth is added, since shards differ.
        let share = if terms < SAMPLE_TERMS_MIN { 1.0 } else { 1.1 * terms as f64 / all_terms as f64 };
        let (mut batches, mut encoded_rows) = (step.batches(started), 0);
        let mut encoder = Encoder::new(&step.types(), &layout).within(step.pool().job_bytes);
        let encoding = async move {
            let mut segments = vec![];
            while let Some(batch) = batches.try_next().await? {
                encoded_rows += batch.rows as u64;
                rows = rows.max(encoded_rows);
                if rows as f64 > rows_max as f64 * share {
                    // This stops the node's other pieces too.
                    count(rows_max.saturating_add(1), 0)?;
                }
                let filled = encoder.push(&batch);
                count(batch.rows as u64, filled.iter().map(Bytes::len).sum())?;
                segments.extend(filled);
            }
            drop(batches);
            let counted_bytes: usize = segments.iter().map(Bytes::len).sum();
            let (last, summary) = encoder.finish();
            segments.extend(last);
            let piece = Piece::open(Encoded { segments, summary })?;
            count(0, piece.bytes() - counted_bytes)?;
            piece.terms.iter().try_for_each(Terms::prepare)?;
            metrics::counter!("whatif_cached_terms_made_total").increment(piece.encoded.summary.rows);
            Ok(piece)
        };
        step.pool().spawn(encoding).await
    }
}
