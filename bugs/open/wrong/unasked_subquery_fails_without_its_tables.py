'''Once a capture's tables are dropped, a scenario that leaves no row to ask for a subquery still gets that subquery's error.

Promise: "PostgreSQL defines every answer" (docs/sql.md). It runs a subquery only when a row needs its value.

Cause: crates/capture/src/ask/strategy.rs tries again with gates (algebra/src/gate.rs) only by a rerun, which needs the tables.
'''
from lab import Cluster, must, postgres, rerun, run, same, verdict

TABLES = "CREATE TABLE t (id int); INSERT INTO t VALUES (1); CREATE TABLE d (z int); INSERT INTO d VALUES (1), (2)"
QUERY = "SELECT id, (SELECT sum(10 / z) FROM d) AS q FROM t"
SCENARIO = "DELETE FROM t; UPDATE d SET z = 0"

with postgres() as oracle, Cluster() as cluster:
    ours = cluster.connect()
    must(ours, TABLES), must(oracle, TABLES)
    must(ours, f"CREATE CAPTURE c AS {QUERY} ALLOW (DELETE FROM t; UPDATE d SET z)")
    print("with the tables:", run(ours, f"WHAT IF ({SCENARIO}) SELECT * FROM c"))
    must(ours, "DROP TABLE t, d")
    got, right = run(ours, f"WHAT IF ({SCENARIO}) SELECT * FROM c"), rerun(oracle, SCENARIO, QUERY)
    print(f"without them\n  we give {got}\n  right   {right}")
    verdict(not same(got, right), "a subquery that no row asks for fails in a capture without tables")
