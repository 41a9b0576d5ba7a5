"""UPDATE … RETURNING gives another value than it has stored, if that depends on the order in which rows are read.

Promise: RETURNING gives the rows as the statement leaves them, as in PostgreSQL (docs/sql.md).
Cause: session/src/change.rs runs RETURNING as a second query over the old versions, with the subqueries of SET and WHERE computed
again, and compares only the counts. It does not ask whether the plan `is_steady`.
"""
from lab import Cluster, must, run, verdict

TABLES = """CREATE TABLE calls (id integer, customer integer, minutes double precision) DISTRIBUTED BY (id);
INSERT INTO calls SELECT n, n * 7 % 100000, 1.0 / n * power(10, n % 9) FROM generate_series(1, 300000) n;
CREATE TABLE totals (exact numeric, rough double precision); INSERT INTO totals VALUES (0, 0);
SET gather_limit_rows = 100; SET shrink_thresholds = 100"""
UPDATE = "UPDATE totals SET {0} = (SELECT sum(own) FROM (SELECT sum({1}) AS own FROM calls GROUP BY customer) each) RETURNING {0}"

with Cluster(n=3, flags=["--memory-mib", "800"]) as cluster, cluster.connect() as db:
    def differs(column, value):
        returned, stored = run(db, UPDATE.format(column, value)), must(db, f"SELECT {column} FROM totals")
        print("returned", returned, "stored", stored)
        return returned != stored

    must(db, TABLES)
    assert not differs("exact", "id"), "the control"
    bad = sum(differs("rough", "minutes") for _ in range(5))
verdict(bad, f"{bad} of 5 updates returned what they did not store")
