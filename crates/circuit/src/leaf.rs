//! A copy of stored terms, in the order that suits the one pass which reads them.
//!
//! Segments lie in the order that suits a capture's making: mostly by customer. So the terms of one price are in every strip, and a kernel
//! looks that price up for each. A leaf is sorted by the columns that lead to edits, and then by group:
//!
//! ```text
//! scheme, outlet    1 butter           │ 1 cheddar         │ 2 butter     the cells, as runs of one small dimension
//! group             0   1   4   7   9  │ 0   2   4   9     │ 11  12  15   ascending in each
//! litres            …                                                     packed
//! ```
//!
//! A changed price then marks whole cells, which are found without reading a term. What a cell decides is computed once for it.
//! Other dimensions keep their codes, and a large one that may be edited gets an index from its rows to their strips.

use algebra::{Edits, Plan, SortKey, Thresholds, Vary};
use arrow::buffer::ScalarBuffer;
use exact::{Column, Columns, Expr, Result, Type, Value, Vector, lanes};
use itertools::Itertools;
use term_executor::factored::{Codes, Dimension, Frame, Runs, StoredColumn, Table};

use crate::node::{Kind, Node, packed_bytes};
use crate::pass::Pass;
use crate::scene::{Scene, View, number_vector};
use crate::tables::{columns_of, joined, tidied};
use crate::values::stably_by;

/// Fewer terms are run whole in about the time that it takes to find some.
const SORTED_ROWS_MIN: usize = 1 << 11;
/// While it is sorted, a term takes so many bytes, and four more for each dimension.
const SORTING_BYTES: usize = 40;
/// Cells keep so many terms on average with all columns that lead to one edit, and so many with only some of them.
const CELL_ROWS_MIN: usize = 32;
const SPLIT_CELL_ROWS_MIN: usize = 256;
/// Groups of so many terms are added up a cell at a time, so it is their parts of the cells that must stay long.
const LONG_GROUP_ROWS_MIN: usize = 256;
/// Cells are counted in a sample of one term in so many.
const SAMPLED_ONE_IN: usize = 8;
/// Segments are not copied unless that makes their cells so many times longer.
const GAIN_MIN: usize = 2;

pub struct Leaf {
    rows: usize,
    /// Some of its columns are also in a dimension.
    cells: (Runs, Table),
    dimensions: Vec<(Codes, Table)>,
    stored: Vec<(Column, StoredColumn)>,
    /// Those that are made of no integers.
    loose: Vec<(Column, Vector)>,
    /// Each with the terms' columns that it reads.
    varies: Vec<(Vary, Columns)>,
}

/// A leaf, and where its rows came from.
pub struct Sorted {
    pub leaf: Leaf,
    /// By row, its former number.
    pub numbers: ScalarBuffer<u32>,
    /// By row, a number that ascends, and changes with those of the cells' columns that decide the groups.
    pub leading: ScalarBuffer<u32>,
}

/// The terms as they lie, in all parts.
struct Unsorted<'a> {
    frames: Vec<Frame>,
    /// Only the dimensions. Other columns are wide, and are read one at a time.
    factors: Table,
    scene: &'a Scene<'a>,
}

impl Leaf {
    /// For a pass into groups with these keys. `groups` has each row's, by its number, and how many there are. None if it would not pay.
    pub fn sort(
        pass: &Pass,
        keys: &[Column],
        groups: Option<(&[u32], usize)>,
        scene: &Scene,
    ) -> Result<Option<Sorted>> {
        let (from, thresholds) = (&scene.nodes[pass.from], scene.thresholds());
        if !matches!(from.kind, Kind::Terms) || from.rows() < thresholds.shrink(SORTED_ROWS_MIN) {
            return Ok(None);
        }
        let varies = Vec::from_iter(pass.steps.iter().filter_map(|step| match &step.operator {
            Plan::Vary { vary, .. } => Some((Vary::clone(vary), pass.source_of(vary.reads().collect(), from))),
            _ => None,
        }));
        let edited: Columns = varies.iter().flat_map(|(_, read)| read).copied().collect();
        let Some(terms) = Unsorted::of(pass, &edited, scene)? else { return Ok(None) };
        let numbers = crate::marks::Marks::all(from).rows(from);
        let groups = groups.map(|(groups, count)| (lanes::take(groups, &numbers, 0), count));
        let (whole, partly) = leading_to_edits(pass, &varies, from);
        let mut chosen = terms.choose(&whole, &partly, groups.as_ref(), thresholds)?;
        let deciding = pass.source_of(keys.iter().copied().collect(), from);
        chosen.sort_by_key(|column| !deciding.contains(column));

        let classes = terms.table(&chosen.iter().copied().collect(), None)?.classes(&chosen.iter().copied().collect());
        let ranked = classes.keys.order(&Vec::from_iter(chosen.iter().copied().map(SortKey::ascending)))?;
        let mut ranks = vec![0; ranked.len()];
        (0..).zip(&ranked).for_each(|(rank, class)| ranks[*class as usize] = rank);
        let cells = lanes::take(&ranks, &classes.all_ids(), 0);
        let by_group = groups.as_ref().map(|(groups, count)| stably_by(groups, *count, None));
        let order = stably_by(&cells, ranked.len(), by_group.as_deref());
        drop(by_group);
        let runs = Runs::of_codes(&lanes::take(&cells, &order, 0));
        if from.table.is_none() {
            let sorted = groups.as_ref().map_or(0, |(groups, _)| changes(&lanes::take(groups, &order, 0)));
            let unsorted = groups.as_ref().map_or(0, |(groups, _)| changes(groups));
            if changes(&cells) + unsorted < (runs.count() + sorted) * GAIN_MIN && changes(&cells) < runs.count() * 16 {
                return Ok(None);
            }
        }
        drop((cells, groups));

        let table = classes.keys.take(&lanes::take(&ranked, &runs.codes, 0));
        let leading = table.classes(&chosen.iter().copied().filter(|column| deciding.contains(column)).collect());
        let leading = Runs::of_codes(&leading.all_ids());
        let leading = Runs::numbered(lanes::take(&runs.ends, &lanes::map(&leading.ends, |end| end - 1), 0)).expand();
        let (rows, cells) = (order.len(), (Runs::numbered(runs.ends), table));
        let mut leaf = Leaf { rows, cells, dimensions: vec![], stored: vec![], loose: vec![], varies };
        leaf.fill(&terms, &order, &whole.iter().flatten().copied().collect(), from)?;
        Ok(Some(Sorted { leaf, numbers: lanes::take(&numbers, &order, 0), leading }))
    }

    /// Takes in the columns that the cells lack. `sought` are those by which rows may be looked for.
    fn fill(&mut self, terms: &Unsorted, order: &[u32], sought: &Columns, from: &Node) -> Result<()> {
        let (runs, cells) = &mut self.cells;
        let firsts = Vec::from_iter((0..runs.count()).map(|cell| runs.rows_of(cell).start as u32));
        for Dimension { codes, table, .. } in &terms.factors.dimensions {
            let (columns, codes) = (columns_of(table), lanes::take(codes, order, 0));
            let by_cell = lanes::take(&codes, &firsts, 0);
            if lanes::repeated(&by_cell, &runs.ends) == codes {
                *cells = cells.project(&(&columns_of(cells) - &columns));
                cells.attach(by_cell, table.clone());
            } else {
                let is_sought = !(&(&columns & sought) - &columns_of(cells)).is_empty();
                self.dimensions.push((Codes::to_keep(&codes, is_sought, terms.scene.thresholds()), table.clone()));
            }
        }
        *cells = tidied(Table { distinct: false, ..cells.clone() });
        for &column in from.columns.iter().filter(|column| !cells.has(**column) && !terms.factors.has(**column)) {
            let values = terms.table(&[column].into(), Some(order))?.vector(column);
            match StoredColumn::of(&values) {
                Some(stored) => self.stored.push((column, stored)),
                None => self.loose.push((column, values)),
            }
        }
        Ok(())
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Those of the columns that it has, as suits these edits.
    pub fn frame(&self, columns: &Columns, edits: &Edits) -> Frame {
        let (mut frame, (runs, cells)) = (Frame::new(self.rows), &self.cells);
        let mut by_cell = columns & &columns_of(cells);
        // A statement is computed once for each row of a dimension, if that has all that it reads.
        for (_, read) in self.varies.iter().filter(|(vary, _)| edits.at(vary).next().is_some()) {
            let read = read & columns;
            for (_, table) in &self.dimensions {
                if read.iter().any(|column| table.has(*column) && !cells.has(*column)) {
                    by_cell.retain(|column| !(read.contains(column) && table.has(*column)));
                }
            }
        }
        if !by_cell.is_empty() {
            frame.add_dimension(runs.clone().into(), cells.project(&by_cell));
        }
        let others = columns - &by_cell;
        for (codes, table) in &self.dimensions {
            if others.iter().any(|column| table.has(*column)) {
                frame.add_dimension(codes.clone(), table.project(&others));
            }
        }
        for (column, stored) in self.stored.iter().filter(|(column, _)| columns.contains(column)) {
            frame.add_stored(*column, stored);
        }
        for (column, values) in self.loose.iter().filter(|(column, _)| columns.contains(column)) {
            frame.add_vector(*column, values.clone());
        }
        frame
    }

    pub fn size_bytes(&self) -> usize {
        let cells = Codes::from(self.cells.0.clone()).size_bytes() + self.cells.1.size_bytes();
        let dimensions = self.dimensions.iter().map(|(codes, table)| codes.size_bytes() + table.size_bytes());
        let stored = self.stored.iter().map(|(_, stored)| packed_bytes(stored));
        cells + dimensions.chain(stored).chain(self.loose.iter().map(|(_, own)| own.size_bytes())).sum::<usize>()
    }
}

/// How often a number differs from the one before.
fn changes(numbers: &[u32]) -> usize {
    lanes::test_pairs(&numbers[1..], &numbers[..numbers.len() - 1], |a, b| a != b).count_set_bits()
}

/// The terms' columns that each `Vary` and the keys of each join read, and single ones that may bear on what a scenario marks.
fn leading_to_edits(pass: &Pass, varies: &[(Vary, Columns)], from: &Node) -> (Vec<Columns>, Columns) {
    let mut whole = Vec::from_iter(varies.iter().map(|(_, read)| read.clone()));
    let mut partly = Columns::new();
    for step in &pass.steps {
        let tests = step.operator.exprs().into_iter().filter(|expr| step.probe.is_some() || expr.has_parameter());
        partly.extend(pass.source_of(tests.flat_map(Expr::columns).collect(), from));
        let keys = step.probe.iter().flat_map(|probe| &probe.keys).flat_map(|key| key.left.columns());
        whole.push(pass.source_of(keys.collect(), from));
    }
    whole.retain(|columns| !columns.is_empty());
    partly.extend(whole.iter().flatten());
    (whole, partly)
}

impl<'a> Unsorted<'a> {
    /// None if there is no room to sort them, or if segments find one of the `edited` columns' values sooner than a leaf would.
    fn of(pass: &Pass, edited: &Columns, scene: &'a Scene<'a>) -> Result<Option<Unsorted<'a>>> {
        let from = &scene.nodes[pass.from];
        let all = from.columns.iter().copied().collect();
        let frames = (0..from.parts.len()).map(|part| scene.frame(pass.from, part, View::Before, &all));
        let frames = frames.collect::<Result<Vec<_>>>()?;
        let largest = frames.iter().max_by_key(|frame| frame.live_rows()).expect("it has rows");
        let shape = Vec::from_iter(largest.dimensions.iter().map(|(_, table)| columns_of(table)));
        if from.rows() * (SORTING_BYTES + 4 * shape.len()) > scene.runner.limits.memory_bytes
            || edited.iter().any(|column| largest.is_load_ordered(*column))
        {
            return Ok(None);
        }
        let mut terms = Unsorted { frames, factors: Table::new(from.rows()), scene };
        for columns in shape {
            let mut own = tidied(terms.read(&columns)?);
            terms.factors.dimensions.append(&mut own.dimensions);
        }
        Ok(Some(terms))
    }

    fn read(&self, columns: &Columns) -> Result<Table> {
        governor::checkpoint();
        let tables = self.frames.iter().map(|frame| self.scene.runner.settled(frame.clone(), columns));
        Ok(joined(tables.collect::<Result<_>>()?, columns))
    }

    /// These columns of some rows, or of all.
    fn table(&self, columns: &Columns, rows: Option<&[u32]>) -> Result<Table> {
        let some = |table: Table| rows.map_or_else(|| table.clone(), |rows| table.take(rows));
        let mut table = some(self.factors.project(columns));
        for &column in columns.iter().filter(|column| !self.factors.has(**column)) {
            table.merge(some(self.read(&[column].into())?));
        }
        Ok(Table { distinct: false, ..table })
    }

    /// The columns that make the cells, in the order in which they are sorted by. Those with the fewest values come first.
    fn choose(
        &self,
        whole: &[Columns],
        partly: &Columns,
        groups: Option<&(ScalarBuffer<u32>, usize)>,
        thresholds: Thresholds,
    ) -> Result<Vec<Column>> {
        let (rows, one_in) = (self.factors.rows, thresholds.shrink(SAMPLED_ONE_IN));
        let scattered = |start: usize| start + (Value::Int(start as i64).stable_hash() % one_in as u64) as usize;
        let sampled = (0..rows).step_by(one_in).map(scattered).filter(|row| *row < rows);
        let sampled = Vec::from_iter(sampled.map(|row| row as u32));
        let (mut sample, mut taken) = (tidied(self.table(partly, Some(&sampled))?), Columns::new());
        if let Some((groups, _)) = groups.filter(|(_, count)| count * thresholds.shrink(LONG_GROUP_ROWS_MIN) <= rows) {
            let name = Column { id: u32::MAX, ty: Type::Int8 };
            sample.columns.push((name, number_vector(&lanes::take(groups, &sampled, 0))));
            taken.insert(name);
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
