"""Backups that are started at other addresses, but with the original's seeds, join it. Its rows go when they are thrown away.

Promise: what is committed survives.

What happens: the copies get shards like any new nodes, and the original deletes what it no longer has to hold. To throw them away
without `whatif cluster retire` is then to lose more than two nodes at once.

Cause: the same folders and command lines were how a node was moved, or one added.
"""
from lab import *

COPIES = range(3, 9)

with Cluster(n=3, flags=["--memory-mib", "512"]) as c:
    c.whole(), c.kill(2, sig=signal.SIGTERM)
    for i in COPIES: c.back_up(2, ".backup"), os.rename(c.data(2) + ".backup", c.data(i))
    c.start(2), c.wait(2)
    must(c.connect(), "CREATE TABLE t AS SELECT g AS a FROM generate_series(1, 100000) g")
    c.start(*COPIES)
    if all([c.wait(i, within=20) for i in COPIES]): c.whole(), time.sleep(20), c.whole()
    if not c.alive(3):
        c.start(3, extra=["--moved-from", c.peer(2)])
        assert not c.wait(3, within=25) and c.alive(3), "a copy does not wait while its former self is up"
    c.kill(*COPIES), c.wipe(*COPIES)
    time.sleep(10)
    print(rows := c.sql(0, "SET statement_timeout = '30s'; SELECT count(DISTINCT a) FROM t"))
verdict(rows != [(100000,)], "rows have gone with the copies")
