//! Cuts an open plan into nodes and passes, from its leaves up, and computes each node's baseline as it goes.

use algebra::{Edits, Fresh, JoinKind, Plan, Source, without_distinct};
use exact::{Aggregate, Code, Column, Columns, Error, Expr, Fold, Result, Value};
use itertools::Itertools;
use term_executor::factored::Table;
use term_executor::{Inputs, Limits};

use crate::Circuit;
use crate::first::First;
use crate::first_match::Shape;
use crate::groups::Groups;
use crate::joins::KnownIndex;
use crate::marks::Marks;
use crate::node::{Kind, Node, NodeId, Part, node_of, scan, source_of};
use crate::pass::{Pass, Picked, Step, Way};
use crate::ranks::{is_rank, with_ranks_tested_early};
use crate::rounds::has_rounds;
use crate::rows::Rows;
use crate::scene::{Scene, View};
use crate::shared::{SharedPart, scanned_part, without_copies};
use crate::tables::{columns_of, tidied};
use crate::totals::or_zero;
use crate::units::{Units, Within, has_many_terms, marked, unmarked};
use crate::window::Partitions;

/// So many terms are copied into one table, since each segment adds to the fixed cost of every run.
pub const COPIED_TERMS_MAX: usize = 1 << 21;
/// Groups of fewer stored terms on average are run by units.
const TERMS_A_KEPT_GROUP_MIN: usize = 4;
/// Fewer rows are sorted anew under a limit.
const ORDERED_ROWS_MIN: usize = 1 << 10;

pub struct Wirer<'a> {
    pub nodes: Vec<Node>,
    pub baseline: &'a Edits,
    leaves: &'a Inputs,
    pub fresh: Fresh,
    limits: Limits,
    kept_bytes: usize,
    pub parts: Vec<SharedPart>,
    pub indexes: Vec<KnownIndex>,
    /// Plans that have been wired with these columns for a rule which then did not fit, and are about to be asked for again.
    pub waiting: Vec<(Plan, Columns, Stream)>,
}

/// Rows that are in no node yet.
#[derive(Clone)]
pub struct Stream {
    /// Over nodes.
    pub plan: Plan,
    /// The same rows, one pass for each branch of a union.
    pub passes: Vec<Pass>,
    /// Present in the place of passes if the plan has an operator that is run by units.
    pub within: Option<Within>,
}

pub fn build(open: &Plan, baseline: Edits, leaves: &Inputs, limits: Limits, kept_bytes: usize) -> Result<Circuit> {
    let mut fresh = Fresh::after([open]);
    let plan = open.clone().rewrite(&mut |plan| Ok(without_distinct(&plan, &mut fresh)?.unwrap_or(plan)))?;
    let ((plan, parts), indexes, waiting) = (without_copies(with_ranks_tested_early(plan)), vec![], vec![]);
    let mut wirer =
        Wirer { nodes: vec![], baseline: &baseline, leaves, fresh, limits, kept_bytes, parts, indexes, waiting };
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
    /// Whether a row of a source may give several, at the baseline.
    pub fn fans_out(&self) -> bool {
        self.passes.iter().flat_map(|pass| &pass.steps).any(Step::fans_out)
    }

    pub fn then(mut self, step: Step) -> Stream {
        let mut operator = step.operator.clone();
        *operator.inputs_mut()[0] = self.plan;
        self.passes.iter_mut().for_each(|pass| pass.steps.push(step.clone()));
        Stream { plan: operator, ..self }
    }
}

impl Wirer<'_> {
    pub fn at_baseline<T>(&mut self, work: impl FnOnce(&mut Scene) -> Result<T>) -> Result<T> {
        let mut scene =
            Scene::new(&self.nodes, (self.baseline, self.baseline), self.leaves, self.fresh.clone(), self.limits);
        let outcome = work(&mut scene);
        self.fresh = scene.fresh;
        outcome
    }

    pub fn shrink(&self, threshold: usize) -> usize {
        self.limits.thresholds.shrink(threshold)
    }

    /// Drops all but so many nodes.
    pub fn forget(&mut self, count: usize) {
        self.nodes.truncate(count);
        self.indexes.retain(|known| known.node < count);
        self.parts.iter_mut().for_each(|part| part.node = part.node.filter(|id| *id < count));
    }

    pub fn add(&mut self, mut node: Node) -> Result<NodeId> {
        let premises = node.inputs.iter().filter_map(|input| Some(self.nodes[*input].first_match.as_ref()?.premise));
        node.inputs.extend(Vec::from_iter(premises));
        self.nodes.push(node);
        if self.nodes.iter().map(Node::size_bytes).sum::<usize>() > self.limits.memory_bytes {
            return Err(Error::new(Code::OUT_OF_MEMORY, "the circuit is too large for memory"));
        }
        Ok(self.nodes.len() - 1)
    }

    pub fn add_table(&mut self, plan: Plan, table: Table, kind: Kind) -> Result<NodeId> {
        let node = Node::new(plan, tidied(table), kind, &mut self.fresh);
        self.add(node)
    }

    /// The same for a table whose rows are those of a node, which lends it the columns that both have.
    fn add_beside(&mut self, input: NodeId, plan: Plan, table: Table, kind: Kind) -> Result<NodeId> {
        let (all, lender) = (columns_of(&table), &self.nodes[input]);
        let borrowed: Columns = lender.columns.iter().copied().filter(|column| all.contains(column)).collect();
        let mut table = Table { distinct: false, ..tidied(table.project(&(&all - &borrowed))) };
        table.merge(lender.base().project(&borrowed));
        let node = Node::new(plan, table, kind, &mut self.fresh);
        self.add(Node { borrowed, ..node })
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
    pub fn stored(&mut self, plan: &Plan, wanted: &Columns) -> Result<NodeId> {
        let stream = self.stream(plan, wanted)?;
        self.kept(stream, &plan.columns(), wanted)
    }

    /// The same for a stream that has these `columns`.
    pub fn kept(&mut self, stream: Stream, columns: &[Column], wanted: &Columns) -> Result<NodeId> {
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
        let plan = stream.plan.keep(columns.into_iter().collect());
        match rows.mirrored(&self.nodes) {
            Some(from) => self.add_beside(from, plan, table, Kind::Rows(rows)),
            None => self.add_table(plan, table, Kind::Rows(rows)),
        }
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

    pub fn stream(&mut self, plan: &Plan, wanted: &Columns) -> Result<Stream> {
        governor::checkpoint();
        if let Some(at) = self.waiting.iter().position(|(own, has, _)| wanted.is_subset(has) && own == plan) {
            return Ok(self.waiting.remove(at).2);
        }
        if let Some(shape) = Shape::of(plan)
            && self.suits(plan, &shape)
            && let Some(stream) = self.first_match(shape, wanted)?
        {
            return Ok(stream);
        }
        let read = wanted | &plan.reads();
        let from = match plan {
            Plan::Keep { input, .. } | Plan::Sort { input, .. } => return self.stream(input, wanted),
            _ if let Some((part, columns)) = scanned_part(plan) => return self.shared(part, columns),
            Plan::Scan { source, columns } if let Some(id) = node_of(source) => {
                let names = columns.iter().map(|(position, name)| (self.nodes[id].columns[*position], *name));
                self.copy(id, names.collect())?
            }
            Plan::Recursion { inputs, recursion } if has_rounds(recursion) => return self.rounds(inputs, recursion),
            Plan::Join { kind: JoinKind::Inner, left, right, on } => {
                return self.inner_join((left, right), on, &[], wanted);
            }
            Plan::Filter { input, conditions }
                if let Plan::Join { kind: JoinKind::Inner, left, right, on } = &**input =>
            {
                return self.inner_join((left, right), on, conditions, wanted);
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
                let has_only_ranks = window.calls.iter().all(|(_, call)| is_rank(call.function));
                let stream = self.by_units(stream, &window.partition, has_only_ranks);
                if stream.within.as_ref().is_some_and(|within| window.partition.contains(&within.key)) {
                    return Ok(Stream { plan: stream.plan.window(window.clone()), ..stream });
                }
                let input = self.kept(stream, &input.columns(), &read)?;
                let open = self.scan(input).window(window.clone());
                let filled = self.at_baseline(|scene| scene.whole(&open, View::Before))?;
                let (table, partitions) =
                    Partitions::build(&filled, input, self.nodes[input].base(), self.limits.thresholds)?;
                self.add_beside(input, open, table, Kind::Window(Box::new(partitions)))?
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
            _ => self.whole(plan)?,
        };
        Ok(self.stream_of(from))
    }

    /// A node that runs the topmost operator whole.
    pub fn whole(&mut self, plan: &Plan) -> Result<NodeId> {
        let mut own = plan.clone();
        for input in own.inputs_mut() {
            let columns = input.columns();
            let id = self.stored(input, &columns.iter().copied().collect())?;
            *input = self.scan(id).keep(columns);
        }
        self.plain(own)
    }

    fn aggregate(&mut self, mut input: Stream, keys: &[Column], aggregates: &[(Column, Aggregate)]) -> Result<Stream> {
        if self.has_many_groups(&input, keys)? {
            input = self.by_units(input, keys, false);
        }
        let Some(unit) = input.within.as_ref().map(|within| within.key) else {
            let (Stream { plan, passes, .. }, kept_bytes) = (input, self.kept_bytes);
            let (table, mut groups, sorted) =
                self.at_baseline(|scene| Groups::build(plan.clone(), (keys, aggregates), passes, kept_bytes, scene))?;
            sorted.into_iter().for_each(|(id, node)| self.nodes[id] = node);
            self.at_baseline(|scene| groups.slice(scene))?;
            let plan = plan.aggregate(keys.to_vec(), aggregates.to_vec());
            return self.add_table(plan, table, Kind::Groups(Box::new(groups))).map(|id| self.stream_of(id));
        };
        if keys.contains(&unit) {
            return Ok(Stream { plan: input.plan.aggregate(keys.to_vec(), aggregates.to_vec()), ..input });
        }
        // What is kept is each unit's part of each group.
        let parts = Vec::from_iter(aggregates.iter().map(|(column, own)| (self.fresh.column(column.ty), own.clone())));
        let all = unmarked(&input.plan);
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
        let merged = self.aggregate(self.stream_of(id), keys, &merges)?;
        let undivided = merges.iter().zip(aggregates).map(|((column, _), (_, own))| (*column, own.clone()));
        self.nodes[merged.passes[0].from].undivided = Some(all.aggregate(keys.to_vec(), undivided.collect()));
        counts.into_iter().try_fold(merged, or_zero)
    }

    /// The one pass of a stream that reads stored terms, and one of these keys by which those lie in runs. Ranks, of which mostly a few
    /// leaders are left, are worth that `even_if_copied`.
    fn runs_by<'s>(&mut self, stream: &'s Stream, keys: &[Column], even_if_copied: bool) -> Option<(&'s Pass, Column)> {
        let suits =
            |from: &Node| from.table.is_none() || (even_if_copied && has_many_terms(from, self.limits.thresholds));
        let pass = stream.passes.iter().filter(|pass| suits(&self.nodes[pass.from])).exactly_one().ok()?;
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
        let Some((pass, _)) = self.runs_by(input, keys, false) else { return Ok(false) };
        self.at_baseline(|scene| {
            let (links, marks) = (pass.links(), Marks::of_part(&scene.nodes[pass.from], 0));
            let way = Way { view: View::Before, links: &links, numbering: None };
            let groups = pass.plan(way, scene)?.aggregate(keys.to_vec(), vec![]);
            let tables = pass.run(groups, Picked::Marked(&marks), way, Inputs::new(), scene)?;
            Ok(tables.iter().map(|table| table.rows).sum::<usize>() * TERMS_A_KEPT_GROUP_MIN > marks.count())
        })
    }

    /// The same rows, to be run by units if one of these keys makes any.
    fn by_units(&mut self, stream: Stream, keys: &[Column], even_if_copied: bool) -> Stream {
        let Some((_, key)) = self.runs_by(&stream, keys, even_if_copied) else { return stream };
        let within = Some(Within { key, passes: stream.passes });
        Stream { plan: marked(stream.plan, key, &mut self.fresh), passes: vec![], within }
    }

    pub fn stream_of(&self, from: NodeId) -> Stream {
        Stream { plan: self.scan(from), passes: vec![Pass { from, steps: vec![] }], within: None }
    }

    fn plain(&mut self, plan: Plan) -> Result<NodeId> {
        let table = self.at_baseline(|scene| scene.baseline_of(&plan))?;
        self.add_table(plan, table, Kind::Plain)
    }

    /// The most rows that a table which the plan scans has.
    pub fn largest_table(&self, plan: &Plan) -> usize {
        let rows = |part: &term_executor::Part| match part {
            term_executor::Part::Terms(terms) => terms.rows(),
            term_executor::Part::Rows(batch) => batch.rows,
            term_executor::Part::Computed(_) => 0,
        };
        let own = match plan {
            _ if let Some((part, _)) = scanned_part(plan) => self.largest_table(&self.parts[part].plan),
            Plan::Scan { source, .. } if let Some(id) = node_of(source) => self.nodes[id].rows(),
            Plan::Scan { source, .. } => self.leaves.get(source).into_iter().flatten().map(rows).sum(),
            _ => 0,
        };
        plan.each_input().map(|input| self.largest_table(input)).fold(own, usize::max)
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

    pub fn union(&mut self, inputs: &[Plan], columns: &[Column]) -> Result<Stream> {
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
}
