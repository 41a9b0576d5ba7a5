//! Overlapping the wait for memory with work.

pub const CACHE_LINE_BYTES: usize = 64;

/// Bytes that will soon be read, and that can be on their way from memory while a loop works on others.
///
/// They are asked for in many small steps. Asked for all at once, they would fill the queue of cache misses, and the
/// processor would wait just as long.
#[derive(Default)]
pub struct Ahead<'a> {
    /// Each with the bytes of one step.
    streams: Vec<(&'a [u8], usize)>,
}

impl<'a> Ahead<'a> {
    /// In place of whatever is left.
    pub fn expect(&mut self, streams: impl Iterator<Item = &'a [u8]>, steps: usize) {
        self.streams.clear();
        self.streams.extend(streams.map(|bytes| (bytes, bytes.len().div_ceil(steps.max(1)))));
    }

    #[inline(always)]
    pub fn step(&mut self) {
        for (bytes, step) in &mut self.streams {
            prefetch(bytes.split_off(..bytes.len().min(*step)).unwrap_or_default());
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub fn prefetch(bytes: &[u8]) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    let mut place = 0;
    while place < bytes.len() {
        // SAFETY: every x86-64 has the instruction, and it has no effect but on the cache.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(bytes.as_ptr().wrapping_add(place).cast()) };
        place += CACHE_LINE_BYTES;
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch(_: &[u8]) {}
