//! Equal parts of a plan, such as the copies of a `WITH` query, which are computed once.
//!
//! Each copy becomes a scan of the one part, and then a node that has that part's rows and changes under the copy's own names.

use std::collections::HashMap;

use algebra::{Fresh, Plan, Source, prune};
use exact::{Column, Columns, Result};
use itertools::Itertools;

use crate::node::{Kind, Node, NodeId, scan, source_of};
use crate::wire::{Stream, Wirer};

/// Parts are scanned as stages from this number on, which is below those of nodes.
const FIRST_STAGE: u32 = 1 << 29;

pub struct SharedPart {
    /// With only the columns that some copy reads.
    pub plan: Plan,
    /// All that it had, by the positions at which they are scanned.
    columns: Vec<Column>,
    /// Once it is wired.
    pub node: Option<NodeId>,
    /// Whether it has too many rows to keep, so that each copy is wired by itself.
    is_too_large: bool,
}

fn source(part: usize) -> Source {
    Source::Stage(FIRST_STAGE + part as u32)
}

/// The part that the operator scans, and the columns that it does.
pub fn scanned_part(operator: &Plan) -> Option<(usize, &[(usize, Column)])> {
    let Plan::Scan { source: Source::Stage(stage), columns } = operator else { return None };
    Some((stage.checked_sub(FIRST_STAGE).filter(|part| *part < FIRST_STAGE)? as usize, columns))
}

/// Whether the operator's rows would be kept anyway, or are few of a window's.
fn is_worth_sharing(operator: &Plan, parts: &[Plan]) -> bool {
    let is_window = |mut rows: &Plan| {
        while let Plan::Keep { input, .. } | Plan::Extend { input, .. } = rows {
            rows = input;
        }
        scanned_part(rows).is_some_and(|(part, _)| matches!(parts[part], Plan::Window { .. }))
    };
    match operator {
        Plan::Filter { input, .. } => is_window(input),
        _ => matches!(operator, Plan::Aggregate { .. } | Plan::Window { .. } | Plan::Recursion { .. }),
    }
}

/// The pruned plan, with a scan in the place of each part that it has more than once. A part scans only earlier ones.
pub fn without_copies(mut plan: Plan) -> (Plan, Vec<SharedPart>) {
    let (mut parts, mut shapes) = (vec![], vec![]);
    plan.walk_mut(&mut |operator| {
        if is_worth_sharing(operator, &parts) && operator.columns().iter().all_unique() {
            let (shape, columns) = (operator.renumbered(&mut Fresh::default()), operator.columns());
            let part = shapes.iter().position(|known| *known == shape).unwrap_or(shapes.len());
            let first = std::mem::replace(operator, scan(source(part), columns));
            if part == shapes.len() {
                parts.push(first);
                shapes.push(shape);
            }
        }
    });
    let mut uses = vec![0; parts.len()];
    for own in parts.iter().chain([&plan]) {
        own.walk(&mut |operator| scanned_part(operator).into_iter().for_each(|(part, _)| uses[part] += 1));
    }
    // The only scan of a part stands where that stood, and so has its names.
    parts.push(plan);
    for at in 0..parts.len() {
        let (earlier, own) = parts.split_at_mut(at);
        own[0].walk_mut(&mut |operator| {
            if let Some((part, _)) = scanned_part(operator).filter(|(part, _)| uses[*part] == 1) {
                *operator = earlier[part].take();
            }
        });
    }

    let (plan, mut read) = (prune(parts.pop().expect("it was pushed")), vec![vec![]; uses.len()]);
    let note_reads = |plan: &Plan, read: &mut [Vec<usize>]| {
        plan.walk(&mut |operator| {
            if let Some((part, columns)) = scanned_part(operator) {
                read[part].extend(columns.iter().map(|(position, _)| *position));
            }
        })
    };
    note_reads(&plan, &mut read);
    let mut shared = vec![];
    for (at, part) in parts.into_iter().enumerate().rev() {
        let columns = part.columns();
        let plan = prune(part.keep(read[at].iter().unique().map(|position| columns[*position]).collect()));
        note_reads(&plan, &mut read);
        shared.push(SharedPart { plan, columns, node: None, is_too_large: false });
    }
    shared.reverse();
    (plan, shared)
}

impl Wirer<'_> {
    /// These columns of a part.
    pub fn shared(&mut self, part: usize, scanned: &[(usize, Column)]) -> Result<Stream> {
        let (plan, all) = (self.parts[part].plan.clone(), self.parts[part].columns.clone());
        let (own, count) = (plan.columns(), self.nodes.len());
        if self.parts[part].node.is_none() && !self.parts[part].is_too_large {
            let wanted: Columns = own.iter().copied().collect();
            let stream = self.stream(&plan, &wanted)?;
            if stream.within.is_some() {
                self.forget(count);
                self.parts[part].is_too_large = true;
            } else {
                self.parts[part].node = Some(self.kept(stream, &own, &wanted)?);
            }
        }
        let Some(id) = self.parts[part].node else {
            let mut copy = plan.renumbered(&mut self.fresh);
            let new: HashMap<Column, Column> = own.into_iter().zip(copy.columns()).collect();
            copy.rename(&scanned.iter().map(|(position, name)| (new[&all[*position]], *name)).collect());
            return self.stream(&copy, &scanned.iter().map(|(_, name)| *name).collect());
        };
        let names = scanned.iter().map(|(position, name)| (all[*position], *name)).collect();
        self.copy(id, names).map(|id| self.stream_of(id))
    }

    /// A node with some of another's columns, each under a new name.
    pub fn copy(&mut self, id: NodeId, names: Vec<(Column, Column)>) -> Result<NodeId> {
        // In the place of its rows, its plan would define the same names once for each copy.
        self.nodes[id].is_referred_to = true;
        let table = self.nodes[id].base().renamed(&|column| new_names(&names, column));
        let plan = scan(source_of(id), names.iter().map(|(_, name)| *name));
        let node = Node::new(plan, table, Kind::Copy(names), &mut self.fresh);
        self.add(Node { borrowed: node.columns.iter().copied().collect(), ..node })
    }
}

pub fn new_names(names: &[(Column, Column)], column: Column) -> Vec<Column> {
    names.iter().filter(|(old, _)| *old == column).map(|(_, new)| *new).collect()
}
