//! What the names in a function's body mean, and which grouping key a call is, held to PostgreSQL.

use anyhow::{Result, ensure};
use bench::random::Random;
use bench::{Agreement, Connection, Service};
use itertools::Itertools;
use oracle::Oracle;

use crate::WHATIF;

const TABLES: &str = "CREATE TABLE t (id integer, a integer); INSERT INTO t VALUES (1, 10), (2, 10), (3, 30)";
const NAMES: [&str; 5] = ["a", "b", "c", "f", "id"];

struct Both {
    ours: Connection,
    theirs: Connection,
    differences: Vec<String>,
}

impl Both {
    /// Runs the checks over [`TABLES`], and fails if they have found a difference.
    fn check(checks: impl FnOnce(&mut Both) -> Result<()>) -> Result<()> {
        let (service, oracle) = (Service::start(WHATIF, 1)?, Oracle::start()?);
        let mut both = Both { ours: service.connect(0)?, theirs: Connection::to_oracle(&oracle)?, differences: vec![] };
        both.execute(TABLES)?;
        checks(&mut both)?;
        ensure!(both.differences.is_empty(), "{}", both.differences.join("\n"));
        Ok(())
    }

    fn execute(&mut self, sql: &str) -> Result<()> {
        self.ours.execute(sql).and(self.theirs.execute(sql)).map(drop)
    }

    /// Both must give the same rows, or both an error. A whole row outside JSON gets another here.
    fn compare(&mut self, sql: &str) -> Result<()> {
        let (ours, theirs) = (self.ours.run(sql)?, self.theirs.run(sql)?);
        let agree = match (&ours, &theirs) {
            (Ok(ours), Ok(theirs)) => ours.compare(theirs, false) != Agreement::Different,
            (Err(ours), Err(theirs)) => ours.code == theirs.code || ours.message.contains("whole row"),
            _ => false,
        };
        let [ours, theirs] = [ours, theirs].map(|outcome| outcome.map(|answer| answer.rows));
        self.differences.extend((!agree).then(|| format!("{sql}\n  we give {ours:?}\n  right   {theirs:?}")));
        Ok(())
    }
}

/// The form with one of the parts for each `mark`.
fn filled(random: &mut Random, form: &str, mark: char, parts: &[&str]) -> String {
    form.chars().map(|c| if c == mark { (*random.pick(parts)).to_owned() } else { c.to_string() }).collect()
}

/// Of `f`, which has two parameters. `@` is any name, `#` is a name or a parameter's number, and `%` is surely a parameter.
const BODIES: [&str; 14] = [
    "SELECT jsonb_agg(to_jsonb(#) ORDER BY id) FROM t @",
    "SELECT jsonb_agg(ROW(#, #) ORDER BY id) FROM t @",
    "SELECT jsonb_agg(f.@ ORDER BY id) FROM t @",
    "SELECT to_jsonb(#) FROM (SELECT $1::text, $2 + 100, 7 AS @) @",
    "SELECT to_jsonb(q) FROM (SELECT %::bigint, %, (SELECT %) AS n) q",
    "SELECT to_jsonb((SELECT to_jsonb(#) FROM (SELECT 5 AS z) @)) FROM (SELECT 6 AS @) o",
    "SELECT to_jsonb(sum(%)) FROM t",
    "SELECT to_jsonb((SELECT count(*) FILTER (WHERE % > 1) + max(%) FROM t))",
    "SELECT to_jsonb(array_agg(% ORDER BY %)) FROM t WHERE id <= %",
    "SELECT jsonb_agg(#) FROM generate_series(5, 6) @ (@)",
    "SELECT jsonb_agg(#) FROM ids() @",
    "SELECT to_jsonb(id) FROM (SELECT -$1, id FROM t ORDER BY $1, id DESC) q LIMIT 1",
    "SELECT to_jsonb($3)",
    "SELECT jsonb_agg(ROW(x, y, n) ORDER BY x, y, n)
     FROM (SELECT $1 AS x, $2 AS y, count(*) AS n FROM t GROUP BY ROLLUP ($1), ROLLUP ($2)) q",
];

#[test]
fn a_name_is_a_column_then_a_row_and_then_a_parameter() -> Result<()> {
    Both::check(|both| {
        both.execute(
            "CREATE FUNCTION ids() RETURNS TABLE (id integer) LANGUAGE sql AS 'SELECT id FROM t ORDER BY id'",
        )?;
        for seed in oracle::seeds(0..140) {
            let random = &mut Random::new(seed);
            let first = random.between(0..=NAMES.len() - 1);
            let names = [NAMES[first], NAMES[(first + random.between(1..=NAMES.len() - 1)) % NAMES.len()]];
            let body = filled(random, BODIES[seed as usize % BODIES.len()], '@', &NAMES);
            let body = filled(random, &body, '#', &[names[0], names[1], "$1", "$2", "b", "c"]);
            let body = filled(random, &body, '%', &["$1", "$2", &format!("f.{}", names[0])]);
            let arguments = filled(random, "#, #", '#', &["id", "id", "id + 1", "2"]);
            both.execute("DROP FUNCTION IF EXISTS f")?;
            both.compare(&format!(
                "CREATE FUNCTION f({} integer, {} integer) RETURNS jsonb LANGUAGE sql AS $${body}$$;
                 SELECT id, f({arguments})::text FROM t",
                names[0], names[1]
            ))?;
        }
        Ok(())
    })
}

#[test]
fn a_function_of_one_column_is_that_value() -> Result<()> {
    let items = [
        "ids() s",
        "ids() s (n)",
        "pairs() s",
        "one() s (n)",
        "plain() s (n)",
        "jsonb_array_elements('[9]') s",
        "jsonb_array_elements('[9]') WITH ORDINALITY s",
        "jsonb_to_record('{\"n\": 1}') s (n integer)",
        "jsonb_to_recordset('[{\"n\": 1}]') s (n integer)",
        "(TABLE t) o LEFT JOIN ids() s ON o.id = s.id + 1",
        "(SELECT 1 AS n) s",
    ];
    Both::check(|both| {
        both.execute(
            "CREATE FUNCTION ids() RETURNS TABLE (id integer) LANGUAGE sql AS 'SELECT id FROM t';
             CREATE FUNCTION pairs() RETURNS TABLE (id integer, a integer) LANGUAGE sql AS 'TABLE t';
             CREATE FUNCTION plain() RETURNS SETOF integer LANGUAGE sql AS 'SELECT id FROM t';
             CREATE FUNCTION one() RETURNS integer RETURN 1",
        )?;
        for (value, item) in ["to_jsonb(s)", "to_jsonb(s.*)", "to_json(ROW(s, 1))"].iter().cartesian_product(items) {
            both.compare(&format!("SELECT {value}::text FROM {item}"))?;
        }
        both.compare("SELECT s, s + 1 FROM ids() s")?;
        both.compare("SELECT row_to_json(s) FROM ids() s")
    })
}

#[test]
fn a_call_is_another_grouping_key_than_its_body() -> Result<()> {
    let alike: [&[&str]; 3] = [
        &["id", "same(id)", "same(k => id)", "first(id, 1)", "first(id, 2)", "first(id)", "same(same(id))"],
        &["id + 1", "next(id)", "later(id)", "same(id + 1)", "next(same(id))"],
        &["id > 1", "is_late(id)", "same(id) > 1"],
    ];
    Both::check(|both| {
        both.execute(
            "CREATE FUNCTION same(k integer) RETURNS integer RETURN k;
             CREATE FUNCTION first(k integer, l integer DEFAULT 1) RETURNS integer RETURN k;
             CREATE FUNCTION next(k integer) RETURNS integer RETURN k + 1;
             CREATE FUNCTION later(k integer) RETURNS integer RETURN k + 1;
             CREATE FUNCTION is_late(k integer) RETURNS boolean RETURN k > 1",
        )?;
        for seed in oracle::seeds(0..120) {
            let random = &mut Random::new(seed);
            let spellings = *random.pick(&alike);
            let [x, y] = [(); 2].map(|()| *random.pick(spellings));
            let keys = random.pick(&["X, ROLLUP (Y)", "ROLLUP (X, Y)", "CUBE (X, Y)", "GROUPING SETS ((X), (Y))"]);
            let shown = random.pick(&[
                "X AS x, Y AS y",
                "Y AS y",
                "Y AS y, grouping(X, Y)",
                "Y AS y, X AS x, (Y) IS NULL AS z",
            ]);
            let [shown, keys] = [shown, keys].map(|list| list.replace('X', x).replace('Y', y));
            both.compare(&format!("SELECT {shown}, count(*) FROM t GROUP BY {keys}"))?;
        }
        Ok(())
    })
}
