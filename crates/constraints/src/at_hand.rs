//! What can be told of a plan's rows without reading any: from those that it spells out, the ranges of the stored columns,
//! and the small tables that the node has kept.

use std::collections::BTreeMap;
use std::sync::Arc;

use algebra::{Plan, Source, Sources};
use exact::{Bounds, Column, Expr, Result, Value};
use itertools::Itertools;

/// The most keys that are listed from ranges.
const CANDIDATES_MAX: i128 = 256;

/// For some scans, by source and positions: their rows.
pub(crate) type Kept = BTreeMap<(Source, Vec<usize>), Arc<Vec<Vec<Value>>>>;

/// A plan's rows, in two parts. Both go by its columns' order.
#[derive(Default)]
pub(crate) struct AtHand {
    rows: Vec<Vec<Value>>,
    /// For each scan that may give further rows, the bounds of those.
    unread: Vec<Vec<Bounds>>,
}

impl AtHand {
    pub fn of(plan: &Plan, sources: &Sources, kept: &Kept) -> Result<AtHand> {
        governor::checkpoint();
        let of_input = |input: &Plan| {
            let places = BTreeMap::from_iter(input.columns().into_iter().zip(0..));
            AtHand::of(input, sources, kept).map(|known| (known, Places(places)))
        };
        let unknown = || AtHand { rows: vec![], unread: vec![vec![Bounds::ANY; plan.columns().len()]] };
        Ok(match plan {
            _ if plan.exprs().into_iter().any(Expr::has_roster) => unknown(),
            Plan::Scan { source, columns }
                if let Some(rows) = kept.get(&(source.clone(), columns.iter().map(|it| it.0).collect())) =>
            {
                AtHand { rows: rows.to_vec(), unread: vec![] }
            }
            Plan::Scan { source, columns } if let Some(known) = sources.get(source) => {
                let bounds = columns.iter().map(|(position, _)| &known.columns[*position]);
                let bounds =
                    bounds.map(|it| Bounds { range: it.range.clone(), nullable: it.nullable, can_fail: false });
                AtHand { rows: vec![], unread: Vec::from_iter((known.rows > 0).then(|| bounds.collect())) }
            }
            Plan::Values { rows, .. } => {
                let row = |row: &Vec<Expr>| row.iter().map(|value| value.evaluate_row(&|_| Value::Null)).collect();
                AtHand { rows: rows.iter().map(row).collect::<Result<_>>()?, unread: vec![] }
            }
            Plan::Filter { input, conditions } => {
                let (mut known, places) = of_input(input)?;
                for condition in conditions {
                    let truths: Vec<_> = known.rows.iter().map(|row| places.value(condition, row)).try_collect()?;
                    let mut truths = truths.into_iter();
                    known.rows.retain(|_| truths.next() == Some(Value::Bool(true)));
                    known.unread.retain(|bounds| places.bounds(condition, bounds).decided() != Some(false));
                }
                known
            }
            Plan::Extend { input, value, .. } => {
                let (mut known, places) = of_input(input)?;
                for row in &mut known.rows {
                    row.push(places.value(value, row)?);
                }
                // A value that fails is the statement's own error, which comes first.
                known
                    .unread
                    .iter_mut()
                    .for_each(|all| all.push(Bounds { can_fail: false, ..places.bounds(value, all) }));
                known
            }
            Plan::Keep { input, columns } => {
                let (known, places) = of_input(input)?;
                known.keep(&places, columns)
            }
            Plan::Aggregate { input, keys, aggregates, .. } if aggregates.is_empty() && !keys.is_empty() => {
                let (known, places) = of_input(input)?;
                let AtHand { rows, unread } = known.keep(&places, keys);
                AtHand { rows: rows.into_iter().unique().collect(), unread }
            }
            // The places of a long list of rows, which vectors check sooner than single values do.
            Plan::Series { series, .. } if series.stop.literal().is_some() => unknown(),
            // By which variables are repeated as often as their rows are. Twice is enough to show a key twice.
            Plan::Series { input, series, .. } => {
                let (AtHand { rows, mut unread }, places) = of_input(input)?;
                unread.iter_mut().for_each(|bounds| bounds.push(Bounds::ANY));
                let mut repeated = vec![];
                for row in rows {
                    let count = places.value(&series.stop, &row)?.digits().unwrap_or(0).min(2) as i64;
                    repeated.extend((1..=count).map(|number| [&row[..], &[Value::Int(number)]].concat()));
                }
                AtHand { rows: repeated, unread }
            }
            Plan::Union { inputs, .. } => {
                let mut all = AtHand::default();
                for input in inputs {
                    let AtHand { rows, unread } = AtHand::of(input, sources, kept)?;
                    all.rows.extend(rows);
                    all.unread.extend(unread);
                }
                all
            }
            _ => unknown(),
        })
    }

    fn keep(self, places: &Places, columns: &[Column]) -> AtHand {
        fn kept<T: Clone>(all: Vec<Vec<T>>, places: &Places, columns: &[Column]) -> Vec<Vec<T>> {
            all.iter().map(|row| columns.iter().map(|column| row[places.0[column]].clone()).collect()).collect()
        }
        AtHand { rows: kept(self.rows, places, columns), unread: kept(self.unread, places, columns) }
    }

    /// All its rows, if no others have to be read.
    pub fn into_all(self) -> Option<Vec<Vec<Value>>> {
        self.unread.is_empty().then_some(self.rows)
    }

    /// If rows have to be read: a few among which are all that have no NULL, where the ranges are that narrow.
    pub fn into_candidates(self) -> Option<Vec<Vec<Value>>> {
        let mut rows = Some(self.rows).filter(|_| !self.unread.is_empty())?;
        for bounds in &self.unread {
            let (mut lists, mut count) = (vec![], 1);
            for Bounds { range, .. } in bounds {
                lists.push(match range.clone()? {
                    (min, max) if min.compare(&max).is_eq() => vec![min.canonical()],
                    (Value::Int(min), Value::Int(max)) => {
                        count *= i128::from(max) - i128::from(min) + 1;
                        (count <= CANDIDATES_MAX).then(|| (min..=max).map(Value::Int).collect())?
                    }
                    _ => return None,
                });
            }
            rows.extend(lists.into_iter().multi_cartesian_product());
        }
        Some(rows.into_iter().unique().collect())
    }
}

/// Where a row has each column.
struct Places(BTreeMap<Column, usize>);

impl Places {
    fn value(&self, expr: &Expr, row: &[Value]) -> Result<Value> {
        governor::checkpoint();
        expr.evaluate_row(&|column| row[self.0[&column]].clone())
    }

    fn bounds(&self, expr: &Expr, row: &[Bounds]) -> Bounds {
        expr.bounds(&|column| row[self.0[&column]].clone())
    }
}
