//! A join that is on more than equal keys, as a function of one row of the changed table.
//!
//! The other side's rows are dealt into *layers*, in each of which no key comes twice. So a row has one candidate in a layer at most, and
//! the join's further conditions can be written out for it. Without keys, each row is a layer:
//!
//! ```text
//! UPDATE calls c SET discount = p.discount FROM promotions p WHERE c.day >= p.starts AND c.day < p.ends
//! UPDATE calls   SET discount = CASE WHEN day >= 3 AND day < 9 THEN 0.1 WHEN day >= 20 AND day < 22 THEN 0.5 END
//!              WHERE day >= 3 AND day < 9 OR day >= 20 AND day < 22
//! ```

use std::collections::BTreeMap;

use exact::{Batch, Column, Expr, Function, KeyIndex};

use crate::apply::{in_turn, substituted};
use crate::constants::Constants;

/// Every row is tested in every layer. More than a few pay only if a key has a candidate in one in so many on average.
const LAYERS_FEW: usize = 8;
const LAYERS_A_CANDIDATE_MAX: usize = 4;
const LAYERS_MAX: usize = 1000;

/// For each layer, whether a row has a partner there, and that partner's columns.
pub(crate) struct Layers(Vec<(Expr, BTreeMap<Column, Expr>)>);

impl Layers {
    /// `rows` have the values that `key` is to equal, and then the `given` columns. The `conditions` read those and the changed table's
    /// row, whose columns `row` has. None if the layers would be too many, or would hide or raise an error that the join does not.
    pub fn of(
        (key, rows): (&[Expr], Batch),
        given: &[Column],
        conditions: &[Expr],
        row: &BTreeMap<Column, Expr>,
    ) -> Option<Layers> {
        let mut layers = vec![];
        for rows in dealt(&rows, key.len())? {
            let table = Constants::new(key.to_vec(), rows);
            let values = given.iter().enumerate().map(|(place, column)| (*column, table.value(place, column.ty)));
            let values = BTreeMap::from_iter(values);
            let mut known = row.clone();
            known.extend(values.clone());
            let tests = conditions.iter().map(|condition| substituted(condition, &known).simplify().ok());
            let tests: Vec<_> = [Some(table.has_key())].into_iter().chain(tests).collect::<Option<_>>()?;
            layers.push((in_turn(&tests), values));
        }
        // A row's first partner spares it the tests of the later ones.
        (layers.len() <= 1 || !layers.iter().any(|(matched, _)| matched.can_fail())).then_some(Layers(layers))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// True if the row has a partner, and otherwise false or NULL.
    pub fn matched(&self) -> Expr {
        Expr::any(self.0.iter().map(|(matched, _)| matched.clone()))
    }

    /// A column of the row's first partner, or NULL.
    pub fn value(&self, column: Column) -> Expr {
        let branches = self.0.iter().flat_map(|(matched, values)| [matched.clone(), values[&column].clone()]);
        let args = Vec::from_iter(branches.chain([Expr::null(column.ty)]));
        if self.0.is_empty() {
            Expr::null(column.ty)
        } else {
            Expr::Call { function: Function::Case, args, ty: column.ty }
        }
    }
}

/// The rows of each layer, whose key is their first so many columns. Of one key's rows the least comes first, so that asking twice
/// gives the same.
fn dealt(all: &Batch, key_len: usize) -> Option<Vec<Batch>> {
    let (keys, values) = all.columns.split_at(key_len);
    let keys = KeyIndex::new(keys.to_vec(), all.rows);
    let mut by_key = vec![vec![]; keys.count()];
    keys.numbers().iter().zip(0_u32..).for_each(|(number, row)| by_key[*number as usize].push(row));
    let count = by_key.iter().map(Vec::len).max().unwrap_or(0);
    let are_full = count * by_key.len() <= all.rows * LAYERS_A_CANDIDATE_MAX;
    (count <= LAYERS_FEW || (are_full && count <= LAYERS_MAX)).then_some(())?;
    let order = |a: &u32, b: &u32| {
        let mut orders = values.iter().map(|column| column.value(*a as usize).compare(&column.value(*b as usize)));
        orders.find(|order| order.is_ne()).unwrap_or(std::cmp::Ordering::Equal)
    };
    by_key.iter_mut().for_each(|rows| rows.sort_by(order));
    let layer = |place: usize| all.take(&Vec::from_iter(by_key.iter().filter_map(|rows| rows.get(place).copied())));
    Some((0..count).map(layer).collect())
}
