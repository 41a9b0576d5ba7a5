"""A write waits well over 10 s when two voters have just been paused. For two other nodes it waits about 7.

Aim: a write waits at most 10 s after any two nodes die or pause.

Cause: it is acknowledged only once both successors vote. They learn one after the other, when the leader has given the voters up.
"""
import signal
import time

from lab import Cluster, failed, must, timed, verdict

with Cluster(n=8) as c:
    assert c.whole() is not None
    must(c.connect(), "CREATE TABLE t (a integer)")
    voters = [i for i in range(8) if (c.peer(i),) in c.sql(0, "SELECT address FROM whatif.nodes WHERE voter")]
    time.sleep(10)
    c.kill(*voters[:2], sig=signal.SIGSTOP)
    got, waited_s = timed(c.sql, voters[-1], "INSERT INTO t VALUES (1)")
verdict(failed(got) or waited_s > 10, f"{got} after {waited_s:.1f} s")
