//! Picking out values by a mask, with the instructions that AVX-512 has for it. No compiler finds those by itself.
//!
//! Each function gives None on other machines, and where so few bits are set that visiting them one by one is quicker.

use arrow::buffer::BooleanBuffer;

/// The places of the set bits, or with some `codes`, those at these places.
pub(crate) fn set_places(_mask: &BooleanBuffer, _codes: Option<&[u32]>) -> Option<Vec<u32>> {
    #[cfg(target_arch = "x86_64")]
    if let Some(count) = avx512::count_if_suited(_mask) {
        // SAFETY: the machine has the instructions, and that many bits are set.
        return Some(unsafe { avx512::set_places(_mask, _codes, count) });
    }
    None
}

/// The values at those places.
pub(crate) fn filter(_values: &[i64], _mask: &BooleanBuffer) -> Option<Vec<i64>> {
    #[cfg(target_arch = "x86_64")]
    if let Some(count) = avx512::count_if_suited(_mask) {
        // SAFETY: as above.
        return Some(unsafe { avx512::filter(_values, _mask, count) });
    }
    None
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use arrow::buffer::BooleanBuffer;

    /// A mask is sparse if fewer than one bit in this many is set.
    const SPARSE: usize = 16;

    pub fn count_if_suited(mask: &BooleanBuffer) -> Option<usize> {
        let has_instructions = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("popcnt");
        has_instructions.then(|| mask.count_set_bits()).filter(|count| count * SPARSE >= mask.len())
    }

    /// # Safety
    ///
    /// Just `count` bits must be set. A whole vector is written each time, so there is room for one more.
    #[target_feature(enable = "avx512f,popcnt")]
    pub unsafe fn set_places(mask: &BooleanBuffer, codes: Option<&[u32]>, count: usize) -> Vec<u32> {
        assert!(codes.is_none_or(|codes| codes.len() == mask.len()));
        let mut from = codes.map(<[u32]>::as_ptr);
        let mut all = Vec::<u32>::with_capacity(count + 16);
        let mut places = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
        let mut found = 0;
        for word in mask.bit_chunks().iter_padded() {
            for bits in [0, 16, 32, 48].map(|shift| (word >> shift) as u16) {
                // SAFETY: only the codes whose bits are set are read, and no more than `count` have been found.
                unsafe {
                    let next = from.map_or(places, |from| _mm512_maskz_loadu_epi32(bits, from.cast()));
                    _mm512_storeu_epi32(all.as_mut_ptr().add(found).cast(), _mm512_maskz_compress_epi32(bits, next));
                }
                from = from.map(|from| from.wrapping_add(16));
                places = _mm512_add_epi32(places, _mm512_set1_epi32(16));
                found += bits.count_ones() as usize;
            }
        }
        // SAFETY: a place was written for each bit that was found.
        unsafe { all.set_len(found) };
        all
    }

    /// # Safety
    ///
    /// As for [`set_places`].
    #[target_feature(enable = "avx512f,popcnt")]
    pub unsafe fn filter(values: &[i64], mask: &BooleanBuffer, count: usize) -> Vec<i64> {
        assert_eq!(values.len(), mask.len());
        let mut all = Vec::<i64>::with_capacity(count + 8);
        let (mut from, mut found) = (values.as_ptr(), 0);
        for word in mask.bit_chunks().iter_padded() {
            for bits in word.to_le_bytes() {
                // SAFETY: only the values whose bits are set are read, and no more than `count` have been found.
                unsafe {
                    let picked = _mm512_maskz_compress_epi64(bits, _mm512_maskz_loadu_epi64(bits, from));
                    _mm512_storeu_epi64(all.as_mut_ptr().add(found), picked);
                }
                from = from.wrapping_add(8);
                found += bits.count_ones() as usize;
            }
        }
        // SAFETY: a value was written for each bit that was found.
        unsafe { all.set_len(found) };
        all
    }
}
