//! Reading one side of a join into memory, for as long as there is room.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::physical_plan::execute_stream;
use exact::{Column, Expr, Result, Value, Vector};
use futures::{StreamExt, TryStreamExt, stream};

use crate::failure::ours;
use crate::lower::{Lowering, Rows};
use crate::{Input, batch, schema};

/// A larger side is joined by sorting, however much memory there is.
const SIDE_BYTES_MAX: usize = 4 << 30;
/// A side this small is held even if the pool is full, since sorting the other side would take more.
const NEGLIGIBLE_BYTES: usize = 1 << 20;
/// About what an index, or DataFusion's hash table, takes for each row.
const INDEX_BYTES_A_ROW: usize = 24;
/// Joins' sides cannot spill once they are held, so they leave one in this many parts of the pool to what can.
const POOL_LEFT_ONE_IN: usize = 3;

/// Rows in memory, each column in one piece.
pub(super) struct Side {
    pub rows: usize,
    pub columns: Vec<(Column, Vector)>,
}

/// What became of reading a side.
pub(super) enum Read {
    Held(Side, MemoryReservation),
    /// All its rows all the same: those that were read, and then the others as they come.
    TooLarge(Rows),
}

impl Lowering<'_> {
    /// Runs the operator now, for these columns.
    pub(super) async fn read(&self, rows: Rows, columns: Vec<Column>) -> Result<Read> {
        let operator = rows.finish(&columns);
        let mut unread = execute_stream(operator, self.context.clone()).map_err(ours)?.map_err(ours).boxed();
        let memory = MemoryConsumer::new("a join's side").register(self.context.memory_pool());
        let mut parts = vec![];
        let mut bytes = 0;
        let mut count = 0;
        while let Some(rows) = unread.try_next().await? {
            let part = Side::of(&rows, &columns);
            bytes += part.size_bytes();
            count += part.rows;
            parts.push(part);
            // The parts and the whole are in memory together for a moment.
            if !self.grants(&memory, 2 * bytes + count * INDEX_BYTES_A_ROW) {
                memory.resize(bytes.min(memory.size()));
                let hand_on = move |part: Side| {
                    memory.shrink(part.size_bytes().min(memory.size()));
                    part.into_batch()
                };
                let all = stream::iter(parts).map(hand_on).chain(unread).boxed();
                return Ok(Read::TooLarge(Rows::read(Input::once(all), columns)));
            }
        }
        let whole = |(place, column): (usize, Column)| {
            let parts: Vec<Vector> = parts.iter().map(|part| part.columns[place].1.clone()).collect();
            (column, Vector::concat(&parts, column.ty))
        };
        let side = Side { rows: count, columns: columns.into_iter().enumerate().map(whole).collect() };
        memory.resize(bytes + count * INDEX_BYTES_A_ROW);
        Ok(Read::Held(side, memory))
    }

    /// Runs the operator now, as far as its first row.
    pub(super) async fn has_rows(&self, rows: Rows) -> Result<bool> {
        let batches = execute_stream(rows.finish(&[]), self.context.clone()).map_err(ours)?;
        batches.try_any(|rows| std::future::ready(rows.num_rows() > 0)).await.map_err(ours)
    }

    fn grants(&self, memory: &MemoryReservation, bytes: usize) -> bool {
        let pool = self.context.memory_pool();
        let leaves_room = match pool.memory_limit() {
            MemoryLimit::Finite(limit) => pool.reserved() - memory.size() + bytes <= limit - limit / POOL_LEFT_ONE_IN,
            _ => true,
        };
        let is_negligible = bytes <= self.options.thresholds.shrink(NEGLIGIBLE_BYTES);
        if is_negligible {
            memory.resize(bytes);
        }
        is_negligible
            || (leaves_room
                && bytes <= self.options.thresholds.shrink(SIDE_BYTES_MAX)
                && memory.try_resize(bytes).is_ok())
    }
}

impl Side {
    fn of(rows: &RecordBatch, columns: &[Column]) -> Side {
        let column = |(column, array): (&Column, _)| (*column, Vector::from_arrow(&crate::compact(array), column.ty));
        Side { rows: rows.num_rows(), columns: columns.iter().zip(rows.columns()).map(column).collect() }
    }

    fn size_bytes(&self) -> usize {
        self.columns.iter().map(|(_, vector)| vector.size_bytes()).sum()
    }

    fn into_batch(self) -> Result<RecordBatch> {
        let schema = schema(self.columns.iter().map(|(column, _)| column.ty));
        batch(&schema, self.columns.iter().map(|(_, vector)| vector.to_arrow()).collect(), self.rows)
    }

    pub fn into_rows(self) -> Result<Rows> {
        let columns = self.columns.iter().map(|(column, _)| *column).collect();
        Ok(Rows::read(Input::Batches(vec![self.into_batch()?]), columns))
    }

    /// For one of DataFusion's joins, which count what they read. Our `memory` keeps them the room until then.
    pub fn handed_over(self, memory: MemoryReservation) -> Result<Rows> {
        let columns = self.columns.iter().map(|(column, _)| *column).collect();
        let rows = self.into_batch()?;
        let scan = move |_: &[usize]| {
            memory.free();
            Ok(stream::iter([Ok(rows.clone())]).boxed())
        };
        Ok(Rows::read(Input::Scan(Arc::new(scan)), columns))
    }

    /// With a last row that is NULL throughout.
    pub fn padded(self) -> Side {
        let padded = |(column, vector): (Column, Vector)| {
            (column, Vector::concat(&[vector, Vector::constant(Value::Null, column.ty, 1)], column.ty))
        };
        Side { rows: self.rows + 1, columns: self.columns.into_iter().map(padded).collect() }
    }

    pub fn get(&self, wanted: Column) -> Option<&Vector> {
        self.columns.iter().find(|(column, _)| *column == wanted).map(|(_, vector)| vector)
    }

    pub fn column(&self, wanted: Column) -> &Vector {
        self.get(wanted).expect("the side has the column")
    }

    /// Whether the expression reads this side and nothing else.
    pub fn decides(&self, expr: &Expr) -> bool {
        let columns = expr.columns();
        !columns.is_empty() && columns.iter().all(|column| self.get(*column).is_some())
    }

    /// None if it fails, perhaps on a row that nothing is joined to.
    pub fn evaluate(&self, expr: &Expr) -> Option<Vector> {
        expr.evaluate(self.rows, &|column| self.column(column).clone()).ok()
    }
}
