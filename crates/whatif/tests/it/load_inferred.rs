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
        ("parquet", ["ARRAY[1, 2]", "ARRAY[20::float8]", "ARRAY[1, 2.49::float8]"]),
        (
            "parquet",
            ["ARRAY[date '2026-03-01']", "ARRAY[timestamp '2026-03-02']", "ARRAY[timestamp '2026-03-02 10:30']"],
        ),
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

/// What `INFER` makes of a file: its rows or its error, and then its notices.
fn inferred(node: &mut Loading, content: &str, options: &str) -> (String, String) {
    node.write("file", content);
    node.run("DROP TABLE IF EXISTS u");
    node.client.notices.clear();
    let said = node.run(&format!("COPY u FROM '~/file' (FORMAT csv, {options} INFER); TABLE u"));
    (said, node.notices())
}

#[test]
fn a_first_line_that_is_not_the_tables_gets_the_options_that_read_the_file() {
    let mut node = Loading::start("unused integer");
    const COMMAS: &str = "plan,fee\na,9.90\nb,49.50\n";
    const SEMICOLONS: &str = "plan;fee\na;9.90\nb;49.50\n";
    let with_comma = "DECIMAL_SEPARATOR ',',";
    for (content, given, wanted) in [
        ("plan;fee, EUR\na;9,90\nb;49,50\n".to_owned(), &*format!("HEADER, {with_comma}"), "DELIMITER ';'"),
        ("a;9,90\nb;49,50\n".into(), with_comma, "DELIMITER ';'"),
        ("plan, short|fee\na|9,90\nb|49,50\n".into(), &format!("HEADER, {with_comma}"), "DELIMITER '|'"),
        (COMMAS.into(), "", "HEADER"),
        (format!("Prices,\n{COMMAS}"), "", "SKIP 1, HEADER"),
        (format!("Prices\n\n{COMMAS}"), "", "SKIP 2, HEADER"),
        (format!(",\nPrices,\n2026-03-01,\n,\n{COMMAS}"), "", "SKIP 4, HEADER"),
        (format!("Prices\n{SEMICOLONS}"), "", "DELIMITER ';', SKIP 1, HEADER"),
        (format!("sep=;\n{SEMICOLONS}"), "", "DELIMITER ';', SKIP 1, HEADER"),
        ("Prices\na,9.90\nb,49.50\n".into(), "", "SKIP 1"),
    ] {
        assert_says(inferred(&mut node, &content, given).0, &["22P04", wanted]);
        if wanted.ends_with(", HEADER") {
            assert_says(inferred(&mut node, &content, "HEADER,").0, &["22P04", wanted]);
        }
        assert_eq!(inferred(&mut node, &content, &format!("{given} {wanted},")), ("a|9.90 b|49.50".into(), "".into()));
    }
    for titled in ["Customers,,\nname,city,plan\na,b,c\n", "As of:,2026-03-01,\nplan,fee,units\na,1,2\n"] {
        assert_says(inferred(&mut node, titled, "HEADER,").0, &["line 2 is the header"]);
    }
    node.write("file", "a,unknown\nb,1\n");
    assert_eq!(node.run("COPY listed (plan, fee) FROM '~/file' (FORMAT csv, INFER); TABLE listed"), "a|unknown b|1");
}

#[test]
fn a_sound_file_gets_neither_an_error_nor_a_notice() {
    let mut node = Loading::start("unused integer");
    for (content, options, rows) in [
        (",fee\n0,1.5\n1,2\n", "HEADER,", "0|1.5 1|2"),
        ("plan,fee,\na,1,\n", "HEADER,", "a|1|NULL"),
        ("plan, fee, day\na, 1.50, 2026-03-01\n", "HEADER,", "a|1.50|2026-03-01"),
        ("id,tags\n1,red;blue\n2,red;green\n", "HEADER,", "1|red;blue 2|red;green"),
        ("1,red;blue\n2,red;green\n", "", "1|red;blue 2|red;green"),
        ("tags\nred;blue\nred;green\n", "HEADER,", "red;blue red;green"),
        ("a,,\nb,x,1\nc,y,2\n", "", "a|NULL|NULL b|x|1 c|y|2"),
        ("title,n\n1984,1\nEmma,2\nKim,3\n", "HEADER,", "1984|1 Emma|2 Kim|3"),
    ] {
        assert_eq!(inferred(&mut node, content, options), (rows.into(), "".into()), "{content}");
    }
}

fn sheet_of(fees: &[&str]) -> String {
    format!("plan,fee\n{}", String::from_iter(fees.iter().map(|fee| format!("a,{fee}\n"))))
}

#[test]
fn a_stray_among_numbers_or_dates_is_an_error_with_the_option_that_reads_it() {
    let mut node = Loading::start("unused integer");
    for (values, culprit, way) in [
        (["9.90", "49", "n/a"], "n/a", "NULL 'n/a'"),
        (["#N/A", "#N/A", "49"], "#N/A", "NULL '#N/A'"),
        (["9.90", "NaN", "49"], "NaN", "NULL 'NaN'"),
        (["9.90", "#DIV/0!", "49"], "#DIV/0!", "NULL '#DIV/0!'"),
        (["9.90", "1 249.50", "49"], "1 249.50", "thousands"),
        (["9.90", "\"1,23,456.00\"", "49"], "1,23,456.00", "thousands"),
        (["9.90", "-", "49"], "-", "NULL '-'"),
        (["on request", "9.90", "on request"], "on request", "NULL 'on request'"),
        (["9.90", "\"\"", "49"], "", "FORCE_NULL"),
        (["9.90", "\"1,249.50\"", "49"], "1,249.50", "thousands"),
        (["\"9,90\"", "\"1,5\"", "\"2,5\""], "9,90", "DECIMAL_SEPARATOR ','"),
        (["$9.90", "1", "2"], "$9.90", "unit"),
        (["1", "(0.88)", "2"], "(0.88)", ""),
        (["2026-03-01", "2026-03-02", "open"], "open", "NULL 'open'"),
        (["13/04/2026", "2026-03-01", "2026-03-02"], "13/04/2026", "DateStyle"),
    ] {
        let stray = format!("has the value \\\"{culprit}\\\" among");
        let said = inferred(&mut node, &sheet_of(&values), "HEADER,").0.replace("\\'", "'");
        assert_says(said, &["22P02", &stray, way, "create the table"]);
        assert_says(node.run("TABLE u"), &["42P01"]);
        if way.ends_with('\'') {
            inferred(&mut node, &sheet_of(&values), &format!("HEADER, {way},"));
            assert_eq!(node.run("SELECT count(fee - fee) > 0 FROM u"), "t", "{values:?}");
            assert_eq!(node.run("SELECT count(*) FROM u"), "3", "{values:?}");
        }
    }
    let late = [vec!["on request"; 20_000], vec!["9.90"]].concat();
    assert_says(inferred(&mut node, &sheet_of(&late), "HEADER,").0, &["22P02", "on request"]);
}

#[test]
fn so_it_is_in_json() {
    let mut node = Loading::start("unused integer");
    let mut load = |values: &[&str], options: &str| {
        node.write("file", String::from_iter(values.iter().map(|value| format!("{{\"fee\": {value}}}\n"))));
        node.run("DROP TABLE IF EXISTS u");
        let said = node.run(&format!("COPY u FROM '~/file' (FORMAT json, INFER{options}); SELECT max(fee) FROM u"));
        said.replace("\\'", "'")
    };
    for (values, null, most) in [
        ([r#""9.90""#, r#""1249.50""#, r#""n/a""#], "NULL 'n/a'", "1249.50"),
        (["9.9", r#""1249.50""#, r#""""#], "NULL ''", "1249.50"),
        ([r#""N/A""#, "9", "1e2"], "NULL 'N/A'", "100"),
        ([r#""2026-03-01""#, r#""unknown""#, r#""2026-03-02""#], "NULL 'unknown'", "2026-03-02"),
    ] {
        assert_says(load(&values, ""), &["22P02", "fee", null]);
        assert_eq!(load(&values, &format!(", {null}")), most);
    }
    assert_eq!(load(&[r#""1.1""#, r#""10.2""#, r#""9.1""#, r#""1.10""#], ""), "9.1");
    assert_eq!(load(&[r#""9""#, r#""10""#, r#""01067""#], ""), "9");
    assert_eq!(load(&[r#""1.9""#, r#""1.10""#, r#""1.2.3""#], ""), "1.9");
    assert_eq!(load(&[r#""0""#, r#""0.00""#, r#""9.90""#, r#""100.55""#], ""), "100.55");
    assert_eq!(load(&[r#""\\N""#], ""), r"\N");
}

#[test]
fn a_line_of_totals_is_an_error_wherever_it_stands_and_in_every_format() {
    let mut node = Loading::start("unused integer");
    // One shard keeps the lines' order.
    node.run("DROP TABLE t; CREATE TABLE t (plan text, fee numeric(6,2)) DISTRIBUTED REPLICATED");
    for (rows, total) in [
        ("a,9.90\nb,40.00\nTotal,49.90\n", Some(3)),
        ("a,9.90\nb,40.00\n,49.90\n", Some(3)),
        ("Grand total:,50\na,9.90\nb,40.00\n", Some(1)),
        ("a,9.90\nb,40.00\nSumme 2026,49.90\n,\nPrices in euros,\n", Some(3)),
        ("a,1.5\nb,2\nTotal north,3.5\nc,7\nTotal south,7\n", Some(3)),
        ("a,1.5\nb,2\nSubtotal,3.5\nc,7\nSubtotal,7\n,10.5\n", Some(6)),
        ("a,10\nb,20\nc,60\nTotal,90\nAverage,30\n", Some(4)),
        ("a,10\nb,20\n,30\nc,25\nd,35\n,60\n,90\n", Some(3)),
        ("a,10\nb,20\nc,30\nd,60\n", None),
        ("Basic,24\nTotal Unlimited,24\n", None),
        ("a,10\nb,20\nTotal Wireless,5\n", None),
        ("a,10\n,20\n,30\n", None),
        ("a,1\nb,2\n,3\n", None),
    ] {
        node.load(rows, "FORMAT csv");
        let count = node.run("SELECT count(*) FROM t");
        for format in ["csv, HEADER", "json", "parquet"] {
            node.run(&format!("DROP TABLE IF EXISTS u; COPY t TO '~/out' (FORMAT {format}, OVERWRITE)"));
            if format.starts_with("csv") {
                node.write("out", format!("plan,fee\n{rows}"));
            }
            let said = node.run(&format!("COPY u FROM '~/out' (FORMAT {format}, INFER); SELECT count(*) FROM u"));
            match total {
                Some(row) if format.starts_with("csv") => {
                    assert_says(said, &["22P04", &format!("row {row} is a total")])
                }
                Some(_) => assert_says(said, &["22P04", "is a total", "Remove that line"]),
                None => assert_eq!(said, count, "{format}: {rows}"),
            }
        }
    }
}

#[test]
fn a_notice_names_the_value_that_made_numbers_or_dates_text() {
    let mut node = Loading::start("unused integer");
    for (values, culprit, way) in [
        (["$9.90", "$1", "$2"], "$9.90", "unit"),
        (["9.90 EUR", "1 EUR", "2 EUR"], "9.90 EUR", "unit"),
        (["1", "on request", "2"], "on request", ""),
        (["2026-03-01", "46082", "2026-03-02"], "46082", ""),
        (["01/04/2026", "13/04/2026", "14/04/2026"], "01/04/2026", "DateStyle"),
        (["10115", "01067", "n/a"], "01067", ""),
        (["1.2", "1.2.3", "1.3"], "1.2.3", ""),
        (["100", "100.200.300", "200"], "100.200.300", ""),
        (["+49.301234", "+49.405678", "+49.891234"], "+49.301234", ""),
        (["100", "A12", "200"], "A12", ""),
        (["4917", "+4917", "555-1234"], "+4917", ""),
    ] {
        let because = format!("column \"fee\" is text because of the value \"{culprit}\"");
        assert_says(inferred(&mut node, &sheet_of(&values), "HEADER,").1, &[&because, way]);
    }
    assert_says(inferred(&mut node, "a,9.90\nb,49\n", "HEADER,").1, &["\"9.90\", and is taken for the header"]);
    assert_says(inferred(&mut node, "plan,fee,\na,1,2\n", "HEADER,").1, &["no name for column 3"]);
}

#[test]
fn no_member_of_a_list_is_rounded_in_a_text_either() {
    let mut node = Loading::start("fees numeric(3,1)[]");
    assert_says(node.load("\"{9.9,9.99}\"\n", "FORMAT csv, INFER"), &["42804"]);
    assert_says(node.load(r#"{"fees": [9.9, 9.99]}"#, "FORMAT json, INFER"), &["42804"]);
    assert_eq!(node.load(r#"{"fees": [9.90, null]}"#, "FORMAT json, INFER"), "{9.9,NULL}");
}

#[test]
fn a_later_file_loses_neither_its_zone_nor_its_date() {
    let mut node = Loading::start("at timestamp");
    node.run("SET TIME ZONE 'Europe/Paris'");
    assert_says(node.load("2026-03-31T23:30:00Z\n", "FORMAT csv, INFER"), &["42804", "time zone"]);
    assert_eq!(node.load("2026-04-01T01:30:00+02:00\n", "FORMAT csv, INFER"), "2026-04-01 01:30:00");
    node.run("COPY (SELECT timestamptz '2026-03-31 23:30Z' AS at) TO '~/instant' (FORMAT parquet)");
    assert_says(node.copy("FROM '~/instant' (FORMAT parquet, INFER)"), &["42804"]);
    node.run("DROP TABLE t; CREATE TABLE t (at time)");
    assert_says(node.copy("FROM '~/instant' (FORMAT parquet, INFER)"), &["42804"]);
    assert_says(node.load("2026-03-31 22:30\n", "FORMAT csv, INFER"), &["42804"]);
    assert_eq!(node.load("22:30\n", "FORMAT csv, INFER"), "22:30:00");
}

#[test]
fn infer_loads_the_table_that_its_name_stands_for() {
    let mut node = Loading::start("id integer");
    node.write("file", "1\n");
    let load = |table| format!("COPY {table} FROM '~/file' (FORMAT csv, INFER, NEW_FILES)");
    node.run("CREATE TEMPORARY TABLE own (id integer); CREATE SCHEMA mine; SET search_path = mine, public");
    for table in ["own", "t", "t", "made"] {
        assert_eq!(node.run(&load(table)), "");
    }
    assert_eq!(node.run("TABLE own UNION ALL TABLE public.t UNION ALL TABLE mine.made"), "1 1 1");
    assert_says(node.run("TABLE mine.t"), &["42P01"]);
}

#[test]
fn blank_lines_above_the_header_of_one_column_are_passed_over() {
    let mut node = Loading::start("code text");
    assert_eq!(inferred(&mut node, "Plans\n\ncode\ngold\n", "SKIP 1, HEADER,").0, "gold");
    assert_eq!(node.load("\ncode\ngold\n", "FORMAT csv, HEADER"), "gold");
    assert_eq!(node.load("\ngold\nplus\n", "FORMAT csv, HEADER"), "gold plus");
}

#[test]
fn a_word_or_a_blank_is_no_total_if_another_number_tells_against_it() {
    let mut node = Loading::start("unused integer");
    let plan = |id| if id % 2 == 1 { "Basic,9.90" } else { "Total Unlimited,49" };
    let customers = String::from_iter((1..=500).map(|id| format!("{id},{}\n", plan(id))));
    for (rows, count) in [(&*customers, "500"), (",2,7\na,1,30.5\nb,1,2.5\n", "3")] {
        inferred(&mut node, &format!("a,b,c\n{rows}"), "HEADER,");
        assert_eq!(node.run("SELECT count(*) FROM u"), count);
    }
}

#[test]
fn an_exact_sum_beside_a_mean_or_an_extreme_is_a_total() {
    let mut node = Loading::start("unused integer");
    for rows in ["a,10,0.1\nb,30,0.2\n,40,0.175\n", "a,10,5\nb,30,90\nc,5,7\nTotal all plans,45,90\n"] {
        assert_says(inferred(&mut node, &format!("a,b,c\n{rows}"), "HEADER,").0, &["22P04", "is a total"]);
    }
}
