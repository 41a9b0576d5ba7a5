//! A change whose lookups are too large to be made at once.

use algebra::{Fresh, Plan};
use exact::{Aggregate, Batch, Fold, Result, Type, Value};
use language::{BoundMerge, JoinedChange, Table};

use crate::constants::Constants;
use crate::inline::{looking_up, new_values, plan_of_outcomes};
use crate::merge::{Matched, edits_for};

/// Its rows can be divided into *lots*, as long as all with one key are in the same. No stored row is then met by the edits of two.
pub struct Divisible {
    pub rows: Plan,
    /// The key is so many of their first columns.
    pub key_width: usize,
    pub edits_of: Box<dyn Fn(Batch) -> Matched + Send + Sync>,
}

impl Divisible {
    /// For an `UPDATE` or a `DELETE`, whose pairs are not counted.
    pub fn of_change(joined: JoinedChange) -> Divisible {
        let (rows, key) = plan_of_outcomes(&joined, joined.rows.clone(), &joined.reads, &new_values(&joined));
        let key_width = key.len();
        let edits_of =
            move |lot| Matched { edits: vec![looking_up(&joined, Constants::new(key.clone(), lot))], pairs: 0 };
        Divisible { rows, key_width, edits_of: Box::new(edits_of) }
    }

    pub fn of_merge(merge: BoundMerge, table: Table) -> Result<Divisible> {
        // Like pairs are counted, or they would all be in one lot.
        let count = (Fresh::after([&merge.pairs]).column(Type::Int8), Aggregate::new(Fold::Count, true.into(), false)?);
        let rows = merge.pairs.clone().aggregate(merge.pairs.columns(), vec![count]);
        let key_width = merge.reads.len();
        let edits_of = move |lot: Batch| {
            let mut lot = Vec::from_iter(lot.values());
            let take_count = |pair: &mut Vec<Value>| match pair.pop() {
                Some(Value::Int(count)) => count as u64,
                _ => unreachable!("a count is an integer"),
            };
            Matched { pairs: lot.iter_mut().map(take_count).sum(), edits: edits_for(&merge, &table, lot) }
        };
        Ok(Divisible { rows, key_width, edits_of: Box::new(edits_of) })
    }
}
