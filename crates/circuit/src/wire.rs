//! Cuts an open plan into nodes and passes, from its leaves up, and computes each node's baseline as it goes.

use algebra::{Edits, Fresh, JoinKind, Plan, Source, join_keys, prune, with_parameters, without_distinct};
use exact::{Code, Column, Columns, Error, Expr, Result, Value};
use keys::index::Index;
use term_executor::factored::Table;
use term_executor::{Inputs, Limits};

use crate::Circuit;
use crate::first::First;
use crate::groups::Groups;
use crate::link::Link;
use crate::node::{Kind, Node, NodeId, Part, scan, source_of};
use crate::pass::{Pass, Probe, Step};
use crate::rows::Rows;
use crate::scene::{Scene, View};
use crate::values::look_up;
use crate::window::Partitions;

/// Terms of no more rows are kept as one table.
const COPIED_TERMS_MAX: usize = 1 << 12;
/// Stored terms are linked only to a side with more rows. A smaller one is soon joined to their dimensions.
const LINKED_ROWS_MIN: usize = 1 << 10;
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
        Stream { plan: operator, passes: self.passes }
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
        let node = Node::new(plan, table, kind, &mut self.fresh);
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
        if let [Pass { from, steps }] = &stream.passes[..]
            && steps.is_empty()
        {
            self.copy_terms(*from)?;
            return Ok(*from);
        }
        let columns: Columns = plan.columns().into_iter().filter(|column| wanted.contains(column)).collect();
        let (table, rows) = self.at_baseline(|scene| Rows::build(stream.passes, &columns, scene))?;
        self.add_table(stream.plan.keep(columns.into_iter().collect()), table, Kind::Rows(rows))
    }

    /// Makes a node of stored terms one in memory.
    fn copy_terms(&mut self, id: NodeId) -> Result<()> {
        if self.nodes[id].table.is_none() {
            let all = self.scan(id);
            let table = self.at_baseline(|scene| scene.baseline_of(&all))?;
            self.nodes[id] = Node::new(self.nodes[id].plan.take(), table, Kind::Terms, &mut self.fresh);
        }
        Ok(())
    }

    fn stream(&mut self, plan: &Plan, wanted: &Columns) -> Result<Stream> {
        governor::checkpoint();
        let read = wanted | &plan.reads();
        let from = match plan {
            Plan::Keep { input, .. } | Plan::Sort { input, .. } => return self.stream(input, wanted),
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
                let Stream { plan: input, passes } = self.stream(input, &plan.reads())?;
                let (table, groups) =
                    self.at_baseline(|scene| Groups::build(input.clone(), (keys, aggregates), passes, scene))?;
                self.add_table(
                    input.aggregate(keys.clone(), aggregates.clone()),
                    table,
                    Kind::Groups(Box::new(groups)),
                )?
            }
            Plan::Window { input, window } => {
                let input = self.stored(input, &read)?;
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
        Ok(Stream { plan: self.scan(from), passes: vec![Pass { from, steps: vec![] }] })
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
            let mut stream = self.stream(input, &own.iter().copied().collect())?;
            let name = |(column, own): (&Column, &Column)| Step {
                operator: Plan::unit().extend(*column, (*own).into()),
                probe: None,
            };
            stream.passes.iter_mut().for_each(|pass| pass.steps.extend(columns.iter().zip(&own).map(name)));
            plans.push(stream.plan.keep(own));
            passes.append(&mut stream.passes);
        }
        Ok(Stream { plan: Plan::Union { inputs: plans, columns: columns.to_vec() }, passes })
    }

    fn join(&mut self, kind: JoinKind, (left, right): (&Plan, &Plan), on: &[Expr], read: &Columns) -> Result<Stream> {
        let (keys, rest) = join_keys(on, &left.columns());
        let (mut stream, right) = (self.stream(left, read)?, self.stored(right, read)?);
        let node = &self.nodes[right];
        let (table, numbered) =
            (node.base(), scan(source_of(right), node.columns.iter().copied().chain([node.number])));
        let key = |key: &algebra::JoinKey| {
            let value = with_parameters(&key.right, &self.baseline.parameters)?;
            Ok((value.evaluate(table.rows, &|column| table.vector(column))?, key.nulls_equal))
        };
        let index = Index::new(table.rows, &keys.iter().map(key).collect::<Result<Vec<_>>>()?);
        let (right_rows, left_keys) = (table.rows, Vec::from_iter(keys.iter().map(|key| key.left.clone())));
        let decides_by_keys = rest.is_empty() || matches!(kind, JoinKind::Inner | JoinKind::Semi);
        let may_link = index.is_unique() && decides_by_keys && !keys.is_empty() && right_rows > 0;
        let probe = Probe { kind, right, keys, rest, is_unique: index.is_unique(), link: None };
        for pass in &mut stream.passes {
            let is_small = right_rows < self.limits.thresholds.shrink(LINKED_ROWS_MIN);
            let link = match may_link && !(is_small && self.nodes[pass.from].table.is_none()) {
                false => None,
                true => self.at_baseline(|scene| {
                    let find = |table: &Table, names: &[Column]| look_up(&index, table, names);
                    let partners = pass.number_rows((pass.steps.len(), &left_keys), find, scene)?;
                    let from = &scene.nodes[pass.from];
                    Ok(partners.map(|partners| Link::new(&partners, from, right_rows, scene)))
                })?,
            };
            let operator = Plan::unit().join(kind, numbered.clone(), on.to_vec());
            pass.steps.push(Step { operator, probe: Some(Probe { link, ..probe.clone() }) });
        }
        Ok(Stream { plan: stream.plan.join(kind, self.scan(right), on.to_vec()), passes: stream.passes })
    }
}
