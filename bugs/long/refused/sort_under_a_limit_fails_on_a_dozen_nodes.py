"""On twelve nodes, `ORDER BY note LIMIT 50000`, an answer of 1.6 MB, gets 53200 while nothing else runs. `LIMIT 150000` is answered.

Promise: P63 (sorts under a `LIMIT` spill). With these rows, one node and five nodes of the same memory answer it. 0.5 fails too.
What happens: each holder sends its own first 50,000 rows, and the sort of those runs out of its pool, on any number of cores.
Cause: `SortStep::first` in table_executor/src/sort.rs chooses DataFusion's heap, which cannot spill, if 50,000 rows of that length take under 8 MiB,
  and has no way back when the heap is refused memory. Presumably the heap is charged for each whole batch of which it keeps a row.
  A larger limit gets the sort that spills.
"""

import hashlib
import lab

ROWS = 1_500_000
RIGHT = sorted(hashlib.md5(str(g).encode()).hexdigest() for g in range(1, ROWS + 1))

with lab.Cluster(n=12, flags=["--memory-mib", "256"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, "CREATE TABLE calls (id bigint, note text) DISTRIBUTED BY (id)")
    for first in range(1, ROWS, 250_000):
        lab.must(sql, f"INSERT INTO calls SELECT g, md5(g::text) FROM generate_series({first}, {first + 249_999}) g")

    def is_answered(limit):
        rows = cluster.sql(11, f"SELECT note FROM calls ORDER BY note LIMIT {limit}")
        print(f"LIMIT {limit}: {rows if lab.failed(rows) else f'{len(rows)} rows'}")
        return not lab.failed(rows) and [note for (note,) in rows] == RIGHT[:limit]

    assert is_answered(10_000), "the control fails"
    shows = not all([is_answered(limit) for limit in (40_000, 50_000, 60_000, 70_000)])
    is_answered(150_000)
lab.verdict(shows, "a sort under a small limit is refused for want of memory")
