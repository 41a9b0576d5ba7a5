//! Results, written straight from their vectors into the connection's buffer.

use exact::{Cells, Dates, Value};
use futures::StreamExt;
use language::Field;
use pg_catalog::{PgType, modifier_of};
use pgwire::messages::data::{FORMAT_CODE_BINARY, FORMAT_CODE_TEXT};
use session::{Batch, Rows, write_with_length};

use super::reply::Outlet;
use super::{Result, violation};
use crate::limits;

/// PostgreSQL's own limit on the columns of a result.
const FIELDS_MAX: usize = 1664;
/// About how much of a result is written before it is seen whether the connection's buffer is full.
const CELLS_AT_ONCE: usize = 1024;
const BYTES_AT_ONCE: usize = 32 << 10;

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
            out.extend(modifier_of(field.declared_type()).to_be_bytes());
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
    rows_at_once: usize,
}

impl Cursor {
    /// Before the first row.
    pub fn new(rows: Rows, types: Vec<PgType>) -> Cursor {
        Cursor { rows, types, sent: 0, batch: Batch { rows: 0, columns: vec![] }, next: 0, rows_at_once: 1 }
    }

    /// Sends at most `limit` rows or, without formats, skips them. Gives the command tag if it came to the end.
    pub async fn send(
        &mut self,
        outlet: &mut impl Outlet,
        formats: Option<&Formats>,
        dates: Dates,
        limit: u64,
    ) -> Result<Option<String>> {
        // Or the descriptions of many results without rows would pile up.
        outlet.make_room().await?;
        let (mut count, mut cells) = (0, Cells::default());
        while count < limit {
            if self.next == self.batch.rows {
                let Some(batch) = outlet.attend(self.rows.batches.next()).await? else {
                    return Ok(Some(Rows::command_tag(self.rows.tag, count)));
                };
                self.batch = batch?;
                (self.next, self.rows_at_once) = (0, rows_at_once(&self.batch));
                continue;
            }
            let rows = (limit - count).min((self.batch.rows - self.next).min(self.rows_at_once) as u64) as usize;
            if let Some(formats) = formats {
                self.write_rows(rows, formats, dates, &mut cells, outlet.output())?;
            }
            (self.next, self.sent, count) = (self.next + rows, self.sent + rows as u64, count + rows as u64);
            outlet.make_room().await?;
        }
        Ok(None)
    }

    /// Appends a `DataRow` for each of the next so many rows.
    fn write_rows(
        &self,
        rows: usize,
        formats: &Formats,
        dates: Dates,
        cells: &mut Cells,
        out: &mut Vec<u8>,
    ) -> exact::Result<()> {
        for (index, column) in self.batch.columns.iter().map(|column| column.slice(self.next, rows)).enumerate() {
            match (formats.is_binary(index), self.types.get(index)) {
                (true, Some(array)) if array.member().is_some() => {
                    for value in column.values() {
                        cells.push(|out| write_with_length(out, |out| write_array(&value, *array, out)));
                    }
                }
                (true, _) => cells.push_column(&column, true),
                (false, _) => cells.push_column(&dates.shown(column)?, false),
            }
        }
        let [high, low] = (self.batch.columns.len() as i16).to_be_bytes();
        cells.drain_rows(rows, out, |bytes| {
            let [a, b, c, d] = (bytes as i32 + 6).to_be_bytes();
            [b'D', a, b, c, d, high, low]
        });
        Ok(())
    }
}

fn rows_at_once(batch: &Batch) -> usize {
    (CELLS_AT_ONCE / batch.columns.len().max(1)).min(batch.rows * BYTES_AT_ONCE / batch.size_bytes().max(1)).max(1)
}

/// One of the catalog's, whose members may have a type that the engine lacks. False for NULL.
fn write_array(array: &Value, ty: PgType, out: &mut Vec<u8>) -> bool {
    let member = ty.member().filter(|_| !array.is_null());
    member.map(|member| array.write_array(member.held_as(), member.oid(), out)).is_some()
}

/// Appends a whole message; or nothing, if the statement is stopped while the body is written.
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
