"""Three clients that each send one short plain query after another keep a capture of a few seconds from ever ending. It gets no processor time at all.

Promises: 156 (upkeep has a quarter of each core) and 55 (a reply within 60 s); docs/limits.md: long statements "take turns by shard".
What happens: nobody is refused, and the queries take some tenths of a second. The capture's `cpu_ms` stands still until they stop.
Cause: a plain query over 50,000 rows takes its permits in the bulk pool, where Account::rank_in_bulk (scheduler/src/line.rs) tells work apart
only by the time that it has had. So each short query ranks as a "small write", and Queue::next_to_run (queue.rs) serves ranks strictly,
without ageing. The quarter (shares.rs) is only for threads that run, and a job without a permit has none.
"""

import os
import threading
import time

import lab

QUERY = "SELECT kind, sum(seconds * (1 - discount)) FROM calls GROUP BY 1"
SCAN = "WHAT IF (UPDATE calls SET discount = 0.5 WHERE (call_id * 31 + seconds + {}) % 1009 < 500) SELECT sum(revenue) FROM revenue"
WORK = f"CREATE OR REPLACE CAPTURE again AS {lab.CAPTURE}"
CLIENTS, LIMIT_S = 3, 65


class OneCore(lab.Cluster):
    def start(self, *nodes):
        super().start(*nodes, prefix=["taskset", "-c", str(max(os.sched_getaffinity(0)))])


with OneCore(flags=["--memory-mib", "2048"]) as cluster:
    cluster.larkspur(2_000_000)
    sql = cluster.connect()
    lab.must(sql, f"SET statement_timeout = '{LIMIT_S}s'")
    print("alone:", lab.timed(lab.must, sql, WORK))

    def beside(name, text):
        waits, used, has_ended = [], [], threading.Event()

        def ask(client, number):
            while not has_ended.is_set():
                waits.append(lab.timed(lab.must, client, text.format(number))[1])

        def watch():
            while not has_ended.wait(10):
                used.append(cluster.sql(0, f"SELECT cpu_ms FROM pg_stat_activity WHERE pid = {sql.info.backend_pid}"))

        threads = [threading.Thread(target=ask, args=(cluster.connect(), i)) for i in range(CLIENTS)] + [
            threading.Thread(target=watch)
        ]
        [thread.start() for thread in threads], time.sleep(1)
        outcome, took = lab.timed(lab.run, sql, WORK)
        has_ended.set(), [thread.join() for thread in threads]
        print(f"beside {name} ({lab.quantiles(waits)}): {outcome} after {took} s; its cpu_ms every 10 s: {used}")
        return not lab.failed(outcome)

    assert beside("scenarios", SCAN), "the control fails"
    has_ended = beside("plain queries", QUERY)
lab.verdict(not has_ended, f"beside {CLIENTS} clients, work of a few seconds had not ended after {LIMIT_S} s")
