//! Recursions over shards. No row moves between two rounds, so either each partition has one shard, or all rows are in one place.

use exact::{Column, Result};

use super::part::{Key, Part};
use super::{Planner, Wanted, reads_a_stage};
use crate::{Plan, Recursion, estimate_rows};

impl Planner<'_> {
    pub(super) fn recursion(&mut self, inputs: &[Plan], recursion: &Recursion) -> Result<Part> {
        let wanted = Vec::from_iter(recursion.rows.iter().map(|columns| Wanted::from_iter(columns.iter().copied())));
        let parts = inputs.iter().zip(&wanted).map(|(input, wanted)| self.part(input, wanted, None));
        let parts = parts.collect::<Result<Vec<_>>>()?;
        let sharded_rows =
            |(input, part): (&Plan, &Part)| if part.is_replicated() { 0.0 } else { estimate_rows(input, self.sources) };
        let rows = Vec::from_iter(inputs.iter().zip(&parts).map(sharded_rows));
        // The rows that would stay apart, less those that every shard would need.
        let gain = |keys: &[Option<Column>]| -> f64 {
            keys.iter().zip(&rows).map(|(key, rows)| if key.is_some() { *rows } else { -rows }).sum()
        };
        let choices = recursion.partition.iter().map(|place| (*place, recursion.keys_of_inputs(*place)));
        let best =
            choices.filter(|(_, keys)| gain(keys) > self.few_rows).max_by(|a, b| gain(&a.1).total_cmp(&gain(&b.1)));

        let mut placed = vec![];
        for (number, (part, wanted)) in parts.into_iter().zip(&wanted).enumerate() {
            placed.push(match best.as_ref().map(|(_, keys)| keys[number]) {
                None => self.gather(part, wanted),
                Some(Some(key)) if !part.is_replicated() => match part.key(&key.into()) {
                    Some(own) if own.split.is_empty() => part,
                    _ => self.shuffle(part.narrowed(wanted), key),
                },
                Some(Some(key)) if number == 0 => {
                    let part = if reads_a_stage(&part.plan) { self.cut(part.narrowed(wanted), |_| None) } else { part };
                    self.repeatable(part, wanted).in_own_shards(key, &mut self.fresh)?
                }
                Some(_) => self.repeatable(part, wanted),
            });
        }
        let keys = best.map(|(place, _)| vec![Key { column: recursion.columns[place], split: vec![] }]);
        let inputs = placed.into_iter().map(|part| part.plan).collect();
        Ok(Part { plan: Plan::Recursion { inputs, recursion: Box::new(recursion.clone()) }, keys })
    }
}
