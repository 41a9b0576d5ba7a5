//! PostgreSQL's binary format for `COPY`.
//!
//! After a header, each row is its count of values, and then each value after its length. A count of -1 ends the data.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use dataflow::Batches;
use exact::{Code, Error, Result, Type, Value, Vector};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use term_executor::Batch;

use crate::target::Target;

/// Begins the header. Flags and the length of an extension follow.
const SIGNATURE: &[u8] = BINARY_HEADER.split_at(11).0;
/// With no flags and no extension.
pub const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
pub const BINARY_TRAILER: &[u8] = &(-1i16).to_be_bytes();
const ROW_BYTES_MAX: usize = 16 << 20;

/// Appends a row's count of values, and each after its length. `write` appends one, or says that it is NULL.
pub fn write_values(count: usize, out: &mut Vec<u8>, write: impl Fn(usize, &mut Vec<u8>) -> bool) {
    out.extend((count as i16).to_be_bytes());
    (0..count).for_each(|place| write_with_length(out, |out| write(place, out)));
}

/// Appends a value after its length, which is -1 if `write` says that it is NULL.
pub fn write_with_length(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>) -> bool) {
    governor::checkpoint();
    out.extend((-1i32).to_be_bytes());
    let start = out.len();
    if write(out) {
        let length = (out.len() - start) as i32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
}

/// The rows in a stream of bytes that are cut anywhere.
pub(crate) fn read(bytes: BoxStream<'static, Result<Bytes>>, target: Arc<Target>) -> Batches {
    let types = target.given().map(|column| column.ty).collect();
    let reader = Reader { target, types, pending: BytesMut::new(), is_past_header: false, has_ended: false, rows: 0 };
    let next = |(mut bytes, mut reader): (BoxStream<'static, Result<Bytes>>, Reader)| async {
        match bytes.try_next().await? {
            Some(more) => Ok(Some((reader.push(&more)?, (bytes, reader)))),
            None if reader.is_past_header && reader.pending.is_empty() => Ok(None),
            None => Err(reader.refusal(malformed("unexpected end of COPY data"), 0)),
        }
    };
    stream::try_unfold((bytes, reader), next).boxed()
}

/// The bytes of each value that is not NULL.
type Row<'a> = Vec<Option<&'a [u8]>>;

struct Reader {
    target: Arc<Target>,
    /// Of the columns that are supplied.
    types: Vec<Type>,
    pending: BytesMut,
    is_past_header: bool,
    has_ended: bool,
    /// How many came before those that are pending.
    rows: usize,
}

impl Reader {
    /// The rows that these bytes complete.
    fn push(&mut self, more: &[u8]) -> Result<Batch> {
        self.pending.extend_from_slice(more);
        let mut pending = std::mem::take(&mut self.pending);
        let (mut rest, mut rows) = (&pending[..], vec![]);
        while let Some(after) = self.next(rest, &mut rows).map_err(|error| self.refusal(error, rows.len()))? {
            rest = after;
        }
        if rest.len() > ROW_BYTES_MAX {
            let message = format!("a row is longer than {ROW_BYTES_MAX} bytes");
            return Err(self.refusal(Error::new(Code::LIMIT_EXCEEDED, message), rows.len()));
        }
        let values = |column: usize, range: Range<usize>| {
            let ty = self.types[column];
            let value = |row: &Row| row[column].map_or(Ok(Value::Null), |bytes| Value::from_binary(bytes, ty));
            Ok(Vector::from_values(&rows[range].iter().map(value).collect::<Result<Vec<_>>>()?, ty))
        };
        let batch = self.target.whole_rows(rows.len(), values, |row| self.place(row));
        self.rows += rows.len();
        pending.advance(pending.len() - rest.len());
        self.pending = pending;
        batch
    }

    /// Reads the header, a row or the end, if all of it is there. Gives what follows it.
    fn next<'a>(&mut self, mut rest: &'a [u8], rows: &mut Vec<Row<'a>>) -> Result<Option<&'a [u8]>> {
        if !self.is_past_header {
            let Some(fixed) = rest.split_off(..SIGNATURE.len() + 8) else { return Ok(None) };
            let mut fields =
                fixed.strip_prefix(SIGNATURE).ok_or_else(|| malformed("COPY file signature not recognized"))?;
            if fields.get_u32() >> 16 != 0 {
                return Err(malformed("unrecognized critical flags in COPY file header"));
            }
            self.is_past_header = rest.split_off(..fields.get_u32() as usize).is_some();
            return Ok(self.is_past_header.then_some(rest));
        }
        match rest.try_get_i16() {
            Err(_) => return Ok(None),
            Ok(_) if self.has_ended => return Err(malformed("received copy data after EOF marker")),
            Ok(-1) => self.has_ended = true,
            Ok(count) if count as usize != self.types.len() => {
                return Err(malformed(format!("row field count is {count}, expected {}", self.types.len())));
            }
            Ok(_) => match row(&mut rest, self.types.len())? {
                Some(row) => rows.push(row),
                None => return Ok(None),
            },
        }
        Ok(Some(rest))
    }

    fn refusal(&self, error: Error, row: usize) -> Error {
        self.target.refusal(error, self.place(row))
    }

    fn place(&self, row: usize) -> String {
        format!("row {}", self.rows + row + 1)
    }
}

/// Absent if the bytes end before it does.
fn row<'a>(bytes: &mut &'a [u8], columns: usize) -> Result<Option<Row<'a>>> {
    let mut row = Vec::with_capacity(columns);
    for _ in 0..columns {
        let Ok(length) = bytes.try_get_i32() else { return Ok(None) };
        row.push(match usize::try_from(length).map(|length| bytes.split_off(..length)) {
            Ok(Some(value)) => Some(value),
            Ok(None) => return Ok(None),
            Err(_) if length == -1 => None,
            Err(_) => return Err(malformed("invalid field size")),
        });
    }
    Ok(Some(row))
}

fn malformed(message: impl Into<String>) -> Error {
    Error::new(Code::BAD_COPY, message)
}
