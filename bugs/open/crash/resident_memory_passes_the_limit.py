"""A node is resident above its --memory-mib until its largest statement has stopped.

Promise (docs/limits.md): "A node stays under `--memory-mib`". The same page admits a quarter more.
Cause: the watchdog counts allocated bytes, and not the blocks that the allocator keeps. Nor does a statement stop at once.
"""
import lab

LIMIT_MIB = 512
HUNGRY = "SELECT count(*) FROM (SELECT string_agg(repeat(md5(n::text), 3000), '') OVER (PARTITION BY n / 100) AS s FROM t) w WHERE s > 'a'"

with lab.Cluster(flags=["--memory-mib", str(LIMIT_MIB)]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE t AS SELECT generate_series(1, 20000) AS n; SET statement_timeout = '20s'")
    assert cluster.peak[0] < LIMIT_MIB, "the control fails"
    print([lab.run(db, HUNGRY) for _ in range(3)])
lab.verdict(cluster.peak[0] > LIMIT_MIB, f"a node of {LIMIT_MIB} MiB had {cluster.peak[0]} MiB resident")
