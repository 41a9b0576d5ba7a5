"""`count(DISTINCT …)` of a million texts of 256 bytes gets 53200 on a node of 512 MiB, and does not spill.

Promise (promises/list.md, P67): "Joins and `DISTINCT` aggregates spill to disk".

Cause: whether a stage's rows are gathered, which cannot spill, or shuffled goes by their number alone (`gather_limit_rows`).
"""
from lab import *

ROWS = 1_000_000
QUERY = "SELECT count(DISTINCT repeat(md5(id::text), 8)) FROM ids"

with Cluster(flags=["--memory-mib", "512"]) as c, c.connect() as db:
    must(db, f"CREATE TABLE ids AS SELECT generate_series(1, {ROWS}) AS id")
    print(outcome := run(db, QUERY))
    print("with gather_limit_rows = 0:", run(db, f"SET gather_limit_rows = 0; {QUERY}"))
verdict(outcome != [(ROWS,)], "a DISTINCT aggregate is refused for memory")
