//! What each stretch of a leaf adds to the groups at the baseline.
//!
//! A scenario mostly marks whole cells. What those were is then read from here, and they are run only as they are.

use exact::{Code, Columns, Result, Type, lanes};
use itertools::Itertools;
use term_executor::Inputs;
use term_executor::factored::{RowSet, Runs, Table};

use super::{Feeder, Groups, Numbering};
use crate::marks::Marks;
use crate::pass::{Picked, Way};
use crate::scene::{Scene, View};
use crate::tables::joined;
use crate::values::look_up;

/// They are kept only if there are so many terms for each of their rows.
const SLICE_ROWS_MIN: usize = 16;
/// They are not looked for among marks whose ranges have fewer rows on average.
const RANGE_ROWS_MIN: usize = 6;

pub struct Slices {
    /// No slice spans two cells, or two numbers of groups.
    runs: Runs,
    /// By slice, its first row in the table, and lastly the number of rows.
    starts: Vec<u32>,
    /// All measures, and each row's group.
    table: Table,
    groups: Vec<u32>,
}

/// Some marked rows: the rows of the table that stand for most, and the others.
pub struct Sliced {
    rows: Vec<u32>,
    pub rest: Marks,
}

impl Groups {
    /// Once the scene has the leaves.
    pub fn slice(&mut self, scene: &mut Scene) -> Result<()> {
        for at in 0..self.passes.len() {
            self.passes[at].slices = match self.slices_of(&self.passes[at], scene) {
                // A part of a sum may overflow where the whole does not.
                Err(error) if error.code.may_depend_on_rows() || error.code == Code::OUT_OF_MEMORY => None,
                slices => slices?,
            };
        }
        Ok(())
    }

    fn slices_of(&self, Feeder { pass, numbering, .. }: &Feeder, scene: &mut Scene) -> Result<Option<Slices>> {
        let from = &scene.nodes[pass.from];
        let (Some(leaf), None | Some(Some(_))) = (&from.leaf, numbering.as_ref().map(Numbering::runs)) else {
            return Ok(None);
        };
        let by_group = numbering.iter().filter_map(Numbering::runs).flat_map(|runs| runs.ends.iter());
        let runs = Runs::numbered(leaf.cells().ends.iter().merge(by_group).copied().dedup().collect());
        let count_max = from.rows() / scene.thresholds().shrink(SLICE_ROWS_MIN);
        if runs.count() > count_max {
            return Ok(None);
        }
        let (own, links) = (Numbering::of_runs(scene.fresh.column(Type::Int8), runs.clone()), pass.links());
        let way = Way { view: View::Before, links: &links, numbering: Some(&own) };
        let keys = Vec::from_iter(self.keys.iter().copied().filter(|_| numbering.is_none()).chain([own.name]));
        let (all, places) = (Marks::all(from), Vec::from_iter(0..self.measures.len()));
        let tables = self.add_up(pass, Picked::Marked(&all), way, (&keys, &places), Inputs::new(), scene)?;
        let measures: Columns = self.measures.iter().map(|(column, _)| *column).collect();
        let table = joined(tables, &keys.iter().chain(&measures).copied().collect());
        if !(1..=count_max).contains(&table.rows) {
            return Ok(None);
        }
        let (slices, mut order) = (table.numbers(own.name), Vec::from_iter(0..table.rows as u32));
        order.sort_by_key(|row| slices[*row as usize]);
        let (table, slices) = (table.take(&order), lanes::take(&slices, &order, 0));
        let groups = match numbering.as_ref().and_then(Numbering::runs) {
            Some(groups) => {
                let group = |slice: &u32| groups.codes[groups.run_at(runs.rows_of(*slice as usize).start, 0)];
                slices.iter().map(group).collect()
            }
            None => look_up(&self.index, &table, &self.keys),
        };
        let starts = (0..=runs.count() as u32).map(|slice| slices.partition_point(|own| *own < slice) as u32).collect();
        Ok(Some(Slices { runs, starts, table: table.project(&measures), groups }))
    }
}

impl Slices {
    /// None if no slice is marked whole.
    pub fn of(&self, marks: &Marks) -> Option<Sliced> {
        let (_, marked) = marks.parts().next().filter(|(_, rows)| rows.count >= rows.ranges_max() * RANGE_ROWS_MIN)?;
        let (mut rows, mut covered, mut next) = (vec![], vec![], 0);
        for range in marked.ranges() {
            let first = self.runs.run_at(range.start, next);
            next = self.runs.run_at(range.end - 1, first);
            let first = first + usize::from(self.runs.rows_of(first).start < range.start);
            let end = next + usize::from(self.runs.rows_of(next).end == range.end);
            if first < end {
                rows.extend(self.starts[first]..self.starts[end]);
                covered.push(self.runs.rows_of(first).start..self.runs.rows_of(end - 1).end);
            }
        }
        let rest = match covered.iter().map(|rows| rows.len()).sum::<usize>() {
            0 => return None,
            count if count == marked.count => RowSet::default(),
            _ => marked.without(&RowSet::of_ranges(covered)),
        };
        Some(Sliced { rows, rest: Marks::from_iter([rest]) })
    }

    /// These measures of them, and their groups.
    pub fn partials(&self, sliced: &Sliced, measures: &Columns) -> (Table, Vec<u32>) {
        (self.table.project(measures).take(&sliced.rows), lanes::take(&self.groups, &sliced.rows, 0).into())
    }

    pub fn size_bytes(&self) -> usize {
        self.table.size_bytes() + size_of_val(&self.groups[..]) + 3 * size_of_val(&self.starts[..])
    }
}
