"""Writes wait when a voter limps, for about as long as one of its pauses.

Promise (promises/list.md, P48): no write waits for a node that limps.
Cause: a write waits until the catalog has five voters that are caught up, and nothing warns of a limp.
"""
import signal
import threading
import time

import lab


def longest_wait(seconds):
    waits, end = [], time.time() + seconds
    while time.time() < end: waits.append(lab.timed(lab.must, db, "INSERT INTO t VALUES (1)")[1])
    return max(waits)


def limp(node):
    while not ended.wait(0.03): cluster.kill(node, sig=signal.SIGSTOP), time.sleep(0.97), cluster.kill(node, sig=signal.SIGCONT)


with lab.Cluster(n=7, flags=["--memory-mib", "512"]) as cluster:
    assert cluster.whole() is not None
    db, ended = cluster.connect(), threading.Event()
    lab.must(db, "CREATE TABLE t (a integer)")
    calm = longest_wait(5)
    (limping := threading.Thread(target=limp, args=(max(filter(cluster.votes, range(7))),), daemon=True)).start()
    # Until the node is put aside, writes wait for it as for any other.
    assert any("limping" in str(lab.run(db, "TABLE whatif.nodes")) or time.sleep(0.3) for _ in range(200))
    troubled = longest_wait(10)
    ended.set(), limping.join()
lab.verdict(troubled > calm + 0.5, f"the longest insert takes {calm} s with all up, and {troubled} s beside a limping voter")
