"""A correlated EXISTS gives rows where PostgreSQL divides by zero in its aggregate. Not new.

Promise: docs/sql.md, an error is raised in "the aggregates of an IN or EXISTS".
Cause: not traced. The unread sum gets no side check once the subquery is unnested.
Control: the same subquery without the outer column.
"""

import lab

TABLES = """CREATE TABLE e (a integer, w integer); INSERT INTO e VALUES (1, 1), (2, 0), (3, 5);
CREATE TABLE s (n integer); INSERT INTO s VALUES (1), (2), (3)"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES)

    def agrees(key):
        query = f"SELECT * FROM s WHERE EXISTS (SELECT sum(10 / w) FROM e WHERE a = {key})"
        got, right = lab.run(sql, query), lab.run(oracle, query)
        print(f"{query}\n  we give {got}\n  right   {right}")
        return lab.same(got, right)

    assert agrees("2"), "the control fails"
    shows = not agrees("n")
lab.verdict(shows, "an aggregate's error is not raised")
