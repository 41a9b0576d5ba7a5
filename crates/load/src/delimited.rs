//! PostgreSQL's two text formats for `COPY`, read and written.
//!
//! Input arrives cut anywhere. A [`Splitter`] looks only for the ends of records, which is cheap, and cuts the input
//! into [`Chunk`]s of whole ones. Chunks can then be parsed on any thread, in any order.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use dataflow::{Batches, Priority};
use exact::{Builder, Code, Error, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use language::{CopyOptions, Format};
use memchr::{memchr, memchr_iter, memchr3_iter, memrchr};
use serde::{Deserialize, Serialize};
use term_executor::Batch;

use crate::loader::{Loader, MAX_CORES};
use crate::target::Target;

const CHUNK_BYTES: usize = 1 << 20;
const MAX_RECORD_BYTES: usize = 16 << 20;
/// A line that ends the data, whatever follows.
const END_MARKER: &[u8] = b"\\.";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dialect {
    pub delimiter: u8,
    pub null: String,
    pub header: bool,
    /// Present for CSV. The text format has backslash escapes instead.
    quoting: Option<Quoting>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Quoting {
    pub quote: u8,
    pub escape: u8,
}

/// The rows in a stream of text, parsed on several cores and given in order.
pub(crate) fn read(
    loader: &Loader,
    text: BoxStream<'static, Result<Bytes>>,
    dialect: Dialect,
    target: Arc<Target>,
) -> Batches {
    let chunks = stream::try_unfold(Some((text, Splitter::new(dialect.clone()))), |state| async {
        let Some((mut text, mut splitter)) = state else { return Ok(None) };
        while let Some(data) = text.try_next().await? {
            if let Some(chunk) = splitter.push(&data)? {
                return Ok(Some((chunk, Some((text, splitter)))));
            }
        }
        Ok(Some((splitter.finish(), None)))
    });
    let (node, cores) = (loader.dataflow.node.clone(), loader.dataflow.node.cores.min(MAX_CORES));
    let parsed = chunks.map(move |chunk: Result<Chunk>| {
        let (dialect, target) = (dialect.clone(), target.clone());
        node.pools.of(Priority::Bulk).spawn(async move { chunk?.parse(&dialect, &target) })
    });
    let batches = stream::try_unfold(Some(parsed.buffered(cores).boxed()), |parsed| async {
        let Some(mut parsed) = parsed else { return Ok(None) };
        Ok(parsed.try_next().await?.map(|Parsed { batch, ended }| (batch, (!ended).then_some(parsed))))
    });
    batches.boxed()
}

/// Whole records.
struct Chunk {
    bytes: Bytes,
    /// Counted from 1.
    first_line: u64,
}

struct Splitter {
    dialect: Dialect,
    pending: BytesMut,
    /// How much must be pending before it is searched again, so that a long record is not searched many times.
    search_at_bytes: usize,
    next_line: u64,
}

impl Splitter {
    pub fn new(dialect: Dialect) -> Splitter {
        Splitter { dialect, pending: BytesMut::new(), search_at_bytes: CHUNK_BYTES, next_line: 1 }
    }

    pub fn push(&mut self, data: &[u8]) -> Result<Option<Chunk>> {
        self.pending.extend_from_slice(data);
        if self.pending.len() < self.search_at_bytes {
            return Ok(None);
        }
        let chunk = self.dialect.last_record_end(&self.pending).map(|end| self.cut(end + 1));
        if self.pending.len() > MAX_RECORD_BYTES {
            let message = format!("the record at line {} is longer than {MAX_RECORD_BYTES} bytes", self.next_line);
            return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("A quote may be left open there."));
        }
        self.search_at_bytes = self.pending.len() + CHUNK_BYTES;
        Ok(chunk)
    }

    /// The rest, whose last record may lack its line end.
    pub fn finish(&mut self) -> Chunk {
        self.cut(self.pending.len())
    }

    fn cut(&mut self, len: usize) -> Chunk {
        let chunk = Chunk { bytes: self.pending.split_to(len).freeze(), first_line: self.next_line };
        self.next_line += memchr_iter(b'\n', &chunk.bytes).count() as u64;
        chunk
    }
}

struct Parsed {
    /// With all the table's columns.
    pub batch: Batch,
    /// Whether the chunk holds the end marker.
    pub ended: bool,
}

impl Chunk {
    pub fn parse(&self, dialect: &Dialect, target: &Target) -> Result<Parsed> {
        let capacity = memchr_iter(b'\n', &self.bytes).count() + 1;
        let mut builders: Vec<_> = target.given().map(|column| Builder::new(column.ty, capacity)).collect();
        let mut reader = Reader::new(&self.bytes, dialect);
        let mut starts = Vec::with_capacity(capacity);
        if dialect.header && self.first_line == 1 {
            while !reader.field().map_err(|error| self.locate(error, target, 0, None))?.last {}
        }
        while reader.at < self.bytes.len() && !reader.at_end_marker() {
            let start = reader.at;
            let located = |(error, column)| self.locate(error, target, start, column);
            reader.record(&mut builders, target).map_err(located)?;
            starts.push(start);
        }
        let given = Batch { rows: starts.len(), columns: builders.iter_mut().map(Builder::finish).collect() };
        let batch = target.complete(&given).map_err(|(error, row)| self.locate(error, target, starts[row], None))?;
        Ok(Parsed { batch, ended: reader.at < self.bytes.len() })
    }

    fn locate(&self, error: Error, target: &Target, start: usize, column: Option<&str>) -> Error {
        let line = self.first_line + memchr_iter(b'\n', &self.bytes[..start]).count() as u64;
        let column = column.map(|name| format!(", column {name}")).unwrap_or_default();
        target.refusal(error, format_args!("line {line}{column}"))
    }
}

struct Reader<'a> {
    bytes: &'a [u8],
    at: usize,
    dialect: &'a Dialect,
    /// The bytes that a plain field cannot hold.
    special: [bool; 256],
    /// The last field's value, if it had quotes or escapes.
    unescaped: Vec<u8>,
}

struct Field {
    /// As written.
    raw: Range<usize>,
    escaped: bool,
    /// Whether it ends its record.
    last: bool,
}

impl<'a> Reader<'a> {
    fn new(bytes: &'a [u8], dialect: &'a Dialect) -> Reader<'a> {
        let mut special = [false; 256];
        for byte in [dialect.delimiter, b'\n', b'\r', dialect.quoting.map_or(b'\\', |quoting| quoting.quote)] {
            special[usize::from(byte)] = true;
        }
        Reader { bytes, at: 0, dialect, special, unescaped: vec![] }
    }

    fn at_end_marker(&self) -> bool {
        match self.bytes[self.at..].strip_prefix(END_MARKER) {
            // Without a line end, it is a value of a CSV.
            Some([]) => self.dialect.quoting.is_none(),
            rest => matches!(rest, Some([b'\n' | b'\r', ..])),
        }
    }

    /// An error comes with the name of the column at fault, if its value is.
    fn record<'t>(&mut self, builders: &mut [Builder], target: &'t Target) -> Result<(), (Error, Option<&'t str>)> {
        let mut ended = false;
        for (builder, column) in builders.iter_mut().zip(target.given()) {
            if ended {
                return Err((malformed(format!("missing data for column \"{}\"", column.name)), None));
            }
            let field = self.field().map_err(|error| (error, None))?;
            ended = field.last;
            let raw = &self.bytes[field.raw];
            if raw == self.dialect.null.as_bytes() {
                builder.push_null();
            } else {
                let value = if field.escaped { &self.unescaped } else { raw };
                builder.push(value).map_err(|error| (error, Some(column.name.as_str())))?;
            }
        }
        if ended { Ok(()) } else { Err((malformed("extra data after last expected column"), None)) }
    }

    #[inline]
    fn field(&mut self) -> Result<Field> {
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
                [b'\n', ..] => (1, true),
                [b'\r', b'\n', ..] => (2, true),
                [] => (0, true),
                [b'\r', ..] => return Err(malformed("unquoted carriage return found in data")),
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
                    continue;
                }
            };
            self.at = end + skip;
            return Ok(Field { raw: start..end, escaped, last });
        }
    }

    /// Reads from after an opening quote to after the closing one.
    fn quoted(&mut self, Quoting { quote, escape }: Quoting) -> Result<()> {
        loop {
            let (byte, skip) = match self.bytes[self.at..] {
                [first, next, ..] if first == escape && (next == quote || next == escape) => (next, 2),
                [first, ..] if first == quote => {
                    self.at += 1;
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
            [] => return Ok(()),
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

/// The bytes that the text format writes as a backslash and a letter.
const CONTROLS: [(u8, u8); 6] = [(8, b'b'), (12, b'f'), (b'\n', b'n'), (b'\r', b'r'), (b'\t', b't'), (11, b'v')];

fn malformed(message: impl Into<String>) -> Error {
    Error::new(Code::BAD_COPY, message)
}

impl Dialect {
    /// Absent for a format that is not text.
    pub fn new(options: &CopyOptions) -> Option<Dialect> {
        let quoting = match options.format {
            Format::Text => None,
            Format::Csv => Some(Quoting { quote: options.quote, escape: options.escape }),
            Format::Parquet => return None,
        };
        Some(Dialect { delimiter: options.delimiter, null: options.null.clone(), header: options.header, quoting })
    }

    /// The last line end that is neither quoted nor escaped, in bytes that start at a record.
    fn last_record_end(&self, bytes: &[u8]) -> Option<usize> {
        let (quote, escape) = self.quoting.map_or((b'\\', b'\\'), |quoting| (quoting.quote, quoting.escape));
        if memchr(quote, bytes).is_none() {
            return memrchr(b'\n', bytes);
        }
        let (mut end, mut inside, mut escaped_at) = (None, false, usize::MAX);
        for at in memchr3_iter(b'\n', quote, escape, bytes) {
            match bytes[at] {
                _ if at == escaped_at => {}
                b'\n' if !inside => end = Some(at),
                // A doubled quote needs no care: it leaves the quotes and enters them again.
                byte if byte == quote && self.quoting.is_some() => inside = !inside,
                byte if byte == escape && (inside || self.quoting.is_none()) => escaped_at = at + 1,
                _ => {}
            }
        }
        end
    }

    /// Appends a field, and the delimiter or the line end that follows it.
    pub fn write(&self, value: Option<&[u8]>, last: bool, out: &mut Vec<u8>) {
        match (value, self.quoting) {
            (None, _) => out.extend_from_slice(self.null.as_bytes()),
            (Some(value), Some(Quoting { quote, escape })) => {
                let special = |byte: &u8| [self.delimiter, quote, b'\n', b'\r'].contains(byte);
                if value == self.null.as_bytes() || value == END_MARKER || value.iter().any(special) {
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
