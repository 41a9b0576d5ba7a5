"""A large query that shuffles waits for seconds before it does without a silent node.

Promise: a fault costs only the round that it meets (promises/list.md, P92), and reads go on. E25 admits the wait.
What happens: one of five nodes is paused once the shuffle's rows have begun to move.
Cause: only scenarios and small queries watch their shuffle's nodes closely, and those only for four attempts.
"""
import signal
import threading
import time
from pathlib import Path

import lab

ROWS, QUERY = 5_000_000, "SELECT count(DISTINCT follows) FROM calls"


def traffic(): return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])


def pause_after(mark):
    while traffic() < mark: time.sleep(0.002)
    cluster.kill(4, sig=signal.SIGSTOP)


with lab.Cluster(n=5, flags=["--memory-mib", "768"]) as cluster:
    assert cluster.whole() is not None
    db = cluster.connect()
    lab.must(db, f"CREATE TABLE calls DISTRIBUTED BY (id) AS SELECT n AS id, n::bigint * 7919 AS follows FROM generate_series(1, {ROWS}) n")
    before = traffic()
    usual = max(lab.timed(lab.must, db, QUERY)[1] for _ in range(2))
    threading.Thread(target=pause_after, args=(traffic() + (traffic() - before) / 10,), daemon=True).start()
    answer, seconds = lab.timed(lab.must, db, QUERY)
assert answer == [(ROWS,)]
lab.verdict(seconds > 2 * usual + 2, f"it takes at most {usual} s with all up, and {seconds} s with one paused")
