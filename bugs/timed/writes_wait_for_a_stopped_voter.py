"""Writes wait a second or two when a node that has a vote stops cleanly.

Promise (promises/list.md, P48): "No write waits for a node that stops cleanly or limps". Beside a node without a vote none does.
"""
from lab import *

WATCH_S, GRACE_S = 6, 0.5


def longest_wait():
    waits, end = [], time.time() + WATCH_S
    while time.time() < end: waits.append(timed(must, db, "INSERT INTO t VALUES (1)")[1])
    return max(waits)


with Cluster(n=6) as c, c.connect(0) as db:
    assert c.whole() is not None
    must(db, "CREATE TABLE t (a integer)")
    calm_s = longest_wait()
    threading.Timer(1, c.procs[next(node for node in range(1, c.n) if c.votes(node))].terminate).start()
    stopped_s = longest_wait()
verdict(stopped_s > calm_s + GRACE_S, f"a write waited {stopped_s} s, against {calm_s} s with all up")
