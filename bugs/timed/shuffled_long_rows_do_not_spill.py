"""A join and a `DISTINCT` aggregate on five million texts of 128 bytes get 53200 on a node of 512 MiB, before anything is spilled.

Promise (promises/list.md, P67): "Joins and `DISTINCT` aggregates spill to disk". With three million, fewer than `gather_limit_rows`, both do.
"""
from lab import *

ROWS = 5_000_000
TEXT = "repeat(md5({}::text), 4)"
QUERIES = [
    f"SELECT count(DISTINCT {TEXT.format('id')}) FROM ids",
    f"SELECT count(*) FROM ids a JOIN ids b ON {TEXT.format('a.id')} = {TEXT.format('(b.id + 5)')}",
]

with Cluster(flags=["--memory-mib", "512"]) as c, c.connect() as db:
    must(db, f"CREATE TABLE ids AS SELECT generate_series(1, {ROWS}) AS id")
    must(db, "SET statement_timeout = '240s'")
    print(outcomes := [run(db, query) for query in QUERIES])
verdict(outcomes != [[(ROWS,)], [(ROWS - 5,)]], "a shuffled join or DISTINCT aggregate is refused for memory")
