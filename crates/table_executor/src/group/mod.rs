//! Aggregation, which is most of the cost of a capture.
//!
//! Rows are folded into a table of groups for as long as the pool grants it memory. Then the table is emptied: an
//! additive aggregate hands its groups on, since whoever reads them merges them anyway, and any other writes them to
//! one of several files by their hash. At the end each file holds all the parts of some groups, and is merged by
//! this same step, which may split it again. `DISTINCT` has been rewritten away by then ([`algebra::without_distinct`]).
//!
//! A table is a single one until it outgrows the processor's cache, and is then [`parted`].
//!
//! An additive aggregate is only there to make fewer rows. If a good part of its input has gone by and hardly two rows have
//! met in a group, it stops trying, and hands each further row on as a group of its own.

mod parted;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use algebra::Thresholds;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use exact::{Accumulator, Aggregate, Column, Result, Type, Vector, lanes};
use futures::{StreamExt, TryStreamExt, stream};

use self::parted::Parted;
use crate::bounds::pieces;
use crate::compute::{Chain, Feed};
use crate::frame::Frame;
use crate::scatter::Scatter;
use crate::step::Step;
use crate::{BATCH_ROWS, Batches, batch, schema};
pub(crate) use keys::rows::Numbering;

/// The size at which an additive aggregate hands its groups on, even if the pool has more to give.
const ADDITIVE_BYTES_MAX: usize = 128 << 20;

/// The size at which any other spills for the first time.
const TABLE_BYTES_MAX: usize = 4 << 30;

/// A table that is smaller is not emptied for want of memory, so that every round of spilling makes headway.
const SPILL_BYTES_MIN: usize = 1 << 20;

/// A table with more groups has outgrown the cache.
const CACHED_GROUPS_MAX: usize = 100_000;
/// Rows are scattered over the table if one in so many is of a group in its older half.
const SCATTERED_ONE_IN: usize = 64;

/// Rows do not fold if, among the first eighth of them, only one in 32 met an earlier one. All of them together would
/// then shrink by a fifth. Keys that go round and round fool this test, but the rows had folded at most eightfold.
const TRIAL_ONE_IN: usize = 8;
const TRIAL_ROWS_MIN: usize = 8192;
const FOLDED_ONE_IN: usize = 32;

/// So many groups: their keys, and then their results.
type Sheet = (usize, Vec<Vector>);
type Sheets = Box<dyn Iterator<Item = Result<Sheet>> + Send>;

#[derive(Debug)]
pub(crate) struct Group {
    chain: Chain,
    keys: Vec<Column>,
    aggregates: Vec<Aggregate>,
    /// For each aggregate: if its argument is a column that was looked up, one that is true wherever that is not NULL.
    guards: Vec<Option<Column>>,
    additive: bool,
    /// At most about how many rows one run of it takes.
    rows_max: usize,
    /// How many times these rows have been through a file.
    spills: u64,
    thresholds: Thresholds,
    pub outputs: Vec<Column>,
    pub schema: SchemaRef,
}

impl Group {
    pub fn new(
        chain: Chain,
        keys: &[Column],
        aggregates: &[(Column, Aggregate)],
        additive: bool,
        thresholds: Thresholds,
    ) -> Group {
        assert!(!aggregates.iter().any(|(_, aggregate)| aggregate.distinct), "DISTINCT is rewritten first");
        let (results, aggregates): (Vec<_>, Vec<_>) = aggregates.iter().cloned().unzip();
        let outputs = [keys, &results].concat();
        let schema = schema(outputs.iter().map(|column| column.ty));
        let guards = vec![None; aggregates.len()];
        Group {
            chain,
            keys: keys.to_vec(),
            aggregates,
            guards,
            additive,
            rows_max: usize::MAX,
            spills: 0,
            thresholds,
            outputs,
            schema,
        }
    }

    pub fn guarded(self, guards: Vec<Option<Column>>) -> Group {
        Group { guards, ..self }
    }

    pub fn of_at_most(self, rows_max: usize) -> Group {
        Group { rows_max, ..self }
    }

    /// Whether it had better stop grouping, after so many rows have made so many groups.
    fn gives_up(&self, rows: usize, groups: usize) -> bool {
        let trial_rows = (self.rows_max / TRIAL_ONE_IN).max(self.thresholds.shrink(TRIAL_ROWS_MIN));
        self.additive && rows >= trial_rows && (rows - groups) * FOLDED_ONE_IN < rows
    }

    /// Each row as a group of its own.
    fn unfolded(&self, frame: &Frame) -> Result<RecordBatch> {
        let mut vectors = self.keys(frame);
        for aggregate in &self.aggregates {
            vectors.push(frame.evaluate(&aggregate.of_one_row()?)?);
        }
        batch(&self.schema, vectors.iter().map(Vector::to_arrow).collect(), frame.rows)
    }

    fn keys(&self, frame: &Frame) -> Vec<Vector> {
        self.keys.iter().map(|key| frame.vector(*key)).collect()
    }

    /// Whether rows can wait, packed, to be folded later.
    fn packs(&self) -> bool {
        let packs = |ty: Type| ty == Type::Bool || ty.is_moment() || (ty.is_number() && ty != Type::Numeric);
        self.aggregates.iter().all(|aggregate| packs(aggregate.argument.ty()))
    }

    /// The step that merges this one's spilled rows.
    fn merging(&self) -> Group {
        let results = self.outputs[self.keys.len()..].iter().zip(&self.aggregates);
        let merges: Vec<_> = results.map(|(&result, aggregate)| (result, aggregate.merge(result.into()))).collect();
        let chain = Chain::new(self.outputs.clone(), vec![], []);
        Group { spills: self.spills + 1, ..Group::new(chain, &self.keys, &merges, false, self.thresholds) }
    }
}

impl Step for Group {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, context: Arc<TaskContext>) -> Result<Batches> {
        let memory = MemoryConsumer::new("groups").with_can_spill(true).register(context.memory_pool());
        let input = Some(Feed::new(inputs.remove(0)));
        let run = Run { group: self, input, memory, spill: None, rows_to_pass: None, context };
        let rounds = stream::try_unfold(run, |mut run| async { Ok(run.round().await?.map(|rows| (rows, run))) });
        Ok(rounds.try_flatten().boxed())
    }
}

struct Run {
    group: Arc<Group>,
    /// Until it ends.
    input: Option<Feed>,
    memory: MemoryReservation,
    spill: Option<Scatter>,
    /// Once it has given up: how many more rows it hands on ungrouped. More than were expected are grouped again.
    rows_to_pass: Option<usize>,
    context: Arc<TaskContext>,
}

impl Run {
    /// Works until there are rows to hand on.
    async fn round(&mut self) -> Result<Option<Batches>> {
        if let (Some(input), Some(rows_left @ 1..)) = (&mut self.input, &mut self.rows_to_pass) {
            self.memory.free();
            if let Some(frame) = input.next(&self.group.chain).await? {
                *rows_left = rows_left.saturating_sub(frame.rows);
                return Ok(Some(stream::iter([self.group.unfolded(&frame)]).boxed()));
            }
            self.input = None;
        }
        while self.input.is_some() {
            let schema = self.group.schema.clone();
            let groups = self.fill().await?.into_sheets()?.map(move |sheet| {
                sheet.and_then(|(rows, vectors)| batch(&schema, vectors.iter().map(Vector::to_arrow).collect(), rows))
            });
            if self.group.additive || (self.input.is_none() && self.spill.is_none()) {
                return Ok(Some(stream::iter(groups).boxed()));
            }
            let Group { schema, keys, spills, .. } = &*self.group;
            let spill =
                self.spill.get_or_insert_with(|| Scatter::new(schema.clone(), keys.len(), *spills, &self.context));
            for rows in groups {
                pieces(rows?).try_for_each(|rows| spill.write(&rows?))?;
                tokio::task::yield_now().await;
            }
        }
        self.memory.free();
        match self.spill.as_mut().map(Scatter::take_file).transpose()?.flatten() {
            Some(parts) => Arc::new(self.group.merging()).start(vec![parts], self.context.clone()).map(Some),
            None => Ok(None),
        }
    }

    /// Folds rows into a new table until they end or it is full.
    async fn fill(&mut self) -> Result<Table> {
        self.memory.free();
        let mut table = Table::new(&self.group);
        let mut rows_folded = 0;
        while let Some(input) = &mut self.input {
            let Some(frame) = input.next(&self.group.chain).await? else { break };
            table = table.fold(&self.group, &frame)?;
            rows_folded += frame.rows;
            if let (Table::Single(single), None) = (&table, self.rows_to_pass)
                && self.group.gives_up(rows_folded, single.groups.len())
            {
                self.rows_to_pass = Some(self.group.rows_max);
                return Ok(table);
            }
            let bytes = table.size_bytes();
            let granted = self.memory.try_resize(bytes);
            let bytes_max = match self.group.additive {
                true => self.group.thresholds.shrink(ADDITIVE_BYTES_MAX),
                false if self.group.spills == 0 => self.group.thresholds.shrink(TABLE_BYTES_MAX),
                false => usize::MAX,
            };
            let is_full = bytes > bytes_max || (granted.is_err() && bytes >= SPILL_BYTES_MIN);
            if is_full && !self.group.keys.is_empty() {
                return Ok(table);
            }
        }
        self.input = None;
        Ok(table)
    }
}

enum Table {
    Single(Single),
    Parted(Parted),
}

impl Table {
    fn new(group: &Group) -> Table {
        Table::Single(Single::new(group))
    }

    fn fold(mut self, group: &Group, frame: &Frame) -> Result<Table> {
        match self {
            Table::Single(mut single) => {
                let known = single.groups.len();
                let numbers = single.fold(group, frame)?;
                // Rows that come in the order of their groups need little of the table, and that order is worth keeping.
                let of_old_groups = || numbers.iter().filter(|number| (**number as usize) < known / 2).count();
                if known < group.thresholds.shrink(CACHED_GROUPS_MAX)
                    || !group.packs()
                    || of_old_groups() * SCATTERED_ONE_IN < frame.rows
                {
                    return Ok(Table::Single(single));
                }
                Ok(Table::Parted(Parted::new(group, single.groups, single.accumulators)))
            }
            Table::Parted(ref mut parted) => {
                let arguments = group.aggregates.iter().map(|aggregate| frame.evaluate(&aggregate.argument));
                parted.push(&group.keys(frame), &arguments.collect::<Result<Vec<_>>>()?, frame.rows)?;
                Ok(self)
            }
        }
    }

    fn size_bytes(&self) -> usize {
        match self {
            Table::Single(single) => single.size_bytes(),
            Table::Parted(parted) => parted.size_bytes(),
        }
    }

    fn into_sheets(self) -> Result<Sheets> {
        match self {
            Table::Single(single) => Ok(Box::new(single.into_sheets()?.map(Ok))),
            Table::Parted(parted) => Ok(parted.into_sheets()),
        }
    }
}

struct Single {
    groups: Numbering,
    accumulators: Vec<Accumulator>,
}

impl Single {
    fn new(group: &Group) -> Single {
        let accumulators = group.aggregates.iter().map(Accumulator::new);
        Single { groups: Numbering::new(group.keys.iter().map(|key| key.ty)), accumulators: accumulators.collect() }
    }

    /// Tells each row's group.
    fn fold(&mut self, group: &Group, frame: &Frame) -> Result<Vec<u32>> {
        let numbers = self.groups.number(&group.keys(frame), frame.rows);
        let count = self.groups.len();
        let mut picked = BTreeMap::new();
        for ((aggregate, guard), accumulator) in group.aggregates.iter().zip(&group.guards).zip(&mut self.accumulators)
        {
            let (frame, numbers) = match guard {
                None => (frame, &numbers[..]),
                Some(guard) => {
                    let (frame, numbers) = picked.entry(guard).or_insert_with(|| {
                        let rows: Vec<u32> = frame.vector(*guard).truths().set_indices_u32().collect();
                        (frame.looked_up(&rows), lanes::take(&numbers, &rows, 0))
                    });
                    (&*frame, &numbers[..])
                }
            };
            if frame.rows == 0 {
                continue;
            }
            accumulator.update(&frame.evaluate(&aggregate.argument)?, numbers, count)?;
        }
        Ok(numbers)
    }

    fn size_bytes(&self) -> usize {
        self.groups.size_bytes() + self.accumulators.iter().map(Accumulator::size_bytes).sum::<usize>()
    }

    fn into_sheets(self) -> Result<impl Iterator<Item = Sheet>> {
        let Single { mut groups, accumulators } = self;
        groups.distinct.close();
        sheets(groups.len(), move |numbers| groups.keys(numbers), accumulators)
    }
}

/// Of so many groups, whose `keys` are told by their numbers.
fn sheets(
    count: usize,
    keys: impl Fn(Range<usize>) -> Vec<Vector>,
    accumulators: Vec<Accumulator>,
) -> Result<impl Iterator<Item = Sheet>> {
    let results = accumulators.into_iter().map(|mut accumulator| accumulator.take(count));
    let results = results.collect::<Result<Vec<_>>>()?;
    Ok((0..count).step_by(BATCH_ROWS).map(move |start| {
        let rows = BATCH_ROWS.min(count - start);
        let results = results.iter().map(|result| result.slice(start, rows));
        (rows, keys(start..start + rows).into_iter().chain(results).collect())
    }))
}
