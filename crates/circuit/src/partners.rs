//! The rows of a pass's source to which a change of a join's right side matters.
//!
//! | A right row that | Matters to the rows that |
//! |---|---|
//! | has gone, or has other values to hand on | had it as a partner, which a link tells if there is one |
//! | is new, or has other values and is tested by others | match it now |
//! | is only tested by other values, as after an edited bound | pass just one of the old and the new test |
//!
//! Under a [first match](crate::first_match), a row whose winner comes before all those is spared, unless it fails in the test of one.

use algebra::build::{conjuncts, is_true, not, same};
use algebra::{JoinKind, Plan, join_keys, with_parameters};
use exact::{Column, Columns, Expr, Function, Result, Type, Value};
use term_executor::Inputs;
use term_executor::factored::{Glut, Table};

use crate::altered::Altered;
use crate::marks::Marks;
use crate::node::{scan, source_of};
use crate::pass::{Pass, Probe, Way};
use crate::rule::Rule;
use crate::scene::{Scene, View, computed};
use crate::tables::{columns_of, joined};
use crate::values::{bits_of, is_none_of};

/// The values of so few changed partners are written into a join's conditions, which mostly leaves little of those. Keys alone are soon
/// looked up.
const SPELLED_PARTNERS_MAX: usize = 8;
const SPELLED_KEYS_MAX: usize = 1;

/// Conditions that hold of a row if it passes just one of two tests, which are alike but for some values. They may hold of others.
pub fn between(old: &[Expr], new: &[Expr]) -> Vec<Expr> {
    let (common, differing): (Vec<_>, Vec<_>) = old.iter().zip(new).partition(|(old, new)| old == new);
    let either = Expr::any(differing.into_iter().map(|(old, new)| {
        between_bounds(old, new).unwrap_or_else(|| not(same(is_true(old.clone()), is_true(new.clone()))))
    }));
    common.into_iter().map(|(old, _)| old.clone()).chain(conjuncts(either)).collect()
}

/// For two comparisons of one value with a constant: a range, which indexes can serve.
fn between_bounds(old: &Expr, new: &Expr) -> Option<Expr> {
    use Function::{Greater, GreaterOrEqual, Less, LessOrEqual};
    let (Expr::Call { function, args: old, .. }, Expr::Call { function: other, args: new, .. }) = (old, new) else {
        return None;
    };
    (function == other && matches!(function, Less | LessOrEqual | Greater | GreaterOrEqual)).then_some(())?;
    let bound = (0..2).find(|at| old[1 - at] == new[1 - at] && old[*at].ty() == new[*at].ty())?;
    let constant = |expr: &Expr| expr.literal().filter(|value| **value != Value::Null).cloned();
    let rises = constant(&old[bound])?.compare(&constant(&new[bound])?).is_lt();
    let (low, high) = if rises { (&old[bound], &new[bound]) } else { (&new[bound], &old[bound]) };
    // Whether a value that equals a bound is on the side of the greater ones.
    let goes_up = matches!((function, bound), (Less | GreaterOrEqual, 1) | (Greater | LessOrEqual, 0));
    let (above, below) = if goes_up { (GreaterOrEqual, Less) } else { (Greater, LessOrEqual) };
    let test =
        |function, end: &Expr| Expr::Call { function, args: vec![old[1 - bound].clone(), end.clone()], ty: Type::Bool };
    Some(Expr::all([test(above, low), test(below, high)]))
}

/// The conditions, with the values of one of a table's rows in the place of its columns.
pub fn spelled(conditions: &[Expr], table: &Table, row: u32) -> Result<Vec<Expr>> {
    let mut value = |part: &Expr| match *part {
        Expr::Column(own) if table.has(own) => Some(Expr::Literal(table.vector_at(own, &[row]).value(0), own.ty)),
        _ => None,
    };
    let spell = |condition: &Expr| {
        let mut own = condition.clone();
        own.replace(&mut value);
        own.simplify()
    };
    conditions.iter().map(spell).collect()
}

/// For a join whose `right` side has these columns: conditions that hold of each pair of rows on which its own raise an error, if any can.
fn failing_pairs(on: &[Expr], right: &Columns) -> Option<Vec<Expr>> {
    let left = Vec::from_iter(on.iter().flat_map(Expr::columns).filter(|column| !right.contains(column)));
    let (keys, mut rest): (Vec<_>, Vec<_>) =
        on.iter().cloned().partition(|condition| join_keys(std::slice::from_ref(condition), &left).1.is_empty());
    let fallible = rest.split_off(rest.iter().position(Expr::can_fail)?);
    Some(
        [keys, rest, vec![Expr::Call { function: Function::Fails, args: vec![Expr::all(fallible)], ty: Type::Bool }]]
            .concat(),
    )
}

/// Rows of a right side, which are looked for by the conditions `on`. With `new`, by what lies [`between`] those and these.
struct Sought {
    rows: Table,
    on: Vec<Expr>,
    new: Option<Vec<Expr>>,
}

impl Pass {
    /// For the join at this place, whose right side has changed.
    pub fn with_changed_partner(&self, at: usize, altered: &Altered, scene: &mut Scene) -> Result<Marks> {
        let (Plan::Join { on, .. }, Some(probe)) = (&self.steps[at].operator, &self.steps[at].probe) else {
            unreachable!("it is a join")
        };
        let (right, change) = (&scene.nodes[probe.right], scene.change(probe.right).expect("it has changed"));
        let read: Columns = on.iter().flat_map(Expr::columns).collect();
        let deciding = right.first_match.as_ref().map_or_else(Columns::new, |first| first.deciding.clone());
        let handed_on = self.read_from(at + 1, &altered.wanted);
        if altered.links[at] {
            let rows = [&change.rows_in(&(&read | &handed_on))[..], &change.gone].concat();
            scene.note(Rule::Linked);
            return Ok(self.linked_to(probe, &rows, scene));
        }

        let (mut valued, mut tested) =
            (change.rows_in(&(&handed_on | &deciding)), change.rows_in(&(&read | &deciding)));
        let mut bounded: Vec<u32>;
        (bounded, tested) = tested.into_iter().partition(is_none_of(&valued, right.rows()));
        let has_same_keys = probe.keys.iter().all(|key| key.right.columns().is_disjoint(&change.altered));
        // A pair that passes neither test may still fail in the new one.
        if on.iter().any(Expr::can_fail) || !(has_same_keys || bounded.len() <= spelled_max(probe, scene)) {
            valued.extend(&bounded);
            tested.append(&mut bounded);
        }
        valued.extend(&change.gone);
        let (has_tail, moved) = (change.tail.rows > 0, &read & &change.altered);

        let own: Columns =
            right.columns.iter().chain([&right.number]).filter(|it| read.contains(it)).copied().collect();
        let parameters = &scene.edits(View::Before).parameters;
        let on = on.iter().map(|condition| with_parameters(condition, parameters)).collect::<Result<Vec<_>>>()?;
        let mut versions = vec![scene.some_rows(probe.right, View::After, &tested, &own)];
        versions.extend(has_tail.then(|| scene.tail(probe.right, &own)));
        versions.extend(probe.link.is_none().then(|| scene.some_rows(probe.right, View::Before, &valued, &own)));
        let mut sought = vec![Sought { rows: joined(versions, &own), on: on.clone(), new: None }];
        let among = match &probe.by_key {
            Some(by_key) => {
                let bounded =
                    [View::Before, View::After].map(|view| scene.some_rows(probe.right, view, &bounded, &own));
                let partners = joined([&[sought[0].rows.clone()], &bounded[..]].concat(), &own);
                scene.note(Rule::ByKey);
                by_key.near(&partners, &probe.keys, &scene.nodes[self.from], scene)?
            }
            None => Marks::all(&scene.nodes[self.from]),
        };
        if among.count() == 0 {
            return Ok(among);
        }
        // The search stops at a row's first partner and takes conditions in any order, where a scan computes every pair.
        let failing = match failing_pairs(&on, &own) {
            Some(on) => {
                self.matching((at, probe), vec![Sought { rows: sought[0].rows.clone(), on, new: None }], &among, scene)?
            }
            None => Marks::none(&scene.nodes[self.from]),
        };
        if !bounded.is_empty() {
            let names = Vec::from_iter(moved.iter().map(|column| (*column, scene.fresh.column(column.ty))));
            let mut rows = scene.some_rows(probe.right, View::Before, &bounded, &own);
            let now = scene.some_rows(probe.right, View::After, &bounded, &moved);
            rows.columns.extend(names.iter().map(|(column, name)| (*name, now.vector(*column))));
            let new = on.iter().map(|condition| renamed(condition, &names)).collect();
            sought.push(Sought { rows: Table { distinct: false, ..rows }, on, new: Some(new) });
            scene.note(Rule::Between);
        }

        let mut marks = self.matching((at, probe), sought, &among, scene)?;
        if probe.link.is_none() {
            return Ok(marks.or(&failing));
        }
        if let Some(first) = right.first_match.as_ref().filter(|_| marks.count() > 0) {
            let stay = first.ahead_of(probe.right, &[tested, bounded].concat(), scene)?;
            if !stay.is_empty() {
                marks = marks.without(&self.linked_to(probe, &stay, scene));
                scene.note(Rule::Outranked);
            }
        }
        if !valued.is_empty() {
            marks = marks.or(&self.linked_to(probe, &valued, scene));
            scene.note(Rule::FormerPartners);
        }
        Ok(marks.or(&failing))
    }

    /// What the steps from this place on read, and the node that `wants` these.
    pub fn read_from(&self, at: usize, wanted: &Columns) -> Columns {
        self.steps[at..].iter().fold(wanted.clone(), |read, step| &read | &step.operator.reads())
    }

    /// The rows whose partners at the baseline are among these.
    fn linked_to(&self, probe: &Probe, partners: &[u32], scene: &Scene) -> Marks {
        let (from, partners) = (&scene.nodes[self.from], bits_of(partners, scene.nodes[probe.right].rows()));
        let link = probe.link.as_ref().expect("it is linked");
        Marks::from_iter((0..from.parts.len()).map(|part| link.leading_to(part, &partners))).and(&Marks::all(from))
    }

    /// Those `among` some rows that bring the join at this place one which finds any of the `sought`.
    fn matching(
        &self,
        (at, probe): (usize, &Probe),
        sought: Vec<Sought>,
        among: &Marks,
        scene: &mut Scene,
    ) -> Result<Marks> {
        let (mut marks, mut tests) = (Marks::none(&scene.nodes[self.from]), vec![]);
        for Sought { rows, on, new } in sought.into_iter().filter(|it| it.rows.rows > 0) {
            if rows.rows <= spelled_max(probe, scene) {
                for row in 0..rows.rows as u32 {
                    let (old, new) = (spelled(&on, &rows, row)?, new.as_ref().map(|new| spelled(new, &rows, row)));
                    tests.push(Expr::all(new.transpose()?.map_or_else(|| old.clone(), |new| between(&old, &new))));
                }
                continue;
            }
            let (on, links) = (new.map_or_else(|| on.clone(), |new| between(&on, &new)), self.links());
            let way = Way { view: View::Before, links: &links[..at], numbering: None };
            let (source, columns) = (source_of(probe.right), Vec::from_iter(columns_of(&rows)));
            let left = self.slice(at, on.iter().flat_map(Expr::columns).collect(), way, scene)?;
            let plan = left.join(JoinKind::Semi, scan(source.clone(), columns.iter().copied()), on);
            let given = Inputs::from([(source, computed(vec![rows.into()], &columns))]);
            marks = marks.or(&self.reached(plan, (way, among), (given, Glut::NEVER), scene)?);
            scene.note(Rule::JoinedPartners);
        }
        if !tests.is_empty() {
            marks = marks.or(&self.where_holds((at, &Expr::any(tests).simplify()?), among, Glut::NEVER, scene)?);
            scene.note(Rule::SpelledPartners);
        }
        Ok(marks)
    }
}

fn spelled_max(probe: &Probe, scene: &Scene) -> usize {
    scene.thresholds().shrink(if probe.rest.is_empty() { SPELLED_KEYS_MAX } else { SPELLED_PARTNERS_MAX })
}

pub fn renamed(expr: &Expr, names: &[(Column, Column)]) -> Expr {
    let mut expr = expr.clone();
    expr.replace(&mut |part| names.iter().find(|(old, _)| *part == Expr::Column(*old)).map(|(_, new)| (*new).into()));
    expr
}
