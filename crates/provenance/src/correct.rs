//! Correcting a coarser answer, when a scenario changes few of the finest variables.
//!
//! A sum over all terms is the sum with those variables left alone, which a coarser level gives, plus the changed terms
//! as they are now, minus the changed terms as they were.
//!
//! Subtraction cannot tell a sum of zero from a sum of nothing, which is NULL or a group that has vanished. So a
//! corrected sum of zero raises an error, and the scenario is answered by a full scan instead.

use algebra::{Fresh, JoinKind, Plan, Vary, estimate_rows};
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type};
use language::Edit;

use crate::build::{is_null, is_true, not, only_if};
use crate::classes::{Classes, Line};
use crate::levels::Polynomials;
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
    fresh: Fresh,
    is_used: bool,
}

impl Polynomials {
    /// A plan that avoids reading all of the level `start`, if there is one.
    pub(crate) fn corrected(&self, start: usize, valuation: &Valuation) -> Result<Option<Plan>> {
        let touched = valuation.touched();
        let Some(mut coarse) = self.next_on_spine(start, &touched) else { return Ok(None) };
        let few: Classes = &(&touched & &self.levels[start].live) - &self.levels[coarse].live;
        if few.iter().any(|line| matches!(line, Line::Parameter(_))) {
            return Ok(None);
        }
        let mut before = valuation.clone();
        before.edits.retain(|(class, _)| !few.contains(&Line::Edit(*class)));
        if valuation
            .edits
            .iter()
            .any(|(class, edit)| few.contains(&Line::Edit(*class)) && matches!(edit, Edit::Insert { .. }))
        {
            return Ok(None);
        }
        while let Some(next) = self.next_on_spine(coarse, &touched)
            && (&self.levels[coarse].live - &self.levels[next].live).is_disjoint(&touched)
        {
            coarse = next;
        }
        let residual = self.levels[coarse].residual.clone();
        let fresh = Fresh::after([&residual]);
        let mut corrector = Corrector { polynomials: self, now: valuation, before, few, fresh, is_used: false };
        let plan = corrector.expand(residual)?;
        corrector.is_used.then(|| valuation.apply(plan)).transpose()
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
            Plan::Scan { .. } => self.polynomials.shelf.expand(plan, &self.now.touched(), &mut self.fresh),
            _ => plan.map_inputs(|input| self.expand(input)),
        }
    }

    fn correct(&mut self, plan: &Plan) -> Result<Option<Plan>> {
        let Plan::Aggregate { keys, aggregates, additive: false, .. } = plan else { return Ok(None) };
        if aggregates.is_empty() || !aggregates.iter().all(|(_, aggregate)| is_subtractable(aggregate)) {
            return Ok(None);
        }
        let shelf = &self.polynomials.shelf;
        let mut changed = shelf.expand(plan.clone(), &self.now.touched(), &mut self.fresh)?;
        if !self.narrow(changed.inputs_mut().remove(0)) {
            return Ok(None);
        }
        let unchanged = shelf.expand(plan.clone(), &self.before.touched(), &mut self.fresh)?;
        let parts = [
            (self.before.apply(unchanged)?, false),
            (self.now.apply(changed.clone())?, false),
            (self.before.apply(changed)?, true),
        ];
        let mut inputs = vec![];
        for (part, subtracts) in parts {
            let part = part.renumbered(&mut self.fresh);
            inputs.push(self.signed(part, keys.len(), subtracts)?);
        }
        self.total(inputs, keys, aggregates).map(Some)
    }

    fn acts_here(&self, plan: &Plan) -> bool {
        matches!(plan, Plan::Vary { vary, .. } if vary.classes.iter().any(|(class, _)| self.few.contains(&Line::Edit(*class))))
    }

    /// Makes the plan read only the changed terms. Fails if they are many, or if its rows are no sum over them.
    fn narrow(&self, plan: &mut Plan) -> bool {
        let acts_in = |plan: &Plan| plan.contains(&|node| self.acts_here(node));
        let acts_here = self.acts_here(plan);
        match plan {
            Plan::Vary { input, vary } if acts_here => {
                let picked = self.picked(vary);
                let is_worthwhile = !acts_in(input) && self.picks_few(input, picked.clone());
                **input = input.take().filter(vec![picked]);
                is_worthwhile
            }
            Plan::Filter { input, .. }
            | Plan::Extend { input, .. }
            | Plan::Keep { input, .. }
            | Plan::Vary { input, .. } => self.narrow(input),
            Plan::Aggregate { input, aggregates, additive: true, .. } => {
                aggregates.iter().all(|(_, aggregate)| is_subtractable(aggregate)) && self.narrow(input)
            }
            Plan::Join { kind, left, right, .. } if *kind != JoinKind::Full && !acts_in(right) => self.narrow(left),
            Plan::Join { kind: JoinKind::Inner, left, right, .. } if !acts_in(left) => self.narrow(right),
            _ => false,
        }
    }

    /// Estimates take values to be spread evenly over their range. That holds for identifiers, and seldom otherwise.
    fn picks_few(&self, rows: &Plan, mut condition: Expr) -> bool {
        let shelf = &self.polynomials.shelf;
        condition.replace(&mut |part| {
            use Function::{Greater, GreaterOrEqual, Less, LessOrEqual};
            let is_range = matches!(part, Expr::Call { function: Less | LessOrEqual | Greater | GreaterOrEqual, .. });
            (is_range && shelf.folds(rows, &part.columns())).then(|| true.into())
        });
        let picked = estimate_rows(&rows.clone().filter(vec![condition]), &shelf.sources);
        picked <= (MAX_CHANGED_SHARE * estimate_rows(rows, &shelf.sources)).max(1.0)
    }

    /// Whether some statement picks the row. The first one to do so sees the captured values, so these are enough.
    fn picked(&self, vary: &Vary) -> Expr {
        let captured = Edited { plan: Plan::unit(), row: vary.before.iter().copied().collect() };
        Expr::any(self.now.edits_at(vary).filter_map(|(scope, edit)| match edit {
            Edit::Update { condition, .. } | Edit::Delete { condition } => Some(captured.picks(condition, scope)),
            Edit::Insert { .. } => None,
        }))
    }

    /// A part's keys, its sums with their sign, and whether it is the one that subtracts.
    fn signed(&mut self, mut part: Plan, keys: usize, subtracts: bool) -> Result<Plan> {
        let mut columns = part.columns();
        for sum in columns[keys..].iter_mut().filter(|_| subtracts) {
            let negated = Expr::call(Function::Negate, vec![(*sum).into()])?.cast(sum.ty)?;
            *sum = self.fresh.column(sum.ty);
            part = part.extend(*sum, negated);
        }
        let mark = self.fresh.column(Type::Bool);
        columns.push(mark);
        Ok(part.extend(mark, subtracts.into()).keep(columns))
    }

    fn total(&mut self, inputs: Vec<Plan>, keys: &[Column], aggregates: &[(Column, Aggregate)]) -> Result<Plan> {
        let partials: Vec<Column> = aggregates.iter().map(|(column, _)| self.fresh.column(column.ty)).collect();
        let (subtracts, has_lost) = (self.fresh.column(Type::Bool), self.fresh.column(Type::Bool));
        let union = Plan::Union { inputs, columns: [keys, &partials, &[subtracts]].concat() };
        let merged = aggregates
            .iter()
            .zip(partials)
            .map(|((column, aggregate), partial)| (*column, aggregate.merge(partial.into())));
        let merged = merged.chain([(has_lost, Aggregate::new(Fold::Max, subtracts.into(), false)?)]).collect();

        let sums = || aggregates.iter().map(|(column, _)| Expr::from(*column));
        let zeros = sums().map(|sum| Expr::call(Function::Equal, vec![sum, Expr::integer(0)]).map(is_true));
        let doubts = zeros.chain([Ok(Expr::all(sums().map(is_null)))]).collect::<Result<Vec<_>>>()?;
        let is_doubtful = Expr::all([has_lost.into(), Expr::any(doubts)]);
        let null_if_doubtful = only_if(not(is_doubtful), true.into());
        let check = Expr::call(Function::NotNull("a corrected sum".into()), vec![null_if_doubtful])?;
        let columns = keys.iter().copied().chain(aggregates.iter().map(|(column, _)| *column)).collect();
        Ok(union.aggregate(keys.to_vec(), merged).filter(vec![check]).keep(columns))
    }
}

/// The places that a sum of `Type::Numeric` shows are the most of any of its rows, and cannot be taken back.
fn is_subtractable(aggregate: &Aggregate) -> bool {
    matches!(aggregate.fold, Fold::Sum | Fold::Count)
        && !aggregate.distinct
        && aggregate.ty.is_number()
        && aggregate.ty != Type::Numeric
}
