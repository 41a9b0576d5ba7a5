"""A node is resident above its --memory-mib until its largest statement has stopped.

Promise (docs/limits.md): "A node stays under `--memory-mib`". The same page admits some more.
Cause: the program's pages come back faster than they are given back.
"""
from pathlib import Path

import lab

LIMIT_MIB = 512
HUNGRY = "SELECT n, max(x) FROM (SELECT repeat(name, 1000000) AS x FROM plans) p, t GROUP BY 1 ORDER BY 2 LIMIT 1"


def peak_mib(): return int(Path(f"/proc/{cluster.procs[0].pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


with lab.Cluster(flags=["--memory-mib", str(LIMIT_MIB)]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE plans AS SELECT 'Basic' AS name")
    lab.must(db, "CREATE TABLE t AS SELECT generate_series(1, 20000) AS n; SET statement_timeout = '20s'")
    assert peak_mib() < LIMIT_MIB, "the control fails"
    print([lab.run(db, HUNGRY) for _ in range(3)])
    lab.verdict(peak_mib() > LIMIT_MIB, f"a node of {LIMIT_MIB} MiB had {peak_mib()} MiB resident")
