//! Parquet as other programs write it.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ARROW_SCHEMA_META_KEY, ArrowWriter, encode_arrow_schema};
use parquet::file::metadata::KeyValue;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::SchemaDescriptor;

use crate::loading::{Loading, assert_says};

const PARQUET: &str = "FORMAT parquet";

/// A file of one column, `v`, whose footer has only these notes.
fn file(values: impl Array + 'static, notes: &[(&str, &str)]) -> Vec<u8> {
    file_with(values, notes, ArrowWriterOptions::new())
}

fn file_with(values: impl Array + 'static, notes: &[(&str, &str)], options: ArrowWriterOptions) -> Vec<u8> {
    let rows = RecordBatch::try_from_iter([("v", Arc::new(values) as ArrayRef)]).unwrap();
    let mut writer =
        ArrowWriter::try_new_with_options(vec![], rows.schema(), options.with_skip_arrow_metadata(true)).unwrap();
    writer.write(&rows).unwrap();
    notes
        .iter()
        .for_each(|(key, value)| writer.append_key_value_metadata(KeyValue::new(key.to_string(), value.to_string())));
    writer.into_inner().unwrap()
}

/// The same, which says that the column had this type in Arrow.
fn file_that_was(values: impl Array + 'static, ty: DataType) -> Vec<u8> {
    file(values, &[(ARROW_SCHEMA_META_KEY, &encode_arrow_schema(&Schema::new(vec![Field::new("v", ty, false)])))])
}

#[test]
fn a_float_keeps_its_cents() {
    assert_eq!(
        Loading::start("v numeric(12,2)").load(file(Float32Array::from(vec![10999.99]), &[]), PARQUET),
        "10999.99"
    );
}

#[test]
fn a_half_float_gains_no_digits() {
    let numbers = Float32Array::from(vec![Some(0.00667), Some(0.1), Some(1.25), Some(9.99), None]);
    let halves = arrow::compute::cast(&numbers, &DataType::Float16).unwrap();
    assert_eq!(
        Loading::start("v numeric").load(file(Float16Array::from(halves.to_data()), &[]), PARQUET),
        "0.00667 0.1 1.25 9.99 NULL"
    );
}

#[test]
fn a_zone_holds_though_the_unit_was_changed() {
    let seconds = DataType::Timestamp(TimeUnit::Second, Some("Europe/Paris".into()));
    let stored = TimestampMillisecondArray::from(vec![1_774_994_400_000]).with_timezone("UTC");
    assert_eq!(Loading::start("v date").load(file_that_was(stored, seconds), PARQUET), "2026-04-01");
}

#[test]
fn sparks_legacy_days_are_those_that_spark_reads() {
    let mut node = Loading::start("v timestamp");
    let days = || Date32Array::from(vec![-719_164, -141_428, -141_427]);
    let (version, legacy) = ("org.apache.spark.version", ("org.apache.spark.legacyDateTime", ""));
    for notes in [&[(version, "3.5.1"), legacy][..], &[(version, "2.4.8")]] {
        assert_eq!(
            node.load(file(days(), notes), PARQUET).replace(" 00:00:00", ""),
            "0001-01-01 1582-10-04 1582-10-15"
        );
    }
    assert_says(node.load(file(days(), &[(version, "3.5.1")]), PARQUET), &["1582-10-14"]);
    let instant = || TimestampMillisecondArray::from(vec![-719_164 * 86_400_000 + 1000]).with_timezone("UTC");
    assert_eq!(node.load(file(instant(), &[legacy]), PARQUET), "0001-01-01 00:00:01");
    let in_paris = file(instant(), &[legacy, ("org.apache.spark.timeZone", "Europe/Paris")]);
    assert_says(node.load(in_paris, PARQUET), &["0A000", "legacy calendar"]);
}

#[test]
fn the_row_groups_count_whatever_the_total_says() {
    let mut node = Loading::start("v int");
    let mut bytes = file(Int32Array::from(vec![1, 2, 3]), &[]);
    let total = bytes.windows(4).position(|bytes| bytes == b"\x16\x06\x19\x1c").unwrap() + 1;
    for zigzag in [0, 2, 8] {
        bytes[total] = zigzag;
        assert_eq!(node.load(&bytes, PARQUET), "1 2 3");
    }
}

#[test]
fn categories_and_uuids_are_text() {
    let mut node = Loading::start("v text");
    let names = StringArray::from_iter_values((0..200).map(|n| n.to_string()));
    node.load(file_that_was(names, DataType::Dictionary(DataType::Int8.into(), DataType::Utf8.into())), PARQUET);
    assert_eq!(node.run("SELECT count(DISTINCT v) FROM t"), "200");
    let schema = parse_message_type("message m { required fixed_len_byte_array(16) v (UUID); }").unwrap();
    let options = ArrowWriterOptions::new().with_parquet_schema(SchemaDescriptor::new(Arc::new(schema)));
    let ids = FixedSizeBinaryArray::try_from_iter([42u128.to_be_bytes()].into_iter()).unwrap();
    assert_eq!(node.load(file_with(ids, &[], options), PARQUET), "00000000-0000-0000-0000-00000000002a");
}

#[test]
fn the_options_and_the_date_style_hold_as_for_text() {
    let mut node = Loading::start("added int DEFAULT 7, v date");
    let dates = file(StringArray::from(vec!["01/04/2026", "soon"]), &[]);
    assert_says(node.load(&dates, PARQUET), &["22P04", "FILL_MISSING"]);
    let options = "FORMAT parquet, FILL_MISSING, ON_ERROR ignore";
    assert_says(node.load(&dates, options), &["22007", "DateStyle"]);
    node.run("SET DateStyle = DMY");
    assert_eq!(node.load(&dates, options), "7|2026-04-01");
    assert_says(node.notices(), &["added", "row 2, column v", "1 row was skipped"]);
}

#[test]
fn a_parquet_file_is_read_back_whatever_its_name() {
    let mut node = Loading::start("n int");
    node.run(&format!("COPY (SELECT 7 AS n) TO '~/x.parquet.gz' ({PARQUET})"));
    assert_eq!(node.copy(&format!("FROM '~/x.parquet.gz' ({PARQUET})")), "7");
}

fn calls_at(instants: impl Array + 'static) -> Vec<u8> {
    let field = Arc::new(Field::new("at", instants.data_type().clone(), true));
    file(StructArray::from(vec![(field, Arc::new(instants) as ArrayRef)]), &[])
}

#[test]
fn an_instant_in_a_struct_is_shown_in_the_sessions_zone() {
    let mut node = Loading::start("v jsonb");
    node.run("SET TIME ZONE 'Europe/Paris'");
    let last_of_march = TimestampMicrosecondArray::from(vec![1_774_999_800_000_000]).with_timezone_utc();
    assert_eq!(node.load(calls_at(last_of_march), PARQUET), r#"{"at": "2026-04-01T01:30:00+02:00"}"#);
}

#[test]
fn infer_cuts_no_nanoseconds_off_a_field_of_a_struct() {
    let mut node = Loading::start("v jsonb");
    let mut load = |nanos| node.load(calls_at(TimestampNanosecondArray::from(vec![nanos])), "FORMAT parquet, INFER");
    assert_eq!(load(1000), r#"{"at": "1970-01-01T00:00:00.000001"}"#);
    assert_says(load(1001), &["42804"]);
}

#[test]
fn a_time_of_day_is_on_the_clocks_of_the_files_zone() {
    let instants = TimestampMicrosecondArray::from(vec![1_774_999_800_000_000]).with_timezone("Europe/Paris");
    let ty = instants.data_type().clone();
    assert_eq!(Loading::start("v time").load(file_that_was(instants, ty), PARQUET), "01:30:00");
}

#[test]
fn every_level_of_an_index_that_pandas_keeps_as_a_range_is_read() {
    let range = |name, start, stop| {
        format!(r#"{{"kind": "range", "name": "{name}", "start": {start}, "stop": {stop}, "step": 1}}"#)
    };
    let notes = format!(r#"{{"index_columns": ["v", {}, {}], "columns": [{{}}]}}"#, range("a", 4, 6), range("b", 7, 9));
    let content = file(Int64Array::from(vec![1, 1]), &[("pandas", &notes)]);
    let mut node = Loading::start("b integer, v integer, a integer");
    assert_eq!(node.load(content, PARQUET), "7|1|4 8|1|5");
    assert_eq!(node.copy("(b) FROM '~/file' (FORMAT parquet)"), "7|NULL|NULL 8|NULL|NULL");
}
