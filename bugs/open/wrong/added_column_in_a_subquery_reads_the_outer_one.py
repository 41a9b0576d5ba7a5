"""A scenario's subquery names a column that was added since the capture, and reads the outer table's column of that name.

Promise: what is typed has the names of today, and a mismatch is an error (docs/sql.md, "Renames and reloads").

Likely cause: the subquery is bound over the pinned version, which lacks the column.
"""
from lab import Cluster, failed, must, run, verdict

with Cluster() as cluster, cluster.connect() as db:
    must(db, "CREATE TABLE t AS SELECT 1 AS e; CREATE TABLE u AS SELECT 5 AS a")
    must(db, "CREATE CAPTURE total AS SELECT sum(e * a) FROM t, u ALLOW (DELETE FROM t)")
    must(db, "ALTER TABLE u ADD e integer DEFAULT 2")
    got = run(db, "SELECT * FROM sources('total', 't', 'true', 'DELETE FROM t WHERE e IN (SELECT e FROM u)')")
    verdict(not failed(got) and got != [(1,)], f"no row is to be deleted, and the sources are {got}")
