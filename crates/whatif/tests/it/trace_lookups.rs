//! `trace()`'s counts against PostgreSQL's, where the question is about columns that subqueries look up.
//!
//! A row counts at an operator if it has passed those before, and its columns, computed all the same, meet the question.

use bench::{Connection, Service};
use itertools::Itertools;
use oracle::Oracle;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::{WHATIF, pick};

/// Each call has at most one plan.
const TABLES: &str = "
    CREATE TABLE tiers (lo integer, k integer); INSERT INTO tiers VALUES (0, 1), (10, 2), (20, 1), (30, NULL);
    CREATE TABLE plans (plan integer, free integer); INSERT INTO plans VALUES (0, 3), (1, 14), (2, NULL), (3, 25);
    CREATE TABLE calls (id integer, plan integer, seconds integer, kind integer);
    INSERT INTO calls SELECT n, n % 5, nullif(n * 7 % 41, 5), nullif(n % 4, 3) FROM generate_series(1, 60) n";

/// Of the value `@`.
const LOOKUPS: [&str; 11] = [
    "@",
    "(SELECT max(lo) FROM tiers WHERE lo <= @)",
    "(SELECT lo FROM tiers WHERE lo <= @ ORDER BY lo DESC LIMIT 1)",
    "(SELECT 10 * count(*) FROM tiers WHERE lo < @ AND k = kind)",
    "(SELECT sum(lo) FROM tiers WHERE k = kind) + 0 * @",
    "(SELECT min(abs(lo - @)) + 8 FROM tiers)",
    "CASE WHEN kind = 1 THEN (SELECT max(lo / k) FROM tiers WHERE lo <= @) END",
    "CASE WHEN @ > 20 THEN (SELECT max(lo / k) FROM tiers) END",
    "CASE WHEN EXISTS (SELECT FROM tiers WHERE lo < @ OFFSET 1) THEN 10 ELSE 0 END",
    "CASE WHEN kind IN (SELECT k FROM tiers WHERE lo > @) THEN 20 END",
    "(SELECT max(lo) FROM tiers a WHERE lo < (SELECT min(lo) FROM tiers b WHERE b.lo > @))",
];
const FILTERS: [&str; 5] = ["kind <> 1", "seconds < 21", "id % 3 > 0", "free > 5", "seconds > free"];

#[test]
fn counts_are_postgresqls_beside_lookups() -> anyhow::Result<()> {
    let (oracle, service) = (Oracle::start()?, Service::start(WHATIF, 1)?);
    let (mut postgres, mut ours) = (Connection::to_oracle(&oracle)?, service.connect(0)?);
    postgres.execute(TABLES)?;
    ours.execute(TABLES)?;
    for seed in oracle::seeds(0..30) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let count = rng.random_range(1..4);
        let mut filters = Vec::from_iter(FILTERS.choose_multiple(rng, count).map(|it| it.to_string()));
        let mut lookup = |values: &[&str]| pick(rng, &LOOKUPS).replace('@', pick(rng, values));
        let values = ["seconds", "(seconds - 4)", "free", "(id - coalesce(free, 0))"];
        let (a, b, of_a, last) = (lookup(&values), lookup(&values), lookup(&["(a + id % 9)"]), lookup(&values));
        filters.extend(rng.random_ratio(1, 4).then(|| format!("{last} <> 10")));
        let shape = rng.random_range(0..4);
        let rows = |join: &str, condition: &str| {
            let from = format!("calls {join} plans USING (plan)");
            match shape {
                0 => format!(
                    "SELECT id, a, {of_a} AS b FROM (SELECT id, kind, {a} AS a FROM {from} WHERE {condition}) s"
                ),
                1 => format!(
                    "SELECT id, {a} AS a, {b} AS b FROM (SELECT id, kind, seconds + 1 AS seconds, free FROM {from} WHERE {condition}) s"
                ),
                2 => format!(
                    "SELECT id, a, {b} AS b FROM (SELECT * FROM {from} WHERE {condition}) s LEFT JOIN LATERAL (SELECT {a} AS a) l ON true"
                ),
                _ => format!("SELECT id, {a} AS a, {b} AS b FROM {from} WHERE {condition}"),
            }
        };
        let query =
            pick(rng, &["@", "SELECT a, b, count(*) FROM (@) q GROUP BY 1, 2", "SELECT DISTINCT a, b FROM (@) q"])
                .replace('@', &rows("JOIN", &filters.join(" AND ")));
        let question =
            pick(rng, &["a = 10", "a = 20", "a IS NULL", "b >= 10", "a < b", "a = 0 OR b = 20", "a > 0 AND b IS NULL"]);

        let mut counted = |join, passed: usize| {
            let condition = filters[..passed].iter().map(String::as_str).chain(["true"]).join(" AND ");
            let count =
                postgres.execute(&format!("SELECT count(*) FROM ({}) q WHERE {question}", rows(join, &condition)));
            count.unwrap().scalar().unwrap().parse::<i64>().unwrap()
        };
        let left =
            [counted("LEFT JOIN", 0)].into_iter().chain((0..=filters.len()).map(|passed| counted("JOIN", passed)));
        let right =
            left.tuple_windows().map(|(came, left)| vec![came.to_string(), (came - left).to_string()]).collect_vec();

        ours.execute(&format!("CREATE OR REPLACE CAPTURE c AS {query}"))?;
        let got = ours.execute(&format!("SELECT rows_in, rows_dropped FROM trace('c', '{question}')"));
        let got = got.unwrap_or_else(|error| panic!("seed {seed}: {query}\n{question}: {error}"));
        assert_eq!(got.golden_rows()[..right.len()], right, "seed {seed}: {query}\n{question}");
    }
    Ok(())
}
