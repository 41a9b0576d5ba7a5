"""After all voters were paused, the other nodes' retries kept them down, though no client asked anything.

Promise (docs/promises.md): "The cluster becomes whole by itself". That allows 120 s. The aim, held here, is 30.

Cause: every node shook hands with every voter anew each 5 s. An etcd with little processor time worked through the
abandoned handshakes no faster than new ones were abandoned. See journal/collapse.md.

With the same share the cluster takes writes before the pause.
"""
import signal
import time

from lab import failed, must, verdict
from weak_voters import WeakVoters

NODES, SHARE, PAUSE_S, BACK_WITHIN_S = 40, 0.09, 60, 30


def takes_a_write(within_s):
    end = time.time() + within_s
    while (left_ms := int((end - time.time()) * 1e3)) > 0:
        if not failed(got := c.sql(NODES - 1, f"SET statement_timeout = {left_ms}; INSERT INTO t VALUES (1)")):
            return time.time() < end
        time.sleep(1)
    print(got)
    return False


def is_whole_by(end):
    while (got := c.sql(NODES - 1, "SELECT nodes_up, under_replicated FROM whatif.health")) != [(NODES, 0)]:
        if time.time() > end: break
        time.sleep(1)
    print(got)
    return time.time() < end


with WeakVoters(NODES) as c:
    assert c.wait(*range(NODES)) and c.whole() is not None
    must(c.connect(), "CREATE TABLE t (a integer)")
    voters, c.share = set(c.etcds().values()), SHARE
    with c.measuring("calm"):
        time.sleep(10)
        assert takes_a_write(15), "the control fails: the share is too small for a calm cluster"
    with c.measuring("paused"):
        c.share = 0
        for i in voters: c.procs[i].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
    with c.measuring("woken"):
        c.share = SHARE
        c.wake(voters, gap_s=0)
        woken = time.time()
        is_back = takes_a_write(BACK_WITHIN_S) and is_whole_by(woken + BACK_WITHIN_S)
verdict(not is_back, f"within {BACK_WITHIN_S} s of the voters' return, a write is taken and all is whole: {is_back}")
