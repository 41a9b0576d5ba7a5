//! `sources()` through random windows, against the ids that the same windows collect on PostgreSQL.

use bench::{Connection, Service};
use itertools::Itertools;
use oracle::Oracle;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{WHATIF, pick};

/// A call over `v`, and an array of the ids of the rows that it reads.
fn random_call(rng: &mut StdRng) -> (String, String) {
    let partition = pick(rng, &["", "PARTITION BY k", "PARTITION BY k / 2.0"]);
    let (ours, ids) = pick(
        rng,
        &[
            ("sum(v)", "array_agg(id)"),
            ("avg(v)", "array_agg(id)"),
            ("count(v)", "array_agg(id)"),
            ("lag(v)", "lag(id)"),
            ("lead(v, k, 0)", "lead(id, k)"),
            ("first_value(v)", "first_value(id)"),
            ("last_value(v)", "last_value(id)"),
            ("nth_value(v, 2)", "nth_value(id, 2)"),
            ("v + rank()", "lag(id, 0)"),
        ],
    );
    let folds = ids.starts_with("array_agg");
    let orders = ["ORDER BY day, id ROWS", "ORDER BY id DESC RANGE", "ORDER BY day GROUPS", "ORDER BY day DESC RANGE"];
    let order = pick(rng, &orders[..if folds { 4 } else { 2 }]);
    let start = rng.random_range(0..4);
    let bounds = ["UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW", "1 FOLLOWING", "UNBOUNDED FOLLOWING"];
    let end = pick(rng, &bounds[start.max(1)..]);
    let exclusion = pick(rng, &["NO OTHERS", "NO OTHERS", "CURRENT ROW", "GROUP", "TIES"]);
    let over = format!("OVER ({partition} {order} BETWEEN {} AND {end} EXCLUDE {exclusion})", bounds[start]);
    (format!("{ours} {over}"), if folds { format!("{ids} {over}") } else { format!("ARRAY[{ids} {over}]") })
}

/// A query with `id`, `k`, `day` and `v`, over another such; and one that pairs each `id` with those that `fed` it.
fn random_step(rng: &mut StdRng, from: &str) -> (String, String) {
    let (calls, ids): (Vec<_>, Vec<_>) = (0..rng.random_range(1..3)).map(|_| random_call(rng)).unzip();
    let unused = random_call(rng).0;
    (
        format!("(SELECT id, k, day, {} AS v, {unused} AS unused FROM {from}) s", calls.join(" + ")),
        format!("(SELECT id, unnest(ids) AS fed FROM (SELECT id, id || {} AS ids FROM {from}) a)", ids.join(" || ")),
    )
}

#[test]
fn sources_are_the_rows_that_windows_read() -> anyhow::Result<()> {
    let (oracle, service) = (Oracle::start()?, Service::start(WHATIF, 1)?);
    let (mut postgres, mut ours) = (Connection::to_oracle(&oracle)?, service.connect(0)?);
    let rng = &mut StdRng::seed_from_u64(0);
    let mut value = |most| if rng.random_ratio(1, 8) { "NULL".into() } else { rng.random_range(1..=most).to_string() };
    let rows = (0..30).map(|id| format!("({id}, {}, {}, {})", value(3), value(8), value(9))).join(", ");
    let table = format!("CREATE TABLE t (id integer, k integer, day integer, v integer); INSERT INTO t VALUES {rows}");
    postgres.execute(&table)?;
    ours.execute(&table)?;
    for seed in oracle::seeds(0..25) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut rows, mut pairs) = random_step(rng, "t");
        if rng.random_ratio(1, 3) {
            let outer;
            (rows, outer) = random_step(rng, &rows);
            pairs = format!("(SELECT o.id, i.fed FROM {outer} o JOIN {pairs} i ON i.id = o.fed)");
        }
        if let Err(refusal) = ours.run(&format!("CREATE OR REPLACE CAPTURE c AS SELECT id, k, day, v FROM {rows}"))? {
            assert!(refusal.to_string().contains("with EXCLUDE TIES in ROWS"), "seed {seed}: {rows}: {refusal}");
            continue;
        }
        let question = pick(rng, &["id = 7", "id IN (3, 20)", "k = 2 AND day > 5", "day = 4", "v = 3", "day IS NULL"]);
        let right = format!(
            "SELECT DISTINCT fed FROM {pairs} p JOIN {rows} USING (id) WHERE {question} AND fed >= 0 ORDER BY 1"
        );
        let got = ours.execute(&format!("SELECT id FROM sources('c', 't', '{question}') ORDER BY 1"));
        let got = got.unwrap_or_else(|error| panic!("seed {seed}: {rows} WHERE {question}: {error}"));
        assert_eq!(got.rows, postgres.execute(&right)?.rows, "seed {seed}: {rows} WHERE {question}");
    }
    Ok(())
}

#[test]
fn a_count_reads_its_frame_and_a_rank_only_its_own_row() -> anyhow::Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let mut ours = service.connect(0)?;
    ours.execute("CREATE TABLE t AS SELECT generate_series(1, 9) AS id")?;
    for (call, ids) in [("count(*)", "5 6 7"), ("rank()", "7")] {
        let query = format!("SELECT id, {call} OVER (ORDER BY id ROWS 2 PRECEDING) AS v FROM t");
        ours.execute(&format!("CREATE OR REPLACE CAPTURE c AS {query}"))?;
        let got = ours.execute("SELECT id FROM sources('c', 't', 'id = 7') ORDER BY 1")?;
        assert_eq!(got.rows.into_iter().flatten().flatten().join(" "), ids, "{call}");
    }
    Ok(())
}
