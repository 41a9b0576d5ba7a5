//! Making the uses of a `WITH` query the same again.
//!
//! A plan is a tree, so each use is a copy, and each copy has lost the columns that its own reader does not need. Where
//! two aggregates or windows of a residual differ only in that, both become the one that has the columns of both. Their terms are
//! then stored once, and the two are equal but for their columns' numbers, by which the evaluator knows them as one.

use std::collections::{BTreeMap, HashMap};

use algebra::{Fresh, JoinKind, Plan, Source, Vary, Window};
use exact::{Column, Result};
use itertools::Itertools;
use language::Declaration;

use super::region::computed;
use crate::registry::{Registry, terms_in};

/// New definitions of tables of terms, with further columns at their ends.
type Widened = BTreeMap<u32, Plan>;

/// The same rows. The tables of terms from `first` on are yet to be stored, and those that become one are numbered anew.
pub fn share_terms(mut plan: Plan, first: u32, registry: &mut Registry, declaration: &Declaration) -> Result<Plan> {
    let mut widened = share(&mut plan, first, registry);
    if widened.is_empty() {
        return Ok(plan);
    }
    let used = Vec::from_iter(terms_in(&plan).filter(|id| *id >= first));
    let definition = |id: &u32| widened.remove(id).unwrap_or_else(|| registry.get(*id).definition.clone());
    let definitions = Vec::from_iter(used.iter().map(definition));
    registry.truncate(first);
    for definition in definitions {
        registry.add(definition, declaration)?;
    }
    plan.walk_mut(&mut |operator| {
        if let Plan::Scan { source: Source::Terms(id), .. } = operator
            && let Ok(place) = used.binary_search(id)
        {
            *id = first + place as u32;
        }
    });
    Ok(plan)
}

/// Makes like aggregates equal, and like windows. Only the tables of terms from `first` on may be widened for that.
pub fn share(plan: &mut Plan, first: u32, registry: &Registry) -> Widened {
    let (mut fresh, mut widened) = (Fresh::after([&*plan]), Widened::new());
    for place in 0..aggregates_in(plan).len().saturating_sub(1) {
        let aggregates = aggregates_in(plan);
        let mut whole = aggregates[place].clone();
        let mut uses = vec![(whole.clone(), whole.columns())];
        for other in &aggregates[place + 1..] {
            let mut merger =
                Merger { same: HashMap::new(), fresh: &mut fresh, first, registry, widened: widened.clone() };
            let mut both = whole.clone();
            // A use that no row asks for must not get the errors of one that is asked, nor the other way round.
            if let Some(columns) = merger.columns_for(&mut both, other)
                && columns.iter().all_unique()
                && [&whole, other].iter().all(|own| failing(own) == failing(&both))
            {
                (whole, widened) = (both, merger.widened);
                uses.push(((*other).clone(), columns));
            }
        }
        for (old, columns) in uses.iter().filter(|_| uses.len() > 1) {
            let mut copy =
                Plan::Keep { input: Box::new(whole.clone()), columns: columns.clone() }.renumbered(&mut fresh);
            copy.rename(&copy.columns().into_iter().zip(old.columns()).collect());
            let mut copy = copy.inputs_mut()[0].take().keep(old.columns());
            plan.walk_mut(&mut |operator| {
                if operator == old {
                    *operator = copy.take();
                }
            });
        }
    }
    widened
}

/// With the windows. Outer ones first.
fn aggregates_in(plan: &Plan) -> Vec<&Plan> {
    let mut found = vec![];
    plan.walk(&mut |node| {
        found.extend(matches!(node, Plan::Aggregate { additive: false, .. } | Plan::Window { .. }).then_some(node))
    });
    found
}

/// How many of its expressions can fail.
fn failing(plan: &Plan) -> usize {
    let own = plan.exprs().into_iter().filter(|expr| expr.can_fail()).count();
    own + plan.inputs().into_iter().map(failing).sum::<usize>()
}

struct Merger<'a> {
    /// For each column of the other plan, ours.
    same: HashMap<Column, Column>,
    fresh: &'a mut Fresh,
    first: u32,
    registry: &'a Registry,
    widened: Widened,
}

impl Merger<'_> {
    /// If the two have the same rows, gives `ours` the other's columns too, and tells which they are.
    fn columns_for(&mut self, ours: &mut Plan, other: &Plan) -> Option<Vec<Column>> {
        self.absorb(ours, other)?;
        other.columns().iter().map(|column| self.same.get(column).copied()).collect()
    }

    fn absorb(&mut self, ours: &mut Plan, other: &Plan) -> Option<()> {
        match (&mut *ours, other) {
            (Plan::Keep { input, .. }, _) => {
                *ours = input.take();
                self.absorb(ours, other)
            }
            (_, Plan::Keep { input, .. }) => self.absorb(ours, input),
            (_, Plan::Extend { input, column, .. }) => {
                self.absorb(ours, input)?;
                let value = self.translated(other).exprs()[0].clone();
                let own = computed(ours, &value).unwrap_or_else(|| crate::build::name(ours, value, self.fresh));
                self.same.insert(*column, own);
                Some(())
            }
            (Plan::Extend { input, .. }, _) => self.absorb(input, other),
            (Plan::Union { inputs, columns }, Plan::Union { inputs: others, columns: theirs }) => {
                (inputs.len() == others.len()).then_some(())?;
                let kept = Vec::from_iter(inputs.iter().map(Plan::columns));
                let found = inputs.iter_mut().zip(others).map(|(input, other)| self.columns_for(input, other));
                let found: Vec<_> = found.collect::<Option<_>>()?;
                let across = |branches: &[Vec<Column>], columns: &[Column]| {
                    let at = |place: usize| Vec::from_iter(branches.iter().map(|branch| branch[place]));
                    Vec::from_iter(columns.iter().enumerate().map(|(place, column)| (*column, at(place))))
                };
                let mut all = across(&kept, columns);
                self.unite(&mut all, across(&found, theirs));
                *columns = all.iter().map(|(column, _)| *column).collect();
                for (branch, input) in inputs.iter_mut().enumerate() {
                    *input = input.take().keep(all.iter().map(|(_, own)| own[branch]).collect());
                }
                Some(())
            }
            _ => {
                (std::mem::discriminant(ours) == std::mem::discriminant(other)).then_some(())?;
                ours.inputs_mut()
                    .into_iter()
                    .zip(other.inputs())
                    .try_for_each(|(own, other)| self.absorb(own, other))?;
                self.absorb_operator(ours, self.translated(other))
            }
        }
    }

    /// For two operators over the same rows. The other reads our columns.
    fn absorb_operator(&mut self, ours: &mut Plan, other: Plan) -> Option<()> {
        let is_same = match (ours, other) {
            (Plan::Scan { source, columns }, Plan::Scan { source: other, columns: mut theirs }) => {
                if *source != other {
                    let positions = self.absorb_terms(source, &other)?;
                    theirs.iter_mut().for_each(|(position, _)| *position = positions[*position]);
                }
                self.unite_by_position(columns, theirs);
                true
            }
            (Plan::Filter { conditions, .. }, Plan::Filter { conditions: theirs, .. }) => *conditions == theirs,
            (Plan::Join { kind, on, .. }, Plan::Join { kind: mut other, on: theirs, .. }) => {
                if let (JoinKind::Mark(own), JoinKind::Mark(mark)) = (*kind, &mut other) {
                    self.same.insert(std::mem::replace(mark, own), own);
                }
                *kind == other && *on == theirs
            }
            (
                Plan::Aggregate { keys, aggregates, additive, .. },
                Plan::Aggregate { keys: others, aggregates: theirs, additive: is_additive, .. },
            ) => {
                self.unite(aggregates, theirs);
                // `DISTINCT`s of several values cost far more together than apart.
                let mut distinct = aggregates.iter().filter(|(_, own)| own.distinct).map(|(_, own)| &own.argument);
                distinct.all_equal() && *additive == is_additive && keys.iter().sorted().eq(others.iter().sorted())
            }
            (Plan::Window { window, .. }, Plan::Window { window: mut other, .. }) => {
                self.unite(&mut window.calls, std::mem::take(&mut other.calls));
                other == Window { calls: vec![], ..window.clone() }
            }
            (Plan::Vary { vary, .. }, Plan::Vary { vary: mut other, .. }) => {
                self.unite_by_position(&mut vary.after, std::mem::take(&mut other.after));
                other == Vary { after: vec![], ..vary.clone() }
            }
            _ => false,
        };
        is_same.then_some(())
    }

    /// Has one table of terms serve for another, and gives the positions that the other's columns have in it.
    fn absorb_terms(&mut self, ours: &Source, other: &Source) -> Option<Vec<usize>> {
        let (&Source::Terms(ours), &Source::Terms(other)) = (ours, other) else { return None };
        (ours.min(other) >= self.first).then_some(())?;
        let [mut whole, other] =
            [ours, other].map(|id| self.widened.get(&id).unwrap_or(&self.registry.get(id).definition).clone());
        let (mut columns, mut fresh) = (whole.columns(), Fresh::after([&whole]));
        let other = other.renumbered(&mut fresh);
        let mut merger = Merger { same: HashMap::new(), fresh: &mut fresh, widened: Widened::new(), ..*self };
        let found = merger.columns_for(&mut whole, &other)?;
        columns = columns.into_iter().chain(found.clone()).unique().collect();
        self.widened.insert(ours, whole.keep(columns.clone()));
        found.iter().map(|column| columns.iter().position(|own| own == column)).collect()
    }

    /// The other plan's top operator alone, over our columns.
    fn translated(&self, other: &Plan) -> Plan {
        let mut operator = other.clone();
        operator.inputs_mut().into_iter().for_each(|input| drop(input.take()));
        operator.rename(&self.same);
        operator
    }

    /// Adds a column for each of their definitions that we lack.
    fn unite<T: PartialEq>(&mut self, ours: &mut Vec<(Column, T)>, theirs: Vec<(Column, T)>) {
        for (column, definition) in theirs {
            let place = ours.iter().position(|(_, own)| *own == definition).unwrap_or_else(|| {
                ours.push((self.fresh.column(column.ty), definition));
                ours.len() - 1
            });
            self.same.insert(column, ours[place].0);
        }
    }

    fn unite_by_position(&mut self, ours: &mut Vec<(usize, Column)>, theirs: Vec<(usize, Column)>) {
        let mut all = ours.iter().map(|(position, column)| (*column, *position)).collect();
        self.unite(&mut all, theirs.into_iter().map(|(position, column)| (column, position)).collect());
        *ours = all.into_iter().map(|(column, position)| (position, column)).collect();
    }
}
