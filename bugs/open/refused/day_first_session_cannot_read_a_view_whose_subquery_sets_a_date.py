"""Under DateStyle DMY, a view is refused whose stored question sets a parameter to '01/04/2026' by a subquery.

Promise: stored SQL means the same to every session, and has the month first.
Cause: the check of a subquery's value in capture/src/ask/database.rs excuses named scenarios, but not views.
Control: a view with that value as a literal answers.
"""
import lab

with lab.Cluster() as cluster:
    ours = cluster.connect()
    lab.must(ours, "CREATE TABLE t AS SELECT '01/04/2026'::text AS s")
    lab.must(ours, """CREATE CAPTURE c AS SELECT max(d::date) AS day FROM (SELECT $d FROM t UNION ALL SELECT NULL) s (d)
                      ALLOW (SET $d text DEFAULT '2026-01-01')""")
    lab.must(ours, "CREATE VIEW literal AS SELECT day::text FROM what_if('c', $$SET $d = '01/04/2026'$$)")
    lab.must(ours, "CREATE VIEW v AS SELECT day::text FROM what_if('c', $$SET $d = (SELECT s FROM t)$$)")
    lab.must(ours, "SET DateStyle = DMY")
    assert lab.run(ours, "TABLE literal") == [("2026-01-04",)]
    print(got := lab.run(ours, "TABLE v"))
lab.verdict(lab.failed(got), "a stored view is refused under DMY")
