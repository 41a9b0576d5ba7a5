"""A cluster whose folders are all whole can neither start nor be recovered once all its nodes have other addresses.

Promise (docs/recovery.md): `whatif cluster recover` goes on from the best log among the voters that answer.
Cause: a vote is tied to its address, and a recovery takes only the log of a voter at its own.
"""
import signal
import subprocess

import lab


def rows(): return cluster.sql(0, "SET unreachable_timeout = '60s'; TABLE t")


def move(port, says_so=False):
    cluster.kill(0, 1, 2, sig=signal.SIGTERM)
    former, cluster.port = [cluster.peer(node) for node in range(3)], port
    for node in range(3): cluster.start(node, extra=["--moved-from", former[node]] if says_so else [])


with lab.Cluster(n=3, flags=["--memory-mib", "512"]) as cluster:
    lab.must(cluster.connect(), "CREATE TABLE t AS SELECT 1 AS a"), cluster.whole()
    old_port = cluster.port
    move(old_port + 100, says_so=True)
    if not cluster.wait(0, 1, 2, within=15):
        subprocess.run([lab.WHATIF, "cluster", "recover", "--via", cluster.peer(0), "--credentials", f"{cluster.dir}/credentials"])
        cluster.wait(0, 1, 2, within=10)
    if (moved := rows()) != [(1,)]:
        move(old_port), cluster.order("recover")
        assert cluster.wait(0, 1, 2) and rows() == [(1,)], "nor does it start at its old addresses any more"
lab.verdict(moved != [(1,)], f"every disk is whole: {moved}")
