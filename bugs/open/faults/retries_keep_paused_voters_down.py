"""After all voters were paused, the other nodes' retries keep them down, though no client asks anything.

Promise (docs/promises.md): "The cluster becomes whole by itself". That allows 120 s. The aim, held here, is 30.

Cause: every node shakes hands with every voter anew each 5 s. An etcd with little processor time works through the
abandoned handshakes no faster than new ones are abandoned. See journal/collapse.md.

With the same share the cluster takes writes before the pause. With the argument `control` it is also brought back
afterwards, by nothing but pausing the other nodes and waking them one by one.
"""
import signal
import sys
import time

from lab import failed, must, verdict
from weak_voters import WeakVoters

NODES, SHARE, PAUSE_S, BACK_WITHIN_S = 40, 0.09, 30, 30


def takes_a_write(within_s):
    end = time.time() + within_s
    while (left_ms := int((end - time.time()) * 1e3)) > 0:
        if not failed(got := c.sql(NODES - 1, f"SET statement_timeout = {left_ms}; INSERT INTO t VALUES (1)")):
            return time.time() < end
        time.sleep(1)
    print(got)
    return False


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
        is_back = takes_a_write(BACK_WITHIN_S)
    if not is_back and sys.argv[1:] == ["control"]:
        with c.measuring("left alone"): print("takes a write:", takes_a_write(60))
        with c.measuring("the others paused, and woken one by one"):
            c.kill(*(others := set(range(NODES)) - voters), sig=signal.SIGSTOP)
            time.sleep(40)
            c.wake(others, gap_s=1)
            print("takes a write:", takes_a_write(BACK_WITHIN_S))
verdict(not is_back, f"{'a' if is_back else 'no'} write is taken within {BACK_WITHIN_S} s of the voters' return")
