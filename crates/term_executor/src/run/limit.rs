//! `LIMIT` and `OFFSET`, which spare the work on rows that cannot be among the first.

use algebra::{Plan, SortKey};
use exact::{Code, Error, Expr, Result, Value};

use super::{Run, constant};
use crate::sort::{Contenders, sort};
use crate::table::{Columns, Table};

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
    fn contenders(&mut self, plan: &Plan, key: SortKey, count: usize, needed: &Columns) -> Result<Table> {
        let mut contenders = Contenders::new(key, count);
        let mut tables = vec![];
        self.frames(plan, needed, &mut |frame, context| {
            let table = frame.settle_some(needed, usize::MAX, context, |chunk| contenders.sift(chunk))?;
            context.hold(table, &mut tables)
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
