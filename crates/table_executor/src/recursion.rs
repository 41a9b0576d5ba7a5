//! Recursions. The inputs are read into memory, and the step is then lowered and run anew for each round.
//!
//! A round's rows are handed on before the next is begun, so a limit above ends a recursion that would not end by itself.
//! A sort between the two reads on, so it tells the recursion when it has [enough](Quota).

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use algebra::{LAST_ROUND, Plan, Recursion, Rounds, Source, Window};
use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_plan::execute_stream;
use exact::{Column, Result, Type, Vector};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use crate::bounds::size_bytes;
use crate::failure::ours;
use crate::frame::Frame;
use crate::group::Numbering;
use crate::lower::{Demand, Lowering, Rows, one_partition};
use crate::step::{Operator, Step, StepExec};
use crate::{Batches, Input, Inputs, Options, batch, compact, schema};

impl Lowering<'_> {
    pub(crate) async fn recursion(&mut self, inputs: &[Plan], recursion: &Recursion) -> Result<Rows> {
        let mut operators = vec![];
        let seed = recursion.in_order(&inputs[0], &recursion.rows[0]);
        for (input, columns) in [&*seed].into_iter().chain(&inputs[1..]).zip(&recursion.rows) {
            operators
                .push(one_partition(self.lower(input, Demand::of(columns.iter().copied())).await?.finish(columns)));
        }
        let options = Options { statistics: Default::default(), ..self.options.clone() };
        let quota = recursion.keys.first().and_then(|round| self.quotas.remove(&round.column));
        let columns = recursion.columns.clone();
        let step = RecursionStep { recursion: recursion.clone(), options, quota };
        let operator: Operator = StepExec::operator(Arc::new(step), operators, schema(columns.iter().map(|it| it.ty)));
        Ok(Rows::new(operator, columns))
    }
}

/// Counts the rows that reach a sort by a recursion's rounds. Once it has those that a limit takes, no later round has any of them.
#[derive(Debug)]
pub(crate) struct Quota {
    wanted: usize,
    seen: AtomicUsize,
}

impl Quota {
    pub fn of(wanted: usize) -> Arc<Quota> {
        Arc::new(Quota { wanted, seen: AtomicUsize::new(0) })
    }
}

impl Step for Quota {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, _: Arc<TaskContext>) -> Result<Batches> {
        Ok(inputs.remove(0).inspect_ok(move |rows| _ = self.seen.fetch_add(rows.num_rows(), Relaxed)).boxed())
    }
}

/// A window that only numbers alike rows, between a recursion and the limit that is to stop it. So it cannot wait for its last row.
pub(crate) fn numbered_as_they_come(rows: Rows, inputs: Vec<Column>, partition: Vec<Column>, window: &Window) -> Rows {
    let rows = one_partition(rows.finish(&inputs));
    let outputs = Vec::from_iter(inputs.iter().copied().chain(window.calls.iter().map(|(column, _)| *column)));
    let schema = schema(outputs.iter().map(|column| column.ty));
    let step = NumberingStep { inputs, partition, calls: window.calls.len(), schema: schema.clone() };
    Rows::new(StepExec::operator(Arc::new(step), vec![rows], schema), outputs)
}

#[derive(Debug)]
struct NumberingStep {
    inputs: Vec<Column>,
    partition: Vec<Column>,
    calls: usize,
    schema: arrow::datatypes::SchemaRef,
}

impl Step for NumberingStep {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, context: Arc<TaskContext>) -> Result<Batches> {
        let (mut kinds, mut counts) = (Numbering::new(self.partition.iter().map(|key| key.ty)), Vec::<i64>::new());
        let memory = MemoryConsumer::new("a recursion").register(context.memory_pool());
        let numbered = inputs.remove(0).map(move |rows| {
            let rows = rows?;
            let frame = Frame::new(&rows, &self.inputs);
            let own = kinds.number(&Vec::from_iter(self.partition.iter().map(|key| frame.vector(*key))), frame.rows);
            counts.resize(kinds.len(), 0);
            memory.try_resize(kinds.size_bytes() + size_of_val(&counts[..])).map_err(ours)?;
            let numbers = Vec::from_iter(own.into_iter().map(|kind| {
                counts[kind as usize] += 1;
                counts[kind as usize]
            }));
            let numbers = std::iter::repeat_n(Vector::narrow(numbers.into(), Type::Int8, None).to_arrow(), self.calls);
            batch(&self.schema, rows.columns().iter().cloned().chain(numbers).collect(), frame.rows)
        });
        Ok(numbered.boxed())
    }
}

#[derive(Debug)]
struct RecursionStep {
    recursion: Recursion,
    options: Options,
    quota: Option<Arc<Quota>>,
}

struct Run {
    step: Arc<RecursionStep>,
    context: Arc<TaskContext>,
    /// The inputs, the seed first, until they have been read.
    unread: Vec<Batches>,
    inputs: Inputs,
    input_bytes: usize,
    /// Absent before the first round.
    last: Option<Vec<RecordBatch>>,
    rounds: Rounds,
    /// The rows so far, if they are to be distinct.
    seen: Numbering,
    memory: MemoryReservation,
}

impl Step for RecursionStep {
    fn start(self: Arc<Self>, unread: Vec<Batches>, context: Arc<TaskContext>) -> Result<Batches> {
        let run = Run {
            seen: Numbering::new(self.recursion.written().iter().map(|column| column.ty)),
            memory: MemoryConsumer::new("a recursion").register(context.memory_pool()),
            step: self,
            context,
            unread,
            inputs: Inputs::new(),
            input_bytes: 0,
            last: None,
            rounds: Rounds::over(0),
        };
        let rounds = stream::try_unfold(run, |mut run| async {
            let rows = run.round().await?;
            Result::<_>::Ok((!rows.is_empty()).then(|| (stream::iter(rows).map(Ok), run)))
        });
        Ok(rounds.try_flatten().boxed())
    }
}

impl Run {
    /// The next round's rows. There is no batch once it has ended.
    async fn round(&mut self) -> Result<Vec<RecordBatch>> {
        if self.last.is_none() {
            let seed = self.unread.remove(0);
            let rows = self.keep(seed, 0).await?;
            if !rows.is_empty() || self.step.recursion.needs_a_seed() {
                return Ok(rows);
            }
        }
        let last = self.last.take().expect("a round has been kept");
        if self.step.quota.as_ref().is_some_and(|quota| quota.seen.load(Relaxed) >= quota.wanted) {
            return Ok(vec![]);
        }
        tokio::task::yield_now().await;
        self.read_inputs().await?;
        let last_bytes = last.iter().map(size_bytes).sum();
        self.rounds.begin(last.iter().map(RecordBatch::num_rows).sum(), last_bytes)?;
        self.inputs.insert(LAST_ROUND, Input::Batches(last));
        let RecursionStep { recursion, options, .. } = &*self.step;
        let step = recursion.in_order(&recursion.step, &recursion.step.columns());
        let mut lowering = Lowering::new(&step, &self.inputs, options, self.context.clone());
        let root = lowering.root(&step, Default::default()).await?;
        let _sides = lowering.reservations;
        self.keep(execute_stream(root, self.context.clone()).map_err(ours)?.map_err(ours).boxed(), last_bytes).await
    }

    async fn read_inputs(&mut self) -> Result<()> {
        let mut input_rows = 0;
        for (mut unread, number) in std::mem::take(&mut self.unread).into_iter().zip(1..) {
            let mut all = vec![];
            while let Some(rows) = unread.try_next().await? {
                let rows = batch(&rows.schema(), rows.columns().iter().map(compact).collect(), rows.num_rows())?;
                (self.input_bytes, input_rows) = (self.input_bytes + size_bytes(&rows), input_rows + rows.num_rows());
                self.memory.try_grow(size_bytes(&rows)).map_err(ours)?;
                all.push(rows);
            }
            self.inputs.insert(Source::Round(number), Input::Batches(all));
            self.rounds = Rounds::over(input_rows);
        }
        Ok(())
    }

    /// Keeps a round's rows for the next, beside those of the last, which take so many bytes.
    async fn keep(&mut self, mut rows: Batches, mut bytes: usize) -> Result<Vec<RecordBatch>> {
        let (mut kept, recursion) = (vec![], &self.step.recursion);
        while let Some(mut next) = rows.try_next().await? {
            if recursion.is_distinct {
                let frame = Frame::new(&next, recursion.stepped());
                let keys: Vec<_> = recursion.identity().iter().map(|key| frame.evaluate(key)).try_collect()?;
                next = take_record_batch(&next, &UInt32Array::from(self.seen.first_seen(&keys, frame.rows)))
                    .map_err(ours)?;
            }
            let next = batch(&next.schema(), next.columns().iter().map(compact).collect(), next.num_rows())?;
            bytes += size_bytes(&next);
            self.memory.try_resize(self.input_bytes + bytes + self.seen.size_bytes()).map_err(ours)?;
            kept.extend((next.num_rows() > 0).then_some(next));
        }
        let outputs = schema(recursion.columns.iter().map(|column| column.ty));
        let numbered = |rows: &RecordBatch| {
            let numbers = recursion.numbers(self.rounds.begun(), rows.num_rows()).map(|it| it.to_arrow());
            batch(&outputs, rows.columns().iter().cloned().chain(numbers).collect(), rows.num_rows())
        };
        let given = kept.iter().map(numbered).collect();
        self.last = Some(kept);
        given
    }
}
