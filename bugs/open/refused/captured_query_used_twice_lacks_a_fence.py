"""A capture fails on a row that a `WITH` query has left out, if that query is used twice, and once by another of the `WITH`.

Promise: "PostgreSQL defines every answer" (docs/sql.md).

Cause: `finished` in crates/language/src/build/mod.rs fences such a use in a capture only if `MATERIALIZED` is written.
"""
from lab import Cluster, failed, must, postgres, run, verdict

TABLES = """CREATE TABLE codes (id int, code text); INSERT INTO codes VALUES (1, '5'), (2, 'x'), (3, '7');
CREATE TABLE good (id int); INSERT INTO good VALUES (1), (3), (4), (5)"""
QUERY = """WITH clean AS (SELECT * FROM codes JOIN good USING (id)), high AS (SELECT id FROM clean WHERE code::int > 5)
SELECT id FROM high JOIN clean USING (id)"""

with postgres() as oracle, Cluster() as cluster:
    must(ours := cluster.connect(), TABLES), must(oracle, TABLES)
    outcome = run(ours, f"CREATE CAPTURE c AS {QUERY} ALLOW (DELETE FROM good)")
    print(f"we give {outcome}, and PostgreSQL {must(oracle, QUERY)}")
verdict(failed(outcome), "a capture tests a condition inside a query that PostgreSQL materialises")
