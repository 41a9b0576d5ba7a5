//! Overlapping the wait for memory with work.

pub const CACHE_LINE_BYTES: usize = 64;

/// Bytes that will soon be read, and that can be on their way from memory while a loop works on others.
///
/// They are asked for a few lines at a time. Asked for all at once, they would fill the queue of cache misses, and
/// the processor would wait just as long.
#[derive(Default)]
pub struct Prefetcher<'a>(pub Vec<&'a [u8]>);

impl Prefetcher<'_> {
    pub fn lines(&self) -> usize {
        self.0.iter().map(|bytes| bytes.len().div_ceil(CACHE_LINE_BYTES)).sum()
    }

    pub fn fetch_all(&mut self) {
        self.0.drain(..).for_each(prefetch);
    }

    #[inline]
    pub fn fetch(&mut self, lines: usize) {
        let Some(bytes) = self.0.last_mut() else { return };
        let (now, later) = bytes.split_at(bytes.len().min(lines * CACHE_LINE_BYTES));
        prefetch(now);
        *bytes = later;
        self.0.pop_if(|bytes| bytes.is_empty());
    }
}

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
