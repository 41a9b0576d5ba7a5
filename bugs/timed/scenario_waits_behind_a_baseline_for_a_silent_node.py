"""A node falls silent just after a capture commits, and the next scenario takes over 4 s.

docs/promises.md: "With two down no declared scenario waits 2 s longer."

Cause: the scenario waits for the baseline that is being made in the background, and such work gave a silent node 3 s.
"""
import signal
import time

from lab import CAPTURE, TABLES, Cluster, must, timed, verdict

SCENARIO = "WHAT IF (UPDATE calls SET discount = 0.5 WHERE call_id = 77) SELECT sum(revenue) FROM revenue"

with Cluster(n=5) as cluster:
    cluster.whole()
    connection, waits = cluster.connect(), []
    must(connection, TABLES.format(n=4_000_000))
    for silent in [], [4], [3], [2]:
        must(connection, f"CREATE OR REPLACE CAPTURE revenue AS {CAPTURE}")
        cluster.kill(*silent, sig=signal.SIGSTOP)
        waits.append(timed(must, connection, SCENARIO)[1])
        cluster.kill(*silent, sig=signal.SIGCONT)
        cluster.whole()
        time.sleep(2)
    print(f"with all up {waits[0]} s, and with one silent {waits[1:]}")
    verdict(max(waits) > waits[0] + 2, "a scenario waits for a silent node behind the making of its baseline")
