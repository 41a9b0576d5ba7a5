"""A cluster whose folders are all whole can neither start nor be recovered once all its nodes have other addresses.

Promise (docs/operating.md): `whatif cluster recover` goes on from the best log among the voters that answer. The same page admits the exception.

Cause: a vote is tied to its address, and a recovery takes only the log of a voter at its own.
"""
from lab import *


def rows(): return c.sql(0, "SET unreachable_timeout = '60s'; TABLE t")


def move(port):
    c.kill(0, 1, 2, sig=signal.SIGTERM)
    former, c.port = [c.peer(i) for i in range(3)], port
    for i in range(3):
        c.start(i, extra=["--moved-from", former[i]])


with Cluster(n=3) as c:
    must(c.connect(), "CREATE TABLE t AS SELECT 1 AS a"), c.whole()
    old_port = c.port
    move(old_port + 100)
    if not c.wait(0, 1, 2, within=10):
        subprocess.run([WHATIF, "cluster", "recover", "--via", c.peer(0), "--credentials", c.dir + "/credentials"])
        c.wait(0, 1, 2, within=10)
    if (moved := rows()) != [(1,)]:
        move(old_port)
        assert c.wait(0, 1, 2) and rows() == [(1,)], "nor does it start at its old addresses any more"
verdict(moved != [(1,)], f"every disk is whole: {moved}")
