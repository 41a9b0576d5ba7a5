"""A condition on a computed key enters a MATERIALIZED query, and fails below its join.

Promise: "PostgreSQL defines every answer" (docs/sql.md).
Cause: `descend` (language/src/build/fence.rs) asks whether the condition can fail, and not the value it reads.
"""

from lab import differences, verdict

TABLES = """CREATE TABLE calls (id integer, seconds integer); INSERT INTO calls VALUES (1, 0), (2, 10);
CREATE TABLE good AS SELECT 2 AS id"""
QUERY = """WITH s AS MATERIALIZED (SELECT 100 / seconds AS k FROM calls JOIN good USING (id) GROUP BY 1)
SELECT * FROM s WHERE k > 1"""

verdict(differences(TABLES, [QUERY]), "a key fails on a row that is dropped before it is grouped")
