"""Once a captured table is dropped, a scenario's subquery over a column that no class reads gets WI001.

Promise (promises/list.md, P13): a capture answers declared scenarios the same after its tables are dropped.
Cause: the subquery reads the pinned version, which the drop takes away.
"""
import lab

ASK = "WHAT IF (UPDATE calls SET charge = (SELECT length(min(kind)) FROM calls)) TABLE total"

with lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE calls AS SELECT 10 AS charge, 'voice' AS kind; SET undeclared = 'refuse'")
    lab.must(db, "CREATE CAPTURE total AS SELECT sum(charge) FROM calls ALLOW (UPDATE calls SET charge BY (charge))")
    assert lab.run(db, ASK) == [(5,)], "the control fails"
    lab.must(db, "DROP TABLE calls")
    got = lab.run(db, ASK)
lab.verdict(got != [(5,)], f"after the drop it gets {got}")
