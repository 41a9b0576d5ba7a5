//! That each partition of a first match is one left row.
//!
//! It is a node whose rows are the partitions that have more. There are none at the baseline, not even among the rows that filters drop.
//! So only an edited key, a new row or a further partner in an earlier join can make one.

use algebra::{Fresh, JoinKind, Plan, build};
use exact::{Aggregate, Column, Columns, Expr, Function, Result, Type};
use itertools::Itertools;
use term_executor::Inputs;

use crate::altered::Altered;
use crate::change::{Change, difference};
use crate::marks::Marks;
use crate::node::{Node, PASS_SOURCE, scan};
use crate::pass::{Pass, Picked, Probe, Step, Way};
use crate::rule::Rule;
use crate::scene::{Scene, View, computed};
use crate::tables::joined;
use crate::values::index;

pub struct Premise {
    /// The left side, as a plan and as passes.
    rows: Plan,
    passes: Vec<Pass>,
    keys: Vec<Column>,
    count: Column,
}

impl Premise {
    /// For passes that do not fan out. None unless it holds.
    pub fn new(rows: &Plan, passes: &[Pass], keys: &[Column], scene: &mut Scene) -> Result<Option<Premise>> {
        let (columns, mut tables): (Columns, _) = (keys.iter().copied().collect(), vec![]);
        for pass in passes {
            let (links, from) = (pass.links(), &scene.nodes[pass.from]);
            let way = Way { view: View::Before, links: &links, numbering: None };
            let Some(plan) = pass.slice_by_row(pass.steps.len(), columns.clone(), way, scene)? else { return Ok(None) };
            let (plan, all) = (plan.keep(Vec::from_iter(columns.iter().copied())), Marks::all(from));
            for (marks, is_all) in [(&Marks::sample(from), false), (&all, true)] {
                let own = match pass.run(plan.clone(), Picked::Marked(marks), way, Inputs::new(), scene) {
                    Err(error) if error.code.may_depend_on_rows() => return Ok(None),
                    own => own?,
                };
                if is_all {
                    tables.extend(own);
                } else if !index(&joined(own, &columns), keys).is_unique() {
                    return Ok(None);
                }
            }
        }
        let (rows, passes, count) = (rows.clone(), passes.to_vec(), scene.fresh.column(Type::Int8));
        let all = joined(tables, &columns);
        // Mostly the first key will do, and that needs no hashing.
        Ok([&keys[..1], keys].iter().dedup().any(|keys| index(&all, keys).is_unique()).then(|| Premise {
            rows,
            passes,
            keys: keys.to_vec(),
            count,
        }))
    }

    pub fn plan(&self) -> Result<Plan> {
        self.broken_by(self.rows.clone())
    }

    fn broken_by(&self, rows: Plan) -> Result<Plan> {
        let are_several = Expr::call(Function::Greater, vec![self.count.into(), Expr::integer(1)])?;
        let groups = rows.aggregate(self.keys.clone(), vec![(self.count, Aggregate::count_rows())]);
        Ok(groups.filter(vec![are_several]).keep(vec![self.count]))
    }

    /// None if all rows have to be counted.
    pub fn patch(&self, node: &Node, scene: &mut Scene) -> Result<Option<Change>> {
        let (keys, mut new): (Columns, _) = (self.keys.iter().copied().collect(), vec![]);
        for pass in &self.passes {
            let altered = Altered::of(pass, &keys, scene)?;
            let may_fan_out = |(step, is_linked): (&Step, &bool)| {
                !is_linked && step.probe.as_ref().is_some_and(|probe| !has_one_partner(probe, scene))
            };
            if altered.is_among(&keys) || pass.steps.iter().zip(&altered.links).any(may_fan_out) {
                return Ok(None);
            }
            if pass.has_tail(scene) {
                let plan = pass.plan(Way::BY_VALUE, scene)?.keep(Vec::from_iter(keys.iter().copied()));
                new.extend(pass.run(plan, Picked::Tail, Way::BY_VALUE, Inputs::new(), scene)?);
            }
        }
        if new.is_empty() {
            return Ok(Some(Change::none(node.base())));
        }
        scene.note(Rule::NewKeysChecked);
        let (names, on) = own_names(&keys, &mut scene.fresh);
        let new = joined(new, &keys)
            .renamed(&|key| keys.iter().zip(&names).filter(|it| *it.0 == key).map(|it| *it.1).collect());
        let rows = scene.whole(&self.rows, View::After)?.join(JoinKind::Semi, scan(PASS_SOURCE, names.clone()), on);
        let given = Inputs::from([(PASS_SOURCE, computed(vec![new.into()], &names))]);
        let broken = scene.run(self.broken_by(rows)?, View::After, given)?;
        Ok(Some(difference(node.base(), broken, &[self.count].into())))
    }
}

/// Other names for some keys, and the conditions that each has the same value under both.
fn own_names(keys: &Columns, fresh: &mut Fresh) -> (Vec<Column>, Vec<Expr>) {
    let name = |key: &Column| {
        let name = fresh.column(key.ty);
        (name, build::same((*key).into(), name.into()))
    };
    keys.iter().map(name).unzip()
}

/// Whether a join gives at most one row for any left row, under the scenario.
fn has_one_partner(probe: &Probe, scene: &Scene) -> bool {
    let change = scene.change(probe.right);
    let is_altered = |key: &Expr| {
        scene.has_new_parameter(key) || change.is_some_and(|change| !key.columns().is_disjoint(&change.altered))
    };
    let has_same_keys =
        change.is_none_or(|it| it.tail.rows == 0) && !probe.keys.iter().any(|key| is_altered(&key.right));
    probe.kind.is_existence_test() || probe.takes_first || (probe.is_unique && has_same_keys)
}
