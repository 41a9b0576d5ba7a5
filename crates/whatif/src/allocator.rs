//! The heap: mimalloc for small blocks, and the system's allocator for large ones.
//!
//! mimalloc keeps blocks of each size apart, and gives the larger sizes whole pages of 4 MiB. A capture's tables and
//! buffers pass through many such sizes as they grow, and leave far more resident than they ever hold. The system's
//! allocator is slower for each call, which large blocks do not feel, but it merges free neighbours and grows in place.

use std::alloc::{GlobalAlloc, Layout, System};

use mimalloc::MiMalloc;

/// The largest block for which mimalloc uses no large page. A batch's column of 64-bit values just fits.
const SMALL_BYTES_MAX: usize = 80 << 10;

pub struct Allocator;

fn is_small(size: usize) -> bool {
    size <= SMALL_BYTES_MAX
}

// SAFETY: a block's size alone decides where it comes from, and the caller passes the same size for as long as the
// block lives. So each goes back to its own allocator, to which the caller's promises are passed on.
#[allow(unsafe_op_in_unsafe_fn)]
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if is_small(layout.size()) { MiMalloc.alloc(layout) } else { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if is_small(layout.size()) { MiMalloc.alloc_zeroed(layout) } else { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if is_small(layout.size()) { MiMalloc.dealloc(block, layout) } else { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        match (is_small(layout.size()), is_small(size)) {
            (true, true) => MiMalloc.realloc(block, layout, size),
            (false, false) => System.realloc(block, layout, size),
            _ => {
                let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                if !moved.is_null() {
                    std::ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::SMALL_BYTES_MAX;

    #[test]
    fn a_block_keeps_its_content_as_it_passes_between_the_allocators() {
        let mut numbers = vec![];
        (0..SMALL_BYTES_MAX).for_each(|number| numbers.push(number));
        numbers.truncate(100);
        numbers.shrink_to_fit();
        assert!(numbers.into_iter().eq(0..100));
    }
}
