//! Moving live operators up past fixed ones.
//!
//! Between two aggregates, a plan is a product of *parts* followed by *steps* that work row by row, and steps may run
//! in any order that has their inputs ready. So the fixed steps go first, joining fixed parts wherever a fixed equality
//! links them without multiplying their rows. A join on a variable stays a step: `calls ⋈ customers` becomes one part,
//! `plans` stays another, and the number of terms does not depend on how many plans a customer could move to.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use algebra::{JoinKind, Plan, Vary, estimate_rows};
use exact::{Column, Columns, Expr, Function, Result, Type, Value};

use super::Splitter;
use super::quotients::{is_quotient, widened};
use crate::build::{is_null, is_true, name, not};
use crate::classes::Line;
use crate::levels::is_aggregate;

#[derive(Clone, Copy, PartialEq)]
pub enum Nature {
    Fixed,
    /// A union with a live branch, such as a table and the rows inserted into it. It can be joined to nothing in
    /// advance, but work on its own rows can be handed down to each branch.
    Open,
    Live,
    /// It has been replaced by its terms.
    Done,
}

#[derive(Clone)]
pub struct Part {
    pub plan: Plan,
    pub nature: Nature,
    /// The leaves that have been joined into it, by their order in the plan.
    leaves: Vec<usize>,
}

#[derive(Clone)]
pub enum Action {
    Filter(Expr),
    /// A filter that later ones imply. It is worth running only if it keeps rows from being stored.
    Prune(Expr),
    Extend(Column, Expr),
    Vary(Vary),
    /// A join that keeps or drops each left row by itself: any but inner and full.
    Attach {
        kind: JoinKind,
        right: Plan,
        on: Vec<Expr>,
    },
}

#[derive(Clone)]
pub struct Step {
    pub action: Action,
    /// The leaves that lay below it. It goes to the part of the first, should it read no column.
    pub below: Range<usize>,
}

#[derive(Clone, Default)]
pub struct Region {
    pub parts: Vec<Part>,
    pub steps: Vec<Step>,
}

impl Action {
    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Action::Filter(expr) | Action::Prune(expr) | Action::Extend(_, expr) => vec![expr],
            Action::Attach { on, .. } => on.iter_mut().collect(),
            Action::Vary(_) => vec![],
        }
    }

    pub fn exprs(&self) -> &[Expr] {
        match self {
            Action::Filter(expr) | Action::Prune(expr) | Action::Extend(_, expr) => std::slice::from_ref(expr),
            Action::Attach { on, .. } => on,
            Action::Vary(_) => &[],
        }
    }

    /// The columns that it needs from the rows that it works on.
    pub fn reads(&self) -> Columns {
        let mut reads: Columns = self.exprs().iter().flat_map(Expr::columns).collect();
        match self {
            Action::Vary(vary) => reads.extend(vary.reads()),
            Action::Attach { right, .. } => right.columns().iter().for_each(|column| _ = reads.remove(column)),
            _ => {}
        }
        reads
    }

    /// The columns that it adds to them.
    pub fn defines(&self) -> Vec<Column> {
        match self {
            Action::Extend(column, _) | Action::Attach { kind: JoinKind::Mark(column), .. } => vec![*column],
            Action::Vary(vary) => vary.after.iter().map(|(_, column)| *column).collect(),
            Action::Attach { kind: JoinKind::Left, right, .. } => right.columns(),
            _ => vec![],
        }
    }

    fn onto(self, plan: Plan) -> Plan {
        match (self, plan) {
            (Action::Filter(condition), Plan::Join { kind: JoinKind::Inner, left, right, mut on }) => {
                on.push(condition);
                Plan::Join { kind: JoinKind::Inner, left, right, on }
            }
            (Action::Filter(condition) | Action::Prune(condition), plan) => plan.filter(vec![condition]),
            (Action::Extend(column, value), plan) => plan.extend(column, value),
            (Action::Vary(vary), plan) => Plan::Vary { input: Box::new(plan), vary },
            (Action::Attach { kind, right, on }, plan) => plan.join(kind, right, on),
        }
    }
}

impl Part {
    fn has_fixed_groups(&self) -> bool {
        self.nature == Nature::Fixed && self.plan.contains(&is_aggregate)
    }
}

impl Region {
    /// Whether the plan's top operator belongs in a region.
    pub fn spans(plan: &Plan) -> bool {
        match plan {
            Plan::Join { kind, .. } => *kind != JoinKind::Full,
            _ => matches!(plan, Plan::Filter { .. } | Plan::Extend { .. } | Plan::Keep { .. } | Plan::Vary { .. }),
        }
    }

    /// The region at the top of a plan, with all its fixed work done in its parts. Its rows may be `to_fold`.
    pub fn of(plan: Plan, to_fold: bool, splitter: &mut Splitter) -> Result<Region> {
        let mut region = Region::default();
        region.flatten(plan, to_fold, splitter)?;
        if splitter.is_finest {
            region.open_null_tests();
        }
        // A finer level has pruned its rows already, but could not prune the groups whose sums were live there.
        if splitter.is_finest || region.parts.iter().any(Part::has_fixed_groups) {
            region.add_pruning(splitter.cut.declaration);
        }
        while region.run_fixed_steps(splitter) || region.run_search(splitter) || region.run_multiplying_join(splitter) {
        }
        region.steps.retain(|step| !matches!(step.action, Action::Prune(_)));
        Ok(region)
    }

    fn flatten(&mut self, mut plan: Plan, to_fold: bool, splitter: &mut Splitter) -> Result<()> {
        let home = self.parts.len();
        let is_fixed = splitter.is_fixed(&plan);
        if !is_fixed && let Some(opened) = splitter.opened(&mut plan, to_fold)? {
            return self.flatten(opened, to_fold, splitter);
        }
        if is_fixed || !Region::spans(&plan) {
            let nature = match plan {
                _ if is_fixed => Nature::Fixed,
                Plan::Union { .. } => Nature::Open,
                _ => Nature::Live,
            };
            self.parts.push(Part { plan, nature, leaves: vec![home] });
            return Ok(());
        }
        let (inputs, mut actions): (Vec<Box<Plan>>, Vec<Action>) = match plan {
            Plan::Keep { input, .. } => (vec![input], vec![]),
            Plan::Filter { input, conditions } => (vec![input], conditions.into_iter().map(Action::Filter).collect()),
            Plan::Extend { input, column, value } => (vec![input], vec![Action::Extend(column, value)]),
            Plan::Vary { input, vary } => (vec![input], vec![Action::Vary(vary)]),
            Plan::Join { kind: JoinKind::Inner, left, right, on } => {
                (vec![left, right], on.into_iter().map(Action::Filter).collect())
            }
            Plan::Join { kind, left, right, on } => (vec![left], vec![Action::Attach { kind, right: *right, on }]),
            _ => unreachable!("the plan spans a region"),
        };
        inputs.into_iter().try_for_each(|input| self.flatten(*input, to_fold, splitter))?;
        if let ([Action::Attach { kind: JoinKind::Left, right, on }], true) = (&actions[..], to_fold)
            && let Some(steps) = self.like_partners(right, on, splitter)?
        {
            actions = steps;
        }
        let below = home..self.parts.len();
        self.steps.extend(actions.into_iter().map(|action| Step { action, below: below.clone() }));
        Ok(())
    }

    /// `(CASE WHEN c THEN x END) IS NULL` needs to know of `x` only whether it is NULL.
    fn open_null_tests(&mut self) {
        let mut tests = HashMap::new();
        for step in &mut self.steps {
            step.action.exprs_mut().into_iter().for_each(|expr| expr.replace(&mut |part| tests.get(part).cloned()));
            if let Action::Extend(column, Expr::Call { function: Function::Case, args, .. }) = &step.action
                && let [condition @ Expr::Column(_), value @ Expr::Column(_), Expr::Literal(Value::Null, _)] = &args[..]
            {
                let opened = Expr::any([not(is_true(condition.clone())), is_null(value.clone())]);
                tests.insert(is_null((*column).into()), opened);
            }
        }
    }

    /// Runs each step that can run now, and tells whether there was one.
    fn run_fixed_steps(&mut self, splitter: &Splitter) -> bool {
        let mut steps = std::mem::take(&mut self.steps).into_iter();
        let count = steps.len();
        while let Some(step) = steps.next() {
            if self.is_fixed(&step, &self.steps, splitter)
                && self.joins_without_product(&step, steps.as_slice(), splitter)
            {
                self.run(step);
            } else {
                self.steps.push(step);
            }
        }
        self.steps.len() < count
    }

    /// Runs a fixed join that multiplies rows, if there is one and this cut makes those. Tells whether it did.
    fn run_multiplying_join(&mut self, splitter: &mut Splitter) -> bool {
        let found = self.steps.iter().enumerate().position(|(index, step)| {
            !splitter.cut.keeps_tables_apart
                && self.is_fixed(step, &self.steps[..index], splitter)
                && self.is_whole_condition_fixed(step, splitter)
        });
        splitter.could_multiply |= found.is_some();
        let Some(index) = found.filter(|_| splitter.multiplies) else { return false };
        let step = self.steps.remove(index);
        self.run(step);
        true
    }

    /// Whether the step could run now, ahead of these `earlier` ones that still wait.
    fn is_fixed(&self, step: &Step, earlier: &[Step], splitter: &Splitter) -> bool {
        let exprs = step.action.exprs();
        let can_fail = exprs.iter().any(Expr::can_fail);
        let overtakes =
            earlier.iter().any(|step| !matches!(step.action, Action::Prune(_))) || self.awaited(step).len() > 1;
        if exprs.iter().any(|expr| splitter.has_live_parameter(expr))
            || (can_fail && overtakes && splitter.cut.preserves_errors)
        {
            return false;
        }
        let Some(owners) = self.owners(step) else { return false };
        let parts: Vec<&Part> = owners.into_iter().map(|owner| &self.parts[owner]).collect();
        let all_fixed = parts.iter().all(|part| part.nature == Nature::Fixed);
        match (&step.action, &parts[..]) {
            (Action::Vary(vary), [_]) => {
                all_fixed && !vary.classes.iter().any(|(class, _)| splitter.cut.live.contains(&Line::Edit(*class)))
            }
            (Action::Attach { right, .. }, [_]) => all_fixed && splitter.is_fixed(right),
            (_, [part]) => all_fixed || (part.nature == Nature::Open && !can_fail),
            (Action::Filter(_), [_, _]) => all_fixed,
            _ => false,
        }
    }

    /// The parts that hold the step's inputs, unless some input is yet to be computed.
    pub fn owners(&self, step: &Step) -> Option<BTreeSet<usize>> {
        let reads = step.action.reads();
        if reads.is_empty() {
            return self
                .parts
                .iter()
                .position(|part| part.leaves.contains(&step.below.start))
                .map(|home| BTreeSet::from([home]));
        }
        reads.into_iter().map(|column| self.owner(column)).collect()
    }

    /// The parts whose product a step must wait for. If one of them is empty, a value that can fail is never computed.
    fn awaited(&self, step: &Step) -> BTreeSet<usize> {
        let waits = matches!(&step.action, Action::Extend(_, value) if value.can_fail());
        let is_below = |part: &usize| self.parts[*part].leaves.iter().any(|leaf| step.below.contains(leaf));
        (0..self.parts.len()).filter(|part| waits && is_below(part)).collect()
    }

    pub fn owner(&self, column: Column) -> Option<usize> {
        self.parts.iter().position(|part| part.plan.columns().contains(&column))
    }

    fn run(&mut self, step: Step) {
        let owners = self.owners(&step).expect("steps are in an order that has their inputs ready");
        let part = self.join(owners);
        part.plan = step.action.onto(part.plan.take());
    }

    /// Makes one part of several.
    pub fn join(&mut self, mut owners: BTreeSet<usize>) -> &mut Part {
        let first = owners.pop_first().expect("a region has a part");
        for other in owners.into_iter().rev() {
            let other = self.parts.remove(other);
            let part = &mut self.parts[first];
            part.plan = part.plan.take().join(JoinKind::Inner, other.plan, vec![]);
            part.leaves.extend(other.leaves);
        }
        &mut self.parts[first]
    }

    /// The part with the most rows.
    pub fn largest(&self, splitter: &Splitter) -> usize {
        let rows = |part: &usize| estimate_rows(&self.parts[*part].plan, &splitter.registry.sources);
        (0..self.parts.len()).rev().max_by(|a, b| rows(a).total_cmp(&rows(b))).expect("a region has a part")
    }

    /// The part that can compute the expression in advance, if any.
    pub fn home_of(&self, expr: &Expr, splitter: &Splitter) -> Option<usize> {
        let owners: BTreeSet<usize> =
            expr.columns().into_iter().map(|column| self.owner(column)).collect::<Option<_>>()?;
        let home = *owners.first().filter(|_| owners.len() == 1 && !splitter.has_live_parameter(expr))?;
        match self.parts[home].nature {
            Nature::Fixed if !splitter.cut.preserves_errors => Some(home),
            Nature::Fixed | Nature::Open => (!expr.can_fail()).then_some(home),
            Nature::Live | Nature::Done => None,
        }
    }

    /// Has the parts compute the expression's fixed pieces, which take fewer values than their inputs do. Pieces that
    /// read only `stored` columns are left, since those are in the terms anyway, unless they pick from a document or an array.
    pub fn hoist(&mut self, expr: &mut Expr, stored: &Columns, splitter: &mut Splitter) {
        self.hoist_part(expr, false, stored, splitter)
    }

    /// The same for a part of an expression, which a kernel may round or compare further up.
    fn hoist_part(&mut self, expr: &mut Expr, is_rounded: bool, stored: &Columns, splitter: &mut Splitter) {
        let is_at_hand = |column: &Column| stored.contains(column) && (!column.ty.is_nested() || expr.ty().is_nested());
        if !matches!(expr, Expr::Call { .. }) || expr.columns().iter().all(is_at_hand) {
            return;
        }
        // A cast to a number of any places tells no fewer rows apart, and is dearer to group by and to store.
        let only_widens = matches!(expr, Expr::Call { function: Function::Cast, ty: Type::Numeric, args } if args[0].ty().is_number());
        // So does a division by a constant. Its twenty digits take a kernel far longer to read than to divide in floats.
        let has_fixed_places = |value: &Expr| widened(value).unwrap_or(value).ty() != Type::Numeric;
        let only_divides = is_rounded && is_quotient(expr) && has_fixed_places(&expr.args()[0]) && !expr.can_fail();
        if let Some(home) = self.home_of(expr, splitter).filter(|_| !only_widens && !only_divides) {
            let plan = &mut self.parts[home].plan;
            *expr = computed(plan, expr).unwrap_or_else(|| name(plan, expr.clone(), &mut splitter.fresh)).into();
            return;
        }
        if splitter.is_finest
            && let Some(narrowed) = self.narrowed(expr, splitter)
        {
            *expr = narrowed;
        }
        let is_rounded = expr.call_suits_kernels() && (is_rounded || expr.ty() != Type::Numeric);
        if let Expr::Call { args, .. } = expr {
            args.iter_mut().for_each(|arg| self.hoist_part(arg, is_rounded, stored, splitter));
        }
    }

    /// The columns that make up variables.
    pub fn variables(&self) -> Columns {
        self.steps
            .iter()
            .filter(|step| matches!(step.action, Action::Vary(_)))
            .flat_map(|step| step.action.reads())
            .collect()
    }

    pub fn hoist_steps(&mut self, stored: &Columns, splitter: &mut Splitter) {
        let mut steps = std::mem::take(&mut self.steps);
        for expr in steps.iter_mut().flat_map(|step| step.action.exprs_mut()) {
            self.hoist(expr, stored, splitter);
        }
        self.steps = steps;
    }

    /// The plan again, with nothing folded.
    pub fn assemble(mut self, splitter: &mut Splitter) -> Result<Plan> {
        self.hoist_steps(&self.variables(), splitter);
        self.finish(splitter)
    }

    /// Runs the live steps, and joins what is left.
    pub fn finish(mut self, splitter: &mut Splitter) -> Result<Plan> {
        for part in self.parts.iter_mut().filter(|part| matches!(part.nature, Nature::Open | Nature::Live)) {
            part.plan = separate_leaf(part.plan.take(), splitter)?;
        }
        for step in &mut self.steps {
            if let Action::Attach { kind, right, on } = &mut step.action {
                *right = match kind {
                    JoinKind::Left => splitter.separate(right.take())?,
                    _ => {
                        let compared: Columns = on.iter().flat_map(Expr::columns).collect();
                        let keys = right.columns().into_iter().filter(|column| compared.contains(column)).collect();
                        Region::of(right.take(), true, splitter)?.without_repeats(keys, splitter)?
                    }
                };
            }
        }
        Ok(self.joined())
    }

    /// The plan that the parts and the steps make up.
    pub fn joined(mut self) -> Plan {
        for step in std::mem::take(&mut self.steps) {
            let awaited = self.awaited(&step);
            if !awaited.is_empty() {
                self.join(awaited);
            }
            self.run(step);
        }
        self.join((0..self.parts.len()).collect()).plan.take()
    }
}

/// Separates the leaf under the steps that a part has run.
fn separate_leaf(plan: Plan, splitter: &mut Splitter) -> Result<Plan> {
    if Region::spans(&plan) { plan.map_inputs(|input| separate_leaf(input, splitter)) } else { splitter.separate(plan) }
}

/// The column in which the top of the plan has already computed the expression.
pub fn computed(plan: &Plan, expr: &Expr) -> Option<Column> {
    let Plan::Extend { input, column, value } = plan else { return None };
    if value == expr { Some(*column) } else { computed(input, expr) }
}
