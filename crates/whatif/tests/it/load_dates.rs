//! Dates such as 01/04/2026, and `DateStyle`.

use std::net::TcpStream;

use crate::loading::{Loading, assert_says};
use crate::raw::{Raw, bind, execute, packet, parse, sync};

#[test]
fn what_a_driver_sends_unasked_declares_no_order() {
    const DATE: u32 = 1082;
    let mut node = Loading::start("day date");
    node.write("file", "01/04/2026\n");
    let copy = format!("COPY t FROM '{}/import/file'", node.service.folder().display());
    for (parameters, rows) in [
        ("DateStyle\0ISO", "2026-01-05"),
        ("datestyle\0ISO, MDY", "2026-01-05"),
        ("options\0-cDateStyle=MDY", "2026-01-04 2026-01-05"),
        ("datestyle\0ISO, MDY\0options\0-cDateStyle=DMY", "2026-04-01 2026-05-01"),
    ] {
        node.run("TRUNCATE t");
        let mut raw = Raw { stream: TcpStream::connect(&node.service.addresses()[0]).unwrap(), key: vec![] };
        raw.exchange(&[packet(format!("\0\x03\0\0user\0whatif\0{parameters}\0\0").as_bytes())], b'Z');
        raw.exchange(&[crate::raw::query(&copy)], b'Z');
        let insert = parse("", "INSERT INTO t VALUES ($1)", &[DATE]);
        raw.exchange(&[insert, bind("", "", false, &[Some(b"01/05/2026")]), execute("", 0), sync()], b'Z');
        assert_eq!(node.run("TABLE t"), rows, "{parameters}");
    }
}

#[test]
fn a_load_waits_to_be_told_which_comes_first() {
    let mut node = Loading::start("day date, at timestamp");
    node.write("at=01.04.2026/file", "1.4.2026\n");
    node.write("file", "01/04/2026,1-4-26 00:00\n");
    for copy in ["FROM '~/file' CSV", "(day) FROM '~/at=01.04.2026' CSV"] {
        node.run("RESET DateStyle; SET DateStyle = ISO");
        assert_says(node.copy(copy), &["22007", "DateStyle"]);
        node.run("SET DateStyle = 'ISO, MDY'");
        assert_eq!(node.copy(copy), "2026-01-04|2026-01-04 00:00:00");
        node.run("SET DateStyle = ISO, DMY; SET DateStyle = ISO");
        assert_eq!(node.copy(copy), "2026-04-01|2026-04-01 00:00:00");
    }
    node.run("RESET DateStyle");
    assert_eq!(node.load("04/13/2026,1 Apr 2026\n", "FORMAT csv"), "2026-04-13|2026-04-01 00:00:00");
    assert_says(node.load("13/04/2026,\n", "FORMAT csv"), &["DateStyle"]);
}

#[test]
fn with_the_day_first_no_text_of_the_session_is_read_otherwise() {
    let mut node = Loading::start("day date, written text");
    node.run("CREATE VIEW old AS SELECT date '01/04/2026' AS fixed, written::date AS computed FROM t");
    node.run("SET DateStyle = DMY; INSERT INTO t VALUES ('01/04/2026', '01/04/2026')");
    assert_eq!(node.run("SELECT * FROM t WHERE day = ANY ('{1.4.2026}')"), "2026-04-01|01/04/2026");
    let bound = node.client.run_bound("SELECT $1::date", &[Some("01/04/2026".into())]).unwrap().unwrap();
    assert_eq!(bound.scalar(), Some("2026-04-01"));
    assert_eq!(node.run("SELECT fixed FROM old"), "2026-01-04");
    assert_eq!(node.run("SELECT to_date('01/04/2026', 'DD/MM/YYYY') FROM old"), "2026-04-01");
    node.run("CREATE VIEW texts AS SELECT written FROM t; CREATE CAPTURE n AS SELECT count(*) FROM t ALLOW (ALL)");
    assert_eq!(node.run("SELECT CAST('2026-04-01' AS date), 'x' AS date FROM old"), "2026-04-01|x");
    assert_eq!(node.run("SELECT fixed + interval '1 day' AS date FROM old"), "2026-01-05 00:00:00");
    let statements = Some("DELETE FROM t WHERE written::date < day".into());
    let bound = node.client.run_bound("SELECT * FROM what_if('n', $1)", &[statements]).unwrap();
    assert_eq!(bound.unwrap_err().code, "0A000");
    for sql in [
        "TABLE old",
        "SELECT written::date FROM t",
        "SELECT CAST(written || ' 12:00' AS timestamp) FROM texts",
        "SELECT '01/04'\n'/2026'::date FROM texts",
        "SELECT to_date('01/04/2026'::date::text, 'YYYY-MM-DD') FROM texts",
        "CREATE TABLE u AS SELECT '01/04' AS day; ALTER TABLE u ALTER day TYPE date USING CAST(day || '/2026' AS date)",
        "SELECT * FROM what_if('n', $$DELETE FROM t WHERE day = '01,04,2026'$$)",
        r"SELECT * FROM old WHERE fixed = ANY ('{01\/04\/2026}')",
        "SELECT to_timestamp('01/04/2026' - fixed) FROM old",
        "SELECT date(1 || substr(written, 3)) FROM texts",
        "SELECT * FROM old WHERE fixed = '01/04/2026'",
        "CREATE VIEW new AS SELECT date '01/04/2026'",
        "CREATE VIEW new AS SELECT CAST(written AS timestamp) FROM t; TABLE new",
        "CREATE TABLE u (day date DEFAULT '01/04/2026')",
        "CREATE TABLE u AS SELECT written AS day FROM t; ALTER TABLE u ALTER day TYPE date USING day::date",
        "CREATE SCENARIO s AS (DELETE FROM t WHERE day < '01/04/2026')",
        "CREATE SCENARIO s AS (DELETE FROM t WHERE day < written::date); TABLE s.n",
        "CREATE CAPTURE c AS SELECT count(*) FROM t WHERE day < '01/04/2026' ALLOW (DELETE FROM t)",
    ] {
        assert_says(node.run(sql), &["0A000", "DateStyle DMY"]);
    }
}

#[test]
fn with_the_day_first_the_types_decide_what_is_a_date() {
    let mut node = Loading::start("day date, written text");
    node.run("INSERT INTO t VALUES ('2026-01-04', '01/04/2026')");
    node.run("CREATE VIEW old AS SELECT written, date '01/04/2026' AS fixed, day::text::date AS computed FROM t");
    node.run("CREATE CAPTURE n AS SELECT count(*) FROM t WHERE day <= '01/04/2026' ALLOW (ALL)");
    node.run("CREATE VIEW asked AS SELECT * FROM what_if('n', $$DELETE FROM t WHERE day = '01/04/2026'$$)");
    node.run("CREATE VIEW swept AS SELECT * FROM (SWEEP $d IN ('01/04/2026') SELECT day = $d FROM t) q");
    node.run("CREATE VIEW counted AS SELECT computed, count(*) FROM old GROUP BY 1");
    node.run(
        "CREATE SCENARIO q AS (DELETE FROM t WHERE day IN (SELECT * FROM (WHAT IF () SELECT date '01/04/2026') q))",
    );
    node.run("CREATE SCENARIO s AS (DELETE FROM t WHERE day = $d); SET DateStyle = DMY");
    for (sql, rows) in [
        (
            "SELECT '1.2.3', computed::timestamp::date, fixed AS date FROM old WHERE written = '01/04/2026'",
            "1.2.3|2026-01-04|2026-01-04",
        ),
        ("TABLE asked", "0"),
        ("TABLE swept", "01/04/2026|t"),
        ("TABLE q.n", "0"),
        ("SELECT computed FROM (WHAT IF (DELETE FROM t) COMPARE TABLE counted) c", "2026-01-04"),
        ("ALTER CAPTURE n ALLOW (WHY NOT EXCEPT (day <= '01/04/2026')); TABLE n", "1"),
        ("SELECT * FROM (WHAT IF (DELETE FROM t WHERE day IN (SELECT computed FROM old)) TABLE n) q", "0"),
        ("WHAT IF (SCENARIO s) SWEEP $d IN ('2026-01-04') SELECT count FROM n", "2026-01-04|0"),
        ("CREATE VIEW newer AS SELECT fixed::timestamp FROM old; TABLE newer", "2026-01-04 00:00:00"),
        ("CREATE CAPTURE c AS SELECT max(computed) FROM old; REFRESH CAPTURE c; TABLE c", "2026-01-04"),
        ("ALTER CAPTURE n ALLOW (DELETE FROM t WHERE day > '2026-01-01'); PURGE TABLE t; TABLE n", "1"),
        ("CREATE SCENARIO u AS (DELETE FROM t WHERE day = to_date('04/01/2026', 'DD/MM/YYYY')); TABLE u.n", "0"),
        ("SELECT '1.2.3' FROM pg_database LIMIT 1", "1.2.3"),
    ] {
        assert_eq!(node.run(sql), rows, "{sql}");
    }
    for sql in [
        "SELECT CAST(written || ' ' || interval '8 hours' AS timestamp) FROM old",
        r"SELECT * FROM old WHERE fixed = ANY ('{01\,04\,2026}')",
        "SELECT to_date('01/04/2026' AT TIME ZONE ('UTC') || '', 'YYYY-MM-DD') FROM old",
        "SELECT * FROM old, what_if('n', $$DELETE FROM t WHERE day = '01/04/2026'$$)",
        "SELECT * FROM old, sources('c', 't', $$max = '01/04/2026'$$)",
        "SELECT * FROM old, (SWEEP $d IN (date '01/04/2026') SELECT $d + 1 FROM n) q",
        "WHAT IF (SCENARIO s) SWEEP $d IN ('2026-01-01', '01/04/2026') SELECT count FROM n",
        "SWEEP $d IN ('2026-01-01', '01/04/2026') SELECT count(*) FROM old, n WHERE fixed = $d",
        "SWEEP $d IN (VALUES ('01/04/2026')) SELECT count(*) FROM old, n WHERE fixed = $d::date",
        r#"SELECT * FROM old, (SELECT date '01/04/2026') "stored SQL""#,
        "CREATE VIEW v AS SELECT fixed < '01/04/2026' FROM old",
        "CREATE CAPTURE d AS SELECT max(fixed) FROM old ALLOW (DELETE FROM t WHERE day > '01/04/2026')",
        "ALTER CAPTURE n ALLOW (DELETE FROM t WHERE day > '01/04/2026')",
        "ALTER TABLE t ALTER day SET DEFAULT '01/04/2026'",
        "ALTER TABLE t ADD later date DEFAULT CAST('01/04/' || '2026 ' || interval '1 hour' AS date)",
        "CREATE SCENARIO v AS (UPDATE t SET day = CAST(written || ' ' || interval '8 hours' AS timestamp)); TABLE v.n",
        "CREATE SCENARIO w AS (DELETE FROM t WHERE day = ANY (ARRAY[written]::date[])); TABLE w.n",
        "CREATE SCENARIO x AS (DELETE FROM t USING what_if('n', $$DELETE FROM t WHERE day = '01/04/2026'$$) q); RESET DateStyle; TABLE x.n",
        "SELECT ('01/04/' || '2026')::date FROM pg_database",
        "SELECT current_date = ANY ('{01/04/2026}') FROM pg_database",
    ] {
        let outcome = node.run(sql);
        assert!(outcome.contains("0A000") && outcome.contains("DateStyle DMY"), "{sql}: {outcome}");
    }
}

#[test]
fn with_the_day_first_a_scenario_is_checked_over_the_captures_behind_a_view() {
    let mut node = Loading::start("day date");
    node.run(
        "INSERT INTO t VALUES ('2026-01-04'); CREATE VIEW late AS SELECT day::text::date FROM t WHERE day IS NOT NULL",
    );
    node.run("CREATE CAPTURE c AS SELECT count(day) * $k AS n FROM t ALLOW (ALL; SET $k integer DEFAULT 1)");
    node.run("CREATE VIEW v AS SELECT date '01/04/2026', n FROM c");
    node.run("CREATE VIEW q AS SELECT * FROM (WHAT IF () TABLE v) q; SET DateStyle = DMY");
    let pinned = "CREATE CAPTURE d AS TABLE late ALLOW (WHY NOT EXCEPT (day IS NOT NULL)); TABLE d";
    assert_eq!(node.run(pinned), "2026-01-04");
    for change in ["DROP VIEW late; ALTER TABLE t ALTER day TYPE text", "DROP TABLE t"] {
        node.client.execute(change).unwrap();
        for view in ["v", "q"] {
            assert_eq!(node.run(&format!("WHAT IF (SET $k = 2) SELECT n FROM {view}")), "2");
            assert_eq!(node.run(&format!("SWEEP $k IN (3) SELECT n FROM {view}")), "3|3");
            let without = |day| format!("WHAT IF (DELETE FROM t WHERE day = '{day}') SELECT n FROM {view}");
            assert_eq!(node.run(&without("2026-01-04")), "0");
            assert_says(node.run(&without("01/04/2026")), &["0A000", "DateStyle DMY"]);
        }
    }
}

#[test]
fn with_the_day_first_no_part_of_a_sweeps_text_becomes_a_date() {
    let mut node = Loading::start("day date");
    node.run("INSERT INTO t VALUES ('2026-04-01'); CREATE CAPTURE c AS SELECT count(*) FROM t ALLOW (ALL)");
    for day in ["(SELECT $d)::date", "split_part($d, ' to ', 1)::date"] {
        node.run(&format!("RESET DateStyle; CREATE OR REPLACE SCENARIO s AS (DELETE FROM t WHERE day = {day})"));
        node.run("SET DateStyle = DMY");
        let sweep = |text| format!("WHAT IF (SCENARIO s) SWEEP $d IN (VALUES ('{text}')) TABLE c");
        assert_eq!(node.run(&sweep("2026-04-01")), "2026-04-01|0");
        let ambiguous = if day.starts_with("split_part") { "01/04/2026 to 02/04/2026" } else { "01/04/2026" };
        assert_says(node.run(&sweep(ambiguous)), &["0A000", "DateStyle DMY"]);
        let listed = |text| {
            format!("WHAT IF (SCENARIO s) SWEEP $d IN ('{text}'), $q IN ('Q2') SELECT count, $q AS label FROM c")
        };
        assert_eq!(node.run(&listed("2026-04-01")), "2026-04-01|Q2|0|Q2");
        assert_eq!(node.run(&listed("2026-04-01").replace("Q2", "18-25")), "2026-04-01|18-25|0|18-25");
        assert_says(node.run(&listed(ambiguous)), &["0A000", "DateStyle DMY"]);
        assert_eq!(node.run(&listed("2026-04-01").replace("Q2", "01/04/2026")), "2026-04-01|01/04/2026|0|01/04/2026");
        if !day.starts_with("split_part") {
            for sql in [sweep("01/04/2026 to 02/04/2026"), listed("01/04/2026 to 02/04/2026")] {
                assert_says(node.run(&sql), &["22007"]);
            }
        }
    }
}

#[test]
fn with_the_day_first_no_parameter_of_a_capture_is_read_otherwise() {
    let mut node = Loading::start("day date");
    node.run("INSERT INTO t VALUES ('2026-04-01')");
    node.run(
        "CREATE CAPTURE c AS SELECT max(d::date) AS day, max($label) AS label FROM (SELECT $d FROM t UNION ALL SELECT NULL) s (d)
         ALLOW (SET $d text DEFAULT '2026-01-01'; SET $label text DEFAULT '')",
    );
    node.run("CREATE VIEW v AS SELECT day FROM what_if('c', $$SET $d = '01/04/2026'$$)");
    node.run(
        "CREATE SCENARIO s AS (SET $d = '01/04/2026'); CREATE SCENARIO swept AS (SET $d = $x); SET DateStyle = DMY",
    );
    assert_eq!(node.run("WHAT IF (SET $d = '2026-04-01'; SET $label = '1.2.3') TABLE c"), "2026-04-01|1.2.3");
    for sql in [
        "TABLE v",
        "SELECT day FROM s.c",
        "WHAT IF (SCENARIO s) SELECT day FROM c",
        "WHAT IF (SET $d = '01/04/2026') TABLE c",
        "WHAT IF (SET $d = (SELECT '01/04/2026')) TABLE c",
        "WHAT IF (SET $d = '01/04/2026') SELECT * FROM v, (WHAT IF () TABLE c) q",
        "SELECT * FROM v, what_if('c', $$SET $d = '02/04/2026'$$)",
        "SWEEP $d IN (VALUES ('2026-01-01'), ('01/04/2026')) TABLE c",
        "WHAT IF (SCENARIO swept) SWEEP $x IN (VALUES ('01/04/2026')) TABLE c",
    ] {
        let outcome = node.run(sql);
        assert!(outcome.contains("0A000") && outcome.contains("DateStyle DMY"), "{sql}: {outcome}");
    }
}

#[test]
fn with_the_day_first_a_cast_refuses_an_ambiguous_value_wherever_it_is_written() {
    let mut node = Loading::start("written text, version text");
    node.run("INSERT INTO t VALUES ('2026-04-01', '1.2.3'); CREATE VIEW v AS SELECT written::date AS day FROM t");
    node.run(
        "CREATE CAPTURE c AS SELECT max(written)::date AS day, count(*) FILTER (WHERE version = $v) AS n FROM t
         ALLOW (ALL; WHY NOT; SET $v text DEFAULT '')",
    );
    node.run("CREATE CAPTURE p AS SELECT $d::date AS day FROM t ALLOW (SET $d text DEFAULT '2026-01-01')");
    node.run("CREATE SCENARIO s AS (DELETE FROM t WHERE written::date = ($x || '.2026')::date); SET DateStyle = DMY");
    node.run("CREATE CAPTURE own AS TABLE v ALLOW (ALL)");
    for sql in ["TABLE v", "TABLE own", "SELECT written::date FROM t", "REFRESH CAPTURE c; SELECT day FROM c"] {
        assert_eq!(node.run(sql), "2026-04-01", "{sql}");
    }
    assert_eq!(node.run("WHAT IF (SET $v = '1.2.3') TABLE c"), "2026-04-01|1");
    assert_eq!(node.run("WHAT IF (SCENARIO s) SWEEP $x IN ('04.04') SELECT count(*) FROM t"), "04.04|1");
    let change = "UPDATE t SET written = '01/04/2026'";
    for sql in [
        "WHAT IF (SCENARIO s) SWEEP $x IN ('01.04') TABLE c",
        "WHAT IF (SET $d = (SELECT '01/04/2026')) SELECT p.day FROM p, v",
        "WHAT IF (DELETE FROM t; INSERT INTO t VALUES ('01/04/2026')) TABLE c",
        "WHAT IF (UPDATE t SET written = $w) SWEEP $w IN ('2026-01-01', '2026-01-02', '01/04/2026') TABLE c",
        &format!("WHAT IF ({change}) TABLE c"),
        &format!("WHAT IF ({change}) TABLE own"),
        &format!("SELECT * FROM why_not('c', $$day = '2026-01-04'$$, $${change}$$)"),
        &format!("{change}; COMMIT; TABLE v"),
        "REFRESH CAPTURE c",
        "RESET DateStyle; REFRESH CAPTURE own; TABLE own",
    ] {
        let outcome = node.run(sql);
        assert!(outcome.contains("0A000") && outcome.contains("DateStyle DMY"), "{sql}: {outcome}");
    }
}

#[test]
fn a_capture_and_a_scenario_keep_their_meaning() {
    let mut node = Loading::start("day date");
    node.run("INSERT INTO t VALUES ('2026-01-01'), ('2026-01-03'), ('2026-02-15')");
    node.run("CREATE CAPTURE c AS SELECT count(*) FROM t WHERE day < '01/04/2026' ALLOW (DELETE FROM t BY (day))");
    node.run("CREATE SCENARIO s AS (DELETE FROM t WHERE day < '01/02/2026')");
    assert_eq!(node.run("SET DateStyle = DMY; REFRESH CAPTURE c; TABLE c"), "2");
    assert_eq!(node.run("WHAT IF (SCENARIO s) TABLE c"), "1");
    assert_eq!(node.run("WHAT IF (SCENARIO s) SELECT count(*) FROM t"), "2");
    assert_eq!(node.run("TABLE s.c"), "1");
}

#[test]
fn a_folder_with_a_midnight_of_elsewhere_gives_no_date() {
    let mut node = Loading::start("n int, day date");
    node.write("paris/day=2026-03-31%2022%3A00%3A00.000000Z/file", "1\n");
    node.write("utc/day=2026-04-01%2000%3A00%3A00.000000Z/file", "1\n");
    assert_says(node.copy("(n) FROM '~/paris'"), &["22007", "timestamptz"]);
    assert_eq!(node.copy("(n) FROM '~/utc'"), "1|2026-04-01");
}
