"""A `WITH` query that PostgreSQL materialises raises no error for a column that nobody reads, if only a subquery reads it, or a join without rows.

Promise (README.md 2): the same errors. PostgreSQL's outcome does not depend on its plan here.
"""
from lab import *

SETUP = "CREATE TABLE s (k integer, q integer); INSERT INTO s VALUES (1, 1), (2, 0)"
QUERIES = ["WITH w AS MATERIALIZED (SELECT k, 1 / q AS r FROM s) SELECT k FROM w JOIN s USING (k) WHERE w.k + s.k = 9",
           "WITH w AS MATERIALIZED (SELECT k, 1 / q AS r FROM s) SELECT (SELECT max(k) FROM w) FROM s"]
with Cluster() as c, postgres() as oracle:
    must(ours := c.connect(), SETUP), must(oracle, SETUP)
    print(*(outcomes := [(run(ours, query), run(oracle, query)) for query in QUERIES]), sep="\n")
verdict(not all(same(*pair) for pair in outcomes), "an unused column of a materialised query raises no error")
