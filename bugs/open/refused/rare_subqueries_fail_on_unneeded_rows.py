"""A few subqueries fail on a row that PostgreSQL never computes them for.

Promise: "PostgreSQL defines every answer" (docs/sql.md).

Cause: the conditions that would spare the row do not get there: see optimize/ahead.rs, sieve.rs and one_time.rs in crates/algebra/src.
"""
from lab import Cluster, must, postgres, run, same, verdict

TABLES = "CREATE TABLE t (id int, n numeric); INSERT INTO t VALUES (1, 0), (2, 5)"
QUERIES = [
    "SELECT (SELECT sum(r) FROM (SELECT DISTINCT 10 / n AS r, 7 AS k FROM t) w WHERE k = t.id) FROM t",
    """SELECT q FROM (SELECT id, 2 IN (SELECT r FROM (SELECT DISTINCT id AS k, 10 / n AS r FROM t) w WHERE k = t.id) AS q
       FROM t UNION ALL SELECT 7, true) s WHERE id <> 1""",
    """SELECT id FROM (SELECT 0 AS id UNION ALL SELECT id FROM t WHERE id < (SELECT sum(10 / n) FROM t)) s
       WHERE (SELECT min(n) FROM t) <> 0""",
]

with postgres() as oracle, Cluster() as cluster:
    ours, bad = cluster.connect(), 0
    must(ours, TABLES), must(oracle, TABLES)
    for query in QUERIES:
        got, right = run(ours, query), must(oracle, query)
        print(f"{query}\n  we give {got}\n  right   {right}")
        bad += not same(got, right)
verdict(bad, f"{bad} of {len(QUERIES)} subqueries fail on a row that PostgreSQL spares them")
