//! What the marked rows add up to, group by group.

use std::cell::LazyCell;

use algebra::{Plan, with_parameters};
use arrow::buffer::BooleanBuffer;
use exact::{Accumulator, Aggregate, Column, Columns, Expr, Result, Vector, lanes};
use itertools::Itertools;
use keys::numbering::Keys;
use keys::ranks::ABSENT;
use term_executor::Inputs;
use term_executor::factored::Table;

use super::{Groups, Measure, Run};
use crate::pass::{Pass, Picked, Way};
use crate::rule::Rule;
use crate::scene::{Scene, View};
use crate::tables::joined;
use crate::values::{ascending, bits_of, look_up, places_among};

/// Partial results, and the group of each. New groups have numbers after the baseline's.
#[derive(Default)]
pub struct Partials(Vec<(Table, Vec<u32>)>);

impl Groups {
    /// These measures of the marked rows as they are in a view, and the keys of the groups that are new.
    pub(super) fn partials(
        &self,
        runs: &[Run],
        measures: &[usize],
        view: View,
        scene: &mut Scene,
    ) -> Result<(Partials, Table)> {
        let (mut numbered, mut by_value) = (Partials::default(), vec![]);
        let by_keys = (&self.keys[..], measures);
        for run @ Run { pass, .. } in runs {
            let (mut marks, mut links) = match view {
                View::Before => (run.unsliced().clone(), pass.links()),
                View::After => (run.marks.without(&pass.gone(scene)), run.altered.links.clone()),
            };
            if let Some((slices, sliced)) = run.sliced.as_ref().filter(|_| view == View::Before) {
                scene.note(Rule::Sliced);
                let columns = measures.iter().map(|place| self.measures[*place].0).collect();
                numbered.0.extend(Some(slices.partials(sliced, &columns)).filter(|(table, _)| table.rows > 0));
            }
            if let Some(passing) = run.passing.filter(|_| view == View::Before || run.has_same_filters) {
                scene.note(Rule::Unfiltered);
                passing.apply(&mut marks, &mut links, &scene.nodes[pass.from]);
            }
            let way = Way {
                view,
                links: &links,
                numbering: run.numbering.filter(|_| view == View::Before || run.has_same_keys),
            };
            let given = |scene: &Scene| run.only.map_or_else(Inputs::new, |right| scene.changed_only(right, &[view]));
            if marks.count() > 0 {
                scene.recomputed += if view == View::After { marks.count() } else { 0 };
                let keys = way.numbering.map_or(&self.keys[..], |numbering| std::slice::from_ref(&numbering.name));
                let mut tables =
                    self.add_up(pass, Picked::Marked(&marks), way, (keys, measures), given(scene), scene)?;
                if let Some(numbering) = way.numbering {
                    let mut has_strays = false;
                    for table in tables.drain(..) {
                        let groups = table.numbers(numbering.name);
                        if self.is_old(lanes::extremes(&groups).1) {
                            numbered.0.push((table, groups.into()));
                            continue;
                        }
                        let rows = lanes::set_places(&lanes::test(&groups, |group| self.is_old(group)));
                        numbered.0.push((table.take(&rows), lanes::take(&groups, &rows, 0).to_vec()));
                        has_strays = true;
                    }
                    if has_strays {
                        // Rows that came to no group at the baseline now do.
                        let strays = numbering.rows_with(&[self.table.rows as u32]).and(&marks);
                        let way = Way { numbering: None, ..way };
                        tables = self.add_up(pass, Picked::Marked(&strays), way, by_keys, given(scene), scene)?;
                    }
                }
                by_value.extend(tables);
            }
            if view == View::After && pass.has_tail(scene) {
                scene.recomputed += scene.change(pass.from).map_or(0, |change| change.tail.rows);
                by_value.extend(self.add_up(pass, Picked::Tail, Way::BY_VALUE, by_keys, Inputs::new(), scene)?);
            }
        }
        let (found, new_keys) = self.look_up(by_value);
        numbered.0.extend(found.0);
        Ok((numbered, new_keys))
    }

    pub(super) fn add_up(
        &self,
        pass: &Pass,
        picked: Picked,
        way: Way,
        (keys, measures): (&[Column], &[usize]),
        given: Inputs,
        scene: &mut Scene,
    ) -> Result<Vec<Table>> {
        let filled = |place: &usize| {
            let (column, own) = &self.measures[*place];
            let argument = with_parameters(&own.argument, &scene.edits(way.view).parameters)?;
            Ok((*column, Aggregate { argument, ..own.clone() }))
        };
        let aggregates = measures.iter().map(filled).collect::<Result<_>>()?;
        let input = Box::new(pass.plan(way, scene)?);
        let mut tables = pass.run(
            Plan::Aggregate { input, additive: !keys.is_empty(), keys: keys.to_vec(), aggregates },
            picked,
            way,
            given,
            scene,
        )?;
        tables.retain(|table| table.rows > 0);
        Ok(tables)
    }

    /// Finds the groups of partial results by their keys. Also gives the keys of those that are new.
    fn look_up(&self, tables: Vec<Table>) -> (Partials, Table) {
        let keys: Columns = self.keys.iter().copied().collect();
        let (mut found, mut unknown) = (Partials::default(), vec![]);
        for table in tables {
            let groups = look_up(&self.index, &table, &self.keys);
            unknown.push(table.project(&keys).take(&lanes::set_places(&lanes::test(&groups, |group| group == ABSENT))));
            found.0.push((table, groups));
        }
        let all = joined(unknown, &keys);
        let mut numbering = Keys::new(all.rows);
        self.keys.iter().for_each(|key| numbering.push_vector(&all.vector(*key)));
        let new = numbering.number();
        let absent = found.0.iter_mut().flat_map(|(_, groups)| groups).filter(|group| **group == ABSENT);
        new.ids.iter().zip(absent).for_each(|(id, group)| *group = self.table.rows as u32 + id);
        (found, all.take(&new.firsts))
    }
}

impl Partials {
    /// Those of so many groups that any of these have, in order.
    pub fn groups(all: [&Partials; 2], count: usize) -> Vec<u32> {
        let lists = all.iter().flat_map(|own| &own.0).map(|(_, groups)| &groups[..]).dedup();
        ascending(Vec::from_iter(lists).concat(), count)
    }

    /// Only those of these groups, which ascend and are among so many, and by their places there.
    pub fn among(self, groups: &[u32], count: usize) -> Partials {
        if groups.len() == count {
            return self;
        }
        let places = LazyCell::new(|| places_among(groups, count));
        let part = |(table, own): (Table, Vec<u32>)| {
            if own == groups {
                return (table, (0..own.len() as u32).collect());
            }
            let own = places(&own);
            if !own.contains(&ABSENT) {
                return (table, own);
            }
            let rows = lanes::set_places(&lanes::test(&own, |place| place != ABSENT));
            (table.take(&rows), lanes::take(&own, &rows, 0).to_vec())
        };
        Partials(self.0.into_iter().map(part).collect())
    }

    /// Which of so many groups have any.
    pub fn reached(&self, count: usize) -> BooleanBuffer {
        let mut reached = BooleanBuffer::new_unset(count);
        for (_, groups) in &self.0 {
            if reached.count_set_bits() < count {
                reached = &reached
                    | &if is_in_turn([groups], count) { BooleanBuffer::new_set(count) } else { bits_of(groups, count) };
            }
        }
        reached
    }

    /// A measure's result for each of so many groups. It is NULL, even for a count, where there are none.
    pub fn merged(&self, (column, aggregate): &Measure, count: usize) -> Result<Vector> {
        let values = self.0.iter().map(|(table, _)| table.vector(*column));
        if is_in_turn(self.0.iter().map(|(_, groups)| groups), count) {
            return Ok(Vector::concat(&Vec::from_iter(values), aggregate.ty));
        }
        let mut accumulator = Accumulator::new(&aggregate.merge(Expr::null(aggregate.ty)));
        values.zip(&self.0).try_for_each(|(values, (_, groups))| accumulator.update(&values, groups, count))?;
        accumulator.take(count)
    }
}

/// Whether these lists together have each number below `count` once, and in order.
fn is_in_turn<'a>(lists: impl IntoIterator<Item = &'a Vec<u32>>, count: usize) -> bool {
    let follows = |first: u32, list: &Vec<u32>| {
        let ends_fit = list.first().is_none_or(|own| *own == first)
            && list.last().is_none_or(|own| own + 1 == first + list.len() as u32);
        let misfits = || list.iter().zip(first..).fold(0, |any, (own, expected)| any | own ^ expected);
        (ends_fit && misfits() == 0).then_some(first + list.len() as u32)
    };
    lists.into_iter().try_fold(0, follows) == Some(count as u32)
}
