//! Doing live work once for like rows.
//!
//! "The first chute that fits" groups by the parcel's own number, but reads only its size. So it is decided once for each
//! *likeness*, here a size, and the outcome is joined to the parcels. They are then a fixed part of the region above, and
//! fold there by their likeness. The right side of a left join is brought up in the same way.

use std::collections::HashMap;

use algebra::{JoinKind, Plan, join_keys};
use exact::{Aggregate, Column, Expr, Fold, Result, Type};

use super::Splitter;
use super::dependencies::Columns;
use super::polynomial::{factors, product};
use super::quotients::Ranges;
use super::region::{Action, Nature, Region};
use crate::build::{name, only_if, same};
use crate::repeatable::is_repeatable;
use crate::unique::plain;

/// By how much likenesses must be fewer than rows, to be worth a second table of terms and a join.
const LIKENESS_GAIN: u64 = 4;
/// A left join's key keeps few terms apart if the right side has fewer rows than this.
const PARTNERS_MIN: u64 = 500;

/// Fixed rows, and what live work makes of their likenesses.
struct Alike {
    rows: Plan,
    outcomes: Plan,
    on: Vec<Expr>,
    /// The live values that no outcome depends on, in order.
    later: Vec<(Column, Expr)>,
}

impl Region {
    /// The rows of an aggregate or a window over this region, if each of its groups has one row of the `part`.
    pub(super) fn like_rows(mut self, part: usize, mut grouping: Plan, splitter: &mut Splitter) -> Option<Plan> {
        let mut products = vec![];
        if let Plan::Aggregate { keys, aggregates, .. } = &mut grouping {
            self.prepare(keys, aggregates, splitter);
            let ranges = Ranges::of(&self.parts[part].plan, &splitter.registry.sources);
            products
                .extend(aggregates.iter_mut().filter_map(|own| self.take_fixed_factor(part, own, &ranges, splitter)));
            let variables = self.variables();
            aggregates.iter_mut().for_each(|(_, aggregate)| self.hoist(&mut aggregate.argument, &variables, splitter));
        }
        let own = self.parts[part].plan.columns();
        if let Plan::Window { window, .. } = &mut grouping {
            window.tie_breakers.retain(|key| !own.contains(&key.column));
        }
        let own_keys = Vec::from_iter(keys_of(&mut grouping).extract_if(.., |key| own.contains(key)));
        let Alike { rows, outcomes, on, later } =
            self.alike(part, &own_keys, grouping.reads(), splitter, |input, likeness| {
                keys_of(&mut grouping).extend(likeness);
                *grouping.inputs_mut()[0] = input;
                grouping
            })?;
        let later =
            later.into_iter().filter(|_| matches!(outcomes, Plan::Window { .. })).chain(products).collect::<Vec<_>>();
        Some(
            later
                .into_iter()
                .fold(rows.join(JoinKind::Inner, outcomes, on), |plan, (own, value)| plan.extend(own, value)),
        )
    }

    /// In a group with one `amount`, `sum(amount * share)` is `amount * sum(share)`. Leaves the aggregate without such
    /// factors, and gives its former column's value.
    fn take_fixed_factor(
        &self,
        part: usize,
        (column, aggregate): &mut (Column, Aggregate),
        ranges: &Ranges,
        splitter: &mut Splitter,
    ) -> Option<(Column, Expr)> {
        let Aggregate { fold, argument, distinct: false, ty: Type::Decimal { .. } } = &*aggregate else { return None };
        let is_fixed = |factor: &Expr| self.home_of(factor, splitter) == Some(part);
        let (fixed, live): (Vec<_>, Vec<_>) = factors(argument, &is_fixed).into_iter().partition(|it| is_fixed(it));
        let [fixed, live] = [product(fixed).ok()??, product(live).ok()??];
        (!argument.can_fail() && (*fold == Fold::Sum || ranges.is_never_negative(&fixed))).then_some(())?;
        let rest = Aggregate::new(*fold, live, false).ok()?;
        let own = splitter.fresh.column(rest.ty);
        let value = product([&fixed, &own.into()]).ok()??.cast(column.ty).ok()?;
        *aggregate = rest;
        Some((std::mem::replace(column, own), value))
    }

    /// For a live right side of a left join to this region's rows: steps to the same effect, of which the first is fixed.
    pub(super) fn like_partners(
        &self,
        right: &Plan,
        on: &[Expr],
        splitter: &mut Splitter,
    ) -> Result<Option<Vec<Action>>> {
        let outputs = right.columns();
        let (compared, asked): (Columns, Columns) =
            on.iter().flat_map(Expr::columns).partition(|it| outputs.contains(it));
        let is_fixed =
            |column: &Column| self.owner(*column).is_some_and(|part| self.parts[part].nature == Nature::Fixed);
        if splitter.is_fixed(right)
            || splitter.rows(right) < splitter.cut.thresholds.shrink(PARTNERS_MIN) as f64
            || !asked.iter().all(is_fixed)
            || on.iter().any(|condition| condition.can_fail() || splitter.has_live_parameter(condition))
        {
            return Ok(None);
        }
        // The side's own columns are defined anew, to be NULL where the live work drops the partner.
        let inner = HashMap::from_iter(outputs.iter().map(|output| (*output, splitter.fresh.column(output.ty))));
        let mut join = Plan::unit().join(JoinKind::Left, right.clone(), on.to_vec());
        join.rename(&inner);
        let Plan::Join { right, on, .. } = join else { unreachable!("it was made as one") };
        let mut region = Region::of(*right, true, splitter)?;
        let part = region.largest(splitter);
        if region.parts[part].nature != Nature::Fixed || compared.iter().any(|it| region.owner(inner[it]) != Some(part))
        {
            return Ok(None);
        }
        let keys = Vec::from_iter(join_keys(&on, &Vec::from_iter(asked)).0.iter().filter_map(|key| plain(&key.right)));
        // As part of the likeness, it keeps a row without a partner from finding an outcome.
        let is_partner = name(&mut region.parts[part].plan, true.into(), &mut splitter.fresh);
        let Some(Alike { rows, mut outcomes, on: alike, later }) =
            region.alike(part, &keys, [is_partner].into(), splitter, |input, _| input)
        else {
            return Ok(None);
        };
        let is_kept = name(&mut outcomes, true.into(), &mut splitter.fresh);
        let joins =
            [(rows, on), (outcomes, alike)].map(|(right, on)| Action::Attach { kind: JoinKind::Left, right, on });
        let padded =
            Columns::from_iter(outputs).into_iter().map(|own| (own, only_if(is_kept.into(), inner[&own].into())));
        let values = later.into_iter().chain(padded).map(|(column, value)| Action::Extend(column, value));
        Ok(Some(joins.into_iter().chain(values).collect()))
    }

    /// Takes the region apart, if the `part` is `unique` in some columns and has far fewer likenesses than rows. `top` puts
    /// more on the outcomes, given the likeness, for which it needs the columns that are `read`.
    fn alike(
        mut self,
        part: usize,
        unique: &[Column],
        mut read: Columns,
        splitter: &mut Splitter,
        top: impl FnOnce(Plan, &[Column]) -> Plan,
    ) -> Option<Alike> {
        splitter.dependencies(&self.parts[part].plan).is_key(unique).then_some(())?;
        self.hoist_steps(&self.variables(), splitter);
        let mut later = vec![];
        for place in (0..self.steps.len()).rev() {
            match &self.steps[place].action {
                Action::Extend(column, value) if !read.contains(column) && !value.can_fail() => {
                    later.insert(0, (*column, value.clone()));
                    self.steps.remove(place);
                }
                action => read.extend(action.reads()),
            }
        }
        let (likeness, rows) = (Vec::from_iter(self.own_keys(part, &read)), self.parts[part].plan.clone());
        let gain = splitter.cut.thresholds.shrink(LIKENESS_GAIN) as f64;
        if likeness.is_empty()
            || likeness.iter().any(|column| column.ty.has_synonyms())
            || splitter.dependencies(&rows).is_key(&likeness)
            || rows.columns().iter().any(|column| splitter.likenesses.contains(column))
            || !is_repeatable(&rows)
            || self.expected_terms(part, &read, splitter) * gain > splitter.rows(&rows)
        {
            return None;
        }
        self.parts[part].plan = rows.clone().aggregate(likeness.clone(), vec![]);
        let (mut outcomes, mut copies) = (top(self.joined(), &likeness), HashMap::new());
        rows.walk(&mut |node| {
            copies.extend(node.defines().into_iter().map(|own| (own, splitter.fresh.column(own.ty))))
        });
        outcomes.rename(&copies);
        splitter.likenesses.extend(likeness.iter().map(|column| copies[column]));
        let on = likeness.iter().map(|column| same((*column).into(), copies[column].into())).collect();
        Some(Alike { rows, outcomes, on, later })
    }
}

fn keys_of(grouping: &mut Plan) -> &mut Vec<Column> {
    match grouping {
        Plan::Aggregate { keys, .. } => keys,
        Plan::Window { window, .. } => &mut window.partition,
        _ => unreachable!("nothing else groups"),
    }
}
