"""A scenario's faulty statement raises nothing if the SELECT has a sweep without points. Version 0.4 raised it.

Promise: 13: an error in a scenario's statement on any row of its table is always raised.
What happens: a division by zero, or a column that does not exist, is passed over, and the SELECT gives a row.
Cause: `statements_for_tables` (capture/src/ask/question.rs) leaves idle statements to any question among the names.
A sweep without points takes in none.
"""
import lab

ASK = "WHAT IF ({}) SELECT * FROM fees LEFT JOIN (SWEEP $y IN (SELECT 1 WHERE {}) SELECT $y AS w) q ON true"
STATEMENTS = ["UPDATE costs SET cost = 1 / cost", "UPDATE costs SET cots = 1"]

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE plans AS SELECT 10 AS fee; CREATE TABLE costs AS SELECT 0 AS cost")
    lab.must(db, "CREATE CAPTURE fees AS SELECT sum(fee) FROM plans ALLOW (ALL)")
    assert all(lab.failed(lab.run(db, ASK.format(it, "true"))) for it in STATEMENTS), "the control fails"
    print(got := [lab.run(db, ASK.format(it, "false")) for it in STATEMENTS])
lab.verdict(not all(map(lab.failed, got)), "a statement's error is not raised")
