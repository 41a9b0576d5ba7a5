//! Handing out the small block that was freed last.
//!
//! Planning makes thousands of lists that live for a microsecond. mimalloc goes through all of a page's free blocks before it
//! takes one that has just come back, so nearly each of those lists would begin with a miss in the processor's cache.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

/// Small blocks have whole steps, and are aligned to one.
const STEP_BYTES: usize = 16;
const CLASSES: usize = 32;
/// Of each class, so that a thread keeps 264 KiB at most.
const KEPT_BLOCKS_MAX: usize = 32;

pub struct Recycling;

/// For each class, the last free block and how many there are. Each block begins with the address of the one before it.
struct Stacks([Cell<(*mut u8, usize)>; CLASSES]);

thread_local! {
    static STACKS: Stacks = const { Stacks([const { Cell::new((null_mut(), 0)) }; CLASSES]) };
}

#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    Some(layout.size().wrapping_sub(1) / STEP_BYTES).filter(|class| *class < CLASSES && layout.align() <= STEP_BYTES)
}

#[inline]
fn layout_of(class: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked((class + 1) * STEP_BYTES, STEP_BYTES) }
}

impl Stacks {
    #[inline]
    fn pop(&self, class: usize) -> Option<*mut u8> {
        let (block, count) = self.0[class].get();
        let count = count.checked_sub(1)?;
        // SAFETY: `push` has written that address, and nobody has had the block since.
        self.0[class].set((unsafe { block.cast::<*mut u8>().read() }, count));
        Some(block)
    }

    /// Tells whether it has taken the block, which must be a free one of this class.
    #[inline]
    unsafe fn push(&self, class: usize, block: *mut u8) -> bool {
        let (last, count) = self.0[class].get();
        if count < KEPT_BLOCKS_MAX {
            // SAFETY: any class has room and alignment for an address.
            unsafe { block.cast::<*mut u8>().write(last) };
            self.0[class].set((block, count + 1));
        }
        count < KEPT_BLOCKS_MAX
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for class in 0..CLASSES {
            while let Some(block) = self.pop(class) {
                // SAFETY: all of a class's blocks were allocated so.
                unsafe { MiMalloc.dealloc(block, layout_of(class)) };
            }
        }
    }
}

// SAFETY: a block's class follows from its layout, and has room and alignment for it. A block is on one stack or in use.
unsafe impl GlobalAlloc for Recycling {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_of(layout);
        let kept = class.and_then(|class| STACKS.try_with(|stacks| stacks.pop(class)).ok().flatten());
        // SAFETY: neither layout is empty.
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, layout_of)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { MiMalloc.alloc_zeroed(class_of(layout).map_or(layout, layout_of)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = class_of(layout);
        // SAFETY: the caller gives the block up, and it was allocated by its class if it has one.
        unsafe {
            if !class.is_some_and(|class| STACKS.try_with(|stacks| stacks.push(class, block)) == Ok(true)) {
                MiMalloc.dealloc(block, class.map_or(layout, layout_of));
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new layout is valid, and that the block has the old one.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(new_size, layout.align());
            match (class_of(layout), class_of(wanted)) {
                (None, None) => MiMalloc.realloc(block, layout, new_size),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}
