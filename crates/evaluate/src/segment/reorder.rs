//! The order of a segment's terms.
//!
//! A scan adds each term into a slot for its code in the largest dimension. In the order of arrival those slots are all
//! over the second-level cache. Bucketed by the code's high bits, they stay in the first, and the codes also pack into
//! fewer bits. A full sort would be worse: consecutive additions to one slot must wait for each other.
//!
//! But where a plain column ascends, as an id does, the order of arrival is kept. It is what makes that column small,
//! and what lets a scenario find a few listed ids without reading the rest.

use super::column::StoredColumn;
use super::format::StoredTable;
use super::packed::{Packed, Packer};

/// The sums of this many codes take 8 KiB.
const BUCKET_CODES: usize = 512;
/// With fewer buckets than this, all sums are in the first-level cache anyway.
const BUCKETS_MIN: usize = 4;

pub fn for_locality(mut terms: StoredTable) -> StoredTable {
    let Some((codes, largest)) = terms.dimensions.iter().max_by_key(|(_, dimension)| dimension.rows) else {
        return terms;
    };
    let buckets = largest.rows.div_ceil(BUCKET_CODES);
    if buckets < BUCKETS_MIN || terms.columns.iter().any(|(_, column)| column.values.mostly_ascends()) {
        return terms;
    }
    let places = places(&codes.read_codes(0, terms.rows), buckets);
    let mut moved = vec![0; terms.rows];
    let mut permute = |packed: &mut Packed, mut packer: Packer| {
        let mut places = places.iter();
        packed.for_each_block(|values| {
            values.iter().zip(&mut places).for_each(|(value, place)| moved[*place as usize] = *value)
        });
        packer.extend(&moved);
        *packed = packer.finish();
    };
    for (_, StoredColumn { values, valid, .. }) in &mut terms.columns {
        std::iter::once(values).chain(valid).for_each(|packed| permute(packed, Packer::default()));
    }
    terms.dimensions.iter_mut().for_each(|(codes, _)| permute(codes, Packer::for_codes()));
    terms
}

/// Where a counting sort puts each row.
fn places(codes: &[u32], buckets: usize) -> Vec<u32> {
    let mut next = vec![0; buckets + 1];
    codes.iter().for_each(|&code| next[code as usize / BUCKET_CODES + 1] += 1);
    (1..buckets).for_each(|bucket| next[bucket] += next[bucket - 1]);
    let place = |&code: &u32| {
        let next = &mut next[code as usize / BUCKET_CODES];
        std::mem::replace(next, *next + 1)
    };
    codes.iter().map(place).collect()
}
