"""A view's question gets 42702 after a column is renamed and renamed back, if the table has lost another column."""
from lab import Cluster, must, run, verdict

with Cluster() as cluster:
    c = cluster.connect()
    must(c, "CREATE TABLE u AS SELECT 1 AS k, 10 AS p")
    must(c, "CREATE CAPTURE c AS SELECT sum(p) FROM u ALLOW (UPDATE u SET p)")
    must(c, "CREATE VIEW v AS SELECT * FROM (WHAT IF (UPDATE u SET p = p * 2) TABLE c) q")
    BACK = "ALTER TABLE u RENAME p TO x; ALTER TABLE u RENAME x TO p"
    must(c, BACK)
    assert must(c, "TABLE v") == [(20,)]
    must(c, "ALTER TABLE u DROP k")
    must(c, BACK)
    after = run(c, "TABLE v")
verdict(after != [(20,)], f"the view gives {after}")
