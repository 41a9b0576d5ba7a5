//! Results, written straight from their vectors into the connection's buffer.

use exact::{Cells, Value, Vector};
use futures::StreamExt;
use language::Field;
use pg_catalog::PgType;
use pgwire::messages::data::{FORMAT_CODE_BINARY, FORMAT_CODE_TEXT};
use session::{Batch, Rows, write_with_length};

use super::socket::Socket;
use super::{Result, violation};
use crate::limits;

/// PostgreSQL's own limit on the columns of a result.
const FIELDS_MAX: usize = 1664;
/// A statement can be stopped between the values of a row that is longer.
const LONG_ROW_BYTES: usize = 64 << 10;

/// Which values are in binary. The protocol gives no code if none is, one for all, or one for each.
#[derive(Clone, Default)]
pub struct Formats(Vec<i16>);

impl Formats {
    /// From the codes of a `Bind` message.
    pub fn new(codes: Vec<i16>) -> exact::Result<Formats> {
        match codes.iter().find(|code| ![FORMAT_CODE_TEXT, FORMAT_CODE_BINARY].contains(code)) {
            Some(code) => Err(violation(format!("unsupported format code: {code}"))),
            None => Ok(Formats(codes)),
        }
    }

    /// Fails unless the codes fit this many values.
    pub fn check_count(&self, values: usize) -> exact::Result<()> {
        match self.0.len() {
            codes if codes <= 1 || codes == values => Ok(()),
            codes => Err(violation(format!("bind message has {codes} formats for {values} values"))),
        }
    }

    /// Whether the value at this place is.
    pub fn is_binary(&self, index: usize) -> bool {
        self.0.get(index).or(self.0.first()) == Some(&FORMAT_CODE_BINARY)
    }
}

/// Appends a `RowDescription`. Where `types` has none for a column, it has its field's.
pub fn write_description(
    fields: &[Field],
    types: &[PgType],
    formats: &Formats,
    out: &mut Vec<u8>,
) -> exact::Result<()> {
    formats.check_count(fields.len())?;
    if fields.len() > FIELDS_MAX {
        return Err(limits::exceeded(format!("a result can have at most {FIELDS_MAX} columns")));
    }
    write_message(b'T', out, |out| {
        out.extend((fields.len() as i16).to_be_bytes());
        for (index, field) in fields.iter().enumerate() {
            let (oid, size) = types.get(index).map_or(field.ty.oid_and_size(), |ty| (ty.oid(), ty.size()));
            out.extend(field.name.bytes().filter(|&byte| byte != 0));
            // The name's end, and no table or column of origin.
            out.extend([0; 7]);
            out.extend(oid.to_be_bytes());
            out.extend(size.to_be_bytes());
            out.extend((-1i32).to_be_bytes());
            out.extend(i16::from(formats.is_binary(index)).to_be_bytes());
        }
    });
    Ok(())
}

/// A result of which the client may have fetched a part.
pub struct Cursor {
    pub rows: Rows,
    /// As [`write_description`] takes them.
    pub types: Vec<PgType>,
    pub sent: u64,
    batch: Batch,
    next: usize,
}

impl Cursor {
    /// Before the first row.
    pub fn new(rows: Rows, types: Vec<PgType>) -> Cursor {
        Cursor { rows, types, sent: 0, batch: Batch { rows: 0, columns: vec![] }, next: 0 }
    }

    /// Sends at most `limit` rows or, without formats, skips them. Gives the command tag if it came to the end.
    pub async fn send(&mut self, socket: &mut Socket, formats: Option<&Formats>, limit: u64) -> Result<Option<String>> {
        // Or the descriptions of many results without rows would pile up.
        if socket.is_full() {
            socket.flush().await?;
        }
        let mut count = 0;
        while count < limit {
            if self.next == self.batch.rows {
                let Some(batch) = socket.attend(self.rows.batches.next()).await? else {
                    return Ok(Some(self.rows.tag.map_or_else(|| format!("SELECT {count}"), str::to_owned)));
                };
                self.batch = batch?;
                self.next = 0;
                continue;
            }
            let rows = (limit - count).min((self.batch.rows - self.next) as u64) as usize;
            let columns = Vec::from_iter(self.batch.columns.iter().map(|column| column.slice(self.next, rows)));
            let mut writer = formats.map(|formats| Writer::new(&columns, &self.types, formats));
            let mut row = 0;
            while row < rows {
                let written = writer.as_mut().map_or(rows, |writer| writer.fill(row..rows, socket));
                (row, self.next) = (row + written, self.next + written);
                (count, self.sent) = (count + written as u64, self.sent + written as u64);
                if socket.is_full() {
                    socket.flush().await?;
                }
            }
        }
        Ok(None)
    }
}

/// Makes the `DataRow`s of one batch.
struct Writer<'a>(Vec<Column<'a>>);

enum Column<'a> {
    Values(Cells<'a>),
    BinaryArrays(&'a Vector, PgType),
}

impl<'a> Writer<'a> {
    fn new(columns: &'a [Vector], types: &[PgType], formats: &Formats) -> Writer<'a> {
        let column = |(index, values)| match (formats.is_binary(index), types.get(index).copied()) {
            (true, Some::<PgType>(array)) if array.member().is_some() => Column::BinaryArrays(values, array),
            (is_binary, _) => Column::Values(Cells::new(values, is_binary)),
        };
        Writer(columns.iter().enumerate().map(column).collect())
    }

    /// Appends the first of these rows, and more until the socket is full. Tells how many.
    fn fill(&mut self, rows: std::ops::Range<usize>, socket: &mut Socket) -> usize {
        governor::checkpoint();
        for row in rows.clone() {
            write_message(b'D', &mut socket.output, |out| {
                let start = out.len();
                out.extend((self.0.len() as i16).to_be_bytes());
                for column in &mut self.0 {
                    match column {
                        Column::Values(cells) => cells.write(row, out),
                        Column::BinaryArrays(all, ty) => {
                            write_with_length(out, |out| write_array(&all.value(row), *ty, out))
                        }
                    }
                    if out.len() - start > LONG_ROW_BYTES {
                        governor::checkpoint();
                    }
                }
            });
            if socket.is_full() {
                return row + 1 - rows.start;
            }
        }
        rows.len()
    }
}

/// Its count of dimensions, flags and type; its length and first index; then its members. False for NULL.
fn write_array(array: &Value, ty: PgType, out: &mut Vec<u8>) -> bool {
    let Some(member) = ty.member().filter(|_| !array.is_null()) else { return false };
    let members = ty.members_of(array).expect("a query on the catalog makes only arrays that can be read");
    let head =
        [u32::from(!members.is_empty()), members.contains(&Value::Null).into(), member.oid(), members.len() as u32, 1];
    out.extend(head[..if members.is_empty() { 3 } else { 5 }].iter().flat_map(|field| field.to_be_bytes()));
    members.iter().for_each(|value| write_with_length(out, |out| value.write_binary(member.held_as(), out)));
    true
}

/// Appends a whole message; or nothing, if the statement is stopped while the body is written.
#[inline]
pub fn write_message(tag: u8, out: &mut Vec<u8>, write_body: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    let mut draft = Draft { out, whole_bytes: start };
    draft.out.extend([tag, 0, 0, 0, 0]);
    write_body(draft.out);
    let length = (draft.out.len() - start - 1) as i32;
    draft.out[start + 1..start + 5].copy_from_slice(&length.to_be_bytes());
    draft.whole_bytes = draft.out.len();
}

/// Output that is cut back to its whole messages when this is dropped.
struct Draft<'a> {
    out: &'a mut Vec<u8>,
    whole_bytes: usize,
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        self.out.truncate(self.whole_bytes);
    }
}
