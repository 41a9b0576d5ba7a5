"""Five nodes with two down refuse writes, though three living nodes could hold three copies.

Promise: the service goes on after any two losses. promises/list.md admits the exception, as E2.
Cause: a write is acknowledged only while four of the catalog's five voters are in touch.
"""
import time

import lab

with lab.Cluster(n=5, flags=["--memory-mib", "512"]) as cluster:
    assert cluster.whole() is not None
    db = cluster.connect()
    lab.must(db, "CREATE TABLE t AS SELECT 1 AS a")
    cluster.kill(3, 4), time.sleep(10)
    assert lab.must(db, "TABLE t") == [(1,)], "the control fails"
    outcome = lab.run(db, "INSERT INTO t VALUES (2)")
lab.verdict(lab.failed(outcome), f"with two of five down, an insert gets {outcome}")
