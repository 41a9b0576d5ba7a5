"""A sort of long rows under LIMIT 90000 gets 53200, though one under a larger LIMIT is answered.

Promise: sorts spill.
Cause: up to `TOP_ROWS_MAX` (table_executor/src/sort.rs) the rows are kept in a heap.
"""
import lab

QUERY = "SELECT count(*), length(max(s)) FROM (SELECT * FROM t ORDER BY s LIMIT {}) q"

with lab.Cluster(flags=["--memory-mib", "256"]) as cluster, cluster.connect() as db:
    lab.must(db, "CREATE TABLE t AS SELECT i, repeat(md5(i::text), 30) AS s FROM generate_series(1, 200000) i")
    print(got := lab.run(db, QUERY.format(90000)))
    print("under a larger LIMIT:", lab.run(db, QUERY.format(100001)))
lab.verdict(got != [(90000, 960)], "a sort under a LIMIT does not spill")
