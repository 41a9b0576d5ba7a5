'''A subquery that PostgreSQL runs before it reads any row raises no error in a later branch of a UNION under a limit.

Promise (README): the same errors as PostgreSQL.

Cause: crates/algebra/src/gate.rs, `branches`, looks no further than the operators that are sure to run their input.
'''
from lab import Cluster, must, postgres, run, same, verdict

TABLES = "CREATE TABLE t (id int); INSERT INTO t VALUES (1); CREATE TABLE d (z int); INSERT INTO d VALUES (0)"
QUERY = "SELECT 0 UNION ALL SELECT id FROM t WHERE id > 5 AND EXISTS (SELECT FROM d WHERE 10 / z > 1) ORDER BY 1 LIMIT 1"

with postgres() as oracle, Cluster() as cluster:
    ours = cluster.connect()
    must(ours, TABLES), must(oracle, TABLES)
    given, right = run(ours, QUERY), run(oracle, QUERY)
    print(f"we give {given}, and PostgreSQL {right}")
verdict(not same(given, right), "a failing one-time test in a branch raises no error")
