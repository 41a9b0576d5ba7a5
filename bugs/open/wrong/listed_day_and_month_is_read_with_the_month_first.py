"""Under DateStyle DMY, a sweep's listed '01.04' becomes 4 January if a named scenario adds the year and casts it.

Promise: docs/loading.md: under DMY a date whose order matters is read with the day first, or refused.
Cause: `may_have_a_day_first` in language/src/bind/dates.rs lets two numbers pass unless a slash is between them.
Control: the same text from VALUES is refused.
"""
import lab

with lab.Cluster() as cluster:
    ours = cluster.connect()
    lab.must(ours, "CREATE TABLE t AS SELECT DATE '2026-04-01' AS day; CREATE CAPTURE c AS SELECT count(*) FROM t ALLOW (ALL)")
    lab.must(ours, "CREATE SCENARIO s AS (DELETE FROM t WHERE day = ($x || '.2026')::date)")
    lab.must(ours, "SET DateStyle = DMY")
    assert "0A000" in lab.run(ours, "WHAT IF (SCENARIO s) SWEEP $x IN (VALUES ('01.04')) TABLE c")
    print(got := lab.run(ours, "WHAT IF (SCENARIO s) SWEEP $x IN ('01.04') TABLE c"))
lab.verdict(got == [("01.04", 1)], "the row of 1 April is not deleted")
