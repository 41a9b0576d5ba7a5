//! How many rows of a row group are decoded at once.
//!
//! The library decodes a batch in one step that nothing can stop. A footer's sizes say little of that step: runs and dictionaries
//! make a million values of a few bytes, and a few rows may have all the members of a list. So the pages are asked. A dictionary
//! tells its longest value, and the repetition levels how many values each row has. If that value is long, the rows tell where it is used.

use std::sync::Arc;

use bytes::Bytes;
use exact::{Code, Error};
use parquet::basic::{Encoding, Type};
use parquet::column::page::{Page, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::ByteArrayType;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;

use super::thrift::unsigned;

/// What the pages of an average batch hold.
const BATCH_BYTES: u64 = 1 << 20;
/// What the largest decodes to, unless one row alone is as large.
const DECODED_BYTES_MAX: u64 = 16 << 20;
/// Such a row has values that are far too long for any column.
const ROW_BYTES_MAX: u64 = 256 << 20;
/// A batch has up to 2^14 rows.
const SIZES: usize = 15;
/// What a value within a list or a struct takes, beside its name and its own bytes, while it becomes a part of an array or of JSON.
const PART_BYTES: u64 = 48;
/// To take every text for as long as this leaves a batch some thousand rows.
const USUAL_TEXT_BYTES_MAX: u64 = 4 << 10;
/// A text's view, or a value's two levels.
const VIEW_BYTES: u64 = 16;
const LEVELS_BYTES: u64 = 4;

/// For these leaves of a row group, each with its bytes.
pub(super) fn rows_at_once(leaves: &[(&ColumnChunkMetaData, Bytes)], rows: u64) -> Result<usize> {
    // By the logarithm of a batch's rows.
    let mut decoded_bytes = [0u64; SIZES];
    let (mut stored_bytes, mut row_bytes) = (0u64, 0u64);
    for (leaf, pages) in leaves {
        let Survey { longest_bytes, values } = survey(leaf, pages.clone(), rows)?;
        let mut text_bytes = values.map(|values| values.saturating_mul(longest_bytes.max(mean_bytes(leaf))));
        // Texts that share their beginnings are built as they are read, so to measure those would take the memory that is in question.
        let may_be_measured = values[0] < 1 << SIZES && leaf.encodings().all(|it| it != Encoding::DELTA_BYTE_ARRAY);
        if longest_bytes > USUAL_TEXT_BYTES_MAX && may_be_measured {
            text_bytes = measured_texts(leaf, pages.clone(), rows)?;
        }
        for ((bytes, values), text_bytes) in decoded_bytes.iter_mut().zip(values).zip(text_bytes) {
            let own_bytes = values.saturating_mul(width_bytes(leaf) + part_bytes(leaf));
            *bytes = bytes.saturating_add(own_bytes).saturating_add(text_bytes);
        }
        stored_bytes = stored_bytes.saturating_add(leaf.uncompressed_size().max(0) as u64);
        row_bytes = row_bytes.saturating_add(values[0].saturating_mul(width_bytes(leaf) + LEVELS_BYTES));
    }
    if row_bytes > ROW_BYTES_MAX {
        let message = format!("the file has a row of more than {} MiB", ROW_BYTES_MAX >> 20);
        return Err(ParquetError::External(Error::new(Code::LIMIT_EXCEEDED, message).into()));
    }
    let most_bytes = DECODED_BYTES_MAX.max(decoded_bytes[0].saturating_add(decoded_bytes[0] / 2));
    let fitting = decoded_bytes.iter().rposition(|bytes| *bytes <= most_bytes).unwrap_or(0);
    let usual = (BATCH_BYTES / (stored_bytes / rows.max(1)).max(1)).max(1);
    // A batch of another size lies within two of those that were measured.
    Ok(usual.min(1 << fitting) as usize)
}

fn width_bytes(leaf: &ColumnChunkMetaData) -> u64 {
    match leaf.column_type() {
        Type::BOOLEAN => 1,
        Type::INT32 | Type::FLOAT => 4,
        Type::INT64 | Type::DOUBLE => 8,
        Type::INT96 | Type::BYTE_ARRAY => VIEW_BYTES,
        Type::FIXED_LEN_BYTE_ARRAY => leaf.column_descr().type_length().max(0) as u64,
    }
}

/// That of its texts, as far as the footer tells.
fn mean_bytes(leaf: &ColumnChunkMetaData) -> u64 {
    let all_bytes = leaf.unencoded_byte_array_data_bytes().unwrap_or(leaf.uncompressed_size());
    let mean_bytes = (all_bytes / leaf.num_values().max(1)).clamp(0, u32::MAX.into());
    if leaf.column_type() == Type::BYTE_ARRAY { mean_bytes as u64 } else { 0 }
}

fn part_bytes(leaf: &ColumnChunkMetaData) -> u64 {
    let names = leaf.column_path().parts();
    let is_part = names.len() > 1 || leaf.column_descr().max_rep_level() > 0;
    if is_part { PART_BYTES + names[1..].iter().map(|name| name.len() as u64).sum::<u64>() } else { 0 }
}

/// What one leaf's pages tell.
struct Survey {
    /// Of the texts in its dictionary.
    longest_bytes: u64,
    /// The most that a batch of each size has.
    values: [u64; SIZES],
}

fn survey(leaf: &ColumnChunkMetaData, bytes: Bytes, rows: u64) -> Result<Survey> {
    let (level_max, is_text) = (leaf.column_descr().max_rep_level(), leaf.column_type() == Type::BYTE_ARRAY);
    let mut survey = Survey { longest_bytes: 0, values: std::array::from_fn(|size| rows.min(1 << size)) };
    if level_max == 0 && !is_text {
        return Ok(survey);
    }
    let mut pages = pages_of(leaf, bytes, rows)?;
    let (mut tally, level_bits) = (Tally::default(), (i16::BITS - level_max.leading_zeros()) as usize);
    while pages.peek_next_page()?.is_some_and(|next| next.is_dict || level_max > 0) {
        governor::checkpoint();
        match pages.get_next_page()? {
            Some(Page::DictionaryPage { buf, .. }) if is_text => {
                survey.longest_bytes = survey.longest_bytes.max(longest_text(&buf));
            }
            Some(Page::DataPage { buf, num_values, rep_level_encoding: Encoding::RLE, .. }) => {
                tally.add_runs(buf.get(size_of::<u32>()..).unwrap_or_default(), level_bits, num_values as usize);
            }
            Some(Page::DataPage { buf, num_values, .. }) => tally.add_packed(&buf, level_bits, num_values as usize),
            Some(Page::DataPageV2 { buf, num_values, .. }) => tally.add_runs(&buf, level_bits, num_values as usize),
            _ => {}
        }
    }
    if level_max > 0 {
        survey.values = tally.most();
    }
    Ok(survey)
}

fn pages_of(leaf: &ColumnChunkMetaData, bytes: Bytes, rows: u64) -> Result<SerializedPageReader<Bytes>> {
    let alone = leaf.clone().into_builder().set_dictionary_page_offset(None).set_data_page_offset(0).build()?;
    SerializedPageReader::new(Arc::new(bytes), &alone, rows as usize, None)
}

/// The most bytes of text that a batch of each size has. The reader only points into the pages.
fn measured_texts(leaf: &ColumnChunkMetaData, bytes: Bytes, rows: u64) -> Result<[u64; SIZES]> {
    let pages = Box::new(pages_of(leaf, bytes, rows)?);
    let mut reader = ColumnReaderImpl::<ByteArrayType>::new(leaf.column_descr_ptr(), pages);
    let (mut tally, mut definitions, mut repetitions, mut texts) = (Tally::default(), vec![], vec![], vec![]);
    while tally.rows < rows && reader.read_records(1, Some(&mut definitions), Some(&mut repetitions), &mut texts)?.0 > 0
    {
        tally.add(true);
        tally.values += texts.drain(..).map(|text| text.len() as u64).sum::<u64>();
        [&mut definitions, &mut repetitions].into_iter().for_each(Vec::clear);
    }
    Ok(tally.most())
}

/// Each text follows its length.
fn longest_text(mut dictionary: &[u8]) -> u64 {
    let lengths = std::iter::from_fn(|| {
        let (length, rest) = dictionary.split_first_chunk()?;
        let length = u32::from_le_bytes(*length);
        dictionary = rest.get(length as usize..)?;
        Some(u64::from(length))
    });
    lengths.max().unwrap_or(0)
}

/// Counts a leaf's values, for the batches of each size. A value whose repetition level is 0 begins a row.
#[derive(Default)]
struct Tally {
    rows: u64,
    values: u64,
    /// How many values came before the batch that is open.
    starts: [u64; SIZES],
    most: [u64; SIZES],
}

impl Tally {
    fn add(&mut self, begins_row: bool) {
        if begins_row {
            self.end_batches(SIZES.min(self.rows.trailing_zeros() as usize + 1));
            self.rows += 1;
        }
        self.values += 1;
    }

    fn end_batches(&mut self, sizes: usize) {
        governor::checkpoint();
        for (start, most) in self.starts.iter_mut().zip(&mut self.most).take(sizes) {
            *most = (*most).max(self.values - std::mem::replace(start, self.values));
        }
    }

    fn most(mut self) -> [u64; SIZES] {
        self.end_batches(SIZES);
        self.most
    }

    /// So many levels, in runs that either repeat one or pack groups of eight. The library fails where they end too soon.
    fn add_runs(&mut self, mut runs: &[u8], bits: usize, mut left: usize) {
        while let Some(head) = unsigned(&mut runs).filter(|_| left > 0) {
            let (is_packed, length) = (head & 1 == 1, (head >> 1) as u32 as usize);
            let (count, bytes) = if is_packed { (8 * length, bits * length) } else { (length, bits.div_ceil(8)) };
            let (count, (levels, rest)) = (count.min(left), runs.split_at(bytes.min(runs.len())));
            if is_packed {
                self.add_packed(levels, bits, count);
            } else if levels.iter().all(|byte| *byte == 0) {
                (0..count).for_each(|_| self.add(true));
            } else {
                self.values += count as u64;
            }
            (runs, left) = (rest, left - count);
        }
    }

    fn add_packed(&mut self, levels: &[u8], bits: usize, count: usize) {
        for first in (0..count.min(8 * levels.len() / bits)).map(|place| place * bits) {
            self.add((first..first + bits).all(|bit| levels[bit / 8] >> (bit % 8) & 1 == 0));
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringArray, StructArray};
    use arrow::buffer::OffsetBuffer;
    use arrow::datatypes::{DataType, Field};
    use parquet::arrow::ArrowWriter;
    use parquet::file::metadata::ParquetMetaDataReader;
    use parquet::file::properties::{WriterProperties, WriterVersion};

    use super::*;

    /// Under both versions of pages.
    fn rows_for(column: ArrayRef) -> usize {
        let batch = RecordBatch::try_from_iter([("c", column)]).unwrap();
        let [first, second] = [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0].map(|version| {
            let properties = WriterProperties::builder().set_writer_version(version).build();
            let mut writer = ArrowWriter::try_new(vec![], batch.schema(), Some(properties)).unwrap();
            writer.write(&batch).unwrap();
            let file = Bytes::from(writer.into_inner().unwrap());
            let footer = ParquetMetaDataReader::new().parse_and_finish(&file).unwrap();
            let leaves = footer.row_group(0).columns().iter().map(|leaf| {
                let (start, bytes) = leaf.byte_range();
                (leaf, file.slice(start as usize..(start + bytes) as usize))
            });
            rows_at_once(&Vec::from_iter(leaves), batch.num_rows() as u64).unwrap()
        });
        assert_eq!(first, second);
        first
    }

    fn zeros(count: usize) -> ArrayRef {
        Arc::new(Int64Array::from(vec![0; count]))
    }

    fn lists(lengths: impl Iterator<Item = usize> + Clone, members: impl Fn(usize) -> ArrayRef) -> ArrayRef {
        let members = members(lengths.clone().sum());
        let field = Field::new("item", members.data_type().clone(), true);
        Arc::new(ListArray::new(field.into(), OffsetBuffer::from_lengths(lengths), members, None))
    }

    #[test]
    fn plain_columns_and_short_lists_have_full_batches() {
        assert_eq!(rows_for(zeros(50_000)), 1 << 14);
        assert_eq!(rows_for(lists((0..50_000).map(|row| row % 4), zeros)), 1 << 14);
    }

    #[test]
    fn a_long_text_counts_only_where_it_is() {
        let notes = |is_long: fn(usize) -> bool| {
            move |count| {
                let note = |at| {
                    (at % 7 > 0).then(|| if is_long(at) { "x".repeat(500_000) } else { format!("note {}", at % 9) })
                };
                Arc::new(StringArray::from_iter((0..count).map(note))) as ArrayRef
            }
        };
        assert_eq!(rows_for(notes(|at| at % 2000 == 1)(100_000)), 1 << 14);
        assert_eq!(rows_for(lists((0..50_000).map(|row| row % 3), notes(|at| at == 1))), 1 << 14);
        assert_eq!(rows_for(notes(|at| at < 100)(100_000)), 32);
    }

    #[test]
    fn a_batch_goes_by_what_its_largest_rows_decode_to() {
        assert_eq!(rows_for(lists(std::iter::repeat_n(1000, 600), zeros)), 256);
        assert_eq!(rows_for(lists((0..100_000).map(|row| if row / 600 == 7 { 1000 } else { 0 }), zeros)), 256);
        let texts = |count| Arc::new(StringArray::from(vec!["x".repeat(10_000); count])) as ArrayRef;
        assert_eq!(rows_for(texts(3000)), 1024);
        assert_eq!(rows_for(lists(std::iter::repeat_n(10, 300), texts)), 128);
        let flags =
            (0..100).map(|flag| (Arc::new(Field::new(format!("flag_{flag}"), DataType::Int64, true)), zeros(5000)));
        assert_eq!(rows_for(Arc::new(StructArray::from(Vec::from_iter(flags)))), 2048);
    }
}
