//! An allocator that hands out the small block that its thread has freed last.
//!
//! That block is still in the processor's cache. mimalloc would first use up all others of its page, and a scenario makes
//! thousands of short-lived blocks, each of which would be a cache miss.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

const WORD_BYTES: usize = 8;
const SMALL_BYTES_MAX: usize = 1024;
const ALIGNMENT_MAX: usize = 16;
/// A thread keeps no more than this of each size.
const KEPT_BYTES_MAX: usize = 2048;

/// Free blocks of one size. Each begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    bytes: Cell<usize>,
}

type Inner = &'static (dyn GlobalAlloc + Sync);

thread_local! {
    static STACKS: [Stack; SMALL_BYTES_MAX / WORD_BYTES + 1] =
        const { [const { Stack { top: Cell::new(ptr::null_mut()), bytes: Cell::new(0) } }; _] };
    /// Where the kept blocks came from. None are kept unless `RELEASE_AT_EXIT` is armed.
    static SOURCE: Cell<Option<Inner>> = const { Cell::new(None) };
    static RELEASE_AT_EXIT: ReleaseAtExit = const { ReleaseAtExit };
}

/// Another allocator, with a few of its small blocks kept for each thread.
pub struct Recycling<A: 'static>(&'static A);

impl<A> Recycling<A> {
    /// # Safety
    ///
    /// No thread may use two, since they would share its blocks.
    pub const unsafe fn new(inner: &'static A) -> Recycling<A> {
        Recycling(inner)
    }
}

/// What is asked of the inner allocator. It is the same for all blocks of one stack.
#[inline]
fn small(layout: Layout) -> Option<Layout> {
    (layout.size() <= SMALL_BYTES_MAX && layout.align() <= ALIGNMENT_MAX).then(|| {
        let below = layout.align().max(WORD_BYTES) - 1;
        of_size((layout.size() + below) & !below)
    })
}

#[inline]
fn of_size(bytes: usize) -> Layout {
    // SAFETY: both are powers of two, and the size is small.
    unsafe {
        Layout::from_size_align_unchecked(
            bytes,
            if bytes.is_multiple_of(ALIGNMENT_MAX) { ALIGNMENT_MAX } else { WORD_BYTES },
        )
    }
}

impl Stack {
    #[inline]
    fn pop(&self, bytes: usize) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|block| !block.is_null())?;
        // SAFETY: the stack owns the block, and wrote that word.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.bytes.set(self.bytes.get() - bytes);
        Some(block)
    }
}

// SAFETY: every block comes from the inner allocator, with a layout that suits the caller's and depends only on it. It
// goes back with the same, or waits in a stack for one caller whose layout comes to the same.
unsafe impl<A: GlobalAlloc + Sync> GlobalAlloc for Recycling<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let own = small(layout);
        let kept = own.and_then(|own| STACKS.with(|stacks| stacks[own.size() / WORD_BYTES].pop(own.size())));
        // SAFETY: the caller's promise.
        kept.unwrap_or_else(|| unsafe { self.0.alloc(own.unwrap_or(layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise.
        unsafe { self.0.alloc_zeroed(small(layout).unwrap_or(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let keep = |stack: &Stack, bytes: usize| {
            let has_room = stack.bytes.get() + bytes <= KEPT_BYTES_MAX;
            if has_room {
                // SAFETY: the caller gives the block up, and it is at least one aligned word.
                unsafe { block.cast::<*mut u8>().write(stack.top.replace(block)) };
                stack.bytes.set(stack.bytes.get() + bytes);
            }
            has_room
        };
        let own = small(layout);
        let may_keep = own.filter(|_| SOURCE.get().is_some() || arm(self.0));
        if !may_keep.is_some_and(|own| STACKS.with(|stacks| keep(&stacks[own.size() / WORD_BYTES], own.size()))) {
            // SAFETY: the caller's promise.
            unsafe { self.0.dealloc(block, own.unwrap_or(layout)) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller's promises. The two blocks lie apart, and each has the bytes that are copied.
        unsafe {
            let new = Layout::from_size_align_unchecked(new_size, layout.align());
            if small(layout).is_none() && small(new).is_none() {
                return self.0.realloc(block, layout, new_size);
            }
            let moved = self.alloc(new);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

/// False if the thread is ending.
#[cold]
fn arm(inner: Inner) -> bool {
    SOURCE.set(RELEASE_AT_EXIT.try_with(|_| inner).ok());
    SOURCE.get().is_some()
}

/// Gives the blocks that this thread keeps back to the inner allocator.
pub fn release_recycled() {
    let Some(inner) = SOURCE.take() else { return };
    STACKS.with(|stacks| {
        for (stack, bytes) in stacks.iter().zip((0..).step_by(WORD_BYTES)) {
            while let Some(block) = stack.pop(bytes) {
                // SAFETY: it came from there with this layout.
                unsafe { inner.dealloc(block, of_size(bytes)) };
            }
        }
    });
}

struct ReleaseAtExit;

impl Drop for ReleaseAtExit {
    fn drop(&mut self) {
        release_recycled();
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::collections::BTreeMap;
    use std::sync::Mutex;

    use super::*;

    /// It knows the layout of each block that is out.
    struct Strict(Mutex<BTreeMap<usize, Layout>>);

    // SAFETY: it passes every call on.
    unsafe impl GlobalAlloc for Strict {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            // SAFETY: the caller's promise.
            let block = unsafe { System.alloc(layout) };
            self.0.lock().unwrap().insert(block.addr(), layout);
            block
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            assert_eq!(self.0.lock().unwrap().remove(&block.addr()), Some(layout));
            // SAFETY: the caller's promise.
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[test]
    fn blocks_keep_their_bytes_and_all_go_back_when_the_thread_ends() {
        static STRICT: Strict = Strict(Mutex::new(BTreeMap::new()));
        // SAFETY: the thread has no other, and each block is used within its layout until it is freed.
        let work = || unsafe {
            let (allocator, mut out) = (Recycling::new(&STRICT), vec![]);
            for turn in 0..20_000_usize {
                let layout = Layout::from_size_align(1 + turn * turn % [40, 1300][turn % 2], 1 << (turn % 7)).unwrap();
                let block = if turn % 5 == 0 { allocator.alloc_zeroed(layout) } else { allocator.alloc(layout) };
                block.write_bytes(turn as u8, layout.size());
                out.push((block, layout, turn as u8));
                while out.len() > (19_999 - turn) % 300 {
                    let (block, layout, byte) = out.swap_remove(turn % out.len());
                    let longer = Layout::from_size_align(layout.size() + turn % 90, layout.align()).unwrap();
                    let moved = allocator.realloc(block, layout, longer.size());
                    assert!((block.addr() | moved.addr()).is_multiple_of(layout.align()));
                    assert!((0..layout.size()).all(|at| moved.add(at).read() == byte));
                    allocator.dealloc(moved, longer);
                }
            }
            let kept: usize = STRICT.0.lock().unwrap().values().map(Layout::size).sum();
            assert!((1..=KEPT_BYTES_MAX * SMALL_BYTES_MAX / WORD_BYTES).contains(&kept));
        };
        std::thread::spawn(work).join().unwrap();
        assert!(STRICT.0.lock().unwrap().is_empty());
    }
}
