//! What a plan would cost, in about nanoseconds of one core.
//!
//! All turns on how many terms a filter leaves, and values are seldom even: one plan in 200 may have a third of the calls.
//! So a filter on a scan is not estimated. It is run on a sample of the table, which is all of a small one.
//! The sample also shows how the terms that are left lie. A twentieth of them costs as much as all, if every strip has one.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use algebra::{Distribution, JoinKind, Plan, Source, Statistics, join_keys};
use exact::{Aggregate, Column, Expr, Function, Result, Type};
use itertools::Itertools;
use keys::numbering::Keys;

use super::change::Bounds;
use super::graph::Node;
use super::join::LISTED_ROWS_MAX;
use super::runner::{Rows, Runner, distinct};
use super::survey::Survey;
use super::totals::Totals;
use crate::estimate::Estimates;
use crate::sink::CostContext;

/// The executor computes with so many neighbouring terms at once, however few of them a filter has left.
const STRIP_ROWS: usize = 32;
/// Even where neighbours are alike, it tells a share of a tenth to within a fortieth.
const SAMPLE_ROWS: u64 = 160 * STRIP_ROWS as u64;
/// For a term: to pass over it, to pick it out, and to read it.
const SEARCH_WORK: f64 = 0.1;
const PICK_WORK: f64 = 2.0;
const READ_WORK: f64 = 1.0;
/// For a row that is put in order, and for one that is written to memory and found again by its key.
const SORT_WORK: f64 = 15.0;
pub(super) const GROUP_WORK: f64 = 25.0;
/// For a row that is compared, and whose keys are written into a plan.
const LIST_WORK: f64 = 100.0;
/// For a changed group, which is merged across shards, found among the kept ones, and merged again.
pub(super) const CHANGED_GROUP_WORK: f64 = 150.0;
/// A patch must cost no more than this share of a scan, whose kernels are the quicker.
const PATCH_SHARE_MAX: f64 = 0.7;
/// So large a share of a scan is spent on finding out what has changed.
const SMALL_SHARE: f64 = 0.2;
/// Groups are kept if they turn out to be few enough. That is tried if they are thought to be so many times too many.
const OVERESTIMATE_MAX: f64 = 4.0;

/// What a plan gives and costs.
#[derive(Clone, Copy, Default)]
pub(super) struct Size {
    pub rows: f64,
    pub work: f64,
    /// Of the rows that it would have without the filters on its scans.
    pub share: f64,
    /// Further rows that are computed in vain, since they lie among its own.
    idle: f64,
    /// Whether some operator needs all of its input, so that a selective join above cannot spare any.
    is_blocked: bool,
}

impl Size {
    pub fn with_rows(self, rows: f64) -> Size {
        Size { rows, ..self }
    }
}

/// A table, and conditions on its positions.
type FilteredTable = (u32, Vec<Expr>);

pub(super) struct Meter {
    context: CostContext,
    /// These four begin as the [`Survey`]'s.
    estimates: Arc<Estimates>,
    homes: Arc<HashMap<Column, (u64, u32)>>,
    stored: Arc<HashMap<Column, (u32, usize)>>,
    sources: BTreeMap<u32, Arc<Statistics>>,
    samples: BTreeMap<u32, Arc<Rows>>,
    shares: RefCell<HashMap<FilteredTable, [f64; 2]>>,
    /// How many values a small table has at a position.
    counted: RefCell<BTreeMap<(u32, usize), f64>>,
}

/// So few rows that no way around them can pay.
pub(super) fn few_rows(context: CostContext) -> f64 {
    context.long_scan_terms as f64 / 250.0
}

impl Meter {
    pub fn new(survey: &Survey, context: CostContext) -> Meter {
        let Survey { estimates, homes, stored, sources } = survey.clone();
        let (samples, shares, counted) = Default::default();
        Meter { context, estimates, homes, stored, sources, samples, shares, counted }
    }

    pub async fn take_samples(&mut self, runner: &mut dyn Runner) -> Result<()> {
        for id in self.sources.keys() {
            self.samples.insert(*id, runner.sample(*id, SAMPLE_ROWS).await?);
        }
        Ok(())
    }

    pub fn add_source(&mut self, id: u32, statistics: Statistics) {
        self.sources.insert(id, Arc::new(statistics));
    }

    pub fn add_rows(&mut self, id: u32, rows: Rows) {
        self.samples.extend((rows.count as u64 <= SAMPLE_ROWS).then(|| (id, Arc::new(rows))));
    }

    /// What it costs to run any plan.
    fn round(&self) -> f64 {
        self.context.long_scan_terms as f64 * 0.25
    }

    /// Whether so much work is simply done.
    pub fn is_light(&self, work: f64) -> bool {
        work < 16.0 * self.round()
    }

    /// Whether a plan is over so soon that it need not wait for scans.
    pub fn is_interactive(&self, plan: &Plan) -> bool {
        self.size(plan).work < 32.0 * self.round()
    }

    /// Whether rows of this size, removed and added together, leave too little of a plan's for any patch.
    pub fn is_nearly_all(&self, changed: Size, plan: &Plan) -> bool {
        self.discounted(changed.rows + changed.idle) > 2.0 * PATCH_SHARE_MAX * self.size(plan).rows
    }

    /// Those of some keys of which these changed rows leave most values alone, and how many combinations they have.
    pub fn telling_keys(&self, keys: &[Column], changed: Size, bounds: &Bounds) -> Option<(Vec<Column>, f64)> {
        // A condition on a customer's plan picks customers, and one on a call's kind picks calls, of which each has many.
        let picked_from = |condition: &Expr, key: Column| {
            let is_finer = condition.columns().into_iter().any(|read| self.varies_within(key, read));
            self.estimates
                .expr(condition)
                .origin
                .filter(|_| !is_finer)
                .map_or(f64::INFINITY, |origin| origin.rows as f64)
        };
        let with_values = |key: &Column| {
            let coarsest =
                |list: &Vec<Expr>| list.iter().map(|own| picked_from(own, *key)).fold(f64::INFINITY, f64::min);
            let picked = changed.rows.min(changed.share * bounds.lists().iter().map(coarsest).fold(1.0, f64::max));
            let all = self.groups(&[*key]);
            let values = picked.max(changed.share * all).min(changed.rows);
            (self.discounted(values) <= all * PATCH_SHARE_MAX / 2.0 && !key.ty.has_synonyms())
                .then_some((*key, values, all))
        };
        let keys = Vec::from_iter(keys.iter().unique().filter_map(with_values));
        let &(finest, values, _) = keys.iter().max_by(|(.., a), (.., b)| a.total_cmp(b))?;
        Some(match changed.rows <= SAMPLE_ROWS as f64 {
            true => (keys.into_iter().map(|(key, ..)| key).collect(), changed.rows),
            false => (vec![finest], values),
        })
    }

    /// Whether a sample shows that rows with one value of the key can differ in the other column.
    fn varies_within(&self, key: Column, other: Column) -> bool {
        let (Some((id, key)), Some((same_id, other))) = (self.stored.get(&key), self.stored.get(&other)) else {
            return false;
        };
        let Some(sample) = self.samples.get(id).filter(|sample| id == same_id && sample.count > 0) else {
            return false;
        };
        let mut keys = Keys::new(sample.count);
        let [alone, together] = [key, other].map(|position| {
            keys.push_vector(&sample.columns[*position]);
            keys.number().firsts.len()
        });
        alone < together
    }

    /// Whether some filter has picked terms of a long table that lie among far more others.
    pub fn has_met_scatter(&self) -> bool {
        self.shares.borrow().iter().any(|((id, _), [share, touched])| {
            *touched > 2.0 * share && (touched - share) * self.sources[id].rows as f64 > self.round()
        })
    }

    pub fn is_tiny(&self, size: Size) -> bool {
        size.rows < few_rows(self.context) && size.work < self.round()
    }

    pub fn is_tiny_join(&self, join: &Plan, sides: &[Node]) -> bool {
        let Plan::Join { kind, on, .. } = join else { unreachable!("it is a join") };
        self.is_tiny(self.join(*kind, &sides[0].now, &sides[1].now, on))
    }

    /// Whether a patch is worth making in place of the `whole`. As thresholds shrink, any is.
    pub fn is_cheaper(&self, patch: f64, whole: f64) -> bool {
        self.discounted(patch + 6.0 * self.round()) <= whole * PATCH_SHARE_MAX
    }

    pub fn is_small_part(&self, part: f64, whole: f64) -> bool {
        self.is_light(part) || part < whole * SMALL_SHARE
    }

    /// Whether to fetch these rows and write their keys into a plan.
    pub fn is_worth_listing(&self, size: Size, at_stake: f64) -> bool {
        size.rows <= LISTED_ROWS_MAX as f64
            && self.discounted(size.work + size.rows * LIST_WORK + self.round()) <= at_stake * SMALL_SHARE
    }

    /// Whether to fetch these rows, rather than compute them twice.
    pub fn is_worth_holding(&self, size: Size) -> bool {
        self.may_be_few(size.rows) && self.discounted(size.rows * GROUP_WORK / 2.0 + 4.0 * self.round()) <= size.work
    }

    /// Whether to merge changes into all the kept totals, rather than find those that they touch.
    pub fn is_merged_whole(&self, kept: u64, changes: u64) -> bool {
        kept as f64 <= few_rows(self.context) / 4.0 + 8.0 * changes as f64
    }

    /// Whether to list the keys of so many rows, rather than join them to a plan's.
    pub fn are_few_of_many(&self, rows: usize, plan: &Plan) -> bool {
        self.discounted(rows as f64 * LIST_WORK + self.round() / 4.0) < self.size(plan).rows * GROUP_WORK
    }

    fn may_be_few(&self, rows: f64) -> bool {
        rows <= self.context.merge_limit_terms as f64 * OVERESTIMATE_MAX
    }

    fn discounted(&self, work: f64) -> f64 {
        work * self.context.thresholds.shrink(10_000_u64) as f64 / 10_000.0
    }

    /// What each scenario would spend on the totals of these rows, at least. None if they are too many to keep.
    pub fn work_of_keeping(&self, totals: &Totals, rows: &Plan) -> Option<f64> {
        let groups = self.totals(totals, &totals.keys).min(self.size(rows).rows);
        self.may_be_few(groups).then_some(groups / OVERESTIMATE_MAX * GROUP_WORK)
    }

    /// The same for their slices `by` further columns, of which a scenario reads only some.
    pub fn work_of_slices(&self, totals: &Totals, by: &[Column], rows: &Plan) -> Option<f64> {
        let slices = self.totals(totals, &[&totals.keys, by].concat());
        (self.may_be_few(slices) && self.is_far_fewer(slices / OVERESTIMATE_MAX, rows)).then_some(slices * READ_WORK)
    }

    /// Whether so many slices are read in far less time than the plan's rows.
    pub fn is_far_fewer(&self, slices: f64, rows: &Plan) -> bool {
        self.discounted(slices) <= self.size(rows).rows * SMALL_SHARE / 2.0
    }

    /// About how many the totals would be, with these for their own keys.
    fn totals(&self, totals: &Totals, keys: &[Column]) -> f64 {
        let is_places =
            |value: &Expr| value.contains(&|part| matches!(part, Expr::Call { function: Function::Scale, .. }));
        let values = |value: &Expr| if is_places(value) { 2.0 } else { self.estimates.expr(value).distinct };
        self.groups(keys) * totals.hidden.iter().map(|(_, value)| values(value)).product::<f64>()
    }

    pub fn work_of_summing<'p>(
        &self,
        parts: impl IntoIterator<Item = &'p Plan>,
        hidden: &[(Column, Expr)],
        measures: &[(Column, Aggregate)],
    ) -> f64 {
        let size = self.total(parts);
        let keys: f64 = hidden.iter().map(|(_, value)| READ_WORK + weight(value)).sum();
        size.work + size.rows * (keys + weight_of_all(measures))
    }

    /// At most about how many combinations these keys take.
    pub fn groups(&self, keys: &[Column]) -> f64 {
        let by_home = keys.iter().copied().into_group_map_by(|key| self.homes.get(key));
        let of_home = |(home, keys): (Option<&(u64, u32)>, _)| {
            self.estimates.combinations(keys).min(home.map_or(f64::INFINITY, |(rows, _)| (*rows).max(1) as f64))
        };
        by_home.into_iter().map(of_home).product::<f64>().min(self.estimates.combinations(keys.iter().copied()))
    }

    /// The rows of the largest table behind these columns. It is the same for every scenario, and on every node.
    pub fn rows_at_most(&self, columns: &[Column]) -> f64 {
        columns.iter().filter_map(|column| self.homes.get(column)).max().map_or(0.0, |(rows, _)| *rows as f64)
    }

    /// Those of some lists, each of so many values of a key, that leave out some of its values. The narrowest comes first.
    pub fn telling<T>(&self, lists: Vec<T>, key_and_count: impl Fn(&T) -> (Expr, usize)) -> Vec<T> {
        let share = |list: &T| {
            let (key, count) = key_and_count(list);
            count as f64 / self.estimates.expr(&key).distinct
        };
        let shares =
            lists.into_iter().map(|list| (share(&list), list)).filter(|(share, _)| self.discounted(*share) < 1.0);
        shares.sorted_by(|(a, _), (b, _)| a.total_cmp(b)).map(|(_, list)| list).collect()
    }

    pub fn total<'p>(&self, plans: impl IntoIterator<Item = &'p Plan>) -> Size {
        plans.into_iter().map(|plan| self.size(plan)).fold(Size::default(), |all, own| Size {
            rows: all.rows + own.rows,
            work: all.work + own.work,
            share: if own.rows >= all.rows { own.share } else { all.share },
            idle: all.idle + own.idle,
            is_blocked: all.is_blocked || own.is_blocked,
        })
    }

    pub fn size(&self, plan: &Plan) -> Size {
        let whole = |rows: f64| Size { rows, work: rows * READ_WORK, share: 1.0, idle: 0.0, is_blocked: false };
        let input = match plan {
            Plan::Scan { source: Source::Terms(id), .. } if let Some(table) = self.sources.get(id) => {
                return whole(table.rows as f64);
            }
            Plan::Scan { .. } => return whole(1.0),
            Plan::Values { rows, .. } => return whole(rows.len() as f64),
            Plan::Union { inputs, .. } => return self.total(inputs),
            Plan::Join { kind, left, right, on } => return self.join(*kind, left, right, on),
            _ => self.total(plan.each_input()),
        };
        let with = |work_a_row: f64| Size { work: input.work + (input.rows + input.idle) * work_a_row, ..input };
        let computing = || plan.exprs().into_iter().map(weight).sum::<f64>();
        match plan {
            Plan::Filter { input: scan, conditions }
                if let Plan::Scan { source: Source::Terms(id), columns } = &**scan
                    && let Some(table) = self.sources.get(id) =>
            {
                let [share, touched] = self.shares(*id, columns, conditions);
                let work_a_row =
                    SEARCH_WORK * (1.0 + computing()) + touched * READ_WORK + (touched - share) * PICK_WORK;
                let idle = input.rows * (touched - share);
                let opening = if table.distribution == Distribution::Replicated { 0.0 } else { self.round() };
                Size { rows: input.rows * share, work: opening + input.rows * work_a_row, share, idle, ..input }
            }
            Plan::Aggregate { keys, aggregates, .. } => {
                let rows = if keys.is_empty() { 1.0 } else { self.groups(keys).min(input.rows) };
                // More groups than can be kept come in order, and need no table.
                let grouping = rows * if self.may_be_few(rows / input.share) { GROUP_WORK } else { GROUP_WORK / 4.0 };
                Size {
                    rows,
                    work: with(weight_of_all(aggregates)).work + grouping,
                    idle: 0.0,
                    is_blocked: true,
                    ..input
                }
            }
            Plan::Window { .. } | Plan::Sort { .. } => {
                Size { work: input.work + input.rows * (SORT_WORK + computing()), idle: 0.0, is_blocked: true, ..input }
            }
            _ => with(computing()),
        }
    }

    fn join(&self, kind: JoinKind, left: &Plan, right: &Plan, on: &[Expr]) -> Size {
        let (ours, theirs) = (self.size(left), self.size(right));
        let (keys, rest) = join_keys(on, &right.columns());
        let keys = Vec::from_iter(keys.iter().flat_map(|key| key.left.columns()));
        let partners = match keys.is_empty() {
            true => theirs.rows,
            false => (theirs.rows / theirs.share / self.values(right, &keys)).clamp(1.0, theirs.rows.max(1.0)).max(1.0),
        };
        let is_selective =
            matches!(kind, JoinKind::Inner | JoinKind::Semi) && !keys.is_empty() && theirs.share < ours.share;
        let passing = if is_selective { theirs.share / ours.share } else { 1.0 };
        let pairs = ours.rows * passing * partners;
        let rows = match kind {
            _ if kind.is_existence_test() => ours.rows * passing,
            // Between one band of many and all of them.
            _ if !rest.is_empty() => pairs / partners.max(1.0).sqrt(),
            JoinKind::Inner => pairs,
            _ => pairs.max(ours.rows),
        };
        let reading = ours.work * if ours.is_blocked { 1.0 } else { (passing + SMALL_SHARE).min(1.0) };
        let building = theirs.work + theirs.rows * PICK_WORK * 2.0;
        // Most of the other partners are ruled out for many terms at once.
        let tested = (ours.rows + ours.idle) * passing * partners.powf(if rest.is_empty() { 1.0 } else { 0.75 });
        let work = reading + building + tested * (READ_WORK + rest.iter().map(weight).sum::<f64>());
        let idle = ours.idle * rows / ours.rows.max(1.0);
        Size { rows, work, idle, share: ours.share * passing, is_blocked: ours.is_blocked }
    }

    /// How many different keys a side of a join has.
    fn values(&self, side: &Plan, keys: &[Column]) -> f64 {
        match side {
            Plan::Scan { source: Source::Terms(id), columns }
                if let Some(rows) =
                    self.samples.get(id).filter(|rows| rows.count as u64 == self.sources[id].rows.max(1)) =>
            {
                let own = columns.iter().filter(|(_, column)| keys.contains(column));
                let mut counted = self.counted.borrow_mut();
                own.map(|(at, _)| *counted.entry((*id, *at)).or_insert_with(|| distinct(&rows.columns[*at]).len as f64))
                    .product()
            }
            _ => self.groups(keys),
        }
    }

    /// The share of a table's rows that meet the conditions on these columns, and that of its strips which have one.
    fn shares(&self, id: u32, columns: &[(usize, Column)], conditions: &[Expr]) -> [f64; 2] {
        let by_position = |part: &Expr| {
            let (position, column) = columns.iter().find(|(_, column)| *part == (*column).into())?;
            Some(Column { id: *position as u32, ..*column }.into())
        };
        let conditions =
            conditions.iter().cloned().update(|own| own.replace(&mut |part| by_position(part))).collect_vec();
        let table = &self.sources[&id];
        let if_even = |condition: &Expr| match (condition, condition.args()) {
            (Expr::Call { function: Function::In(members), .. }, [Expr::Column(column)]) => {
                members.len() as f64 / table.columns[column.id as usize].distinct.max(1) as f64
            }
            (Expr::Call { function: Function::Among(roster), .. }, _) => roster.found_share(),
            (Expr::Call { function: Function::Equal, .. }, [Expr::Column(column), Expr::Literal(..)]) => {
                1.0 / table.columns[column.id as usize].distinct.max(1) as f64
            }
            _ => 1.0,
        };
        let if_even = conditions.iter().map(if_even).fold(1.0, f64::min);
        let Some(sample) = self.samples.get(&id).filter(|sample| sample.count > 0) else { return [if_even; 2] };
        *self.shares.borrow_mut().entry((id, conditions)).or_insert_with_key(|(_, conditions)| {
            let mut all = Expr::all(conditions.clone());
            all.replace(&mut |part| match part {
                Expr::Call { function: Function::Among(roster), args, .. } => Some(roster.likeness(args[0].clone())),
                _ => None,
            });
            let truths = all.evaluate(sample.count, &|own| sample.columns[own.id as usize].clone());
            let Ok(truths) = truths.map(|truths| truths.truths()) else { return [1.0; 2] };
            let strips = truths.set_indices().map(|row| row / STRIP_ROWS).dedup().count();
            match truths.count_set_bits() {
                // Too few for the sample to have one.
                0 => [if_even.min(2.0 / sample.count as f64); 2],
                passing => {
                    [passing, sample.count.min(strips * STRIP_ROWS)].map(|rows| rows as f64 / sample.count as f64)
                }
            }
        })
    }
}

/// What an expression costs for one row.
fn weight(expr: &Expr) -> f64 {
    let Expr::Call { function, args, ty } = expr else { return 0.0 };
    let own = match function {
        // Mostly they are known for a whole column at once.
        Function::IsNull | Function::Not | Function::And | Function::Cast => 0.0,
        _ if function.is_transcendental() => 100.0,
        Function::Divide if *ty == Type::Numeric => 5.0,
        _ if matches!(ty, Type::Numeric | Type::Text) => 1.5,
        Function::Round | Function::Divide | Function::Modulo => 1.5,
        _ => 0.4,
    };
    own + args.iter().map(weight).sum::<f64>()
}

fn weight_of_all(aggregates: &[(Column, Aggregate)]) -> f64 {
    let own = |aggregate: &Aggregate| match aggregate.fold {
        _ if aggregate.distinct => SORT_WORK,
        exact::Fold::Count => 0.1,
        _ => 0.5,
    };
    aggregates.iter().map(|(_, aggregate)| own(aggregate) + weight(&aggregate.argument)).sum::<f64>() + READ_WORK
}
