//! An aggregate, whose groups keep their numbers.
//!
//! Each row of a pass's source has the number of its group stored, if its keys decide one. A scenario that leaves the keys alone adds up
//! by that number. Otherwise it adds up by the keys, and looks the few results up. It takes the cheapest of three ways:
//!
//! | Where | It runs |
//! |---|---|
//! | the touched groups have few other rows | all rows of those, as they are |
//! | few rows are marked | those as they are, and as they were unless `slices` tell that. The difference patches the `totals`. |
//! | many are | all rows, as they are |

mod build;
mod numbering;
mod partials;
mod passing;
mod slices;

use std::cell::OnceCell;

use algebra::JoinKind;
use arrow::buffer::BooleanBuffer;
use exact::{Aggregate, Column, Columns, Error, Fold, Result, Value, Vector, lanes};
use keys::index::Index;
use keys::integers::Integers;
use term_executor::factored::{COMPILED_ROWS_MIN, Glut, Table};

pub use self::numbering::Numbering;
use self::partials::Partials;
pub use self::passing::Passing;
use self::slices::{Sliced, Slices};
use crate::altered::{Altered, Cause};
use crate::change::Change;
use crate::marks::Marks;
use crate::node::{Node, NodeId};
use crate::pass::Pass;
use crate::rule::Rule;
use crate::scene::{Scene, View};
use crate::totals::{Terms, counted};
use crate::values::{ascending, index_bytes, overwritten};

/// In rows of a run of all: what it costs to test whether a row is in a touched group, to make a group anew, and to patch one.
const SIEVED_ROW_COST: f64 = 0.2;
const MADE_GROUP_COST: f64 = 2.0;
const PATCHED_GROUP_COST: f64 = 6.0;
/// Likewise to compile a kernel, which is done for so many rows.
const COMPILING_COST: usize = 1 << 15;
/// Rows that are marked for their groups' sake are mostly scattered.
const TOUCHED_ROW_COST: f64 = 1.6;
/// Where slices may tell what they were, so many rows are marked before all are.
const SLICED_SHARE_MAX: f64 = 0.8;
/// With so many rows to a group, to read them is most of the work, and scattered ones cost more.
const KERNEL_GROUP_ROWS_MIN: usize = 64;
/// A patch that may lose an extreme is taken to cost so much more.
const EXTREME_COST: f64 = 2.0;
/// Whether the touched groups are too large is first tried on one marked row in so many.
const TRIED_ONE_IN: usize = 16;
/// More groups are not looked up by their keys after a run of all rows.
const LOOKED_UP_GROUPS_MAX: usize = 1 << 14;

type Measure = (Column, Aggregate);

pub struct Groups {
    keys: Vec<Column>,
    /// The aggregates, and then the further counts. The last of all is of rows.
    measures: Vec<Measure>,
    /// By aggregate.
    counts: Vec<Counts>,
    /// The keys and all measures.
    table: Table,
    index: Index,
    passes: Vec<Feeder>,
    /// By group, how many rows of the sources have its number.
    sizes: Vec<u32>,
    /// How many rows all groups together are made of.
    rows: usize,
}

/// A pass, and what is known of its source's rows.
struct Feeder {
    pass: Pass,
    /// A row that has no group at the baseline has the number after the last.
    numbering: Option<Numbering>,
    passing: Option<Passing>,
    slices: Option<Slices>,
}

/// The places of the measures that let rows be taken out of an aggregate.
struct Counts {
    values: usize,
    /// For a sum whose places vary: the most that its values commonly show, and the count of those that do.
    longest: Option<(Value, usize)>,
}

/// What a scenario does to one pass.
struct Run<'a> {
    pass: &'a Pass,
    /// That of the baseline, and whether it still holds.
    numbering: Option<&'a Numbering>,
    has_same_keys: bool,
    /// Likewise.
    passing: Option<&'a Passing>,
    has_same_filters: bool,
    altered: Altered,
    marks: Marks,
    /// What those were, as far as that need not be computed.
    sliced: Option<(&'a Slices, Sliced)>,
    /// The right side of an inner join, if only its changed rows can make a difference.
    only: Option<NodeId>,
    /// How many rows one of the source gives on average, or more. It is at least one.
    fan_out: f64,
}

/// The groups that may have changed, new ones last, with some of their aggregates and whether they have any row.
struct Outcome {
    groups: Vec<u32>,
    results: Vec<Vector>,
    have_rows: BooleanBuffer,
    new_keys: Table,
}

impl Groups {
    /// None if its numbers are of no use to this scenario.
    pub fn patch(&self, node: &Node, scene: &mut Scene) -> Result<Option<Change>> {
        let (mut runs, wanted, moves) = self.runs(scene)?;
        let (count, sum) = (self.table.rows as f64, |of: &dyn Fn(&Run) -> f64| runs.iter().map(of).sum::<f64>());
        let all_cost = sum(&|run| scene.nodes[run.pass.from].rows() as f64 * run.fan_out) + count * MADE_GROUP_COST;
        let has_extremes = wanted.iter().any(|place| matches!(self.measures[*place].1.fold, Fold::Min | Fold::Max));
        let each = |run: &Run| run.fan_out * run.share(scene);
        let patch_cost = sum(&|run| run.cost(scene) * each(run))
            + count.min(sum(&|run| run.marks.count() as f64 * each(run))) * PATCHED_GROUP_COST;
        let patch_cost =
            patch_cost * if has_extremes { EXTREME_COST } else { 1.0 } + sum(&|run| run.second_cost(scene));
        let row_cost = TOUCHED_ROW_COST * runs.iter().map(|run| run.fan_out).fold(1.0, f64::max);
        let touched = self.touched(&runs, patch_cost.min(all_cost) / row_cost, scene);
        let Outcome { groups, results, have_rows, new_keys } = if let Some((groups, are_marked)) = touched {
            scene.note(Rule::TouchedGroups);
            if !are_marked {
                self.mark_all_of(&groups, &mut runs, scene);
            }
            self.anew(groups, runs, &wanted, scene)?
        } else if patch_cost <= all_cost {
            scene.note(Rule::Subtracted);
            self.patched(runs, &wanted, moves, scene)?
        } else {
            // To look all groups up pays if that leaves most of them as they were.
            let marked = sum(&|run| run.marks.count() as f64 * run.share(scene));
            if marked * TOUCHED_ROW_COST > sum(&|run| scene.nodes[run.pass.from].rows() as f64)
                && !runs.iter().all(|run| run.is_numbered(scene))
                && self.table.rows > scene.thresholds().shrink(LOOKED_UP_GROUPS_MAX)
            {
                return Ok(None);
            }
            runs.iter_mut().for_each(|run| run.marks = Marks::all(&scene.nodes[run.pass.from]));
            self.anew((0..self.table.rows as u32).collect(), runs, &wanted, scene)?
        };

        let (mut change, mut tail, old) =
            (Change::none(node.base()), new_keys, groups.partition_point(|it| self.is_old(*it)));
        let have_rows = if self.keys.is_empty() { BooleanBuffer::new_set(old) } else { have_rows.slice(0, old) };
        change.gone = lanes::take(&groups, &lanes::set_places(&!&have_rows), 0).to_vec();
        let stay = (!change.gone.is_empty()).then(|| lanes::set_places(&have_rows));
        let mut columns = vec![];
        for (column, values) in wanted.iter().map(|place| self.measures[*place].0).zip(results) {
            tail.columns.push((column, values.slice(old, groups.len() - old)));
            columns.push((column, stay.as_ref().map_or_else(|| values.slice(0, old), |stay| values.take(stay))));
        }
        match stay {
            Some(stay) => change.compare(&lanes::take(&groups, &stay, 0), columns),
            None => change.compare(&groups[..old], columns),
        }
        change.tail = Table { distinct: false, ..tail };
        Ok(Some(change))
    }

    fn fan_out(&self, pass: &Pass, scene: &Scene) -> f64 {
        let may_be_more = pass.steps.iter().any(|step| step.fans_out());
        if may_be_more { (self.rows as f64 / scene.nodes[pass.from].rows().max(1) as f64).max(1.0) } else { 1.0 }
    }

    fn is_old(&self, group: u32) -> bool {
        (group as usize) < self.table.rows
    }

    /// Also gives the places of the aggregates that may differ, and whether rows may come to a group or leave it.
    fn runs(&self, scene: &mut Scene) -> Result<(Vec<Run<'_>>, Vec<usize>, bool)> {
        let aggregates = &self.measures[..self.counts.len()];
        let arguments = Vec::from_iter(aggregates.iter().map(|(_, own)| own.argument.columns()));
        let keys: Columns = self.keys.iter().copied().collect();
        let read = arguments.iter().fold(keys.clone(), |all, own| &all | own);
        let mut differ = Vec::from_iter(aggregates.iter().map(|(_, own)| scene.has_new_parameter(&own.argument)));
        let (has_new_parameter, mut runs, mut moves) = (differ.contains(&true), vec![], false);
        for Feeder { pass, numbering, passing, slices } in &self.passes {
            let mut altered = Altered::of(pass, &read, scene)?;
            altered.causes.extend(has_new_parameter.then_some(Cause::Unknown));
            let has_other_rows = scene.change(pass.from).is_some_and(|it| !it.gone.is_empty() || it.tail.rows > 0);
            let has_same_keys = !altered.is_among(&keys);
            moves |= has_other_rows || altered.has_membership || !has_same_keys;
            differ.iter_mut().zip(&arguments).for_each(|(differs, read)| *differs |= altered.is_among(read));
            let only = match altered.causes[..] {
                [Cause::Partner(at)] if !has_other_rows && pass.steps[at].fans_out() => {
                    pass.steps[at].probe.as_ref().filter(|probe| probe.kind == JoinKind::Inner).map(|probe| probe.right)
                }
                _ => None,
            };
            let marks = Marks::none(&scene.nodes[pass.from]);
            let (numbering, passing) = (numbering.as_ref(), passing.as_ref());
            let has_same_filters = passing.is_some_and(|passing| passing.holds(pass, &altered, scene));
            let (sliced, fan_out) = (None, self.fan_out(pass, scene));
            let mut run = Run {
                pass,
                numbering,
                has_same_keys,
                passing,
                has_same_filters,
                altered,
                marks,
                sliced,
                only,
                fan_out,
            };
            let share_max = if slices.is_some() { SLICED_SHARE_MAX } else { 1.0 / TOUCHED_ROW_COST };
            let (from, share) = (&scene.nodes[pass.from], share_max / run.share(scene));
            let is_for_kernel = fan_out == 1.0 && self.table.rows * KERNEL_GROUP_ROWS_MIN <= from.rows();
            let glut = if is_for_kernel { Marks::glut(from, share) } else { Glut { share, strip_rows: 0 } };
            run.marks = pass.marks(&run.altered, glut, scene)?;
            if only.is_none() && run.marks.count() < scene.nodes[pass.from].rows() {
                run.sliced = slices.as_ref().and_then(|slices| Some((slices, slices.of(&run.marks)?)));
            }
            runs.push(run);
        }
        Ok((runs, (0..differ.len()).filter(|place| moves || differ[*place]).collect(), moves))
    }

    /// The groups that marked rows are in, if those are known and have at most so many rows, and whether all of those are marked.
    fn touched(&self, runs: &[Run], size_max: f64, scene: &Scene) -> Option<(Vec<u32>, bool)> {
        let marked: usize = runs.iter().map(|run| run.marks.count()).sum();
        (marked as f64 <= size_max && runs.iter().all(|run| run.is_numbered(scene) && !run.pass.has_tail(scene)))
            .then_some(())?;
        let size_of = |groups: &[u32]| -> usize {
            groups.iter().filter(|it| self.is_old(**it)).map(|group| self.sizes[*group as usize] as usize).sum()
        };
        let tried = |run: &Run| run.numbering.map_or(0, |own| size_of(&own.among(&run.marks.one_in(TRIED_ONE_IN))));
        runs.iter().all(|run| tried(run) as f64 <= size_max).then_some(())?;
        let among = |run: &Run| run.numbering.map_or_else(Vec::new, |numbering| numbering.among(&run.marks));
        let mut groups = ascending(Vec::from_iter(runs.iter().map(among)).concat(), self.sizes.len());
        let has_strays = groups.pop_if(|group| !self.is_old(*group)).is_some();
        let size = size_of(&groups);
        let are_all_marked = size == marked && !has_strays;
        let sieved = runs.iter().filter(|run| !are_all_marked && run.numbering.is_some_and(|it| !it.finds_rows_soon()));
        let sieved: usize = sieved.map(|run| scene.nodes[run.pass.from].rows()).sum();
        let size = size + if has_strays { marked } else { 0 };
        (size as f64 + sieved as f64 * SIEVED_ROW_COST / TOUCHED_ROW_COST <= size_max)
            .then_some((groups, are_all_marked))
    }

    /// Also marks the rows that these groups had at the baseline.
    fn mark_all_of(&self, groups: &[u32], runs: &mut [Run], scene: &Scene) {
        for run in runs {
            let all = Marks::all(&scene.nodes[run.pass.from]);
            let own = run.numbering.map(|numbering| numbering.rows_with(groups));
            run.marks = own.map_or_else(|| all.clone(), |own| own.and(&all).or(&run.marks));
        }
    }

    /// For some groups, all of whose rows are marked, and any that are new.
    fn anew(&self, mut groups: Vec<u32>, mut runs: Vec<Run>, wanted: &[usize], scene: &mut Scene) -> Result<Outcome> {
        runs.iter_mut().for_each(|run| run.only = None);
        let (partials, new_keys) = self.partials(&runs, wanted, View::After, scene)?;
        let all = self.table.rows + new_keys.rows;
        groups.extend(self.table.rows as u32..all as u32);
        let partials = partials.among(&groups, all);
        let result = |place: &usize| {
            let values = partials.merged(&self.measures[*place], groups.len())?;
            if self.measures[*place].1.fold == Fold::Count { counted(values) } else { Ok(values) }
        };
        let results = wanted.iter().map(result).collect::<Result<_>>()?;
        Ok(Outcome { have_rows: partials.reached(groups.len()), groups, results, new_keys })
    }

    /// By taking the marked rows out as they were, and putting them in as they are.
    fn patched(&self, mut runs: Vec<Run>, wanted: &[usize], moves: bool, scene: &mut Scene) -> Result<Outcome> {
        let counts = wanted.iter().map(|place| &self.counts[*place]);
        let counts = counts.flat_map(|own| own.longest.iter().map(|(_, place)| *place).chain([own.values]));
        let rows = self.measures.len() - 1;
        let mut measures = Vec::from_iter(wanted.iter().copied().chain(counts).chain(moves.then_some(rows)));
        measures.sort_unstable();
        measures.dedup();
        let (added, new_keys) = self.partials(&runs, &measures, View::After, scene)?;
        let (removed, all) = (self.partials(&runs, &measures, View::Before, scene)?.0, self.table.rows + new_keys.rows);
        let groups = Partials::groups([&added, &removed], all);
        let (added, removed) = (added.among(&groups, all), removed.among(&groups, all));

        let old = &groups[..groups.partition_point(|group| self.is_old(*group))];
        let terms = |place: &usize| {
            let measure @ (column, _) = &self.measures[*place];
            let mut before = self.table.vector_at(*column, old);
            if old.len() < groups.len() {
                before = Vector::concat(
                    &[before, Vector::constant(Value::Null, column.ty, groups.len() - old.len())],
                    column.ty,
                );
            }
            let (removed, added) = (removed.merged(measure, groups.len())?, added.merged(measure, groups.len())?);
            Ok(Terms { before, removed, added })
        };
        let made = Vec::from_iter(self.measures.iter().map(|_| OnceCell::<Result<Terms>>::new()));
        let terms = |place: usize| made[place].get_or_init(|| terms(&place)).as_ref().map_err(Error::clone);
        let (mut results, mut unsure, mut doubted) = (vec![], BooleanBuffer::new_unset(groups.len()), vec![]);
        for (at, &place) in wanted.iter().enumerate() {
            let (aggregate, Counts { values, longest }) = (&self.measures[place].1, &self.counts[place]);
            if terms(place)?.is_plain_sum(aggregate) {
                results.push(terms(place)?.sum()?);
                continue;
            }
            let (values, mut own) = terms(place)?.result(aggregate, &terms(*values)?.have_others()?)?;
            if let Some((most, count)) = longest.as_ref().filter(|_| own.count_set_bits() > 0) {
                own = &own & &!&(&terms(*count)?.have_others()? & &terms(place)?.showed(most)?);
            }
            doubted.extend((own.count_set_bits() > 0).then_some(at));
            unsure = &unsure | &own;
            results.push(values);
        }
        if !doubted.is_empty() {
            scene.note(Rule::Reread);
            let places = lanes::set_places(&unsure);
            let (own, measures) =
                (lanes::take(&groups, &places, 0), Vec::from_iter(doubted.iter().map(|at| wanted[*at])));
            self.mark_all_of(&own, &mut runs, scene);
            for (at, values) in doubted.into_iter().zip(self.anew(own.to_vec(), runs, &measures, scene)?.results) {
                results[at] = overwritten(&results[at], &places, &values.slice(0, places.len()));
            }
        }
        let counts = moves.then(|| terms(rows)?.sum()).transpose()?.and_then(|counts| Integers::of(&counts));
        let have_rows =
            counts.map_or_else(|| BooleanBuffer::new_set(groups.len()), |it| lanes::test(&it.values, |rows| rows > 0));
        Ok(Outcome { groups, results, have_rows, new_keys })
    }

    pub fn size_bytes(&self) -> usize {
        let passes = self.passes.iter().map(|Feeder { pass, numbering, passing, slices }| {
            let known = numbering.iter().map(Numbering::size_bytes).chain(passing.iter().map(Passing::size_bytes));
            pass.size_bytes() + slices.as_ref().map_or(0, Slices::size_bytes) + known.sum::<usize>()
        });
        let counts = (self.measures.len() - self.counts.len()) * self.table.rows * size_of::<i64>();
        passes.sum::<usize>() + counts + size_of_val(&self.sizes[..]) + index_bytes(self.table.rows, self.keys.len())
    }
}

impl Run<'_> {
    /// To run the marked rows as they are and as they were.
    fn cost(&self, scene: &Scene) -> f64 {
        [&self.marks, self.unsliced()].map(|marks| marks.cost(&scene.nodes[self.pass.from])).iter().sum()
    }

    /// The fixed cost of its run as they were.
    fn second_cost(&self, scene: &Scene) -> f64 {
        let is_compiled = self.unsliced().count() >= scene.thresholds().shrink(COMPILED_ROWS_MIN);
        // The rows of a fan-out are dearer, so fewer make up for it.
        let is_counted = is_compiled && !self.pass.steps.iter().any(|step| step.fans_out());
        if is_counted { scene.thresholds().shrink(COMPILING_COST) as f64 } else { 0.0 }
    }

    /// The marked rows that have to be run as they were.
    fn unsliced(&self) -> &Marks {
        self.sliced.as_ref().map_or(&self.marks, |(_, sliced)| &sliced.rest)
    }

    /// Of the work that its marked rows would be with the whole right side. Each has at least one changed partner.
    fn share(&self, scene: &Scene) -> f64 {
        let share = |right| Some(scene.change(right)?.count() as f64 / scene.nodes[right].rows().max(1) as f64);
        self.only.and_then(share).map_or(1.0, |share| share.max(self.fan_out.recip()).min(1.0))
    }

    /// Whether each of the baseline's rows still adds to no group but that of its number.
    fn is_numbered(&self, scene: &Scene) -> bool {
        (self.numbering.is_some() && self.has_same_keys) || scene.nodes[self.pass.from].rows() == 0
    }
}
