//! The order of a segment's terms.
//!
//! The encoder has chosen a dimension for the [runs](crate::runs). Here that dimension's rows are sorted by the
//! layout's keys, the terms by their codes in it, and the terms of each run by the keys that remain. While that leaves
//! several terms alike, they are sorted by the other dimensions too, the smallest first, which makes *cells*:
//!
//! ```text
//! keys     customer        │ month        │ kind
//!          the dimension's │ within a run │ for the cells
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

use super::encoder::Layout;
use super::format::{self, SEGMENT_ROWS_MAX, StoredTable};
use super::load_order::LoadOrdered;
use super::packed::{BLOCK_ROWS, Packed, Packer, pack_codes};
use super::permutation::Permutation;
use crate::sort::{Ordinals, order};
use crate::table::Table;

/// A term is sorted within its run as one word, with its place in these bits and its keys above them.
const PLACE_BITS: u32 = SEGMENT_ROWS_MAX.ilog2();

/// A dimension orders the terms only if that leaves so many for each combination of codes.
const CELL_ROWS_MIN: usize = 2;
/// Ties are broken in a segment only if it has no more of them than this.
const TIED_TERMS_MAX: usize = 1 << 16;

/// Makes runs of the dimension at `index`.
pub fn into_runs(mut terms: StoredTable, index: usize, layout: &Layout, types: &[Type]) -> StoredTable {
    let (codes, mut dimension) = terms.dimensions.remove(index);
    let named = |key: &usize| Column { id: *key as u32, ty: types[*key] };
    let keys: Vec<Column> = layout.runs.iter().map(named).collect();
    let decoded = decoded(&dimension, types);
    let (major, minor) = keys.split_at(keys.iter().take_while(|key| decoded.has(**key)).count());
    let by_keys = order(decoded.rows, &major.iter().map(|key| ordinals(&decoded, *key)).collect::<Vec<_>>());
    reorder_rows(&mut dimension, &by_keys);

    let mut ranks = vec![0; dimension.rows];
    by_keys.iter().zip(0..).for_each(|(code, rank)| ranks[*code as usize] = rank);

    // One counting sort does for all keys that make no more buckets than there are terms.
    let mut counted = vec![Digit::new(&codes, Some(ranks.into()))];
    let mut digits = digits(&terms, minor.iter().filter(|key| !decoded.has(**key)), types);
    let mut buckets = dimension.rows;
    let mut fits = |digit: &Digit, most: usize| {
        let more = digit.span.saturating_add(1).checked_mul(buckets as u64).filter(|more| *more <= most as u64);
        more.map(|more| buckets = more as usize).is_some()
    };
    counted.extend(digits.drain(..digits.iter().take_while(|digit| fits(digit, terms.rows)).count()));
    if digits.is_empty() {
        let others = terms.dimensions.iter().filter(|(_, own)| !layout.runs.iter().any(|key| own.has(*key)));
        let others = others.sorted_by_key(|(_, own)| own.rows).map(|(codes, _)| Digit::new(codes, None));
        counted.extend(others.take_while(|digit| fits(digit, terms.rows / CELL_ROWS_MIN)));
    }
    let buckets_of = move |block: usize| {
        let (mut own, mut buffer) = (vec![], vec![]);
        for digit in &counted {
            let values = digit.values.read_block(block, &mut buffer);
            own.resize(values.len(), 0);
            for (bucket, value) in own.iter_mut().zip(values) {
                *bucket = *bucket * (digit.span as usize + 1) + (digit.ordinal(*value) - digit.least) as usize;
            }
        }
        own
    };
    let mut sizes = vec![0_u32; buckets];
    (0..codes.blocks().len()).flat_map(&buckets_of).for_each(|bucket| sizes[bucket] += 1);
    let lengths = Vec::from_iter(sizes.chunks(buckets / dimension.rows).map(|sizes| sizes.iter().sum::<u32>()));
    let mut next_rows =
        Vec::from_iter(sizes.iter().scan(0, |start, size| Some(std::mem::replace(start, *start + size))));
    let by_codes = move |block: usize, rows: &mut Vec<u32>| {
        rows.extend(buckets_of(block).into_iter().map(|bucket| {
            next_rows[bucket] += 1;
            next_rows[bucket] - 1
        }));
    };
    share_bits(&mut digits);
    let permutation = if digits.is_empty() {
        Permutation::new(terms.rows, by_codes)
    } else {
        let rows = sort_within_runs(terms.rows, by_codes, &sizes, &digits);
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
    /// The greatest ordinal less the least.
    span: u64,
    /// The low bits for which there was no room, how many others there are, and where those lie.
    dropped_bits: u32,
    kept_bits: u32,
    shift: u32,
}

impl Digit {
    fn new(values: &Packed, ordinals: Option<Ordinals>) -> Digit {
        let (least, most) = ordinals.as_ref().map_or(values.range(), |ordinals| lanes::extremes(ordinals));
        let (values, span) = (values.clone(), most.abs_diff(least));
        Digit { values, ordinals, least, span, dropped_bits: 0, kept_bits: 0, shift: 0 }
    }

    fn ordinal(&self, value: i64) -> i64 {
        self.ordinals.as_ref().map_or(value, |ordinals| ordinals[value as usize])
    }
}

/// For the keys that vary. Neighbours that lie in one dimension make one digit.
fn digits<'a>(terms: &StoredTable, keys: impl Iterator<Item = &'a Column>, types: &[Type]) -> Vec<Digit> {
    let mut digits = vec![];
    for (home, keys) in &keys.chunk_by(|key| terms.dimensions.iter().position(|(_, own)| own.has(key.id as usize))) {
        let Some((codes, dimension)) = home.map(|home| &terms.dimensions[home]) else {
            let plain = keys.filter_map(|key| terms.columns.iter().find(|(own, _)| *own == key.id as usize));
            digits.extend(plain.map(|(_, column)| Digit::new(&column.values, None)));
            continue;
        };
        let table = decoded(dimension, types);
        let keys = Vec::from_iter(keys.map(|key| ordinals(&table, *key)));
        let (sorted, mut ranks) = (order(table.rows, &keys), vec![0; table.rows]);
        for (rank, alike) in
            (0..).zip(sorted.chunk_by(|a, b| keys.iter().all(|key| key[*a as usize] == key[*b as usize])))
        {
            alike.iter().for_each(|code| ranks[*code as usize] = rank);
        }
        digits.push(Digit::new(codes, Some(ranks.into())));
    }
    digits.retain(|digit| digit.span > 0);
    digits
}

/// Gives each digit its place in a word. The later ones may have no room there.
fn share_bits(digits: &mut [Digit]) {
    let mut shift = u64::BITS;
    for digit in digits {
        let bits = u64::BITS - digit.span.leading_zeros();
        digit.kept_bits = bits.min(shift - PLACE_BITS);
        shift -= digit.kept_bits;
        (digit.dropped_bits, digit.shift) = (bits - digit.kept_bits, shift);
    }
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
