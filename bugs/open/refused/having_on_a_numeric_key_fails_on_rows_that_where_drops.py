"""A HAVING on a computed key fails on a row that NOT IN drops for a NULL.

Promise: "PostgreSQL defines every answer" (docs/sql.md).
Cause: the condition moves below the grouping, and the key is then computed on the first rows that have its columns.
"""

from lab import differences, verdict

TABLES = """CREATE TABLE calls (id integer, seconds integer); INSERT INTO calls VALUES (1, 0), (NULL, 0), (2, 10);
CREATE TABLE failed AS SELECT 1 AS id"""
QUERY = """SELECT 100 / seconds FROM calls WHERE id NOT IN (TABLE failed) GROUP BY 1 HAVING 100 / seconds > 1"""

verdict(differences(TABLES, [QUERY]), "a key fails on a row that is dropped before it is grouped")
