//! One scenario on its way through the nodes.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Instant;

use algebra::{Edits, Fresh, Plan, Source, Thresholds, prune};
use exact::{Code, Column, Columns, Error, Expr, Result, Type, Vector, lanes};
use term_executor::factored::{Frame, Runner, Table};
use term_executor::{Batch, Computed, Inputs, Limits, Outcome, Part};

use crate::change::{Change, difference};
use crate::marks::Marks;
use crate::node::{Kind, Node, NodeId, Now, node_of, source_of};
use crate::report::{Report, Work};
use crate::rule::Rule;
use crate::tables::{frame_of, joined};

/// A node that is run whole is compared with its baseline if that has no more rows. A larger one is left to its reader.
const COMPARED_ROWS_MAX: usize = 1 << 12;

/// A run sees all nodes as they were, or all as they are.
#[derive(Clone, Copy, PartialEq)]
pub enum View {
    Before,
    After,
}

pub struct Scene<'a> {
    pub nodes: &'a [Node],
    baseline: &'a Edits,
    edits: &'a Edits,
    leaves: &'a Inputs,
    /// Of the nodes that it has come past.
    now: Vec<Now>,
    pub fresh: Fresh,
    pub runner: Runner,
    /// How many rows of its inputs the present node has computed again.
    pub recomputed: usize,
    /// Those that it has used.
    rules: RefCell<BTreeSet<Rule>>,
    work: Vec<Work>,
}

impl<'a> Scene<'a> {
    pub fn new(
        nodes: &'a [Node],
        (baseline, edits): (&'a Edits, &'a Edits),
        leaves: &'a Inputs,
        fresh: Fresh,
        limits: Limits,
    ) -> Scene<'a> {
        let runner = Runner::new(limits);
        Scene {
            nodes,
            baseline,
            edits,
            leaves,
            now: vec![],
            fresh,
            runner,
            recomputed: 0,
            rules: RefCell::default(),
            work: vec![],
        }
    }

    pub fn note(&self, rule: Rule) {
        self.rules.borrow_mut().insert(rule);
    }

    pub fn thresholds(&self) -> Thresholds {
        self.runner.limits.thresholds
    }

    pub fn edits(&self, view: View) -> &'a Edits {
        if view == View::Before { self.baseline } else { self.edits }
    }

    pub fn change(&self, id: NodeId) -> Option<&Change> {
        self.now.get(id)?.change()
    }

    /// Those of the columns that a node in memory has, in all the baseline's rows, with their values in this view.
    pub fn table(&self, id: NodeId, view: View, columns: &Columns) -> Table {
        let change = self.change(id).filter(|_| view == View::After);
        change.map_or_else(|| self.nodes[id].base().project(columns), |change| change.whole(columns))
    }

    /// Whether it has a parameter that the scenario has set.
    pub fn has_new_parameter(&self, expr: &Expr) -> bool {
        let (old, new) = (&self.baseline.parameters, &self.edits.parameters);
        old != new && expr.contains(&|part| matches!(part, Expr::Parameter(at, _) if old.get(*at) != new.get(*at)))
    }

    /// Whether the scenario acts on one of the plan's own operators.
    pub fn acts_on(&self, plan: &Plan) -> bool {
        plan.contains(&|operator| match operator {
            Plan::Vary { vary, .. } => self.edits.at(vary).next().is_some(),
            Plan::Scan { source: Source::Inserted(table), .. } => self.edits.inserted.contains_key(table),
            Plan::Scan { source, .. } => node_of(source).is_none(),
            _ => operator.exprs().into_iter().any(|expr| self.has_new_parameter(expr)),
        })
    }

    /// Finds what becomes of the next node.
    pub fn patch(&mut self, id: NodeId) -> Result<()> {
        governor::checkpoint();
        let node = &self.nodes[id];
        let inputs = || node.inputs.iter().map(|input| &self.now[*input]);
        if matches!(node.kind, Kind::Terms)
            || (inputs().all(|now| matches!(now, Now::Same)) && !self.acts_on(&node.plan))
        {
            self.now.push(Now::Same);
            return Ok(());
        }
        let began = Instant::now();
        let patched = match &node.kind {
            Kind::Copy(names) => self.change(node.inputs[0]).map(|change| change.renamed(node.base(), names)),
            Kind::Plain if self.has_no_seed(&node.plan) => Some(Change::none(node.base())),
            _ if node.inputs.iter().any(|input| self.has_lost_its_numbers(*input)) => None,
            Kind::Terms | Kind::Plain => None,
            Kind::Rows(rows) => Some(rows.patch(node, self)?),
            Kind::Groups(groups) => groups.patch(node, self)?,
            Kind::Window(partitions) => partitions.patch(node, self)?,
            Kind::Units(units) => units.patch(node, self)?,
            Kind::First(first) => Some(first.patch(node, self)?),
            Kind::Premise(premise) => premise.patch(node, self)?,
        };
        let now = patched.map_or_else(|| self.run_whole(node), |change| Ok(change.into()))?;
        let changed = match &now {
            Now::Replaced(_) => None,
            now => Some(now.change().map_or(0, Change::count) as u64),
        };
        let (kind, recomputed) = (node.kind.name().into(), std::mem::take(&mut self.recomputed) as u64);
        let rules = self.rules.take().into_iter().chain(node.rule).map(|rule| rule.name().into()).collect();
        let (rows, took) = (node.rows() as u64, began.elapsed());
        self.work.push(Work { node: id, kind, rows, recomputed, changed, rules, took });
        self.now.push(now);
        Ok(())
    }

    /// The same where that is known.
    pub fn assume(&mut self, now: Now) {
        self.now.push(now);
    }

    pub fn now(&self, id: NodeId) -> &Now {
        &self.now[id]
    }

    /// So far.
    pub fn work(&self) -> &[Work] {
        &self.work
    }

    /// Whether it is a recursion that has had no row to begin with, and still has none.
    fn has_no_seed(&self, plan: &Plan) -> bool {
        let is_empty = |id: NodeId| self.nodes[id].rows() == 0 && matches!(self.now[id], Now::Same);
        matches!(plan, Plan::Recursion { inputs, .. } if inputs[0].sources().iter().filter_map(node_of).all(is_empty))
    }

    /// Whether it has been replaced, has many rows and most of them are new, or is a premise that is broken.
    fn has_lost_its_numbers(&self, id: NodeId) -> bool {
        let rows = match self.nodes[id].kind {
            Kind::Premise(_) => 0,
            _ => self.nodes[id].rows().max(self.thresholds().shrink(COMPARED_ROWS_MAX)),
        };
        matches!(self.now[id], Now::Replaced(_)) || self.change(id).is_some_and(|change| change.tail.rows * 2 > rows)
    }

    fn run_whole(&mut self, node: &Node) -> Result<Now> {
        let is_kept = |input: &&NodeId| !matches!(self.now[**input], Now::Replaced(_));
        let kept = Vec::from_iter(node.inputs.iter().filter(is_kept));
        self.recomputed += kept.iter().map(|input| self.nodes[**input].rows()).sum::<usize>();
        let open = node.undivided.as_ref().filter(|_| kept.is_empty()).unwrap_or(&node.plan);
        let plan = self.whole(open, View::After)?;
        if !node.inputs.is_empty() && !node.is_referred_to && node.rows() > self.thresholds().shrink(COMPARED_ROWS_MAX)
        {
            return Ok(Now::Replaced(plan));
        }
        let rows = self.run(plan, View::After, Inputs::new())?;
        Ok(difference(node.base(), rows, &node.columns.iter().copied().collect()).into())
    }

    /// An open plan as an ordinary one, which reads no node that has been replaced.
    pub fn whole(&mut self, plan: &Plan, view: View) -> Result<Plan> {
        plan.clone().rewrite(&mut |operator| match &operator {
            Plan::Scan { source, .. }
                if let Some(Now::Replaced(rows)) = node_of(source).and_then(|id| self.now.get(id)) =>
            {
                Ok(rows.clone())
            }
            _ => self.fill(operator, view, None),
        })
    }

    /// The rows of an ordinary plan, in the parts in which they are made. It reads whole nodes, but for those that are `given`.
    pub fn run_in_parts(&mut self, plan: &Plan, view: View, given: Inputs) -> Result<Vec<Table>> {
        let inputs = self.inputs(plan, view, given)?;
        self.runner.tables(plan, &inputs)
    }

    pub fn run(&mut self, plan: Plan, view: View, given: Inputs) -> Result<Table> {
        let plan = prune(plan);
        Ok(joined(self.run_in_parts(&plan, view, given)?, &plan.columns().into_iter().collect()))
    }

    /// The rows of an open plan at the baseline.
    pub fn baseline_of(&mut self, plan: &Plan) -> Result<Table> {
        let plan = self.whole(plan, View::Before)?;
        self.run(plan, View::Before, Inputs::new())
    }

    /// All that a plan reads.
    pub fn inputs(&self, plan: &Plan, view: View, mut given: Inputs) -> Result<Inputs> {
        let mut scans = vec![];
        plan.walk(&mut |operator| {
            if let Plan::Scan { source, .. } = operator {
                scans.push((source, operator.columns()));
            }
        });
        for (source, columns) in scans {
            let parts = match node_of(source) {
                _ if given.contains_key(source) => continue,
                Some(id) => computed(self.frames(id, view, &columns.iter().copied().collect())?, &columns),
                None => self.leaf(source)?.to_vec(),
            };
            given.insert(source.clone(), parts);
        }
        Ok(given)
    }

    pub fn leaf(&self, source: &Source) -> Result<&'a [Part]> {
        self.leaves.get(source).map(|parts| &parts[..]).ok_or_else(|| Error::internal(format!("{source:?} is missing")))
    }

    /// All rows that a node has in a view.
    fn frames(&self, id: NodeId, view: View, columns: &Columns) -> Result<Vec<Frame>> {
        let frames = (0..self.nodes[id].parts.len()).map(|part| self.frame(id, part, view, columns));
        let mut frames = frames.collect::<Result<Vec<_>>>()?;
        if let Some(Change { gone, tail, .. }) = self.change(id).filter(|_| view == View::After) {
            for (part, gone) in Marks::of_rows(&self.nodes[id], gone).parts() {
                frames[part] = frames[part].only(frames[part].live().without(gone));
            }
            frames.extend((tail.rows > 0).then(|| self.tail(id, columns).into()));
        }
        Ok(frames)
    }

    /// Those of the columns that a node has, in one part of its baseline's rows.
    pub fn frame(&self, id: NodeId, part: usize, view: View, columns: &Columns) -> Result<Frame> {
        let node = &self.nodes[id];
        let mut frame = match (&node.table, &node.plan) {
            _ if let Some(leaf) = &node.leaf => leaf.frame(columns, view, self),
            (None, Plan::Scan { source, columns: stored }) => {
                let own = &node.parts[part];
                let terms = match self.leaf(source)?.get(part) {
                    Some(Part::Terms(terms)) if (terms.places(), terms.rows()) == (own.rows(), own.live.count) => terms,
                    _ => return Err(Error::internal("a circuit was given other terms than its own")),
                };
                terms.frame(&Vec::from_iter(stored.iter().copied().filter(|(_, column)| columns.contains(column))))?
            }
            _ => frame_of(self.table(id, view, columns)),
        };
        match columns.get(&node.number) {
            Some(number) if frame.rows == 0 => frame.add_vector(*number, number_vector(&[])),
            Some(number) => frame.add_stored(*number, &node.parts[part].numbers),
            None => {}
        }
        Ok(frame)
    }

    /// Likewise in some of the baseline's rows, of a node that is in memory.
    pub fn some_rows(&self, id: NodeId, view: View, rows: &[u32], columns: &Columns) -> Table {
        let table = match self.change(id).filter(|_| view == View::After) {
            Some(change) => change.take(rows, columns),
            None => self.nodes[id].base().project(columns).take(rows),
        };
        with_numbers(table, self.nodes[id].number, rows, columns)
    }

    /// Likewise in its new rows, of which there are some.
    pub fn tail(&self, id: NodeId, columns: &Columns) -> Table {
        let (node, tail) = (&self.nodes[id], &self.change(id).expect("it has a tail").tail);
        let numbers = Vec::from_iter(node.end() as u32..(node.end() + tail.rows) as u32);
        with_numbers(tail.project(columns), node.number, &numbers, columns)
    }

    /// The rows of a changed node that differ, as they are in some views, in the place of all its rows.
    pub fn changed_only(&self, id: NodeId, views: &[View]) -> Inputs {
        let change = self.change(id).expect("it has changed");
        let rows = |view: &View| match view {
            View::Before => (*view, [&change.rows[..], &change.gone].concat()),
            View::After => (*view, change.rows.clone()),
        };
        self.only(id, &Vec::from_iter(views.iter().map(rows)))
    }

    /// Some of a node's rows in some views, and with [`View::After`] its new ones, in the place of all its rows.
    pub fn only(&self, id: NodeId, rows: &[(View, Vec<u32>)]) -> Inputs {
        let node = &self.nodes[id];
        let columns: Columns = node.columns.iter().copied().chain([node.number]).collect();
        let has_tail = self.change(id).is_some_and(|change| change.tail.rows > 0);
        let mut tables = vec![];
        for (view, rows) in rows {
            tables.push(self.some_rows(id, *view, rows, &columns));
            tables.extend((has_tail && *view == View::After).then(|| self.tail(id, &columns)));
        }
        let frames = vec![joined(tables, &columns).into()];
        Inputs::from([(source_of(id), computed(frames, &Vec::from_iter(columns)))])
    }

    /// Runs what is left above the nodes.
    pub fn finish(mut self, result: &Plan) -> Result<(Batch, Report)> {
        let (began, plan) = (Instant::now(), prune(self.whole(result, View::After)?));
        let inputs = self.inputs(&plan, View::After, Inputs::new())?;
        let Outcome::Answered(answer) = term_executor::run(&plan, &inputs, self.runner.limits)? else {
            return Err(Error::new(Code::OUT_OF_MEMORY, "the plan is too large to evaluate in memory"));
        };
        let (nodes, rows, kind) = (self.nodes.len(), answer.batch.rows as u64, "the result".into());
        let (rules, took) = (BTreeSet::new(), began.elapsed());
        self.work.push(Work { node: nodes, kind, rows, recomputed: rows, changed: Some(0), rules, took });
        self.runner.trace.add(answer.trace);
        Ok((answer.batch, Report { nodes, work: self.work, trace: self.runner.trace }))
    }
}

pub fn computed(frames: Vec<Frame>, columns: &[Column]) -> Vec<Part> {
    if frames.is_empty() { vec![] } else { vec![Part::Computed(Computed::new(frames, columns))] }
}

pub fn number_vector(numbers: &[u32]) -> Vector {
    Vector::narrow(lanes::map(numbers, i64::from), Type::Int8, None)
}

fn with_numbers(mut table: Table, name: Column, numbers: &[u32], wanted: &Columns) -> Table {
    table.columns.extend(wanted.contains(&name).then(|| (name, number_vector(numbers))));
    table
}
