"""Rows that a client has already got leave no audit line if their node is killed before the last is sent.

Promise: the log is "the record of who asked what" (docs/operating.md).

Cause: crates/server/src/audit.rs writes a statement's only line when it ends.
"""
from lab import Cluster, must, verdict

with Cluster(flags=["--memory-mib", "512"]) as cluster:
    must(cluster.connect(), "CREATE TABLE salaries AS SELECT generate_series(1, 1000) AS pay")
    must(cluster.connect(), "CREATE USER ada PASSWORD 'x'")
    ada = cluster.connect(user="ada", password="x")
    rows = ada.cursor().stream("SELECT pay, repeat('x', 1000) FROM salaries, generate_series(1, 50)")
    print("she has read", next(rows)[0])
    cluster.kill(0)
    is_named = any('"ada"' in line and "salaries" in line for line in open(cluster.data(0) + ".log"))
    try: list(rows)
    except Exception: pass
verdict(not is_named, "a statement whose node is killed leaves no audit line")
