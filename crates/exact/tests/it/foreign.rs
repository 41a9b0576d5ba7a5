//! Other people's Arrow arrays are stored as their writer shows them.

use arrow::array::*;
use arrow::datatypes::{Int8Type, i256};
use exact::{Type, Vector};

/// The texts of the stored values, or the SQLSTATE.
fn stored(array: impl Array, ty: Type) -> String {
    match Vector::from_foreign(&array, ty) {
        Ok(vector) => {
            vector.values().map(|value| value.to_text(ty).unwrap_or("NULL".into())).collect::<Vec<_>>().join(", ")
        }
        Err(error) => error.code.as_str().into(),
    }
}

#[test]
fn numbers_are_rounded_and_checked() {
    let cents = Type::decimal(Some(4), 2);
    assert_eq!(stored(Int8Array::from(vec![Some(-3), None]), cents), "-3.00, NULL");
    assert_eq!(stored(Int64Array::from(vec![40_000]), Type::Int2), "22003");
    assert_eq!(stored(UInt64Array::from(vec![u64::MAX]), Type::Int8), "22003");
    assert_eq!(stored(Decimal32Array::from(vec![-1005]).with_precision_and_scale(4, 3).unwrap(), cents), "-1.01");
    assert_eq!(stored(Decimal64Array::from(vec![99_995]).with_precision_and_scale(5, 3).unwrap(), cents), "22003");
    assert_eq!(stored(Decimal128Array::from(vec![7]).with_precision_and_scale(5, -1).unwrap(), cents), "70.00");
    assert_eq!(
        stored(Decimal256Array::from(vec![i256::from(25)]).with_precision_and_scale(60, 1).unwrap(), Type::Int4),
        "3"
    );
    assert_eq!(stored(Float64Array::from(vec![0.285]), cents), "0.29");
}

#[test]
fn times_are_microseconds_in_utc() {
    assert_eq!(
        stored(TimestampSecondArray::from(vec![1]).with_timezone("+05:00"), Type::Timestamptz),
        "1970-01-01 00:00:01+00"
    );
    assert_eq!(stored(TimestampNanosecondArray::from(vec![1_500]), Type::Timestamp), "1970-01-01 00:00:00.000001");
    assert_eq!(stored(TimestampNanosecondArray::from(vec![-1]), Type::Timestamp), "1969-12-31 23:59:59.999999");
    assert_eq!(stored(TimestampNanosecondArray::from(vec![86_399_999_999_999]), Type::Date), "1970-01-01");
    assert_eq!(stored(TimestampNanosecondArray::from(vec![-1]), Type::Date), "1969-12-31");
    assert_eq!(stored(TimestampMillisecondArray::from(vec![-1]), Type::Date), "1969-12-31");
    assert_eq!(stored(TimestampSecondArray::from(vec![i64::MAX]), Type::Timestamp), "22008");
    assert_eq!(stored(Date64Array::from(vec![86_400_000]), Type::Date), "1970-01-02");
}

#[test]
fn a_float_keeps_the_digits_that_it_is_printed_with() {
    let cents = Type::decimal(Some(18), 2);
    assert_eq!(stored(Float32Array::from(vec![Some(10999.99), None]), cents), "10999.99, NULL");
    assert_eq!(stored(Float64Array::from(vec![12_345_678_901_234.56]), cents), "12345678901234.56");
    assert_eq!(stored(Float32Array::from(vec![1_234_567.0, 0.1]), Type::Numeric), "1234567, 0.1");
    assert_eq!(stored(Float64Array::from(vec![f64::NAN]), cents), "0A000");
    assert_eq!(stored(Float64Array::from(vec![1e300]), cents), "22003");
}

#[test]
fn a_column_without_a_zone_gets_what_the_files_clocks_show() {
    let midnight = |zone| TimestampSecondArray::from(vec![Some(1_774_994_400), None]).with_timezone(zone);
    assert_eq!(stored(midnight("Europe/Paris"), Type::Date), "2026-04-01, NULL");
    assert_eq!(stored(midnight("+02:00"), Type::Timestamp), "2026-04-01 00:00:00, NULL");
    assert_eq!(stored(midnight("UTC"), Type::Date), "2026-03-31, NULL");
    assert_eq!(stored(midnight("Europe/Paris"), Type::Text), "2026-03-31 22:00:00+00, NULL");
    assert_eq!(stored(midnight("Europe/Nowhere"), Type::Date), "22023");
}

#[test]
fn text_is_read_and_other_types_are_refused() {
    assert_eq!(stored(DictionaryArray::<Int8Type>::from_iter([Some("a"), None, Some("a")]), Type::Text), "a, NULL, a");
    assert_eq!(stored(LargeStringArray::from(vec!["12"]), Type::Int4), "12");
    assert_eq!(stored(StringArray::from(vec!["a\0"]), Type::Text), "22021");
    assert_eq!(stored(BooleanArray::from(vec![true]), Type::Int4), "42804");
    assert_eq!(stored(NullArray::new(1), Type::Date), "NULL");
}
