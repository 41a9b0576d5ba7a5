"""A purge is refused after a view has gained a column, and so is the second of two drops of different tables.

Promise (docs/sql.md): a purge refreshes every capture of its tables, and writes to different tables do not conflict.

Cause: crates/capture/src/build/refresh.rs compares the texts of views, and `note_drop` in scenarios.rs writes the scenario.
"""
from lab import *
outcomes = {}
with Cluster() as cluster:
    c, other = cluster.connect(), cluster.connect()
    for case, late in ("control: no rename", ""), ("drops of two tables", "next_"):
        must(c, "CREATE TABLE a AS SELECT 1 AS n; CREATE TABLE b AS SELECT 1 AS n; CREATE OR REPLACE SCENARIO s AS (UPDATE a SET n = 2; UPDATE b SET n = 2)")
        if late: must(c, "CREATE TABLE next_a AS TABLE a; CREATE TABLE next_b AS TABLE b")
        must(c, f"CREATE OR REPLACE CAPTURE c AS SELECT count(*) FROM {late}a, {late}b")
        if late: must(c, "DROP TABLE a, b; ALTER TABLE next_a RENAME TO a; ALTER TABLE next_b RENAME TO b")
        must(c, "BEGIN; DROP TABLE a"), must(other, "DROP TABLE b")
        outcomes[case] = run(c, "COMMIT")
    must(c, "CREATE TABLE t AS SELECT 3 AS price; CREATE VIEW v AS SELECT price FROM t; CREATE CAPTURE d AS SELECT sum(price) FROM v; ALTER TABLE t ADD note text")
    outcomes["control: view as it was"] = run(c, "PURGE TABLE t")
    must(c, "ALTER TABLE t ADD more text; CREATE OR REPLACE VIEW v AS SELECT price, more FROM t")
    outcomes["view shows the new column"] = run(c, "PURGE TABLE t")
for case, outcome in outcomes.items(): print(case, "|", outcome)
assert not any(failed(outcome) for case, outcome in outcomes.items() if "control" in case)
verdict(any(map(failed, outcomes.values())), "a harmless change is refused")
