"""An idle cluster refuses most of a dashboard's 30 quick queries with 53000, "retry after 40000 ms", long after one slow query with the same words has ended.

Promise: P152 (only a statement that would not end in time is refused; while there is time to spare, that is six times `queue_timeout`).
What happens: all 30 together take a tenth of a second, as the control with another alias shows. The slow query differed only in a number.
Cause: a shape leaves out all values (cluster/src/gate/ticket.rs), and `Prices::of` (prices.rs) believes one measurement for ever.
  `Ledger::objection` (ledger.rs) refuses by that price alone, though nothing in the line has waited a moment, and nobody has asked for anything lately.
"""

import os
import time
import lab

CORES = sorted(os.sched_getaffinity(0))


def query(rounds, alias="n"):
    return f"SELECT count(*) AS {alias} FROM t, generate_series(1, k % 1 + {rounds}) g WHERE md5((g + k)::text) < '8'"


class SmallNodes(lab.Cluster):
    def start(self, *nodes):
        for i in nodes:
            super().start(i, prefix=["taskset", "-c", str(CORES[i % len(CORES)])])


with SmallNodes(n=3, flags=["--memory-mib", "1024"]) as cluster:
    sql, tiles = cluster.connect(), [cluster.connect(i % 3).pgconn for i in range(30)]
    lab.must(sql, "CREATE TABLE t (k bigint) DISTRIBUTED BY (k); INSERT INTO t SELECT generate_series(1, 60)")

    def errors_of_burst(text):
        for tile in tiles:
            tile.send_query(text.encode())
        return [
            result.error_message.decode().splitlines()[0]
            for tile in tiles
            for result in iter(tile.get_result, None)
            if result.error_message
        ]

    print("the slow one:", lab.timed(lab.must, sql, query(400_000)))
    time.sleep(30)
    errors, seconds = lab.timed(errors_of_burst, query(50, "m"))
    print(f"30 with another alias: {seconds} s, {len(errors)} refused")
    assert not errors and seconds < 3, "the control fails"
    errors, seconds = lab.timed(errors_of_burst, query(50))
    print(f"30 with the same words: {seconds} s, {len(errors)} refused", *errors[:1])
lab.verdict(bool(errors), "an idle cluster refuses quick statements")
