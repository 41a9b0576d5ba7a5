"""A subquery inside FROM fails on a row that the outer query drops.

Promise: "PostgreSQL defines every answer" (docs/sql.md). It pushes the outer condition down, and runs the subquery after it.

Cause: crates/language/src/build/recipe.rs cannot compute a column anew above a union or a padded row, nor a LATERAL item.
"""
from lab import Cluster, must, postgres, run, same, verdict

TABLES = "CREATE TABLE t (id int, d int); INSERT INTO t VALUES (1, 0), (2, 5), (3, 10)"
INNER = "SELECT id, d, (SELECT sum(other.id / t.d) FROM t other) AS q FROM t"
QUERIES = [
    f"SELECT q FROM ({INNER} UNION ALL SELECT 7, 7, 7) s WHERE d > 0",
    f"SELECT q FROM t LEFT JOIN ({INNER}) s ON s.id = t.id AND s.d > 0",
    "SELECT q FROM t, LATERAL (SELECT sum(other.id / t.d) AS q FROM t other) s WHERE d > 0",
]

with postgres() as oracle, Cluster() as cluster:
    ours, bad = cluster.connect(), 0
    must(ours, TABLES), must(oracle, TABLES)
    for query in QUERIES:
        got, right = run(ours, query), must(oracle, query)
        print(f"{query}\n  we give {got}\n  right   {right}")
        bad += not same(got, right)
verdict(bad, f"{bad} of {len(QUERIES)} subqueries fail on a row that a condition further out drops")
