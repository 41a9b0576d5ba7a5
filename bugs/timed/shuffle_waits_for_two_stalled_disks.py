"""A small query that shuffles waited 17 s when two disks took no more writes.

Promise (docs/operating.md): "a disk that gets no write done" is "noticed in about half a second".

Cause: nobody watched the disks of a shuffle's nodes but their watchdogs, which take over 15 s to give one up.
"""
from lab import *

ROWS, WAIT_MAX_S = 200_000, 12

with Cluster(n=7) as c, c.connect(0) as db:
    c.whole()
    must(db, f"CREATE TABLE numbers DISTRIBUTED BY (n) AS SELECT n, n + 1 AS up FROM generate_series(1, {ROWS}) n")
    for node in 5, 6: c.kill(node), c.start(node, prefix=["env", "FAILPOINTS=store::write=pause"])
    c.wait(5, 6)
    answer, seconds = timed(run, db, "SET gather_limit_rows = 100; SELECT count(DISTINCT up) FROM numbers")
verdict(answer != [(ROWS,)] or seconds > WAIT_MAX_S, f"{answer} in {seconds} s")
