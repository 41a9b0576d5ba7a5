//! Checking the headers of a Parquet column's pages.
//!
//! The reader allocates and fills as much as a header says, in one step that nothing can stop, and no checksum covers
//! a header. The library does not show headers before it acts on them, so they are read here.

use super::thrift::{self, Held};

/// A page that claims less does no harm, so a writer whose footer is merely inexact is not held to it.
const HARMLESS_BYTES: i64 = 16 << 20;

// Fields, by their numbers from the outermost struct in.
const UNCOMPRESSED_BYTES: &[i16] = &[2];
const COMPRESSED_BYTES: &[i16] = &[3];
const DICTIONARY_VALUES: &[i16] = &[7, 1];

/// Whether every page could be what its header says, in a column that the footer gives so many bytes when uncompressed.
pub(super) fn are_plausible(mut column: &[u8], uncompressed_bytes: i64) -> bool {
    while !column.is_empty() {
        let mut header = Header::default();
        // What cannot be read here is either padding, or will be refused by the reader.
        let Some(()) = thrift::walk(&mut column, &mut |path, held| header.note(path, held)) else { return true };
        // Each value takes a byte at least, but for the two booleans.
        let fits = header.dictionary_values <= header.uncompressed_bytes.max(2);
        if !fits || header.uncompressed_bytes > uncompressed_bytes.max(HARMLESS_BYTES) {
            return false;
        }
        column = usize::try_from(header.compressed_bytes).ok().and_then(|bytes| column.get(bytes..)).unwrap_or(&[]);
    }
    true
}

#[derive(Default)]
struct Header {
    uncompressed_bytes: i64,
    compressed_bytes: i64,
    dictionary_values: i64,
}

impl Header {
    fn note(&mut self, path: &[i16], held: Held) -> Option<()> {
        match (path, held) {
            (UNCOMPRESSED_BYTES, Held::Integer(number)) => self.uncompressed_bytes = number,
            (COMPRESSED_BYTES, Held::Integer(number)) => self.compressed_bytes = number,
            (DICTIONARY_VALUES, Held::Integer(number)) => self.dictionary_values = number,
            _ => {}
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A dictionary page of four bytes, with these zigzag numbers in its header.
    fn page(uncompressed_bytes: &[u8], values: &[u8]) -> Vec<u8> {
        [&[0x15, 4, 0x15], uncompressed_bytes, &[0x15, 8, 0x4c, 0x15], values, &[0x15, 0, 0x12, 0, 0], b"data"].concat()
    }

    #[test]
    fn a_page_may_not_claim_more_than_it_can_hold() {
        const BILLION: &[u8] = &[0xfe, 0xff, 0xff, 0xff, 0x07];
        let sound = page(&[8], &[2]);
        assert!(are_plausible(&sound.repeat(2), 100));
        assert!(!are_plausible(&page(&[8], BILLION), 100));
        assert!(!are_plausible(&[sound, page(BILLION, &[2])].concat(), 100));
    }
}
