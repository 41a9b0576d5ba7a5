//! Operators that work row by row, from one node to another, as plans for the term executor.

use std::sync::Arc;

use algebra::{JoinKey, JoinKind, Plan, Source, build, prune};
use exact::{Code, Column, Columns, Expr, Result};
use keys::index::Index;
use keys::ranks::ABSENT;
use term_executor::Inputs;
use term_executor::factored::{Frame, RowSet, Table};

use crate::by_key::RowsByKey;
use crate::groups::Numbering;
use crate::link::Link;
use crate::marks::Marks;
use crate::node::{Node, NodeId, PASS_SOURCE, scan, source_of};
use crate::scene::{Scene, View, computed};
use crate::tables::joined;
use crate::values::{ascending, is_none_of, look_up};

/// Marked rows are copied into one table if they are no more than one in so many of a table's, or so many terms of several segments.
const GATHERED_ONE_IN: usize = 4;
const GATHERED_TERMS_MAX: usize = 1 << 15;
/// A right side with so many rows, and so many times those of the left, is first cut down to their partners.
const SEARCHED_PARTNERS_MIN: usize = 1 << 10;
const PARTNERS_A_ROW_MIN: usize = 4;

#[derive(Clone)]
pub struct Pass {
    pub from: NodeId,
    pub steps: Vec<Step>,
}

#[derive(Clone)]
pub struct Step {
    /// Its first input is empty. A join's second is the scan of a node.
    pub operator: Plan,
    pub probe: Option<Probe>,
}

/// What is known of a join.
#[derive(Clone)]
pub struct Probe {
    pub kind: JoinKind,
    pub right: NodeId,
    pub keys: Vec<JoinKey>,
    /// The conditions that are no keys.
    pub rest: Vec<Expr>,
    /// Of the right side's keys at the baseline.
    pub index: Arc<Index>,
    pub index_bytes: usize,
    /// Whether no two rows there have the same.
    pub is_unique: bool,
    /// Whether it is a [first match](crate::first_match).
    pub takes_first: bool,
    pub link: Option<Link>,
    /// With a link by the keys alone: those of the source's rows that have no partner.
    pub lonely: Option<Arc<Index>>,
    /// Without a link, if the keys come of a series.
    pub by_key: Option<Arc<RowsByKey>>,
}

/// One way to run a pass.
#[derive(Clone, Copy)]
pub struct Way<'a> {
    pub view: View,
    /// By step, whether its link stands for its join, or all rows are known to get through its filter. One that is missing does not.
    pub links: &'a [bool],
    /// A further column of the source.
    pub numbering: Option<&'a Numbering>,
}

/// Which of the source's rows are run.
#[derive(Clone, Copy)]
pub enum Picked<'a> {
    Marked(&'a Marks),
    Tail,
}

impl Way<'_> {
    /// With no use of any numbers, as new rows need.
    pub const BY_VALUE: Way<'static> = Way { view: View::After, links: &[], numbering: None };
}

impl Step {
    fn over(&self, input: Plan) -> Plan {
        let mut operator = self.operator.clone();
        *operator.inputs_mut()[0] = input;
        operator
    }

    /// The columns that it adds to a row.
    pub fn defines(&self) -> Vec<Column> {
        match &self.operator {
            Plan::Join { kind: JoinKind::Inner | JoinKind::Left, right, .. } => right.columns(),
            operator => operator.defines(),
        }
    }

    /// Whether it may make several rows of one, at the baseline.
    pub fn fans_out(&self) -> bool {
        match &self.probe {
            Some(probe) => {
                !probe.is_unique && probe.link.is_none() && !probe.kind.is_existence_test() && !probe.takes_first
            }
            None => matches!(self.operator, Plan::Series { .. }),
        }
    }
}

impl Pass {
    pub fn links(&self) -> Vec<bool> {
        self.steps.iter().map(|step| step.probe.as_ref().is_some_and(|probe| probe.link.is_some())).collect()
    }

    /// The nodes that it reads.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.steps.iter().filter_map(|step| Some(step.probe.as_ref()?.right)).chain([self.from])
    }

    fn linked(&self, way: Way) -> impl Iterator<Item = (&Probe, &Link)> {
        let probes = self.steps.iter().zip(way.links).filter(|(_, is_used)| **is_used);
        probes.filter_map(|(step, _)| step.probe.as_ref()).filter_map(|probe| Some((probe, probe.link.as_ref()?)))
    }

    /// The source, with all that its rows' numbers lead to.
    fn scan(&self, way: Way, scene: &Scene) -> Plan {
        let own = |id: NodeId| scene.nodes[id].columns.iter().copied().chain([scene.nodes[id].number]);
        let linked = self.linked(way).flat_map(|(probe, link)| own(probe.right).chain([link.found]));
        scan(PASS_SOURCE, own(self.from).chain(linked).chain(way.numbering.map(|it| it.name)))
    }

    /// A step over this input, with the view's scenario filled in.
    fn step(&self, at: usize, input: Plan, way: Way, scene: &mut Scene) -> Result<Plan> {
        let operator = match &self.steps[at].probe {
            Some(Probe { kind, rest, link: Some(link), right, .. }) if way.links.get(at) == Some(&true) => {
                let has_gone = way.view == View::After && scene.change(*right).is_some_and(|it| !it.gone.is_empty());
                let found: Expr = if link.is_total && !has_gone { true.into() } else { link.found.into() };
                match kind {
                    JoinKind::Left => return Ok(input),
                    JoinKind::Anti => input.filter(vec![build::not(found)]),
                    JoinKind::Mark(column) => input.extend(*column, found),
                    _ if link.has_all_tested => input.filter(vec![found]),
                    _ => input.filter([&[found], &rest[..]].concat()),
                }
            }
            None if way.links.get(at) == Some(&true) => return Ok(input),
            _ => self.steps[at].over(input),
        };
        scene.fill(operator, way.view, Some(scene.nodes[self.from].number))
    }

    /// All its steps.
    pub fn plan(&self, way: Way, scene: &mut Scene) -> Result<Plan> {
        (0..self.steps.len()).try_fold(self.scan(way, scene), |plan, at| self.step(at, plan, way, scene))
    }

    /// The columns of the source that these come from, at the baseline.
    pub fn source_of(&self, wanted: Columns, from: &Node) -> Columns {
        let (_, read) = self.behind(self.steps.len(), wanted, Way::BY_VALUE);
        from.columns.iter().copied().filter(|column| read.contains(column)).collect()
    }

    /// Those of the steps before `end` that these columns come from, and all the columns that they do.
    fn behind(&self, end: usize, mut wanted: Columns, way: Way) -> (Vec<usize>, Columns) {
        let mut steps = vec![];
        for (at, step) in self.steps[..end].iter().enumerate().rev() {
            let is_in_source = way.links.get(at) == Some(&true)
                && !matches!(step.operator, Plan::Join { kind: JoinKind::Mark(_), .. });
            let defined = step.defines();
            if is_in_source || !defined.iter().any(|column| wanted.contains(column)) {
                continue;
            }
            match &step.operator {
                // At the baseline a value is what it was before.
                Plan::Vary { vary, .. } => {
                    let is_wanted =
                        |at: &usize| vary.after.iter().any(|(own, after)| own == at && wanted.contains(after));
                    let before = Vec::from_iter(vary.before.iter().filter(|(at, _)| is_wanted(at)).map(|it| it.1));
                    wanted.extend(before);
                }
                operator => wanted.extend(operator.reads()),
            }
            steps.insert(0, at);
        }
        (steps, wanted)
    }

    /// Whether these columns may have several values at the step `end` for one of the source's rows.
    pub fn may_have_several(&self, end: usize, columns: Columns) -> bool {
        let way = Way { view: View::Before, links: &self.links(), numbering: None };
        self.behind(end, columns, way).0.into_iter().any(|at| self.steps[at].fans_out())
    }

    /// At the baseline: the rows that come to the step at `end`, and perhaps others, with these columns.
    pub fn slice(&self, end: usize, wanted: Columns, way: Way, scene: &mut Scene) -> Result<Plan> {
        let (steps, _) = self.behind(end, wanted, way);
        steps.into_iter().try_fold(self.scan(way, scene), |plan, at| self.step(at, plan, way, scene))
    }

    /// Likewise, but just one row for each of the source's. None if those columns may have several values for one.
    pub fn slice_by_row(&self, end: usize, wanted: Columns, way: Way, scene: &mut Scene) -> Result<Option<Plan>> {
        let (steps, _) = self.behind(end, wanted, way);
        if steps.iter().any(|at| self.steps[*at].fans_out()) {
            return Ok(None);
        }
        let source = self.scan(way, scene);
        let step = |plan: Plan, at: usize| match &self.steps[at] {
            Step { operator: Plan::Join { kind: JoinKind::Inner, right, on, .. }, probe: Some(probe) } => {
                let keys = on.iter().filter(|it| probe.takes_first || !probe.rest.contains(it)).cloned().collect();
                let join = plan.join(JoinKind::Left, (**right).clone(), keys);
                scene.fill(join, way.view, Some(scene.nodes[self.from].number))
            }
            _ => self.step(at, plan, way, scene),
        };
        steps.into_iter().try_fold(source, step).map(Some)
    }

    /// Runs a plan that was made for this way. Other nodes are read whole, unless they are `given`.
    pub fn run(
        &self,
        plan: Plan,
        picked: Picked,
        way: Way,
        mut given: Inputs,
        scene: &mut Scene,
    ) -> Result<Vec<Table>> {
        let (plan, rows) = (prune(plan), self.count(picked, scene));
        let sources = plan.sources();
        for (at, probe) in self.steps.iter().enumerate().filter_map(|(at, step)| Some((at, step.probe.as_ref()?))) {
            let (source, partners) = (source_of(probe.right), scene.nodes[probe.right].rows());
            let are_many = partners >= scene.thresholds().shrink(SEARCHED_PARTNERS_MIN).max(rows * PARTNERS_A_ROW_MIN);
            if are_many
                && !probe.keys.is_empty()
                && sources.contains(&source)
                && !given.contains_key(&source)
                && !probe.keys.iter().any(|key| scene.has_new_parameter(&key.right))
            {
                let mut own = self.partners((at, probe), picked, way, given.clone(), scene)?;
                given.append(&mut own);
            }
        }
        self.run_as_given(&plan, picked, way, given, scene)
    }

    fn count(&self, picked: Picked, scene: &Scene) -> usize {
        match picked {
            Picked::Marked(marks) => marks.count(),
            Picked::Tail => scene.change(self.from).map_or(0, |change| change.tail.rows),
        }
    }

    /// Those rows of a join's right side that the picked rows may match, in the place of all.
    fn partners(
        &self,
        (at, probe): (usize, &Probe),
        picked: Picked,
        way: Way,
        given: Inputs,
        scene: &mut Scene,
    ) -> Result<Inputs> {
        let mut plan = (0..at).try_fold(self.scan(way, scene), |plan, at| self.step(at, plan, way, scene))?;
        let (mut names, mut firsts) = (vec![], vec![]);
        for key in &probe.keys {
            let value = algebra::with_parameters(&key.left, &scene.edits(way.view).parameters)?;
            names.push(build::name(&mut plan, value, &mut scene.fresh));
        }
        for table in self.run_as_given(&prune(plan.keep(names.clone())), picked, way, given, scene)? {
            firsts.extend(look_up(&probe.index, &table, &names).into_iter().filter(|row| *row != ABSENT));
        }
        let count = scene.nodes[probe.right].rows();
        let mut rows =
            Vec::from_iter(ascending(firsts, count).into_iter().flat_map(|first| probe.index.rows_from(first)));
        let change = scene.change(probe.right).filter(|_| way.view == View::After);
        if let Some(change) = change {
            let has_other_keys = probe.keys.iter().any(|key| !key.right.columns().is_disjoint(&change.altered));
            rows.extend(change.rows.iter().filter(|_| has_other_keys));
            rows.retain(is_none_of(&change.gone, count));
        }
        // To copy so many costs more than to read all where they lie.
        if rows.len() * scene.thresholds().shrink(PARTNERS_A_ROW_MIN) > count {
            return Ok(Inputs::new());
        }
        Ok(scene.only(probe.right, &[(way.view, ascending(rows, count))]))
    }

    fn run_as_given(
        &self,
        plan: &Plan,
        picked: Picked,
        way: Way,
        given: Inputs,
        scene: &mut Scene,
    ) -> Result<Vec<Table>> {
        let inputs = self.inputs(plan, picked, way, given, scene)?;
        scene.runner.tables(plan, &inputs)
    }

    pub fn inputs(&self, plan: &Plan, picked: Picked, way: Way, mut given: Inputs, scene: &Scene) -> Result<Inputs> {
        let columns = scanned(plan, &PASS_SOURCE);
        let wanted = columns.iter().copied().collect();
        let frames = match picked {
            Picked::Tail => vec![scene.tail(self.from, &wanted).into()],
            Picked::Marked(marks) if self.is_better_gathered(marks, scene) => {
                vec![self.gathered(marks, way, &wanted, scene)?.into()]
            }
            Picked::Marked(marks) => marks
                .parts()
                .map(|(part, rows)| self.in_place(part, rows, way, &wanted, scene))
                .collect::<Result<_>>()?,
        };
        given.insert(PASS_SOURCE, computed(frames, &columns));
        scene.inputs(plan, way.view, given)
    }

    fn is_better_gathered(&self, marks: &Marks, scene: &Scene) -> bool {
        let from = &scene.nodes[self.from];
        match from.table {
            Some(_) => marks.count() * GATHERED_ONE_IN <= from.rows(),
            // Each part that is run in place has the fixed cost of a frame.
            None => marks.parts().count() > 1 && marks.count() <= scene.thresholds().shrink(GATHERED_TERMS_MAX),
        }
    }

    fn in_place(&self, part: usize, rows: &RowSet, way: Way, columns: &Columns, scene: &Scene) -> Result<Frame> {
        let mut frame = scene.frame(self.from, part, way.view, columns)?;
        if let Some(numbering) = way.numbering.filter(|it| columns.contains(&it.name)) {
            numbering.add_to(&mut frame, part);
        }
        let mut frame = scene.runner.narrowed(frame, rows);
        for (probe, link) in self.linked(way) {
            link.add_to(&mut frame, (part, rows), (probe, way.view), columns, scene);
        }
        Ok(frame)
    }

    fn gathered(&self, marks: &Marks, way: Way, columns: &Columns, scene: &Scene) -> Result<Table> {
        let from = &scene.nodes[self.from];
        let own: Columns =
            from.columns.iter().chain([&from.number]).filter(|it| columns.contains(it)).copied().collect();
        let mut table = if from.table.is_some() {
            scene.some_rows(self.from, way.view, &marks.rows(from), &own)
        } else {
            let settled = |(part, rows)| {
                let frame = scene.runner.narrowed(scene.frame(self.from, part, way.view, &own)?, rows);
                scene.runner.settled(frame, &own)
            };
            marks.copy_of_terms(&own, || Ok(joined(marks.parts().map(settled).collect::<Result<_>>()?, &own)))?
        };
        for (probe, link) in self.linked(way) {
            link.add_to_gathered(&mut table, marks, (probe, way.view), columns, scene);
        }
        if let Some(numbering) = way.numbering.filter(|it| columns.contains(&it.name)) {
            numbering.add_to_gathered(&mut table, marks);
        }
        table.distinct = false;
        Ok(table)
    }

    /// By the number of each of the source's rows, what `find` makes of its values of these expressions at the step `end`. A row that
    /// is masked has `ABSENT`. None if a row has several values there, or they fail in a row that may never come so far.
    pub fn number_rows(
        &self,
        (end, values): (usize, &[Expr]),
        find: impl Fn(&Table, &[Column]) -> Vec<u32>,
        scene: &mut Scene,
    ) -> Result<Option<Vec<u32>>> {
        let (from, links) = (&scene.nodes[self.from], self.links());
        let way = Way { view: View::Before, links: &links, numbering: None };
        let Some(mut plan) = self.slice_by_row(end, values.iter().flat_map(Expr::columns).collect(), way, scene)?
        else {
            return Ok(None);
        };
        let mut names = vec![];
        for value in values {
            let value = algebra::with_parameters(value, &scene.edits(View::Before).parameters)?;
            names.push(build::name(&mut plan, value, &mut scene.fresh));
        }
        let plan = prune(plan.keep(names.iter().copied().chain([from.number]).collect()));
        let mut numbers = vec![ABSENT; from.end()];
        for part in 0..from.parts.len() {
            let marks = Marks::of_part(from, part);
            let tables = match self.run_as_given(&plan, Picked::Marked(&marks), way, Inputs::new(), scene) {
                Err(error) if error.code.may_depend_on_rows() => return Ok(None),
                tables => tables?,
            };
            for table in tables.iter().filter(|table| table.rows > 0) {
                let rows = table.numbers(from.number);
                rows.iter().zip(find(table, &names)).for_each(|(row, number)| numbers[*row as usize] = number);
            }
        }
        Ok(Some(numbers))
    }

    /// By the number of each of the source's rows, its partner in a further join of this kind, or `ABSENT`. None if a row has several and
    /// that matters, or as for [`Pass::number_rows`].
    pub fn match_rows(
        &self,
        probe: &Probe,
        (right, on): (&Plan, &[Expr]),
        scene: &mut Scene,
    ) -> Result<Option<Vec<u32>>> {
        let (from, partner, links) = (&scene.nodes[self.from], scene.nodes[probe.right].number, self.links());
        let way = Way { view: View::Before, links: &links, numbering: None };
        let Some(rows) =
            self.slice_by_row(self.steps.len(), on.iter().flat_map(Expr::columns).collect(), way, scene)?
        else {
            return Ok(None);
        };
        let mut pairs = rows.join(JoinKind::Inner, right.clone(), on.to_vec());
        if probe.kind.is_existence_test() && probe.rest.is_empty() {
            let keys = Vec::from_iter(probe.keys.iter().map(|key| key.left.clone()));
            return self.number_rows(
                (self.steps.len(), &keys),
                |table, names| look_up(&probe.index, table, names),
                scene,
            );
        }
        pairs = scene.fill(pairs, View::Before, Some(from.number))?;
        let (pairs, mut partners) = (prune(pairs.keep(vec![from.number, partner])), vec![ABSENT; from.end()]);
        let parts = (0..from.parts.len()).map(|part| Marks::of_part(from, part));
        for marks in [Marks::sample(from)].into_iter().chain(parts) {
            let tables = match self.run_as_given(&pairs, Picked::Marked(&marks), way, Inputs::new(), scene) {
                Err(error) if error.code.may_depend_on_rows() || error.code == Code::OUT_OF_MEMORY => return Ok(None),
                tables => tables?,
            };
            for table in tables.iter().filter(|table| table.rows > 0) {
                for (row, partner) in table.numbers(from.number).iter().zip(&table.numbers(partner)) {
                    if ![ABSENT, *partner].contains(&std::mem::replace(&mut partners[*row as usize], *partner)) {
                        return Ok(None);
                    }
                }
            }
        }
        Ok(Some(partners))
    }

    pub fn size_bytes(&self) -> usize {
        let bytes = |probe: &Probe| {
            let by_key = probe.by_key.as_deref().map_or(0, RowsByKey::size_bytes);
            probe.index_bytes + probe.link.as_ref().map_or(0, Link::size_bytes) + by_key
        };
        self.steps.iter().filter_map(|step| step.probe.as_ref()).map(bytes).sum()
    }
}

/// The columns that a plan reads of a source.
pub fn scanned(plan: &Plan, of: &Source) -> Vec<Column> {
    let mut columns = vec![];
    plan.walk(&mut |operator| {
        if matches!(operator, Plan::Scan { source, .. } if source == of) {
            columns = operator.columns();
        }
    });
    columns
}
