//! Terms as they lie in their segments, and the choice of an order for them. They are read a part and a column at a time.

use algebra::SortKey;
use arrow::buffer::ScalarBuffer;
use exact::{Column, Columns, Data, Result, Vector, lanes};
use itertools::Itertools;
use term_executor::factored::{Frame, RowSet, StoredColumn, Table};

use super::moves::Moves;
use crate::marks::Marks;
use crate::node::{Node, NodeId};
use crate::scene::{Scene, View, number_vector};
use crate::tables::{columns_of, joined, tidied};

/// Cells keep so many terms on average with all columns that lead to one edit, and so many with only some of them.
const CELL_ROWS_MIN: usize = 64;
const SPLIT_CELL_ROWS_MIN: usize = 256;
/// Groups of so many terms are added up a cell at a time, so it is their parts of the cells that must stay long.
const LONG_GROUP_ROWS_MIN: usize = 256;
/// Cells are counted in a sample of one term in so many.
const SAMPLED_ONE_IN: usize = 16;
/// So many values are packed at a time.
const PACKED_ROWS: usize = 1 << 14;

pub struct Unsorted<'a> {
    from: &'a Node,
    /// By part.
    frames: Vec<Frame>,
    pub scene: &'a Scene<'a>,
}

impl<'a> Unsorted<'a> {
    pub fn of(id: NodeId, scene: &'a Scene<'a>) -> Result<Unsorted<'a>> {
        let from = &scene.nodes[id];
        let all = from.columns.iter().copied().collect();
        let frames = (0..from.parts.len()).map(|part| scene.frame(id, part, View::Before, &all));
        Ok(Unsorted { from, frames: frames.collect::<Result<_>>()?, scene })
    }

    fn largest(&self) -> &Frame {
        self.frames.iter().max_by_key(|frame| frame.live_rows()).expect("it has rows")
    }

    /// The columns of each dimension.
    pub fn shape(&self) -> Vec<Columns> {
        self.largest().dimensions.iter().map(|(_, table)| columns_of(table)).collect()
    }

    /// Whether segments find a few of its values without reading the others.
    pub fn is_an_id(&self, column: Column) -> bool {
        self.largest().is_load_ordered(column)
    }

    fn parts(&self, columns: &Columns) -> impl Iterator<Item = Result<Table>> {
        self.frames
            .iter()
            .filter(|it| it.live_rows() > 0)
            .map(|frame| self.scene.runner.settled(frame.clone(), columns))
    }

    pub fn read(&self, columns: &Columns) -> Result<Table> {
        Ok(joined(self.parts(columns).collect::<Result<_>>()?, columns))
    }

    /// A column in the new order: packed, or else as it is.
    pub fn moved(&self, column: Column, moves: &Moves) -> Result<std::result::Result<StoredColumn, Vector>> {
        // Most have a range of 32 bits, so that their low bits tell all.
        let (mut lows, mut least, mut most) = (Vec::with_capacity(self.from.rows()), i64::MAX, i64::MIN);
        for part in self.parts(&[column].into()) {
            let Vector { data: Data::Narrow { values, min, max }, nulls: None, .. } = part?.vector(column) else {
                break;
            };
            (least, most) = (least.min(min), most.max(max));
            lows.extend(values.iter().map(|value| *value as u32));
        }
        if lows.len() < self.from.rows() || most.abs_diff(least) > u32::MAX.into() {
            let values = moves.vector(&self.read(&[column].into())?.vector(column));
            return Ok(StoredColumn::of([values.clone()], column.ty).ok_or(values));
        }
        let whole = |lows: &[u32]| lanes::map(lows, move |low| least + i64::from(low.wrapping_sub(least as u32)));
        let moved = moves.apply(&lows);
        let pieces = moved.chunks(PACKED_ROWS).map(|lows| Vector::narrow(whole(lows), column.ty, None));
        Ok(StoredColumn::of(pieces, column.ty).ok_or_else(|| Vector::narrow(whole(&moved), column.ty, None)))
    }

    /// Each row's place among the combinations of these columns, and those in their order. There may be some that no row has.
    pub fn cells(&self, keys: &[Column]) -> Result<(ScalarBuffer<u32>, Table)> {
        let columns = keys.iter().copied().collect();
        let (mut cells, mut tables, mut count) = (Vec::with_capacity(self.from.rows()), vec![], 0);
        for part in self.parts(&columns) {
            let classes = Table { distinct: false, ..part? }.classes(&columns);
            cells.extend(classes.all_ids().iter().map(|class| count + class));
            count += classes.keys.rows as u32;
            tables.push(classes.keys);
        }
        let classes = Table { distinct: false, ..joined(tables, &columns) }.classes(&columns);
        let ranked = classes.keys.order(&Vec::from_iter(keys.iter().copied().map(SortKey::ascending)))?;
        let mut ranks = vec![0; ranked.len()];
        (0..).zip(&ranked).for_each(|(rank, class)| ranks[*class as usize] = rank);
        Ok((lanes::take(&lanes::take(&ranks, &classes.all_ids(), 0), &cells, 0), classes.keys.take(&ranked)))
    }

    /// The columns that make the cells, in the order in which they are sorted by. Those with the fewest values come first.
    pub fn choose(&self, whole: &[Columns], partly: &Columns, groups: Option<(&[u32], usize)>) -> Result<Vec<Column>> {
        let (rows, thresholds) = (self.from.rows(), self.scene.thresholds());
        let one_in = thresholds.shrink(SAMPLED_ONE_IN);
        let scattered = |start: usize| start + (start.wrapping_mul(0x9E37_79B9) >> 16) % one_in;
        let some = |frame: &Frame| {
            RowSet::of_rows((0..frame.rows).step_by(one_in).map(|start| scattered(start) as u32)).and(&frame.live())
        };
        let sampled = Marks::from_iter(self.frames.iter().map(some));
        let read =
            |(part, rows): (usize, &RowSet)| self.scene.runner.settled(self.frames[part].only(rows.clone()), partly);
        let sample = joined(sampled.parts().map(read).collect::<Result<_>>()?, partly);
        let (mut sample, mut taken) = (tidied(Table { distinct: false, ..sample }), Columns::new());
        if let Some((groups, _)) = groups.filter(|(_, count)| count * thresholds.shrink(LONG_GROUP_ROWS_MIN) <= rows) {
            sample.columns.push((self.from.number, number_vector(&lanes::take(groups, &sampled.rows(self.from), 0))));
            taken.insert(self.from.number);
        }
        let cells = |columns: &Columns| sample.classes(columns).keys.rows;
        let fewest_first = |sets: Vec<Columns>| sets.into_iter().map(|own| (cells(&own), own)).sorted();
        let singles = Vec::from_iter(partly.iter().map(|column| Columns::from([*column])));
        let mut chosen = vec![];
        for (sets, rows_min) in [(whole.to_vec(), CELL_ROWS_MIN), (singles, SPLIT_CELL_ROWS_MIN)] {
            let cells_max = rows / thresholds.shrink(rows_min);
            for (_, columns) in fewest_first(sets).take_while(|(count, _)| *count <= cells_max) {
                let more = &taken | &columns;
                if more != taken && cells(&more) <= cells_max {
                    chosen.extend((&more - &taken).into_iter().sorted_by_cached_key(|own| cells(&[*own].into())));
                    taken = more;
                }
            }
        }
        Ok(chosen)
    }
}
