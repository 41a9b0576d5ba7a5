'''CASE does not keep a row from a subquery that stands in the select list of a subquery in FROM.

Promise: "PostgreSQL defines every answer" (docs/sql.md). It pulls that select list up, and so runs the subquery only in the branch.

Cause: crates/language/src/build/pull_up.rs moves expressions behind their guards, but the subquery is a join by then.
'''
from lab import Cluster, must, postgres, run, same, verdict

TABLES = "CREATE TABLE t (id int, d int); INSERT INTO t VALUES (1, 0), (2, 5), (3, 10)"
QUERY = "SELECT CASE WHEN d <> 0 THEN q END FROM (SELECT d, (SELECT max(id) FROM t other WHERE other.id = 10 / t.d) AS q FROM t) s"

with postgres() as oracle, Cluster() as cluster:
    ours = cluster.connect()
    must(ours, TABLES), must(oracle, TABLES)
    got, right = run(ours, QUERY), must(oracle, QUERY)
    print(f"{QUERY}\n  we give {got}\n  right   {right}")
    verdict(not same(got, right), "a subquery fails on a row that a guard further out turns away")
