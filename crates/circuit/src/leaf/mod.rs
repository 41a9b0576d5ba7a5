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
//!
//! A large dimension is dear to read: a join is made for each of its rows, and each term then misses the cache. Yet a scenario that edits
//! only plans needs nothing of 50,000 customers but their 200 plans. So the columns that lead to one edit also get a narrow dimension of
//! their own, a *shortcut*, which serves a run that reads no others of the large one.

mod moves;
mod unsorted;

use algebra::{Plan, Vary};
use arrow::buffer::ScalarBuffer;
use exact::{Column, Columns, Expr, Result, Vector, lanes};
use itertools::Itertools;
use term_executor::factored::{Codes, Dimension, Frame, Runs, StoredColumn, Table};

use self::moves::Moves;
use self::unsorted::Unsorted;
use crate::marks::Marks;
use crate::node::{Kind, Node, packed_bytes};
use crate::pass::Pass;
use crate::rule::Rule;
use crate::scene::{Scene, View};
use crate::tables::{columns_of, tidied};

/// Fewer terms are run whole in about the time that it takes to find some.
const SORTED_ROWS_MIN: usize = 1 << 11;
/// While it is sorted, a term takes so many more bytes.
const SORTING_BYTES: usize = 20;
/// Within a cell, neighbouring groups are not told apart if that would leave fewer terms to each key.
const KEY_ROWS_MIN: usize = 8;
/// So many values stay in the cache while they go to their places.
const BUCKET_ROWS: usize = 1 << 15;
/// Segments are not copied unless that makes their cells so many times longer.
const GAIN_MIN: usize = 2;
/// A dimension of so many rows gets a shortcut that has so many times fewer.
const LARGE_DIMENSION_ROWS_MIN: usize = 1 << 11;
const SHORTCUT_GAIN_MIN: usize = 16;

pub struct Leaf {
    rows: usize,
    /// Some of its columns are also in a dimension.
    cells: (Runs, Table),
    dimensions: Vec<(Codes, Table)>,
    shortcuts: Vec<(Codes, Table)>,
    stored: Vec<(Column, StoredColumn)>,
    /// Those that are made of no integers.
    loose: Vec<(Column, Vector)>,
    /// Each with the terms' columns that it reads.
    varies: Vec<(Vary, Columns)>,
}

/// A leaf, and where its rows came from.
pub struct Sorted {
    pub leaf: Leaf,
    moves: Moves,
    /// The numbers of the rows that were not masked, if any were.
    live: Option<Vec<u32>>,
    /// Numbered runs of the rows that agree in those of the cells' columns that decide the groups.
    pub leading: Runs,
}

impl Sorted {
    /// By row, from values by former number.
    pub fn moved(&self, values: &[u32]) -> ScalarBuffer<u32> {
        self.live
            .as_ref()
            .map_or_else(|| self.moves.apply(values), |live| self.moves.apply(&lanes::take(values, live, 0)))
    }
}

impl Leaf {
    /// For a pass into groups with these keys. `groups` has each row's, by its number, and how many there are. Rows whose number in
    /// `dropped` is not zero come last. None if it would not pay.
    pub fn sort(
        pass: &Pass,
        keys: &[Column],
        groups: Option<(&[u32], usize)>,
        dropped: Option<&[u32]>,
        scene: &Scene,
    ) -> Result<Option<Sorted>> {
        let (from, thresholds) = (&scene.nodes[pass.from], scene.thresholds());
        let rows = thresholds.shrink(SORTED_ROWS_MIN)..=scene.runner.limits.memory_bytes / SORTING_BYTES;
        if !matches!(from.kind, Kind::Terms) || !rows.contains(&from.rows()) {
            return Ok(None);
        }
        let varies = Vec::from_iter(pass.steps.iter().filter_map(|step| match &step.operator {
            Plan::Vary { vary, .. } => Some((Vary::clone(vary), pass.source_of(vary.reads().collect(), from))),
            _ => None,
        }));
        let terms = Unsorted::of(pass.from, scene)?;
        let (whole, partly) = leading_to_edits(pass, &varies, from);
        let mut chosen = terms.choose(&whole, &partly, groups)?;
        let deciding = pass.source_of(keys.iter().copied().collect(), from);
        chosen.sort_by_key(|column| !deciding.contains(column));
        let (mut cells, mut ranked) = terms.cells(&chosen)?;

        let live = (from.rows() < from.end()).then(|| Marks::all(from).rows(from));
        if let Some(dropped) = dropped {
            let (of_live, count) = (live.as_ref().map(|live| lanes::take(dropped, live, 0)), ranked.rows as u32);
            let later = move |cell: u32, verdict: u32| cell + u32::from(verdict != 0) * count;
            cells = lanes::map_pairs(&cells, of_live.as_deref().unwrap_or(dropped), later);
            ranked = ranked.take(&Vec::from_iter((0..count).chain(0..count)));
        }
        let of_live = groups.zip(live.as_ref()).map(|((groups, _), live)| lanes::take(groups, live, 0));
        let groups = groups.map(|(groups, count)| (of_live.as_deref().unwrap_or(groups), count));
        let (keys, count) = groups.map_or((cells.clone(), ranked.rows), |(groups, count)| {
            let room = (from.rows() / thresholds.shrink(KEY_ROWS_MIN) / ranked.rows).max(1);
            let shift = count.div_ceil(room).next_power_of_two().ilog2();
            let radix = ((count - 1) >> shift) as u32 + 1;
            let key = move |cell: u32, group: u32| cell * radix + (group >> shift);
            (lanes::map_pairs(&cells, groups, key), ranked.rows * radix as usize)
        });
        let moves = Moves::sorting(&keys, count, thresholds.shrink(BUCKET_ROWS));
        let runs = Runs::of_codes(&moves.apply(&cells));
        if from.table.is_none()
            && stretches(&cells) < runs.count() * GAIN_MIN
            && stretches(&keys) < stretches(&moves.apply(&keys)) * GAIN_MIN
        {
            return Ok(None);
        }
        drop((cells, keys));

        let table = Table { distinct: false, ..ranked.take(&runs.codes) };
        let leading = table.classes(&chosen.iter().copied().filter(|column| deciding.contains(column)).collect());
        let lasts = lanes::map(&Runs::of_codes(&leading.all_ids()).ends, |end| end - 1);
        let leading = Runs::numbered(lanes::take(&runs.ends, &lasts, 0));
        let (rows, cells) = (from.rows(), (Runs::numbered(runs.ends), table));
        let mut leaf =
            Leaf { rows, cells, dimensions: vec![], shortcuts: vec![], stored: vec![], loose: vec![], varies };
        let unlinked = pass.steps.iter().filter_map(|step| step.probe.as_ref()).filter(|probe| probe.link.is_none());
        let keys =
            unlinked.map(|probe| pass.source_of(probe.keys.iter().flat_map(|key| key.left.columns()).collect(), from));
        let together = Vec::from_iter(keys.chain(leaf.varies.iter().map(|(_, read)| read.clone())));
        leaf.fill(&terms, &moves, (&whole.iter().flatten().copied().collect(), &together), from)?;
        Ok(Some(Sorted { leaf, moves, live, leading }))
    }

    /// Takes in the columns that the cells lack. `sought` are those by which rows may be looked for, and some are read `together`.
    fn fill(
        &mut self,
        terms: &Unsorted,
        moves: &Moves,
        (sought, together): (&Columns, &[Columns]),
        from: &Node,
    ) -> Result<()> {
        let (runs, cells) = &mut self.cells;
        let firsts = Vec::from_iter((0..runs.count()).map(|cell| runs.rows_of(cell).start as u32));
        let (mut factored, thresholds) = (Columns::new(), terms.scene.thresholds());
        for columns in terms.shape() {
            for Dimension { codes, table, .. } in tidied(terms.read(&columns)?).dimensions {
                let (columns, codes) = (columns_of(&table), moves.apply(&codes));
                let by_cell = lanes::take(&codes, &firsts, 0);
                if stretches(&codes) <= runs.count() && lanes::repeated(&by_cell, &runs.ends) == codes {
                    *cells = cells.project(&(&columns_of(cells) - &columns));
                    cells.attach(by_cell, table);
                } else {
                    let is_sought = !(&(&columns & sought) - &columns_of(cells)).is_empty();
                    let kept = Codes::to_keep(&codes, is_sought, thresholds);
                    // Runs are looked up once each.
                    if kept.runs().is_none() && table.rows >= thresholds.shrink(LARGE_DIMENSION_ROWS_MIN) {
                        let parts = together.iter().map(|own| own & &columns).filter(|own| !cells.has_all(own));
                        for classes in parts.unique().map(|own| table.classes(&own)) {
                            if classes.keys.rows * thresholds.shrink(SHORTCUT_GAIN_MIN) < table.rows {
                                let codes = Codes::to_keep(&classes.ids_of(&codes), is_sought, thresholds);
                                self.shortcuts.push((codes, classes.keys));
                            }
                        }
                    }
                    self.dimensions.push((kept, table));
                }
                factored.extend(columns);
            }
        }
        *cells = tidied(Table { distinct: false, ..cells.clone() });
        for &column in from.columns.iter().filter(|column| !cells.has(**column) && !factored.contains(column)) {
            match terms.moved(column, moves)? {
                Ok(mut stored) => {
                    if stored.is_simple() && sought.contains(&column) && terms.is_an_id(column) {
                        stored.values = stored.values.indexed();
                    }
                    self.stored.push((column, stored));
                }
                Err(values) => self.loose.push((column, values)),
            }
        }
        Ok(())
    }

    pub fn cells(&self) -> &Runs {
        &self.cells.0
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Those of the columns that it has, as suits the edits of this view.
    pub fn frame(&self, columns: &Columns, view: View, scene: &Scene) -> Frame {
        let (mut frame, (runs, cells)) = (Frame::new(self.rows), &self.cells);
        let mut by_cell = columns & &columns_of(cells);
        // A statement is computed once for each row of a dimension, if that has all that it reads.
        for (_, read) in self.varies.iter().filter(|(vary, _)| scene.edits(view).at(vary).next().is_some()) {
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
        for dimension in &self.dimensions {
            let read: Columns = others.iter().copied().filter(|column| dimension.1.has(*column)).collect();
            if !read.is_empty() {
                let shortcuts = self.shortcuts.iter().filter(|(_, table)| table.has_all(&read));
                let shortcut = shortcuts.min_by_key(|(_, table)| table.rows).inspect(|_| scene.note(Rule::Shortcut));
                let (codes, table) = shortcut.unwrap_or(dimension);
                frame.add_dimension(codes.clone(), table.project(&read));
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
        let dimensions =
            self.dimensions.iter().chain(&self.shortcuts).map(|(codes, table)| codes.size_bytes() + table.size_bytes());
        let stored = self.stored.iter().map(|(_, stored)| packed_bytes(stored));
        cells + dimensions.chain(stored).chain(self.loose.iter().map(|(_, own)| own.size_bytes())).sum::<usize>()
    }
}

/// How many stretches of equal numbers there are.
fn stretches(numbers: &[u32]) -> usize {
    1 + lanes::test_pairs(&numbers[1..], &numbers[..numbers.len() - 1], |a, b| a != b).count_set_bits()
}

/// The terms' columns that each `Vary` reads, each join, and each join's keys, and single ones that may bear on what a scenario marks.
fn leading_to_edits(pass: &Pass, varies: &[(Vary, Columns)], from: &Node) -> (Vec<Columns>, Columns) {
    let mut whole = Vec::from_iter(varies.iter().map(|(_, read)| read.clone()));
    let mut partly = Columns::new();
    for step in &pass.steps {
        let tests = step.operator.exprs().into_iter().filter(|expr| step.probe.is_some() || expr.has_parameter());
        let tested = pass.source_of(tests.flat_map(Expr::columns).collect(), from);
        if step.probe.as_ref().is_some_and(|probe| !probe.rest.is_empty()) {
            whole.push(tested.clone());
        }
        partly.extend(tested);
        let keys = step.probe.iter().flat_map(|probe| &probe.keys).flat_map(|key| key.left.columns());
        whole.push(pass.source_of(keys.collect(), from));
    }
    whole.retain(|columns| !columns.is_empty());
    partly.extend(whole.iter().flatten());
    (whole, partly)
}
