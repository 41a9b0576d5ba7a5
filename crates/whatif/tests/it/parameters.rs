//! A parameter has one type, which is the one that PostgreSQL gives it, or the statement is refused.

use itertools::Itertools;

use crate::protocol::assert_as_postgres;
use crate::raw::*;

const TEXTS: u32 = 1009;
const INTEGERS: u32 = 1007;

/// Only the rows, in any order, and the errors: it is not said at which message a statement is refused.
fn assert_all_as_postgres(setup: &str, statements: &[(&str, &[u32], &[&str])], afterwards: &str) {
    let service = bench::Service::start(crate::WHATIF, 1).unwrap();
    let oracle = oracle::Oracle::start().unwrap();
    let mut ours = Raw::connect(&service.addresses()[0]);
    let socket = std::os::unix::net::UnixStream::connect(oracle.socket()).unwrap();
    let mut theirs = Raw::sign_in(socket, oracle::SUPERUSER, "postgres");
    let mut compare = |messages: &[Vec<u8>], what: &str| {
        let [ours, theirs] = [ours.exchange(messages, b'Z'), theirs.exchange(messages, b'Z')]
            .map(|replies| replies.into_iter().filter(|reply| reply.starts_with(['D', 'E'])).sorted().collect_vec());
        assert_eq!(ours, theirs, "{what}");
    };
    compare(&[query(setup)], setup);
    for (sql, oids, values) in statements {
        let values: Vec<_> = values.iter().map(|value| Some(value.as_bytes())).collect();
        // One that has a name is described before it is given its values.
        for name in ["", "named"] {
            let running = [bind("", name, false, &values), execute("", 0), sync()];
            compare(&[&[close('S', name), parse(name, sql, oids)], &running[..]].concat(), sql);
            compare(&[query(afterwards)], sql);
        }
    }
}

#[test]
fn an_array_is_not_taken_for_one_value() {
    let names: &[&str] = &["{tea,cake}"];
    assert_all_as_postgres(
        "CREATE TABLE t (name text, n integer); INSERT INTO t VALUES ('tea', 1), ('cake', 2), ('bun', 3)",
        &[
            ("DELETE FROM t WHERE name NOT IN ($1)", &[TEXTS], names),
            ("DELETE FROM t WHERE name NOT IN ($1, 'bun')", &[TEXTS], names),
            ("DELETE FROM t WHERE name <> $1", &[TEXTS], names),
            ("DELETE FROM t WHERE name NOT LIKE $1", &[TEXTS], names),
            ("DELETE FROM t WHERE name IS DISTINCT FROM $1", &[INTEGERS], &["{1}"]),
            ("DELETE FROM t WHERE name = ANY ($1) OR name <> $1", &[], names),
            ("SELECT length($1)", &[TEXTS], names),
            ("UPDATE t SET n = $1", &[INTEGERS], &["{1}"]),
            ("SELECT $1::integer", &[INTEGERS], &["{1}"]),
            ("SELECT count(*) FROM t WHERE $1 IS NULL OR name = ANY ($1)", &[TEXTS], names),
            ("SELECT n * 0.5 = ANY ($1), count(*) FROM t GROUP BY n * 0.5 = ANY ($1)", &[], &["{0.50,1.125}"]),
            ("SELECT $1::text", &[TEXTS], &[r#"{ "tea" , "a b",NULL}"#]),
            ("UPDATE t SET name = $1 WHERE n = 3", &[INTEGERS], &["{01, 2}"]),
        ],
        "SELECT * FROM t",
    );
}

#[test]
fn a_parameter_is_not_read_for_one_place_as_the_type_of_another() {
    let at: &[&str] = &["2026-04-01 10:30"];
    assert_all_as_postgres(
        "CREATE TABLE t (day date, at timestamp); INSERT INTO t VALUES ('2026-04-01', '2026-04-01 10:30')",
        &[
            ("INSERT INTO t VALUES ($1, $1)", &[], at),
            ("INSERT INTO t VALUES ($1, $1::timestamp)", &[], at),
            ("INSERT INTO t VALUES ($1, $1), ((SELECT max(day) FROM t), NULL)", &[], at),
            ("INSERT INTO t SELECT $1, $1", &[], at),
            ("UPDATE t SET day = $1, at = $1", &[], at),
            ("UPDATE t SET day = $1, at = $1 FROM (SELECT 1) one", &[], at),
            ("MERGE INTO t USING (SELECT 1) one ON true WHEN MATCHED THEN UPDATE SET day = $1, at = $1", &[], at),
            ("MERGE INTO t USING (SELECT 1) one ON false WHEN NOT MATCHED THEN INSERT VALUES ($1, $1)", &[], at),
            ("DELETE FROM t WHERE (day, at) <> ($1, $1)", &[], at),
            ("SELECT count(*) FROM t WHERE $1 IN (day, at)", &[], at),
            ("SELECT $1, $1 UNION ALL SELECT day, at FROM t", &[], at),
            ("SELECT count(*) FROM t WHERE $1 BETWEEN day AND at", &[], at),
            ("SELECT count(*) FROM t WHERE day = ANY ($1) AND at = ANY ($1)", &[], &[r#"{"2026-04-01 10:30"}"#]),
            ("UPDATE t SET day = $1, at = $1 WHERE at = $1", &[], at),
            ("INSERT INTO t VALUES ($1, $1)", &[1114], at),
            ("INSERT INTO t VALUES ($1::timestamp, $1)", &[], at),
            ("INSERT INTO t VALUES (NULL, $1), ($1, NULL)", &[], at),
        ],
        "SELECT * FROM t",
    );
}

#[test]
fn keys_with_different_parameters_are_different_keys() {
    let statements = [
        "SELECT s / $1, s / $2, count(*) FROM t GROUP BY ROLLUP (s / $1, s / $2)",
        "SELECT s / $1, s / 60, $2 + 0, count(*) FROM t GROUP BY CUBE (s / $1, s / 60)",
        "SELECT s / $1 + 1, s / $2 + 1, grouping(s / $2 + 1) FROM t GROUP BY GROUPING SETS (s / $1 + 1, s / $2 + 1)",
        "SELECT s > $1, s > $2, grouping(s > $2, s > $1) FROM t GROUP BY CUBE (s > $1, s > $2)",
        "SELECT s / $1, s / $2, s FROM t GROUP BY ROLLUP (s, s / $1)",
        "SELECT s / $1, $2 + 0, count(*) FROM t GROUP BY ROLLUP (s / $1) HAVING s / $1 > 1 OR count(*) > 1",
        "SELECT s / $1, s / $2, count(*) FROM t GROUP BY ROLLUP (1, 2)",
        "SELECT s / $1, s / $2, s / $2 + 1 FROM t GROUP BY ROLLUP (s / $1, s / $2)",
        "SELECT s / $1, s / $2, count(*) FROM t GROUP BY ROLLUP (s / $1)",
    ];
    let statements = statements.map(|sql| (sql, &[23, 23][..], &["60", "60"][..]));
    assert_all_as_postgres("CREATE TABLE t (s integer); INSERT INTO t VALUES (70), (130)", &statements, "SELECT 1");
}

#[test]
fn a_result_is_described_with_the_digits_that_are_declared() {
    let sql = "SELECT 1.5::numeric(20,2) AS a, 0.5 AS b, 2 * 1.5::numeric(4,1) AS c, (SELECT max(fee) FROM t) AS d, \
               (SELECT fee FROM t) AS e, coalesce(1::numeric(4,1), 2::numeric(4,1)) AS f";
    assert_as_postgres(&[
        (&[query("CREATE TABLE t (fee numeric(6,2))")], b'Z'),
        (&[query(sql)], b'Z'),
        (&[parse("", sql, &[]), describe('S', ""), sync()], b'Z'),
    ]);
}

#[test]
fn each_statement_of_a_scenario_reads_a_binary_parameter_as_its_own_type() {
    let service = bench::Service::start(crate::WHATIF, 1).unwrap();
    let mut raw = Raw::connect(&service.addresses()[0]);
    let table = "CREATE TABLE t AS SELECT 1 AS n, DATE '2000-01-01' AS day, TIMESTAMP '2000-01-01 08:00' AS at";
    raw.exchange(&[query(table)], b'Z');
    let sql = "WHAT IF (UPDATE t SET n = n + 1 WHERE day = $1; DELETE FROM t WHERE at > $1) SELECT 'n' || n FROM t";
    let noon = (12 * 3_600_000_000_i64).to_be_bytes();
    let messages = [parse("", sql, &[]), bind("", "", true, &[Some(&noon)]), execute("", 0), sync()];
    crate::loading::assert_says(raw.exchange(&messages, b'Z').concat(), &["n2"]);
    let zoned = sql.replace("at > $1", "at::timestamptz > $1");
    assert_eq!(service.connect(0).unwrap().parameter_types(&zoned).unwrap(), Some(vec![1114]));
}

#[test]
fn a_sweep_takes_the_fraction_that_it_has_described() {
    let service = bench::Service::start(crate::WHATIF, 1).unwrap();
    let mut raw = Raw::connect(&service.addresses()[0]);
    raw.exchange(&[query("CREATE TABLE t AS SELECT 100.0 AS fee")], b'Z');
    let twentieth = [1_i16, -1, 0, 2, 500].map(i16::to_be_bytes).concat();
    for sql in [
        "WHAT IF (DELETE FROM t WHERE fee < $1) SWEEP $f IN (1, 0.9) SELECT 'n' || (fee * ($f + $1))::int FROM t",
        "WHAT IF (DELETE FROM t WHERE fee < $1; UPDATE t SET fee = fee * ($f + $1)) SWEEP $f IN (1, 0.9) SELECT 'n' || fee::int FROM t",
        "SWEEP $f IN (1, 0.9) SELECT 'n' || (fee * ($f + $1))::int FROM t",
        "WHAT IF (UPDATE t SET fee = fee * ($f + $1)) SWEEP $f IN (0.9, 1) SELECT 'n' || fee::int FROM t",
    ] {
        raw.exchange(&[parse("", sql, &[]), sync()], b'Z');
        for (is_binary, value) in [(true, &twentieth[..]), (false, b"0.05")] {
            let messages = [bind("", "", is_binary, &[Some(value)]), execute("", 0), sync()];
            crate::loading::assert_says(raw.exchange(&messages, b'Z').concat(), &["n105", "n95"]);
        }
    }
    raw.exchange(&[parse("", "SWEEP $f IN (1, 0.9) SELECT 'n' || $1 / (2::bigint * $f) || '!'", &[]), sync()], b'Z');
    let messages =
        [bind("", "", true, &[Some(&twentieth)]), bind("", "", false, &[Some(b"5000000001")]), execute("", 0), sync()];
    crate::loading::assert_says(raw.exchange(&messages, b'Z').concat(), &["n2500000000.50000000!"]);
    raw.exchange(&[parse("", "SWEEP $f IN (0.9, 1) SELECT 'n' || $1 * $f || '!'", &[]), sync()], b'Z');
    crate::loading::assert_says(raw.exchange(&messages, b'Z').concat(), &["n4500000000.9!", "n5000000001!"]);
}

#[test]
fn a_sweeps_parameter_has_its_described_type_at_every_point() {
    const NUMERIC: u32 = 1700;
    let service = bench::Service::start(crate::WHATIF, 1).unwrap();
    let mut raw = Raw::connect(&service.addresses()[0]);
    raw.exchange(&[query("CREATE TABLE t AS SELECT 0.0 AS fee")], b'Z');
    let five = [1_i16, 0, 0, 0, 5].map(i16::to_be_bytes).concat();
    for (sql, half) in [
        ("SWEEP $f IN (1.5, 2) SELECT 'n' || ($1 / $f)::numeric(2,1) || '!'", "n2.5!"),
        ("SWEEP $f IN (2, 1.5) SELECT 'n' || ($1 / $f)::numeric(2,1) || '!'", "n2.5!"),
        (
            "WHAT IF (UPDATE t SET fee = $1 / $f) SWEEP $f IN (2, 1.5) SELECT 'n' || fee::numeric(2,1) || '!' FROM t",
            "n2.5!",
        ),
        ("SWEEP $f IN (2, 1) SELECT 'n' || ($1 / $f)::numeric(2,1) || '!'", "n2.0!"),
    ] {
        let is_numeric = service.connect(0).unwrap().parameter_types(sql).unwrap() == Some(vec![NUMERIC]);
        assert_eq!(is_numeric, half == "n2.5!", "{sql}");
        let values = [(false, &b"5"[..]), (true, if is_numeric { &five } else { &[0, 0, 0, 5] })];
        // One that has a name is described before it is given its values.
        for (name, (is_binary, value)) in ["", "named"].into_iter().cartesian_product(values) {
            let running = [bind("", name, is_binary, &[Some(value)]), execute("", 0), sync()];
            let replies = raw.exchange(&[&[close('S', name), parse(name, sql, &[])], &running[..]].concat(), b'Z');
            crate::loading::assert_says(replies.concat(), &[half]);
        }
    }
}
