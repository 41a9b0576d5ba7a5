//! A `CHECK` keeps the casts that its columns' first types called for, as in PostgreSQL.

use anyhow::{Result, ensure};
use bench::{Connection, Service};
use itertools::Itertools;
use oracle::Oracle;

use crate::WHATIF;

/// The columns `a` and `b`, conditions on them, changes of type, and rows to try.
type Family = (&'static [&'static str], &'static [&'static str], &'static [&'static str], &'static [&'static str]);

const FAMILIES: [Family; 4] = [
    (
        &["a real, b integer", "a integer, b real"],
        &[
            "a IN (b, 1)",
            "a NOT IN (b, 1, 2)",
            "a IN (16777217, 2)",
            "a BETWEEN b AND 16777216.5",
            "b NOT BETWEEN 1 AND a",
        ],
        &["a TYPE real", "a TYPE numeric", "b TYPE float8"],
        &["16777216, 16777217", "16777217, 16777216", "1.2, 1", "0.9999999999999999, 0.9999999999999999"],
    ),
    (
        &["a smallint, b bigint"],
        &[
            "CASE a WHEN 1 THEN 2 ELSE 1 END = 1",
            "CASE b WHEN a THEN b ELSE a END <> 1",
            "CASE a WHEN 1.5 THEN false WHEN b THEN false END",
        ],
        &["a TYPE numeric", "b TYPE numeric"],
        &["1.2, 1", "1, 1.2", "1.5, 2"],
    ),
    (
        &["a smallint, b integer"],
        &[
            "repeat('a', a) <> 'aa'",
            "substr('abc', a, b) <> 'b'",
            "round(2.555, a) <> 2.56",
            "DATE '2026-01-01' + a <> '2026-01-03'",
            "abs(a) <> 2",
        ],
        &["a TYPE bigint", "a TYPE numeric"],
        &["2, 1", "2.2, 1", "1, 1"],
    ),
    (
        &["a varchar(5), b char(3)", "a text, b char(3)"],
        &["a <> b", "b < a", "a IS DISTINCT FROM b", "a NOT IN (b, 'x')"],
        &["a TYPE text", "a TYPE varchar(6)"],
        &["'a ', 'a'", "'a', 'a '", "'b', 'a'"],
    ),
];

#[test]
fn a_retyped_check_admits_the_rows_that_postgresqls_does() -> Result<()> {
    let (service, oracle) = (Service::start(WHATIF, 1)?, Oracle::start()?);
    let (mut both, mut differences) = ([service.connect(0)?, Connection::to_oracle(&oracle)?], vec![]);
    for (columns, conditions, changes, rows) in FAMILIES {
        for ((columns, condition), change) in columns.iter().cartesian_product(conditions).cartesian_product(changes) {
            let table =
                format!("CREATE TEMPORARY TABLE t ({columns}, CHECK ({condition})); ALTER TABLE t ALTER {change}");
            let mut outcomes = vec![];
            for db in &mut both {
                let mut codes = vec![db.run(&format!("BEGIN; {table}; SAVEPOINT made"))?.err().map(|it| it.code)];
                for row in rows.iter().filter(|_| codes[0].is_none()).collect_vec() {
                    codes.push(
                        db.run(&format!("ROLLBACK TO made; INSERT INTO t VALUES ({row})"))?.err().map(|it| it.code),
                    );
                }
                db.execute("ROLLBACK")?;
                outcomes.push(codes);
            }
            differences.extend((outcomes[0] != outcomes[1]).then(|| format!("{table}: {outcomes:?}")));
        }
    }
    ensure!(differences.is_empty(), "{}", differences.join("\n"));
    Ok(())
}
