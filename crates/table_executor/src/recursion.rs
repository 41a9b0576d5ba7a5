//! Recursions. The inputs are read into memory, and the step is then lowered and run anew for each round.
//!
//! A round's rows are handed on before the next is begun, so a limit above ends a recursion that would not end by itself.

use std::sync::Arc;

use algebra::{LAST_ROUND, Plan, Recursion, Rounds, Source};
use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_plan::execute_stream;
use exact::Result;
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
        for (input, columns) in inputs.iter().zip(&recursion.rows) {
            operators
                .push(one_partition(self.lower(input, Demand::of(columns.iter().copied())).await?.finish(columns)));
        }
        let options = Options { statistics: Default::default(), ..self.options.clone() };
        let (columns, step) = (recursion.columns.clone(), RecursionStep { recursion: recursion.clone(), options });
        let operator: Operator = StepExec::operator(Arc::new(step), operators, schema(columns.iter().map(|it| it.ty)));
        Ok(Rows::new(operator, columns))
    }
}

#[derive(Debug)]
struct RecursionStep {
    recursion: Recursion,
    options: Options,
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
            seen: Numbering::new(self.recursion.columns.iter().map(|column| column.ty)),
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
        let Some(last) = self.last.take() else {
            let seed = self.unread.remove(0);
            return self.keep(seed, 0).await;
        };
        tokio::task::yield_now().await;
        self.read_inputs().await?;
        let last_bytes = last.iter().map(size_bytes).sum();
        self.rounds.begin(last.iter().map(RecordBatch::num_rows).sum(), last_bytes)?;
        self.inputs.insert(LAST_ROUND, Input::Batches(last));
        let RecursionStep { recursion, options } = &*self.step;
        let mut lowering = Lowering::new(&recursion.step, &self.inputs, options, self.context.clone());
        let root = lowering.root(&recursion.step, Default::default()).await?;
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
                let frame = Frame::new(&next, &recursion.columns);
                let keys: Vec<_> =
                    Recursion::identity(&recursion.columns).iter().map(|key| frame.evaluate(key)).try_collect()?;
                next = take_record_batch(&next, &UInt32Array::from(self.seen.first_seen(&keys, frame.rows)))
                    .map_err(ours)?;
            }
            let next = batch(&next.schema(), next.columns().iter().map(compact).collect(), next.num_rows())?;
            bytes += size_bytes(&next);
            self.memory.try_resize(self.input_bytes + bytes + self.seen.size_bytes()).map_err(ours)?;
            kept.extend((next.num_rows() > 0).then_some(next));
        }
        self.last = Some(kept.clone());
        Ok(kept)
    }
}
