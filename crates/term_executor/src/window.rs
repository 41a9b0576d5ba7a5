//! Window functions: a step of each frame that holds whole partitions, and otherwise a sort.

use algebra::Window;
use exact::Result;

use crate::context::Context;
use crate::frame::{Frame, KeyRanges};
use crate::leaders;
use crate::separate::Partitioned;
use crate::sort::sort;
use crate::table::{Columns, Table, set_rows};

/// A window, and the columns of its input that it and the operators above read.
pub struct WindowOperator<'a> {
    pub window: &'a Window,
    pub read: Columns,
    /// Present if it may leave out all but so many [leaders] of each partition.
    pub leaders: Option<usize>,
}

impl WindowOperator<'_> {
    /// The frame's key ranges, if it has some that no partition spans.
    pub fn key_ranges(&self, frame: &mut Frame) -> Option<KeyRanges> {
        // Partitions are told apart by value, and key ranges by identity.
        frame.key_ranges(&self.window.partition.iter().copied().filter(|key| !key.ty.has_synonyms()).collect())
    }
}

impl Partitioned for WindowOperator<'_> {
    fn stream(&self, mut frame: Frame, key_ranges: &KeyRanges, context: &mut Context) -> Frame {
        frame.window(key_ranges, self.window, self.leaders, context);
        frame
    }

    fn part(&self, frame: Frame, context: &mut Context) -> Result<Table> {
        let table = frame.settle(&self.read, context)?;
        let Some(wanted) = self.leaders.filter(|_| table.rows > 0) else { return Ok(table) };
        // Classes may be finer than partitions, which only leaves more rows.
        let classes = table.classes(&self.window.partition.iter().copied().collect());
        let found =
            leaders::find(&classes.all_ids(), classes.keys.rows, &table.ordinals(&self.window.order[0])?, wanted);
        Ok(found.map(|found| table.take(&set_rows(&found))).unwrap_or(table))
    }

    fn merge(&self, parts: Vec<Table>, context: &mut Context) -> Result<Table> {
        let mut sorted = sort(&context.concat(parts, &self.read)?, &self.window.sort_keys())?;
        context.claim(sorted.rows, self.window.calls.len())?;
        let values = self.window.evaluate(sorted.rows, &|column| sorted.vector(column))?;
        sorted.merge(Table::flat(sorted.rows, self.window.calls.iter().map(|(column, _)| *column).zip(values)));
        Ok(sorted)
    }
}
