//! The order of a segment's terms.
//!
//! A scan adds each term into a slot for its code in the largest dimension. In just any order that is a load and a store
//! for each term, which vector instructions cannot do. So the terms are put into *combs*: 32 rows that have 32
//! consecutive codes, and can be added to their slots as one vector.
//!
//! The codes are given out anew, the most used first, so that neighbours have about equally many terms. Each 32 of them
//! get as many combs as the last has terms, and the few terms that are left over come at the end, in the order of
//! their codes. With combs of three:
//!
//! ```text
//! uses of codes 0 to 5      4 3 3 2 1 1
//! the rows' codes           0 1 2 │ 0 1 2 │ 0 1 2 │ 3 4 5 │ 0 3
//! ```
//!
//! Where a plain column ascends, as an id does, that column alone keeps its order (`arrived`).

use std::cmp::Reverse;
use std::sync::Arc;

use exact::lanes;

use super::arrived::Arrived;
use super::column::StoredColumn;
use super::format::{self, StoredTable};
use super::packed::{BLOCK_ROWS, COMB_ROWS, Packed, Packer};

/// With no more codes than this, too many terms would be left over.
const FEW_CODES: usize = 1536;
/// With no more than this many, an id's order is worth more than combs are.
const FEW_CODES_BY_ID: usize = 32 << 10;
/// Each bucket in the making holds a block of 8 KiB.
pub const BUCKETS_MAX: usize = 256;

/// Which row each term goes to from its *place* in the order of arrival.
///
/// It is a move in two steps, so that no column is ever held unpacked: into a *bucket* of neighbouring rows, and then
/// within that. A term's *rank* is where the first step leaves it. So a bucket's terms rank in their order of arrival.
#[derive(Debug)]
pub struct Order {
    /// By place.
    pub buckets: Packed,
    /// By row.
    pub ranks: Packed,
}

pub fn in_combs(mut terms: StoredTable) -> StoredTable {
    let Some(largest) = (0..terms.dimensions.len()).max_by_key(|index| terms.dimensions[*index].1.rows) else {
        return terms;
    };
    let id = terms.columns.iter().position(|(_, column)| column.valid.is_none() && column.values.mostly_ascends());
    if terms.dimensions[largest].1.rows <= if id.is_some() { FEW_CODES_BY_ID } else { FEW_CODES } {
        return terms;
    }
    let (codes, mut dimension) = terms.dimensions.remove(largest);
    let (codes, order) = comb(codes, &mut dimension);
    let id = id.map(|index| terms.columns.remove(index));
    for_each_packed(&mut terms, |packed, packer| order.apply(packed, packer));
    terms.dimensions.insert(largest, (codes, dimension));
    terms.arrived =
        id.map(|(position, column)| (position, Arc::new(Arrived::new(column, order).expect("it was just made"))));
    terms
}

/// Replaces each of a table's columns and codes. `make` is also told how to pack it.
fn for_each_packed(table: &mut StoredTable, make: impl Fn(&Packed, fn() -> Packer) -> Packed) {
    for (_, StoredColumn { values, valid, .. }) in &mut table.columns {
        std::iter::once(values).chain(valid).for_each(|packed| *packed = make(packed, Packer::default));
    }
    table.dimensions.iter_mut().for_each(|(codes, _)| *codes = make(codes, Packer::for_codes));
}

/// Where the terms with one code go.
#[derive(Clone, Copy, Default)]
struct Tooth {
    /// Its row in the next comb, and the end of its last.
    next: u32,
    end: u32,
    /// The row for the next that is left over.
    left_over: u32,
}

/// Sorts the dimension's rows by their uses, and gives the terms' new codes in their new order.
fn comb(codes: Packed, dimension: &mut StoredTable) -> (Packed, Order) {
    let mut uses = vec![0_u32; dimension.rows];
    codes.for_each_block(|codes| codes.iter().for_each(|code| uses[*code as usize] += 1));
    let mut by_uses: Vec<u32> = (0..dimension.rows as u32).collect();
    by_uses.sort_by_key(|code| Reverse(uses[*code as usize]));
    for_each_packed(dimension, |packed, packer| {
        let mut sorted = packer();
        sorted.extend(&lanes::take(&packed.read(0, packed.len()), &by_uses, 0));
        sorted.finish()
    });
    dimension.lists.iter_mut().for_each(|(_, list)| *list = format::take_from_list(list, &by_uses));

    let (mut teeth, mut new_codes, mut start) = (vec![Tooth::default(); dimension.rows], Packer::for_codes(), 0);
    for (old, first) in by_uses.chunks(COMB_ROWS).zip((0_u32..).step_by(COMB_ROWS)) {
        let combs = old.get(COMB_ROWS - 1).map_or(0, |last| uses[*last as usize]);
        let end = start + combs * COMB_ROWS as u32;
        for (tooth, code) in (0..).zip(old) {
            teeth[*code as usize] = Tooth { next: start + tooth, end, left_over: uses[*code as usize] - combs };
        }
        let comb: [u32; COMB_ROWS] = std::array::from_fn(|tooth| first + tooth as u32);
        (0..combs).for_each(|_| new_codes.extend(&comb));
        start = end;
    }
    for (new_code, code) in (0..).zip(by_uses) {
        let count = std::mem::replace(&mut teeth[code as usize].left_over, start);
        (0..count).for_each(|_| new_codes.push(new_code));
        start += count;
    }
    let order = Order::new(codes, |code| {
        let Tooth { next, end, left_over } = &mut teeth[code as usize];
        let (row, step) = if next < end { (next, COMB_ROWS as u32) } else { (left_over, 1) };
        std::mem::replace(row, *row + step)
    });
    (new_codes.finish(), order)
}

/// A power of two, so that ranks fill their bits.
pub fn bucket_rows(rows: usize) -> usize {
    rows.div_ceil(BUCKETS_MAX).next_power_of_two().max(4 * BLOCK_ROWS)
}

impl Order {
    /// `row_of` is called with each term's code, and must give every row once.
    fn new(codes: Packed, mut row_of: impl FnMut(i64) -> u32) -> Order {
        let (rows, size) = (codes.len(), bucket_rows(codes.len()));
        let mut parts: Vec<_> = (0..rows.div_ceil(size)).map(|_| Packer::for_codes()).collect();
        let (mut buckets, mut block) = (Packer::for_codes(), vec![]);
        codes.for_each_block(|codes| {
            block.clear();
            block.extend(codes.iter().map(|code| row_of(*code)));
            block.iter().for_each(|row| parts[(row >> size.ilog2()) as usize].push((*row).into()));
            buckets.extend(&lanes::map(&block, move |row| row >> size.ilog2()));
        });
        drop(codes);
        let (mut ranks, mut own) = (Packer::for_codes(), vec![0; size]);
        for (part, start) in parts.into_iter().map(Packer::finish).zip((0_u32..).step_by(size)) {
            (start..).zip(part.read_codes(0, part.len())).for_each(|(rank, row)| own[(row - start) as usize] = rank);
            ranks.extend(&own[..part.len()]);
        }
        Order { buckets: buckets.finish(), ranks: ranks.finish() }
    }

    /// Values by place, in the order of the rows.
    pub fn apply(&self, packed: &Packed, packer: fn() -> Packer) -> Packed {
        let mut parts: Vec<_> = (0..=self.buckets.range().1).map(|_| packer()).collect();
        let (mut start, mut own) = (0, vec![]);
        packed.for_each_block(|values| {
            self.buckets.read_codes_into(start, values.len(), &mut own);
            values.iter().zip(&own).for_each(|(value, bucket)| parts[*bucket as usize].push(*value));
            start += values.len();
        });
        let (mut whole, mut by_rank, mut start) = (packer(), vec![], 0);
        for part in parts.into_iter().map(Packer::finish) {
            part.for_each_block(|values| by_rank.extend_from_slice(values));
            // Only in a damaged segment does a part hold anything but one bucket.
            while let len @ 1.. = bucket_rows(packed.len()).min(packed.len() - start)
                && by_rank.len() >= len
            {
                let ranks = lanes::map(&self.ranks.read_codes(start, len), move |rank| rank.wrapping_sub(start as u32));
                whole.extend(&lanes::take(&by_rank, &ranks, by_rank[0]));
                by_rank.drain(..len);
                start += len;
            }
        }
        whole.finish()
    }
}
