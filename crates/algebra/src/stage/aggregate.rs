//! Aggregates over shards.

use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value};

use super::part::{Part, heavy_and_light};
use super::{FEW_ROWS, Planner};
use crate::{Plan, estimate_rows};

type Aggregates = Vec<(Column, Aggregate)>;

impl Planner<'_> {
    /// The aggregate `original` over `input`.
    pub(super) fn aggregate(&mut self, input: Part, original: &Plan) -> Result<Part> {
        let Plan::Aggregate { keys, aggregates, additive, .. } = original else { unreachable!("it is an aggregate") };
        let local = |mut part: Part| {
            part.keys.iter_mut().for_each(|spread| spread.retain(|key| keys.contains(&key.column)));
            part.map(|input| grouped(input, keys.clone(), aggregates.clone(), *additive))
        };
        let key = keys.iter().filter_map(|key| input.key(&(*key).into())).min_by_key(|key| key.split.len()).cloned();
        match key {
            _ if input.is_whole() || *additive => Ok(local(input)),
            Some(key) if key.split.is_empty() => Ok(local(input)),
            // Only the groups of heavy values lie in several shards, so only they are merged.
            Some(key) if estimate_rows(original, self.sources) > FEW_ROWS => {
                let (heavy, light) = heavy_and_light(key.column, &key.split)?;
                let merged = self.two_phases(input.clone().filter(heavy), keys, aggregates)?;
                let parts = vec![local(input.filter(light)), merged.in_first_shard(vec![key])];
                Ok(self.together(parts, original.columns()))
            }
            _ => self.two_phases(input, keys, aggregates),
        }
    }

    /// Each shard aggregates its own rows, and the results are merged. The values of a `DISTINCT` aggregate travel
    /// as further keys.
    fn two_phases(&mut self, mut input: Part, keys: &[Column], aggregates: &Aggregates) -> Result<Part> {
        // No value of a key is in two shards, so the distinct values of one can be counted shard by shard.
        let confined = |value: &Expr| input.key(value).is_some_and(|key| key.split.is_empty());
        let separable = aggregates.iter().all(|(_, aggregate)| !aggregate.distinct || confined(&aggregate.argument));
        let (mut partial_keys, mut partials, mut merges, mut counts) = (keys.to_vec(), vec![], vec![], vec![]);
        for (column, aggregate) in aggregates {
            if aggregate.distinct && !separable {
                let value;
                (input, value) = self.computed(input, &aggregate.argument);
                partial_keys.extend((!partial_keys.contains(&value)).then_some(value));
                merges.push((*column, Aggregate { argument: value.into(), ..aggregate.clone() }));
                continue;
            }
            let partial = self.fresh.column(column.ty);
            partials.push((partial, aggregate.clone()));
            // With further keys, an empty input leaves no partial counts, and their sum is NULL.
            let may_lack_parts = aggregate.fold == Fold::Count && keys.is_empty() && !separable;
            let merged = if may_lack_parts { self.fresh.column(column.ty) } else { *column };
            counts.extend(may_lack_parts.then_some((*column, merged)));
            merges.push((merged, merge(aggregate, partial)));
        }

        let again = partials.iter().map(|(part, aggregate)| (self.fresh.column(part.ty), merge(aggregate, *part)));
        let again: Aggregates = again.collect();
        let has_keys = !partial_keys.is_empty();
        let additive = has_keys && !partials.iter().any(|(_, aggregate)| aggregate.distinct);
        let partial = input.map(|input| grouped(input, partial_keys.clone(), partials, additive));
        let parts = self.cut(partial, |parts| Some(grouped(parts.clone(), partial_keys, again, has_keys)));

        let mut whole = parts.map(|parts| grouped(parts, keys.to_vec(), merges, false));
        for (count, sum) in counts {
            let zero = Expr::Literal(Value::Int(0), Type::Int8);
            whole = whole.extend(count, &Expr::call(Function::Coalesce, vec![sum.into(), zero])?);
        }
        Ok(whole)
    }
}

fn merge(aggregate: &Aggregate, partial: Column) -> Aggregate {
    Aggregate { distinct: false, ..aggregate.clone() }.merge(partial.into())
}

pub(super) fn grouped(input: Plan, keys: Vec<Column>, aggregates: Aggregates, additive: bool) -> Plan {
    Plan::Aggregate { input: Box::new(input), keys, aggregates, additive }
}
