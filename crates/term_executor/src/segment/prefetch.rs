//! Overlapping the wait for memory with work.

pub const CACHE_LINE_BYTES: usize = 64;

#[cfg(target_arch = "x86_64")]
#[inline]
pub fn prefetch(bytes: &[u8]) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    for line in bytes.chunks(CACHE_LINE_BYTES) {
        // SAFETY: every x86-64 has the instruction, and it has no effect but on the cache.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().cast()) };
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch(_: &[u8]) {}
