//! Correcting a coarser answer, when a scenario changes few of the finest variables.
//!
//! A sum over all terms is the sum with those variables left alone, which a coarser level gives, plus the changed terms
//! as they are now, minus the changed terms as they were. Finding those terms is most of the work, so it is done once:
//! each is doubled, and the statements act on only one of the two copies.
//!
//! Subtraction cannot tell a sum of zero from a sum of nothing, which is NULL or a group that has vanished. So a
//! corrected sum of zero makes the route decline, and the scenario is answered by a full scan instead.

use algebra::{Fresh, JoinKind, Plan, Vary, estimate_rows};
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type};
use language::Edit;

use crate::build::{choose, is_null, is_true, name, not, only_if};
use crate::classes::{Classes, Line};
use crate::levels::Polynomials;
use crate::route::Declined;
use crate::valuation::{Edited, Valuation};

/// The largest share of the terms that may change.
const MAX_CHANGED_SHARE: f64 = 0.05;

struct Corrector<'a> {
    polynomials: &'a Polynomials,
    /// The whole scenario, and the scenario without the changes that are corrected for.
    now: &'a Valuation<'a>,
    before: Valuation<'a>,
    /// The classes of those changes.
    few: Classes,
    /// The conditions by which the changed terms were last picked.
    picked: Vec<Expr>,
    fresh: Fresh,
    is_used: bool,
}

impl Polynomials {
    /// A plan that avoids reading all of the level `start`, if there is one.
    pub(crate) fn corrected(&self, start: usize, valuation: &Valuation) -> Result<Result<Plan, Declined>> {
        let touched = valuation.footprint();
        let Some(mut coarse) = self.next_in_chain(start, &touched) else { return Ok(Err(Declined::NoCoarserLevel)) };
        let few: Classes = &(&touched.classes & &self.levels[start].live.classes) - &self.levels[coarse].live.classes;
        if few.iter().any(|line| matches!(line, Line::Parameter(_))) {
            return Ok(Err(Declined::ParameterChanges));
        }
        let mut before = valuation.clone();
        before.edits.retain(|(class, _)| !few.contains(&Line::Edit(*class)));
        if valuation
            .edits
            .iter()
            .any(|(class, edit)| few.contains(&Line::Edit(*class)) && matches!(edit, Edit::Insert { .. }))
        {
            return Ok(Err(Declined::ManyTermsChange));
        }
        while let Some(next) = self.next_in_chain(coarse, &touched)
            && (&self.levels[coarse].live.classes - &self.levels[next].live.classes).is_disjoint(&touched.classes)
        {
            coarse = next;
        }
        let residual = self.levels[coarse].residual.clone();
        let fresh = Fresh::after([&residual]);
        let mut corrector =
            Corrector { polynomials: self, now: valuation, before, few, picked: vec![], fresh, is_used: false };
        let plan = corrector.expand(residual)?;
        if corrector.is_used { valuation.apply(plan).map(Ok) } else { Ok(Err(Declined::ManyTermsChange)) }
    }
}

impl Corrector<'_> {
    /// Corrects each aggregate that allows it, and recomputes the terms elsewhere.
    fn expand(&mut self, plan: Plan) -> Result<Plan> {
        if let Some(corrected) = self.correct(&plan)? {
            self.is_used = true;
            return Ok(corrected);
        }
        match plan {
            Plan::Scan { .. } => self.polynomials.registry.expand(plan, &self.now.footprint().classes, &mut self.fresh),
            _ => plan.map_inputs(|input| self.expand(input)),
        }
    }

    fn correct(&mut self, plan: &Plan) -> Result<Option<Plan>> {
        let Plan::Aggregate { keys, aggregates, additive: false, .. } = plan else { return Ok(None) };
        if aggregates.is_empty() || !aggregates.iter().all(|(_, aggregate)| is_subtractable(aggregate)) {
            return Ok(None);
        }
        let registry = &self.polynomials.registry;
        let mut changed = registry.expand(plan.clone(), &self.now.footprint().classes, &mut self.fresh)?;
        let is_now = self.fresh.column(Type::Bool);
        if !self.narrow_groups(&mut changed, is_now) {
            return Ok(None);
        }
        let unchanged = registry.expand(plan.clone(), &self.before.footprint().classes, &mut self.fresh)?;
        let unchanged = self.before.apply(unchanged)?.renumbered(&mut self.fresh);
        let mut changed = self.now.apply(changed)?;
        for condition in self.picked.iter().filter(|condition| !condition.columns().is_empty()) {
            assume(&mut changed, condition);
        }
        let changed = changed.renumbered(&mut self.fresh);
        let inputs =
            vec![unchanged.extend(self.fresh.column(Type::Bool), true.into()), self.signed(changed, keys.len())?];
        self.total(inputs, keys, aggregates).map(Some)
    }

    fn acts_here(&self, plan: &Plan) -> bool {
        matches!(plan, Plan::Vary { vary, .. } if vary.classes.iter().any(|(class, _)| self.few.contains(&Line::Edit(*class))))
    }

    fn acts_in(&self, plan: &Plan) -> bool {
        plan.contains(&|node| self.acts_here(node))
    }

    /// Makes the plan read only the changed terms, each twice: as it `is_now`, and as it was. Fails if they are many, or
    /// if its rows are no sum over them.
    fn narrow(&mut self, plan: &mut Plan, is_now: Column) -> bool {
        let acts_here = self.acts_here(plan);
        match plan {
            Plan::Vary { input, vary } if acts_here => {
                let conditions = conjuncts(self.picked(vary));
                // Both ends of a range have to be in one condition, for its terms to be found without a scan.
                let by_columns = conditions.chunk_by(|a, b| a.columns() == b.columns());
                self.picked = by_columns.map(|alike| Expr::all(alike.to_vec())).collect();
                let is_worthwhile = !self.acts_in(input) && self.picks_few(input, conditions);
                **input = self.doubled(input.take().filter(self.picked.clone()), vary, is_now);
                is_worthwhile
            }
            Plan::Filter { input, .. } | Plan::Extend { input, .. } | Plan::Vary { input, .. } => {
                self.narrow(input, is_now)
            }
            Plan::Keep { input, columns } => {
                columns.push(is_now);
                self.narrow(input, is_now)
            }
            Plan::Aggregate { additive: true, .. } => self.narrow_groups(plan, is_now),
            Plan::Join { kind, left, right, .. } if *kind != JoinKind::Full && !self.acts_in(right) => {
                self.narrow(left, is_now)
            }
            Plan::Join { kind: JoinKind::Inner, left, right, .. } if !self.acts_in(left) => self.narrow(right, is_now),
            _ => false,
        }
    }

    /// Estimates take values to be spread evenly over their range. That holds for identifiers, and seldom otherwise.
    fn picks_few(&self, rows: &Plan, mut conditions: Vec<Expr>) -> bool {
        let registry = &self.polynomials.registry;
        let mut forget_uneven = |part: &Expr| {
            use Function::{Greater, GreaterOrEqual, Less, LessOrEqual};
            let is_range = matches!(part, Expr::Call { function: Less | LessOrEqual | Greater | GreaterOrEqual, .. });
            (is_range && registry.folds(rows, &part.columns())).then(|| true.into())
        };
        conditions.iter_mut().for_each(|condition| condition.replace(&mut forget_uneven));
        let picked = estimate_rows(&rows.clone().filter(conditions), &registry.sources);
        picked <= (MAX_CHANGED_SHARE * estimate_rows(rows, &registry.sources)).max(1.0)
    }

    /// Narrows an aggregate, whose last key becomes `is_now`.
    fn narrow_groups(&mut self, plan: &mut Plan, is_now: Column) -> bool {
        let Plan::Aggregate { input, keys, aggregates, .. } = plan else { return false };
        keys.push(is_now);
        aggregates.iter().all(|(_, aggregate)| is_subtractable(aggregate)) && self.narrow(input, is_now)
    }

    /// Each row twice. The classes that are corrected for are confined to the copy that `is_now`.
    fn doubled(&mut self, rows: Plan, vary: &mut Vary, is_now: Column) -> Plan {
        let copies = Plan::Values { columns: vec![is_now], rows: vec![vec![true.into()], vec![false.into()]] };
        let mut plan = rows.join(JoinKind::Inner, copies, vec![]);
        for (_, scope) in vary.classes.iter_mut().filter(|(class, _)| self.few.contains(&Line::Edit(*class))) {
            let within = Expr::all(scope.iter().chain([&is_now]).copied().map(Expr::from));
            *scope = Some(name(&mut plan, within, &mut self.fresh));
        }
        plan
    }

    /// Whether some statement picks the row. The first one to do so sees the captured values, so these are enough.
    fn picked(&self, vary: &Vary) -> Expr {
        let captured = Edited { plan: Plan::unit(), row: vary.before.iter().copied().collect() };
        Expr::any(self.now.edits_at(vary).filter_map(|(scope, edit)| match edit {
            Edit::Update { condition, .. } | Edit::Delete { condition } => Some(captured.picks(condition, scope)),
            Edit::Insert { .. } => None,
        }))
    }

    /// The changed terms' keys, their sums with a sign, and whether they add.
    fn signed(&mut self, mut part: Plan, keys: usize) -> Result<Plan> {
        let mut columns = part.columns();
        let is_now = columns.remove(keys);
        for sum in &mut columns[keys..] {
            let negated = Expr::call(Function::Negate, vec![(*sum).into()])?.cast(sum.ty)?;
            *sum = name(&mut part, choose(is_now.into(), (*sum).into(), negated), &mut self.fresh);
        }
        columns.push(is_now);
        Ok(part.keep(columns))
    }

    fn total(&mut self, inputs: Vec<Plan>, keys: &[Column], aggregates: &[(Column, Aggregate)]) -> Result<Plan> {
        let partials: Vec<Column> = aggregates.iter().map(|(column, _)| self.fresh.column(column.ty)).collect();
        let (adds, has_lost) = (self.fresh.column(Type::Bool), self.fresh.column(Type::Bool));
        let union = Plan::Union { inputs, columns: [keys, &partials, &[adds]].concat() };
        let merged = aggregates
            .iter()
            .zip(partials)
            .map(|((column, aggregate), partial)| (*column, aggregate.merge(partial.into())));
        let merged = merged.chain([(has_lost, Aggregate::new(Fold::Max, not(adds.into()), false)?)]).collect();

        let sums = || aggregates.iter().map(|(column, _)| Expr::from(*column));
        let zeros = sums().map(|sum| Expr::call(Function::Equal, vec![sum, Expr::integer(0)]).map(is_true));
        let doubts = zeros.chain([Ok(Expr::all(sums().map(is_null)))]).collect::<Result<Vec<_>>>()?;
        let is_doubtful = Expr::all([has_lost.into(), Expr::any(doubts)]);
        let null_if_doubtful = only_if(not(is_doubtful), true.into());
        let check = Expr::call(Function::Presumed("a corrected sum may be of no rows".into()), vec![null_if_doubtful])?;
        let columns = keys.iter().copied().chain(aggregates.iter().map(|(column, _)| *column)).collect();
        Ok(union.aggregate(keys.to_vec(), merged).filter(vec![check]).keep(columns))
    }
}

fn conjuncts(condition: Expr) -> Vec<Expr> {
    match condition {
        Expr::Call { function: Function::And, args, .. } => args.into_iter().flat_map(conjuncts).collect(),
        condition => vec![condition],
    }
}

/// Spares the operators above the topmost filter by a condition from testing it again, and so from reading its columns.
/// Tells whether there is such a filter. No join may pad its rows.
fn assume(plan: &mut Plan, condition: &Expr) -> bool {
    if matches!(plan, Plan::Filter { conditions, .. } if conditions.contains(condition)) {
        return true;
    }
    if !plan.inputs_mut().into_iter().any(|input| assume(input, condition)) {
        return false;
    }
    plan.exprs_mut().into_iter().for_each(|expr| expr.replace(&mut |part| (part == condition).then(|| true.into())));
    true
}

/// Whether it is an aggregate that only adds up, and has no other below it that does more.
pub(crate) fn is_correctable(plan: &Plan) -> bool {
    let Plan::Aggregate { input, aggregates, additive: false, .. } = plan else { return false };
    !aggregates.is_empty()
        && aggregates.iter().all(|(_, aggregate)| is_subtractable(aggregate))
        && !input.contains(&|node| matches!(node, Plan::Aggregate { additive: false, .. }))
}

/// The places that a sum of `Type::Numeric` shows are the most of any of its rows, and cannot be taken back.
fn is_subtractable(aggregate: &Aggregate) -> bool {
    matches!(aggregate.fold, Fold::Sum | Fold::Count)
        && !aggregate.distinct
        && aggregate.ty.is_number()
        && aggregate.ty != Type::Numeric
}
