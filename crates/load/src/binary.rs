//! PostgreSQL's binary format for `COPY`.
//!
//! After a header, each row is its count of values, and then each value after its length. A count of -1 ends the data.

use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use dataflow::{Batches, batch_of};
use exact::{Code, Error, Result, Type, Value};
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
        let mut rows = vec![];
        while let Some(used) = self.next(&mut rows).map_err(|error| self.refusal(error, rows.len()))? {
            self.pending.advance(used);
        }
        if self.pending.len() > ROW_BYTES_MAX {
            let message = format!("a row is longer than {ROW_BYTES_MAX} bytes");
            return Err(self.refusal(Error::new(Code::LIMIT_EXCEEDED, message), rows.len()));
        }
        let batch =
            self.target.complete(&batch_of(&self.types, &rows)).map_err(|(error, row)| self.refusal(error, row));
        self.rows += rows.len();
        batch
    }

    /// Reads the header, a row or the end, if all of it is there. Gives its size.
    fn next(&mut self, rows: &mut Vec<Vec<Value>>) -> Result<Option<usize>> {
        let mut rest = &self.pending[..];
        if !self.is_past_header {
            let Some(fixed) = rest.split_off(..SIGNATURE.len() + 8) else { return Ok(None) };
            let mut fields =
                fixed.strip_prefix(SIGNATURE).ok_or_else(|| malformed("COPY file signature not recognized"))?;
            if fields.get_u32() >> 16 != 0 {
                return Err(malformed("unrecognized critical flags in COPY file header"));
            }
            self.is_past_header = rest.split_off(..fields.get_u32() as usize).is_some();
            return Ok(self.is_past_header.then_some(self.pending.len() - rest.len()));
        }
        match rest.try_get_i16() {
            Err(_) => return Ok(None),
            Ok(_) if self.has_ended => return Err(malformed("received copy data after EOF marker")),
            Ok(-1) => self.has_ended = true,
            Ok(count) if count as usize != self.types.len() => {
                return Err(malformed(format!("row field count is {count}, expected {}", self.types.len())));
            }
            Ok(_) => match row(&mut rest, &self.types)? {
                Some(row) => rows.push(row),
                None => return Ok(None),
            },
        }
        Ok(Some(self.pending.len() - rest.len()))
    }

    fn refusal(&self, error: Error, row: usize) -> Error {
        self.target.refusal(error, format_args!("row {}", self.rows + row + 1))
    }
}

/// Absent if the bytes end before it does.
fn row(bytes: &mut &[u8], types: &[Type]) -> Result<Option<Vec<Value>>> {
    let mut row = Vec::with_capacity(types.len());
    for ty in types {
        let Ok(length) = bytes.try_get_i32() else { return Ok(None) };
        row.push(match usize::try_from(length).map(|length| bytes.split_off(..length)) {
            Ok(Some(value)) => Value::from_binary(value, *ty)?,
            Ok(None) => return Ok(None),
            Err(_) if length == -1 => Value::Null,
            Err(_) => return Err(malformed("invalid field size")),
        });
    }
    Ok(Some(row))
}

fn malformed(message: impl Into<String>) -> Error {
    Error::new(Code::BAD_COPY, message)
}
