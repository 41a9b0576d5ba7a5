//! Window functions: a step of each frame that holds whole partitions, and otherwise a sort, or for percentiles a selection.

use algebra::Window;
use exact::{Result, UnsortedGroups};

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

/// Whether all its calls are percentiles, which need no sort.
pub fn is_selected(window: &Window) -> bool {
    window.order.len() == 1 && window.calls.iter().all(|(_, call)| call.can_be_selected())
}

impl Table {
    /// The calls of a window that [is selected](is_selected), for each of so many partitions. Each row is in one of the `groups`.
    pub fn percentiles(&self, window: &Window, groups: &[u32], count: usize) -> Result<Table> {
        let ordinals = self.ordinals(&window.order[0])?;
        let groups = UnsortedGroups::new(groups, count, &ordinals);
        let values =
            window.calls.iter().map(|(column, call)| Ok((*column, groups.percentile(call, &|own| self.vector(own))?)));
        Ok(Table::flat(count, values.collect::<Result<Vec<_>>>()?))
    }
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
        let mut all = context.concat(parts, &self.read)?;
        if is_selected(self.window) {
            context.claim(all.rows, 2)?;
            let classes = all.classes(&self.window.partition.iter().copied().collect());
            let groups = classes.all_ids();
            let percentiles = all.percentiles(self.window, &groups, classes.keys.rows)?;
            all.attach(groups, percentiles);
            return Ok(all);
        }
        let mut sorted = sort(&all, &self.window.sort_keys())?;
        context.claim(sorted.rows, self.window.calls.len())?;
        let values = self.window.evaluate(sorted.rows, &|column| sorted.vector(column))?;
        sorted.merge(Table::flat(sorted.rows, self.window.calls.iter().map(|(column, _)| *column).zip(values)));
        Ok(sorted)
    }
}
