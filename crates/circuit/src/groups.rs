//! An aggregate, whose groups keep their numbers.
//!
//! Each row of a pass's source has the number of its group stored, if its keys decide one. A scenario that leaves the keys alone adds up
//! by that number. Otherwise it adds up by the keys, and looks the few results up.
//!
//! Where few rows are marked, they are run as they were and as they are, and the difference patches the `totals`. Where many are,
//! all are run once.

use std::sync::OnceLock;

use algebra::{JoinKind, Plan, with_parameters};
use arrow::buffer::BooleanBuffer;
use exact::{Aggregate, Column, Columns, Expr, Fold, Result, Type, Value, Vector, lanes};
use keys::index::Index;
use keys::ranks::ABSENT;
use term_executor::Inputs;
use term_executor::factored::{Table, numbers, rows_with};

use crate::altered::{Altered, Cause};
use crate::change::Change;
use crate::marks::Marks;
use crate::node::{Node, NodeId, packed_bytes};
use crate::pass::{Numbering, Pass, Picked, Way};
use crate::scene::{Scene, View};
use crate::tables::{joined, tidied};
use crate::totals::{Terms, counted, merged};
use crate::values::{ascending, bits_of, index, index_bytes, look_up, overwritten};

/// Two runs of scattered rows cost as much as one of all, once they are this share.
const MARKED_SHARE_MAX: f64 = 0.35;
/// More groups are not looked up by their keys after a run of all rows.
const LOOKED_UP_GROUPS_MAX: usize = 1 << 14;

type Measure = (Column, Aggregate);

pub struct Groups {
    keys: Vec<Column>,
    /// The aggregates, and then the further counts. The last of all is of rows.
    measures: Vec<Measure>,
    /// By measure, the place of the count of its values.
    counts: Vec<usize>,
    /// The keys and all measures.
    table: Table,
    index: OnceLock<Index>,
    /// Each with its source's groups. A row that has none at the baseline has the number after the last.
    passes: Vec<(Pass, Option<Numbering>)>,
}

/// What a scenario does to one pass.
struct Run<'a> {
    pass: &'a Pass,
    /// Present if it still holds.
    numbering: Option<&'a Numbering>,
    altered: Altered,
    marks: Marks,
    /// The right side of an inner join, if only its changed rows can make a difference.
    only: Option<NodeId>,
}

/// Partial results, and the group of each. New groups have numbers after the baseline's.
#[derive(Default)]
struct Partials(Vec<(Table, Vec<u32>)>);

impl Groups {
    /// `input` is the plan that the passes were cut from.
    pub fn build(
        input: Plan,
        (keys, aggregates): (&[Column], &[Measure]),
        passes: Vec<Pass>,
        scene: &mut Scene,
    ) -> Result<(Table, Groups)> {
        let mut measures = aggregates.to_vec();
        let count_of = |argument: &Expr| Aggregate { argument: argument.clone(), ..Aggregate::count_rows() };
        let mut counts = vec![];
        for (_, aggregate) in aggregates {
            let count = count_of(&aggregate.argument);
            let place = measures.iter().position(|(_, own)| *own == count).unwrap_or(measures.len());
            measures.extend((place == measures.len()).then(|| (scene.fresh.column(Type::Int8), count)));
            counts.push(place);
        }
        measures.push((scene.fresh.column(Type::Int8), Aggregate::count_rows()));
        let table = scene.baseline_of(&input.aggregate(keys.to_vec(), measures.clone()))?;
        let mut groups =
            Groups { keys: keys.to_vec(), measures, counts, table, index: OnceLock::new(), passes: vec![] };
        groups.number(passes, scene)?;
        groups.table = tidied(groups.table);
        let columns = keys.iter().chain(aggregates.iter().map(|(column, _)| column)).copied().collect();
        Ok((groups.table.project(&columns), groups))
    }

    /// Numbers the groups in the order of their first rows, so that neighbouring rows add to neighbouring totals.
    fn number(&mut self, passes: Vec<Pass>, scene: &mut Scene) -> Result<()> {
        let (count, by_keys) = (self.table.rows as u32, index(&self.table, &self.keys));
        let keys = Vec::from_iter(self.keys.iter().map(|key| Expr::from(*key)));
        let (mut order, mut renumbered) = (vec![], vec![ABSENT; count as usize]);
        for pass in passes {
            let find = |table: &Table, names: &[Column]| look_up(&by_keys, table, names);
            let found = if keys.is_empty() { None } else { pass.number_rows((pass.steps.len(), &keys), find, scene)? };
            let numbering = found.map(|mut groups| {
                for group in &mut groups {
                    let Some(new) = renumbered.get_mut(*group as usize) else {
                        *group = count;
                        continue;
                    };
                    if *new == ABSENT {
                        *new = order.len() as u32;
                        order.push(*group);
                    }
                    *group = *new;
                }
                let parts = scene.nodes[pass.from].parts.iter();
                let parts = parts.map(|part| numbers(&groups[part.first as usize..][..part.rows()])).collect();
                Numbering { name: scene.fresh.column(Type::Int8), parts }
            });
            self.passes.push((pass, numbering));
        }
        if order.is_empty() {
            self.index = by_keys.into();
        } else {
            order.extend((0..count).filter(|group| renumbered[*group as usize] == ABSENT));
            self.table = self.table.take(&order);
        }
        Ok(())
    }

    /// None if its numbers are of no use to this scenario.
    pub fn patch(&self, node: &Node, scene: &mut Scene) -> Result<Option<Change>> {
        let (mut runs, wanted) = self.runs(scene)?;
        let rows: usize = runs.iter().map(|run| scene.nodes[run.pass.from].rows()).sum();
        let work: f64 = runs.iter().map(|run| run.marks.count() as f64 * run.share(scene)).sum();
        let is_whole = work > rows as f64 * MARKED_SHARE_MAX;
        if is_whole {
            let by_value = |run: &Run| run.numbering.is_none() && scene.nodes[run.pass.from].rows() > 0;
            if runs.iter().any(by_value) && self.table.rows > scene.thresholds().shrink(LOOKED_UP_GROUPS_MAX) {
                return Ok(None);
            }
            runs.iter_mut().for_each(|run| (run.marks, run.only) = (Marks::all(&scene.nodes[run.pass.from]), None));
        }
        let mut measures = wanted.clone();
        if !is_whole {
            measures.extend(wanted.iter().filter_map(|place| self.counts.get(*place)));
            measures.sort_unstable();
            measures.dedup();
        }
        let (added, new_keys) = self.partials(&runs, &measures, View::After, scene)?;
        let removed =
            if is_whole { Partials::default() } else { self.partials(&runs, &measures, View::Before, scene)?.0 };

        let (old, all) = (self.table.rows, self.table.rows + new_keys.rows);
        let groups = || added.0.iter().chain(&removed.0).flat_map(|(_, groups)| groups).copied();
        let touched = if is_whole { Vec::from_iter(0..all as u32) } else { ascending(groups().collect(), all) };
        let (added, removed) = (added.among(&touched, all), removed.among(&touched, all));
        let results = if is_whole {
            wanted.iter().map(|place| self.of_all_rows(*place, &added, all)).collect::<Result<_>>()?
        } else {
            self.patched(&wanted, &touched, (&removed, &added), runs, scene)?
        };

        let mut change = Change::none(node.base());
        let mut stay = Vec::from_iter(0..touched.partition_point(|group| (*group as usize) < old) as u32);
        let new = Vec::from_iter(stay.len() as u32..touched.len() as u32);
        if wanted.last() == Some(&(self.measures.len() - 1)) && !self.keys.is_empty() {
            let counts = keys::integers::Integers::of(&results[wanted.len() - 1]).expect("they are counts").values;
            let emptied = stay.extract_if(.., |place| counts[*place as usize] == 0);
            change.gone = emptied.map(|place| touched[place as usize]).collect();
        }
        let (rows, mut tail) = (lanes::take(&touched, &stay, 0), new_keys);
        let mut columns = vec![];
        for (column, values) in wanted.iter().map(|place| self.measures[*place].0).zip(results) {
            if node.base().has(column) {
                tail.columns.push((column, values.take(&new)));
                columns.push((column, if stay.len() == values.len { values } else { values.take(&stay) }));
            }
        }
        change.compare(&rows, columns);
        change.tail = Table { distinct: false, ..tail };
        Ok(Some(change))
    }

    /// Also gives the places of the measures that may differ.
    fn runs(&self, scene: &mut Scene) -> Result<(Vec<Run<'_>>, Vec<usize>)> {
        let arguments = Vec::from_iter(self.measures.iter().map(|(_, own)| own.argument.columns()));
        let keys: Columns = self.keys.iter().copied().collect();
        let read = arguments.iter().fold(keys.clone(), |all, own| &all | own);
        let mut differ = Vec::from_iter(self.measures.iter().map(|(_, own)| scene.has_new_parameter(&own.argument)));
        let (has_new_parameter, mut runs, mut moves) = (differ.contains(&true), vec![], false);
        for (pass, numbering) in &self.passes {
            let mut altered = Altered::of(pass, &read, scene)?;
            altered.causes.extend(has_new_parameter.then_some(Cause::Unknown));
            let has_other_rows = scene.change(pass.from).is_some_and(|it| !it.gone.is_empty() || it.tail.rows > 0);
            moves |= has_other_rows || altered.has_membership || altered.is_among(&keys);
            differ.iter_mut().zip(&arguments).for_each(|(differs, read)| *differs |= altered.is_among(read));
            let only = match altered.causes[..] {
                [Cause::Partner(at)] if !has_other_rows && pass.steps[at].fans_out() => {
                    pass.steps[at].probe.as_ref().filter(|probe| probe.kind == JoinKind::Inner).map(|probe| probe.right)
                }
                _ => None,
            };
            let numbering = numbering.as_ref().filter(|_| !altered.is_among(&keys));
            let mut run = Run { pass, numbering, altered, marks: Marks::none(&scene.nodes[pass.from]), only };
            run.marks = pass.marks(&run.altered, MARKED_SHARE_MAX / run.share(scene), scene)?;
            runs.push(run);
        }
        let is_wanted = |place: &usize| match place {
            _ if *place == self.measures.len() - 1 => moves,
            _ => *place < self.counts.len() && (moves || differ[*place]),
        };
        Ok((runs, (0..self.measures.len()).filter(is_wanted).collect()))
    }

    /// These measures of the marked rows as they are in a view, and the keys of the groups that are new.
    fn partials(&self, runs: &[Run], measures: &[usize], view: View, scene: &mut Scene) -> Result<(Partials, Table)> {
        let (mut numbered, mut by_value) = (Partials::default(), vec![]);
        for run @ Run { pass, .. } in runs {
            let (marks, links) = match view {
                View::Before => (run.marks.clone(), pass.links()),
                View::After => (run.marks.without(&pass.gone(scene)), run.altered.links.clone()),
            };
            let stored = self.passes.iter().find(|(own, _)| std::ptr::eq(own, *pass)).and_then(|(_, own)| own.as_ref());
            let way = Way { view, links: &links, numbering: if view == View::Before { stored } else { run.numbering } };
            let given = |scene: &Scene| run.only.map_or_else(Inputs::new, |right| scene.changed_only(right, &[view]));
            if marks.count() > 0 {
                scene.recomputed += if view == View::After { marks.count() } else { 0 };
                let mut tables = self.add_up(pass, Picked::Marked(&marks), way, measures, given(scene), scene)?;
                if let Some(Numbering { name, .. }) = way.numbering {
                    let groups = Vec::from_iter(tables.iter().map(|table| table.numbers(*name).to_vec()));
                    if groups.iter().all(|own| !own.contains(&(self.table.rows as u32))) {
                        numbered.0.extend(tables.drain(..).zip(groups));
                    } else {
                        // A row that came to no group at the baseline now does.
                        let way = Way { numbering: None, ..way };
                        tables = self.add_up(pass, Picked::Marked(&marks), way, measures, given(scene), scene)?;
                    }
                }
                by_value.extend(tables);
            }
            if view == View::After && pass.has_tail(scene) {
                by_value.extend(self.add_up(pass, Picked::Tail, Way::BY_VALUE, measures, Inputs::new(), scene)?);
            }
        }
        let (found, new_keys) = self.look_up(by_value);
        numbered.0.extend(found.0);
        Ok((numbered, new_keys))
    }

    fn add_up(
        &self,
        pass: &Pass,
        picked: Picked,
        way: Way,
        measures: &[usize],
        given: Inputs,
        scene: &mut Scene,
    ) -> Result<Vec<Table>> {
        let filled = |place: &usize| {
            let (column, own) = &self.measures[*place];
            let argument = with_parameters(&own.argument, &scene.edits(way.view).parameters)?;
            Ok((*column, Aggregate { argument, ..own.clone() }))
        };
        let aggregates = measures.iter().map(filled).collect::<Result<_>>()?;
        let keys = way.numbering.map_or_else(|| self.keys.clone(), |numbering| vec![numbering.name]);
        let plan =
            Plan::Aggregate { input: Box::new(pass.plan(way, scene)?), additive: !keys.is_empty(), keys, aggregates };
        let mut tables = pass.run(plan, picked, way, given, scene)?;
        tables.retain(|table| table.rows > 0);
        Ok(tables)
    }

    /// Finds the groups of partial results by their keys. Also gives the keys of those that are new.
    fn look_up(&self, tables: Vec<Table>) -> (Partials, Table) {
        let keys: Columns = self.keys.iter().copied().collect();
        let (mut found, mut unknown) = (Partials::default(), vec![]);
        for table in tables {
            let groups = look_up(self.index.get_or_init(|| index(&self.table, &self.keys)), &table, &self.keys);
            let absent = lanes::set_places(&lanes::test(&groups, |group| group == ABSENT));
            unknown.extend((!absent.is_empty()).then(|| table.project(&keys).take(&absent)));
            found.0.push((table, groups));
        }
        if unknown.is_empty() {
            return (found, Table::concat(vec![], &keys));
        }
        let all = joined(unknown, &keys);
        let mut numbering = keys::numbering::Keys::new(all.rows);
        self.keys.iter().for_each(|key| numbering.push_vector(&all.vector(*key)));
        let new = numbering.number();
        let absent = found.0.iter_mut().flat_map(|(_, groups)| groups).filter(|group| **group == ABSENT);
        absent.zip(&new.ids).for_each(|(group, id)| *group = self.table.rows as u32 + id);
        (found, all.take(&new.firsts))
    }

    /// A measure of so many groups, from the partial results of all their rows.
    fn of_all_rows(&self, place: usize, partials: &Partials, count: usize) -> Result<Vector> {
        let values = partials.merged(&self.measures[place], count)?;
        if self.measures[place].1.fold == Fold::Count { counted(values) } else { Ok(values) }
    }

    /// The `wanted` measures of the touched groups.
    fn patched(
        &self,
        wanted: &[usize],
        touched: &[u32],
        (removed, added): (&Partials, &Partials),
        runs: Vec<Run>,
        scene: &mut Scene,
    ) -> Result<Vec<Vector>> {
        let old = &touched[..touched.partition_point(|group| (*group as usize) < self.table.rows)];
        let terms = |place: usize| -> Result<Terms> {
            let measure @ (column, _) = &self.measures[place];
            let mut before = self.table.vector_at(*column, old);
            if old.len() < touched.len() {
                let none = Vector::constant(Value::Null, column.ty, touched.len() - old.len());
                before = Vector::concat(&[before, none], column.ty);
            }
            Ok(Terms {
                before,
                removed: removed.merged(measure, touched.len())?,
                added: added.merged(measure, touched.len())?,
            })
        };
        let (mut results, mut unsure, mut doubted) = (vec![], BooleanBuffer::new_unset(touched.len()), vec![]);
        for (at, &place) in wanted.iter().enumerate() {
            let aggregate = &self.measures[place].1;
            if aggregate.fold == Fold::Count {
                results.push(terms(place)?.sum()?);
                continue;
            }
            let (values, own) = terms(place)?.result(aggregate, &terms(self.counts[place])?.have_others()?)?;
            doubted.extend((own.count_set_bits() > 0).then_some(at));
            unsure = &unsure | &own;
            results.push(values);
        }
        if !doubted.is_empty() {
            let places = lanes::set_places(&unsure);
            let groups = lanes::take(touched, &places, 0);
            let measures = Vec::from_iter(doubted.iter().map(|at| wanted[*at]));
            let partials = self.read_again(&groups, &measures, runs, scene)?;
            for (at, place) in doubted.into_iter().zip(measures) {
                let values = self.of_all_rows(place, &partials, groups.len() + 1)?.slice(0, groups.len());
                results[at] = overwritten(&results[at], &places, &values);
            }
        }
        Ok(results)
    }

    /// The partial results of all rows that are now in these groups, by their places among them. Others are in one more.
    fn read_again(
        &self,
        groups: &[u32],
        measures: &[usize],
        mut runs: Vec<Run>,
        scene: &mut Scene,
    ) -> Result<Partials> {
        let bits = bits_of(groups, self.table.rows + 1);
        for (run, (pass, numbering)) in runs.iter_mut().zip(&self.passes) {
            let all = Marks::all(&scene.nodes[pass.from]);
            let own = numbering.as_ref().map(|it| Marks::from_iter(it.parts.iter().map(|part| rows_with(part, &bits))));
            (run.marks, run.only) = (own.map_or_else(|| all.clone(), |own| own.and(&all).or(&run.marks)), None);
        }
        let (partials, new_keys) = self.partials(&runs, measures, View::After, scene)?;
        Ok(partials.among(groups, self.table.rows + new_keys.rows))
    }

    pub fn size_bytes(&self) -> usize {
        let numbering = |own: &Numbering| own.parts.iter().map(packed_bytes).sum();
        let passes = self.passes.iter().map(|(pass, own)| pass.size_bytes() + own.as_ref().map_or(0, numbering));
        let counts = (self.measures.len() - self.counts.len()) * self.table.rows * size_of::<i64>();
        passes.sum::<usize>() + counts + index_bytes(self.table.rows, self.keys.len())
    }
}

impl Run<'_> {
    /// Of the work that its marked rows would be with the whole right side.
    fn share(&self, scene: &Scene) -> f64 {
        let share = |right| Some(scene.change(right)?.count() as f64 / scene.nodes[right].rows().max(1) as f64);
        self.only.and_then(share).map_or(1.0, |share| share.min(1.0))
    }
}

impl Partials {
    /// By their places among these of so many groups, which ascend. Any other group has the place after the last.
    fn among(mut self, groups: &[u32], count: usize) -> Partials {
        /// With more groups than so many for each of those, a search is quicker than to clear a table.
        const SEARCHED_ONE_IN: usize = 64;
        let other = groups.len() as u32;
        if count > groups.len() * SEARCHED_ONE_IN {
            let place = |group: &mut u32| *group = groups.binary_search(group).map_or(other, |place| place as u32);
            self.0.iter_mut().flat_map(|(_, own)| own).for_each(place);
        } else if count > groups.len() && !self.0.is_empty() {
            let mut places = vec![other; count];
            (0..).zip(groups).for_each(|(place, group)| places[*group as usize] = place);
            self.0.iter_mut().for_each(|(_, own)| *own = lanes::take(&places, own, other).to_vec());
        }
        self
    }

    fn merged(&self, (column, aggregate): &Measure, count: usize) -> Result<Vector> {
        merged(aggregate, self.0.iter().map(|(table, groups)| (table.vector(*column), &groups[..])), count)
    }
}
