"""Many nodes that start at once keep a first voter with little processor time from ever adding a second.

Promise (docs/operating.md): nodes that are started with the same seeds and --nodes form a cluster.

Cause: all call its one etcd as soon as that is founded. They give up a handshake after 5 s and begin another at once,
while etcd still works on the old ones. See journal/collapse.md.

With the argument `control`, all but the seeds are paused at the founding. With the same share, voters are then added.
"""
import signal
import sys
import time

from lab import verdict
from weak_voters import SEEDS, WeakVoters

NODES, SHARE, VOTERS_WITHIN_S = 80, 0.09, 60


def voters(): return 1 + sum(c.log(i, 10_000).count("a learner has caught up and now votes") for i in SEEDS)


def happens(condition, within_s):
    end = time.time() + within_s
    while not condition() and time.time() < end: time.sleep(0.05)
    return condition()


with WeakVoters(NODES, SHARE) as c:
    assert happens(c.etcds, 40), c.log(0)
    if sys.argv[1:] == ["control"]: c.kill(*range(len(SEEDS), NODES), sig=signal.SIGSTOP)
    with c.measuring("after the founding"): has_three = happens(lambda: voters() >= 3, VOTERS_WITHIN_S)
    count = voters()
verdict(not has_three, f"voters: {count}, where three should vote within {VOTERS_WITHIN_S} s of the founding")
