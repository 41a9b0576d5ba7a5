"""An expression that reads no column but depends on the clock is folded, and so fails on a table without rows.

Promise (README.md 2): the same errors. PostgreSQL computes a stable expression only for a row.
"""
from lab import *

SETUP = "CREATE TABLE t (n numeric(12,4))"
STATEMENTS = ["SELECT 1 / (extract(year FROM current_date) * 0) FROM t",
              "SELECT n IN (1, 1 / (extract(year FROM now()) * 0)) FROM t",
              "SELECT ((TIMESTAMPTZ '2025-06-15 08:30+05:30' < now())::integer * 6668982988859775189)::integer FROM t"]
with Cluster() as c, postgres() as oracle:
    must(ours := c.connect(), SETUP), must(oracle, SETUP)
    print(*(outcomes := [(run(ours, text), must(oracle, text)) for text in STATEMENTS]), sep="\n")
verdict(not all(same(*pair) for pair in outcomes), "a stable expression fails though there is no row")
