//! Folding through an inner aggregate or a window.
//!
//! Live work under one of those leaves a term for each of its groups, however alike they are. Three rewrites bring the
//! fixed rows up into the region above, where they can fold:
//!
//! * **Whole groups.** A bill for each customer and month reads the customer's plan, which the customer determines. Each
//!   group is then a single term, and what the scenario does to it is done row by row.
//! * **Whole partitions.** Likewise a window over fixed columns comes first, if scenarios keep or drop its partitions whole.
//! * **Like rows,** where each group has one fixed row and scenarios multiply it (`alike`).

use algebra::{Plan, SortKey, Window};
use exact::{Aggregate, Column, Expr, Result};

use super::Splitter;
use super::dependencies::Columns;
use super::distribute::Distributor;
use super::fold::is_distributive;
use super::region::{Action, Nature, Region};

/// Fewer rows are not worth a residual that looks less like its query.
const ROWS_MIN: u64 = 1000;

impl Splitter<'_> {
    /// The rows of a live aggregate or window, from a plan that spans a region. They may be `to_fold` there.
    pub(super) fn opened(&mut self, plan: &mut Plan, to_fold: bool) -> Result<Option<Plan>> {
        self.drop_idle_sort_keys(plan);
        let plan = &*plan;
        let input = match plan {
            Plan::Sort { input, .. } if to_fold => return Ok(Some((**input).clone())),
            Plan::Aggregate { input, keys, additive: false, .. } if to_fold && !keys.is_empty() => input,
            Plan::Window { input, .. } => input,
            _ => return Ok(None),
        };
        let region = Region::of((**input).clone(), to_fold, self)?;
        let part = region.largest(self);
        if region.parts[part].nature != Nature::Fixed || (region.parts.len() == 1 && region.steps.is_empty()) {
            return Ok(None);
        }
        let whole = match plan {
            Plan::Aggregate { keys, aggregates, .. } => region.clone().whole_groups(part, keys, aggregates, self)?,
            Plan::Window { window, .. } => region.clone().whole_partitions(part, window, self),
            _ => None,
        };
        let mut opened = whole.or_else(|| to_fold.then(|| region.like_rows(part, plan.clone(), self))?);
        if opened.is_none() && to_fold && self.cut.pairs_max > 0 {
            // Rows that have been paired with their rules are no longer one to a group.
            let pairs_max = std::mem::take(&mut self.cut.pairs_max);
            opened = self.opened(&mut plan.clone(), to_fold)?;
            self.cut.pairs_max = pairs_max;
        }
        Ok(opened.map(|opened| opened.keep(plan.columns())))
    }

    /// One that the keys before it determine breaks no tie, and may be all that makes a window live.
    fn drop_idle_sort_keys(&self, plan: &mut Plan) {
        let Plan::Window { input, window } = plan else { return };
        let dependencies = self.dependencies(input);
        let mut earlier = window.partition.clone();
        let mut is_idle = |key: &SortKey| {
            let is_idle = dependencies.determine(&earlier, &[key.column].into());
            earlier.extend((!key.column.ty.has_synonyms()).then_some(key.column));
            is_idle
        };
        // A frame may measure distances by the first key.
        let first = window.order.first().copied();
        window.order.retain(|key| !is_idle(key) || Some(*key) == first);
        window.tie_breakers.retain(|key| !is_idle(key));
    }
}

impl Region {
    /// Steps that can fail have to stay below, where no condition from above can spare them a row.
    fn can_fail(&self) -> bool {
        self.steps.iter().flat_map(|step| step.action.exprs()).any(Expr::can_fail)
    }

    fn whole_groups(
        mut self,
        part: usize,
        keys: &[Column],
        aggregates: &[(Column, Aggregate)],
        splitter: &mut Splitter,
    ) -> Result<Option<Plan>> {
        if splitter.registry.rows_scanned(&self.parts[part].plan) < splitter.cut.thresholds.shrink(ROWS_MIN) {
            return Ok(None);
        }
        let mut aggregates = aggregates.to_vec();
        let term_keys = self.prepare(keys, &mut aggregates, splitter);
        if self.can_fail() || !aggregates.iter().all(|(_, aggregate)| is_distributive(aggregate)) {
            return Ok(None);
        }
        let distributed = Distributor::new(&mut self, part, term_keys, splitter).distribute(&aggregates, false)?;
        let own_keys = self.own_keys(part, &distributed.keys).into_iter().collect::<Vec<_>>();
        if own_keys.is_empty() || distributed.aggregates.iter().any(|(_, aggregate)| aggregate.argument.can_fail()) {
            return Ok(None);
        }
        let groups = self.parts[part].plan.take().aggregate(own_keys, distributed.coefficients);
        if !splitter.is_fixed(&groups) {
            return Ok(None);
        }
        self.parts[part].plan = groups;
        let mut plan = self.joined();
        if !splitter.dependencies(&plan).is_key(keys) {
            return Ok(None);
        }
        for (column, aggregate) in distributed.aggregates {
            plan = plan.extend(column, aggregate.of_one_row()?);
        }
        for (column, result) in distributed.results {
            let result = without_detour(result, &plan)?;
            plan = plan.extend(column, result);
        }
        Ok(Some(plan))
    }

    fn whole_partitions(mut self, part: usize, window: &Window, splitter: &Splitter) -> Option<Plan> {
        let rows = self.parts[part].plan.take();
        let columns = Columns::from_iter(rows.columns());
        let windowed = rows.clone().window(window.clone());
        if self.can_fail() || !windowed.reads().is_subset(&columns) || !splitter.is_fixed(&windowed) {
            return None;
        }
        // The columns that decide how many times a row gets to the window.
        let (mut deciding, mut keeps_all) = (Columns::new(), self.parts.len() == 1);
        for action in self.steps.iter().rev().map(|step| &step.action) {
            let keeps_rows =
                matches!(action, Action::Extend(..)) || matches!(action, Action::Vary(vary) if !vary.deletes);
            keeps_all &= keeps_rows;
            if !keeps_rows || action.defines().iter().any(|column| deciding.contains(column)) {
                deciding.extend(action.reads());
            }
        }
        if !keeps_all {
            let by_partition = splitter.dependencies(&rows).determine(&window.partition, &(&deciding & &columns));
            let columns = Vec::from_iter(columns);
            self.parts[part].plan = rows.aggregate(columns.clone(), vec![]);
            let at_most_once = splitter.dependencies(&self.clone().joined()).is_key(&columns);
            let sums_can_overflow =
                window.calls.iter().any(|(own, _)| own.ty.is_float() || own.ty == exact::Type::Interval);
            if !by_partition || !at_most_once || sums_can_overflow || windowed.operator_can_fail(&Expr::can_fail) {
                return None;
            }
        }
        self.parts[part].plan = windowed;
        Some(self.joined())
    }
}

/// A sum of one value is widened and then narrowed again, which would hide that it is a polynomial.
fn without_detour(result: Expr, plan: &Plan) -> Result<Expr> {
    let Expr::Call { function: exact::Function::Cast, args, ty } = &result else { return Ok(result) };
    let mut direct = None;
    plan.walk(&mut |operator| {
        if let Plan::Extend { column, value, .. } = operator
            && args[0] == (*column).into()
            && super::polynomial::is_lossless_cast(value)
        {
            direct = Some(value.args()[0].clone().cast(*ty));
        }
    });
    direct.unwrap_or(Ok(result))
}
