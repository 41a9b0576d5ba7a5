"""A view's question gives the baseline once a name that it depends on has passed to another table or column.

Promise (docs/sql.md): a question in a view's `FROM` keeps the relations and the columns that it read.

Cause: crates/tables/src/questions.rs looks only at the tables that the question itself names, and not into its scenario.
"""
from lab import Cluster, failed, must, run, verdict

with Cluster() as cluster:
    c = cluster.connect()
    must(c, "CREATE TABLE t AS SELECT 10 AS p; CREATE TABLE u AS SELECT 10 AS p, 11 AS next_p; CREATE VIEW of_t AS TABLE t")
    must(c, "CREATE SCENARIO s AS (UPDATE t SET p = p * 2); CREATE SCENARIO other AS (UPDATE u SET next_p = 0)")
    must(c, "CREATE CAPTURE c AS SELECT sum(p) FROM u ALLOW (UPDATE u SET p)")
    must(c, "CREATE VIEW behind AS SELECT * FROM (WHAT IF (SCENARIO s) TABLE of_t) q")
    must(c, "CREATE VIEW swapped AS SELECT * FROM (WHAT IF (UPDATE u SET p = p * 2) TABLE c) q")
    must(c, "CREATE VIEW untouched AS SELECT * FROM (WHAT IF (SCENARIO other) SELECT t.p * 2 FROM t, u) q")
    views = ["behind", "swapped", "untouched"]
    assert all(must(c, f"TABLE {view}") == [(20,)] for view in views)
    must(c, "ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT 7 AS p")
    behind, untouched = run(c, "TABLE behind"), run(c, "TABLE untouched")
    must(c, "ALTER TABLE u RENAME p TO old_p; ALTER TABLE u RENAME next_p TO p")
    swapped = run(c, "TABLE swapped")
is_wrong = any(got != [(20,)] and not failed(got) for got in (behind, swapped))
verdict(is_wrong or failed(untouched), f"each gave 20, and they give {behind}, {swapped} and {untouched}")
