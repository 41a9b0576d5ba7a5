//! A chain of `Extend`s, `Filter`s and lookups, run on each batch in one go.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use datafusion::execution::TaskContext;
use exact::{Code, Column, Columns, Expr, LONG_ROWS_AT_ONCE, Result, Vector};
use futures::{StreamExt, TryStreamExt, stream};

use crate::frame::Frame;
use crate::join::Finder;
use crate::scan::RowTest;
use crate::step::Step;
use crate::{Batches, batch, schema};

#[derive(Clone, Debug)]
pub(crate) enum Link {
    Extend(Column, Expr),
    Filter(Expr),
    Test(RowTest),
    /// Finds each row's place in a small table.
    LookUp {
        side: usize,
        keys: Vec<Expr>,
        finder: Finder,
    },
    /// A column of that table.
    Attach {
        side: usize,
        column: Column,
        values: Vector,
    },
}

#[derive(Debug)]
enum Action {
    Extend(Column, Expr),
    /// Only the first of the conditions can fail, so all are computed before any row is moved.
    Filter {
        conditions: Vec<Expr>,
        live: Vec<Column>,
    },
    Test {
        test: RowTest,
        live: Vec<Column>,
    },
    LookUp {
        keys: Vec<Expr>,
        finder: Finder,
        columns: Vec<(Column, Vector)>,
    },
}

#[derive(Debug)]
pub(crate) struct Chain {
    inputs: Vec<Column>,
    actions: Vec<Action>,
}

impl Chain {
    /// The chain that makes the columns `wanted` from batches of `inputs`.
    pub fn new(inputs: Vec<Column>, links: Vec<Link>, wanted: impl IntoIterator<Item = Column>) -> Chain {
        let mut live: Columns = wanted.into_iter().collect();
        let mut actions = vec![];
        let mut attached = BTreeMap::<usize, Vec<_>>::new();
        for link in links.into_iter().rev() {
            match link {
                Link::Attach { side, column, values } => {
                    attached.entry(side).or_default().extend(live.contains(&column).then_some((column, values)));
                }
                Link::LookUp { side, keys, finder } => {
                    let columns = attached.remove(&side).unwrap_or_default();
                    columns.iter().for_each(|(column, _)| _ = live.remove(column));
                    live.extend(keys.iter().flat_map(Expr::columns));
                    actions.push(Action::LookUp { keys, finder, columns });
                }
                Link::Test(test) => {
                    let reads = test.columns();
                    actions.push(Action::Test { test, live: live.iter().copied().collect() });
                    live.extend(reads);
                }
                Link::Extend(column, value) => {
                    live.remove(&column);
                    live.extend(value.columns());
                    actions.push(Action::Extend(column, value));
                }
                Link::Filter(condition) => {
                    let reads = condition.columns();
                    match actions.last_mut() {
                        Some(Action::Filter { conditions, .. }) if !conditions[0].can_fail() => {
                            conditions.insert(0, condition);
                        }
                        _ => {
                            let live = live.iter().copied().collect();
                            actions.push(Action::Filter { conditions: vec![condition], live });
                        }
                    }
                    live.extend(reads);
                }
            }
        }
        actions.reverse();
        Chain { inputs, actions }
    }

    /// Nothing, if no row is left.
    fn apply(&self, batch: &RecordBatch) -> Result<Option<Frame>> {
        let mut frame = Frame::new(batch, &self.inputs);
        for action in &self.actions {
            if frame.rows == 0 {
                break;
            }
            match action {
                Action::Extend(column, value) => frame.extend(*column, value)?,
                Action::LookUp { keys, finder, columns } => {
                    let keys = keys.iter().map(|key| frame.evaluate(key)).collect::<Result<Vec<_>>>()?;
                    frame.attach(finder.places(frame.rows, &keys), columns);
                }
                Action::Test { test, live } => {
                    frame.filter(test.passing(frame.rows, &|column| frame.vector(column))?, live)?;
                }
                Action::Filter { conditions, live } => {
                    let mut chosen = BooleanBuffer::new_set(frame.rows);
                    for condition in conditions {
                        chosen = &chosen & &frame.evaluate(condition)?.truths();
                    }
                    frame.filter(chosen, live)?;
                }
            }
        }
        Ok((frame.rows > 0).then_some(frame))
    }
}

/// The batches that go through a chain. Once the values that it makes of one have been too long, it gets them in pieces.
pub(crate) struct Feed {
    batches: Batches,
    rest: Option<RecordBatch>,
    rows_max: usize,
}

impl Feed {
    pub fn new(batches: Batches) -> Feed {
        Feed { batches, rest: None, rows_max: usize::MAX }
    }

    /// The next rows that come out of the chain.
    pub async fn next(&mut self, chain: &Chain) -> Result<Option<Frame>> {
        loop {
            if self.rest.is_none() {
                self.rest = self.batches.try_next().await?;
            }
            let Some(whole) = self.rest.take() else { return Ok(None) };
            let left = whole.num_rows().saturating_sub(self.rows_max);
            self.rest = (left > 0).then(|| whole.slice(self.rows_max, left));
            match if left > 0 { chain.apply(&whole.slice(0, self.rows_max)) } else { chain.apply(&whole) } {
                Ok(None) => {}
                Err(error) if error.code == Code::OUT_OF_MEMORY && whole.num_rows() - left > LONG_ROWS_AT_ONCE => {
                    (self.rest, self.rows_max) = (Some(whole), LONG_ROWS_AT_ONCE);
                }
                outcome => return outcome,
            }
        }
    }
}

#[derive(Debug)]
pub(crate) struct Compute {
    chain: Chain,
    outputs: Vec<Column>,
    pub schema: SchemaRef,
}

impl Compute {
    pub fn new(inputs: Vec<Column>, links: Vec<Link>, outputs: Vec<Column>) -> Compute {
        let schema = schema(outputs.iter().map(|column| column.ty));
        Compute { chain: Chain::new(inputs, links, outputs.iter().copied()), outputs, schema }
    }

    async fn next(&self, feed: &mut Feed) -> Result<Option<RecordBatch>> {
        let Some(frame) = feed.next(&self.chain).await? else { return Ok(None) };
        batch(&self.schema, self.outputs.iter().map(|column| frame.array(*column)).collect(), frame.rows).map(Some)
    }
}

impl Step for Compute {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, _: Arc<TaskContext>) -> Result<Batches> {
        let batches = stream::try_unfold((self, Feed::new(inputs.remove(0))), |(compute, mut feed)| async {
            Ok(compute.next(&mut feed).await?.map(|rows| (rows, (compute, feed))))
        });
        Ok(batches.boxed())
    }
}
