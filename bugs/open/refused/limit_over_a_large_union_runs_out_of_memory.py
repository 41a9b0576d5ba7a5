"""A large LIMIT over a UNION ALL is refused for memory.

Promise: every plain query is answered as in PostgreSQL. No document bounds LIMIT.
Cause: not confirmed. Both branches read the same gathered rows, which then do not come in waves.
"""

from lab import Cluster, must, run, verdict

with Cluster(flags=["--memory-mib", "256"]) as cluster:
    db = cluster.connect()
    must(db, "CREATE TABLE t (id integer, note text)")
    for first in range(0, 400_000, 50_000):
        must(db, f"INSERT INTO t SELECT i, repeat(md5(i::text), 6) FROM generate_series({first}, {first} + 49999) i")
    outcome = run(db, "BEGIN; DECLARE c CURSOR FOR TABLE t UNION ALL TABLE t LIMIT 400000; MOVE ALL c")
    verdict(outcome != "MOVE 400000", f"the query gives {outcome}")
