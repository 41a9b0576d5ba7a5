//! The order of a segment's terms.
//!
//! A scan adds each term into a slot for its code in the largest dimension. In the order of arrival those slots are all
//! over the second-level cache. Bucketed by the code's high bits, they stay in the first, and the codes also pack into
//! fewer bits. A full sort would be worse: consecutive additions to one slot must wait for each other.
//!
//! But where a plain column ascends, as an id does, its order is what makes it small, and what lets a scenario find a
//! few listed ids without reading the rest. That order survives within each bucket, and each bucket must be searched.
//! So then the buckets are as few as keep the slots inside the second-level cache.

use super::column::StoredColumn;
use super::format::StoredTable;
use super::packed::{Packed, Packer};

/// The sums of this many codes take 8 KiB, and of that many 640 KiB.
const BUCKET_CODES: usize = 512;
const ASCENDING_BUCKET_CODES: usize = 40 << 10;
/// The sums of this many are in the first-level cache in any order.
const FEW_CODES: usize = 3 * BUCKET_CODES;
/// Each bucket in the making holds a block of 8 KiB.
const BUCKETS_MAX: usize = 256;

pub fn for_locality(mut terms: StoredTable) -> StoredTable {
    let Some((codes, largest)) = terms.dimensions.iter().max_by_key(|(_, dimension)| dimension.rows) else {
        return terms;
    };
    let ascends = terms.columns.iter().any(|(_, column)| column.values.mostly_ascends());
    let buckets = largest.rows.div_ceil(if ascends { ASCENDING_BUCKET_CODES } else { BUCKET_CODES }).min(BUCKETS_MAX);
    if buckets == 1 || largest.rows <= FEW_CODES {
        return terms;
    }
    let bucket_codes = largest.rows.div_ceil(buckets);
    let by_code: Vec<u32> = (0..largest.rows).map(|code| (code / bucket_codes) as u32).collect();
    let codes = codes.clone();
    // The buckets are packed too, so that no column is ever held unpacked.
    let permute = |packed: &mut Packed, packer: fn() -> Packer| {
        let (mut parts, mut start): (Vec<_>, _) = ((0..buckets).map(|_| packer()).collect(), 0);
        packed.for_each_block(|values| {
            let codes = codes.read_codes(start, values.len());
            values.iter().zip(codes).for_each(|(value, code)| parts[by_code[code as usize] as usize].push(*value));
            start += values.len();
        });
        let mut whole = packer();
        parts.into_iter().for_each(|part| part.finish().for_each_block(|values| whole.extend(values)));
        *packed = whole.finish();
    };
    for (_, StoredColumn { values, valid, .. }) in &mut terms.columns {
        std::iter::once(values).chain(valid).for_each(|packed| permute(packed, Packer::default));
    }
    terms.dimensions.iter_mut().for_each(|(codes, _)| permute(codes, Packer::for_codes));
    terms
}
