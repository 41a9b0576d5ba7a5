"""A view's question gives the baseline after a column swap, once any other column of the table is dropped."""
from lab import Cluster, failed, must, run, verdict

with Cluster() as cluster:
    c = cluster.connect()
    must(c, "CREATE TABLE u AS SELECT 1 AS k, 10 AS p, 11 AS next_p")
    must(c, "CREATE CAPTURE c AS SELECT sum(p) FROM u ALLOW (UPDATE u SET p)")
    must(c, "CREATE VIEW v AS SELECT * FROM (WHAT IF (UPDATE u SET p = p * 2) TABLE c) q")
    assert must(c, "TABLE v") == [(20,)]
    must(c, "ALTER TABLE u RENAME p TO old_p; ALTER TABLE u RENAME next_p TO p")
    control = run(c, "TABLE v")
    must(c, "ALTER TABLE u DROP k")
    after = run(c, "TABLE v")
verdict(after != [(20,)] and not failed(after), f"it gave 20, after the swap {control}, and after the drop {after}")
