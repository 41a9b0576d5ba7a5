"""A one-row UPDATE never commits beside a few analysts and three captures, though it is quick beside either.

Promise (docs/limits.md, Overload): for its first 0.3 s a write has the priority of a scan, and passes longer ones. A shard that
takes over 2 s shares the core with the next statement's.
What happens: on one core, corrections by a column that is not the key commit by the dozen beside six analysts, or beside three
captures. Beside both, none does in 15 s of the node's processor time.
Cause: crates/scheduler/src/queue.rs. A job that passed keeps one of the two places for passing when its head start is over. It gives
that up only when `is_overdue`, after 2 s of its own processor time, and at niceness 19 beside scans that takes minutes.
"""
import os
import random
import threading
import time
from lab import Cluster, failed, must, run, verdict

LONG = "CREATE OR REPLACE CAPTURE dear_{} AS SELECT max(md5(repeat(id::text, 300))) FROM calls ALLOW (DELETE FROM calls BY (seconds))"
SCAN = "WHAT IF (UPDATE calls SET seconds = seconds + {} WHERE (id + seconds) % 7 < 4) TABLE total"
WRITE = "UPDATE bills SET amount = amount + 1 WHERE bill = 777"


class OneCore(Cluster):
    def start(self, *nodes): super().start(*nodes, prefix=["taskset", "-c", str(random.choice(list(os.sched_getaffinity(0))))])
    def used_s(self): return time.clock_gettime((~self.procs[0].pid << 3) | 2)


def commits(analysts, long_ones, window_s):
    """For each second of the node's processor time."""
    done, clients, acknowledged = threading.Event(), [], []

    def repeat(own, text):
        while not done.is_set():
            if not failed(run(own, text)) and text == WRITE: acknowledged.append(1)

    def begin(text, for_s):
        clients.append((own := node.connect(), thread := threading.Thread(target=repeat, args=(own, text))))
        thread.start()
        until, latest = node.used_s() + for_s, time.time() + 6 * for_s
        while node.used_s() < until and time.time() < latest: time.sleep(0.02)

    for n in range(long_ones): begin(LONG.format(n), 0.7)
    for n in range(analysts): begin(SCAN.format(n + 1), 0.1)
    begin(WRITE, window_s)
    count = len(acknowledged)
    done.set()
    for own, thread in clients:
        while thread.is_alive(): own.cancel(), thread.join(0.3)
    print(f"{analysts} analysts and {long_ones} long statements: {count} commits in {window_s} s of the node's time")
    return count / window_s


with OneCore(flags=["--memory-mib", "2000"]) as node:
    connection = node.connect()
    must(connection, "CREATE TABLE calls DISTRIBUTED BY (id) AS SELECT n AS id, n % 600 AS seconds FROM generate_series(1, 4000000) n")
    must(connection, "CREATE TABLE bills DISTRIBUTED BY (customer) AS SELECT n AS bill, n % 999 AS customer, 0 AS amount FROM generate_series(1, 200000) n")
    must(connection, "CREATE CAPTURE total AS SELECT sum(seconds) AS seconds FROM calls ALLOW (UPDATE calls SET seconds)")
    least = min(commits(6, 0, 5), commits(0, 3, 15))
    assert least > 0.5, "the control fails: writes starve beside one kind of work alone"
    both = commits(6, 3, 15)
verdict(both < least / 10, f"{both:.1f} commits a second beside both kinds of work, and at least {least:.1f} beside either")
