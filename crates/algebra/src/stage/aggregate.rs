//! Aggregates over shards.

use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value};
use itertools::Itertools;

use super::Planner;
use super::part::{Part, heavy_and_light};
use crate::estimate::Estimate;
use crate::{Plan, estimate_rows};

type Aggregates = Vec<(Column, Aggregate)>;

impl Planner<'_> {
    /// The aggregate `original` over `input`.
    pub(super) fn aggregate(&mut self, input: Part, original: &Plan, few_groups: bool) -> Result<Part> {
        let Plan::Aggregate { keys, aggregates, additive, .. } = original else { unreachable!("it is an aggregate") };
        let local = |mut part: Part| {
            part.keys.iter_mut().for_each(|spread| spread.retain(|key| keys.contains(&key.column)));
            part.map(|input| grouped(input, keys.clone(), aggregates.clone(), *additive))
        };
        if let Some(home) = self.home_away(&input, keys) {
            return self.phases(input, keys, aggregates)?.shuffled(home, self);
        }
        let key = keys.iter().filter_map(|key| input.key(&(*key).into())).min_by_key(|key| key.split.len()).cloned();
        match key {
            _ if input.is_replicated() || *additive => Ok(local(input)),
            Some(key) if key.split.is_empty() => Ok(local(input)),
            // Only the groups of heavy values lie in several shards, so only they are merged.
            Some(key) if input.may_be_copied() && estimate_rows(original, self.sources) > self.few_rows => {
                let (heavy, light) = heavy_and_light(key.column, &key.split)?;
                let merged = self.phases(input.clone().filter(heavy), keys, aggregates)?.gathered(self);
                let parts = vec![local(input.filter(light)), merged.in_first_shard(vec![key])];
                Ok(self.together(parts, original.columns()))
            }
            _ => {
                let phases = self.phases(input, keys, aggregates)?;
                match self.key_to_merge_by(&phases, original).filter(|_| !few_groups) {
                    Some(key) => phases.shuffled(key, self),
                    None => Ok(phases.gathered(self)),
                }
            }
        }
    }

    fn phases(&mut self, mut input: Part, keys: &[Column], aggregates: &Aggregates) -> Result<Phases> {
        // No value of a key is in two shards, so the distinct values of one can be counted shard by shard.
        let confined = |value: &Expr| input.key(value).is_some_and(|key| key.split.is_empty());
        let separable = aggregates.iter().all(|(_, aggregate)| !aggregate.distinct || confined(&aggregate.argument));
        let mut values = vec![];
        let mut partials = vec![];
        let mut merges = vec![];
        let mut counts = vec![];
        for (column, aggregate) in aggregates {
            if aggregate.distinct && !separable {
                let value;
                (input, value) = self.computed(input, &aggregate.argument);
                values.push((value, aggregate.argument.clone()));
                merges.push((*column, Aggregate { argument: value.into(), ..aggregate.clone() }));
                continue;
            }
            let partial = self.fresh.column(column.ty);
            partials.push((partial, aggregate.clone()));
            // With further keys, an empty input leaves no partial counts, and their sum is NULL.
            if aggregate.fold == Fold::Count && keys.is_empty() && !separable {
                let sum = self.fresh.column(column.ty);
                let zero = Expr::Literal(Value::Int(0), Type::Int8);
                merges.push((sum, merge(aggregate, partial)));
                counts.push((*column, Expr::call(Function::Coalesce, vec![sum.into(), zero])?));
            } else {
                merges.push((*column, merge(aggregate, partial)));
            }
        }
        let values = values.into_iter().unique_by(|(value, _)| *value).collect();
        Ok(Phases { input, keys: keys.to_vec(), values, partials, merges, counts })
    }

    /// If the shards' results are too many to gather: the column that spreads them best and leaves little to gather.
    fn key_to_merge_by(&self, phases: &Phases, original: &Plan) -> Option<Column> {
        let input = Estimate::of(original.inputs()[0], self.sources);
        let keys = phases.keys.iter().map(|key| (*key, input.distinct(&(*key).into())));
        let values = phases.values.iter().map(|(column, value)| (*column, input.distinct(value)));
        let rows = keys.clone().chain(values.clone()).map(|(_, distinct)| distinct).product::<f64>().min(input.rows);
        let candidates = keys.chain(values.filter(|_| phases.values.len() == 1));
        candidates.max_by(|a, b| a.1.total_cmp(&b.1)).filter(|_| rows > self.gather_rows_max).map(|(key, _)| key)
    }
}

/// An aggregate as one that each shard makes of its own rows, and one that merges their results.
struct Phases {
    input: Part,
    keys: Vec<Column>,
    /// The arguments of `DISTINCT` aggregates, which travel as further keys.
    values: Vec<(Column, Expr)>,
    partials: Aggregates,
    merges: Aggregates,
    /// Computed after the merge.
    counts: Vec<(Column, Expr)>,
}

impl Phases {
    fn partial_keys(&self) -> Vec<Column> {
        self.keys.iter().chain(self.values.iter().map(|(column, _)| column)).copied().unique().collect()
    }

    fn partial(&self) -> Part {
        let keys = self.partial_keys();
        let additive = !keys.is_empty() && !self.partials.iter().any(|(_, aggregate)| aggregate.distinct);
        self.input.clone().map(|input| grouped(input, keys, self.partials.clone(), additive))
    }

    fn gathered(&self, planner: &mut Planner) -> Part {
        let again = |(part, aggregate): &(Column, Aggregate)| (planner.fresh.column(part.ty), merge(aggregate, *part));
        let again = self.partials.iter().map(again).collect();
        let keys = self.partial_keys();
        let additive = !keys.is_empty();
        let parts = planner.cut(self.partial(), |parts| Some(grouped(parts.clone(), keys, again, additive)));
        self.counted(parts.map(|parts| grouped(parts, self.keys.clone(), self.merges.clone(), false)))
    }

    fn shuffled(&self, key: Column, planner: &mut Planner) -> Result<Part> {
        let parts = planner.shuffle(self.partial(), key);
        Ok(self.counted(if self.keys.contains(&key) {
            parts.map(|parts| grouped(parts, self.keys.clone(), self.merges.clone(), false))
        } else {
            planner.phases(parts, &self.keys, &self.merges)?.gathered(planner)
        }))
    }

    fn counted(&self, merged: Part) -> Part {
        self.counts.iter().fold(merged, |part, (column, count)| part.extend(*column, count))
    }
}

fn merge(aggregate: &Aggregate, partial: Column) -> Aggregate {
    Aggregate { distinct: false, ..aggregate.clone() }.merge(partial.into())
}

pub(super) fn grouped(input: Plan, keys: Vec<Column>, aggregates: Aggregates, additive: bool) -> Plan {
    Plan::Aggregate { input: Box::new(input), keys, aggregates, additive }
}
