"""A view with a named scenario gets 42P09 after a reload of a table that the scenario does not change.

Promise (docs/sql.md): a question in a view's `FROM` keeps the relations and the columns that it read.

Cause: crates/tables/src/questions.rs does not look into the scenario for the tables that the question names.
"""
from lab import Cluster, must, run, verdict

with Cluster() as cluster:
    c = cluster.connect()
    must(c, "CREATE TABLE t AS SELECT 10 AS p; CREATE TABLE u AS SELECT 10 AS p")
    must(c, "CREATE SCENARIO other AS (UPDATE u SET p = 0)")
    must(c, "CREATE VIEW v AS SELECT * FROM (WHAT IF (SCENARIO other) SELECT t.p * 2 FROM t, u) q")
    must(c, "ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT 7 AS p")
    after = run(c, "TABLE v")
verdict(after != [(20,)], f"the view gives {after}")
