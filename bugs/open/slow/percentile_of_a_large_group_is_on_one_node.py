"""A median of a distributed table is found on one node, however few rows may be gathered there.

Cause: a percentile is a window, and all rows of a partition go to one node.
"""

from lab import Cluster, must, verdict

with Cluster() as cluster:
    ours = cluster.connect()
    must(ours, "CREATE TABLE t (k integer) DISTRIBUTED BY (k)")
    must(ours, "INSERT INTO t SELECT i FROM generate_series(1, 10000) i")
    must(ours, "SET gather_limit_rows = 100")
    plan = str(must(ours, "EXPLAIN SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY k) FROM t"))
print(plan)
verdict("percentile_disc" in plan.partition(", once")[2], "every value goes to one node")
