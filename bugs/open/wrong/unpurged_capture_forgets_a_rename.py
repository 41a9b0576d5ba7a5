"""After a purge of a renamed table gets WI004, its capture gives the baseline for a scenario with the new name.

Promise (docs/sql.md): a table that was renamed is known to scenarios by its new name.

Cause: `successor` in crates/tables/src/pins.rs takes a table without a pin for dropped.
"""
from lab import Cluster, failed, must, run, verdict

QUESTION = "WHAT IF (UPDATE b SET p = p * 2) TABLE c"
with Cluster() as cluster:
    c = cluster.connect()
    must(c, "CREATE TABLE a AS SELECT 10 AS p")
    must(c, "CREATE CAPTURE c AS SELECT sum(p) FROM a ALLOW (UPDATE a SET p)")
    must(c, "ALTER TABLE a RENAME TO b")
    assert must(c, QUESTION) == [(20,)]
    run(c, "PURGE TABLE b")
    after = run(c, QUESTION)
verdict(after != [(20,)] and not failed(after), f"it gave 20, and gives {after}")
