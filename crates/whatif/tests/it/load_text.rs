//! Text as people save it gives the right rows, or an error that names the option which reads it.

use crate::loading::{Loading, assert_says};

const PRICES: &str = "plan text, fee numeric, rate numeric";
const HEADER: &str = "FORMAT csv, HEADER";

#[test]
fn no_field_goes_into_a_column_while_the_header_names_another() {
    let mut node = Loading::start(PRICES);
    for header in ["plan,rate,fee", "\u{feff}\"Plan\", RATE ,Fee"] {
        assert_eq!(node.load(format!("{header}\na,0.5,10\n"), HEADER), "a|10|0.5");
    }
    assert_says(node.copy("(plan, fee, rate) FROM '~/file' CSV HEADER"), &["22P04", "BY NAME"]);
    assert_eq!(node.copy("FROM '~/file' (FORMAT csv, SKIP 1)"), "a|0.5|10");
    assert_eq!(node.load("rate\tfee\tplan\n0.5\t10\ta\n", "HEADER"), "a|10|0.5");
    for header in ["name,rate,price", "Plan,Rate (EUR),monthlyFee"] {
        assert_says(node.load(format!("{header}\na,0.5,10\n"), HEADER), &["22P04", "in the place of column"]);
    }
    assert_eq!(node.load("rate plan,base,minute\na,10,0.5\n", HEADER), "a|10|0.5");
}

#[test]
fn a_swap_is_seen_in_names_that_only_resemble_the_columns() {
    let mut node = Loading::start("fee int, setup_fee int, rate_per_minute int");
    for header in ["fee,rate,setup", "SETUPFEE,FEES,x", "Setup fee (EUR),Fee (EUR),x", "rates,fees,setup"] {
        assert_says(node.load(format!("{header}\n1,2,3\n"), HEADER), &["22P04", "in the place of column"]);
    }
    for header in ["fees,setup,rate", "base rate,one-off,minutes", "Fee (EUR),Setup fee (EUR),Fee per minute"] {
        assert_eq!(node.load(format!("{header}\n1,2,3\n"), HEADER), "1|2|3");
    }
}

#[test]
fn one_name_that_resembles_only_another_column_is_refused() {
    let mut node = Loading::start("fee int, rate int");
    for header in ["Minute,Monthly fees", "Rate (EUR),Price"] {
        assert_says(node.load(format!("{header}\n1,2\n"), HEADER), &["22P04", "SKIP 1", "A list"]);
    }
    assert_eq!(node.copy("(rate, fee) FROM '~/file' CSV HEADER"), "2|1");
    assert_eq!(node.load("Flat rate,Rate\n1,2\n", HEADER), "1|2");
}

#[test]
fn a_document_of_one_line_does_not_pass_for_a_header() {
    let mut node = Loading::start("fee int, rate int");
    for json in [r#"[{"fee":1,"rate":2},{"fee":3,"rate":4}]"#, "{\"a\": 1, \"b\": 2}\r\n", "\u{feff}[[1,2]]"] {
        for options in [HEADER, "HEADER"] {
            assert_says(node.load(json, options), &["22P04", "JSON"]);
        }
    }
    assert_eq!(node.load("<prices><row>1</row></prices>", HEADER), "");
    assert_says(node.notices(), &["names none of the columns"]);
    assert_eq!(node.load("[fee],[rate]\n1,2\n", HEADER), "1|2");
}

#[test]
fn a_header_can_be_matched_or_taken_by_name() {
    let mut node = Loading::start("plan text, monthly_fee int, rate int DEFAULT 7");
    assert_eq!(node.load("plan,monthly_fee,rate\na,1,2\n", "FORMAT csv, HEADER MATCH"), "a|1|2");
    assert_says(node.load("plan,rate,monthly_fee\n", "FORMAT csv, HEADER MATCH"), &["22P04", "field 2"]);
    let by_name = "FORMAT csv, HEADER BY NAME";
    assert_eq!(node.load(",rate,Monthly Fee,plan\n0,2,1,a\n", by_name), "a|1|2");
    assert_says(node.load("plan,monthly_fee,rate,rate\na,1,2,3\n", by_name), &["22P04"]);
    assert_says(node.load("monthly_fee,plan\n1,a\n", by_name), &["22P04", "FILL_MISSING"]);
    assert_eq!(node.copy(&format!("FROM '~/file' ({by_name}, FILL_MISSING)")), "a|1|7");
}

#[test]
fn marks_encodings_line_ends_and_blank_lines_change_no_value() {
    let mut node = Loading::start("plan text, fee int");
    let utf16: Vec<_> = "\u{feff}a,1\r\n€,2\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = ["\u{feff}a,1\r\n\u{feff}\"€\",2\r\n", "a,1\r€,2\r", "\na,1\n \n€,2\n\n"];
    for content in texts.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
        assert_eq!(node.load(content, "FORMAT csv"), "a|1 €|2");
    }
    assert_says(node.load(b"\x80,2\n", "FORMAT csv"), &["22021", "ENCODING"]);
    assert_eq!(node.load(b"\x80,2\n", "FORMAT csv, ENCODING 'WIN1252'"), "€|2");
    assert_says(node.load(&utf16[..utf16.len() - 1], "FORMAT csv"), &["22021"]);
    assert_says(node.load("", "ENCODING 'none'"), &["22023"]);
}

#[test]
fn compression_is_known_by_its_signature_and_no_binary_passes_for_a_header() {
    const GZIP: &[u8] = b"\x1f\x8b\x08\x00\x00\x00\x00\x00\x02\x03\xcb\xe3\x32\x07\x00\xbd\x72\x5a\xff\x03\x00\x00\x00";
    let mut node = Loading::start("n int");
    assert_eq!(node.load(GZIP, HEADER), "7");
    assert_says(node.load(b"\x04\x22\x4d\x18\xa7", HEADER), &["22021", "compressed"]);
    assert_says(node.load(b"PK\x03\x04", HEADER), &["22P04", "workbook"]);
    node.write("cut.GZ", "");
    assert_says(node.copy("FROM '~/cut.GZ'"), &["22P04", "empty"]);
}

#[test]
fn nothing_after_an_end_marker_is_dropped() {
    let mut node = Loading::start("a text, b text");
    assert_says(node.load("a,b\n1,2\n\\.\n3,4\n", HEADER), &["22P04", "line 3"]);
    assert_says(node.load(format!("1\t2\n\\.\n{}3\t4\n", "\n".repeat(3 << 20)), "FORMAT text"), &["22P04", "line 2"]);
    assert_eq!(node.load("a,b\n1,2\n\\.\n", HEADER), "1|2");
    node.write("file", "a\nx\n\\.\ny\n\\.\n");
    assert_eq!(node.copy("(a) FROM '~/file' CSV HEADER"), r"\.|NULL \.|NULL x|NULL y|NULL");
}

#[test]
fn an_error_names_the_options_that_read_the_file() {
    let mut node = Loading::start(PRICES);
    for (content, given, wanted) in [
        ("plan;fee;rate\na;10;0,5\n", "HEADER, DECIMAL_SEPARATOR ',',", "DELIMITER ';'"),
        ("a|10|0.5\n", "", "DELIMITER '|'"),
        ("a;10;0,5\n", "DELIMITER ';',", "DECIMAL_SEPARATOR ','"),
        ("plan,fee,rate\na,10,0.5\n", "", "HEADER"),
        ("Prices,,\n\nplan,rate,fee\na,0.5,10\n", "HEADER,", "SKIP 2"),
        ("sep=;\nplan;fee;rate\na;10;0.5\n", "", "DELIMITER ';', SKIP 1, HEADER"),
        ("Prices\na,10,0.5\n", "", "SKIP 1"),
    ] {
        assert_says(node.load(content, &format!("{given} FORMAT csv")), &[wanted]);
        assert_eq!(node.load(content, &format!("{given} FORMAT csv, {wanted}")), "a|10|0.5");
    }
    assert_says(node.load("a;1.000;0,5\n", "FORMAT csv, DELIMITER ';', DECIMAL_SEPARATOR ','"), &["22P02"]);
    assert_says(node.load("\"\",\"\",1\n", "FORMAT csv"), &["FORCE_NULL"]);
    assert_eq!(node.copy("FROM '~/file' (FORMAT csv, FORCE_NULL (fee))"), "|NULL|1");
    assert_eq!(node.load(",,1\n", "FORMAT csv, FORCE_NOT_NULL (plan)"), "|NULL|1");
}

#[test]
fn only_rows_with_bad_values_are_skipped_and_they_are_counted() {
    let mut node = Loading::start("n int NOT NULL, code varchar(2), day date");
    let ignore = "FORMAT csv, ON_ERROR ignore";
    assert_eq!(node.load("1,a,\nx,b,y\n3,long,\n4,d,\n", ignore), "1|a|NULL 4|d|NULL");
    assert_says(node.notices(), &["line 2, column n", "line 3", "2 rows were skipped"]);
    for (content, code) in [(",a,\n", "23502"), ("1,a\n", "22P04"), ("1,a,01/04/2026\n", "22007")] {
        assert_says(node.load(content, ignore), &[code]);
    }
}

#[test]
fn a_decimal_comma_is_no_delimiter_and_floats_have_it_too() {
    let mut node = Loading::start("plan text, fee float8");
    assert_says(node.load("Tarif;Preis\na;1,5\n", HEADER), &["22P04", "DELIMITER ';'"]);
    let options = "FORMAT csv, DELIMITER ';', DECIMAL_SEPARATOR ','";
    assert_eq!(node.load("a;1,5\n", options), "a|1.5");
    assert_says(node.load("a;1.500\n", options), &["22P02"]);
}

#[test]
fn quotes_that_backslashes_escape_are_not_misread() {
    let mut node = Loading::start("name text, n integer");
    let sparks = r#""plan \"Gold\"",1"#;
    assert_says(node.load(sparks, "FORMAT csv"), &["22P04", "ESCAPE"]);
    assert_says(node.load("\"TV 55\\\"\",1\n\"TV 65\\\"\",2\n", "FORMAT csv"), &["22P04", "ESCAPE"]);
    assert_eq!(node.load(sparks, r"FORMAT csv, ESCAPE '\'"), r#"plan "Gold"|1"#);
    assert_eq!(node.load(r#""C:\",1"#, "FORMAT csv"), r"C:\|1");
    assert_eq!(node.load(r#""a\""b",1"#, "FORMAT csv"), r#"a\"b|1"#);
}

#[test]
fn a_skipped_title_says_nothing_of_how_the_rows_end() {
    let mut node = Loading::start("n int");
    let ends = ["\n", "\r\n", "\r"];
    for (title, first, later) in itertools::iproduct!(["Screens", "24\" screens"], ends, ends) {
        let text = format!("{title}{first}1{later}2{later}");
        node.write("file", &text);
        let said = node.copy("FROM '~/file' (FORMAT csv, SKIP 1)");
        if first == "\r" && later != "\r" {
            // It may as well be a stray one within the title.
            assert_says(said, &["22P04", "line 1 has a carriage return"]);
        } else {
            assert_eq!(said, "1 2", "{text:?}");
        }
    }
}

#[test]
fn a_quoted_line_feed_says_nothing_of_how_the_rows_end() {
    let mut node = Loading::start("note text");
    node.write("file", "Notes\r\"one\ntwo\"");
    assert_eq!(node.run("COPY t FROM '~/file' (FORMAT csv, SKIP 1); SELECT length(note) FROM t"), "7");
}

#[test]
fn all_files_of_a_load_have_one_header_unless_it_goes_by_name() {
    let mut node = Loading::start("cost int, discount int");
    for (case, (first, second, rows)) in [
        ("cost,discount", "cost,tax", None),
        ("cost,tax", "cost,discount", None),
        ("Preis,Rabatt", "Rabatt,Preis", None),
        ("Preis,Rabatt", "\u{feff}preis, RABATT", Some("1|2 3|4")),
        ("cost,discount", "discount,cost", Some("1|2 4|3")),
    ]
    .into_iter()
    .enumerate()
    {
        let copy = |options: &str| format!("FROM '~/{case}/' (FORMAT csv, {options})");
        node.write(&format!("{case}/0"), "\n");
        node.write(&format!("{case}/1"), format!("{first}\n1,2\n"));
        assert_eq!(node.copy(&copy("HEADER, NEW_FILES")), "1|2");
        node.write(&format!("{case}/2"), format!("{second}\n3,4\n"));
        for said in [node.run(&format!("COPY t {}; TABLE t", copy("HEADER, NEW_FILES"))), node.copy(&copy("HEADER"))] {
            match rows {
                Some(rows) => assert_eq!(said, rows),
                None => assert_says(said, &["22P04", "/2: the header has", "/1 has", "BY NAME"]),
            }
        }
        assert_eq!(node.copy(&copy("SKIP 1")), "1|2 3|4");
    }
    assert_eq!(node.copy("FROM '~/0/' (FORMAT csv, HEADER BY NAME, FILL_MISSING)"), "1|2 3|NULL");
}

#[test]
fn a_last_line_of_totals_is_told_of() {
    let mut node = Loading::start("plan text, name text, revenue numeric");
    let long = "p,n,0.5\n".repeat(300_000);
    for (rows, end, is_told) in [
        ("a,x,10.00\nb,y,20.50\n", "Total,,30.50\n", true),
        ("a,x,10.00\nb,y,20.50\n", ",,30.50\n,,\n\n", true),
        ("a,x,10.4\nb,y,20.4\n", "GRAND TOTAL:,2,31", true),
        ("a,x,1\nb,y,\nc,z,5\nd,z,7\n", "合計,all,13\n", true),
        (&long, "All,,150000\n", true),
        ("a,x,1\nb,y,2\n", "c,z,3\n", false),
        ("a,x,0\nb,y,0\nc,z,0\n", "d,,0\n", false),
        ("a,x,10\nb,y,20\n", "Total Wireless,z,5\n", false),
    ] {
        node.write("file", format!("{rows}{end}"));
        node.client.notices.clear();
        assert_eq!(node.run("COPY t FROM '~/file' (FORMAT csv)"), "");
        assert_eq!(node.notices().contains("doubles every sum"), is_told, "{end}");
    }
}

#[test]
fn a_value_that_is_not_finite_is_skipped_like_any_other_bad_one() {
    let mut node = Loading::start("rate numeric(6,2), valid_to date");
    let rows = "1.50,2026-04-01\nNaN,2026-04-01\ninf,2026-04-01\n1.50,infinity\n";
    assert_eq!(node.load(rows, "FORMAT csv, ON_ERROR ignore"), "1.50|2026-04-01");
}
