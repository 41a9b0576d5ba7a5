"""A recursion gives rows where PostgreSQL divides by zero in a materialised WITH query of its step's correlated subquery. The same subquery over a table fails here too.

Not new, but 32076cd8 claims the whole parts of a step.
Promise: docs/sql.md, an error is raised in "all rows and columns of a materialised WITH query".
Cause: by reading, `can_take_all_rounds_at_once` (language/src/build/set.rs) gives a step no checks if an aggregate reads the last round, as an unnested subquery's does.
Control: the same condition over a table.
"""

import lab

TABLES = """CREATE TABLE e (a integer, w integer); INSERT INTO e VALUES (1, 1), (2, 0), (3, 5);
CREATE TABLE s (n integer); INSERT INTO s VALUES (1), (2), (3)"""
TEST = "n < 5 AND EXISTS (WITH q AS MATERIALIZED (SELECT a, 10 / w FROM e WHERE a = n) SELECT count(*) FROM q)"

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES)

    def agrees(query):
        got, right = lab.run(sql, query), lab.run(oracle, query)
        print(f"{query}\n  we give {got}\n  right   {right}")
        return lab.same(got, right)

    assert agrees(f"SELECT * FROM s WHERE {TEST}"), "the control fails"
    shows = not agrees(f"WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE {TEST}) TABLE r")
lab.verdict(shows, "a step's error is not raised")
