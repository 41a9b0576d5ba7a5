//! The order of a segment's terms.
//!
//! A scan adds each term into a slot for its code in the largest dimension. In the order of arrival those slots are all
//! over the second-level cache. Bucketed by the code's high bits, they stay in the first, and the codes also pack into
//! fewer bits. A full sort would be worse: consecutive additions to one slot must wait for each other.
//!
//! Where a plain column ascends, as an id does, that column alone keeps its order (`arrived`).

use std::sync::Arc;

use super::arrived::Arrived;
use super::column::StoredColumn;
use super::format::StoredTable;
use super::packed::{BLOCK_ROWS, Packed, Packer};

/// The sums of this many codes take 8 KiB.
const BUCKET_CODES: usize = 512;
/// The sums of this many are in the first-level cache in any order.
const FEW_CODES: usize = 3 * BUCKET_CODES;
/// With no more than this many, an id's order is worth more than buckets are.
const FEW_CODES_BY_ID: usize = 32 << 10;
/// Each bucket in the making holds a block of 8 KiB.
pub const BUCKETS_MAX: usize = 256;

pub fn for_locality(mut terms: StoredTable) -> StoredTable {
    let Some((codes, largest)) = terms.dimensions.iter().max_by_key(|(_, dimension)| dimension.rows) else {
        return terms;
    };
    let id = terms.columns.iter().position(|(_, column)| column.valid.is_none() && column.values.mostly_ascends());
    if largest.rows <= if id.is_some() { FEW_CODES_BY_ID } else { FEW_CODES } {
        return terms;
    }
    let count = largest.rows.div_ceil(BUCKET_CODES).min(BUCKETS_MAX);
    // Beside an id the buckets' numbers are stored, so they should fill their bits.
    let count = if id.is_some() { 1 << count.ilog2() } else { count };
    let bucket_codes = largest.rows.div_ceil(count);
    let by_code: Vec<u32> = (0..largest.rows).map(|code| (code / bucket_codes) as u32).collect();
    let mut buckets = Packer::for_codes();
    for start in (0..terms.rows).step_by(BLOCK_ROWS) {
        let codes = codes.read_codes(start, BLOCK_ROWS.min(terms.rows - start));
        buckets.extend(&exact::lanes::take(&by_code, &codes, 0));
    }
    let buckets = buckets.finish();

    let id = id.map(|index| terms.columns.remove(index));
    for (_, StoredColumn { values, valid, .. }) in &mut terms.columns {
        std::iter::once(values).chain(valid).for_each(|packed| *packed = bucketed(packed, &buckets, Packer::default));
    }
    terms.dimensions.iter_mut().for_each(|(codes, _)| *codes = bucketed(codes, &buckets, Packer::for_codes));
    terms.arrived =
        id.map(|(position, column)| (position, Arc::new(Arrived::new(column, buckets).expect("it was just made"))));
    terms
}

/// The values, bucket after bucket. The buckets are packed too, so that no column is ever held unpacked.
pub fn bucketed(packed: &Packed, buckets: &Packed, packer: fn() -> Packer) -> Packed {
    let mut parts: Vec<_> = (0..=buckets.range().1).map(|_| packer()).collect();
    let (mut start, mut own) = (0, vec![]);
    packed.for_each_block(|values| {
        buckets.read_codes_into(start, values.len(), &mut own);
        values.iter().zip(&own).for_each(|(value, bucket)| parts[*bucket as usize].push(*value));
        start += values.len();
    });
    let mut whole = packer();
    parts.into_iter().for_each(|part| part.finish().for_each_block(|values| whole.extend(values)));
    whole.finish()
}
