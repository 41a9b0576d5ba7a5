"""A scenario whose statements name one value of the distribution key asks every node, where 0.5 asked one.

Cause: each holder's circuit has the baseline of its own shards, and the coordinator keeps none.
"""

from lab import Cluster, must, verdict

SCENARIO = "EXPLAIN ANALYZE WHAT IF (UPDATE calls SET seconds = seconds * 2 WHERE customer = 77) SELECT * FROM bills"

with Cluster() as cluster:
    ours = cluster.connect()
    must(ours, "CREATE TABLE calls (id integer, customer integer, seconds integer) DISTRIBUTED BY (customer)")
    must(ours, "INSERT INTO calls SELECT i, i % 3000, i % 997 FROM generate_series(1, 60000) i")
    must(ours, "SET merge_limit_terms = 5000; SET long_scan_terms = 5000; SET level_cache = off")
    must(ours, "CREATE CAPTURE bills AS SELECT id % 2 AS half, sum(round(seconds * 1.7 / 7, 1)) FROM calls GROUP BY 1"
         " ALLOW (UPDATE calls SET seconds)")
    plan = str(must(ours, SCENARIO))
print(plan)
verdict("for each" in plan, "every shard is asked")
