//! Answering over terms that are no longer those which the circuit was built from.
//!
//! A refresh masks some terms and adds a layer. To a leaf that is a change like any other: some rows are gone, and there is a tail. So the
//! circuit stays as it is, and has a *backlog*, which each scenario takes as part of its own change.
//!
//! ```text
//! calls: 150 new, 2 masked ──→ groups by customer: 140 differ ──→ groups by region
//!                                                                    ↑
//! a scenario that edits only the regions starts here, since the backlog has the rest
//! ```
//!
//! A masked term is found in its leaf by its values, so nothing here depends on how a leaf is laid out. Identical terms are all the same
//! to a plan. A term that has only moved to another segment, as in a merge, is no change. To find terms takes a pass over the leaf, so each
//! backlog hands those that it has found on to the next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::{Edits, Plan, Source, build};
use exact::{Code, Column, Columns, Error, Expr, Function, Result, Type, Value};
use term_executor::factored::Table;
use term_executor::{Batch, Inputs, Limits, Part};

use crate::change::{Change, unmatched};
use crate::node::{Kind, Node, NodeId, Now, scan, source_of};
use crate::scene::{Scene, View};
use crate::{Circuit, Report};

/// How a source's stored terms differ from those that a circuit was built from.
#[derive(Default)]
pub struct Drift {
    pub removed: Vec<Part>,
    pub added: Vec<Part>,
}

/// What some [`Drift`]s make of a circuit's nodes.
#[derive(Default)]
pub struct Backlog {
    /// By node, where that is known: how it differs without a scenario, if it does.
    nodes: Vec<Option<Option<Arc<Change>>>>,
    /// By leaf.
    gone: BTreeMap<NodeId, Gone>,
    /// How many of those its leaves were searched for.
    pub searched_for: u64,
    /// How many terms have gone or come.
    pub terms: u64,
    /// The rows that a scenario computes for its sake, at most.
    pub work: u64,
}

/// Rows of a leaf, flat, and the number of each.
struct Gone {
    rows: Table,
    numbers: Vec<u32>,
}

/// Which terms of a source a circuit has to be given.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Need {
    /// It has copied them.
    None,
    AsBuilt,
    /// It has kept nothing of them, and so takes any.
    Current,
}

fn is_leaf_of(node: &Node, source: &Source) -> bool {
    matches!((&node.kind, &node.plan), (Kind::Terms, Plan::Scan { source: own, .. }) if own == source)
}

impl Circuit {
    pub fn need(&self, source: &Source) -> Need {
        let mut leaves = self.nodes.iter().filter(|node| is_leaf_of(node, source)).peekable();
        if leaves.peek().is_none() {
            Need::Current
        } else if self.scans_past_its_leaves(source) || leaves.any(|leaf| leaf.table.is_none() && leaf.leaf.is_none()) {
            Need::AsBuilt
        } else {
            Need::None
        }
    }

    fn scans_past_its_leaves(&self, source: &Source) -> bool {
        let others = self.nodes.iter().filter(|node| !is_leaf_of(node, source)).map(|node| &node.plan);
        others.chain([&self.result]).any(|plan| plan.sources().contains(source))
    }

    /// Takes in the drifts of the sources that it does not [need](Circuit::need) as they are now. None if it cannot.
    /// The `earlier` backlog is any of its own, or an empty one.
    pub fn follow(
        &self,
        earlier: &Backlog,
        drifts: &BTreeMap<Source, Drift>,
        leaves: &Inputs,
        limits: Limits,
    ) -> Result<Option<Backlog>> {
        if drifts.keys().any(|source| self.scans_past_its_leaves(source)) {
            return Ok(None);
        }
        let scene = || Scene::new(&self.nodes, (&self.baseline, &self.baseline), leaves, self.fresh.clone(), limits);
        let mut backlog = Backlog::default();
        for (id, node) in self.nodes.iter().enumerate() {
            let drift = drifts.iter().find(|(source, _)| is_leaf_of(node, source));
            let change = drift.map(|drift| backlog.change_of(id, drift, earlier, &mut scene())).transpose()?;
            let change = change.filter(|change| change.count() > 0);
            backlog.terms += change.as_ref().map_or(0, |change| change.count() as u64);
            backlog.nodes.push(matches!(node.kind, Kind::Terms).then(|| change.map(Arc::new)));
        }
        let mut scene = scene();
        for (id, node) in self.nodes.iter().enumerate() {
            if let Some(known) = &backlog.nodes[id] {
                scene.assume(known.clone().map_or(Now::Same, Now::Changed));
                continue;
            }
            match scene.patch(id) {
                // From here on nothing is known, so each scenario meets the error itself, unless it mends it.
                Err(error) if error.code.may_depend_on_rows() || error.code == Code::OUT_OF_MEMORY => break,
                patched => patched?,
            }
            let is_settled = !scene.acts_on(&node.plan) && node.inputs.iter().all(|id| backlog.nodes[*id].is_some());
            backlog.nodes[id] = match scene.now(id) {
                Now::Same if is_settled => Some(None),
                Now::Changed(change) if is_settled => Some(Some(change.clone())),
                _ => None,
            };
        }
        let rows = |work: &crate::Work| work.recomputed + if work.changed.is_some() { 0 } else { work.rows };
        backlog.work = backlog.terms + scene.work().iter().map(rows).sum::<u64>();
        Ok(Some(backlog))
    }

    /// As [`Circuit::answer`], for the terms that its backlog was made for.
    pub fn answer_with(
        &self,
        backlog: &Backlog,
        edits: &Edits,
        leaves: &Inputs,
        limits: Limits,
    ) -> Result<(Batch, Report)> {
        let mut scene = Scene::new(&self.nodes, (&self.baseline, edits), leaves, self.fresh.clone(), limits);
        let mut are_assumed = vec![false; backlog.nodes.len()];
        for (id, node) in self.nodes.iter().enumerate() {
            let is_untouched = || node.inputs.iter().all(|input| are_assumed[*input]) && !scene.acts_on(&node.plan);
            match backlog.nodes.get(id) {
                Some(Some(known)) if matches!(node.kind, Kind::Terms) || is_untouched() => {
                    scene.assume(known.clone().map_or(Now::Same, Now::Changed));
                    are_assumed[id] = true;
                }
                _ => scene.patch(id)?,
            }
        }
        scene.finish(&self.result)
    }
}

impl Backlog {
    /// About the most memory that it may come to hold.
    pub fn size_bytes(&self) -> usize {
        let changes = self.nodes.iter().flatten().flatten().map(|change| change.size_bytes());
        changes.chain(self.gone.values().map(|gone| gone.rows.size_bytes() + size_of_val(&gone.numbers[..]))).sum()
    }

    /// What a drift of a source does to one of its leaves.
    fn change_of(
        &mut self,
        id: NodeId,
        (source, drift): (&Source, &Drift),
        earlier: &Backlog,
        scene: &mut Scene,
    ) -> Result<Change> {
        let node = &scene.nodes[id];
        let columns: Columns = node.columns.iter().copied().collect();
        let mut rows =
            |parts: &[Part]| scene.run(node.plan.clone(), View::Before, [(source.clone(), parts.to_vec())].into());
        let (removed, added) = (rows(&drift.removed)?, rows(&drift.added)?);
        let (gone, new) = unmatched(&removed, &added, &columns);
        let mut change = Change::none(node.table.as_ref().unwrap_or(&Table::new(node.end())));
        change.tail = flat(&added, &new, &columns);
        if gone.is_empty() {
            return Ok(change);
        }
        let (mut wanted, mut found) = (flat(&removed, &gone, &columns), vec![]);
        if let Some(known) = earlier.gone.get(&id) {
            found.push(known.claim(&mut wanted, &columns));
        }
        if wanted.rows > 0 {
            self.searched_for += wanted.rows as u64;
            let taken = found.iter().flat_map(|gone| &gone.numbers).copied().collect();
            found.push(Gone::like(id, &wanted, &taken, scene)?.claim(&mut wanted, &columns));
        }
        if wanted.rows > 0 {
            return Err(Error::internal("a circuit lacks a term that it was built from"));
        }
        let numbers = Vec::from_iter(found.iter().flat_map(|gone| &gone.numbers).copied());
        change.gone.clone_from(&numbers);
        change.gone.sort_unstable();
        let rows = Table::concat(found.into_iter().map(|gone| gone.rows).collect(), &columns);
        self.gone.insert(id, Gone { rows, numbers });
        Ok(change)
    }
}

impl Gone {
    /// Rows of a leaf that are not `taken`, among which are all that are identical to one of these.
    fn like(id: NodeId, rows: &Table, taken: &BTreeSet<u32>, scene: &mut Scene) -> Result<Gone> {
        let node = &scene.nodes[id];
        let is_listable = |column: &&Column| !column.ty.has_synonyms() && column.ty != Type::Bool;
        let tests = node.columns.iter().filter(is_listable).map(|column| is_among(*column, rows));
        let alike = scan(source_of(id), node.columns.iter().copied().chain([node.number])).filter(tests.collect());
        let alike = scene.run(alike, View::Before, Inputs::new())?;
        let numbers = alike.numbers(node.number);
        let (places, numbers): (Vec<u32>, _) =
            (0..).zip(numbers.iter().copied()).filter(|(_, number)| !taken.contains(number)).unzip();
        Ok(Gone { rows: alike.take(&places), numbers })
    }

    /// As many of its rows as have an identical one among the `wanted`, which is then wanted no more.
    fn claim(&self, wanted: &mut Table, columns: &Columns) -> Gone {
        let (others, missing) = unmatched(&self.rows, wanted, columns);
        *wanted = flat(wanted, &missing, columns);
        let places = Vec::from_iter((0..self.rows.rows as u32).filter(|place| others.binary_search(place).is_err()));
        let numbers = places.iter().map(|place| self.numbers[*place as usize]).collect();
        Gone { rows: flat(&self.rows, &places, columns), numbers }
    }
}

/// A few rows would otherwise hold on to their segment's dimensions.
fn flat(table: &Table, rows: &[u32], columns: &Columns) -> Table {
    Table::flat(rows.len(), columns.iter().map(|column| (*column, table.vector_at(*column, rows))))
}

/// True where a column has one of the values that it has in these rows.
fn is_among(column: Column, rows: &Table) -> Expr {
    let (nulls, values): (Vec<_>, Vec<_>) =
        rows.classes(&[column].into()).keys.vector(column).values().partition(Value::is_null);
    let list = (!values.is_empty()).then(|| Expr::Call {
        function: Function::In(values.into()),
        args: vec![column.into()],
        ty: Type::Bool,
    });
    Expr::any(list.into_iter().chain((!nulls.is_empty()).then(|| build::is_null(column.into()))))
}
