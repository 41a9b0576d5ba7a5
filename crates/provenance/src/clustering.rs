//! The order in which terms lie.
//!
//! Terms lie in sorted *runs*, so that a scenario streams them with no hash table or sort, and can skip the runs that it
//! does not change. If the residual has a window, or an aggregate with many groups, a run is one of its partitions or
//! groups. Otherwise a run is the terms that the next level sums up into one: those that agree on the group and on the
//! variables of all tables but the largest. In a level for one shape of scenario, the columns that it picks its rows by come before those.
//!
//! If such partitions or groups span shards, every scenario would have to bring them together. The terms are moved once
//! instead, as they are stored.

use std::collections::{BTreeMap, BTreeSet};

use algebra::{Plan, Source};
use exact::{Column, Expr, Function};
use itertools::Itertools;

use crate::classes::parameters_in;
use crate::estimate::{ColumnEstimate, combinations};
use crate::sink::CostContext;
use crate::unique::plain;

/// An aggregate with more groups than this outgrows the cache, unless its terms come a group at a time.
pub(crate) const CACHED_GROUPS_MAX: u64 = 10_000;
/// Terms are moved for an aggregate whose shards would otherwise send one partial result for so many of them, or fewer.
const TERMS_A_PARTIAL_MAX: f64 = 8.0;
/// A key spreads terms evenly enough if it has so many values for each shard.
const HOME_VALUES_MIN: u64 = 32;

/// Columns that pick rows lead the runs only if a shard has so many terms for each of their values.
const PICKED_TERMS_MIN: u64 = 4;
/// The same for those that only may.
const LIKELY_PICKED_TERMS_MIN: u64 = 256;

/// How a table of terms had best be laid out, by the positions of its columns. Only speed and size depend on it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Clustering {
    /// Columns that vary together: table by table those that coarser levels keep, and then the largest one's variables.
    pub dimensions: Vec<Vec<usize>>,
    /// The keys by which the terms are sorted.
    pub runs: Vec<usize>,
    /// The terms should lie in shards by one of these, and had best be moved by the first. Without any, they stay.
    pub homes: Vec<usize>,
}

/// Where the stored columns are in the rows of some operator above their scan.
type Positions = BTreeMap<Column, usize>;

impl Clustering {
    /// For rows that are only ever read whole.
    pub(crate) fn all_together(width: usize) -> Clustering {
        Clustering { dimensions: vec![(0..width).collect()], ..Clustering::default() }
    }

    /// For the table of terms `id`, which has these columns, as a residual reads it.
    pub(crate) fn of(id: u32, columns: &[ColumnEstimate], residual: &Plan, cached_groups_max: u64) -> Clustering {
        Clustering::with_picks(id, columns, residual, cached_groups_max).0
    }

    /// The same for so many `terms`, but sorted first by the columns that a change picks them by. None if that cannot pay.
    pub(crate) fn by_picks(
        id: u32,
        columns: &[ColumnEstimate],
        terms: u64,
        residual: &Plan,
        context: CostContext,
    ) -> Option<Clustering> {
        let (mut clustering, mut both) =
            Clustering::with_picks(id, columns, residual, context.thresholds.shrink(CACHED_GROUPS_MAX));
        both.iter_mut().for_each(|own| own.retain(|at| columns[*at].distinct > 1.0 && columns[*at].origin.is_some()));
        let terms_min = |picks: &[usize], each: u64| {
            let values = combinations(picks.iter().unique().map(|at| &columns[*at]));
            (values * context.thresholds.shrink(each * context.partitions) as f64) as u64
        };
        let [mut picks, mut likely] = both;
        likely.sort_by_key(|at| columns[*at].distinct as u64);
        for at in likely {
            picks.push(at);
            if terms_min(&picks, LIKELY_PICKED_TERMS_MIN) > terms {
                picks.pop();
            }
        }
        picks.sort_by_key(|at| columns[*at].origin);
        clustering.runs = picks.iter().chain(&clustering.runs).copied().unique().collect();
        (!picks.is_empty() && terms >= context.long_scan_terms.max(terms_min(&picks, PICKED_TERMS_MIN)))
            .then_some(clustering)
    }

    /// Also gives the columns that statements only read, and then others by which a change may pick: the codes that they set, and
    /// those that meet an edited table. There are none if a window or an aggregate needs the runs for itself.
    fn with_picks(
        id: u32,
        columns: &[ColumnEstimate],
        residual: &Plan,
        cached_groups_max: u64,
    ) -> (Clustering, [Vec<usize>; 2]) {
        let mut path = path_from(id, residual).unwrap_or_default().into_iter();
        let Some(mut below @ Plan::Scan { columns: scanned, .. }) = path.next() else { return Default::default() };
        let mut positions: Positions = scanned.iter().map(|(position, column)| (*column, *position)).collect();
        let mut varying = BTreeSet::new();
        let mut keys = BTreeSet::new();
        // The stored moments that days, months and the like are made of.
        let mut periods = Positions::new();
        let (mut runs, mut picks, mut likely) = (vec![], vec![], vec![]);
        for operator in path {
            let stored = |read: &mut dyn Iterator<Item = Column>| -> Vec<usize> {
                read.filter_map(|column| positions.get(&column).copied()).collect()
            };
            // The key with the most values leads, since the others then only order its few terms.
            let finest_first = |mut keys: Vec<usize>| {
                keys.sort_by(|a, b| columns[*b].distinct.total_cmp(&columns[*a].distinct));
                keys
            };
            match operator {
                Plan::Vary { vary, .. } => {
                    varying.extend(stored(&mut vary.reads()));
                    let unset = vary.before.iter().filter(|(at, _)| vary.after.iter().all(|(set, _)| set != at));
                    picks.extend(stored(&mut unset.map(|(_, column)| *column)));
                    likely.extend(stored(&mut vary.reads().filter(|column| !column.ty.is_numeric())));
                }
                Plan::Aggregate { keys: own, aggregates, .. } => {
                    let moment = own.iter().find_map(|key| periods.get(key));
                    let own = stored(&mut own.iter().copied().chain(counted(aggregates)));
                    keys.extend(&own);
                    if runs.is_empty() && combinations(own.iter().map(|at| &columns[*at])) > cached_groups_max as f64 {
                        runs = finest_first(own);
                        runs.extend(moment);
                    }
                }
                Plan::Extend {
                    column,
                    value: Expr::Call { function: Function::Cast | Function::DateTrunc, args, ty },
                    ..
                } if let Some(Expr::Column(moment)) =
                    args.last().filter(|arg| ty.is_moment() && arg.ty().is_moment()) =>
                {
                    periods.extend(positions.get(moment).or(periods.get(moment)).map(|position| (*column, *position)));
                }
                Plan::Window { window, .. } if runs.is_empty() => {
                    runs = finest_first(stored(&mut window.partition.iter().copied()));
                    keys.extend(&runs);
                    runs.extend(stored(&mut window.order.iter().chain(&window.tie_breakers).map(|key| key.column)));
                }
                Plan::Filter { conditions, .. } | Plan::Join { on: conditions, .. } => {
                    if operator.inputs().into_iter().any(|side| !std::ptr::eq(side, below) && side.contains(&is_edit)) {
                        likely.extend(stored(&mut operator.reads().into_iter()));
                    }
                    for condition in conditions {
                        let read = if parameters_in(condition).is_empty() { &mut keys } else { &mut varying };
                        read.extend(stored(&mut condition.columns().into_iter()));
                    }
                }
                _ => {}
            }
            follow_aliases(operator, &mut positions);
            below = operator;
        }

        let largest = columns.iter().map(|column| column.origin).max().flatten();
        let mut outer = BTreeMap::<_, Vec<usize>>::new();
        let mut inner = vec![];
        for (position, _) in scanned {
            match columns[*position].origin {
                None => {}
                origin if origin == largest && varying.contains(position) && !runs.contains(position) => {
                    inner.push(*position)
                }
                origin if origin != largest || keys.contains(position) => {
                    outer.entry(origin).or_default().push(*position)
                }
                _ => {}
            }
        }
        let mut outer: Vec<_> = outer.into_values().collect();
        // The largest dimension leads, since it is the dearest to look up in.
        outer.sort_by_key(|own| std::cmp::Reverse(own.iter().map(|at| columns[*at].distinct as u64).max()));
        if runs.is_empty() {
            runs = outer.concat();
        } else {
            (picks, likely) = Default::default();
        }
        let mut seen = BTreeSet::new();
        runs.retain(|position| seen.insert(*position));
        (Clustering { dimensions: [outer, vec![inner]].concat(), runs, homes: vec![] }, [picks, likely])
    }
}

fn is_edit(operator: &Plan) -> bool {
    matches!(operator, Plan::Vary { .. } | Plan::Scan { source: Source::Inserted(_), .. })
}

/// The [`Clustering::homes`] of about so many `terms`: the keys of the first window or aggregate that reads them.
pub(crate) fn homes(
    id: u32,
    columns: &[ColumnEstimate],
    terms: u64,
    residual: &Plan,
    context: CostContext,
) -> Vec<usize> {
    let mut path = path_from(id, residual).unwrap_or_default().into_iter();
    let Some(Plan::Scan { columns: scanned, .. }) = path.next() else { return vec![] };
    let mut positions: Positions = scanned.iter().map(|(position, column)| (*column, *position)).collect();
    let (keys, is_window) = loop {
        match path.next() {
            None => return vec![],
            Some(Plan::Window { window, .. }) => break (BTreeSet::from_iter(window.partition.clone()), true),
            Some(Plan::Aggregate { keys, aggregates, additive: false, .. }) => {
                break (keys.iter().copied().chain(counted(aggregates)).collect(), false);
            }
            Some(operator) => follow_aliases(operator, &mut positions),
        }
    };
    let mut keys = Vec::from_iter(keys.iter().filter_map(|key| positions.get(key).copied()));
    keys.sort_by(|a, b| columns[*b].distinct.total_cmp(&columns[*a].distinct));
    let shards = context.partitions as f64;
    let values_min = context.thresholds.shrink(HOME_VALUES_MIN * context.partitions) as f64;
    let partials = combinations(keys.iter().map(|key| &columns[*key])) * shards;
    let pays = is_window || partials * TERMS_A_PARTIAL_MAX >= terms as f64;
    if pays && keys.first().is_some_and(|key| columns[*key].distinct >= values_min) { keys } else { vec![] }
}

/// The columns whose `DISTINCT` values are aggregated, which work like further keys.
pub(crate) fn counted(aggregates: &[(Column, exact::Aggregate)]) -> impl Iterator<Item = Column> {
    aggregates.iter().filter_map(|(_, own)| plain(&own.argument).filter(|_| own.distinct))
}

/// The scan of the terms `id`, and then each operator above it.
fn path_from(id: u32, plan: &Plan) -> Option<Vec<&Plan>> {
    let mut path = match plan {
        Plan::Scan { source, .. } if *source == Source::Terms(id) => vec![],
        _ => plan.inputs().into_iter().find_map(|input| path_from(id, input))?,
    };
    path.push(plan);
    Some(path)
}

/// Adds the other names that an operator gives to stored columns.
fn follow_aliases(operator: &Plan, positions: &mut Positions) {
    let aliases: Vec<(Column, Column)> = match operator {
        Plan::Extend { column, value: Expr::Column(same), .. } => vec![(*column, *same)],
        Plan::Union { inputs, columns } => {
            inputs.iter().flat_map(|input| columns.iter().copied().zip(input.columns())).collect()
        }
        _ => vec![],
    };
    for (alias, column) in aliases {
        positions.extend(positions.get(&column).copied().map(|position| (alias, position)));
    }
}
