//! An allocator that counts: the whole process's bytes, and each statement's.
//!
//! Small blocks are many, so a thread adds them up by itself, and settles with the shared counters only every so many
//! bytes and when it changes scope. A small block is credited to whoever frees it, which is nearly always its owner.
//!
//! Large blocks are where the bytes are, and they do change hands: the network frees a reply, and a cache outlives the
//! statement that filled it. So their owners are remembered, in a table by address. A header in the block would push
//! every power of two into the next size class.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicIsize, AtomicPtr};

use crate::alarm;
use crate::ceiling::wait_for_room;
use crate::scope::{Meter, with_current};

const LARGE_BYTES: usize = 32 << 10;
const UNSETTLED_BYTES_MAX: usize = 128 << 10;
/// Two large blocks share a place only if they lie a multiple of 128 GiB apart. Then two meters are off by a block each.
const OWNER_PLACES: usize = 1 << 22;

static ALLOCATED_BYTES: AtomicIsize = AtomicIsize::new(0);
/// Each is null, or holds one count of an `Arc`. Pages of it that are never used take no memory.
static OWNERS: [AtomicPtr<Meter>; OWNER_PLACES] = [const { AtomicPtr::new(ptr::null_mut()) }; OWNER_PLACES];

thread_local! {
    static UNSETTLED_BYTES: Cell<isize> = const { Cell::new(0) };
    /// How much may be unsettled. It is zero unless `SETTLE_AT_EXIT` is armed.
    static SLACK_BYTES: Cell<usize> = const { Cell::new(0) };
    static SETTLE_AT_EXIT: SettleAtExit = const { SettleAtExit };
}

/// What the process has allocated and not freed. Zero unless the program uses [`Counting`].
pub fn allocated_bytes() -> usize {
    ALLOCATED_BYTES.load(Relaxed).try_into().unwrap_or(0)
}

/// Another allocator, with its blocks counted. Make it the `#[global_allocator]`.
pub struct Counting<A>(pub A);

// SAFETY: every block comes from the inner allocator and goes back to it, with the caller's own arguments.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Counting<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise.
        charge(unsafe { self.0.alloc(layout) }, layout.size(), 0)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise.
        charge(unsafe { self.0.alloc_zeroed(layout) }, layout.size(), 0)
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // First, since another thread may have the address as soon as it is free.
        credit(block, layout.size());
        // SAFETY: the caller's promise.
        unsafe { self.0.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        credit(block, layout.size());
        // SAFETY: the caller's promise.
        let moved = unsafe { self.0.realloc(block, layout, new_size) };
        if moved.is_null() {
            charge(block, layout.size(), 0);
        }
        charge(moved, new_size, new_size.saturating_sub(layout.size()))
    }
}

#[inline]
fn charge(block: *mut u8, bytes: usize, spare_bytes: usize) -> *mut u8 {
    match bytes {
        _ if block.is_null() => {}
        ..LARGE_BYTES => count_small(bytes as isize),
        _ => charge_large(block, bytes as isize, spare_bytes),
    }
    block
}

#[inline]
fn credit(block: *mut u8, bytes: usize) {
    match bytes {
        ..LARGE_BYTES => count_small(-(bytes as isize)),
        _ => credit_large(block, bytes as isize),
    }
}

#[inline]
fn count_small(bytes: isize) {
    let unsettled = UNSETTLED_BYTES.get() + bytes;
    UNSETTLED_BYTES.set(unsettled);
    if unsettled.unsigned_abs() > SLACK_BYTES.get() {
        settle_and_arm();
    }
}

#[cold]
fn settle_and_arm() {
    settle();
    if SETTLE_AT_EXIT.try_with(|_| ()).is_ok() {
        SLACK_BYTES.set(UNSETTLED_BYTES_MAX);
    }
}

/// Adds this thread's count of small blocks to the process's, and to its present scope's.
pub(crate) fn settle() {
    let bytes = UNSETTLED_BYTES.take();
    if bytes != 0 {
        alarm::note(ALLOCATED_BYTES.fetch_add(bytes, Relaxed) + bytes);
        with_current(|scope| scope.meter.bytes.fetch_add(bytes, Relaxed));
    }
}

struct SettleAtExit;

impl Drop for SettleAtExit {
    fn drop(&mut self) {
        SLACK_BYTES.set(0);
        settle();
    }
}

#[inline(never)]
fn charge_large(block: *mut u8, bytes: isize, spare_bytes: usize) {
    alarm::note(ALLOCATED_BYTES.fetch_add(bytes, Relaxed) + bytes);
    if let Some(meter) = with_current(|scope| scope.meter.clone()) {
        meter.bytes.fetch_add(bytes, Relaxed);
        replace_owner(block, Some(meter));
        with_current(|scope| wait_for_room(scope, spare_bytes));
    }
}

#[inline(never)]
fn credit_large(block: *mut u8, bytes: isize) {
    ALLOCATED_BYTES.fetch_sub(bytes, Relaxed);
    if let Some(meter) = replace_owner(block, None) {
        meter.bytes.fetch_sub(bytes, Relaxed);
    }
}

fn replace_owner(block: *mut u8, owner: Option<Arc<Meter>>) -> Option<Arc<Meter>> {
    let place = &OWNERS[block.addr() / LARGE_BYTES % OWNER_PLACES];
    let former = place.swap(owner.map_or(ptr::null(), Arc::into_raw).cast_mut(), AcqRel);
    // SAFETY: the table holds only what `Arc::into_raw` gave, and the swap hands each such pointer to one caller.
    (!former.is_null()).then(|| unsafe { Arc::from_raw(former) })
}
