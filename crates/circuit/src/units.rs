//! A window or an aggregate with about as many rows as there are terms, which would cost more to keep than it spares.
//!
//! The terms lie in runs by a key, such as the customer, that no partition or group spans. The rows with one value of that key are a
//! *unit*. Only what comes out above the operator is kept, unit by unit, and a unit with any marked row is run again whole.

use algebra::{Fresh, JoinKind, Plan, Source, Thresholds, build};
use exact::{Column, Columns, Result, lanes};
use keys::index::Index;
use keys::ranks::ABSENT;
use term_executor::Inputs;
use term_executor::factored::{Glut, Table};

use crate::altered::Altered;
use crate::change::{Change, unmatched};
use crate::link::Link;
use crate::marks::Marks;
use crate::node::{Kind, Node, PASS_SOURCE, node_of, scan, source_of};
use crate::pass::{Pass, Picked, Way, scanned};
use crate::rule::Rule;
use crate::scene::{Scene, View, computed};
use crate::tables::joined;
use crate::values::{ascending, bits_of, index, index_bytes, look_up};

/// The whole plan is run once this share of a source's rows is in touched units.
const TOUCHED_SHARE_MAX: f64 = 0.6;
/// A unit's rows lie together, so about this many are run for a strip in which only some are marked.
const NEIGHBOURS: usize = 24;
/// So many terms are worth units even if they are copied.
const COPIED_TERMS_MIN: usize = 1 << 18;
/// The keys of the units that are run.
const TOUCHED: Source = PASS_SOURCE;

/// What lies below the operator.
#[derive(Clone)]
pub struct Within {
    pub key: Column,
    pub passes: Vec<Pass>,
}

pub struct Units {
    key: Column,
    /// Each with its source rows' units.
    passes: Vec<(Pass, Option<Link>)>,
    /// For only the touched units.
    restricted: Plan,
    /// Each unit's key.
    keys: Table,
    index: Index,
    /// By unit, its first row in the node, and lastly the number of rows.
    starts: Vec<u32>,
}

pub fn has_many_terms(node: &Node, thresholds: Thresholds) -> bool {
    matches!(node.kind, Kind::Terms) && (node.table.is_none() || node.rows() >= thresholds.shrink(COPIED_TERMS_MIN))
}

/// The operator's input, in the form from which [`Units::build`] tells where it ends.
pub fn marked(input: Plan, key: Column, fresh: &mut Fresh) -> Plan {
    let touched = fresh.column(key.ty);
    input.join(JoinKind::Semi, scan(TOUCHED, [touched]), vec![build::same(key.into(), touched.into())])
}

/// For all units.
pub fn unmarked(plan: &Plan) -> Plan {
    with_input(plan, |input| input)
}

/// With what `replace` makes of the operator's input in its place.
fn with_input(plan: &Plan, replace: impl Fn(Plan) -> Plan) -> Plan {
    let mut plan = plan.clone();
    plan.walk_mut(&mut |operator| match operator {
        Plan::Join { left, right, .. } if matches!(**right, Plan::Scan { source: TOUCHED, .. }) => {
            *operator = replace(left.take())
        }
        _ => {}
    });
    plan
}

impl Units {
    /// Also gives the node's plan and rows. Those of `restricted` have the key.
    pub fn build(restricted: Plan, within: Within, scene: &mut Scene) -> Result<(Plan, Table, Units)> {
        let (plan, Within { key, passes }) = (unmarked(&restricted), within);
        let (table, name) = (scene.baseline_of(&plan)?, Columns::from([key]));
        let mut all = vec![table.project(&name)];
        for pass in &passes {
            let links = pass.links();
            let way = Way { view: View::Before, links: &links, numbering: None };
            all.extend(keys_of(pass, key, Picked::Marked(&Marks::all(&scene.nodes[pass.from])), way, scene)?);
        }
        let keys = distinct(all, key);
        let index = index(&keys, &[key]);
        let units = look_up(&index, &table, &[key]);
        let mut order = Vec::from_iter(0..table.rows as u32);
        order.sort_by_key(|row| units[*row as usize]);
        let start = |unit: u32| order.partition_point(|row| units[*row as usize] < unit) as u32;
        let starts = (0..=keys.rows as u32).map(start).collect();
        let linked = |pass: Pass| {
            let find = |table: &Table, names: &[Column]| look_up(&index, table, names);
            let units = pass.number_rows((pass.steps.len(), &[key.into()]), find, scene)?;
            let from = &scene.nodes[pass.from];
            Ok((pass, units.map(|units| Link::new(&units, from, keys.rows, scene))))
        };
        let passes = passes.into_iter().map(linked).collect::<Result<_>>()?;
        Ok((plan, table.take(&order), Units { key, passes, restricted, keys, index, starts }))
    }

    /// None if its units are of no use to this scenario.
    pub fn patch(&self, node: &Node, scene: &mut Scene) -> Result<Option<Change>> {
        let above = with_input(&self.restricted, |_| Plan::unit());
        if scene.acts_on(&above) || above.sources().iter().filter_map(node_of).any(|id| scene.change(id).is_some()) {
            return Ok(None);
        }
        let mut read: Columns = node.columns.iter().copied().collect();
        above.walk(&mut |operator| read.extend(operator.reads()));
        let (mut units, mut found, mut runs) = (vec![], vec![], vec![]);
        for (pass, link) in &self.passes {
            let (altered, from) = (Altered::of(pass, &read, scene)?, &scene.nodes[pass.from]);
            let has_many = has_many_terms(from, scene.thresholds());
            let strip_rows = if has_many { scene.thresholds().shrink(NEIGHBOURS) - 1 } else { 0 };
            let marks = pass.marks(&altered, Glut { share: TOUCHED_SHARE_MAX, strip_rows }, scene)?;
            if has_many && marks.count() == from.rows() {
                return Ok(None);
            }
            let (links, own) = (pass.links(), link.as_ref().map(|link| link.partners_of(&marks)));
            let stays = own.as_ref().is_some_and(|own| !own.contains(&ABSENT)) && !altered.columns.contains(&self.key);
            match own.filter(|_| stays) {
                Some(own) => units.extend(own),
                None if marks.count() == 0 => {}
                None => {
                    let before = Way { view: View::Before, links: &links, numbering: None };
                    let after = Way { view: View::After, links: &altered.links, numbering: None };
                    found.extend(keys_of(pass, self.key, Picked::Marked(&marks), before, scene)?);
                    let staying = marks.without(&pass.gone(scene));
                    found.extend(keys_of(pass, self.key, Picked::Marked(&staying), after, scene)?);
                }
            }
            if pass.has_tail(scene) {
                found.extend(keys_of(pass, self.key, Picked::Tail, Way::BY_VALUE, scene)?);
            }
            runs.extend(link.as_ref().filter(|_| has_many).map(|link| (pass, link, marks)));
        }
        let found = distinct(found, self.key);
        units.extend(look_up(&self.index, &found, &[self.key]).into_iter().filter(|unit| *unit != ABSENT));
        let units = ascending(units, self.keys.rows);
        let keys = joined(vec![self.keys.take(&units), found], &[self.key].into());

        let plan = algebra::prune(scene.whole(&self.restricted, View::After)?);
        let (bits, mut given) = (bits_of(&units, self.keys.rows), Inputs::new());
        let columns = |source: &Source| scanned(&plan, source);
        for (pass, link, marks) in runs {
            let (id, from) = (pass.from, &scene.nodes[pass.from]);
            let rows = Marks::from_iter((0..from.parts.len()).map(|part| link.leading_to(part, &bits)));
            let (rows, columns) =
                (rows.and(&Marks::all(from)).or(&marks).without(&pass.gone(scene)), columns(&source_of(id)));
            if rows.count() as f64 > from.rows() as f64 * TOUCHED_SHARE_MAX {
                return Ok(None);
            }
            let frame = |(part, rows)| {
                Ok(scene.runner.narrowed(scene.frame(id, part, View::After, &columns.iter().copied().collect())?, rows))
            };
            let mut frames = rows.parts().map(frame).collect::<Result<Vec<_>>>()?;
            frames.extend(pass.has_tail(scene).then(|| scene.tail(id, &columns.iter().copied().collect()).into()));
            given.insert(source_of(id), computed(frames, &columns));
            scene.recomputed += rows.count();
        }
        let touched = columns(&TOUCHED);
        let keys = Table::flat(keys.rows, touched.iter().map(|name| (*name, keys.vector(self.key))));
        given.insert(TOUCHED, computed(vec![keys.into()], &touched));
        let now = scene.run(plan, View::After, given)?;

        scene.note(Rule::Units);
        Ok(Some(self.change(node, &units, &now)))
    }

    /// From the rows that these units have `now`, and any new ones. A unit that has as many as it had mostly has them in the same order.
    fn change(&self, node: &Node, units: &[u32], now: &Table) -> Change {
        let (found, mut order) = (look_up(&self.index, now, &[self.key]), Vec::from_iter(0..now.rows as u32));
        order.sort_by_key(|row| found[*row as usize]);
        let [mut kept, mut places, mut old, mut new] = [const { vec![] }; 4];
        let mut rest = &order[..];
        for &unit in units {
            let earlier = rest.iter().take_while(|row| found[**row as usize] < unit).count();
            new.extend(rest.split_off(..earlier).expect("it has so many"));
            let count = rest.iter().take_while(|row| found[**row as usize] == unit).count();
            let (had, has) = (self.starts[unit as usize]..self.starts[unit as usize + 1], rest.split_off(..count));
            let (rows, own) = if had.len() == count { (&mut kept, &mut places) } else { (&mut old, &mut new) };
            rows.extend(had);
            own.extend(has.expect("it has so many"));
        }
        new.extend(rest);
        let (mut change, others) = (Change::none(node.base()), now.take(&new));
        let compared = node.columns.iter().filter(|column| !kept.is_empty() && **column != self.key);
        change.compare(&kept, compared.map(|column| (*column, now.vector_at(*column, &places))));
        let (gone, new) = unmatched(&node.base().take(&old), &others, &node.columns.iter().copied().collect());
        (change.gone, change.tail) = (lanes::take(&old, &gone, 0).to_vec(), others.take(&new));
        change
    }

    pub fn size_bytes(&self) -> usize {
        let passes =
            self.passes.iter().map(|(pass, link)| pass.size_bytes() + link.as_ref().map_or(0, Link::size_bytes));
        passes.sum::<usize>() + self.keys.size_bytes() + index_bytes(self.keys.rows, 2)
    }
}

/// The keys of the rows that some of a pass's source gives, in parts, each of which has few twice.
fn keys_of(pass: &Pass, key: Column, picked: Picked, way: Way, scene: &mut Scene) -> Result<Vec<Table>> {
    let input = Box::new(pass.plan(way, scene)?);
    pass.run(
        Plan::Aggregate { input, keys: vec![key], aggregates: vec![], additive: true },
        picked,
        way,
        Inputs::new(),
        scene,
    )
}

fn distinct(tables: Vec<Table>, key: Column) -> Table {
    let values = joined(tables, &[key].into()).vector(key);
    Table::flat(values.len, [(key, values)]).classes(&[key].into()).keys
}
