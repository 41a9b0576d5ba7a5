//! Groups of a product's pairs, by a key of each side, in one kernel.
//!
//! "Each customer's bill under each plan" has a pair for each month and plan, and a group for each customer and plan. No
//! pair is written to memory. A tile has the rows of the small side, the *points*, a few times over, and they stay there.
//! Each such turn gets the values of one row of the large side, a *term*, and is added to its customer's groups in vectors:
//!
//! ```text
//! plan       a  b  c │ a  b  c │ a  b  c
//! seconds   70 70 70 │ 20 20 20 │ 45 45 45
//! customer   1       │ 1       │ 2             groups   1a 1b 1c │ 2a 2b 2c
//! ```
//!
//! The chunk that comes of it has only the pairs of each key range's last term, and those stand for the groups.

use std::ops::Range;

use exact::{Column, Definition, Engine, Floats, Kernel, Result, TILE_ROWS, Ties, Totals, Type, lanes};
use itertools::Itertools;

use super::partitions::Grouping;
use super::{Chunk, Codes, Frame, FrameOperator, Scan, row_vector};
use crate::aggregate::with_doubts;
use crate::context::Trace;
use crate::integers::Integers;
use crate::runs::Runs;
use crate::strips::RowSet;

/// A kernel gives up once more of a chunk's pairs are doubtful than one in so many.
const PAIRS_A_DOUBT: usize = 100;
/// The name by which a doubtful pair knows its group. No plan has so many columns.
const GROUP: Column = Column { id: u32::MAX / 2, ty: Type::Int8 };

/// A kernel for a frame's steps, up to and with such a grouping.
pub(super) struct Paired {
    /// The place of that step.
    pub step: usize,
    /// How many points there are.
    width: usize,
    ties: Ties,
    totals: Totals,
    of_terms: Vec<(Column, Floats)>,
    of_points: Vec<(Column, Floats)>,
}

/// The terms of a chunk.
#[derive(Default)]
struct Terms {
    numbers: Vec<usize>,
    /// For each, the group of its pair with the first point.
    first_groups: Vec<usize>,
    /// For each key range, the pairs of its last term.
    lasts: Vec<Range<usize>>,
}

impl Frame {
    /// Its first step that is not plain, if that groups a product by key ranges and points. With the number of points.
    fn paired_grouping(&self) -> Option<(usize, &Grouping, usize)> {
        let step = self.steps.iter().position(|step| !step.is_plain())?;
        let FrameOperator::Group(grouping) = &self.steps[step] else { return None };
        Some((step, grouping, grouping.key_range.and(grouping.cycle_rows)?))
    }
}

impl Paired {
    /// None unless the frame has such a step, and floats can do all the work up to it.
    pub fn new(frame: &Frame, ties: Ties) -> Option<Paired> {
        let (step, grouping, width) = frame.paired_grouping()?;
        let (mut of_terms, mut of_points) = (vec![], vec![]);
        let mut define = |column: Column| {
            let Some((codes, table)) = frame.dimension_of(column).map(|own| &frame.dimensions[own]) else {
                return frame.derived(column);
            };
            let (side, floats) = match codes {
                Codes::Cycle(_) => (&mut of_points, table.floats(column)?),
                Codes::Runs(runs) => (&mut of_terms, table.floats(column)?.take(&by_term(runs, width)?.expand())),
                _ => return frame.derived(column),
            };
            let outline = floats.outline;
            side.push((column, floats));
            Some(Definition::Read(outline))
        };
        let mut kernel = Kernel::new(&mut define, ties);
        frame.steps[..step].iter().try_for_each(|step| step.compile(&mut kernel))?;
        let aggregates = Vec::from_iter(grouping.aggregates.iter().map(|(_, aggregate)| aggregate));
        let engine = Engine::MachineCode { rows: frame.live_rows() };
        let totals = kernel.into_totals_by_row(&aggregates, grouping.rows_max.div_ceil(width), engine)?;
        (0..aggregates.len()).all(|place| totals.has(place)).then_some(())?;
        Some(Paired { step, width, ties, totals, of_terms, of_points })
    }

    /// About how many pairs make a group.
    pub fn pairs_a_group(&self, frame: &Frame) -> usize {
        let key_ranges = frame.paired_grouping().and_then(|(_, grouping, _)| grouping.key_ranges(frame));
        key_ranges.map_or(1, |runs| runs.rows() / self.width / runs.count().max(1))
    }

    /// The groups of these rows, which are whole key ranges. None if they must be found row by row. A kernel that leaves
    /// too many pairs in doubt gives its place to one that settles ties, and that one to none.
    pub fn chunk<'a>(
        paired: &mut Option<Paired>,
        scan: &'a Scan,
        rows: &[Range<usize>],
        trace: &mut Trace,
    ) -> Result<Option<Chunk<'a>>> {
        while let Some(own) = paired {
            let (_, grouping, width) = scan.frame.paired_grouping().expect("it was compiled for that");
            let Some(terms) = grouping.key_ranges(&scan.frame).and_then(|runs| Terms::of(rows, runs, width)) else {
                break;
            };
            match own.add(&terms) {
                Some(doubtful) => {
                    trace.pairs_added += (terms.numbers.len() * width) as u64;
                    trace.doubtful_terms += doubtful.len() as u64;
                    return own.finish(scan, grouping, terms, doubtful).map(Some);
                }
                None if own.ties == Ties::Doubtful => *paired = Paired::new(&scan.frame, Ties::Settled),
                None => *paired = None,
            }
        }
        Ok(None)
    }

    /// Gives the rows of the doubtful pairs, each with its group. None if they are too many.
    fn add(&mut self, terms: &Terms) -> Option<Vec<(u32, u32)>> {
        let Paired { width, totals, of_terms, of_points, .. } = self;
        let (width, mut doubtful) = (*width, vec![]);
        let (count, most) = (terms.lasts.len() * width, terms.numbers.len() * width / PAIRS_A_DOUBT + 1);
        for points in (0..width).step_by(TILE_ROWS).map(|first| first..width.min(first + TILE_ROWS)) {
            let (len, turns) = (points.len(), TILE_ROWS / points.len());
            let groups = Vec::from_iter(terms.first_groups.iter().map(|first| first + points.start));
            for (tile, (numbers, groups)) in terms.numbers.chunks(turns).zip(groups.chunks(turns)).enumerate() {
                let doubts = totals.add_each(groups, len, count, &mut |column, part, out| {
                    let is_wanted = |own: &&(Column, Floats)| own.0.id == column.id;
                    if let Some((_, values)) = of_terms.iter().find(is_wanted) {
                        fill_turns(out, len, values.part(part), numbers);
                    } else if tile == 0 {
                        let (_, values) = of_points.iter().find(is_wanted).expect("it was defined");
                        let values = &values.part(part)[points.clone()];
                        out.chunks_exact_mut(len).take(turns).for_each(|turn| turn.copy_from_slice(values));
                    }
                });
                if exact::is_empty(doubts) {
                    continue;
                }
                for (mut word, first) in doubts.iter().copied().zip((0..).step_by(64)) {
                    while word != 0 {
                        let at = first + word.trailing_zeros() as usize;
                        let (turn, point) = (at / len, at % len);
                        doubtful.push((
                            (numbers[turn] * width + points.start + point) as u32,
                            (groups[turn] + point) as u32,
                        ));
                        word &= word - 1;
                    }
                }
                (doubtful.len() <= most).then_some(())?;
            }
        }
        Some(doubtful)
    }

    /// Computes the doubtful pairs exactly, and gives the groups their aggregates.
    fn finish<'a>(
        &mut self,
        scan: &'a Scan,
        grouping: &Grouping,
        terms: Terms,
        mut doubtful: Vec<(u32, u32)>,
    ) -> Result<Chunk<'a>> {
        let count = terms.lasts.len() * self.width;
        let mut reached = self.totals.reached(count);
        doubtful.sort_unstable();
        let mut pairs = Chunk::new(scan, RowSet::of_rows(doubtful.iter().map(|(row, _)| *row)));
        pairs.define(GROUP, row_vector(&Vec::from_iter(doubtful.iter().map(|(_, group)| *group))));
        Scan::run(&scan.frame.steps[..self.step], &mut pairs)?;
        let groups = Integers::of(&pairs.vector(GROUP)).expect("groups are integers").values;
        let groups = lanes::map(&groups, |group| group as u32);
        let doubted = Vec::from_iter(groups.iter().copied().sorted_unstable().dedup());
        if !doubted.is_empty() {
            reached = &reached | &lanes::set_only(&doubted, count);
        }
        let used = lanes::set_places(&reached);
        self.totals.retain(&used);

        let mut chunk = Chunk::new(scan, RowSet::of_ranges(terms.lasts));
        chunk.keep(&reached);
        for (place, (column, aggregate)) in grouping.aggregates.iter().enumerate().filter(|_| !used.is_empty()) {
            let mut values = self.totals.result(place)?;
            if !doubted.is_empty() {
                let (arguments, ids) = (pairs.evaluate(&aggregate.argument)?, places_in(&doubted, &groups));
                let own = aggregate.of_groups(&arguments, &ids, doubted.len())?;
                values = with_doubts(aggregate, values, &places_in(&used, &doubted), own)?;
            }
            chunk.define(*column, values);
        }
        Ok(chunk)
    }
}

impl Terms {
    /// None unless the rows are all pairs of some terms.
    fn of(rows: &[Range<usize>], key_ranges: &Runs, width: usize) -> Option<Terms> {
        let (mut terms, mut last_run) = (Terms::default(), None);
        for rows in rows {
            let mut start = rows.start;
            while start < rows.end {
                let run = key_ranges.run_at(start, last_run.unwrap_or(0));
                let end = rows.end.min(key_ranges.ends[run] as usize);
                (start.is_multiple_of(width) && end.is_multiple_of(width)).then_some(())?;
                if last_run.replace(run) == Some(run) {
                    terms.lasts.pop();
                }
                terms.numbers.extend(start / width..end / width);
                terms.first_groups.resize(terms.numbers.len(), terms.lasts.len() * width);
                terms.lasts.push(end - width..end);
                start = end;
            }
        }
        Some(terms)
    }
}

/// Runs of pairs as runs of terms, if each has all pairs of its terms.
fn by_term(runs: &Runs, width: usize) -> Option<Runs> {
    let ends = lanes::map(&runs.ends, move |end| end / width as u32);
    let are_whole = ends.iter().zip(&runs.ends).all(|(terms, pairs)| terms * width as u32 == *pairs);
    are_whole.then(|| Runs::new(runs.codes.clone(), ends))
}

/// Where each of some numbers is among all, which ascend.
fn places_in(all: &[u32], some: &[u32]) -> Vec<u32> {
    some.iter().map(|own| all.partition_point(|other| other < own) as u32).collect()
}

vectorised! {
    /// Gives each turn of so many rows its term's value. There is room for a vector more, so no turn has a tail.
    fn fill_turns(out: &mut [f64], len: usize, values: &[f64], terms: &[usize]) {
        for (turn, term) in terms.iter().enumerate() {
            out[turn * len..][..len.next_multiple_of(8)].as_chunks_mut().0.fill([values[*term]; 8]);
        }
    }
}
