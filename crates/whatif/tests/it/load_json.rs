//! JSON as people save it gives the right rows, or an error that names the cause.

use crate::loading::{Loading, assert_says};

const JSON: &str = "FORMAT json";

#[test]
fn the_layout_of_a_file_changes_no_value() {
    let mut node = Loading::start("id int, unit_price numeric DEFAULT 7, more jsonb, tags text[]");
    let [one, two] =
        [r#"{"id": 1, "Unit Price": 1.50, "more": {"b": "}\"", "a": 1e2}}"#, r#"{"tags": ["é", null], "id": "2"}"#];
    let utf16: Vec<_> = format!("\u{feff}{one}\r\n{two}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [
        format!("{one}\n{two}\n"),
        format!("\u{feff}{one}\r\n\r\n\u{feff}{two}"),
        format!("{one}\r{two}\r"),
        format!("[{one},{two}]"),
        format!("[\n{one},\n{two}\n]\n").replace(", ", ",\n  "),
    ];
    for content in texts.iter().map(String::as_bytes).chain([&utf16[..]]) {
        assert_eq!(node.load(content, JSON), r#"1|1.50|{"a": 100, "b": "}\""}|NULL 2|7|NULL|{é,NULL}"#);
    }
}

#[test]
fn what_could_be_misread_is_refused_or_noted() {
    let mut node = Loading::start("id int, at timestamp, more jsonb");
    for (content, said) in [
        ("{\"id\": 1}\n{\"id\": 2", ["22P04", "line 2"]),
        ("[{\"id\": 1}", ["22P04", "list"]),
        ("Export\n{\"id\": 1}", ["22P04", "SKIP"]),
        ("{\"id\": 1, \"ID\": 2}", ["22P04", "two keys"]),
        ("{\"data\": [{\"id\": 1}]}", ["22P04", "keys found are (data)"]),
        ("{\"id\": 1}\n{\"id\": NaN}", ["22P02", "line 2"]),
        ("{\"id\": 1.5}", ["22P02", "line 1"]),
        ("{\"at\": 1767225600000}", ["22007", "date_format"]),
    ] {
        assert_says(node.load(content, JSON), &said);
    }
    assert_eq!(node.load(r#"{"id": 1, "more": "{}", "time": 2}"#, JSON), r#"1|NULL|"{}""#);
    assert_says(node.notices(), &["\"time\" has no column", "column \"at\"", "strings that hold JSON"]);
}

#[test]
fn what_is_written_is_read_again() {
    let mut node = Loading::start("id int, more jsonb, fees numeric(6,2)[]");
    let rows = node.run(r#"INSERT INTO t VALUES (1, '{"a": [1.50]}', '{1.5,NULL}'), (2, NULL, '{}'); TABLE t"#);
    assert_eq!(rows, r#"1|{"a": [1.50]}|{1.50,NULL} 2|NULL|{}"#);
    for format in ["json", "csv", "text", "parquet"] {
        assert_eq!(node.run(&format!("COPY t TO '~/{format}' (FORMAT {format})")), "");
        assert_eq!(node.copy(&format!("FROM '~/{format}' (FORMAT {format})")), rows);
    }
    let inferred = "COPY made FROM '~/json' (FORMAT json, INFER); SELECT id + 1, more -> 'a', fees -> 0 FROM made";
    assert_eq!(node.run(inferred), "2|[1.50]|1.50 3|NULL|NULL");
}

#[test]
fn an_export_shows_instants_in_the_sessions_zone() {
    let mut node = Loading::start("at date");
    node.run("SET TIME ZONE 'Europe/Paris'");
    node.run("COPY (SELECT timestamptz '2026-04-01 00:30' AS at) TO '~/out' (FORMAT json)");
    assert_eq!(node.copy("FROM '~/out' (FORMAT json)"), "2026-04-01");
}

#[test]
fn unused_keys_crowd_out_no_other_notice() {
    let mut node = Loading::start("id integer, amount integer DEFAULT 0");
    let others = String::from_iter((0..12).map(|number| format!(r#", "tag_{number}": 1"#)));
    assert_eq!(node.load(format!(r#"{{"id": 1{others}}}"#), JSON), "1|0");
    assert_says(node.notices(), &["no object has a key for column \"amount\"", "tag_0", "further notices"]);
}
