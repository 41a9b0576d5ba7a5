"""Reruns of one scenario show a group's key now as 0 and now as -0.

Promise: 20: a capture gives the same rows each time.
Cause: of equal values `min` keeps the last (exact/src/accumulator.rs), and the shards' results come in any order.
"""
import lab

ROWS = "SELECT id, CASE id % 2 WHEN 0 THEN '0' ELSE '-0' END::float8 FROM generate_series(1, 20000) id"

with lab.Cluster(n=3, flags=["--memory-mib", "1024"]) as cluster, cluster.connect() as db:
    lab.must(db, f"CREATE TABLE t (id int, x float8) DISTRIBUTED BY (id); INSERT INTO t {ROWS}")
    lab.must(db, "CREATE CAPTURE c AS SELECT x, count(*) FROM t GROUP BY x")
    asks = [f"WHAT IF (DELETE FROM t WHERE id % {n} = 0) SELECT x::text FROM c" for n in (3, 5, 7)]
    print(answers := [{str(lab.must(db, ask)) for _ in range(30)} for ask in asks])
lab.verdict(any(len(it) > 1 for it in answers), "one scenario gives two spellings of its key")
