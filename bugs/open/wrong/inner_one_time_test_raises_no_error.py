'''A subquery that PostgreSQL runs before it reads any row raises no error in a branch of a UNION that has no rows.

Promise (README): the same errors as PostgreSQL.

Cause: crates/algebra/src/gate.rs, `one_time_tests`, looks no further than the operators that are sure to run their input.
'''
from lab import Cluster, must, postgres, run, same, verdict

TABLES = "CREATE TABLE t (id int); INSERT INTO t VALUES (1); CREATE TABLE d (z int); INSERT INTO d VALUES (0)"
QUERY = "SELECT id FROM t WHERE id > 5 AND EXISTS (SELECT FROM d WHERE 10 / z > 1) UNION ALL SELECT 0"

with postgres() as oracle, Cluster() as cluster:
    ours = cluster.connect()
    must(ours, TABLES), must(oracle, TABLES)
    given, right = run(ours, QUERY), run(oracle, QUERY)
    print(f"we give {given}, and PostgreSQL {right}")
verdict(not same(given, right), "a failing one-time test in a branch raises no error")
