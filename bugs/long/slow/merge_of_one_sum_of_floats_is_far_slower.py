"""A MERGE of two clauses whose source is one sum of five million different floats takes many times as long as the same sum twice in plain queries.

Promise: journal/one-source.md, which had not timed the plan of 32076cd8 at size. 0.6 takes about as long as the plain sums.
Cause: language/src/build/repeatable.rs counts equal terms in a group each, and sorts the different ones twice, in each of the MERGE's plans.
Control: the same MERGE with one clause.
"""

import lab

TABLES = """CREATE TABLE t AS SELECT (g * 0.37)::float8 AS f FROM generate_series(1, 5000000) g;
CREATE TABLE o AS SELECT 1 AS id, 0::float8 AS v; SET statement_timeout = '60s'"""
MERGE = "MERGE INTO o USING (SELECT 1 AS id, sum(f) AS s FROM t) z ON z.id = o.id WHEN MATCHED THEN UPDATE SET v = s"

with lab.Cluster(flags=["--memory-mib", "256"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES)
    print("one clause", control := lab.timed(lab.must, sql, MERGE))
    print("two", both := lab.timed(lab.run, sql, MERGE + " WHEN NOT MATCHED THEN INSERT VALUES (z.id, s)"), cluster.peak)
lab.verdict(lab.failed(both[0]) or both[1] > 10 * control[1], "a repeated sum of floats fails, or is far slower")
