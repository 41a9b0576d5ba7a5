//! Sorting, often for only the first few rows.
//!
//! Each key is first turned into *ordinals*: integers that order as its values do. Those of several keys are packed
//! into one word, so that the sort itself compares nothing else. Only rows that tie there are sorted by the further bits.

use std::cmp::Ordering;

use algebra::SortKey;
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::{SortOptions, sort_to_indices};
use exact::{Column, Data, Error, Expr, Function, Result, Vector, lanes};

use crate::frame::Chunk;
use crate::integers::{Integers, fixed};
use crate::numbering::{Keys, Numbered};
use crate::table::Table;

/// So few are compared as values sooner than their keys are made ready for a fast sort.
const FEW_ROWS: usize = 12;
const MERGED_STRETCHES_MAX: usize = 16;
/// Far more than the share of itself by which a score can be off, for values of no more places than this.
const SCORE_ERROR: f64 = 1e-9;
const SCORED_SCALE_MAX: u16 = 100;

/// For each row, an integer that is less than another's exactly if the row sorts before it.
pub type Ordinals = ScalarBuffer<i64>;

/// The rows in order.
pub fn sort(table: &Table, keys: &[SortKey]) -> Result<Table> {
    if keys.is_empty() {
        return Ok(table.clone());
    }
    if table.rows <= FEW_ROWS {
        return Ok(table.take(&order_of_few(table, keys)));
    }
    let ordinals = keys.iter().map(|key| table.ordinals(key)).collect::<Result<Vec<_>>>()?;
    Ok(table.take(&order(table.rows, &ordinals)))
}

impl Table {
    /// Those of a key, worked out in the table where it lives.
    pub fn ordinals(&self, key: &SortKey) -> Result<Ordinals> {
        let (vector, places) = self.locate(key.column);
        let ordinals = ordinals(vector, key)?;
        Ok(places.map_or_else(|| ordinals.clone(), |places| lanes::take(&ordinals, &places, 0)))
    }
}

/// Of a key's values. They can be compared only with each other.
pub fn ordinals(vector: &Vector, key: &SortKey) -> Result<Ordinals> {
    if let (None, Some(Integers { values, .. })) = (vector.validity(), Integers::of(fixed(vector))) {
        return Ok(if key.descending { lanes::map(&values, |value| !value) } else { values });
    }
    match &fixed(vector).data {
        Data::Narrow { values, .. } => return Ok(ranks_of_digits(values, vector.validity(), key)),
        Data::Wide(values) => return Ok(ranks_of_digits(values, vector.validity(), key)),
        _ => (),
    }
    let mut vector = vector.clone();
    if vector.ty.has_synonyms() {
        let argument = Expr::Column(Column { id: 0, ty: vector.ty });
        let canonical = Expr::Call { function: Function::Canonical, args: vec![argument], ty: vector.ty };
        vector = canonical.evaluate(vector.len, &|_| vector.clone())?;
    }
    // Only the different values are compared.
    let mut values = Keys::new(vector.len);
    values.push_vector(&vector);
    let Numbered { ids, firsts } = values.number();
    let options = SortOptions { descending: key.descending, nulls_first: key.nulls_first };
    let order = sort_to_indices(&vector.take(&firsts).to_arrow(), Some(options), None).map_err(Error::internal)?;
    let mut by_id = vec![0; firsts.len()];
    (0..).zip(order.values()).for_each(|(rank, id)| by_id[*id as usize] = rank);
    Ok(lanes::take(&by_id, &ids, 0))
}

/// For numbers that are too wide to be their own ordinals, or have NULLs among them.
fn ranks_of_digits<D: Copy + Ord>(digits: &[D], nulls: Option<NullBuffer>, key: &SortKey) -> Ordinals {
    let is_present = |(_, row): &(D, u32)| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(*row as usize));
    let mut sorted: Vec<_> = digits.iter().copied().zip(0..).filter(is_present).collect();
    sorted.sort_unstable_by_key(|(digits, _)| *digits);
    let count = sorted.len() as i64;
    let mut ranks = vec![if key.nulls_first { -1 } else { count + 1 }; digits.len()];
    for (rank, equal) in (0..).zip(sorted.chunk_by(|a, b| a.0 == b.0)) {
        equal.iter().for_each(|(_, row)| ranks[*row as usize] = if key.descending { count - rank } else { rank });
    }
    ranks.into()
}

/// A key's ordinals, the least of them, and how many bits their distances from that have.
struct Digit<'a> {
    ordinals: &'a [i64],
    least: i64,
    bits: u32,
}

/// So many rows in the order of some keys. Rows that tie keep their order.
pub fn order(rows: usize, keys: &[Ordinals]) -> Vec<u32> {
    let mut digits = vec![];
    for ordinals in keys {
        let (least, most) = lanes::extremes(ordinals);
        digits.push(Digit { ordinals, least, bits: u64::BITS - most.abs_diff(least).leading_zeros() });
    }
    digits.retain(|digit| digit.bits > 0);
    let place_bits = usize::BITS - rows.leading_zeros();
    let mut words = Vec::from_iter(0..rows as u64);
    let mut unsorted = vec![(&mut words[..], 0, 0)];
    while let Some((words, digit, used_bits)) = unsorted.pop() {
        let (digit, used_bits) = pack(words, place_bits, &digits, (digit, used_bits));
        // The stable sort merges the stretches that are in order, such as the rows of each of a shard's segments.
        let is_shuffled = words.windows(2).filter(|pair| pair[0] > pair[1]).nth(MERGED_STRETCHES_MAX).is_some();
        if is_shuffled {
            words.sort_unstable()
        } else {
            words.sort()
        }
        if digit < digits.len() {
            let ties = words.chunk_by_mut(|a, b| (a ^ b) >> place_bits == 0).filter(|tie| tie.len() > 1);
            unsorted.extend(ties.map(|tie| (tie, digit, used_bits)));
        }
    }
    words.into_iter().map(|word| (word % (1 << place_bits)) as u32).collect()
}

/// Each word has a row in its low bits. The others get that row's digits, from so far into one. Tells where they end.
fn pack(
    words: &mut [u64],
    place_bits: u32,
    digits: &[Digit],
    (mut digit, mut used_bits): (usize, u32),
) -> (usize, u32) {
    let (places, mut room) = ((1 << place_bits) - 1, u64::BITS - place_bits);
    words.iter_mut().for_each(|word| *word &= places);
    while let Some(Digit { ordinals, least, bits }) = digits.get(digit).filter(|_| room > 0) {
        let (taken, above) = (room.min(bits - used_bits), u64::BITS - bits + used_bits);
        room -= taken;
        for word in words.iter_mut() {
            let own = ordinals[(*word & places) as usize].abs_diff(*least) << above >> (u64::BITS - taken);
            *word |= own << (place_bits + room);
        }
        (digit, used_bits) = if used_bits + taken == *bits { (digit + 1, 0) } else { (digit, used_bits + taken) };
    }
    (digit, used_bits)
}

fn order_of_few(table: &Table, keys: &[SortKey]) -> Vec<u32> {
    let keys: Vec<_> = keys.iter().map(|key| (key, table.vector(key.column))).collect();
    let compare = |(key, vector): &(&SortKey, Vector), a: u32, b: u32| {
        let a = vector.value(a as usize);
        let b = vector.value(b as usize);
        let is_reversed = if a.is_null() || b.is_null() { key.nulls_first } else { key.descending };
        if is_reversed { b.compare(&a) } else { a.compare(&b) }
    };
    let mut rows: Vec<u32> = (0..table.rows as u32).collect();
    rows.sort_by(|a, b| keys.iter().fold(Ordering::Equal, |order, key| order.then_with(|| compare(key, *a, *b))));
    rows
}

/// Drops the rows that cannot be among the first so many, going by one key and the rows that it has seen.
pub struct Contenders {
    key: SortKey,
    count: usize,
    /// The best scores so far, and the worst of those once there are `count`.
    best: Vec<f64>,
    threshold: f64,
}

impl Contenders {
    /// For the first `count` rows by a leading key.
    pub fn new(key: SortKey, count: usize) -> Contenders {
        Contenders { key, count: count.max(1), best: vec![], threshold: f64::INFINITY }
    }

    /// Takes note of a chunk's rows, and drops those that are out.
    pub fn sift(&mut self, chunk: &mut Chunk) {
        let Some(scores) = self.scores(&chunk.vector(self.key.column)) else { return };
        let threshold = self.threshold;
        self.best.extend(lanes::test(&scores, move |score| score < threshold).set_indices().map(|row| scores[row]));
        if self.best.len() >= self.count.saturating_mul(2) {
            self.threshold = *self.best.select_nth_unstable_by(self.count - 1, f64::total_cmp).1;
            self.best.truncate(self.count);
        }
        // A score is only near its value, since chunks may hold their digits at different scales.
        let limit = self.threshold + self.threshold.abs().min(f64::MAX) * SCORE_ERROR;
        chunk.keep(&lanes::test(&scores, move |score| score <= limit));
    }

    /// Floats that order about as the values do, the least first.
    fn scores(&self, values: &Vector) -> Option<ScalarBuffer<f64>> {
        let sign = if self.key.descending { -1.0 } else { 1.0 };
        let null = if self.key.nulls_first { f64::NEG_INFINITY } else { f64::INFINITY };
        let floats = exact::Floats::of(values).filter(|floats| floats.outline.scale <= SCORED_SCALE_MAX)?;
        let unit = sign * 0.1_f64.powi(floats.outline.scale.into());
        Some(lanes::map(
            floats.part(exact::Part::Digits),
            move |digits| if digits.is_nan() { null } else { digits * unit },
        ))
    }
}

/// The value of a leading key that a row must reach to be among the first so many, going by the rows that it has seen.
pub struct Bar {
    key: SortKey,
    count: usize,
    /// The best values so far, no more than `count`.
    best: Vector,
}

impl Bar {
    /// For the first `count` rows, which are some.
    pub fn new(key: SortKey, count: usize) -> Bar {
        Bar { key, count, best: Vector::from_values(&[], key.column.ty) }
    }

    /// Whether a kernel can compare values of the key's type.
    pub fn suits_kernels(&self) -> bool {
        Expr::from(self.key.column).call_suits_kernels()
    }

    /// Takes note of more rows. Gives a condition that holds in every row that reaches the bar, unless all do.
    pub fn raise(&mut self, tables: &[Table]) -> Result<Option<Expr>> {
        let SortKey { column, descending, nulls_first } = self.key;
        let parts = [self.best.clone()].into_iter().chain(tables.iter().map(|table| table.vector(column)));
        self.best = Vector::concat(&Vec::from_iter(parts), column.ty);
        if self.best.len < self.count {
            return Ok(None);
        }
        let (ordinals, mut rows) = (ordinals(&self.best, &self.key)?, Vec::from_iter(0..self.best.len as u32));
        rows.select_nth_unstable_by_key(self.count - 1, |row| ordinals[*row as usize]);
        self.best = self.best.take(&rows[..self.count]);
        let last = self.best.value(self.count - 1);
        if last.is_null() {
            return nulls_first.then(|| Expr::call(Function::IsNull, vec![column.into()])).transpose();
        }
        let test = if descending { Function::GreaterOrEqual } else { Function::LessOrEqual };
        let reaches = Expr::call(test, vec![column.into(), Expr::Literal(last, column.ty)])?;
        Expr::call(Function::Coalesce, vec![reaches, nulls_first.into()]).map(Some)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn keys_of_any_widths_order_the_rows() {
        let rng = &mut StdRng::seed_from_u64(1);
        for rows in 0..400 {
            let key = |_| {
                let (shift, base) = (rng.random_range(0..64), rng.random::<i64>());
                let values = [base, base ^ 1 << shift, !base, base >> shift];
                let count = rng.random_range(1..5);
                (0..rows).map(|_| values[rng.random_range(0..count)]).collect()
            };
            let keys: Vec<Ordinals> = (0..rows % 7).map(key).collect();
            let mut expected = Vec::from_iter(0..rows as u32);
            expected.sort_by_key(|row| Vec::from_iter(keys.iter().map(|key| key[*row as usize])));
            assert_eq!(order(rows, &keys), expected);
        }
    }
}
