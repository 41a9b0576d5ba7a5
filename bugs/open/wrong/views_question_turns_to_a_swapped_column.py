"""After a reload, a swap of columns turns a view's question to the other column.

Promise: a stored scenario goes along with a capture, or is refused (docs/sql.md, "Renames and reloads").

Likely cause: a dropped table that the question selects from goes by name at each use, and so do its columns.
"""
from lab import Cluster, failed, must, run, verdict

HISTORY = [
    "CREATE TABLE t (c integer, d integer)",
    "CREATE CAPTURE total AS SELECT sum(c) AS cs, sum(d) AS ds FROM t ALLOW (UPDATE t SET c, d)",
    "CREATE VIEW v AS SELECT * FROM (WHAT IF (UPDATE t SET d = 0) SELECT cs + ds AS captured, c + d AS direct FROM total, t) q",
    "DROP TABLE t CASCADE",
    "CREATE TABLE t (c integer, d integer); INSERT INTO t VALUES (1, 20)",
    "REFRESH CAPTURE total",
]

with Cluster() as cluster, cluster.connect() as db:
    for statement in HISTORY:
        must(db, statement)
    before = run(db, "TABLE v")
    must(db, "ALTER TABLE t RENAME c TO b; ALTER TABLE t RENAME d TO c; ALTER TABLE t RENAME b TO d")
    got = run(db, "TABLE v")
    verdict(not failed(got) and got != before, f"the view gave {before}, and now gives {got}")
