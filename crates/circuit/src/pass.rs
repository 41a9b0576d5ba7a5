//! Operators that work row by row, from one node to another, as plans for the term executor.

use algebra::{JoinKey, JoinKind, Plan, build, prune};
use exact::{Column, Columns, Expr, Result};
use keys::ranks::ABSENT;
use term_executor::Inputs;
use term_executor::factored::{Frame, RowSet, StoredColumn, Table};

use crate::link::Link;
use crate::marks::Marks;
use crate::node::{NodeId, PASS_SOURCE, scan};
use crate::scene::{Scene, View, computed, number_vector};

/// Marked rows are copied into one table if they are no more than so many for each segment, or one in so many of a table's.
const GATHERED_ROWS_A_PART: usize = 1 << 12;
const GATHERED_ONE_IN: usize = 4;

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
    /// Whether no two of the right side's rows have the same keys, at the baseline.
    pub is_unique: bool,
    pub link: Option<Link>,
}

/// A stored number for each row of a pass's source, by part.
#[derive(Clone)]
pub struct Numbering {
    pub name: Column,
    pub parts: Vec<StoredColumn>,
}

/// One way to run a pass.
#[derive(Clone, Copy)]
pub struct Way<'a> {
    pub view: View,
    /// By step, whether its link stands for its join. One that is missing does not.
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
            Some(probe) => !probe.is_unique && !probe.kind.is_existence_test(),
            None => matches!(self.operator, Plan::Series { .. }),
        }
    }
}

impl Pass {
    pub fn links(&self) -> Vec<bool> {
        self.steps.iter().map(|step| step.probe.as_ref().is_some_and(|probe| probe.link.is_some())).collect()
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
                    _ => input.filter([&[found], &rest[..]].concat()),
                }
            }
            _ => self.steps[at].over(input),
        };
        scene.edits(way.view).fill_operator(operator, &mut scene.fresh)
    }

    /// All its steps.
    pub fn plan(&self, way: Way, scene: &mut Scene) -> Result<Plan> {
        (0..self.steps.len()).try_fold(self.scan(way, scene), |plan, at| self.step(at, plan, way, scene))
    }

    /// Those of the steps before `end` that these columns come from.
    fn steps_behind(&self, end: usize, mut wanted: Columns, way: Way) -> Vec<usize> {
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
        steps
    }

    /// At the baseline: the rows that come to the step at `end`, and perhaps others, with these columns.
    pub fn slice(&self, end: usize, wanted: Columns, way: Way, scene: &mut Scene) -> Result<Plan> {
        let steps = self.steps_behind(end, wanted, way);
        steps.into_iter().try_fold(self.scan(way, scene), |plan, at| self.step(at, plan, way, scene))
    }

    /// Likewise, but just one row for each of the source's. None if those columns may have several values for one.
    pub fn slice_by_row(&self, end: usize, wanted: Columns, way: Way, scene: &mut Scene) -> Result<Option<Plan>> {
        let steps = self.steps_behind(end, wanted, way);
        if steps.iter().any(|at| self.steps[*at].fans_out()) {
            return Ok(None);
        }
        let source = self.scan(way, scene);
        let step = |plan: Plan, at: usize| match &self.steps[at] {
            Step { operator: Plan::Join { kind: JoinKind::Inner, right, on, .. }, probe: Some(probe) } => {
                let keys = on.iter().filter(|condition| !probe.rest.contains(condition)).cloned().collect();
                let join = plan.join(JoinKind::Left, (**right).clone(), keys);
                scene.edits(way.view).fill_operator(join, &mut scene.fresh)
            }
            _ => self.step(at, plan, way, scene),
        };
        steps.into_iter().try_fold(source, step).map(Some)
    }

    /// Runs a plan that was made for this way. Other nodes are read whole, unless they are `given`.
    pub fn run(&self, plan: Plan, picked: Picked, way: Way, given: Inputs, scene: &mut Scene) -> Result<Vec<Table>> {
        let plan = prune(plan);
        let inputs = self.inputs(&plan, picked, way, given, scene)?;
        scene.runner.tables(&plan, &inputs)
    }

    pub fn inputs(&self, plan: &Plan, picked: Picked, way: Way, mut given: Inputs, scene: &Scene) -> Result<Inputs> {
        let mut columns = vec![];
        plan.walk(&mut |operator| {
            if matches!(operator, Plan::Scan { source, .. } if *source == PASS_SOURCE) {
                columns = operator.columns();
            }
        });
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
        let (from, parts) = (&scene.nodes[self.from], marks.parts().count());
        let are_few = marks.count() * GATHERED_ONE_IN <= from.rows();
        are_few && (from.table.is_some() || marks.count() <= parts * scene.thresholds().shrink(GATHERED_ROWS_A_PART))
    }

    fn in_place(&self, part: usize, rows: &RowSet, way: Way, columns: &Columns, scene: &Scene) -> Result<Frame> {
        let mut frame = scene.frame(self.from, part, way.view, columns)?;
        for (probe, link) in self.linked(way) {
            link.add_to(&mut frame, part, (probe, way.view), columns, scene);
        }
        if let Some(Numbering { name, parts }) = way.numbering.filter(|it| columns.contains(&it.name)) {
            frame.add_stored(*name, &parts[part]);
        }
        Ok(scene.runner.narrowed(frame, rows))
    }

    fn gathered(&self, marks: &Marks, way: Way, columns: &Columns, scene: &Scene) -> Result<Table> {
        let from = &scene.nodes[self.from];
        let own: Columns =
            from.columns.iter().chain([&from.number]).filter(|it| columns.contains(it)).copied().collect();
        let places = Vec::from_iter(marks.parts().map(|(part, rows)| (part, rows.rows())));
        let mut table = if from.table.is_some() {
            scene.some_rows(self.from, way.view, places.first().map_or(&[], |(_, rows)| rows), &own)
        } else {
            let settled = |(part, rows)| {
                let frame = scene.runner.narrowed(scene.frame(self.from, part, way.view, &own)?, rows);
                scene.runner.settled(frame, &own)
            };
            Table::concat(marks.parts().map(settled).collect::<Result<_>>()?, &own)
        };
        for (probe, link) in self.linked(way) {
            link.add_to_gathered(&mut table, &places, (probe, way.view), columns, scene);
        }
        if let Some(Numbering { name, parts }) = way.numbering.filter(|it| columns.contains(&it.name)) {
            let numbers = places.iter().flat_map(|(part, rows)| parts[*part].values.take(rows));
            table.columns.push((*name, number_vector(&Vec::from_iter(numbers.map(|number| number as u32)))));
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
        let plan = plan.keep(names.iter().copied().chain([from.number]).collect());
        let mut numbers = vec![ABSENT; from.end()];
        for part in 0..from.parts.len() {
            let marks = Marks::of_part(from, part);
            let tables = match self.run(plan.clone(), Picked::Marked(&marks), way, Inputs::new(), scene) {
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

    pub fn size_bytes(&self) -> usize {
        self.steps.iter().filter_map(|step| step.probe.as_ref()?.link.as_ref()).map(Link::size_bytes).sum()
    }
}
