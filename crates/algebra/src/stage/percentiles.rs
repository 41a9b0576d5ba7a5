//! Percentiles of large groups, without bringing their values to one node.
//!
//! The rows are read three times, and each time only a few are gathered:
//!
//! 1. They are counted by *bucket*: a value's sign, magnitude and first two digits. That tells which buckets may hold a percentile.
//! 2. The values in those are counted one by one. All others between two such buckets count as copies of the least among them,
//!    which leaves every rank where it was. The percentiles of those counted values are the true ones.
//! 3. Each row is joined to its partition's percentiles.

use std::collections::HashMap;

use exact::{Aggregate, Column, Expr, Fold, Function, OrderedSet, Result, Type, WindowCall, WindowFunction};

use super::{Planner, is_steady};
use crate::build::{is_null, name, not, only_if, same};
use crate::estimate::Estimate;
use crate::{Fresh, JoinKind, Plan, SortKey, Window, estimate_rows};

/// Fewer rows are sorted on one node in about the time that two more rounds take.
const ROWS_MIN: f64 = 1_000_000.0;
/// A smaller partition has hardly more rows than buckets.
const PARTITION_ROWS_MIN: u64 = 2000;
const PARTITIONS_MAX: f64 = 2000.0;
/// A row of a table costs the rounds as much as so many cost to gather and sort. A circuit's costs as much as one.
const SORTED_ROWS_A_READ: u64 = 4;

/// The powers of ten below which values have buckets of their own.
const MAGNITUDES: std::ops::RangeInclusive<i32> = -4..=12;
const BUCKETS_A_MAGNITUDE: i64 = 100;
/// The ranks that a percentile reads lie no further from its share of the rows.
const RANKS_SLACK: i64 = 3;

/// A window that has nothing but percentiles of a number, at constant fractions.
pub(super) struct Percentiles<'a> {
    window: &'a Window,
    order: SortKey,
    fractions: Vec<f64>,
}

/// The rows whose value is not NULL, under new names.
struct Bucketed {
    plan: Plan,
    partition: Vec<Column>,
    value: Column,
    bucket: Column,
}

impl<'a> Percentiles<'a> {
    pub fn of(window: &'a Window) -> Option<Percentiles<'a>> {
        use OrderedSet::{PercentileCont, PercentileDisc};
        let (&[order], []) = (&window.order[..], &window.tie_breakers[..]) else { return None };
        let fraction = |(_, call): &(Column, WindowCall)| match (call.function, &call.arguments[..]) {
            (WindowFunction::OrderedSet(PercentileDisc | PercentileCont), [value, fraction])
                if *value == order.column.into() =>
            {
                let fraction = fraction.clone().cast(Type::Float8).and_then(Expr::simplify).ok()?;
                fraction.literal()?.to_float().filter(|own| (0.0..=1.0).contains(own))
            }
            _ => None,
        };
        let fractions = window.calls.iter().map(fraction).collect::<Option<_>>()?;
        order.column.ty.is_number().then_some(Percentiles { window, order, fractions })
    }

    fn bucketed(&self, rows: &Plan, fresh: &mut Fresh) -> Result<Bucketed> {
        let mut read = self.window.partition.clone();
        read.extend((!read.contains(&self.order.column)).then_some(self.order.column));
        let copy = crate::prune(rows.clone().keep(read.clone())).renumbered(fresh);
        let names: HashMap<Column, Column> = read.into_iter().zip(copy.columns()).collect();
        let value = names[&self.order.column];
        let mut plan = copy.filter(vec![not(is_null(value.into()))]);
        let bucket = bucket_of(value, &mut plan, fresh)?;
        Ok(Bucketed { plan, partition: self.window.partition.iter().map(|key| names[key]).collect(), value, bucket })
    }

    /// For each partition, the first and the last bucket in which each percentile may lie.
    fn ranges(&self, Bucketed { plan, partition, bucket, .. }: Bucketed, fresh: &mut Fresh) -> Result<Plan> {
        let count = fresh.column(Type::Int8);
        let mut plan = plan.aggregate([&partition[..], &[bucket]].concat(), vec![(count, Aggregate::count_rows())]);
        let ty = Aggregate::new(Fold::Sum, count.into(), false)?.ty;
        let [so_far, all] = [vec![SortKey { column: bucket, ..self.order }], vec![]].map(|order| {
            let (function, sum) = (WindowFunction::Fold(Fold::Sum), fresh.column(ty));
            let calls =
                vec![(sum, WindowCall { function, arguments: vec![count.into()], frame: Default::default(), ty })];
            plan = plan.take().window(Window { partition: partition.clone(), order, tie_breakers: vec![], calls });
            Expr::from(sum)
        });
        let mut ends = vec![];
        for fraction in &self.fractions {
            let rank = call(Function::Multiply, all.clone(), Expr::number(&format!("{fraction:.15}"))?)?;
            let beyond = call(Function::Subtract, so_far.clone(), rank)?;
            let before = call(Function::Subtract, beyond.clone(), count.into())?;
            let may_hold = Expr::all([
                call(Function::GreaterOrEqual, beyond, Expr::integer(-RANKS_SLACK))?,
                call(Function::LessOrEqual, before, Expr::integer(RANKS_SLACK))?,
            ]);
            for fold in [Fold::Min, Fold::Max] {
                ends.push((
                    fresh.column(bucket.ty),
                    Aggregate::new(fold, only_if(may_hold.clone(), bucket.into()), false)?,
                ));
            }
        }
        Ok(plan.aggregate(partition, ends))
    }

    /// Each partition's percentiles, under the window's names for them. Also gives the key by which its values are counted.
    fn found(&self, rows: Bucketed, ranges: Plan, fresh: &mut Fresh) -> Result<(Plan, Column)> {
        let Bucketed { plan, partition, value, bucket } = rows;
        let (mut stretch, mut is_open) = (Expr::integer(0), vec![]);
        for ends in ranges.columns()[partition.len()..].chunks(2) {
            let from_first = call(Function::GreaterOrEqual, bucket.into(), ends[0].into())?;
            let past_last = call(Function::Greater, bucket.into(), ends[1].into())?;
            is_open.push(Expr::all([from_first.clone(), not(past_last.clone())]));
            for is_past in [from_first, past_last] {
                stretch = call(Function::Add, stretch, is_past.cast(Type::Int4)?)?;
            }
        }
        let mut plan = by_partition(plan, &partition, JoinKind::Inner, ranges);
        let keys = [stretch, only_if(Expr::any(is_open), value.into())].map(|key| name(&mut plan, key, fresh));
        let [least, count] = [value.ty, Type::Int8].map(|ty| fresh.column(ty));
        let counted = vec![(least, Aggregate::new(Fold::Min, value.into(), false)?), (count, Aggregate::count_rows())];
        let (mut calls, mut results) = (vec![], vec![]);
        for (column, own) in &self.window.calls {
            let (result, arguments) =
                (fresh.column(column.ty), vec![least.into(), own.arguments[1].clone(), count.into()]);
            calls.push((result, WindowCall { arguments, ..own.clone() }));
            results.push((*column, Aggregate::new(Fold::Min, result.into(), false)?));
        }
        let order = vec![SortKey { column: least, ..self.order }];
        let window = Window { partition: partition.clone(), order, tie_breakers: vec![], calls };
        let counted = plan.aggregate([&partition[..], &keys].concat(), counted);
        Ok((counted.window(window).aggregate(partition, results), keys[0]))
    }
}

impl Planner<'_> {
    /// Whether the rounds cost less than to sort the rows where a partition's meet, and are sure to read the same rows each time.
    pub(super) fn pays_to_narrow(&self, rows: &Plan, window: &Window) -> bool {
        let (estimate, mut scanned, mut has_limit) = (Estimate::of(rows, self.sources), 0.0, false);
        rows.walk(&mut |operator| match operator {
            Plan::Scan { .. } => scanned += estimate_rows(operator, self.sources),
            Plan::Limit { .. } => has_limit = true,
            _ => {}
        });
        let partitions: f64 = window.partition.iter().map(|key| estimate.distinct(&(*key).into())).product();
        let cost = if self.is_open { 1 } else { self.thresholds.shrink(SORTED_ROWS_A_READ) };
        estimate.rows > self.gather_rows_max.min(ROWS_MIN)
            && partitions <= PARTITIONS_MAX
            && partitions * self.thresholds.shrink(PARTITION_ROWS_MIN) as f64 <= estimate.rows
            && (scanned + estimate.rows) * cost as f64 / self.nodes < estimate.rows
            && !has_limit
            && is_steady(rows)
    }

    /// The rows with their percentiles.
    pub(super) fn narrowed(&mut self, rows: &Plan, percentiles: &Percentiles) -> Result<Plan> {
        let fresh = &mut self.fresh;
        let (first, second) = (percentiles.bucketed(rows, fresh)?, percentiles.bucketed(rows, fresh)?);
        self.keys_of_few_groups.insert(first.bucket);
        let ranges = percentiles.ranges(first, fresh)?;
        let (found, key) = percentiles.found(second, ranges, fresh)?;
        self.keys_of_few_groups.insert(key);
        Ok(by_partition(rows.clone(), &percentiles.window.partition, JoinKind::Left, found))
    }
}

fn call(function: Function, a: Expr, b: Expr) -> Result<Expr> {
    Expr::call(function, vec![a, b])
}

/// The first columns of `right` are its partitions' keys.
fn by_partition(left: Plan, partition: &[Column], kind: JoinKind, right: Plan) -> Plan {
    let on = partition.iter().zip(right.columns()).map(|(own, other)| same((*own).into(), other.into())).collect();
    left.join(kind, right, on)
}

/// An integer that never falls as the value rises.
fn bucket_of(value: Column, plan: &mut Plan, fresh: &mut Fresh) -> Result<Column> {
    let most = 10_i64.pow(*MAGNITUDES.end() as u32) - 1;
    let within =
        call(Function::Greatest, call(Function::Least, value.into(), Expr::integer(most))?, Expr::integer(-most))?;
    let within = name(plan, within, fresh);
    let size = name(plan, Expr::call(Function::Abs, vec![within.into()])?, fresh);
    let factor_type = Type::decimal(Some(17), *MAGNITUDES.end() as u16 - 2);
    let (mut factors, mut firsts) = (vec![], vec![]);
    for (magnitude, place) in MAGNITUDES.zip(0..) {
        let is_below = call(Function::Less, size.into(), Expr::number(&format!("1e{magnitude}"))?)?;
        let is_below = (magnitude < *MAGNITUDES.end()).then_some(is_below);
        let factor = Expr::number(&format!("1e{}", 2 - magnitude))?.cast(factor_type)?;
        factors.extend(is_below.clone().into_iter().chain([factor]));
        firsts.extend(is_below.into_iter().chain([Expr::integer(place * BUCKETS_A_MAGNITUDE)]));
    }
    let scaled = call(Function::Multiply, size.into(), Expr::call(Function::Case, factors)?)?;
    let digits = Expr::call(Function::Floor, vec![scaled])?.cast(Type::Int4)?;
    let unsigned = name(plan, call(Function::Add, Expr::call(Function::Case, firsts)?, digits)?.simplify()?, fresh);
    let is_negative = call(Function::Less, within.into(), Expr::integer(0))?;
    let negated = Expr::call(Function::Negate, vec![unsigned.into()])?;
    Ok(name(plan, Expr::call(Function::Case, vec![is_negative, negated, unsigned.into()])?.simplify()?, fresh))
}
