"""A correlated subquery can still fail on a row that matches no outer one, if it reads a subquery in FROM.

Promise: "PostgreSQL defines every answer" (docs/sql.md). It pushes the correlation down, and computes only what passes it.

Cause: the sieves of crates/algebra/src/gate.rs know only the conditions of the subquery's own join, and not those that fail.
"""
from lab import Cluster, must, postgres, run, same, verdict

TABLES = """CREATE TABLE t (id int); INSERT INTO t VALUES (2), (4);
CREATE TABLE o (t_id int, q int); INSERT INTO o VALUES (1, 0), (2, 3), (4, 5)"""
SUBQUERIES = [
    "SELECT sum(r) FROM (SELECT t_id, sum(10 / q) AS r FROM o GROUP BY t_id) w WHERE t_id >= t.id",
    "SELECT count(*) FROM (SELECT DISTINCT t_id, 10 / q AS r FROM o) w WHERE t_id = t.id AND r > 2",
    "SELECT 3 NOT IN (SELECT 10 / q FROM o WHERE t_id + 1 = t.id + 1)",
]

with postgres() as oracle, Cluster() as cluster:
    ours, bad = cluster.connect(), 0
    must(ours, TABLES), must(oracle, TABLES)
    for subquery in SUBQUERIES:
        query = f"SELECT id, ({subquery}) FROM t ORDER BY id"
        got, right = run(ours, query), must(oracle, query)
        print(f"{query}\n  we give {got}\n  right   {right}")
        bad += not same(got, right)
verdict(bad, f"{bad} of {len(SUBQUERIES)} subqueries fail on a row that matches no outer one")
