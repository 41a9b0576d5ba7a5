//! The forms of SQL that the fuzzer does not write. Each line of a file in `tests/dialect` is a query, which must give
//! PostgreSQL's columns and rows or its error code, as a plain query, as a capture, and under a scenario.

use bench::{Agreement, Connection, Outcome, Service};
use oracle::Oracle;

use crate::WHATIF;

pub const TABLES: &str = "
CREATE TABLE a (id integer, k integer, x numeric(6,2), s text, d date);
CREATE TABLE b (id bigint, k integer, y numeric, t varchar(5));
CREATE TABLE c (k smallint, z integer, ok boolean);
CREATE TABLE nothing (k integer);
INSERT INTO a VALUES (1, 1, 1.50, 'one', '2024-01-31'), (2, 1, 2.25, 'two', '2024-02-29'), (3, 2, NULL, 'it''s', NULL),
  (4, NULL, -4, NULL, '2023-12-31'), (5, 5, 0, '', '2024-03-01'), (5, 5, 0, '', '2024-03-01');
INSERT INTO b VALUES (1, 1, 1.5, 'x'), (2, 1, 1.50, 'y'), (3, 2, 7, NULL), (7, 3, NULL, 'x'), (8, NULL, 0, 'z'),
  (2, 1, 3, 'y');
INSERT INTO c VALUES (1, 10, true), (1, 10, false), (2, 0, NULL), (4, NULL, true), (NULL, 3, false)";
pub const ALLOW: &str = "ALLOW (UPDATE a SET k, x; DELETE FROM b; INSERT INTO c; WHY NOT)";
pub const SCENARIO: &str = "UPDATE a SET k = 2, x = x * 3 WHERE id IN (2, 4); DELETE FROM b WHERE id = 7; \
    INSERT INTO c VALUES (2, 5, true), (5, 10, NULL)";

fn agree(ours: &Outcome, theirs: &Outcome, query: &str) -> bool {
    let ordered = query.rsplit(')').next().is_some_and(|tail| tail.contains("ORDER BY"));
    match (ours, theirs) {
        (Ok(ours), Ok(theirs)) => ours.compare(theirs, ordered) != Agreement::Different,
        (Err(ours), Err(theirs)) => ours.code == theirs.code,
        _ => false,
    }
}

fn shown(outcome: &Outcome) -> String {
    outcome.as_ref().map_or_else(ToString::to_string, ToString::to_string)
}

#[test]
fn queries_mean_what_they_mean_in_postgresql() {
    let (service, oracle) = (Service::start(WHATIF, 1).unwrap(), Oracle::start().unwrap());
    let (mut ours, mut postgres) = (service.connect(0).unwrap(), Connection::to_oracle(&oracle).unwrap());
    ours.execute(TABLES).unwrap();
    postgres.execute(TABLES).unwrap();
    let mut failures = Vec::new();
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/dialect")).unwrap() {
        let text = std::fs::read_to_string(file.unwrap().path()).unwrap();
        for query in text.lines().filter(|line| !line.is_empty() && !line.starts_with("--")) {
            let baseline = postgres.run(query).unwrap();
            postgres.execute(&format!("BEGIN; {SCENARIO}")).unwrap();
            let changed = postgres.run(query).unwrap();
            postgres.execute("ROLLBACK").unwrap();
            let captured = format!("CREATE OR REPLACE CAPTURE q AS {query} {ALLOW}; SELECT * FROM q");
            let asked = format!("WHAT IF ({SCENARIO}) SELECT * FROM q");
            let checks = [(query, &baseline), (&captured, &baseline), (&asked, &changed)];
            for (sql, theirs) in checks.into_iter().take(if baseline.is_ok() { 3 } else { 2 }) {
                let got = ours.run(sql).unwrap_or_else(|error| panic!("{sql}: {error}\n{}", service.log_tail()));
                if !agree(&got, theirs, query) {
                    failures.push(format!("{query}\n{sql}\n{}\nPostgreSQL:\n{}", shown(&got), shown(theirs)));
                    break;
                }
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}
