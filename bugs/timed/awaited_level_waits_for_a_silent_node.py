"""A node falls silent, and a scenario that waits for a level beside the shards takes over 4 s.

docs/promises.md: "With two down no declared scenario waits 2 s longer."

Cause: the pieces of such a level are not hedged, and had the patience of a capture. Only `level_cache = wait` waits for them.
"""
import signal
import time

from lab import Cluster, must, timed, verdict

FACTS = "CREATE TABLE f AS SELECT i AS id, i % 24 AS h, i % 1000 AS x FROM generate_series(1, 200000) i"
CAPTURE = "CREATE OR REPLACE CAPTURE c AS SELECT h, sum(x) FROM f GROUP BY 1 ALLOW (DELETE FROM f; UPDATE f SET h, x)"

with Cluster(n=5) as cluster:
    cluster.whole()
    connection, extra_s = cluster.connect(), []
    must(connection, f"{FACTS}; SET merge_limit_terms = 0; SET long_scan_terms = 5000")
    for mode in "on", "wait":
        waits = []
        must(connection, f"SET level_cache = {mode}")
        for silent in [], [4], [3], [2]:
            must(connection, CAPTURE)
            cluster.kill(*silent, sig=signal.SIGSTOP)
            waits.append(timed(must, connection, "WHAT IF (DELETE FROM f WHERE h < 12) SELECT * FROM c")[1])
            cluster.kill(*silent, sig=signal.SIGCONT)
            cluster.whole()
            time.sleep(2)
        print(f"level_cache = {mode}: with all up {waits[0]} s, and with one silent {waits[1:]}")
        extra_s.append(max(waits) - waits[0])
    verdict(max(extra_s) > 2, "a scenario waits for a silent node behind the making of its level")
