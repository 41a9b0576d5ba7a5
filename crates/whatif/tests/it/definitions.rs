//! What is stored as text keeps its meaning, whatever stands around it and whatever happens to its tables.
//!
//! Aliases, columns and parameters are drawn from the same five names, so that they often meet. `WHATIF_SEEDS` gives other seeds.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bench::random::Random;
use bench::{Connection, Service};
use itertools::Itertools;

use crate::WHATIF;

const NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];

type Rows = Vec<Vec<Option<String>>>;

/// The form with different names for `{1}` to `{5}`.
fn with_names(random: &mut Random, form: &str) -> String {
    let mut names = NAMES.to_vec();
    (1..=NAMES.len()).fold(form.to_owned(), |form, number| {
        form.replace(&format!("{{{number}}}"), names.remove(random.between(0..=names.len() - 1)))
    })
}

fn sorted_rows(client: &mut Connection, sql: &str) -> Result<Rows> {
    Ok(client.execute(sql).with_context(|| sql.to_owned())?.rows.into_iter().sorted().collect())
}

/// Each has one column, `r`.
const VIEWS: [&str; 10] = [
    "SELECT to_jsonb({1})::text AS r FROM {2} {1}",
    "SELECT to_jsonb({1})::text AS r FROM {1}",
    "SELECT k::text AS r FROM {2} {1} WHERE to_jsonb({1}) @> '{\"k\": 1}'",
    "SELECT json_agg(ROW({1}, 1) ORDER BY k)::text AS r FROM {2} {1}",
    "SELECT {1}::text AS r FROM generate_series(1, 2) {1} ({2})",
    "SELECT {1} ->> 0 AS r FROM jsonb_array_elements('[[1], [2]]') {1}",
    "WITH {1} AS (TABLE {2}) SELECT to_jsonb({1})::text AS r FROM {1}",
    "SELECT 'first' AS r UNION ALL SELECT to_jsonb({1})::text FROM {2} {1}",
    "(SELECT (SELECT max(to_jsonb({1})::text) FROM {2} {1}) AS r) ORDER BY 1",
    "SELECT r FROM (SELECT 1 AS {1}, 2 AS {2}) {3}, LATERAL (TABLE below) {4}",
];
/// Each gives the rows of `@`.
const AROUND: [&str; 6] = [
    "SELECT {4}.r FROM (SELECT 7 AS {1}, 8 AS {2}, 9 AS {3}) {5}, LATERAL (TABLE @) {4}",
    "SELECT unnest(ARRAY(SELECT r FROM @)) AS r FROM (SELECT 7 AS {1}, 8 AS {2}, 9 AS {3}) {1}",
    "SELECT r FROM @ o WHERE (SELECT o.r IN (TABLE @) FROM (VALUES (7, 8, 9)) {1} ({2}, {3}, {4}))",
    "WITH {1} AS (SELECT 9 AS k), {2} AS (SELECT 8 AS k) SELECT r FROM {1} o ({3}), LATERAL (SELECT r FROM @ {4}) {5}",
    "SELECT r FROM generate_series(7, 7) {1} LEFT JOIN LATERAL (SELECT r FROM ONLY @) {2} ON true",
    "SELECT {3}.r FROM (SELECT '{\"k\": 1}'::jsonb AS {1}, '{\"k\": 1}'::jsonb AS {2}) o, LATERAL (SELECT * FROM @) {3}",
];
/// Each gives the rows of the query `@`, and leaves nothing that depends on a view.
const ASKED: [&str; 7] = [
    "@",
    "SELECT * FROM (WHAT IF () @) q",
    "WHAT IF (INSERT INTO sink @) TABLE sink",
    "CREATE OR REPLACE SCENARIO filled AS (INSERT INTO sink @); WHAT IF (SCENARIO filled) TABLE sink",
    "CREATE OR REPLACE CAPTURE kept AS @; TABLE kept",
    "DROP FUNCTION IF EXISTS f;
     CREATE FUNCTION f({1} integer, {2} integer) RETURNS TABLE (r text) LANGUAGE sql AS $$@$$; TABLE f(3, 4)",
    "CREATE OR REPLACE VIEW above AS @; TABLE above",
];

#[test]
fn a_view_gives_its_own_rows_anywhere() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let client = &mut service.connect(0)?;
    for (name, number) in NAMES.iter().zip(1..) {
        client.execute(&format!("CREATE TABLE {name} (k, n) AS VALUES (1, {number}), (2, 0)"))?;
    }
    client.execute("CREATE TABLE sink (r text); CREATE VIEW below AS SELECT to_jsonb(a)::text AS r FROM a")?;
    for seed in oracle::seeds(0..60) {
        let random = &mut Random::new(seed);
        let [query, around, asked] = [&VIEWS[..], &AROUND, &ASKED].map(|forms| *random.pick(forms));
        let query = with_names(random, query);
        let asked = with_names(random, asked);
        let asked = asked.replace('@', &with_names(random, around).replace('@', "v"));
        let own = sorted_rows(client, &query)?;
        client.execute(&format!("DROP VIEW IF EXISTS v CASCADE; CREATE VIEW v AS {query}"))?;
        let got = sorted_rows(client, &asked)?;
        ensure!(got == own, "seed {seed}: {query} gives {own:?}, but {asked} gives {got:?}");
    }
    Ok(())
}

const ZONES: [&str; 3] = ["UTC", "Europe/Paris", "Asia/Tokyo"];
/// `#` is a tag of the zone in which the string is stored.
const PIECES: [&str; 14] = [
    "$#$",
    "$#$ || 1 + 1 || $#$",
    "$#",
    "#$",
    "$stored_mx_UTC$",
    "$stored_mx_Europe_2fParis$",
    "$stored_mx_Asia_2fTokyo$",
    "$$",
    "'",
    "(/*whatif:view*/",
    "*/ --",
    "what_if('",
    "é\n",
    "2026-02-01",
];
/// How to store the literal `@`, and how to get it back.
const HOLDERS: [(&str, &str); 6] = [
    ("CREATE OR REPLACE VIEW v AS SELECT @::text AS s", "TABLE v"),
    ("CREATE OR REPLACE VIEW v AS SELECT s FROM (WHAT IF (UPDATE one SET s = @) TABLE one) q", "TABLE v"),
    ("CREATE OR REPLACE VIEW v AS SELECT s FROM what_if('of_one', (@@)::text)", "TABLE v"),
    ("CREATE OR REPLACE VIEW v AS SELECT own.trace(@) AS s", "CREATE OR REPLACE CAPTURE c AS TABLE v; TABLE c"),
    ("CREATE OR REPLACE FUNCTION f() RETURNS text RETURN @", "SELECT f()"),
    ("CREATE OR REPLACE SCENARIO n AS (UPDATE one SET s = @)", "WHAT IF (SCENARIO n) TABLE of_one"),
];

#[test]
fn any_string_comes_back_unchanged_in_every_zone() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let client = &mut service.connect(0)?;
    client.execute("CREATE TABLE one (s) AS VALUES (''); CREATE CAPTURE of_one AS TABLE one ALLOW (ALL)")?;
    client.execute("CREATE SCHEMA own; CREATE FUNCTION own.trace(s text) RETURNS text RETURN s")?;
    let quoted = |text: &str| format!("'{}'", text.replace('\'', "''"));
    for seed in oracle::seeds(0..48) {
        let random = &mut Random::new(seed);
        let (zone, (store, ask)) = (*random.pick(&ZONES), HOLDERS[seed as usize % HOLDERS.len()]);
        let pieces = (0..random.between(1..=4)).map(|_| random.pick(&PIECES)).join("");
        let pieces = pieces.replace('#', &format!("stored_m_{}", zone.replace('/', "_2f")));
        // Only a string with a date in it is tagged.
        let string = random.pick(&["{2026-02-01,\"@\"}", "{\"@\",2026-02-01}", "@"]).replace('@', &pieces);
        let store = match store.contains("@@") {
            true => store.replace("@@", &quoted(&format!("UPDATE one SET s = {}", quoted(&string)))),
            false => store.replace('@', &quoted(&string)),
        };
        client.execute(&format!("SET TIME ZONE '{zone}'; {store}")).context(store.clone())?;
        for reader in ZONES {
            let got = sorted_rows(client, &format!("SET TIME ZONE '{reader}'; {ask}")).context(store.clone())?;
            ensure!(got == [[Some(string.clone())]], "seed {seed}: {store} in {zone} gives {got:?} in {reader}");
        }
    }
    Ok(())
}

/// Over `t (k, a, b)`, `u (k)` and the view `v` of `t`'s whole rows. With each are the columns of `t` that it needs.
const CAPTURED: [(&str, &str); 14] = [
    ("SELECT to_jsonb(c) FROM t c", "a b"),
    ("SELECT row_to_json(t.*)::text FROM t", "a b"),
    ("SELECT jsonb_agg(ROW(c) ORDER BY k) FROM t c", "a b"),
    ("SELECT to_jsonb(j) FROM (t JOIN u USING (k)) j", "a b"),
    ("SELECT to_jsonb(u) FROM t JOIN u USING (k)", ""),
    ("SELECT * FROM t JOIN u USING (k)", "a b"),
    ("SELECT w FROM (u CROSS JOIN t) j (x, y, w)", "a"),
    ("SELECT count(*) FROM t NATURAL JOIN (SELECT 1 AS k, 5 AS c) o", ""),
    ("SELECT k FROM u WHERE EXISTS (SELECT FROM t WHERE length(to_jsonb(t)::text) < 30)", "a b"),
    ("SELECT (SELECT max(b) FROM t) FROM (SELECT 1000 AS b) o", "b"),
    ("SELECT k FROM t JOIN (SELECT 10 AS a) o USING (a)", "a"),
    ("SELECT card FROM v", "a b"),
    ("SELECT to_jsonb(u), card FROM u, v", "a b"),
    ("SELECT card_of(k) FROM u", "a b"),
];

fn fresh_tables(client: &mut Connection) -> Result<()> {
    client.execute(
        "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s;
         CREATE TABLE t (k, a, b) AS VALUES (1, 10, 100), (2, 20, 200); CREATE TABLE u (k) AS VALUES (1), (2);
         CREATE VIEW v AS SELECT to_jsonb(t) AS card FROM t;
         CREATE FUNCTION card_of(integer) RETURNS jsonb LANGUAGE sql AS 'SELECT to_jsonb(t) FROM t WHERE k = $1'",
    )?;
    Ok(())
}

/// Gives each capture's name, with its query and its rows.
fn capture_all(client: &mut Connection, queries: &[&str]) -> Result<Vec<(String, String, Rows)>> {
    let capture = |(number, query): (usize, &&str)| {
        let (name, query) = (format!("c{number}"), (*query).to_owned());
        let rows = sorted_rows(client, &format!("CREATE CAPTURE {name} AS {query}; TABLE {name}"))?;
        Ok((name, query, rows))
    };
    queries.iter().enumerate().map(capture).collect()
}

#[test]
fn a_purge_keeps_a_captures_rows_unless_a_column_that_it_needs_is_gone() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let client = &mut service.connect(0)?;
    for seed in oracle::seeds(0..14) {
        let random = &mut Random::new(seed);
        fresh_tables(client)?;
        let (query, needed) = CAPTURED[seed as usize % CAPTURED.len()];
        let (name, query, rows) = capture_all(client, &[query])?.remove(0);
        // Each column of `t` but `k`, by its name of today and the one that it was captured by.
        let (mut columns, mut said) = (vec![("a", "a"), ("b", "b")], vec![query]);
        for round in 0..3 {
            let free = **random.pick(&NAMES.iter().filter(|it| columns.iter().all(|own| own.0 != **it)).collect_vec());
            let (place, mut is_lost) = (random.between(0..=columns.len().max(1) - 1), false);
            let change = match if round == 0 || columns.is_empty() { 0 } else { random.between(0..=2) } {
                0 if columns.len() < 4 => {
                    columns.push((free, "later"));
                    format!(
                        "ALTER TABLE t ADD {free} integer DEFAULT 7; ALTER TABLE u ADD {free}{round} text DEFAULT 'x'"
                    )
                }
                1 => format!("ALTER TABLE t RENAME {} TO {free}", std::mem::replace(&mut columns[place].0, free)),
                _ => {
                    let (now, captured) = columns.remove(place);
                    is_lost = needed.contains(captured);
                    format!("ALTER TABLE t DROP {now} CASCADE")
                }
            };
            client.execute(&change).context(change.clone())?;
            said.push(change);
            let purged = client.run("PURGE TABLE t, u")?.map(drop).map_err(|failure| failure.code);
            ensure!(purged == if is_lost { Err("WI004".into()) } else { Ok(()) }, "seed {seed}: {said:?}: {purged:?}");
            let now = sorted_rows(client, &format!("TABLE {name}"))?;
            ensure!(now == rows, "seed {seed}: {said:?} makes {now:?} of {rows:?}");
            if is_lost {
                break;
            }
        }
    }
    Ok(())
}

#[test]
fn a_schedule_gives_a_capture_no_later_column() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let client = &mut service.connect(0)?;
    fresh_tables(client)?;
    // A body in a string takes the new column, so that capture is stale, and its schedule stops.
    let queries = Vec::from_iter(CAPTURED.into_iter().map(|it| it.0).filter(|query| !query.contains("card_of")));
    let captures = capture_all(client, &queries)?;
    for (name, ..) in &captures {
        client.execute(&format!("ALTER CAPTURE {name} REFRESH EVERY '1 second'"))?;
    }
    // The second time, the captures have pinned a column that their queries must not see.
    for column in ["d", "e"] {
        client.execute(&format!("ALTER TABLE t ADD {column} integer DEFAULT 7; ALTER TABLE u ADD {column}2 text"))?;
        let deadline = Instant::now() + Duration::from_secs(120);
        while let stale @ [_, ..] = &sorted_rows(client, "SELECT name FROM whatif.captures WHERE stale")?[..] {
            ensure!(Instant::now() < deadline, "{stale:?} stay stale");
            std::thread::sleep(Duration::from_millis(200));
        }
        for (name, query, rows) in &captures {
            let now = sorted_rows(client, &format!("TABLE {name}"))?;
            ensure!(now == *rows, "with {column}, {query} gives {now:?} for {rows:?}");
        }
    }
    Ok(())
}

/// Each changes `t (k, a, b, s)` by its whole rows, and names neither `a` nor `b`.
const OF_WHOLE_ROWS: [&str; 6] = [
    "UPDATE t SET s = to_jsonb(t)::text",
    "UPDATE t o SET s = row_to_json(o.*)::text WHERE k = 1",
    "UPDATE t SET s = to_json(t)::text FROM u WHERE u.k = t.k",
    "UPDATE t SET s = (SELECT json_agg(o ORDER BY k)::text FROM t o)",
    "UPDATE t SET s = (SELECT max(doc) FROM (WHAT IF () SELECT to_json(t)::text AS doc FROM t) q)",
    "DELETE FROM t WHERE length(to_jsonb(t)::text) < 34 + 2 * k",
];

#[test]
fn a_stored_whole_row_keeps_its_columns_or_fails() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let client = &mut service.connect(0)?;
    for seed in oracle::seeds(0..18) {
        let random = &mut Random::new(seed);
        let change = OF_WHOLE_ROWS[seed as usize % OF_WHOLE_ROWS.len()].to_owned();
        client.execute(&format!(
            "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s;
             CREATE TABLE t (k, a, b, s) AS VALUES (1, 10, 100, ''), (2, 20, 200, ''); CREATE TABLE u (k) AS VALUES (1);
             CREATE CAPTURE c AS SELECT k, s FROM t ALLOW (ALL);
             CREATE OR REPLACE SCENARIO whole AS ({change}); CREATE OR REPLACE SCENARIO part AS (UPDATE t SET s = k::text);
             CREATE VIEW v AS SELECT * FROM (WHAT IF ({change}) SELECT k, s FROM t) q;
             CREATE VIEW w AS SELECT * FROM (WHAT IF (UPDATE t SET k = 7) SELECT to_json(t)::text FROM t) q;
             CREATE VIEW x AS SELECT * FROM (WHAT IF (SCENARIO part) SELECT s FROM t) q"
        ))?;
        // With each, whether it needs every column.
        let questions = [
            ("WHAT IF (SCENARIO whole) TABLE c", true),
            ("WHAT IF (SCENARIO whole) SELECT k, s FROM t", true),
            ("TABLE v", true),
            ("TABLE w", true),
            ("TABLE x", false),
            ("WHAT IF (SCENARIO part) TABLE c", false),
        ];
        let before: Vec<_> = questions.iter().map(|(sql, _)| sorted_rows(client, sql)).try_collect()?;
        let (mut names, mut said, mut is_lost) = (vec!["a", "b"], vec![change], false);
        for _ in 0..3 {
            let free = **random.pick(&NAMES.iter().filter(|it| !names.contains(it)).collect_vec());
            let place = random.between(0..=1);
            said.push(match random.between(0..=5) {
                0 | 1 if names.len() < 4 => {
                    names.push(free);
                    format!("ALTER TABLE t ADD {free} integer DEFAULT 7")
                }
                2 => "PURGE TABLE t".into(),
                3 if !is_lost => {
                    is_lost = true;
                    format!("ALTER TABLE t DROP {}", std::mem::replace(&mut names[place], "gone"))
                }
                _ if names[place] == "gone" => continue,
                _ => format!("ALTER TABLE t RENAME {} TO {free}", std::mem::replace(&mut names[place], free)),
            });
            client.execute(&said[said.len() - 1]).context(format!("seed {seed}: {said:?}"))?;
            // A name that has passed to another column puts its first one in doubt.
            let is_in_doubt = names
                .iter()
                .enumerate()
                .any(|(at, name)| ["a", "b"].iter().position(|it| it == name).is_some_and(|own| own != at));
            for ((sql, is_whole), rows) in questions.iter().zip(&before) {
                let is_right = match client.run(sql)? {
                    Ok(now) => now.rows.into_iter().sorted().eq(rows.iter().cloned()),
                    Err(failure) => {
                        *is_whole && (is_lost || is_in_doubt) && ["42703", "42702"].contains(&&*failure.code)
                    }
                };
                ensure!(is_right, "seed {seed}: after {said:?}, {sql} gives {:?} for {rows:?}", client.run(sql)?);
            }
        }
    }
    Ok(())
}
