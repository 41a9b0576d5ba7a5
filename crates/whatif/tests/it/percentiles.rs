//! Percentiles that are found in rounds, against PostgreSQL's.

use anyhow::Result;
use bench::{Connection, Service};
use oracle::Oracle;
use rand::prelude::*;

use crate::WHATIF;

const ROWS: usize = 12_000;
const GROUPINGS: [(&str, &str); 3] = [("", ""), ("g,", "GROUP BY g"), ("g,", "GROUP BY ROLLUP (g)")];
const FRACTIONS: [&str; 8] = ["0", "1", "0.5", "0.07", "0.99", "0.25", "0.0001", "0.3333"];
/// The last has none in one group.
const VALUES: [&str; 5] = ["v", "n", "v * 0.000000001", "n::numeric * n", "CASE WHEN g > 0 THEN v END"];

/// Of all signs and magnitudes, with many that repeat or lie at a power of ten.
fn row(rng: &mut StdRng, id: usize, digits: u32) -> String {
    let mut number = || match rng.random_range(0..10) {
        0 => None,
        1 => Some(10_i64.pow(rng.random_range(0..=digits)) - rng.random_range(0..2)),
        2 => Some(-rng.random_range(0..10_i64.pow(digits))),
        _ => Some(rng.random_range(0..10_i64.pow(digits)) >> rng.random_range(0..8)),
    };
    let [v, n] = [(); 2].map(|()| number().map_or("NULL".into(), |number| number.to_string()));
    format!("({id}, {}, {v} * 0.01, {n})", ["0", "1", "NULL"][id % 7 % 3])
}

fn is_in_rounds(client: &mut Connection, statement: &str) -> Result<bool> {
    let plan = client.execute(&format!("EXPLAIN {statement}"))?.golden_rows().concat();
    Ok(plan.iter().any(|line| line.contains("floor(")) && !plan.iter().any(|line| line.contains("Shuffle")))
}

#[test]
fn percentiles_in_rounds_are_postgresqls() -> Result<()> {
    let (service, oracle) = (Service::start(WHATIF, 3)?, Oracle::start()?);
    let (mut ours, mut theirs) = (service.connect(0)?, oracle.client()?);
    ours.execute("SET gather_limit_rows = 100; SET shrink_thresholds = 4")?;
    for seed in oracle::seeds(0..4) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let digits = [5, 7, 11, 16][seed as usize % 4];
        let rows = Vec::from_iter((0..ROWS).map(|id| row(rng, id, digits))).join(",");
        let table = format!("t{seed}");
        let (create, fill) = (
            format!("CREATE TABLE {table} (id int, g int, v numeric(20, 2), n bigint)"),
            format!("INSERT INTO {table} VALUES {rows}"),
        );
        ours.execute(&format!("{create} DISTRIBUTED BY (id); {fill}"))?;
        theirs.batch_execute(&format!("{create}; {fill}"))?;
        let mut in_rounds = 0;
        for value in VALUES {
            let (keys, grouping) = GROUPINGS.choose(rng).unwrap();
            let order = ["", "DESC"].choose(rng).unwrap();
            let calls = ["disc", "disc", "cont"].map(|kind| {
                format!("percentile_{kind}({}) WITHIN GROUP (ORDER BY {value} {order})", FRACTIONS.choose(rng).unwrap())
            });
            let query = format!(
                "SELECT {keys} count(*), {} AS a, {} AS b, {} AS c FROM {table} {grouping}",
                calls[0], calls[1], calls[2]
            );
            let change = format!("UPDATE {table} SET v = v * 3, n = -n WHERE id % 5 = 0");
            let sorted = |query: &str| format!("SELECT * FROM ({query}) rows ORDER BY count");
            let expected = |theirs: &mut _| -> Result<Vec<Vec<String>>> {
                let rows = oracle::rows(theirs, &sorted(&query))?.into_iter();
                Ok(rows.map(|row| row.into_iter().map(|value| value.unwrap_or("NULL".into())).collect()).collect())
            };
            assert_eq!(ours.execute(&sorted(&query))?.golden_rows(), expected(&mut theirs)?, "seed {seed}: {query}");
            in_rounds += usize::from(is_in_rounds(&mut ours, &query)?);

            ours.execute("SET merge_limit_terms = 100")?;
            ours.execute(&format!("CREATE OR REPLACE CAPTURE c AS {query} ALLOW (UPDATE {table} SET v, n)"))?;
            theirs.batch_execute(&format!("BEGIN; {change}"))?;
            let answer = ours.execute(&format!("WHAT IF ({change}) {}", sorted("SELECT * FROM c")))?;
            assert_eq!(answer.golden_rows(), expected(&mut theirs)?, "seed {seed}: {change}; {query}");
            theirs.batch_execute("ROLLBACK")?;
        }
        assert!(in_rounds > 0, "seed {seed}");
    }
    Ok(())
}
