//! Taking apart a stretch of a plan in which operators commute.
//!
//! Its rows are the product of its *leaves*, on which each *item* then acts row by row. An outer, semi, anti or mark
//! join is one item with its whole right side, since it commutes with all that happens to its left side.

use std::collections::HashMap;
use std::ops::Range;

use exact::{Column, Columns, Expr, Function, Result, Value};
use itertools::Itertools;

use super::Optimizer;
use super::conditions::{self, conjuncts, guards_first, reads_only, rejects_nulls, substituted};
use crate::{JoinKind, Plan, Vary};

/// Beyond this many items, no conditions are derived from pairs of them.
const DERIVING_ITEMS_MAX: usize = 200;

pub(super) enum Action {
    Condition(Expr),
    Extend(Column, Expr),
    Vary(Vary),
    Attach { kind: JoinKind, right: Plan, on: Vec<Expr> },
}

pub(super) struct Item {
    pub action: Action,
    pub reads: Columns,
    pub defines: Vec<Column>,
    pub can_fail: bool,
    /// Whether it is a `NOT IN`, which to PostgreSQL is no join but a cheap condition.
    pub is_not_in: bool,
    /// The leaves and the items that lay below it.
    pub leaves_below: Range<usize>,
    pub items_below: Range<usize>,
}

impl Item {
    /// Whether it can take rows away.
    pub fn filters(&self) -> bool {
        match &self.action {
            Action::Condition(_) | Action::Attach { kind: JoinKind::Semi | JoinKind::Anti, .. } => true,
            Action::Vary(vary) => vary.deletes,
            Action::Extend(..) | Action::Attach { .. } => false,
        }
    }

    pub fn condition(&self) -> Option<&Expr> {
        match &self.action {
            Action::Condition(condition) => Some(condition),
            _ => None,
        }
    }
}

pub(super) struct Region<'a> {
    /// Not yet optimised.
    pub leaves: Vec<Plan>,
    /// Each after those that define what it reads.
    pub items: Vec<Item>,
    /// The columns that are only another name for a column or a constant.
    aliases: HashMap<Column, Expr>,
    optimizer: Optimizer<'a>,
}

/// Where in the region's lists a subtree begins.
#[derive(Clone, Copy)]
struct Start {
    leaf: usize,
    item: usize,
}

impl<'a> Region<'a> {
    pub fn of(plan: Plan, optimizer: Optimizer<'a>) -> Result<Region<'a>> {
        let mut region = Region { leaves: vec![], items: vec![], aliases: HashMap::new(), optimizer };
        region.take_apart(plan, vec![])?;
        region.derive();
        Ok(region)
    }

    /// Whether a condition is constant. Those that are true were never kept.
    pub fn is_empty(&self) -> bool {
        self.items.iter().any(|item| matches!(item.action, Action::Condition(Expr::Literal(..))))
    }

    /// Of an empty region, the side checks that stand above every constant condition. Only a scenario can have put one below them.
    pub fn checks_above_no_rows(self) -> impl Iterator<Item = Plan> {
        let constants =
            Vec::from_iter(self.items.iter().positions(|item| matches!(item.condition(), Some(Expr::Literal(..)))));
        self.items.into_iter().filter_map(move |item| match item.action {
            Action::Attach { right, .. }
                if right.is_due_check() && constants.iter().all(|at| item.items_below.contains(at)) =>
            {
                Some(right)
            }
            _ => None,
        })
    }

    /// All of `above` will be demanded of the plan's rows.
    fn take_apart(&mut self, plan: Plan, mut above: Vec<Expr>) -> Result<()> {
        let start = Start { leaf: self.leaves.len(), item: self.items.len() };
        match plan {
            Plan::Keep { input, .. } => self.take_apart(*input, above)?,
            Plan::Filter { input, conditions } => {
                above.extend(conditions.iter().cloned().flat_map(conjuncts));
                self.take_apart(*input, above)?;
                self.add_conditions(conditions, start);
            }
            Plan::Extend { input, column, value } => {
                if let Expr::Column(_) = value {
                    let alias = HashMap::from([(column, value.clone())]);
                    above = above.into_iter().map(|c| substituted(c, &alias)).collect();
                }
                let implied = conditions::on_masked_value(&above, column, &value);
                self.take_apart(*input, [above, implied.clone()].concat())?;
                self.add_conditions(implied, start);
                self.add_extend(column, value, start);
            }
            Plan::Vary { input, vary } => {
                self.take_apart(*input, above)?;
                self.add(Action::Vary(vary), start);
            }
            Plan::Join { kind, left, right, on } => self.join(kind, *left, *right, on, above)?,
            leaf => {
                let is_void = matches!(leaf, Plan::Limit { .. }) && is_never_passed(&leaf);
                self.leaves.push(leaf);
                self.add_conditions(Vec::from_iter(is_void.then(|| false.into())), start);
            }
        }
        Ok(())
    }

    fn join(&mut self, kind: JoinKind, left: Plan, right: Plan, on: Vec<Expr>, mut above: Vec<Expr>) -> Result<()> {
        let start = Start { leaf: self.leaves.len(), item: self.items.len() };
        let unpadded = |side: &Plan| {
            let columns = side.columns();
            above.iter().any(|condition| rejects_nulls(condition, &columns))
        };
        match kind {
            JoinKind::Inner => {
                above.extend(on.iter().cloned());
                self.take_apart(left, above.clone())?;
                self.take_apart(right, above)?;
                self.add_conditions(on, start);
                Ok(())
            }
            JoinKind::Left if unpadded(&right) => self.join(JoinKind::Inner, left, right, on, above),
            JoinKind::Full if unpadded(&left) => self.join(JoinKind::Left, left, right, on, above),
            JoinKind::Full if unpadded(&right) => self.join(JoinKind::Left, right, left, on, above),
            JoinKind::Full => {
                self.leaves.push(left.join(kind, right, on.into_iter().flat_map(conjuncts).collect()));
                Ok(())
            }
            JoinKind::Mark(mark) if let Some(found) = above.iter().find_map(|c| demanded(c, mark)) => {
                self.join(if found { JoinKind::Semi } else { JoinKind::Anti }, left, right, on, above)?;
                self.add_extend(mark, found.into(), start);
                Ok(())
            }
            _ => {
                let Optimizer { sources, careful, .. } = self.optimizer;
                let on = on.into_iter().map(|c| conditions::without_null_tests(c, [&left, &right], sources));
                let on = on.collect::<Result<_>>()?;
                self.take_apart(left, above)?;
                let columns = right.columns();
                let (own, on) = conditions::split(self.resolved(on), careful, |c| reads_only(c, &columns));
                let right = self.optimizer.filtered(right, own)?;
                let before = self.items[start.item..].last().and_then(Item::condition);
                let is_not_in = kind == JoinKind::Anti && before.is_some_and(|before| is_not_in(&on, before));
                self.add(Action::Attach { kind, right, on }, start);
                self.items.last_mut().expect("it has just been added").is_not_in = is_not_in;
                Ok(())
            }
        }
    }

    fn resolved(&self, conditions: Vec<Expr>) -> Vec<Expr> {
        let conditions = conditions.into_iter().map(|c| substituted(c, &self.aliases));
        guards_first(conditions.flat_map(conjuncts).collect())
    }

    fn add_conditions(&mut self, conditions: Vec<Expr>, start: Start) {
        self.resolved(conditions).into_iter().for_each(|condition| self.add(Action::Condition(condition), start));
    }

    fn add_extend(&mut self, column: Column, value: Expr, start: Start) {
        let value = substituted(value, &self.aliases);
        if !matches!(value, Expr::Call { .. }) {
            self.aliases.insert(column, value.clone());
        }
        self.add(Action::Extend(column, value), start);
    }

    fn add(&mut self, action: Action, start: Start) {
        let (reads, defines, can_fail) = match &action {
            Action::Condition(condition) => (condition.columns(), vec![], condition.can_fail()),
            Action::Extend(column, value) => (value.columns(), vec![*column], value.can_fail()),
            Action::Vary(vary) => (vary.reads().collect(), vary.after.iter().map(|after| after.1).collect(), false),
            Action::Attach { kind, right, on } => {
                let own = right.columns();
                let reads = on.iter().flat_map(Expr::columns).filter(|column| !own.contains(column)).collect();
                let defines = match kind {
                    JoinKind::Left => own,
                    JoinKind::Mark(mark) => vec![*mark],
                    _ => vec![],
                };
                (reads, defines, on.iter().any(Expr::can_fail))
            }
        };
        let leaves_below = start.leaf..self.leaves.len();
        let items_below = start.item..self.items.len();
        self.items.push(Item { action, reads, defines, can_fail, is_not_in: false, leaves_below, items_below });
    }

    /// Adds conditions that follow from the others, and that each need only one leaf.
    fn derive(&mut self) {
        let columns: Vec<_> = self.leaves.iter().map(Plan::columns).collect();
        let mut next = 0;
        while columns.len() > 1 && next < self.items.len() && self.items.len() < DERIVING_ITEMS_MAX {
            let conditions = || self.items.iter().filter_map(Item::condition);
            let mut derived = vec![];
            if let Some(condition) = self.items[next].condition() {
                derived.extend(columns.iter().filter_map(|columns| conditions::implied(condition, columns)));
                derived.extend(conditions().filter_map(|equality| conditions::transferred(condition, equality)));
            }
            for condition in derived {
                if !self.items.iter().any(|item| item.condition() == Some(&condition)) {
                    self.add(Action::Condition(condition), Start { leaf: 0, item: 0 });
                }
            }
            next += 1;
        }
    }
}

/// Whether an anti join is `on` one value, whose NULL the condition just `before` it judges by the counts of the other side.
fn is_not_in(on: &[Expr], before: &Expr) -> bool {
    let [Expr::Call { function: Function::Equal, args: sides, .. }] = on else { return false };
    let tests_it =
        |part: &Expr| matches!(part, Expr::Call { function: Function::IsNull, args, .. } if args[0] == sides[0]);
    before.contains(&tests_it) && before.columns().len() > sides[0].columns().len()
}

/// The value that this condition demands of a mark, if that is all it does.
fn demanded(condition: &Expr, mark: Column) -> Option<bool> {
    match condition {
        Expr::Column(column) if *column == mark => Some(true),
        Expr::Call { function: Function::Not, args, .. } => demanded(&args[0], mark).map(|found| !found),
        _ => None,
    }
}

/// Whether its rows would all have to pass a condition that is never true.
fn is_never_passed(plan: &Plan) -> bool {
    let is_never_true = |condition: &Expr| condition.literal().is_some_and(|value| *value != Value::Bool(true));
    match plan {
        Plan::Filter { input, conditions } => conditions.iter().any(is_never_true) || is_never_passed(input),
        Plan::Limit { input, offset, count } => {
            let is_sound = |rows: &Expr| matches!(rows.literal(), Some(Value::Null | Value::Int(0..)));
            is_sound(offset) && is_sound(count) && is_never_passed(input)
        }
        Plan::Sort { input, .. } | Plan::Keep { input, .. } | Plan::Extend { input, .. } => is_never_passed(input),
        _ => false,
    }
}
