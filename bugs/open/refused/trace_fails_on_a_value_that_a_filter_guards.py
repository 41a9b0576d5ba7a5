"""trace() fails if its condition reads a value that a filter of the query guards.

Promise: 46: trace() counts what each filter and join does to the rows.
Cause: `Trace::rows` (whynot/src/trace/mod.rs) takes the condition down to the scan.
"""
import lab

with lab.Cluster() as cluster, cluster.connect() as db:
    lab.must(db, "CREATE TABLE t AS SELECT * FROM (VALUES (0), (10)) v (fee)")
    lab.must(db, "CREATE CAPTURE c AS SELECT 20 / fee AS k, count(*) FROM t WHERE fee > 0 GROUP BY 1")
    print(got := lab.run(db, "SELECT rows_in FROM trace('c', 'k = 2')"))
lab.verdict(lab.failed(got), "trace() fails on a row that the query drops")
