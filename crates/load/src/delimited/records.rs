//! From a chunk of text to a table's rows.

use arrow::buffer::BooleanBuffer;
use exact::{Builder, Code, Dates, Error, Result};
use itertools::Itertools;
use language::{CopyOptions, TableColumn};
use term_executor::Batch;

use super::chunks::Chunk;
use super::diagnosis;
use super::dialect::{BYTE_ORDER_MARK, Dialect, END_MARKER};
use super::fields::{Reader, malformed};
use super::header::Columns;
use crate::target::Fault;

/// All that is known of a text once its header has been read.
pub(super) struct Layout {
    pub columns: Columns,
    pub dialect: Dialect,
    pub options: CopyOptions,
    /// Its first chunk, with the header.
    pub head: Chunk,
    /// Whether it comes from a file, and not from a client.
    pub is_file: bool,
}

/// Takes one field of each record.
struct Slot<'a> {
    builder: Builder,
    column: &'a TableColumn,
    force_null: bool,
    force_not_null: bool,
    has_decimal_comma: bool,
    /// Present if no value may be changed.
    kept_in: Option<Dates>,
}

impl Layout {
    pub fn parse(&self, chunk: &Chunk) -> Result<Batch> {
        let target = &self.columns.target;
        let mut reader = Reader::new(&chunk.bytes, &self.dialect);
        let capacity = reader.lines_before(chunk.bytes.len()) as usize + 1;
        let mut slots = self.columns.of_fields.iter().map(|given| Some(self.slot((*given)?, capacity))).collect_vec();
        let line = |reader: &Reader, start| format!("line {}", chunk.first_line + reader.lines_before(start));
        let (mut starts, mut skipped) = (Vec::with_capacity(capacity), vec![]);
        while let Some(&first) = reader.rest().first() {
            let is_unusual =
                first <= b' ' || [END_MARKER[0], BYTE_ORDER_MARK[0], self.dialect.delimiter].contains(&first);
            if is_unusual
                && !self.go_to_record(&mut reader).map_err(|error| target.refusal(error, line(&reader, reader.at)))?
            {
                break;
            }
            let (start, mut bad_value) = (reader.at, None);
            if let Err(mut fault) = self.record(&mut reader, &mut slots, &mut bad_value) {
                let rest = Chunk {
                    bytes: chunk.bytes.slice(start..),
                    first_line: chunk.first_line + reader.lines_before(start),
                };
                fault.error = self.explained(fault.error, &rest, starts.is_empty());
                return Err(target.refusal_of(*fault, line(&reader, start)));
            }
            if let Some(fault) = bad_value {
                target.remarks.skip_row(|| target.refusal_of(*fault, line(&reader, start)));
                skipped.push(starts.len());
            }
            starts.push(start);
        }
        if let Some(at) = reader.stray_quote {
            target.remarks.note(format!(
                "a quote in the middle of a field on {} makes the next line a part of that field",
                line(&reader, at)
            ));
        }
        let in_order =
            self.columns.of_fields.iter().flatten().zip(slots.iter_mut().flatten()).sorted_by_key(|(given, _)| **given);
        let mut columns = in_order.map(|(_, slot)| slot.builder.finish()).collect_vec();
        if !skipped.is_empty() {
            let kept = BooleanBuffer::collect_bool(starts.len(), |row| skipped.binary_search(&row).is_err());
            columns = columns.iter().map(|column| column.filter(&kept)).collect();
            starts = kept.set_indices().map(|row| starts[row]).collect();
        }
        target.whole_rows(
            starts.len(),
            |given, rows| Ok(columns[given].slice(rows.start, rows.len())),
            |row| line(&reader, starts.get(row).copied().unwrap_or(0)),
        )
    }

    fn slot(&self, given: usize, capacity: usize) -> Slot<'_> {
        let target = &self.columns.target;
        let column = &target.table.columns[target.positions[given]];
        Slot {
            builder: Builder::in_order(column.ty, capacity, target.rules.dates()),
            column,
            force_null: self.options.force_null.has(&column.name),
            force_not_null: self.options.force_not_null.has(&column.name),
            has_decimal_comma: self.options.has_decimal_comma && (column.ty.is_number() || column.ty.is_float()),
            kept_in: target.rules.keeps_values.then_some(target.rules.dates()),
        }
    }

    /// Tells whether there is one. Nothing that follows an end marker is ever dropped.
    #[cold]
    fn go_to_record(&self, reader: &mut Reader) -> Result<bool> {
        let (target, fields) = (&self.columns.target, self.columns.of_fields.len());
        reader.go_to_record(fields);
        let line = reader.line();
        let line = line.strip_suffix(b"\n").unwrap_or(line);
        let line = line.strip_suffix(b"\r").unwrap_or(line);
        if fields > 1 && line.len() + 1 == fields && line.iter().all(|byte| *byte == self.dialect.delimiter) {
            target.remarks.note("some lines have only empty fields, and each is loaded as a row".into());
        }
        if line != END_MARKER {
            return Ok(!reader.rest().is_empty());
        }
        let is_last = reader.rest().trim_ascii_end() == END_MARKER;
        let may_be_value = self.dialect.quoting.is_some()
            && fields == 1
            && target.given().all(|column| column.ty == exact::Type::Text);
        match (may_be_value, is_last) {
            // psql sends the marker with its line end, and nothing after it.
            (true, true) if !self.is_file && reader.rest() != END_MARKER => {
                target.remarks.note(r#"the line \. has ended the data; as a value it must be written "\.""#.into());
                Ok(false)
            }
            (true, _) => Ok(true),
            (false, true) => Ok(self.dialect.quoting.is_some() && reader.rest() == END_MARKER),
            (false, false) => Err(malformed(r"more data follows the end-of-copy marker \.")
                .with_hint("Remove that line, or all that follows it.")),
        }
    }

    /// Adds a value to each slot. One for which the row is to be skipped becomes a NULL, and its fault `bad_value`.
    #[inline]
    fn record(
        &self,
        reader: &mut Reader,
        slots: &mut [Option<Slot>],
        bad_value: &mut Option<Box<Fault>>,
    ) -> Result<(), Box<Fault>> {
        let mut ended = false;
        for slot in slots {
            if ended {
                let column = slot
                    .as_ref()
                    .map_or("a column of the header".into(), |slot| format!("column \"{}\"", slot.column.name));
                return Err(malformed(format!("missing data for {column}")).into());
            }
            let field = reader.field()?;
            ended = field.last;
            let Some(slot) = slot else { continue };
            let (raw, null) = (&reader.bytes[field.raw], self.dialect.null.as_bytes());
            let value = if field.escaped { &reader.unescaped } else { raw };
            if (raw == null && !slot.force_not_null) || (field.escaped && slot.force_null && value == null) {
                slot.builder.push_null();
            } else if let Err(error) =
                if slot.has_decimal_comma { slot.push_with_comma(value) } else { slot.push(value) }
            {
                let fault =
                    Fault::in_column(diagnosis::of_value(error, value, field.escaped, slot.column.ty), slot.column);
                if !self.columns.target.skips(&fault.error) {
                    return Err(fault);
                }
                slot.builder.push_null();
                bad_value.get_or_insert(fault);
            }
        }
        if ended {
            return Ok(());
        }
        let hint =
            "A value that has the delimiter must be quoted. HEADER BY NAME leaves out the fields that are not loaded.";
        Err(malformed("extra data after last expected column").with_hint(hint).into())
    }

    /// The error of the record with which `rest` starts, and its cause if that is in the options.
    fn explained(&self, error: Error, rest: &Chunk, is_first_of_chunk: bool) -> Error {
        let is_in_head = self.head.bytes.as_ptr_range().contains(&rest.bytes.as_ptr());
        let of_header =
            diagnosis::header_elsewhere(&self.head, &self.dialect, self.options.header, &self.columns.target);
        let of_row = || diagnosis::first_row(rest, &self.dialect, self.columns.of_fields.len());
        match of_header.or_else(|| (is_first_of_chunk && is_in_head).then(of_row)?) {
            Some(cause) => cause.explain(error),
            None => error,
        }
    }
}

impl Slot<'_> {
    #[inline]
    fn push(&mut self, value: &[u8]) -> Result<()> {
        self.builder.push(value)?;
        self.kept_in.map_or(Ok(()), |dates| lake::kept::check_text(value, self.column.ty, dates))
    }

    /// A point would then part thousands, or be a mistake.
    fn push_with_comma(&mut self, value: &[u8]) -> Result<()> {
        if value.contains(&b'.') {
            let message =
                format!("\"{}\" has a point, and the decimal separator is a comma", String::from_utf8_lossy(value));
            return Err(Error::new(Code::BAD_TEXT, message).with_hint("Save the numbers without thousands separators."));
        }
        self.push(&value.iter().map(|&byte| if byte == b',' { b'.' } else { byte }).collect_vec())
    }
}
