"""A `WITH` query that PostgreSQL materialises raises no error for a column that nobody reads, if it stands in a join or a union.

Promise (README.md 2): the same errors. PostgreSQL's outcome does not depend on its plan here.
"""
from lab import *

SETUP = "CREATE TABLE s (k integer, q integer); INSERT INTO s VALUES (1, 1), (2, 0)"
QUERIES = ["WITH w AS MATERIALIZED (SELECT k, 1 / q AS r FROM s) SELECT k FROM w JOIN s USING (k)",
           "WITH w AS (SELECT k, 1 / q AS r FROM s) SELECT k FROM w UNION ALL SELECT k FROM w"]
with Cluster() as c, postgres() as oracle:
    must(ours := c.connect(), SETUP), must(oracle, SETUP)
    print(*(outcomes := [(run(ours, query), run(oracle, query)) for query in QUERIES]), sep="\n")
verdict(not all(same(*pair) for pair in outcomes), "an unused column of a materialised query raises no error")
