//! A product over a block of combs, a row at a time. Most processors look factors up no faster in vectors.

use super::{Sums, add_total};
use crate::aggregate::scatter::all_below;
use crate::aggregate::words::Product;
use crate::frame::Block;
use crate::segment::{Ahead, BLOCK_COMBS, BLOCK_ROWS, COMB_ROWS};

/// The totals of this many teeth stay in registers.
const TEETH: usize = 8;

/// Of a block that is unpacked. None if the product has no factor.
pub fn add(
    sums: &mut [Sums],
    firsts: &[u32; BLOCK_COMBS],
    product: &Product,
    block: &Block,
    ahead: &Ahead,
) -> Option<()> {
    let (dimension, factors) = product.factor.as_ref()?;
    let (codes, constant) = (&block.codes(*dimension)[..BLOCK_ROWS], product.constant);
    assert!(all_below(codes, factors.len()), "a code is past the end");
    // SAFETY: `add_rows` asks only for a block's rows, and all codes were just checked.
    let factor =
        move |row: usize| unsafe { factors.get_unchecked(*codes.get_unchecked(row) as usize) }.wrapping_add(constant);
    match product.coefficient.map(|column| &block.integers(column)[..BLOCK_ROWS]) {
        // SAFETY: likewise.
        Some(values) => {
            add_rows(sums, firsts, ahead, move |row| factor(row).wrapping_mul(unsafe { *values.get_unchecked(row) }))
        }
        None => add_rows(sums, firsts, ahead, factor),
    }
    Some(())
}

/// Calls `value` with each number below [`BLOCK_ROWS`], and no other.
#[inline(never)]
fn add_rows(sums: &mut [Sums], firsts: &[u32; BLOCK_COMBS], ahead: &Ahead, value: impl Fn(usize) -> i64) {
    let mut combs = 0..0;
    for like in firsts.chunk_by(u32::eq) {
        combs = combs.end..combs.end + like.len();
        let mut total = [0; COMB_ROWS];
        for (part, total) in total.as_chunks_mut::<TEETH>().0.iter_mut().enumerate() {
            combs.clone().skip(part).step_by(COMB_ROWS / TEETH).for_each(|comb| ahead.fetch_part(comb, BLOCK_COMBS));
            let mut own = [0_i64; TEETH];
            for comb in combs.clone() {
                for (tooth, sum) in own.iter_mut().enumerate() {
                    *sum = sum.wrapping_add(value(comb * COMB_ROWS + part * TEETH + tooth));
                }
            }
            *total = own;
        }
        add_one_total(sums, like[0], &total);
    }
}

vectorised! {
    fn add_one_total(sums: &mut [Sums], first: u32, total: &[i64; COMB_ROWS]) {
        add_total(sums, first, total);
    }
}
