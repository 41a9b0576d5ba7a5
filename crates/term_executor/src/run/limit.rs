//! `LIMIT` and `OFFSET`, which spare the work on rows that cannot be among the first.

use algebra::{Plan, SortKey};
use exact::{Code, Error, Expr, Result, Value};

use super::{Run, constant};
use crate::sort::{Bar, Contenders, sort};
use crate::table::{Columns, Table};

/// The first portion has so many rows, and each other so many times as many as have come before it.
const PORTION_ROWS_MIN: usize = 1 << 15;
const PORTION_GROWTH: usize = 3;
/// A bar rules out few rows until so many have come for each that is wanted.
const ROWS_A_CONTENDER_MIN: usize = 16;

impl Run<'_> {
    pub(super) fn limit(&mut self, input: &Plan, (offset, count): (&Expr, &Expr), needed: &Columns) -> Result<Table> {
        let offset = row_count(offset, "OFFSET", b"2201X")?.unwrap_or(0);
        let end = row_count(count, "LIMIT", b"2201W")?.map(|count| count.saturating_add(offset));
        let table = match input {
            _ if end == Some(offset) => Table::concat(vec![], needed),
            Plan::Sort { input: unsorted, keys } if let (Some(leading), Some(end)) = (keys.first(), end) => {
                sort(&self.contenders(unsorted, *leading, end, &(needed | &input.reads()))?, keys)?
            }
            _ => self.first_rows(input, end.unwrap_or(usize::MAX), needed)?,
        };
        Ok(table.take(&(0..table.rows as u32).take(end.unwrap_or(usize::MAX)).skip(offset).collect::<Vec<_>>()))
    }

    /// So many of a plan's rows or more, if it has them. What is left of a frame is not computed.
    fn first_rows(&mut self, plan: &Plan, count: usize, needed: &Columns) -> Result<Table> {
        let mut tables = vec![];
        let mut missing = count;
        self.frames(plan, needed, &mut |frame, context| {
            let table = frame.settle_some(needed, missing, context, |_| {})?;
            missing = missing.saturating_sub(table.rows);
            context.hold(table, &mut tables)
        })?;
        self.context.concat(tables, needed)
    }

    /// The rows that may be among the first so many, going by one key.
    ///
    /// A large frame is taken in growing portions. The rows so far set a bar for the next portion, and a kernel rules out
    /// what stays below that, so that few rows are computed exactly.
    fn contenders(&mut self, plan: &Plan, key: SortKey, count: usize, needed: &Columns) -> Result<Table> {
        let (mut contenders, mut bar) = (Contenders::new(key, count), Bar::new(key, count));
        let (mut tables, mut seen_tables, mut seen_rows) = (vec![], 0, 0);
        self.frames(plan, needed, &mut |frame, context| {
            let least = context.thresholds().shrink(PORTION_ROWS_MIN).max(count.saturating_mul(ROWS_A_CONTENDER_MIN));
            let is_large = frame.live_rows() / 2 >= least && bar.suits_kernels() && frame.suits_portions();
            let mut from = Some(0);
            while let Some(start) = from.take() {
                let mut portion = frame.clone();
                if is_large {
                    let Some(rows) = frame.next_rows(start, least.max(seen_rows * PORTION_GROWTH)) else { break };
                    (portion, from) = (frame.only(frame.live_within(&rows)), Some(rows.end));
                    seen_rows += portion.live_rows();
                    if let Some(condition) = bar.raise(&tables[std::mem::replace(&mut seen_tables, tables.len())..])? {
                        portion = portion.perhaps_where(&condition, context);
                    }
                }
                let table = portion.settle_some(needed, usize::MAX, context, |chunk| contenders.sift(chunk))?;
                context.hold(table, &mut tables)?;
            }
            Ok(())
        })?;
        self.context.concat(tables, needed)
    }
}

fn row_count(expr: &Expr, clause: &str, code: &[u8; 5]) -> Result<Option<usize>> {
    match constant(expr)? {
        Value::Int(..0) => Err(Error::new(Code::new(code), format!("{clause} must not be negative"))),
        Value::Int(rows) => Ok(Some(rows as usize)),
        _ => Ok(None),
    }
}
