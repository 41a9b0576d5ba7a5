//! The rows that some passes give, each known by where it came from.
//!
//! A row's *origin* is the number of its source row, and of its partner in a join that fans out. The rows of marked source rows are
//! computed as they are now, and paired with the old ones of the same origin. What is left of the old ones is gone, and what is
//! left of the new ones is the tail.

use exact::{Column, Columns, Result, lanes};
use keys::integers::Integers;
use term_executor::Inputs;
use term_executor::factored::{Glut, Table};

use crate::altered::Altered;
use crate::change::Change;
use crate::groups::Passing;
use crate::marks::Marks;
use crate::node::{Node, NodeId};
use crate::pass::{Pass, Picked, Step, Way};
use crate::rule::Rule;
use crate::scene::{Scene, View};
use crate::tables::joined;

/// All rows of a source are run once this share is marked.
const MARKED_SHARE_MAX: f64 = 0.6;

pub struct Rows(Vec<Branch>);

/// The rows of one pass.
struct Branch {
    pass: Pass,
    /// The number of its first row in the node.
    first: u32,
    /// They ascend. None if each row of the source has given one.
    origins: Option<Vec<u64>>,
    passing: Option<Passing>,
}

/// The numbers of the partners that tell apart the rows which one source row gives.
fn partners(pass: &Pass, scene: &Scene) -> Vec<Column> {
    let probes = pass.steps.iter().filter(|step| step.fans_out()).filter_map(|step| step.probe.as_ref());
    probes.map(|probe| scene.nodes[probe.right].number).collect()
}

/// These columns of what some of the source's rows give, in the order of their origins, and those.
fn run(pass: &Pass, marks: &Marks, way: Way, columns: &Columns, scene: &mut Scene) -> Result<(Table, Vec<u64>)> {
    let (number, partners) = (scene.nodes[pass.from].number, partners(pass, scene));
    let all: Columns = columns.iter().chain(&partners).copied().chain([number]).collect();
    let plan = pass.plan(way, scene)?.keep(all.iter().copied().collect());
    let tables = pass.run(plan, Picked::Marked(marks), way, Inputs::new(), scene)?;
    let table = joined(tables, &all);
    let mut origins = lanes::map(&table.numbers(number), |row| u64::from(row) << u32::BITS).to_vec();
    for partner in partners {
        let Integers { values, nulls } = Integers::of(&table.vector(partner)).expect("they are numbers");
        for (row, (origin, value)) in origins.iter_mut().zip(&values).enumerate() {
            let own = if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) { u32::MAX } else { *value as u32 };
            *origin = *origin >> u32::BITS << u32::BITS | u64::from((*origin as u32).rotate_left(16) ^ own);
        }
    }
    let table = table.project(columns);
    if origins.is_sorted() {
        return Ok((table, origins));
    }
    let mut order = Vec::from_iter(origins.into_iter().zip(0_u32..));
    order.sort();
    let (origins, order): (_, Vec<u32>) = order.into_iter().unzip();
    Ok((table.take(&order), origins))
}

impl Rows {
    pub fn build(passes: Vec<Pass>, columns: &Columns, scene: &mut Scene) -> Result<(Table, Rows)> {
        let (mut tables, mut branches, mut first) = (vec![], vec![], 0);
        for pass in passes {
            let (from, links) = (&scene.nodes[pass.from], pass.links());
            let way = Way { view: View::Before, links: &links, numbering: None };
            let (table, origins) = run(&pass, &Marks::all(from), way, columns, scene)?;
            let passing = Passing::find(&pass, scene)?.map(|verdicts| Passing::new(verdicts, from));
            let is_one_each =
                origins.len() == from.end() && (0..).zip(&origins).all(|(row, it)| *it == row << u32::BITS);
            branches.push(Branch { pass, first, origins: (!is_one_each).then_some(origins), passing });
            first += table.rows as u32;
            tables.push(table);
        }
        Ok((joined(tables, columns), Rows(branches)))
    }

    /// Its source, if that is in memory and has given it just one row for each of its own.
    pub fn mirrored(&self, nodes: &[Node]) -> Option<NodeId> {
        let [Branch { pass, origins: None, .. }] = &self.0[..] else { return None };
        Some(pass.from).filter(|from| nodes[*from].table.is_some() && !pass.steps.iter().any(Step::fans_out))
    }

    pub fn patch(&self, node: &Node, scene: &mut Scene) -> Result<Change> {
        let columns: Columns = node.columns.iter().copied().collect();
        let (mut change, mut tails) = (Change::none(node.base()), vec![]);
        for branch @ Branch { pass, .. } in &self.0 {
            let mut own = &columns - &node.borrowed;
            let mut altered = Altered::of(pass, &own, scene)?;
            match scene.change(pass.from).filter(|_| !node.borrowed.is_empty()) {
                _ if altered.has_membership && own != columns => {
                    (altered, own) = (Altered::of(pass, &columns, scene)?, columns.clone())
                }
                Some(below) => {
                    change = below.renamed(node.base(), &Vec::from_iter(node.borrowed.iter().map(|it| (*it, *it))));
                    change.gone.clear();
                    scene.note(Rule::HandedOn);
                }
                None => {}
            }
            let marks = pass.marks(&altered, Glut { share: MARKED_SHARE_MAX, strip_rows: 0 }, scene)?;
            if marks.count() > 0 {
                tails.push(branch.patch(&mut change, &marks, &altered, &own, scene)?);
            }
            if pass.has_tail(scene) {
                let plan = pass.plan(Way::BY_VALUE, scene)?.keep(node.columns.clone());
                tails.extend(pass.run(plan, Picked::Tail, Way::BY_VALUE, Inputs::new(), scene)?);
            }
        }
        change.tail = joined(tails, &columns);
        Ok(change)
    }

    pub fn size_bytes(&self) -> usize {
        let origins = |branch: &Branch| branch.origins.as_ref().map_or(0, |origins| size_of_val(&origins[..]));
        let passing = |branch: &Branch| branch.passing.as_ref().map_or(0, Passing::size_bytes);
        self.0.iter().map(|branch| branch.pass.size_bytes() + origins(branch) + passing(branch)).sum()
    }
}

impl Branch {
    /// Gives the new rows.
    fn patch(
        &self,
        change: &mut Change,
        marks: &Marks,
        altered: &Altered,
        columns: &Columns,
        scene: &mut Scene,
    ) -> Result<Table> {
        let pass = &self.pass;
        // Beyond one partner, rows of one origin may be any two of a source row's.
        let fans = pass.steps.iter().filter(|step| step.fans_out()).count();
        let are_origins_sure = fans == 0 || (fans == 1 && partners(pass, scene).len() == 1);
        let compared = if are_origins_sure { columns & &altered.columns } else { columns.clone() };
        let computed = if altered.has_membership { columns } else { &compared };

        let (from, mut marks, mut links) = (&scene.nodes[pass.from], marks.clone(), altered.links.clone());
        if let Some(passing) = self.passing.as_ref().filter(|passing| passing.holds(pass, altered, scene)) {
            passing.apply(&mut marks, &mut links, from);
            scene.note(Rule::KnownToPass);
        }
        let (old_rows, old) = self.rows_from(&marks.rows(from));
        let staying = marks.without(&pass.gone(scene));
        let (now, new) =
            run(pass, &staying, Way { view: View::After, links: &links, numbering: None }, computed, scene)?;
        scene.recomputed += staying.count();

        let (mut kept, mut places, mut added) = (vec![], vec![], vec![]);
        if old == new {
            kept = old_rows;
        } else {
            let mut place = 0;
            for (row, origin) in old_rows.into_iter().zip(old) {
                while new.get(place).is_some_and(|own| *own < origin) {
                    added.push(place as u32);
                    place += 1;
                }
                if new.get(place) == Some(&origin) {
                    kept.push(row);
                    places.push(place as u32);
                    place += 1;
                } else {
                    change.gone.push(row);
                }
            }
            added.extend(place as u32..new.len() as u32);
        }
        let values =
            |column: Column| if kept.len() == now.rows { now.vector(column) } else { now.vector_at(column, &places) };
        change.compare(&kept, compared.iter().filter(|_| !kept.is_empty()).map(|column| (*column, values(*column))));
        Ok(now.take(&added))
    }

    /// The rows that these of the source gave, and their origins.
    fn rows_from(&self, sources: &[u32]) -> (Vec<u32>, Vec<u64>) {
        let Some(origins) = &self.origins else {
            return sources.iter().map(|row| (self.first + row, u64::from(*row) << u32::BITS)).unzip();
        };
        let (mut rows, mut own, mut at) = (vec![], vec![], 0);
        for source in sources.iter().map(|source| u64::from(*source)) {
            let is_before = |origin: &u64| origin >> u32::BITS < source;
            let mut reach = 1;
            while origins.get(at + reach).is_some_and(is_before) {
                reach *= 2;
            }
            at += origins[at..origins.len().min(at + reach)].partition_point(is_before);
            while let Some(origin) = origins.get(at).filter(|origin| *origin >> u32::BITS == source) {
                rows.push(self.first + at as u32);
                own.push(*origin);
                at += 1;
            }
        }
        (rows, own)
    }
}
