"""A query for one root of a graph that has a cycle elsewhere no longer ends, even where PostgreSQL never starts the recursion.

New in 32076cd8. It gets 53400, or its timeout. The program before it and PostgreSQL answer at once.
Promise: docs/sql.md raises the errors of what PostgreSQL "is sure to compute". (It also allows failing on a row that an empty join would drop.)
Cause: by reading, the first try runs the check of `whole_recursion` (algebra/src/side_checks/search.rs) without its gate, and that check has no end.
Control: the same graph without the cycle.
"""

import lab

TABLES = """CREATE TABLE edges (a integer, b integer); INSERT INTO edges VALUES (1, 2), (2, 3), (7, 8);
CREATE TABLE asked (id integer); SET statement_timeout = '10s'"""
QUERY = """WITH RECURSIVE r (root, n, depth) AS (SELECT a, b, 1 FROM edges UNION ALL SELECT root, b, depth + 1 FROM r JOIN edges ON a = n)
SELECT * FROM asked WHERE id IN (SELECT n FROM r WHERE root = 1)"""

assert not lab.differences(TABLES, [QUERY]), "the control fails"
lab.verdict(lab.differences(TABLES + "; INSERT INTO edges VALUES (8, 7)", [QUERY]), "an unasked check does not end")
