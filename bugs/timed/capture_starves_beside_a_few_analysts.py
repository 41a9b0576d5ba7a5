"""Six analysts leave a capture under a tenth of a node's time.

Promise (docs/limits.md, Overload): captures and loads keep a fifth of each second. docs/promises.md: no statement goes a minute
without a reply; it admits "a capture, while scenarios take every core".
What happens: on a node of one core, six analysts ask one short scenario after another. A capture that needs two or three seconds
alone has not ended after ten times that, whether those are scans or everyday scenarios. If they pause between questions, it ends.
All shares are of the node's own processor time, so a busy machine changes them little.
Cause: `PriorityPool::permit` (crates/dataflow/src/pools.rs) pauses only a scan that has itself waited over 250 ms for its permit,
and the interactive pool never pauses. A core is full long before any line is that long, and then niceness 19 stands against 7 or 4.
"""
import os
import random
import threading
import time
from lab import Cluster, failed, must, run, verdict

CAPTURE = """CREATE OR REPLACE CAPTURE dear AS SELECT left(md5(md5(id::text)), 1) AS bucket, sum(seconds) AS seconds
FROM calls WHERE id <= 900000 GROUP BY 1 ALLOW (UPDATE calls SET seconds BY (seconds))"""
ASK = "WHAT IF (UPDATE {0} SET seconds = seconds + {1} WHERE (id + seconds) % 7 < 4) TABLE all_{0}"
GIVEN_UP_AT = 10  # times what the capture needs alone


class OneCore(Cluster):
    def start(self, *nodes): super().start(*nodes, prefix=["taskset", "-c", str(random.choice(list(os.sched_getaffinity(0))))])
    def used_s(self): return time.clock_gettime((~self.procs[0].pid << 3) | 2)


def cost(analysts=0, table=None, most_s=100, pause_s=0):
    """The node's processor time from the capture's start to its end. None if it has not ended after `most_s` of it."""
    done, outcome = threading.Event(), []

    def ask():
        with node.connect() as own:
            while not done.wait(pause_s):
                if failed(run(own, ASK.format(table, random.randrange(9999)))): time.sleep(0.2)

    crowd = [threading.Thread(target=ask) for _ in range(analysts)]
    for thread in crowd: thread.start()
    time.sleep(2)
    before, capturing = node.used_s(), threading.Thread(target=lambda: outcome.append(run(connection, CAPTURE)))
    capturing.start()
    while capturing.is_alive() and node.used_s() - before < most_s: capturing.join(0.05)
    used, has_ended = node.used_s() - before, not capturing.is_alive()
    done.set()
    for thread in [*crowd, capturing]: thread.join()
    assert outcome == ["CREATE CAPTURE"], outcome
    print(f"{analysts} analysts on {table}: the capture has {'ended' if has_ended else 'NOT ended'} after {used:.1f} s of the node's time")
    return used if has_ended else None


with OneCore(flags=["--memory-mib", "1500"]) as node:
    connection = node.connect()
    for table, rows in ("calls", 4_000_000), ("few", 100_000):
        must(connection, f"CREATE TABLE {table} DISTRIBUTED BY (id) AS SELECT n AS id, n % 600 AS seconds FROM generate_series(1, {rows}) n")
        must(connection, f"CREATE CAPTURE all_{table} AS SELECT sum(seconds) AS seconds FROM {table} ALLOW (UPDATE {table} SET seconds)")
    most_s = GIVEN_UP_AT * cost()
    assert cost(6, "calls", most_s, pause_s=0.3), "the control fails: the capture starves though the analysts leave the core idle"
    starved = [table for table in ("calls", "few") if not cost(6, table, most_s)]
verdict(starved, f"beside six analysts, a capture gets under a tenth of the node's time: {starved}")
