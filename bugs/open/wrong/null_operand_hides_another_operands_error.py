"""A captured count misses the error of one operand in a row where another is NULL.

Promise (README.md 2): the same errors. PostgreSQL computes all operands of a sum or a product.
"""
from lab import *

SETUP = "CREATE TABLE t (k integer, f integer, g integer, x numeric(10,2), z integer); INSERT INTO t VALUES (1, 1, 1, 2, 1), (1, 1, 1, 3, 1), (2, 1, 1, NULL, 0)"
CASES = [("SELECT count(f * x * (10 / z)) FROM t", "UPDATE t SET f = 2"),
         ("SELECT count(10 / f + x + 10 / g) FROM t", "UPDATE t SET f = NULL, g = 0")]
with Cluster() as c, postgres() as oracle:
    must(ours := c.connect(), SETUP), must(oracle, SETUP)
    outcomes = []
    for number, (query, change) in enumerate(CASES):
        made = run(ours, f"CREATE CAPTURE c{number} AS {query} ALLOW (UPDATE t SET f, g BY (k))")
        given = made if failed(made) else run(ours, f"WHAT IF ({change}) SELECT * FROM c{number}")
        outcomes.append((given, rerun(oracle, change, query)))
    print(*outcomes, sep="\n")
verdict(not all(same(*pair) for pair in outcomes), "a NULL operand hides another's error")
