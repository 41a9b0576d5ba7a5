//! Numbering the distinct rows of packed columns, a block at a time, so that nothing as long as they are is unpacked.

use super::packed::{BLOCK_ROWS, Packed, Packer};
use crate::numbering::{Ids, add_digits};
use crate::summary::Sketch;

const BLOCKS_A_COUNT: usize = 16;

/// Each row's number, given in the order of first appearance, and the first row with each number. None, if there are
/// more than about `limit` different rows. There must be a column at least.
pub fn number(columns: &[&Packed], limit: usize) -> Option<(Packed, Vec<u32>)> {
    let span = |column: &Packed| column.range().1.abs_diff(column.range().0).checked_add(1);
    let mut radices = vec![1_u64];
    for column in columns {
        match span(column).and_then(|span| span.checked_mul(radices[radices.len() - 1])) {
            Some(radix) => radices.push(radix),
            // A column alone is its own key, even if it spans all 64 bits.
            None if columns.len() == 1 => radices.push(u64::MAX),
            None => {
                // Numbers have 32 bits at most, so two halves fit one key.
                let (left, right) = columns.split_at(columns.len() / 2);
                return number(&[&number(left, limit)?.0, &number(right, limit)?.0], limit);
            }
        }
    }
    let rows = columns[0].len();
    let (blocks, mut buffer) = (rows.div_ceil(BLOCK_ROWS), vec![]);
    let mut keys_of = |block: usize| {
        let mut keys = vec![0; BLOCK_ROWS.min(rows - block * BLOCK_ROWS)];
        for (column, radix) in columns.iter().zip(&radices) {
            add_digits(&mut keys, column.read_block(block, &mut buffer), column.range().0, *radix);
        }
        keys
    };
    let span = radices[columns.len()];
    // A table for keys that turn out to be too many would only be filled and dropped, and a sketch costs far less.
    if span.min(rows as u64) > limit as u64 {
        count_up_to(limit, blocks, |block, sketch| sketch.insert_all(&keys_of(block)))?;
    }
    let mut ids = Ids::new(span, rows);
    let mut codes = Packer::for_codes();
    for block in 0..blocks {
        codes.extend(&ids.number(&keys_of(block), limit)?);
    }
    Some((codes.finish(), ids.firsts))
}

/// About how many different values there are in so many blocks. None as soon as those are more than `limit`.
pub fn count_up_to(limit: usize, blocks: usize, mut insert_block: impl FnMut(usize, &mut Sketch)) -> Option<usize> {
    let mut sketch = Sketch::default();
    (0..blocks).step_by(BLOCKS_A_COUNT).try_fold(0, |_, first| {
        (first..blocks.min(first + BLOCKS_A_COUNT)).for_each(|block| insert_block(block, &mut sketch));
        Some(sketch.estimate() as usize).filter(|count| *count <= limit)
    })
}
