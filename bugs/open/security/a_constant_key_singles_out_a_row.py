"""Whoever may set a join's key can single out one customer's rows, with no right to the tables and no BY.

Promise (docs/access.md): without SELECT on a table, a statement picks rows only by the columns that a BY names.

What happens: after `SET id = 2` every customer joins the calls of customer 2 alone, so the answer is about those.

Cause: the statement reads no column, and is just like `SET plan_id = 2`, which such captures are for.
"""
from lab import Cluster, must, run, verdict

with Cluster() as cluster:
    must(cluster.connect(), """CREATE TABLE customers AS SELECT id FROM generate_series(1, 3) id;
        CREATE TABLE calls AS SELECT id AS caller, id * id * 11 AS seconds FROM customers;
        CREATE CAPTURE talk AS SELECT avg(seconds) FROM calls JOIN customers ON id = caller
            ALLOW (UPDATE customers SET *);
        CREATE USER ann PASSWORD 'x'; GRANT SELECT ON talk TO ann""")
    answer = run(cluster.connect(0, "ann", "x"), "WHAT IF (UPDATE customers SET id = 2) TABLE talk")
verdict(answer == [(44,)], f"customer 2 talked for 44 s, and ann is told {answer}")
