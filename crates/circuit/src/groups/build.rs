//! An aggregate's baseline, and all that is found once about the rows that make it.

use algebra::Plan;
use algebra::build::only_if;
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value, lanes};
use keys::integers::Integers;
use keys::ranks::ABSENT;
use term_executor::Inputs;
use term_executor::factored::Table;

use super::passing::Passing;
use super::{Counts, Feeder, Groups, Measure, Numbering};
use crate::leaf::{Leaf, Sorted};
use crate::marks::Marks;
use crate::node::{Kind, Node, NodeId};
use crate::pass::{Pass, Picked, Way};
use crate::scene::{Scene, View};
use crate::tables::tidied;
use crate::values::{index, look_up};

/// About what it takes to know a term's group.
const NUMBERING_BYTES: usize = 3;
/// Hardly any leaf has less for a term.
const LEAF_BYTES_MIN: usize = 2;

/// Nodes of terms, each of which is to take the place of one that has been sorted.
type SortedNodes = Vec<(NodeId, Node)>;

impl Groups {
    /// `input` is the plan that the passes were cut from. Their terms are sorted only if the circuit then stays within `kept_bytes`.
    pub fn build(
        input: Plan,
        (keys, aggregates): (&[Column], &[Measure]),
        passes: Vec<Pass>,
        kept_bytes: usize,
        scene: &mut Scene,
    ) -> Result<(Table, Groups, SortedNodes)> {
        let (mut measures, mut counts) = (aggregates.to_vec(), vec![]);
        for (_, Aggregate { fold, argument, ty, .. }) in aggregates {
            let scale = (*fold == Fold::Sum && *ty == Type::Numeric)
                .then(|| Expr::call(Function::Scale, vec![argument.clone()]));
            let most =
                scale.transpose()?.map(|scale| greatest_in_sample(&scale, &passes, scene).map(|most| (scale, most)));
            let mut count = |argument: Expr| {
                let count = Aggregate { argument, ..Aggregate::count_rows() };
                let place = measures.iter().position(|(_, own)| *own == count).unwrap_or(measures.len());
                measures.extend((place == measures.len()).then(|| (scene.fresh.column(Type::Int8), count)));
                place
            };
            let longest = most.transpose()?.map(|(scale, most)| {
                let is_longest = algebra::build::same(scale.clone(), Expr::Literal(most.clone(), scale.ty()));
                (most, count(only_if(is_longest, true.into())))
            });
            counts.push(Counts { values: count(argument.clone()), longest });
        }
        measures.push((scene.fresh.column(Type::Int8), Aggregate::count_rows()));
        let keys = keys.to_vec();
        let table = scene.baseline_of(&input.aggregate(keys.clone(), measures.clone()))?;
        let columns = keys.iter().chain(aggregates.iter().map(|(column, _)| column)).copied().collect();
        let index = index(&table, &keys);
        let sizes = Integers::of(&table.vector(measures[measures.len() - 1].0)).expect("they are counts");
        let rows = sizes.values.iter().sum::<i64>() as usize;
        let mut groups = Groups { keys, measures, counts, table, index, passes: vec![], sizes: vec![], rows };
        let sorted = groups.number(passes, kept_bytes, scene)?;
        groups.table = tidied(groups.table);
        Ok((groups.table.project(&columns), groups, sorted))
    }

    /// Sorts the terms, and numbers the groups so that neighbouring rows add to neighbouring totals.
    fn number(&mut self, mut passes: Vec<Pass>, kept_bytes: usize, scene: &mut Scene) -> Result<SortedNodes> {
        let (count, thresholds) = (self.table.rows as u32, scene.thresholds());
        let keys = Vec::from_iter(self.keys.iter().map(|key| Expr::from(*key)));
        let (mut order, mut renumbered) = (vec![], vec![ABSENT; count as usize]);
        let (mut found, mut nodes) = (vec![], vec![]);
        for pass in &passes {
            let find = |table: &Table, names: &[Column]| look_up(&self.index, table, names);
            let own = if keys.is_empty() { None } else { pass.number_rows((pass.steps.len(), &keys), find, scene)? };
            found.push(own.map(|mut groups| {
                for group in &mut groups {
                    if let Some(new @ &mut ABSENT) = renumbered.get_mut(*group as usize) {
                        *new = order.len() as u32;
                        order.push(*group);
                    }
                    *group = renumbered.get(*group as usize).copied().unwrap_or(count);
                }
                groups
            }));
        }
        order.extend((0..count).filter(|group| renumbered[*group as usize] == ABSENT));

        // By group, where among the cells of a leaf its rows lie.
        let mut places = vec![0; count as usize + 1];
        let mut verdicts = passes.iter().map(|pass| Passing::find(pass, scene)).collect::<Result<Vec<_>>>()?;
        for at in 0..passes.len() {
            let (id, groups) = (passes[at].from, found[at].as_deref().map(|groups| (groups, count as usize + 1)));
            // A premise keeps nothing by the numbers of its inputs' rows.
            let others = scene.nodes.iter().filter(|it| !matches!(it.kind, Kind::Premise(_)));
            let readers = passes.iter().flat_map(Pass::nodes).chain(others.flat_map(|it| it.inputs.clone()));
            let is_own = readers.filter(|input| *input == id).count() == 1;
            let dropped = verdicts[at].as_ref().map(|(_, own)| &own[..]);
            // A circuit that lends its terms is better than one that does not fit.
            let others = scene.nodes.iter().chain(nodes.iter().map(|(_, node)| node)).map(Node::size_bytes);
            let taken = others.sum::<usize>() + self.table.size_bytes() + self.size_bytes() + passes[at].size_bytes();
            let rows = scene.nodes[id].rows();
            let fits = |leaf_bytes: usize| taken + leaf_bytes + rows * NUMBERING_BYTES <= kept_bytes;
            if !is_own || !fits(rows * LEAF_BYTES_MIN) {
                continue;
            }
            let sorted = Leaf::sort(&passes[at], &self.keys, groups, dropped, scene)?;
            let Some(sorted) = sorted.filter(|own: &Sorted| fits(own.leaf.size_bytes())) else { continue };
            for probe in passes[at].steps.iter_mut().filter_map(|step| step.probe.as_mut()) {
                let right_rows = scene.nodes[probe.right].rows();
                probe.link =
                    probe.link.take().map(|link| link.sorted(&sorted, &scene.nodes[id], right_rows, thresholds));
                probe.by_key = probe.by_key.take().map(|own| own.sorted(&sorted, &scene.nodes[id]).into());
            }
            if let Some(groups) = &mut found[at] {
                *groups = sorted.moved(groups).into();
                for run in (0..sorted.leading.count()).rev() {
                    groups[sorted.leading.rows_of(run)].iter().for_each(|group| places[*group as usize] = run as u32);
                }
            }
            verdicts[at].iter_mut().for_each(|(_, own)| *own = sorted.moved(own).into());
            nodes.push((id, scene.nodes[id].sorted(sorted.leaf, &mut scene.fresh)));
        }
        let mut by_place = Vec::from_iter(0..count);
        by_place.sort_by_key(|group| places[*group as usize]);
        (0..).zip(&by_place).for_each(|(new, group)| renumbered[*group as usize] = new);
        self.table = self.table.take(&lanes::take(&order, &by_place, 0));
        self.index = index(&self.table, &self.keys);

        self.sizes = vec![0; count as usize + 1];
        let has_extremes = self.measures.iter().any(|(_, own)| matches!(own.fold, Fold::Min | Fold::Max));
        for ((pass, groups), verdicts) in passes.into_iter().zip(found).zip(verdicts) {
            let from = nodes.iter().find(|(id, _)| *id == pass.from).map_or(&scene.nodes[pass.from], |(_, node)| node);
            let numbering = groups.map(|groups| {
                let groups = lanes::take(&renumbered, &groups, count);
                groups.iter().for_each(|group| self.sizes[*group as usize] += 1);
                let size_max = lanes::extremes(&self.sizes).1 as usize;
                let (name, numbers) = (scene.fresh.column(Type::Int8), (&groups[..], self.sizes.len()));
                Numbering::new(name, numbers, from, has_extremes, thresholds).of_at_most(size_max)
            });
            self.passes.push(Feeder {
                pass,
                numbering,
                passing: verdicts.map(|own| Passing::new(own, from)),
                slices: None,
            });
        }
        Ok(nodes)
    }
}

/// Of a whole number, in the rows that a sample of the passes' sources gives.
fn greatest_in_sample(value: &Expr, passes: &[Pass], scene: &mut Scene) -> Result<Value> {
    let mut most = 0;
    for pass in passes {
        let (links, column) = (pass.links(), scene.fresh.column(value.ty()));
        let way = Way { view: View::Before, links: &links, numbering: None };
        let value = algebra::with_parameters(value, &scene.edits(View::Before).parameters)?;
        let plan = pass.plan(way, scene)?.aggregate(vec![], vec![(column, Aggregate::new(Fold::Max, value, false)?)]);
        let sample = Marks::sample(&scene.nodes[pass.from]);
        for table in pass.run(plan, Picked::Marked(&sample), way, Inputs::new(), scene)? {
            most = if let Value::Int(own) = table.vector(column).value(0) { own.max(most) } else { most };
        }
    }
    Ok(Value::Int(most))
}
