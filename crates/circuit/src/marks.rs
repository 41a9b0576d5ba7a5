//! The rows of a pass's source that may give something else under a scenario.
//!
//! If a row does, there is a first step at which its two runs part, and up to there it has the baseline's values. So every cause is
//! tested on the baseline. To mark too many costs only time.

use std::cell::RefCell;
use std::rc::Rc;

use algebra::{Plan, prune};
use arrow::buffer::ScalarBuffer;
use exact::{Columns, Expr, Result};
use itertools::Itertools;
use term_executor::Inputs;
use term_executor::factored::{Glut, Reached, RowSet, Table};

use crate::altered::{Altered, Cause};
use crate::node::{Node, Part};
use crate::pass::{Pass, Picked, Probe, Step, Way};
use crate::rule::Rule;
use crate::scene::{Scene, View};
use crate::values::ascending;

/// A source of so few rows is run whole sooner than it is searched.
const SEARCHED_ROWS_MIN: usize = 512;
/// In rows of a run of all: what it costs to pick rows out of a strip, and to miss the cache for one that begins further from the last.
const STRIP_COST: usize = 12;
const GAP_COST: usize = 24;
const NEAR_ROWS_MAX: u32 = 64;
/// A source of no more rows lies in the cache, where a strip costs less and a gap nothing.
const CACHED_ROWS_MAX: usize = 1 << 17;
const CACHED_STRIP_COST: usize = 4;
/// Where this share of a right side has changed, all rows are taken to have a changed partner.
const UNSOUGHT_SHARE_MIN: f64 = 0.9;
/// To search for the rows of one changed partner costs as much as so many rows of either side do in a run of all.
const SOUGHT_PARTNER_COST: usize = 8;
/// Rows are scattered if each strip that has any has fewer on average.
const DENSE_STRIP_ROWS_MIN: usize = 12;

/// Some of a node's rows, by part. With the last copy that was made of them, if they are stored terms.
#[derive(Clone)]
pub struct Marks(Vec<RowSet>, Rc<RefCell<Option<Table>>>);

impl Marks {
    pub fn none(node: &Node) -> Marks {
        node.parts.iter().map(|_| RowSet::default()).collect()
    }

    pub fn all(node: &Node) -> Marks {
        node.parts.iter().map(|part| part.live.clone()).collect()
    }

    pub fn of_part(node: &Node, part: usize) -> Marks {
        let mut marks = Marks::none(node);
        marks.0[part] = node.parts[part].live.clone();
        marks
    }

    /// Some strips from all over it.
    pub fn sample(node: &Node) -> Marks {
        const STRIPS: usize = 32;
        let strips: usize = node.parts.iter().map(|part| part.live.strips.len()).sum();
        Marks::all(node).one_in(strips.div_ceil(STRIPS).max(1))
    }

    /// Those of one strip in so many.
    pub fn one_in(&self, every: usize) -> Marks {
        self.0.iter().map(|rows| Vec::from_iter(rows.strips.iter().copied().step_by(every)).into()).collect()
    }

    /// To run them, in rows of a run of all.
    pub fn cost(&self, node: &Node) -> f64 {
        let (glut, gap_cost) = (Marks::glut(node, 1.0), if node.rows() <= CACHED_ROWS_MAX { 0 } else { GAP_COST });
        let of_part = |(_, rows): (usize, &RowSet)| {
            let gaps = || rows.strips.windows(2).filter(|pair| pair[1].start - pair[0].start > NEAR_ROWS_MAX).count();
            glut.weight(rows) + if rows.is_one_range() { 0 } else { gaps() * gap_cost }
        };
        self.parts().map(of_part).sum::<usize>() as f64
    }

    /// So many of a node's rows that a kernel would take over this share of its time for all.
    pub fn glut(node: &Node, share: f64) -> Glut {
        Glut { share, strip_rows: if node.rows() <= CACHED_ROWS_MAX { CACHED_STRIP_COST } else { STRIP_COST } }
    }

    /// From numbers that ascend.
    pub fn of_rows(node: &Node, mut rows: &[u32]) -> Marks {
        let part = |part: &Part| {
            let count = rows.partition_point(|row| ((row - part.first) as usize) < part.rows());
            let own = rows.split_off(..count).expect("it has so many");
            RowSet::of_numbers(own, part.first)
        };
        node.parts.iter().map(part).collect()
    }

    pub fn into_parts(self) -> Vec<RowSet> {
        self.0
    }

    /// The parts that have any.
    pub fn parts(&self) -> impl Iterator<Item = (usize, &RowSet)> {
        self.0.iter().enumerate().filter(|(_, rows)| rows.count > 0)
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|rows| rows.count).sum()
    }

    /// Their numbers, in order.
    pub fn rows(&self, node: &Node) -> Vec<u32> {
        let mut numbers = Vec::with_capacity(self.count());
        for (part, rows) in self.parts() {
            let before = numbers.len();
            numbers.append(&mut rows.rows());
            numbers[before..].iter_mut().for_each(|row| *row += node.parts[part].first);
        }
        numbers
    }

    /// What `read` finds for those of each part, one after another.
    pub fn read(&self, read: impl Fn(usize, &RowSet) -> ScalarBuffer<u32>) -> ScalarBuffer<u32> {
        let mut parts = Vec::from_iter(self.parts().map(|(part, rows)| read(part, rows)));
        if parts.len() == 1 {
            parts.remove(0)
        } else {
            Vec::from_iter(parts.iter().map(|own| &own[..])).concat().into()
        }
    }

    /// Whether they have few neighbours among them.
    pub fn are_scattered(&self) -> bool {
        self.count() < self.0.iter().map(|rows| rows.strips.len()).sum::<usize>() * DENSE_STRIP_ROWS_MIN
    }

    fn combined(&self, other: &Marks, combine: fn(&RowSet, &RowSet) -> RowSet) -> Marks {
        self.0.iter().zip(&other.0).map(|(own, other)| combine(own, other)).collect()
    }

    pub fn or(&self, other: &Marks) -> Marks {
        self.combined(other, RowSet::or)
    }

    pub fn and(&self, other: &Marks) -> Marks {
        self.combined(other, RowSet::and)
    }

    pub fn without(&self, other: &Marks) -> Marks {
        if other.count() == 0 { self.clone() } else { self.combined(other, RowSet::without) }
    }

    /// These columns of them. The run as they were mostly finds what the run as they are has copied.
    pub fn copy_of_terms(&self, columns: &Columns, copy: impl FnOnce() -> Result<Table>) -> Result<Table> {
        let known = self.1.borrow().as_ref().filter(|table| table.has_all(columns)).map(|table| table.project(columns));
        known.map_or_else(|| copy().inspect(|table| *self.1.borrow_mut() = Some(table.clone())), Ok)
    }
}

impl Pass {
    /// The rows of the source that are gone.
    pub fn gone(&self, scene: &Scene) -> Marks {
        Marks::of_rows(&scene.nodes[self.from], scene.change(self.from).map_or(&[], |change| &change.gone))
    }

    pub fn has_tail(&self, scene: &Scene) -> bool {
        scene.change(self.from).is_some_and(|change| change.tail.rows > 0)
    }

    /// With those that are gone. All, once they prove to be a glut.
    pub fn marks(&self, altered: &Altered, glut: Glut, scene: &mut Scene) -> Result<Marks> {
        let from = &scene.nodes[self.from];
        let rows_max = from.rows() as f64 * glut.share;
        let is_unsearched = |cause: &Cause| match cause {
            Cause::Unknown | Cause::Holds(_, Expr::Literal(exact::Value::Bool(true), _)) => true,
            Cause::Source => scene.change(self.from).is_some_and(|it| it.rows.len() as f64 > rows_max),
            Cause::Partner(at) if self.has_all_partners_changed(*at, scene) => true,
            Cause::Partner(at) if !altered.links[*at] && self.is_search_dearer(*at, scene) => {
                scene.note(Rule::Unsought);
                true
            }
            _ => from.rows() < scene.thresholds().shrink(SEARCHED_ROWS_MIN),
        };
        if altered.causes.iter().any(is_unsearched) {
            return Ok(Marks::all(from));
        }
        let mut marks = self.gone(scene);
        // If one cause marks a glut, all searches before it were in vain.
        let share = |cause: &Cause| if let Cause::Partner(at) = cause { self.changed_share(*at, scene) } else { 0.0 };
        for cause in altered.causes.iter().sorted_by(|a, b| share(b).total_cmp(&share(a))) {
            let own = match cause {
                Cause::Holds(at, condition) => self.where_holds((*at, condition), &Marks::all(from), glut, scene),
                Cause::Partner(at) => self.with_changed_partner(*at, altered, scene),
                _ => {
                    let read = self.read_from(0, &altered.wanted);
                    Ok(Marks::of_rows(from, &scene.change(self.from).map_or(vec![], |change| change.rows_in(&read))))
                }
            };
            marks = match own {
                // It may have been tested on rows that never come so far.
                Err(error) if error.code.may_depend_on_rows() => return Ok(Marks::all(from)),
                own => marks.or(&own?),
            };
            if marks.0.iter().map(|rows| glut.weight(rows)).sum::<usize>() as f64 > rows_max {
                return Ok(Marks::all(from));
            }
        }
        Ok(marks)
    }

    /// Whether nearly all rows of a join's right side have other values, in columns that the join does not test.
    fn has_all_partners_changed(&self, at: usize, scene: &Scene) -> bool {
        let Step { operator, probe: Some(Probe { right, .. }) } = &self.steps[at] else { return false };
        scene.change(*right).is_some_and(|change| {
            change.rows.len() as f64 > scene.nodes[*right].rows() as f64 * UNSOUGHT_SHARE_MIN
                && change.altered.is_disjoint(&operator.reads())
        })
    }

    /// How many rows of a join's right side have changed, and how many it had.
    fn changed_partners(&self, at: usize, scene: &Scene) -> (usize, usize) {
        let right = self.steps[at].probe.as_ref().expect("it is a join").right;
        (scene.change(right).map_or(0, |change| change.count()), scene.nodes[right].rows())
    }

    fn changed_share(&self, at: usize, scene: &Scene) -> f64 {
        let (changed, all) = self.changed_partners(at, scene);
        changed as f64 / all.max(1) as f64
    }

    /// Whether a search for the rows of a join's changed partners would cost more than a run of all rows, or could spare few of them.
    fn is_search_dearer(&self, at: usize, scene: &Scene) -> bool {
        let ((changed, partners), rows) = (self.changed_partners(at, scene), scene.nodes[self.from].rows());
        changed > rows || changed * scene.thresholds().shrink(SOUGHT_PARTNER_COST) > rows + partners
    }

    /// Those `among` some rows of the source that bring the step at this place a row of which the condition holds.
    pub fn where_holds(
        &self,
        (at, condition): (usize, &Expr),
        among: &Marks,
        glut: Glut,
        scene: &mut Scene,
    ) -> Result<Marks> {
        let links = self.links();
        let way = Way { view: View::Before, links: &links[..at], numbering: None };
        let rows = self.slice(at, condition.columns(), way, scene)?;
        self.reached(rows.filter(vec![condition.clone()]), (way, among), (Inputs::new(), glut), scene)
    }

    /// Likewise those that give the plan any row.
    pub fn reached(
        &self,
        plan: Plan,
        (way, among): (Way, &Marks),
        (given, glut): (Inputs, Glut),
        scene: &mut Scene,
    ) -> Result<Marks> {
        let from = &scene.nodes[self.from];
        let plan = prune(plan.keep(vec![from.number]));
        let inputs = self.inputs(&plan, Picked::Marked(among), way, given, scene)?;
        let (mut marks, mut numbers) = (Marks::none(from), vec![]);
        for reached in scene.runner.reached(&plan, &inputs, from.number, glut)? {
            match reached {
                Reached::Numbered(own) => numbers.extend_from_slice(&own),
                Reached::Among(first, rows) => {
                    let part = from.parts.partition_point(|part| part.first <= first) - 1;
                    marks.0[part] = marks.0[part].or(&rows);
                }
            }
        }
        Ok(marks.or(&Marks::of_rows(from, &ascending(numbers, from.end()))))
    }
}

impl FromIterator<RowSet> for Marks {
    fn from_iter<I: IntoIterator<Item = RowSet>>(parts: I) -> Marks {
        Marks(parts.into_iter().collect(), Rc::default())
    }
}
