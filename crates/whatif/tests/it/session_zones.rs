//! A session's time zone, held to PostgreSQL, above all on the days when clocks change.

use anyhow::Result;
use bench::random::Random;
use bench::{Connection, Service};
use itertools::Itertools;
use oracle::Oracle;

use crate::WHATIF;
use crate::loading::{Loading, assert_says};

/// Each with days on which its clocks changed: by an hour or a half, at midnight, by a whole day, or from the sun's time.
const ZONES: [(&str, &[&str]); 11] = [
    ("'Europe/Paris'", &["2023-03-26", "2023-10-29", "1911-03-11"]),
    ("'america/new_york'", &["2023-03-12", "2023-11-05", "1883-11-18"]),
    ("'America/Sao_Paulo'", &["2017-10-15", "2018-02-18"]),
    ("'America/Havana'", &["2019-03-10", "2019-11-03"]),
    ("'Australia/Lord_Howe'", &["2023-04-02", "2023-10-01"]),
    ("'Pacific/Apia'", &["2011-12-30", "2012-04-01"]),
    ("'Asia/Kathmandu'", &["1986-01-01"]),
    ("'Japan'", &["2024-03-01"]),
    ("'GMT-05:30'", &["2024-01-01"]),
    ("-9.5", &["2024-12-31"]),
    ("'UTC'", &["2023-03-26"]),
];
const SPANS: [&str; 8] =
    ["1 day", "-1 day", "24 hours", "1 month", "-1 month 1 day", "1 day 30 minutes", "7 days", "1 year -2 hours"];
const UNITS: [&str; 7] = ["minute", "hour", "day", "week", "month", "quarter", "year"];
const FIELDS: [&str; 8] = ["minute", "hour", "day", "dow", "week", "month", "year", "epoch"];

/// Draws SQL over `t (id, at timestamptz, clock timestamp, day date, written text)`.
struct Draw {
    random: Random,
    days: &'static [&'static str],
}

impl Draw {
    /// One of the forms, with each `{letter}` filled in.
    fn of(&mut self, forms: &[&str], depth: usize) -> String {
        let mut parts = self.random.pick(forms).split(['{', '}']);
        let mut sql = parts.next().unwrap().to_owned();
        for (kind, after) in parts.tuples() {
            sql += &(self.part(kind, depth) + after);
        }
        sql
    }

    fn part(&mut self, kind: &str, depth: usize) -> String {
        let (leaves, calls): (&[&str], &[&str]) = match kind {
            "text" => {
                let (hour, minute) = (*self.random.pick(&[0, 0, 1, 2, 2, 3, 12, 23]), self.random.pick(&[0, 15, 30]));
                return format!("{} {hour:02}:{minute:02}", self.random.pick(self.days));
            }
            "date" => return self.random.pick(self.days).to_string(),
            "span" => (&SPANS, &[]),
            "unit" => (&UNITS, &[]),
            "field" => (&FIELDS, &[]),
            "op" => (&["<", "<=", "=", "<>", ">=", "IS DISTINCT FROM"], &[]),
            "instant" => (
                &["at", "at", "TIMESTAMPTZ '{text}'", "TIMESTAMPTZ '{text}+03'", "written::timestamptz"],
                &[
                    "({moment})::timestamptz",
                    "({instant} + interval '{span}')",
                    "({instant} - (id % 3) * interval '{span}')",
                    "date_trunc('{unit}', {instant})",
                    "date_trunc('{unit}', {day})",
                    "date_bin('5 hours', {instant}, {moment})",
                    "({clock} AT TIME ZONE 'Asia/Tokyo')",
                    "({clock} AT TIME ZONE 'UTC')",
                    "to_timestamp(written, 'YYYY-MM-DD HH24:MI')",
                    "greatest({instant}, {moment})",
                    "CASE WHEN id % 2 = 0 THEN {instant} ELSE {moment} END",
                    "nullif({instant}, {moment})",
                ],
            ),
            "clock" => (
                &["clock", "TIMESTAMP '{text}'"],
                &[
                    "({instant})::timestamp",
                    "({instant} AT TIME ZONE 'UTC')",
                    "({day} AT TIME ZONE 'Asia/Tokyo')",
                    "nullif({clock}, {instant})",
                ],
            ),
            "day" => (&["day", "DATE '{date}'"], &["({instant})::date", "date({instant})"]),
            "moment" => (&["{instant}", "{clock}", "{day}"], &[]),
            "test" => (
                &["{instant} {op} {moment}", "{moment} {op} {instant}", "{instant} {op} '{text}'"],
                &[
                    "{moment} BETWEEN {instant} AND {moment}",
                    "{moment} IN ({instant}, {moment}, '{text}')",
                    "{instant} IN (DATE '{date}', TIMESTAMP '{text}')",
                    "{instant} = ANY (ARRAY[{day}, {clock}])",
                    "{instant} IN (SELECT {day} FROM t)",
                    "({instant}, id) < ({moment}, 9)",
                ],
            ),
            "value" => (
                &["{instant}", "{clock}", "{day}", "({test})"],
                &[
                    "{moment}",
                    "extract({field} FROM {instant})",
                    "date_part('{field}', {instant})",
                    "to_char({moment}, 'YYYY-MM-DD HH24:MI Dy')",
                    "({instant})::text",
                    "({instant})::time",
                    "concat({moment}, '/', {instant})",
                    "('at ' || {instant})",
                    "age({moment}, {moment})::text",
                    "({instant} - {moment})::text",
                ],
            ),
            other => panic!("nothing is drawn for {other}"),
        };
        let is_leaf = depth == 0 || calls.is_empty() || self.random.chance(30);
        if is_leaf {
            self.of(leaves, depth.saturating_sub(usize::from(kind == "value")))
        } else {
            self.of(calls, depth - 1)
        }
    }

    fn query(&mut self) -> String {
        self.of(
            &[
                "SELECT id, {value} AS a, {value} AS b FROM t",
                "SELECT id, {value} AS a FROM t WHERE {test}",
                "SELECT {value} AS a, sum(id) AS b FROM t GROUP BY 1",
                "SELECT {day} AS a, count(*) AS b, max({instant}) AS c FROM t WHERE {test} GROUP BY 1",
                "SELECT {instant} AS a FROM t UNION SELECT {moment} FROM t",
                "SELECT a, count(*) AS b FROM (SELECT {moment} AS a FROM t) l JOIN (SELECT {instant} AS a FROM t) r USING (a) GROUP BY 1",
                "SELECT id, g FROM t, generate_series({instant}, at + interval '3 days', '1 day') g WHERE g > at - interval '3 days' AND g < at + interval '9 days' AND id < 3",
                "SELECT id, sum(id) OVER (ORDER BY at RANGE BETWEEN '1 day' PRECEDING AND '1 hour' FOLLOWING) AS a FROM t",
            ],
            3,
        )
    }

    fn change(&mut self) -> String {
        let forms = [
            "UPDATE t SET at = {moment} WHERE {test}",
            "UPDATE t SET clock = {moment}, day = {moment} WHERE id % 2 = 0",
            "UPDATE t SET at = at + interval '{span}'",
            "DELETE FROM t WHERE {test}",
            "INSERT INTO t VALUES (99, '{text}', TIMESTAMPTZ '{text}+00', TIMESTAMPTZ '{text}+00', '{text}')",
        ];
        self.of(&forms, 2)
    }
}

/// The sorted rows, or the error's code.
fn outcome(connection: &mut Connection, sql: &str) -> Result<Vec<Vec<Option<String>>>, String> {
    let answer = connection.run(sql).unwrap().map_err(|failure| failure.to_string())?;
    Ok(answer.rows.into_iter().sorted().collect())
}

struct Both {
    ours: Connection,
    theirs: Connection,
    /// What both have been told since the round began.
    said: Vec<String>,
}

impl Both {
    #[track_caller]
    fn agree(&mut self, ours: &str, theirs: &str) {
        let expected = outcome(&mut self.theirs, theirs).unwrap_or_else(|error| panic!("{theirs}: {error}"));
        assert_eq!(outcome(&mut self.ours, ours), Ok(expected), "{}\n{ours}\n{theirs}", self.said.join(";\n"));
    }

    #[track_caller]
    fn run(&mut self, sql: &str) {
        self.agree(sql, sql);
        self.said.push(sql.to_owned());
    }
}

#[test]
fn random_statements_in_any_zone_are_answered_as_postgresql_does() -> Result<()> {
    let (service, oracle) = (Service::start(WHATIF, 1)?, Oracle::start()?);
    let mut both = Both { ours: service.connect(0)?, theirs: Connection::to_oracle(&oracle)?, said: vec![] };
    // Its merge join takes timestamps and their instants to have one order, and so loses rows where the clocks skip an hour.
    both.theirs.execute("SET enable_mergejoin = off")?;
    for seed in oracle::seeds(0..22) {
        let (zone, days) = ZONES[seed as usize % ZONES.len()];
        let mut draw = Draw { random: Random::new(seed), days };
        let other = draw.random.pick(&ZONES).0;
        both.said = vec![format!("-- seed {seed}")];
        both.run(&format!("SET TIME ZONE {zone}; SHOW TimeZone"));
        both.run(&draw.of(
            &["CREATE TABLE t (id integer, at timestamptz DEFAULT '{text}', clock timestamp, day date, written text)"],
            0,
        ));
        let rows = (1..=12)
            .map(|id| draw.of(&[&format!("({id}, '{{text}}', '{{text}}', '{{date}}', '{{text}}')")], 0))
            .join(", ");
        both.run(&format!("INSERT INTO t VALUES {rows}; INSERT INTO t (id) VALUES (13)"));
        both.run("INSERT INTO t SELECT id + 20, at - (id % 4) * interval '1 hour' - (id % 2) * interval '24 hours', at, at, written FROM t");
        let line = draw.of(&["40,{text},{text},{date},{text}\n41,{text}:00,,,\n"], 0);
        for server in [&mut both.ours, &mut both.theirs] {
            server.copy("t", line.as_bytes())?.unwrap();
        }
        both.run("TABLE t");
        for _ in 0..20 {
            let query = draw.query();
            both.agree(&query, &query);
        }
        let bound = [Some(draw.part("text", 0))];
        let [ours, theirs] = [&mut both.ours, &mut both.theirs]
            .map(|server| server.run_bound("SELECT count(*) FROM t WHERE at < $1", &bound).unwrap().unwrap().rows);
        assert_eq!(ours, theirs, "{bound:?} in {zone}");

        // A view keeps only its literals, and a capture its whole zone. A scenario's statements are the asker's.
        let query = draw.query();
        both.run(&format!("CREATE VIEW v AS {query}"));
        both.ours.execute(&format!("CREATE OR REPLACE CAPTURE c AS {query} ALLOW (ALL)"))?;
        both.run(&format!("SET TIME ZONE {other}"));
        both.run("TABLE v");
        let rerun = |change: &str| {
            format!(
                "BEGIN; {change}; SET LOCAL TIME ZONE {zone}; CREATE TEMPORARY TABLE r AS {query};
                 SET LOCAL TIME ZONE {other}; TABLE r"
            )
        };
        for _ in 0..4 {
            let change = draw.change();
            both.agree(&format!("WHAT IF ({change}) TABLE c"), &rerun(&change));
            both.theirs.execute("ROLLBACK")?;
        }
        both.run(&draw.change());
        both.agree("REFRESH CAPTURE c; TABLE c", &rerun("SELECT"));
        both.theirs.execute("ROLLBACK")?;
        both.run("DROP VIEW v");
        both.run("ALTER TABLE t ALTER clock TYPE timestamptz, ALTER at TYPE timestamp; INSERT INTO t (id) VALUES (50); TABLE t");
        both.run("DROP TABLE t");
    }
    Ok(())
}

#[test]
fn the_present_and_the_setting_are_as_in_postgresql() -> Result<()> {
    let (service, oracle) = (Service::start(WHATIF, 1)?, Oracle::start()?);
    let mut both = Both { ours: service.connect(0)?, theirs: Connection::to_oracle(&oracle)?, said: vec![] };
    for zone in [
        "'Pacific/Kiritimati'",
        "-12",
        "+14",
        "INTERVAL '-03:30' HOUR TO MINUTE",
        "'+05:45'",
        "'utc+3'",
        "CET",
        "LOCAL",
    ] {
        both.run(&format!("SET TIME ZONE {zone}; SELECT TIMESTAMPTZ '2026-07-01 00:00+00'"));
        both.run("SELECT current_date = now()::date, localtimestamp - (now() AT TIME ZONE 'UTC'), age(current_date)");
        both.run("SELECT (TIMESTAMPTZ '2026-01-31 11:30+00')::date, TIMESTAMPTZ '2026-02-01' FROM pg_database LIMIT 1");
    }
    both.run("SET timezone = 'Asia/Tokyo'; BEGIN; SET LOCAL timezone TO 'Europe/Paris'; COMMIT; SHOW timezone");
    both.run("SELECT set_config('TimeZone', 'America/Lima', false)");
    both.run("SELECT DATE '2026-02-01'::timestamptz");
    assert_eq!(both.ours.run("SET TIME ZONE 'Europe/Atlantis'")?.unwrap_err().code, "22023");
    Ok(())
}

/// Half past midnight on 1 February in Paris, and an hour before.
fn with_two_calls() -> Loading {
    let mut node = Loading::start("at timestamptz, fee integer");
    node.run(
        "INSERT INTO t VALUES ('2026-01-31 23:30+00', 1), ('2026-01-31 22:30+00', 10); SET TIME ZONE 'Europe/Paris'",
    );
    node
}

#[test]
fn a_capture_keeps_its_zone_whatever_is_done_to_it() {
    let mut node = with_two_calls();
    node.run("CREATE CAPTURE c AS SELECT at::date AS day, sum(fee) FROM t WHERE at >= '2026-02-01' GROUP BY 1 ALLOW (UPDATE t SET fee BY ())");
    node.run("SET TIME ZONE 'America/Lima'");
    for step in [
        "",
        "REFRESH CAPTURE c",
        "ALTER CAPTURE c ALLOW (DELETE FROM t; WHY NOT)",
        "PURGE TABLE t",
        "ALTER CAPTURE c REFRESH EVERY '1 hour'",
    ] {
        assert_eq!(node.run(&format!("{step}; TABLE c")), "2026-02-01|1", "{step}");
        assert_eq!(node.run("WHAT IF (UPDATE t SET at = at + interval '1 hour') TABLE c"), "2026-02-01|11", "{step}");
        assert_eq!(node.run("SELECT stale FROM whatif.captures"), "f", "{step}");
    }
    assert_eq!(node.run("CREATE CAPTURE d CLONE c; REFRESH CAPTURE d; TABLE d"), "2026-02-01|1");
    assert_eq!(node.run("SELECT at FROM sources('c', 't', $$day = '2026-02-01'$$)"), "2026-01-31 18:30:00-05");

    let relaxed = "SELECT relaxed_sql FROM why_not('c', $$day = '2026-01-31'$$)";
    let sql = node.run(relaxed);
    assert!(sql.starts_with("SET LOCAL TIME ZONE 'Europe/Paris'; "), "{sql}");
    assert_eq!(node.run(&sql), "2026-01-31|10 2026-02-01|1");
    let sql = node.run(&format!("SET TIME ZONE 'Europe/Paris'; {relaxed}"));
    assert_eq!(node.run(&format!("SELECT * FROM ({sql}) q")), "2026-01-31|10 2026-02-01|1");
}

#[test]
fn a_view_and_a_named_scenario_keep_what_their_literals_meant() {
    let mut node = with_two_calls();
    node.run("CREATE CAPTURE total AS SELECT sum(fee) FROM t ALLOW (ALL)");
    node.run("CREATE VIEW february AS SELECT fee, '2026-02-01' AS label FROM t WHERE at >= '2026-02-01'");
    node.run("CREATE VIEW asked AS SELECT * FROM what_if('total', $$DELETE FROM t WHERE at < '2026-02-01'$$)");
    node.run(
        "CREATE VIEW swept AS SELECT sum FROM (SWEEP $d IN ('2026-02-01') SELECT sum(fee) FROM t WHERE at >= $d) q",
    );
    node.run("CREATE SCENARIO s AS (DELETE FROM t WHERE at < '2026-02-01')");
    assert_eq!(
        node.run(
            "SWEEP $from IN (TIMESTAMPTZ '2026-02-01', '2026-01-31 23:00') SELECT sum(fee) FROM t WHERE at >= $from"
        ),
        "2026-01-31 23:00:00+01|11 2026-02-01 00:00:00+01|1"
    );
    node.run("RESET TIME ZONE; CREATE VIEW over AS SELECT fee FROM february, (SELECT FROM t WHERE at > '2026-01-31 23:00') q");
    for zone in ["UTC", "Asia/Tokyo", "Europe/Paris"] {
        assert_eq!(node.run(&format!("SET TIME ZONE '{zone}'; TABLE february")), "1|2026-02-01");
        for sql in [
            "TABLE over",
            "TABLE asked",
            "TABLE swept",
            "TABLE s.total",
            "REFRESH SCENARIO s; WHAT IF (SCENARIO s) SELECT sum(fee) FROM t",
        ] {
            assert_eq!(node.run(sql), "1", "{sql} in {zone}");
        }
    }
    node.run("SET TIME ZONE 'Asia/Tokyo'; CREATE CAPTURE c AS SELECT fee FROM february WHERE fee > 5 ALLOW (WHY NOT)");
    let explained = node.run("SELECT operators, relaxed_sql FROM why_not('c', 'fee = 1')");
    assert_says(explained, &["at >= '2026-01-31 23:00:00+00'", "'2026-02-01' AS label"]);
    assert_says(node.run("SELECT operators FROM why_not('c', 'fee = 10')"), &["at >= '2026-02-01'"]);
    node.run("CREATE CAPTURE p AS TABLE february ALLOW (WHY NOT EXCEPT (at >= '2026-02-01'))");
    assert_eq!(node.run("RESET TIME ZONE; REFRESH CAPTURE p; TABLE p"), "1|2026-02-01");
    assert_eq!(node.run("SELECT bool_or(stale) FROM whatif.captures"), "f");
}

#[test]
fn every_node_computes_in_the_zone_also_after_a_restart() -> Result<()> {
    let mut service = Service::start(WHATIF, 3)?;
    let query = "SELECT count(*) FROM t WHERE at::date = '2026-02-01'";
    service.connect(0)?.execute(&format!(
        "CREATE TABLE t (id integer, at timestamptz) DISTRIBUTED BY (id); SET TIME ZONE 'Asia/Tokyo';
         INSERT INTO t SELECT i, '2026-02-01 00:30' FROM generate_series(1, 200) i; CREATE CAPTURE c AS {query} ALLOW (ALL)"
    ))?;
    service.kill(1)?;
    service.restart(1)?;
    crate::cluster::await_health(&service, 1)?;
    let mut other = crate::governing::connect(&service, 1);
    for (sql, count) in [
        (query, "0"),
        ("WHAT IF (UPDATE t SET at = at - interval '1 hour' WHERE id <= 50) TABLE c", "150"),
        ("DELETE FROM t WHERE id <= 20; REFRESH CAPTURE c; TABLE c", "180"),
        (&format!("SET TIME ZONE 9; {query}"), "180"),
    ] {
        assert_eq!(other.execute(sql)?.scalar(), Some(count), "{sql}");
    }
    Ok(())
}

#[test]
fn files_are_read_and_written_in_the_zone() {
    let mut node = with_two_calls();
    node.run("COPY t TO '~/out.csv' CSV; COPY t TO '~/out.parquet' (FORMAT parquet)");
    node.run("COPY (SELECT TIMESTAMP '2026-02-01 00:30' AS at, 1 AS fee) TO '~/clocks.parquet' (FORMAT parquet)");
    node.run("CREATE TABLE lines (at text, fee text); COPY lines FROM '~/out.csv' CSV");
    let both = "2026-01-31 23:30:00+01|10 2026-02-01 00:30:00+01|1";
    assert_eq!(node.run("TABLE lines"), both);
    assert_eq!(node.copy("FROM '~/out.parquet' (FORMAT parquet)"), both);
    assert_eq!(node.copy("FROM '~/clocks.parquet' (FORMAT parquet)"), "2026-02-01 00:30:00+01|1");
    node.write("folders/at=2026-02-01/file", "1\n");
    assert_eq!(node.copy("(fee) FROM '~/folders' CSV"), "2026-02-01 00:00:00+01|1");
}

#[test]
fn a_prepared_statement_keeps_the_instants_that_it_was_prepared_with() -> Result<()> {
    use crate::raw::{self, Raw};
    let service = Service::start(WHATIF, 1)?;
    let mut client = Raw::connect(&service.addresses()[0]);
    client.exchange(&[raw::query("CREATE TABLE calls (started timestamptz)")], b'Z');
    let statements = [
        ("add", "INSERT INTO calls VALUES ('2026-03-31 20:00')"),
        (
            "ask",
            "SELECT count(*) || ' at ' || min(started) FROM calls WHERE started BETWEEN '2026-03-31 20:00' AND '2026-04-01'",
        ),
    ];
    for (name, sql) in statements {
        client.exchange(&[raw::parse(name, sql, &[]), raw::sync()], b'Z');
    }
    for (zone, shown) in [("Asia/Tokyo", "1 at 2026-04-01 05:00:00+09"), ("UTC", "2 at 2026-03-31 20:00:00+00")] {
        client.exchange(&[raw::query(&format!("SET TIME ZONE '{zone}'"))], b'Z');
        let mut run =
            |name| client.exchange(&[raw::bind("", name, false, &[]), raw::execute("", 0), raw::sync()], b'Z');
        let replies = [run("add"), run("ask")].concat();
        assert!(replies.iter().any(|reply| reply.ends_with(shown)), "{replies:?}");
    }
    Ok(())
}
