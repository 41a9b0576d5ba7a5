//! How a text spells its records.

use language::{CopyOptions, Format};
use memchr::{memchr, memchr3_iter, memrchr};

/// As the last line, it is no record.
pub(super) const END_MARKER: &[u8] = b"\\.";
/// At the start of a line, it is no part of a value. Files that were joined end to end have several.
pub(super) const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// The bytes that the text format writes as a backslash and a letter.
pub(super) const CONTROLS: [(u8, u8); 6] =
    [(8, b'b'), (12, b'f'), (b'\n', b'n'), (b'\r', b'r'), (b'\t', b't'), (11, b'v')];

#[derive(Clone, Debug)]
pub struct Dialect {
    pub(super) delimiter: u8,
    pub(super) null: String,
    /// Present for CSV. The text format has backslash escapes instead.
    pub(super) quoting: Option<Quoting>,
    /// The last byte of each line.
    pub(super) line_end: u8,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Quoting {
    pub quote: u8,
    pub escape: u8,
}

impl Dialect {
    /// Absent for a format that is not text.
    pub fn new(options: &CopyOptions) -> Option<Dialect> {
        let quoting = match options.format {
            Format::Text => None,
            Format::Csv => Some(Quoting { quote: options.quote, escape: options.escape }),
            Format::Parquet | Format::Binary | Format::Json => return None,
        };
        Some(Dialect { delimiter: options.delimiter, null: options.null.clone()?, quoting, line_end: b'\n' })
    }

    /// Ends lines as the first record of this text does.
    pub(super) fn take_line_end_of(&mut self, text: &[u8]) {
        let [feed, carriage_return] = [b'\n', b'\r'].map(|end| self.unquoted(end, text).next());
        if carriage_return.is_some_and(|at| feed.is_none_or(|feed| at + 1 < feed)) {
            self.line_end = b'\r';
        }
    }

    /// The last line end that is neither quoted nor escaped, in bytes that start at a record.
    pub(super) fn last_record_end(&self, bytes: &[u8]) -> Option<usize> {
        match memchr(self.quoting.map_or(b'\\', |quoting| quoting.quote), bytes) {
            Some(_) => self.unquoted(self.line_end, bytes).last(),
            None => memrchr(self.line_end, bytes),
        }
    }

    fn unquoted(&self, wanted: u8, bytes: &[u8]) -> impl Iterator<Item = usize> {
        let (quote, escape) = self.quoting.map_or((b'\\', b'\\'), |quoting| (quoting.quote, quoting.escape));
        let (mut inside, mut escaped_at) = (false, usize::MAX);
        memchr3_iter(wanted, quote, escape, bytes).filter(move |&at| {
            match bytes[at] {
                _ if at == escaped_at => {}
                byte if byte == wanted => return !inside,
                // A doubled quote needs no care: it leaves the quotes and enters them again.
                byte if byte == quote && self.quoting.is_some() => inside = !inside,
                byte if byte == escape && (inside || self.quoting.is_none()) => escaped_at = at + 1,
                _ => {}
            }
            false
        })
    }

    /// Appends a field, and the delimiter or the line end that follows it.
    pub fn write(&self, value: Option<&[u8]>, last: bool, out: &mut Vec<u8>) {
        match (value, self.quoting) {
            (None, _) => out.extend_from_slice(self.null.as_bytes()),
            (Some(value), Some(Quoting { quote, escape })) => {
                let special = |byte: &u8| [self.delimiter, quote, b'\n', b'\r'].contains(byte);
                let is_marker = value == END_MARKER || value.starts_with(BYTE_ORDER_MARK);
                if value == self.null.as_bytes() || is_marker || value.iter().any(special) {
                    out.push(quote);
                    for &byte in value {
                        out.extend((byte == quote || byte == escape).then_some(escape).into_iter().chain([byte]));
                    }
                    out.push(quote);
                } else {
                    out.extend_from_slice(value);
                }
            }
            (Some(value), None) => {
                if value.starts_with(BYTE_ORDER_MARK) {
                    out.push(b'\\');
                }
                for &byte in value {
                    match CONTROLS.iter().find(|(control, _)| *control == byte) {
                        Some((_, letter)) => out.extend([b'\\', *letter]),
                        None if byte == b'\\' || byte == self.delimiter => out.extend([b'\\', byte]),
                        None => out.push(byte),
                    }
                }
            }
        }
        out.push(if last { b'\n' } else { self.delimiter });
    }
}
