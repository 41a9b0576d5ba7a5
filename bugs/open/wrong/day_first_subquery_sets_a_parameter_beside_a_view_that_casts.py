"""Under DateStyle DMY, `SET $d = (SELECT '01/04/2026')` is read as 4 January if the question also reads a view that casts a text to a date.

Promise: docs/loading.md: under DMY a date whose order matters is read with the day first, or refused.
Cause: the check of a subquery's value in capture/src/ask/database.rs is not made under `Dates::AsStored`, which such a view brings about.
Control: the same value as a literal is refused beside the same view.
"""
import lab

with lab.Cluster() as cluster:
    ours = cluster.connect()
    lab.must(ours, "CREATE TABLE t AS SELECT '2026-04-01'::text AS s; CREATE VIEW v AS SELECT s::date AS other FROM t")
    lab.must(ours, """CREATE CAPTURE c AS SELECT max(d::date) AS day FROM (SELECT $d FROM t UNION ALL SELECT NULL) s (d)
                      ALLOW (SET $d text DEFAULT '2026-01-01')""")
    lab.must(ours, "SET DateStyle = DMY")
    assert "0A000" in lab.run(ours, "WHAT IF (SET $d = '01/04/2026') SELECT day::text FROM c, v")
    print("without the view:", lab.run(ours, "WHAT IF (SET $d = (SELECT '01/04/2026')) SELECT day::text FROM c"))
    print("with it:", got := lab.run(ours, "WHAT IF (SET $d = (SELECT '01/04/2026')) SELECT day::text FROM c, v"))
lab.verdict(got == [("2026-01-04",)], "a subquery's day-first date is read with the month first")
