//! Numbering the distinct rows of packed columns, a block at a time, so that nothing as long as they are is unpacked.

use super::packed::{BLOCK_ROWS, Packed, Packer};
use crate::numbering::{Ids, add_digits};

/// Each row's number, given in the order of first appearance, and the first row with each number. None, if there are
/// more than `limit` different rows. There must be a column at least.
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
    let (mut ids, mut codes, mut buffer) = (Ids::new(radices[columns.len()], rows), Packer::for_codes(), vec![]);
    for (block, start) in (0..rows).step_by(BLOCK_ROWS).enumerate() {
        let keys = &mut [0; BLOCK_ROWS][..BLOCK_ROWS.min(rows - start)];
        for (column, radix) in columns.iter().zip(&radices) {
            add_digits(keys, column.read_block(block, &mut buffer), column.range().0, *radix);
        }
        codes.extend(&ids.number(keys, limit)?);
    }
    Some((codes.finish(), ids.firsts))
}
