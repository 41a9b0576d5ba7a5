//! Semi, anti and mark joins whose keys repeat on both sides. To try every pair would take hours.

use bench::Service;

use crate::WHATIF;

const ROWS: u64 = 300_000;

/// Conditions on a row of `a`, each with how many rows meet it.
const CONDITIONS: &[(&str, u64)] = &[
    ("plan IN (SELECT plan FROM b)", ROWS),
    ("plan NOT IN (SELECT plan FROM b)", 0),
    ("n < 0 OR plan IN (SELECT plan FROM b)", ROWS),
    ("EXISTS (SELECT FROM b WHERE b.plan = a.plan AND b.n < a.n)", 0),
    ("NOT EXISTS (SELECT FROM b WHERE b.plan = a.plan AND b.flat <> a.flat)", ROWS),
    ("EXISTS (SELECT FROM b WHERE b.plan = a.plan AND b.flat IS DISTINCT FROM a.flat)", 0),
    ("EXISTS (SELECT FROM b WHERE b.plan = a.plan AND (b.n <= a.n OR b.flat > a.flat))", 0),
    ("EXISTS (SELECT FROM b WHERE b.plan = a.plan AND b.n + 1 < a.n)", 0),
    ("EXISTS (SELECT FROM b WHERE b.plan = a.plan AND a.n - b.n >= 0)", 0),
    ("n >= ALL (SELECT n FROM b)", 0),
];

#[test]
fn tests_of_existence_are_linear_in_both_executors() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut client = service.connect(0).unwrap();
    for (table, first) in [("a", 0), ("b", ROWS)] {
        let create = format!("CREATE TABLE {table} (n bigint, plan integer, flat integer) DISTRIBUTED REPLICATED");
        client.execute(&create).unwrap();
        let rows: String = (first..first + ROWS).map(|n| format!("{n},{},1\n", n % 2)).collect();
        client.copy(table, rows.as_bytes()).unwrap().unwrap();
    }
    client.execute("SET statement_timeout = '2min'").unwrap();
    for (condition, rows) in CONDITIONS {
        let query = format!("SELECT count(*) FROM a WHERE {condition}");
        let allow = "UPDATE a SET n, plan, flat; UPDATE b SET n, plan, flat";
        client.execute(&format!("CREATE OR REPLACE CAPTURE c AS {query} ALLOW ({allow})")).unwrap();
        let swap = "UPDATE a SET plan = 1 - plan; UPDATE b SET plan = 1 - plan";
        for sql in [query, format!("WHAT IF ({swap}) SELECT * FROM c")] {
            assert_eq!(client.execute(&sql).unwrap().scalar(), Some(&*rows.to_string()), "{condition}: {sql}");
        }
    }
}
