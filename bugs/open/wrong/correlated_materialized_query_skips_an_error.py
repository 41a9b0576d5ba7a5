"""A few errors that PostgreSQL raises in rows which no answer needs have no side check.

Promise (README): the same errors as PostgreSQL.
"""
from lab import Cluster, must, postgres, run, same, verdict

TABLES = "CREATE TABLE s (k integer, q integer); INSERT INTO s VALUES (1, 1), (2, 0)"
EMPTY = "(SELECT DISTINCT k FROM s WHERE k > 5 AND (SELECT sum(1 / q) FROM s) > 0)"
QUERIES = [
    "SELECT (WITH w AS MATERIALIZED (SELECT k, 1 / q FROM s WHERE s.k = o.k) SELECT max(k) FROM w) FROM s o",
    f"SELECT * FROM {EMPTY} a, {EMPTY} b",
    "SELECT 1 IN (1, (SELECT 1 / q FROM s WHERE k = 2))",
]
with Cluster() as cluster, postgres() as oracle:
    must(ours := cluster.connect(), TABLES), must(oracle, TABLES)
    print(*(outcomes := [(run(ours, query), run(oracle, query)) for query in QUERIES]), sep="\n")
verdict(not all(same(*pair) for pair in outcomes), "an error of PostgreSQL's goes unraised")
