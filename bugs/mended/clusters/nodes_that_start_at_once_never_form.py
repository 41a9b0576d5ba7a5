"""Many nodes that started at once kept a first voter with little processor time from ever adding a second.

Promise (docs/operating.md): nodes that are started with the same seeds and --nodes form a cluster.

Cause: all called its one etcd as soon as that was founded. They gave up a handshake after 5 s and began another at once,
while etcd still worked on the old ones. See journal/collapse.md.
"""
import time

from lab import failed, verdict
from weak_voters import SEEDS, WeakVoters

NODES, SHARE, VOTERS_WITHIN_S, SERVING_WITHIN_S = 80, 0.09, 60, 120


def voters(): return 1 + sum(c.log(i, 10_000).count("a learner has caught up and now votes") for i in SEEDS)


def happens(condition, within_s):
    end = time.time() + within_s
    while not condition() and time.time() < end: time.sleep(0.05)
    return condition()


with WeakVoters(NODES, SHARE) as c:
    assert happens(c.etcds, 40), c.log(0)
    founded = time.time()
    with c.measuring("until three vote"): has_three = happens(lambda: voters() >= 3, VOTERS_WITHIN_S)
    with c.measuring("until all serve"):
        all_serve = has_three and c.wait(*range(NODES), within=founded + SERVING_WITHIN_S - time.time())
    count, took_s = voters(), time.time() - founded
    written = c.sql(NODES - 1, "CREATE TABLE t AS SELECT 1 AS a") if all_serve else None
verdict(not all_serve or count < 5 or failed(written),
        f"{took_s:.0f} s after the founding, voters: {count}, all serve: {all_serve}, a write: {written}")
