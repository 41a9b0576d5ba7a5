//! `COPY` in the text and CSV formats, held against PostgreSQL.

use std::io::{Read, Write};

use oracle::Oracle;
use oracle::postgres::Client as Postgres;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::node::{Client, Node};

/// What a load leaves in a new table, written out with the same options, or its SQLSTATE.
type Result = std::result::Result<String, String>;

fn theirs(postgres: &mut Postgres, columns: &str, options: &str, data: &[u8]) -> Result {
    postgres.batch_execute(&format!("DROP TABLE IF EXISTS t; CREATE TEMP TABLE t ({columns})")).unwrap();
    let mut copy = postgres.copy_in(&format!("COPY t FROM STDIN ({options})")).unwrap();
    copy.write_all(data).unwrap();
    copy.finish().map_err(|error| error.code().unwrap().code().to_owned())?;
    let mut text = String::new();
    postgres.copy_out(&read_back(options)).unwrap().read_to_string(&mut text).unwrap();
    Ok(text)
}

async fn ours(client: &mut Client, columns: &str, options: &str, data: &[u8]) -> Result {
    client.run(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t ({columns})")).await;
    if let Err(error) = client.copy(&format!("COPY t FROM STDIN ({options})"), data).await {
        assert_eq!(client.run("SELECT count(*) FROM t").await, "0");
        return Err(error.code.as_str().to_owned());
    }
    Ok(client.run(&read_back(options)).await)
}

fn read_back(options: &str) -> String {
    format!("COPY (SELECT * FROM t ORDER BY 1, 2) TO STDOUT ({options})")
}

/// PostgreSQL refuses them, and we pass over them.
fn without_blank_records(options: &str, data: &[u8]) -> Vec<u8> {
    let (mut quoted, mut escaped) = (false, false);
    let ends_record = |byte: &u8| {
        let is_end = *byte == b'\n' && !quoted && !escaped;
        quoted ^= *byte == b'"' && !escaped && options.contains("csv");
        escaped = *byte == b'\\' && !escaped && (options.contains("text") || (quoted && options.contains("ESCAPE")));
        is_end
    };
    data.split_inclusive(ends_record).filter(|record| !record.trim_ascii().is_empty()).flatten().copied().collect()
}

fn compare<'a>(cases: impl IntoIterator<Item = (&'a str, &'a str, Vec<u8>)>) {
    let oracle = Oracle::start().unwrap();
    let mut postgres = oracle.client().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let node = runtime.block_on(Node::start());
    let mut client = node.client();
    for (columns, options, data) in cases {
        let expected = theirs(&mut postgres, columns, options, &without_blank_records(options, &data));
        let got = runtime.block_on(ours(&mut client, columns, options, &data));
        assert!(
            got == expected,
            "({options}) {:.200}: got {got:.200?}, expected {expected:.200?}",
            data.escape_ascii().to_string()
        );
    }
}

const TEXTS: &str = "a text, b text";
const TYPED: &str = "a integer NOT NULL, b numeric(4,2), c varchar(2), d date, e boolean";

#[test]
fn chosen_inputs_load_as_in_postgresql() {
    let cases: &[(&str, &str, &[u8])] = &[
        (TEXTS, "FORMAT csv", b""),
        (TEXTS, "FORMAT csv", b",\"\"\n\"a,\"\"b\"\"\",x\"y\"z\n\"two\nlines\", spaced "),
        (TEXTS, "FORMAT csv, HEADER true", b"\"a\nb\",c,d\r\n1,2\r\n"),
        (TEXTS, "FORMAT csv, NULL 'NA', DELIMITER ';'", b"NA;\"NA\"\n;,\n"),
        (TEXTS, "FORMAT csv", b"a,b\n\\.\n"),
        (TEXTS, "FORMAT csv", b"a,b\n\\."),
        (TEXTS, "FORMAT text", b"a\\.b\tc\n"),
        ("a timestamptz, b text", "FORMAT csv", b"2026-03-01 10:30+0090,\n"),
        (TEXTS, "FORMAT csv", b"a,\"open\n"),
        (TEXTS, "FORMAT csv", b"a,b\nc\n"),
        (TEXTS, "FORMAT csv", b"a,b\n\n"),
        (TEXTS, "FORMAT csv", b"a,b,c\n"),
        (TEXTS, "FORMAT csv", b"a,\xff\n"),
        (TEXTS, "FORMAT csv", b"a,b\0c\n"),
        (TEXTS, "FORMAT text", b"\\N\t\\\\N\n\\t\\n\\101\\x41\\xg\\q\ta\\\tb\\\nc\n"),
        (TEXTS, "FORMAT text", b"a\t\\377\n"),
        (TEXTS, "FORMAT text", b"a\tb\\"),
        (TEXTS, "FORMAT text", b"a\t\\N\\"),
        (TEXTS, "FORMAT text, NULL ''", b"a\t\\"),
        (TYPED, "FORMAT csv", b" 1 ,1.005,ab  ,2026-3-1,yes\n+2,1e1,,,\n"),
        (TYPED, "FORMAT csv", b",,,,\n"),
        (TYPED, "FORMAT csv", b"x,,,,\n"),
        (TYPED, "FORMAT csv", b"2147483648,,,,\n"),
        (TYPED, "FORMAT csv", b"1,99.995,,,\n"),
        (TYPED, "FORMAT csv", b"1,,abc,,\n"),
        (TYPED, "FORMAT csv", b"1,,,2026-02-30,\n"),
    ];
    compare(cases.iter().map(|(columns, options, data)| (*columns, *options, data.to_vec())));
}

#[test]
fn random_inputs_load_as_in_postgresql() {
    let mut random = StdRng::seed_from_u64(1);
    let dialects = ["FORMAT csv", "FORMAT csv, ESCAPE '\\'", "FORMAT text, DELIMITER ','"];
    let scraps = ["a", "N", "é", " ", "\"", "\"\"", "\"x\"", "\"\n,\"", "\\", "\\\\", "\\n", "\n", ","];
    compare((0..300).map(|case| {
        let mut field =
            || (0..random.random_range(0..3)).map(|_| *scraps.choose(&mut random).unwrap()).collect::<String>();
        (TEXTS, dialects[case % dialects.len()], format!("{},{}\nz,z\n", field(), field()).into_bytes())
    }));
}

#[test]
fn records_that_span_lines_are_whole_wherever_the_input_is_cut() {
    let lines = |record: &str| (0..150_000).flat_map(|n| format!("{n},{record}\n").into_bytes()).collect();
    compare([
        (TEXTS, "FORMAT csv", lines("\"\n\"\"\n,\n\"")),
        (TEXTS, "FORMAT csv, ESCAPE '\\'", lines("\"\n\\\"\n\\\\\"\\")),
        (TEXTS, "FORMAT text, DELIMITER ','", lines("\\\n\\\nabc\\\\")),
    ]);
}

#[tokio::test]
async fn an_error_names_its_line_and_column() {
    let node = Node::start().await;
    let mut client = node.client();
    client.run("CREATE TABLE t (a integer NOT NULL, b text, c integer DEFAULT 7)").await;
    let good = "1,\"two\nlines\"\n".repeat(200_000);
    let sql = "COPY t (a, b) FROM STDIN (FORMAT csv)";
    let error = client.copy(sql, format!("{good}x,y\n{good}")).await.unwrap_err();
    assert_eq!(error.message, "invalid input syntax for type integer: \"x\" (COPY t, line 400001, column a)");
    let error = client.copy(sql, format!("{good},y\n{good}")).await.unwrap_err();
    assert!(error.message.ends_with("(COPY t, line 400001)"), "{error}");
    let error = client.copy(sql, format!("1,\"{}", "x\n".repeat(10 << 20))).await.unwrap_err();
    assert_eq!(error.code.as_str(), "53400");
    client.copy(sql, "1,y").await.unwrap();
    assert_eq!(client.run("SELECT * FROM t").await, "1|y|7");
}
