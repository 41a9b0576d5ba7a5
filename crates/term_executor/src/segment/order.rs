//! The order of a segment's terms.
//!
//! The encoder has chosen a dimension for the [runs](crate::runs). Here that dimension's rows are sorted by the
//! layout's keys, the terms by their codes in it, and the terms of each run by the keys that remain:
//!
//! ```text
//! keys     customer, month │ started_at
//!          the dimension's │ within a run
//! ```
//!
//! Only speed depends on any of this, since the operators look at the rows before they rely on an order. So the keys
//! within a run get a fixed number of bits, and the terms that those cannot tell apart are sorted again if they are few.
//!
//! Where a plain column ascends, as an id does, that column alone keeps its order (`load_order`).

use std::sync::Arc;

use algebra::SortKey;
use exact::{Column, Type, lanes};
use itertools::Itertools;

use super::column::StoredColumn;
use super::format::{self, SEGMENT_ROWS_MAX, StoredTable};
use super::load_order::LoadOrdered;
use super::packed::{BLOCK_ROWS, Packed, Packer, pack_codes};
use super::permutation::Permutation;
use crate::sort::{Ordinals, order};
use crate::table::Table;

/// A term is sorted within its run as one word, with its place in these bits and its keys above them.
const PLACE_BITS: u32 = SEGMENT_ROWS_MAX.ilog2();

/// Ties are broken in a segment only if it has no more of them than this.
const TIED_TERMS_MAX: usize = 1 << 16;

/// Makes runs of the dimension at `index`. `keys` are positions of columns.
pub fn into_runs(mut terms: StoredTable, index: usize, keys: &[usize], types: &[Type]) -> StoredTable {
    let (codes, mut dimension) = terms.dimensions.remove(index);
    let keys: Vec<Column> = keys.iter().map(|key| Column { id: *key as u32, ty: types[*key] }).collect();
    let decoded = decoded(&dimension, types);
    let (major, minor) = keys.split_at(keys.iter().take_while(|key| decoded.has(**key)).count());
    let by_keys = order(decoded.rows, &major.iter().map(|key| ordinals(&decoded, *key)).collect::<Vec<_>>());
    reorder_rows(&mut dimension, &by_keys);

    let mut next_rows = vec![0_u32; dimension.rows];
    codes.for_each_block(|codes| codes.iter().for_each(|code| next_rows[*code as usize] += 1));
    let lengths = lanes::take(&next_rows, &by_keys, 0);
    let mut start = 0;
    for (code, length) in by_keys.iter().zip(&lengths) {
        next_rows[*code as usize] = start;
        start += length;
    }
    let mut buffer = vec![];
    let by_codes = move |block: usize, rows: &mut Vec<u32>| {
        rows.extend(codes.read_block(block, &mut buffer).iter().map(|code| {
            next_rows[*code as usize] += 1;
            next_rows[*code as usize] - 1
        }));
    };
    let digits = digits(&terms, minor.iter().filter(|key| !decoded.has(**key)), types);
    let permutation = if digits.is_empty() {
        Permutation::new(terms.rows, by_codes)
    } else {
        let rows = sort_within_runs(terms.rows, by_codes, &lengths, &digits);
        Permutation::new(terms.rows, |block, out| out.extend(rows[block * BLOCK_ROWS..].iter().take(BLOCK_ROWS)))
    };
    drop(digits);

    let id = terms.columns.iter().position(|(_, column)| column.is_simple() && column.values.mostly_ascends());
    let id = id.map(|index| terms.columns.remove(index));
    for_each_packed(&mut terms, permutation.mover());
    terms.runs = Some(Box::new((pack_codes(&lengths), dimension)));
    if let Some((position, column)) = id {
        let by_row = LoadOrdered::new(column, permutation).expect("it was just made");
        terms.load_ordered = Some((position, Arc::new(by_row)));
    }
    terms
}

fn decoded(dimension: &StoredTable, types: &[Type]) -> Table {
    super::decode(dimension, types).expect("it was just made")
}

fn ordinals(table: &Table, column: Column) -> Ordinals {
    table.ordinals(&SortKey::ascending(column)).expect("stored values can be ordered")
}

/// Replaces each of a table's columns and codes. `make` is also told how to pack it.
fn for_each_packed(table: &mut StoredTable, make: impl Fn(&Packed, fn() -> Packer) -> Packed) {
    for (_, column) in &mut table.columns {
        column.parts_mut().for_each(|packed| *packed = make(packed, Packer::default));
    }
    table.dimensions.iter_mut().for_each(|(codes, _)| *codes = make(codes, Packer::for_codes));
}

fn reorder_rows(dimension: &mut StoredTable, rows: &[u32]) {
    for_each_packed(dimension, |packed, packer| {
        let mut sorted = packer();
        sorted.extend(&lanes::take(&packed.read(0, packed.len()), rows, 0));
        sorted.finish()
    });
    dimension.lists.iter_mut().for_each(|(_, list)| *list = format::take_from_list(list, rows));
}

/// One key's part in the word that a term is sorted by.
struct Digit {
    /// Its values, or the codes of the dimension that it lies in.
    values: Packed,
    /// By code, if there are codes.
    ordinals: Option<Ordinals>,
    least: i64,
    /// The low bits for which there was no room, how many others there are, and where those lie.
    dropped_bits: u32,
    kept_bits: u32,
    shift: u32,
}

impl Digit {
    fn ordinal(&self, value: i64) -> i64 {
        self.ordinals.as_ref().map_or(value, |ordinals| ordinals[value as usize])
    }
}

/// For each key that varies. The later ones may have no room in the word.
fn digits<'a>(terms: &StoredTable, keys: impl Iterator<Item = &'a Column>, types: &[Type]) -> Vec<Digit> {
    let mut digits = vec![];
    let mut shift = u64::BITS;
    for key in keys {
        let position = key.id as usize;
        let plain = terms.columns.iter().find(|(own, _)| *own == position);
        let (values, ordinals, (least, most)) = if let Some((_, StoredColumn { values, .. })) = plain {
            (values, None, values.range())
        } else if let Some((codes, dimension)) = terms.dimensions.iter().find(|(_, table)| table.has(position)) {
            let ordinals = ordinals(&decoded(dimension, types), *key);
            (codes, Some(ordinals.clone()), lanes::extremes(&ordinals))
        } else {
            continue;
        };
        let bits = u64::BITS - most.abs_diff(least).leading_zeros();
        let kept_bits = bits.min(shift - PLACE_BITS);
        if bits > 0 {
            shift -= kept_bits;
            digits.push(Digit {
                values: values.clone(),
                ordinals,
                least,
                dropped_bits: bits - kept_bits,
                kept_bits,
                shift,
            });
        }
    }
    digits
}

/// Each place's row. `by_codes` gives the rows as they would be without the digits, as for [`Permutation::new`].
fn sort_within_runs(
    count: usize,
    mut by_codes: impl FnMut(usize, &mut Vec<u32>),
    lengths: &[u32],
    digits: &[Digit],
) -> Vec<u32> {
    let mut sorted = vec![0_u64; count];
    let mut rows = vec![];
    let mut buffer = vec![];
    for block in 0..count.div_ceil(BLOCK_ROWS) {
        rows.clear();
        by_codes(block, &mut rows);
        let mut words: Vec<u64> = (block as u64 * BLOCK_ROWS as u64..).take(rows.len()).collect();
        for digit in digits.iter().filter(|digit| digit.kept_bits > 0) {
            for (word, value) in words.iter_mut().zip(digit.values.read_block(block, &mut buffer)) {
                *word |= digit.ordinal(*value).abs_diff(digit.least) >> digit.dropped_bits << digit.shift;
            }
        }
        rows.iter().zip(words).for_each(|(row, word)| sorted[*row as usize] = word);
    }
    let mut rest = &mut sorted[..];
    let may_tie = digits.iter().any(|digit| digit.dropped_bits > 0);
    let mut ties = vec![];
    for length in lengths {
        let run = rest.split_off_mut(..*length as usize).expect("the runs have all rows");
        run.sort_unstable();
        if may_tie {
            ties.extend(run.chunk_by_mut(|a, b| a >> PLACE_BITS == b >> PLACE_BITS).filter(|tie| tie.len() > 1));
        }
    }
    break_ties(ties, digits);
    let mut rows = vec![0; count];
    (0..).zip(sorted).for_each(|(row, word)| rows[word as usize % SEGMENT_ROWS_MAX] = row);
    rows
}

/// Sorts each of some groups of words by the whole keys.
fn break_ties(ties: Vec<&mut [u64]>, digits: &[Digit]) {
    if ties.iter().map(|tie| tie.len()).sum::<usize>() > TIED_TERMS_MAX {
        return;
    }
    let place = |word: &u64| (*word as usize % SEGMENT_ROWS_MAX) as u32;
    let places = Vec::from_iter(ties.iter().flat_map(|tie| tie.iter().map(place)).sorted_unstable());
    let keys = Vec::from_iter(digits.iter().map(|digit| (digit, digit.values.take(&places))));
    for tie in ties {
        tie.sort_by_cached_key(|word| {
            let at = places.binary_search(&place(word)).expect("all were listed");
            Vec::from_iter(keys.iter().map(|(digit, values)| digit.ordinal(values[at])))
        });
    }
}
