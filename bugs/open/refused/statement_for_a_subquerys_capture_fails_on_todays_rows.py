"""A statement on a table that only a later subquery's capture reads is also run on today's rows, and fails there.

Promise: 15: a capture answers the same after its tables change.
Cause: what no capture of the SELECT knows is run on today's table, for the sake of its errors (capture/src/ask/).
"""
import lab

ASK = "WHAT IF (UPDATE o SET x = 70 / x; UPDATE p SET fee = (SELECT * FROM ({} TABLE of_o) q)) TABLE of_p"
ASKS = [ASK.format(question) for question in ("", "WHAT IF ()")]

with lab.Cluster() as cluster, cluster.connect() as db:
    lab.must(db, "CREATE TABLE p AS SELECT 1 AS fee; CREATE TABLE o AS SELECT 7 AS x")
    lab.must(db, "CREATE CAPTURE of_p AS SELECT sum(fee) FROM p ALLOW (ALL)")
    lab.must(db, "CREATE CAPTURE of_o AS SELECT max(x) FROM o ALLOW (ALL)")
    before = [lab.must(db, ask) for ask in ASKS]
    lab.must(db, "UPDATE o SET x = 0")
    print(before, "->", after := [lab.run(db, ask) for ask in ASKS])
lab.verdict(after != before, "a scenario over captures fails on rows that none has pinned")
