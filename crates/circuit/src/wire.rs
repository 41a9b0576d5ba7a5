//! Cuts an open plan into nodes and passes, from its leaves up, and computes each node's baseline as it goes.

use std::sync::Arc;

use algebra::{Edits, Fresh, JoinKey, JoinKind, Plan, Source, join_keys, prune, with_parameters, without_distinct};
use exact::{Aggregate, Code, Column, Columns, Error, Expr, Fold, Function, Result, Type, Value};
use itertools::Itertools;
use keys::index::Index;
use term_executor::factored::Table;
use term_executor::{Inputs, Limits};

use crate::Circuit;
use crate::first::First;
use crate::groups::Groups;
use crate::link::Link;
use crate::marks::Marks;
use crate::node::{Kind, Node, NodeId, Part, scan, source_of};
use crate::pass::{Pass, Picked, Probe, Step, Way};
use crate::rows::Rows;
use crate::scene::{Scene, View};
use crate::tables::tidied;
use crate::totals::or_zero;
use crate::units::{Units, Within, marked};
use crate::values::{index_bytes, look_up};
use crate::window::Partitions;

/// So many terms are copied into one table, since each segment adds to the fixed cost of every run.
const COPIED_TERMS_MAX: usize = 1 << 21;
/// A smaller side is soon joined to a dimension, so it is not linked to rows that have their keys in one.
const LINKED_ROWS_MIN: usize = 1 << 10;
/// A join is a search if its keys leave more candidates, and its other conditions no more than one in so many of them.
const CANDIDATES_MAX: usize = 16;
const CANDIDATES_A_PAIR_MIN: usize = 4;
/// Groups of fewer stored terms on average are run by units.
const TERMS_A_KEPT_GROUP_MIN: usize = 4;
/// Fewer rows are sorted anew under a limit.
const ORDERED_ROWS_MIN: usize = 1 << 10;

struct Wirer<'a> {
    nodes: Vec<Node>,
    baseline: &'a Edits,
    leaves: &'a Inputs,
    fresh: Fresh,
    limits: Limits,
}

/// Rows that are in no node yet.
struct Stream {
    /// Over nodes.
    plan: Plan,
    /// The same rows, one pass for each branch of a union.
    passes: Vec<Pass>,
    /// Present in the place of passes if the plan has an operator that is run by units.
    within: Option<Within>,
}

pub fn build(open: &Plan, baseline: Edits, leaves: &Inputs, limits: Limits) -> Result<Circuit> {
    let mut fresh = Fresh::after([open]);
    let plan = prune(open.clone().rewrite(&mut |plan| Ok(without_distinct(&plan, &mut fresh)?.unwrap_or(plan)))?);
    let mut wirer = Wirer { nodes: vec![], baseline: &baseline, leaves, fresh, limits };
    let result = wirer.in_order(&plan, &plan.columns().into_iter().collect())?.keep(plan.columns());
    Ok(Circuit { nodes: wirer.nodes, result, fresh: wirer.fresh, baseline })
}

/// The same operator over this first input.
fn over(operator: &Plan, input: Plan) -> Plan {
    match operator {
        Plan::Filter { conditions, .. } => Plan::Filter { input: Box::new(input), conditions: conditions.clone() },
        Plan::Extend { column, value, .. } => input.extend(*column, value.clone()),
        _ => {
            let mut copy = operator.clone();
            *copy.inputs_mut()[0] = input;
            copy
        }
    }
}

fn row_count(expr: &Expr) -> Option<usize> {
    if let Some(Value::Int(count)) = expr.literal() { usize::try_from(*count).ok() } else { None }
}

fn skipped(offset: &Expr) -> Option<usize> {
    if offset.literal() == Some(&Value::Null) { Some(0) } else { row_count(offset) }
}

impl Stream {
    fn then(mut self, step: Step) -> Stream {
        let mut operator = step.operator.clone();
        *operator.inputs_mut()[0] = self.plan;
        self.passes.iter_mut().for_each(|pass| pass.steps.push(step.clone()));
        Stream { plan: operator, ..self }
    }
}

impl Wirer<'_> {
    fn at_baseline<T>(&mut self, work: impl FnOnce(&mut Scene) -> Result<T>) -> Result<T> {
        let mut scene =
            Scene::new(&self.nodes, (self.baseline, self.baseline), self.leaves, self.fresh.clone(), self.limits);
        let outcome = work(&mut scene);
        self.fresh = scene.fresh;
        outcome
    }

    fn add(&mut self, node: Node) -> Result<NodeId> {
        self.nodes.push(node);
        if self.nodes.iter().map(Node::size_bytes).sum::<usize>() > self.limits.memory_bytes {
            return Err(Error::new(Code::OUT_OF_MEMORY, "the circuit is too large for memory"));
        }
        Ok(self.nodes.len() - 1)
    }

    fn add_table(&mut self, plan: Plan, table: Table, kind: Kind) -> Result<NodeId> {
        let node = Node::new(plan, tidied(table), kind, &mut self.fresh);
        self.add(node)
    }

    fn scan(&self, id: NodeId) -> Plan {
        scan(source_of(id), self.nodes[id].columns.iter().copied())
    }

    /// The plan over nodes, in which the operators that keep an order stay as they are.
    fn in_order(&mut self, plan: &Plan, wanted: &Columns) -> Result<Plan> {
        let read = wanted | &plan.reads();
        Ok(match plan {
            Plan::Limit { input, offset, count }
                if let (Plan::Sort { input: unsorted, keys }, Some(count)) = (&**input, row_count(count))
                    && let Some(offset) = skipped(offset) =>
            {
                let mut id = self.stored(unsorted, &(&read | &input.reads()))?;
                if self.nodes[id].rows() >= self.limits.thresholds.shrink(ORDERED_ROWS_MIN) {
                    let count = count.saturating_add(offset).min(i64::MAX as usize);
                    let (table, first) = First::build(id, self.nodes[id].base(), keys, count)?;
                    id = self.add_table(over(input, self.scan(id)).first(count as u64), table, Kind::First(first))?;
                }
                over(plan, over(input, self.scan(id)))
            }
            Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Limit { input, .. } => {
                over(plan, self.in_order(input, &read)?)
            }
            Plan::Sort { input, .. } => {
                let id = self.stored(input, &read)?;
                over(plan, self.scan(id))
            }
            _ => {
                let id = self.stored(plan, wanted)?;
                self.scan(id)
            }
        })
    }

    /// A node in memory with the plan's rows, and at least the `wanted` among its columns.
    fn stored(&mut self, plan: &Plan, wanted: &Columns) -> Result<NodeId> {
        let stream = self.stream(plan, wanted)?;
        self.kept(stream, &plan.columns(), wanted)
    }

    /// The same for a stream that has these `columns`.
    fn kept(&mut self, stream: Stream, columns: &[Column], wanted: &Columns) -> Result<NodeId> {
        if let [Pass { from, steps }] = &stream.passes[..]
            && steps.is_empty()
        {
            self.copy_terms(*from)?;
            return Ok(*from);
        }
        let columns: Columns = columns.iter().copied().filter(|column| wanted.contains(column)).collect();
        if let Some(within) = stream.within {
            let restricted = stream.plan.keep(Vec::from_iter(&columns | &[within.key].into()));
            let (plan, table, units) = self.at_baseline(|scene| Units::build(restricted, within, scene))?;
            return self.add_table(plan, table, Kind::Units(Box::new(units)));
        }
        let (table, rows) = self.at_baseline(|scene| Rows::build(stream.passes, &columns, scene))?;
        self.add_table(stream.plan.keep(columns.into_iter().collect()), table, Kind::Rows(rows))
    }

    /// Makes a node of stored terms one in memory.
    fn copy_terms(&mut self, id: NodeId) -> Result<()> {
        if self.nodes[id].table.is_none() {
            let all = self.scan(id);
            let table = self.at_baseline(|scene| scene.baseline_of(&all))?;
            self.nodes[id] = Node::new(self.nodes[id].plan.take(), tidied(table), Kind::Terms, &mut self.fresh);
        }
        Ok(())
    }

    fn stream(&mut self, plan: &Plan, wanted: &Columns) -> Result<Stream> {
        governor::checkpoint();
        let read = wanted | &plan.reads();
        let from = match plan {
            Plan::Keep { input, .. } | Plan::Sort { input, .. } => return self.stream(input, wanted),
            Plan::Join { kind: JoinKind::Inner, left, right, on } => {
                return self.inner_join((left, right), on, &[], &read);
            }
            Plan::Filter { input, conditions }
                if let Plan::Join { kind: JoinKind::Inner, left, right, on } = &**input =>
            {
                return self.inner_join((left, right), on, conditions, &(&read | &input.reads()));
            }
            Plan::Filter { input, .. }
            | Plan::Extend { input, .. }
            | Plan::Vary { input, .. }
            | Plan::Series { input, .. } => {
                let operator = over(plan, Plan::unit());
                return Ok(self.stream(input, &read)?.then(Step { operator, probe: None }));
            }
            Plan::Join { kind, left, right, on } if *kind != JoinKind::Full => {
                return self.join(*kind, (left, right), on, &read);
            }
            Plan::Union { inputs, columns } => return self.union(inputs, columns),
            Plan::Scan { source, .. } if let Some(parts) = self.stored_parts(source)? => {
                let node = Node::of_parts(plan.clone(), parts, Kind::Terms, &mut self.fresh);
                let is_small = node.rows() <= self.limits.thresholds.shrink(COPIED_TERMS_MAX);
                let id = self.add(node)?;
                if is_small {
                    self.copy_terms(id)?;
                }
                id
            }
            Plan::Aggregate { input, keys, aggregates, .. } => {
                let input = self.stream(input, &plan.reads())?;
                return self.aggregate(input, keys, aggregates);
            }
            Plan::Window { input, window } => {
                let stream = self.stream(input, &read)?;
                let stream = self.by_units(stream, &window.partition);
                if stream.within.as_ref().is_some_and(|within| window.partition.contains(&within.key)) {
                    return Ok(Stream { plan: stream.plan.window(window.clone()), ..stream });
                }
                let input = self.kept(stream, &input.columns(), &read)?;
                let open = self.scan(input).window(window.clone());
                let filled = self.at_baseline(|scene| scene.whole(&open, View::Before))?;
                let (table, partitions) = Partitions::build(&filled, input, self.nodes[input].base())?;
                self.add_table(open, table, Kind::Window(Box::new(partitions)))?
            }
            Plan::Limit { input, offset, count }
                if skipped(offset) == Some(0) && count.literal() == Some(&Value::Null) =>
            {
                return self.stream(input, wanted);
            }
            Plan::Limit { .. } => {
                let own = self.in_order(plan, wanted)?;
                self.plain(own)?
            }
            _ => {
                let mut own = plan.clone();
                for input in own.inputs_mut() {
                    let columns = input.columns();
                    let id = self.stored(input, &columns.iter().copied().collect())?;
                    *input = self.scan(id).keep(columns);
                }
                self.plain(own)?
            }
        };
        Ok(self.stream_of(from))
    }

    fn aggregate(&mut self, mut input: Stream, keys: &[Column], aggregates: &[(Column, Aggregate)]) -> Result<Stream> {
        if self.has_many_groups(&input, keys)? {
            input = self.by_units(input, keys);
        }
        let Some(unit) = input.within.as_ref().map(|within| within.key) else {
            let Stream { plan, passes, .. } = input;
            let (table, groups, sorted) =
                self.at_baseline(|scene| Groups::build(plan.clone(), (keys, aggregates), passes, scene))?;
            sorted.into_iter().for_each(|(id, node)| self.nodes[id] = node);
            let plan = plan.aggregate(keys.to_vec(), aggregates.to_vec());
            return self.add_table(plan, table, Kind::Groups(Box::new(groups))).map(|id| self.stream_of(id));
        };
        if keys.contains(&unit) {
            return Ok(Stream { plan: input.plan.aggregate(keys.to_vec(), aggregates.to_vec()), ..input });
        }
        // What is kept is each unit's part of each group.
        let parts = Vec::from_iter(aggregates.iter().map(|(column, own)| (self.fresh.column(column.ty), own.clone())));
        let by_unit = input.plan.aggregate([keys, &[unit]].concat(), parts.clone());
        let columns = by_unit.columns();
        let id = self.kept(Stream { plan: by_unit, ..input }, &columns, &columns.iter().copied().collect())?;
        let (mut merges, mut counts) = (vec![], vec![]);
        for ((column, _), (part, own)) in aggregates.iter().zip(parts) {
            let merged =
                if own.fold == Fold::Count && keys.is_empty() { self.fresh.column(column.ty) } else { *column };
            merges.push((merged, own.merge(part.into())));
            counts.extend((merged != *column).then_some((*column, merged)));
        }
        let or_zero = |stream: Stream, (column, sum): (Column, Column)| {
            Ok(stream.then(Step { operator: Plan::unit().extend(column, or_zero(sum.into())?), probe: None }))
        };
        counts.into_iter().try_fold(self.aggregate(self.stream_of(id), keys, &merges)?, or_zero)
    }

    /// The one pass of a stream that reads stored terms, and one of these keys by which those lie in runs.
    fn runs_by<'s>(&mut self, stream: &'s Stream, keys: &[Column]) -> Option<(&'s Pass, Column)> {
        let pass = stream.passes.iter().filter(|pass| self.nodes[pass.from].table.is_none()).exactly_one().ok()?;
        let columns = self.nodes[pass.from].columns.iter().copied().collect();
        let frame = self.at_baseline(|scene| scene.frame(pass.from, 0, View::Before, &columns)).ok()?;
        let values = |key: &Column| {
            let read = pass.source_of([*key].into(), &self.nodes[pass.from]);
            let dimension = frame.dimension_of(*read.first()?).filter(|at| frame.runs(*at).is_some())?;
            let table = Some(&frame.dimensions[dimension].1).filter(|table| table.has_all(&read))?;
            Some((table.classes(&read).keys.rows, *key)).filter(|_| !key.ty.has_synonyms())
        };
        keys.iter().filter_map(values).max().map(|(_, key)| (pass, key))
    }

    /// Whether those of the first segment are too many to keep.
    fn has_many_groups(&mut self, input: &Stream, keys: &[Column]) -> Result<bool> {
        let Some((pass, _)) = self.runs_by(input, keys) else { return Ok(false) };
        self.at_baseline(|scene| {
            let (links, marks) = (pass.links(), Marks::of_part(&scene.nodes[pass.from], 0));
            let way = Way { view: View::Before, links: &links, numbering: None };
            let groups = pass.plan(way, scene)?.aggregate(keys.to_vec(), vec![]);
            let tables = pass.run(groups, Picked::Marked(&marks), way, Inputs::new(), scene)?;
            Ok(tables.iter().map(|table| table.rows).sum::<usize>() * TERMS_A_KEPT_GROUP_MIN > marks.count())
        })
    }

    /// The same rows, to be run by units if one of these keys makes any.
    fn by_units(&mut self, stream: Stream, keys: &[Column]) -> Stream {
        let Some((_, key)) = self.runs_by(&stream, keys) else { return stream };
        let within = Some(Within { key, passes: stream.passes });
        Stream { plan: marked(stream.plan, key, &mut self.fresh), passes: vec![], within }
    }

    fn stream_of(&self, from: NodeId) -> Stream {
        Stream { plan: self.scan(from), passes: vec![Pass { from, steps: vec![] }], within: None }
    }

    fn plain(&mut self, plan: Plan) -> Result<NodeId> {
        let table = self.at_baseline(|scene| scene.baseline_of(&plan))?;
        self.add_table(plan, table, Kind::Plain)
    }

    /// None unless the source is made of segments.
    fn stored_parts(&self, source: &Source) -> Result<Option<Vec<Part>>> {
        let (mut parts, mut first) = (vec![], 0_u32);
        let Some(given) = self.leaves.get(source).filter(|given| !given.is_empty()) else { return Ok(None) };
        for part in given {
            let term_executor::Part::Terms(terms) = part else { return Ok(None) };
            let end = u32::try_from(first as usize + terms.places()).ok().filter(|end| *end < u32::MAX / 2);
            let end = end.ok_or_else(|| Error::new(Code::OUT_OF_MEMORY, "the circuit has too many terms"))?;
            parts.push(Part::new(first, terms.places(), terms.frame(&[])?.live()));
            first = end;
        }
        Ok(Some(parts))
    }

    fn union(&mut self, inputs: &[Plan], columns: &[Column]) -> Result<Stream> {
        let (mut plans, mut passes) = (vec![], vec![]);
        for input in inputs {
            let own = input.columns();
            let wanted = own.iter().copied().collect();
            let mut stream = self.stream(input, &wanted)?;
            if stream.within.is_some() {
                stream = self.kept(stream, &own, &wanted).map(|id| self.stream_of(id))?;
            }
            let name = |(column, own): (&Column, &Column)| Step {
                operator: Plan::unit().extend(*column, (*own).into()),
                probe: None,
            };
            stream.passes.iter_mut().for_each(|pass| pass.steps.extend(columns.iter().zip(&own).map(name)));
            plans.push(stream.plan.keep(own));
            passes.append(&mut stream.passes);
        }
        Ok(Stream { plan: Plan::Union { inputs: plans, columns: columns.to_vec() }, passes, within: None })
    }

    fn join(&mut self, kind: JoinKind, (left, right): (&Plan, &Plan), on: &[Expr], read: &Columns) -> Result<Stream> {
        let (stream, right) = (self.stream(left, read)?, self.stored(right, read)?);
        self.probe(stream, kind, right, on)
    }

    /// An inner join, and the `conditions` of the filters just above it.
    ///
    /// If those leave few of many candidates, the pairs are a node of their own, which holds only both sides' numbers. The search is then
    /// made again only for the rows whose conditions have changed.
    fn inner_join(
        &mut self,
        (left, right): (&Plan, &Plan),
        on: &[Expr],
        conditions: &[Expr],
        read: &Columns,
    ) -> Result<Stream> {
        let (stream, right) = (self.stream(left, read)?, self.stored(right, read)?);
        let filter = |stream: Stream| match conditions {
            [] => stream,
            _ => stream.then(Step { operator: Plan::unit().filter(conditions.to_vec()), probe: None }),
        };
        let (keys, rest) = join_keys(on, &left.columns());
        let (index, partners) = (self.index(right, &keys)?, self.nodes[right].rows());
        let next_rows = (0..partners as u32).filter(|row| index.rows_from(*row).nth(1).is_some()).count();
        let candidates = partners / (partners - next_rows).max(1);
        let own: Columns = self.nodes[right].columns.iter().copied().collect();
        let has_tests = rest.iter().chain(conditions).any(|test| !test.columns().is_disjoint(&own));
        let rows: usize = stream.passes.iter().map(|pass| self.nodes[pass.from].rows()).sum();
        let thresholds = self.limits.thresholds;
        if !has_tests
            || candidates <= thresholds.shrink(CANDIDATES_MAX)
            || rows > COPIED_TERMS_MAX
            || stream.within.is_some()
        {
            return self.probe(stream, JoinKind::Inner, right, on).map(filter);
        }
        let left = self.kept(stream, &left.columns(), read)?;
        let (count, ends) = (self.nodes.len(), [left, right].map(|id| (id, self.fresh.column(Type::Int8))));
        let mut search = filter(self.probe(self.numbered(left), JoinKind::Inner, right, on)?);
        for (id, name) in ends {
            search =
                search.then(Step { operator: Plan::unit().extend(name, self.nodes[id].number.into()), probe: None });
        }
        let names = ends.map(|(_, name)| name);
        let pairs_max = self.nodes[left].rows() * candidates / thresholds.shrink(CANDIDATES_A_PAIR_MIN);
        match self.kept(search, &names, &names.into()) {
            Ok(pairs) if self.nodes[pairs].rows() <= pairs_max => {
                // In the place of its rows, its plan would scan both sides beside the joins that follow, under the same names.
                self.nodes[pairs].is_referred_to = true;
                let mut stream = self.numbered(pairs);
                for (id, name) in ends {
                    self.nodes[id].is_referred_to = true;
                    let on = Expr::call(Function::Equal, vec![name.into(), self.nodes[id].number.into()])?;
                    stream = self.probe(stream, JoinKind::Inner, id, &[on])?;
                }
                Ok(stream)
            }
            Err(error) if error.code != Code::OUT_OF_MEMORY => Err(error),
            _ => {
                self.nodes.truncate(count);
                self.probe(self.numbered(left), JoinKind::Inner, right, on).map(filter)
            }
        }
    }

    /// A node's rows, with their numbers.
    fn numbered(&self, id: NodeId) -> Stream {
        let node = &self.nodes[id];
        let plan = scan(source_of(id), node.columns.iter().copied().chain([node.number]));
        Stream { plan, passes: vec![Pass { from: id, steps: vec![] }], within: None }
    }

    fn index(&self, id: NodeId, keys: &[JoinKey]) -> Result<Index> {
        let node = &self.nodes[id];
        let vector = |column| match column == node.number {
            true => node.parts[0].numbers.read(0, node.rows()),
            false => node.base().vector(column),
        };
        let key = |key: &JoinKey| {
            Ok((
                with_parameters(&key.right, &self.baseline.parameters)?.evaluate(node.rows(), &vector)?,
                key.nulls_equal,
            ))
        };
        Ok(Index::new(node.rows(), &keys.iter().map(key).collect::<Result<Vec<_>>>()?))
    }

    fn probe(&mut self, mut stream: Stream, kind: JoinKind, right: NodeId, on: &[Expr]) -> Result<Stream> {
        let (keys, rest) = join_keys(on, &stream.plan.columns());
        let (index, right_rows) = (Arc::new(self.index(right, &keys)?), self.nodes[right].rows());
        let left_keys = Vec::from_iter(keys.iter().map(|key| key.left.clone()));
        let decides_by_keys = rest.is_empty() || matches!(kind, JoinKind::Inner | JoinKind::Semi);
        let (is_unique, index_bytes) = (index.is_unique(), index_bytes(right_rows, keys.len()));
        let probe = Probe { kind, right, keys, rest, index: index.clone(), index_bytes, is_unique, link: None };
        let scanned = self.numbered(right).plan;
        for pass in &mut stream.passes {
            let is_in_dimension = |table: &Table| {
                let read = pass.source_of(left_keys.iter().flat_map(Expr::columns).collect(), &self.nodes[pass.from]);
                table.dimensions.iter().any(|dimension| dimension.table.has_all(&read))
            };
            let is_soon_joined = right_rows < self.limits.thresholds.shrink(LINKED_ROWS_MIN)
                && self.nodes[pass.from].table.as_ref().is_none_or(is_in_dimension);
            let link = match right_rows == 0 || left_keys.is_empty() || is_soon_joined {
                true => None,
                false => self.at_baseline(|scene| {
                    let has_all_tested = !(is_unique && decides_by_keys);
                    let find = |table: &Table, names: &[Column]| look_up(&index, table, names);
                    let partners = match has_all_tested {
                        true => pass.match_rows(&probe, (&scanned, on), scene)?,
                        false => pass.number_rows((pass.steps.len(), &left_keys), find, scene)?,
                    };
                    let from = &scene.nodes[pass.from];
                    Ok(partners
                        .map(|partners| Link { has_all_tested, ..Link::new(&partners, from, right_rows, scene) }))
                })?,
            };
            let operator = Plan::unit().join(kind, scanned.clone(), on.to_vec());
            pass.steps.push(Step { operator, probe: Some(Probe { link, ..probe.clone() }) });
        }
        Ok(Stream { plan: stream.plan.join(kind, scanned, on.to_vec()), ..stream })
    }
}
