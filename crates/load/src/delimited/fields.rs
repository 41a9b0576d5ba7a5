//! The fields of a text, one after the other.

use std::ops::Range;

use exact::{Code, Error, Result};

use super::dialect::{BYTE_ORDER_MARK, CONTROLS, Dialect, Quoting};

pub(super) struct Reader<'a> {
    pub bytes: &'a [u8],
    pub at: usize,
    dialect: &'a Dialect,
    /// The bytes that a plain field cannot hold.
    special: [bool; 256],
    /// The last field's value, if it had quotes or escapes.
    pub unescaped: Vec<u8>,
    /// Where a quote in the middle of a field, as in `5" disk`, has first taken in a line end.
    pub stray_quote: Option<usize>,
}

pub(super) struct Field {
    /// As written.
    pub raw: Range<usize>,
    pub escaped: bool,
    /// Whether it ends its record.
    pub last: bool,
}

pub(super) fn malformed(message: impl Into<String>) -> Error {
    Error::new(Code::BAD_COPY, message)
}

#[cold]
fn stray_line_end(byte: u8) -> Error {
    malformed(format!("unquoted {} found in data", if byte == b'\n' { "newline" } else { "carriage return" }))
        .with_hint("All lines must end as the first does, and a value that has a line end must be quoted.")
}

/// Spark writes `"plan \"Gold\""`, which would be read as `plan \Gold\`. Nothing that doubles its quotes writes the like.
#[cold]
fn backslashed_quote() -> Error {
    malformed("a field has a backslash before a quote, and goes on after its closing quote")
        .with_hint("If backslashes escape its quotes, as Spark's do, give the option ESCAPE '\\'.")
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8], dialect: &'a Dialect) -> Reader<'a> {
        let mut special = [false; 256];
        for byte in [dialect.delimiter, b'\n', b'\r', dialect.quoting.map_or(b'\\', |quoting| quoting.quote)] {
            special[usize::from(byte)] = true;
        }
        Reader { bytes, at: 0, dialect, special, unescaped: vec![], stray_quote: None }
    }

    pub fn rest(&self) -> &'a [u8] {
        &self.bytes[self.at..]
    }

    /// What is left of the line, with its end.
    pub fn line(&self) -> &'a [u8] {
        self.rest().split_inclusive(|byte| *byte == self.dialect.line_end).next().unwrap_or_default()
    }

    /// How many lines end before this byte.
    pub fn lines_before(&self, at: usize) -> u64 {
        memchr::memchr_iter(self.dialect.line_end, &self.bytes[..at]).count() as u64
    }

    /// Passes over what is no record. In a text of one column a blank line is one: it is how a NULL is written.
    pub fn go_to_record(&mut self, columns: usize) {
        loop {
            let line = self.line();
            let is_blank = line.iter().all(|byte| byte.is_ascii_whitespace() && *byte != self.dialect.delimiter);
            self.at += match line.starts_with(BYTE_ORDER_MARK) {
                true => BYTE_ORDER_MARK.len(),
                false if is_blank && columns > 1 && !line.is_empty() => line.len(),
                false => return,
            };
        }
    }

    /// A record's values, as the names in a header.
    pub fn names(&mut self) -> Result<Vec<String>> {
        /// Far more than a table can have.
        const MAX_NAMES: usize = 1 << 16;
        str::from_utf8(self.line()).map_err(|_| super::decoding::not_in("UTF8"))?;
        let mut names = vec![];
        while names.len() < MAX_NAMES {
            let field = self.field()?;
            let name = if field.escaped { &self.unescaped } else { &self.bytes[field.raw] };
            let name = str::from_utf8(name).ok().filter(|name| !name.contains('\0'));
            names.push(name.ok_or_else(|| super::decoding::not_in("UTF8"))?.to_owned());
            if field.last {
                return Ok(names);
            }
        }
        Err(malformed(format!("the header has more than {MAX_NAMES} names")))
    }

    #[inline(always)]
    pub fn field(&mut self) -> Result<Field> {
        let start = self.at;
        let mut escaped = false;
        loop {
            let from = self.at;
            let rest = &self.bytes[from..];
            let end = from + rest.iter().position(|byte| self.special[usize::from(*byte)]).unwrap_or(rest.len());
            if escaped {
                self.unescaped.extend_from_slice(&self.bytes[from..end]);
            }
            let (skip, last) = match &self.bytes[end..] {
                [byte, ..] if *byte == self.dialect.delimiter => (1, false),
                [byte, ..] if *byte == self.dialect.line_end => (1, true),
                [b'\r', b'\n', ..] => (2, true),
                [] => (0, true),
                [b'\\'] if self.dialect.quoting.is_none() => (1, true),
                [byte @ (b'\r' | b'\n'), ..] => return Err(stray_line_end(*byte)),
                _ => {
                    if !std::mem::replace(&mut escaped, true) {
                        self.unescaped.clear();
                        self.unescaped.extend_from_slice(&self.bytes[start..end]);
                    }
                    self.at = end + 1;
                    match self.dialect.quoting {
                        Some(quoting) => self.quoted(quoting)?,
                        None => self.backslashed()?,
                    }
                    if end > start
                        && self.dialect.quoting.is_some()
                        && self.bytes[end..self.at].contains(&self.dialect.line_end)
                    {
                        self.stray_quote.get_or_insert(end);
                    }
                    continue;
                }
            };
            self.at = end + skip;
            return Ok(Field { raw: start..end, escaped, last });
        }
    }

    /// Reads from after an opening quote to after the closing one.
    fn quoted(&mut self, Quoting { quote, escape }: Quoting) -> Result<()> {
        let start = self.at;
        loop {
            let (byte, skip) = match self.bytes[self.at..] {
                [first, next, ..] if first == escape && (next == quote || next == escape) => (next, 2),
                [first, ..] if first == quote => {
                    self.at += 1;
                    let is_end = |next: &u8| [self.dialect.delimiter, b'\n', b'\r'].contains(next);
                    // In `"55\""`, a backslash and a doubled quote leave the field open until the next one's opening quote.
                    let has_run_on = |four: &[u8]| four[..3] == [b'\\', quote, quote] && is_end(&four[3]);
                    let inside = &self.bytes[start..self.at - 1];
                    if self.rest().first().is_some_and(|next| !is_end(next))
                        && escape == quote
                        && (inside.ends_with(b"\\") || inside.windows(4).any(has_run_on))
                    {
                        return Err(backslashed_quote());
                    }
                    return Ok(());
                }
                [first, ..] => (first, 1),
                [] => return Err(malformed("unterminated CSV quoted field")),
            };
            self.unescaped.push(byte);
            self.at += skip;
        }
    }

    /// Reads what follows a backslash.
    fn backslashed(&mut self) -> Result<()> {
        let rest = &self.bytes[self.at..];
        let number = |digits: &[u8], radix: u32, max_digits: usize| {
            let digits = digits.iter().take(max_digits).map_while(|digit| char::from(*digit).to_digit(radix));
            digits.fold((0, 0), |(value, len), digit| ((u32::from(value) * radix + digit) as u8, len + 1))
        };
        let (byte, len) = match rest {
            [] => unreachable!("a final backslash ends its field"),
            [b'.', ..] => return Err(malformed("end-of-copy marker is not alone on its line")),
            [b'0'..=b'7', ..] => number(rest, 8, 3),
            [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
                let (byte, len) = number(&rest[1..], 16, 2);
                (byte, len + 1)
            }
            [letter, ..] => (CONTROLS.iter().find(|(_, name)| name == letter).map_or(*letter, |(byte, _)| *byte), 1),
        };
        self.unescaped.push(byte);
        self.at += len;
        Ok(())
    }
}
