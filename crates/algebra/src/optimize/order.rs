//! Putting a region together again.
//!
//! Each leaf starts as a *tree*. Whatever takes rows away is placed on a tree as soon as that has all it needs, and
//! whatever only adds columns waits until they are read. Then the two trees whose join is the smallest are joined,
//! and so on until one is left. In a star, this joins the small tables to each other and the large one last.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use exact::{Column, Expr, Function, Result, Type};

use super::Optimizer;
use super::conditions::reads_only;
use super::prefixes::PrefixTest;
use super::region::{Action, Item, Region};
use crate::estimate::Estimate;
use crate::{JoinKind, Plan, Source, Sources, estimate_rows, join_keys};

/// The largest input is streamed, unless it is thought to have shrunk this many times below the other side. To build
/// on it by mistake costs far more than to stream it by mistake.
const SHRINKAGE_TO_BUILD: f64 = 8.0;

/// A semi or anti join goes straight onto the largest input if its right side has this many times fewer rows.
const FEWER_TO_PROBE_EARLY: f64 = 4.0;

/// Terms are joined by looking up their dimensions, which costs next to nothing for each term. So a join that multiplies
/// small inputs, and is listed and indexed anew in every shard, costs as much for each row as so many terms do.
const FAN_OUT_MAX: f64 = 2.0;
const PRODUCT_ROW_COST: f64 = 64.0;
/// Of tables, such a join is built on, which costs so many times a look-up once it has too many rows for the cache.
const BUILT_ROW_COST: f64 = 8.0;
const CACHED_ROWS_MAX: f64 = 200_000.0;

/// Texts are joined to their [prefixes](super::prefixes) by a key if each would otherwise be compared with so many.
const PREFIXES_COMPARED_MIN: f64 = 32.0;

/// A key that has grown to so many parts is written out no further.
const KEY_PARTS_MAX: usize = 100;

/// Trees, each named by one of its leaves.
type Trees = BTreeSet<usize>;

struct Tree {
    plan: Plan,
    estimate: Estimate,
    /// The rows of its largest leaf.
    weight: f64,
}

/// What must be there before an item is.
struct Needs {
    leaves: Vec<usize>,
    items: Vec<usize>,
}

enum State {
    Waiting(Box<Item>),
    /// On the tree that has this leaf.
    Placed(usize),
}

#[derive(Clone, Copy)]
enum Origin {
    Leaf(usize),
    Item(usize),
}

struct Forest<'a> {
    optimizer: Optimizer<'a>,
    trees: BTreeMap<usize, Tree>,
    tree_of_leaf: Vec<usize>,
    states: Vec<State>,
    needs: Vec<Needs>,
    origins: HashMap<Column, Origin>,
}

pub(super) fn assemble(region: Region, optimizer: Optimizer) -> Result<Plan> {
    let mut forest = Forest::new(&region.leaves, region.items, optimizer);
    for (number, leaf) in region.leaves.into_iter().enumerate() {
        forest.plant(number, leaf)?;
    }
    (0..forest.trees.len()).for_each(|tree| forest.settle(tree));
    while forest.trees.len() > 1 {
        let (left, right) = forest.cheapest_pair();
        forest.join(left, right);
        forest.settle(left);
    }
    let last = forest.tree_of_leaf[0];
    (0..forest.states.len()).for_each(|item| forest.place(item, last));
    Ok(forest.tree(last).plan.take())
}

impl<'a> Forest<'a> {
    fn new(leaves: &[Plan], items: Vec<Item>, optimizer: Optimizer<'a>) -> Forest<'a> {
        let mut origins = HashMap::new();
        for (number, leaf) in leaves.iter().enumerate() {
            origins.extend(leaf.columns().into_iter().map(|column| (column, Origin::Leaf(number))));
        }
        for (number, item) in items.iter().enumerate() {
            origins.extend(item.defines.iter().map(|column| (*column, Origin::Item(number))));
        }
        let needs = |item: &Item| {
            let mut needs = Needs { leaves: vec![], items: vec![] };
            if item.can_fail {
                // A condition on parameters alone has no place of its own, but may be a guard.
                let guards = |other: &Item| other.filters() && (optimizer.careful || other.reads.is_empty());
                needs.items.extend(item.items_below.clone().filter(|other| guards(&items[*other])));
                needs.leaves.extend(item.leaves_below.clone().filter(|_| optimizer.careful));
            }
            for column in &item.reads {
                match origins.get(column).unwrap_or_else(|| panic!("the plan reads {column:?}, which it lacks")) {
                    Origin::Leaf(leaf) => needs.leaves.push(*leaf),
                    Origin::Item(item) => needs.items.push(*item),
                }
            }
            needs
        };
        let needs = items.iter().map(needs).collect();
        let states = items.into_iter().map(|item| State::Waiting(Box::new(item))).collect();
        Forest { optimizer, trees: BTreeMap::new(), tree_of_leaf: (0..leaves.len()).collect(), states, needs, origins }
    }

    fn tree(&mut self, tree: usize) -> &mut Tree {
        self.trees.get_mut(&tree).expect("no leaf points at a tree that was joined away")
    }

    fn waiting(&self) -> impl Iterator<Item = (usize, &Item)> {
        self.states.iter().enumerate().filter_map(|(number, state)| match state {
            State::Waiting(item) => Some((number, &**item)),
            State::Placed(_) => None,
        })
    }

    /// The item, if it is a condition that still waits.
    fn condition(&self, item: usize) -> Option<&Expr> {
        match &self.states[item] {
            State::Waiting(item) => item.condition(),
            State::Placed(_) => None,
        }
    }

    fn take(&mut self, item: usize, tree: usize) -> Action {
        match std::mem::replace(&mut self.states[item], State::Placed(tree)) {
            State::Waiting(item) => item.action,
            State::Placed(_) => unreachable!("an item is placed once"),
        }
    }

    fn take_condition(&mut self, item: usize, tree: usize) -> Expr {
        let Action::Condition(condition) = self.take(item, tree) else { unreachable!("the item is a condition") };
        condition
    }

    /// For each item: the trees that it needs, and whether placing it now would compute something that can fail.
    fn survey(&self) -> Vec<(Trees, bool)> {
        let mut survey: Vec<(Trees, bool)> = vec![];
        for (state, needs) in self.states.iter().zip(&self.needs) {
            survey.push(match state {
                State::Placed(leaf) => (Trees::from([self.tree_of_leaf[*leaf]]), false),
                State::Waiting(item) => {
                    let direct = needs.leaves.iter().map(|leaf| self.tree_of_leaf[*leaf]);
                    let indirect = needs.items.iter().flat_map(|other| survey[*other].0.iter().copied());
                    let risky = item.can_fail || needs.items.iter().any(|other| survey[*other].1);
                    (direct.chain(indirect).collect(), risky)
                }
            });
        }
        survey
    }

    fn is_ready(&self, item: usize) -> bool {
        self.needs[item].items.iter().all(|other| matches!(self.states[*other], State::Placed(_)))
    }

    /// Makes a leaf a tree, and hands it the conditions that it may push further down.
    fn plant(&mut self, number: usize, leaf: Plan) -> Result<()> {
        let columns = leaf.columns();
        let survey = self.survey();
        let own = self.waiting().filter(|(item, _)| survey[*item].0 == Trees::from([number]));
        let mut own: Vec<_> = own.filter(|(_, item)| item.filters()).map(|(item, _)| item).collect();
        own.sort_by_key(|item| survey[*item].1);
        let mut conditions = vec![];
        let mut overtaking = false;
        for item in own {
            let plain = |condition: &Expr| reads_only(condition, &columns) && !(overtaking && condition.can_fail());
            if self.condition(item).is_some_and(plain) && self.is_ready(item) {
                conditions.push(self.take_condition(item, number));
            } else {
                overtaking = true;
            }
        }
        let unfiltered = self.optimizer.careful.then(|| estimate_rows(&leaf, self.optimizer.sources));
        let plan = self.optimizer.leaf(leaf, conditions)?;
        let estimate = Estimate::of(&plan, self.optimizer.sources);
        self.trees.insert(number, Tree { weight: unfiltered.unwrap_or(estimate.rows), plan, estimate });
        Ok(())
    }

    /// Places on a tree what should not wait for its next join.
    fn settle(&mut self, tree: usize) {
        let Optimizer { sources, careful, .. } = self.optimizer;
        let rows = self.trees[&tree].estimate.rows;
        let weight = self.trees[&tree].weight;
        let small = self.trees.values().any(|other| other.weight > weight);
        loop {
            let survey = self.survey();
            let is_risk_due =
                self.waiting().any(|(number, item)| item.filters() && survey[number] == (Trees::from([tree]), true));
            let rank = |(number, item): (usize, &Item)| {
                let (trees, risky) = &survey[number];
                let now = match &item.action {
                    _ if item.is_not_in && is_risk_due => true,
                    // To probe a large table is dear, so the largest input first meets its inner joins, which may thin it.
                    Action::Attach { right, .. } if item.filters() => {
                        small || careful || estimate_rows(right, sources) * FEWER_TO_PROBE_EARLY <= rows
                    }
                    _ if item.filters() => true,
                    Action::Vary(_) => true,
                    _ if !small || (*risky && !careful) => false,
                    Action::Attach { right, .. } => careful || estimate_rows(right, sources) <= rows,
                    _ => true,
                };
                let cheap = item.condition().is_some() && self.is_ready(number);
                (now && *trees == Trees::from([tree])).then_some((!item.filters(), *risky, !cheap && !*risky, number))
            };
            let Some((.., item)) = self.waiting().filter_map(rank).min() else { break };
            self.place(item, tree);
        }
        let tree = self.tree(tree);
        tree.estimate = Estimate::of(&tree.plan, sources);
    }

    /// Places an item, if it is still waiting, after those that it needs.
    fn place(&mut self, item: usize, tree: usize) {
        if let State::Placed(_) = self.states[item] {
            return;
        }
        self.needs[item].items.clone().into_iter().for_each(|other| self.place(other, tree));
        let action = self.take(item, tree);
        let plan = &mut self.tree(tree).plan;
        *plan = match (plan.take(), action) {
            (Plan::Filter { input, mut conditions }, Action::Condition(condition)) => {
                conditions.push(condition);
                Plan::Filter { input, conditions }
            }
            (input, Action::Condition(condition)) => input.filter(vec![condition]),
            (input, Action::Extend(column, value)) => input.extend(column, value),
            (input, Action::Vary(vary)) => Plan::Vary { input: Box::new(input), vary },
            (input, Action::Attach { kind, right, on }) => input.join(kind, right, on),
        };
    }

    /// The sides of an equality between one tree and another, that of the `first` tree first.
    fn key<'e>(&self, condition: &'e Expr, first: usize, survey: &[(Trees, bool)]) -> Option<(&'e Expr, &'e Expr)> {
        let Expr::Call { function: Function::Equal | Function::Same, args, .. } = condition else { return None };
        let tree = |side: &Expr| {
            let trees = side.columns().into_iter().flat_map(|column| match self.origins[&column] {
                Origin::Leaf(leaf) => Trees::from([self.tree_of_leaf[leaf]]),
                Origin::Item(item) => survey[item].0.clone(),
            });
            let trees: Trees = trees.collect();
            trees.first().copied().filter(|_| trees.len() == 1)
        };
        match (tree(&args[0])? == first, tree(&args[1])? == first) {
            (true, false) => Some((&args[0], &args[1])),
            (false, true) => Some((&args[1], &args[0])),
            _ => None,
        }
    }

    /// The key with the values of the columns that still wait, of which the trees' estimates know nothing. They would
    /// take `extract(hour FROM made)` to be unique, and a join on it to be selective.
    fn written_out(&self, key: &Expr) -> Expr {
        let mut key = key.clone();
        for (_, item) in Vec::from_iter(self.waiting()).into_iter().rev() {
            let mut parts = 0;
            key.walk(&mut |_| parts += 1);
            if let (Action::Extend(column, value), ..KEY_PARTS_MAX) = (&item.action, parts) {
                key.replace(&mut |part| (*part == Expr::Column(*column)).then(|| value.clone()));
            }
        }
        key
    }

    /// The trees to join next: the one to stream, and the one to build on.
    fn cheapest_pair(&self) -> (usize, usize) {
        let survey = self.survey();
        let mut links: BTreeMap<(usize, usize), Vec<(&Expr, &Expr)>> = BTreeMap::new();
        for (number, item) in self.waiting() {
            if let (Some(condition), &[a, b]) = (item.condition(), &Vec::from_iter(survey[number].0.clone())[..]) {
                links.entry((a, b)).or_default().extend(self.key(condition, a, &survey));
            }
        }
        if links.is_empty() {
            let mut trees: Vec<_> = self.trees.keys().copied().collect();
            trees.sort_by(|a, b| self.trees[a].estimate.rows.total_cmp(&self.trees[b].estimate.rows));
            links.insert((trees[0], trees[1]), vec![]);
        }
        let costs = links.iter().map(|(&(a, b), keys)| {
            let keys =
                Vec::from_iter(keys.iter().map(|(ours, theirs)| [ours, theirs].map(|key| self.written_out(key))));
            let keys = Vec::from_iter(keys.iter().map(|[ours, theirs]| (ours, theirs)));
            let (ours, theirs) = (&self.trees[&a].estimate, &self.trees[&b].estimate);
            let rows = ours.matches(theirs, &keys);
            let row_cost = match rows > FAN_OUT_MAX * ours.rows.max(theirs.rows) {
                true if self.optimizer.careful => PRODUCT_ROW_COST,
                true if rows > CACHED_ROWS_MAX => BUILT_ROW_COST,
                _ => 1.0,
            };
            (rows * row_cost, a, b)
        });
        let (_, a, b) = costs.min_by(|x, y| x.0.total_cmp(&y.0)).expect("there is a link");
        let (heavy, light) = if self.trees[&a].weight >= self.trees[&b].weight { (a, b) } else { (b, a) };
        let shrunk = self.trees[&heavy].estimate.rows * SHRINKAGE_TO_BUILD < self.trees[&light].estimate.rows;
        if shrunk && !self.optimizer.careful { (light, heavy) } else { (heavy, light) }
    }

    /// Places what an item needs, each on the one tree that it needs in turn, or else on `otherwise`. Tells whether
    /// that was possible. Placing one can tie the next to a second tree, so each is looked at afresh.
    fn prepare(&mut self, item: usize, otherwise: usize) -> bool {
        for other in self.needs[item].items.clone().into_iter().rev() {
            match Vec::from_iter(self.survey().swap_remove(other).0)[..] {
                [] => self.place(other, otherwise),
                [tree] => self.place(other, tree),
                _ => return false,
            }
        }
        true
    }

    /// A further key for the join of two trees, if one's texts have to begin with the other's and those `on` leave many pairs.
    fn key_by_prefix(&mut self, pair: [usize; 2], on: &[Expr]) -> Option<Expr> {
        // One that can fail is tested after the join.
        let survey = self.survey();
        let due = self
            .waiting()
            .filter(|(item, _)| survey[*item].0 == Trees::from(pair))
            .filter_map(|(_, it)| it.condition());
        let tests = Vec::from_iter(on.iter().chain(due).filter_map(PrefixTest::of));
        if tests.is_empty() {
            return None;
        }
        [pair, [pair[1], pair[0]]].into_iter().find_map(|[texts, prefixes]| {
            let (ours, theirs) = (&self.trees[&texts], &self.trees[&prefixes]);
            let (own, other) = (ours.plan.columns(), theirs.plan.columns());
            let is_of =
                |value: &Expr, columns| !value.columns().is_empty() && reads_only(value, columns) && !value.can_fail();
            let test = tests.iter().find(|test| is_of(&test.text, &own) && is_of(&test.start, &other))?;
            let keys = join_keys(on, &own).0;
            let pairs =
                ours.estimate.matches(&theirs.estimate, &Vec::from_iter(keys.iter().map(|it| (&it.left, &it.right))));
            let is_keyed = ours.plan.contains(&|node| matches!(node, Plan::Series { .. })) && !keys.is_empty();
            (pairs >= PREFIXES_COMPARED_MIN * ours.estimate.rows && !is_keyed).then_some(())?;
            let length = self.optimizer.fresh.borrow_mut().column(Type::Int4);
            let (lengths, key) = test.key(length).ok()?;
            let plan = &mut self.tree(texts).plan;
            *plan = plan.take().series(length, lengths);
            Some(key)
        })
    }

    fn join(&mut self, left: usize, right: usize) {
        let pair = Trees::from([left, right]);
        let mut on = vec![];
        let mut hashed = false;
        // A key is computed for every row, matched or not, so one that can fail is taken only for want of another,
        // and not to join a single row.
        let needs_key = !pair.iter().any(|tree| has_one_row_at_most(&self.trees[tree].plan, self.optimizer.sources));
        for risk in [false, true] {
            for item in 0..self.states.len() {
                let survey = self.survey();
                let Some(condition) = self.condition(item) else { continue };
                let is_key = self.key(condition, left, &survey).is_some();
                let belongs = survey[item] == (pair.clone(), risk) && (!risk || (is_key && needs_key && !hashed));
                if belongs && self.prepare(item, right) {
                    on.push(self.take_condition(item, left));
                    hashed |= is_key;
                }
            }
        }
        let key = self.key_by_prefix([left, right], &on);
        on.splice(..0, key);
        let built = self.trees.remove(&right).expect("the pair are trees");
        self.tree_of_leaf.iter_mut().filter(|tree| **tree == right).for_each(|tree| *tree = left);
        let sources = self.optimizer.sources;
        let tree = self.tree(left);
        tree.plan = tree.plan.take().join(JoinKind::Inner, built.plan, on);
        tree.estimate = Estimate::of(&tree.plan, sources);
        tree.weight = tree.weight.max(built.weight);
    }
}

/// A total, or the terms in which a capture keeps one.
fn has_one_row_at_most(plan: &Plan, sources: &Sources) -> bool {
    match plan {
        Plan::Aggregate { keys, .. } => keys.is_empty(),
        Plan::Scan { source: Source::Terms(_), .. } => estimate_rows(plan, sources) <= 1.0,
        Plan::Filter { input, .. } | Plan::Extend { input, .. } | Plan::Keep { input, .. } => {
            has_one_row_at_most(input, sources)
        }
        _ => false,
    }
}
