"""A capture counts on where PostgreSQL fails, if the operand that fails beside a NULL is a column of a `UNION ALL`.

Promise (promises/list.md, P10): an answer is PostgreSQL's, and so is its error.
"""
from lab import *

SETUP = "CREATE TABLE t (k integer, f integer, x numeric(10,2), z integer); INSERT INTO t VALUES (1, 1, 2, 1), (1, 2, 3, 2), (2, 1, NULL, 0); CREATE TABLE u AS TABLE t"
QUERY = "SELECT count(f * x * q) FROM (SELECT k, x, 10 / z AS q FROM u UNION ALL SELECT k, x, 1 FROM u) s JOIN (SELECT k, f FROM t) t USING (k)"
with Cluster() as c, postgres() as oracle:
    must(ours := c.connect(), SETUP), must(oracle, SETUP)
    made = run(ours, f"CREATE CAPTURE c AS {QUERY} ALLOW (UPDATE t SET f BY (k))")
    print(got := made if failed(made) else run(ours, "TABLE c"), right := run(oracle, QUERY))
verdict(not same(got, right), "a count is given in place of 22012")
