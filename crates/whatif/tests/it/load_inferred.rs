//! `COPY … TO` a file, and tables that are made from files.

use crate::loading::{Loading, assert_says};

#[test]
fn what_is_written_comes_back_the_same_in_each_format() {
    let mut node = Loading::start("n int, fee numeric(6,2), code text, day date, at timestamptz, paid boolean");
    node.run(r#"INSERT INTO t VALUES (1, 2.50, '007', '2026-04-01', '2026-04-01 10:00', true), (2, NULL, 'a,"b', NULL, NULL, false)"#);
    let rows = node.run("TABLE t");
    for (name, options) in
        [("t.parquet", "FORMAT parquet"), ("t.csv.gz", "FORMAT csv, HEADER"), ("t.zst", "FORMAT text")]
    {
        let there_and_back = format!("COPY t TO '~/{name}' ({options}); COPY u FROM '~/{name}' ({options}, INFER)");
        assert_eq!(node.run(&format!("DROP TABLE IF EXISTS u; {there_and_back}; TABLE t INTERSECT TABLE u")), rows);
    }
}

#[test]
fn a_file_is_written_whole_and_only_where_it_may_be() {
    let mut node = Loading::start("n int");
    node.write("d/kept", "1\n");
    assert_says(
        node.run("COPY (SELECT 1 / (n - 90000) FROM generate_series(1, 99999) n) TO '~/d/kept' (OVERWRITE)"),
        &["22012"],
    );
    assert_says(node.run("COPY (SELECT 2) TO '~/d/kept'"), &["58P02", "OVERWRITE"]);
    assert_eq!((node.copy("FROM '~/d'"), node.notices()), ("1".into(), "".into()));
    node.run("COPY (SELECT 2) TO '~/d/kept' (OVERWRITE)");
    assert_eq!(node.copy("FROM '~/d'"), "2");
    assert_says(node.run("COPY t TO '~/../outside'"), &["42501", "--export-folder"]);
    assert_says(node.run("COPY t TO '~/d/'"), &["22023"]);
}

#[test]
fn inferred_types_hold_every_value_of_every_file() {
    let mut node = Loading::start("n int");
    node.write("d/month=3/a", "fee;zip\n1;10115\n");
    node.write("d/month=4/a", "zip;fee\n01067;2,125\n");
    assert_says(node.run("COPY u FROM '~/d' (FORMAT csv, HEADER, INFER)"), &["DELIMITER ';'"]);
    let copy =
        "COPY u FROM '~/d' (FORMAT csv, HEADER, DELIMITER ';', DECIMAL_SEPARATOR ',', INFER) DISTRIBUTED REPLICATED";
    assert_eq!(node.run(&format!("{copy}; SELECT fee * month, zip FROM u")), "3|10115 8.500|01067");
}

#[test]
fn an_inferred_column_rounds_nothing_in_a_later_file() {
    let mut node = Loading::start("n int");
    for (name, fee) in [("d/monday", "9.9"), ("d/tuesday", "9.99")] {
        node.write(name, format!("fee\n{fee}\n"));
        node.run("COPY u FROM '~/d' (FORMAT csv, HEADER, INFER, NEW_FILES)");
    }
    assert_eq!(node.run("TABLE u"), "9.9 9.99");
}

#[test]
fn a_later_value_that_an_inferred_type_would_change_is_refused() {
    let mut node = Loading::start("n int");
    let cases = [
        ("parquet", ["10", "20::float8", "9.5::float8"]),
        ("parquet", ["19.9::numeric(3,1)", "9.90::numeric(4,2)", "9.99::numeric(4,2)"]),
        ("parquet", ["0.5::real", "'NaN'::float8", "0.1::float8"]),
        ("parquet", ["0.5::float8", "0.1::numeric(2,1)", "9007199254740993"]),
        ("parquet", ["date '2026-03-01'", "timestamp '2026-03-02'", "timestamp '2026-03-02 10:30'"]),
        ("csv", ["'2026-03-01'", "'2026-03-02 00:00'", "'2026-03-02 10:30'"]),
        ("csv", ["'2026-03-01 10:00'", "'2026-03-02 10:00Z'", "'2026-03-02 10:00+02'"]),
        ("parquet", ["75001", "'20095'", "'01067'"]),
        ("parquet", ["0.5::float8", "'0.10000000000000001'", "'12345678901234567891'"]),
        ("csv", ["4917", "-5", "'+4917'"]),
        ("csv", ["'2026-03-01 10:00+02'", "'2026-03-01 10:00:00-11:00'", "'2026-03-01 10:00-11:00'"]),
        ("csv", ["'2026-03-01 10:00+01:00'", "'2026-03-02 10:00-05:00'", "'2026-03-02 22:00-06:00'"]),
        ("csv", ["'01.5e3'", "'+1.5e3'", "'01.5'"]),
        ("csv", ["-0.5", "'+1.25'", "'+125'"]),
        ("parquet", ["0.5::float8", "'1e+23'", "'9007199254740993'"]),
        ("csv", ["75001", "0", "'01067'"]),
        ("csv", ["'2026-01-31 10:00'", "'2026-01-31 23:59:59.9999990'", "'2026-01-31 23:59:59.9999999'"]),
        ("csv", ["'2026-01-31 10:00Z'", "'2026-01-31T10:00:00.1234560+01'", "'2026-01-31T10:00:00.1234561+01'"]),
        ("csv", ["'2026-01-31'", "'2026-01-31 00:00:00.0000000'", "'2026-01-31 00:00:00.0000001'"]),
    ];
    for (case, (format, values)) in cases.into_iter().enumerate() {
        let load = |options| format!("COPY u{case} FROM '~/{case}-*' (FORMAT {format}, NEW_FILES{options})");
        let count = format!("SELECT count(*) FROM u{case}");
        let [first, kept, changed] = [0, 1, 2].map(|day| {
            node.run(&format!("COPY (SELECT {} AS x) TO '~/{case}-{day}' (FORMAT {format})", values[day]));
            node.run(&format!("{}; {count}", load(", INFER")))
        });
        assert_eq!([first, kept], ["1", "2"], "{values:?}");
        assert_says(changed, &["42804", "would change a value"]);
        assert_eq!(node.run(&format!("{}; {count}", load(""))), "3", "{values:?}");
    }
}

#[test]
fn a_slot_is_no_instant_and_two_spellings_of_a_folder_are_two_values() {
    let mut node = Loading::start("unused integer");
    node.write("slots/app=1.1/a.csv", "2026-03-01 10:00-11:00,2026-03-01 10:00:00-11:00\n");
    node.write("slots/app=1.10/a.csv", "2026-03-01 12:00-13:00,2026-03-01 10:00:00-05:00\n");
    assert_eq!(
        node.run("COPY slots FROM '~/slots' (FORMAT csv, INFER); SELECT * FROM slots WHERE app = '1.1'"),
        "2026-03-01 10:00-11:00|2026-03-01 21:00:00+00|1.1"
    );
}
