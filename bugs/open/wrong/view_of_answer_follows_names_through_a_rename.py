"""A view with a list of names over answer() shows the other column once two columns have swapped their names.

Promise: docs/sql.md: a view keeps its meaning through renames.
Cause: the view finds its question's columns by their stored names, and the string is read by today's.
Control: the view before the renames.
"""
import lab

with lab.Cluster() as cluster, cluster.connect() as db:
    lab.must(db, "CREATE TABLE l AS SELECT 1 AS price, 2 AS offer")
    lab.must(db, "CREATE VIEW v AS SELECT a FROM answer('TABLE l') q (a, b)")
    assert lab.run(db, "TABLE v") == [(1,)]
    for old, new in ("price", "was"), ("offer", "price"), ("was", "offer"):
        lab.must(db, f"ALTER TABLE l RENAME {old} TO {new}")
        print(answer := lab.run(db, "TABLE v"))
lab.verdict(answer != [(1,)], "a view over answer() shows another column after renames")
